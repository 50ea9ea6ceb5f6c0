//! Single flight: one [`Fetch`] per segment or excerpt serves all who lack its chunks. Does no I/O.

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use splitkey_link::fill::{FillUnit, Layout};
use splitkey_store::{Proof, SEGMENT_SIZE, Segment};
use tokio::sync::{Notify, oneshot};

use super::{
    CHUNK_SIZE, FetchError,
    memory::{Chunk, ChunkKey, MemoryTier},
    metrics::Tier,
    scheduler::Priority,
};

pub(super) const CHUNKS_PER_SEGMENT: u64 = SEGMENT_SIZE / CHUNK_SIZE;

/// A chunk that a reader lacks.
#[derive(Clone, Copy)]
pub(super) struct ChunkRequest {
    /// The segment of the chunk, or the excerpt of it that the reader needs.
    pub unit: FillUnit,
    /// Index in the blob.
    pub index: u64,
    pub priority: Priority,
    /// A peer asks this edge as a gateway.
    pub is_for_gateway: bool,
    /// The delivery holds the chunk. Otherwise the reader looks it up again, so that a reader whose
    /// client has stalled holds no memory outside the tier's limit.
    pub pins_chunk: bool,
    /// The request neither starts a fill, nor waits for one that has delivered nothing.
    pub is_cache_only: bool,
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

pub(super) type DeliveryResult = Result<Option<Arc<Chunk>>, FetchError>;
/// Completes when the requested chunk is in memory. Dropping it withdraws the request.
pub(super) type Delivery = oneshot::Receiver<DeliveryResult>;

struct OpenRequest {
    /// Index in the fetch's unit.
    chunk_index: usize,
    priority: Priority,
    pins_chunk: bool,
    is_cache_only: bool,
    created_at: Instant,
    sender: oneshot::Sender<DeliveryResult>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Stage {
    #[default]
    ReadingDisk,
    Queued(Priority),
    /// The fill has started, or the fetch has ended without one.
    Dequeued,
}

#[derive(Default)]
pub(super) struct FetchState {
    pub stage: Stage,
    pub chunks: [Option<Arc<Chunk>>; CHUNKS_PER_SEGMENT as usize],
    /// Oldest first.
    requests: Vec<OpenRequest>,
    is_for_gateway: bool,
    /// A source has delivered a chunk.
    is_arriving: bool,
}

impl FetchState {
    /// Returns `None` if all requests have been served or withdrawn.
    pub fn get_priority(&self) -> Option<Priority> {
        Some(self.find_first_request()?.priority)
    }

    /// Returns the index in the unit of the chunk that is needed first.
    pub fn get_awaited_index(&self) -> Option<usize> {
        Some(self.find_first_request()?.chunk_index)
    }

    pub fn fail_cache_only_requests(&mut self) {
        for request in (self.requests).extract_if(.., |request| request.is_cache_only) {
            let _ = request.sender.send(Err(FetchError {
                cause: "the segment is not cached".into(),
                is_missing: false,
            }));
        }
    }

    fn find_first_request(&self) -> Option<&OpenRequest> {
        let requests = self.requests.iter();
        (requests.filter(|request| !request.sender.is_closed()))
            .min_by_key(|request| request.priority)
    }
}

/// A segment or an excerpt on its way into memory. Each chunk reaches its requesters as soon as it is
/// verified.
pub struct Fetch {
    unit: FillUnit,
    segment_id: u64,
    memory: Arc<MemoryTier>,
    pub(super) state: Mutex<FetchState>,
    gateway_signal: Notify,
    /// Signals that the content has arrived with its tags, so the fill can stop.
    pub(super) push_signal: Notify,
}

impl Fetch {
    pub(super) fn new(unit: FillUnit, memory: Arc<MemoryTier>) -> Arc<Self> {
        Arc::new(Self {
            unit,
            segment_id: unit.segment().compute_id(),
            memory,
            state: Mutex::default(),
            gateway_signal: Notify::new(),
            push_signal: Notify::new(),
        })
    }

    pub fn unit(&self) -> FillUnit {
        self.unit
    }

    pub fn segment(&self) -> Segment {
        self.unit.segment()
    }

    pub fn segment_id(&self) -> u64 {
        self.segment_id
    }

    /// Returns the layout that starts with the chunk that is needed first.
    pub fn get_layout(&self) -> Layout {
        let state = self.state.lock();
        let find_missing_index = || state.chunks.iter().position(Option::is_none);
        let index = state.get_awaited_index().or_else(find_missing_index);
        Layout::new(self.unit, index.unwrap_or(0) as u8)
    }

    /// Adopts the chunks that an earlier fill has left in the memory tier.
    pub(super) fn adopt_cached_chunks(&self) {
        for range in Layout::in_order(self.unit).list_chunks() {
            if let Some(chunk) = (self.memory).peek_chunk(&ChunkKey::new(self.unit, range.start)) {
                self.add_chunk(range.start, || chunk);
            }
        }
    }

    /// Returns since when the client or peer that has waited longest for a chunk has been waiting.
    pub fn get_wait_start(&self) -> Option<Instant> {
        let state = self.state.lock();
        let request = state.find_first_request()?;
        (request.priority == Priority::Waiter).then_some(request.created_at)
    }

    /// Whether a peer has asked this edge for the unit as a gateway.
    pub fn is_for_gateway(&self) -> bool {
        self.state.lock().is_for_gateway
    }

    pub async fn wait_for_gateway_request(&self) {
        self.gateway_signal.notified().await;
    }

    pub fn is_prefetch(&self) -> bool {
        self.state.lock().get_priority() == Some(Priority::Prefetch)
    }

    pub(super) fn add_request(&self, request: ChunkRequest) -> Delivery {
        let chunk_index = match self.unit.is_excerpt() {
            true => 0,
            false => (request.index % CHUNKS_PER_SEGMENT) as usize,
        };
        let (sender, delivery) = oneshot::channel();
        let mut state = self.state.lock();
        if let Some(chunk) = &state.chunks[chunk_index] {
            let _ = sender.send(Ok(request.pins_chunk.then(|| chunk.clone())));
            return delivery;
        }
        if request.is_for_gateway && !std::mem::replace(&mut state.is_for_gateway, true) {
            self.gateway_signal.notify_one();
        }
        if state.requests.len() == state.requests.capacity() {
            state.requests.retain(|request| !request.sender.is_closed());
        }
        state.requests.push(OpenRequest {
            chunk_index,
            priority: request.priority,
            pins_chunk: request.pins_chunk,
            is_cache_only: request.is_cache_only,
            created_at: Instant::now(),
            sender,
        });
        if request.is_cache_only && state.stage != Stage::ReadingDisk && !state.is_arriving {
            state.fail_cache_only_requests();
        }
        delivery
    }

    /// Adds the chunk at the blob offset `start`, which the caller has verified, to the memory
    /// tier, and serves the requests for it. Returns whether it was the last one missing.
    pub(super) fn publish_chunk(
        &self,
        start: u64,
        data: impl Into<Bytes>,
        proof: &Arc<Proof>,
        source_tier: Tier,
    ) -> bool {
        self.state.lock().is_arriving |= source_tier == Tier::Fill;
        let key = ChunkKey::new(self.unit, start);
        let chunk = Chunk::new(key, data, proof.clone(), self.segment_id, source_tier);
        if source_tier == Tier::Fill && !self.unit.is_excerpt() {
            // The bytes are still in the CPU's cache, and the disk's writer then need not read them.
            chunk.get_checksum();
        }
        self.add_chunk(start, || {
            self.memory.insert_chunk(chunk.clone());
            chunk
        })
    }

    fn add_chunk(&self, start: u64, create_chunk: impl FnOnce() -> Arc<Chunk>) -> bool {
        let index = ((start - self.unit.range().start) / CHUNK_SIZE) as usize;
        let mut state = self.state.lock();
        if state.chunks[index].is_some() {
            return false;
        }
        let chunk = create_chunk();
        state.chunks[index] = Some(chunk.clone());
        let chunk_count = state.chunks.iter().flatten().count() as u64;
        let served = (state.requests).extract_if(.., |request| request.chunk_index == index);
        let served = Vec::from_iter(served);
        drop(state);
        for request in served {
            let _ = (request.sender).send(Ok(request.pins_chunk.then(|| chunk.clone())));
        }
        chunk_count == self.unit.size().div_ceil(CHUNK_SIZE)
    }

    pub(super) fn fail_requests(&self, error: &FetchError) {
        let requests = std::mem::take(&mut self.state.lock().requests);
        for request in requests {
            let _ = request.sender.send(Err(error.clone()));
        }
    }
}
