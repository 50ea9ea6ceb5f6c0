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

use splitkey_admin_api::publishing::{HistoryStart, get_unix_time};
use splitkey_catalog::state::{CatalogPath, Change};

use super::{
    BucketSource, ChangeList, ItemizedList, ListedDeletions, Plan, Planner, PublishError, Result,
    archives::describe_publish,
    baseline::Baseline,
    list_log::{ListLog, ListedPaths},
    listed_paths::describe_absent_file,
    local_paths::LocalPaths,
    skipped::report_paths,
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
    /// That of the current attempt. An origin of release 0.5.0 does not name its cluster.
    log: Option<ListLog>,
    /// What `log` gets after the commit.
    listed_paths: ListedPaths,
    is_dry_run: bool,
}

/// What one attempt compares.
#[derive(Default)]
pub struct Selection {
    /// `None` is the whole source.
    pub change_list: Option<ChangeList>,
    /// Has the paths of `--remove-from`, and those that other lists exempt from it.
    pub removals: ChangeList,
    /// If set, the comparison of the whole source deletes no other paths.
    pub listed_deletions: Option<ListedDeletions>,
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
            log: None,
            listed_paths: ListedPaths::default(),
            is_dry_run,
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
            let start = HistoryStart::LastPublish(describe_publish(root, prefix));
            let later = (planner.list_later_generations(prefix, start).await?).unwrap_or_default();
            self.log = (later.cluster).map(|cluster| ListLog::new(cluster, prefix, root));
            let directory = self.bucket.is_none().then_some(source);
            (planner.add_undone_paths(&mut list, &later, self.log.as_ref(), directory)).await?;
            if self.bucket.is_none() {
                planner.add_hard_links(&mut list, source).await?;
            }
            self.listed_paths = ListedPaths {
                written: Vec::from_iter(list.written.union(&list.implied).cloned()),
                removed: Vec::from_iter(list.removed.iter().cloned()),
            };
            return Ok(Selection {
                change_list: Some(list),
                removals,
                listed_deletions: None,
            });
        };
        (itemized.changes.written.iter())
            .for_each(|path| removals.insert_written_path(path.clone()));
        let mut list = removals.clone();
        list.removed
            .extend(itemized.changes.removed.iter().cloned());
        let site_doubt = baseline.find_doubt(planner, source).await?;
        self.log = (baseline.get_cluster().filter(|_| !itemized.has_marks))
            .map(|cluster| ListLog::new(cluster, prefix, root));
        self.listed_paths.removed = Vec::from_iter(list.removed.iter().cloned());
        self.listed_paths.written = Vec::from_iter(list.written.iter().cloned());
        let listed_deletions = match itemized.has_marks {
            true => None,
            false => Some(ListedDeletions {
                list: list.clone(),
                log: self.log.clone(),
                lacks_written_path: self.bucket.is_none()
                    && (list.written.iter())
                        .any(|path| !list.is_removed(path) && source.lacks_path(path)),
                writes: (planner.find_listed_writes(itemized, &list, self.log.as_ref(), source))
                    .await?,
            }),
        };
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
            listed_deletions,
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

    /// Call it for each attempt. It names what a comparison of the whole source deletes beyond the lists.
    pub fn record_deletions(&mut self, plan: &Plan, is_partial: bool) {
        let removed = plan.changes.iter().filter_map(|change| match change {
            Change::Remove(path) => Some(path),
            _ => None,
        });
        let paths = removed.chain(plan.expiring.iter().map(|(path, _)| path));
        let removed = &mut self.listed_paths.removed;
        removed.extend(paths.clone().cloned());
        removed.sort_unstable();
        removed.dedup();
        let unlisted = paths.filter(|path| {
            !is_partial
                && !self.plain.is_removed(path)
                && (self.itemized.iter()).all(|(list, _)| !list.changes.is_removed(path))
        });
        report_paths(unlisted, |path| {
            format!("{path} is in no list, but a full publish withdraws it, and so does this one")
        });
    }

    /// Call it for each attempt that compares the whole source. It names the files that `plan` writes beyond the lists.
    pub fn record_unlisted_writes(
        &mut self,
        planner: Planner<'_>,
        plan: &Plan,
        unmarked: Option<&ListedDeletions>,
    ) {
        let listed = &mut self.listed_paths.written;
        let puts = (plan.changes.iter()).filter(|change| change.get_entry().is_some());
        let mut paths = ListedPaths {
            written: Vec::from_iter(
                (puts.filter_map(Change::get_path))
                    .filter(|path| listed.binary_search(path).is_err())
                    .cloned(),
            ),
            removed: Vec::new(),
        };
        if let Some(log) =
            (self.log.as_ref()).filter(|_| !self.is_dry_run && !paths.written.is_empty())
        {
            listed.extend(paths.written.iter().cloned());
            // This attempt may fail. The next finds a lost path only by the number of its lost commit.
            (paths.written)
                .retain(|path| !unmarked.is_some_and(|own| own.writes.lost_paths.contains(path)));
            // If the command dies just after its commit, the next has the same list but no longer finds these.
            let _ = log.append_record(planner.generation + 1, paths);
        }
        let files = plan.changes.iter().filter_map(|change| match change {
            Change::PutFile(path, ..) => Some(path),
            _ => None,
        });
        let unlisted = files.filter(|path| {
            !self.plain.written.contains(*path)
                && (self.itemized.iter()).all(|(list, _)| !list.changes.written.contains(*path))
        });
        report_paths(unlisted, |path| {
            format!("{path} is in no list, but a full publish writes it, and so does this one")
        });
    }

    pub fn record_commit(self, commit_number: u64) {
        let paths = self.listed_paths;
        if let Some(log) = self.log
            && (!paths.written.is_empty() || !paths.removed.is_empty())
            && let Err(error) = log.append_record(commit_number, paths)
        {
            print_diagnostic!(
                "warning: this list will not be repeated after a restore: cannot record it: {error:#}"
            );
        }
        // After a list without marks, the site can have more paths than the source.
        if let Some((_, baseline)) = self.itemized.filter(|(list, _)| list.has_marks) {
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
    if written.is_empty() && removed.is_empty() {
        return Some("the list names no path, as with rsync's --quiet".into());
    }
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
}
