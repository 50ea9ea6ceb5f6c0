//! The deterministic state machine that origins replicate.

mod command;
mod extensions;
mod format;
mod path;
mod resolve;
mod site;
mod snapshot;
mod sorted_map;
#[cfg(test)]
mod tests;
mod tree;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub use command::{Change, Command, Content, Entry, Outcome, PublicationId, Rejection};
use extensions::Extensions;
pub use extensions::*;
pub use format::FormatVersion;
pub use path::{CatalogPath, Escaped, InvalidPath};
pub use resolve::{Listing, ListingEntry, Resolution, ResolvedFile};
use serde::{Deserialize, Serialize};
use site::Site;
use sorted_map::SortedMap;
use splitkey_store::BlobRef;
pub use tree::{ExpiredPaths, Totals, Tree};

/// Beyond this many open publications, the one renewed longest ago is aborted.
const MAX_PUBLICATION_COUNT: usize = 1024;
/// Clocks are capped at the year 9000, which keeps every date valid in HTTP.
const MAX_CLOCK_TIME: u64 = 221_845_392_000;
/// Seconds by which a burst of publishes may take dates ahead of the clock before publishes are
/// paced. It bounds the dates that a lost generation can have had.
pub const MAX_DATE_LEAD: u64 = 3600;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationSummary {
    pub generation: u64,
    /// Unix time in seconds, by the clock of the origin that proposed the commit.
    pub published_at: u64,
    pub description: String,
    pub change_count: u64,
    pub totals: Totals,
}

#[derive(Clone, Serialize, Deserialize)]
struct Generation {
    summary: GenerationSummary,
    nonce: u128,
    #[serde(skip)]
    tree: Tree,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Publication {
    /// The date of every path that the publication changes.
    date: u64,
    renewed_at: u64,
    /// Kept so that a snapshot can rebuild `draft`.
    batches: Vec<Arc<[Change]>>,
    reserved_blobs: Vec<Arc<[BlobRef]>>,
    #[serde(skip)]
    draft: Site,
}

/// The part of the state that a snapshot stores as one record.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Coordination {
    publications: BTreeMap<PublicationId, Arc<Publication>>,
    durability_epoch: u64,
    revoked_edges: Arc<BTreeSet<String>>,
}

/// Cloning is O(1). Generation 0 is the empty tree.
#[derive(Clone, Default)]
pub struct CatalogState {
    generation: u64,
    site: Site,
    generations: Arc<SortedMap<u64, Arc<Generation>>>,
    coordination: Arc<Coordination>,
    format_version: FormatVersion,
    extensions: Extensions,
}

impl CatalogState {
    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn get_format_version(&self) -> FormatVersion {
        self.format_version
    }

    /// Returns a date that no response has exceeded so far.
    pub fn get_latest_date(&self) -> u64 {
        self.site.get_latest_date()
    }

    /// Resolves a percent-decoded request path, with or without its leading slash.
    pub fn resolve(&self, path: impl AsRef<[u8]>) -> Resolution {
        self.site
            .resolve(path.as_ref())
            .unwrap_or(Resolution::NotFound)
    }

    /// Whether the request path of a file may ever have been answered with other content. It can
    /// err only toward `true`.
    pub fn has_held_other_content(&self, path: impl AsRef<[u8]>) -> bool {
        match self.resolve(&path) {
            Resolution::File(file) => self.site.has_held_other_content(path.as_ref(), &file.blob),
            _ => true,
        }
    }

    pub fn is_revoked(&self, edge: &str) -> bool {
        self.coordination.revoked_edges.contains(edge)
    }

    pub fn get_revoked_edges(&self) -> &BTreeSet<String> {
        &self.coordination.revoked_edges
    }

    pub fn get_immutable_prefixes(&self) -> &BTreeSet<CatalogPath> {
        &self.site.immutable_prefixes
    }

    pub fn get_totals(&self) -> Totals {
        self.site.tree.get_totals()
    }

    pub fn get_current_tree(&self) -> &Tree {
        &self.site.tree
    }

    pub fn get_tree(&self, generation: u64) -> Result<&Tree, Rejection> {
        match self.generations.get(&generation) {
            Some(retained) => Ok(&retained.tree),
            None if generation == self.generation => Ok(&self.site.tree),
            None => Err(Rejection::GenerationNotRetained(generation)),
        }
    }

    /// Iterates over the retained generations, oldest first.
    pub fn iter_generations(&self) -> impl Iterator<Item = &GenerationSummary> {
        self.generations
            .iter()
            .map(|(_, retained)| &retained.summary)
    }

    /// Iterates over the open publications, each with the time of its last renewal.
    pub fn iter_publications(&self) -> impl Iterator<Item = (PublicationId, u64)> {
        self.coordination
            .publications
            .iter()
            .map(|(id, publication)| (*id, publication.renewed_at))
    }

    /// Returns the blobs that an open publication adds, by batch.
    pub fn get_reserved_blobs(&self, id: PublicationId) -> Option<&[Arc<[BlobRef]>]> {
        Some(&self.coordination.publications.get(&id)?.reserved_blobs)
    }

    /// Changes whenever an earlier count of blob copies may have become invalid.
    pub fn get_durability_epoch(&self) -> u64 {
        self.coordination.durability_epoch
    }

    /// Visits, at least once, each blob that the retained generations after `earlier` have added.
    /// With the default state as `earlier`, that is every retained blob.
    pub fn visit_retained_blobs(&self, earlier: &Self, mut visit: impl FnMut(BlobRef)) {
        let mut previous = &earlier.site.tree;
        for (_, retained) in self.generations.iter_after(&earlier.generation) {
            retained.tree.visit_added_blobs(previous, &mut visit);
            previous = &retained.tree;
        }
    }

    /// Returns the final outcome of publication `id`, or `None` while it can still be committed.
    /// `GenerationNotRetained` means that the outcome is no longer known.
    pub fn get_outcome(&self, id: PublicationId) -> Option<Outcome> {
        if id.base_generation == self.generation {
            return None;
        }
        let generation = id.base_generation.saturating_add(1);
        Some(match self.generations.get(&generation) {
            Some(retained) if retained.nonce == id.nonce => Ok(generation),
            None if generation <= self.generation => {
                Err(Rejection::GenerationNotRetained(generation))
            }
            _ => Err(Rejection::Conflict {
                expected: id.base_generation,
                current: self.generation,
            }),
        })
    }

    pub fn apply(&mut self, command: Command) -> Outcome {
        self.format_version = self.format_version.max(command.get_format_version());
        match command {
            Command::Begin { id, time } => return self.begin_publication(id, time),
            Command::Stage {
                id,
                batch_index,
                changes,
            } => {
                return self
                    .get_outcome(id)
                    .unwrap_or_else(|| self.stage_batch(id, batch_index, changes));
            }
            Command::Commit {
                id,
                batch_count,
                durability_epoch,
                time,
                description,
            } => {
                if let Some(outcome) = self.get_outcome(id) {
                    return outcome;
                }
                if durability_epoch != self.coordination.durability_epoch {
                    return Err(Rejection::DurabilityEpochChanged);
                }
                self.commit_publication(id, batch_count, time, description)?;
            }
            Command::Abort { id } => self.abort_publication(id),
            Command::ExpireGenerations { oldest_retained } => {
                let generations = Arc::make_mut(&mut self.generations);
                while let Some(&(oldest, _)) = generations.iter().next()
                    && oldest < oldest_retained.min(self.generation)
                {
                    generations.remove(&oldest);
                }
            }
            Command::Revoke { edge } => {
                Arc::make_mut(&mut Arc::make_mut(&mut self.coordination).revoked_edges)
                    .insert(edge);
            }
            Command::RaiseFormat(_) => {}
            Command::RecordHistoryLoss { time } => self.record_history_loss(time),
            Command::Extension(command) => return self.apply_extension_command(command),
        }
        Ok(self.generation)
    }

    /// From now on, every request path counts as having held unknown content until `time`.
    fn record_history_loss(&mut self, time: u64) {
        let latest_lost_date =
            (time.min(MAX_CLOCK_TIME) + MAX_DATE_LEAD).max(self.get_latest_date());
        self.site.min_date = latest_lost_date + 1;
        // The drafts have dates below `min_date`.
        for (id, _) in Vec::from_iter(self.iter_publications()) {
            self.abort_publication(id);
        }
    }

    fn copy_publication(&self, id: PublicationId) -> Result<Publication, Rejection> {
        let publication = self.coordination.publications.get(&id);
        Ok(Publication::clone(
            publication.ok_or(Rejection::UnknownPublication)?,
        ))
    }

    fn store_publication(&mut self, id: PublicationId, publication: Publication) -> Outcome {
        Arc::make_mut(&mut self.coordination)
            .publications
            .insert(id, Arc::new(publication));
        Ok(self.generation)
    }

    fn begin_publication(&mut self, id: PublicationId, time: u64) -> Outcome {
        if let Ok(publication) = self.copy_publication(id) {
            return self.store_publication(
                id,
                Publication {
                    renewed_at: time,
                    ..publication
                },
            );
        }
        if let Some(outcome) = self.get_outcome(id) {
            return outcome;
        }
        if self.coordination.publications.len() >= MAX_PUBLICATION_COUNT
            && let Some((oldest, _)) = self
                .iter_publications()
                .min_by_key(|(_, renewed_at)| *renewed_at)
        {
            self.abort_publication(oldest);
        }
        let publication = Publication {
            date: time.min(MAX_CLOCK_TIME).max(self.get_latest_date() + 1),
            renewed_at: time,
            draft: self.site.clone(),
            ..Publication::default()
        };
        self.store_publication(id, publication)
    }

    fn stage_batch(
        &mut self,
        id: PublicationId,
        batch_index: usize,
        changes: Arc<[Change]>,
    ) -> Outcome {
        let mut publication = self.copy_publication(id)?;
        if publication.batches.get(batch_index) == Some(&changes) {
            return Ok(self.generation);
        }
        let staged_count = publication.batches.len();
        if batch_index != staged_count {
            return Err(Rejection::BatchMismatch { staged_count });
        }
        let mut blobs = Vec::new();
        for change in changes.iter() {
            blobs.extend(publication.draft.apply_change(change, publication.date)?);
        }
        publication.batches.push(changes);
        publication.reserved_blobs.push(blobs.into());
        self.store_publication(id, publication)
    }

    fn commit_publication(
        &mut self,
        id: PublicationId,
        batch_count: usize,
        time: u64,
        description: String,
    ) -> Result<(), Rejection> {
        let Publication { batches, draft, .. } = self.copy_publication(id)?;
        if batch_count != batches.len() {
            return Err(Rejection::BatchMismatch {
                staged_count: batches.len(),
            });
        }
        self.site = draft;
        self.generation += 1;
        let summary = GenerationSummary {
            generation: self.generation,
            published_at: time.min(MAX_CLOCK_TIME),
            description,
            change_count: batches.iter().map(|batch| batch.len() as u64).sum(),
            totals: self.get_totals(),
        };
        let retained = Generation {
            summary,
            nonce: id.nonce,
            tree: self.site.tree.clone(),
        };
        Arc::make_mut(&mut self.generations).insert(self.generation, Arc::new(retained));
        let publications = &mut Arc::make_mut(&mut self.coordination).publications;
        publications.remove(&id);
        // The others can no longer commit. Their blobs stay reserved for their publishers' retries.
        for (other_id, other) in publications {
            if other_id.base_generation == id.base_generation {
                let other = Arc::make_mut(other);
                (other.batches, other.draft) = Default::default();
            }
        }
        Ok(())
    }

    fn abort_publication(&mut self, id: PublicationId) {
        let coordination = Arc::make_mut(&mut self.coordination);
        // A delayed `Begin` could reopen the publication after its blobs were collected.
        if coordination.publications.remove(&id).is_some() && id.base_generation == self.generation
        {
            coordination.durability_epoch += 1;
        }
    }
}
