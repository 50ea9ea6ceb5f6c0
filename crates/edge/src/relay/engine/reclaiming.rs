//! Drains idle connections as the edge approaches `relay.max_connections`, so that they make room for new ones.
//!
//! The edge cannot read requests, so it closes nothing itself. The origin ends each connection as in a
//! shutdown, in the way that its client tolerates.

use std::time::{Duration, Instant};

use splitkey_link::frame::EdgeFrame;

use super::Engine;
use crate::relay::{ClientSocket, ContentSource, connection::Phase};

/// The used fractions of the limit between which the idle timeout falls to its minimum. Steering avoids
/// an edge from 90%.
const START_FRACTION: f64 = 0.8;
const END_FRACTION: f64 = 0.875;
/// The default of `http.idle_timeout`.
const MAX_IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// A client that sends requests in turn keeps its connection.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

impl<Socket: ClientSocket, Source: ContentSource> Engine<Socket, Source> {
    /// Call it once a second.
    pub(super) fn reclaim_idle_connections(&mut self, now: Instant) {
        if self.used_connection_fraction <= START_FRACTION {
            return;
        }
        let factor =
            (END_FRACTION - self.used_connection_fraction) / (END_FRACTION - START_FRACTION);
        let idle_timeout = MIN_IDLE_TIMEOUT.max(MAX_IDLE_TIMEOUT.mul_f64(factor.max(0.0)));
        for (_, connection) in &self.connections {
            if let (Phase::Relaying, Some(route)) = (&connection.phase, connection.route)
                && connection.queue.is_empty()
                && connection.download.is_none()
                && now - connection.progress_time >= idle_timeout
                && connection.socket.get_unacknowledged_length() == 0
            {
                self.links[route.link_index].send(route.id, EdgeFrame::DrainConnection);
            }
        }
    }
}
