//! One edge worker, several origin workers and their clients, on a virtual clock.
//!
//! The seed decides how far each step advances time, which parties run, and where byte streams are cut.

use std::{
    collections::{HashMap, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    net::Ipv4Addr,
    rc::Rc,
    sync::{Arc, mpsc},
    task::{Context, Poll, Waker},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use splitkey_edge::relay as edge;
use splitkey_harness::Mode;
use splitkey_origin::{
    admission::AdmissionConfig,
    relay::{self as origin, InputClock, PendingBarrier},
};
use splitkey_tagging::{DescriptorSender, Tagging};

use crate::{
    cache::{Cache, IndexWaker, Misses},
    client::{Client, EdgeEnd, Request},
    site::Site,
};

pub struct World<'a> {
    site: &'a Site,
    pub random: StdRng,
    start_time: Instant,
    pub now: Instant,
    /// The latest confirmed version.
    pub version: usize,
    pub edge: edge::Engine<EdgeEnd, Cache<'a>>,
    pub origins: Vec<Origin>,
    pub clients: Vec<Client>,
    /// Each client's index in `edge`.
    connection_indexes: Vec<usize>,
    pub misses: Rc<Misses>,
    woken_indexes: (mpsc::Sender<usize>, mpsc::Receiver<usize>),
    trace: DefaultHasher,
}

pub struct Origin {
    pub engine: origin::Engine,
    tagging: Tagging,
    /// By the index of the receiving origin.
    descriptor_senders: HashMap<usize, DescriptorSender>,
    /// Each with the version that was confirmed when it began.
    pub barriers: VecDeque<PendingBarrier>,
    /// None of them finishes while this is set.
    pub are_barriers_paused: bool,
    input_clock: InputClock,
    /// Oldest first. All but the last are retired.
    links: Vec<Link>,
    /// Until this time the origin runs, but no byte passes between it and the edge.
    partition_end_time: Instant,
    /// A paused origin does not run, and its edge cannot connect to it.
    pub resume_time: Instant,
    /// Its loader and bulk threads do not run.
    pub is_tagging_paused: bool,
    /// The bytes that it has given to its links.
    pub sent_length: usize,
}

struct Link {
    edge_index: usize,
    origin_index: usize,
    to_origin: Channel,
    to_edge: Channel,
    /// Until this time, the link delivers nothing.
    resume_time: Instant,
    /// How much longer it delivers nothing to the origin.
    input_delay: Duration,
}

impl Origin {
    fn start(site: &Site, admission: &AdmissionConfig, now: Instant) -> Result<Self> {
        let dependencies = site.create_dependencies(admission)?;
        let mut engine = origin::Engine::new(&dependencies, Waker::noop().clone(), now)?;
        engine.set_date(SystemTime::UNIX_EPOCH + Duration::from_secs(1_900_000_000));
        Ok(Origin {
            engine,
            descriptor_senders: Default::default(),
            tagging: dependencies.tagging,
            barriers: VecDeque::new(),
            are_barriers_paused: false,
            input_clock: InputClock::default(),
            links: Vec::new(),
            partition_end_time: now,
            resume_time: now,
            is_tagging_paused: false,
            sent_length: 0,
        })
    }

    pub fn count_descriptors(&self) -> usize {
        self.tagging.get_descriptors().count_descriptors()
    }

    /// Makes the links recover toward the origin `delay` later than toward the edge.
    pub fn delay_input(&mut self, delay: Duration) {
        (self.links.iter_mut()).for_each(|link| link.input_delay = delay);
    }
}

#[derive(Default)]
struct Channel {
    bytes: Vec<u8>,
    arrived_length: usize,
}

impl Channel {
    /// Delivers up to `length` more bytes. `receive` returns how many of those so far it consumed.
    fn deliver(
        &mut self,
        length: usize,
        receive: impl FnOnce(&[u8]) -> Result<usize>,
    ) -> Result<()> {
        if self.arrived_length < self.bytes.len() {
            self.arrived_length = self.bytes.len().min(self.arrived_length + length);
            let consumed_length = receive(&self.bytes[..self.arrived_length])?;
            self.arrived_length -= self.bytes.drain(..consumed_length).len();
        }
        Ok(())
    }
}

/// Returns a length from 1 byte to 1 MiB, with every order of magnitude equally likely.
fn draw_length(random: &mut StdRng) -> usize {
    random.random_range(0.0..20.0_f64).exp2() as usize
}

impl<'a> World<'a> {
    /// Starts one origin per element of `connection_limits`, and runs until the links are up.
    pub fn start(site: &'a Site, seed: u64, connection_limits: &[u32]) -> Result<Self> {
        Self::start_with(site, seed, connection_limits, Default::default())
    }

    pub fn start_with(
        site: &'a Site,
        seed: u64,
        connection_limits: &[u32],
        config: edge::RelayConfig,
    ) -> Result<Self> {
        let create_config = |&max_connections| AdmissionConfig {
            max_connections,
            ..AdmissionConfig::default()
        };
        Self::start_with_admission(
            site,
            seed,
            connection_limits.iter().map(create_config).collect(),
            config,
        )
    }

    pub fn start_with_admission(
        site: &'a Site,
        seed: u64,
        configs: Vec<AdmissionConfig>,
        config: edge::RelayConfig,
    ) -> Result<Self> {
        let now = Instant::now();
        let origins = configs
            .iter()
            .map(|admission| Origin::start(site, admission, now));
        let misses = Rc::<Misses>::default();
        let mut world = Self {
            site,
            random: StdRng::seed_from_u64(seed),
            start_time: now,
            now,
            version: 0,
            edge: edge::Engine::new(config, Cache(site, misses.clone()), seed, now),
            origins: origins.collect::<Result<_>>()?,
            clients: Vec::new(),
            connection_indexes: Vec::new(),
            misses,
            woken_indexes: mpsc::channel(),
            trace: DefaultHasher::new(),
        };
        world.run_for(Duration::from_millis(100))?;
        Ok(world)
    }

    pub fn add_client(&mut self, mode: Mode, requests: Vec<Request>) -> Result<&mut Client> {
        self.add_client_from(Ipv4Addr::LOCALHOST, mode, requests)
    }

    pub fn add_client_from(
        &mut self,
        address: Ipv4Addr,
        mode: Mode,
        requests: Vec<Request>,
    ) -> Result<&mut Client> {
        let socket_capacity = 1000 + 4 * draw_length(&mut self.random);
        self.connect_client(address, mode, requests, socket_capacity)
    }

    pub fn add_client_with_buffer(
        &mut self,
        mode: Mode,
        requests: Vec<Request>,
        socket_capacity: usize,
    ) -> Result<&mut Client> {
        self.connect_client(Ipv4Addr::LOCALHOST, mode, requests, socket_capacity)
    }

    pub fn connect_client(
        &mut self,
        address: Ipv4Addr,
        mode: Mode,
        requests: Vec<Request>,
        socket_capacity: usize,
    ) -> Result<&mut Client> {
        let (client, socket) = Client::connect(self.site, mode, requests, socket_capacity)?;
        let index = self.edge.get_next_client_index();
        let waker = Arc::new(IndexWaker(self.woken_indexes.0.clone(), index));
        self.edge
            .add_client(socket, (address, 1).into(), waker.into(), self.now);
        self.connection_indexes.push(index);
        Ok(self.clients.push_mut(client))
    }

    /// Ends the origin's links and loses the bytes in flight.
    pub fn cut_link(&mut self, origin_index: usize) {
        let links = &self.origins[origin_index].links;
        for edge_index in Vec::from_iter(links.iter().map(|link| link.edge_index)) {
            self.remove_link(edge_index);
        }
    }

    /// Replaces the origin with a new process, which starts after `downtime`.
    pub fn kill_origin(&mut self, origin_index: usize, downtime: Duration) -> Result<()> {
        self.cut_link(origin_index);
        self.origins[origin_index] =
            Origin::start(self.site, &Default::default(), self.now + downtime)?;
        Ok(())
    }

    fn remove_link(&mut self, edge_index: usize) {
        for origin in &mut self.origins {
            for link in origin
                .links
                .extract_if(.., |link| link.edge_index == edge_index)
            {
                origin.engine.remove_link(link.origin_index);
            }
        }
        self.edge.remove_link(edge_index, self.now);
    }

    /// Cuts off an origin for `duration`. Its current links stay silent for as long again, which is
    /// the worst case of TCP's retransmission backoff.
    pub fn partition_origin(&mut self, origin_index: usize, duration: Duration) {
        let origin = &mut self.origins[origin_index];
        origin.partition_end_time = self.now + duration;
        for link in &mut origin.links {
            link.resume_time = self.now + 2 * duration;
        }
    }

    pub fn count_links(&self) -> usize {
        self.origins.iter().map(|origin| origin.links.len()).sum()
    }

    /// Returns a hash of every client's progress at every step.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace.finish()
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        let end_time = self.now + duration;
        self.run_until("the duration has passed", duration, |world| {
            world.now >= end_time
        })
    }

    pub fn run_until(
        &mut self,
        description: &str,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<()> {
        let deadline = self.now + timeout;
        while !condition(self) {
            ensure!(
                self.now < deadline,
                "timed out after {timeout:?} waiting until {description}"
            );
            self.run_step()?;
        }
        Ok(())
    }

    pub fn run_until_disconnected(&mut self, timeout: Duration) -> Result<()> {
        self.run_until("no party holds a connection", timeout, |world| {
            world
                .origins
                .iter()
                .all(|origin| origin.engine.get_connection_count() == 0)
                && world
                    .clients
                    .iter()
                    .all(|client| client.is_closed() && client.get_pipe().is_dropped_by_edge)
        })
    }

    fn run_step(&mut self) -> Result<()> {
        self.now += Duration::from_micros(self.random.random_range(0..4000));
        (self.now - self.start_time).hash(&mut self.trace);
        self.run_clients()?;
        self.run_edge()?;
        self.exchange_descriptors();
        (0..self.origins.len()).try_for_each(|index| self.run_origin(index))
    }

    fn exchange_descriptors(&mut self) {
        let tables = (self.origins.iter().enumerate())
            .filter(|(_, origin)| self.now >= origin.resume_time)
            .map(|(index, origin)| (index, origin.tagging.get_descriptors().clone()));
        let tables = Vec::from_iter(tables);
        for (index, table) in &tables {
            let senders = &mut self.origins[*index].descriptor_senders;
            for (receiver_index, receiver) in tables.iter().filter(|(other, _)| other != index) {
                let sender = senders
                    .entry(*receiver_index)
                    .or_insert_with(|| table.create_sender());
                if let Some(update) = sender.create_update(self.now) {
                    sender.handle_reply(Some(receiver.apply_update(update, self.now)));
                }
            }
        }
    }

    fn run_clients(&mut self) -> Result<()> {
        for (client, &index) in self.clients.iter_mut().zip(&self.connection_indexes) {
            client.advance(
                self.site,
                self.version,
                self.random.random_range(0..12),
                self.now,
            )?;
            let readable_event = client
                .get_pipe()
                .take_readable_event(draw_length(&mut self.random));
            if let Some(is_hung_up) = readable_event {
                self.edge.handle_readable(index, is_hung_up, self.now);
            }
            if client.get_pipe().take_writable_event() {
                self.edge.handle_writable(index);
            }
            client.get_pipe().written_length.hash(&mut self.trace);
        }
        Ok(())
    }

    fn run_edge(&mut self) -> Result<()> {
        if self.random.random_bool(0.3) {
            self.misses.wakers.take().into_iter().for_each(Waker::wake);
        }
        for index in self.woken_indexes.1.try_iter() {
            self.edge.handle_writable(index);
        }
        for link in self.origins.iter_mut().flat_map(|origin| &mut origin.links) {
            if self.now < link.resume_time {
                continue;
            }
            link.to_edge
                .deliver(draw_length(&mut self.random), |bytes| {
                    let mut input = bytes;
                    self.edge
                        .handle_link_input(link.edge_index, &mut input, self.now)?;
                    Ok(bytes.len() - input.len())
                })?;
            link.to_origin
                .bytes
                .append(self.edge.get_link_output(link.edge_index));
        }
        while self
            .edge
            .get_deadline()
            .is_some_and(|deadline| deadline <= self.now)
            && let Some(edge_index) = self.edge.handle_timeouts(self.now)
        {
            self.remove_link(edge_index);
        }
        self.edge.write_clients(self.now);
        Ok(())
    }

    fn run_origin(&mut self, index: usize) -> Result<()> {
        let (now, random) = (self.now, &mut self.random);
        let Origin {
            engine,
            tagging,
            barriers,
            are_barriers_paused,
            input_clock,
            links,
            partition_end_time,
            resume_time,
            is_tagging_paused,
            sent_length,
            ..
        } = &mut self.origins[index];
        if now < *resume_time || random.random_bool(0.2) {
            return Ok(());
        }
        let silent_link = links
            .last()
            .filter(|link| self.edge.needs_replacement(link.edge_index) && now < link.resume_time);
        if now >= *partition_end_time && (links.is_empty() || silent_link.is_some()) {
            silent_link.inspect(|link| self.edge.retire_link(link.edge_index));
            links.push(Link {
                edge_index: self.edge.add_link(now),
                origin_index: engine.add_link(self.site.edge_identity.clone(), now),
                to_origin: Channel::default(),
                to_edge: Channel::default(),
                resume_time: now,
                input_delay: Duration::ZERO,
            });
        }
        for link in links.iter_mut() {
            if now >= link.resume_time + link.input_delay && engine.accepts_input(link.origin_index)
            {
                link.to_origin.deliver(draw_length(random), |bytes| {
                    let (bytes, epoch) = input_clock.read_input(|| bytes);
                    Ok(engine.receive(link.origin_index, bytes, epoch, now)?)
                })?;
            }
        }
        if let Some(batch) = engine.take_barrier_batch() {
            let state = self.site.states[self.version].clone();
            let mut barrier = input_clock.start_barrier(|| std::future::ready(Some(state)));
            ensure!(
                barrier.add_batch(batch).is_ok(),
                "a new barrier refused its batch"
            );
            barriers.push_back(barrier);
        }
        if let Some(mut barrier) =
            barriers.pop_front_if(|_| random.random_bool(0.5) && !*are_barriers_paused)
            && let Poll::Ready(barrier) =
                barrier.poll_finish(&mut Context::from_waker(Waker::noop()))
        {
            engine.complete_barrier(barrier, now);
        }
        while random.random_bool(0.8)
            && let Some(batch) = engine.take_lookup_batch()
        {
            let (sender, receiver) = std::sync::mpsc::channel();
            batch.run(move |results, _| sender.send(results).unwrap());
            let results = receiver.recv().unwrap();
            engine.complete_lookups(results, now);
        }
        while !*is_tagging_paused && random.random_bool(0.8) && tagging.run_background_work(now) {}
        engine.run(now);
        while engine.pop_dirty_link().is_some() {}
        for link in links.iter_mut() {
            let in_flight = &mut link.to_edge.bytes;
            let free_length =
                (256_usize << 10).saturating_sub(in_flight.len() - link.to_edge.arrived_length);
            engine.send_output(link.origin_index, free_length, now, |bytes| {
                *sent_length += bytes.len();
                in_flight.extend_from_slice(bytes)
            });
        }
        // The edge does not learn that the origin has closed a link that delivers nothing.
        for (link_index, error) in engine.handle_timeout(now) {
            let link = links
                .iter()
                .position(|link| link.origin_index == link_index);
            let link = links.remove(link.expect("the link exists"));
            ensure!(
                now < link.resume_time,
                "the origin closed a correct edge's link: {error:?}"
            );
            engine.remove_link(link_index);
        }
        Ok(())
    }
}
