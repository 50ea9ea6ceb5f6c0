//! Derives the shares of new connections that a worker asks edges for from its utilization.

use std::{
    num::NonZeroU8,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use splitkey_link::frame::OriginLoad;

use crate::{config::OriginConfig, metrics::METRICS};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Above this utilization, connections go to the equally near origin that is next in rank.
const RANKED_TARGET: f64 = 0.5;
/// Above this utilization, they go to further origins.
const SPILL_TARGET: f64 = 0.8;
/// Edges learn of a change with the connections that they still open.
const MIN_SHARE: f64 = 1.0 / 64.0;

/// Adjusts a share until the utilization that it causes is at most `target`.
struct ShareController {
    target: f64,
    share: f64,
}

impl ShareController {
    fn new(target: f64) -> Self {
        Self { target, share: 1.0 }
    }

    /// Returns the share, where 255 is all. Each step corrects only half of the error's logarithm,
    /// because connections outlast a sample and edges react late.
    fn update_share(&mut self, utilization: f64) -> u8 {
        let factor = (self.target / utilization).sqrt().clamp(0.5, 1.5);
        self.share = (self.share * factor).clamp(MIN_SHARE, 1.0);
        (self.share * f64::from(OriginLoad::FULL_SHARE.get())).round() as u8
    }
}

/// What an origin has of each resource, and its position among the origins.
#[derive(Clone, Copy)]
pub struct LoadConfig {
    /// Per second, in the order of [`read_totals`].
    rates: [f64; 4],
    max_connections: f64,
    /// `None` if load is not concentrated.
    rank: Option<u8>,
}

impl LoadConfig {
    /// `name` is this origin's.
    pub fn new(config: &OriginConfig, name: &str) -> Self {
        let admission = &config.admission;
        let uplink_rate = match admission.uplink_megabits_per_second {
            0 => f64::INFINITY,
            megabits => f64::from(megabits) * 1e6 / 8.0,
        };
        let earlier_origins = config.origins.iter().filter(|origin| *origin.name < *name);
        Self {
            rates: [
                1.0,
                config.workers.get() as f64,
                uplink_rate,
                admission.handshakes_per_second.into(),
            ],
            max_connections: admission.max_connections.into(),
            rank: (config.concentrate_load)
                .then(|| earlier_origins.count().try_into().unwrap_or(u8::MAX)),
        }
    }
}

/// Returns the CPU seconds of this thread and of the process, the bytes sent and the handshakes.
fn read_totals() -> [f64; 4] {
    let read_clock = |id| {
        let time = clock_gettime(id);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let sum_counters = |counters: &[prometheus::IntCounter]| {
        counters.iter().map(|counter| counter.get() as f64).sum()
    };
    [
        read_clock(ClockId::ThreadCPUTime),
        read_clock(ClockId::ProcessCPUTime),
        sum_counters(&METRICS.sent_bytes),
        sum_counters(&METRICS.handshakes),
    ]
}

/// Must stay on one worker's thread.
pub(super) struct LoadSampler {
    config: LoadConfig,
    totals: [f64; 4],
    sampled_at: Instant,
    ranked: ShareController,
    rotating: ShareController,
}

impl LoadSampler {
    pub fn new(config: LoadConfig, now: Instant) -> Self {
        Self {
            config,
            totals: read_totals(),
            sampled_at: now,
            ranked: ShareController::new(RANKED_TARGET),
            rotating: ShareController::new(SPILL_TARGET),
        }
    }

    /// Returns the load if a sample is due.
    pub fn sample_load(
        &mut self,
        get_barrier_latency: impl FnOnce() -> Duration,
        now: Instant,
    ) -> Option<OriginLoad> {
        let elapsed = Some(now - self.sampled_at).filter(|time| *time >= SAMPLE_INTERVAL)?;
        let previous_totals = std::mem::replace(&mut self.totals, read_totals());
        self.sampled_at = now;
        let connection_utilization =
            METRICS.open_connections.get() as f64 / self.config.max_connections;
        let utilization = (self.totals.iter().zip(previous_totals))
            .zip(self.config.rates)
            .map(|((total, previous), rate)| (total - previous) / (rate * elapsed.as_secs_f64()))
            .fold(connection_utilization.max(0.0), f64::max);
        let ranked_share = self.ranked.update_share(utilization);
        let share = self.rotating.update_share(utilization);
        Some(OriginLoad {
            barrier_latency: Duration::from_millis(get_barrier_latency().as_millis() as u64),
            rank: self.config.rank.unwrap_or_default(),
            ranked_share: self.config.rank.map_or(0, |_| ranked_share),
            share: NonZeroU8::new(share).unwrap_or(NonZeroU8::MIN),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Edges apply a share one sample late, and a connection's work is spread over later samples.
    #[test]
    fn utilization_settles_at_the_target_and_the_share_recovers() {
        let mut controller = ShareController::new(SPILL_TARGET);
        let (mut shares, mut utilization) = (VecDeque::from([u8::MAX; 2]), 0.0_f64);
        for (demand, expected) in [(0.3, 0.3), (4.0, 0.8), (1.0, 0.8), (0.0, 0.0), (0.7, 0.7)] {
            for step in 0..60 {
                let share = f64::from(shares.pop_front().unwrap()) / 255.0;
                utilization = utilization.midpoint(demand * share).min(1.0);
                shares.push_back(controller.update_share(utilization));
                assert!(
                    step < 40 || (utilization - expected).abs() < 0.1,
                    "utilization {utilization} at step {step} of demand {demand}"
                );
            }
        }
    }
}
