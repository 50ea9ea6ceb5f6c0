//! Charges the reads that miss the cache of the bucket, so that no client or edge can take all of them.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use splitkey_store::{BlobRef, BlobStore, RemoteReader, Segment};

use super::{
    ClientShare, EdgeShare, Refusal, Resource::BucketReads, budget::Charge,
    client::EDGE_SHARE_FACTOR,
};

/// The capacity of [`BucketReads`], in seconds of its rate.
pub(super) const BURST_SECONDS: f64 = 4.0;
/// A bucket charges for each request, whatever its length.
const MIN_SEGMENT_COST: u64 = 256 << 10;
/// A response is charged for what is read before its client has received anything. It reads the rest no
/// faster than the client does.
const MAX_CHARGED_SEGMENT_COUNT: usize = 4;
/// So that one read fits into the share of a client under any limit.
const MAX_COST_FRACTION: f64 = 1.0 / 4.0;
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// A read that must wait for the bucket. Of those that share one fetch, only the first is charged.
pub(crate) struct BucketRead<'a> {
    reader: &'a RemoteReader,
    uncharged_segments: Vec<Segment>,
}

impl<'a> BucketRead<'a> {
    /// Returns `None` unless only a bucket has the content, and `store` has not cached the start of `range`.
    pub fn find_miss(
        store: &'a BlobStore,
        blob: BlobRef,
        range: Range<u64>,
        now: Instant,
    ) -> Option<Self> {
        let reader = (store.get_remote_reader()).filter(|reader| reader.is_metered())?;
        let segments = Segment::list_overlapping(blob, range).take(MAX_CHARGED_SEGMENT_COUNT);
        let mut missed = segments
            .filter(|segment| !reader.is_cached(*segment))
            .peekable();
        missed.peek()?;
        let uncharged = missed.filter(|segment| !reader.is_fetch_charged(*segment, now));
        Some(Self {
            reader,
            uncharged_segments: uncharged.collect(),
        })
    }

    fn compute_cost(&self) -> u64 {
        (self.uncharged_segments.iter())
            .map(|segment| segment.size().max(MIN_SEGMENT_COST))
            .sum()
    }

    fn record_charges(self, now: Instant) {
        for segment in self.uncharged_segments {
            self.reader.record_charge(segment, now);
        }
    }

    pub fn charge_client(self, client: &ClientShare, now: Instant) -> Result<(), Refusal> {
        client.admit_bucket_read(self.compute_cost(), now)?;
        self.record_charges(now);
        Ok(())
    }

    /// For a fill that no response of this origin has caused. It waits instead of refusing, since a response
    /// of another origin may have.
    pub async fn charge_edge(self, edge: &EdgeShare) {
        edge.acquire_bucket_read(self.compute_cost()).await;
        self.record_charges(Instant::now());
    }
}

impl ClientShare {
    fn admit_bucket_read(&self, cost: u64, now: Instant) -> Result<(), Refusal> {
        if cost == 0 {
            return Ok(());
        }
        self.update_ledger(|ledger| {
            let capacity = ledger.budgets[BucketReads].advance_to(now).capacity;
            let cost = (cost as f64).min(capacity * MAX_COST_FRACTION);
            if ledger.get_available(BucketReads) < cost {
                return Err(Refusal::BucketReads);
            }
            ledger.charge(BucketReads, Charge::Spend(cost));
            Ok(())
        })
    }
}

impl EdgeShare {
    async fn acquire_bucket_read(&self, cost: u64) {
        let try_acquire = || {
            let (mut budgets, mut account) = self.lock_budgets();
            let budget = budgets[BucketReads].advance_to(Instant::now());
            let usage = &mut account.usages[BucketReads as usize];
            let cost = (cost as f64).min(budget.capacity * MAX_COST_FRACTION);
            let has_room = budget.get_available(budget.get_usage(usage), EDGE_SHARE_FACTOR) >= cost;
            has_room.then(|| budget.charge_edge(usage, Charge::Spend(cost)))
        };
        while cost > 0 && try_acquire().is_none() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use bytesize::ByteSize;

    use super::*;
    use crate::admission::{Admission, AdmissionConfig};

    #[test]
    fn an_edge_that_has_used_its_share_leaves_reads_to_another() {
        let admission = Admission::new(&AdmissionConfig {
            bucket_read_rate: ByteSize::mib(64),
            ..AdmissionConfig::default()
        });
        let now = Instant::now();
        let count_admitted = |edge: &str, subnet: u8| {
            let edge = admission.get_edge_share(edge);
            let clients = (0..2000u16).map(|index| {
                let [high, low] = index.to_be_bytes();
                edge.get_client_share([subnet, high, low, 1].into())
            });
            clients
                .filter(|client| client.admit_bucket_read(MIN_SEGMENT_COST, now).is_ok())
                .count()
        };
        assert_eq!([count_admitted("a", 1), count_admitted("a", 2)], [963, 0]);
        assert!(count_admitted("b", 3) > 50);
    }
}
