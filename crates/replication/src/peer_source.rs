//! The source of the content that this origin lacks: the site's bucket if that has it, and otherwise the
//! other origins. Those send only their own copies, so no request goes round in a circle.

use std::{
    collections::HashMap,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use splitkey_link::Endpoint;
use splitkey_store::{
    BlobRef, CacheClass, RemoteSource, SEGMENT_SIZE, Segment, SourceRole, VerifiedSegment,
};
use tokio::{sync::Semaphore, time::timeout};

use super::{Replicator, peer_api::RangeRequest};

/// Both count the time in which the origins that were asked send no segment data, so concurrent reads
/// on a slow link neither multiply nor fail.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const READ_TIMEOUT: Duration = Duration::from_secs(8);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The bytes that are requested from one peer at once. More would take a slow link from repair, and
/// delay each read by the others.
const PEER_WINDOW: usize = 2 * SEGMENT_SIZE as usize;

pub(super) struct PeerSource {
    replicator: Replicator,
    /// By the peer's name, with one permit for each byte of [`PEER_WINDOW`].
    windows: Mutex<HashMap<String, Arc<Semaphore>>>,
}

impl PeerSource {
    pub fn new(replicator: Replicator) -> Self {
        Self {
            replicator,
            windows: Mutex::default(),
        }
    }

    /// Spreads the segments over the peers. Silent ones come last.
    fn list_peers_for(&self, segment: Segment) -> Vec<Endpoint> {
        let mut peers = self.replicator.list_peers();
        let position = usize::from(segment.blob.hash.0[0]) + segment.index as usize;
        let first_index = position.checked_rem(peers.len()).unwrap_or_default();
        peers.rotate_left(first_index);
        peers.sort_by_cached_key(|peer| self.replicator.0.catalog.is_silent(&peer.name));
        peers
    }

    async fn read_from_peers(
        &self,
        segment: Segment,
        range: Range<u64>,
    ) -> Option<VerifiedSegment> {
        let request = &RangeRequest {
            blob: segment.blob,
            range,
            may_fetch: false,
            // A stalled peer refuses a diverted read, which then needs a local copy to return to.
            is_diverted: self.replicator.0.store.is_disk_stalled()
                && !self.replicator.0.inventory.is_known_missing(segment.blob),
        };
        let (peers, exchange) = (self.list_peers_for(segment), &self.replicator.0.exchange);
        let (mut unasked_peers, mut pending_peers) = (peers.iter(), Vec::<&Endpoint>::new());
        let (mut reads, mut progressed_at) = (FuturesUnordered::new(), Instant::now());
        loop {
            let receipt_times =
                (pending_peers.iter()).filter_map(|peer| exchange.get_receipt_time(peer));
            progressed_at = receipt_times.fold(progressed_at, Instant::max);
            if (reads.is_empty() || progressed_at.elapsed() >= HEDGE_DELAY)
                && let Some(peer) = unasked_peers.next()
            {
                reads.push(async move { (peer, self.read_from_peer(peer, request).await) });
                pending_peers.push(peer);
                progressed_at = Instant::now();
            }
            match timeout(HEDGE_DELAY, reads.next()).await {
                Ok(Some((_, Ok(content)))) => return Some(content),
                Ok(Some((peer, Err(error)))) => {
                    tracing::debug!("cannot read a segment from a peer: {error:#}");
                    pending_peers.retain(|other| *other != peer);
                }
                Err(_) if progressed_at.elapsed() < READ_TIMEOUT => {}
                Ok(None) | Err(_) => return None,
            }
        }
    }

    async fn read_from_peer(
        &self,
        peer: &Endpoint,
        request: &RangeRequest,
    ) -> anyhow::Result<VerifiedSegment> {
        let window = (self.windows.lock().entry(peer.name.clone()))
            .or_insert_with(|| Arc::new(Semaphore::new(PEER_WINDOW)))
            .clone();
        let length = request.range.end - request.range.start;
        let _permits = window.acquire_many(length as u32).await?;
        self.replicator.read_peer_range(peer, request).await
    }

    async fn query_peers(&self, blob: BlobRef) -> bool {
        let peers = self.replicator.list_peers();
        let replies = FuturesUnordered::from_iter(
            (peers.iter()).map(|peer| self.replicator.find_absent_at(peer, vec![blob], false)),
        );
        let search = replies.any(async |absent| absent.is_some_and(|blobs| blobs.is_empty()));
        timeout(QUERY_TIMEOUT, search).await.unwrap_or(false)
    }
}

impl RemoteSource for PeerSource {
    fn fetch_range(
        &self,
        segment: Segment,
        range: Range<u64>,
    ) -> BoxFuture<'_, Option<VerifiedSegment>> {
        async move {
            let (replicator, blob) = (&self.replicator, segment.blob);
            if self.get_role() == SourceRole::Fallback {
                return self.read_from_peers(segment, range).await;
            }
            if replicator.is_only_in_bucket(blob).await {
                return replicator.fetch_stored_segment(segment).await;
            }
            // During a move the origins' disks come first, because they also work while the bucket fails.
            match self.read_from_peers(segment, range).await {
                None => replicator.fetch_stored_segment(segment).await,
                content => content,
            }
        }
        .boxed()
    }

    fn contains(&self, blob: BlobRef, range: Range<u64>) -> BoxFuture<'_, bool> {
        async move {
            self.get_role() != SourceRole::Fallback
                && (self.replicator.is_cached_in_region(blob, range)).await
                || !self.replicator.is_only_in_bucket(blob).await && self.query_peers(blob).await
        }
        .boxed()
    }

    fn list_damaged_segments(&self, blob: BlobRef) -> BoxFuture<'_, Vec<Segment>> {
        self.replicator.list_damaged_segments(blob).boxed()
    }

    fn get_role(&self) -> SourceRole {
        self.replicator.0.bucket.get_source_role()
    }

    fn can_replace_disk(&self) -> bool {
        let catalog = &self.replicator.0.catalog;
        self.get_role() == SourceRole::Fallback
            && (self.replicator.list_peers().iter()).any(|peer| !catalog.is_silent(&peer.name))
    }

    fn is_metered(&self) -> bool {
        self.replicator.0.bucket.is_only_store()
    }

    fn get_cache_class(&self, segment: Segment) -> Option<CacheClass> {
        self.replicator.get_cache_class(segment)
    }
}
