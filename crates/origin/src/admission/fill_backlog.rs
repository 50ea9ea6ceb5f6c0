//! The fills that edges have requested and not received, and the delay that they cause a further one.

use std::{
    collections::hash_map::Entry,
    hash::Hash,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;
use splitkey_link::fill::FillUnit;
use splitkey_store::BlobRef;

use super::{EdgeIndex, EdgeShare};

#[derive(Default)]
pub(super) struct FillBacklog {
    /// Bytes by edge, indexed by `is_bulk` and then by `is_refill`. No value is 0.
    edge_lengths: [[FxHashMap<EdgeIndex, u64>; 2]; 2],
    blob_lengths: FxHashMap<BlobRef, u64>,
}

/// Counts one fill in the backlog until it is dropped.
pub(crate) struct PendingFill {
    edge: EdgeShare,
    unit: FillUnit,
    is_refill: bool,
}

impl PendingFill {
    /// Adds the fill's length times `sign` to the backlog.
    fn update_backlog(&self, sign: i64) {
        let backlog = &mut self.edge.lock_budgets().0.fill_backlog;
        let change = sign * self.unit.size() as i64;
        let lengths = &mut backlog.edge_lengths[usize::from(self.unit.is_bulk())];
        let edge_lengths = &mut lengths[usize::from(self.is_refill)];
        add_length(edge_lengths, self.edge.get_edge_index(), change);
        add_length(&mut backlog.blob_lengths, self.unit.segment().blob, change);
    }
}

impl Drop for PendingFill {
    fn drop(&mut self) {
        self.update_backlog(-1);
    }
}

fn add_length<Key: Eq + Hash>(lengths: &mut FxHashMap<Key, u64>, key: Key, change: i64) {
    let mut entry = match lengths.entry(key) {
        Entry::Occupied(entry) => entry,
        Entry::Vacant(entry) => entry.insert_entry(0),
    };
    match entry.get().saturating_add_signed(change) {
        0 => entry.remove(),
        length => entry.insert(length),
    };
}

impl EdgeShare {
    /// `is_refill` says that `unit` has left the origins before.
    pub(crate) fn register_fill(&self, unit: FillUnit, is_refill: bool) -> PendingFill {
        let fill = PendingFill {
            edge: self.clone(),
            unit,
            is_refill,
        };
        fill.update_backlog(1);
        fill
    }

    /// Whether any edge has a pending fill of `blob`.
    pub(crate) fn is_blob_being_filled(&self, blob: BlobRef) -> bool {
        (self.lock_budgets().0.fill_backlog.blob_lengths).contains_key(&blob)
    }

    /// Returns how long a new fill of this edge would wait, or zero if the uplink has no cap. Unless
    /// `counts_first_fills`, only refills count. `queue_delay` is the wait in the edge's own queue.
    pub(crate) fn estimate_fill_delay(
        &self,
        is_bulk: bool,
        counts_first_fills: bool,
        queue_delay: Duration,
        now: Instant,
    ) -> Duration {
        let mut uplink_delay = self.get_fill_delay(is_bulk, counts_first_fills, now);
        // Content that has left the origins is probably cached, so only a shortage of the uplink refuses it.
        if uplink_delay.is_zero() && (queue_delay.is_zero() || !counts_first_fills) {
            return Duration::ZERO;
        }
        let (budgets, _) = self.lock_budgets();
        let Some(uplink) = &budgets.uplink else {
            return Duration::ZERO;
        };
        let lengths = &budgets.fill_backlog.edge_lengths[usize::from(is_bulk)];
        let [first_length, refill_length] = (lengths.each_ref())
            .map(|lengths| lengths.get(&self.get_edge_index()).copied().unwrap_or(0));
        if !uplink_delay.is_zero() {
            // No budget bounds a burst of refills, so their length counts before their age shows it.
            let length = super::count_items_ahead(lengths[1].values().copied(), refill_length);
            uplink_delay = uplink_delay.max(uplink.compute_send_duration(length));
        }
        // The edge cannot tell refills from first fills, so its pending fills serve as a sample.
        let counted_fraction = match counts_first_fills {
            true => 1.0,
            false => refill_length as f64 / (first_length + refill_length).max(1) as f64,
        };
        uplink_delay + queue_delay.mul_f64(counted_fraction)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use splitkey_store::{SEGMENT_SIZE, Segment};

    use super::*;
    use crate::admission::{Admission, AdmissionConfig};

    #[tokio::test]
    async fn delay_counts_the_length_of_refills_and_their_part_of_the_edge_queue() {
        let admission = Admission::new(&AdmissionConfig {
            uplink_megabits_per_second: 8,
            ..AdmissionConfig::default()
        });
        let (edge, now) = (admission.get_edge_share("edge"), Instant::now());
        let blob = BlobRef::from_content(&vec![0; SEGMENT_SIZE as usize]);
        let unit = FillUnit::from(Segment { blob, index: 0 });
        let estimate_seconds = |counts_first_fills, queue_seconds| {
            let (queue_delay, now) = (
                Duration::from_secs(queue_seconds),
                now + Duration::from_millis(1),
            );
            (edge.estimate_fill_delay(unit.is_bulk(), counts_first_fills, queue_delay, now))
                .as_secs()
        };
        let fills =
            [false, false, false, true].map(|is_refill| edge.register_fill(unit, is_refill));
        assert_eq!(
            [estimate_seconds(true, 8), estimate_seconds(false, 8)],
            [8, 0]
        );
        let mut refill = pin!(edge.acquire_for_fill(1 << 20, unit.is_bulk(), true, now));
        assert!(futures::poll!(&mut refill).is_pending());
        assert_eq!(estimate_seconds(false, 0), 2);
        assert_eq!(estimate_seconds(false, 8), 4);
        assert!(edge.is_blob_being_filled(blob));
        drop(fills);
        assert!(!edge.is_blob_being_filled(blob));
        assert_eq!(estimate_seconds(false, 8), 0);
    }
}
