//! A fleet of [`Hedging`] machines on a virtual clock, with single flight, run queues and faults.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use rand::prelude::*;
use splitkey_link::{Endpoint, fleet::Member};
use splitkey_store::RendezvousSeed;

use super::{
    FillConfig, Topology,
    health::Health,
    hedging::{Action, Failure, Hedging},
    route::{Distance, OwnerSet, Step, Target, View},
};

const EDGE_COUNT: usize = 24;
const REGION_COUNT: usize = 4;
const SEGMENT_COUNT: u64 = 400;
const READERS_PER_SEGMENT: usize = 6;
const ARRIVAL_TIME: Duration = Duration::from_secs(20);
/// By [`Distance`].
const ONE_WAY_DELAYS: [Duration; 3] = [
    Duration::from_millis(1),
    Duration::from_millis(50),
    Duration::from_millis(20),
];

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Correct,
    Unresponsive,
    Failing(Failure),
}

/// An attempt, as the node that answers it knows it.
#[derive(Clone, Copy)]
struct Requester {
    edge_index: usize,
    attempt_index: usize,
    distance: Distance,
    is_for_gateway: bool,
}

enum Event {
    /// From a client, or from a peer.
    Request(Option<Requester>),
    Response(usize, Result<(), Failure>),
    Timer,
}

struct Fill {
    hedging: Hedging,
    started_at: Instant,
    timer_at: Option<Instant>,
    waiters: Vec<Requester>,
    is_delivered: bool,
}

struct Edge {
    view: Arc<View>,
    health: Health,
    behavior: Behavior,
    fills: HashMap<u64, Fill>,
}

#[derive(Debug, Default)]
struct Outcome {
    origin_copy_count: u64,
    avoided_correct_count: u64,
    max_wait: Duration,
}

struct Simulation {
    random: StdRng,
    edges: Vec<Edge>,
    /// Keyed by time and sequence number; the values start with an edge index and a segment ID.
    events: BTreeMap<(Instant, u64), (usize, u64, Event)>,
    event_count: u64,
    now: Instant,
    /// From this time on, each event waits up to `max_run_queue_delay` for a CPU.
    starved_at: Instant,
    max_run_queue_delay: Duration,
    outcome: Outcome,
}

fn create_views() -> Vec<Arc<View>> {
    let create_endpoint = |name| Endpoint {
        name,
        address: String::new(),
    };
    let members: Vec<_> = (0..EDGE_COUNT)
        .map(|index| Member {
            endpoint: create_endpoint(index.to_string()),
            region: (index % REGION_COUNT).to_string(),
        })
        .collect();
    let origins = [create_endpoint("origin".into())];
    let create_view = |Member { endpoint, region }: &Member| {
        let locality = Default::default();
        View::new(
            Topology::Rendezvous,
            &endpoint.name,
            region,
            &members,
            &origins,
            &locality,
        )
        .into()
    };
    members.iter().map(create_view).collect()
}

impl Simulation {
    /// Edge 0 has `behavior`.
    fn run(seed: u64, behavior: Behavior, max_run_queue_delay: Duration) -> Outcome {
        let create_edge = |(index, view)| Edge {
            view,
            health: Health::default(),
            behavior: if index == 0 {
                behavior
            } else {
                Behavior::Correct
            },
            fills: HashMap::new(),
        };
        let now = Instant::now();
        let mut simulation = Self {
            random: StdRng::seed_from_u64(seed),
            edges: create_views()
                .into_iter()
                .enumerate()
                .map(create_edge)
                .collect(),
            events: BTreeMap::new(),
            event_count: 0,
            now,
            starved_at: now + ARRIVAL_TIME / 2,
            max_run_queue_delay,
            outcome: Outcome::default(),
        };
        for _ in 0..SEGMENT_COUNT {
            let segment_id = simulation.random.random();
            let delay = simulation.random.random_range(Duration::ZERO..ARRIVAL_TIME);
            for _ in 0..READERS_PER_SEGMENT {
                let edge_index = simulation.random.random_range(1..EDGE_COUNT);
                simulation.schedule_event(delay, edge_index, segment_id, Event::Request(None));
            }
        }
        while let Some(((time, _), (edge_index, segment_id, event))) = simulation.events.pop_first()
        {
            simulation.now = time;
            simulation.handle_event(edge_index, segment_id, event);
        }
        let mut fills = simulation.edges.iter().flat_map(|edge| edge.fills.values());
        assert!(fills.all(|fill| fill.is_delivered));
        simulation.outcome
    }

    /// A message needs several wake-ups, each of which waits in a run queue. A timer needs one.
    fn schedule_event(
        &mut self,
        delay: Duration,
        edge_index: usize,
        segment_id: u64,
        event: Event,
    ) {
        let mut time = self.now + delay;
        if time >= self.starved_at {
            for _ in 0..if let Event::Timer = event { 1 } else { 6 } {
                time += self
                    .random
                    .random_range(Duration::ZERO..=self.max_run_queue_delay);
            }
        }
        self.event_count += 1;
        self.events
            .insert((time, self.event_count), (edge_index, segment_id, event));
    }

    fn send_response(
        &mut self,
        requester: Requester,
        segment_id: u64,
        result: Result<(), Failure>,
    ) {
        let event = Event::Response(requester.attempt_index, result);
        let delay = 2 * ONE_WAY_DELAYS[requester.distance as usize];
        self.schedule_event(delay, requester.edge_index, segment_id, event);
    }

    fn handle_event(&mut self, edge_index: usize, segment_id: u64, event: Event) {
        let (edge, now) = (&mut self.edges[edge_index], self.now);
        match (edge.behavior, &event) {
            (Behavior::Unresponsive, _) => return,
            (Behavior::Failing(failure), &Event::Request(Some(requester))) => {
                return self.send_response(requester, segment_id, Err(failure));
            }
            _ => {}
        }
        let target = Target {
            segment_id,
            owners: OwnerSet::AllGateways,
            is_for_gateway: false,
        };
        let min_timeout = FillConfig::default().hedge_delay;
        let fill = edge.fills.entry(segment_id).or_insert_with(|| Fill {
            hedging: Hedging::new(edge.view.clone(), target, false, min_timeout, now),
            started_at: now,
            timer_at: None,
            waiters: Vec::new(),
            is_delivered: false,
        });
        match event {
            Event::Request(Some(requester)) if fill.is_delivered => {
                return self.send_response(requester, segment_id, Ok(()));
            }
            Event::Request(requester) => {
                if requester.is_some_and(|requester| requester.is_for_gateway) {
                    fill.hedging.set_gateway_role();
                }
                fill.waiters.extend(requester);
            }
            Event::Response(index, result) => {
                if result.is_ok() {
                    fill.hedging.handle_chunk(index, &mut edge.health, now);
                }
                fill.hedging
                    .handle_result(index, result, &mut edge.health, now);
            }
            Event::Timer if fill.timer_at.take_if(|time| *time <= now).is_none() => return,
            Event::Timer => {}
        }
        while self.run_action(edge_index, segment_id) {}
    }

    /// Returns whether the fill may have another action.
    fn run_action(&mut self, edge_index: usize, segment_id: u64) -> bool {
        let edge = &mut self.edges[edge_index];
        let fill = edge.fills.get_mut(&segment_id).unwrap();
        match fill
            .hedging
            .poll_action(&mut edge.health, Some(fill.started_at), self.now)
        {
            Action::Request(attempt) => {
                let requester = Requester {
                    edge_index,
                    attempt_index: attempt.index,
                    distance: attempt.node.distance,
                    is_for_gateway: attempt.step == Step::Gateway,
                };
                if let Ok(peer_index) = attempt.node.endpoint.name.parse() {
                    let event = Event::Request(Some(requester));
                    self.schedule_event(Duration::ZERO, peer_index, segment_id, event);
                } else {
                    self.outcome.origin_copy_count += 1;
                    self.send_response(requester, segment_id, Ok(()));
                }
            }
            Action::ReportAvoided(node, _) => {
                self.outcome.avoided_correct_count += u64::from(node.endpoint.name != "0");
            }
            Action::Deliver => {
                fill.is_delivered = true;
                self.outcome.max_wait = self.outcome.max_wait.max(self.now - fill.started_at);
                for requester in std::mem::take(&mut fill.waiters) {
                    self.send_response(requester, segment_id, Ok(()));
                }
            }
            Action::Wait(time) => {
                fill.timer_at = Some(time);
                self.schedule_event(time - self.now, edge_index, segment_id, Event::Timer);
                return false;
            }
            Action::Finish => return false,
            Action::Fail { .. } => panic!("the origin is correct"),
        }
        true
    }
}

#[test]
fn edges_that_lack_cpu_take_one_copy_and_avoid_nobody() {
    for (seed, milliseconds) in (0..24).zip([0, 10, 50, 100, 200, 700].into_iter().cycle()) {
        let outcome = Simulation::run(seed, Behavior::Correct, Duration::from_millis(milliseconds));
        assert!(
            outcome.origin_copy_count <= SEGMENT_COUNT * 101 / 100,
            "{outcome:?}"
        );
        assert_eq!(outcome.avoided_correct_count, 0, "{outcome:?}");
    }
}

#[test]
fn faulty_peer_is_bypassed_in_time_and_costs_no_extra_copy() {
    for (behavior, max_wait) in [
        (Behavior::Unresponsive, Duration::from_secs(5)),
        (Behavior::Failing(Failure::Corrupt), Duration::from_secs(1)),
        (
            Behavior::Failing(Failure::Unreachable),
            Duration::from_secs(1),
        ),
        (Behavior::Failing(Failure::Refused), Duration::from_secs(1)),
    ] {
        for seed in 0..5 {
            let outcome = Simulation::run(seed, behavior, Duration::ZERO);
            assert_eq!(outcome.avoided_correct_count, 0, "{outcome:?}");
            assert!(outcome.max_wait <= max_wait, "{outcome:?}");
            assert!(
                outcome.origin_copy_count <= SEGMENT_COUNT * 102 / 100,
                "{outcome:?}"
            );
        }
    }
}

/// Returns the time until the origin is asked for the content, while a peer that was asked as `step` sends a
/// chunk at each of `chunk_seconds`. The origin first names that peer as the holder.
fn measure_hedge_delay(step: Step, has_waiter: bool, chunk_seconds: &[u64]) -> Duration {
    let create_endpoint = |name: &str| Endpoint {
        name: name.into(),
        address: String::new(),
    };
    let members = [Member {
        endpoint: create_endpoint("peer"),
        region: "region".into(),
    }];
    let (origins, locality) = ([create_endpoint("origin")], Default::default());
    let view = View::new(
        Topology::Rendezvous,
        "edge",
        "region",
        &members,
        &origins,
        &locality,
    );
    let target = Target {
        segment_id: (0..).find(|&id| !view.is_regional_owner(id)).unwrap(),
        owners: OwnerSet::AllGateways,
        is_for_gateway: false,
    };
    let (start, mut health) = (Instant::now(), Health::default());
    let peer = (view
        .find_holder(RendezvousSeed::from_name("peer"), target.owners)
        .cloned())
    .unwrap();
    let mut hedging = Hedging::new(view.into(), target, true, Duration::from_secs(1), start);
    if step == Step::Holder {
        hedging.set_holder(peer.clone());
    }
    let mut delays = (0..).map(Duration::from_millis);
    let is_hedged = |delay: &Duration| {
        let now = start + *delay;
        let action = hedging.poll_action(&mut health, has_waiter.then_some(start), now);
        if (chunk_seconds.iter()).any(|&seconds| Duration::from_secs(seconds) == *delay) {
            hedging.handle_chunk(0, &mut health, now);
        }
        let Action::Request(attempt) = action else {
            return false;
        };
        assert_eq!(
            attempt.step,
            [step, Step::Origin, Step::Origin][attempt.index]
        );
        if attempt.index == 1 {
            hedging.set_holder(peer.clone());
            hedging.handle_result(1, Err(Failure::Redirected), &mut health, now);
        }
        attempt.index == 2
    };
    delays.find(is_hedged).unwrap()
}

#[test]
fn other_chunks_than_the_awaited_one_defer_a_hedge_only_if_nobody_waits() {
    for (has_waiter, chunk_seconds, expected_seconds) in [
        (true, &[0][..], 2),
        (true, &[0, 1, 2, 3, 4, 5, 6], 2),
        (false, &[0], 8),
        (false, &[0, 1, 2, 3, 4, 5, 6], 14),
    ] {
        let delay = measure_hedge_delay(Step::RegionalOwner, has_waiter, chunk_seconds);
        assert_eq!(delay.as_secs(), expected_seconds);
    }
}

#[test]
fn silent_holder_is_bypassed_as_soon_as_a_silent_owner() {
    for step in [Step::RegionalOwner, Step::Holder] {
        assert_eq!(measure_hedge_delay(step, true, &[]).as_millis(), 2001);
    }
}

#[test]
fn silent_peers_delay_a_reader_for_under_5_seconds_in_all() {
    // One timer in ten is late by this much, as on a machine whose cores other guests share.
    for milliseconds in [0, 100, 200] {
        assert_peers_are_bypassed(Duration::from_millis(milliseconds));
    }
}

fn assert_peers_are_bypassed(timer_lag: Duration) {
    let view = create_views().swap_remove(0);
    for segment_id in StdRng::seed_from_u64(1).random_iter().take(50) {
        let target = Target {
            segment_id,
            owners: OwnerSet::AllGateways,
            is_for_gateway: false,
        };
        let (start, mut health) = (Instant::now(), Health::default());
        let min_timeout = FillConfig::default().hedge_delay;
        let mut hedging = Hedging::new(view.clone(), target, true, min_timeout, start);
        let mut now = start;
        for poll_index in 0.. {
            match hedging.poll_action(&mut health, Some(start), now) {
                Action::Request(attempt) if attempt.step == Step::Origin => break,
                Action::Wait(time) => now = time + timer_lag * u32::from(poll_index % 10 == 1),
                _ => {}
            }
        }
        assert!(now - start < Duration::from_secs(5), "{:?}", now - start);
    }
}

#[test]
fn reader_waits_longer_for_a_peer_only_while_transfers_are_slow() {
    let (view, mut health) = (create_views().swap_remove(0), Health::default());
    let (min_timeout, mut now) = (FillConfig::default().hedge_delay, Instant::now());
    let target = Target {
        segment_id: 1,
        owners: OwnerSet::AllGateways,
        is_for_gateway: false,
    };
    for (milliseconds, is_hedged) in [(1500, false), (10, true)] {
        let start_fill = |health: &mut Health, now| {
            let mut hedging = Hedging::new(view.clone(), target, true, min_timeout, now);
            let action = hedging.poll_action(health, Some(now), now);
            assert!(matches!(action, Action::Request(attempt) if attempt.step != Step::Origin));
            hedging
        };
        let mut earlier_fill = start_fill(&mut health, now);
        for _ in 0..32 {
            now += Duration::from_millis(milliseconds);
            earlier_fill.handle_chunk(0, &mut health, now);
        }
        for distance in [Distance::Region, Distance::Remote] {
            (health.get_round_trip(distance, true)).record_sample(Duration::from_secs(4));
        }
        let poll_time = now + Duration::from_secs(3);
        let action = start_fill(&mut health, now).poll_action(&mut health, Some(now), poll_time);
        assert_eq!(matches!(action, Action::Request(_)), is_hedged);
    }
}
