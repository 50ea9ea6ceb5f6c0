//! Shares one worker's time equally between edges, whatever their number of links, and predicts the
//! queueing delay of handshakes.

use std::{collections::VecDeque, time::Duration};

use rustc_hash::FxHashMap;

use super::LinkIndex;
use crate::admission::EdgeIndex;

/// One for the ClientHello and one for the client's Finished.
const TURNS_PER_HANDSHAKE: u32 = 2;

/// The estimate until turns have been measured.
const INITIAL_TURN_DURATION: Duration = Duration::from_micros(100);

/// Longer samples are clamped, so that a pause of the process does not distort the estimate.
const MAX_TURN_DURATION: Duration = Duration::from_millis(5);

/// The time constant of the moving average, in samples.
const SMOOTHING_SAMPLE_COUNT: u32 = 128;

#[derive(Default)]
struct EdgeQueue {
    runnable_links: VecDeque<LinkIndex>,
    /// Queued handshakes on all of the edge's links.
    handshake_count: usize,
}

/// A round robin over edges, and within each edge over its links.
pub(super) struct Scheduler {
    edges: FxHashMap<EdgeIndex, EdgeQueue>,
    runnable_edges: VecDeque<EdgeIndex>,
    /// Mean wall time per turn while turns are queued, the worker's other work included.
    turn_duration: Duration,
}

impl Scheduler {
    pub fn new() -> Self {
        Self {
            edges: FxHashMap::default(),
            runnable_edges: VecDeque::new(),
            turn_duration: INITIAL_TURN_DURATION,
        }
    }

    pub fn has_runnable_link(&self) -> bool {
        !self.runnable_edges.is_empty()
    }

    /// Queues a turn for `link`, which must not be queued already.
    pub fn push_link(&mut self, edge: EdgeIndex, link: LinkIndex) {
        let links = &mut self.edges.entry(edge).or_default().runnable_links;
        if links.is_empty() {
            self.runnable_edges.push_back(edge);
        }
        links.push_back(link);
    }

    pub fn pop_link(&mut self) -> Option<LinkIndex> {
        let edge = self.runnable_edges.pop_front()?;
        let links = &mut self.edges.entry(edge).or_default().runnable_links;
        if links.len() > 1 {
            self.runnable_edges.push_back(edge);
        }
        links.pop_front()
    }

    /// Removes a closed link and its `handshake_count` queued handshakes.
    pub fn remove_link(&mut self, edge: EdgeIndex, link: LinkIndex, handshake_count: usize) {
        let queue = self.edges.entry(edge).or_default();
        queue.handshake_count -= handshake_count;
        queue.runnable_links.retain(|other| *other != link);
        if queue.runnable_links.is_empty() {
            self.runnable_edges.retain(|other| *other != edge);
        }
    }

    pub fn add_handshake(&mut self, edge: EdgeIndex) {
        self.edges.entry(edge).or_default().handshake_count += 1;
    }

    pub fn remove_handshake(&mut self, edge: EdgeIndex) {
        self.edges.entry(edge).or_default().handshake_count -= 1;
    }

    pub fn record_turn_duration(&mut self, sample: Duration) {
        self.turn_duration = (self.turn_duration * (SMOOTHING_SAMPLE_COUNT - 1)
            + sample.min(MAX_TURN_DURATION))
            / SMOOTHING_SAMPLE_COUNT;
    }

    /// Returns how long another handshake of `edge` would wait for its turns.
    pub fn predict_handshake_delay(&self, edge: EdgeIndex) -> Duration {
        let handshake_count = self
            .edges
            .get(&edge)
            .map_or(0, |queue| queue.handshake_count);
        let round_duration = self.turn_duration * self.runnable_edges.len() as u32;
        round_duration * TURNS_PER_HANDSHAKE * handshake_count as u32
    }
}

/// The bytes that each edge has been charged for reads in one iteration of the worker's loop.
#[derive(Default)]
pub(super) struct ReadQuotas(FxHashMap<EdgeIndex, usize>);

impl ReadQuotas {
    pub const LENGTH: usize = 32 << 10;
    /// The charge for the system call of a short read.
    const MIN_CHARGE: usize = 1 << 10;

    pub fn reset_usage(&mut self) {
        self.0.clear();
    }

    pub fn has_quota(&self, edge: EdgeIndex) -> bool {
        self.0.get(&edge).is_none_or(|usage| *usage < Self::LENGTH)
    }

    pub fn charge_read(&mut self, edge: EdgeIndex, length: usize) {
        *self.0.entry(edge).or_default() += length.max(Self::MIN_CHARGE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handshake_delay_follows_the_measured_turn_duration_and_only_its_edges_queue() {
        for (turn_microseconds, expected_range) in [(100, 200..=200), (500, 997..=1000)] {
            let mut scheduler = Scheduler::new();
            scheduler.push_link(0, 0);
            for _ in 0..2000 {
                scheduler.record_turn_duration(Duration::from_micros(turn_microseconds));
            }
            (0..1000).for_each(|_| scheduler.add_handshake(0));
            let delay = scheduler.predict_handshake_delay(0);
            assert!(expected_range.contains(&delay.as_millis()), "{delay:?}");
            assert_eq!(scheduler.predict_handshake_delay(1), Duration::ZERO);
        }
    }

    #[test]
    fn edge_with_many_links_gets_as_many_turns_as_an_edge_with_one() {
        let mut scheduler = Scheduler::new();
        let get_edge = |link| usize::from(link == 256);
        (0..=256).for_each(|link| scheduler.push_link(get_edge(link), link));
        let mut turn_counts = [0; 257];
        for _ in 0..512 {
            let link = scheduler.pop_link().unwrap();
            turn_counts[link] += 1;
            scheduler.push_link(get_edge(link), link);
        }
        assert_eq!(
            (&turn_counts[..256], turn_counts[256]),
            (&[1; 256][..], 256)
        );
        (0..=256).for_each(|link| scheduler.remove_link(get_edge(link), link, 0));
        assert!(!scheduler.has_runnable_link());
    }

    #[test]
    fn short_reads_exhaust_only_their_edges_quota() {
        let mut quotas = ReadQuotas::default();
        (0..32).for_each(|_| quotas.charge_read(0, 1));
        assert!(!quotas.has_quota(0) && quotas.has_quota(1));
        quotas.reset_usage();
        assert!(quotas.has_quota(0));
    }
}
