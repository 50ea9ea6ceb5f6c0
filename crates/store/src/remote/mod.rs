//! Reads the content that the local disk lacks or has corrupted (journal/remote-reads.md). Every such
//! read passes through a [`RemoteReader`], whatever needs it and wherever the content is.

mod deadline;
mod read_ahead;
mod single_flight;
mod source;

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, broadcast},
};

pub use self::{
    deadline::Diversion,
    source::{RemoteSource, SourceRole},
};
use self::{deadline::ReadDeadlines, read_ahead::ReadAheadMarks, single_flight::SingleFlight};
use crate::{
    BlobRef, CacheClass, SEGMENT_SIZE, Segment, SegmentCache, VerifiedSegment,
    blob_store::READ_SIZE, verified_segment::contains_range,
};

/// Whole segments that are fetched at once; shorter fetches count by their size, in chunks. Each holds
/// one copy of its content for each request that its source has open.
pub const MAX_FETCH_COUNT: usize = 32;
const MAX_FETCHED_CHUNK_COUNT: usize = MAX_FETCH_COUNT * (SEGMENT_SIZE / READ_SIZE) as usize;
const MAX_QUERY_COUNT: usize = 64;
/// A response's tags and its edge's fill read each segment at about the same time.
const CACHE_SIZE: u64 = 128 << 20;
/// The memory of a cached segment apart from its content.
const ENTRY_OVERHEAD: u64 = 512;
const MAX_ANSWER_COUNT: usize = 4096;
/// A request for an absent blob asks again every few milliseconds until its timeout.
const ANSWER_LIFETIME: Duration = Duration::from_millis(100);
/// As many as an origin admits at once by default.
const MAX_CHARGE_COUNT: usize = 16_384;
/// Of a charge whose fetch never starts.
const CHARGE_LIFETIME: Duration = Duration::from_secs(6);
const FAILURE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A range within one segment.
#[derive(Clone, PartialEq, Eq, Hash)]
struct FetchUnit {
    segment: Segment,
    range: Range<u64>,
}

impl FetchUnit {
    fn from_segment(segment: Segment) -> Self {
        let range = segment.range();
        Self { segment, range }
    }

    fn get_chunk_count(&self) -> u32 {
        (self.range.end - self.range.start)
            .div_ceil(READ_SIZE)
            .max(1) as u32
    }
}

#[derive(Clone)]
struct ContentWeighter;

impl Weighter<FetchUnit, Arc<VerifiedSegment>> for ContentWeighter {
    fn weight(&self, _: &FetchUnit, content: &Arc<VerifiedSegment>) -> u64 {
        let range = content.get_range();
        range.end - range.start + ENTRY_OVERHEAD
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
    contents: Cache<FetchUnit, Arc<VerifiedSegment>, ContentWeighter>,
    disk_cache: Option<SegmentCache>,
    /// One for each chunk that waits for `disk_cache`. Further ones are not written.
    write_permits: Arc<Semaphore>,
    marks: ReadAheadMarks,
    fetches: SingleFlight<FetchUnit, Option<Arc<VerifiedSegment>>>,
    /// For owned segments, and for the others. A fetch of those waits for one of their owner's, so with
    /// shared permits two origins could wait for each other.
    fetch_permits: [Semaphore; 2],
    /// The segments whose next or running fetch has been charged to some client, with the expiry of that.
    charges: Cache<Segment, Instant>,
    answers: Cache<(BlobRef, Range<u64>), Answer>,
    queries: SingleFlight<(BlobRef, Range<u64>), bool>,
    query_permits: Semaphore,
    loss_sender: broadcast::Sender<BlobRef>,
    deadlines: ReadDeadlines,
}

impl RemoteReader {
    /// Must be called on the tokio runtime on which `source` is to run.
    pub(crate) fn new(
        source: impl RemoteSource,
        disk_cache: Option<SegmentCache>,
        loss_sender: broadcast::Sender<BlobRef>,
    ) -> Self {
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
            contents: Cache::with_options(
                options,
                ContentWeighter,
                Default::default(),
                Default::default(),
            ),
            disk_cache,
            write_permits: Arc::new(Semaphore::new(2 * MAX_FETCHED_CHUNK_COUNT)),
            marks: ReadAheadMarks::new(),
            fetches: SingleFlight::new(runtime.clone()),
            fetch_permits: [(); 2].map(|()| Semaphore::new(MAX_FETCHED_CHUNK_COUNT)),
            charges: Cache::new(MAX_CHARGE_COUNT),
            answers: Cache::new(MAX_ANSWER_COUNT),
            queries: SingleFlight::new(runtime.clone()),
            query_permits: Semaphore::new(MAX_QUERY_COUNT),
            runtime,
            loss_sender,
            deadlines: ReadDeadlines::default(),
        }))
    }

    pub fn get_source_role(&self) -> SourceRole {
        self.0.source.get_role()
    }

    /// See [`RemoteSource::is_metered`].
    pub fn is_metered(&self) -> bool {
        self.0.source.is_metered()
    }

    pub fn get_disk_cache(&self) -> Option<&SegmentCache> {
        self.0.disk_cache.as_ref()
    }

    /// Tells whether memory or the disk cache has `segment`.
    pub fn is_cached(&self, segment: Segment) -> bool {
        self.get_disk_cache()
            .is_some_and(|cache| cache.contains(segment))
            || (self.0.contents).contains_key(&FetchUnit::from_segment(segment))
    }

    /// Makes [`Self::is_fetch_charged`] true until a fetch of `segment` ends, with any result.
    pub fn record_charge(&self, segment: Segment, now: Instant) {
        self.0.charges.insert(segment, now + CHARGE_LIFETIME);
    }

    /// Tells whether a read of `segment` would join a fetch that has been charged to some client.
    pub fn is_fetch_charged(&self, segment: Segment, now: Instant) -> bool {
        (self.0.charges.peek(&segment)).is_some_and(|expiry| now < expiry)
    }

    /// Tells whether a response with `range` of `blob` may start. From a bucket it fetches the first segment,
    /// and one that is known to be damaged, so that a missing or wrong object fails before the head is sent.
    pub async fn prepare_read(&self, blob: BlobRef, range: Range<u64>) -> bool {
        match self.get_source_role() {
            SourceRole::Fallback => return self.query_source(blob, 0..blob.size).await,
            SourceRole::FailingPrimary if !self.query_source(blob, range.clone()).await => {
                return false;
            }
            SourceRole::Primary | SourceRole::FailingPrimary => {}
        }
        let mut segments = Segment::list_overlapping(blob, range.clone());
        let (first, has_more) = (segments.next(), segments.next().is_some());
        let read = async {
            if has_more {
                let is_needed = |segment: &Segment| {
                    segment.range().start < range.end
                        && range.start < segment.range().end
                        && !self.is_cached(*segment)
                };
                let damaged = self.0.source.list_damaged_segments(blob).await;
                if let Some(segment) = damaged.into_iter().find(is_needed)
                    && self.fetch_segment(segment).await.is_none()
                {
                    return false;
                }
            }
            match first.filter(|first| !self.is_cached(*first)) {
                Some(first) => self.read_segment(first).await.is_some(),
                None => true,
            }
        };
        tokio::select! {
            biased;
            is_readable = read => is_readable,
            () = self.wait_until_unavailable(blob, range.clone()) => false,
        }
    }

    /// Like [`Self::fetch_segment`], but it does not wait for a source that fails. For a caller that has another.
    pub async fn fetch_unless_failing(&self, segment: Segment) -> Option<Arc<VerifiedSegment>> {
        if self.get_source_role() == SourceRole::FailingPrimary && !self.is_cached(segment) {
            return None;
        }
        tokio::select! {
            content = self.fetch_segment(segment) => content,
            () = self.wait_until_unavailable(segment.blob, segment.range()) => None,
        }
    }

    async fn wait_until_unavailable(&self, blob: BlobRef, range: Range<u64>) {
        loop {
            tokio::time::sleep(FAILURE_CHECK_INTERVAL).await;
            if self.get_source_role() == SourceRole::FailingPrimary
                && !self.query_source(blob, range.clone()).await
            {
                return;
            }
        }
    }

    async fn query_source(&self, blob: BlobRef, range: Range<u64>) -> bool {
        let key = (blob, range.clone());
        let answer = self.0.answers.get(&key);
        if let Some(answer) = answer.filter(|answer| Instant::now() < answer.expires_at) {
            return answer.is_present;
        }
        let state = self.0.clone();
        let query = async move {
            let _permit = state.query_permits.acquire().await;
            let answer = Answer {
                is_present: state.source.contains(blob, range.clone()).await,
                expires_at: Instant::now() + ANSWER_LIFETIME,
            };
            state.answers.insert((blob, range), answer);
            answer.is_present
        };
        self.0.queries.join(key, query).await
    }

    /// Returns `segment` if it is in memory.
    pub fn get_cached_segment(&self, segment: Segment) -> Option<Arc<VerifiedSegment>> {
        let content = self.0.contents.get(&FetchUnit::from_segment(segment))?;
        self.continue_read_ahead(segment);
        Some(content)
    }

    /// Returns `None`, and reports the loss of the blob, if the source does not send `segment`.
    pub async fn read_segment(&self, segment: Segment) -> Option<Arc<VerifiedSegment>> {
        let fetch = self.fetch_segment(segment);
        self.0.marks.record_miss(segment);
        self.continue_read_ahead(segment);
        fetch.await
    }

    /// Like [`Self::read_segment`], but the result may have only the chunk that holds `range`, which must
    /// lie within one segment. Another origin's copy is cheap to ask again, so only a read of a second
    /// chunk takes the whole segment from it. A bucket charges by the request.
    pub async fn read_range(
        &self,
        blob: BlobRef,
        range: Range<u64>,
    ) -> Option<Arc<VerifiedSegment>> {
        let segment = Segment::from_offset(blob, range.start);
        let start = range.start - range.start % READ_SIZE;
        let chunk = FetchUnit {
            segment,
            range: start..blob.size.min(start + READ_SIZE),
        };
        let is_excerpt = contains_range(&chunk.range, &range)
            && chunk.range != segment.range()
            && self.get_source_role() == SourceRole::Fallback
            && !self.is_cached(segment)
            && self.0.marks.record_excerpt(segment, start);
        match is_excerpt {
            true => self.start_fetch(chunk).await,
            false => self.read_segment(segment).await,
        }
    }

    /// Like [`Self::spawn_range_read`], for all of `segment`.
    pub fn spawn_read(
        &self,
        segment: Segment,
        use_content: impl FnOnce(Option<Arc<VerifiedSegment>>) + Send + 'static,
    ) {
        self.spawn_range_read(segment.blob, segment.range(), use_content);
    }

    /// Passes the result of [`Self::read_range`] to `use_content`, on a thread that may block.
    pub fn spawn_range_read(
        &self,
        blob: BlobRef,
        range: Range<u64>,
        use_content: impl FnOnce(Option<Arc<VerifiedSegment>>) + Send + 'static,
    ) {
        let reader = self.clone();
        self.0.runtime.spawn(async move {
            let result = reader.read_range(blob, range).await;
            tokio::task::spawn_blocking(|| use_content(result));
        });
    }

    /// Must follow each read of `segment` from a cache, or a sequential reader would catch up.
    pub(crate) fn continue_read_ahead(&self, segment: Segment) {
        let max_length = || self.get_source_role().get_max_read_ahead_length();
        for next in self.0.marks.advance_stream(segment, max_length) {
            self.read_ahead(next);
        }
    }

    /// Starts fetching `segment` into the cache, unless half of the fetches are in use.
    pub fn read_ahead(&self, segment: Segment) {
        if !self.is_cached(segment)
            && self.0.get_fetch_permits(segment).available_permits() > MAX_FETCHED_CHUNK_COUNT / 2
        {
            self.0.runtime.spawn(self.fetch_segment(segment));
        }
    }

    /// Like [`Self::read_segment`], without read-ahead.
    pub fn fetch_segment(
        &self,
        segment: Segment,
    ) -> impl Future<Output = Option<Arc<VerifiedSegment>>> + use<> {
        self.start_fetch(FetchUnit::from_segment(segment))
    }

    fn start_fetch(
        &self,
        unit: FetchUnit,
    ) -> impl Future<Output = Option<Arc<VerifiedSegment>>> + use<> {
        let (state, key, segment) = (self.0.clone(), unit.clone(), unit.segment);
        let fetch = async move {
            scopeguard::defer! { state.charges.remove(&segment); }
            // Checked within the flight, because an earlier one may have just ended.
            if let Some(cached) = state.contents.get(&unit) {
                return Some(cached);
            }
            let permits = state.get_fetch_permits(segment);
            let _permit = permits.acquire_many(unit.get_chunk_count()).await;
            let result = state.source.fetch_range(segment, unit.range.clone()).await;
            let Some(content) = result.map(Arc::new) else {
                state.answers.remove(&(segment.blob, 0..segment.blob.size));
                state.deadlines.record_fetch_failure();
                let _ = state.loss_sender.send(segment.blob);
                return None;
            };
            state.start_cache_write(&content);
            state.contents.insert(unit, content.clone());
            Some(content)
        };
        self.0.fetches.join(key, fetch)
    }
}

impl ReaderState {
    fn get_fetch_permits(&self, segment: Segment) -> &Semaphore {
        let is_owned = self.source.get_cache_class(segment) == Some(CacheClass::Owned);
        &self.fetch_permits[usize::from(!is_owned)]
    }

    fn start_cache_write(self: &Arc<Self>, content: &Arc<VerifiedSegment>) {
        let (state, content, segment) = (self.clone(), content.clone(), content.get_segment());
        let chunk_count = FetchUnit::from_segment(segment).get_chunk_count();
        if content.get_range() == segment.range()
            && let Some(class) = self.source.get_cache_class(segment)
            && let Ok(permit) = (self.write_permits.clone()).try_acquire_many_owned(chunk_count)
        {
            self.runtime.spawn_blocking(move || {
                let (cache, _permit) = (state.disk_cache.as_ref()?, permit);
                cache.write_segment(&content, class);
                // A takedown that has purged the cache during the write shows only now.
                let is_refused = state.source.get_cache_class(segment).is_none();
                is_refused.then(|| cache.remove_segment(segment))
            });
        }
    }
}
