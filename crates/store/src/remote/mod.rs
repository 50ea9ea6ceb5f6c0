//! Reads the content that the local disk lacks or has corrupted (journal/remote-reads.md). Every such
//! read passes through a [`RemoteReader`], whatever needs it and wherever the content is.

mod single_flight;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, broadcast},
};

use self::single_flight::SingleFlight;
use crate::{BlobRef, SEGMENT_SIZE, Segment, VerifiedSegment};

/// Each fetch holds one copy of its segment for each request that its source has open.
pub const MAX_FETCH_COUNT: usize = 32;
const MAX_QUERY_COUNT: usize = 64;
/// A response's tags and its edge's fill read each segment at about the same time.
const CACHE_SIZE: u64 = 128 << 20;
/// The memory of a cached segment apart from its content.
const ENTRY_OVERHEAD: u64 = 512;
const MAX_ANSWER_COUNT: usize = 4096;
/// A request for an absent blob asks again every few milliseconds until its timeout.
const ANSWER_LIFETIME: Duration = Duration::from_millis(100);

/// A place that has copies of blobs. Its methods must end within a timeout of their own.
pub trait RemoteSource: Send + Sync + 'static {
    /// Returns `None` if the source lacks `segment` or does not send it in time.
    fn fetch_segment(&self, segment: Segment) -> BoxFuture<'_, Option<VerifiedSegment>>;

    /// Returns false if the source lacks `blob` or does not answer in time.
    fn contains(&self, blob: BlobRef) -> BoxFuture<'_, bool>;
}

#[derive(Clone)]
struct SegmentWeighter;

impl Weighter<Segment, Arc<VerifiedSegment>> for SegmentWeighter {
    fn weight(&self, segment: &Segment, _: &Arc<VerifiedSegment>) -> u64 {
        segment.size() + ENTRY_OVERHEAD
    }
}

#[derive(Clone, Copy)]
struct Answer {
    is_present: bool,
    expires_at: Instant,
}

/// Its methods may be called on any thread, and do not block.
#[derive(Clone)]
pub struct RemoteReader(Arc<ReaderState>);

struct ReaderState {
    source: Box<dyn RemoteSource>,
    runtime: Handle,
    segments: Cache<Segment, Arc<VerifiedSegment>, SegmentWeighter>,
    fetches: SingleFlight<Segment, Option<Arc<VerifiedSegment>>>,
    fetch_permits: Semaphore,
    answers: Cache<BlobRef, Answer>,
    queries: SingleFlight<BlobRef, bool>,
    query_permits: Semaphore,
    loss_sender: broadcast::Sender<BlobRef>,
}

impl RemoteReader {
    /// Must be called on the tokio runtime on which `source` is to run.
    pub(crate) fn new(source: impl RemoteSource, loss_sender: broadcast::Sender<BlobRef>) -> Self {
        let runtime = Handle::current();
        // Most segments are read twice in quick succession, so new ones must not be evicted first.
        let options = OptionsBuilder::new()
            .estimated_items_capacity((CACHE_SIZE / SEGMENT_SIZE) as usize)
            .weight_capacity(CACHE_SIZE)
            .hot_allocation(0.1)
            .shards(1)
            .build()
            .expect("the options are valid");
        Self(Arc::new(ReaderState {
            source: Box::new(source),
            segments: Cache::with_options(
                options,
                SegmentWeighter,
                Default::default(),
                Default::default(),
            ),
            fetches: SingleFlight::new(runtime.clone()),
            fetch_permits: Semaphore::new(MAX_FETCH_COUNT),
            answers: Cache::new(MAX_ANSWER_COUNT),
            queries: SingleFlight::new(runtime.clone()),
            query_permits: Semaphore::new(MAX_QUERY_COUNT),
            runtime,
            loss_sender,
        }))
    }

    /// Tells whether the source has `blob`.
    pub async fn contains(&self, blob: BlobRef) -> bool {
        let answer = self.0.answers.get(&blob);
        if let Some(answer) = answer.filter(|answer| Instant::now() < answer.expires_at) {
            return answer.is_present;
        }
        let state = self.0.clone();
        let query = async move {
            let _permit = state.query_permits.acquire().await;
            let answer = Answer {
                is_present: state.source.contains(blob).await,
                expires_at: Instant::now() + ANSWER_LIFETIME,
            };
            state.answers.insert(blob, answer);
            answer.is_present
        };
        self.0.queries.join(blob, query).await
    }

    pub fn get_cached_segment(&self, segment: Segment) -> Option<Arc<VerifiedSegment>> {
        self.0.segments.get(&segment)
    }

    /// Returns `None`, and reports the loss of the blob, if the source does not send `segment`.
    pub async fn read_segment(&self, segment: Segment) -> Option<Arc<VerifiedSegment>> {
        let get_neighbor = |offset| {
            let index = segment.index.checked_add_signed(offset)?;
            Some(Segment { index, ..segment }).filter(|neighbor| neighbor.size() > 0)
        };
        let is_sequential =
            get_neighbor(-1).is_some_and(|previous| self.0.segments.contains_key(&previous));
        let fetch = self.start_fetch(segment);
        if let Some(next) = get_neighbor(1).filter(|_| is_sequential) {
            self.read_ahead(next);
        }
        fetch.await
    }

    /// Passes the result of [`Self::read_segment`] to `use_segment`, on a thread that may block.
    pub fn spawn_read(
        &self,
        segment: Segment,
        use_segment: impl FnOnce(Option<Arc<VerifiedSegment>>) + Send + 'static,
    ) {
        let reader = self.clone();
        self.0.runtime.spawn(async move {
            let result = reader.read_segment(segment).await;
            tokio::task::spawn_blocking(|| use_segment(result));
        });
    }

    /// Starts fetching `segment` into the cache, unless half of the fetches are in use.
    pub fn read_ahead(&self, segment: Segment) {
        if self.0.fetch_permits.available_permits() > MAX_FETCH_COUNT / 2
            && !self.0.segments.contains_key(&segment)
        {
            self.0.runtime.spawn(self.start_fetch(segment));
        }
    }

    fn start_fetch(
        &self,
        segment: Segment,
    ) -> impl Future<Output = Option<Arc<VerifiedSegment>>> + use<> {
        let state = self.0.clone();
        let fetch = async move {
            // Checked within the flight, because an earlier one may have just ended.
            if let Some(cached) = state.segments.get(&segment) {
                return Some(cached);
            }
            let _permit = state.fetch_permits.acquire().await;
            let result = state.source.fetch_segment(segment).await.map(Arc::new);
            match &result {
                Some(fetched) => state.segments.insert(segment, fetched.clone()),
                None => {
                    state.answers.remove(&segment.blob);
                    let _ = state.loss_sender.send(segment.blob);
                }
            }
            result
        };
        self.0.fetches.join(segment, fetch)
    }
}
