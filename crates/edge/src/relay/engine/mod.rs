//! One worker's state machine. It owns no clock, link socket or thread: the caller passes in the
//! time, readiness events and link bytes.

mod deferral;
mod evacuation;
mod opening;
mod output;
mod reclaiming;
mod takeover;
mod timeouts;

use std::{
    net::SocketAddr,
    task::Waker,
    time::{Duration, Instant},
};

use rand::{SeedableRng, rngs::SmallRng};
use slab::Slab;
use splitkey_link::frame::{
    Attach, ClientPrefix, CloseReason, ConnectionId, EdgeFrame, FrameError, HostExpiry,
    INPUT_WINDOW, LINK_ID, MAX_LITERAL_LENGTH, OriginFrame,
};
use splitkey_record::ContentType;

#[cfg(test)]
pub(super) use self::deferral::TIMESTAMP_INTERVAL;
use super::{
    ClientSocket, ContentSource, RelayConfig,
    assignment::OriginReport,
    connection::{Connection, InputEvent, Phase, Route},
    limits::WriteBacklog,
    link::{Link, LinkHealth, Liveness},
    outliers::OutlierDetector,
    queue::is_success_head,
    selection::OriginProfile,
};
use crate::metrics::Outcome;

/// The low bits of a connection ID are the connection's index, and the others count routes.
pub(super) const INDEX_BITS: u32 = 22;
/// After two origins have refused one connection, refusals are final for this long.
const RETRY_SUPPRESSION_DURATION: Duration = Duration::from_millis(100);

pub struct Engine<Socket, Source: ContentSource> {
    config: RelayConfig,
    source: Source,
    connections: Slab<Connection<Socket, Source>>,
    links: Slab<Link>,
    output: output::Output,
    deferral: deferral::Deferral,
    write_backlog: WriteBacklog,
    input_buffer: Box<[u8]>,
    literal_buffer: Option<Box<[u8; MAX_LITERAL_LENGTH]>>,
    route_count: u64,
    random: SmallRng,
    opening: opening::Opening,
    outlier_detector: OutlierDetector,
    has_report_change: bool,
    /// When [`Self::update_downloads`] is due.
    download_deadline: Option<Instant>,
    /// The descriptors for [`Self::release_descriptors`], each with the end of its download.
    ended_downloads: Vec<(Attach, Instant)>,
    sweep_time: Instant,
    retry_resume_time: Instant,
    is_draining: bool,
    /// Whether any worker of this edge has an accepting link. The caller keeps it up to date.
    pub is_edge_accepting: bool,
    /// Whether an origin has reported this edge's name as revoked. The caller sets it.
    pub is_edge_revoked: bool,
    /// The fleet is so large that this worker may send all of its connections to one origin.
    pub has_affinity: bool,
    /// The used part of `relay.max_connections`. The caller keeps it up to date.
    pub used_connection_fraction: f64,
}

impl<Socket: ClientSocket, Source: ContentSource> Engine<Socket, Source> {
    pub fn new(config: RelayConfig, source: Source, seed: u64, now: Instant) -> Self {
        Self {
            config,
            source,
            connections: Slab::new(),
            links: Slab::new(),
            output: output::Output::default(),
            deferral: deferral::Deferral::new(now),
            write_backlog: WriteBacklog::default(),
            input_buffer: vec![0; INPUT_WINDOW as usize].into(),
            literal_buffer: None,
            route_count: 0,
            random: SmallRng::seed_from_u64(seed),
            opening: opening::Opening::new(seed, now),
            outlier_detector: OutlierDetector::new(now),
            has_report_change: false,
            download_deadline: None,
            ended_downloads: Vec::new(),
            sweep_time: now,
            retry_resume_time: now,
            is_draining: false,
            is_edge_accepting: false,
            is_edge_revoked: false,
            has_affinity: false,
            used_connection_fraction: 0.0,
        }
    }

    /// Returns the index that the next call of [`Self::add_client`] assigns.
    pub fn get_next_client_index(&self) -> usize {
        self.connections.vacant_key()
    }

    /// `waker` must cause a call of [`Self::handle_writable`].
    pub fn add_client(&mut self, socket: Socket, address: SocketAddr, waker: Waker, now: Instant) {
        self.connections
            .insert(Connection::new(socket, address, waker, now));
    }

    /// Handles an edge-triggered event. Spurious events are harmless.
    pub fn handle_readable(&mut self, index: usize, is_hung_up: bool, now: Instant) {
        if let Some(connection) = self.connections.get_mut(index) {
            connection.is_readable = true;
            connection.is_hung_up |= is_hung_up;
            self.read_client(index, now);
        }
    }

    /// Handles an edge-triggered event. Spurious events are harmless.
    pub fn handle_writable(&mut self, index: usize) {
        if let Some(connection) = self.connections.get_mut(index)
            && connection.is_blocked
        {
            connection.is_blocked = false;
            self.output.schedule(index, connection);
        }
    }

    /// Returns the link's index.
    pub fn add_link(&mut self, now: Instant) -> usize {
        let mut link = Link::new(now);
        if self.is_draining {
            link.send(LINK_ID, EdgeFrame::Drain);
        }
        self.links.insert(link)
    }

    /// Moves the link's unanswered connections and its downloads to other links. The rest finish their queues.
    pub fn remove_link(&mut self, link_index: usize, now: Instant) {
        let link = self.links.remove(link_index);
        self.opening.record_departure(&link, now);
        for index in self.find_connections(link_index) {
            self.connections[index].route = None;
            if self.connections[index].download.is_some() {
                continue;
            }
            if !matches!(self.connections[index].phase, Phase::Opening { .. }) {
                self.finish_connection(index, now);
            } else if !self.open_route(index, LinkHealth::Unresponsive, None, now) {
                // An origin that was silent or stopping is not expected to accept a new link.
                match link.is_accepting() {
                    true => self.opening.wait_for_reconnection(now),
                    false => self.close_connection(index, Outcome::Refused),
                }
            }
        }
        self.update_downloads(now);
    }

    /// Returns the frames to send on a link. The caller removes what it takes.
    pub fn get_link_output(&mut self, link_index: usize) -> &mut Vec<u8> {
        &mut self.links[link_index].output
    }

    /// Handles the complete frames in `input` and advances it past them. Call it only when new bytes
    /// have arrived. After an error the caller removes the link.
    pub fn handle_link_input(
        &mut self,
        link_index: usize,
        input: &mut &[u8],
        now: Instant,
    ) -> Result<(), FrameError> {
        self.has_report_change |= self.links[link_index].liveness > Liveness::Responsive;
        self.links[link_index].handle_input(now);
        let mut output = (self.literal_buffer.take()).unwrap_or_else(|| Box::new([0; _]));
        while let Some((id, mut frame)) = OriginFrame::decode(input)? {
            if let OriginFrame::PackedLiteral { tag, packed } = frame {
                let decoder = &mut self.links[link_index].literal_decoder;
                frame = OriginFrame::Literal {
                    content_type: ContentType::ApplicationData as u8,
                    tag,
                    plaintext: decoder.decode_literal(packed, &mut output)?,
                };
            }
            if let OriginFrame::Close(_) = frame {
                self.links[link_index].handle_close(id, now);
            }
            self.handle_frame(link_index, id, frame, now)?;
        }
        self.literal_buffer = Some(output);
        let link = &self.links[link_index];
        // An idle fleet must not answer one pause of an origin with trials.
        if link.is_comparable()
            && (link.has_connections || link.candidate.evidence.verdict.is_some())
        {
            (self.outlier_detector).examine_link(&link.candidate.evidence, now);
        }
        Ok(())
    }

    /// Tells a link what the process knows about its origin.
    pub(super) fn set_origin(&mut self, link_index: usize, origin: OriginProfile) {
        // A slow origin's link may fall silent, and be replaced for that.
        let candidates = self.links.iter().map(|(_, link)| &link.candidate);
        let verdict = (candidates.filter(|candidate| candidate.origin.name == origin.name))
            .find_map(|candidate| candidate.evidence.verdict);
        let candidate = &mut self.links[link_index].candidate;
        (candidate.origin, candidate.evidence.verdict) = (origin, verdict);
    }

    /// Returns the health of the best link.
    pub fn get_health(&self) -> LinkHealth {
        let healths = self.links.iter().map(|(_, link)| link.get_health());
        healths.max().unwrap_or(LinkHealth::Unavailable)
    }

    /// Whether an origin that accepts connections is below its limit for this edge.
    pub(super) fn has_origin_capacity(&self) -> bool {
        (self.links.iter())
            .any(|(_, link)| link.is_accepting() && !link.candidate.is_at_connection_limit)
    }

    /// Returns what is known of a link's origin, if it is measured and can serve clients.
    pub(super) fn get_link_report(&self, link_index: usize) -> Option<OriginReport> {
        let link = &self.links[link_index];
        link.get_usable_latency().map(|_| OriginReport {
            candidate: link.candidate.clone(),
            host_expiry: link.host_expiry.clone(),
        })
    }

    /// Returns whether any [`Self::get_link_report`] may have changed since the last call.
    pub(super) fn take_report_change(&mut self) -> bool {
        std::mem::take(&mut self.has_report_change)
    }

    /// Whether this worker lacks the CPU time for another connection.
    pub fn is_overloaded(&self) -> bool {
        self.write_backlog.is_overloaded
    }

    /// Asks the origins to close each connection after its current response.
    pub fn start_drain(&mut self) {
        self.is_draining = true;
        for (_, link) in &mut self.links {
            link.send(LINK_ID, EdgeFrame::Drain);
        }
    }

    pub(super) fn close_blocked_clients(&mut self, list: &splitkey_network::BlockList) {
        let connections = (self.connections.iter())
            .filter(|(_, connection)| list.contains(connection.address.ip()));
        for index in Vec::from_iter(connections.map(|(index, _)| index)) {
            self.close_connection(index, Outcome::Blocked);
        }
    }

    fn handle_frame(
        &mut self,
        link_index: usize,
        id: ConnectionId,
        frame: OriginFrame,
        now: Instant,
    ) -> Result<(), FrameError> {
        let index = (id % (1 << INDEX_BITS)) as usize;
        let connection = self.connections.get_mut(index);
        let route = Some(Route { link_index, id });
        if (connection.as_ref()).is_some_and(|connection| connection.get_pending_route() == route) {
            return self.handle_attach_reply(index, frame, now);
        }
        let Some(connection) = connection.filter(|connection| connection.route == route) else {
            self.has_report_change |= id == LINK_ID;
            match frame {
                OriginFrame::Status { accepting } => {
                    self.opening.record_departure(&self.links[link_index], now);
                    self.links[link_index].handle_status(accepting);
                    self.download_deadline = Some(now);
                }
                OriginFrame::Pong(value) => {
                    let least_latency = (self.links.iter())
                        .filter_map(|(_, link)| link.get_usable_latency())
                        .min();
                    self.links[link_index].handle_pong(value, least_latency, now);
                }
                OriginFrame::Load(load) => {
                    let origin = &mut self.links[link_index].candidate;
                    (origin.load, origin.evidence.disk_delay) = (load, load.disk_delay);
                }
                OriginFrame::Demand(demand) => {
                    let previous = self.links[link_index].candidate.demand.replace(demand);
                    if previous.is_none() {
                        self.download_deadline = Some(now);
                    }
                }
                OriginFrame::ReadTime(time) => {
                    self.links[link_index].read_schedule.record_sample(time)
                }
                OriginFrame::HostExpiry(payload) => {
                    self.links[link_index].host_expiry = HostExpiry::decode_payload(payload)?
                }
                OriginFrame::Blob(content) => self.source.insert_pushed_blob(content),
                OriginFrame::Holder { hash, edge } => self.source.record_holder(hash, edge),
                OriginFrame::FillHint(blob) => self.source.start_fill(blob),
                // The frame crossed this edge's `Close`.
                _ => {}
            }
            return Ok(());
        };
        let queue = &mut connection.queue;
        if queue.is_empty() {
            connection.progress_time = now;
        }
        let frame = match &mut connection.download {
            Some(download) => download.remove_duplicates(frame)?,
            None => Some(frame),
        };
        let Some(frame) = frame else {
            // The client may have drained these records already.
            connection.send_credit(&mut self.links, now);
            return Ok(());
        };
        match frame {
            OriginFrame::Raw(bytes) => queue.push_raw(bytes),
            OriginFrame::KeyGrant { key, tag_length } => queue.install_key(key, tag_length)?,
            OriginFrame::Literal {
                content_type,
                tag,
                plaintext,
            } => {
                queue.push_literal(content_type, tag, plaintext)?;
                connection.needs_shutdown_delay &= content_type != ContentType::Alert as u8;
                if is_success_head(plaintext) {
                    connection.restart_response_age(now);
                }
            }
            OriginFrame::DelayShutdown => connection.needs_shutdown_delay = true,
            OriginFrame::ResponseEnd(length) => connection.response_end = length,
            OriginFrame::RequestsAnswered {
                input_length,
                output_length,
            } => connection.answered_lengths = (input_length, output_length),
            OriginFrame::Splice(splice) => queue.push_splice(splice, &self.source)?,
            OriginFrame::InputCredit { consumed } => {
                connection.input_limit = consumed.saturating_add(INPUT_WINDOW);
            }
            OriginFrame::Close(reason) => {
                self.handle_close(index, link_index, reason, now);
                return Ok(());
            }
            OriginFrame::Descriptor {
                id,
                record_count: record_count @ 1..,
                is_final,
            } if (connection.download.as_ref())
                .is_none_or(|download| is_final && !download.is_final) =>
            {
                connection.start_download(id, record_count, is_final, &mut self.links, now);
            }
            OriginFrame::Descriptor { .. }
            | OriginFrame::Attached
            | OriginFrame::Demand(_)
            | OriginFrame::Blob(_)
            | OriginFrame::PackedLiteral { .. }
            | OriginFrame::Padding(_)
            | OriginFrame::Holder { .. }
            | OriginFrame::FillHint(_)
            | OriginFrame::Status { .. }
            | OriginFrame::Pong(_)
            | OriginFrame::ReadTime(_)
            | OriginFrame::HostExpiry(_)
            | OriginFrame::Load(_) => {
                return Err(FrameError::Malformed);
            }
        }
        // The home's later records belong to other responses.
        if connection.has_all_records() && !connection.can_move_freely() {
            connection.end_download(EdgeFrame::Detach, &mut self.links);
        }
        connection.phase = Phase::Relaying;
        self.output.schedule(index, connection);
        if connection.is_readable {
            self.read_client(index, now);
        }
        Ok(())
    }

    fn handle_close(&mut self, index: usize, link_index: usize, reason: CloseReason, now: Instant) {
        let connection = &mut self.connections[index];
        if reason == CloseReason::Finished {
            connection.leave_release_to_home();
        }
        connection.route = None;
        let is_accepting = self.links[link_index].is_accepting();
        // A draining origin may end a download that has all its tags but not its content. Another origin
        // must then keep the blob.
        if let Some(download) = &mut connection.download
            && (reason == CloseReason::Refused
                || !is_accepting
                    && download.has_all_records()
                    && reason != CloseReason::BadRecordMac)
        {
            download.failed_links.push(link_index);
            return self.update_download(index, now);
        }
        let outcome = match reason {
            CloseReason::Finished => {
                return self.finish_connection(index, now);
            }
            CloseReason::Aborted => Outcome::OriginAborted,
            CloseReason::BadRecordMac => Outcome::BadRecordMac,
            CloseReason::Refused => {
                let prefix = ClientPrefix::new(connection.address.ip());
                self.links[link_index].backoff.record_refusal(prefix, now);
                // A single retry limits what overload can add to the origins' work.
                if let Phase::Opening { was_refused, .. } = &mut connection.phase {
                    if std::mem::replace(was_refused, true) {
                        self.retry_resume_time = now + RETRY_SUPPRESSION_DURATION;
                    } else if now >= self.retry_resume_time
                        && self.open_route(index, LinkHealth::NotAccepting, Some(link_index), now)
                    {
                        return;
                    }
                }
                Outcome::Refused
            }
        };
        self.close_connection(index, outcome);
    }

    fn read_client(&mut self, index: usize, now: Instant) {
        let connection = &mut self.connections[index];
        // The origin needs it to admit the request that may follow.
        if let Some(frame) = self.source.get_fill_delays(now).encode_frame()
            && let Some(route) = connection.route
        {
            self.links[route.link_index].send_later(splitkey_link::frame::LINK_ID, frame);
        }
        match connection.read_input(&mut self.links, &mut self.input_buffer, now) {
            Ok(None) => {}
            Ok(Some(InputEvent::Hello)) => {
                if self.open_route(index, LinkHealth::Unresponsive, None, now) {
                    self.read_client(index, now);
                } else {
                    self.close_connection(index, Outcome::Refused);
                }
            }
            Ok(Some(InputEvent::DigestHello(input))) => {
                self.connections.remove(index).socket.hand_off(input.into());
            }
            Ok(Some(InputEvent::Closed)) => self.close_connection(index, Outcome::Finished),
            Err(_) => self.close_connection(index, Outcome::ClientAborted),
        }
    }

    fn create_route(&mut self, index: usize, link_index: usize) -> Route {
        self.route_count += 1;
        let id = self.route_count << INDEX_BITS | index as u64;
        Route { link_index, id }
    }

    /// Closes a connection that has no route, once its queue is written.
    fn finish_connection(&mut self, index: usize, now: Instant) {
        let connection = &mut self.connections[index];
        connection.end_download(EdgeFrame::Detach, &mut self.links);
        if connection.queue.is_empty() {
            connection.end_output(now);
            self.read_client(index, now);
        } else if !matches!(
            std::mem::replace(&mut connection.phase, Phase::Flushing),
            Phase::Flushing
        ) {
            connection.queue.discard_incomplete_response();
        }
    }

    fn close_connection(&mut self, index: usize, outcome: Outcome) {
        let mut connection = self.connections.remove(index);
        // A home that does not answer may never read the `Close`.
        let link = (connection.route).and_then(|route| self.links.get(route.link_index));
        if link.is_some_and(|link| link.liveness == Liveness::Responsive) {
            connection.leave_release_to_home();
        }
        connection.leave_route(EdgeFrame::Close, &mut self.links);
        connection.end_download(EdgeFrame::Close, &mut self.links);
        if let Some(unreleased) = connection.unreleased.take() {
            (self.ended_downloads).extend(
                unreleased
                    .into_attaches()
                    .map(|attach| (attach, self.sweep_time)),
            );
            // The process may exit before the next sweep.
            if self.is_draining {
                self.release_descriptors(self.sweep_time);
            }
        }
        outcome.get_counter().inc();
        if outcome != Outcome::Finished {
            connection.socket.reset();
        }
    }

    fn find_connections(&self, link_index: usize) -> Vec<usize> {
        let connections = self.connections.iter();
        connections
            .filter_map(|(index, connection)| {
                (connection.route?.link_index == link_index).then_some(index)
            })
            .collect()
    }
}
