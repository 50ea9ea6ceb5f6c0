//! The cache's handlers on the link port: segments and padding for peers, and prefetch for origins.

use std::{collections::HashMap, convert::Infallible, ops::Range, sync::Arc};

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
        FillUnit, GATEWAY_HEADER, Layout, PrefetchSegments, SEGMENT_ROUTE, SegmentPath,
        hold_until_sent,
    },
    rpc::Routes,
};
use splitkey_store::{Segment, stream::get_encoded_size};
use tokio::sync::Semaphore;

use super::{CHUNK_SIZE, Cache, CacheError, reader::Requester};

/// Concurrent prefetches use a fraction of the fill permits, so that clients keep theirs.
const BULK_PREFETCH_CONCURRENCY: usize = 8;
const SMALL_PREFETCH_CONCURRENCY: usize = 64;
/// Small and bulk requests of one peer that are served at once, from the fill until the last byte is
/// in the socket. This bounds what a peer can queue ahead of other fills, and what its unread
/// responses hold: one chunk for a small one, and two for a bulk one.
const PEER_TRANSFER_LIMITS: [usize; 2] = [128, 16];

type PeerPermits = Arc<Mutex<HashMap<Arc<str>, [Arc<Semaphore>; 2]>>>;

impl Cache {
    pub fn create_routes(&self) -> Routes {
        let cache = self.clone();
        let state = (self.clone(), PeerPermits::default());
        Routes::default()
            .add_route(SEGMENT_ROUTE, get(serve_segment).with_state(state))
            .add_route(PADDING_ROUTE, get(serve_padding))
            .add_rpc(PrefetchSegments, async move |_, segments| {
                Ok(prefetch_segments(cache, segments).await)
            })
    }
}

async fn serve_padding(Path(length): Path<usize>) -> Body {
    static ZEROS: [u8; 64 << 10] = [0; _];
    let piece_count = length.min(MAX_PADDING_LENGTH).div_ceil(ZEROS.len());
    Body::from_stream(stream::repeat(Ok::<_, Infallible>(&ZEROS[..])).take(piece_count))
}

async fn serve_segment(
    State((cache, peer_permits)): State<(Cache, PeerPermits)>,
    Extension(peer): Extension<PeerIdentity>,
    Path(path): Path<SegmentPath>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, (StatusCode, String)> {
    let segment = path
        .to_segment()
        .ok_or_else(|| (StatusCode::NOT_FOUND, "no such segment".to_owned()))?;
    let layout = Layout::from_headers(segment, &headers);
    let create_permits = || PEER_TRANSFER_LIMITS.map(|limit| Arc::new(Semaphore::new(limit)));
    let size_class = usize::from(layout.unit.is_bulk());
    let permits = peer_permits
        .lock()
        .entry(peer.name)
        .or_insert_with(create_permits)[size_class]
        .clone();
    let permit = Arc::new(permits.acquire_owned().await);
    let mut pieces = encode_unit(cache, layout, headers.contains_key(GATEWAY_HEADER))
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
    is_marked: bool,
) -> impl Stream<Item = Result<Bytes, CacheError>> + Send {
    let (blob, Range { start, end }) = (layout.unit.segment().blob, layout.unit.range());
    let first_offset = start + u64::from(layout.first_chunk_index) * CHUNK_SIZE;
    let mut unproved_range = Some(start..end);
    stream::iter([first_offset..end, start..first_offset])
        .flat_map(move |range| {
            cache.read_chunks(blob, start..end, range, Requester::Peer { is_marked })
        })
        .map_ok(move |(range, chunk)| {
            stream::iter(chunk.encode(unproved_range.take(), range).map(Ok))
        })
        .try_flatten()
}

async fn prefetch_segments(cache: Cache, segments: Vec<Segment>) -> u64 {
    let count_loaded = |segments: Vec<Segment>, concurrency| {
        stream::iter(segments)
            .map(|segment| {
                encode_unit(cache.clone(), Layout::in_order(segment), false)
                    .try_for_each(|_| future::ok(()))
            })
            .buffer_unordered(concurrency)
            .fold(0, |count, result| {
                future::ready(count + u64::from(result.is_ok()))
            })
    };
    let (bulk, small) = segments
        .into_iter()
        .filter(|segment| segment.size() > 0)
        .partition(|&segment| FillUnit::from(segment).is_bulk());
    let counts = tokio::join!(
        count_loaded(bulk, BULK_PREFETCH_CONCURRENCY),
        count_loaded(small, SMALL_PREFETCH_CONCURRENCY)
    );
    counts.0 + counts.1
}
