//! Sans-I/O state of one link to an origin: pending frames and liveness.
//!
//! Liveness is probed on demand, so that an idle fleet costs the origins one ping per link every
//! [`IDLE_PING_DELAY`].

use std::time::{Duration, Instant};

use splitkey_link::frame::{ConnectionId, EdgeFrame, LINK_ID};

use super::RelayConfig;

/// Silence after client data that triggers a ping.
const ACTIVE_PING_DELAY: Duration = Duration::from_millis(100);
const IDLE_PING_DELAY: Duration = Duration::from_secs(5);

/// Suitability for new connections, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkHealth {
    /// No `Status` frame has arrived.
    Unavailable,
    Unresponsive,
    /// The origin is draining or has no quorum, and answers requests with 503.
    NotAccepting,
    Accepting,
}

pub(super) struct Link {
    /// Encoded frames that the caller has not taken.
    pub output: Vec<u8>,
    /// The origin has refused a connection, and is offered no other before this time.
    pub backoff_end_time: Instant,
    is_accepting: Option<bool>,
    is_unresponsive: bool,
    /// Whether client data was sent after the latest ping.
    has_unconfirmed_data: bool,
    probe: Probe,
    /// Value and send time of the latest ping.
    last_ping: (u64, Instant),
    min_round_trip: Option<Duration>,
}

enum Probe {
    ScheduledAt(Instant),
    SentAt(Instant),
}

impl Link {
    pub fn new(now: Instant) -> Self {
        let mut link = Self {
            output: Vec::new(),
            backoff_end_time: now,
            is_accepting: None,
            is_unresponsive: false,
            has_unconfirmed_data: false,
            probe: Probe::ScheduledAt(now),
            last_ping: (0, now),
            min_round_trip: None,
        };
        link.send_ping(now);
        link
    }

    pub fn get_health(&self) -> LinkHealth {
        match self.is_accepting {
            None => LinkHealth::Unavailable,
            Some(_) if self.is_unresponsive => LinkHealth::Unresponsive,
            Some(false) => LinkHealth::NotAccepting,
            Some(true) => LinkHealth::Accepting,
        }
    }

    #[inline]
    pub fn send(&mut self, id: ConnectionId, frame: EdgeFrame) {
        frame.encode(id, &mut self.output);
    }

    pub fn send_client_data(&mut self, id: ConnectionId, data: &[u8], now: Instant) {
        self.send(id, EdgeFrame::ClientData(data));
        self.has_unconfirmed_data = true;
        if let Probe::ScheduledAt(time) = &mut self.probe {
            *time = (*time).min(now + ACTIVE_PING_DELAY);
        }
    }

    /// Any input proves liveness, because a pong may be queued behind other frames.
    pub fn handle_input(&mut self, now: Instant) {
        self.is_unresponsive = false;
        self.probe = Probe::ScheduledAt(if self.has_unconfirmed_data {
            now + ACTIVE_PING_DELAY
        } else {
            self.last_ping.1 + IDLE_PING_DELAY
        });
    }

    pub fn handle_status(&mut self, is_accepting: bool) {
        self.is_accepting = Some(is_accepting);
    }

    pub fn handle_pong(&mut self, value: u64, now: Instant) {
        let (expected_value, sent_at) = self.last_ping;
        if value == expected_value {
            let sample = now - sent_at;
            self.min_round_trip = Some(self.min_round_trip.map_or(sample, |min| min.min(sample)));
        }
    }

    /// Returns the time of the next call of [`Self::handle_timeout`].
    pub fn get_deadline(&self, config: &RelayConfig) -> Instant {
        match self.probe {
            Probe::ScheduledAt(time) => time,
            Probe::SentAt(time) if self.is_unresponsive => time + config.link_timeout,
            Probe::SentAt(time) => {
                time + config.failover_timeout + 2 * self.min_round_trip.unwrap_or_default()
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) -> LinkTimeout {
        match self.probe {
            Probe::ScheduledAt(_) => {
                self.send_ping(now);
                LinkTimeout::PingSent
            }
            Probe::SentAt(_) if self.is_unresponsive => LinkTimeout::Expired,
            Probe::SentAt(_) => {
                self.is_unresponsive = true;
                LinkTimeout::Unresponsive
            }
        }
    }

    fn send_ping(&mut self, now: Instant) {
        self.last_ping = (self.last_ping.0 + 1, now);
        self.probe = Probe::SentAt(now);
        self.has_unconfirmed_data = false;
        self.send(LINK_ID, EdgeFrame::Ping(self.last_ping.0));
    }
}

pub(super) enum LinkTimeout {
    PingSent,
    Unresponsive,
    Expired,
}
