//! Entries of the replicated log and their outcomes.
//!
//! postcard encodes by position, and stored logs and publishers of release 0.5.0 use these types. So
//! an enum only gains variants at its end, and no field changes.

use std::{fmt, num::NonZeroU32, sync::Arc};

use serde::{Deserialize, Serialize};
use splitkey_store::BlobRef;

use super::{
    CatalogPath, CommitLimits, ElapsedTime, ExtensionCommand, FormatVersion, HistoryExpiry, Quota,
    TimeReading,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    File(BlobRef),
    /// The target, relative to the symlink's directory.
    Symlink(Box<[u8]>),
    Directory,
}

impl Content {
    pub fn as_blob(&self) -> Option<&BlobRef> {
        match self {
            Self::File(blob) => Some(blob),
            Self::Symlink(_) | Self::Directory => None,
        }
    }
}

/// In seconds. As a Unix time it is in 2001.
pub const MAX_EXPIRY_DELAY: u32 = 1_000_000_000;

/// When the leader removes a path, in a new generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "NonZeroU32", into = "NonZeroU32")]
pub enum PathExpiry {
    /// Seconds after the commit, from 1 to [`MAX_EXPIRY_DELAY`]. The commit makes it a deadline.
    Delay(u32),
    /// In whole seconds.
    Deadline(ElapsedTime),
}

impl PathExpiry {
    pub fn as_deadline(self) -> Option<ElapsedTime> {
        match self {
            Self::Delay(_) => None,
            Self::Deadline(time) => Some(time),
        }
    }
}

/// The encoding, which a node of the tree also stores. No deadline is as small as a delay.
impl From<NonZeroU32> for PathExpiry {
    fn from(seconds: NonZeroU32) -> Self {
        match seconds.get() {
            delay @ ..=MAX_EXPIRY_DELAY => Self::Delay(delay),
            deadline => Self::Deadline(ElapsedTime::from_seconds(deadline.into())),
        }
    }
}

impl From<PathExpiry> for NonZeroU32 {
    fn from(expiry: PathExpiry) -> Self {
        let seconds = match expiry {
            PathExpiry::Delay(delay) => delay.min(MAX_EXPIRY_DELAY),
            PathExpiry::Deadline(time) => (u32::try_from(time.round_up_to_seconds()))
                .map_or(u32::MAX, |seconds| seconds.max(MAX_EXPIRY_DELAY + 1)),
        };
        Self::new(seconds).unwrap_or(Self::MIN)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub content: Content,
    pub expiry: Option<PathExpiry>,
}

impl From<Content> for Entry {
    fn from(content: Content) -> Self {
        Self {
            content,
            expiry: None,
        }
    }
}

/// What a publisher knows about a file. A path that keeps its content keeps these too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileAttributes {
    /// Unix time in seconds. It becomes `Last-Modified` if it is safe as a validator.
    pub modified: Option<u64>,
    pub sha256: Option<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Creates missing parents. A directory put over a directory keeps its children.
    Put(CatalogPath, Entry),
    /// Removes the path and everything below it.
    Remove(CatalogPath),
    SetImmutable(CatalogPath, bool),
    /// Like `Put`.
    PutFile(CatalogPath, Entry, FileAttributes),
    /// Lets the publication's later changes replace content at or below this path, although it is
    /// immutable.
    AllowReplacement(CatalogPath),
    /// Hides this content at every path, now and in later generations, or ends that.
    SetTakenDown(BlobRef, bool),
    /// Keeps the publishes of archives from changing anything at or below this path, or ends that.
    SetHeld(CatalogPath, bool),
    /// Records that the publication withdraws this path, and all below it, as private.
    MarkPrivate(CatalogPath),
    /// Records that the publication has not compared this path or any below it. It then does not
    /// conflict with changes there, unless it changes the same paths.
    MarkUncompared(CatalogPath),
    /// Records that the publication has compared only the paths so marked, all below them, and the
    /// paths that it changes. It then conflicts with no change elsewhere.
    MarkCompared(CatalogPath),
    /// Names the prefix of the published directory, where the publication's own prefix is wider.
    NameArchive(CatalogPath),
    /// Makes this directory an archive, or returns its paths to the enclosing one.
    SetArchive(CatalogPath, bool),
    /// Makes the publication, whose prefix this is, conflict with every commit after its base
    /// generation that has an overlapping prefix and changes any path or hold. From catalog format 8, one that has
    /// compared nothing must change a path there.
    MarkConditional(CatalogPath),
}

impl Change {
    pub fn get_path(&self) -> Option<&CatalogPath> {
        match self {
            Self::Put(path, _)
            | Self::PutFile(path, ..)
            | Self::Remove(path)
            | Self::SetImmutable(path, _)
            | Self::SetHeld(path, _)
            | Self::MarkPrivate(path)
            | Self::MarkUncompared(path)
            | Self::MarkCompared(path)
            | Self::MarkConditional(path)
            | Self::NameArchive(path)
            | Self::SetArchive(path, _)
            | Self::AllowReplacement(path) => Some(path),
            Self::SetTakenDown(..) => None,
        }
    }

    pub fn get_entry(&self) -> Option<&Entry> {
        match self {
            Self::Put(_, entry) | Self::PutFile(_, entry, _) => Some(entry),
            _ => None,
        }
    }

    pub(super) fn check_scope(&self, provenance: &Provenance) -> Result<(), Rejection> {
        let is_in_scope = match (&provenance.prefix, self.get_path()) {
            (Some(prefix), Some(path)) => prefix.contains(path),
            (prefix, path) => prefix.is_none() && path.is_none(),
        };
        is_in_scope
            .then_some(())
            .ok_or_else(|| self.describe_scope_violation())
    }

    pub(super) fn describe_scope_violation(&self) -> Rejection {
        Rejection::Refused(format!("{self:?} is outside the scope of its publication"))
    }
}

/// Who makes a generation, and which part of the site it may change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The name in the credential.
    pub author: String,
    /// Contains every path that the publication has compared or changes. `None` is for takedowns,
    /// which name no path.
    pub prefix: Option<CatalogPath>,
    /// `prefix` is the root of a published directory, not just a parent of some changed paths.
    pub is_archive: bool,
}

impl Provenance {
    /// For a publication that names no author or prefix, and so overlaps every other.
    pub(super) fn for_whole_site() -> Self {
        Self {
            author: String::new(),
            prefix: Some(CatalogPath::default()),
            is_archive: false,
        }
    }

    pub fn overlaps(&self, prefix: Option<&CatalogPath>) -> bool {
        (self.prefix.as_ref().zip(prefix)).is_some_and(|(own, other)| own.overlaps(other))
    }
}

/// Names one attempt to publish. It conflicts with the commits after `base_generation` that
/// have touched its paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicationId {
    pub base_generation: u64,
    pub nonce: u128,
}

/// Repeating a command is harmless. `time` is the proposer's Unix time in seconds; no ordering
/// guarantee depends on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Opens a publication that overlaps every other, or renews an open one.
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
    /// Makes the private tree current. If nothing differs, it makes a confirmation, not a generation.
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
    /// Discards what only the generations before `oldest_retained` need.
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
    /// Like `Begin`, for the part of the site that `provenance` names.
    BeginScoped {
        id: PublicationId,
        time: u64,
        provenance: Provenance,
        quota: Option<Quota>,
    },
    /// Frees the memory of a publication whose publisher is silent. Its blobs stay reserved.
    Abandon {
        id: PublicationId,
    },
    CommitWithLimits(CommitRequest),
    /// Discards or narrows these generations, other than the current one. It has no effect from
    /// catalog format 7.
    ExpireListedGenerations(Vec<(u64, Expiry)>),
    ExpireHistory(Vec<HistoryExpiry>),
    /// Advances the counter of elapsed time.
    AdvanceTime(TimeReading),
    /// Like `AdvanceTime`, and then applies a command that starts a duration.
    Timed(TimeReading, Box<Command>),
    /// Lets responses carry this date, if it is withheld.
    ReleaseDate(u64),
}

/// What catalog formats 3 to 6 do to a generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    Whole,
    /// Narrows the generation to this prefix, unless it is outside the retained one.
    Outside(CatalogPath),
    /// Like `Outside`, for several prefixes. It needs catalog format 6.
    OutsideAll(Vec<CatalogPath>),
}

/// The fields of [`Command::Commit`], and its limits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitRequest {
    pub id: PublicationId,
    pub batch_count: usize,
    pub durability_epoch: u64,
    pub time: u64,
    pub description: String,
    pub limits: CommitLimits,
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

/// A rejected command changes nothing, except that a rejected change aborts a scoped publication.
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
    #[error("{0}")]
    Refused(String),
    /// Only before catalog format 7.
    #[error("the latest date has reached the commit's max_date")]
    DateLimitReached,
}
