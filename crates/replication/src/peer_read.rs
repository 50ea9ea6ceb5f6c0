//! Reads a segment from the other origins, for a response that cannot wait for the repair of its blob.

use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use splitkey_link::Endpoint;
use splitkey_store::{Segment, stream::Decoder};
use tokio::time::{sleep, timeout};

use super::Replicator;

/// Each further origin is asked after this time.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const READ_TIMEOUT: Duration = Duration::from_secs(8);

impl Replicator {
    /// Returns the verified content of `segment`, or `None` if no other origin sends it in time.
    pub async fn read_from_peers(&self, segment: Segment) -> Option<Bytes> {
        let reads = (0..)
            .zip(self.list_peers())
            .map(|(index, peer)| async move {
                sleep(index * HEDGE_DELAY).await;
                self.read_from_peer(&peer, segment).await
            });
        let mut reads = FuturesUnordered::from_iter(reads);
        let find_content = async {
            loop {
                match reads.next().await? {
                    Ok(content) => return Some(content),
                    Err(error) => tracing::debug!("cannot read a segment from a peer: {error:#}"),
                }
            }
        };
        timeout(READ_TIMEOUT, find_content).await.ok()?
    }

    async fn read_from_peer(&self, peer: &Endpoint, segment: Segment) -> anyhow::Result<Bytes> {
        let mut encoded = self.0.exchange.request_segment(peer, segment).await?;
        let (mut decoder, mut content) = (Decoder::new(segment.blob, segment.range()), Vec::new());
        while let Some(data) = decoder.decode(&mut encoded)? {
            content.extend_from_slice(&data);
        }
        ensure!(decoder.is_finished(), "the segment is truncated");
        Ok(content.into())
    }
}
