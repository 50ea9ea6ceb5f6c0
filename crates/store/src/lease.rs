//! Pins that expire, for readers that hold no connection to this node.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::BlobRef;

/// Covers the 60 s in which a read may start, and an outage of the renewals.
const LEASE_DURATION: Duration = Duration::from_mins(3);
/// Renewals are untrusted, so they end after this time plus a read of the blob at the minimum rate.
const MIN_RENEWAL_PERIOD: Duration = Duration::from_hours(1);
const MIN_BYTES_PER_SECOND: u64 = 4000;

struct Lease {
    granted_at: Instant,
    expires_at: Instant,
}

#[derive(Default)]
pub(crate) struct LeaseTable(FxHashMap<BlobRef, Lease>);

impl LeaseTable {
    pub fn grant_lease(&mut self, blob: BlobRef, now: Instant) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, lease| now < lease.expires_at);
            self.0.reserve(self.0.len());
        }
        let lease = Lease {
            granted_at: now,
            expires_at: now + LEASE_DURATION,
        };
        self.0.insert(blob, lease);
    }

    /// Returns false if `blob` has no lease that can be renewed.
    pub fn renew_lease(&mut self, blob: BlobRef, now: Instant) -> bool {
        let get_period =
            || MIN_RENEWAL_PERIOD + Duration::from_secs(blob.size / MIN_BYTES_PER_SECOND);
        (self.0.get_mut(&blob))
            .filter(|lease| now < lease.expires_at && now - lease.granted_at < get_period())
            .map(|lease| lease.expires_at = now + LEASE_DURATION)
            .is_some()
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
    fn renewals_end_after_the_slowest_download() {
        let (mut table, start) = (LeaseTable::default(), Instant::now());
        let blob = BlobRef::from_content(&[0; 600 * MIN_BYTES_PER_SECOND as usize]);
        table.grant_lease(blob, start);
        let first_refusal = (1..1000)
            .find(|minutes| !table.renew_lease(blob, start + Duration::from_mins(*minutes)));
        assert_eq!(first_refusal, Some(70));
    }
}
