//! A fleet of workers that place and move downloads on delayed reports, on a virtual clock.

use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use splitkey_link::frame::{OriginDemand, OriginLoad};

use super::{Rebalancer, choose_holder};
use crate::relay::selection::{Candidate, choose_origin};

const STEPS_PER_SECOND: usize = 10;
const ORIGIN_COUNT: usize = 8;
const DOWNLOAD_COUNT: usize = 200_000;
/// All downloads then use two thirds of the origins' capacity.
const ORIGIN_CAPACITY: f64 = 70e9;

type Report = [OriginDemand; ORIGIN_COUNT];

#[derive(Default)]
struct Worker {
    candidates: [Candidate; ORIGIN_COUNT],
    /// The origin index and weighted rate of each.
    downloads: Vec<(usize, u64)>,
}

struct Fleet {
    random: SmallRng,
    workers: Vec<Worker>,
    demands: Report,
    is_alive: [bool; ORIGIN_COUNT],
    /// One for each step so far, with noise in the capacities.
    reports: Vec<Report>,
    report_age_steps: usize,
    move_count: usize,
    peak_utilization: f64,
}

impl Fleet {
    /// The first `near_count` origins are nearer to all workers than the others.
    fn new(seed: u64, worker_count: usize, near_count: usize, report_age_seconds: usize) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut workers = Vec::from_iter((0..worker_count).map(|_| Worker::default()));
        for worker in &mut workers {
            for (index, candidate) in worker.candidates.iter_mut().enumerate() {
                candidate.origin.name = index.to_string().into();
                candidate.load.utilization = Some(OriginLoad::encode_utilization(0.0));
                let milliseconds = if index < near_count { 20 } else { 100 };
                candidate.record_round_trip(
                    Duration::from_micros(milliseconds * 1000 + random.random_range(0..1000)),
                    Instant::now(),
                );
            }
        }
        Self {
            demands: std::array::from_fn(|_| OriginDemand {
                committed: 0,
                capacity: (ORIGIN_CAPACITY * random.random_range(0.9..1.1)) as u64,
                is_catching_up: false,
            }),
            random,
            workers,
            is_alive: [true; ORIGIN_COUNT],
            reports: Vec::new(),
            report_age_steps: report_age_seconds * STEPS_PER_SECOND,
            move_count: 0,
            peak_utilization: 0.0,
        }
    }

    fn run_for(&mut self, seconds: usize, arrival_count: usize) {
        (self.move_count, self.peak_utilization) = (0, 0.0);
        let step_count = seconds * STEPS_PER_SECOND;
        (0..step_count).for_each(|_| self.run_step(arrival_count / step_count));
    }

    fn run_step(&mut self, arrival_count: usize) {
        let (step, random) = (self.reports.len(), &mut self.random);
        self.reports.push(self.demands.map(|demand| OriginDemand {
            capacity: (demand.capacity as f64 * random.random_range(0.98..1.02)) as u64,
            ..demand
        }));
        let report = self.reports[step.saturating_sub(self.report_age_steps)];
        let mut holders = Vec::from_iter(report.into_iter().enumerate());
        holders.retain(|(index, _)| self.is_alive[*index]);
        for _ in 0..arrival_count {
            let worker_index = random.random_range(0..self.workers.len());
            let worker = &mut self.workers[worker_index];
            let mut candidates = Vec::from_iter(worker.candidates.iter_mut().enumerate());
            candidates.retain_mut(|(index, candidate)| {
                candidate.demand = Some(report[*index]);
                self.is_alive[*index]
            });
            let origin = choose_origin(candidates, false, None).unwrap();
            let rate = random.random_range(625_000..1_875_000) * random.random_range(1..=2);
            worker.downloads.push((origin, rate));
            self.demands[origin].committed += rate;
        }
        let rebalancer = Rebalancer::new(holders.clone(), true);
        let workers = self.workers.iter_mut().skip(step % STEPS_PER_SECOND);
        for (origin, rate) in
            (workers.step_by(STEPS_PER_SECOND)).flat_map(|worker| &mut worker.downloads)
        {
            let destination = if self.is_alive[*origin] {
                rebalancer.choose_destination(*origin, *rate as f64, random)
            } else {
                choose_holder(&holders, random)
            };
            if let Some(destination) = destination {
                self.demands[std::mem::replace(origin, destination)].committed -= *rate;
                self.demands[destination].committed += *rate;
                self.move_count += 1;
            }
        }
        self.peak_utilization = self
            .iter_utilizations()
            .fold(self.peak_utilization, f64::max);
    }

    fn iter_utilizations(&self) -> impl Iterator<Item = f64> {
        let demands = self.demands.iter().zip(self.is_alive);
        demands.filter_map(|(demand, is_alive)| is_alive.then_some(demand.get_utilization()))
    }

    /// Checks the current spread, and the peak and the moves of the last run.
    fn assert_balanced(&self, phase: &str, max_peak: f64, max_move_count: usize) {
        let mean = self.iter_utilizations().sum::<f64>() / self.iter_utilizations().count() as f64;
        let deviations = self
            .iter_utilizations()
            .map(|utilization| (utilization / mean - 1.0).abs());
        let (deviation, peak) = (deviations.fold(0.0, f64::max), self.peak_utilization / mean);
        let summary = format!(
            "{phase}: deviation {deviation:.3}, peak {peak:.3} of the mean {mean:.2}, {} moves",
            self.move_count
        );
        println!("{summary}");
        assert!(
            deviation < 0.08 && peak < max_peak && self.move_count <= max_move_count,
            "{summary}"
        );
    }
}

#[test]
fn demand_converges_without_oscillation_on_delayed_reports() {
    for (seed, worker_count, near_count, report_age_seconds) in
        [(0, 600, 8, 1), (1, 600, 2, 2), (2, 16_000, 8, 5)]
    {
        let mut fleet = Fleet::new(seed, worker_count, near_count, report_age_seconds);
        fleet.run_for(60, DOWNLOAD_COUNT);
        assert!(fleet.peak_utilization < OriginDemand::ADMISSION_LIMIT);
        fleet.run_for(15, 0);
        fleet.run_for(20, 0);
        fleet.assert_balanced("steady", 1.08, 500);
        for index in 0..2 {
            fleet.is_alive[index] = false;
            fleet.run_for(20, 0);
            // A quarter more than the dead origin's share.
            fleet.assert_balanced("after a death", 1.15, DOWNLOAD_COUNT / (8 - index) * 5 / 4);
        }
        fleet.is_alive[0] = true;
        fleet.run_for(30, 0);
        fleet.assert_balanced("after an addition", 1.35, DOWNLOAD_COUNT / 4);
        fleet.run_for(20, 0);
        fleet.assert_balanced("steady again", 1.08, 500);
    }
}

#[test]
fn light_demand_stays_on_the_first_origins_and_spreads_as_it_grows() {
    let count_used_origins = |fleet: &Fleet| {
        let utilizations = fleet.iter_utilizations();
        utilizations
            .filter(|utilization| *utilization > 0.0)
            .count()
    };
    for seed in 0..3 {
        let mut fleet = Fleet::new(seed, 600, 8, 1);
        fleet.run_for(20, DOWNLOAD_COUNT / 40);
        assert_eq!((count_used_origins(&fleet), fleet.move_count), (1, 0));
        fleet.run_for(10, DOWNLOAD_COUNT / 16);
        assert!(fleet.peak_utilization < 0.4);
        fleet.run_for(30, 0);
        fleet.run_for(10, 0);
        assert!(fleet.peak_utilization < 0.23 && fleet.move_count < 100);
        assert_eq!(count_used_origins(&fleet), 3);
    }
}
