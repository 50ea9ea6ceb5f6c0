//! Moves downloads between origins. The previous origin stays in use until the next has accepted.
//!
//! A connection that leaves its home with an open descriptor ends after that response, so it leaves only
//! a home that has failed.

use std::time::{Duration, Instant};

use rand::RngExt;
use splitkey_link::frame::{CloseReason, EdgeFrame, FrameError, OriginDemand, OriginFrame};

use super::Engine;
use crate::{
    metrics::{self, MoveCause, Outcome},
    relay::{
        ClientSocket, ContentSource,
        balancing::{Rebalancer, choose_holder},
        link::{Link, Liveness},
        selection::rank_origins,
    },
};

/// An origin has this long, plus twice its latency, to answer an attach or to refill an empty
/// queue. It doubles with each attempt that yields no record.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
/// The delay after all origins have failed, for each attempt so far.
const RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A download whose queue lasts for less than this moves without delay.
const MIN_QUEUE_DURATION: Duration = Duration::from_secs(3);
/// The others spread their moves over this time, so that origins can report the effect of the first.
const MOVE_JITTER: Duration = Duration::from_secs(4);
/// When origins have refused a descriptor for this long, it is lost.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);
/// Origins drop a descriptor by themselves after this time.
const RELEASE_TIMEOUT: Duration = Duration::from_mins(10);
/// The least time between two scans of all downloads for their timers.
const TIMER_GRANULARITY: Duration = Duration::from_millis(25);

impl<Socket: ClientSocket, Source: ContentSource> Engine<Socket, Source> {
    /// Starts the moves that are due. Call it after a link's health has changed.
    pub(super) fn update_downloads(&mut self, now: Instant) {
        self.download_deadline = None;
        for index in 0..self.connections.capacity() {
            self.update_download(index, now);
        }
    }

    /// Probes the links that have downloads, and moves some away from the busiest origins. Call it
    /// once a second.
    pub(super) fn balance_downloads(&mut self, now: Instant) {
        let get_candidate = |holder: (usize, _)| (holder, &self.links[holder.0].candidate);
        let mut holders = Vec::from_iter(self.iter_holders().map(get_candidate));
        rank_origins(&mut holders);
        let is_concentrated = (holders.iter()).all(|(_, origin)| origin.load.utilization.is_some());
        let holders = holders.into_iter().map(|(holder, _)| holder);
        let rebalancer = Rebalancer::new(holders.collect(), is_concentrated);
        for index in 0..self.connections.capacity() {
            let Some(connection) =
                (self.connections.get(index)).filter(|connection| connection.can_move_freely())
            else {
                continue;
            };
            let (Some(download), Some(route)) = (&connection.download, connection.route) else {
                continue;
            };
            self.links[route.link_index].probe_liveness(now);
            if !download.has_all_records()
                && download.pending_attach.is_none()
                && let Some(link_index) = rebalancer.choose_destination(
                    route.link_index,
                    connection.rate.get_bytes_per_second(now),
                    &mut self.random,
                )
            {
                self.send_attach(index, link_index, MoveCause::Imbalance, now);
            }
        }
    }

    /// Handles the answer to the pending attach of connection `index`.
    pub(super) fn handle_attach_reply(
        &mut self,
        index: usize,
        frame: OriginFrame,
        now: Instant,
    ) -> Result<(), FrameError> {
        let connection = &mut self.connections[index];
        match frame {
            OriginFrame::Attached => {
                connection.complete_attach(&mut self.links, now);
                metrics::FAILOVER_MOVES.inc();
            }
            // The current origin, or the edge with all records, finishes a download of taken-down
            // content, which no other origin may take.
            OriginFrame::Close(reason)
                if reason == CloseReason::Refused
                    || connection.route.is_some()
                    || connection.has_all_records() =>
            {
                connection.fail_attach();
                if let (Some(download), None) = (&mut connection.download, connection.route) {
                    download.first_refusal_time.get_or_insert(now);
                }
                self.update_download(index, now);
            }
            // Complete responses may be queued before this one.
            OriginFrame::Close(_)
                if (connection.download.as_ref()).is_some_and(|download| !download.is_final) =>
            {
                connection.fail_attach();
                self.finish_connection(index, now);
            }
            OriginFrame::Close(_) => self.close_connection(index, Outcome::OriginAborted),
            _ => return Err(FrameError::Malformed),
        }
        Ok(())
    }

    /// Advances the move of connection `index`, if it is a download that needs one.
    pub(super) fn update_download(&mut self, index: usize, now: Instant) {
        if let Some(time) = self.advance_move(index, now) {
            let time = time.max(now + TIMER_GRANULARITY);
            self.download_deadline = Some(self.download_deadline.unwrap_or(time).min(time));
        }
    }

    /// Returns when the download's next timer expires.
    fn advance_move(&mut self, index: usize, now: Instant) -> Option<Instant> {
        let connection = self.connections.get_mut(index)?;
        let is_final = connection.download.as_ref()?.is_final;
        // Without close_notify, only the end of the output keeps the client from sending a request.
        if connection.has_all_records()
            && connection.queue.is_empty()
            && !(is_final
                && (connection.route)
                    .is_some_and(|route| self.links[route.link_index].is_accepting()))
        {
            connection.leave_route(EdgeFrame::Close, &mut self.links);
            self.finish_connection(index, now);
            return None;
        }
        if let Some(attach) = connection.download.as_ref()?.pending_attach {
            if let Some(link) = self.links.get_mut(attach.route.link_index) {
                if link.liveness == Liveness::Responsive && now < attach.deadline {
                    return Some(attach.deadline);
                }
                link.send(attach.route.id, EdgeFrame::Detach);
            }
            connection.fail_attach();
            connection.download.as_mut()?.first_refusal_time = None;
        }
        let spare_time = (connection.get_queue_duration(now)).saturating_sub(MIN_QUEUE_DURATION);
        let link = (connection.route).map(|route| &self.links[route.link_index]);
        let is_evacuated = link.is_some_and(|link| self.is_evacuated(link));
        let connection = &mut self.connections[index];
        let can_move_freely = connection.can_move_freely();
        let download = connection.download.as_mut()?;
        let cause = match link.map(|link| (link, link.liveness)) {
            // The descriptor pins the blob at every holder until this edge releases it.
            _ if !is_final && download.has_all_records() => return None,
            Some((_, liveness))
                if !can_move_freely && (liveness < Liveness::Silent || !spare_time.is_zero()) =>
            {
                download.reset_retry_state();
                return None;
            }
            // One lost packet can cause this state.
            Some((_, Liveness::Unresponsive)) if !spare_time.is_zero() => return None,
            Some((_, Liveness::Responsive)) if is_evacuated && !download.has_all_records() => {
                MoveCause::Slow
            }
            Some((link, Liveness::Responsive)) if link.is_accepting() => {
                let timeout = compute_timeout(link.candidate.get_latency(), download.attempt_count);
                let deadline = connection.progress_time + timeout;
                if !connection.queue.is_empty() || download.has_all_records() {
                    download.reset_retry_state();
                    return None;
                } else if now < deadline {
                    return Some(deadline);
                }
                MoveCause::Late
            }
            Some((_, Liveness::Responsive)) => MoveCause::NotAccepting,
            _ => MoveCause::Unreachable,
        };
        let attach_time = *download.attach_time.get_or_insert_with(|| {
            now + MOVE_JITTER
                .min(spare_time / 4)
                .mul_f64(self.random.random())
        });
        if now < attach_time && !spare_time.is_zero() || now < download.backoff_end_time {
            return Some(attach_time.max(download.backoff_end_time));
        }
        self.try_next_holder(index, cause, now)
    }

    /// Sends an attach to an origin that has not failed in this round, or else ends the round.
    fn try_next_holder(&mut self, index: usize, cause: MoveCause, now: Instant) -> Option<Instant> {
        let mut holders = Vec::from_iter(self.iter_holders());
        let connection = &mut self.connections[index];
        let download = connection.download.as_mut()?;
        download.first_refusal_time.take_if(|_| holders.is_empty());
        let max_utilization = match cause {
            MoveCause::Unreachable => f64::INFINITY,
            MoveCause::NotAccepting | MoveCause::Imbalance => 1.0,
            // Each move would put the download at the end of another overloaded origin's queue.
            MoveCause::Late | MoveCause::Slow => OriginDemand::SPILL_LIMIT,
        };
        holders.retain(|(link_index, demand)| {
            (connection.route).is_none_or(|route| route.link_index != *link_index)
                && !download.failed_links.contains(link_index)
                && demand.get_utilization() < max_utilization
        });
        if let Some(link_index) = choose_holder(&holders, &mut self.random) {
            return self.send_attach(index, link_index, cause, now);
        }
        if std::mem::take(&mut download.failed_links).is_empty() {
            return None;
        }
        if connection
            .route
            .is_none_or(|route| self.links[route.link_index].liveness >= Liveness::Silent)
            && download.fall_back()
        {
            return self.advance_move(index, now);
        }
        download.has_failed_round = true;
        let is_lost =
            (download.first_refusal_time).is_some_and(|time| now >= time + REFUSAL_TIMEOUT);
        if is_lost
            && (connection.queue.is_empty()
                || download.has_all_records()
                || connection.queue.discard_incomplete_response())
        {
            self.finish_connection(index, now);
            return None;
        }
        download.backoff_end_time = now + MAX_RETRY_DELAY.min(RETRY_DELAY * download.attempt_count);
        Some(download.backoff_end_time)
    }

    /// Returns the deadline for the answer.
    fn send_attach(
        &mut self,
        index: usize,
        link_index: usize,
        cause: MoveCause,
        now: Instant,
    ) -> Option<Instant> {
        let route = self.create_route(index, link_index);
        let (connection, link) = (&mut self.connections[index], &mut self.links[link_index]);
        let attempt_count = connection.download.as_ref()?.attempt_count;
        let deadline = now + compute_timeout(link.candidate.get_latency(), attempt_count);
        let attach =
            connection.start_attach(route, cause != MoveCause::Unreachable, deadline, now)?;
        link.send_request(route.id, EdgeFrame::Attach(attach), now);
        cause.get_counter().inc();
        Some(deadline)
    }

    /// Has the origins drop the descriptors of ended downloads, with their MAC keys and pins, once a
    /// link accepts. Only a `Close` of a connection with that descriptor does so. Every origin is
    /// told, because any one may lack the descriptor or be about to fail.
    pub(super) fn release_descriptors(&mut self, now: Instant) {
        (self.ended_downloads).retain(|(_, end_time)| now < *end_time + RELEASE_TIMEOUT);
        let holders = Vec::from_iter(self.iter_holders());
        if holders.is_empty() {
            return;
        }
        for (attach, _) in std::mem::take(&mut self.ended_downloads) {
            for &(link_index, _) in &holders {
                let id = self.create_route(0, link_index).id;
                for frame in [EdgeFrame::Attach(attach), EdgeFrame::Close] {
                    self.links[link_index].send(id, frame);
                }
            }
        }
    }

    /// Returns the index and demand of each link that can take a download.
    fn iter_holders(&self) -> impl Iterator<Item = (usize, OriginDemand)> {
        let links = (self.links.iter()).filter(|(_, link)| link.is_accepting());
        let get_fitness = |link: &Link| (link.candidate.has_content(), !self.is_evacuated(link));
        let best_fitness = links.clone().map(|(_, link)| get_fitness(link)).max();
        links
            .filter(move |(_, link)| Some(get_fitness(link)) == best_fitness)
            .filter_map(|(link_index, link)| Some((link_index, link.candidate.demand?)))
    }
}

fn compute_timeout(latency: Option<Duration>, attempt_count: u32) -> Duration {
    (RESPONSE_TIMEOUT + 2 * latency.unwrap_or_default()) * (1 << attempt_count.min(6))
}
