//! Sans-I/O state of one link to an origin: pending frames and liveness.
//!
//! Liveness is probed on demand, so that an idle fleet costs the origins one ping per link every
//! [`IDLE_PING_DELAY`]. In a large fleet, a spare link needs one only every [`LONG_IDLE_PING_DELAY`].

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use splitkey_link::frame::{
    ConnectionId, EdgeFrame, FULL_PONG, HostExpiry, LINK_ID, LONG_IDLE_PING_DELAY, LONG_IDLE_PONG,
    LiteralDecoder, MAX_RETRANSMISSION_DELAY, NOT_FULL_PONG, OPEN_DESCRIPTOR_PING_FLAG, OriginLoad,
    PACKING_PING_FLAG, PADDING_PING_FLAG, RELEASE_PING_FLAGS, RESPONSE_END_PING_FLAG,
    RESPONSE_END_PONG, SUCCESSOR_PONG,
};

use super::{
    RelayConfig,
    backoff::Backoff,
    read_schedule::ReadSchedule,
    selection::{Candidate, is_equally_near},
};

/// Silence after a request that triggers a ping. On a link whose answers take longer, the ping waits for
/// them, and its timeout is shorter by as much.
const ACTIVE_PING_DELAY: Duration = Duration::from_millis(100);
/// Plus a round trip, it replaces [`ACTIVE_PING_DELAY`] while no input at all has followed the request. So a
/// ping reaches an origin while a CPU quota with a period of 100 ms has stopped it. Less would cost a
/// lightly loaded worker more timer wake-ups.
const UNANSWERED_PING_DELAY: Duration = Duration::from_millis(40);
/// On a link that never falls silent, a ping shares a request's write at this interval, to detect stalls.
/// It is no multiple of a usual period of a CPU quota, so that the pings meet all phases.
const BUSY_PING_INTERVAL: Duration = Duration::from_millis(137);
/// With requests of more connections than this since the latest ping, their closes do not cancel the next.
const MAX_UNCONFIRMED_ID_COUNT: usize = 4;
/// An origin closes an unused link after 30 s of silence.
const IDLE_PING_DELAY: Duration = Duration::from_secs(20);
/// An origin does not announce a fall of its utilization, so a link that shows more keeps its pings.
const MAX_IDLE_UTILIZATION: f64 = 0.1;
/// Replaces [`IDLE_PING_DELAY`] while the link has connections that clients may reuse.
const USED_PING_DELAY: Duration = Duration::from_secs(2);
/// After this long without an answer, clients no longer wait for the link even if there is no other.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest silence that [`Link::awaits_retransmission`] explains. TCP retransmits after 0.2, 0.6, 1.4
/// and 3 s.
const MAX_LOSS_SILENCE: Duration = Duration::from_millis(3500);

/// Beyond this round trip, slow start would noticeably delay a pushed blob.
const WIDE_AREA_ROUND_TRIP: Duration = Duration::from_millis(15);
/// These pings of a new link ask for its five `Padding` frames. Earlier round trips may include the wait
/// for a busy origin that has just started.
const PADDING_PING_NUMBERS: Range<u32> = 4..9;

/// A frame that arrives alone costs the origin a wake-up, which is more than serving a request.
const MAX_FRAME_DELAY: Duration = Duration::from_millis(20);

/// Suitability for new connections, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkHealth {
    /// No `Status` frame has arrived, or the link has been silent for long.
    Unavailable,
    Unresponsive,
    /// The origin is draining or has no quorum, and answers requests with 503.
    NotAccepting,
    Accepting,
}

/// How long the latest ping has been unanswered, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Liveness {
    Responsive,
    /// For `failover_timeout`, which a lost packet can cause.
    Unresponsive,
    /// For `silence_timeout`.
    Silent,
    /// For [`UNAVAILABLE_TIMEOUT`].
    Unavailable,
    /// For `link_timeout`.
    Expired,
}

pub(super) struct Link {
    /// Encoded frames that the caller has not taken.
    pub output: Vec<u8>,
    /// Encoded frames that follow `output`, and wait for another frame or for `flush_time`.
    deferred_output: Vec<u8>,
    flush_time: Option<Instant>,
    pub backoff: Backoff,
    pub literal_decoder: LiteralDecoder,
    pub candidate: Candidate,
    pub host_expiry: HostExpiry,
    /// The origin is one of the nearest, and yet across the wide area.
    needs_padding: bool,
    pub read_schedule: ReadSchedule,
    /// Calls of [`Self::send_request`] since the caller last reset it.
    pub request_count: u64,
    is_accepting: Option<bool>,
    /// Some `Status` has been positive.
    has_accepted: bool,
    pub liveness: Liveness,
    /// When the latest byte arrived.
    pub input_time: Instant,
    /// Whether a connection used the link at the latest sweep or since.
    pub has_connections: bool,
    /// Another link to the same origin has replaced this one.
    is_retired: bool,
    /// A new link would reach another process of the origin.
    pub has_successor: bool,
    /// The origin has sent [`LONG_IDLE_PONG`].
    allows_long_idle: bool,
    /// The origin has sent [`RESPONSE_END_PONG`].
    pub announces_response_ends: bool,
    /// The open connections that have sent a request after the latest ping. Once it is longer than
    /// [`MAX_UNCONFIRMED_ID_COUNT`], only a ping changes it.
    unconfirmed_ids: Vec<ConnectionId>,
    probe: Probe,
    /// Value and send time of the latest ping.
    last_ping: (u64, Instant),
    /// While the latest ping is unanswered, the start of the current silence.
    silence_start_time: Option<Instant>,
}

enum Probe {
    ScheduledAt(Instant),
    /// Unanswered, and `liveness` has had its value since this time.
    PendingSince(Instant),
}

impl Link {
    pub fn new(now: Instant) -> Self {
        let mut link = Self {
            output: Vec::new(),
            deferred_output: Vec::new(),
            flush_time: None,
            backoff: Backoff::new(now),
            literal_decoder: LiteralDecoder::default(),
            candidate: Candidate::default(),
            host_expiry: HostExpiry::default(),
            needs_padding: false,
            read_schedule: ReadSchedule::new(now),
            request_count: 0,
            is_accepting: None,
            has_accepted: false,
            liveness: Liveness::Responsive,
            input_time: now,
            has_connections: false,
            is_retired: false,
            has_successor: false,
            allows_long_idle: false,
            announces_response_ends: false,
            unconfirmed_ids: Vec::new(),
            probe: Probe::ScheduledAt(now),
            last_ping: (
                RELEASE_PING_FLAGS
                    | PACKING_PING_FLAG
                    | OPEN_DESCRIPTOR_PING_FLAG
                    | RESPONSE_END_PING_FLAG,
                now,
            ),
            silence_start_time: None,
        };
        link.send_ping(now);
        link
    }

    pub fn get_health(&self) -> LinkHealth {
        match self.is_accepting {
            None => LinkHealth::Unavailable,
            Some(_) if self.is_disposable() => LinkHealth::Unavailable,
            Some(_) if self.liveness > Liveness::Responsive => LinkHealth::Unresponsive,
            Some(false) => LinkHealth::NotAccepting,
            Some(true) => LinkHealth::Accepting,
        }
    }

    pub fn is_accepting(&self) -> bool {
        self.get_health() == LinkHealth::Accepting
    }

    /// Returns the origin's latency, if it is measured and can serve clients.
    pub fn get_usable_latency(&self) -> Option<Duration> {
        (self.candidate.get_latency())
            .filter(|_| self.is_accepting() && self.candidate.has_content())
    }

    pub fn has_status(&self) -> bool {
        self.is_accepting.is_some()
    }

    /// Whether the link is kept only for its connections.
    pub fn is_disposable(&self) -> bool {
        self.is_retired || self.liveness >= Liveness::Unavailable
    }

    /// Whether the origin is reading, and frames such as a last `Detach` have not been sent to it.
    pub fn has_deliverable_output(&self) -> bool {
        self.liveness == Liveness::Responsive
            && !(self.output.is_empty() && self.deferred_output.is_empty())
    }

    /// Ends each connection after its current response, and takes no new ones.
    pub fn retire(&mut self) {
        if !std::mem::replace(&mut self.is_retired, true) {
            self.send(LINK_ID, EdgeFrame::Drain);
        }
    }

    #[inline]
    pub fn send(&mut self, id: ConnectionId, frame: EdgeFrame) {
        self.flush_deferred_output();
        frame.encode(id, &mut self.output);
    }

    /// Sends a frame that no response waits for, with the next one or after [`MAX_FRAME_DELAY`].
    pub fn send_later(&mut self, id: ConnectionId, frame: EdgeFrame) {
        frame.encode(id, &mut self.deferred_output);
    }

    fn flush_deferred_output(&mut self) {
        self.output.append(&mut self.deferred_output);
        self.flush_time = None;
    }

    /// Starts the delay of deferred frames, or ends it if it is over.
    pub fn update_deferred_output(&mut self, now: Instant) {
        if !self.deferred_output.is_empty()
            && *self.flush_time.get_or_insert(now + MAX_FRAME_DELAY) <= now
        {
            self.flush_deferred_output();
        }
    }

    /// Returns the time of the next call of [`Self::update_deferred_output`].
    pub fn get_flush_time(&self) -> Option<Instant> {
        // `input_time` is in the past.
        (!self.deferred_output.is_empty()).then(|| self.flush_time.unwrap_or(self.input_time))
    }

    /// Sends a frame whose answer a client waits for.
    pub fn send_request(&mut self, id: ConnectionId, frame: EdgeFrame, now: Instant) {
        self.send(id, frame);
        self.request_count += 1;
        if self.has_unconfirmed_data()
            && self.silence_start_time.is_none()
            && now >= self.last_ping.1 + BUSY_PING_INTERVAL
        {
            self.push_ping(now);
        }
        let ids = &mut self.unconfirmed_ids;
        if ids.len() <= MAX_UNCONFIRMED_ID_COUNT && !ids.contains(&id) {
            ids.push(id);
        }
        self.has_connections = true;
        if let Probe::ScheduledAt(time) = self.probe {
            self.probe = Probe::ScheduledAt(time.min(now + self.get_answer_delay()));
        }
    }

    fn has_unconfirmed_data(&self) -> bool {
        !self.unconfirmed_ids.is_empty()
    }

    /// Returns the time within which an origin usually answers a request.
    fn get_answer_delay(&self) -> Duration {
        let round_trip = self.candidate.origin.round_trip.get_estimate();
        UNANSWERED_PING_DELAY + round_trip.unwrap_or_default()
    }

    /// Sends a ping unless one is unanswered.
    pub fn probe_liveness(&mut self, now: Instant) {
        if let Probe::ScheduledAt(_) = self.probe {
            self.send_ping(now);
        }
    }

    /// Sends a ping unless the last one lacks its pong.
    pub fn sample_delay(&mut self, now: Instant) {
        if self.silence_start_time.is_none() {
            self.send_ping(now);
        }
    }

    /// Whether a trial can compare the link with others.
    pub fn is_comparable(&self) -> bool {
        self.is_accepting == Some(true) && !self.is_retired && self.liveness < Liveness::Silent
    }

    /// Whether the current silence is probably packet loss, because the origin has answered a much later
    /// ping on another connection of this process.
    pub fn awaits_retransmission(&self, config: &RelayConfig, now: Instant) -> bool {
        self.silence_start_time.is_some_and(|start_time| {
            let send_time = self.candidate.origin.round_trip.get_latest_send_time();
            now < start_time + MAX_LOSS_SILENCE
                && send_time > Some(start_time + config.failover_timeout)
        })
    }

    /// Any input proves liveness, because a pong may be queued behind other frames.
    pub fn handle_input(&mut self, now: Instant) {
        if let Some(start_time) = &mut self.silence_start_time {
            let (silence, origin) = (
                now - std::mem::replace(start_time, now),
                &mut self.candidate,
            );
            // An origin that has just started is busy with its new links.
            if let (false, Some(round_trip)) = (
                origin.needs_samples(),
                origin.origin.round_trip.get_estimate(),
            ) {
                origin.evidence.record_silence(silence, round_trip);
            }
        }
        (self.liveness, self.input_time) = (Liveness::Responsive, now);
        self.schedule_probe(now);
    }

    /// No client waits for a connection that the origin has closed. On a quiet link, this saves the
    /// origin a wake-up for a ping after each connection.
    pub fn handle_close(&mut self, id: ConnectionId, now: Instant) {
        if self.unconfirmed_ids.len() <= MAX_UNCONFIRMED_ID_COUNT {
            self.unconfirmed_ids.retain(|other| *other != id);
            self.schedule_probe(now);
        }
    }

    fn schedule_probe(&mut self, now: Instant) {
        self.probe = Probe::ScheduledAt(if self.has_unconfirmed_data() {
            now + ACTIVE_PING_DELAY.max(self.get_answer_delay())
        } else if self.has_connections {
            self.last_ping.1 + USED_PING_DELAY
        } else {
            self.last_ping.1 + IDLE_PING_DELAY
        });
    }

    /// Whether the scheduled ping would only show that an idle origin is still there, and may wait.
    pub fn is_ping_optional(&self, now: Instant) -> bool {
        let Candidate { load, evidence, .. } = &self.candidate;
        self.allows_long_idle
            && matches!(self.probe, Probe::ScheduledAt(_))
            && !(self.has_connections || self.has_unconfirmed_data())
            && now + IDLE_PING_DELAY <= self.last_ping.1 + LONG_IDLE_PING_DELAY
            && self.get_usable_latency().is_some()
            && evidence.verdict.is_none()
            && (load.share, load.disk_delay) == (OriginLoad::FULL_SHARE, Duration::ZERO)
            && (self.candidate.get_utilization()).is_some_and(|value| value < MAX_IDLE_UTILIZATION)
    }

    /// Replaces [`Self::handle_timeout`] if [`Self::is_ping_optional`].
    pub fn postpone_ping(&mut self, now: Instant) {
        self.probe = Probe::ScheduledAt(now + IDLE_PING_DELAY);
    }

    pub fn handle_status(&mut self, is_accepting: bool) {
        self.is_accepting = Some(is_accepting);
        self.has_accepted |= is_accepting;
    }

    /// Whether the origin has lacked a quorum since the link was opened, unlike one that drains.
    pub fn is_joining(&self) -> bool {
        !self.has_accepted
    }

    /// Whether the origin took connections until it fell silent, and clients may still wait for it.
    pub fn may_resume(&self) -> bool {
        self.is_accepting == Some(true) && self.get_health() == LinkHealth::Unresponsive
    }

    /// `least_latency` is that of the worker's nearest origin.
    pub fn handle_pong(&mut self, value: u64, least_latency: Option<Duration>, now: Instant) {
        self.has_successor |= value == SUCCESSOR_PONG;
        self.allows_long_idle |= value == LONG_IDLE_PONG;
        self.announces_response_ends |= value == RESPONSE_END_PONG;
        if matches!(value, FULL_PONG | NOT_FULL_PONG) {
            self.candidate.is_at_connection_limit = value == FULL_PONG;
        }
        let (expected_value, sent_at) = self.last_ping;
        if value == expected_value {
            self.silence_start_time = None;
            self.candidate.record_round_trip(now - sent_at, now);
            self.needs_padding = self.candidate.origin.round_trip.get_estimate()
                > Some(WIDE_AREA_ROUND_TRIP)
                && (self.candidate.get_latency().zip(least_latency))
                    .is_some_and(|(latency, least)| is_equally_near(latency, least));
            let is_padding =
                self.needs_padding && PADDING_PING_NUMBERS.contains(&((value + 1) as u32));
            if self.candidate.needs_samples() || is_padding {
                self.send_ping(now);
            }
        }
    }

    /// Returns the time of the next call of [`Self::handle_timeout`].
    pub fn get_deadline(&self, config: &RelayConfig) -> Instant {
        let start_time = match self.probe {
            Probe::ScheduledAt(time) => return time,
            Probe::PendingSince(time) => time,
        };
        // Each stage counts from the previous one, so that a pause of this process skips none.
        let silence_timeout = config.silence_timeout.min(config.link_timeout);
        let unavailable_timeout = UNAVAILABLE_TIMEOUT.clamp(silence_timeout, config.link_timeout);
        start_time
            + match self.liveness {
                Liveness::Responsive => {
                    config.failover_timeout
                        + 2 * self
                            .candidate
                            .origin
                            .round_trip
                            .get_estimate()
                            .unwrap_or_default()
                }
                Liveness::Unresponsive => silence_timeout.saturating_sub(config.failover_timeout),
                Liveness::Silent => unavailable_timeout - silence_timeout,
                // A retired link's origin has answered on another link, so the outage has ended.
                Liveness::Unavailable | Liveness::Expired => {
                    config.link_timeout - unavailable_timeout
                        + MAX_RETRANSMISSION_DELAY * u32::from(self.is_retired)
                }
            }
    }

    /// Sends a ping, or advances `liveness`.
    pub fn handle_timeout(&mut self, now: Instant) {
        if let Probe::ScheduledAt(_) = self.probe {
            let extra_delay = self.get_answer_delay().saturating_sub(ACTIVE_PING_DELAY)
                * u32::from(self.has_unconfirmed_data());
            self.send_ping(now);
            self.probe = Probe::PendingSince(now.checked_sub(extra_delay).unwrap_or(now));
            return;
        }
        self.probe = Probe::PendingSince(now);
        // The probe's answer is the evidence for `awaits_retransmission` if no other link to the origin is busy.
        // Without an answer, fills avoid the origin.
        if self.liveness == Liveness::Responsive && self.has_connections
            || self.liveness == Liveness::Silent
        {
            (self.candidate.origin.round_trip.probe_request).notify_waiters();
        }
        self.liveness = match self.liveness {
            Liveness::Responsive => Liveness::Unresponsive,
            Liveness::Unresponsive => Liveness::Silent,
            Liveness::Silent => Liveness::Unavailable,
            Liveness::Unavailable | Liveness::Expired => Liveness::Expired,
        };
    }

    fn send_ping(&mut self, now: Instant) {
        self.probe = Probe::PendingSince(now);
        self.unconfirmed_ids.clear();
        self.push_ping(now);
    }

    /// Sends a ping without starting the timeout for its answer.
    fn push_ping(&mut self, now: Instant) {
        let is_measured = (self.last_ping.0 + 1) as u32 >= PADDING_PING_NUMBERS.start;
        let flag = if self.needs_padding && is_measured {
            PADDING_PING_FLAG
        } else {
            0
        };
        self.last_ping = ((self.last_ping.0 + 1) & !PADDING_PING_FLAG | flag, now);
        self.silence_start_time.get_or_insert(now);
        self.send(LINK_ID, EdgeFrame::Ping(self.last_ping.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay of the next ping after requests of `request_ids` and a `Close` of `closed_ids`.
    fn measure_ping_delay(request_ids: &[ConnectionId], closed_ids: &[ConnectionId]) -> Duration {
        let now = Instant::now();
        let mut link = Link::new(now);
        for &id in request_ids {
            link.send_request(id, EdgeFrame::ClientData(b"GET"), now);
        }
        link.handle_input(now);
        (closed_ids.iter()).for_each(|id| link.handle_close(*id, now));
        link.get_deadline(&RelayConfig::default()) - now
    }

    #[test]
    fn ping_follows_a_request_unless_the_origin_has_closed_its_connection() {
        assert_eq!(measure_ping_delay(&[1, 1], &[1]), USED_PING_DELAY);
        assert_eq!(measure_ping_delay(&[1, 2, 1], &[2, 1]), USED_PING_DELAY);
        let ids = [1, 2, 3, 4, 5, 6];
        assert_eq!(measure_ping_delay(&ids, &ids[..5]), ACTIVE_PING_DELAY);
        for (request_ids, closed_id) in [(&[1][..], 2), (&[1, 2], 1), (&[1, 2], 2), (&[1, 2, 1], 1)]
        {
            assert_eq!(
                measure_ping_delay(request_ids, &[closed_id]),
                ACTIVE_PING_DELAY
            );
        }
    }

    #[test]
    fn ping_follows_an_unanswered_request_within_the_period_of_a_cpu_quota() {
        for (round_trip, expected_delay) in [(1, 41), (30, 70), (150, 190)] {
            let now = Instant::now();
            let mut link = Link::new(now);
            (link.candidate).record_round_trip(Duration::from_millis(round_trip), now);
            link.handle_input(now);
            link.send_request(1, EdgeFrame::ClientData(b"GET"), now);
            let delay = link.get_deadline(&RelayConfig::default()) - now;
            assert_eq!(delay, Duration::from_millis(expected_delay));
            link.handle_timeout(now + delay);
            let failover_delay = link.get_deadline(&RelayConfig::default()) - now;
            let expected_milliseconds = expected_delay.min(100) + 250 + 2 * round_trip;
            assert_eq!(failover_delay, Duration::from_millis(expected_milliseconds));
        }
    }

    #[test]
    fn silence_counts_as_loss_only_while_the_origin_answers_later_pings() {
        for (ping_milliseconds, silence_milliseconds, expected) in
            [(0, 1200, false), (600, 1200, true), (3000, 3500, false)]
        {
            let start_time = Instant::now();
            let link = Link::new(start_time);
            let mut other = Candidate::new(link.candidate.origin.clone());
            let [send_time, now] = [ping_milliseconds, silence_milliseconds]
                .map(|milliseconds| start_time + Duration::from_millis(milliseconds));
            other.record_round_trip(now - send_time, now);
            assert_eq!(
                link.awaits_retransmission(&RelayConfig::default(), now),
                expected
            );
        }
    }
}
