//! The cache's handlers on the link port: segments, offers and padding for peers, and prefetch for origins.

use std::{collections::HashMap, convert::Infallible, ops::Range, sync::Arc, time::Duration};

use axum::{
    Extension,
    body::Body,
    extract::{Path, State},
    response::IntoResponse,
    routing::get,
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use http::{HeaderMap, StatusCode, header::CONTENT_LENGTH};
use parking_lot::Mutex;
use splitkey_link::{
    PeerIdentity,
    fill::distance::{MAX_PADDING_LENGTH, PADDING_ROUTE},
    fill::{
        GATEWAY_HEADER, HOLDER_HEADER, Layout, PrefetchSegments, SEGMENT_ROUTE, SegmentPath,
        hold_until_sent,
    },
    rpc::Routes,
};
use splitkey_store::{RendezvousSeed, Segment, stream::get_encoded_size};
use tokio::{sync::Semaphore, time::Instant};

use super::{
    CHUNK_SIZE, Cache, CacheError, memory::ChunkKey, reader::Requester, scheduler::get_charge,
};

/// Segments of one prefetch request that are in the scheduler's queue at once.
const PREFETCH_CONCURRENCY: usize = 128;
/// The default budget of a hop, as its other end enforces it, until the last byte is in the socket.
/// This bounds what a peer can queue ahead of other fills, and what its unread responses hold.
const PEER_BUDGET: usize = 32 << 20;
/// An origin may name this edge as a holder while the blob is still on its way here.
const PUSH_TIMEOUT: Duration = Duration::from_millis(50);
const PUSH_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// By the peer's name, whether it is a gateway request, and whether the transfer is a bulk one.
type PeerBudgets = Arc<Mutex<HashMap<(Arc<str>, bool, bool), Arc<Semaphore>>>>;

impl Cache {
    pub fn create_routes(&self) -> Routes {
        let cache = self.clone();
        let state = (self.clone(), PeerBudgets::default());
        Routes::default()
            .add_route(
                SEGMENT_ROUTE,
                get(serve_segment).put(accept_offer).with_state(state),
            )
            .add_route(PADDING_ROUTE, get(serve_padding))
            .add_rpc(PrefetchSegments, async move |_, segments| {
                let results = stream::iter(segments)
                    .map(|segment| prefetch_segment(cache.clone(), segment))
                    .buffer_unordered(PREFETCH_CONCURRENCY);
                Ok(results
                    .filter(|&is_cached| future::ready(is_cached))
                    .count()
                    .await as u64)
            })
    }

    /// Returns whether the segment is cached by [`PUSH_TIMEOUT`].
    async fn wait_for_push(&self, segment: Segment) -> bool {
        let (deadline, segment_id) = (Instant::now() + PUSH_TIMEOUT, segment.compute_id());
        let key = ChunkKey::new(segment.into(), segment.range().start);
        while self.0.memory.peek_chunk(&key).is_none() && !self.0.disk.contains(segment_id) {
            if Instant::now() >= deadline {
                return false;
            }
            tokio::time::sleep(PUSH_POLL_INTERVAL).await;
        }
        true
    }
}

async fn serve_padding(Path(length): Path<usize>) -> Body {
    static ZEROS: [u8; 64 << 10] = [0; _];
    let piece_count = length.min(MAX_PADDING_LENGTH).div_ceil(ZEROS.len());
    Body::from_stream(stream::repeat(Ok::<_, Infallible>(&ZEROS[..])).take(piece_count))
}

async fn accept_offer(
    State((cache, _)): State<(Cache, PeerBudgets)>,
    Extension(peer): Extension<PeerIdentity>,
    Path(path): Path<SegmentPath>,
) -> StatusCode {
    let Some(segment) = path.to_segment() else {
        return StatusCode::NOT_FOUND;
    };
    cache.record_holder(segment.blob.hash, RendezvousSeed::from_name(&peer.name));
    match prefetch_segment(cache, segment).await {
        true => StatusCode::OK,
        false => StatusCode::BAD_GATEWAY,
    }
}

async fn serve_segment(
    State((cache, peer_budgets)): State<(Cache, PeerBudgets)>,
    Extension(peer): Extension<PeerIdentity>,
    Path(path): Path<SegmentPath>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, (StatusCode, String)> {
    let segment = path
        .to_segment()
        .ok_or_else(|| (StatusCode::NOT_FOUND, "no such segment".to_owned()))?;
    if let Some(value) = headers.get(HOLDER_HEADER) {
        if let Ok(edge) = value.to_str().unwrap_or_default().parse() {
            cache.record_holder(segment.blob.hash, RendezvousSeed(edge));
        } else if !cache.wait_for_push(segment).await {
            return Err((StatusCode::NOT_FOUND, "the segment is not cached".into()));
        }
    }
    let layout = Layout::from_headers(segment, &headers);
    let is_for_gateway = headers.contains_key(GATEWAY_HEADER);
    let budget = (peer_budgets.lock())
        .entry((
            peer.name,
            is_for_gateway,
            layout.unit.uses_bulk_connection(),
        ))
        .or_insert_with(|| Arc::new(Semaphore::new(PEER_BUDGET)))
        .clone();
    let charge = get_charge(layout.unit.size()) as u32;
    let permit = Arc::new(budget.acquire_many_owned(charge).await);
    let mut pieces = encode_unit(cache, layout, Requester::Peer { is_for_gateway })
        .map_ok(move |piece| hold_until_sent(piece, permit.clone()))
        .boxed();
    let first_piece = pieces
        .try_next()
        .await
        .map_err(|error| (StatusCode::BAD_GATEWAY, error.to_string()))?;
    Ok((
        [(
            CONTENT_LENGTH,
            get_encoded_size(segment.blob, layout.unit.range()),
        )],
        layout.to_headers(),
        Body::from_stream(stream::iter(first_piece.map(Ok)).chain(pieces)),
    ))
}

/// Returns the proof of the layout's unit, and then its content.
fn encode_unit(
    cache: Cache,
    layout: Layout,
    requester: Requester,
) -> impl Stream<Item = Result<Bytes, CacheError>> + Send {
    let (blob, Range { start, end }) = (layout.unit.segment().blob, layout.unit.range());
    let first_offset = start + u64::from(layout.first_chunk_index) * CHUNK_SIZE;
    let mut unproved_range = Some(start..end);
    stream::iter([first_offset..end, start..first_offset])
        .flat_map(move |range| cache.read_chunks(blob, start..end, range, requester))
        .map_ok(move |(range, chunk)| {
            stream::iter(chunk.encode(unproved_range.take(), range).map(Ok))
        })
        .try_flatten()
}

/// Returns whether the segment is cached.
async fn prefetch_segment(cache: Cache, segment: Segment) -> bool {
    let pieces = encode_unit(cache, Layout::in_order(segment), Requester::Prefetch);
    segment.size() > 0 && pieces.try_for_each(|_| future::ok(())).await.is_ok()
}
