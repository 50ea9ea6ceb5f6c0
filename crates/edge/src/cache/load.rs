//! Single-flight loads: at most one task per segment brings its blocks into memory.

use std::{
    collections::hash_map::Entry,
    fmt::Display,
    ops::Range,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, future::BoxFuture};
use splitkey_link::fill::is_bulk;
use splitkey_store::{BlobStore, Proof, SEGMENT_SIZE, Segment, VerifyError};
use tokio::sync::{Semaphore, watch};

use super::{
    BLOCK_SIZE, Cache, CacheError,
    disk_index::FileKey,
    memory::{Block, BlockKey, MemoryTier},
    metrics::Tier,
};

pub(super) const BLOCKS_PER_SEGMENT: u64 = SEGMENT_SIZE / BLOCK_SIZE;
const _: () = assert!(BLOCKS_PER_SEGMENT == u8::BITS as u64, "block masks are u8");

/// How long a finished load keeps its blocks for waiters. One that is not polled, because its
/// client has stalled, must not hold memory outside the tier's limit.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);

/// With more loads in progress, read-ahead starts no fill: it would only delay waiting clients.
const BUSY_LOAD_COUNT: usize = 32;
const MAX_PIECE_COUNT: usize = 4;

/// Supplies the segments that the cache lacks.
pub trait Source: Send + Sync + 'static {
    /// Passes verified streams of the segment to [`Load::receive_stream`] until one succeeds.
    fn fetch_segment(&self, load: Arc<Load>) -> BoxFuture<'_, anyhow::Result<()>>;

    /// Returns the semaphore that bounds concurrent fills like `load`, through their disk writes.
    fn get_fill_permits(&self, _load: &Load) -> &Semaphore {
        static UNLIMITED: Semaphore = Semaphore::const_new(Semaphore::MAX_PERMITS);
        &UNLIMITED
    }

    /// Whether this edge keeps the segment for its region.
    fn is_regional_owner(&self, _segment_id: u64) -> bool {
        false
    }
}

/// Backs a cache with a local store, for use without a network.
impl Source for BlobStore {
    fn fetch_segment(&self, load: Arc<Load>) -> BoxFuture<'_, anyhow::Result<()>> {
        let stream = self.stream_range(load.segment.blob, load.segment.range());
        async move { Ok(load.receive_stream(stream, 0).await?) }.boxed()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ReceiveError {
    #[error(transparent)]
    Corrupt(#[from] VerifyError),
    #[error("stream interrupted: {0}")]
    Interrupted(String),
}

#[derive(Default)]
struct Progress {
    blocks: [Option<Arc<Block>>; BLOCKS_PER_SEGMENT as usize],
    error: Option<CacheError>,
}

impl Progress {
    fn get_result(&self, index: usize) -> Option<Result<Arc<Block>, CacheError>> {
        self.blocks[index]
            .clone()
            .map(Ok)
            .or_else(|| self.error.clone().map(Err))
    }
}

/// A segment on its way into memory. Each block reaches its waiters as soon as it is verified.
pub struct Load {
    segment: Segment,
    /// Index in the segment of the block whose request started the load.
    first_block_index: u8,
    pub(super) file_key: FileKey,
    memory: Arc<MemoryTier>,
    verification_permits: Arc<Semaphore>,
    /// Blocks to read from disk. Changed only under the lock of the load table.
    requested_mask: AtomicU8,
    /// Each waiter holds a receiver. Read-ahead holds none.
    progress: watch::Sender<Progress>,
}

impl Load {
    pub fn segment(&self) -> Segment {
        self.segment
    }

    pub fn segment_id(&self) -> u64 {
        self.file_key.segment_id
    }

    pub fn first_block_index(&self) -> u8 {
        self.first_block_index
    }

    pub fn has_waiter(&self) -> bool {
        self.progress.receiver_count() > 0
    }

    pub fn count_blocks(&self) -> u32 {
        self.progress.borrow().blocks.iter().flatten().count() as u32
    }

    /// Verifies and publishes the verified stream of the whole segment, whose blocks are rotated
    /// so that `first_block_index` comes first. Calls may overlap.
    pub async fn receive_stream(
        &self,
        stream: impl Stream<Item = Result<Bytes, impl Display>>,
        first_block_index: u8,
    ) -> Result<(), ReceiveError> {
        let (blob, range) = (self.segment.blob, self.segment.range());
        let (mut stream, mut chunk) = (pin!(stream), Bytes::new());
        let encoded = read_exact(
            &mut stream,
            &mut chunk,
            Proof::get_encoded_size(blob, &range),
        )
        .await?;
        let proof = Arc::new(Proof::decode(blob, &range, &encoded.concat())?);
        let list_blocks = || self.list_block_ranges().enumerate();
        let first_index = usize::from(first_block_index);
        for (index, block_range) in list_blocks()
            .skip(first_index)
            .chain(list_blocks().take(first_index))
        {
            let pieces = read_exact(
                &mut stream,
                &mut chunk,
                (block_range.end - block_range.start) as usize,
            )
            .await?;
            let _permit = if is_bulk(&self.segment) {
                let permit = self.verification_permits.acquire().await;
                tokio::task::yield_now().await;
                Some(permit)
            } else {
                None
            };
            let data = pieces.concat();
            proof.verify_data(block_range.start, &data)?;
            self.publish_block(index, data, &proof, Tier::Fill);
        }
        Ok(())
    }

    pub(super) fn list_block_ranges(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let Range { start, end } = self.segment.range();
        (start..end)
            .step_by(BLOCK_SIZE as usize)
            .map(move |start| start..start + BLOCK_SIZE.min(end - start))
    }

    /// Adds a block that the caller has verified to the memory tier, and wakes its waiters.
    pub(super) fn publish_block(
        &self,
        index: usize,
        data: Vec<u8>,
        proof: &Arc<Proof>,
        loaded_from: Tier,
    ) {
        let block_index = self.segment.index * BLOCKS_PER_SEGMENT + index as u64;
        if self.progress.borrow().blocks[index].is_none() {
            let block = Arc::new(Block {
                data: data.into(),
                proof: proof.clone(),
                file_key: self.file_key,
                loaded_from,
                reader_count: 0.into(),
            });
            self.memory
                .insert_block((self.segment.blob, block_index), block.clone());
            self.progress
                .send_modify(|progress| progress.blocks[index] = Some(block));
        }
    }
}

/// Takes `length` bytes from `chunk` and then `stream`, leaving the unread rest in `chunk`.
async fn read_exact(
    stream: &mut (impl Stream<Item = Result<Bytes, impl Display>> + Unpin),
    chunk: &mut Bytes,
    mut length: usize,
) -> Result<Vec<Bytes>, ReceiveError> {
    let (mut pieces, mut copied_tail) = (Vec::new(), Vec::new());
    while length > 0 {
        if chunk.is_empty() {
            *chunk = match stream.next().await {
                Some(Ok(chunk)) => chunk,
                Some(Err(error)) => return Err(ReceiveError::Interrupted(error.to_string())),
                None => return Err(ReceiveError::Interrupted("it ended early".into())),
            };
        }
        let piece = chunk.split_to(chunk.len().min(length));
        length -= piece.len();
        // Each piece keeps a receive buffer alive, so a peer must not be able to send many.
        if pieces.len() < MAX_PIECE_COUNT {
            pieces.push(piece);
        } else {
            copied_tail.extend_from_slice(&piece);
        }
    }
    pieces.push(copied_tail.into());
    Ok(pieces)
}

impl Cache {
    /// Starts loading a block at once. The future receives it even if it is evicted meanwhile.
    pub(super) fn load_block(
        &self,
        key: BlockKey,
    ) -> impl Future<Output = Result<Arc<Block>, CacheError>> + Send + use<> {
        let index = (key.1 % BLOCKS_PER_SEGMENT) as usize;
        let cache = self.clone();
        let request_block = move || cache.request_block(key, |load| load.progress.subscribe());
        let mut block_or_receiver = request_block();
        async move {
            loop {
                let mut receiver = match block_or_receiver {
                    Ok(block) => return Ok(block),
                    Err(receiver) => receiver,
                };
                let _ = receiver
                    .wait_for(|progress| progress.get_result(index).is_some())
                    .await;
                if let Some(result) = receiver.borrow().get_result(index) {
                    return result;
                }
                block_or_receiver = request_block();
            }
        }
    }

    /// Starts loading a block that nobody waits for. Its fill is skipped if the edge is busy.
    pub(super) fn read_block_ahead(&self, key: BlockKey) {
        if self.0.memory.peek_block(&key).is_none() {
            let _ = self.request_block(key, |_| ());
        }
    }

    /// Returns the block if it is in memory, and otherwise the result of `join` on its load.
    fn request_block<T>(
        &self,
        key: BlockKey,
        join: impl FnOnce(&Load) -> T,
    ) -> Result<Arc<Block>, T> {
        let segment = get_segment(key);
        let mut loads = self.0.loads.lock();
        if let Some(block) = self.0.memory.peek_block(&key) {
            return Ok(block);
        }
        let index = (key.1 % BLOCKS_PER_SEGMENT) as u8;
        let load = match loads.entry(segment) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let load = entry.insert(Arc::new(Load {
                    segment,
                    first_block_index: index,
                    file_key: FileKey::from_segment(&segment),
                    memory: self.0.memory.clone(),
                    verification_permits: self.0.verification_permits.clone(),
                    requested_mask: 0.into(),
                    progress: watch::Sender::default(),
                }));
                self.0.runtime.spawn(self.clone().run_load(load.clone()));
                load
            }
        };
        load.requested_mask.fetch_or(1 << index, Relaxed);
        Err(join(load))
    }

    async fn run_load(self, load: Arc<Load>) {
        self.read_or_fill(load.clone()).await;
        let _ = tokio::time::timeout(DELIVERY_TIMEOUT, load.progress.closed()).await;
        load.progress.send_replace(Progress::default());
    }

    /// Removes `load` from the load table before it returns.
    async fn read_or_fill(&self, load: Arc<Load>) {
        let mut loaded_mask = 0;
        loop {
            if self.remove_load_if(&load, || load.requested_mask.load(Relaxed) == loaded_mask) {
                return;
            }
            let requested_mask = load.requested_mask.load(Relaxed);
            if !self
                .0
                .disk
                .read_blocks(&load, requested_mask & !loaded_mask)
                .await
            {
                break;
            }
            loaded_mask = requested_mask;
        }
        let remove_if_unused = || self.remove_load_if(&load, || !load.has_waiter());
        let is_busy = self.0.loads.lock().len() > BUSY_LOAD_COUNT;
        if is_busy && remove_if_unused() {
            return;
        }
        let permits = self.0.source.get_fill_permits(&load);
        let _permit = match permits.try_acquire() {
            Ok(permit) => permit,
            Err(_) if remove_if_unused() => return,
            Err(_) => match permits.acquire().await {
                _ if remove_if_unused() => return,
                permit => permit.expect("the semaphore is never closed"),
            },
        };
        match self.0.source.fetch_segment(load.clone()).await {
            Ok(()) => {
                let blocks = load
                    .progress
                    .borrow()
                    .blocks
                    .iter()
                    .flatten()
                    .cloned()
                    .collect();
                self.0.disk.write_segment(&load, blocks).await;
                self.remove_load_if(&load, || true);
            }
            Err(error) => {
                self.remove_load_if(&load, || true);
                let error = CacheError::Unavailable {
                    segment: load.segment,
                    cause: format!("{error:#}").into(),
                };
                load.progress
                    .send_modify(|progress| progress.error = Some(error));
            }
        }
    }

    /// Evaluates `condition` under the lock that requests take, so that none can join in between.
    fn remove_load_if(&self, load: &Load, condition: impl FnOnce() -> bool) -> bool {
        let mut loads = self.0.loads.lock();
        condition() && loads.remove(&load.segment).is_some()
    }
}

fn get_segment((blob, block_index): BlockKey) -> Segment {
    Segment::from_offset(blob, block_index * BLOCK_SIZE)
}
