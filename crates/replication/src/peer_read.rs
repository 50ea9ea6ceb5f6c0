//! Reads a segment from the other origins, for a response that cannot wait for the repair of its blob.

use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use splitkey_link::Endpoint;
use splitkey_store::{Proof, Segment};
use tokio::time::timeout;

use super::Replicator;

/// Both count the time in which the origins that were asked send no segment data, so concurrent reads
/// on a slow link neither multiply nor fail.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const READ_TIMEOUT: Duration = Duration::from_secs(8);

impl Replicator {
    /// Returns the verified proof and content of `segment`, or `None` if no other origin sends it in time.
    pub async fn read_from_peers(&self, segment: Segment) -> Option<(Proof, Bytes)> {
        let peers = self.list_peers();
        let (mut unasked_peers, mut pending_peers) = (peers.iter(), Vec::<&Endpoint>::new());
        let (mut reads, mut progressed_at) = (FuturesUnordered::new(), Instant::now());
        loop {
            let receipt_times =
                (pending_peers.iter()).filter_map(|peer| self.0.exchange.get_receipt_time(peer));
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
    ) -> anyhow::Result<(Proof, Bytes)> {
        let _guard = self.0.exchange.lock_peer_read(peer).await;
        let mut encoded = self.0.exchange.request_segment(peer, segment).await?;
        let (blob, range) = (segment.blob, segment.range());
        let proof_size = Proof::get_encoded_size(blob, &range);
        ensure!(
            encoded.len() == proof_size + segment.size() as usize,
            "the segment has a wrong length"
        );
        let proof = Proof::decode(blob, &range, &encoded.split_to(proof_size))?;
        proof.verify_data(range.start, &encoded)?;
        Ok((proof, encoded))
    }
}
