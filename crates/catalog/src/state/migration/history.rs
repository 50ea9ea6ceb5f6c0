//! Converts the whole-site generations of the earlier formats to archives and their versions.

use std::{collections::BTreeSet, sync::Arc};

use super::frozen::{self, FrozenState};
use crate::state::{
    CatalogPath, ElapsedTime, Generation, MAX_CLOCK_TIME,
    archives::Archives,
    elapsed_time::Counter,
    versions::{History, VersionContent},
};

impl FrozenState {
    /// Starts at the time of the last commit. A wall clock that is ahead at the migration would end
    /// every duration, so the time since that commit does not count.
    pub(super) fn create_counter(&self) -> Counter {
        let last = self
            .generations
            .get(&self.resolve_generation(self.generation));
        // With one wrong clock, the commit's time can be ahead, but not the latest date.
        Counter::from_unix_time(last.map_or(0, |last| {
            last.summary.published_at.min(self.get_latest_date())
        }))
    }

    /// Includes those that have ended.
    fn list_all_archives(&self) -> BTreeSet<CatalogPath> {
        let mut prefixes = self.list_archives();
        prefixes.extend(
            self.extensions_v6
                .further_retained_prefixes
                .values()
                .flatten()
                .cloned(),
        );
        prefixes.insert(CatalogPath::default());
        prefixes
    }

    pub(super) fn convert_archives(&self) -> Archives {
        let mut prefixes = self.list_all_archives();
        prefixes.retain(|prefix| self.site.tree.is_directory(prefix));
        let mut archives = Archives(Arc::new(
            prefixes.into_iter().map(|prefix| (prefix, None)).collect(),
        ));
        let mut published = BTreeSet::new();
        for (_, generation) in Vec::from_iter(self.generations.iter()).into_iter().rev() {
            if get_published_archive(generation).is_some_and(|prefix| published.insert(prefix))
                && let Some(publish) =
                    convert_generation(generation, ElapsedTime::default()).describe_publish()
            {
                archives.record_publish(&publish.prefix, &publish);
            }
        }
        archives
    }

    /// Returns the history for the live state machine, in which no commit may follow the counter's start.
    pub(super) fn convert_history(&self) -> History {
        self.convert_history_until(self.create_counter().get_time())
    }

    /// Returns the history for the view. Its durations still end by wall clocks, so a commit that was
    /// moved back to the counter's start would expire early.
    pub(super) fn create_history_view(&self) -> History {
        self.convert_history_until(ElapsedTime::from_seconds(MAX_CLOCK_TIME))
    }

    fn convert_history_until(&self, now: ElapsedTime) -> History {
        let prefixes = self
            .list_all_archives()
            .into_iter()
            .map(|prefix| (prefix, None));
        let (archives, mut history) = (Archives(Arc::new(prefixes.collect())), History::default());
        // The earlier formats keep nothing of the generations in the gaps.
        history.first_exact_number = self.generation;
        let mut previous = None;
        for (number, generation) in self.generations.iter() {
            let candidates = match previous.replace((*number, &generation.tree)) {
                None => archives.0.keys().cloned().collect(),
                Some((previous_number, previous_tree)) => {
                    let mut candidates = archives.list_changed(previous_tree, &generation.tree);
                    let [old, new] = [previous_number, *number]
                        .map(|number| BTreeSet::from_iter(self.iter_retained_prefixes(number)));
                    let prefixes = old.symmetric_difference(&new);
                    candidates.extend(prefixes.flat_map(|own| archives.iter_within(own)).cloned());
                    candidates
                }
            };
            let contents = candidates.into_iter().map(|archive| {
                let content = match self.is_retained_at(*number, &archive) {
                    true => archives.extract_content(&generation.tree, &archive),
                    false => VersionContent::Expired,
                };
                (archive, content)
            });
            let prefix = match &generation.provenance {
                Some(provenance) => provenance.prefix.as_ref(),
                None => Some(&generation.retained_prefix),
            };
            let owner = prefix
                .map(|prefix| archives.find_owner(prefix.as_bytes()))
                .map(|owner| match self.is_retained_at(*number, owner) {
                    true => owner.clone(),
                    false => generation.retained_prefix.clone(),
                });
            history.append_generation(
                convert_generation(generation, now),
                owner,
                &CatalogPath::ROOT,
                contents,
            );
        }
        history
    }
}

fn get_published_archive(generation: &frozen::Generation) -> Option<&CatalogPath> {
    let provenance = generation.provenance.as_ref()?;
    provenance.prefix.as_ref().filter(|_| provenance.is_archive)
}

/// No commit is later than `now`, whatever its proposer's clock said.
fn convert_generation(generation: &frozen::Generation, now: ElapsedTime) -> Generation {
    Generation {
        summary: generation.summary.clone(),
        nonce: generation.nonce,
        provenance: generation.provenance.clone(),
        published_archive: get_published_archive(generation).cloned(),
        committed_at: ElapsedTime::from_seconds(generation.summary.published_at).min(now),
    }
}
