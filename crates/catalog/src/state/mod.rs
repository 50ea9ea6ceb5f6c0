//! The deterministic state machine that origins replicate.

mod command;
mod draft;
mod extensions;
mod format;
mod former_contents;
mod generations;
mod history;
mod limits;
mod path;
mod prefix_set;
mod publication;
mod quota;
mod resolve;
mod site;
mod snapshot;
mod sorted_map;
mod symlink_dates;
#[cfg(test)]
mod tests;
mod tree;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub use command::{
    Change, Command, CommitRequest, Content, Entry, FileAttributes, MAX_EXPIRY_DELAY, Outcome,
    Provenance, PublicationId, Rejection,
};
pub use extensions::*;
use extensions::{Extensions, ExtensionsV3, ExtensionsV4, ExtensionsV5, ExtensionsV6};
pub use format::FormatVersion;
use generations::Generation;
pub use generations::{Expiry, GenerationSummary, sanitize_description};
pub use limits::CommitLimits;
pub use path::{CatalogPath, Escaped, InvalidPath, MAX_PATH_LENGTH};
use publication::Publication;
pub use quota::Quota;
pub use resolve::{Listing, ListingChild, ListingEntry, Resolution, ResolvedFile};
use serde::{Deserialize, Serialize};
use site::Site;
use sorted_map::SortedMap;
use splitkey_store::BlobRef;
pub use tree::{ExpiredPaths, Totals, Tree};

/// Clocks are capped at the year 9000, which keeps every date valid in HTTP.
const MAX_CLOCK_TIME: u64 = 221_845_392_000;
/// Seconds by which a burst of publishes may take dates ahead of the clock before publishes are
/// paced. It bounds the dates that a lost generation can have had.
pub const MAX_DATE_LEAD: u64 = 3600;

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
    site: Arc<Site>,
    generations: Arc<SortedMap<u64, Arc<Generation>>>,
    coordination: Arc<Coordination>,
    format_version: FormatVersion,
    extensions: Extensions,
    extensions_v3: ExtensionsV3,
    extensions_v4: ExtensionsV4,
    extensions_v5: ExtensionsV5,
    extensions_v6: ExtensionsV6,
}

impl CatalogState {
    /// Returns the number of the last commit, which may be that of a confirmation.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn get_format_version(&self) -> FormatVersion {
        self.format_version
    }

    /// Whether commands have their effect of format 3, and may change `extensions_v3`.
    pub fn has_third_format(&self) -> bool {
        self.format_version >= FormatVersion::THIRD
    }

    /// Whether commands have their effect of format 4, and may change `extensions_v4`.
    pub fn has_fourth_format(&self) -> bool {
        self.format_version >= FormatVersion::FOURTH
    }

    /// Whether commands have their effect of format 5, and may change `extensions_v5`.
    pub fn has_fifth_format(&self) -> bool {
        self.format_version >= FormatVersion::FIFTH
    }

    /// Whether commands have their effect of format 6, and may change `extensions_v6`.
    pub fn has_sixth_format(&self) -> bool {
        self.format_version >= FormatVersion::SIXTH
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
            Resolution::File(file) => self.has_held_other_content_than(path, &file.blob),
            _ => true,
        }
    }

    /// Like [`Self::has_held_other_content`], for any `blob`, and also if `path` is absent now.
    pub fn has_held_other_content_than(&self, path: impl AsRef<[u8]>, blob: &BlobRef) -> bool {
        self.site
            .has_held_content(path.as_ref(), Some(blob), true)
            .0
    }

    /// Whether the request path may ever have been a file or a directory.
    pub fn has_held_content(&self, path: impl AsRef<[u8]>) -> bool {
        self.site.has_held_content(path.as_ref(), None, true).0
    }

    /// Whether the request path may have been a file within the recorded history.
    pub fn has_held_file(&self, path: impl AsRef<[u8]>) -> bool {
        self.site.has_held_file(path.as_ref())
    }

    pub fn is_revoked(&self, edge: &str) -> bool {
        self.coordination.revoked_edges.contains(edge)
    }

    pub fn get_revoked_edges(&self) -> &BTreeSet<String> {
        &self.coordination.revoked_edges
    }

    pub fn get_immutable_prefixes(&self) -> &BTreeSet<CatalogPath> {
        self.site.immutable_prefixes.as_set()
    }

    /// Returns the prefixes that the publish of a directory may not change.
    pub fn get_holds(&self) -> &BTreeSet<CatalogPath> {
        self.site.holds.as_set()
    }

    pub fn get_totals(&self) -> Totals {
        self.site.tree.get_totals()
    }

    pub fn get_current_tree(&self) -> &Tree {
        &self.site.tree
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

    /// Counts the aborted publications. A count of blob copies is valid only for a publication that
    /// was opened in the epoch of that count or earlier.
    pub fn get_durability_epoch(&self) -> u64 {
        self.coordination.durability_epoch
    }

    pub fn get_takedowns(&self) -> &BTreeSet<BlobRef> {
        &self.site.takedowns
    }

    /// Increases with each change of the takedowns, and with a loss of history, which may undo some.
    pub fn get_takedown_version(&self) -> u64 {
        self.site.takedowns_changed_at.max(self.site.min_date)
    }

    pub fn apply(&mut self, command: Command) -> Outcome {
        let (had_third_format, had_fifth_format) =
            (self.has_third_format(), self.has_fifth_format());
        let had_fourth_format = self.has_fourth_format();
        self.format_version = self.format_version.max(command.get_format_version());
        if self.has_fourth_format() && !had_fourth_format {
            // Earlier snapshots omit the drafts' base trees, so these can differ between origins.
            self.rebuild_drafts(BTreeMap::new())?;
        }
        if self.has_fifth_format() && !had_fifth_format {
            self.record_earlier_lifts();
        }
        if self.has_sixth_format() && !had_third_format && self.generation > 0 {
            // Releases up to 0.2.0 served the listings' current dates with other markup.
            Arc::make_mut(&mut self.site).takedowns_changed_at = self.get_latest_date() + 1;
        }
        match command {
            Command::Begin { id, time } => return self.begin_publication(id, time, None, None),
            Command::BeginScoped {
                id,
                time,
                provenance,
                quota,
            } => return self.begin_publication(id, time, Some(provenance), quota),
            Command::Abandon { id } => return self.abandon_publication(id),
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
                return self.commit_publication(CommitRequest {
                    id,
                    batch_count,
                    durability_epoch,
                    time,
                    description,
                    limits: CommitLimits::default(),
                });
            }
            Command::CommitWithLimits(request) => return self.commit_publication(request),
            Command::Abort { id } => self.abort_publication(id),
            Command::ExpireGenerations { oldest_retained } => {
                self.expire_generations_before(oldest_retained)
            }
            Command::ExpireListedGenerations(expiries) => self.expire_listed_generations(expiries),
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
        Arc::make_mut(&mut self.site).min_date = latest_lost_date + 1;
        // The drafts have dates below `min_date`.
        for (id, _) in Vec::from_iter(self.iter_publications()) {
            self.abort_publication(id);
        }
    }
}
