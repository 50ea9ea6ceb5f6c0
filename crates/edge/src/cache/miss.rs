//! Takes each [`Fetch`] through its stages: the disk, the scheduler's queue, the source and the write.

use std::{collections::hash_map::Entry, sync::Arc, time::Instant};

use futures::{StreamExt, stream::FuturesUnordered};
use splitkey_link::fill::{ChunkBuffer, FillUnit, Layout};
use splitkey_store::{BlobHash, Proof, RendezvousSeed, SEGMENT_SIZE, Segment};

use super::{
    CHUNK_SIZE, Cache, Fetch,
    disk::{DiskTier, Write},
    fetch::{ChunkRequest, Delivery, Stage},
    memory::Chunk,
    metrics::{METRICS, Tier},
    scheduler::Priority,
};

/// Once its excerpts add up to this fraction of a segment, the whole segment is filled and stored.
/// Fill is then at most 1.25 times the segment, and 5 times the groups that were requested.
const EXCERPT_FRACTION_DIVISOR: u64 = 4;

/// A source's next hop, and whether the transfer is a bulk one.
pub(super) type Hop = (u64, bool);

/// A started fill's part of its hop's budget.
struct Charge {
    cache: Cache,
    hop: Hop,
    size: u64,
}

impl Drop for Charge {
    fn drop(&mut self) {
        (self.cache.0.scheduler.lock()).release_budget(self.hop, self.size);
    }
}

impl Charge {
    fn start_next_fills(self) {
        let (cache, hop) = (self.cache.clone(), self.hop);
        drop(self);
        cache.start_fills(hop);
    }
}

impl Cache {
    /// Caches a blob of one segment that an origin has sent with its tags. Does not block.
    pub fn insert_pushed_blob(&self, content: &[u8]) {
        if content.is_empty() || content.len() as u64 > SEGMENT_SIZE {
            return;
        }
        let (blob, proof) = Proof::prove_content(content);
        let (unit, proof) = (Segment::from_offset(blob, 0).into(), Arc::new(proof));
        let fetch = (self.0.fetches.lock().entry(unit))
            .or_insert_with(|| Fetch::new(unit, self.0.memory.clone()))
            .clone();
        for range in Layout::in_order(unit).list_chunks() {
            let data = ChunkBuffer::copy_chunk(&content[range.start as usize..range.end as usize]);
            fetch.publish_chunk(range.start, data, &proof, Tier::Fill);
        }
        self.0.source.handle_push(&fetch);
        let stage = std::mem::replace(&mut fetch.state.lock().stage, Stage::Dequeued);
        match stage {
            Stage::Dequeued => fetch.push_signal.notify_one(),
            _ => self.store_segment(fetch, true, None),
        }
    }

    /// Records which edge has received a blob with its tags, for a miss that may follow.
    pub fn record_holder(&self, hash: BlobHash, edge: RendezvousSeed) {
        self.0.source.record_holder(hash, edge);
    }

    pub(super) fn peek_chunk(&self, request: ChunkRequest) -> Option<Arc<Chunk>> {
        (request.list_keys()).find_map(|key| self.0.memory.peek_chunk(&key))
    }

    /// Joins or starts the fetch of a chunk. Returns `None` if the chunk is in memory.
    pub(super) fn request_chunk(&self, request: ChunkRequest) -> Option<Delivery> {
        let whole = FillUnit::from(request.unit.segment());
        let mut fetches = self.0.fetches.lock();
        if self.peek_chunk(request).is_some() {
            return None;
        }
        let uses_excerpt = request.unit.is_excerpt()
            && (fetches.contains_key(&request.unit)
                || !fetches.contains_key(&whole) && self.try_charge_excerpt(request.unit));
        let entry = fetches.entry(if uses_excerpt { request.unit } else { whole });
        let is_new = matches!(entry, Entry::Vacant(_));
        let create_fetch = |&unit: &FillUnit| Fetch::new(unit, self.0.memory.clone());
        let fetch = entry.or_insert_with_key(create_fetch).clone();
        let delivery = fetch.add_request(request);
        drop(fetches);
        let disks = match is_new && !uses_excerpt {
            true => self.0.disks.list_possible_holders(fetch.segment_id()),
            false => Vec::new(),
        };
        if !disks.is_empty() {
            (self.0.tasks.spawn(self.clone().read_or_fill(disks, fetch))).detach();
        } else {
            let is_raised = |stage| matches!(stage, Stage::Queued(old) if request.priority < old);
            if is_new || is_raised(fetch.state.lock().stage) {
                self.enqueue_fill(fetch);
            }
        }
        Some(delivery)
    }

    /// Returns whether to fill `excerpt` instead of fetching its segment.
    fn try_charge_excerpt(&self, excerpt: FillUnit) -> bool {
        let (segment, lengths) = (excerpt.segment(), &self.0.excerpt_lengths);
        let segment_id = segment.compute_id();
        let length = lengths.get(&segment_id).unwrap_or(0) + excerpt.size();
        let is_allowed = length <= segment.size() / EXCERPT_FRACTION_DIVISOR
            && !self.0.disks.contains(segment_id);
        if is_allowed {
            lengths.insert(segment_id, length);
        }
        is_allowed
    }

    /// Asks `disks` at the same time, so that one which hangs does not hide a copy on another.
    async fn read_or_fill(self, disks: Vec<Arc<DiskTier>>, fetch: Arc<Fetch>) {
        let mut reads = FuturesUnordered::from_iter(disks.iter().map(|disk| {
            let (cache, read_disk, read_fetch) = (self.clone(), disk.clone(), fetch.clone());
            let read = move || cache.read_from_disk(&read_disk, &read_fetch);
            (disk.reads).run_read(|| fetch.get_wait_start(), read)
        }));
        while let Some(result) = reads.next().await {
            match result {
                Some(true) => return,
                Some(false) => {}
                None => {
                    METRICS.read_timeouts.inc();
                    let timeout_count = METRICS.read_timeouts.get();
                    if timeout_count.is_power_of_two() {
                        tracing::warn!(timeout_count, "the cache's disk does not answer");
                    }
                }
            }
        }
        self.enqueue_fill(fetch.clone());
    }

    /// Reads the requested chunks. Returns false if one is missing. Waits for the disk.
    fn read_from_disk(&self, disk: &DiskTier, fetch: &Fetch) -> bool {
        let segment = fetch.segment();
        while self.retain_if_requested(fetch) {
            let Some(index) = fetch.state.lock().get_awaited_index() else {
                continue;
            };
            let chunk = disk.read_chunk((segment, fetch.segment_id()), index, true);
            let Some((data, proof)) = chunk else {
                return false;
            };
            let start = segment.range().start + index as u64 * CHUNK_SIZE;
            fetch.publish_chunk(start, data, &proof, Tier::Disk);
        }
        self.0.takedowns.record_insertion(segment.blob);
        true
    }

    /// Returns whether `fetch` has a request and has not been dequeued. Ends it if it has no request.
    fn retain_if_requested(&self, fetch: &Fetch) -> bool {
        // Requests join under the first lock.
        let (mut fetches, mut state) = (self.0.fetches.lock(), fetch.state.lock());
        if state.stage != Stage::Dequeued && state.get_priority().is_none() {
            state.stage = Stage::Dequeued;
            fetches.remove(&fetch.unit());
        }
        state.stage != Stage::Dequeued
    }

    /// Queues the fill at the priority of its most urgent request.
    fn enqueue_fill(&self, fetch: Arc<Fetch>) {
        let mut state = fetch.state.lock();
        if state.stage == Stage::Dequeued {
            return;
        }
        state.fail_cache_only_requests();
        let priority = state.get_priority().unwrap_or(Priority::Waiter);
        state.stage = Stage::Queued(priority);
        drop(state);
        let (hop, size) = (self.get_hop(&fetch), fetch.unit().size());
        let mut scheduler = self.0.scheduler.lock();
        let fill = (Arc::downgrade(&fetch), Instant::now());
        scheduler.enqueue_fill(hop, priority, fill, size);
        scheduler.purge_queue(|(fetch, _)| {
            (fetch.upgrade()).is_some_and(|fetch| self.retain_if_requested(&fetch))
        });
        drop(scheduler);
        self.start_fills(hop);
    }

    fn get_hop(&self, fetch: &Fetch) -> Hop {
        (
            self.0.source.get_next_hop(fetch),
            fetch.unit().uses_bulk_connection(),
        )
    }

    fn start_fills(&self, hop: Hop) {
        let start_next_fill = || {
            let mut scheduler = self.0.scheduler.lock();
            let fill = scheduler.start_next_fill(hop);
            if fill.is_none() {
                let waiters = scheduler.list_first_waiters();
                let fills = waiters.map(|((_, is_bulk), (_, queued_at))| (is_bulk, *queued_at));
                self.0.queue_delays.set_first_fills(fills);
            }
            fill
        };
        while let Some(((fetch, _), size)) = start_next_fill() {
            let charge = Charge {
                cache: self.clone(),
                hop,
                size,
            };
            let Some(fetch) = (fetch.upgrade()).filter(|fetch| self.retain_if_requested(fetch))
            else {
                continue;
            };
            // While the fill was queued, its node may have failed or left.
            if self.get_hop(&fetch) != hop {
                drop(charge);
                self.enqueue_fill(fetch);
                continue;
            }
            let stage = std::mem::replace(&mut fetch.state.lock().stage, Stage::Dequeued);
            if let Stage::Queued(priority) = stage {
                let fill = self.clone().run_fill(fetch, priority, charge);
                self.0.tasks.spawn(fill).detach();
            }
        }
    }

    async fn run_fill(self, fetch: Arc<Fetch>, priority: Priority, charge: Charge) {
        fetch.adopt_cached_chunks();
        let result = tokio::select! {
            biased;
            () = fetch.push_signal.notified() => Ok(()),
            result = self.0.source.fill_unit(fetch.clone()) => result,
        };
        // Nobody waits for a prefetch, so it proceeds at the disk's speed and loses no write.
        if priority == Priority::Prefetch && result.is_ok() {
            return self.store_segment(fetch, false, Some(charge));
        }
        charge.start_next_fills();
        match result {
            Ok(()) => self.store_segment(fetch, false, None),
            Err(error) => {
                self.end_fetch(&fetch);
                fetch.fail_requests(&error);
            }
        }
    }

    /// The fetch serves its chunks until they are on disk.
    fn store_segment(&self, fetch: Arc<Fetch>, is_only_copy: bool, charge: Option<Charge>) {
        let chunks = Vec::from_iter(fetch.state.lock().chunks.iter().flatten().cloned());
        let (cache, unit) = (self.clone(), fetch.unit());
        let write = Write {
            segment: unit.segment(),
            segment_id: fetch.segment_id(),
            chunks,
            is_only_copy,
        };
        let report_end = move || {
            cache.end_fetch(&fetch);
            charge.into_iter().for_each(Charge::start_next_fills);
        };
        let takedown = self.0.takedowns.find_takedown(unit.segment().blob);
        if unit.is_excerpt() || takedown.is_some() {
            report_end();
        } else {
            self.0.disks.queue_write(write, Box::new(report_end));
        }
    }

    fn end_fetch(&self, fetch: &Fetch) {
        self.0.takedowns.record_insertion(fetch.segment().blob);
        self.0.fetches.lock().remove(&fetch.unit());
    }
}
