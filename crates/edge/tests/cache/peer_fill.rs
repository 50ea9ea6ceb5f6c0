//! Edges that fill from each other and from a minimal origin, over mutual TLS on loopback.

use std::{
    future::poll_fn,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use http::StatusCode;
use splitkey_edge::{
    cache::{Cache, CacheConfig, CacheError},
    fill::{FillConfig, Topology, Upstream},
};
use splitkey_link::{
    Authority, Credentials, Endpoint, NodeListener, Role,
    fill::{
        CHUNK_SIZE, Client, FillUnit, HOLDER_STATUS, Layout, Purpose, SegmentRequest,
        SegmentResponse,
    },
    fleet::Member,
    rpc,
};
use splitkey_store::{BlobRef, BlobStore, RendezvousSeed, SEGMENT_SIZE, Segment};
use tokio::sync::watch;

use crate::{assert_serves, create_directory, generate_content, read_range, wait_until};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Honest,
    Corrupting,
    Truncating,
    Refusing,
    Unresponsive,
    UnresponsiveToBulk,
    Trickling,
    StallingAfterFirstChunk,
    SendingAwaitedChunkLast,
    EndingAfterFirstChunk,
    SlowToRefuseUnknownBlobs,
    /// Has sent every blob to the edge `holder` with its tags.
    NamingHolder,
}

struct Fleet {
    directory: PathBuf,
    store: BlobStore,
    authority: Authority,
    members: watch::Sender<Arc<Vec<Member>>>,
    origins: watch::Sender<Vec<Endpoint>>,
}

impl Fleet {
    fn new() -> Self {
        let directory = create_directory();
        Self {
            store: BlobStore::open(directory.join("store")).unwrap(),
            directory,
            authority: Authority::generate().unwrap(),
            members: Default::default(),
            origins: Default::default(),
        }
    }

    fn bind_node(&self, role: Role, name: &str) -> (Credentials, NodeListener, Endpoint) {
        let credentials = self
            .authority
            .issue_parsed_credentials(role, name, Duration::from_secs(3600))
            .unwrap();
        let listener = NodeListener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        (
            credentials,
            listener,
            Endpoint {
                name: name.into(),
                address,
            },
        )
    }

    fn add_member(&self, endpoint: Endpoint, region: &str) {
        self.members.send_modify(|members| {
            Arc::make_mut(members).push(Member {
                endpoint,
                region: region.into(),
            })
        });
    }

    fn start_edge(&self, name: &str, region: &str, config: &FillConfig) -> Cache {
        let (credentials, listener, endpoint) = self.bind_node(Role::Edge, name);
        let upstream = Upstream::new(
            config,
            name,
            region,
            &credentials,
            self.members.subscribe(),
            self.origins.subscribe(),
        );
        let cache =
            Cache::open(self.directory.join(name), &CacheConfig::default(), upstream).unwrap();
        tokio::spawn(listener.serve(cache.create_routes(), |_| false, |_, _, _| ()));
        self.add_member(endpoint, region);
        cache
    }

    /// Starts a node that answers from the store, and returns its request counter.
    fn start_mock(&self, role: Role, name: &str, behavior: Behavior) -> Arc<AtomicU64> {
        let (_, listener, endpoint) = self.bind_node(role, name);
        let request_count = Arc::new(AtomicU64::new(0));
        let (store, counter) = (self.store.clone(), request_count.clone());
        let handler = move |_, request: SegmentRequest| {
            let (store, counter) = (store.clone(), counter.clone());
            async move {
                if behavior == Behavior::NamingHolder && request.purpose == Purpose::Holder {
                    return Err((HOLDER_STATUS, "holder".into()));
                }
                counter.fetch_add(1, SeqCst);
                create_response(store, request.layout, behavior).await
            }
        };
        tokio::spawn(listener.serve(
            rpc::Routes::default().add_segment_handler(handler),
            |_| false,
            |_, _, _| (),
        ));
        match role {
            Role::Origin => self.origins.send_modify(|origins| origins.push(endpoint)),
            _ => self.add_member(endpoint, "region"),
        }
        request_count
    }

    /// Stores blobs of one segment for which `preferred` has a higher score than `other`.
    fn generate_owned_contents(
        &self,
        preferred: &str,
        other: &str,
    ) -> impl Iterator<Item = Vec<u8>> {
        let [preferred, other] = [preferred, other].map(RendezvousSeed::from_name);
        (0..)
            .map(|seed| generate_content(seed, SEGMENT_SIZE))
            .filter(move |content| {
                let segment_id =
                    Segment::from_offset(BlobRef::from_content(content), 0).compute_id();
                preferred.compute_score(segment_id) > other.compute_score(segment_id)
            })
            .inspect(|content| assert!(self.store.insert(content).is_ok()))
    }
}

async fn create_response(
    store: BlobStore,
    layout: Layout,
    behavior: Behavior,
) -> Result<SegmentResponse, rpc::Rejection> {
    let segment = layout.unit.segment();
    if behavior == Behavior::Unresponsive
        || behavior == Behavior::UnresponsiveToBulk && FillUnit::from(segment).is_bulk()
    {
        return std::future::pending().await;
    }
    if behavior == Behavior::SlowToRefuseUnknownBlobs && !store.contains(segment.blob) {
        tokio::time::sleep(Duration::from_secs(1)).await;
        return Err((StatusCode::NOT_FOUND, String::new()));
    }
    let mut encoded = store
        .encode_range(segment.blob, layout.unit.range())
        .map(Result::unwrap)
        .collect::<Vec<_>>()
        .concat();
    let respond_in_order = |pieces| {
        Ok(SegmentResponse {
            first_chunk_index: 0,
            pieces,
        })
    };
    match behavior {
        Behavior::Corrupting => *encoded.last_mut().unwrap() ^= 1,
        Behavior::Truncating => encoded.truncate(encoded.len() / 2),
        Behavior::Refusing => return Err((StatusCode::BAD_GATEWAY, String::new())),
        Behavior::Trickling => {
            let send_slowly = async |byte| {
                tokio::time::sleep(Duration::from_millis(10)).await;
                io::Result::Ok(Bytes::from(vec![byte]))
            };
            return respond_in_order(stream::iter(encoded).then(send_slowly).boxed());
        }
        Behavior::EndingAfterFirstChunk => {
            let (range, first_offset) = (layout.unit.range(), layout.get_first_offset());
            let pieces = store.stream_rotated_range(segment.blob, range, first_offset);
            return Ok(SegmentResponse {
                first_chunk_index: layout.first_chunk_index,
                pieces: pieces.take(1).map(|piece| Ok(piece.unwrap())).boxed(),
            });
        }
        Behavior::StallingAfterFirstChunk | Behavior::SendingAwaitedChunkLast => {
            let (mut layout, mut delay) = (layout, Duration::from_hours(1));
            if behavior == Behavior::SendingAwaitedChunkLast {
                layout.first_chunk_index += 1;
                delay = Duration::from_secs(5);
            }
            let (proof, data) = encoded.split_at(encoded.len() - segment.size() as usize);
            let chunks = (layout.list_chunks())
                .map(|range| data[range.start as usize..range.end as usize].to_vec());
            let pieces = Vec::from_iter([proof.to_vec()].into_iter().chain(chunks));
            let pieces = stream::iter(pieces)
                .enumerate()
                .then(move |(index, piece)| async move {
                    tokio::time::sleep(delay * u32::from(index > 1)).await;
                    Ok(piece.into())
                });
            return Ok(SegmentResponse {
                first_chunk_index: layout.first_chunk_index,
                pieces: pieces.boxed(),
            });
        }
        _ => {}
    }
    respond_in_order(stream::iter([Ok(encoded.into())]).boxed())
}

/// The metric is the process's, and nextest gives each test its own.
fn count_avoided_nodes() -> f64 {
    let text = prometheus::TextEncoder::new().encode_to_string(&prometheus::gather());
    (text.unwrap().lines())
        .filter(|line| line.starts_with("splitkey_edge_fill_avoided_nodes_total"))
        .map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap())
        .sum()
}

/// A busy test machine must not trigger hedges.
fn create_config_without_hedging() -> FillConfig {
    FillConfig {
        hedge_delay: Duration::from_secs(600),
        ..Default::default()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn forty_cold_edges_take_one_copy_or_one_per_regional_parent() {
    for (topology, expected_copies) in [(Topology::Rendezvous, 1), (Topology::RegionalParent, 4)] {
        let fleet = Fleet::new();
        let origin_requests = fleet.start_mock(Role::Origin, "origin", Behavior::Honest);
        // One permit per distance would expose a deadlock between edges.
        let config = FillConfig {
            topology,
            concurrency: 1.try_into().unwrap(),
            ..create_config_without_hedging()
        };
        let edges: Vec<_> = (0..40)
            .map(|index| {
                fleet.start_edge(
                    &format!("edge-{index}"),
                    &format!("region-{}", index / 10),
                    &config,
                )
            })
            .collect();
        let content = generate_content(1, 3 * SEGMENT_SIZE + 1);
        fleet.store.insert(&content).unwrap();
        join_all(edges.iter().map(|edge| assert_serves(edge, &content))).await;
        assert_eq!(origin_requests.load(SeqCst), 4 * expected_copies);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn faulty_peer_costs_one_request_and_is_then_avoided() {
    use Behavior::*;
    for behavior in [Corrupting, Truncating, Refusing, Unresponsive, Trickling] {
        let earlier_count = count_avoided_nodes();
        let fleet = Fleet::new();
        let origin_requests = fleet.start_mock(Role::Origin, "origin", Honest);
        let peer_requests = fleet.start_mock(Role::Edge, "faulty", behavior);
        let edge = fleet.start_edge("edge", "region", &FillConfig::default());
        let contents: Vec<_> = fleet
            .generate_owned_contents("faulty", "edge")
            .take(3)
            .collect();
        assert_serves(&edge, &contents[0]).await;
        wait_until(|| count_avoided_nodes() > earlier_count).await;
        join_all(contents.iter().map(|content| assert_serves(&edge, content))).await;
        assert_eq!(
            (peer_requests.load(SeqCst), origin_requests.load(SeqCst)),
            (1, 3),
            "{behavior:?}"
        );
    }
}

#[tokio::test]
async fn dead_peers_in_the_membership_cost_no_extra_copy() {
    let fleet = Fleet::new();
    let origin_requests = fleet.start_mock(Role::Origin, "origin", Behavior::Honest);
    // Bound but not listening, so that connections are refused.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut edges = Vec::new();
    for index in 0..6 {
        let region = format!("region-{}", index % 2);
        let address = socket.local_addr().unwrap().to_string();
        fleet.add_member(
            Endpoint {
                name: format!("dead-{index}"),
                address,
            },
            &region,
        );
        edges.push(fleet.start_edge(
            &format!("edge-{index}"),
            &region,
            &create_config_without_hedging(),
        ));
    }
    for content in (0..30).map(|seed| generate_content(seed, 1000)) {
        fleet.store.insert(&content).unwrap();
        join_all(edges.iter().map(|edge| assert_serves(edge, &content))).await;
    }
    assert_eq!(origin_requests.load(SeqCst), 30);
}

#[tokio::test]
async fn failing_origin_is_bypassed() {
    join_all(
        [
            Behavior::Refusing,
            Behavior::Truncating,
            Behavior::Unresponsive,
        ]
        .map(async |behavior| {
            let fleet = Fleet::new();
            let counters = [("failing", behavior), ("healthy", Behavior::Honest)]
                .map(|(name, behavior)| fleet.start_mock(Role::Origin, name, behavior));
            let edge = fleet.start_edge("edge", "region", &FillConfig::default());
            assert_serves(
                &edge,
                &fleet
                    .generate_owned_contents("failing", "healthy")
                    .next()
                    .unwrap(),
            )
            .await;
            assert_eq!(
                counters.map(|counter| counter.load(SeqCst)),
                [1, 1],
                "{behavior:?}"
            );
        }),
    )
    .await;
}

#[tokio::test]
async fn small_fill_does_not_wait_for_stalled_bulk_fills() {
    let fleet = Fleet::new();
    let origin_requests = fleet.start_mock(Role::Origin, "origin", Behavior::UnresponsiveToBulk);
    let config = FillConfig::default();
    let edge = fleet.start_edge("edge", "region", &config);
    let image = BlobRef {
        size: 5 << 30,
        ..BlobRef::from_content(b"image")
    };
    let bulk_reads =
        join_all((0..200).map(|index| read_range(&edge, image, index * SEGMENT_SIZE..image.size)));
    let read_small_blob = async {
        let permit_count = u64::from(config.concurrency.get());
        while origin_requests.load(SeqCst) < permit_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        fleet.store.insert(b"package").unwrap();
        assert_serves(&edge, b"package").await;
        assert_eq!(origin_requests.load(SeqCst), permit_count + 1);
    };
    tokio::select! {
        _ = bulk_reads => panic!("the bulk fills ended before the small one"),
        () = read_small_blob => {}
    }
}

#[tokio::test]
async fn flooding_peer_does_not_queue_ahead_of_clients() {
    let fleet = Fleet::new();
    let origin_requests =
        fleet.start_mock(Role::Origin, "origin", Behavior::SlowToRefuseUnknownBlobs);
    let edge = fleet.start_edge("edge", "region", &FillConfig::default());
    let client = Client::new(fleet.bind_node(Role::Edge, "flooding").0);
    let unknown_blob = BlobRef {
        size: 1000 * SEGMENT_SIZE,
        ..BlobRef::from_content(b"unknown")
    };
    for segment in Segment::list(unknown_blob) {
        let (client, endpoint) = (client.clone(), fleet.members.borrow()[0].endpoint.clone());
        let request = SegmentRequest::new(segment, Purpose::Fill);
        tokio::spawn(async move {
            client
                .request_segment(&endpoint, Role::Edge, request)
                .await
                .is_ok()
        });
    }
    while origin_requests.load(SeqCst) < 20 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let content = generate_content(1, SEGMENT_SIZE);
    fleet.store.insert(&content).unwrap();
    assert_serves(&edge, &content).await;
    assert!(origin_requests.load(SeqCst) < 500);
}

#[tokio::test]
async fn fill_that_starts_at_any_chunk_caches_the_whole_segment() {
    let (fleet, config) = (Fleet::new(), create_config_without_hedging());
    let request_count = fleet.start_mock(Role::Origin, "origin", Behavior::Honest);
    let edges: Vec<_> = (0..4)
        .map(|index| {
            fleet.start_edge(
                &format!("edge-{index}"),
                &format!("region-{}", index / 2),
                &config,
            )
        })
        .collect();
    let size = SEGMENT_SIZE + 2 * CHUNK_SIZE + 100;
    for (index, offset) in (50..size).step_by(CHUNK_SIZE as usize).enumerate() {
        let content = generate_content(offset, size);
        let blob = fleet.store.insert(&content).unwrap();
        for edge in &edges {
            let mut reader = edge.open_reader(blob, 0..size);
            let data = poll_fn(|context| reader.poll_read(context, offset)).await;
            assert!(content[offset as usize..].starts_with(&data.unwrap()));
            assert_serves(edge, &content).await;
        }
        assert_eq!(request_count.load(SeqCst), 2 * (index as u64 + 1));
    }
}

#[tokio::test]
async fn reader_gets_its_chunk_first() {
    let fleet = Fleet::new();
    let origin_request_count = fleet.start_mock(Role::Origin, "origin", Behavior::Honest);
    fleet.start_mock(Role::Edge, "peer", Behavior::StallingAfterFirstChunk);
    let edge = fleet.start_edge("edge", "region", &create_config_without_hedging());
    let content = fleet
        .generate_owned_contents("peer", "edge")
        .next()
        .unwrap();
    let mut reader = edge.open_reader(BlobRef::from_content(&content), 0..SEGMENT_SIZE);
    let chunk = poll_fn(|context| reader.poll_read(context, CHUNK_SIZE)).await;
    assert!(chunk.unwrap() == content.chunks(CHUNK_SIZE as usize).nth(1).unwrap());
    assert_eq!(origin_request_count.load(SeqCst), 0);
}

/// Each chunk arrives within the deadline of 6 s, and the awaited one after 35 s.
#[tokio::test]
async fn peer_that_sends_the_awaited_chunk_last_is_bypassed() {
    let fleet = Fleet::new();
    let origin_request_count = fleet.start_mock(Role::Origin, "origin", Behavior::Honest);
    fleet.start_mock(Role::Edge, "peer", Behavior::SendingAwaitedChunkLast);
    let config = FillConfig {
        hedge_delay: Duration::from_secs(3),
        ..Default::default()
    };
    let edge = fleet.start_edge("edge", "region", &config);
    let content = fleet
        .generate_owned_contents("peer", "edge")
        .next()
        .unwrap();
    assert_serves(&edge, &content).await;
    assert_eq!(origin_request_count.load(SeqCst), 1);
}

#[tokio::test]
async fn owner_fills_from_the_named_holder_or_else_from_the_origin() {
    let (fleet, config) = (Fleet::new(), create_config_without_hedging());
    let copy_count = fleet.start_mock(Role::Origin, "origin", Behavior::NamingHolder);
    let edges = [("holder", "1"), ("a", "1"), ("b", "2"), ("c", "2")]
        .map(|(name, region)| fleet.start_edge(name, region, &config));
    for seed in 0..24 {
        let content = generate_content(seed, 300_000);
        fleet.store.insert(&content).unwrap();
        // The holder has lost the first blobs.
        if seed >= 4 {
            edges[0].insert_pushed_blob(&content);
        }
        join_all(edges.iter().map(|edge| assert_serves(edge, &content))).await;
    }
    assert_eq!(copy_count.load(SeqCst), 4);
}

#[tokio::test]
async fn holder_that_is_named_with_the_tags_spares_the_origin_every_request() {
    let (fleet, config) = (Fleet::new(), create_config_without_hedging());
    let request_count = fleet.start_mock(Role::Origin, "origin", Behavior::Honest);
    let edges = [("holder", "1"), ("a", "1"), ("b", "2"), ("c", "2")]
        .map(|(name, region)| fleet.start_edge(name, region, &config));
    for content in (0..24).map(|seed| generate_content(seed, 1000)) {
        edges[0].insert_pushed_blob(&content);
        let blob = fleet.store.insert(&content).unwrap();
        for edge in &edges[1..] {
            edge.record_holder(blob.hash, RendezvousSeed::from_name("holder"));
            assert_serves(edge, &content).await;
        }
    }
    assert_eq!(request_count.load(SeqCst), 0);
}

#[tokio::test]
async fn owner_fills_an_offered_segment_from_its_sender() {
    let (fleet, config) = (Fleet::new(), create_config_without_hedging());
    let copy_count = fleet.start_mock(Role::Origin, "origin", Behavior::Honest);
    let [owner, holder] = ["owner", "holder"].map(|name| fleet.start_edge(name, name, &config));
    let content = fleet
        .generate_owned_contents("owner", "holder")
        .next()
        .unwrap();
    holder.insert_pushed_blob(&content);
    let client = Client::new(fleet.bind_node(Role::Edge, "holder").0);
    let endpoint = fleet.members.borrow()[0].endpoint.clone();
    for (index, is_cached) in [(0, true), (1, false), (u64::MAX, false)] {
        let blob = BlobRef::from_content(&content);
        let segment = Segment { blob, index };
        let request = SegmentRequest::new(segment, Purpose::Offer);
        let offer = client.request_segment(&endpoint, Role::Edge, request);
        assert_eq!(offer.await.is_ok(), is_cached);
    }
    assert_serves(&owner, &content).await;
    assert_eq!(copy_count.load(SeqCst), 0);
}

#[tokio::test]
async fn excerpt_leaves_the_origin_once() {
    let (fleet, config) = (Fleet::new(), create_config_without_hedging());
    let request_count = fleet.start_mock(Role::Origin, "origin", Behavior::Honest);
    let edges = ["a", "b", "c"].map(|name| fleet.start_edge(name, "region", &config));
    let content = generate_content(1, SEGMENT_SIZE);
    let blob = fleet.store.insert(&content).unwrap();
    for edge in &edges {
        let data = read_range(edge, blob, CHUNK_SIZE - 5..CHUNK_SIZE + 5).await;
        assert_eq!(data.unwrap(), content[CHUNK_SIZE as usize - 5..][..10]);
    }
    assert_eq!(request_count.load(SeqCst), 1);
}

#[tokio::test]
async fn reader_outlasts_an_outage_of_all_origins_but_not_a_missing_blob() {
    let fleet = Fleet::new();
    let edge = fleet.start_edge("edge", "region", &FillConfig::default());
    let other_fleet = Fleet::new();
    other_fleet.start_mock(Role::Origin, "origin", Behavior::SlowToRefuseUnknownBlobs);
    let other_edge = other_fleet.start_edge("edge", "region", &FillConfig::default());
    fleet.start_mock(Role::Origin, "failing", Behavior::Refusing);
    let blob = fleet.store.insert(b"content").unwrap();
    let end_outage = async {
        let result = read_range(&other_edge, blob, 0..1).await;
        assert!(matches!(result, Err(CacheError::Unavailable { cause, .. }) if cause.is_missing));
        fleet.start_mock(Role::Origin, "healthy", Behavior::Honest);
    };
    tokio::join!(assert_serves(&edge, b"content"), end_outage);
}

#[tokio::test]
async fn interrupted_fills_keep_their_chunks_until_the_segment_is_stored() {
    let fleet = Fleet::new();
    let request_count = fleet.start_mock(Role::Origin, "origin", Behavior::EndingAfterFirstChunk);
    let edge = fleet.start_edge("edge", "region", &FillConfig::default());
    let content = generate_content(1, 3 * CHUNK_SIZE + 1);
    fleet.store.insert(&content).unwrap();
    assert_serves(&edge, &content).await;
    wait_until(|| edge.get_statistics().fetch_count == 0).await;
    assert!(edge.get_statistics().disk_used_bytes > 0);
    assert_eq!(request_count.load(SeqCst), 4);
}

#[tokio::test]
async fn holder_with_a_part_of_a_segment_answers_404_without_a_fill() {
    let fleet = Fleet::new();
    let request_count = fleet.start_mock(Role::Origin, "origin", Behavior::EndingAfterFirstChunk);
    let holder = fleet.start_edge("holder", "region", &FillConfig::default());
    let blob = (fleet.store.insert(&generate_content(1, 2 * CHUNK_SIZE))).unwrap();
    read_range(&holder, blob, 0..CHUNK_SIZE).await.unwrap();
    wait_until(|| holder.get_statistics().fetch_count == 0).await;
    let client = Client::new(fleet.bind_node(Role::Edge, "edge").0);
    let endpoint = fleet.members.borrow()[0].endpoint.clone();
    let request = SegmentRequest::new(Segment::from_offset(blob, 0), Purpose::Holder);
    let result = client.request_segment(&endpoint, Role::Edge, request).await;
    assert!(matches!(result, Err(rpc::Error::Status { status, .. }) if status == 404));
    assert_eq!(request_count.load(SeqCst), 1);
}
