//! The site's archives, as a plan sees them.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use splitkey_admin_api::publishing::{
    GetFormatVersion, GetGenerationArchives, GetHistory, GetLastPublishes,
};
use splitkey_catalog::state::{
    CatalogPath, Change, FormatVersion, GenerationArchives, LastPublish, sanitize_description,
};

use super::{
    Planner, PublishError, Result, Scanner,
    planner::PathEntry,
    undone_lists::{ignore_expired, is_permanent},
};

/// Of an inner archive, newest first, in the search for one from another host.
const MAX_EXAMINED_PUBLISH_COUNT: usize = 16;

/// Returns the description of a publish of the canonical path or URL `root`. Later commands recognize the source by
/// it, so it is the same in every release.
pub fn describe_publish(root: &Path, prefix: &CatalogPath) -> String {
    format!("publish {root:?} at {prefix}")
}

/// Archives that other jobs publish below a command's prefix.
#[derive(Default)]
pub(super) struct ForeignArchives(pub BTreeSet<CatalogPath>);

impl ForeignArchives {
    /// Returns the outermost one that contains `path`.
    pub fn find_containing(&self, path: &CatalogPath) -> Option<&CatalogPath> {
        let candidates = std::iter::once(path.clone()).chain(path.iter_ancestors());
        (candidates.take_while(|_| !self.0.is_empty()))
            .filter_map(|candidate| self.0.get(&candidate))
            .last()
    }
}

/// By prefix, the last publish. It has the root only if that has been published.
pub(super) struct Archives(BTreeMap<CatalogPath, Option<LastPublish>>);

impl Archives {
    pub fn iter_within(&self, prefix: &CatalogPath) -> impl Iterator<Item = &CatalogPath> {
        self.0.keys().filter(|archive| prefix.contains(archive))
    }

    /// Returns the innermost archive that contains `path`.
    pub fn find_containing(&self, path: &CatalogPath) -> Option<&CatalogPath> {
        let mut candidates = std::iter::once(path.clone()).chain(path.iter_ancestors());
        candidates.find_map(|candidate| Some(self.0.get_key_value(&candidate)?.0))
    }

    /// Tells whether `path`, which is below `prefix`, belongs to an archive inside that one.
    pub fn is_nested(&self, path: &CatalogPath, prefix: &CatalogPath) -> bool {
        (self.find_containing(path)).is_some_and(|archive| !archive.contains(prefix))
    }

    /// Tells whether the last publish of `archive` was made below `prefix`, and so by another job.
    pub fn is_published_below(&self, archive: &CatalogPath, prefix: &CatalogPath) -> bool {
        (self.get_last_publish(archive)).is_some_and(|own| !own.prefix.contains(prefix))
    }

    fn get_last_publish(&self, archive: &CatalogPath) -> Option<&LastPublish> {
        self.0.get(archive)?.as_ref()
    }

    /// Adds those of `earlier` that have ended.
    pub fn add_earlier(&mut self, earlier: &GenerationArchives) {
        for prefix in earlier.retention.keys().filter(|prefix| !prefix.is_root()) {
            self.0.entry(prefix.clone()).or_default();
        }
    }
}

impl Planner<'_> {
    pub(super) async fn list_archives(self) -> Result<Archives> {
        let generation = self.generation;
        let mut archives = self.session.call(GetLastPublishes { generation }).await?;
        archives.retain(|prefix, last_publish| !prefix.is_root() || last_publish.is_some());
        Ok(Archives(archives))
    }

    /// Returns those of the archives with one of `omitted` that another job publishes. Its source is then another
    /// directory, whereas one publish of a part of this source leaves the archive to this job.
    pub(super) async fn find_foreign_archives(
        self,
        archives: &Archives,
        scanner: &Scanner<'_>,
        omitted: &[&PathEntry],
    ) -> Result<ForeignArchives> {
        let is_nested = |archive: &CatalogPath| archive != scanner.prefix;
        if !archives.iter_within(scanner.prefix).any(is_nested) {
            return Ok(ForeignArchives::default());
        }
        let innermost = BTreeSet::from_iter(
            omitted
                .iter()
                .filter_map(|(path, _)| archives.find_containing(path)),
        );
        let candidates = (innermost.into_iter())
            .flat_map(|archive| scanner.iter_parents(archive).chain([archive.clone()]))
            .filter(|path| !path.contains(scanner.prefix) && archives.0.contains_key(path));
        let (mut foreign, undecided): (BTreeSet<_>, BTreeSet<_>) =
            candidates.partition(|archive| {
                archives.is_published_below(archive, scanner.prefix)
                    && !scanner.has_entries(archive)
            });
        if !undecided.is_empty() {
            let (generations, _) = self.session.call(GetHistory {}).await?;
            let author = self.session.client.credentials().identity().name;
            // Returns the paths of `archive` that the directory has lacked since before the Unix time `time`.
            let list_lacked_paths = |archive: &CatalogPath, time: u64| {
                let lacked = omitted.iter().filter(|(path, entry)| {
                    entry.expiry.is_none()
                        && archives.find_containing(path) == Some(archive)
                        && scanner.has_lacked_since(path, time)
                });
                Vec::from_iter(lacked.map(|(path, _)| path.clone()))
            };
            for archive in &undecided {
                let own_root = scanner.get_local_paths().get_disk_path(archive);
                let [own, suffix] = [
                    describe_publish(&own_root, archive),
                    format!("\" at {archive}"),
                ]
                .map(|text| sanitize_description(&text));
                let publishes = generations.iter().rev().filter(|summary| {
                    summary.description.starts_with("publish ")
                        && summary.description.ends_with(&suffix)
                });
                let is_foreign = match publishes.clone().next() {
                    // Removals and expiries can push that publish out of the history.
                    None => archives.is_published_below(archive, scanner.prefix),
                    Some(last) if last.description != own => true,
                    // Another host can have a directory at the same path.
                    Some(_) => {
                        let mut is_foreign =
                            archives.get_last_publish(archive).is_some_and(|last| {
                                last.prefix == *archive
                                    && last.author != *author
                                    && !list_lacked_paths(archive, last.time).is_empty()
                            });
                        for publish in publishes.take(MAX_EXAMINED_PUBLISH_COUNT) {
                            let paths = list_lacked_paths(archive, publish.published_at);
                            if is_foreign || paths.is_empty() {
                                break;
                            }
                            is_foreign = self.has_written_path(publish.generation, &paths).await?;
                        }
                        is_foreign
                    }
                };
                foreign.extend(is_foreign.then(|| archive.clone()));
            }
        }
        Ok(ForeignArchives(foreign))
    }

    /// Tells whether `generation` is known to have added or replaced one of `paths`. Setting an expiry time does not count.
    async fn has_written_path(self, generation: u64, paths: &[CatalogPath]) -> Result<bool> {
        let read_entries = async {
            tokio::try_join!(
                self.session.get_entries(generation - 1, paths),
                self.session.get_entries(generation, paths)
            )
        };
        let (before, after) = ignore_expired(read_entries.await, generation)?.unwrap_or_default();
        Ok((before.iter().zip(&after))
            .any(|(before, after)| before != after && is_permanent(after)))
    }

    pub(super) async fn read_generation_archives(
        self,
        generation: u64,
    ) -> Result<GenerationArchives> {
        (self.session.call(GetGenerationArchives { generation })).await
    }

    /// Fails on a misspelt `prefix`: one that is absent, or that is no archive and is to be removed.
    pub async fn plan_archive_change(
        self,
        prefix: &CatalogPath,
        is_archive: bool,
    ) -> Result<Change> {
        if self.session.call(GetFormatVersion {}).await? < FormatVersion::SEVENTH {
            let message = "this needs catalog format 7, which follows the upgrade of every origin";
            return Err(PublishError::InvalidRequest(message.into()));
        }
        self.find_entries(self.generation, std::slice::from_ref(prefix))
            .await?;
        if !is_archive && !prefix.is_root() && !self.list_archives().await?.0.contains_key(prefix) {
            let message = format!("{prefix} is not in `splitkey archives`");
            return Err(PublishError::InvalidRequest(message));
        }
        Ok(Change::SetArchive(prefix.clone(), is_archive))
    }
}
