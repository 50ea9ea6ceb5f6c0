//! Measures the utilization that a worker announces, and derives from it the share of new connections
//! that the worker takes.
//!
//! Bulk tags do not count here. Edges balance them by the committed demand.

use std::{
    num::NonZeroU8,
    sync::LazyLock,
    time::{Duration, Instant},
};

use prometheus::{Gauge, register_gauge};
use rustix::time::{ClockId, clock_gettime};
use splitkey_catalog::Catalog;
use splitkey_link::frame::OriginLoad;

use super::disk_delay::DiskDelaySampler;
use crate::{admission::TagDemand, config::OriginConfig, metrics::METRICS};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Above this utilization, connections go to other origins.
const SPILL_TARGET: f64 = 0.8;
/// Edges learn of a change with the connections that they still open.
const MIN_SHARE: f64 = 1.0 / 64.0;
/// The announced utilization rises at once and falls with this half-life, so that the gaps between
/// bursts do not narrow the edges' window.
const UTILIZATION_HALF_LIFE: Duration = Duration::from_secs(1);
/// A single thread counts with this part of its utilization, so that an origin uses its other threads
/// before edges use other origins.
const THREAD_WEIGHT: f64 = 2.0 / 3.0;
/// Above the utilization at which a worker passes shards to another.
const SATURATED_THREAD_UTILIZATION: f64 = 0.9;
/// Reads and writes of links a second, each at least one packet, that one receive queue and its core
/// are taken to handle. It is no limit: it only spreads connections over equally near origins.
const SATURATED_LINK_CALL_RATE: f64 = 100_000.0;
/// A disk with this delay counts as fully used, so load spreads from a busy disk before edges call it slow.
const SATURATED_DISK_DELAY: Duration = Duration::from_millis(100);

static DEMAND_CORES: LazyLock<Gauge> = LazyLock::new(|| {
    create_gauge(
        "splitkey_origin_demand_cores",
        "Committed demand over the measured tag capacity, times the number of workers",
    )
});
static COMMITTED_RATE: LazyLock<Gauge> = LazyLock::new(|| {
    create_gauge(
        "splitkey_origin_demand_bytes_per_second",
        "Sum of the rates of the downloads that need tags, with HMAC-SHA256 counted twice",
    )
});
static IS_CATCHING_UP: LazyLock<Gauge> = LazyLock::new(|| {
    create_gauge(
        "splitkey_origin_catching_up",
        "1 while edges avoid this origin because it lacks content",
    )
});

fn create_gauge(name: &str, help: &str) -> Gauge {
    register_gauge!(name, help).expect("the metric is registered once")
}

/// Adjusts a share until the utilization that it causes is at most [`SPILL_TARGET`].
struct ShareController {
    share: f64,
}

impl ShareController {
    fn new() -> Self {
        Self { share: 1.0 }
    }

    /// Returns the share, where 255 is all. Each step corrects only half of the error's logarithm,
    /// because connections outlast a sample and edges react late.
    fn update_share(&mut self, utilization: f64) -> u8 {
        let factor = (SPILL_TARGET / utilization).sqrt().clamp(0.5, 1.5);
        self.share = (self.share * factor).clamp(MIN_SHARE, 1.0);
        (self.share * f64::from(OriginLoad::FULL_SHARE.get())).round() as u8
    }
}

/// What an origin has of each resource.
#[derive(Clone)]
pub struct LoadConfig {
    /// Per second, in the order of [`read_totals`].
    rates: [f64; 5],
    max_connections: f64,
    core_count: f64,
    tag_demand: TagDemand,
    concentrates_load: bool,
    catalog: Catalog,
    origin_name: String,
    pub(crate) disk_delay: DiskDelaySampler,
}

impl LoadConfig {
    pub fn new(
        config: &OriginConfig,
        tag_demand: TagDemand,
        catalog: Catalog,
        origin_name: String,
    ) -> Self {
        let admission = &config.admission;
        let uplink_rate = match admission.uplink_megabits_per_second {
            0 => f64::INFINITY,
            megabits => f64::from(megabits) * 1e6 / 8.0,
        };
        Self {
            rates: [
                1.0,
                config.workers.get() as f64,
                uplink_rate,
                admission.handshakes_per_second.into(),
                SATURATED_LINK_CALL_RATE,
            ],
            max_connections: admission.max_connections.into(),
            core_count: config.workers.get() as f64,
            tag_demand,
            concentrates_load: config.concentrate_load,
            catalog,
            origin_name,
            disk_delay: DiskDelaySampler::default(),
        }
    }

    fn is_learner(&self) -> bool {
        let cluster = self.catalog.subscribe_cluster();
        let members = &cluster.borrow().members;
        !(members.iter()).any(|member| member.endpoint.name == self.origin_name && member.is_voter)
    }
}

fn sum_counters(counters: &[prometheus::IntCounter]) -> f64 {
    counters.iter().map(|counter| counter.get() as f64).sum()
}

/// Returns the CPU seconds of this thread and of the process, the bytes sent, the handshakes, and the
/// reads and writes of links.
fn read_totals() -> [f64; 5] {
    let read_seconds = |clock| {
        let time = clock_gettime(clock);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    [
        read_seconds(ClockId::ThreadCPUTime),
        read_seconds(ClockId::ProcessCPUTime),
        sum_counters(&METRICS.sent_bytes),
        sum_counters(&METRICS.handshakes),
        METRICS.link_calls.get() as f64,
    ]
}

/// A busy thread passes work to sleeping ones before edges need to, so it counts only with the
/// `active_fraction` of the threads. One that stays saturated has work that cannot be divided.
fn scale_thread_utilization(utilization: f64, active_fraction: f64) -> f64 {
    match utilization >= SATURATED_THREAD_UTILIZATION {
        true => utilization,
        false => utilization * active_fraction,
    }
}

/// Must stay on one worker's thread.
pub(super) struct LoadSampler {
    config: LoadConfig,
    totals: [f64; 5],
    sampled_at: Instant,
    announced_utilization: f64,
    process_utilization: f64,
    refusal_count: f64,
    controller: ShareController,
}

impl LoadSampler {
    pub fn new(config: LoadConfig, now: Instant) -> Self {
        Self {
            config,
            totals: read_totals(),
            sampled_at: now,
            announced_utilization: 0.0,
            process_utilization: 0.0,
            refusal_count: sum_counters(&METRICS.refusals),
            controller: ShareController::new(),
        }
    }

    /// Returns the load if a sample is due.
    pub fn sample_load(
        &mut self,
        get_barrier_latency: impl FnOnce() -> Duration,
        active_worker_count: usize,
        now: Instant,
    ) -> Option<OriginLoad> {
        let elapsed = Some(now - self.sampled_at).filter(|time| *time >= SAMPLE_INTERVAL)?;
        let previous_totals = std::mem::replace(&mut self.totals, read_totals());
        self.sampled_at = now;
        let connection_utilization =
            METRICS.open_connections.get() as f64 / self.config.max_connections;
        let [thread, process, uplink, handshakes, link_calls] = std::array::from_fn(|index| {
            let amount = self.totals[index] - previous_totals[index];
            amount / (self.config.rates[index] * elapsed.as_secs_f64())
        });
        let thread =
            scale_thread_utilization(thread, active_worker_count as f64 / self.config.core_count);
        let limit_utilization = connection_utilization.max(uplink).max(handshakes);
        let share = self.controller.update_share(limit_utilization.max(thread));
        let disk_delay = OriginLoad::round_disk_delay(self.config.disk_delay.get_delay(now));
        let decay = (-elapsed.div_duration_f64(UTILIZATION_HALF_LIFE)).exp2();
        // The process's time includes bursts of optional work, so only its mean counts.
        self.process_utilization = self.process_utilization * decay + process * (1.0 - decay);
        // Budgets are per origin, so whatever this one refuses, others may admit.
        let refusal_count = sum_counters(&METRICS.refusals);
        let has_refused = std::mem::replace(&mut self.refusal_count, refusal_count) < refusal_count;
        self.announced_utilization = [
            limit_utilization,
            self.process_utilization,
            THREAD_WEIGHT * thread,
            link_calls,
            has_refused.into(),
            disk_delay.div_duration_f64(SATURATED_DISK_DELAY),
        ]
        .into_iter()
        .fold(self.announced_utilization * decay, f64::max)
        .min(1.0);
        let demand = self.config.tag_demand.get_demand();
        DEMAND_CORES.set(demand.get_utilization() * self.config.core_count);
        COMMITTED_RATE.set(demand.committed as f64);
        IS_CATCHING_UP.set(f64::from(demand.is_catching_up));
        Some(OriginLoad {
            barrier_latency: Duration::from_millis(get_barrier_latency().as_millis() as u64),
            share: NonZeroU8::new(share).unwrap_or(NonZeroU8::MIN),
            utilization: (self.config.concentrates_load)
                .then(|| OriginLoad::encode_utilization(self.announced_utilization)),
            is_learner: self.config.is_learner(),
            is_extended: true,
            disk_delay,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn saturated_thread_spills_although_other_threads_sleep() {
        assert!(scale_thread_utilization(0.8, 1.0 / 32.0) < 0.1);
        assert!(scale_thread_utilization(0.95, 1.0 / 32.0) > SPILL_TARGET);
    }

    /// Edges apply a share one sample late, and a connection's work is spread over later samples.
    #[test]
    fn utilization_settles_at_the_target_and_the_share_recovers() {
        let mut controller = ShareController::new();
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
