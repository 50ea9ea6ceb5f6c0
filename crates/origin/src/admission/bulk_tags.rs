//! The uplink's part for *bulk tags*: those of the tag scheduler's sweeps.
//!
//! They leave in bursts, and build outage reserves with all capacity that is spare. So an excess of
//! relay traffic refuses work only if other traffic has a part in it, or if it lasts and required tags cause it.

use std::time::{Duration, Instant};

use super::{
    Admission, EdgeShare,
    budget::{Budget, Charge, Usage},
    uplink::{MAX_EXCESS, PRIORITY_EXCESS, RELAY_FRACTION},
};

/// Reserves are built while all traffic is below this fraction of the cap. The rest lets other traffic grow.
const TARGET_FRACTION: f64 = 0.8;
/// They are also built while bulk tags alone are below this fraction, since fill can take any capacity.
const MIN_FRACTION: f64 = 0.25;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// An edge sends its credits once a second, so a longer excess is no burst.
const MAX_BURST_DURATION: Duration = Duration::from_secs(1);

pub(super) struct BulkTags {
    /// Both in bytes per second.
    cap: f64,
    spare_rate: f64,
    /// The bytes of all other traffic, fill included, since `sampled_at`.
    other_length: usize,
    sampled_at: Option<Instant>,
    /// The total of required tags at `sampled_at`, and their rates in the last two samples.
    required_length: u64,
    required_rates: [f64; 2],
    /// Relay traffic without bulk tags, against what `spare_rate` leaves.
    other_budget: Budget,
    other_usage: Usage,
    excess_started_at: Option<Instant>,
}

impl BulkTags {
    pub fn new(cap: f64) -> Self {
        Self {
            cap,
            spare_rate: cap * TARGET_FRACTION,
            other_length: 0,
            sampled_at: None,
            required_length: 0,
            required_rates: [0.0; 2],
            other_budget: Budget::new(cap * MAX_EXCESS, cap * (RELAY_FRACTION - TARGET_FRACTION)),
            other_usage: Usage::default(),
            excess_started_at: None,
        }
    }

    /// Counts bytes that are not bulk tags. `charged_length` of them count as relay traffic.
    pub fn record_other_traffic(&mut self, length: usize, charged_length: usize) {
        self.other_length += length;
        let charge = Charge::Spend(charged_length as f64);
        self.other_budget.charge_edge(&mut self.other_usage, charge);
    }

    /// Returns whether an excess of all relay traffic is only a burst of bulk tags.
    pub fn update_burst(&mut self, has_excess: bool, now: Instant) -> bool {
        self.excess_started_at = has_excess.then(|| self.excess_started_at.unwrap_or(now));
        let has_room = self.required_rates[0].midpoint(self.required_rates[1]) < self.spare_rate;
        let budget = self.other_budget.advance_to(now);
        !budget.is_exhausted(PRIORITY_EXCESS / MAX_EXCESS)
            && (self.excess_started_at)
                .is_some_and(|time| now < time + MAX_BURST_DURATION || has_room)
    }

    pub fn measure_spare_rate(&mut self, required_length: u64, now: Instant) -> f64 {
        let elapsed = now - *self.sampled_at.get_or_insert(now);
        if elapsed >= SAMPLE_INTERVAL {
            let other_rate = std::mem::take(&mut self.other_length) as f64 / elapsed.as_secs_f64();
            let new_length = required_length.saturating_sub(self.required_length);
            self.required_rates = [
                self.required_rates[1],
                new_length as f64 / elapsed.as_secs_f64(),
            ];
            (self.sampled_at, self.required_length) = (Some(now), required_length);
            self.spare_rate =
                (self.cap * TARGET_FRACTION - other_rate).max(self.cap * MIN_FRACTION);
            self.other_budget.refill_rate = self.cap * RELAY_FRACTION - self.spare_rate;
        }
        self.spare_rate
    }
}

impl Admission {
    /// Returns the bytes of tags per second up to which reserves may be built, or `None` without an uplink cap.
    /// `required_length` is the total of the tags that required sweeps have yielded.
    pub(crate) fn measure_spare_uplink(&self, required_length: u64, now: Instant) -> Option<f64> {
        let uplink = &mut self.origin.budgets.lock().uplink;
        Some(
            uplink
                .as_mut()?
                .bulk_tags
                .measure_spare_rate(required_length, now),
        )
    }
}

impl EdgeShare {
    /// Marks `length` of the bytes that this edge's links will send next as bulk tags.
    pub(crate) fn add_bulk_tags(&self, length: usize) {
        self.lock_budgets().1.uplink.bulk_length += length;
    }
}
