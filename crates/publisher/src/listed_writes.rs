//! Limits what a comparison of the whole source writes for rsync's list without marks.
//!
//! A file that no line explains may be a change that an interrupted rsync has not printed, a local file, or the path
//! of another command. Nothing tells these apart, so it stays as it is, and a warning names it.

use std::collections::{BTreeSet, HashMap, HashSet};

use splitkey_admin_api::publishing::{GenerationKind, HistoryStart, Scope};
use splitkey_catalog::state::{CatalogPath, Content, Entry};
use splitkey_store::BlobRef;

use super::{
    ChangeList, ItemizedList, Planner, PublishError, Result,
    archives::describe_publish,
    list_log::ListLog,
    local_paths::LocalPaths,
    skipped::report_paths,
    source::{Difference, SourceDirectory},
    undone_lists::{ignore_expired, is_permanent, list_numbers},
};

/// Ends each warning of a difference that a list without marks leaves.
pub(super) const UNLISTED_REMEDY: &str = "if rsync was interrupted, run a full publish";

pub(super) struct ListedWrites {
    /// The listed paths, the hard links of updated files, and what the job has written in generations that a restore
    /// has lost.
    written: BTreeSet<CatalogPath>,
    /// Those of `written` that a restore has lost.
    pub lost_paths: BTreeSet<CatalogPath>,
    /// The entries that rollbacks have replaced since the job's last publish.
    reverted: HashMap<CatalogPath, Vec<Entry>>,
    /// rsync does not list the content of a directory that becomes public.
    directories_with_new_mode: BTreeSet<CatalogPath>,
    /// The published content of [`ItemizedList::replaced_files`], and so of their former hard links.
    replaced_blobs: HashSet<BlobRef>,
    /// One of those files has been linked since it was published, so any published file may be its hard link.
    has_unknown_links: bool,
}

impl Planner<'_> {
    pub(super) async fn find_listed_writes(
        self,
        itemized: &ItemizedList,
        list: &ChangeList,
        log: Option<&ListLog>,
        source: &LocalPaths<'_>,
    ) -> Result<ListedWrites> {
        let prefix = source.prefix;
        let start = HistoryStart::LastPublish(describe_publish(source.root, prefix));
        let later = (self.list_later_generations(prefix, start).await?).unwrap_or_default();
        let rollbacks = list_numbers(&later, GenerationKind::Rollback);
        let (mut lost, mut reverted) = (BTreeSet::new(), HashMap::<_, Vec<_>>::new());
        for &rollback in &rollbacks {
            let scope = Scope::ChangedSince(rollback);
            let entries = (self.session).list_entries(rollback - 1, prefix.clone(), scope);
            for (path, entry) in ignore_expired(entries.await, rollback)?.unwrap_or_default() {
                reverted.entry(path).or_default().extend(entry);
            }
        }
        let mut last_reversal = rollbacks.last().copied();
        if let Some(last_loss) = later.lost_generations.last()
            && (later.has_lost_history || !later.is_start_retained)
        {
            let listings = log.map(ListLog::read_last_listings).unwrap_or_default();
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
        let mut written = &lost | &list.written;
        let linked = source.find_unlisted_links(&itemized.updated_files, list);
        if !linked.is_empty() {
            let files = Vec::from_iter(linked.into_iter().map(|(_, metadata)| metadata));
            written.extend(source.list_links(&files).map_err(PublishError::Local)?);
        }
        let replaced_files = Vec::from_iter(itemized.replaced_files.iter().cloned());
        let entries = (self.session.get_entries(self.generation, &replaced_files)).await?;
        let replaced_blobs = (entries.iter().flatten()).filter_map(|entry| entry.content.as_blob());
        Ok(ListedWrites {
            written,
            lost_paths: lost,
            reverted,
            directories_with_new_mode: itemized.directories_with_new_mode.clone(),
            replaced_blobs: replaced_blobs.copied().collect(),
            has_unknown_links: !itemized.replaced_files.is_disjoint(&itemized.linked_files),
        })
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

impl ListedWrites {
    /// Tells whether the site's `published` content of an unlisted path gives way to the source's `content`.
    fn is_implied_update(&self, published: &Content, content: &Content) -> bool {
        match (published, content) {
            // rsync moves a symlink long before it prints that, and a symlink discloses no content.
            (Content::Symlink(old), Content::Symlink(new)) => old != new,
            (Content::File(old), Content::File(new)) => {
                old != new && (self.has_unknown_links || self.replaced_blobs.contains(old))
            }
            _ => false,
        }
    }

    /// Returns the paths at which `directories` differ from `published` and the site stays as it is, and warns of them.
    pub fn select_kept_paths(
        &self,
        directories: &[SourceDirectory],
        published: &HashMap<CatalogPath, Entry>,
    ) -> Result<HashSet<CatalogPath>> {
        let (mut kept, mut parents, mut disclosed) = (Vec::new(), HashSet::new(), HashSet::new());
        for directory in (directories.iter()).filter(|own| own.difference != Difference::None) {
            let is_disclosed = disclosed.contains(&directory.catalog_path);
            for child in &directory.children {
                let path = directory.catalog_path.join(&child.name)?;
                let entry = Entry::from(child.content.clone());
                let old = published.get(&path);
                if old == Some(&entry) {
                    continue;
                }
                if entry.content == Content::Directory
                    && (is_disclosed || self.directories_with_new_mode.contains(&path))
                {
                    disclosed.insert(path.clone());
                }
                if is_disclosed
                    || old.is_some_and(|old| self.is_implied_update(&old.content, &entry.content))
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
            format!(
                "{path} is in no list, so it is not published; {UNLISTED_REMEDY}, or else --exclude it"
            )
        });
        Ok(paths)
    }
}
