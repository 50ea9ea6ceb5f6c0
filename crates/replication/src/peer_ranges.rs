//! Sends and requests the content with which another origin answers clients. Unlike repair, it counts
//! toward the sender's uplink cap.

use std::{io, sync::Arc};

use anyhow::Context;
use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::BoxFuture};
use http::StatusCode;
use splitkey_link::{Endpoint, rpc};
use splitkey_store::{ReadError, Segment, VerifiedSegment};

use super::{
    Replicator,
    admin::RequestError,
    metrics::{REMOTE_READ_BYTES, SENT_BYTES},
    peer_api::{RANGE_ROUTE, RangeRequest},
};

/// The budget of an origin's uplink.
pub trait Uplink: Send + Sync + 'static {
    /// Returns the most bytes that [`Self::acquire_bytes`] may be asked for.
    fn get_max_length(&self) -> usize;

    /// Waits until `length` bytes may be sent. Small content never waits for that which `is_bulk`.
    fn acquire_bytes(&self, length: usize, is_bulk: bool) -> BoxFuture<'_, ()>;
}

impl Replicator {
    /// Must be called once, before the origin serves.
    pub fn set_uplink(&self, uplink: Arc<dyn Uplink>) {
        let _ = self.0.uplink.set(uplink);
    }

    pub(super) async fn send_range(self, request: RangeRequest) -> Result<Body, rpc::Rejection> {
        let RangeRequest {
            blob,
            range,
            may_fetch,
            is_diverted,
        } = request;
        let segment = Segment::from_offset(blob, range.start);
        if range.end > segment.range().end || may_fetch && range != segment.range() {
            return Err((
                StatusCode::BAD_REQUEST,
                "the range does not fit a segment".into(),
            ));
        }
        let reader = self
            .0
            .store
            .get_remote_reader()
            .filter(|_| may_fetch && self.0.store.is_cache());
        let store = &self.0.store;
        let result: Result<Vec<Bytes>, _> = match is_diverted {
            true => {
                store
                    .stream_rotated_range(blob, range, 0)
                    .try_collect()
                    .await
            }
            false => store.stream_range(blob, range).try_collect().await,
        };
        let chunks = match (result, reader) {
            (Err(ReadError::Missing(_) | ReadError::Corrupt(_)), Some(reader)) => {
                let content = reader.fetch_unless_failing(segment).await;
                content
                    .map(|content| content.encode().into())
                    .ok_or(ReadError::Missing(blob))
            }
            (result, _) => result,
        };
        let chunks = chunks.map_err(RequestError::from_transient)?;
        let uplink = self.0.uplink.get().cloned();
        let max_length = uplink
            .as_ref()
            .map_or(usize::MAX, |uplink| uplink.get_max_length());
        let pieces = Vec::from_iter(
            chunks
                .iter()
                .flat_map(|chunk| chunk.chunks(max_length).map(|piece| chunk.slice_ref(piece))),
        );
        let is_bulk = splitkey_link::fill::is_bulk(&segment);
        Ok(Body::from_stream(futures::stream::iter(pieces).then(
            move |piece| {
                let uplink = uplink.clone();
                async move {
                    if let Some(uplink) = uplink {
                        uplink.acquire_bytes(piece.len(), is_bulk).await;
                    }
                    SENT_BYTES.inc_by(piece.len() as u64);
                    io::Result::Ok(piece)
                }
            },
        )))
    }

    /// The result may have the whole segment.
    pub(super) async fn read_peer_range(
        &self,
        peer: &Endpoint,
        request: &RangeRequest,
    ) -> anyhow::Result<VerifiedSegment> {
        let (exchange, segment) = (
            &self.0.exchange,
            Segment::from_offset(request.blob, request.range.start),
        );
        let encoded = (exchange.request_content(peer, RANGE_ROUTE, request, segment)).await?;
        let range = request.range.clone();
        let length = range.end - range.start;
        let verified = VerifiedSegment::decode_range(segment, range, &encoded)
            .with_context(|| format!("{} sent content that does not match its hash", peer.name))?;
        REMOTE_READ_BYTES.inc_by(length);
        Ok(verified)
    }
}
