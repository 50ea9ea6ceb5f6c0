//! Replicated state beside the tree, and the commands that change it.
//!
//! An extension is a file in this directory with its state, its command, and an `impl CatalogState`
//! that reads the one and applies the other. Here it takes a field, a variant and a match arm. The
//! snapshot and the upgrade gate then cover it.
//!
//! postcard encodes by position. The fields and variants of a released [`FormatVersion`] never
//! change: state goes into the struct of the next format, and commands after the last variant.

mod authorization;
mod confirmations;
mod date_leads;
mod history_usage;
mod lifted_blobs;
mod lineage;
mod placements;
mod private_paths;
mod read_groups;
mod repeated_uploads;
mod request_order;
mod site_settings;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

pub(super) use confirmations::Confirmation;
pub use history_usage::HistoryUsage;
use placements::PlacementRecord;
pub use read_groups::{GroupLayout, GroupMember, ReadGroupCommand, ReadGroups};
pub use request_order::OrderedCommand;
use serde::{Deserialize, Serialize};
pub use site_settings::{SettingsUpdate, UrlAction, UrlRule, UrlRules};
use splitkey_link::Placement;
use splitkey_store::BlobRef;

use super::{CatalogPath, CatalogState, Command, FormatVersion, Outcome};

/// The state that format 2 added. Each field must be cheap to clone.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Extensions {
    placements: placements::Placements,
    read_groups: ReadGroups,
    site_settings: Arc<str>,
    root_history: Arc<site_settings::RootHistory>,
}

/// The state that format 3 added. Each field must be cheap to clone, and must keep its default value
/// until [`CatalogState::has_third_format`], because earlier snapshots omit it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ExtensionsV3 {
    last_requests: request_order::LastRequests,
    /// The number of `ExpireListedGenerations` commands.
    pub expiry_count: u64,
    /// The nonce and the outcome of the latest commits that changed nothing, for their retries.
    pub unchanged_commits: Arc<VecDeque<(u128, u64)>>,
    settings_history: Arc<site_settings::SettingsHistory>,
}

/// The state that format 4 added. Each field must be cheap to clone, and must keep its default value
/// until [`CatalogState::has_fourth_format`], because earlier snapshots omit it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ExtensionsV4 {
    lineage: lineage::Lineage,
    /// The archives that had generations after the last expiry, which may have taken their publishes.
    pub archives: Arc<BTreeSet<CatalogPath>>,
}

/// The state that format 5 added. Each field must be cheap to clone, and must keep its default value
/// until [`CatalogState::has_fifth_format`], because earlier snapshots omit it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ExtensionsV5 {
    confirmations: confirmations::Confirmations,
    request_authors: authorization::RequestAuthors,
    lifted_blobs: Arc<BTreeSet<BlobRef>>,
    /// By author.
    history_usage: Arc<BTreeMap<String, HistoryUsage>>,
    withdrawals: private_paths::Withdrawals,
    /// The numbers that the first commit after each loss of history has skipped.
    skipped_generations: Arc<Vec<Range<u64>>>,
    removed_rules: Arc<site_settings::RemovedRules>,
    accurate_dates: date_leads::AccurateDates,
}

/// The state that format 6 added. Each field must be cheap to clone, and must keep its default value
/// until [`CatalogState::has_sixth_format`], because earlier snapshots omit it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ExtensionsV6 {
    repeated_uploads: Arc<BTreeSet<BlobRef>>,
    /// The numbers of the confirmations that name an immutable or mutable prefix among their uncompared paths.
    immutability_confirmations: Arc<BTreeSet<u64>>,
    /// By generation, the prefixes for which it is retained besides its `retained_prefix`.
    pub further_retained_prefixes: Arc<BTreeMap<u64, Vec<CatalogPath>>>,
    /// The time of the first commit in this format, or the latest date before it if that is later.
    pub first_commit_date: Option<u64>,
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
}

impl ExtensionCommand {
    /// Returns the first format in which origins understand this command.
    pub(super) fn get_format_version(&self) -> FormatVersion {
        match self {
            Self::ReadGroups(ReadGroupCommand::Commit(_, prepared)) => {
                prepared.get_format_version().max(FormatVersion::SECOND)
            }
            Self::Ordered(ordered) => (ordered.command.iter())
                .map(|command| command.get_format_version())
                .fold(FormatVersion::THIRD, Ord::max),
            Self::AssignPlacement(..)
            | Self::PinPlacement(..)
            | Self::ReadGroups(_)
            | Self::SetSiteSettings { .. } => FormatVersion::SECOND,
            Self::UpdateSiteSettings(_) => FormatVersion::THIRD,
            Self::Authorized { command, .. } => {
                command.get_format_version().max(FormatVersion::FIFTH)
            }
            Self::RecordStoredBlobs { .. } => FormatVersion::FIFTH,
            Self::RecordRepeatedUploads(_) => FormatVersion::SIXTH,
        }
    }

    /// Returns whether read groups must acknowledge a `Prepare` before it. It then fails while a
    /// whole group is silent.
    fn changes_responses(&self) -> bool {
        match self {
            Self::AssignPlacement(..)
            | Self::PinPlacement(..)
            | Self::RecordStoredBlobs { .. }
            | Self::RecordRepeatedUploads(_) => false,
            Self::Authorized { command, .. } => command.needs_prepare(),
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
            ExtensionCommand::Ordered(command) => self.apply_ordered_command(command),
            ExtensionCommand::ReadGroups(command) => self.apply_read_group_command(command),
            ExtensionCommand::UpdateSiteSettings(update) => self.update_site_settings(update),
            ExtensionCommand::SetSiteSettings { text, roots } => {
                self.set_site_settings(text, roots)
            }
        }
    }
}
