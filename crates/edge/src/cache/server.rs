//! The cache's handlers on the link port: segments for peers, and prefetch for origins.

use std::{collections::HashMap, ops::Range, sync::Arc};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Path, State},
    response::IntoResponse,
    routing::{get, post},
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use http::{HeaderMap, StatusCode, header::CONTENT_LENGTH};
use parking_lot::Mutex;
use splitkey_link::{
    PeerIdentity,
    fill::{
        FIRST_BLOCK_HEADER, PREFETCH_PATH, SEGMENT_ROUTE, SegmentPath, is_bulk, parse_first_block,
    },
    rpc::Postcard,
};
use splitkey_store::{Segment, stream::get_encoded_size};
use tokio::sync::Semaphore;

use super::{BLOCK_SIZE, Cache, CacheError, reader::Requester};

/// Concurrent prefetches use a fraction of the fill permits, so that clients keep theirs.
const BULK_PREFETCH_CONCURRENCY: usize = 8;
const SMALL_PREFETCH_CONCURRENCY: usize = 64;
/// Small and bulk requests of one peer that may wait for their first block at once. This bounds
/// what a flooding peer can queue ahead of other fills.
const PEER_REQUEST_LIMITS: [usize; 2] = [128, 16];

type PeerPermits = Arc<Mutex<HashMap<Arc<str>, Arc<[Semaphore; 2]>>>>;

impl Cache {
    pub fn router(&self) -> Router {
        Router::new()
            .route(SEGMENT_ROUTE, get(serve_segment))
            .route(PREFETCH_PATH, post(prefetch_segments))
            .layer(Extension(PeerPermits::default()))
            .with_state(self.clone())
    }
}

async fn serve_segment(
    State(cache): State<Cache>,
    Extension(peer): Extension<PeerIdentity>,
    Extension(peer_permits): Extension<PeerPermits>,
    Path(path): Path<SegmentPath>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, (StatusCode, String)> {
    let segment = path
        .to_segment()
        .ok_or_else(|| (StatusCode::NOT_FOUND, "no such segment".to_owned()))?;
    let create_permits = || Arc::new(PEER_REQUEST_LIMITS.map(Semaphore::new));
    let permits = peer_permits
        .lock()
        .entry(peer.name)
        .or_insert_with(create_permits)
        .clone();
    let _permit = permits[usize::from(is_bulk(&segment))].acquire().await;
    let first_block_index = parse_first_block(&headers);
    let mut chunks = encode_segment(cache, segment, first_block_index).boxed();
    let first_chunk = chunks
        .try_next()
        .await
        .map_err(|error| (StatusCode::BAD_GATEWAY, error.to_string()))?;
    let body = Body::from_stream(stream::iter(first_chunk.map(Ok)).chain(chunks));
    Ok((
        [(
            CONTENT_LENGTH,
            get_encoded_size(segment.blob, segment.range()),
        )],
        [(FIRST_BLOCK_HEADER, u16::from(first_block_index))],
        body,
    ))
}

/// Returns the segment's proof, its blocks from `first_block_index` on, and then the earlier ones.
fn encode_segment(
    cache: Cache,
    segment: Segment,
    first_block_index: u8,
) -> impl Stream<Item = Result<Bytes, CacheError>> + Send {
    let Range { start, end } = segment.range();
    let first_offset = start + (u64::from(first_block_index) * BLOCK_SIZE).min(segment.size());
    let mut unproved_range = Some(start..end);
    stream::iter([first_offset..end, start..first_offset])
        .flat_map(move |range| cache.read_blocks(segment.blob, range, Requester::Peer))
        .map_ok(move |(_, block)| {
            stream::iter(
                block
                    .encode(unproved_range.take(), block.data.clone())
                    .map(Ok),
            )
        })
        .try_flatten()
}

async fn prefetch_segments(
    State(cache): State<Cache>,
    Postcard(segments): Postcard<Vec<Segment>>,
) -> Postcard<u64> {
    let count_loaded = |segments: Vec<Segment>, concurrency| {
        stream::iter(segments)
            .map(|segment| {
                encode_segment(cache.clone(), segment, 0).try_for_each(|_| future::ok(()))
            })
            .buffer_unordered(concurrency)
            .fold(0, |count, result| {
                future::ready(count + u64::from(result.is_ok()))
            })
    };
    let (bulk, small) = segments
        .into_iter()
        .filter(|segment| segment.size() > 0)
        .partition(is_bulk);
    let counts = tokio::join!(
        count_loaded(bulk, BULK_PREFETCH_CONCURRENCY),
        count_loaded(small, SMALL_PREFETCH_CONCURRENCY)
    );
    Postcard(counts.0 + counts.1)
}
