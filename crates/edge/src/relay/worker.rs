//! A data-path thread: an epoll loop around one [`Engine`].

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpStream},
    os::fd::AsFd,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::Wake,
    thread,
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes, BytesMut};
use mio::{Events, Interest};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::{
    event::{PollFd, PollFlags, Timespec},
    net::sockopt,
};
use socket2::SockRef;
use splitkey_link::{RelayStream, WakeBatch};
use splitkey_network::BlockList;
use tokio::sync::{mpsc, watch};

use super::{
    ClientPermit, ClientSocket, ConnectionLimits, ContentSource, DigestClient, Engine, LinkHealth,
    RelayConfig,
    assignment::OriginReport,
    batching::Batching,
    listener::Acceptor,
    placement::WorkerState,
    poller::{Poller, Registry, TIMER_TOKEN, WAKE_TOKEN},
    selection::OriginProfile,
};

/// A client's token is its index, and a link's token is its index plus this value.
const FIRST_LINK_TOKEN: usize = 1 << 30;
const LISTENER_TOKEN: usize = TIMER_TOKEN - 1;

/// The part of a worker that other threads use.
pub(super) struct WorkerHandle {
    inbox: Mutex<Vec<Message>>,
    registry: Registry,
    digest_clients: mpsc::Sender<DigestClient>,
    /// The [`LinkHealth`] of the best link.
    pub health: AtomicU8,
    pub is_overloaded: AtomicBool,
    pub has_origin_capacity: AtomicBool,
    /// An origin has reported this edge's name as revoked.
    pub is_edge_revoked: AtomicBool,
    pub has_affinity: AtomicBool,
    pub client_count: AtomicUsize,
    busy_nanoseconds: AtomicU64,
    /// The number of this edge's workers that have an accepting link.
    accepting_count: Arc<AtomicUsize>,
}

/// What a worker reports about a link.
pub(super) enum LinkState {
    Live,
    /// It is silent, or its origin has a successor.
    NeedsReplacement,
    Closed(io::Error),
}

/// A link's [`Engine::get_link_report`], which its worker keeps up to date. A link and its replacements
/// share one.
pub(super) type SharedReport = Arc<Mutex<Option<OriginReport>>>;

enum Message {
    Client(Client, SocketAddr),
    StartAccepting(Box<Acceptor>),
    StopAccepting,
    Link(Box<LinkSocket>),
    RetireLinks(SharedReport),
    Wake(usize),
    Drain,
    CloseBlockedClients(Arc<BlockList>),
}

struct LinkSocket {
    stream: RelayStream,
    input: BytesMut,
    needs_replacement: bool,
    /// A later link has the same `report`, or the origin is no longer assigned.
    is_replaced: bool,
    state: watch::Sender<LinkState>,
    report: SharedReport,
    origin: OriginProfile,
}

impl WorkerHandle {
    pub fn spawn(
        worker_index: usize,
        config: RelayConfig,
        cache: impl ContentSource + Send + 'static,
        digest_clients: mpsc::Sender<DigestClient>,
        accepting_count: Arc<AtomicUsize>,
        limits: Arc<ConnectionLimits>,
    ) -> io::Result<Arc<Self>> {
        let (poller, registry) = Poller::create()?;
        let handle = Arc::new(Self {
            inbox: Mutex::default(),
            registry,
            digest_clients,
            health: AtomicU8::new(LinkHealth::Unavailable as u8),
            is_overloaded: AtomicBool::new(false),
            has_origin_capacity: AtomicBool::new(false),
            is_edge_revoked: AtomicBool::new(false),
            has_affinity: AtomicBool::new(false),
            client_count: AtomicUsize::new(0),
            busy_nanoseconds: AtomicU64::new(0),
            accepting_count,
        });
        let worker_handle = Arc::clone(&handle);
        let create_worker = move || Worker {
            handle: worker_handle,
            limits,
            acceptor: None,
            batching: Batching::new(config.batch_delay, Instant::now()),
            engine: Engine::new(config, cache, rand::random(), Instant::now()),
            links: FxHashMap::default(),
            link_buffer: vec![0; 64 << 10].into(),
        };
        thread::Builder::new()
            .name(format!("relay-{worker_index}"))
            .spawn(move || {
                splitkey_allocator::run_with_thread_cache(|| create_worker().run(poller))
            })?;
        Ok(handle)
    }

    pub fn start_accepting(&self, acceptor: Acceptor) {
        self.send(Message::StartAccepting(Box::new(acceptor)));
    }

    /// The worker drops its [`Acceptor`] once the backlog is empty.
    pub fn stop_accepting(&self) {
        self.send(Message::StopAccepting);
    }

    /// Uses `stream` until it fails or is retired. Earlier links with the same `report` take
    /// connections until the origin's status has arrived on `stream`, and are then retired.
    pub fn add_link(
        &self,
        stream: RelayStream,
        report: SharedReport,
        origin: OriginProfile,
    ) -> watch::Receiver<LinkState> {
        let (state, receiver) = watch::channel(LinkState::Live);
        self.send(Message::Link(Box::new(LinkSocket {
            stream,
            input: BytesMut::new(),
            needs_replacement: false,
            is_replaced: false,
            state,
            report,
            origin,
        })));
        receiver
    }

    /// Closes the links that have `report`, once their responses have ended.
    pub fn retire_links(&self, report: SharedReport) {
        self.send(Message::RetireLinks(report));
    }

    pub fn is_accepting(&self) -> bool {
        self.health.load(Relaxed) == LinkHealth::Accepting as u8
    }

    pub fn get_state(&self) -> WorkerState {
        WorkerState {
            health: self.health.load(Relaxed),
            is_overloaded: self.is_overloaded.load(Relaxed),
            client_count: self.client_count.load(Relaxed),
            busy_time: Duration::from_nanos(self.busy_nanoseconds.load(Relaxed)),
        }
    }

    pub fn start_drain(&self) {
        self.send(Message::Drain);
    }

    pub fn close_blocked_clients(&self, list: Arc<BlockList>) {
        self.send(Message::CloseBlockedClients(list));
    }

    fn send(&self, message: Message) {
        let mut inbox = self.inbox.lock();
        inbox.push(message);
        if inbox.len() == 1 {
            drop(inbox);
            self.registry.wake_poller();
        }
    }
}

struct Worker<Source: ContentSource> {
    handle: Arc<WorkerHandle>,
    limits: Arc<ConnectionLimits>,
    acceptor: Option<Box<Acceptor>>,
    batching: Batching,
    engine: Engine<Client, Source>,
    links: FxHashMap<usize, LinkSocket>,
    link_buffer: Box<[u8]>,
}

impl<Source: ContentSource> Worker<Source> {
    fn run(mut self, mut poller: Poller) {
        let mut events = Events::with_capacity(1024);
        let mut messages = Vec::new();
        let mut deadline: Option<Instant> = None;
        let mut deferral_end: Option<Instant> = None;
        loop {
            let now = Instant::now();
            if deferral_end.is_none() {
                deferral_end = self.engine.get_deferral_end(now);
            }
            // A turn that writes in bulk could last beyond the end of the deferral.
            let is_deferring = deferral_end.is_some_and(|time| now < time)
                && deadline.is_none_or(|time| now < time);
            let ended_deferral = deferral_end.take_if(|time| *time <= now);
            let wake_time = [deadline, deferral_end, ended_deferral]
                .into_iter()
                .flatten()
                .min();
            poller.wait_for_events(&mut events, is_deferring, wake_time);
            let now = Instant::now();
            // The misses of a pipeline reach the fill thread together, and share its writes.
            let wake_batch = WakeBatch::start();
            for event in &events {
                let is_hung_up = event.is_read_closed() || event.is_error();
                let is_readable = event.is_readable() || is_hung_up;
                match event.token().0 {
                    TIMER_TOKEN => {}
                    WAKE_TOKEN => std::mem::swap(&mut messages, &mut self.handle.inbox.lock()),
                    LISTENER_TOKEN => {
                        if let Some(acceptor) = &mut self.acceptor {
                            acceptor.ready_at.get_or_insert(now);
                        }
                    }
                    token @ FIRST_LINK_TOKEN.. if is_readable => {
                        self.read_link(token - FIRST_LINK_TOKEN, is_hung_up, now);
                    }
                    FIRST_LINK_TOKEN.. => {}
                    index => {
                        if event.is_writable() || event.is_error() {
                            self.engine.handle_writable(index);
                        }
                        if is_readable {
                            self.engine.handle_readable(index, is_hung_up, now);
                        }
                    }
                }
            }
            drop(wake_batch);
            for message in messages.drain(..) {
                self.handle_message(message, now);
            }
            self.accept_clients(now);
            // This worker's own links may have fallen silent since it last counted itself.
            let own_count = usize::from(self.handle.is_accepting());
            self.engine.is_edge_accepting = self.handle.accepting_count.load(Relaxed) > own_count;
            self.engine.is_edge_revoked = self.handle.is_edge_revoked.load(Relaxed);
            self.engine.used_connection_fraction = self.limits.get_used_fraction();
            self.engine.has_affinity = self.handle.has_affinity.load(Relaxed);
            while let Some(link_index) = self.engine.handle_timeouts(now) {
                self.close_link(link_index, ErrorKind::TimedOut.into(), now);
            }
            // Requests reach the origins before this turn's writes, and credits after them.
            self.write_links(now);
            if let Some(time) = ended_deferral {
                self.engine.record_collection_time(time.elapsed());
            }
            let has_output = self.engine.write_clients(now);
            self.write_links(now);
            self.report_health();
            (self.handle.is_overloaded).store(self.engine.is_overloaded(), Relaxed);
            let accept_time = self
                .acceptor
                .as_ref()
                .and_then(|acceptor| acceptor.ready_at);
            let engine_time = has_output
                .then_some(now)
                .or_else(|| self.engine.get_deadline());
            deadline = accept_time.into_iter().chain(engine_time).min();
            (self.handle.busy_nanoseconds).fetch_add(now.elapsed().as_nanos() as u64, Relaxed);
            if let Some(time) = self.batching.record_turn(events.iter().count(), now)
                && deadline.is_none_or(|deadline| deadline > time)
            {
                thread::sleep(time - Instant::now());
            }
        }
    }

    fn accept_clients(&mut self, now: Instant) {
        let is_ready =
            |acceptor: &mut Box<Acceptor>| acceptor.ready_at.is_some_and(|time| time <= now);
        let Some(mut acceptor) = self.acceptor.take_if(is_ready) else {
            return;
        };
        acceptor.accept_batch(now, |worker, stream, address, permit| {
            worker.client_count.fetch_add(1, Relaxed);
            let client = Client {
                stream,
                permit,
                deferrable_token: None,
                assignment: Assignment(Arc::clone(worker)),
            };
            if Arc::ptr_eq(worker, &self.handle) {
                self.handle_message(Message::Client(client, address), now);
            } else {
                worker.send(Message::Client(client, address));
            }
        });
        self.acceptor = Some(acceptor);
    }

    /// Accepts the backlog, and then closes the listener.
    fn stop_accepting(&mut self, now: Instant) {
        self.acceptor
            .iter_mut()
            .for_each(|acceptor| acceptor.ready_at = Some(now));
        while (self.acceptor.as_ref()).is_some_and(|acceptor| acceptor.ready_at == Some(now)) {
            self.accept_clients(now);
        }
        // A successor may hold the socket too, so closing it would not remove it from the poll.
        if let Some(acceptor) = self.acceptor.take() {
            let _ = self.handle.registry.deregister_deferrable(&*acceptor);
        }
    }

    fn report_health(&mut self) {
        let (health, handle) = (self.engine.get_health(), &self.handle);
        match (handle.is_accepting(), health == LinkHealth::Accepting) {
            (false, true) => drop(handle.accepting_count.fetch_add(1, Relaxed)),
            (true, false) => drop(handle.accepting_count.fetch_sub(1, Relaxed)),
            _ => {}
        }
        (handle.has_origin_capacity).store(self.engine.has_origin_capacity(), Relaxed);
        handle.health.store(health as u8, Relaxed);
        let has_report_change = self.engine.take_report_change();
        for (&link_index, link) in &mut self.links {
            if has_report_change && !link.is_replaced {
                *link.report.lock() = self.engine.get_link_report(link_index);
            }
            let needs_replacement = self.engine.needs_replacement(link_index);
            if std::mem::replace(&mut link.needs_replacement, needs_replacement)
                != needs_replacement
            {
                link.state.send_replace(if needs_replacement {
                    LinkState::NeedsReplacement
                } else {
                    LinkState::Live
                });
            }
        }
    }

    fn handle_message(&mut self, message: Message, now: Instant) {
        match message {
            Message::CloseBlockedClients(list) => self.engine.close_blocked_clients(&list),
            Message::Wake(index) => self.engine.handle_writable(index),
            Message::StartAccepting(acceptor) => {
                (self
                    .handle
                    .registry
                    .register_deferrable(&*acceptor, LISTENER_TOKEN))
                .expect("an epoll instance takes one more socket");
                self.acceptor = Some(acceptor);
            }
            Message::StopAccepting => self.stop_accepting(now),
            Message::Drain => self.engine.start_drain(),
            Message::Client(mut client, address) => {
                let index = self.engine.get_next_client_index();
                client.deferrable_token = Some(index);
                if let Err(error) = self
                    .handle
                    .registry
                    .register_deferrable(&client.stream, index)
                {
                    return tracing::warn!(%error, "cannot register a client socket");
                }
                let handle = Arc::clone(&self.handle);
                let waker = Arc::new(ClientWaker { handle, index });
                self.engine.add_client(client, address, waker.into(), now);
            }
            Message::RetireLinks(report) => {
                self.mark_replaced_links(&report);
                self.retire_replaced_links(&report);
            }
            Message::Link(link) => {
                self.mark_replaced_links(&link.report);
                let link_index = self.engine.add_link(now);
                self.engine.set_origin(link_index, link.origin.clone());
                let result = self.handle.registry.register_urgent(
                    &link.stream,
                    FIRST_LINK_TOKEN + link_index,
                    Interest::READABLE | Interest::WRITABLE,
                );
                self.links.insert(link_index, *link);
                match result {
                    Ok(()) => self.read_link(link_index, false, now),
                    Err(error) => self.close_link(link_index, error, now),
                }
            }
        }
    }

    fn mark_replaced_links(&mut self, report: &SharedReport) {
        for link in self.links.values_mut() {
            link.is_replaced |= Arc::ptr_eq(&link.report, report);
        }
    }

    fn retire_replaced_links(&mut self, report: &SharedReport) {
        for (&link_index, link) in &self.links {
            if link.is_replaced && Arc::ptr_eq(&link.report, report) {
                self.engine.retire_link(link_index);
            }
        }
    }

    fn read_link(&mut self, link_index: usize, is_hung_up: bool, now: Instant) {
        let Some(link) = self.links.get_mut(&link_index) else {
            return;
        };
        let had_status = self.engine.has_link_status(link_index);
        let error = loop {
            let old_length = link.input.len();
            let result = link.stream.receive(&mut self.link_buffer, &mut link.input);
            if link.input.len() > old_length {
                let mut input = &link.input[..];
                if let Err(error) = self.engine.handle_link_input(link_index, &mut input, now) {
                    break Some(io::Error::other(error));
                }
                link.input.advance(link.input.len() - input.len());
            }
            match result {
                Ok(false) if !is_hung_up => break None,
                Ok(_) => {}
                Err(error) => break Some(error),
            }
        };
        if let Some(error) = error {
            self.close_link(link_index, error, now);
        } else if !had_status && !link.is_replaced && self.engine.has_link_status(link_index) {
            let report = link.report.clone();
            self.retire_replaced_links(&report);
        }
    }

    fn write_links(&mut self, now: Instant) {
        // Closing a link moves connections to the other links, which are then written again.
        while let Some((link_index, error)) = self.links.iter_mut().find_map(|(&index, link)| {
            let result = link.write(self.engine.get_link_output(index));
            result.err().map(|error| (index, error))
        }) {
            self.close_link(link_index, error, now);
        }
    }

    fn close_link(&mut self, link_index: usize, error: io::Error, now: Instant) {
        self.engine.remove_link(link_index, now);
        if let Some(link) = self.links.remove(&link_index) {
            link.state.send_replace(LinkState::Closed(error));
        }
    }
}

impl LinkSocket {
    /// The connections' input windows bound what a full socket leaves buffered.
    fn write(&mut self, frames: &mut Vec<u8>) -> io::Result<()> {
        if !frames.is_empty() {
            self.stream.enqueue(frames)?;
            frames.clear();
        } else if self.stream.unsent_length() == 0 {
            return Ok(());
        }
        self.stream.flush().map(drop)
    }
}

struct ClientWaker {
    handle: Arc<WorkerHandle>,
    index: usize,
}

impl Wake for ClientWaker {
    fn wake(self: Arc<Self>) {
        self.handle.send(Message::Wake(self.index));
    }
}

pub(super) struct Client {
    stream: TcpStream,
    permit: ClientPermit,
    assignment: Assignment,
    /// Present until the socket is full for the first time.
    deferrable_token: Option<usize>,
}

impl Client {
    /// Makes the socket's writable events end a deferral's sleep. Most clients never need that.
    fn expedite_output(&mut self) -> io::Result<()> {
        let registry = &self.assignment.0.registry;
        (self.deferrable_token.take()).map_or(Ok(()), |token| {
            registry.expedite_output(&self.stream, token)
        })
    }
}

/// One unit of a worker's `client_count`.
struct Assignment(Arc<WorkerHandle>);

impl Drop for Assignment {
    fn drop(&mut self) {
        self.0.client_count.fetch_sub(1, Relaxed);
    }
}

impl ClientSocket for Client {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.read(buffer)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let result = self.stream.write(bytes);
        if result.as_ref().ok() != Some(&bytes.len()) {
            self.expedite_output()?;
        }
        result
    }

    fn poll_capacity(&mut self) -> io::Result<usize> {
        match poll_socket_capacity(&self.stream)? {
            0 => self.expedite_output().map(|()| 0),
            capacity => Ok(capacity),
        }
    }

    fn set_unsent_limit(&mut self, limit: u32) {
        set_unsent_limit(&self.stream, limit);
    }

    fn get_unacknowledged_length(&self) -> u32 {
        // It fails only for a listening socket.
        splitkey_link::get_unacknowledged_length(&self.stream).unwrap_or(0)
    }

    fn shut_down_output(&mut self) {
        enable_graceful_close(&self.stream);
        // It fails only after a reset, which the next read reports.
        self.stream.shutdown(Shutdown::Write).ok();
    }

    fn reset(self) {
        reset_stream(self.stream);
    }

    fn hand_off(self, received: Bytes) {
        let handle = &self.assignment.0;
        handle
            .registry
            .deregister_deferrable(&self.stream)
            .expect("the socket is registered");
        enable_graceful_close(&self.stream);
        let client = DigestClient {
            socket: self.stream,
            received,
            permit: self.permit,
        };
        if let Err(error) = handle.digest_clients.try_send(client) {
            reset_stream(error.into_inner().socket);
        }
    }
}

/// See [`ClientSocket::poll_capacity`].
pub(crate) fn poll_socket_capacity(socket: impl AsFd) -> io::Result<usize> {
    let mut descriptors = [PollFd::new(&socket, PollFlags::OUT)];
    if rustix::event::poll(&mut descriptors, Some(&Timespec::default()))? == 0 {
        return Ok(0);
    }
    // Linux calls a socket writable when a third of its send buffer is free.
    Ok(sockopt::socket_send_buffer_size(socket)? / 3)
}

fn set_unsent_limit(stream: &TcpStream, limit: u32) {
    SockRef::from(stream).set_tcp_notsent_lowat(limit).ok();
}

/// Undoes the listener's zero linger time, so that the send buffer is delivered after a close.
fn enable_graceful_close(stream: &TcpStream) {
    sockopt::set_socket_linger(stream, None).ok();
}

fn reset_stream(stream: TcpStream) {
    sockopt::set_socket_linger(&stream, Some(Duration::ZERO)).ok();
}
