//! Which cluster is the site, and what a peer requires of the origins that it connects to. No I/O.
//!
//! Every cluster under one CA has valid credentials, so certificates cannot tell the site from a
//! rehearsal of a restore, or from the cluster that a restore has replaced.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

const ALPN_PREFIX: &[u8] = b"splitkey-cluster/1:";

/// Random. Only a restore that replaces the site gives a new log an existing ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:014x}", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterIdentity {
    pub id: ClusterId,
    /// Raised at each restore and each accepted loss of data. It is at least that moment's Unix
    /// time in milliseconds, because a backup cannot know the epochs that came after it.
    pub epoch: u64,
    /// The epoch in which an operator last declared that this cluster replaces the site, or 0.
    pub replacement_epoch: u64,
    pub is_rehearsal: bool,
}

impl ClusterIdentity {
    pub fn new(id: ClusterId) -> Self {
        Self {
            id,
            epoch: 0,
            replacement_epoch: 0,
            is_rehearsal: false,
        }
    }

    /// Tells whether this cluster takes the site from `other`. `epoch` counts only within one
    /// replacement of one ID, so the recovery of a test cluster or of a replaced one takes nothing.
    pub fn replaces(&self, other: &Self) -> bool {
        let get_rank = |identity: &Self| {
            let epoch = (self.id == other.id).then_some(identity.epoch);
            (!identity.is_rehearsal, identity.replacement_epoch, epoch)
        };
        !self.is_rehearsal && get_rank(self) > get_rank(other)
    }

    /// Like [`Self::replaces`]. Any declared replacement replaces a cluster that has no identity yet.
    pub fn replaces_cluster(&self, other: Option<&Self>) -> bool {
        other.map_or(self.replacement_epoch > 0, |other| self.replaces(other))
    }

    /// Returns this identity with the later epochs of the two. The order of merges does not matter.
    pub fn merge_epochs(self, other: Self) -> Self {
        Self {
            epoch: self.epoch.max(other.epoch),
            replacement_epoch: self.replacement_epoch.max(other.replacement_epoch),
            ..self
        }
    }
}

impl fmt::Display for ClusterIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_rehearsal {
            "rehearsal"
        } else {
            "cluster"
        };
        write!(formatter, "{kind} {} (epoch {})", self.id, self.epoch)
    }
}

/// A committed entry of a cluster's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// Random for each recovery of the log. Between two recoveries no committed entry is lost.
    pub recovery_id: u64,
    pub term: u64,
    pub leader_node_id: u64,
    pub index: u64,
}

/// A cluster, and the entry that holds its current membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    pub identity: ClusterIdentity,
    pub position: LogPosition,
}

/// What a peer requires of an origin. It states this in each handshake and the origin checks it for
/// each request, so no request reaches another cluster before the peer has noticed the change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpectedCluster {
    /// Any cluster but a rehearsal.
    #[default]
    AnySite,
    /// This cluster with this entry in its log, or a cluster that replaces it.
    Site(Checkpoint),
    Rehearsal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ClusterMismatch {
    #[error(
        "the origin runs a rehearsal, which answers only an admin.toml with `rehearsal = true`"
    )]
    Rehearsal,
    #[error("the origin runs no rehearsal, but admin.toml has `rehearsal = true`")]
    NoRehearsal,
    #[error("the origin belongs to another cluster, which has not replaced the site")]
    OtherCluster,
    #[error("the origin's cluster has been replaced by a later restore or recovery")]
    EarlierEpoch,
    #[error("the origin's disk is from an earlier time, and its log lacks committed entries")]
    LostEntries,
}

impl ExpectedCluster {
    /// Checks what cannot change while an origin catches up, so `actual` may be stale.
    pub fn check_identity(&self, actual: Option<&ClusterIdentity>) -> Result<(), ClusterMismatch> {
        let is_rehearsal = actual.is_some_and(|actual| actual.is_rehearsal);
        match (self, actual) {
            (Self::Rehearsal, _) if is_rehearsal => Ok(()),
            (Self::Rehearsal, _) => Err(ClusterMismatch::NoRehearsal),
            _ if is_rehearsal => Err(ClusterMismatch::Rehearsal),
            (Self::Site(Checkpoint { identity, .. }), Some(actual))
                if actual.id != identity.id && !actual.replaces(identity) =>
            {
                Err(ClusterMismatch::OtherCluster)
            }
            _ => Ok(()),
        }
    }

    /// Checks a request of a command. An origin whose `actual` is stale may refuse until it has caught up.
    pub fn check_epoch(&self, actual: Option<&ClusterIdentity>) -> Result<(), ClusterMismatch> {
        self.check_identity(actual)?;
        match (self, actual) {
            (Self::Site(Checkpoint { identity, .. }), Some(actual))
                if identity.replaces(actual) =>
            {
                Err(ClusterMismatch::EarlierEpoch)
            }
            _ => Ok(()),
        }
    }

    /// Checks an origin that has passed a read barrier. `has_entry` searches its log.
    pub fn check_origin(
        &self,
        actual: Option<&ClusterIdentity>,
        has_entry: impl FnOnce(&LogPosition) -> bool,
    ) -> Result<(), ClusterMismatch> {
        self.check_epoch(actual)?;
        let Self::Site(Checkpoint { identity, position }) = self else {
            return Ok(());
        };
        match actual {
            None => Err(ClusterMismatch::LostEntries),
            Some(actual) if actual.replaces(identity) => Ok(()),
            Some(_) if has_entry(position) => Ok(()),
            Some(_) => Err(ClusterMismatch::LostEntries),
        }
    }

    /// Returns the ALPN entry that follows the protocol's. The default has none.
    pub fn encode_alpn(&self) -> Option<Vec<u8>> {
        let encoding = postcard::to_vec(self).expect("the type has a postcard encoding");
        (*self != Self::AnySite).then(|| [ALPN_PREFIX, &encoding].concat())
    }

    pub fn decode_alpn(entry: &[u8]) -> Option<Self> {
        postcard::from_bytes_exact(entry.strip_prefix(ALPN_PREFIX)?).ok()
    }
}

/// Governs a node's outgoing connections to origins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterRequirement {
    pub expected: ExpectedCluster,
    /// The origins that are known not to satisfy `expected`.
    pub refused_origins: BTreeSet<String>,
}

impl ClusterRequirement {
    /// Tells whether a connection to `origin` whose handshake stated `stated` must end, because that
    /// origin would answer it wrongly.
    pub(crate) fn rejects_connection(&self, origin: &str, stated: &ExpectedCluster) -> bool {
        *stated != self.expected
            && (self.refused_origins.contains(origin)
                || [*stated, self.expected].contains(&ExpectedCluster::Rehearsal))
    }
}

impl From<ExpectedCluster> for ClusterRequirement {
    fn from(expected: ExpectedCluster) -> Self {
        Self {
            expected,
            ..Self::default()
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn create_checkpoint(id: u64, epoch: u64, replacement_epoch: u64) -> Checkpoint {
        Checkpoint {
            identity: ClusterIdentity {
                epoch,
                replacement_epoch,
                ..ClusterIdentity::new(ClusterId(id))
            },
            position: LogPosition {
                recovery_id: 1,
                term: 1,
                leader_node_id: 1,
                index: 10,
            },
        }
    }

    #[test]
    fn only_the_same_log_or_a_replacement_satisfies_a_checkpoint() {
        use ClusterMismatch::*;
        let expected = ExpectedCluster::Site(create_checkpoint(1, 20, 10));
        for ((id, epoch, replacement_epoch), has_entry, expected_result) in [
            ((1, 20, 10), true, Ok(())),
            ((1, 20, 10), false, Err(LostEntries)),
            ((1, 19, 10), true, Err(EarlierEpoch)),
            ((1, 21, 10), false, Ok(())),
            ((1, 21, 0), true, Err(EarlierEpoch)),
            ((1, 11, 11), false, Ok(())),
            ((2, 99, 0), true, Err(OtherCluster)),
            ((2, 99, 10), true, Err(OtherCluster)),
            ((2, 11, 11), false, Ok(())),
        ] {
            let actual = create_checkpoint(id, epoch, replacement_epoch).identity;
            let result = expected.check_origin(Some(&actual), |_| has_entry);
            assert_eq!(result, expected_result, "{actual:?}");
        }
        assert_eq!(expected.check_origin(None, |_| true), Err(LostEntries));
    }

    #[test]
    fn rehearsal_satisfies_only_a_peer_that_asks_for_one() {
        let site = create_checkpoint(1, 0, 0);
        let rehearsal = ClusterIdentity {
            is_rehearsal: true,
            ..create_checkpoint(2, 99, 99).identity
        };
        for expected in [ExpectedCluster::AnySite, ExpectedCluster::Site(site)] {
            let result = expected.check_identity(Some(&rehearsal));
            assert_eq!(result, Err(ClusterMismatch::Rehearsal));
        }
        let check = |actual| ExpectedCluster::Rehearsal.check_identity(Some(actual));
        assert_eq!(check(&rehearsal), Ok(()));
        assert_eq!(check(&site.identity), Err(ClusterMismatch::NoRehearsal));
        assert!(site.identity.replaces(&rehearsal) && !rehearsal.replaces(&site.identity));
    }

    #[test]
    fn alpn_entry_is_decoded_only_when_whole() {
        let expected = ExpectedCluster::Site(create_checkpoint(u64::MAX, u64::MAX, u64::MAX));
        let entry = expected.encode_alpn().unwrap();
        assert_eq!(ExpectedCluster::decode_alpn(&entry), Some(expected));
        for length in 0..entry.len() {
            assert_eq!(ExpectedCluster::decode_alpn(&entry[..length]), None);
        }
        assert_eq!(ExpectedCluster::AnySite.encode_alpn(), None);
    }
}
