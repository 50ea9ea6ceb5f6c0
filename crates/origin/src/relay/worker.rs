//! A worker thread. It runs the shards that the [`Pool`] assigns to it, which share its wake-ups and
//! its rounds of the read barrier.

use std::{
    os::fd::AsFd,
    sync::{Arc, mpsc},
    time::{Duration, Instant, SystemTime},
};

use splitkey_catalog::{BarrierHandle, BarrierSchedule, Catalog, batch_lookups};
use splitkey_link::frame::OriginLoad;
use splitkey_tagging::Tagging;

use super::{
    Engine,
    load::{LoadConfig, LoadSampler},
    moderation::Moderation,
    poller::Poller,
    pool::Pool,
    shard::{READ_LENGTH, Shard, get_shard_index},
    utilization::UtilizationSampler,
};

/// The longest that a worker ignores its links to read a whole barrier round's requests at once.
const MAX_INPUT_DELAY: Duration = Duration::from_millis(4);

/// After a batch of this size, the next input is expected to contain requests too. Their barrier
/// begins before they are decrypted, so that its round trip overlaps with that work.
const MIN_EARLY_BARRIER_BATCH_SIZE: usize = 8;

/// The longest that a busy worker leaves the tagging threads asleep.
const MAX_TAG_WAKE_DELAY: Duration = Duration::from_millis(4);

/// The timeout of a worker without shards.
const MAX_SLEEP_DURATION: Duration = Duration::from_hours(1);

pub(super) struct Worker {
    index: usize,
    pool: Arc<Pool>,
    /// Shards that other workers have passed on.
    arrivals: mpsc::Receiver<Box<Shard>>,
    /// By shard index.
    shards: Vec<Option<Box<Shard>>>,
    /// The indexes of the shards that read their links in this turn.
    due_shards: Vec<usize>,
    /// The pool's value for which `shards` is correct.
    active_worker_count: usize,
    catalog: Catalog,
    barrier_handle: BarrierHandle,
    tagging: Tagging,
    /// The start of the first turn since the tagging threads were last woken.
    busy_since: Option<Instant>,
    poller: Poller,
    moderation: Moderation,
    utilization: UtilizationSampler,
    load: OriginLoad,
    /// The number of connections in the last turn that had requests or an early barrier.
    last_batch_size: usize,
    ciphertext: Box<[u8]>,
}

impl Worker {
    pub fn new(
        index: usize,
        pool: Arc<Pool>,
        arrivals: mpsc::Receiver<Box<Shard>>,
        poller: Poller,
        catalog: Catalog,
        tagging: Tagging,
        input_interval: Duration,
    ) -> Self {
        let now = Instant::now();
        Self {
            index,
            arrivals,
            shards: Vec::from_iter((0..pool.get_worker_count()).map(|_| None)),
            due_shards: Vec::new(),
            active_worker_count: pool.get_active_worker_count(),
            pool,
            barrier_handle: BarrierHandle::new(catalog.clone(), poller.get_waker().into()),
            catalog,
            tagging,
            busy_since: None,
            poller,
            moderation: Moderation::new(input_interval, now),
            utilization: UtilizationSampler::new(now),
            load: OriginLoad::default(),
            last_batch_size: 0,
            ciphertext: vec![0; READ_LENGTH].into(),
        }
    }

    /// Runs until every shard of the pool has ended.
    pub fn run(mut self, load_config: LoadConfig) {
        let mut events = mio::Events::with_capacity(1024);
        let mut load_sampler = LoadSampler::new(load_config, Instant::now());
        while self.pool.has_shards() {
            let (now, system_time) = (Instant::now(), SystemTime::now());
            if let Some(sample) = self.utilization.take_sample(now) {
                self.pool.record_utilization(self.index, sample);
            }
            self.exchange_shards();
            if let Some(load) = load_sampler.sample_load(
                || self.catalog.get_barrier_latency(),
                self.active_worker_count,
                now,
            ) {
                self.load = load;
            }
            self.read_input(system_time, now);
            let schedule = self.barrier_handle.run();
            Engine::prepare_agreements(
                (self.shards.iter_mut().flatten()).map(|shard| &mut shard.engine),
            );
            let turn_time = batch_lookups(|| self.finish_turns(system_time, now));
            self.wake_tag_threads(turn_time, now);
            self.wait_for_events(&mut events, schedule, turn_time);
        }
    }

    /// Takes the shards that have arrived, and passes on those that belong to another worker now.
    fn exchange_shards(&mut self) {
        let (count, registry) = (
            self.pool.get_active_worker_count(),
            self.poller.get_registry(),
        );
        let mut has_changed = std::mem::replace(&mut self.active_worker_count, count) != count;
        for mut shard in self.arrivals.try_iter() {
            shard.notification.set_worker(self.index);
            shard.register_links(registry);
            shard.turn_time = None;
            let index = shard.index;
            (self.shards[index], has_changed) = (Some(shard), true);
        }
        for slot in self.shards.iter_mut().filter(|_| has_changed) {
            if let Some(mut shard) = slot.take_if(|shard| shard.index % count != self.index) {
                shard.deregister_links(registry);
                self.pool.send_shard(shard.index % count, shard);
            }
        }
    }

    /// Reads and decodes the input of all shards that are due, and submits their requests to one round.
    fn read_input(&mut self, system_time: SystemTime, now: Instant) {
        let unix_time = (system_time.duration_since(SystemTime::UNIX_EPOCH)).unwrap_or_default();
        let (mut round_trip, mut input_count, mut batch_size) = (None, 0, 0);
        self.due_shards.clear();
        for shard in (self.shards.iter_mut().flatten()).filter(|shard| shard.is_due(now)) {
            self.due_shards.push(shard.index);
            shard.engine.read_time = self.moderation.describe_read(unix_time);
            shard.engine.set_load(self.load);
            let shard_round_trip = shard.read_links(&mut self.ciphertext, now);
            round_trip = round_trip.into_iter().chain(shard_round_trip).min();
        }
        let is_early = round_trip.is_some() && self.last_batch_size >= MIN_EARLY_BARRIER_BATCH_SIZE;
        if is_early {
            for index in &self.due_shards {
                let shard = self.shards[*index].as_mut().expect("the shard is due");
                shard.start_early_barrier(&mut self.barrier_handle);
            }
            self.barrier_handle.run();
        }
        for index in &self.due_shards {
            let shard = self.shards[*index].as_mut().expect("the shard is due");
            shard.decode_input(now);
            input_count = shard.engine.take_input_count().saturating_add(input_count);
            batch_size += shard.submit_requests(&mut self.barrier_handle, now);
        }
        if batch_size > 0 || is_early {
            self.last_batch_size = batch_size;
        }
        if let Some(round_trip) = round_trip {
            self.moderation.record_read(
                input_count,
                round_trip,
                self.active_worker_count,
                unix_time,
                now,
            );
        }
    }

    /// Finishes the turns of the shards that are due or notified. Returns the time of the next turn.
    fn finish_turns(&mut self, system_time: SystemTime, now: Instant) -> Instant {
        let mut turn_time = now + MAX_SLEEP_DURATION;
        for slot in &mut self.shards {
            let Some(shard) = slot else { continue };
            let registry = self.poller.get_registry();
            if (shard.notification.take_notification() || shard.is_due(now))
                && !shard.finish_turn(registry, &mut self.moderation, system_time, now)
            {
                *slot = None;
                self.pool.remove_shard();
            } else {
                turn_time = turn_time.min(shard.turn_time.unwrap_or(now));
            }
        }
        turn_time
    }

    /// Waits while the next turn is due at once, since that may schedule more downloads of the same blob.
    fn wake_tag_threads(&mut self, turn_time: Instant, now: Instant) {
        let busy_since = *self.busy_since.get_or_insert(now);
        if turn_time > now || now >= busy_since + MAX_TAG_WAKE_DELAY {
            self.tagging.wake_threads();
            self.busy_since = None;
        }
    }

    fn wait_for_events(
        &mut self,
        events: &mut mio::Events,
        schedule: BarrierSchedule,
        turn_time: Instant,
    ) {
        let now = Instant::now();
        let timeout = (schedule.wake_time).map_or(turn_time, |time| time.min(turn_time)) - now;
        // A wake-up costs as much as several requests (journal/small-requests.md).
        let link_poll_time = (schedule.submission_time)
            .filter(|time| (now..now + MAX_INPUT_DELAY).contains(time))
            .max(self.moderation.get_next_read_time(now))
            .filter(|_| !timeout.is_zero());
        let replies = schedule.awaits_replies.then(|| self.barrier_handle.as_fd());
        let has_work =
            || (self.shards.iter().flatten()).any(|shard| shard.notification.is_notified());
        let is_pause = self.moderation.is_pausing();
        (self.poller).wait(events, replies, link_poll_time, is_pause, timeout, has_work);
        if !timeout.is_zero() {
            self.utilization.record_idle_time(now.elapsed());
        }
        for event in events.iter() {
            if let Some(Some(shard)) = self.shards.get_mut(get_shard_index(event.token())) {
                shard.handle_event(event);
            }
        }
    }
}
