//! Decides on which link a new connection opens.

use std::time::{Duration, Instant};

use splitkey_link::frame::{ClientPrefix, EdgeFrame, HostExpiry};

use super::Engine;
use crate::{
    metrics::Outcome,
    relay::{
        ClientSocket, ContentSource,
        connection::Phase,
        link::{Link, LinkHealth},
        selection::choose_origin,
        window::SurgeDetector,
    },
};

/// When only origins with an expired certificate accept a client, it waits for one with a valid
/// certificate until this long after that one has left. This outlasts a restart in place. Later
/// clients do not wait, because some do not verify.
const VALID_ORIGIN_TIMEOUT: Duration = Duration::from_secs(8);
/// The same after the worker's start, when it has not heard from every origin.
const FIRST_LINKS_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an unanswered client waits for a new link after its own was closed. An idle link learns of
/// its origin's reboot only from that client's handshake.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Opening {
    surge_detector: SurgeDetector,
    affinity_seed: u64,
    /// The certificates of origins that may return, each with the end of the wait for it.
    departures: Vec<(HostExpiry, Instant)>,
    /// When [`Engine::open_waiting_connections`] is due.
    pub retry_time: Option<Instant>,
    /// Until then, waiting connections are kept even if no link takes them.
    reconnection_deadline: Instant,
}

impl Opening {
    pub fn new(affinity_seed: u64, now: Instant) -> Self {
        Self {
            affinity_seed,
            surge_detector: SurgeDetector::new(now),
            departures: vec![(HostExpiry::default(), now + FIRST_LINKS_TIMEOUT)],
            retry_time: None,
            reconnection_deadline: now,
        }
    }

    /// Call it before `link` may stop accepting connections.
    pub fn record_departure(&mut self, link: &Link, now: Instant) {
        if link.is_accepting() {
            (self.departures).retain(|(expiry, time)| now < *time && *expiry != link.host_expiry);
            (self.departures).push((link.host_expiry.clone(), now + VALID_ORIGIN_TIMEOUT));
        }
    }

    /// Call it for an unanswered connection that has lost its link, and that no other link takes.
    pub fn wait_for_reconnection(&mut self, now: Instant) {
        self.reconnection_deadline = now + RECONNECTION_TIMEOUT;
        self.retry_time.get_or_insert(now + RETRY_INTERVAL);
    }

    fn expects_valid_origin(&self, server_name: &str, now: Instant) -> bool {
        (self.departures.iter())
            .any(|(expiry, time)| now < *time && !expiry.is_expired(server_name))
    }
}

impl<Socket: ClientSocket, Source: ContentSource> Engine<Socket, Source> {
    /// Opens the connection on one of the healthiest links, or makes it wait for an origin with a valid
    /// certificate. Returns false if no link has `min_health`.
    pub(super) fn open_route(
        &mut self,
        index: usize,
        min_health: LinkHealth,
        excluded_link: Option<usize>,
        now: Instant,
    ) -> bool {
        // A joining origin can serve only once the silent ones answer, and until then it refuses.
        let may_resume = self.links.iter().any(|(_, link)| link.may_resume());
        let is_excluded = |link_index, link: &Link| {
            Some(link_index) == excluded_link || may_resume && link.is_joining()
        };
        let healths = (self.links.iter())
            .filter(|&(link_index, link)| !is_excluded(link_index, link))
            .map(|(_, link)| link.get_health());
        let prefix = ClientPrefix::new(self.connections[index].address.ip());
        let health = healths.fold(min_health, LinkHealth::max);
        let is_usable = |link_index, link: &Link| {
            !is_excluded(link_index, link)
                && link.get_health() == health
                && link.backoff.allows_connection(prefix, now)
        };
        let needs_server_name =
            (self.links.iter()).any(|(_, link)| link.host_expiry.has_expired_host());
        let server_name = needs_server_name.then(|| self.connections[index].parse_server_name());
        let server_name = server_name.flatten().unwrap_or_default();
        let is_expired = |link: &Link| link.host_expiry.is_expired(&server_name);
        let are_all_expired = (self.links.iter())
            .all(|(link_index, link)| !is_usable(link_index, link) || is_expired(link));
        let candidates = (self.links.iter_mut())
            .filter(|(link_index, link)| {
                is_usable(*link_index, link) && (are_all_expired || !is_expired(link))
            })
            .map(|(link_index, link)| (link_index, &mut link.candidate));
        let candidates = Vec::from_iter(candidates);
        if are_all_expired
            && !candidates.is_empty()
            && self.opening.expects_valid_origin(&server_name, now)
        {
            self.connections[index].leave_route(EdgeFrame::Close, &mut self.links);
            self.opening.retry_time.get_or_insert(now + RETRY_INTERVAL);
            return true;
        }
        let is_surge = (self.opening.surge_detector).detect_surge(self.connections.len(), now);
        let affinity_seed = self.has_affinity.then_some(self.opening.affinity_seed);
        let Some(link_index) = choose_origin(candidates, is_surge, affinity_seed) else {
            return false;
        };
        let route = self.create_route(index, link_index);
        self.connections[index].try_open_route(route, &mut self.links, now)
    }

    pub(super) fn open_waiting_connections(&mut self, now: Instant) {
        if self
            .opening
            .retry_time
            .take_if(|time| *time <= now)
            .is_none()
        {
            return;
        }
        let connections = self.connections.iter().filter(|(_, connection)| {
            matches!(connection.phase, Phase::Opening { .. }) && connection.route.is_none()
        });
        for index in Vec::from_iter(connections.map(|(index, _)| index)) {
            if self.open_route(index, LinkHealth::Unresponsive, None, now) {
                continue;
            }
            if now < self.opening.reconnection_deadline {
                self.opening.retry_time.get_or_insert(now + RETRY_INTERVAL);
            } else {
                self.close_connection(index, Outcome::Refused);
            }
        }
    }
}
