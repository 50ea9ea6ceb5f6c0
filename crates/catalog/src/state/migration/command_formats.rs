//! The format that each command needs. A variant that no arm names needs format 8.

use crate::state::{
    BucketCommand, Change, ClaimCommand, Command, Expiry, ExtensionCommand, FormatVersion,
    OpenChangeCommand, ReadGroupCommand, RosterCommand,
};

impl Change {
    pub(super) fn get_format_version(&self) -> FormatVersion {
        match self {
            Self::Put(..) | Self::Remove(_) | Self::SetImmutable(..) => FormatVersion::FIRST,
            Self::PutFile(..) | Self::AllowReplacement(_) | Self::SetTakenDown(..) => {
                FormatVersion::SECOND
            }
            Self::SetHeld(..) => FormatVersion::THIRD,
            Self::MarkPrivate(_) | Self::MarkUncompared(_) => FormatVersion::FIFTH,
            Self::MarkCompared(_)
            | Self::NameArchive(_)
            | Self::SetArchive(..)
            | Self::MarkConditional(_) => FormatVersion::SEVENTH,
            #[allow(unreachable_patterns, reason = "later variants need no arm here")]
            _ => FormatVersion::EIGHTH,
        }
    }
}

impl Command {
    /// Returns the first format in which origins understand this command.
    pub fn get_format_version(&self) -> FormatVersion {
        match self {
            Self::Begin { .. }
            | Self::Commit { .. }
            | Self::Abort { .. }
            | Self::ExpireGenerations { .. }
            | Self::Revoke { .. } => FormatVersion::FIRST,
            Self::Stage { changes, .. } => {
                (changes.iter().map(Change::get_format_version).max()).unwrap_or_default()
            }
            Self::RaiseFormat(version) => *version,
            Self::ExpireListedGenerations(expiries)
                if (expiries.iter()).any(|(_, expiry)| matches!(expiry, Expiry::OutsideAll(_))) =>
            {
                FormatVersion::SIXTH
            }
            Self::CommitWithLimits(_) | Self::ExpireListedGenerations(_) => FormatVersion::THIRD,
            Self::RecordHistoryLoss { .. } | Self::BeginScoped { .. } | Self::Abandon { .. } => {
                FormatVersion::SECOND
            }
            Self::Extension(command) => command.get_format_version(),
            Self::ExpireHistory(_) | Self::AdvanceTime(_) | Self::ReleaseDate(_) => {
                FormatVersion::SEVENTH
            }
            Self::Timed(_, command) => command.get_format_version().max(FormatVersion::SEVENTH),
            #[allow(unreachable_patterns, reason = "later variants need no arm here")]
            _ => FormatVersion::EIGHTH,
        }
    }
}

impl ExtensionCommand {
    /// Returns the first format in which origins understand this command.
    fn get_format_version(&self) -> FormatVersion {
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
            Self::SetClusterIdentity(_)
            | Self::SetClientRules(_)
            | Self::ChangeBlocks(_)
            | Self::Roster(
                RosterCommand::RecordConnections(_)
                | RosterCommand::SetDrained(..)
                | RosterCommand::SetWeight(..)
                | RosterCommand::Invite(..)
                | RosterCommand::Claim { .. },
            )
            | Self::Bucket(
                BucketCommand::SetPhase { .. }
                | BucketCommand::RecordObjects(_)
                | BucketCommand::AdvanceEpoch { .. }
                | BucketCommand::CloseEpochs { .. }
                | BucketCommand::ReleaseBlobs { .. }
                | BucketCommand::ForgetObjects(_)
                | BucketCommand::SetDamaged { .. }
                | BucketCommand::ResumeCollection(_),
            )
            | Self::OpenChanges(OpenChangeCommand::Prepare(_) | OpenChangeCommand::Abort(_))
            | Self::Claim(ClaimCommand::Renew { .. } | ClaimCommand::Release(_)) => {
                FormatVersion::SEVENTH
            }
            Self::OpenChanges(OpenChangeCommand::Commit(_, command))
            | Self::UnlessAborted(_, command) => {
                command.get_format_version().max(FormatVersion::SEVENTH)
            }
            Self::BeginStaged(commands) => (commands.iter())
                .map(Command::get_format_version)
                .fold(FormatVersion::SEVENTH, Ord::max),
            #[allow(unreachable_patterns, reason = "later variants need no arm here")]
            _ => FormatVersion::EIGHTH,
        }
    }
}
