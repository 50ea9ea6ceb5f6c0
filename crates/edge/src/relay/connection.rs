//! State of one client connection, and its client-to-origin direction.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    task::Waker,
    time::{Duration, Instant},
};

use rustls::server::{Accepted, Acceptor};
use slab::Slab;
use splitkey_link::{
    digest::BLOB_ALPN,
    frame::{Attach, ConnectionId, DescriptorId, EdgeFrame, INPUT_WINDOW, PIPELINE_WINDOW},
};
use splitkey_record::ContentType;

use super::{
    ClientSocket, ContentSource, RelayConfig,
    client_rate::ClientRate,
    download::{Download, PendingAttach, UnreleasedDescriptors},
    link::Link,
    queue::SendQueue,
};

/// Time for which input is discarded after the client has acknowledged all output. Input to a closed
/// socket would reset it, and the client would lose the end of its response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
/// A client that has acknowledged all output, and then sent nothing for this long, has read it.
const SHUTDOWN_DELAY: Duration = Duration::from_secs(1);
/// Bounds how often input restarts that delay. apt sends a request after each response, of up to 10.
const MAX_SHUTDOWN_DELAY_COUNT: u8 = 32;
/// The first byte of a record. GnuTLS reports an incomplete header as `EAGAIN`, so apt 2 processes
/// its buffer before it reads the EOF, however late that is.
const INCOMPLETE_RECORD: &[u8] = &[ContentType::ApplicationData as u8];
/// The most input that a connection without an origin discards, such as the body of a refused request.
const MAX_DISCARDED_LENGTH: u64 = 256 << 20;
/// After this long without a write, the socket is asked whether the client still reads.
const PROGRESS_POLL_DELAY: Duration = Duration::from_secs(1);
const MIN_URGENT_CREDIT: u64 = 128 << 10;
/// From this length, a credit goes along with the client's next request.
const MIN_PIGGYBACKED_CREDIT: u64 = 64 << 10;
/// Time assumed from sending a credit to receiving more tags.
const REFILL_TIME: Duration = Duration::from_millis(400);
/// A response that has run for this long is worth waiting for, since its client may not resume.
const ESTABLISHED_AGE: Duration = Duration::from_secs(3);
/// From an origin of release 0.5.0, a response is taken to be complete after this long without progress.
const COMPLETION_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Connection<Socket, Source: ContentSource> {
    pub socket: Socket,
    pub address: SocketAddr,
    /// Reports the socket as writable. The cache wakes it after a miss.
    pub waker: Waker,
    pub phase: Phase,
    pub route: Option<Route>,
    /// The drained length from which the credits of an attached route count. `None` while the route
    /// is the one that ran the handshake, which alone can decrypt the client's input.
    credit_offset: Option<u64>,
    pub download: Option<Box<Download>>,
    pub unreleased: Option<Box<UnreleasedDescriptors>>,
    /// The origin has sent `DelayShutdown`, and no alert.
    pub needs_shutdown_delay: bool,
    /// From the last `ResponseEnd`.
    pub response_end: u64,
    /// The input and output lengths of the last `RequestsAnswered`.
    pub answered_lengths: (u64, u64),
    pub queue: SendQueue<Source>,
    pub rate: ClientRate,
    /// Start of the current timeout.
    pub progress_time: Instant,
    /// The socket's answer to the last [`Self::poll_progress`].
    unacknowledged_length: u32,
    pub is_readable: bool,
    /// The socket will return end-of-file or an error after its buffered input.
    pub is_hung_up: bool,
    has_read_eof: bool,
    received_length: u64,
    pub input_limit: u64,
    /// The socket is full or the cache missed.
    pub is_blocked: bool,
    /// The cause of `is_blocked` is the cache.
    pub is_waiting_for_content: bool,
    pub is_scheduled: bool,
    credited_length: u64,
    credit_time: Instant,
    /// The queue's `drained_length` when the client last sent data.
    pub drained_at_request: u64,
    /// The client has sent data while output was queued, or after its end.
    is_pipelining: bool,
    /// When the client last sent data while no response was unfinished, or a later response began.
    request_time: Instant,
    /// The response to that data has outlasted a silence of the link.
    is_established: bool,
}

pub(super) enum Phase {
    ReadingHello {
        parser: Option<Box<Acceptor>>,
        input: Vec<u8>,
    },
    /// No origin has answered, so `input` can still be replayed to another one.
    Opening {
        input: Vec<u8>,
        was_refused: bool,
    },
    Relaying,
    /// The origin is done or lost, and the queue is being written.
    Flushing,
    /// The output ends without close_notify, and the client must read it before it sees the EOF.
    DelayingShutdown {
        delay_count: u8,
    },
    Lingering,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Route {
    pub link_index: usize,
    pub id: ConnectionId,
}

pub(super) enum InputEvent {
    /// The ClientHello is complete, or so malformed that the origin should answer with an alert.
    Hello,
    DigestHello(Vec<u8>),
    /// The client closed a connection that has nothing left to relay.
    Closed,
}

impl<Socket: ClientSocket, Source: ContentSource> Connection<Socket, Source> {
    pub fn new(socket: Socket, address: SocketAddr, waker: Waker, now: Instant) -> Self {
        Self {
            socket,
            address,
            waker,
            phase: Phase::ReadingHello {
                parser: None,
                input: Vec::new(),
            },
            route: None,
            credit_offset: None,
            download: None,
            unreleased: None,
            needs_shutdown_delay: false,
            response_end: 0,
            answered_lengths: (0, 0),
            queue: SendQueue::new(),
            rate: ClientRate::new(now),
            progress_time: now,
            unacknowledged_length: 0,
            is_readable: false,
            is_hung_up: false,
            has_read_eof: false,
            received_length: 0,
            input_limit: INPUT_WINDOW,
            is_blocked: false,
            is_waiting_for_content: false,
            is_scheduled: false,
            credited_length: 0,
            credit_time: now,
            drained_at_request: 0,
            is_pipelining: false,
            request_time: now,
            is_established: false,
        }
    }

    /// Relays the client's bytes until the socket is empty, the input window is full or an event
    /// occurs.
    pub fn read_input(
        &mut self,
        links: &mut Slab<Link>,
        buffer: &mut [u8],
        now: Instant,
    ) -> io::Result<Option<InputEvent>> {
        while self.is_readable && !self.has_read_eof && self.received_length < self.input_limit {
            let capacity = (self.input_limit - self.received_length).min(INPUT_WINDOW) as usize;
            let data = match self.socket.read(&mut buffer[..capacity]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_readable = false;
                    break;
                }
                result => &buffer[..result?],
            };
            // A short read empties the socket, which saves the system call that would confirm it.
            self.is_readable = data.len() == capacity || self.is_hung_up;
            self.has_read_eof = data.is_empty();
            self.received_length += data.len() as u64;
            self.drained_at_request = self.queue.drained_length;
            if !self.has_read_eof && !self.is_response_unfinished(now) {
                self.restart_response_age(now);
            }
            self.is_pipelining |= !self.queue.is_empty() || self.has_ended_output();
            // The origin decides by it whether the request's response can start. It leaves with the
            // request, and causes no write of its own if the client only closes. After the client's EOF,
            // the origin keeps the connection until it has the last credit.
            if self.has_read_eof
                || self.queue.drained_length - self.credited_length >= MIN_PIGGYBACKED_CREDIT
            {
                self.defer_credit(links);
                self.credit_time = now;
            }
            match self.route.filter(|_| self.credit_offset.is_none()) {
                Some(Route { link_index, id }) if data.is_empty() => {
                    links[link_index].send_later(id, EdgeFrame::ClientEof);
                }
                Some(Route { link_index, id }) if is_single_alert(data) => {
                    links[link_index].send_later(id, EdgeFrame::ClientData(data));
                }
                Some(Route { link_index, id }) => {
                    links[link_index].send_request(id, EdgeFrame::ClientData(data), now)
                }
                None => {}
            }
            match &mut self.phase {
                Phase::ReadingHello { .. } if data.is_empty() => {
                    return Ok(Some(InputEvent::Closed));
                }
                Phase::ReadingHello { parser, input } => {
                    input.extend_from_slice(data);
                    let is_digest = detect_digest_hello(parser, data);
                    if is_digest.is_none() && self.received_length < self.input_limit {
                        continue;
                    }
                    let input = std::mem::take(input);
                    if is_digest == Some(true) {
                        return Ok(Some(InputEvent::DigestHello(input)));
                    }
                    self.phase = Phase::Opening {
                        input,
                        was_refused: false,
                    };
                    return Ok(Some(InputEvent::Hello));
                }
                Phase::Opening { input, .. } => input.extend_from_slice(data),
                Phase::DelayingShutdown { delay_count }
                    if *delay_count < MAX_SHUTDOWN_DELAY_COUNT =>
                {
                    *delay_count += 1;
                    self.progress_time = now;
                }
                _ => {}
            }
        }
        Ok((self.has_read_eof && self.has_ended_output()).then_some(InputEvent::Closed))
    }

    pub fn has_ended_output(&self) -> bool {
        matches!(
            self.phase,
            Phase::DelayingShutdown { .. } | Phase::Lingering
        )
    }

    /// Call it when the last byte is written. Later input is discarded.
    pub fn end_output(&mut self, now: Instant) {
        self.input_limit = self.input_limit.saturating_add(MAX_DISCARDED_LENGTH);
        if self.needs_shutdown_delay && !self.has_read_eof {
            self.phase = Phase::DelayingShutdown { delay_count: 0 };
            self.unacknowledged_length = self.socket.get_unacknowledged_length();
            self.progress_time = now;
        } else {
            self.shut_down_output(now);
        }
    }

    /// Ends [`Phase::DelayingShutdown`] when that is due. Call it after [`Self::poll_progress`].
    pub fn poll_shutdown(&mut self, config: &RelayConfig, now: Instant) {
        // A client that awaits no response loses nothing by a late EOF, and sends a request or closes
        // once it has read its buffer.
        let delay = match self.answered_lengths == (self.received_length, self.queue.pushed_length)
        {
            true => SHUTDOWN_DELAY.max(config.send_timeout / 2),
            false => SHUTDOWN_DELAY,
        };
        if matches!(self.phase, Phase::DelayingShutdown { .. })
            && self.unacknowledged_length == 0
            && now - self.progress_time >= delay
        {
            // The next read reports an error.
            let _ = self.socket.write(INCOMPLETE_RECORD);
            self.shut_down_output(now);
        }
    }

    fn shut_down_output(&mut self, now: Instant) {
        (self.phase, self.progress_time) = (Phase::Lingering, now);
        self.socket.shut_down_output();
    }

    /// Whether the route is the one that ran the handshake.
    pub fn is_at_home(&self) -> bool {
        self.route.is_some() && self.credit_offset.is_none()
    }

    /// Call it when the route ends in good order.
    pub fn leave_release_to_home(&mut self) {
        if let (true, Some(unreleased)) = (self.is_at_home(), &mut self.unreleased) {
            unreleased.leave_to_home();
        }
    }

    /// Starts the download of a `Descriptor` frame, in place of an incomplete open one.
    pub fn start_download(
        &mut self,
        id: DescriptorId,
        record_count: u64,
        is_final: bool,
        links: &mut Slab<Link>,
        now: Instant,
    ) {
        let (length, replaced) = (self.queue.pushed_length, self.download.as_deref());
        let download = Download::new(id, record_count, is_final, length, replaced, now);
        self.end_download(EdgeFrame::Detach, links);
        (self.unreleased.get_or_insert_default()).add_descriptor(&download, self.credited_length);
        self.download = Some(Box::new(download));
    }

    /// Whether a move would cost the client no more than this origin's own end of the connection.
    pub fn can_move_freely(&self) -> bool {
        (self.download.as_ref()).is_some_and(|download| download.is_final || !self.is_at_home())
    }

    /// Whether the connection waits for another origin when its link is silent.
    pub fn expects_holder(&self) -> bool {
        self.can_move_freely()
            || (self.download.as_ref()).is_some_and(|download| !download.has_failed_round)
    }

    pub fn restart_response_age(&mut self, now: Instant) {
        (self.request_time, self.is_established) = (now, false);
    }

    /// Whether the client cannot have received the end of the current response.
    fn is_response_unfinished(&self, now: Instant) -> bool {
        // The system call is made only for a response whose age matters.
        !self.queue.is_empty()
            || self.queue.has_unfinished_range()
            || (self.request_time + ESTABLISHED_AGE <= now
                && self.socket.get_unacknowledged_length() > 0)
    }

    /// Sends all input so far on `route`, and abandons any earlier route. Returns false and does
    /// nothing unless the phase is `Opening`: a handshake that an origin has answered cannot be replayed.
    pub fn try_open_route(&mut self, route: Route, links: &mut Slab<Link>, now: Instant) -> bool {
        if matches!(self.phase, Phase::Opening { .. }) {
            self.leave_route(EdgeFrame::Close, links);
        }
        let Phase::Opening { input, .. } = &self.phase else {
            return false;
        };
        let link = &mut links[route.link_index];
        let client_address = self.address;
        link.send(route.id, EdgeFrame::Open { client_address });
        link.send_request(route.id, EdgeFrame::ClientData(input), now);
        if self.has_read_eof {
            link.send(route.id, EdgeFrame::ClientEof);
        }
        self.route = Some(route);
        true
    }

    /// Parses the server name in the ClientHello, if the phase is `Opening`.
    pub fn parse_server_name(&self) -> Option<String> {
        let Phase::Opening { input, .. } = &self.phase else {
            return None;
        };
        let hello = parse_hello(&mut Acceptor::default(), input).ok()??;
        Some(
            hello
                .client_hello()
                .server_name()?
                .trim_end_matches('.')
                .to_ascii_lowercase(),
        )
    }

    /// Ends the route with `frame`, which is `Close` or `Detach`.
    pub fn leave_route(&mut self, frame: EdgeFrame, links: &mut Slab<Link>) {
        if let Some(Route { link_index, id }) = self.route {
            // Without the last credit, the origin would count a complete response as cut.
            self.defer_credit(links);
            links[link_index].send_later(id, frame);
            self.route = None;
        }
    }

    fn defer_credit(&mut self, links: &mut Slab<Link>) {
        if let (Some(credit), Some(Route { link_index, id })) = (self.take_credit(), self.route) {
            links[link_index].send_later(id, credit);
        }
    }

    /// Returns the frame that asks `route` for the download's remaining records.
    pub fn start_attach(
        &mut self,
        route: Route,
        is_optional: bool,
        deadline: Instant,
        now: Instant,
    ) -> Option<Attach> {
        let download = self.download.as_mut()?;
        let start = download.get_attach_cursor(self.queue.pushed_length);
        // Only close_notify remains, and the edge has written it.
        let queued_length = start.length.checked_sub(self.queue.drained_length)?;
        download.attempt_count += 1;
        download.pending_attach = Some(PendingAttach {
            route,
            start,
            drained_length: self.queue.drained_length,
            deadline,
        });
        Some(Attach {
            id: download.id,
            record_index: start.record_index,
            queued_length,
            bytes_per_second: self.rate.get_bytes_per_second(now) as u64,
            is_optional,
        })
    }

    /// Whether this is a download that needs an origin only to keep its blob.
    pub fn has_all_records(&self) -> bool {
        (self.download.as_ref()).is_some_and(|download| download.has_all_records())
    }

    pub fn get_pending_route(&self) -> Option<Route> {
        Some(self.download.as_ref()?.pending_attach?.route)
    }

    /// Replaces the route with that of the pending attach.
    pub fn complete_attach(&mut self, links: &mut Slab<Link>, now: Instant) {
        self.leave_route(EdgeFrame::Detach, links);
        if let Some(download) = &mut self.download
            && let Some(attach) = download.pending_attach.take()
        {
            (download.route_cursor, download.fallback) = (attach.start, None);
            download.reset_retry_state();
            self.route = Some(attach.route);
            self.credit_offset = Some(attach.drained_length);
            self.credited_length = attach.drained_length;
            self.send_credit(links, now);
        }
        if self.queue.is_empty() {
            self.progress_time = now;
        }
    }

    /// Excludes the link of the pending attach from this round of attempts.
    pub fn fail_attach(&mut self) {
        if let Some(download) = &mut self.download
            && let Some(attach) = download.pending_attach.take()
        {
            download.failed_links.push(attach.route.link_index);
        }
    }

    /// Ends any pending attach with `frame`, and prevents further ones.
    pub fn end_download(&mut self, frame: EdgeFrame, links: &mut Slab<Link>) {
        if let Some(Route { link_index, id }) = self.get_pending_route()
            && let Some(link) = links.get_mut(link_index)
        {
            link.send_later(id, frame);
        }
        self.download = None;
    }

    /// Returns the drained length, as far as the route's origin has sent it.
    fn get_creditable_length(&self) -> u64 {
        let sent_length =
            (self.download.as_ref()).map_or(u64::MAX, |download| download.route_cursor.length);
        self.queue.drained_length.min(sent_length)
    }

    fn take_credit(&mut self) -> Option<EdgeFrame<'static>> {
        let length = self.get_creditable_length();
        (length > std::mem::replace(&mut self.credited_length, length)).then(|| EdgeFrame::Credit {
            drained: length - self.credit_offset.unwrap_or(0),
        })
    }

    /// Returns how long the queued output lasts at the client's rate.
    pub fn get_queue_duration(&self, now: Instant) -> Duration {
        let bytes_per_second = self.rate.get_bytes_per_second(now).max(1.0);
        Duration::from_secs_f64(self.queue.get_queued_length() as f64 / bytes_per_second)
    }

    /// Returns whether credit must be sent before `sweep_time`, when all connections send theirs in
    /// one link write. A write of its own costs the origin more than tagging 128 KiB does.
    pub fn is_credit_urgent(&self, sweep_time: Instant, now: Instant) -> bool {
        let unreported_length = self.get_creditable_length() - self.credited_length;
        let queued_length = self.queue.get_queued_length();
        if self.queue.is_range_complete {
            // Only a pipelined response can be waiting, and none waits below the least window.
            if queued_length < PIPELINE_WINDOW {
                return queued_length + unreported_length >= PIPELINE_WINDOW;
            } else if !self.is_pipelining {
                return false;
            }
        }
        unreported_length >= MIN_URGENT_CREDIT.max(queued_length / 4) && {
            let ratio = queued_length as f64 / unreported_length as f64;
            let empty_time = now + (now - self.credit_time).mul_f64(ratio);
            empty_time < sweep_time + REFILL_TIME
        }
    }

    pub fn send_credit(&mut self, links: &mut Slab<Link>, now: Instant) {
        if let (Some(credit), Some(Route { link_index, id })) = (self.take_credit(), self.route) {
            links[link_index].send(id, credit);
        }
        self.credit_time = now;
    }

    /// Whether a response was in progress, and not new, when `link` fell silent.
    /// That then holds through later silences, since a link's two directions recover separately.
    pub fn check_established_download(&mut self, link: &Link) -> bool {
        let is_old = self.request_time + ESTABLISHED_AGE <= link.input_time;
        if link.announces_response_ends {
            self.is_established |= is_old;
            return self.is_established && self.queue.pushed_length < self.response_end;
        }
        self.is_established |= is_old && self.progress_time + COMPLETION_DELAY >= link.input_time;
        self.is_established && !self.queue.is_range_complete
    }

    /// Counts the client's acknowledgements as progress: a slow one empties the socket's buffer for
    /// longer than the timeouts.
    pub fn poll_progress(&mut self, now: Instant) {
        // A connection that can write waits for this edge, which may have been paused.
        if self.is_scheduled {
            self.progress_time = now;
        }
        let is_waiting_for_client =
            self.has_ended_output() || (self.is_blocked && !self.is_waiting_for_content);
        if is_waiting_for_client && now - self.progress_time >= PROGRESS_POLL_DELAY {
            let length = self.socket.get_unacknowledged_length();
            if std::mem::replace(&mut self.unacknowledged_length, length) != length
                || (length == 0 && !self.queue.is_empty())
            {
                self.progress_time = now;
            }
        }
    }

    /// Returns how long the connection may stay without progress. The origin ends idle connections.
    pub fn get_timeout(&self, config: &RelayConfig) -> Duration {
        match self.phase {
            Phase::ReadingHello { .. } | Phase::Opening { .. } => config.handshake_timeout,
            Phase::Relaying if self.queue.is_empty() && self.download.is_some() => {
                config.link_timeout
            }
            Phase::Relaying if self.queue.is_empty() => Duration::MAX,
            Phase::Relaying | Phase::Flushing if self.is_waiting_for_content => {
                config.link_timeout.max(config.send_timeout)
            }
            Phase::Relaying | Phase::Flushing => config.send_timeout,
            Phase::DelayingShutdown { .. } => config.send_timeout.max(LINGER_TIMEOUT),
            // A pipelining client sends requests until it has read its own receive buffer too.
            Phase::Lingering if self.unacknowledged_length > 0 || self.is_pipelining => {
                config.send_timeout.max(LINGER_TIMEOUT)
            }
            Phase::Lingering => LINGER_TIMEOUT,
        }
    }
}

/// Whether `data` looks like one TLS 1.2 alert record, which usually is the client's close_notify.
fn is_single_alert(data: &[u8]) -> bool {
    matches!(data, [21, 3, 3, 0, length, body @ ..] if usize::from(*length) == body.len())
}

/// Feeds `data` to `parser`. Returns `None` while the ClientHello is incomplete.
fn detect_digest_hello(parser: &mut Option<Box<Acceptor>>, data: &[u8]) -> Option<bool> {
    // Nearly every ClientHello is one record in one packet, and needs no parser to lack the identifier.
    if parser.is_none()
        && let [
            22,
            _,
            _,
            record_high,
            record_low,
            1,
            0,
            message_high,
            message_low,
            body @ ..,
        ] = data
        && usize::from(u16::from_be_bytes([*record_high, *record_low])) == 4 + body.len()
        && usize::from(u16::from_be_bytes([*message_high, *message_low])) == body.len()
        && !(body.windows(BLOB_ALPN.len())).any(|bytes| bytes == BLOB_ALPN.as_bytes())
    {
        return Some(false);
    }
    let Ok(hello) = parse_hello(parser.get_or_insert_default(), data) else {
        return Some(false);
    };
    let hello = hello?;
    let mut protocols = hello.client_hello().alpn().into_iter().flatten();
    Some(protocols.any(|protocol| protocol == BLOB_ALPN.as_bytes()))
}

/// Returns `None` while the ClientHello is incomplete.
fn parse_hello(parser: &mut Acceptor, mut data: &[u8]) -> io::Result<Option<Accepted>> {
    while !data.is_empty() {
        parser.read_tls(&mut data)?;
        if let Some(hello) = parser
            .accept()
            .map_err(|(error, _)| io::Error::other(error))?
        {
            return Ok(Some(hello));
        }
    }
    Ok(None)
}
