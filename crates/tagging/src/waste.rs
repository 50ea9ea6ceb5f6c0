//! Bounds the tags that aborted downloads waste (journal/tag-waste.md).
//!
//! A download is tagged ahead by a multiple of what it has drained. Each abort records what it would
//! have wasted with every such multiple, and downloads get the largest one whose recent sum fits the
//! budget. The sums do not depend on the multiple in use, so there is no feedback that could oscillate.

use std::{
    array,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::demand::{LookaheadLevel, PerLevel};

/// The time constant with which aborts and drained bytes are forgotten.
const DECAY_PERIOD: Duration = Duration::from_mins(5);
/// Part of every budget, so that a few aborts on an idle origin shorten no reserve. Tagging it takes 0.2 s.
const BASE_BUDGET: f64 = (512 << 20) as f64;
/// Client prefixes are hashed into this many groups.
const GROUP_COUNT: usize = 256;
/// One group's aborts take at most this fraction of another group's budget, so that a flood from a few
/// prefixes shortens only their own reserves.
const MAX_GROUP_SHARE: f64 = 0.25;
/// Every group may waste this fraction of the budget, whatever the others waste.
const MIN_GROUP_SHARE: f64 = 0.25 / GROUP_COUNT as f64;
/// The first level that this share provides. Its reserve is complete after 8 s.
const FIRST_GUARANTEED_LEVEL: usize = 1;
/// Without an abort, a handle reports its drained bytes at this interval.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(super) struct ClientGroup(usize);

impl ClientGroup {
    pub fn from_hash(hash: u64) -> Self {
        Self(hash as usize % GROUP_COUNT)
    }
}

pub(super) struct Abort {
    pub group: ClientGroup,
    /// The bytes that each level would have tagged and the client not drained.
    pub wasted_lengths: PerLevel<u64>,
}

/// An origin's recent aborts, and the level that they leave for each group.
pub(super) struct WasteLimiter {
    max_waste_fraction: f64,
    sums: Mutex<DecayingSums>,
    levels: [AtomicU8; GROUP_COUNT],
}

struct DecayingSums {
    updated_at: Option<Instant>,
    drained_length: f64,
    /// By group. It leaves out what even the last level wastes, which no choice of a level would save.
    wasted_lengths: Vec<PerLevel<f64>>,
}

impl WasteLimiter {
    pub fn new(max_waste_percent: u16) -> Self {
        Self {
            max_waste_fraction: f64::from(max_waste_percent) / 100.0,
            sums: Mutex::new(DecayingSums {
                updated_at: None,
                drained_length: 0.0,
                wasted_lengths: vec![PerLevel::default(); GROUP_COUNT],
            }),
            levels: array::from_fn(|_| AtomicU8::new(0)),
        }
    }

    pub fn get_level(&self, group: ClientGroup) -> LookaheadLevel {
        LookaheadLevel(self.levels[group.0].load(Relaxed))
    }

    fn update_levels(&self, drained_length: u64, abort: Option<Abort>, now: Instant) {
        let sums = &mut *self.sums.lock();
        let elapsed = now - sums.updated_at.unwrap_or(now);
        sums.updated_at = sums.updated_at.max(Some(now));
        let decay = (-elapsed.div_duration_f64(DECAY_PERIOD)).exp();
        sums.drained_length = sums.drained_length * decay + drained_length as f64;
        for length in sums.wasted_lengths.as_flattened_mut() {
            *length *= decay;
        }
        if let Some(abort) = abort {
            let [.., unavoidable_length] = abort.wasted_lengths;
            let group_lengths = &mut sums.wasted_lengths[abort.group.0];
            for (sum, length) in group_lengths.iter_mut().zip(abort.wasted_lengths) {
                *sum += length.saturating_sub(unavoidable_length) as f64;
            }
        }
        let budget = BASE_BUDGET + self.max_waste_fraction * sums.drained_length;
        let max_share = MAX_GROUP_SHARE * budget;
        let totals: PerLevel<f64> = array::from_fn(|level| {
            let groups = sums.wasted_lengths.iter();
            groups.map(|lengths| lengths[level].min(max_share)).sum()
        });
        for (lengths, level) in sums.wasted_lengths.iter().zip(&self.levels) {
            // A group's own waste counts in full. The last level has none, so it always fits.
            let excessive_levels = (lengths.iter().zip(totals))
                .take_while(|&(own, total)| total + (own - max_share).max(0.0) > budget);
            let own_levels = (lengths[FIRST_GUARANTEED_LEVEL..].iter())
                .take_while(|&&own| own > MIN_GROUP_SHARE * budget);
            let guaranteed_level = FIRST_GUARANTEED_LEVEL + own_levels.count();
            level.store(
                excessive_levels.count().min(guaranteed_level) as u8,
                Relaxed,
            );
        }
    }
}

/// One handle's drained bytes, which it reports in batches to keep the lock off the path of credits.
#[derive(Default)]
pub(super) struct WasteReporter {
    drained_length: u64,
    reported_at: Option<Instant>,
}

impl WasteReporter {
    pub fn record_drained(&mut self, length: u64, limiter: &WasteLimiter, now: Instant) {
        self.drained_length += length;
        if (self.reported_at).is_none_or(|time| now >= time + REPORT_INTERVAL) {
            self.send_report(None, limiter, now);
        }
    }

    pub fn record_abort(&mut self, abort: Abort, limiter: &WasteLimiter, now: Instant) {
        let [most_length, .., least_length] = abort.wasted_lengths;
        if most_length > least_length {
            self.send_report(Some(abort), limiter, now);
        }
    }

    fn send_report(&mut self, abort: Option<Abort>, limiter: &WasteLimiter, now: Instant) {
        self.reported_at = Some(now);
        limiter.update_levels(std::mem::take(&mut self.drained_length), abort, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const OTHER_GROUP: ClientGroup = ClientGroup(GROUP_COUNT - 1);

    /// Records 100 aborts after 32 MiB each, spread over `group_count` groups.
    fn record_aborts(
        limiter: &WasteLimiter,
        group_count: usize,
        completed_length: u64,
        now: Instant,
    ) {
        for index in 0..100 {
            let abort = Abort {
                group: ClientGroup(index % group_count),
                wasted_lengths: array::from_fn(|level| (1024 * MIB) >> level),
            };
            limiter.update_levels(32 * MIB + completed_length / 100, Some(abort), now);
        }
    }

    #[test]
    fn level_is_the_most_generous_whose_waste_fits_the_budget() {
        for (completed_gibibytes, expected_level) in [(1000, 0), (100, 3), (10, 5), (0, 6)] {
            let limiter = WasteLimiter::new(15);
            record_aborts(&limiter, 50, completed_gibibytes << 30, Instant::now());
            assert_eq!(limiter.get_level(ClientGroup(0)).0, expected_level);
            assert_eq!(limiter.get_level(OTHER_GROUP).0, expected_level.min(1));
        }
    }

    #[test]
    fn flood_from_three_prefixes_limits_only_them_until_it_is_forgotten() {
        let (limiter, start) = (WasteLimiter::new(15), Instant::now());
        record_aborts(&limiter, 3, 0, start);
        assert_eq!(limiter.get_level(OTHER_GROUP).0, 0);
        assert!(limiter.get_level(ClientGroup(0)).0 >= 6);
        limiter.update_levels(0, None, start + 6 * DECAY_PERIOD);
        assert_eq!(limiter.get_level(ClientGroup(0)).0, 0);
    }
}
