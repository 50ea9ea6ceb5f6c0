//! Decides which paths an attempt with change lists compares (journal/change-lists.md).
//!
//! rsync's list only saves work: after any doubt about it, the whole source is compared. A plain list may be
//! all that its user allows to be published, so it gains only paths that the site has had.

use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
};

use splitkey_admin_api::publishing::{GenerationKind, HistoryStart, Scope, get_unix_time};
use splitkey_catalog::state::{CatalogPath, Change, Rejection};

use super::{
    BucketSource, ChangeList, ItemizedList, Plan, Planner, PublishError, Result,
    archives::describe_publish, baseline::Baseline, listed_paths::describe_absent_file,
    local_paths::LocalPaths, skipped::report_paths,
};

/// The inode number, and for a file its size and modification time.
type PathVersion = (u64, Option<(u64, i64, i64)>);

/// The lists of one command.
pub struct Lists {
    plain: ChangeList,
    itemized: Option<(ItemizedList, Baseline)>,
    bucket: Option<Arc<BucketSource>>,
    /// What the directory had at the paths of `plain.removed` when the list was read.
    removed_versions: BTreeMap<CatalogPath, PathVersion>,
    start_time: u64,
    is_retry: bool,
}

/// What one attempt compares.
#[derive(Default)]
pub struct Selection {
    /// `None` is the whole source.
    pub change_list: Option<ChangeList>,
    /// Has the paths of `--remove-from`, and those that other lists exempt from it.
    pub removals: ChangeList,
}

fn read_version(source: &LocalPaths, path: &CatalogPath) -> Option<PathVersion> {
    let metadata = source.read_metadata(path).ok()?;
    let content = (metadata.size(), metadata.mtime(), metadata.mtime_nsec());
    Some((metadata.ino(), (!metadata.is_dir()).then_some(content)))
}

impl Lists {
    /// `options` has every option that changes what a comparison publishes.
    pub fn new(
        plain: ChangeList,
        itemized: Option<ItemizedList>,
        root: &Path,
        bucket: Option<Arc<BucketSource>>,
        options: &str,
        is_dry_run: bool,
    ) -> Self {
        let prefix = &plain.prefix;
        let source = LocalPaths { root, prefix };
        let removed_versions = (plain.removed.iter().filter(|_| bucket.is_none()))
            .filter_map(|path| Some((path.clone(), read_version(&source, path)?)));
        let itemized = itemized.map(|list| {
            let inode = read_version(&source, prefix);
            let key = format!("{root:?} {inode:?} {prefix} {options}");
            let mut baseline = Baseline::open(key.as_bytes());
            if !is_dry_run {
                baseline.invalidate();
            }
            (list, baseline)
        });
        Self {
            removed_versions: removed_versions.collect(),
            plain,
            itemized,
            bucket,
            start_time: get_unix_time(),
            is_retry: false,
        }
    }

    /// Call it for each attempt. `root` is the source's canonical path, or its URL.
    pub async fn select_paths(&mut self, planner: Planner<'_>, root: &Path) -> Result<Selection> {
        let prefix = &self.plain.prefix.clone();
        let source = &LocalPaths { root, prefix };
        if std::mem::replace(&mut self.is_retry, true) {
            self.cancel_outdated_removals(source).await;
        }
        let mut removals = self.plain.clone();
        let Some((itemized, baseline)) = &mut self.itemized else {
            let mut list = removals.clone();
            if !list.written.is_empty() {
                planner.add_reverted_paths(&mut list, root).await?;
            }
            if self.bucket.is_none() {
                planner.add_hard_links(&mut list, source).await?;
            }
            return Ok(Selection {
                change_list: Some(list),
                removals,
            });
        };
        (itemized.changes.written.iter())
            .for_each(|path| removals.insert_written_path(path.clone()));
        let mut list = removals.clone();
        list.removed
            .extend(itemized.changes.removed.iter().cloned());
        let site_doubt = baseline.find_doubt(planner, source).await?;
        let doubt = (itemized.doubt.clone().or(site_doubt)).or_else(|| match self.bucket {
            Some(_) => Some("rsync has not written the bucket".into()),
            None => find_source_doubt(itemized, &self.plain, &list, source),
        });
        if let Some(doubt) = &doubt {
            print_diagnostic!("comparing the whole directory, because {doubt}");
            let mut required = (self.plain.written.iter())
                .filter(|path| self.bucket.is_none() && !list.is_removed(path));
            if let Some(path) = required.find(|path| source.lacks_path(path)) {
                return Err(describe_absent_file(path, root));
            }
        }
        Ok(Selection {
            change_list: doubt.is_none().then_some(list),
            removals,
        })
    }

    /// The attempt has lost to another publish. If the source has written a path since the list was read, that
    /// publish may have confirmed it.
    async fn cancel_outdated_removals(&mut self, source: &LocalPaths<'_>) {
        let outdated: BTreeSet<_> = match &self.bucket {
            Some(bucket) => {
                bucket
                    .list_written_since(&self.plain, self.start_time)
                    .await
            }
            None => (self.plain.removed.iter())
                .filter(|path| {
                    read_version(source, path)
                        .is_some_and(|version| self.removed_versions.get(*path) != Some(&version))
                })
                .cloned()
                .collect(),
        };
        report_paths(outdated.iter(), |path| {
            format!(
                "{path} is listed for removal, but the source has written it since, so it stays"
            )
        });
        self.plain.removed.retain(|path| !outdated.contains(path));
    }

    /// Names what a comparison of the whole source deletes beyond the lists.
    pub fn report_unlisted_deletions(&self, plan: &Plan) {
        let removed = plan.changes.iter().filter_map(|change| match change {
            Change::Remove(path) => Some(path),
            _ => None,
        });
        let paths = removed.chain(plan.expiring.iter().map(|(path, _)| path));
        let unlisted = paths.filter(|path| {
            !self.plain.is_removed(path)
                && (self.itemized.iter()).all(|(list, _)| !list.changes.is_removed(path))
        });
        report_paths(unlisted, |path| {
            format!("{path} is in no list, but a full publish withdraws it, and so does this one")
        });
    }

    pub fn record_commit(&self, commit_number: u64) {
        if let Some((_, baseline)) = &self.itemized {
            baseline.save(commit_number);
        }
    }
}

/// Returns a sign that the source has changes which `list`, the union of the other two, does not name.
fn find_source_doubt(
    itemized: &ItemizedList,
    plain: &ChangeList,
    list: &ChangeList,
    source: &LocalPaths,
) -> Option<String> {
    let ChangeList {
        written, removed, ..
    } = &itemized.changes;
    if let Some(path) = written.iter().find(|path| source.lacks_path(path)) {
        return Some(format!("it lacks {path}, which rsync has listed"));
    }
    if let Some(path) = removed.iter().find(|path| !source.lacks_path(path)) {
        return Some(format!("it has {path}, which rsync has deleted"));
    }
    let files = source.find_unlisted_links(itemized.updated_files.union(&plain.written), list);
    (files.first()).map(|(path, _)| format!("{path} has a hard link that is not listed"))
}

impl Planner<'_> {
    /// Adds the published links of each listed file that may have changed in place.
    async fn add_hard_links(self, list: &mut ChangeList, source: &LocalPaths<'_>) -> Result<()> {
        let (paths, files): (Vec<_>, Vec<_>) = (source.find_unlisted_links(&list.written, list))
            .into_iter()
            .map(|(path, metadata)| (path.clone(), metadata))
            .unzip();
        let entries = self.session.get_entries(self.generation, &paths).await?;
        // A new link of a public file, as in a staging area, does not cost a walk of the tree.
        let files = Vec::from_iter(
            (files.into_iter().zip(entries)).filter_map(|(file, entry)| {
                (entry.is_some() || file.mode() & 0o004 == 0).then_some(file)
            }),
        );
        if files.is_empty() {
            return Ok(());
        }
        let links = source.list_links(&files).map_err(PublishError::Local)?;
        let entries = self.session.get_entries(self.generation, &links).await?;
        for (path, entry) in links.into_iter().zip(entries) {
            if entry.is_some_and(|entry| entry.content.as_blob().is_some()) {
                list.insert_implied_path(path);
            }
        }
        Ok(())
    }

    /// Adds the paths that a rollback has taken from the site since the last publish of `root`, if a hold has been
    /// released since. Only that says that the source is repaired: otherwise any list would undo the rollback.
    async fn add_reverted_paths(self, list: &mut ChangeList, root: &Path) -> Result<()> {
        let prefix = &list.prefix.clone();
        let start = HistoryStart::LastPublish(describe_publish(root, prefix));
        let later = (self.list_later_generations(prefix, start).await?).unwrap_or_default();
        let list_numbers = |kind| {
            let generations = later.generations.iter().filter(|own| own.kind == kind);
            BTreeSet::from_iter(generations.map(|own| own.number))
        };
        let last_release = list_numbers(GenerationKind::Release)
            .pop_last()
            .unwrap_or_default();
        let rollbacks = list_numbers(GenerationKind::Rollback);
        let mut is_incomplete = later.has_lost_history || rollbacks.last() > Some(&last_release);
        for &rollback in rollbacks.range(..last_release) {
            match self.list_reverted_paths(rollback, prefix).await {
                Ok(paths) if paths.is_empty() => {}
                Ok(paths) => {
                    let count = paths.len();
                    print_diagnostic!(
                        "also comparing the {count} paths that generation {rollback} has rolled back"
                    );
                    (paths.into_iter()).for_each(|path| list.insert_implied_path(path));
                }
                Err(PublishError::Rejected(Rejection::GenerationNotRetained(number)))
                    if number <= rollback =>
                {
                    is_incomplete = true
                }
                Err(error) => return Err(error),
            }
        }
        if is_incomplete {
            print_diagnostic!(
                "warning: a restore or a rollback may have undone earlier lists at {prefix}; a publish \
                 without a list repeats them"
            );
        }
        Ok(())
    }

    /// Returns the paths that the generation `rollback` has replaced or withdrawn, and no later one has written.
    async fn list_reverted_paths(
        self,
        rollback: u64,
        prefix: &CatalogPath,
    ) -> Result<Vec<CatalogPath>> {
        let (session, scope) = (self.session, Scope::ChangedSince(rollback));
        let earlier = (session.list_entries(rollback - 1, prefix.clone(), scope)).await?;
        let paths = Vec::from_iter(
            (earlier.into_iter())
                .filter_map(|(path, entry)| entry?.expiry.is_none().then_some(path)),
        );
        let (reverted, current) = tokio::try_join!(
            session.get_entries(rollback, &paths),
            session.get_entries(self.generation, &paths)
        )?;
        let paths = paths.into_iter().zip(reverted.into_iter().zip(current));
        Ok(Vec::from_iter(paths.filter_map(
            |(path, (reverted, current))| {
                (current.is_none() || current == reverted).then_some(path)
            },
        )))
    }
}
