//! Decides whether this origin may push a blob for which edges ask another origin.
//!
//! Origins that get simultaneous requests for a blob would each push it before any report arrives. So after
//! such duplicates, a blob is pushed only by the origin that would also be asked to fill it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::RwLock;
use splitkey_store::RendezvousSeed;

/// Limits duplicates to one in this many blobs.
const BLOBS_PER_DUPLICATE: u32 = 100;
const MAX_RESTRICTED_COUNT: u32 = 2000;

#[derive(Default)]
pub(super) struct Contention {
    /// The number of further blobs that only their highest-ranked origin may push.
    restricted_count: AtomicU32,
    origins: RwLock<RegionalOrigins>,
}

#[derive(Default)]
struct RegionalOrigins {
    own_seed: Option<RendezvousSeed>,
    peer_seeds: Vec<RendezvousSeed>,
}

impl Contention {
    pub fn set_own_name(&self, name: &str) {
        self.origins.write().own_seed = Some(RendezvousSeed::from_name(name));
    }

    /// Counts origin `name` as a member of this region until the result is dropped.
    pub fn register_peer(&self, name: &str) -> impl Drop + use<'_> {
        let seed = RendezvousSeed::from_name(name);
        self.origins.write().peer_seeds.push(seed);
        scopeguard::guard(seed, |seed| {
            let seeds = &mut self.origins.write().peer_seeds;
            let index = seeds.iter().position(|other| *other == seed);
            seeds.swap_remove(index.expect("the seed was added"));
        })
    }

    /// Records that two origins have pushed one blob.
    pub fn record_duplicate(&self) {
        (self.restricted_count).update(Relaxed, Relaxed, |count| {
            MAX_RESTRICTED_COUNT.min(count + BLOBS_PER_DUPLICATE)
        });
    }

    /// Must be called once for each blob that no edge has, with the ID of its segment.
    pub fn allow_push(&self, segment_id: u64) -> bool {
        let count =
            (self.restricted_count).update(Relaxed, Relaxed, |count| count.saturating_sub(1));
        count == 0 || {
            let origins = self.origins.read();
            let own_score = origins.own_seed.map(|seed| seed.compute_score(segment_id));
            (origins.peer_seeds.iter()).all(|seed| Some(seed.compute_score(segment_id)) < own_score)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_origin_pushes_each_blob_until_a_duplicate_is_paid_for() {
        let names = ["a", "b", "c"];
        let origins = names.map(|_| Contention::default());
        let mut registrations = Vec::new();
        for (origin, name) in origins.iter().zip(names) {
            origin.set_own_name(name);
            let peer_names = names.iter().filter(|other| **other != name);
            registrations.extend(peer_names.map(|other| origin.register_peer(other)));
            origin.record_duplicate();
        }
        for segment_id in 0..2 * u64::from(BLOBS_PER_DUPLICATE) {
            let pushers = origins
                .iter()
                .filter(|origin| origin.allow_push(segment_id));
            let is_restricted = segment_id < BLOBS_PER_DUPLICATE.into();
            assert_eq!(pushers.count(), if is_restricted { 1 } else { 3 });
        }
        drop(registrations);
        origins[0].record_duplicate();
        assert!((0..10).all(|segment_id| origins[0].allow_push(segment_id)));
    }
}
