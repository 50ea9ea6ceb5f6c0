//! Runs the scheduler on a virtual clock, with paced clients and a model of the hashing cost.

use std::{
    sync::Arc,
    task::Waker,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustc_hash::FxHashMap;
use splitkey_store::{BlobHash, BlobRef};

use super::create_tagger;
use crate::{
    CHUNK_SIZE, Source, StreamId, TaggingConfig,
    demand::{DrainMeter, OUTAGE_RESERVE_FACTOR},
    mailbox::{Mailbox, Recipient},
    scheduler::{Download, Queue, Scheduler},
};

const TICKS_PER_SECOND: u32 = 20;
const TICK_DURATION: Duration = Duration::from_millis(1000 / TICKS_PER_SECOND as u64);
/// Marks the blob that is not in memory. The simulated disk never completes a read.
const UNCACHED_BLOB_SIZE: u64 = 3 << 30;

struct Client {
    download_index: usize,
    _recipient: Arc<Recipient>,
    start: u64,
    bytes_per_tick: u64,
    meter: DrainMeter,
    tagged: u64,
    drained: u64,
    credited: u64,
    length: u64,
    stalled_tick_count: u32,
}

#[derive(Debug, Default)]
struct Totals {
    scanned: f64,
    tagged: f64,
    drained: f64,
    /// Bytes that clients would have drained if they had had tags.
    shortfall: f64,
    longest_stall: Duration,
}

struct Simulation {
    scheduler: Scheduler,
    config: TaggingConfig,
    /// Clients start at offset 0 instead of a random one.
    starts_at_zero: bool,
    generator: StdRng,
    now: Instant,
    /// Bytes per second. A task costs its length `scan_cost` times for itself and once for each member.
    capacity: f64,
    scan_cost: f64,
    clients: Vec<Client>,
    client_indexes: FxHashMap<*const Recipient, usize>,
}

impl Simulation {
    fn new(capacity: f64) -> Self {
        Self {
            scheduler: Scheduler::default(),
            config: TaggingConfig::default(),
            starts_at_zero: false,
            generator: StdRng::seed_from_u64(1),
            now: Instant::now(),
            capacity,
            scan_cost: 1.0,
            clients: Vec::new(),
            client_indexes: FxHashMap::default(),
        }
    }

    /// Adds clients at random offsets of one blob, at 0.25 to 1.75 times `mean_rate`.
    fn add_clients(&mut self, count: usize, link_index: usize, blob_size: u64, mean_rate: f64) {
        let blob = BlobRef {
            hash: BlobHash([0; 32]),
            size: blob_size,
        };
        let mut tagger = create_tagger(0);
        for _ in 0..count {
            let chunk_count = blob.size / CHUNK_SIZE;
            let start_index = self.generator.random_range(0..chunk_count);
            let start = if self.starts_at_zero {
                0
            } else {
                start_index * CHUNK_SIZE
            };
            let remaining = start..chunk_count * CHUNK_SIZE;
            let recipient = Arc::new(Recipient {
                mailbox: Arc::new(Mailbox::new(Waker::noop().clone().into())),
                stream_id: StreamId::default(),
                urgent_offset: 0.into(),
            });
            self.client_indexes
                .insert(Arc::as_ptr(&recipient), self.clients.len());
            let meter = DrainMeter::default();
            let download = Download {
                blob,
                remaining: remaining.clone(),
                reservation: tagger.reserve(1 << 32),
                recipient: Arc::clone(&recipient),
                link_index,
                demand: meter
                    .get_demand(&self.config)
                    .convert_to_offsets(0, remaining.start),
            };
            let rate = mean_rate * self.generator.random_range(0.25..1.75);
            self.clients.push(Client {
                download_index: self.scheduler.add_download(download, self.now),
                _recipient: recipient,
                start: remaining.start,
                bytes_per_tick: rate as u64 / u64::from(TICKS_PER_SECOND),
                meter,
                tagged: 0,
                drained: 0,
                credited: 0,
                length: remaining.end - remaining.start,
                stalled_tick_count: 0,
            });
        }
    }

    fn run_seconds(&mut self, seconds: u32) -> Totals {
        let mut totals = Totals::default();
        for tick in 0..seconds * TICKS_PER_SECOND {
            self.now += TICK_DURATION;
            let mut budget = self.capacity / f64::from(TICKS_PER_SECOND);
            while budget > 0.0
                && let Some(task) = self
                    .scheduler
                    .take_task(Queue::Memory, self.now, |blob, _| {
                        blob.size != UNCACHED_BLOB_SIZE
                    })
            {
                let length = (task.range.end - task.range.start) as f64;
                budget -= length * (self.scan_cost + task.members.len() as f64);
                totals.scanned += length;
                for member in task.members {
                    let client =
                        &mut self.clients[self.client_indexes[&Arc::as_ptr(&member.recipient)]];
                    assert_eq!(client.start + client.tagged, task.range.start);
                    client.tagged = member.end - client.start;
                    let lookahead = client.drained.min(self.config.max_lookahead.as_u64());
                    let reserve = (client.drained * OUTAGE_RESERVE_FACTOR)
                        .min(self.config.max_outage_reserve.as_u64())
                        * u64::from(!self.config.outage_reserve.is_zero());
                    assert!(client.tagged - client.drained <= lookahead + reserve + (5 << 20));
                    totals.tagged += (member.end - task.range.start) as f64;
                }
            }
            for (client, phase) in self.clients.iter_mut().zip(tick..) {
                let demand = client.bytes_per_tick.min(client.length - client.drained);
                let length = demand.min(client.tagged - client.drained);
                client.drained += length;
                totals.drained += length as f64;
                totals.shortfall += (demand - length) as f64;
                let is_stalled = demand > 0 && length == 0;
                client.stalled_tick_count = (client.stalled_tick_count + 1) * u32::from(is_stalled);
                totals.longest_stall = totals
                    .longest_stall
                    .max(TICK_DURATION * client.stalled_tick_count);
                // An edge reports once a second, and earlier when it has under 400 ms of tags.
                let is_credit_due = phase % TICKS_PER_SECOND == 0
                    || client.tagged - client.drained < 8 * client.bytes_per_tick;
                if is_credit_due && client.credited < client.drained {
                    client.credited = client.drained;
                    client.meter.record_credit(client.drained, self.now);
                    let demand = client
                        .meter
                        .get_demand(&self.config)
                        .convert_to_offsets(0, client.start);
                    self.scheduler
                        .set_demand(client.download_index, demand, self.now);
                }
            }
        }
        totals
    }

    fn sum_drained(&self, clients: std::ops::Range<usize>) -> f64 {
        self.clients[clients]
            .iter()
            .map(|client| client.drained as f64)
            .sum()
    }
}

#[test]
fn staggered_clients_share_scans_without_stalls() {
    // The last values are the seconds that the lookahead needs to grow.
    for (image_count, client_count, warmup_seconds) in [(1, 10_000, 20), (4, 5_000, 110)] {
        let mut simulation = Simulation::new(80e9);
        let link_index = simulation.scheduler.add_link("edge", Arc::default());
        for _ in 0..10 {
            for image in 0..image_count {
                let count = client_count / image_count / 10;
                simulation.add_clients(count, link_index, (4 << 30) + image as u64, 1.25e6);
            }
            simulation.run_seconds(1);
        }
        simulation.run_seconds(warmup_seconds);
        let totals = simulation.run_seconds(60);
        assert!(
            totals.tagged > 12.0 * totals.scanned && totals.shortfall == 0.0,
            "{totals:?}"
        );
    }
}

#[test]
fn false_credits_take_only_spare_capacity_from_other_edges() {
    // The faulty edge reads the honest edge's blob, or another one.
    for faulty_blob_size in [1 << 36, 1 << 40] {
        let mut simulation = Simulation::new(5e9);
        let flags = [(); 2].map(|()| Arc::default());
        let honest_link = simulation
            .scheduler
            .add_link("honest", Arc::clone(&flags[0]));
        simulation.add_clients(100, honest_link, 1 << 36, 5e6);
        let honest_rate: u64 = simulation
            .clients
            .iter()
            .map(|client| client.bytes_per_tick)
            .sum();
        for _ in 0..8 {
            let faulty_link = simulation
                .scheduler
                .add_link("faulty", Arc::clone(&flags[1]));
            simulation.add_clients(2000, faulty_link, faulty_blob_size, 1e12);
        }
        simulation.run_seconds(60);
        let expected = (honest_rate * u64::from(60 * TICKS_PER_SECOND)) as f64;
        let share = simulation.sum_drained(0..100) / expected;
        assert!(
            share > 0.97,
            "honest clients drained {share} of their demand"
        );
        assert!(simulation.sum_drained(100..16_100) > 60e9);
        assert_eq!(
            flags.map(|flag| flag.get_milliseconds(Source::Disk) >= 2000),
            [false, true]
        );
    }
}

#[test]
fn sharing_recovers_from_overload() {
    // Without sharing, these clients would need 25 GB/s.
    let mut simulation = Simulation::new(16e9);
    let link_index = simulation.scheduler.add_link("edge", Arc::default());
    simulation.add_clients(10_000, link_index, 4 << 30, 1.25e6);
    simulation.run_seconds(60);
    let totals = simulation.run_seconds(20);
    assert!(totals.shortfall < 0.01 * totals.drained, "{totals:?}");
}

#[test]
fn new_download_overtakes_fast_downloads_on_a_saturated_origin() {
    let mut simulation = Simulation::new(10e9);
    let lateness = Arc::default();
    let link_index = simulation.scheduler.add_link("edge", Arc::clone(&lateness));
    simulation.add_clients(100, link_index, 1 << 44, 1e12);
    simulation.run_seconds(30);
    assert!(
        simulation.scheduler.has_work(Queue::Memory)
            && lateness.get_milliseconds(Source::Disk) == 0
    );
    simulation.add_clients(1, link_index, 1 << 40, 1e12);
    simulation.run_seconds(1);
    assert!(simulation.sum_drained(100..101) > 10e6);
}

#[test]
fn saturated_origin_reports_overload_and_stalls_no_download_for_long() {
    // The clients need 2.5 GB/s. Sharing gains nothing with a `scan_cost` of 0.
    for scan_cost in [0.0, 2.0] {
        let mut simulation = Simulation {
            scan_cost,
            ..Simulation::new(1.5e9)
        };
        let lateness = Arc::default();
        let link_index = simulation.scheduler.add_link("edge", Arc::clone(&lateness));
        simulation.add_clients(2000, link_index, 4 << 30, 1.25e6);
        let totals = simulation.run_seconds(300);
        assert!(totals.longest_stall < Duration::from_secs(6), "{totals:?}");
        assert!(lateness.get_milliseconds(Source::Disk) >= 2000);
    }
}

#[test]
fn slower_downloads_do_not_starve_a_fast_one() {
    let mut simulation = Simulation::new(4e9);
    let link_index = simulation.scheduler.add_link("edge", Arc::default());
    simulation.add_clients(1, link_index, 1 << 45, 1e12);
    simulation.run_seconds(10);
    simulation.add_clients(100, link_index, 1 << 44, 40e6);
    let totals = simulation.run_seconds(60);
    assert!(totals.longest_stall < Duration::from_secs(6), "{totals:?}");
}

#[test]
fn slow_downloads_get_little_lookahead_beyond_their_outage_reserve() {
    const CLIENT_COUNT: usize = 5000;
    const MEAN_RATE: u64 = 30_000;
    for reserve_seconds in [0, 120] {
        let mut simulation = Simulation::new(80e9);
        simulation.config.outage_reserve = Duration::from_secs(reserve_seconds);
        let link_index = simulation.scheduler.add_link("edge", Arc::default());
        for _ in 0..10 {
            simulation.add_clients(CLIENT_COUNT / 10, link_index, 1 << 30, MEAN_RATE as f64);
            simulation.run_seconds(1);
        }
        let clients = simulation.clients.iter();
        let undrained: u64 = clients.map(|client| client.tagged - client.drained).sum();
        assert!(
            undrained / (CLIENT_COUNT as u64) < (2 << 20) + reserve_seconds * MEAN_RATE,
            "{undrained} bytes are tagged but not drained"
        );
    }
}

#[test]
fn download_that_has_run_for_5_seconds_outlasts_an_outage_of_2_minutes() {
    for (mean_rate, age_seconds) in [(30e3, 5), (1.25e6, 5), (1.25e6, 100), (5e6, 5)] {
        let mut simulation = Simulation::new(80e9);
        let link_index = simulation.scheduler.add_link("edge", Arc::default());
        for _ in 0..10 {
            simulation.add_clients(20, link_index, 4 << 30, mean_rate);
            simulation.run_seconds(1);
        }
        simulation.run_seconds(age_seconds - 1);
        simulation.capacity = 0.0;
        let totals = simulation.run_seconds(120);
        assert!(
            totals.shortfall == 0.0,
            "{mean_rate}, {age_seconds}: {totals:?}"
        );
    }
}

#[test]
fn scarce_capacity_refills_all_reserves_between_two_outages() {
    // The clients need 3.1 GB/s without sharing.
    let mut simulation = Simulation {
        scan_cost: 3.0,
        ..Simulation::new(30e9)
    };
    let link_index = simulation.scheduler.add_link("edge", Arc::default());
    for _ in 0..20 {
        simulation.add_clients(125, link_index, 4 << 30, 1.25e6);
        simulation.run_seconds(1);
    }
    for (capacity, seconds) in [(30e9, 130), (0.0, 60), (4e9, 55), (0.0, 60)] {
        simulation.capacity = capacity;
        let totals = simulation.run_seconds(seconds);
        assert!(totals.shortfall == 0.0, "{capacity}: {totals:?}");
    }
}

#[test]
fn outage_reserves_take_only_spare_capacity() {
    // The clients need 1.25 GB/s without sharing, and their reserves another 75 GB of tags.
    let mut simulation = Simulation {
        starts_at_zero: true,
        ..Simulation::new(2.5e9)
    };
    let lateness = Arc::default();
    let link_index = (simulation.scheduler).add_link("edge", Arc::clone(&lateness));
    for _ in 0..50 {
        simulation.add_clients(10, link_index, 4 << 30, 1.25e6);
        let totals = simulation.run_seconds(1);
        assert!(totals.shortfall == 0.0, "{totals:?}");
        assert_eq!(lateness.get_milliseconds(Source::Disk), 0);
    }
}

#[test]
fn downloads_that_begin_together_share_the_scans_for_their_outage_reserves() {
    let mut simulation = Simulation {
        starts_at_zero: true,
        ..Simulation::new(80e9)
    };
    let link_index = simulation.scheduler.add_link("edge", Arc::default());
    let (mut tagged, mut scanned) = (0.0, 0.0);
    for _ in 0..60 {
        simulation.add_clients(10, link_index, 100 << 20, 1.25e6);
        let totals = simulation.run_seconds(1);
        (tagged, scanned) = (tagged + totals.tagged, scanned + totals.scanned);
    }
    assert!(
        tagged > 4.0 * scanned,
        "{tagged} bytes tagged, {scanned} scanned"
    );
}

#[test]
fn blocked_disk_does_not_delay_cached_content() {
    let mut simulation = Simulation::new(10e9);
    let link_index = simulation.scheduler.add_link("edge", Arc::default());
    simulation.add_clients(100, link_index, UNCACHED_BLOB_SIZE, 0.0);
    simulation.add_clients(100, link_index, 4 << 30, 1.25e6);
    let totals = simulation.run_seconds(20);
    assert!(
        totals.drained > 0.0 && totals.shortfall == 0.0,
        "{totals:?}"
    );
    assert!(
        simulation.clients[..100]
            .iter()
            .all(|client| client.tagged == 0)
    );
    let task = (simulation.scheduler).take_task(Queue::Disk, simulation.now, |_, _| false);
    assert_eq!(task.unwrap().blob.size, UNCACHED_BLOB_SIZE);
}

#[test]
fn scarce_capacity_gives_every_download_a_short_reserve_before_any_a_long_one() {
    // No two clients share a blob. Each could get 15 s of tags, or one in eight its whole reserve.
    let mut simulation = Simulation::new(0.5e9);
    let link_index = simulation.scheduler.add_link("edge", Arc::default());
    for index in 0..100 {
        simulation.add_clients(1, link_index, (1 << 40) + index, 1.25e6);
    }
    simulation.run_seconds(15);
    simulation.capacity = 0.0;
    let totals = simulation.run_seconds(4);
    assert!(totals.shortfall == 0.0, "{totals:?}");
}

#[test]
fn overload_starves_no_download_of_a_busy_edge_and_keeps_work_shared() {
    // The clients need 5 GB/s, and the busiest edge has several times as many as the others.
    let mut simulation = Simulation {
        scan_cost: 3.0,
        ..Simulation::new(5e9)
    };
    let add_link =
        |index| (simulation.scheduler).add_link(&format!("edge-{index}"), Arc::default());
    let links = Vec::from_iter((0..20).map(add_link));
    for _ in 0..40 {
        for index in 0..100 {
            simulation.add_clients(1, links[index * index / 500], 2 << 30, 1.25e6);
        }
        simulation.run_seconds(1);
    }
    let totals = simulation.run_seconds(40);
    assert!(totals.shortfall > 0.1 * totals.drained, "{totals:?}");
    assert!(totals.longest_stall < Duration::from_secs(5), "{totals:?}");
    assert!(totals.tagged > 10.0 * totals.scanned, "{totals:?}");
}
