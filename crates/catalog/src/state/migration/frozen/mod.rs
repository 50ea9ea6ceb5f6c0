//! The state machine of catalog formats 1 to 6, as release 0.4.0 has it.
//!
//! Never change what it does: it replays stored logs, and applies the same log as origins of that
//! release during an upgrade. The types that it imports from outside are frozen with it. Before
//! changing the encoding or the behaviour of one, copy it here and convert it in [`super::conversion`].

mod confirmations;
mod draft;
mod extensions;
mod generations;
mod publication;
mod snapshot;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{ControlFlow, Range},
    sync::Arc,
};

use draft::Draft;
use extensions::{Extensions, ExtensionsV3, ExtensionsV4, ExtensionsV5, ExtensionsV6};
pub use generations::Generation;
pub use publication::Publication;
use serde::{Deserialize, Serialize};
use splitkey_store::{BlobHash, BlobRef};

use crate::state::{
    CatalogPath, Change, Command, CommitLimits, CommitRequest, Content, Entry, Expiry,
    ExtensionCommand, FileAttributes, FormatVersion, GenerationSummary, HistoryUsage,
    MAX_CLOCK_TIME, MAX_DATE_LEAD, Outcome, Provenance, PublicationId, Quota, Rejection, Totals,
    Tree, records::confirmations::Confirmation, site::Site, sorted_map::SortedMap,
};

/// The part of the state that a snapshot stores as one record.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Coordination {
    pub publications: BTreeMap<PublicationId, Arc<Publication>>,
    pub durability_epoch: u64,
    pub revoked_edges: Arc<BTreeSet<String>>,
}

/// Cloning is O(1). Generation 0 is the empty tree.
#[derive(Clone, Default)]
pub struct FrozenState {
    pub generation: u64,
    pub site: Arc<Site>,
    pub generations: Arc<SortedMap<u64, Arc<Generation>>>,
    pub coordination: Arc<Coordination>,
    pub format_version: FormatVersion,
    pub extensions: Extensions,
    pub extensions_v3: ExtensionsV3,
    pub extensions_v4: ExtensionsV4,
    pub extensions_v5: ExtensionsV5,
    pub extensions_v6: ExtensionsV6,
}

impl FrozenState {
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

    pub fn get_totals(&self) -> Totals {
        self.site.tree.get_totals()
    }

    /// Iterates over the open publications, each with the time of its last renewal.
    pub fn iter_publications(&self) -> impl Iterator<Item = (PublicationId, u64)> {
        self.coordination
            .publications
            .iter()
            .map(|(id, publication)| (*id, publication.renewed_at))
    }

    /// Counts the aborted publications. A count of blob copies is valid only for a publication that
    /// was opened in the epoch of that count or earlier.
    pub fn get_durability_epoch(&self) -> u64 {
        self.coordination.durability_epoch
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

            _ => return Err(describe_later_command()),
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

/// The caller converts the state before such a command.
fn describe_later_command() -> Rejection {
    Rejection::Refused("the command needs catalog format 7".into())
}
