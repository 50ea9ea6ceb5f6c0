//! Fill: sends segments of published, pinned or prefetched blobs to edges, within the uplink budget.

mod gateways;
mod prefetch;
mod published;
mod remote;
mod sent;

use std::{
    collections::HashMap,
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use futures::{StreamExt, TryStreamExt, stream};
use http::StatusCode;
use parking_lot::Mutex;
use splitkey_catalog::Catalog;
use splitkey_link::{
    PeerIdentity,
    fill::{CHUNK_SIZE, FillUnit, HOLDER_STATUS, Hedge, Purpose, SegmentRequest, SegmentResponse},
    rpc::{Rejection, Routes, hold_until_sent},
};
use splitkey_store::{BlobStore, MAX_FETCH_COUNT, ReadError, VerifiedSegment};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::{gateways::EdgeDistances, prefetch::prefetch, sent::SentBlobs};
pub(crate) use self::{published::PublishedBlobs, sent::is_pushable};
use crate::{
    admission::{Admission, BucketRead, EdgeShare, PendingFill},
    metrics::{SentKind, count_sent_bytes},
};

/// Concurrent small and bulk transfers to one edge. Each ends when its bytes are in the socket, so the
/// limits need not grow with the round-trip time.
const TRANSFER_LIMITS: [usize; 2] = [8, 4];
/// A transfer holds at most this much content, and a sealed copy of a part of it.
const MAX_BUFFERED_LENGTH: u64 = 4 * CHUNK_SIZE;
/// Approximate size of a refusal, or of the framing of a response's first chunk.
const RESPONSE_OVERHEAD: usize = 48;
/// A hedge is refused at most until the edge that it would bypass has received this many more
/// bytes. A malicious edge could otherwise keep a transfer of the segment queued for ever.
const MAX_DEFERRAL_LENGTH: u64 = 32 << 20;
/// More than the fills that an edge runs at once by default.
const MAX_DEFERRAL_COUNT: usize = 2048;
/// The small and the bulk transfers of one edge that read remote content at once. Further ones wait, so
/// that one edge cannot take all of the fetches.
const REMOTE_READ_LIMITS: [usize; 2] = [MAX_FETCH_COUNT / 2, MAX_FETCH_COUNT / 4];

/// Returns the handler of edges' segment requests and lease renewals.
pub fn router(
    store: BlobStore,
    admission: Admission,
    catalog: &Catalog,
    sent_blobs: SentBlobs,
    edge_distances: EdgeDistances,
) -> Routes {
    let published = PublishedBlobs::new(catalog.subscribe(), catalog.get_blob_index().clone());
    splitkey_link::spawn_supervised(published.clone().remove_expired_blobs(sent_blobs.clone()));
    let server = Server::new(store.clone(), admission.clone(), published, sent_blobs);
    crate::lease::create_routes(store, server.published.clone())
        .set_write_limiter(admission.get_write_limiter())
        .merge(gateways::create_routes(admission, edge_distances))
        .add_segment_handler(move |peer, request| serve_segment(server.clone(), peer, request))
}

struct Server {
    store: BlobStore,
    admission: Admission,
    published: PublishedBlobs,
    sent_blobs: SentBlobs,
    edges: Mutex<HashMap<Arc<str>, Arc<Edge>>>,
    /// The receivers of each queued or running transfer.
    transfers: Mutex<HashMap<FillUnit, Vec<Arc<Edge>>>>,
}

struct Edge {
    share: EdgeShare,
    permits: [Arc<Semaphore>; 2],
    remote_read_permits: [Semaphore; 2],
    /// Small and bulk chunks that are waiting for the uplink budget.
    throttled_counts: [AtomicUsize; 2],
    /// Small and bulk chunks that have been granted the uplink.
    turn_counts: [AtomicU64; 2],
    /// This edge's refused hedges.
    deferrals: quick_cache::sync::Cache<FillUnit, Deferral>,
}

impl Edge {
    fn is_throttled(&self, size_class: usize) -> bool {
        self.throttled_counts[size_class].load(Relaxed) > 0
    }
}

/// The edge whose transfer a refused hedge waits for, and that edge's turn at which the wait ends.
#[derive(Clone)]
struct Deferral {
    owner: Arc<Edge>,
    last_turn: u64,
}

impl Server {
    fn new(
        store: BlobStore,
        admission: Admission,
        published: PublishedBlobs,
        sent_blobs: SentBlobs,
    ) -> Arc<Self> {
        Arc::new(Self {
            store,
            admission,
            published,
            sent_blobs,
            edges: Mutex::default(),
            transfers: Mutex::default(),
        })
    }

    fn get_edge(&self, name: &Arc<str>) -> Arc<Edge> {
        let create_edge = || {
            Arc::new(Edge {
                share: self.admission.get_edge_share(name),
                permits: TRANSFER_LIMITS.map(|limit| Arc::new(Semaphore::new(limit))),
                remote_read_permits: REMOTE_READ_LIMITS.map(Semaphore::new),
                throttled_counts: Default::default(),
                turn_counts: Default::default(),
                deferrals: quick_cache::sync::Cache::new(MAX_DEFERRAL_COUNT),
            })
        };
        self.edges
            .lock()
            .entry(name.clone())
            .or_insert_with(create_edge)
            .clone()
    }

    /// Whether the uplink is what delays the request that `hedge` would bypass. Serving such a
    /// hedge would send a second copy when bandwidth is scarcest. Segments are spread evenly over
    /// the origins, so one that is saturated assumes that the others are too.
    fn is_redundant(&self, requester: &Edge, unit: FillUnit, hedge: Hedge) -> bool {
        let transfers = self.transfers.lock();
        if hedge == Hedge::Origin {
            let mut receivers = transfers.values().flatten();
            return receivers.any(|edge| edge.is_throttled(0) || edge.is_throttled(1));
        }
        let size_class = usize::from(unit.is_bulk());
        let receivers = transfers.get(&unit).into_iter().flatten();
        let mut owners = (receivers.filter(|edge| edge.is_throttled(size_class))).peekable();
        let Some(&owner) = owners.peek() else {
            return false;
        };
        // Each turn counts as a full chunk, so requests for short segments cannot extend the wait.
        let chunk_length = owner.share.get_max_fill_length().min(CHUNK_SIZE as usize) as u64;
        let deferral = requester.deferrals.get(&unit).unwrap_or_else(|| Deferral {
            owner: owner.clone(),
            last_turn: owner.turn_counts[size_class].load(Relaxed)
                + MAX_DEFERRAL_LENGTH / chunk_length,
        });
        requester.deferrals.insert(unit, deferral.clone());
        owners.any(|owner| {
            Arc::ptr_eq(owner, &deferral.owner)
                && owner.turn_counts[size_class].load(Relaxed) < deferral.last_turn
        })
    }
}

/// One segment or excerpt on its way to one edge.
struct Transfer {
    server: Arc<Server>,
    edge: Arc<Edge>,
    unit: FillUnit,
    /// The segment has left the origins before.
    is_refill: bool,
    requested_at: Instant,
    _pending_fill: PendingFill,
    permit: Mutex<Option<OwnedSemaphorePermit>>,
    /// Bytes charged to `admission.connection_memory`.
    memory_charge: i64,
}

impl Transfer {
    async fn start(
        server: Arc<Server>,
        edge_name: &Arc<str>,
        unit: FillUnit,
    ) -> Result<Arc<Self>, Rejection> {
        let edge = server.get_edge(edge_name);
        let permits = edge.permits[usize::from(unit.is_bulk())].clone();
        server
            .transfers
            .lock()
            .entry(unit)
            .or_default()
            .push(edge.clone());
        let is_refill = server.sent_blobs.contains_segment(unit.segment());
        let mut transfer = Self {
            is_refill,
            _pending_fill: edge.share.register_fill(unit, is_refill),
            server,
            edge,
            unit,
            requested_at: Instant::now(),
            permit: Mutex::default(),
            memory_charge: 0,
        };
        *transfer.permit.get_mut() = permits.clone().acquire_owned().await.ok();
        // The first transfer of each size class is free, so that admitted downloads can always finish.
        if permits.available_permits() + 1 < TRANSFER_LIMITS[usize::from(unit.is_bulk())] {
            transfer.memory_charge = 2 * unit.size().min(MAX_BUFFERED_LENGTH) as i64;
            if transfer.edge.share.account_buffers(transfer.memory_charge) {
                let message = "the edge's fills exceed its share of admission.connection_memory";
                return Err((StatusCode::SERVICE_UNAVAILABLE, message.into()));
            }
        }
        Ok(Arc::new(transfer))
    }

    /// Releases `permit` meanwhile, so that fills of local content do not wait for the network.
    async fn read_remote_segment(self: Arc<Self>) -> Option<Arc<VerifiedSegment>> {
        let reader = self.server.store.get_remote_reader()?;
        let permits = self.permit.lock().take()?.semaphore().clone();
        let remote_read_permits = &self.edge.remote_read_permits[usize::from(self.unit.is_bulk())];
        let _remote_read_permit = remote_read_permits.acquire().await;
        let (store, blob) = (&self.server.store, self.unit.segment().blob);
        if !store.is_pinned(blob)
            && let Some(read) =
                BucketRead::find_miss(store, blob, self.unit.range(), Instant::now())
        {
            read.charge_edge(&self.edge.share).await;
        }
        let content = (reader.read_range(blob, self.unit.range())).await?;
        let permit = permits.acquire_owned().await.ok();
        *self.permit.lock() = permit;
        Some(content)
    }

    async fn charge_uplink(&self, length: usize) {
        let size_class = usize::from(self.unit.is_bulk());
        let mut acquisition = pin!(self.edge.share.acquire_for_fill(
            length,
            self.unit.is_bulk(),
            self.is_refill,
            self.requested_at
        ));
        if futures::poll!(&mut acquisition).is_pending() {
            let throttled_count = &self.edge.throttled_counts[size_class];
            throttled_count.fetch_add(1, Relaxed);
            scopeguard::defer! { throttled_count.fetch_sub(1, Relaxed); }
            acquisition.await;
        }
        self.edge.turn_counts[size_class].fetch_add(1, Relaxed);
        count_sent_bytes(SentKind::Fill, length);
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.edge.share.account_buffers(-self.memory_charge);
        let mut transfers = self.server.transfers.lock();
        let edges = transfers
            .get_mut(&self.unit)
            .expect("registered at the start");
        let index = edges.iter().position(|edge| Arc::ptr_eq(edge, &self.edge));
        edges.swap_remove(index.expect("registered at the start"));
        if edges.is_empty() {
            transfers.remove(&self.unit);
        }
    }
}

async fn serve_segment(
    server: Arc<Server>,
    peer: PeerIdentity,
    request: SegmentRequest,
) -> Result<SegmentResponse, Rejection> {
    let edge = server.get_edge(&peer.name);
    edge.share
        .acquire_uplink(RESPONSE_OVERHEAD, false, Instant::now())
        .await;
    count_sent_bytes(SentKind::Fill, RESPONSE_OVERHEAD);
    let unit = request.layout.unit;
    let blob = unit.segment().blob;
    if !server.store.is_pinned(blob) && !server.published.contains(blob).await {
        return Err((StatusCode::NOT_FOUND, "the blob is not published".into()));
    }
    if request.purpose == Purpose::Holder
        && let Some(holder) = server.sent_blobs.find_holder(unit.segment()).await
        && holder != peer.name
    {
        return Err((HOLDER_STATUS, holder.to_string()));
    }
    if request
        .hedge
        .is_some_and(|hedge| server.is_redundant(&edge, unit, hedge))
    {
        return Err((StatusCode::TOO_MANY_REQUESTS, "the uplink is full".into()));
    }
    let first_offset = request.layout.get_first_offset();
    let chunks = (server.store).stream_rotated_range(blob, unit.range(), first_offset);
    let mut chunks = chunks.boxed();
    let transfer = Transfer::start(server, &peer.name, unit).await?;
    // Only a response of this origin may depend on this origin alone. For any other, status 404 sends
    // the edge to an origin that has the blob. With a bucket, none need have it.
    if transfer.server.store.is_cache() || transfer.server.store.is_pinned(blob) {
        let read_segment = transfer.clone().read_remote_segment();
        chunks = remote::continue_remotely(chunks, &request, read_segment);
    }
    let first_chunk = chunks.try_next().await.map_err(|error| match error {
        ReadError::Missing(_) | ReadError::Corrupt(_) => {
            (StatusCode::NOT_FOUND, "the blob is missing".into())
        }
        ReadError::Stalled | ReadError::Io(_) => (
            StatusCode::SERVICE_UNAVAILABLE,
            "cannot read the blob".into(),
        ),
    })?;
    transfer.server.sent_blobs.record_fill(unit, &peer.name);
    let max_length = transfer.edge.share.get_max_fill_length();
    let pieces = stream::iter(first_chunk.map(Ok))
        .chain(chunks)
        .map_ok(move |mut chunk| {
            let piece_indexes = 0..chunk.len().div_ceil(max_length);
            stream::iter(
                piece_indexes
                    .map(move |_| Ok::<_, ReadError>(chunk.split_to(max_length.min(chunk.len())))),
            )
        })
        .try_flatten()
        .and_then(move |chunk| {
            let transfer = transfer.clone();
            async move {
                transfer.charge_uplink(chunk.len()).await;
                Ok(hold_until_sent(chunk, transfer))
            }
        });
    Ok(SegmentResponse {
        first_chunk_index: request.layout.first_chunk_index,
        pieces: pieces
            .map_err(|_| io::Error::other("cannot read the blob"))
            .boxed(),
    })
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use bytes::Bytes;
    use splitkey_link::Role;
    use splitkey_store::{BlobRef, Proof, Segment};

    use super::*;
    use crate::admission::AdmissionConfig;

    fn create_server(directory: &tempfile::TempDir) -> Arc<Server> {
        let config = AdmissionConfig {
            uplink_megabits_per_second: 1,
            ..Default::default()
        };
        let store = BlobStore::open(directory.path()).unwrap();
        Server::new(
            store,
            Admission::new(&config),
            PublishedBlobs::new(
                tokio::sync::watch::channel(Arc::default()).1,
                splitkey_catalog::BlobIndex::new(directory.path().join("index"), 0).into(),
            ),
            SentBlobs::default(),
        )
    }

    fn create_peer(edge_name: &str) -> PeerIdentity {
        let now = SystemTime::now();
        PeerIdentity {
            role: Role::Edge,
            name: edge_name.into(),
            public_key: [].into(),
            not_before: now,
            not_after: now,
            grant: Default::default(),
            issuer: None,
            expected_cluster: Default::default(),
        }
    }

    async fn request_segment(
        server: &Arc<Server>,
        edge_name: &str,
        blob: BlobRef,
        hedge: Option<Hedge>,
    ) -> Result<SegmentResponse, Rejection> {
        let peer = create_peer(edge_name);
        let request = SegmentRequest::new(Segment { blob, index: 0 }, Purpose::Fill);
        serve_segment(server.clone(), peer, SegmentRequest { hedge, ..request }).await
    }

    fn get_status(result: Result<SegmentResponse, Rejection>) -> StatusCode {
        result.map_or_else(|(status, _)| status, |_| StatusCode::OK)
    }

    #[tokio::test]
    async fn unpublished_blob_is_served_only_while_pinned() {
        let directory = tempfile::tempdir().unwrap();
        let server = create_server(&directory);
        let blob = server.store.insert(b"uploaded").unwrap();
        assert_eq!(
            get_status(request_segment(&server, "edge", blob, None).await),
            404
        );
        let pin = server.store.pin(blob);
        assert_eq!(
            get_status(request_segment(&server, "edge", blob, None).await),
            200
        );
        drop(pin);
        assert_eq!(
            get_status(request_segment(&server, "edge", blob, None).await),
            404
        );
    }

    #[tokio::test]
    async fn response_starts_at_the_requested_chunk() {
        let directory = tempfile::tempdir().unwrap();
        let server = create_server(&directory);
        let content = Vec::from_iter((0..251).cycle().take(CHUNK_SIZE as usize + 1000));
        let pin = server.store.pin(server.store.insert(&content).unwrap());
        let mut request = SegmentRequest::new(Segment::from_offset(pin.blob(), 0), Purpose::Fill);
        request.layout.first_chunk_index = 1;
        let response = serve_segment(server, create_peer("edge"), request).await;
        let response = response.unwrap();
        assert_eq!(response.first_chunk_index, 1);
        let pieces = response.pieces.map_ok(Vec::from).try_concat().await;
        let (first, second) = content.split_at(CHUNK_SIZE as usize);
        let proof = Proof::prove_content(&content)
            .1
            .encode(&(0..pin.blob().size));
        assert!(pieces.unwrap() == [&proof, second, first].concat());
    }

    #[tokio::test]
    async fn remotely_continued_stream_equals_that_of_an_intact_copy() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let content = Bytes::from_iter((0..251).cycle().take(3 * CHUNK_SIZE as usize + 1000));
        let blob = store.insert(&content).unwrap();
        let encoded = store
            .encode_range(blob, 0..blob.size)
            .flat_map(Result::unwrap);
        let fetched = VerifiedSegment::decode(Segment { blob, index: 0 }, &encoded.collect());
        let fetched = Arc::new(fetched.unwrap());
        for (first_chunk_index, intact_count) in [(0, 0), (0, 2), (2, 1), (2, 3)] {
            let mut request = SegmentRequest::new(Segment { blob, index: 0 }, Purpose::Fill);
            request.layout.first_chunk_index = first_chunk_index;
            let read_chunks = || {
                store.stream_rotated_range(blob, 0..blob.size, request.layout.get_first_offset())
            };
            let damaged = (read_chunks().take(intact_count))
                .chain(stream::iter([Err(ReadError::Corrupt(blob))]));
            let read_segment = std::future::ready(Some(fetched.clone()));
            let continued = remote::continue_remotely(damaged.boxed(), &request, read_segment);
            let expected = read_chunks().map_ok(Vec::from).try_concat().await.unwrap();
            assert!(continued.map_ok(Vec::from).try_concat().await.unwrap() == expected);
        }
    }

    #[tokio::test]
    async fn hedge_is_refused_only_while_the_uplink_delays_its_segment() {
        let directory = tempfile::tempdir().unwrap();
        let server = create_server(&directory);
        let pins = [1, 2].map(|byte| {
            server
                .store
                .pin(server.store.insert(&vec![byte; 1 << 20]).unwrap())
        });
        let get_status = async |index: usize, hedge| {
            get_status(request_segment(&server, "other", pins[index].blob(), hedge).await)
        };
        let mut body = request_segment(&server, "owner", pins[0].blob(), None)
            .await
            .unwrap()
            .pieces;
        assert_eq!(
            get_status(0, Some(Hedge::Peer)).await,
            200,
            "the owner is not reading"
        );
        // The first pieces fit in the uplink's burst.
        while let std::task::Poll::Ready(piece) = futures::poll!(body.next()) {
            piece.unwrap().unwrap();
        }
        assert_eq!(get_status(0, Some(Hedge::Peer)).await, 429);
        assert_eq!(get_status(0, None).await, 200);
        assert_eq!(get_status(1, Some(Hedge::Peer)).await, 200);
        assert_eq!(get_status(1, Some(Hedge::Origin)).await, 429);
        drop(body);
        assert!(server.transfers.lock().is_empty());
    }
}
