//! Fetches a segment that this origin's cache lacks: from its owner's cache, or else from the bucket.

use std::{collections::BTreeMap, ops::Range, pin::pin, time::Duration};

use futures::future::{join_all, select_ok};
use splitkey_bucket::{
    Bucket, BucketError,
    layout::{list_part_segments, locate_segment},
};
use splitkey_catalog::{
    ReadError, catch_read_error, read_cached,
    state::{BlobLocation, BucketState, StorePhase},
};
use splitkey_link::{Endpoint, rpc};
use splitkey_store::{BlobRef, CacheClass, Segment, SourceRole, VerifiedSegment};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Replicator,
    peer_api::{HasCachedSegments, RangeRequest},
};

/// A response that has started waits this long for a bucket that fails.
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Several times the usual time to a bucket's first byte. A second request mostly reaches another server.
const BUCKET_HEDGE_DELAY: Duration = Duration::from_millis(700);
/// Counts the time in which the owner sends no content. It includes the owner's own hedge.
const OWNER_HEDGE_DELAY: Duration = Duration::from_millis(1200);
const WATCH_DELAY: Duration = Duration::from_secs(3);
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

impl Replicator {
    pub(crate) fn get_cache_class(&self, segment: Segment) -> Option<CacheClass> {
        let is_cacheable = self.0.bucket.get_source_role() != SourceRole::Fallback
            && !self
                .get_applied_state()
                .get_takedowns()
                .contains(&segment.blob);
        is_cacheable.then(|| match self.find_owner(segment) {
            Some(_) => CacheClass::Copy,
            None => CacheClass::Owned,
        })
    }

    /// Tells whether the caches of this origin and of the owners have all of `range`.
    pub(crate) async fn is_cached_in_region(&self, blob: BlobRef, range: Range<u64>) -> bool {
        let mut segments_by_owner = BTreeMap::<String, (Endpoint, Vec<Segment>)>::new();
        for segment in
            Segment::list_overlapping(blob, range).filter(|segment| !self.is_cached(*segment))
        {
            let Some(owner) = self.find_owner(segment) else {
                return false;
            };
            let entry = segments_by_owner.entry(owner.name.clone());
            entry.or_insert((owner, Vec::new())).1.push(segment);
        }
        let replies = join_all(segments_by_owner.values().map(|(owner, segments)| {
            timeout(
                QUERY_TIMEOUT,
                self.0
                    .control_client
                    .invoke(HasCachedSegments, owner, segments),
            )
        }));
        replies
            .await
            .iter()
            .all(|reply| matches!(reply, Ok(Ok(true))))
    }

    /// Returns those of `blobs` that this origin's disk or the bucket has. The others' sizes are unverified.
    pub(crate) async fn select_readable(&self, mut blobs: Vec<BlobRef>) -> Vec<BlobRef> {
        let state = self.get_applied_state();
        let selection = self.run_blocking(move |inner| {
            blobs.retain(|blob| {
                state.get_bucket().has_intact_copy(*blob) || inner.store.contains(*blob)
            });
            blobs
        });
        selection.await
    }

    pub(crate) fn is_cached(&self, segment: Segment) -> bool {
        (self.0.store.get_remote_reader()).is_some_and(|reader| reader.is_cached(segment))
    }

    /// Returns `None` if the bucket lacks `segment`, has damaged it, or does not send it in time.
    pub(crate) async fn fetch_stored_segment(&self, segment: Segment) -> Option<VerifiedSegment> {
        let Some(owner) = self.find_owner(segment) else {
            return self.fetch_from_bucket(segment).await;
        };
        let request = RangeRequest {
            blob: segment.blob,
            range: segment.range(),
            may_fetch: true,
            is_diverted: false,
        };
        let mut owner_read = pin!(self.read_peer_range(&owner, &request));
        loop {
            match timeout(OWNER_HEDGE_DELAY, &mut owner_read).await {
                Ok(Ok(content)) => return Some(content),
                Ok(Err(error)) => {
                    if !matches!(error.downcast_ref(), Some(rpc::Error::Status { .. })) {
                        self.0.bucket.owners.exclude_peer(&owner);
                    }
                    return self.fetch_from_bucket(segment).await;
                }
                Err(_)
                    if (self.0.exchange.get_receipt_time(&owner))
                        .is_some_and(|time| time.elapsed() < OWNER_HEDGE_DELAY) => {}
                Err(_) => break,
            }
        }
        tokio::select! {
            Ok(content) = owner_read => Some(content),
            content = self.fetch_from_bucket(segment) => {
                // The bucket was faster, so the delay was the owner's.
                content.inspect(|_| self.0.bucket.owners.exclude_peer(&owner))
            }
        }
    }

    /// A response may still read a replaced file that a move has left on the origins' disks. They also keep
    /// their copies of a damaged blob.
    pub(crate) async fn is_only_in_bucket(&self, blob: BlobRef) -> bool {
        self.get_applied_state().get_store_phase() == StorePhase::Bucket
            && (self
                .read_bucket_state(move |bucket| bucket.has_intact_copy(blob))
                .await)
                .unwrap_or(true)
    }

    /// Returns the segments of the part of `blob` that the catalog records as damaged.
    pub(crate) async fn list_damaged_segments(&self, blob: BlobRef) -> Vec<Segment> {
        let search = self.read_bucket_state(move |bucket| {
            Some((
                bucket.get_damaged_segment(blob)?,
                bucket.get_location(blob)?,
            ))
        });
        let Ok(Some((segment, location))) = search.await else {
            return Vec::new();
        };
        let others = list_part_segments(blob, locate_segment(segment, location).0);
        Vec::from_iter(
            [segment]
                .into_iter()
                .chain(others.filter(|other| *other != segment)),
        )
    }

    /// An unreadable page must fail the fetch instead of unwinding through all that wait for it.
    async fn read_bucket_state<T: Send + 'static>(
        &self,
        read: impl Fn(&BucketState) -> T + Send + 'static,
    ) -> Result<T, ReadError> {
        let state = self.get_applied_state();
        match read_cached(|| read(state.get_bucket())) {
            Ok(value) => Ok(value),
            Err(_) => {
                (self.run_blocking(move |_| catch_read_error(|| read(state.get_bucket())))).await
            }
        }
    }

    /// A request gives up before the read of an object that never answers has failed, so this starts the
    /// examination of such an object. Its probe tells it from a slow link.
    async fn read_and_watch(
        &self,
        bucket: &Bucket,
        segment: Segment,
        location: BlobLocation,
    ) -> Result<VerifiedSegment, BucketError> {
        let watch = async {
            sleep(WATCH_DELAY).await;
            let probe = bucket.probe_object(location.object, locate_segment(segment, location).0);
            if !bucket.is_failing() && probe.await.is_err() {
                self.start_examination(segment, location);
            }
            std::future::pending().await
        };
        tokio::select! {
            result = read_with_hedge(bucket, segment, location) => result,
            result = watch => result,
        }
    }

    async fn fetch_from_bucket(&self, segment: Segment) -> Option<VerifiedSegment> {
        let (bucket, blob) = (self.0.bucket.bucket.as_ref()?, segment.blob);
        let fetch = async {
            // The location at which the previous attempt, before a barrier, found no intact copy.
            let (mut failed_location, started_at) = (None, Instant::now());
            while started_at.elapsed() < FETCH_TIMEOUT {
                let search = self.read_bucket_state(move |bucket| {
                    (bucket.get_location(blob), bucket.get_damaged_segment(blob))
                });
                let (location, damaged_segment) = search.await.ok()?;
                let is_recorded = damaged_segment == Some(segment);
                match location {
                    Some(location) => match self.read_and_watch(bucket, segment, location).await {
                        Ok(content) => {
                            if is_recorded {
                                self.start_examination(segment, location);
                            }
                            return Some(content);
                        }
                        // The record of damage may come from an outage of a part of the store.
                        Err(BucketError::Unavailable(cause)) => {
                            tracing::debug!("{cause}");
                            if !is_recorded && !bucket.is_failing() {
                                self.start_examination(segment, location);
                            }
                            sleep(RETRY_DELAY).await;
                            continue;
                        }
                        Err(error) => tracing::debug!("{error}"),
                    },
                    None => tracing::debug!("blob {} has no location", blob.hash),
                }
                if failed_location.replace(location) == Some(location) {
                    if damaged_segment.is_none() {
                        self.start_examination(segment, location?);
                    }
                    return None;
                }
                // The blob may have moved to another object.
                let barrier = timeout(FETCH_TIMEOUT, self.0.catalog.read_barrier());
                barrier.await.ok()?.ok()?;
            }
            None
        };
        // A read over a slow link may take longer, as long as it advances.
        let wait_for_failure = async {
            sleep(FETCH_TIMEOUT).await;
            while !bucket.is_failing() {
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            content = fetch => content,
            () = wait_for_failure => None,
        }
    }
}

async fn read_with_hedge(
    bucket: &Bucket,
    segment: Segment,
    location: BlobLocation,
) -> Result<VerifiedSegment, BucketError> {
    let mut first = Box::pin(bucket.read_segment(segment, location));
    match timeout(BUCKET_HEDGE_DELAY, &mut first).await {
        Ok(result) => result,
        Err(_) if !bucket.try_acquire_hedge() => first.await,
        Err(_) => {
            let second = Box::pin(bucket.read_segment(segment, location));
            select_ok([first, second]).await.map(|(content, _)| content)
        }
    }
}
