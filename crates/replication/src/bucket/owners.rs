//! Chooses the origin that caches a segment for its region, so that the region's disks add up.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_link::Endpoint;
use splitkey_store::{RendezvousSeed, Segment};

use crate::Replicator;

/// Every fetch needs the list, and a stale one costs only a second copy.
const NEIGHBOR_LIFETIME: Duration = Duration::from_millis(500);
/// An owner that has not answered is not asked for this long.
const EXCLUSION_DURATION: Duration = Duration::from_secs(5);

pub(super) struct Owners {
    has_region: bool,
    neighbors: Mutex<Option<Neighbors>>,
    /// By name, with the end of the exclusion.
    exclusions: Mutex<HashMap<String, Instant>>,
}

struct Neighbors {
    own_seed: RendezvousSeed,
    peers: Vec<(RendezvousSeed, Endpoint)>,
    expires_at: Instant,
}

impl Owners {
    pub fn new(region: Option<String>) -> Self {
        Self {
            has_region: region.is_some(),
            neighbors: Mutex::default(),
            exclusions: Mutex::default(),
        }
    }

    pub fn exclude_peer(&self, peer: &Endpoint) {
        (self.exclusions.lock()).insert(peer.name.clone(), Instant::now() + EXCLUSION_DURATION);
        *self.neighbors.lock() = None;
    }
}

impl Replicator {
    /// Returns `None` if this origin owns `segment`. An owner always has a higher score than the origin
    /// that asks it, so no request goes round in a circle, whatever each knows of the others.
    pub(crate) fn find_owner(&self, segment: Segment) -> Option<Endpoint> {
        let (mut guard, now) = (self.0.bucket.owners.neighbors.lock(), Instant::now());
        guard.take_if(|neighbors| neighbors.expires_at <= now);
        let neighbors = guard.get_or_insert_with(|| self.list_neighbors(now));
        let segment_id = segment.compute_id();
        let (seed, peer) =
            (neighbors.peers.iter()).max_by_key(|(seed, _)| seed.compute_score(segment_id))?;
        (seed.compute_score(segment_id) > neighbors.own_seed.compute_score(segment_id))
            .then(|| peer.clone())
    }

    /// The neighbors are this origin's read group or, without a region, the origins that are in none.
    fn list_neighbors(&self, now: Instant) -> Neighbors {
        let (state, owners) = (self.get_applied_state(), &self.0.bucket.owners);
        let find_region = |name: &str| {
            let mut groups = state.get_read_groups().get_layout().groups.iter();
            let group =
                groups.find(|(_, group)| group.iter().any(|member| member.endpoint.name == name));
            group.map(|(region, _)| region)
        };
        let own_region = find_region(&self.0.name);
        let mut exclusions = owners.exclusions.lock();
        exclusions.retain(|_, end| now < *end);
        let peers = self.list_peers().into_iter().filter(|peer| {
            own_region.is_some() == owners.has_region
                && find_region(&peer.name) == own_region
                && !exclusions.contains_key(&peer.name)
                && !self.0.catalog.is_silent(&peer.name)
        });
        Neighbors {
            own_seed: RendezvousSeed::from_name(&self.0.name),
            peers: (peers.map(|peer| (RendezvousSeed::from_name(&peer.name), peer))).collect(),
            expires_at: now + NEIGHBOR_LIFETIME,
        }
    }
}
