//! Single-flight loads: at most one task per segment or excerpt brings its chunks into memory.

use std::{
    collections::hash_map::Entry,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU8, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use splitkey_link::fill::{FillUnit, Layout};
use splitkey_store::{BlobRef, BlobStore, BlobTree, Proof, SEGMENT_SIZE, Segment};
use tokio::sync::{Semaphore, watch};

use super::{
    CHUNK_SIZE, Cache, CacheError,
    disk_index::FileKey,
    memory::{Chunk, ChunkKey, MemoryTier, Provenance},
};

pub(super) const CHUNKS_PER_SEGMENT: u64 = SEGMENT_SIZE / CHUNK_SIZE;
const _: () = assert!(CHUNKS_PER_SEGMENT == u8::BITS as u64, "chunk masks are u8");

/// A finished load keeps its chunks for waiters for one to two times this long. One that is not polled, because its
/// client has stalled, must not hold memory outside the tier's limit.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);

/// With more small or bulk fills in progress, read-ahead starts none of that size: it would only
/// delay waiting clients.
pub(super) const BUSY_FILL_COUNTS: [usize; 2] = [256, 40];
/// Once its excerpts add up to this fraction of a segment, the whole segment is filled and stored.
/// Fill is then at most 1.25 times the segment, and 5 times the groups that were requested.
const EXCERPT_FRACTION_DIVISOR: u64 = 4;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}")]
pub struct FetchError {
    pub cause: Arc<str>,
    /// Every origin has answered that it lacks the blob, so waiting is unlikely to help.
    pub is_missing: bool,
}

/// Supplies the segments that the cache lacks.
pub trait Source: Send + Sync + 'static {
    /// Passes verified streams of the load's unit to [`Load::receive_stream`] until one succeeds.
    fn fetch_segment(&self, load: Arc<Load>) -> BoxFuture<'_, Result<(), FetchError>>;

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
    fn fetch_segment(&self, load: Arc<Load>) -> BoxFuture<'_, Result<(), FetchError>> {
        let unit = load.layout.unit;
        let stream = self.stream_range(unit.segment().blob, unit.range());
        let layout = Layout::in_order(unit);
        async move {
            let result = load.receive_stream(stream, layout, || ()).await;
            result.map_err(|error| FetchError {
                cause: error.to_string().into(),
                is_missing: !self.contains(unit.segment().blob),
            })
        }
        .boxed()
    }
}

/// A chunk that a reader lacks.
#[derive(Clone, Copy)]
pub(super) struct ChunkRequest {
    /// The segment of the chunk, or the excerpt of it that the reader needs.
    pub unit: FillUnit,
    /// Index in the blob.
    pub index: u64,
    /// A peer asks this edge as a gateway.
    pub is_marked: bool,
}

impl ChunkRequest {
    /// Returns the key of the chunk, and that of the excerpt if one would do.
    pub fn list_keys(&self) -> impl Iterator<Item = ChunkKey> + use<> {
        let whole = ChunkKey::new(self.unit.segment().into(), self.index * CHUNK_SIZE);
        let excerpt =
            (self.unit.is_excerpt()).then(|| ChunkKey::new(self.unit, self.unit.range().start));
        std::iter::once(whole).chain(excerpt)
    }
}

#[derive(Default)]
struct Progress {
    chunks: [Option<Arc<Chunk>>; CHUNKS_PER_SEGMENT as usize],
    error: Option<CacheError>,
    /// The load has ended, and has given up its chunks.
    is_expired: bool,
}

impl Progress {
    fn get_result(&self, index: usize) -> Option<Result<Arc<Chunk>, CacheError>> {
        self.chunks[index]
            .clone()
            .map(Ok)
            .or_else(|| self.error.clone().map(Err))
    }
}

/// Finished loads that had waiters. A task per load would cost a wake-up when its last waiter leaves.
#[derive(Default)]
pub(super) struct FinishedLoads(Mutex<Vec<Weak<watch::Sender<Progress>>>>);

impl FinishedLoads {
    /// Must be called on a tokio runtime.
    fn add(self: &Arc<Self>, load: &Load) {
        let mut loads = self.0.lock();
        loads.push(Arc::downgrade(&load.progress));
        if loads.len() == 1 {
            tokio::spawn(self.clone().expire_loads());
        }
    }

    async fn expire_loads(self: Arc<Self>) {
        tokio::time::sleep(DELIVERY_TIMEOUT).await;
        let loads = std::mem::take(&mut *self.0.lock());
        tokio::time::sleep(DELIVERY_TIMEOUT).await;
        for progress in loads.iter().filter_map(Weak::upgrade) {
            progress.send_replace(Progress {
                is_expired: true,
                ..Default::default()
            });
        }
    }
}

/// A segment or an excerpt on its way into memory. Each chunk reaches its waiters as soon as it is
/// verified.
pub struct Load {
    /// Starts with the chunk whose request started the load.
    layout: Layout,
    pub(super) file_key: FileKey,
    memory: Arc<MemoryTier>,
    pub(super) verification_permits: Arc<Semaphore>,
    /// Chunks to read from disk. Changed only under the lock of the load table.
    requested_mask: AtomicU8,
    is_marked: AtomicBool,
    /// Each waiter holds a reference and a receiver. Read-ahead holds neither.
    progress: Arc<watch::Sender<Progress>>,
}

impl Load {
    pub fn layout(&self) -> Layout {
        self.layout
    }

    pub fn segment(&self) -> Segment {
        self.layout.unit.segment()
    }

    pub fn segment_id(&self) -> u64 {
        self.file_key.segment_id
    }

    /// Whether a peer has asked this edge for the unit as a gateway.
    pub fn is_marked(&self) -> bool {
        self.is_marked.load(Relaxed)
    }

    pub fn has_waiter(&self) -> bool {
        self.progress.receiver_count() > 0
    }

    /// Adds the chunk at the blob offset `start`, which the caller has verified, to the memory
    /// tier, and wakes its waiters.
    pub(super) fn publish_chunk(
        &self,
        start: u64,
        data: Vec<u8>,
        proof: &Arc<Proof>,
        provenance: Provenance,
    ) {
        let unit = self.layout.unit;
        let index = ((start - unit.range().start) / CHUNK_SIZE) as usize;
        if self.progress.borrow().chunks[index].is_none() {
            let key = ChunkKey::new(unit, start);
            let chunk = Chunk::new(key, data, proof.clone(), self.file_key, provenance);
            self.memory.insert_chunk(chunk.clone());
            self.progress
                .send_modify(|progress| progress.chunks[index] = Some(chunk));
        }
    }
}

impl Cache {
    /// Caches a blob of one segment that an origin has sent with its tags. Does not block.
    pub fn insert_pushed_blob(&self, content: &[u8]) {
        if content.is_empty() || content.len() as u64 > SEGMENT_SIZE {
            return;
        }
        let blob = BlobRef::from_content(content);
        let segment = Segment::from_offset(blob, 0);
        let tree = BlobTree::from_leaves(blob, BlobTree::compute_leaves(segment, content));
        let proof = Proof::decode(blob, &segment.range(), &tree.encode_proof(segment));
        let proof = Arc::new(proof.expect("the tree is that of the content"));
        let load = self.create_load(Layout::in_order(segment), false);
        for range in load.layout.list_chunks() {
            let data = content[range.start as usize..range.end as usize].to_vec();
            load.publish_chunk(range.start, data, &proof, Provenance::Fill);
        }
        let cache = self.clone();
        (self.0.runtime).spawn(async move { cache.store_segment(&load).await });
    }

    /// Starts loading a chunk at once. The future receives it even if it is evicted meanwhile.
    pub(super) fn load_chunk(
        &self,
        request: ChunkRequest,
    ) -> impl Future<Output = Result<Arc<Chunk>, CacheError>> + Send + use<> {
        let cache = self.clone();
        let request_chunk = move || {
            cache.request_chunk(request, |load, index| {
                (load.progress.clone(), load.progress.subscribe(), index)
            })
        };
        let mut chunk_or_receiver = request_chunk();
        async move {
            loop {
                let (_sender, mut receiver, index) = match chunk_or_receiver {
                    Ok(chunk) => return Ok(chunk),
                    Err(receiver) => receiver,
                };
                let _ = receiver
                    .wait_for(|progress| {
                        progress.is_expired || progress.get_result(index).is_some()
                    })
                    .await;
                if let Some(result) = receiver.borrow().get_result(index) {
                    return result;
                }
                chunk_or_receiver = request_chunk();
            }
        }
    }

    /// Starts loading a chunk that nobody waits for. Its fill is skipped if the edge is busy.
    pub(super) fn read_chunk_ahead(&self, request: ChunkRequest) {
        if self.peek_chunk(request).is_none() {
            let _ = self.request_chunk(request, |_, _| ());
        }
    }

    pub(super) fn peek_chunk(&self, request: ChunkRequest) -> Option<Arc<Chunk>> {
        (request.list_keys()).find_map(|key| self.0.memory.peek_chunk(&key))
    }

    /// Returns the chunk if it is in memory, and otherwise the result of `join` on its load and its
    /// index in that load.
    fn request_chunk<T>(
        &self,
        request: ChunkRequest,
        join: impl FnOnce(&Load, usize) -> T,
    ) -> Result<Arc<Chunk>, T> {
        let segment = request.unit.segment();
        let mut loads = self.0.loads.lock();
        if let Some(chunk) = self.peek_chunk(request) {
            return Ok(chunk);
        }
        let uses_excerpt = request.unit.is_excerpt()
            && (loads.contains_key(&request.unit)
                || !loads.contains_key(&segment.into()) && self.try_charge_excerpt(request.unit));
        let layout = if uses_excerpt {
            Layout::in_order(request.unit)
        } else {
            Layout {
                unit: segment.into(),
                first_chunk_index: (request.index % CHUNKS_PER_SEGMENT) as u8,
            }
        };
        let load = match loads.entry(layout.unit) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let load = entry.insert(self.create_load(layout, request.is_marked));
                self.0.takedowns.record_insertion(segment.blob);
                self.0.runtime.spawn(self.clone().run_load(load.clone()));
                load
            }
        };
        load.is_marked.fetch_or(request.is_marked, Relaxed);
        (load.requested_mask).fetch_or(1 << layout.first_chunk_index, Relaxed);
        Err(join(load, layout.first_chunk_index.into()))
    }

    /// Returns whether to fill `excerpt` instead of loading its segment.
    fn try_charge_excerpt(&self, excerpt: FillUnit) -> bool {
        let (segment, lengths) = (excerpt.segment(), &self.0.excerpt_lengths);
        let file_key = FileKey::from_segment(&segment);
        let length = lengths.get(&file_key.segment_id).unwrap_or(0) + excerpt.size();
        let is_allowed =
            length <= segment.size() / EXCERPT_FRACTION_DIVISOR && !self.0.disk.contains(&file_key);
        if is_allowed {
            lengths.insert(file_key.segment_id, length);
        }
        is_allowed
    }

    async fn run_load(self, load: Arc<Load>) {
        if load.layout.unit.is_excerpt() || !self.read_from_disk(&load).await {
            self.fill(load.clone()).await;
        }
        if load.has_waiter() {
            self.0.finished_loads.add(&load);
        }
    }

    /// Removes `load` from the load table if it returns true.
    async fn read_from_disk(&self, load: &Arc<Load>) -> bool {
        let mut loaded_mask = 0;
        loop {
            if self.remove_load_if(load, || load.requested_mask.load(Relaxed) == loaded_mask) {
                return true;
            }
            let requested_mask = load.requested_mask.load(Relaxed);
            if !self
                .0
                .disk
                .read_chunks(load, requested_mask & !loaded_mask)
                .await
            {
                return false;
            }
            loaded_mask = requested_mask;
        }
    }

    /// Removes `load` from the load table before it returns.
    async fn fill(&self, load: Arc<Load>) {
        let remove_if_unused = || self.remove_load_if(&load, || !load.has_waiter());
        let size_class = usize::from(load.layout.unit.is_bulk());
        let read_ahead_permit = self.0.read_ahead_permits[size_class].try_acquire();
        if read_ahead_permit.is_err() && remove_if_unused() {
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
        let started_at = Instant::now();
        match self.0.source.fetch_segment(load.clone()).await {
            Ok(()) => {
                if load.layout.unit.is_bulk() {
                    self.0
                        .read_ahead_budget
                        .record_fill_time(started_at.elapsed());
                }
                self.store_segment(&load).await;
                self.remove_load_if(&load, || true);
            }
            Err(error) => {
                self.remove_load_if(&load, || true);
                let error = CacheError::Unavailable {
                    segment: load.segment(),
                    cause: error,
                };
                load.progress
                    .send_modify(|progress| progress.error = Some(error));
            }
        }
    }

    async fn store_segment(&self, load: &Load) {
        let takedown = self.0.takedowns.find_takedown(load.segment().blob);
        if takedown.is_none() && !load.layout.unit.is_excerpt() {
            let chunks = Vec::from_iter(load.progress.borrow().chunks.iter().flatten().cloned());
            self.0.disk.write_segment(load, chunks).await;
        }
        self.0.takedowns.record_insertion(load.segment().blob);
    }

    fn create_load(&self, layout: Layout, is_marked: bool) -> Arc<Load> {
        Arc::new(Load {
            layout,
            file_key: FileKey::from_segment(&layout.unit.segment()),
            memory: self.0.memory.clone(),
            verification_permits: self.0.verification_permits.clone(),
            requested_mask: 0.into(),
            is_marked: is_marked.into(),
            progress: Arc::default(),
        })
    }

    /// Evaluates `condition` under the lock that requests take, so that none can join in between.
    fn remove_load_if(&self, load: &Load, condition: impl FnOnce() -> bool) -> bool {
        let mut loads = self.0.loads.lock();
        condition() && loads.remove(&load.layout.unit).is_some()
    }
}
