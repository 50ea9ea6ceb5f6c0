//! Timeouts of connections, and what happens to them when their link falls silent.
//!
//! A silent link may be in a short outage, so established downloads that cannot move keep it. Every
//! other client is better served by a close, after which it retries through a healthy origin.

use std::time::{Duration, Instant};

use splitkey_link::frame::EdgeFrame;

use super::Engine;
use crate::{
    metrics::{self, Outcome},
    relay::{
        ClientSocket, ContentSource,
        connection::Phase,
        link::{Link, LinkHealth, Liveness},
        selection::rank_origins,
    },
};

/// Period of timeout checks and of credits that are not urgent.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A revoked edge gets no more tags or content, so it ends connections after this long without progress.
const REVOKED_EDGE_TIMEOUT: Duration = Duration::from_secs(5);

impl<Socket: ClientSocket, Source: ContentSource> Engine<Socket, Source> {
    /// Whether the caller should open another link to the same origin. After an outage, this one
    /// stays silent until TCP's next retransmission, which can take as long again.
    pub fn needs_replacement(&self, link_index: usize) -> bool {
        let link = &self.links[link_index];
        link.liveness >= Liveness::Silent || link.has_successor
    }

    /// Whether the origin's first `Status` has arrived, before which a link takes no connections.
    pub fn has_link_status(&self, link_index: usize) -> bool {
        self.links[link_index].has_status()
    }

    /// Keeps a link that has been replaced until its connections have ended.
    pub fn retire_link(&mut self, link_index: usize) {
        self.links[link_index].retire();
        self.has_report_change = true;
    }

    /// Returns the time by which [`Self::handle_timeouts`] must be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        let links = self.links.iter().map(|(_, link)| link);
        let needs_sweep = !self.connections.is_empty()
            || !self.ended_downloads.is_empty()
            || links.clone().any(|link| link.is_disposable());
        (links.clone().map(|link| link.get_deadline(&self.config)))
            .chain(links.filter_map(|link| link.get_flush_time()))
            .chain(needs_sweep.then_some(self.sweep_time))
            .chain(self.download_deadline)
            .chain(self.opening.retry_time)
            .chain(self.outlier_detector.get_deadline())
            .chain(self.deferral.get_deadline())
            .min()
    }

    /// Returns the index of a link that has timed out or is no longer needed, which the caller removes.
    pub fn handle_timeouts(&mut self, now: Instant) -> Option<usize> {
        let is_periodic_sweep = now >= self.sweep_time;
        let mut needs_sweep = is_periodic_sweep;
        if is_periodic_sweep {
            self.sweep_time = now + SWEEP_INTERVAL;
        }
        self.send_timestamps(now);
        self.postpone_spare_pings(now);
        let mut has_new_suspect = false;
        for (_, link) in &mut self.links {
            link.update_deferred_output(now);
            if link.get_deadline(&self.config) <= now {
                link.handle_timeout(now);
                needs_sweep |= link.liveness > Liveness::Responsive;
                has_new_suspect |= link.liveness == Liveness::Unresponsive;
            }
        }
        self.has_report_change |= needs_sweep;
        // An idle link may have failed too, long before its next ping.
        if has_new_suspect {
            (self.links.iter_mut()).for_each(|(_, link)| link.probe_liveness(now));
        }
        self.open_waiting_connections(now);
        self.detect_outliers(now);
        if needs_sweep {
            self.sweep_connections(now);
        }
        if needs_sweep || self.download_deadline.is_some_and(|time| time <= now) {
            self.update_downloads(now);
        }
        if is_periodic_sweep {
            self.balance_downloads(now);
            self.drain_connections();
            self.reclaim_idle_connections(now);
            self.release_descriptors(now);
        }
        self.links.iter().find_map(|(link_index, link)| {
            let is_unused =
                link.is_disposable() && !link.has_connections && !link.has_deliverable_output();
            (is_unused || link.liveness == Liveness::Expired).then_some(link_index)
        })
    }

    /// The link that would take the next client keeps its pings, so that it has failed over by then.
    fn postpone_spare_pings(&mut self, now: Instant) {
        let is_due =
            |link: &Link| link.is_ping_optional(now) && link.get_deadline(&self.config) <= now;
        if !self.links.iter().any(|(_, link)| is_due(link)) {
            return;
        }
        let links = self.links.iter();
        let usable_links = links.filter(|(_, link)| link.get_usable_latency().is_some());
        let mut ranking =
            Vec::from_iter(usable_links.map(|(index, link)| (index, &link.candidate)));
        rank_origins(&mut ranking);
        let first_index = ranking.first().map(|(index, _)| *index);
        for (index, link) in &mut self.links {
            if Some(index) != first_index && is_due(link) {
                link.postpone_ping(now);
            }
        }
    }

    /// Applies timeouts, reports remaining credit and takes connections off unresponsive links.
    fn sweep_connections(&mut self, now: Instant) {
        let closing_liveness =
            if self.is_edge_accepting || self.get_health() == LinkHealth::Accepting {
                Liveness::Silent
            } else {
                Liveness::Unavailable
            };
        // A restore can lose the revocation, and origins then accept links again.
        let max_timeout = if self.is_edge_revoked && self.get_health() == LinkHealth::Unavailable {
            REVOKED_EDGE_TIMEOUT
        } else {
            Duration::MAX
        };
        for (_, link) in &mut self.links {
            link.has_connections = false;
        }
        for index in 0..self.connections.capacity() {
            let Some(connection) = self.connections.get_mut(index) else {
                continue;
            };
            connection.send_credit(&mut self.links, now);
            connection.poll_progress(now);
            connection.poll_shutdown(&self.config, now);
            if now - connection.progress_time
                >= connection.get_timeout(&self.config).min(max_timeout)
            {
                let outcome = match connection.phase {
                    Phase::Lingering => Outcome::Finished,
                    _ => Outcome::TimedOut,
                };
                self.close_connection(index, outcome);
                continue;
            }
            if let Some(route) = connection.get_pending_route() {
                self.links[route.link_index].has_connections = true;
            }
            let Some(route) = connection.route else {
                continue;
            };
            let link = &mut self.links[route.link_index];
            link.has_connections = true;
            // A link that is known to lose packets probably waits for a retransmission.
            let is_closing = match link.candidate.evidence.verdict {
                Some(_) => link.liveness >= Liveness::Unavailable,
                None => {
                    link.liveness >= closing_liveness
                        && !link.awaits_retransmission(&self.config, now)
                }
            };
            if let Phase::Opening { .. } = connection.phase {
                if link.get_health() <= LinkHealth::Unresponsive
                    && !self.open_route(index, LinkHealth::NotAccepting, None, now)
                    && is_closing
                {
                    self.close_connection(index, Outcome::Refused);
                }
            } else if link.liveness >= Liveness::Silent
                && !connection.expects_holder()
                && !connection.check_established_download(link)
                && is_closing
                && (connection.queue.is_empty() || connection.queue.discard_incomplete_response())
            {
                metrics::FAILOVER_CLOSES.inc();
                connection.leave_route(EdgeFrame::Close, &mut self.links);
                self.finish_connection(index, now);
            }
        }
    }
}
