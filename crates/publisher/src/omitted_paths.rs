//! Decides which of the published paths that a source omits are withdrawn, and which stay.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use splitkey_catalog::state::{CatalogPath, Change, Content, PathExpiry};

use super::{
    Deletion, Plan, PublishError, Result, Scanner,
    archives::{Archives, ForeignArchives},
    planner::PathEntry,
    skipped::{SkipReason, report_paths},
    source::SourceDirectory,
};

/// The published paths that a publish withdraws, parents first.
#[derive(Default)]
pub(super) struct OmittedPaths {
    /// The source lacks them, and `Deletion` applies.
    pub absent: Vec<PathEntry>,
    /// Withdrawn at once, if the deletion is plausible.
    pub confidential: Vec<PathEntry>,
    /// Withdrawn at once, however many they are: no failed mount or transfer explains them.
    pub exempt: Vec<PathEntry>,
    /// See [`Plan::kept_paths`].
    pub kept_paths: Vec<CatalogPath>,
    /// The kept paths of this archive that an earlier command has set to expire.
    pub kept_expiries: BTreeMap<CatalogPath, PathExpiry>,
    /// See [`Plan::private_paths`].
    pub private_paths: Vec<CatalogPath>,
    /// See [`Plan::spared_archives`].
    pub spared_archives: BTreeSet<CatalogPath>,
}

/// Fails if `plan` replaces a directory with another job's archive, or writes into one that it has spared. That write
/// would become the archive's last publish, and this job would delete the rest once the history had expired.
pub(super) fn check_foreign_archives(
    plan: &Plan,
    replaced: &[PathEntry],
    foreign: &ForeignArchives,
) -> Result<()> {
    let mut written = plan.changes.iter().filter_map(Change::get_path);
    let conflict = (replaced.iter())
        .find_map(|(path, _)| Some((path, foreign.find_containing(path)?)))
        .or_else(|| {
            written.find_map(|path| {
                let archive = foreign.find_containing(path)?;
                (archive != path && plan.spared_archives.contains(archive))
                    .then_some((path, archive))
            })
        });
    if let Some((path, archive)) = conflict {
        return Err(PublishError::InvalidRequest(format!(
            "the source would replace {path}, but another job publishes the archive {archive}; nothing was \
             changed. Leave it to that job with --exclude, or take it over with `splitkey archives remove {archive}`"
        )));
    }
    Ok(())
}

/// Fails, as rsync does, if a directory that a file or a symlink replaces has an excluded path.
pub(super) fn check_replaceable(replaced: &[PathEntry], scanner: &Scanner) -> Result<()> {
    let excluded = replaced.iter().find(|(path, entry)| {
        scanner.classify_name(path, entry.content == Content::Directory)
            == Some(SkipReason::Excluded)
    });
    excluded.map_or(Ok(()), |(path, _)| {
        Err(PublishError::InvalidRequest(format!(
            "{path} is excluded, but the source has a file or a symlink in place of it or of a \
             parent; nothing was changed. `splitkey remove {path}` withdraws it"
        )))
    })
}

/// Tells whether `path`, which is in another job's `archive`, is withdrawn nevertheless: `--remove-from` names it or a
/// parent in that archive, or the source itself has made it confidential there.
fn is_named_by_command(
    path: &CatalogPath,
    archive: &CatalogPath,
    reasons: &HashMap<CatalogPath, SkipReason>,
    scanner: &Scanner,
) -> bool {
    let paths = std::iter::once(path.clone()).chain(path.iter_ancestors());
    paths.take_while(|path| archive.contains(path)).any(|path| {
        scanner.removals.removed.contains(&path)
            || (path != *archive && (reasons.get(&path)).is_some_and(|own| own.is_confidential()))
    })
}

/// `omitted` lists parents first. Excluded paths are protected from deletion, as in rsync, with
/// their descendants and parents. So are the `foreign` archives, and secrets in an excluded one.
pub(super) fn classify_omitted(
    omitted: Vec<PathEntry>,
    directories: &[SourceDirectory],
    scanner: &Scanner,
    deletion: Deletion,
    archives: &Archives,
    foreign: &ForeignArchives,
) -> OmittedPaths {
    let mut classified = OmittedPaths::default();
    if omitted.is_empty() {
        return classified;
    }
    let mut reasons: HashMap<_, _> = (directories.iter())
        .flat_map(|directory| directory.skipped_children.iter().cloned())
        .collect();
    let (mut kept_paths, mut withdrawn_paths) = (Vec::new(), Vec::new());
    let (mut expiry_times, mut spared_paths) = (BTreeMap::new(), BTreeSet::new());
    let published_archives: HashSet<_> = (directories.iter())
        .filter(|directory| directory.has_files())
        .map(|directory| archives.find_containing(&directory.catalog_path))
        .collect();
    for (path, entry) in omitted {
        let is_directory = entry.content == Content::Directory;
        let parent_reason =
            (path.split_last()).and_then(|(parent, _)| reasons.get(&parent).copied());
        let is_other_jobs = |archive: &CatalogPath| {
            archives.is_published_below(archive, scanner.prefix)
                && !published_archives.contains(&Some(archive))
        };
        let contains_other_archive = || archives.iter_within(&path).any(is_other_jobs);
        let is_own = || {
            !archives.find_containing(&path).is_some_and(is_other_jobs) && !contains_other_archive()
        };
        // A pattern such as `/DIR/**` matches the name `*`, and one that names the secret does not.
        let are_siblings_excluded = || {
            let sibling = (path.split_last()).and_then(|(parent, _)| parent.join(b"*").ok());
            sibling.is_some_and(|sibling| scanner.classify_name(&sibling, is_directory).is_some())
        };
        let inherited_reason = parent_reason
            .or_else(|| reasons.get(&path).copied())
            .filter(|reason| {
                !matches!(reason, SkipReason::Unsupported { .. }) || deletion == Deletion::Never
            });
        let reason = match (inherited_reason, scanner.classify_name(&path, is_directory)) {
            (Some(inherited), Some(own))
                if own.is_confidential() && !inherited.is_confidential() && is_own() =>
            {
                Some(own)
            }
            (inherited, own) => match inherited.or(own) {
                Some(SkipReason::Secret { is_excluded: true })
                    if !is_own() && (are_siblings_excluded() || contains_other_archive()) =>
                {
                    Some(SkipReason::Excluded)
                }
                reason => reason,
            },
        };
        // If this job has published the archive last, the secret may be its own.
        let is_own_secret = || {
            matches!(reason, Some(SkipReason::Secret { .. }))
                && (archives.find_containing(&path))
                    .is_some_and(|archive| !archives.is_published_below(archive, scanner.prefix))
        };
        if let Some(archive) = foreign.find_containing(&path)
            && !is_own_secret()
            && reason.is_none_or(SkipReason::is_confidential)
            && !is_named_by_command(&path, archive, &reasons, scanner)
        {
            classified.spared_archives.insert(archive.clone());
            spared_paths.insert(path);
            continue;
        }
        let Some(reason) = reason else {
            classified.absent.push((path, entry));
            continue;
        };
        if is_directory {
            reasons.insert(path.clone(), reason);
        }
        if parent_reason != Some(reason)
            && matches!(reason, SkipReason::Private | SkipReason::PrivateAndEmpty)
        {
            classified.private_paths.push(path.clone());
        }
        match (parent_reason == Some(reason), reason.is_confidential()) {
            (true, _) => {}
            (false, true) => withdrawn_paths.push(path.clone()),
            (false, false) => kept_paths.push(path.clone()),
        }
        match reason {
            SkipReason::PrivateAndEmpty => classified.confidential.push((path, entry)),
            SkipReason::Private | SkipReason::Secret { .. } => {
                classified.exempt.push((path, entry))
            }
            SkipReason::Excluded | SkipReason::Unsupported { .. } => {
                if let Some(time) = entry.expiry {
                    expiry_times.insert(path, time);
                }
            }
        }
    }
    report_paths(withdrawn_paths.iter(), |path| {
        format!("{path} has been public, and this publish withdraws it")
    });
    let permanent_paths = (kept_paths.iter()).filter(|path| !expiry_times.contains_key(*path));
    report_paths(permanent_paths, |path| {
        format!("{path} is skipped or excluded, but stays public; `splitkey remove` withdraws it")
    });
    // The time may be that of another job, whose period this one must not restart.
    expiry_times.retain(|path, _| !archives.is_nested(path, scanner.prefix));
    classified.kept_expiries = expiry_times;
    let spared_parents: HashSet<_> = (spared_paths.iter())
        .flat_map(CatalogPath::iter_ancestors)
        .collect();
    for entries in [&mut classified.confidential, &mut classified.exempt] {
        entries.retain(|(path, _)| !spared_parents.contains(path));
    }
    let is_outermost = |path: &&CatalogPath| {
        (path.split_last()).is_none_or(|(parent, _)| !spared_paths.contains(&parent))
    };
    kept_paths.extend(spared_paths.iter().filter(is_outermost).cloned());
    let parents: HashSet<_> = kept_paths
        .iter()
        .flat_map(CatalogPath::iter_ancestors)
        .collect();
    classified
        .absent
        .retain(|(path, _)| !parents.contains(path));
    classified.kept_paths = kept_paths;
    classified
}
