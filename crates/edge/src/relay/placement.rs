//! Chooses the worker of each new client. Does no I/O.
//!
//! A worker that is woken seldom pays for each event with a wake-up, cold CPU caches and a link write.
//! So clients go to the lowest worker index that has spare capacity, and are spread evenly only when
//! no worker has any. journal/edge-concentration.md has the measurements.

use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

/// A connection never changes its worker, so the rest is left for those that speed up.
const MAX_UTILIZATION: f64 = 0.5;
/// Utilization lags behind a burst of clients. This much of their expected work may go to one worker.
const MAX_BURST_SECONDS: f64 = 0.004;
/// Limits the expected work of one client, and so the time for which it keeps others from its worker.
const MAX_CLIENT_SECONDS: f64 = 0.1;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const UTILIZATION_AVERAGING_TIME: Duration = Duration::from_millis(100);
/// The expected work is the mean of about this many clients.
const AVERAGED_CLIENT_COUNT: f64 = 256.0;

/// What a worker reports about itself.
#[derive(Clone, Copy, Default)]
pub(super) struct WorkerState {
    /// A greater value is better.
    pub health: u8,
    pub is_overloaded: bool,
    pub client_count: usize,
    /// The total time outside of its wait for events. It includes waits for a CPU.
    pub busy_time: Duration,
}

#[derive(Clone, Copy, Default)]
struct WorkerLoad {
    sampled_busy_time: Duration,
    utilization: f64,
    /// A leaky bucket of the expected work of new clients, which drains at [`MAX_UTILIZATION`].
    burst_seconds: f64,
}

pub(super) struct Placement {
    loads: Vec<WorkerLoad>,
    sample_time: Instant,
    client_time: Instant,
    /// The workers' busy time per client. It starts high, so that unknown traffic is spread.
    client_seconds: f64,
    last_index: usize,
}

impl Placement {
    pub fn new(worker_count: usize, now: Instant) -> Self {
        Self {
            loads: vec![WorkerLoad::default(); worker_count],
            sample_time: now,
            client_time: now,
            client_seconds: MAX_BURST_SECONDS,
            last_index: 0,
        }
    }

    /// Returns the index of the worker for one more client.
    pub fn choose_worker(
        &mut self,
        get_state: impl Fn(usize) -> WorkerState,
        now: Instant,
    ) -> usize {
        if now - self.sample_time >= SAMPLE_INTERVAL {
            self.sample_workers(&get_state, now);
        }
        let elapsed = now - std::mem::replace(&mut self.client_time, now);
        let drained_seconds = elapsed.as_secs_f64() * MAX_UTILIZATION;
        for load in &mut self.loads {
            load.burst_seconds = (load.burst_seconds - drained_seconds).max(0.0);
        }
        let get_rank = |&index: &usize| {
            let (state, load) = (get_state(index), &self.loads[index]);
            let has_capacity =
                load.utilization < MAX_UTILIZATION && load.burst_seconds < MAX_BURST_SECONDS;
            (
                state.health,
                !state.is_overloaded,
                has_capacity.then_some(Reverse(index)),
                Reverse(state.client_count),
                index < self.last_index,
            )
        };
        self.last_index = (0..self.loads.len()).max_by_key(get_rank).unwrap_or(0);
        let burst_seconds = &mut self.loads[self.last_index].burst_seconds;
        *burst_seconds = (*burst_seconds + self.client_seconds).min(MAX_CLIENT_SECONDS);
        self.client_seconds *= 1.0 - 1.0 / AVERAGED_CLIENT_COUNT;
        self.last_index
    }

    fn sample_workers(&mut self, get_state: impl Fn(usize) -> WorkerState, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.sample_time, now);
        let weight = 1.0 - (-elapsed.div_duration_f64(UTILIZATION_AVERAGING_TIME)).exp();
        for (index, load) in self.loads.iter_mut().enumerate() {
            let total_time = get_state(index).busy_time;
            let busy_time = total_time - std::mem::replace(&mut load.sampled_busy_time, total_time);
            load.utilization += weight * (busy_time.div_duration_f64(elapsed) - load.utilization);
            self.client_seconds += busy_time.as_secs_f64() / AVERAGED_CLIENT_COUNT;
        }
        self.client_seconds = self.client_seconds.min(MAX_CLIENT_SECONDS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKER_COUNT: usize = 4;

    struct Simulation {
        placement: Placement,
        states: [WorkerState; WORKER_COUNT],
        now: Instant,
    }

    impl Simulation {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                placement: Placement::new(WORKER_COUNT, now),
                states: Default::default(),
                now,
            }
        }

        /// Returns how many of the clients each worker got.
        fn add_clients(
            &mut self,
            client_count: usize,
            interval_microseconds: u64,
            work_microseconds: u64,
        ) -> [usize; WORKER_COUNT] {
            let mut counts = [0; WORKER_COUNT];
            for _ in 0..client_count {
                self.now += Duration::from_micros(interval_microseconds);
                let index = (self.placement).choose_worker(|index| self.states[index], self.now);
                self.states[index].busy_time += Duration::from_micros(work_microseconds);
                self.states[index].client_count += 1;
                counts[index] += 1;
            }
            counts
        }
    }

    #[test]
    fn load_takes_as_many_workers_as_it_needs() {
        for (interval_microseconds, expected_worker_count) in [(1000, 1), (400, 2), (100, 4)] {
            let mut simulation = Simulation::new();
            simulation.add_clients(5000, interval_microseconds, 300);
            let counts = simulation.add_clients(5000, interval_microseconds, 300);
            let worker_count = counts.iter().filter(|count| **count > 0).count();
            assert_eq!(worker_count, expected_worker_count, "{counts:?}");
        }
    }

    #[test]
    fn burst_is_spread_unless_clients_are_known_to_need_little_work() {
        assert_eq!(Simulation::new().add_clients(12, 0, 0), [3; WORKER_COUNT]);
        for (work_microseconds, expected_worker_count) in [(200, 1), (20_000, 4)] {
            let mut simulation = Simulation::new();
            simulation.add_clients(2000, 100_000, work_microseconds);
            let counts = simulation.add_clients(12, 0, 0);
            let worker_count = counts.iter().filter(|count| **count > 0).count();
            assert!(worker_count >= expected_worker_count.min(3), "{counts:?}");
            assert!(worker_count <= expected_worker_count, "{counts:?}");
        }
    }

    #[test]
    fn busy_overloaded_and_unhealthy_workers_get_no_clients() {
        let mut simulation = Simulation::new();
        simulation.add_clients(2000, 1000, 100);
        simulation.now += Duration::from_secs(1);
        simulation.states[0].busy_time += Duration::from_secs(1);
        simulation.states[1].is_overloaded = true;
        for index in [0, 1, 3] {
            simulation.states[index].health = 1;
        }
        assert_eq!(simulation.add_clients(3, 1000, 100), [0, 0, 0, 3]);
    }
}
