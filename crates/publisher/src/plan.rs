//! Computes the changes that turn one generation into the requested tree.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};

use splitkey_admin_api::publishing::Scope;
use splitkey_catalog::state::{CatalogPath, Change, Content, Entry, PathExpiry};
use splitkey_store::BlobRef;

use super::{
    Comparison, ListedDeletions, Planner, PublishError, Result, Scanner,
    deletion_limit::{DeletionCheck, DeletionLimit, FileTotals, RemainingDirectory},
    format_unix_time,
    hashing::collect_attributes,
    listed_deletions::report_unlisted_paths,
    omitted_paths::{OmittedPaths, check_foreign_archives, check_replaceable, classify_omitted},
    planner::PathEntry,
    skipped::report_paths,
    source::{Difference, SourceDirectory, SourceFile},
    uncompared::{list_compared_paths, list_uncompared_paths},
};

/// ftpsync's names, which end with a host name.
const LOCK_FILE_PREFIXES: [&[u8]; 2] = [b"Archive-Update-in-Progress", b"Archive-Update-Required"];

/// What happens to published paths that the source omits.
#[derive(Clone, Copy, PartialEq)]
pub enum Deletion {
    Never,
    Immediate,
    /// This long after the commit, unless a path has an expiry time already.
    Delayed(Duration),
}

impl Deletion {
    pub fn from_delay(delay: Duration) -> Self {
        match delay.is_zero() {
            true => Self::Immediate,
            false => Self::Delayed(delay),
        }
    }
}

#[derive(Default)]
pub struct Plan {
    pub changes: Vec<Change>,
    /// Where to read the blobs that `changes` add, each once.
    pub(super) sources: Vec<(BlobRef, SourceFile)>,
    /// The blobs that `changes` add, but that `sources` omits because they are taken down.
    pub(super) taken_down_blobs: Vec<BlobRef>,
    /// The paths that get an expiry time, which is computed only after the upload.
    pub(super) expiring: Vec<(CatalogPath, Content)>,
    pub(super) expiry_delay: Duration,
    /// The outermost published paths that stay as they are because they are excluded or skipped.
    pub kept_paths: Vec<CatalogPath>,
    /// Paths that the plan leaves alone, whatever they hold.
    pub(super) uncompared_paths: Vec<CatalogPath>,
    /// Unless it is empty, the plan leaves alone all that is not at or below one of these.
    pub(super) compared_paths: Vec<CatalogPath>,
    /// The outermost paths that `changes` withdraw because they have become private.
    pub(super) private_paths: Vec<CatalogPath>,
    /// The archives of other jobs in which paths stay only for that reason.
    pub(super) spared_archives: BTreeSet<CatalogPath>,
    /// Replaces the description in the `PublishRequest`.
    pub description: Option<String>,
    /// Replaces the prefix in the `PublishRequest`, which it must contain.
    pub prefix: Option<CatalogPath>,
}

impl FromIterator<Change> for Plan {
    fn from_iter<I: IntoIterator<Item = Change>>(changes: I) -> Self {
        Self {
            changes: changes.into_iter().collect(),
            ..Self::default()
        }
    }
}

impl Plan {
    /// Removes `removed` before the other changes, and applies `deletion` to `omitted`. Both list
    /// parents first, and all of their descendants.
    pub(super) fn add_deletions(
        &mut self,
        mut removed: Vec<PathEntry>,
        omitted: Vec<PathEntry>,
        deletion: Deletion,
    ) {
        for (path, entry) in omitted {
            match deletion {
                Deletion::Delayed(delay) if !is_lock_file(&path) => {
                    self.expiry_delay = delay;
                    if entry.expiry.is_none() {
                        self.expiring.push((path, entry.content));
                    }
                }
                _ => removed.push((path, entry)),
            }
        }
        removed.sort_by(|left, right| left.0.cmp(&right.0));
        self.changes.splice(0..0, convert_to_removals(removed));
    }

    /// Call it only for the last attempt's plan.
    pub(super) fn report_spared_archives(&self) {
        report_paths(self.spared_archives.iter(), |archive| {
            format!(
                "{archive} is another job's archive, so nothing in it is deleted; --exclude hides this warning, and \
                 `splitkey archives remove {archive}` gives its paths to this job"
            )
        });
    }

    /// Returns the changes that give the omitted paths `expiry`.
    pub(super) fn create_expiry_changes(&self, expiry: PathExpiry) -> Vec<Change> {
        let expiry = Some(expiry);
        (self.expiring.iter().cloned())
            .map(|(path, content)| Change::Put(path, Entry { content, expiry }))
            .collect()
    }
}

impl Planner<'_> {
    /// Its traffic follows the size of the changed directories, or of the scanner's change list.
    pub async fn plan_publish(
        self,
        comparison: &Comparison,
        scanner: &Scanner<'_>,
        deletion: Deletion,
        listed_deletions: Option<&ListedDeletions>,
        limit: &DeletionLimit,
    ) -> Result<Plan> {
        let Self {
            session,
            generation,
            ..
        } = self;
        let (directories, takedowns) = (&comparison.directories[..], &comparison.takedowns);
        let changed = Vec::from_iter(
            (directories.iter())
                .filter(|directory| directory.difference != Difference::None)
                .map(|directory| (directory, directory.difference == Difference::Entries)),
        );
        let existing = Vec::from_iter(
            changed
                .iter()
                .filter_map(|&(directory, exists)| exists.then_some(directory)),
        );
        let includes_omitted = deletion != Deletion::Never && scanner.change_list.is_none();
        let mut published = self.read_children(&existing, includes_omitted).await?;

        let prefix = &directories[0].catalog_path;
        let (mut plan, mut planned_blobs, mut replaced_directories) =
            (Plan::default(), HashSet::new(), Vec::new());
        if changed
            .first()
            .is_some_and(|(directory, exists)| directory.catalog_path == *prefix && !exists)
        {
            let entries = session
                .get_entries(generation, std::slice::from_ref(prefix))
                .await?;
            if entries != [None] {
                let message = format!("--prefix {prefix} is a file or a symlink in the catalog");
                return Err(PublishError::InvalidRequest(message));
            }
            plan.changes
                .push(Change::Put(prefix.clone(), Content::Directory.into()));
        }
        let unwritten = match listed_deletions {
            Some(listed) => listed.writes.select_kept_paths(directories, &published)?,
            None => HashSet::new(),
        };
        let mut written_files = Vec::new();
        let (mut added, mut new_directories) = (FileTotals::default(), HashSet::new());
        for (directory, _) in changed {
            for child in &directory.children {
                let (path, entry) = (
                    directory.catalog_path.join(&child.name)?,
                    Entry::from(child.content.clone()),
                );
                match published.remove(&path) {
                    Some(old) if old == entry => continue,
                    _ if unwritten.contains(&path) => continue,
                    Some(old)
                        if old.content == Content::Directory
                            && entry.content != Content::Directory =>
                    {
                        if deletion == Deletion::Never {
                            return Err(PublishError::InvalidRequest(format!(
                                "{path} is a directory in the catalog; replacing it needs --delete"
                            )));
                        }
                        replaced_directories.push((path.clone(), old));
                    }
                    Some(_) => {}
                    None if entry.content == Content::Directory => {
                        new_directories.insert(path.clone());
                    }
                    None => added.add_content(&entry.content),
                }
                if let Content::File(blob) = entry.content {
                    if takedowns.contains(&blob) {
                        plan.taken_down_blobs.push(blob);
                        print_diagnostic!(
                            "warning: {path} is not served: its content is taken down"
                        );
                    } else if planned_blobs.insert(blob) {
                        plan.sources.push((blob, directory.get_file(child)));
                    }
                    written_files.push((plan.changes.len(), directory, child));
                }
                plan.changes.push(Change::Put(path, entry));
            }
        }

        let files = Vec::from_iter(
            written_files
                .iter()
                .map(|&(_, directory, child)| (directory, child)),
        );
        let attributes = collect_attributes(&files).map_err(PublishError::Local)?;
        for (&(index, ..), attributes) in written_files.iter().zip(attributes) {
            if let Change::Put(path, entry) = &plan.changes[index] {
                plan.changes[index] = Change::PutFile(path.clone(), entry.clone(), attributes);
            }
        }

        let mut omitted = self
            .add_descendants(published.into_iter().collect())
            .await?;
        if let Some(list) = scanner.change_list {
            omitted.extend(
                self.list_removed_entries(list, scanner, directories)
                    .await?,
            );
            omitted.sort_by(|left, right| left.0.cmp(&right.0));
            omitted.dedup();
        }
        let archives = self.list_archives().await?;
        let mut removed = self.add_descendants(replaced_directories).await?;
        let entries = Vec::from_iter(omitted.iter().chain(&removed));
        let foreign = (self.find_foreign_archives(&archives, scanner, &entries)).await?;
        let OmittedPaths {
            mut absent,
            confidential,
            exempt,
            mut kept_paths,
            kept_expiries,
            private_paths,
            spared_archives,
        } = classify_omitted(omitted, directories, scanner, deletion, &archives, &foreign);
        let unlisted = match listed_deletions {
            Some(listed) => listed.split_unlisted(self, &mut absent).await?,
            None => Vec::new(),
        };
        kept_paths.extend(report_unlisted_paths(&unlisted));
        if !kept_expiries.is_empty() {
            let clock = session.read_clock().await?;
            report_paths(kept_expiries.keys(), |path| {
                format!(
                    "{path} is skipped or excluded, and an earlier command set it to expire at {}; \
                     publishing it again keeps it",
                    format_unix_time(clock.estimate_unix_time(kept_expiries[path]))
                )
            });
        }
        if !includes_omitted {
            let removed = scanner.change_list.iter().flat_map(|list| &list.removed);
            plan.compared_paths = list_compared_paths(directories, removed.cloned().collect());
        }
        plan.uncompared_paths =
            list_uncompared_paths(directories, scanner, deletion, &archives, &kept_paths);
        (plan.kept_paths, plan.private_paths) = (kept_paths, private_paths);
        let root = &directories[0];
        if root.children.is_empty()
            && scanner.change_list.is_none()
            && (root.skipped_children.iter()).any(|(_, reason)| reason.is_confidential())
            && confidential.is_empty()
            && exempt.is_empty()
        {
            let message = "there is nothing to publish: every path was skipped";
            return Err(PublishError::InvalidRequest(message.into()));
        }
        check_replaceable(&removed, scanner)?;
        plan.spared_archives = spared_archives;
        check_foreign_archives(&plan, &removed, &foreign)?;
        for (path, entry) in absent.iter().chain(&removed) {
            (scanner.check_legacy_match(path, entry.content == Content::Directory))
                .map_err(PublishError::Local)?;
        }
        removed.extend(confidential);
        // A source that may be the wrong directory must pass the tests of a full publish.
        let counts_unlisted = listed_deletions.is_some_and(|listed| listed.lacks_written_path);
        // Paths that have an expiry time were withdrawn by an earlier publish.
        let (withdrawn, mut explained): (Vec<_>, Vec<_>) = (absent.iter())
            .chain(unlisted.iter().filter(|_| counts_unlisted))
            .filter(|(_, entry)| entry.expiry.is_none() || deletion == Deletion::Immediate)
            .chain(&removed)
            .partition(|(_, entry)| entry.expiry.is_none());
        explained.extend(&exempt);
        let check = DeletionCheck {
            directories,
            new_directories: &new_directories,
            withdrawn: &withdrawn,
            explained: &explained,
            added,
            limit,
        };
        if scanner.change_list.is_some() || !(counts_unlisted || unlisted.is_empty()) {
            let deleted = (absent.iter().chain(&removed).chain(&exempt)).map(|(path, _)| path);
            let affected: HashSet<_> = (withdrawn.iter())
                .filter_map(|(path, _)| archives.find_containing(path))
                .collect();
            let unrelated = (archives.iter_within(prefix)).filter(|archive| {
                !affected.is_empty()
                    && archives.is_published_below(archive, prefix)
                    && !affected.iter().any(|own| archive.contains(own))
                    && !scanner.has_entries(archive)
            });
            let ignored = deleted.chain(unrelated).cloned().collect();
            (self.check_listed_deletion(&check, scanner, ignored)).await?;
        } else {
            let kept = Vec::from_iter(directories.iter().map(RemainingDirectory::from));
            check.check_remaining(&kept, &scanner.select_vanished(&withdrawn))?;
        }
        removed.extend(exempt);
        plan.add_deletions(removed, absent, deletion);
        plan.check_unproved_files(&comparison.unproved_blobs, directories)?;
        plan.add_uploads(comparison.blobs_to_upload.clone(), directories);
        Ok(plan)
    }

    pub async fn plan_removal(self, paths: &[CatalogPath]) -> Result<Plan> {
        if paths.iter().any(CatalogPath::is_root) {
            let message = "the root directory cannot be removed; name the paths in it";
            return Err(PublishError::InvalidRequest(message.into()));
        }
        let removed = self.find_entries(self.generation, paths).await?;
        Ok(Plan {
            compared_paths: paths.to_vec(),
            ..convert_to_removals(self.add_descendants(removed).await?).collect()
        })
    }

    /// Reads the published children of `directories`: all of them, or those that the source has or skips.
    async fn read_children(
        self,
        directories: &[&SourceDirectory],
        includes_omitted: bool,
    ) -> Result<HashMap<CatalogPath, Entry>> {
        if includes_omitted {
            let paths = directories
                .iter()
                .map(|directory| directory.catalog_path.clone())
                .collect();
            return Ok(self
                .list_directories(paths, Scope::Children)
                .await?
                .into_iter()
                .collect());
        }
        let mut paths = Vec::new();
        for directory in directories {
            for child in &directory.children {
                paths.push(directory.catalog_path.join(&child.name)?);
            }
            paths.extend(
                directory
                    .skipped_children
                    .iter()
                    .map(|(path, _)| path.clone()),
            );
        }
        let entries = self.session.get_entries(self.generation, &paths).await?;
        Ok(paths
            .into_iter()
            .zip(entries)
            .filter_map(|(path, entry)| Some((path, entry?)))
            .collect())
    }
}

/// Downstream mirrors wait while such a file exists, so it gets no `--delete-after` period.
fn is_lock_file(path: &CatalogPath) -> bool {
    path.split_last().is_some_and(|(_, name)| {
        LOCK_FILE_PREFIXES
            .iter()
            .any(|prefix| name.starts_with(prefix))
    })
}

/// Removes path by path, children first: a large directory removed by one change would make
/// responses wait while that log entry is applied.
fn convert_to_removals(entries: Vec<PathEntry>) -> impl Iterator<Item = Change> {
    entries
        .into_iter()
        .rev()
        .map(|(path, _)| Change::Remove(path))
}
