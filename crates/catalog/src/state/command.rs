//! Entries of the replicated log and their outcomes.

use std::{fmt, num::NonZeroU32, sync::Arc};

use serde::{Deserialize, Serialize};
use splitkey_store::BlobRef;

use super::{CatalogPath, ExtensionCommand, FormatVersion};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    File(BlobRef),
    /// The target, relative to the symlink's directory.
    Symlink(Box<[u8]>),
    Directory,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub content: Content,
    /// Unix time after which the leader removes the path in a new generation.
    pub expires_at: Option<NonZeroU32>,
}

impl From<Content> for Entry {
    fn from(content: Content) -> Self {
        Self {
            content,
            expires_at: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Creates missing parents. A directory put over a directory keeps its children.
    Put(CatalogPath, Entry),
    /// Removes the path and everything below it.
    Remove(CatalogPath),
    SetImmutable(CatalogPath, bool),
}

/// Names one attempt to publish. It can only ever become generation `base_generation + 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicationId {
    pub base_generation: u64,
    pub nonce: u128,
}

/// Repeating a command is harmless. `time` is the proposer's Unix time in seconds; no ordering
/// guarantee depends on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Opens a publication, or renews an open one.
    Begin {
        id: PublicationId,
        time: u64,
    },
    /// Applies one batch to the publication's private tree and reserves the batch's blobs.
    Stage {
        id: PublicationId,
        batch_index: usize,
        changes: Arc<[Change]>,
    },
    /// Makes the private tree current, in constant time.
    Commit {
        id: PublicationId,
        batch_count: usize,
        /// The state's value when the proposer began to count copies of the reserved blobs.
        durability_epoch: u64,
        time: u64,
        description: String,
    },
    /// Discards an open publication and releases its blobs.
    Abort {
        id: PublicationId,
    },
    /// Discards the generations before `oldest_retained` and releases their blobs.
    ExpireGenerations {
        oldest_retained: u64,
    },
    Revoke {
        edge: String,
    },
    /// Does nothing but need this format.
    RaiseFormat(FormatVersion),
    /// Records that clients may have seen generations that the log lacks.
    RecordHistoryLoss {
        time: u64,
    },
    Extension(ExtensionCommand),
}

impl Command {
    /// Returns the first format in which origins understand this command.
    pub fn get_format_version(&self) -> FormatVersion {
        match self {
            Self::Begin { .. }
            | Self::Stage { .. }
            | Self::Commit { .. }
            | Self::Abort { .. }
            | Self::ExpireGenerations { .. }
            | Self::Revoke { .. } => FormatVersion::FIRST,
            Self::RaiseFormat(version) => *version,
            Self::RecordHistoryLoss { .. } | Self::Extension(_) => FormatVersion::SECOND,
        }
    }
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stage { changes, .. } => write!(formatter, "Stage({} changes)", changes.len()),
            other => write!(formatter, "{other:?}"),
        }
    }
}

/// The publication's generation after `Commit`; the current generation after other commands.
pub type Outcome = Result<u64, Rejection>;

/// A rejected command changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the catalog is at generation {current}, not at generation {expected}")]
    Conflict { expected: u64, current: u64 },
    #[error("generation {0} is not retained")]
    GenerationNotRetained(u64),
    #[error("the publication was aborted or has timed out")]
    UnknownPublication,
    #[error("the publication has {staged_count} staged batches, which the command contradicts")]
    BatchMismatch { staged_count: usize },
    #[error("a reservation was released while blob copies were counted")]
    DurabilityEpochChanged,
    #[error("{0} is below an immutable prefix and has held other content")]
    Immutable(CatalogPath),
    #[error("a parent of {0} is a file or a symlink in the catalog")]
    ParentNotDirectory(CatalogPath),
    #[error("the root directory cannot be replaced or removed")]
    RootChanged,
    /// From an [`ExtensionCommand`].
    #[error("{0}")]
    Refused(String),
}
