//! What the driver knows about another origin. No I/O and no clock.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::delay::DelaySampler;
use crate::consensus::types::NodeId;

/// A round trip counts as sustained once this many samples in a row have shown it.
const SUSTAINED_SAMPLE_COUNT: usize = 4;

#[derive(Default)]
pub struct Peer {
    pub name: String,
    /// Whether any incarnation of it is a voter.
    pub is_voter: bool,
    /// Its incarnation in this origin's read group.
    pub group_member_id: Option<NodeId>,
    /// The incarnation that answered last.
    pub node_id: Option<NodeId>,
    /// The sequence number of the last probe.
    pub requested_sequence: u64,
    pub delays: DelaySampler,
    /// The sequence number and time of one unanswered probe.
    timed_probe: Option<(u64, Instant)>,
    /// While it is connected, when the connection was made.
    connection_time: Option<Instant>,
    round_trip_time: Option<Duration>,
    recent_samples: VecDeque<Duration>,
}

impl Peer {
    pub fn new(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            ..Self::default()
        }
    }

    pub fn record_connection(&mut self, now: Instant) {
        self.connection_time = Some(now);
        self.delays.record_connection();
    }

    /// Returns false if the probe was sent before.
    pub fn record_probe(&mut self, sequence: u64, now: Instant) -> bool {
        self.timed_probe.get_or_insert((sequence, now));
        std::mem::replace(&mut self.requested_sequence, sequence) != sequence
    }

    /// Returns true, once per connection, if it has left a probe unanswered for `timeout`.
    pub fn take_expired_connection(&mut self, timeout: Duration, now: Instant) -> bool {
        let probe_time = self.timed_probe.map_or(now, |(_, time)| time);
        (self.connection_time)
            .take_if(|time| now - probe_time.max(*time) > timeout)
            .is_some()
    }

    pub fn record_reply(&mut self, sequence: u64, node_id: NodeId, now: Instant) {
        self.node_id = Some(node_id);
        let Some((_, probe_time)) = self.timed_probe.take_if(|(timed, _)| *timed <= sequence)
        else {
            return;
        };
        // A probe that waited for a connection was sent when that was made.
        let sample = now - probe_time.max(self.connection_time.unwrap_or(probe_time));
        let smoothed = (self.round_trip_time).map(|previous| (7 * previous + sample) / 8);
        self.round_trip_time = Some(smoothed.unwrap_or(sample).min(sample));
        self.recent_samples.truncate(SUSTAINED_SAMPLE_COUNT - 1);
        self.recent_samples.push_front(sample);
    }

    /// Returns whether it answers, but has not yet answered often enough for
    /// [`Self::get_sustained_round_trip`].
    pub fn needs_samples(&self) -> bool {
        self.timed_probe.is_none() && self.recent_samples.len() < SUSTAINED_SAMPLE_COUNT
    }

    /// A pause or a burst of load does not raise it.
    pub fn get_sustained_round_trip(&self) -> Option<Duration> {
        let minimum = self.recent_samples.iter().min().copied();
        minimum.filter(|_| self.recent_samples.len() == SUSTAINED_SAMPLE_COUNT)
    }

    /// Returns for how long a probe has been unanswered.
    pub fn get_silence(&self, now: Instant) -> Option<Duration> {
        self.timed_probe.map(|(_, probe_time)| now - probe_time)
    }

    /// Grows while the peer does not answer.
    pub fn estimate_latency(&self, now: Instant) -> Duration {
        self.round_trip_time
            .max(self.get_silence(now))
            .unwrap_or_default()
    }
}
