//! Replicated state beside the tree, and the commands that change it.
//!
//! Each subject has a file here with its types and an `impl CatalogState` that reads and changes
//! them, a field in [`EighthRecords`], and variants at the end of [`ExtensionCommand`]. The snapshot and
//! the upgrade gate then cover it. A field has its default value in a migrated catalog.

mod aborted_publications;
mod authorization;
pub mod bucket;
pub mod claims;
pub mod clients;
mod cluster_identity;
pub mod commit_log;
pub mod confirmations;
pub mod date_leads;
pub mod edge_roster;
pub mod history_usage;
mod lifted_blobs;
pub mod lineage;
pub mod open_changes;
pub mod placements;
pub mod private_paths;
pub mod read_groups;
mod repeated_uploads;
pub mod request_order;
pub mod site_settings;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use placements::PlacementRecord;
use serde::{Deserialize, Serialize};
use splitkey_link::{ClusterIdentity, Placement};
use splitkey_store::BlobRef;

use super::{
    CatalogState, Command, HistoryUsage, OrderedCommand, Outcome, PublicationId, ReadGroupCommand,
    ReadGroups, SettingsUpdate,
};

/// The records of catalog format 7, whose encoding is fixed. Each field is cheap to clone.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Records {
    // The cluster.
    pub cluster_identity: Option<ClusterIdentity>,
    pub placements: placements::Placements,
    pub edge_roster: Arc<edge_roster::EdgeRoster>,
    pub read_groups: ReadGroups,
    pub open_changes: open_changes::OpenChanges,
    pub revoked_edges: Arc<BTreeSet<String>>,
    pub last_requests: request_order::LastRequests,
    pub request_authors: request_order::RequestAuthors,

    // Responses.
    pub settings: site_settings::Settings,
    pub accurate_dates: date_leads::AccurateDates,
    pub clients: clients::Clients,

    // Blobs.
    /// See [`CatalogState::get_durability_epoch`].
    pub durability_epoch: u64,
    /// A lower bound of [`CatalogState::get_takedown_version`].
    pub takedown_version: u64,
    pub lifted_blobs: Arc<BTreeSet<BlobRef>>,
    pub repeated_uploads: Arc<BTreeSet<BlobRef>>,
    pub bucket: bucket::BucketState,

    // Commits.
    pub lineage: lineage::Lineage,
    /// The numbers that the first commit after each loss of history has skipped.
    pub skipped_generations: Arc<Vec<Range<u64>>>,
    pub confirmations: confirmations::Confirmations,
    pub commit_log: Arc<commit_log::CommitLog>,
    pub aborted_publications: aborted_publications::AbortedPublications,
    pub claims: claims::Claims,
    pub withdrawals: private_paths::Withdrawals,
    /// By author.
    pub history_usage: Arc<BTreeMap<String, HistoryUsage>>,
}

/// The records that catalog format 8 adds. Each field must be cheap to clone.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EighthRecords {
    /// See [`CatalogState::get_restored_log`].
    pub restored_log: Arc<Vec<u8>>,
    /// By nonce, of the claims that were created in this format.
    pub claim_limits: Arc<BTreeMap<u128, claims::ClaimLimits>>,
}

/// Applying a command must be deterministic, must not panic, and must be harmless to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ExtensionCommand {
    AssignPlacement(String, Placement),
    PinPlacement(String, Placement),
    ReadGroups(ReadGroupCommand),
    /// For catalog format 2. `roots` repeats the text's roots per host name.
    SetSiteSettings {
        text: Arc<str>,
        roots: BTreeMap<String, String>,
    },
    Ordered(OrderedCommand),
    UpdateSiteSettings(SettingsUpdate),
    /// Applies `command` unless the credential with `revocation_key` is revoked.
    Authorized {
        revocation_key: String,
        command: Box<Command>,
    },
    /// Records that a majority of the voters had these blobs at `takedown_version`, or that they were
    /// not retained.
    RecordStoredBlobs {
        blobs: Vec<BlobRef>,
        takedown_version: u64,
    },
    /// Records that an origin is about to store an upload of these retained blobs.
    RecordRepeatedUploads(Vec<BlobRef>),
    SetClusterIdentity(ClusterIdentity),
    /// Takes TOML that the proposer has validated.
    SetClientRules(Arc<str>),
    ChangeBlocks(splitkey_network::BlockChange),
    Roster(edge_roster::RosterCommand),
    Bucket(bucket::BucketCommand),
    OpenChanges(open_changes::OpenChangeCommand),
    /// Opens a publication and, if that succeeds, stages its first batch.
    BeginStaged(Box<[Command; 2]>),
    /// See [`Command::require_unaborted`].
    UnlessAborted(PublicationId, Box<Command>),
    Claim(claims::ClaimCommand),
}

impl ExtensionCommand {
    /// Returns whether read groups must acknowledge a `Prepare` before it. It then fails while a
    /// whole group is silent.
    fn changes_responses(&self) -> bool {
        match self {
            Self::AssignPlacement(..)
            | Self::PinPlacement(..)
            | Self::Roster(_)
            | Self::Bucket(_)
            | Self::Claim(_)
            | Self::SetClusterIdentity(_)
            | Self::RecordStoredBlobs { .. }
            | Self::RecordRepeatedUploads(_) => false,
            // Edges and origins follow the blocks without a barrier.
            Self::ChangeBlocks(_) => false,
            // An open change takes the place of the `Prepare`.
            Self::OpenChanges(_) => false,
            Self::BeginStaged(commands) => commands.iter().any(Command::needs_prepare),
            Self::SetClientRules(_) => true,
            Self::Authorized { command, .. } | Self::UnlessAborted(_, command) => {
                command.needs_prepare()
            }
            Self::Ordered(ordered) => {
                (ordered.command.as_deref()).is_some_and(Command::needs_prepare)
            }
            Self::ReadGroups(command) => matches!(command, ReadGroupCommand::SetLayout(_)),
            Self::SetSiteSettings { .. } | Self::UpdateSiteSettings(_) => true,
        }
    }
}

impl CatalogState {
    pub(super) fn apply_extension_command(&mut self, command: ExtensionCommand) -> Outcome {
        match command {
            ExtensionCommand::AssignPlacement(edge, placement) => {
                self.record_placement(edge, PlacementRecord::Assigned(placement))
            }
            ExtensionCommand::PinPlacement(edge, placement) => {
                self.record_placement(edge, PlacementRecord::Pinned(placement))
            }
            ExtensionCommand::Authorized {
                revocation_key,
                command,
            } => self.apply_authorized_command(revocation_key, *command),
            ExtensionCommand::RecordStoredBlobs {
                blobs,
                takedown_version,
            } => self.record_stored_blobs(&blobs, takedown_version),
            ExtensionCommand::RecordRepeatedUploads(blobs) => self.record_repeated_uploads(blobs),
            ExtensionCommand::SetClusterIdentity(identity) => self.set_cluster_identity(identity),
            ExtensionCommand::SetClientRules(text) => self.set_client_rules(text),
            ExtensionCommand::ChangeBlocks(change) => self.change_blocks(change),
            ExtensionCommand::Bucket(command) => self.apply_bucket_command(command),
            ExtensionCommand::Roster(command) => self.apply_roster_command(command),
            ExtensionCommand::Ordered(command) => self.apply_ordered_command(command),
            ExtensionCommand::BeginStaged(commands) => {
                let [begin, stage] = *commands;
                self.apply(begin).and_then(|_| self.apply(stage))
            }
            ExtensionCommand::UnlessAborted(id, command) => self.apply_unless_aborted(id, *command),
            ExtensionCommand::Claim(command) => self.apply_claim_command(command),
            ExtensionCommand::OpenChanges(command) => self.apply_open_change_command(command),
            ExtensionCommand::ReadGroups(command) => self.apply_read_group_command(command),
            ExtensionCommand::UpdateSiteSettings(update) => self.update_site_settings(update),
            ExtensionCommand::SetSiteSettings { text, roots } => {
                self.set_site_settings(text, roots)
            }
        }
    }
}
