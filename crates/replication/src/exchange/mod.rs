//! Moves large blobs between origins segment by segment. An origin pulls from all of its peers at
//! once, and offers each segment as soon as it has verified it (journal/publish-speed.md).

mod schedule;

use std::{
    io,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use axum::{body::Body, extract::State, routing::post};
use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
pub(super) use schedule::Availability;
use schedule::Schedule;
use splitkey_admin_api::pack;
use splitkey_admin_api::publishing::CONNECTIONS_PER_PEER;
use splitkey_link::{
    Credentials, Endpoint,
    rpc::{self, Postcard, Routes},
};
use splitkey_store::{
    BlobRef, BlobStore, PartialBlob, ReadError, SEGMENT_SIZE, Segment, stream::get_encoded_size,
};
use tokio::{
    sync::Notify,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    admin::RequestError,
    free_space::{FreeSpace, SpaceReservation},
    metrics::SENT_BYTES,
    peer_api::{GetAvailability, SEGMENT_ROUTE},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Exchange {
    store: BlobStore,
    free_space: Arc<FreeSpace>,
    control_client: rpc::Client,
    segment_clients: [rpc::Client; CONNECTIONS_PER_PEER],
    /// Requests sent to each peer, which take its connections in turn.
    request_counts: Mutex<FxHashMap<String, usize>>,
    /// When each peer last sent a part of any segment.
    receipt_times: Mutex<FxHashMap<String, Instant>>,
    incoming: Mutex<FxHashMap<BlobRef, Weak<IncomingBlob>>>,
    /// Held while an entry of `incoming` is created, so that a blob reserves its space once.
    creation_lock: Mutex<()>,
    schedule: Mutex<Schedule>,
    /// Signals a change of `schedule` or of an incoming blob.
    change_signal: Notify,
}

/// Shared by the uploads and the download of one blob.
struct IncomingBlob {
    partial: PartialBlob,
    /// For the segments that are not written yet.
    reservation: Mutex<SpaceReservation>,
    /// Each upload holds a clone.
    upload_token: Arc<()>,
}

/// While it exists, peers wait for the segments of its blob.
pub(super) struct Upload {
    exchange: Arc<Exchange>,
    incoming: Arc<IncomingBlob>,
    _token: Arc<()>,
}

impl Upload {
    /// Blocks. See [`PartialBlob::write_segment`].
    pub fn write_segment(&self, segment: Segment, encoded: &[u8]) -> io::Result<()> {
        self.exchange.write_segment(segment, encoded)
    }

    /// Waits until the other uploads have completed the blob or have stalled. A download then
    /// commits a complete blob at once.
    pub async fn wait_for_other_uploads(&self) {
        let partial = &self.incoming.partial;
        let count_missing = || {
            partial
                .iter_presence()
                .filter(|is_present| !is_present)
                .count()
        };
        loop {
            let missing_count = count_missing();
            let completion = self.exchange.wait_until(|| partial.is_complete());
            if timeout(pack::STALL_TIMEOUT, completion).await.is_ok()
                || count_missing() == missing_count
            {
                return;
            }
        }
    }
}

impl Exchange {
    pub fn new(
        name: &str,
        credentials: &Credentials,
        store: BlobStore,
        free_space: Arc<FreeSpace>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store,
            free_space,
            control_client: rpc::Client::new(credentials.clone()),
            segment_clients: std::array::from_fn(|_| rpc::Client::new(credentials.clone())),
            request_counts: Mutex::default(),
            receipt_times: Mutex::default(),
            incoming: Mutex::default(),
            creation_lock: Mutex::default(),
            schedule: Mutex::new(Schedule::new(name)),
            change_signal: Notify::new(),
        })
    }

    /// Blocks.
    pub fn begin_upload(self: &Arc<Self>, blob: BlobRef) -> io::Result<Upload> {
        let incoming = self.open_incoming(blob)?;
        Ok(Upload {
            exchange: self.clone(),
            _token: incoming.upload_token.clone(),
            incoming,
        })
    }

    /// Pulls `blobs` until each is complete or no peer can supply more of it, and commits the
    /// complete ones. A blob may be in only one call at a time, which must run to completion.
    /// A peer is excluded once `wait_until_silent` returns for it.
    pub async fn download_blobs<'a, Silence: Future<Output = ()>>(
        self: &Arc<Self>,
        blobs: &[BlobRef],
        peers: &'a [Endpoint],
        is_urgent: bool,
        wait_until_silent: impl Fn(&'a Endpoint) -> Silence,
    ) -> io::Result<()> {
        let (exchange, owned_blobs) = (self.clone(), blobs.to_vec());
        let open_all = move || {
            Vec::from_iter(
                owned_blobs
                    .into_iter()
                    .map(|blob| Ok((blob, exchange.open_incoming(blob)?))),
            )
        };
        // A blob that does not fit must not keep the others from being stored.
        let mut open_result = io::Result::Ok(());
        let (blobs, incoming): (Vec<_>, Vec<_>) = (spawn_blocking(open_all).await?.into_iter())
            .filter_map(|result| result.map_err(|error| open_result = Err(error)).ok())
            .unzip();
        let blobs = &blobs[..];
        for (&blob, incoming) in blobs.iter().zip(&incoming) {
            let presence = incoming.partial.iter_presence();
            let names = peers.iter().map(|peer| &*peer.name);
            (self.schedule.lock()).add_download(blob, presence, names, is_urgent);
        }
        let polls = async {
            let mut polls = Vec::new();
            for peer in peers {
                polls.push(self.poll_peer_until(peer, blobs, wait_until_silent(peer)));
            }
            futures::future::join_all(polls).await;
            std::future::pending().await
        };
        let is_finished = || {
            let schedule = self.schedule.lock();
            !blobs.iter().any(|blob| schedule.can_progress(*blob))
        };
        tokio::select! {
            () = self.wait_until(is_finished) => {}
            () = polls => {}
        }
        self.update_schedule(|schedule| {
            for &blob in blobs {
                schedule.remove_download(blob);
            }
        });
        let store = self.store.clone();
        // `incoming` outlives the commit, so peers can read the segments during the `fsync`.
        spawn_blocking(move || {
            let staged = incoming.iter().filter_map(|blob| blob.partial.finish());
            (staged.collect::<io::Result<_>>())
                .and_then(|staged| store.commit(staged))
                .and(open_result)
        })
        .await?
    }

    fn find_incoming(&self, blob: BlobRef) -> Option<Arc<IncomingBlob>> {
        self.incoming.lock().get(&blob)?.upgrade()
    }

    fn open_incoming(&self, blob: BlobRef) -> io::Result<Arc<IncomingBlob>> {
        let _guard = self.creation_lock.lock();
        if let Some(existing) = self.find_incoming(blob) {
            return Ok(existing);
        }
        let created = Arc::new(IncomingBlob {
            // This also bounds the memory of the tables, whose size a publisher declares.
            reservation: Mutex::new(self.free_space.reserve_space(blob.size)?),
            partial: self.store.create_partial_blob(blob)?,
            upload_token: Arc::default(),
        });
        let mut incoming = self.incoming.lock();
        incoming.retain(|_, entry| entry.strong_count() > 0);
        incoming.insert(blob, Arc::downgrade(&created));
        Ok(created)
    }

    fn update_schedule(&self, update: impl FnOnce(&mut Schedule)) {
        update(&mut self.schedule.lock());
        self.change_signal.notify_waiters();
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        loop {
            let change = self.change_signal.notified();
            if condition() {
                return;
            }
            change.await;
        }
    }

    async fn poll_peer_until(
        self: &Arc<Self>,
        peer: &Endpoint,
        blobs: &[BlobRef],
        silence: impl Future<Output = ()>,
    ) {
        tokio::select! {
            () = self.poll_peer(peer, blobs) => {}
            () = silence => {}
        }
        self.update_schedule(|schedule| {
            for &blob in blobs {
                schedule.record_failure(&peer.name, blob);
            }
        });
    }

    /// Follows what `peer` holds of `blobs`, and keeps its window full. Returns if it fails.
    async fn poll_peer(self: &Arc<Self>, peer: &Endpoint, blobs: &[BlobRef]) {
        let mut incomplete = blobs.to_vec();
        loop {
            if !incomplete.is_empty() {
                let client = &self.control_client;
                let request = client.invoke(GetAvailability, peer, &incomplete);
                let Ok(Ok(reply)) = timeout(pack::STALL_TIMEOUT, request).await else {
                    return;
                };
                self.update_schedule(|schedule| {
                    for (blob, availability) in
                        std::mem::take(&mut incomplete).into_iter().zip(reply)
                    {
                        if availability != Availability::Complete {
                            incomplete.push(blob);
                        }
                        schedule.record_availability(&peer.name, blob, availability);
                    }
                });
            }
            self.start_requests(peer);
            sleep(POLL_INTERVAL).await;
        }
    }

    fn start_requests(self: &Arc<Self>, peer: &Endpoint) {
        let mut schedule = self.schedule.lock();
        while let Some(segment) = schedule.start_request(&peer.name, Instant::now()) {
            let (exchange, peer) = (self.clone(), peer.clone());
            tokio::spawn(async move {
                exchange.run_request(&peer, segment).await;
                exchange.start_requests(&peer);
            });
        }
    }

    async fn run_request(self: &Arc<Self>, peer: &Endpoint, segment: Segment) {
        let wait_until_superseded = async {
            while self.schedule.lock().is_missing(segment) {
                sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            result = self.fetch_segment(peer, segment) => result,
            () = wait_until_superseded => Ok(()),
        };
        if let Err(error) = &result {
            tracing::warn!(%peer, "cannot copy a segment from a peer: {error:#}");
        }
        self.update_schedule(|schedule| {
            schedule.finish_request(&peer.name, segment, Instant::now());
            if result.is_err() {
                schedule.record_failure(&peer.name, segment.blob);
            }
        });
    }

    async fn fetch_segment(
        self: &Arc<Self>,
        peer: &Endpoint,
        segment: Segment,
    ) -> anyhow::Result<()> {
        let encoded = (self.request_content(peer, SEGMENT_ROUTE, &segment, segment)).await?;
        let exchange = self.clone();
        Ok(spawn_blocking(move || exchange.write_segment(segment, &encoded)).await??)
    }

    /// Returns the reply to `request`: an unverified stream of at most `segment`.
    pub async fn request_content(
        &self,
        peer: &Endpoint,
        route: rpc::Route,
        request: &impl serde::Serialize,
        segment: Segment,
    ) -> anyhow::Result<Bytes> {
        let request_count = *(self.request_counts.lock().entry(peer.name.clone()))
            .and_modify(|count| *count += 1)
            .or_default();
        let client = &self.segment_clients[request_count % CONNECTIONS_PER_PEER];
        let transfer = async {
            let body = pack::request_body(client, peer, route, request).await?;
            let mut chunks = body.into_data_stream();
            let mut encoded =
                Vec::with_capacity(get_encoded_size(segment.blob, segment.range()) as usize);
            while let Some(chunk) = chunks.try_next().await? {
                self.receipt_times
                    .lock()
                    .insert(peer.name.clone(), Instant::now());
                encoded.extend_from_slice(&chunk);
                anyhow::ensure!(
                    encoded.len() <= 2 * SEGMENT_SIZE as usize,
                    "the segment is too long"
                );
            }
            Ok(encoded.into())
        };
        timeout(pack::STALL_TIMEOUT, transfer).await?
    }

    pub fn get_receipt_time(&self, peer: &Endpoint) -> Option<Instant> {
        self.receipt_times.lock().get(&peer.name).copied()
    }

    fn write_segment(&self, segment: Segment, encoded: &[u8]) -> io::Result<()> {
        if let Some(incoming) = self.find_incoming(segment.blob) {
            self.free_space.check_size(segment.size())?;
            incoming.partial.write_segment(segment.index, encoded)?;
            incoming.reservation.lock().release_bytes(segment.size());
            self.update_schedule(|schedule| schedule.record_segment(segment));
        }
        Ok(())
    }

    fn get_availability(&self, blob: BlobRef) -> Availability {
        // In this order, a blob that is being committed is found in at least one of the two.
        match (self.find_incoming(blob), self.store.contains(blob)) {
            (_, true) => Availability::Complete,
            (Some(incoming), _) => {
                let is_uploading = Arc::strong_count(&incoming.upload_token) > 1;
                Availability::from_presence(incoming.partial.iter_presence(), is_uploading)
            }
            (None, _) => Availability::Absent,
        }
    }

    fn read_segment(&self, segment: Segment) -> Result<Vec<Bytes>, ReadError> {
        if let Some(incoming) = self.find_incoming(segment.blob)
            && let Some(encoded) = incoming.partial.read_segment(segment.index)?
        {
            return Ok(vec![encoded.into()]);
        }
        (self.store.encode_range(segment.blob, segment.range())).collect()
    }

    /// Routes for the other origins.
    pub fn create_routes(self: &Arc<Self>) -> Routes {
        let exchange = self.clone();
        let report = async move |_, blobs: Vec<_>| {
            let get_availability = move |blob| exchange.get_availability(blob);
            let reply = spawn_blocking(|| blobs.into_iter().map(get_availability).collect());
            Ok(reply.await.map_err(RequestError::from_transient)?)
        };
        let send = |State(exchange): State<Arc<Self>>, Postcard(segment)| async move {
            let read = async {
                anyhow::Ok(spawn_blocking(move || exchange.read_segment(segment)).await??)
            };
            let chunks = read.await.map_err(RequestError::from_transient)?;
            let chunks = chunks.into_iter().map(|chunk| {
                SENT_BYTES.inc_by(chunk.len() as u64);
                io::Result::Ok(chunk)
            });
            Ok::<_, rpc::Rejection>(Body::from_stream(futures::stream::iter(chunks)))
        };
        Routes::default()
            .add_rpc(GetAvailability, report)
            .add_route(SEGMENT_ROUTE, post(send).with_state(self.clone()))
    }
}

#[cfg(test)]
mod tests {
    use http::StatusCode;
    use splitkey_link::{Authority, NodeListener, Role};
    use splitkey_store::BlobHash;

    use super::*;

    const BLOB_COUNT: usize = 16;

    #[tokio::test]
    async fn download_ends_when_its_only_holder_fails_a_later_poll() {
        let authority = Authority::generate().unwrap();
        let issue_credentials = |name| {
            authority
                .issue_parsed_credentials(Role::Origin, name, Duration::from_hours(1))
                .unwrap()
        };
        // `holder` lacks the first blob, and fails when it is asked again for that one. The
        // segments in the share of `idle` have not been requested by then.
        let peers = ["holder", "idle"].map(|name| {
            let report = async move |_, blobs: Vec<BlobRef>| {
                let mut reply = vec![Availability::Absent; blobs.len()];
                match (name, blobs.len()) {
                    ("holder", BLOB_COUNT) => reply[1..].fill(Availability::Complete),
                    ("holder", _) => return Err((StatusCode::SERVICE_UNAVAILABLE, String::new())),
                    _ => {}
                }
                Ok(reply)
            };
            let listener =
                NodeListener::bind(([127, 0, 0, 1], 0).into(), issue_credentials(name)).unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let routes = Routes::default().add_rpc(GetAvailability, report);
            tokio::spawn(listener.serve(routes, |_| false, |_, _, _| ()));
            Endpoint {
                name: name.into(),
                address,
            }
        });
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let free_space = Arc::new(FreeSpace::new(store.clone(), Default::default()));
        let exchange = Exchange::new("own", &issue_credentials("own"), store.clone(), free_space);
        let blobs: [_; BLOB_COUNT] = std::array::from_fn(|index| BlobRef {
            hash: BlobHash([index as u8; 32]),
            size: SEGMENT_SIZE,
        });
        let download = exchange.download_blobs(&blobs, &peers, false, |_| std::future::pending());
        timeout(pack::STALL_TIMEOUT, download)
            .await
            .expect("the download ends")
            .unwrap();
        assert_eq!(store.list().count(), 0);
    }
}
