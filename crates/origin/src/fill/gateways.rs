//! Measures the round trip to each edge, and names the nearest edges as this origin's gateways.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::BuildHasher,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use splitkey_link::{
    fill::distance::{
        BASE_PROBE_INTERVAL, DISTANCE_MARGIN, DistanceProbe, DistanceReply, Gateways,
        MeasureDistance, MeasureDistanceWithInterval,
    },
    rpc::{self, Routes},
};

use crate::admission::Admission;

/// An edge's round trip is the least of this many samples, which leaves out queueing.
const SAMPLE_COUNT: usize = 16;
const MIN_DISTANT_SAMPLE_COUNT: usize = 5;
/// A gateway stays one until it exceeds the limit for new ones by this much.
const HYSTERESIS: Duration = Duration::from_millis(5);
/// At least one in this many edges is a gateway, because gateways send each region's copy.
const MAX_EDGES_PER_GATEWAY: usize = 32;
/// Every edge probes a new origin process within this time.
const SETTLING_TIME: Duration = Duration::from_secs(60);
/// An edge is forgotten when its probe is overdue by this much.
const EXPIRY_DELAY: Duration = Duration::from_secs(45);
/// The interval grows with the fleet, so that the probes' cost does not (journal/idle-links.md).
const PROBE_INTERVAL_PER_EDGE: Duration = Duration::from_secs(3);
const MAX_PROBE_INTERVAL: Duration = Duration::from_mins(10);
/// A selection reads every edge's samples, so its rate must fall as the fleet grows.
const SELECTION_INTERVAL_PER_EDGE: Duration = Duration::from_millis(1);
/// A trace uses fewer samples, so that it shows a change of the route sooner.
const RECENT_SAMPLE_COUNT: usize = 3;

#[derive(Clone)]
pub struct EdgeDistances(Arc<Mutex<Distances>>);

impl Default for EdgeDistances {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Distances::new(Instant::now()))))
    }
}

impl EdgeDistances {
    pub(crate) fn get_recent_round_trip(&self, edge_name: &str) -> Option<Duration> {
        let distances = self.0.lock();
        let samples = distances.edges.get(edge_name)?.samples.iter();
        samples.take(RECENT_SAMPLE_COUNT).min().copied()
    }
}

pub fn create_routes(admission: Admission, EdgeDistances(distances): EdgeDistances) -> Routes {
    let answer_probe = move |name: Arc<str>, probe| {
        let answer = (distances.lock()).handle_probe(&name, probe, rand::random(), Instant::now());
        let admission = admission.clone();
        async move {
            let length = rpc::estimate_wire_length(&answer);
            (admission.admit_reply(&name, length, answer.0.gateways.is_some())).await;
            answer
        }
    };
    let answer_with_interval = answer_probe.clone();
    Routes::default()
        .add_rpc(MeasureDistance, async move |edge, probe| {
            Ok(answer_probe(edge.name, probe).await.0)
        })
        .add_rpc(MeasureDistanceWithInterval, async move |edge, probe| {
            Ok(answer_with_interval(edge.name, probe).await)
        })
}

struct Edge {
    nonce: u64,
    replied_at: Instant,
    /// The longest time until its next probe.
    probe_interval: Duration,
    samples: VecDeque<Duration>,
    is_gateway: bool,
}

impl Edge {
    fn get_round_trip(&self) -> Option<Duration> {
        self.samples.iter().min().copied()
    }

    /// Whether the latest sample is no sign of a longer route.
    fn is_round_trip_confirmed(&self) -> bool {
        (self.samples.front().zip(self.get_round_trip()))
            .is_some_and(|(latest, least)| *latest <= least + DISTANCE_MARGIN)
    }
}

/// Does no I/O.
struct Distances {
    started_at: Instant,
    edges: BTreeMap<Arc<str>, Edge>,
    gateways: Gateways,
    /// When `gateways` may be selected again.
    selection_time: Instant,
}

impl Distances {
    fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            edges: BTreeMap::new(),
            gateways: Gateways::default(),
            selection_time: now,
        }
    }

    /// Also returns the longest time until the edge's next probe.
    fn handle_probe(
        &mut self,
        name: &Arc<str>,
        probe: DistanceProbe,
        nonce: u64,
        now: Instant,
    ) -> (DistanceReply, Duration) {
        let settled_interval = (PROBE_INTERVAL_PER_EDGE * self.edges.len() as u32)
            .clamp(BASE_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        let is_settled = now - self.started_at >= SETTLING_TIME;
        let edge = self.edges.entry(name.clone()).or_insert_with(|| Edge {
            nonce,
            replied_at: now,
            probe_interval: BASE_PROBE_INTERVAL,
            samples: VecDeque::new(),
            is_gateway: false,
        });
        if probe.nonce == Some(edge.nonce) {
            edge.samples
                .truncate(if probe.is_first { 0 } else { SAMPLE_COUNT - 1 });
            edge.samples.push_front(now - edge.replied_at);
        }
        (edge.nonce, edge.replied_at) = (nonce, now);
        let needs_samples = edge.samples.len() < MIN_DISTANT_SAMPLE_COUNT;
        let interval = match is_settled && edge.is_round_trip_confirmed() {
            true => settled_interval,
            false => BASE_PROBE_INTERVAL,
        };
        edge.probe_interval = interval;
        if probe.nonce.is_some() && now >= self.selection_time {
            self.gateways = self.select_gateways(now);
            self.selection_time = now + SELECTION_INTERVAL_PER_EDGE * self.edges.len() as u32;
        }
        let has_news = probe.nonce.is_some() && self.gateways.version != probe.known_version;
        let reply = DistanceReply {
            nonce,
            needs_samples,
            is_settled,
            gateways: has_news.then(|| self.gateways.clone()),
        };
        (reply, interval)
    }

    /// One short sample proves that an edge is near. Only several long ones show that it is distant.
    fn select_gateways(&mut self, now: Instant) -> Gateways {
        self.edges
            .retain(|_, edge| now < edge.replied_at + edge.probe_interval + EXPIRY_DELAY);
        let mut round_trips: Vec<_> = self
            .edges
            .values()
            .filter_map(Edge::get_round_trip)
            .collect();
        if round_trips.is_empty() {
            return Gateways::default();
        }
        let last_index = (round_trips.len() - 1) / MAX_EDGES_PER_GATEWAY;
        let limit = *round_trips.select_nth_unstable(last_index).1 + DISTANCE_MARGIN;
        let mut has_distant_edge = false;
        for edge in self.edges.values_mut() {
            let limit = if edge.is_gateway {
                limit
            } else {
                limit - HYSTERESIS
            };
            edge.is_gateway = edge
                .get_round_trip()
                .is_some_and(|round_trip| round_trip <= limit);
            has_distant_edge |= !edge.is_gateway && edge.samples.len() >= MIN_DISTANT_SAMPLE_COUNT;
        }
        if !has_distant_edge {
            return Gateways::default();
        }
        let gateways = self.edges.iter().filter(|(_, edge)| edge.is_gateway);
        let names: Vec<_> = gateways.map(|(name, _)| name.to_string()).collect();
        Gateways {
            version: FxBuildHasher.hash_one(&names).max(1),
            names,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Fixture {
        distances: Distances,
        now: Instant,
    }

    impl Fixture {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                distances: Distances::new(now),
                now,
            }
        }

        /// Returns the seconds until the next probe.
        fn record_sample(&mut self, name: &str, milliseconds: u64) -> u64 {
            let mut probe = DistanceProbe::default();
            let (reply, _) = (self.distances).handle_probe(&name.into(), probe, 1, self.now);
            probe.nonce = Some(reply.nonce);
            let now = self.now + Duration::from_millis(milliseconds);
            let (_, interval) = self.distances.handle_probe(&name.into(), probe, 2, now);
            interval.as_secs()
        }

        /// Returns the gateways' names after `count` samples of `milliseconds`.
        fn measure_edge(&mut self, name: &str, milliseconds: u64, count: usize) -> Vec<String> {
            for _ in 0..count {
                self.record_sample(name, milliseconds);
            }
            self.distances.select_gateways(self.now).names
        }
    }

    #[test]
    fn gateways_are_named_once_an_edge_is_known_to_be_distant() {
        let mut fixture = Fixture::new();
        assert!(fixture.measure_edge("a", 1, 5).is_empty());
        assert!(fixture.measure_edge("b", 9, 1).is_empty());
        assert!(fixture.measure_edge("c", 20, 4).is_empty());
        assert_eq!(fixture.measure_edge("c", 20, 1), ["a", "b"]);
        assert_eq!(fixture.measure_edge("a", 500, SAMPLE_COUNT - 1), ["a", "b"]);
        assert_eq!(fixture.measure_edge("b", 15, SAMPLE_COUNT), ["a", "b"]);
        assert_eq!(fixture.measure_edge("b", 17, SAMPLE_COUNT), ["a"]);
        fixture.now += 2 * (BASE_PROBE_INTERVAL + EXPIRY_DELAY);
        assert!(fixture.measure_edge("b", 17, 1).is_empty());
    }

    #[test]
    fn few_near_edges_do_not_become_the_only_gateways_of_a_large_fleet() {
        let mut fixture = Fixture::new();
        for index in 0..300 {
            fixture.measure_edge(&format!("edge-{index}"), 40 * (1 + index / 10), 5);
        }
        assert_eq!(fixture.measure_edge("near", 0, 5).len(), 11);
    }

    #[test]
    fn large_settled_fleet_probes_seldom_unless_a_route_seems_longer() {
        let mut fixture = Fixture::new();
        fixture.now += SETTLING_TIME / 2;
        for index in 0..99 {
            fixture.measure_edge(&format!("edge-{index}"), 100, 5);
        }
        assert_eq!(fixture.record_sample("near", 1), 15);
        fixture.now += SETTLING_TIME / 2;
        for index in 0..99 {
            assert_eq!(fixture.record_sample(&format!("edge-{index}"), 100), 300);
        }
        assert_eq!(fixture.record_sample("near", 1), 300);
        fixture.now += Duration::from_secs(300);
        let intervals = [17, 17, 16].map(|sample| fixture.record_sample("near", sample));
        assert_eq!(intervals, [15, 15, 300]);
    }

    #[test]
    fn guessed_nonce_gives_no_sample() {
        let mut fixture = Fixture::new();
        fixture.measure_edge("near", 1, 5);
        fixture.measure_edge("distant", 100, 5);
        fixture.now += Duration::from_secs(1);
        let probe = DistanceProbe {
            nonce: Some(7),
            ..Default::default()
        };
        let (reply, _) = (fixture.distances).handle_probe(&"distant".into(), probe, 3, fixture.now);
        assert_eq!(reply.gateways.unwrap().names, ["near"]);
    }
}
