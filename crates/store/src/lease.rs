//! Pins that expire, for readers that hold no connection to this node.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::BlobRef;

/// Covers the 60 s in which a read may start, and an outage of the renewals.
pub const LEASE_DURATION: Duration = Duration::from_mins(3);
/// Renewals are untrusted, so they end after this time plus a read of the blob at the minimum rate.
const MIN_RENEWAL_PERIOD: Duration = Duration::from_hours(1);
const MIN_BYTES_PER_SECOND: u64 = 4000;

/// Three of an edge's renewal intervals. After a takedown, no new read needs to start.
const MAX_TAKEN_DOWN_IDLE_TIME: Duration = Duration::from_secs(15);

fn get_max_renewal_period(blob: BlobRef) -> Duration {
    MIN_RENEWAL_PERIOD + Duration::from_secs(blob.size / MIN_BYTES_PER_SECOND)
}

struct Lease {
    expires_at: Instant,
    renewable_until: Instant,
    /// Whether an edge has reported a read in progress.
    is_renewed: bool,
    /// Whether an attempt to save it has ended.
    is_saved: bool,
}

/// A lease as it is carried over to the next process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedLease {
    pub blob: BlobRef,
    pub is_renewed: bool,
    /// How much longer it can be renewed.
    renewal_period: Duration,
}

impl SavedLease {
    /// Returns a lease that keeps `blob` for one period after a restart.
    pub fn without_renewal(blob: BlobRef) -> Self {
        Self {
            blob,
            is_renewed: true,
            renewal_period: Duration::ZERO,
        }
    }
}

#[derive(Default)]
pub(crate) struct LeaseTable(FxHashMap<BlobRef, Lease>);

impl LeaseTable {
    pub fn grant_lease(&mut self, blob: BlobRef, now: Instant) {
        let lease = SavedLease {
            blob,
            is_renewed: self
                .0
                .get(&blob)
                .is_some_and(|lease| lease.is_renewed && now < lease.expires_at),
            renewal_period: get_max_renewal_period(blob),
        };
        self.insert_lease(lease, now);
    }

    /// The result counts as renewed, so that it is saved again before its next renewal.
    pub fn restore_lease(&mut self, saved: SavedLease, now: Instant) {
        let lease = SavedLease {
            is_renewed: true,
            ..saved
        };
        self.insert_lease(lease, now);
    }

    fn insert_lease(&mut self, saved: SavedLease, now: Instant) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, lease| now < lease.expires_at);
            self.0.reserve(self.0.len());
        }
        let lease = Lease {
            expires_at: now + LEASE_DURATION,
            renewable_until: now + saved.renewal_period.min(get_max_renewal_period(saved.blob)),
            is_renewed: saved.is_renewed,
            is_saved: self.is_saved(saved.blob, now),
        };
        self.0.insert(saved.blob, lease);
    }

    /// Returns false if `blob` has no lease that can be renewed.
    pub fn renew_lease(&mut self, blob: BlobRef, now: Instant) -> bool {
        (self.0.get_mut(&blob))
            .filter(|lease| now < lease.expires_at.min(lease.renewable_until))
            .map(|lease| (lease.expires_at, lease.is_renewed) = (now + LEASE_DURATION, true))
            .is_some()
    }

    /// Ends the lease on the taken-down `blob`, unless a read is still renewing it.
    pub fn end_idle_lease(&mut self, blob: BlobRef, now: Instant) {
        let is_idle = |lease: &Lease| {
            lease.renewable_until <= now
                || lease.expires_at + MAX_TAKEN_DOWN_IDLE_TIME <= now + LEASE_DURATION
        };
        if self.0.get(&blob).is_some_and(is_idle) {
            self.0.remove(&blob);
        }
    }

    pub fn iter_leases(&self, now: Instant) -> impl Iterator<Item = SavedLease> {
        (self.0.iter())
            .filter(move |(_, lease)| now < lease.expires_at)
            .map(move |(blob, lease)| SavedLease {
                blob: *blob,
                is_renewed: lease.is_renewed,
                renewal_period: lease.renewable_until.saturating_duration_since(now),
            })
    }

    pub fn mark_saved(&mut self, blob: BlobRef) {
        self.0.entry(blob).and_modify(|lease| lease.is_saved = true);
    }

    pub fn is_saved(&self, blob: BlobRef, now: Instant) -> bool {
        (self.0.get(&blob)).is_some_and(|lease| lease.is_saved && now < lease.expires_at)
    }

    pub fn is_leased(&self, blob: BlobRef, now: Instant) -> bool {
        self.0
            .get(&blob)
            .is_some_and(|lease| now < lease.expires_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_current_lease_can_be_renewed() {
        let (mut table, blob, start) = (
            LeaseTable::default(),
            BlobRef::from_content(b"a"),
            Instant::now(),
        );
        assert!(!table.renew_lease(blob, start) && !table.is_leased(blob, start));
        table.grant_lease(blob, start);
        assert!(table.renew_lease(blob, start + LEASE_DURATION / 2));
        assert!(table.is_leased(blob, start + LEASE_DURATION));
        let later = start + 2 * LEASE_DURATION;
        assert!(!table.renew_lease(blob, later) && !table.is_leased(blob, later));
    }

    #[test]
    fn lease_on_taken_down_content_ends_soon_after_its_last_renewal() {
        let (mut table, start) = (LeaseTable::default(), Instant::now());
        let blob = BlobRef::from_content(b"a");
        let get_time = |seconds| start + Duration::from_secs(seconds);
        table.grant_lease(blob, start);
        table.renew_lease(blob, get_time(10));
        for (seconds, is_leased) in [(24, true), (25, false)] {
            table.end_idle_lease(blob, get_time(seconds));
            assert_eq!(table.is_leased(blob, get_time(seconds)), is_leased);
        }
    }

    #[test]
    fn renewals_end_after_the_slowest_download() {
        let (mut table, start) = (LeaseTable::default(), Instant::now());
        let blob = BlobRef::from_content(&[0; 600 * MIN_BYTES_PER_SECOND as usize]);
        table.grant_lease(blob, start);
        let first_refusal = (1..1000)
            .find(|minutes| !table.renew_lease(blob, start + Duration::from_mins(*minutes)));
        assert_eq!(first_refusal, Some(70));
    }

    #[test]
    fn a_restart_does_not_extend_the_renewal_period() {
        let (mut table, start) = (LeaseTable::default(), Instant::now());
        let blob = BlobRef::from_content(b"a");
        table.grant_lease(blob, start);
        let saved = table.iter_leases(start + Duration::from_mins(2)).next();
        let mut table = LeaseTable::default();
        table.restore_lease(saved.unwrap(), start);
        let first_refusal = (1..1000)
            .find(|minutes| !table.renew_lease(blob, start + Duration::from_mins(*minutes)));
        assert_eq!(first_refusal, Some(58));
    }
}
