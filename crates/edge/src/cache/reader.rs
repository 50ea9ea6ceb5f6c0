//! Non-blocking reads of one blob, with read-ahead that follows the consumer's speed.

use std::{
    io,
    ops::Range,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use splitkey_store::{BlobRef, Segment};

use super::{
    BLOCK_SIZE, Cache, CacheError,
    load::BLOCKS_PER_SEGMENT,
    memory::{Block, BlockKey},
    metrics::{METRICS, Tier},
    read_ahead::{Access, Window},
    segment_file::Trailer,
};

use crate::relay::ContentSource;

/// Delays between a client's attempts to load a block. They outlast the restart of an origin.
const RETRY_DELAYS_MILLISECONDS: [u64; 7] = [0, 100, 250, 500, 1000, 1500, 2000];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Requester {
    Client,
    /// Gets no retries, because it has other sources, and is not counted in the hit ratio.
    Peer,
}

/// Reads one blob from any thread, with or without a runtime. An idle reader holds no content.
pub struct Reader {
    cache: Cache,
    blob: BlobRef,
    end: u64,
    requester: Requester,
    /// The block that the last call missed.
    pending: Option<PendingBlock>,
    /// The block that was last returned.
    current_index: Option<u64>,
    /// Absent until the first miss, so that hits do not read the clock.
    window: Option<Window>,
    /// The trailer of the segment that was last read from the page cache.
    trailer: Option<Box<Trailer>>,
}

struct PendingBlock {
    index: u64,
    block: BoxFuture<'static, Result<Arc<Block>, CacheError>>,
}

impl Reader {
    pub(super) fn new(cache: Cache, blob: BlobRef, end: u64, requester: Requester) -> Self {
        Self {
            cache,
            blob,
            end: end.min(blob.size),
            requester,
            pending: None,
            current_index: None,
            window: None,
            trailer: None,
        }
    }

    pub fn blob(&self) -> BlobRef {
        self.blob
    }

    /// Returns the verified bytes from `offset` to the next multiple of [`BLOCK_SIZE`] or the end
    /// of the blob. On a miss, starts a load and wakes `context` when the block has arrived.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        offset: u64,
    ) -> Poll<Result<Bytes, CacheError>> {
        self.poll_block(context, offset)
            .map_ok(|block| block.slice_from(offset))
    }

    pub(super) fn poll_block(
        &mut self,
        context: &mut Context<'_>,
        offset: u64,
    ) -> Poll<Result<Arc<Block>, CacheError>> {
        let (blob, index) = (self.blob, offset / BLOCK_SIZE);
        if offset >= blob.size {
            return Poll::Ready(Err(CacheError::OutOfRange { blob, offset }));
        }
        if self
            .pending
            .as_ref()
            .is_none_or(|pending| pending.index != index)
        {
            if let Some(block) = self.find_block(index) {
                if self.is_new_block(index) {
                    self.pending = None;
                    self.extend_read_ahead(index, Access::Hit);
                    self.record_block(offset, &block);
                }
                return Poll::Ready(Ok(block));
            }
            let is_loading = self
                .cache
                .0
                .loads
                .lock()
                .contains_key(&Segment::from_offset(blob, offset));
            let access = if is_loading {
                Access::Loading
            } else {
                Access::Absent
            };
            self.pending = Some(PendingBlock {
                index,
                block: self.load_with_retries((blob, index)).boxed(),
            });
            self.extend_read_ahead(index, access);
        }
        let result = ready!(
            self.pending
                .as_mut()
                .expect("a miss sets it")
                .block
                .poll_unpin(context)
        );
        self.pending = None;
        Poll::Ready(result.inspect(|block| self.record_block(offset, block)))
    }

    /// Returns a block from the memory tier or the page cache.
    fn find_block(&mut self, index: u64) -> Option<Arc<Block>> {
        let (cache, key) = (&self.cache.0, (self.blob, index));
        cache.memory.peek_block(&key).or_else(|| {
            let block = Arc::new(cache.disk.read_resident_block(key, &mut self.trailer)?);
            cache.memory.insert_block(key, block.clone());
            Some(block)
        })
    }

    /// A consumer returns to the previous block after a short write.
    fn is_new_block(&self, index: u64) -> bool {
        self.current_index
            .is_none_or(|current| index != current && index + 1 != current)
    }

    fn load_with_retries(
        &self,
        key: BlockKey,
    ) -> impl Future<Output = Result<Arc<Block>, CacheError>> + use<> {
        let (cache, requester) = (self.cache.clone(), self.requester);
        let first_attempt = cache.load_block(key);
        async move {
            let mut result = first_attempt.await;
            for delay in RETRY_DELAYS_MILLISECONDS {
                if result.is_ok() || requester == Requester::Peer {
                    break;
                }
                let sleep = async move { tokio::time::sleep(Duration::from_millis(delay)).await };
                let _ = cache.0.runtime.spawn(sleep).await;
                result = cache.load_block(key).await;
            }
            result
        }
    }

    fn extend_read_ahead(&mut self, index: u64, access: Access) {
        if access == Access::Hit && self.window.is_none() {
            return;
        }
        let now = Instant::now();
        let window = self
            .window
            .get_or_insert_with(|| Window::new(self.cache.0.read_ahead_budget.clone(), now));
        let indexes = window.advance_to(index, access, now);
        for index in indexes.start..indexes.end.min(self.end.div_ceil(BLOCK_SIZE)) {
            self.cache.read_block_ahead((self.blob, index));
        }
    }

    /// Updates the hit counters and the eviction policies.
    fn record_block(&mut self, offset: u64, block: &Block) {
        let index = offset / BLOCK_SIZE;
        let previous_index = self.current_index.replace(index);
        if let Some(window) = &mut self.window {
            window.received_at = Instant::now();
        }
        if index + 1 >= self.end.div_ceil(BLOCK_SIZE) {
            (self.window, self.trailer) = (None, None);
        }
        let earlier_reader_count = self
            .cache
            .0
            .memory
            .record_reader(&(self.blob, index), block);
        let tier = if earlier_reader_count == 0 {
            block.loaded_from
        } else {
            Tier::Memory
        };
        let is_new_segment = previous_index
            .is_none_or(|previous| previous / BLOCKS_PER_SEGMENT != index / BLOCKS_PER_SEGMENT);
        // The disk index has one lock, so hits on a hot block are sampled.
        let is_sampled = earlier_reader_count < 64 || earlier_reader_count.is_multiple_of(16);
        if tier != Tier::Fill && is_new_segment && is_sampled {
            self.cache.0.disk.record_hit(&block.file_key);
        }
        if self.requester == Requester::Client {
            let length = block.data.len() as u64 - offset % BLOCK_SIZE;
            METRICS.read_bytes[tier as usize].inc_by(length.min(self.end.saturating_sub(offset)));
        }
    }
}

impl ContentSource for Cache {
    type Reader = Reader;

    fn open_reader(&self, blob: BlobRef, range: Range<u64>) -> Reader {
        Cache::open_reader(self, blob, range)
    }

    fn poll_read(
        reader: &mut Reader,
        context: &mut Context<'_>,
        offset: u64,
    ) -> Poll<io::Result<Bytes>> {
        reader.poll_read(context, offset).map_err(io::Error::other)
    }
}
