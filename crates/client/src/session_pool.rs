//! The idle sessions of one site, and the addresses that its name has had recently.

use std::{
    collections::HashMap,
    net::SocketAddr,
    time::{Duration, Instant},
};

use crate::session::Session;

/// The name of a site that gets requests is resolved this often.
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(10);
/// One answer may name only some of the edges, so an address is retired by the second that lacks it.
const ADDRESS_RETENTION: Duration = Duration::from_secs(15);

/// It never has more sessions than were in use at once, and servers close the idle ones.
#[derive(Default)]
pub(crate) struct SessionPool {
    sessions: Vec<Session>,
    /// When an answer last had each address.
    answer_times: HashMap<SocketAddr, Instant>,
    resolution_time: Option<Instant>,
}

impl SessionPool {
    /// Returns the most recently used session.
    pub fn take_session(&mut self) -> Option<Session> {
        std::iter::from_fn(|| self.sessions.pop()).find(|session| !session.is_closed())
    }

    pub fn add_session(&mut self, session: Session) {
        if self.answer_times.contains_key(&session.address) {
            self.sessions.push(session);
        }
    }

    pub fn remove_sessions(&mut self, address: SocketAddr) {
        self.sessions.retain(|session| session.address != address);
    }

    /// Returns whether the caller is to resolve the name.
    pub fn claim_resolution(&mut self, now: Instant) -> bool {
        let is_due = (self.resolution_time).is_some_and(|time| now - time >= RESOLUTION_INTERVAL);
        if is_due {
            self.resolution_time = Some(now);
        }
        is_due
    }

    /// Closes the sessions of the addresses that the name no longer has, such as a drained edge's.
    pub fn record_answer(&mut self, addresses: &[SocketAddr], now: Instant) {
        self.resolution_time = Some(now);
        (self.answer_times).retain(|_, time| now - *time < ADDRESS_RETENTION);
        (self.answer_times).extend(addresses.iter().map(|address| (*address, now)));
        self.sessions.retain(|session| {
            !session.is_closed() && self.answer_times.contains_key(&session.address)
        });
    }
}
