//! The deterministic state machine that origins replicate.

mod archives;
mod batches;
mod command;
mod dates;
mod draft;
mod elapsed_time;
mod footprint;
mod format;
mod former_contents;
mod generations;
mod history;
mod limits;
mod merge;
mod migration;
mod partial_replay;
mod path;
mod prefetch;
mod prefix_set;
mod publication;
mod quota;
mod records;
mod references;
mod resolve;
mod response_effect;
mod site;
mod snapshot;
mod sorted_map;
mod subtree_set;
mod symlink_dates;
mod symlink_index;
#[cfg(test)]
pub(crate) mod tests;
mod tree;
mod versions;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
};

use archives::Archives;
pub use archives::{ArchiveSummary, LastPublish};
pub use command::{
    Change, Command, CommitRequest, Content, Entry, Expiry, FileAttributes, MAX_EXPIRY_DELAY,
    Outcome, PathExpiry, Provenance, PublicationId, Rejection,
};
use elapsed_time::Counter;
pub use elapsed_time::{ElapsedTime, Stopwatch, TimeReading};
pub use footprint::{ClaimedPaths, MAX_COMPARED_SIZE};
pub use format::FormatVersion;
use generations::Generation;
pub use generations::{
    GenerationArchives, GenerationSummary, PastVersion, ReadDepth, sanitize_description,
};
pub use limits::CommitLimits;
use migration::{EarlierFormat, FrozenState};
pub(crate) use partial_replay::PartialReplay;
pub use path::{CatalogPath, Escaped, InvalidPath, MAX_PATH_LENGTH};
use publication::Publication;
pub use quota::Quota;
use records::{EighthRecords, Records};
pub use records::{
    ExtensionCommand,
    bucket::{
        BlobLocation, BucketCommand, BucketState, BucketSummary, Namespace, ObjectId, ObjectName,
        StorePhase, StoredObject,
    },
    claims::{ClaimCommand, MAX_CLAIM_DURATION, MAX_CLAIM_SIZE},
    edge_roster::{DEFAULT_EDGE_WEIGHT, EDGE_WEIGHT_RANGE, EdgeRoster, Invitation, RosterCommand},
    history_usage::HistoryUsage,
    open_changes::{OpenChangeCommand, OpenChanges},
    read_groups::{GroupLayout, GroupMember, ReadGroupCommand, ReadGroups},
    request_order::OrderedCommand,
    site_settings::{RulePeriod, SettingsUpdate, UrlAction, UrlRule, UrlRules},
};
pub use references::{ReferenceChanges, RetainedTrees};
pub use resolve::{Listing, ListingChild, ListingEntry, Resolution, ResolvedFile};
pub(crate) use response_effect::ResponseEffect;
use versions::History;
pub use versions::{HistoryExpiry, HistoryKey, Version, VersionRole};

use site::Site;
pub use snapshot::StoredState;
pub use subtree_set::SubtreeSet;

use splitkey_store::BlobRef;
pub use tree::{ExpiredPaths, Totals, Tree};

/// Clocks are capped at the year 9000, which keeps every date valid in HTTP.
const MAX_CLOCK_TIME: u64 = 221_845_392_000;
/// Seconds by which a date that is served may be ahead of the clock.
/// It bounds the dates that a lost generation can have had.
pub const MAX_DATE_LEAD: u64 = 3600;

/// Cloning is O(1). Generation 0 is the empty tree.
#[derive(Clone)]
pub struct CatalogState {
    generation: u64,
    site: Arc<Site>,
    archives: Archives,
    /// Read it with [`Self::get_history`].
    history: Arc<History>,
    expiry_version: u64,
    counter: Counter,
    publications: Arc<BTreeMap<PublicationId, Arc<Publication>>>,
    records: Records,
    /// `None` until the log raises the format to 8.
    eighth_records: Option<EighthRecords>,
    /// Set until the log raises the format to 7. The other fields are then only a view of it.
    earlier_format: Option<EarlierFormat>,
}

impl CatalogState {
    /// Returns the number of the last commit, which may be that of a confirmation.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Returns a date that no response has exceeded so far.
    pub fn get_latest_date(&self) -> u64 {
        self.site.get_latest_date()
    }

    /// Resolves a percent-decoded request path, with or without its leading slash.
    pub fn resolve(&self, path: impl AsRef<[u8]>) -> Resolution {
        (self.site.resolve(path.as_ref(), self.generation)).unwrap_or(Resolution::NotFound)
    }

    /// Tells whether both states have the same identity, revocations, blocks, client rules, site settings,
    /// takedowns and store phase. It reads no page, and can err only toward `false`.
    pub fn has_same_settings(&self, other: &Self) -> bool {
        self.get_cluster_identity() == other.get_cluster_identity()
            && Arc::ptr_eq(&self.records.revoked_edges, &other.records.revoked_edges)
            && Arc::ptr_eq(self.get_blocks(), other.get_blocks())
            && Arc::ptr_eq(self.get_client_rules(), other.get_client_rules())
            && Arc::ptr_eq(self.get_site_settings(), other.get_site_settings())
            && self.get_takedown_version() == other.get_takedown_version()
            && self.get_store_phase() == other.get_store_phase()
    }

    pub fn is_revoked(&self, edge: &str) -> bool {
        self.records.revoked_edges.contains(edge)
    }

    pub fn get_revoked_edges(&self) -> &BTreeSet<String> {
        &self.records.revoked_edges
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
    pub fn iter_publications(&self) -> impl Iterator<Item = (PublicationId, ElapsedTime)> {
        (self.publications.iter()).map(|(id, publication)| (*id, publication.idle_since))
    }

    /// Returns the blobs that an open publication adds, by batch.
    pub fn get_reserved_blobs(&self, id: PublicationId) -> Option<&[Arc<[BlobRef]>]> {
        Some(&self.publications.get(&id)?.reserved_blobs)
    }

    /// Counts the aborted publications. A count of blob copies is valid only for a publication that
    /// was opened in the epoch of that count or earlier.
    pub fn get_durability_epoch(&self) -> u64 {
        self.records.durability_epoch
    }

    pub fn get_takedowns(&self) -> &BTreeSet<BlobRef> {
        &self.site.takedowns
    }

    /// Increases with each change of the takedowns, and with a loss of history, which may undo some.
    pub fn get_takedown_version(&self) -> u64 {
        (self.site.takedowns_changed_at.max(self.site.min_date)).max(self.records.takedown_version)
    }

    pub fn apply(&mut self, command: Command) -> Outcome {
        let command = match self.apply_in_earlier_format(command) {
            ControlFlow::Break(outcome) => return outcome,
            ControlFlow::Continue(command) => command,
        };
        if self.eighth_records.is_none() && command.get_format_version() >= FormatVersion::EIGHTH {
            self.eighth_records = Some(EighthRecords::default());
        }
        match command {
            Command::Begin { id, time } => {
                return self.begin_publication(id, time, Provenance::for_whole_site(), None);
            }
            Command::BeginScoped {
                id,
                time,
                provenance,
                quota,
            } => return self.begin_publication(id, time, provenance, quota),
            Command::Abandon { id } => return self.abandon_publication(id),
            Command::Stage {
                id,
                batch_index,
                changes,
            } => {
                return self.get_outcome(id).unwrap_or_else(|| {
                    (self.stage_batch(id, batch_index, changes))
                        .inspect(|_| self.protect_staged_objects(id))
                });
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
            Command::Abort { id } => {
                self.record_abort(id);
                self.abort_publication(id);
            }
            Command::ExpireGenerations { oldest_retained } => {
                self.expire_generations_before(oldest_retained)
            }
            Command::ExpireHistory(expiries) => self.expire_history(&expiries),
            Command::ReleaseDate(date) => self.release_date(date),
            Command::AdvanceTime(reading) => self.advance_time(reading),
            Command::Timed(reading, command) => {
                self.advance_time(reading);
                return self.apply(*command);
            }
            Command::Revoke { edge } => {
                Arc::make_mut(&mut self.records.revoked_edges).insert(edge);
            }
            Command::RaiseFormat(_) | Command::ExpireListedGenerations(_) => {}
            Command::RecordHistoryLoss { time } => self.record_history_loss(time),
            Command::Extension(command) => return self.apply_extension_command(command),
        }
        Ok(self.generation)
    }

    fn advance_time(&mut self, reading: TimeReading) {
        self.counter.advance(reading);
        self.expire_blocks();
        self.expire_claims();
    }

    /// From now on, every request path counts as having held unknown content until `time`.
    fn record_history_loss(&mut self, time: u64) {
        let latest_lost_date =
            (time.min(MAX_CLOCK_TIME) + MAX_DATE_LEAD).max(self.get_latest_date());
        self.records.takedown_version = self.get_takedown_version() + 1;
        let site = Arc::make_mut(&mut self.site);
        (site.min_date, site.withheld_date) = (latest_lost_date + 1, None);
        self.counter.discard_readings();
        if self.get_format_version() >= FormatVersion::EIGHTH {
            self.expire_unused_tokens();
            self.retain_claims(|_| false);
        }
        // The drafts have dates below `min_date`.
        for (id, _) in Vec::from_iter(self.iter_publications()) {
            self.abort_publication(id);
        }
    }
}
