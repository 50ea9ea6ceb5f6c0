//! Versions of the log's commands and of the snapshot.

use std::fmt;

use serde::{Deserialize, Serialize};

/// An empty log has [`Self::FIRST`]. Its version is the highest that any applied command needs,
/// and its snapshots have that version, so older origins can read it until the first such command.
///
/// At a released version, a command must keep the effect that it has in that release, or origins of
/// different releases, and a replayed log, would diverge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatVersion(pub(super) u64);

impl FormatVersion {
    /// The format of release 0.1.0.
    pub const FIRST: Self = Self(1);
    /// The format of release 0.2.0.
    pub const SECOND: Self = Self(2);
    /// The format of release 0.3.0.
    pub const THIRD: Self = Self(3);
    pub const FOURTH: Self = Self(4);
    pub const FIFTH: Self = Self(5);
    /// The format of release 0.4.0.
    pub const SIXTH: Self = Self(6);
    /// The format of release 0.5.0.
    pub const SEVENTH: Self = Self(7);
    pub const EIGHTH: Self = Self(8);
    /// The newest format that this build reads and writes.
    pub const LATEST: Self = Self::EIGHTH;

    pub(crate) fn iter_known() -> impl DoubleEndedIterator<Item = Self> {
        (Self::FIRST.0..=Self::LATEST.0).map(Self)
    }

    pub(crate) fn get_number(self) -> u64 {
        self.0
    }
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
