//! The counter of elapsed time, under delayed commands and restarts.

use std::time::{Duration, Instant};

use super::*;

/// Three origins, each of which applies the log with a delay.
struct Simulation {
    random: StdRng,
    start: Instant,
    /// The state after each entry, and the real time of its commit.
    log: Vec<(CatalogState, Duration)>,
    /// Each origin's stopwatch, and the index of its applied entry.
    origins: [(Stopwatch, usize); 3],
    /// The real time of each proposal's commit, its reading, and whether it starts a duration.
    proposals: Vec<(Duration, TimeReading, bool)>,
    /// The start time of each duration, and the real time of its commit.
    durations: Vec<(ElapsedTime, Duration)>,
}

impl Simulation {
    /// Returns the time that the counter has lost in 60 s, with `rate` commands a second on average.
    fn run(seed: u64, rate: f64, max_delay: Duration, restart_probability: f64) -> Duration {
        const STEP: Duration = Duration::from_millis(25);
        let mut simulation = Self {
            random: StdRng::seed_from_u64(seed),
            start: Instant::now(),
            log: vec![(CatalogState::new(), Duration::ZERO)],
            origins: Default::default(),
            proposals: Vec::new(),
            durations: Vec::new(),
        };
        for step in 0..=2400 {
            simulation.commit_proposals(STEP * step, seed);
            let probability = rate * STEP.as_secs_f64() / 3.0;
            simulation.run_origins(STEP * step, probability, max_delay, restart_probability);
        }
        let Self {
            log,
            origins,
            start,
            ..
        } = &mut simulation;
        let reading = origins[0]
            .0
            .read_time(&log.last().unwrap().0, *start + STEP * 2400);
        let measured = (reading.unwrap().time).get_duration_since(log[0].0.get_elapsed_time());
        (STEP * 2400)
            .checked_sub(measured)
            .expect("the counter is ahead of real time")
    }

    fn commit_proposals(&mut self, now: Duration, seed: u64) {
        for (_, reading, starts_duration) in self.proposals.extract_if(.., |own| own.0 <= now) {
            let mut state = self.log.last().unwrap().0.clone();
            state.apply(Command::AdvanceTime(reading)).unwrap();
            self.durations
                .extend(starts_duration.then(|| (state.start_duration(), now)));
            for (start_time, committed_at) in &self.durations {
                assert!(
                    state.get_elapsed_time() <= *start_time + (now - *committed_at),
                    "seed {seed}"
                );
            }
            self.log.push((state, now));
        }
    }

    fn run_origins(
        &mut self,
        now: Duration,
        probability: f64,
        max_delay: Duration,
        restart_probability: f64,
    ) {
        let random = &mut self.random;
        for (stopwatch, index) in &mut self.origins {
            if random.random_bool(restart_probability) {
                (*stopwatch, *index) = (Stopwatch::default(), random.random_range(0..=*index));
            }
            let delay = max_delay.mul_f64(random.random());
            *index = (*index).max(
                self.log
                    .partition_point(|(_, time)| *time + delay <= now)
                    .saturating_sub(1),
            );
            let reading = stopwatch
                .read_time(&self.log[*index].0, self.start + now)
                .unwrap();
            if random.random_bool(probability) {
                self.proposals
                    .push((now + delay, reading, random.random_bool(0.7)));
            }
        }
    }
}

#[test]
fn no_duration_ends_early() {
    for seed in 0..60 {
        let rate = [0.1, 1.0, 20.0][seed as usize % 3];
        Simulation::run(seed, rate, Duration::from_secs(seed % 20), 0.002);
    }
}

#[test]
fn no_time_is_lost_while_commands_take_under_a_second() {
    for (seed, rate) in (0..).zip([0.1, 1.0, 20.0, 100.0]) {
        let lost_time = Simulation::run(seed, rate, Duration::from_millis(300), 0.0);
        assert!(
            lost_time <= Duration::from_secs(1),
            "{lost_time:?} at {rate} commands a second"
        );
    }
}

#[test]
fn reading_from_a_lost_history_advances_nothing() {
    let (mut state, mut stopwatch, start) =
        (CatalogState::new(), Stopwatch::default(), Instant::now());
    stopwatch.read_time(&state, start);
    let reading = stopwatch
        .read_time(&state, start + Duration::from_hours(24))
        .unwrap();
    let time = state.get_elapsed_time();
    state
        .apply(Command::RecordHistoryLoss { time: NOW })
        .unwrap();
    state.apply(Command::AdvanceTime(reading)).unwrap();
    let later_reading = stopwatch
        .read_time(&state, start + Duration::from_hours(25))
        .unwrap();
    assert_eq!([state.get_elapsed_time(), later_reading.time], [time; 2]);
}

#[test]
fn migrated_counter_starts_at_the_last_commit() {
    let mut state = create_state_in(FormatVersion::SIXTH);
    state.publish_below("a", "a/x=1@60");
    state
        .apply(Command::RaiseFormat(FormatVersion::SEVENTH))
        .unwrap();
    let expired = state
        .get_current_tree()
        .find_expired_paths(state.get_elapsed_time());
    assert_eq!(
        expired.next_deadline,
        Some(state.get_elapsed_time() + Duration::from_mins(1))
    );
}

/// B611.
#[test]
fn paused_stopwatch_adopts_only_what_its_peer_can_have_measured() {
    let (mut state, start) = (CatalogState::new(), Instant::now());
    let [mut running, mut paused]: [Stopwatch; 2] = Default::default();
    let origin = paused.read_time(&state, start).unwrap().time;
    state.start_duration();
    running.read_time(&state, start);
    let now = start + Duration::from_secs(15);
    let reading = running.read_time(&state, now).unwrap();
    assert_eq!(
        paused.read_time(&state, now).unwrap().time,
        origin + Duration::from_secs(1)
    );
    assert!(paused.take_time_loss() && !running.take_time_loss());
    let mut later = state.clone();
    later.start_duration();
    for (state, seconds) in [(&later, 1), (&state, 15)] {
        let mut stopwatch = Stopwatch::default();
        stopwatch.adopt_reading(state, reading, now);
        assert_eq!(
            stopwatch.read_time(state, now).unwrap().time,
            origin + Duration::from_secs(seconds)
        );
    }
}
