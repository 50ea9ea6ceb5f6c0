//! Sans-I/O decision on whether the probes of one address have become slow.
//!
//! Distances differ, so an address is compared with its own recent best. Slow probes raise a score and
//! others lower it (a cumulative sum test), so occasional retransmissions never add up.

use std::time::{Duration, Instant};

use splitkey_admin_api::slow_edges::SlowCause;

/// A probe is slow beyond the sum of twice the least duration, this margin, and this multiple of the
/// fleet's delay. Without the last, delays that all edges share would single out one by chance.
const MARGIN: Duration = Duration::from_millis(25);
const FLEET_DELAY_FACTOR: u32 = 4;
/// The least duration is that of one to two such periods. So a longer path soon becomes the normal one.
const BASELINE_PERIOD: Duration = Duration::from_secs(60);
/// A slow probe adds 1, and up to 1 more for each second by which it is late.
const TIMELY_PROBE_SCORE: f64 = -0.5;
const SUSPECT_SCORE: f64 = 2.0;
const SLOW_SCORE: f64 = 5.0;
const MAX_SCORE: f64 = 6.0;
/// A pause of the edge ends overlapping probes together, so slow ones that end within this time count once.
const MIN_SLOW_PROBE_SPACING: Duration = Duration::from_millis(100);
/// One short outage delays all probes that overlap, so a probe that overlaps another slow one raises the
/// score only up to this.
const MAX_OVERLAP_SCORE: f64 = 3.5;
/// A shorter episode is over before resolvers would see another answer.
const MIN_EPISODE_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub(crate) struct ProbeLatency {
    /// Of the current and the previous period.
    least_durations: [Option<Duration>; 2],
    period_start_time: Option<Instant>,
    /// The recent mean of the durations beyond the least.
    pub mean_delay: Duration,
    score: f64,
    /// When the first probe started since the score was last zero.
    episode_start_time: Option<Instant>,
    /// When the last slow probe ended.
    slow_probe_time: Option<Instant>,
    finding: Option<SlowCause>,
}

impl ProbeLatency {
    /// Records a probe that has passed at `now`. `fleet_delay` is the edges' median `mean_delay`.
    pub fn record_probe(&mut self, duration: Duration, fleet_delay: Duration, now: Instant) {
        if now - *self.period_start_time.get_or_insert(now) >= BASELINE_PERIOD {
            self.period_start_time = Some(now);
            self.least_durations = [None, self.least_durations[0]];
        }
        let current = self.least_durations[0].map_or(duration, |least| least.min(duration));
        self.least_durations[0] = Some(current);
        let least_duration = current.min(self.least_durations[1].unwrap_or(current));
        self.mean_delay = (3 * self.mean_delay + (duration - least_duration)) / 4;
        let lateness =
            (self.get_timely_duration(fleet_delay)).and_then(|limit| duration.checked_sub(limit));
        let max_score = match self.slow_probe_time {
            Some(time) if now - duration < time => self.score.max(MAX_OVERLAP_SCORE),
            _ => MAX_SCORE,
        };
        if lateness.is_some()
            && (self.slow_probe_time.replace(now))
                .is_some_and(|time| now < time + MIN_SLOW_PROBE_SPACING)
        {
            return;
        }
        let addend = lateness.map_or(TIMELY_PROBE_SCORE, |time| 1.0 + time.as_secs_f64().min(1.0));
        self.score = (self.score + addend).clamp(0.0, max_score);
        self.episode_start_time =
            (self.score > 0.0).then(|| self.episode_start_time.unwrap_or(now - duration));
        let is_slow = self.score >= SLOW_SCORE
            && (self.episode_start_time).is_some_and(|time| now - time >= MIN_EPISODE_DURATION);
        let cause = lateness.map(|_| SlowCause::Probes {
            milliseconds: duration.as_millis() as u32,
            least_milliseconds: least_duration.as_millis() as u32,
        });
        self.finding = cause.or(self.finding).filter(|_| is_slow);
    }

    /// Returns the duration beyond which a probe is slow, or `None` before the first one.
    pub fn get_timely_duration(&self, fleet_delay: Duration) -> Option<Duration> {
        let least_duration = self.least_durations.into_iter().flatten().min()?;
        Some(2 * least_duration + MARGIN + FLEET_DELAY_FACTOR * fleet_delay)
    }

    /// Whether further probes would soon decide.
    pub fn is_undecided(&self) -> bool {
        self.score > 0.0 && self.finding.is_none()
    }

    pub fn is_suspect(&self) -> bool {
        self.score >= SUSPECT_SCORE
    }

    pub fn get_finding(&self) -> Option<SlowCause> {
        self.finding
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::monitor::{CONFIRMATION_INTERVAL, PROBE_INTERVAL};

    /// Delays a share of the probes, after one minute without delays. Returns the time until a finding.
    fn simulate_probes(
        seed: u64,
        [normal_milliseconds, delay_milliseconds]: [u64; 2],
        delayed_share: f64,
        duration: Duration,
    ) -> Option<Duration> {
        let (mut latency, mut now) = (ProbeLatency::default(), Instant::now());
        let (mut random, start_time) = (SmallRng::seed_from_u64(seed), now + BASELINE_PERIOD);
        while now < start_time + duration {
            let is_delayed = now >= start_time && random.random_bool(delayed_share);
            let milliseconds = normal_milliseconds + u64::from(is_delayed) * delay_milliseconds;
            let probe_duration = Duration::from_millis(milliseconds);
            now += probe_duration;
            latency.record_probe(probe_duration, Duration::ZERO, now);
            if latency.get_finding().is_some() {
                return Some(now - start_time);
            }
            now += match latency.is_undecided() {
                true => CONFIRMATION_INTERVAL,
                false => PROBE_INTERVAL,
            };
        }
        None
    }

    #[test]
    fn lasting_delays_are_found_within_seconds() {
        for durations in [[5, 60], [5, 1000], [100, 200]] {
            let time = simulate_probes(1, durations, 1.0, Duration::from_secs(60));
            assert!(time.unwrap() <= Duration::from_millis(4500), "{time:?}");
        }
    }

    #[test]
    fn occasional_retransmissions_of_300_edges_give_no_finding_in_30_minutes() {
        for seed in 0..300 {
            let time = simulate_probes(seed, [20, 250], 0.02, Duration::from_mins(30));
            assert_eq!(time, None);
        }
    }

    #[test]
    fn delays_that_all_edges_share_give_no_finding() {
        let (mut latencies, mut now) = ([ProbeLatency::default(); 4], Instant::now());
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..1800 {
            now += PROBE_INTERVAL;
            let mut delays = latencies.map(|latency| latency.mean_delay);
            delays.sort();
            for latency in &mut latencies {
                let duration = Duration::from_millis(random.random_range(5..70));
                latency.record_probe(duration, delays[1], now);
                assert_eq!(latency.get_finding(), None);
            }
        }
    }

    #[test]
    fn overlapping_probes_that_a_pause_ends_together_count_once() {
        let (mut latency, start_time) = (ProbeLatency::default(), Instant::now());
        latency.record_probe(Duration::from_millis(5), Duration::ZERO, start_time);
        for index in 0..5 {
            let duration = Duration::from_millis(2900) - CONFIRMATION_INTERVAL * index;
            let now = start_time + Duration::from_millis(4000 + 10 * u64::from(index));
            latency.record_probe(duration, Duration::ZERO, now);
        }
        assert_eq!(latency.get_finding(), None);
    }

    #[test]
    fn overlapping_probes_that_one_outage_delays_give_no_finding() {
        let (mut latency, start_time) = (ProbeLatency::default(), Instant::now());
        latency.record_probe(Duration::from_millis(5), Duration::ZERO, start_time);
        for index in 0..5 {
            let now = start_time + Duration::from_secs(4) + CONFIRMATION_INTERVAL * index;
            latency.record_probe(Duration::from_secs(2), Duration::ZERO, now);
            assert_eq!(latency.get_finding(), None);
        }
    }

    #[test]
    fn longer_path_becomes_normal() {
        let (mut latency, start_time) = (ProbeLatency::default(), Instant::now());
        let mut record_probes = |seconds: std::ops::Range<u64>, milliseconds| {
            for second in seconds {
                let now = start_time + Duration::from_secs(second);
                latency.record_probe(Duration::from_millis(milliseconds), Duration::ZERO, now);
            }
            latency.get_finding().is_some()
        };
        assert!(!record_probes(0..10, 10));
        assert!(record_probes(10..110, 400));
        assert!(!record_probes(110..130, 400));
    }
}
