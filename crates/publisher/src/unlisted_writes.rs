//! Limits what a comparison of the whole source writes for rsync's list without marks.
//!
//! The job creates the list's file before rsync runs, and deletes it only after a confirmed publish. So whatever rsync
//! has changed without printing it has a status change time after that file's creation. Any other difference is a local
//! file or another command's work, which the job of release 0.5.0 left alone.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use splitkey_admin_api::publishing::{GenerationKind, HistoryStart, Scope};
use splitkey_catalog::state::{CatalogPath, Content, Entry};

use super::{
    ChangeList, ItemizedList, Planner, Result,
    archives::describe_publish,
    cache_file::write_cache_file,
    list_log::ListLog,
    local_paths::LocalPaths,
    skipped::{SkipReason, report_paths},
    source::{Difference, SourceDirectory},
    undone_lists::{ignore_expired, is_permanent, list_numbers},
};

/// Another file system can have another clock, or coarser times.
const CLOCK_MARGIN: Duration = Duration::from_mins(10);

/// When the list's file was created, and on which device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct ListCreation(SystemTime, u64);

impl ListCreation {
    /// Returns `None` for a pipe, and on a file system without creation times.
    pub fn from_metadata(metadata: &Metadata) -> Option<Self> {
        let time = metadata.created().ok().filter(|_| metadata.is_file())?;
        Some(Self(time, metadata.dev()))
    }

    /// The change of an absent path is that of its nearest parent.
    fn precedes_change(self, source: &LocalPaths, path: &CatalogPath) -> bool {
        let mut paths = std::iter::once(path.clone()).chain(path.iter_ancestors());
        (paths.find_map(|path| source.read_metadata(&path).ok())).is_none_or(|metadata| {
            let margin = CLOCK_MARGIN * u32::from(metadata.dev() != self.1);
            let time = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
            SystemTime::UNIX_EPOCH + time + margin >= self.0
        })
    }
}

/// The directories that were private at the last publish. If one becomes public, nothing below it gets a new time.
pub(super) struct PrivateDirectories {
    cache_path: Option<PathBuf>,
    /// `None` if the cache has no record.
    paths: Option<BTreeSet<CatalogPath>>,
}

impl PrivateDirectories {
    pub fn open(cache_path: Option<PathBuf>) -> Self {
        let content = cache_path.as_ref().and_then(|path| fs::read(path).ok());
        let paths = content.and_then(|content| serde_json::from_slice(&content).ok());
        Self { cache_path, paths }
    }

    /// Call it after the commit, with the result of [`list_private_directories`].
    pub fn save(self, paths: &BTreeSet<CatalogPath>) {
        if self.paths.as_ref() != Some(paths)
            && let Ok(content) = serde_json::to_vec(paths)
            && write_cache_file(self.cache_path.as_deref(), &[&content]).is_err()
        {
            // Without a record, any directory may have been private.
            let _ = self.cache_path.map(fs::remove_file);
        }
    }
}

pub(super) fn list_private_directories(
    directories: &[SourceDirectory],
    source: &LocalPaths,
) -> BTreeSet<CatalogPath> {
    let skipped = directories.iter().flat_map(|own| &own.skipped_children);
    let private = skipped.filter(|(path, reason)| {
        matches!(reason, SkipReason::Private | SkipReason::PrivateAndEmpty)
            && source.read_metadata(path).is_ok_and(|own| own.is_dir())
    });
    private.map(|(path, _)| path.clone()).collect()
}

pub(super) struct WriteFilter {
    list_creation: ListCreation,
    /// The listed paths, and those that the job has written in generations that a restore has lost.
    written: BTreeSet<CatalogPath>,
    /// The entries that rollbacks have replaced since the job's last publish.
    reverted: HashMap<CatalogPath, Vec<Entry>>,
    private_directories: Option<BTreeSet<CatalogPath>>,
    /// `private_directories` lacks those that have arrived before a publish without this list.
    directories_with_new_mode: BTreeSet<CatalogPath>,
    /// The listed paths and their ancestors, whose status change time says nothing about their mode.
    listed_directories: HashSet<CatalogPath>,
}

impl Planner<'_> {
    /// Returns `None` if any difference may be due to this job.
    pub(super) async fn create_write_filter(
        self,
        itemized: &ItemizedList,
        list: &ChangeList,
        private_directories: &PrivateDirectories,
        log: Option<&ListLog>,
        source: &LocalPaths<'_>,
    ) -> Result<Option<WriteFilter>> {
        // A job that saves rsync's output only afterwards has listed files that are older than the list.
        let ChangeList {
            written, removed, ..
        } = &itemized.changes;
        let mut listed = written.difference(&itemized.unchanged_paths).chain(removed);
        let Some(list_creation) = (itemized.creation).filter(|creation| {
            // Behind a symlink, the time is that of another path.
            listed.all(|path| {
                creation.precedes_change(source, path) || source.is_behind_symlink(path)
            })
        }) else {
            return Ok(None);
        };
        let prefix = source.prefix;
        let start = HistoryStart::LastPublish(describe_publish(source.root, prefix));
        let later = (self.list_later_generations(prefix, start).await?).unwrap_or_default();
        let rollbacks = list_numbers(&later, GenerationKind::Rollback);
        let (mut lost, mut reverted) = (BTreeSet::new(), HashMap::<_, Vec<_>>::new());
        for &rollback in &rollbacks {
            let scope = Scope::ChangedSince(rollback);
            let entries = (self.session).list_entries(rollback - 1, prefix.clone(), scope);
            let Some(entries) = ignore_expired(entries.await, rollback)? else {
                return Ok(None);
            };
            for (path, entry) in entries {
                reverted.entry(path).or_default().extend(entry);
            }
        }
        let mut last_reversal = rollbacks.last().copied();
        if let Some(last_loss) = later.lost_generations.last()
            && (later.has_lost_history || !later.is_start_retained)
        {
            let listings = log.map(ListLog::read_last_listings).unwrap_or_default();
            if later.has_lost_history && listings.values().all(|last| last.is_removal) {
                return Ok(None);
            }
            for numbers in &later.lost_generations {
                let paths = (listings.iter())
                    .filter(|(_, last)| !last.is_removal && numbers.contains(&last.commit_number));
                let paths = paths.map(|(path, _)| path.clone()).collect();
                lost.extend(self.omit_withdrawn_paths(paths, numbers, prefix).await?);
            }
            last_reversal = last_reversal.max(Some(last_loss.start - 1));
        }
        if let Some(generation) = last_reversal {
            let paths = Vec::from_iter(lost.iter().chain(reverted.keys()).cloned());
            let changed = self.select_changed_paths(&paths, generation).await;
            for path in ignore_expired(changed, generation)?.unwrap_or_default() {
                lost.remove(path);
                reverted.remove(path);
            }
        }
        lost.extend(list.written.iter().cloned());
        let listed = list.written.iter().chain(&list.removed);
        let ancestors = listed.flat_map(CatalogPath::iter_ancestors);
        Ok(Some(WriteFilter {
            directories_with_new_mode: itemized.directories_with_new_mode.clone(),
            listed_directories: ancestors.chain(list.written.iter().cloned()).collect(),
            list_creation,
            written: lost,
            reverted,
            private_directories: private_directories.paths.clone(),
        }))
    }

    /// Returns those of `paths` that a command has written or removed since `generation`, or whose parent it has
    /// removed or replaced. Expiry does not count.
    async fn select_changed_paths(
        self,
        paths: &[CatalogPath],
        generation: u64,
    ) -> Result<Vec<&CatalogPath>> {
        let parents = BTreeSet::from_iter(paths.iter().flat_map(CatalogPath::iter_ancestors));
        let compared = Vec::from_iter(paths.iter().cloned().chain(parents));
        let (earlier, current) = tokio::try_join!(
            self.session.get_entries(generation, &compared),
            self.session.get_entries(self.generation, &compared)
        )?;
        // For each changed path, whether it is now a permanent directory.
        let mut changes = HashMap::new();
        for ((path, earlier), current) in compared.iter().zip(earlier).zip(current) {
            if earlier != current && (is_permanent(&earlier) || is_permanent(&current)) {
                changes.insert(path, current == Some(Content::Directory.into()));
            }
        }
        Ok(Vec::from_iter(paths.iter().filter(|path| {
            changes.contains_key(path)
                || (path.iter_ancestors()).any(|parent| changes.get(&parent) == Some(&false))
        })))
    }
}

impl WriteFilter {
    /// `directory` has a status change time after the list's creation.
    fn may_have_been_private(&self, directory: &CatalogPath) -> bool {
        self.directories_with_new_mode.contains(directory)
            || match &self.private_directories {
                Some(paths) => paths.contains(directory),
                None => !self.listed_directories.contains(directory),
            }
    }

    /// Returns the paths at which `directories` differ from `published` and the site stays as it is, and warns of them.
    pub fn select_kept_paths(
        &self,
        directories: &[SourceDirectory],
        published: &HashMap<CatalogPath, Entry>,
        source: &LocalPaths,
    ) -> Result<HashSet<CatalogPath>> {
        let (mut kept, mut parents, mut disclosed) = (Vec::new(), HashSet::new(), HashSet::new());
        for directory in (directories.iter()).filter(|own| own.difference != Difference::None) {
            let is_disclosed = disclosed.contains(&directory.catalog_path);
            for child in &directory.children {
                let path = directory.catalog_path.join(&child.name)?;
                let entry = Entry::from(child.content.clone());
                if published.get(&path) == Some(&entry) {
                    continue;
                }
                let has_changed = self.list_creation.precedes_change(source, &path);
                if entry.content == Content::Directory
                    && (is_disclosed || (has_changed && self.may_have_been_private(&path)))
                {
                    disclosed.insert(path.clone());
                }
                if is_disclosed
                    || has_changed
                    || self.written.contains(&path)
                    || (self.reverted.get(&path)).is_some_and(|earlier| earlier.contains(&entry))
                {
                    if parents.insert(directory.catalog_path.clone()) {
                        parents.extend(directory.catalog_path.iter_ancestors());
                    }
                } else {
                    kept.push(path);
                }
            }
        }
        kept.retain(|path| !parents.contains(path));
        let paths = HashSet::from_iter(kept.iter().cloned());
        let outermost = (kept.iter())
            .filter(|path| (path.split_last()).is_none_or(|(parent, _)| !paths.contains(&parent)));
        report_paths(outermost, |path| {
            format!("{path} is in no list and is older than this one, so it is not published")
        });
        Ok(paths)
    }
}
