//! Copies blobs from other origins. An origin always pulls what it lacks, so uploads, repair and the
//! catch-up of a new origin share one path.

use std::{collections::hash_map::Entry, io, time::Duration};

use anyhow::ensure;
use axum::body::Body;
use futures::{StreamExt, stream::FuturesUnordered};
use rustc_hash::FxHashSet;
use splitkey_admin_api::{pack, publishing::is_segmented};
use splitkey_link::Endpoint;
use splitkey_store::BlobRef;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Replicator, peer_api::PACK_ROUTE, progress::RepairProgress};

/// Packs that an origin pulls at once for publishes and background repair.
pub(super) const MAX_BULK_TRANSFERS: usize = 8;
/// A transfer that could not write lasts this much longer, so that requests do not repeat it at once.
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Removes its entries from `transfers` however its task ends, or later fetches would wait for ever.
struct Transfer {
    replicator: Replicator,
    blobs: Vec<BlobRef>,
    _end_guard: DropGuard,
}

impl Drop for Transfer {
    fn drop(&mut self) {
        let mut transfers = self.replicator.0.transfers.lock();
        for blob in &self.blobs {
            transfers.remove(blob);
        }
    }
}

impl Replicator {
    /// Fetches `blob` from another origin if it is missing or corrupt here. It never queues behind
    /// bulk transfers of other blobs.
    pub(super) async fn ensure_blob(&self, blob: BlobRef) -> anyhow::Result<()> {
        // The first transfer may be another caller's, begun before any peer held the blob.
        for _ in 0..2 {
            if self
                .run_blocking(move |inner| inner.store.contains(blob))
                .await
            {
                return Ok(());
            }
            self.fetch_once(vec![blob], true).await;
        }
        let is_stored = self
            .run_blocking(move |inner| inner.store.contains(blob))
            .await;
        ensure!(is_stored, "no reachable origin holds blob {}", blob.hash);
        Ok(())
    }

    /// Pulls those of `blobs` that this origin lacks, and returns the ones that it still lacks.
    pub(super) async fn store_locally(&self, blobs: Vec<BlobRef>) -> Vec<BlobRef> {
        self.store_with_progress(blobs, None).await
    }

    /// Like [`Self::store_locally`], and records each transfer in `progress`.
    pub(super) async fn store_with_progress(
        &self,
        blobs: Vec<BlobRef>,
        progress: Option<&RepairProgress>,
    ) -> Vec<BlobRef> {
        let missing = self.find_missing(blobs).await;
        let packs = Vec::from_iter(
            pack::split_into_packs(&missing, |blob| *blob)
                .into_iter()
                .map(<[_]>::to_vec),
        );
        let results = futures::stream::iter(packs).map(|blobs| async move {
            // The pull of a larger blob can last as long as its upload. It needs no permit, because it
            // has only one descriptor, and the exchange limits the segments in transit.
            let _permit = match blobs[0].size {
                ..=pack::MAX_PACK_SIZE => Some(self.0.bulk_permits.acquire().await),
                _ => None,
            };
            let has_joined_transfer = self.fetch_once(blobs.clone(), false).await;
            let mut failed = self.find_missing(blobs.clone()).await;
            // Another caller's transfer may have queried the peers before one of them held the blobs.
            if has_joined_transfer && !failed.is_empty() {
                self.fetch_once(failed.clone(), false).await;
                failed = self.find_missing(failed).await;
            }
            progress.inspect(|progress| progress.record_transfer(&blobs, &failed));
            failed
        });
        // Half of the permits, so that a publish never waits for the whole of a catch-up.
        results
            .buffer_unordered(MAX_BULK_TRANSFERS / 2)
            .concat()
            .await
    }

    pub(super) fn is_fetching(&self, blob: BlobRef) -> bool {
        self.0.transfers.lock().contains_key(&blob)
    }

    /// Waits for one attempt to pull each of `blobs`, sharing attempts in progress. Returns whether
    /// it shared one.
    async fn fetch_once(&self, mut blobs: Vec<BlobRef>, is_urgent: bool) -> bool {
        let own_token = CancellationToken::new();
        let mut tokens = vec![own_token.clone()];
        {
            let mut transfers = self.0.transfers.lock();
            blobs.retain(|blob| match transfers.entry(*blob) {
                Entry::Occupied(transfer) => {
                    tokens.push(transfer.get().clone());
                    false
                }
                Entry::Vacant(transfer) => {
                    transfer.insert(own_token.clone());
                    true
                }
            });
        }
        let transfer = Transfer {
            replicator: self.clone(),
            blobs,
            _end_guard: own_token.drop_guard(),
        };
        self.0.runtime.spawn(async move {
            let Transfer {
                replicator, blobs, ..
            } = &transfer;
            let pull = async {
                replicator.pull_from_peers(blobs.clone(), is_urgent).await;
                replicator.pull_from_bucket(blobs.clone()).await;
            };
            replicator.0.stop_signal.run_until_cancelled(pull).await;
        });
        for token in &tokens {
            token.cancelled().await;
        }
        tokens.len() > 1
    }

    async fn pull_from_peers(&self, blobs: Vec<BlobRef>, is_urgent: bool) {
        let missing = self.find_missing(blobs).await;
        let (segmented, packed): (Vec<_>, _) = missing.into_iter().partition(is_segmented);
        let pull_segments = async {
            if segmented.is_empty() {
                return;
            }
            let (exchange, peers) = (&self.0.exchange, self.list_peers());
            let wait_until_silent = |peer| self.0.catalog.wait_until_silent(peer);
            if let Err(error) = exchange
                .download_blobs(&segmented, &peers, is_urgent, wait_until_silent)
                .await
            {
                tracing::warn!("cannot store blobs: {error}");
                sleep(WRITE_RETRY_DELAY).await;
            }
        };
        tokio::join!(pull_segments, self.pull_packs(packed));
    }

    /// Asks all peers at once and pulls in the order of their replies, so that a dead or distant
    /// peer costs no time while another one holds the blobs.
    async fn pull_packs(&self, mut missing: Vec<BlobRef>) {
        let requested = &missing.clone();
        let mut replies =
            FuturesUnordered::from_iter(self.list_peers().into_iter().map(|peer| async move {
                let missing_at_peer = self
                    .run_unless_silent(&peer, self.find_absent_at(&peer, requested.clone(), false))
                    .await
                    .ok()??;
                Some((peer, FxHashSet::from_iter(missing_at_peer)))
            }));
        while !missing.is_empty()
            && let Some(reply) = replies.next().await
        {
            let Some((peer, missing_at_peer)) = reply else {
                continue;
            };
            let available = Vec::from_iter(
                missing
                    .iter()
                    .copied()
                    .filter(|blob| !missing_at_peer.contains(blob)),
            );
            if available.is_empty() {
                continue;
            }
            let transfer = async {
                let body = self.request_pack(&peer, &available).await?;
                anyhow::Ok(self.receive_pack(body).await?)
            };
            if let Err(error) = transfer.await {
                tracing::warn!(%peer, "cannot copy blobs from a peer: {error:#}");
                if let Some(
                    io::ErrorKind::StorageFull
                    | io::ErrorKind::QuotaExceeded
                    | io::ErrorKind::ReadOnlyFilesystem,
                ) = error.downcast_ref().map(io::Error::kind)
                {
                    return sleep(WRITE_RETRY_DELAY).await;
                }
            }
            missing = self.find_missing(missing).await;
        }
    }

    /// The pack ends with an error if `peer` falls silent and no more of it arrives.
    async fn request_pack(&self, peer: &Endpoint, blobs: &[BlobRef]) -> anyhow::Result<Body> {
        let request = pack::request_body(&self.0.pack_client, peer, PACK_ROUTE, blobs);
        let chunks = self
            .run_unless_silent(peer, request)
            .await??
            .into_data_stream();
        let source = (self.clone(), peer.clone(), chunks);
        let chunks = futures::stream::try_unfold(source, |(replicator, peer, mut chunks)| async {
            let chunk = replicator.run_unless_silent(&peer, chunks.next()).await?;
            let chunk = chunk.transpose().map_err(io::Error::other)?;
            io::Result::Ok(chunk.map(|chunk| (chunk, (replicator, peer, chunks))))
        });
        Ok(Body::from_stream(chunks))
    }
}
