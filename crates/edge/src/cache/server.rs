//! The cache's handlers on the link port: segments, offers and padding for peers, and prefetch for origins.

use std::{collections::HashMap, io, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use http::StatusCode;
use parking_lot::Mutex;
use splitkey_link::{
    PeerIdentity,
    fill::{Layout, PrefetchSegments, Purpose, SegmentRequest, SegmentResponse},
    rpc::{Rejection, Routes, hold_until_sent},
};
use splitkey_store::{RendezvousSeed, Segment};
use tokio::{sync::Semaphore, time::Instant};

use super::{Cache, CacheError, memory::ChunkKey, reader::Requester, scheduler::get_charge};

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
            .add_segment_handler(move |peer, request| serve_segment(state.clone(), peer, request))
            .allow_padding()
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

    /// Whether the segment is on disk, or wholly in memory, or has begun to arrive.
    fn has_segment(&self, segment: Segment) -> bool {
        let unit = segment.into();
        let mut presence = (Layout::in_order(unit).list_chunks())
            .map(|range| (self.0.memory.peek_chunk(&ChunkKey::new(unit, range.start))).is_some());
        let is_in_memory = match self.0.fetches.lock().contains_key(&unit) {
            true => presence.any(|is_present| is_present),
            false => presence.all(|is_present| is_present),
        };
        is_in_memory || self.0.disks.contains(segment.compute_id())
    }

    /// Returns whether [`Self::has_segment`] holds by [`PUSH_TIMEOUT`].
    async fn wait_for_push(&self, segment: Segment) -> bool {
        let deadline = Instant::now() + PUSH_TIMEOUT;
        while !self.has_segment(segment) {
            if Instant::now() >= deadline {
                return false;
            }
            tokio::time::sleep(PUSH_POLL_INTERVAL).await;
        }
        true
    }
}

async fn serve_segment(
    (cache, peer_budgets): (Cache, PeerBudgets),
    peer: PeerIdentity,
    SegmentRequest {
        layout, purpose, ..
    }: SegmentRequest,
) -> Result<SegmentResponse, Rejection> {
    let segment = layout.unit.segment();
    let create_response = |pieces| SegmentResponse {
        first_chunk_index: layout.first_chunk_index,
        pieces,
    };
    let create_miss = || (StatusCode::NOT_FOUND, "the segment is not cached".into());
    match purpose {
        Purpose::FillFromHolder(holder) => cache.record_holder(segment.blob.hash, holder),
        Purpose::Holder if !cache.wait_for_push(segment).await => return Err(create_miss()),
        Purpose::Offer => {
            cache.record_holder(segment.blob.hash, RendezvousSeed::from_name(&peer.name));
            return match Box::pin(prefetch_segment(cache, segment)).await {
                true => Ok(create_response(stream::empty().boxed())),
                false => Err((StatusCode::BAD_GATEWAY, "cannot fill the segment".into())),
            };
        }
        _ => {}
    }
    let is_for_gateway = purpose == Purpose::Gateway;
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
    let requester = match purpose {
        Purpose::Holder => Requester::CacheOnlyPeer,
        _ => Requester::Peer { is_for_gateway },
    };
    let mut pieces = encode_unit(cache, layout, requester)
        .map_ok(move |piece| hold_until_sent(piece, permit.clone()))
        .map_err(io::Error::other)
        .boxed();
    // The index may name a record that is deleted or damaged.
    if purpose == Purpose::Holder {
        let first_piece = pieces.try_next().await.map_err(|_| create_miss())?;
        pieces = stream::iter(first_piece.map(Ok)).chain(pieces).boxed();
    }
    Ok(create_response(pieces))
}

/// Returns the proof of the layout's unit, and then its content.
fn encode_unit(
    cache: Cache,
    layout: Layout,
    requester: Requester,
) -> impl Stream<Item = Result<Bytes, CacheError>> + Send {
    let (blob, Range { start, end }) = (layout.unit.segment().blob, layout.unit.range());
    let first_offset = layout.get_first_offset();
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
