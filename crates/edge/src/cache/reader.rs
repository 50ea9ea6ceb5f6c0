//! Non-blocking reads of one blob, with read-ahead and retries.

use std::{
    collections::VecDeque,
    ops::Range,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::FutureExt;
use splitkey_link::fill::FillUnit;
use splitkey_store::{BlobRef, SEGMENT_SIZE, Segment};
use tokio::time::Sleep;

use super::{
    CHUNK_SIZE, Cache, CacheError, FetchError,
    fetch::{CHUNKS_PER_SEGMENT, ChunkRequest, Delivery},
    memory::{Chunk, ChunkKey},
    metrics::{METRICS, Tier},
    read_ahead::ReadAhead,
    scheduler::Priority,
    takedowns::Takedown,
};

/// The delay before a client's next attempt doubles between these.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// These take 5 minutes, which outlasts an outage of all origins.
const RETRY_COUNT: u32 = 155;
/// Retries while every origin lacks the blob, or it is taken down. They take 5 s, in which an origin can
/// repair it.
const MISSING_BLOB_RETRY_COUNT: u32 = 7;

/// Only a client gets retries, and is counted in the hit ratio.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Requester {
    Client,
    Peer {
        is_for_gateway: bool,
    },
    /// A peer that asks this edge as a holder. A fill for it could wait for that peer.
    CacheOnlyPeer,
    Prefetch,
}

/// Reads one blob from any thread, with or without a runtime. An idle reader holds no content.
pub struct Reader {
    cache: Cache,
    blob: BlobRef,
    range: Range<u64>,
    requester: Requester,
    /// The chunk that was last returned.
    current_index: Option<u64>,
    /// Absent until the first miss, so that hits do not read the clock.
    misses: Option<Box<Misses>>,
}

struct Misses {
    read_ahead: ReadAhead,
    /// The requests of the read-ahead, with their chunks' indexes.
    requests: VecDeque<(u64, Delivery)>,
    /// The chunk that the last call missed.
    pending: Option<PendingChunk>,
    takedown: Option<Takedown>,
}

#[derive(Default)]
struct PendingChunk {
    index: u64,
    delivery: Option<Delivery>,
    retry_timer: Option<Pin<Box<Sleep>>>,
    failure_count: u32,
    missing_count: u32,
}

impl Reader {
    pub(super) fn new(
        cache: Cache,
        blob: BlobRef,
        range: Range<u64>,
        requester: Requester,
    ) -> Self {
        Self {
            cache,
            blob,
            range: range.start..range.end.min(blob.size),
            requester,
            current_index: None,
            misses: None,
        }
    }

    pub fn blob(&self) -> BlobRef {
        self.blob
    }

    /// Returns the verified bytes from `offset` to the end of their chunk, which is a multiple of
    /// 64 KiB or the end of the blob. On a miss, starts a fetch and wakes `context` when the chunk has arrived.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        offset: u64,
    ) -> Poll<Result<Bytes, CacheError>> {
        self.poll_chunk(context, offset)
            .map_ok(|chunk| chunk.slice_from(offset))
    }

    /// Queues, as read-ahead, the fills that the first read would start. Does not block.
    pub fn prefetch(&mut self) {
        if self.range.is_empty() || self.current_index.is_some() || self.misses.is_some() {
            return;
        }
        let request = self.create_request(self.range.start / CHUNK_SIZE, true);
        let is_on_disk = || (self.cache.0.disks).contains(request.unit.segment().compute_id());
        if self.cache.peek_chunk(request).is_some() || is_on_disk() {
            return;
        }
        if !request.unit.is_excerpt() {
            self.read_chunk_ahead(request.index);
            self.advance_read_ahead(request.index, false);
        // An excerpt is not stored, so it is filled again if it is evicted before its read.
        } else if self.get_misses().read_ahead.try_reserve_first_chunk() {
            self.read_chunk_ahead(request.index);
        }
    }

    pub(super) fn poll_chunk(
        &mut self,
        context: &mut Context<'_>,
        offset: u64,
    ) -> Poll<Result<Arc<Chunk>, CacheError>> {
        let (blob, index) = (self.blob, offset / CHUNK_SIZE);
        if offset >= blob.size {
            return Poll::Ready(Err(CacheError::OutOfRange { blob, offset }));
        }
        // A consumer may read outside the range that it announced.
        let request = self.create_request(index, self.range.contains(&offset));
        let chunk = loop {
            let delivered = ready!(self.poll_pending(context, index)).map_err(|cause| {
                let segment = request.unit.segment();
                CacheError::Unavailable { segment, cause }
            })?;
            match delivered.or_else(|| self.find_chunk(request)) {
                Some(chunk) => break chunk,
                None => self.request_missed_chunk(request),
            }
        };
        let was_missed = (self.misses.as_mut())
            .and_then(|misses| misses.pending.take_if(|pending| pending.index == index))
            .is_some();
        // A consumer returns to the previous chunk after a short write.
        if (self.current_index).is_none_or(|current| index != current && index + 1 != current) {
            if self.misses.is_some() && !was_missed {
                self.advance_read_ahead(index, false);
            }
            self.record_chunk(offset, &chunk);
        }
        Poll::Ready(Ok(chunk))
    }

    /// Is ready when chunk `index` should be looked up, unless it returns the chunk.
    fn poll_pending(
        &mut self,
        context: &mut Context<'_>,
        index: u64,
    ) -> Poll<Result<Option<Arc<Chunk>>, FetchError>> {
        let pending = (self.misses.as_mut()).and_then(|misses| misses.pending.as_mut());
        let Some(pending) = pending.filter(|pending| pending.index == index) else {
            return Poll::Ready(Ok(None));
        };
        if let Some(delivery) = &mut pending.delivery {
            let result = ready!(delivery.poll_unpin(context)).unwrap_or(Ok(None));
            pending.delivery = None;
            let Err(error) = &result else {
                return Poll::Ready(result);
            };
            // Only the origin that was serving a taken-down blob still has it, until that process ends.
            let is_taken_down = self.cache.0.takedowns.find_takedown(self.blob).is_some();
            pending.missing_count += u32::from(error.is_missing || is_taken_down);
            if self.requester != Requester::Client
                || pending.missing_count > MISSING_BLOB_RETRY_COUNT
                || pending.failure_count >= RETRY_COUNT
            {
                return Poll::Ready(result);
            }
            let delay = MIN_RETRY_DELAY * 2_u32.saturating_pow(pending.failure_count);
            pending.failure_count += 1;
            // The calling thread may have no runtime.
            let _context = self.cache.0.runtime.enter();
            pending.retry_timer = Some(Box::pin(tokio::time::sleep(delay.min(MAX_RETRY_DELAY))));
        }
        if let Some(timer) = &mut pending.retry_timer {
            ready!(timer.poll_unpin(context));
            pending.retry_timer = None;
        }
        Poll::Ready(Ok(None))
    }

    fn request_missed_chunk(&mut self, mut request: ChunkRequest) {
        let index = request.index;
        let earlier = (self.get_misses().pending.take()).filter(|pending| pending.index == index);
        // The chunk may have been evicted between its delivery and this call.
        request.pins_chunk = earlier.is_some();
        self.get_misses().pending = Some(PendingChunk {
            index,
            delivery: self.cache.request_chunk(request),
            ..earlier.unwrap_or_default()
        });
        if !request.pins_chunk {
            self.advance_read_ahead(index, true);
        }
    }

    /// Only a range that is shorter than a segment uses excerpts. The segments of a longer one are
    /// at most three times its length.
    fn create_request(&self, index: u64, allows_excerpt: bool) -> ChunkRequest {
        let segment = Segment::from_offset(self.blob, index * CHUNK_SIZE);
        let is_short = self.range.end.saturating_sub(self.range.start) < SEGMENT_SIZE;
        ChunkRequest {
            unit: match allows_excerpt && is_short {
                true => FillUnit::fit_to_range(segment, &self.range),
                false => segment.into(),
            },
            index,
            priority: match self.requester {
                Requester::Prefetch => Priority::Prefetch,
                _ => Priority::Waiter,
            },
            is_for_gateway: self.requester
                == Requester::Peer {
                    is_for_gateway: true,
                },
            pins_chunk: false,
            is_cache_only: self.requester == Requester::CacheOnlyPeer,
        }
    }

    /// Returns a chunk from the memory tier or the page cache.
    fn find_chunk(&self, request: ChunkRequest) -> Option<Arc<Chunk>> {
        self.cache.peek_chunk(request).or_else(|| {
            let (cache, segment) = (&self.cache.0, request.unit.segment());
            let (segment_id, index) = (segment.compute_id(), request.index % CHUNKS_PER_SEGMENT);
            let (data, proof) =
                (cache.disks).read_resident_chunk((segment, segment_id), index as _)?;
            let key = ChunkKey::new(segment.into(), request.index * CHUNK_SIZE);
            let chunk = Chunk::new(key, data, proof, segment_id, Tier::Disk);
            cache.memory.insert_chunk(chunk.clone());
            cache.takedowns.record_insertion(self.blob);
            Some(chunk)
        })
    }

    fn get_misses(&mut self) -> &mut Misses {
        self.misses.get_or_insert_with(|| {
            let budget = self.cache.0.read_ahead_budget.clone();
            Box::new(Misses {
                read_ahead: ReadAhead::new(
                    budget,
                    self.range.end.div_ceil(CHUNK_SIZE),
                    Instant::now(),
                ),
                requests: VecDeque::new(),
                pending: None,
                takedown: None,
            })
        })
    }

    fn advance_read_ahead(&mut self, index: u64, is_waiting: bool) {
        let takedown = self.cache.0.takedowns.find_takedown(self.blob);
        let misses = self.get_misses();
        misses.takedown = takedown;
        let passed_count = (misses.requests).partition_point(|(ahead, _)| *ahead < index);
        misses.requests.drain(..passed_count);
        for index in misses
            .read_ahead
            .advance_to(index, is_waiting, Instant::now())
        {
            self.read_chunk_ahead(index);
        }
    }

    fn read_chunk_ahead(&mut self, index: u64) {
        let mut request = self.create_request(index, true);
        request.priority = request.priority.max(Priority::ReadAhead);
        if let Some(delivery) = self.cache.request_chunk(request) {
            self.get_misses().requests.push_back((index, delivery));
        }
    }

    /// Updates the hit counters and the eviction policies.
    fn record_chunk(&mut self, offset: u64, chunk: &Arc<Chunk>) {
        let (cache, index) = (&self.cache.0, offset / CHUNK_SIZE);
        let previous_index = self.current_index.replace(index);
        if let Some(misses) = &mut self.misses {
            misses.read_ahead.received_at = Some(Instant::now());
        }
        let earlier_reader_count = cache.memory.record_reader(chunk);
        let tier = chunk.get_tier(earlier_reader_count);
        let is_new_segment = previous_index
            .is_none_or(|previous| previous / CHUNKS_PER_SEGMENT != index / CHUNKS_PER_SEGMENT);
        // Hits on a hot chunk are sampled, because they all take the same lock.
        let is_sampled = earlier_reader_count < 64 || earlier_reader_count.is_multiple_of(16);
        if tier != Tier::Fill && is_new_segment && is_sampled {
            cache.disks.record_hit(chunk.segment_id);
        }
        if self.requester == Requester::Client {
            let length = chunk.get_end() - offset;
            METRICS.read_bytes[tier as usize]
                .inc_by(length.min(self.range.end.saturating_sub(offset)));
        }
    }
}
