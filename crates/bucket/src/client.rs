//! Requests to the bucket.

use std::{
    ops::Range,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use object_store::{
    GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutPayload,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use splitkey_catalog::state::{BlobLocation, ObjectName, StoredObject};
use splitkey_store::{Segment, VerifiedSegment};
use tokio::{
    runtime::Runtime,
    sync::{Mutex, watch},
    time::timeout,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    BucketAccess, BucketUrl,
    health::Health,
    layout::{MAX_PART_SIZE, PartBuilder, list_part_sizes, locate_segment},
    metrics::{BYTES, REQUESTS},
    write_window::{MIN_LIMITED_SIZE, WriteWindow},
};

const MAX_THREAD_COUNT: usize = 8;
const HEAD_CONCURRENCY: usize = 8;
const HEAD_TIMEOUT: Duration = Duration::from_secs(30);
/// A GET without a reply is sent again after each of these times, and fails after the last. The earlier
/// requests stay open, because the bucket may only be slow.
const REPLY_DELAY_SECONDS: [u64; 4] = [2, 3, 5, 10];
/// Counts the time in which a reply's body does not advance.
const BODY_TIMEOUT: Duration = Duration::from_secs(5);
/// Only ends a reply that advances at a useless rate.
const READ_TIMEOUT: Duration = Duration::from_mins(30);
/// Less than the time after which a bucket counts as failing, so that a slow one stays so.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
const WRITE_TIMEOUT: Duration = Duration::from_secs(50);
const MAX_WRITE_ATTEMPT_COUNT: usize = 3;

/// TLS, signatures and verification take whole cores, which the control threads must not wait for.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_THREAD_COUNT))
        .thread_name(crate::THREAD_NAME)
        .enable_all()
        .build()
        .expect("the bucket's threads start")
});

#[derive(Clone, Debug, thiserror::Error)]
pub enum BucketError {
    /// The bucket has answered that the object is absent, or has sent other bytes than were written.
    #[error("{0}")]
    Damaged(String),
    /// Says nothing about the object.
    #[error("{0}")]
    Unavailable(String),
}

impl From<object_store::Error> for BucketError {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { .. } => Self::Damaged(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

pub(crate) type Result<T> = std::result::Result<T, BucketError>;

#[derive(Clone)]
pub struct Bucket(Arc<BucketState>);

struct BucketState {
    url: BucketUrl,
    client: AmazonS3,
    health: Health,
    write_window: watch::Sender<WriteWindow>,
    /// Held by the first of the requests that wait for `write_window`.
    write_queue: Mutex<()>,
}

impl Bucket {
    /// Sends no request.
    pub fn new(url: BucketUrl, access: &BucketAccess) -> anyhow::Result<Self> {
        Ok(Self(Arc::new(BucketState {
            client: access.create_client(&url)?,
            url,
            health: Health::default(),
            write_window: watch::Sender::default(),
            write_queue: Mutex::default(),
        })))
    }

    pub fn get_url(&self) -> &BucketUrl {
        &self.0.url
    }

    pub(crate) fn get_client(&self) -> &AmazonS3 {
        &self.0.client
    }

    /// Tells whether no read of an object has been answered for a few seconds.
    pub fn is_failing(&self) -> bool {
        self.0.health.is_failing(Instant::now())
    }

    /// Tells whether [`Self::probe_object`] must be called to keep [`Self::is_failing`] accurate.
    pub fn needs_probe(&self) -> bool {
        self.0.health.needs_probe(Instant::now())
    }

    /// Makes the bucket count as failing unless a read of an object succeeds soon after `start_time`.
    pub fn record_failure(&self, start_time: Instant) {
        self.0.health.record_request(start_time);
    }

    /// Stands in for [`Self::probe_object`] where the bucket works but has no object to read.
    pub fn record_success(&self) {
        self.0.health.record_answer();
    }

    /// Tells whether a slow read may be sent a second time.
    pub fn try_acquire_hedge(&self) -> bool {
        self.0.health.try_acquire_hedge()
    }

    /// Dropping the result cancels the operation.
    pub(crate) async fn run_operation<
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    >(
        &self,
        name: &'static str,
        time_limit: Duration,
        create_operation: impl FnOnce(Self) -> F,
    ) -> Result<T> {
        let operation = create_operation(self.clone());
        let task = RUNTIME.spawn(async move { timeout(time_limit, operation).await });
        let result = match AbortOnDropHandle::new(task).await {
            Ok(Ok(result)) => result,
            Ok(Err(_)) => Err(BucketError::Unavailable(format!(
                "{} has not answered a `{name}` request within {time_limit:?}",
                self.0.url
            ))),
            Err(error) => Err(BucketError::Unavailable(error.to_string())),
        };
        let label = match &result {
            Ok(_) => "ok",
            Err(BucketError::Damaged(_)) => "damaged",
            Err(BucketError::Unavailable(_)) => "failed",
        };
        REQUESTS.with_label_values(&[name, label]).inc();
        result
    }

    /// Some stores answer 403 for an absent key if `s3:ListBucket` is limited to a prefix, so a listing decides.
    async fn classify_read_error(&self, path: &Path, error: object_store::Error) -> BucketError {
        let options = PaginatedListOptions {
            max_keys: Some(1),
            ..Default::default()
        };
        if matches!(error, object_store::Error::PermissionDenied { .. })
            && let Ok(page) = (self.0.client.list_paginated(Some(path.as_ref()), options)).await
            // `path` sorts before every other key that starts with it.
            && match page.result.objects.first() {
                Some(first) => first.location != *path,
                None => page.page_token.is_none_or(|token| token.is_empty()),
            }
        {
            return BucketError::Damaged(format!("object {path} is absent"));
        }
        error.into()
    }

    /// Returns the head of the reply to a GET.
    async fn request_object(&self, path: &Path, range: Option<Range<u64>>) -> Result<GetResult> {
        let options = GetOptions::new().with_range(range.clone());
        match self.0.client.get_opts(path, options).await {
            // The library has no error of its own for a range past the end of a truncated object.
            Err(error @ object_store::Error::Generic { .. }) if let Some(range) = range => {
                let size = self.0.client.head(path).await.map(|metadata| metadata.size);
                Err(match size {
                    Ok(size) if size < range.end => {
                        BucketError::Damaged(format!("object {path} has only {size} bytes"))
                    }
                    _ => error.into(),
                })
            }
            Err(error) => Err(self.classify_read_error(path, error).await),
            Ok(response) => Ok(response),
        }
    }

    async fn request_until_answered(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> Result<GetResult> {
        let mut requests = FuturesUnordered::new();
        for delay in REPLY_DELAY_SECONDS.map(Duration::from_secs) {
            requests.push(self.request_object(path, range.clone()));
            if let Ok(Some(result)) = timeout(delay, requests.next()).await {
                return result;
            }
        }
        let cause = format!("{} requests for object {path} got no reply", requests.len());
        Err(BucketError::Unavailable(cause))
    }

    /// Returns `range` of the key `path`, or all of it. More than a part is never buffered.
    pub(crate) async fn read_bytes(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        record_progress: impl Fn(),
    ) -> Result<Bytes> {
        let response = self.request_until_answered(path, range).await?;
        let length = response.range.end - response.range.start;
        let mut content = BytesMut::with_capacity(length.min(MAX_PART_SIZE) as usize);
        let mut chunks = response.into_stream();
        let describe_stall = |_| BucketError::Unavailable(format!("object {path} has stalled"));
        while let Some(chunk) =
            (timeout(BODY_TIMEOUT, chunks.try_next()).await).map_err(describe_stall)??
        {
            record_progress();
            // A redacted pack has one more byte.
            if (content.len() + chunk.len()) as u64 > MAX_PART_SIZE + 1 {
                return Err(BucketError::Damaged(format!("object {path} is too long")));
            }
            BYTES.with_label_values(&["get"]).inc_by(chunk.len() as u64);
            content.extend_from_slice(&chunk);
        }
        Ok(content.freeze())
    }

    /// Like [`Self::read_bytes`], for the part of an object. Only these reads show that the bucket works.
    pub(crate) async fn read_part(&self, path: &Path, range: Option<Range<u64>>) -> Result<Bytes> {
        let health = &self.0.health;
        health.record_request(Instant::now());
        (self.read_bytes(path, range, || health.record_answer())).await
    }

    /// Reads the first byte of a part of `object`.
    pub async fn probe_object(&self, object: ObjectName, part_index: u64) -> Result<()> {
        let path = self.0.url.format_part_key(object, part_index);
        self.run_operation("probe", PROBE_TIMEOUT, async move |bucket| {
            bucket.read_part(&path, Some(0..1)).await.map(drop)
        })
        .await
    }

    pub async fn read_segment(
        &self,
        segment: Segment,
        location: BlobLocation,
    ) -> Result<VerifiedSegment> {
        let (part_index, range) = locate_segment(segment, location);
        let path = self.0.url.format_part_key(location.object, part_index);
        self.run_operation("get", READ_TIMEOUT, async move |bucket| {
            let encoded = bucket.read_part(&path, Some(range)).await?;
            bucket.0.health.record_read();
            VerifiedSegment::decode(segment, &encoded).ok_or_else(|| {
                let hash = segment.blob.hash;
                BucketError::Damaged(format!("object {path} does not match blob {hash}"))
            })
        })
        .await
    }

    /// Returns each member of the pack `object`, or `None` in place of one that fails verification.
    pub async fn read_pack(&self, object: StoredObject) -> Result<Vec<Option<VerifiedSegment>>> {
        let path = self.0.url.format_part_key(object.name, 0);
        self.run_operation("get", READ_TIMEOUT, async move |bucket| {
            let content = match bucket.read_part(&path, None).await {
                Err(BucketError::Damaged(_)) => Bytes::new(),
                result => result?,
            };
            let members = object.iter_locations().map(|(blob, location)| {
                let segment = Segment::from_offset(blob, 0);
                let range = locate_segment(segment, location).1;
                let encoded = content.get(range.start as usize..range.end as usize)?;
                VerifiedSegment::decode(segment, &content.slice_ref(encoded))
            });
            Ok(members.collect())
        })
        .await
    }

    async fn enter_write_window(&self, size: u64) -> Result<()> {
        let mut updates = self.0.write_window.subscribe();
        let outage_count = updates.borrow().outage_count;
        let _first_in_queue = self.0.write_queue.lock().await;
        let has_timed_out = |window: &WriteWindow| window.outage_count != outage_count;
        let wait = updates.wait_for(|window| window.has_room(size) || has_timed_out(window));
        if wait.await.is_ok_and(|window| has_timed_out(&window)) {
            return Err(BucketError::Unavailable(format!(
                "{} has not answered an earlier `put` request within {WRITE_TIMEOUT:?}",
                self.0.url
            )));
        }
        (self.0.write_window).send_modify(|window| window.start_request(size, Instant::now()));
        Ok(())
    }

    /// Returns once the part is durable. The signature covers its SHA-256, which the bucket checks.
    pub async fn write_part(
        &self,
        object: ObjectName,
        part_index: u64,
        part: PartBuilder,
    ) -> Result<()> {
        let (size, window) = (part.get_size(), &self.0.write_window);
        if size < MIN_LIMITED_SIZE {
            return self.put_part(object, part_index, &part).await;
        }
        self.enter_write_window(size).await?;
        scopeguard::defer! { window.send_modify(|window| window.end_request(size)); }
        let mut attempt_count = 0;
        loop {
            let (started_at, mut may_repeat) = (Instant::now(), false);
            let result = self.put_part(object, part_index, &part).await;
            window.send_modify(|window| match (&result, started_at.elapsed()) {
                (Ok(()), duration) => window.record_success(size, duration, Instant::now()),
                (Err(_), duration) if duration >= WRITE_TIMEOUT => {
                    may_repeat = window.record_timeout(started_at)
                }
                (Err(_), _) => {}
            });
            attempt_count += 1;
            if !may_repeat || attempt_count == MAX_WRITE_ATTEMPT_COUNT {
                return result;
            }
        }
    }

    async fn put_part(
        &self,
        object: ObjectName,
        part_index: u64,
        part: &PartBuilder,
    ) -> Result<()> {
        let payload = PutPayload::from_iter(part.chunks.iter().cloned());
        let (path, size) = (
            self.0.url.format_part_key(object, part_index),
            part.get_size(),
        );
        self.run_operation("put", WRITE_TIMEOUT, async move |bucket| {
            (bucket.0.client.put(&path, payload)).await?;
            BYTES.with_label_values(&["put"]).inc_by(size);
            Ok(())
        })
        .await
    }

    /// Returns the size of each part of `object`, which is 0 for an absent one.
    pub async fn read_part_sizes(&self, object: &StoredObject) -> Result<Vec<u64>> {
        let requests = (0..list_part_sizes(object).len() as u64).map(|part_index| {
            let path = self.0.url.format_part_key(object.name, part_index);
            self.run_operation("head", HEAD_TIMEOUT, async move |bucket| {
                match bucket.0.client.head(&path).await {
                    Ok(metadata) => Ok(metadata.size),
                    Err(error) => match bucket.classify_read_error(&path, error).await {
                        BucketError::Damaged(_) => Ok(0),
                        error => Err(error),
                    },
                }
            })
        });
        (futures::stream::iter(Vec::from_iter(requests))
            .buffered(HEAD_CONCURRENCY)
            .try_collect())
        .await
    }
}
