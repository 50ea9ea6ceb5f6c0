//! The other origins as the source of the content that this one lacks. A peer sends only its own
//! copies, so no request goes round in a circle.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use splitkey_link::Endpoint;
use splitkey_store::{BlobRef, RemoteSource, SEGMENT_SIZE, Segment, VerifiedSegment};
use tokio::{sync::Semaphore, time::timeout};

use super::Replicator;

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

    async fn read_from_peers(&self, segment: Segment) -> Option<VerifiedSegment> {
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
                reads.push(async move { (peer, self.read_from_peer(peer, segment).await) });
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
        segment: Segment,
    ) -> anyhow::Result<VerifiedSegment> {
        let window = (self.windows.lock().entry(peer.name.clone()))
            .or_insert_with(|| Arc::new(Semaphore::new(PEER_WINDOW)))
            .clone();
        let _permits = window.acquire_many(segment.size() as u32).await?;
        let encoded = (self.replicator.0.exchange)
            .request_segment(peer, segment)
            .await?;
        let verified = VerifiedSegment::decode(segment, &encoded).with_context(|| {
            format!("{} sent a segment that does not match its hash", peer.name)
        })?;
        super::metrics::REMOTE_READ_BYTES.inc_by(segment.size());
        Ok(verified)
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
    fn fetch_segment(&self, segment: Segment) -> BoxFuture<'_, Option<VerifiedSegment>> {
        self.read_from_peers(segment).boxed()
    }

    fn contains(&self, blob: BlobRef) -> BoxFuture<'_, bool> {
        self.query_peers(blob).boxed()
    }
}
