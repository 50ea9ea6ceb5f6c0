//! Non-blocking reads of one blob, with read-ahead that follows the consumer's speed.

use std::{
    ops::Range,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use backon::{ExponentialBuilder, Retryable};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use splitkey_link::fill::FillUnit;
use splitkey_store::{BlobRef, SEGMENT_SIZE, Segment};

use super::{
    CHUNK_SIZE, Cache, CacheError,
    disk_index::FileKey,
    load::{CHUNKS_PER_SEGMENT, ChunkRequest},
    memory::{Chunk, ChunkUse},
    metrics::{METRICS, Tier},
    read_ahead::{Access, Window},
    takedowns::Takedown,
};

/// Delays between a client's attempts to load a chunk. They outlast an outage of all origins.
const RETRY_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(50))
    .with_max_delay(Duration::from_secs(2))
    .with_total_delay(Some(Duration::from_mins(5)))
    .without_max_times();
/// Retries while every origin lacks the blob. They take 5 s, in which an origin can repair it.
const MISSING_BLOB_RETRY_COUNT: usize = 7;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Requester {
    Client,
    /// Gets no retries, because it has other sources, and is not counted in the hit ratio.
    Peer {
        is_marked: bool,
    },
}

/// Reads one blob from any thread, with or without a runtime. An idle reader holds no content.
pub struct Reader {
    cache: Cache,
    blob: BlobRef,
    range: Range<u64>,
    requester: Requester,
    /// The chunk that the last call missed.
    pending: Option<PendingChunk>,
    /// The chunk that was last returned.
    current_index: Option<u64>,
    /// Of the previous chunk and the current one.
    uses: [Option<ChunkUse>; 2],
    /// Absent until the first miss, so that hits do not read the clock.
    window: Option<Window>,
    takedown: Option<Takedown>,
}

struct PendingChunk {
    index: u64,
    chunk: BoxFuture<'static, Result<Arc<Chunk>, CacheError>>,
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
            pending: None,
            current_index: None,
            uses: [None, None],
            window: None,
            takedown: None,
        }
    }

    pub fn blob(&self) -> BlobRef {
        self.blob
    }

    /// Returns the verified bytes from `offset` to the end of their chunk, which is a multiple of
    /// 64 KiB or the end of the blob. On a miss, starts a load and wakes `context` when the chunk has arrived.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        offset: u64,
    ) -> Poll<Result<Bytes, CacheError>> {
        self.poll_chunk(context, offset)
            .map_ok(|chunk| chunk.slice_from(offset))
    }

    /// Starts the fills that the first read would start, unless the edge is busy. Does not block.
    pub fn prefetch(&mut self) {
        if self.range.is_empty() || self.current_index.is_some() || self.window.is_some() {
            return;
        }
        let request = self.create_request(self.range.start / CHUNK_SIZE, true);
        let is_on_disk =
            || (self.cache.0.disk).contains(&FileKey::from_segment(&request.unit.segment()));
        if self.cache.peek_chunk(request).is_some() || is_on_disk() {
            return;
        }
        if request.unit.is_excerpt() {
            // An excerpt is not stored, so it is filled again if it is evicted before its read.
            if self.open_window(Instant::now()).try_reserve_first_chunk() {
                self.cache.read_chunk_ahead(request);
            }
        } else {
            self.cache.read_chunk_ahead(request);
            self.extend_read_ahead(request.index, Access::Absent);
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
        if self
            .pending
            .as_ref()
            .is_none_or(|pending| pending.index != index)
        {
            // A consumer may read outside the range that it announced.
            let request = self.create_request(index, self.range.contains(&offset));
            if let Some(chunk) = self.find_chunk(request) {
                if self.is_new_chunk(index) {
                    self.pending = None;
                    self.extend_read_ahead(index, Access::Hit);
                    self.record_chunk(offset, &chunk);
                }
                return Poll::Ready(Ok(chunk));
            }
            self.takedown = self.cache.0.takedowns.find_takedown(blob);
            let is_loading = self.cache.0.loads.lock().contains_key(&request.unit);
            let access = if is_loading {
                Access::Loading
            } else {
                Access::Absent
            };
            self.pending = Some(PendingChunk {
                index,
                chunk: self.load_with_retries(request).boxed(),
            });
            self.extend_read_ahead(index, access);
        }
        let result = ready!(
            self.pending
                .as_mut()
                .expect("a miss sets it")
                .chunk
                .poll_unpin(context)
        );
        self.pending = None;
        Poll::Ready(result.inspect(|chunk| self.record_chunk(offset, chunk)))
    }

    /// Only a range that is shorter than a segment uses excerpts. The segments of a longer one are
    /// at most three times its length.
    fn create_request(&self, index: u64, allows_excerpt: bool) -> ChunkRequest {
        let segment = Segment::from_offset(self.blob, index * CHUNK_SIZE);
        let is_short = self.range.end.saturating_sub(self.range.start) < SEGMENT_SIZE;
        let unit = if allows_excerpt && is_short {
            FillUnit::fit_to_range(segment, &self.range)
        } else {
            segment.into()
        };
        let is_marked = self.requester == Requester::Peer { is_marked: true };
        ChunkRequest {
            unit,
            index,
            is_marked,
        }
    }

    /// Returns a chunk from the memory tier or the page cache.
    fn find_chunk(&self, request: ChunkRequest) -> Option<Arc<Chunk>> {
        self.cache.peek_chunk(request).or_else(|| {
            let (cache, index) = (&self.cache.0, (request.index % CHUNKS_PER_SEGMENT) as usize);
            let chunk = cache
                .disk
                .read_resident_chunk(request.unit.segment(), index)?;
            cache.memory.insert_chunk(chunk.clone());
            Some(chunk)
        })
    }

    /// A consumer returns to the previous chunk after a short write.
    fn is_new_chunk(&self, index: u64) -> bool {
        self.current_index
            .is_none_or(|current| index != current && index + 1 != current)
    }

    fn load_with_retries(
        &self,
        request: ChunkRequest,
    ) -> impl Future<Output = Result<Arc<Chunk>, CacheError>> + use<> {
        let (cache, requester) = (self.cache.clone(), self.requester);
        let mut first_attempt = Some(cache.load_chunk(request));
        let runtime = cache.0.runtime.clone();
        let mut missing_count = 0;
        let is_retryable = move |error: &CacheError| {
            let is_missing =
                matches!(error, CacheError::Unavailable { cause, .. } if cause.is_missing);
            missing_count += usize::from(is_missing);
            requester == Requester::Client && missing_count <= MISSING_BLOB_RETRY_COUNT
        };
        (move || {
            first_attempt
                .take()
                .unwrap_or_else(|| cache.load_chunk(request))
        })
        .retry(RETRY_BACKOFF)
        // The calling thread may have no runtime.
        .sleep(move |delay| {
            let _context = runtime.enter();
            tokio::time::sleep(delay)
        })
        .when(is_retryable)
    }

    fn open_window(&mut self, now: Instant) -> &mut Window {
        self.window.get_or_insert_with(|| {
            let end_index = self.range.end.div_ceil(CHUNK_SIZE);
            Window::new(self.cache.0.read_ahead_budget.clone(), end_index, now)
        })
    }

    fn extend_read_ahead(&mut self, index: u64, access: Access) {
        if access == Access::Hit && self.window.is_none() {
            return;
        }
        let now = Instant::now();
        let is_first_read = self.current_index.is_none();
        let window = self.open_window(now);
        if is_first_read {
            // The time between a prefetch and the first read says nothing about the consumer.
            window.received_at = now;
        }
        for index in window.advance_to(index, access, now) {
            self.cache
                .read_chunk_ahead(self.create_request(index, true));
        }
    }

    /// Updates the hit counters and the eviction policies.
    fn record_chunk(&mut self, offset: u64, chunk: &Arc<Chunk>) {
        let index = offset / CHUNK_SIZE;
        let previous_index = self.current_index.replace(index);
        if let Some(window) = &mut self.window {
            window.received_at = Instant::now();
        }
        if index + 1 >= self.range.end.div_ceil(CHUNK_SIZE) {
            self.window = None;
        }
        let earlier_reader_count = self.cache.0.memory.record_reader(chunk);
        let tier = chunk.get_tier(earlier_reader_count);
        self.uses.rotate_left(1);
        if let Some(chunk_use) =
            std::mem::replace(&mut self.uses[1], chunk.begin_use(earlier_reader_count))
        {
            self.cache.0.memory.end_use(chunk_use);
        }
        let is_new_segment = previous_index
            .is_none_or(|previous| previous / CHUNKS_PER_SEGMENT != index / CHUNKS_PER_SEGMENT);
        // The disk index has one lock, so hits on a hot chunk are sampled.
        let is_sampled = earlier_reader_count < 64 || earlier_reader_count.is_multiple_of(16);
        if tier != Tier::Fill && is_new_segment && is_sampled {
            self.cache.0.disk.record_hit(&chunk.file_key);
        }
        if self.requester == Requester::Client {
            let length = chunk.get_end() - offset;
            METRICS.read_bytes[tier as usize]
                .inc_by(length.min(self.range.end.saturating_sub(offset)));
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        for chunk_use in self.uses.iter_mut().filter_map(Option::take) {
            self.cache.0.memory.end_use(chunk_use);
        }
    }
}
