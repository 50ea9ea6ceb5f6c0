//! An edge gains nothing by breaking the protocol, and other edges keep their service.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::Ipv4Addr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::Result;
use openssl::ssl::SslStream;
use splitkey::config::load_config;
use splitkey_edge::config::EdgeConfig;
use splitkey_faulty_edge::{Fault, RawLink};
use splitkey_harness::{
    Cluster, ClusterOptions, Content, Mode, TIMEOUT, identify_version, wait_until,
};
use splitkey_harness::{http::format_request, tls::create_session};
use splitkey_link::{
    Credentials,
    frame::{CloseReason, ConnectionId, EdgeFrame, LINK_ID, MAX_EDGE_PAYLOAD, OriginFrame},
};
use splitkey_store::BlobRef;

use crate::start_faulty_edge;

const IMAGE_SIZE: u64 = 32 << 20;
const PACKAGE_SIZE: u64 = 300_000;

/// The test misuses the credential of edge 0. Edge 1 is correct.
fn start_cluster(options: ClusterOptions) -> Result<Cluster> {
    let cluster = Cluster::start_with(options.with_origin_setting("workers=1"))?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    cluster.publish_seeded_file("/package", 1, PACKAGE_SIZE)?;
    Ok(cluster)
}

fn connect_link(cluster: &Cluster) -> Result<RawLink> {
    let config: EdgeConfig = load_config(&cluster.edges[0].config)?;
    let credentials = Credentials::load(&config.credentials)?;
    Ok(RawLink::connect(&credentials, &config.origins[0], TIMEOUT)?)
}

fn check_correct_edge(cluster: &Cluster) -> Result<()> {
    for mode in Mode::ALL {
        let response = cluster.connect(1, mode)?.get("/package", &[])?;
        assert_eq!(response.body.len() as u64, PACKAGE_SIZE, "{response:?}");
        assert_eq!(identify_version("/package", 0, &response.body)?, 1);
    }
    Ok(())
}

fn send_open(link: &mut RawLink, id: ConnectionId) -> io::Result<()> {
    let client_address = (Ipv4Addr::LOCALHOST, 1).into();
    link.send_frame(id, EdgeFrame::Open { client_address })
}

/// What an origin sent until it closed a connection or answered a ping.
#[derive(Debug, Default, PartialEq)]
struct Received {
    raw_length: usize,
    key_count: usize,
    tagged_length: u64,
    /// The other frames that carry or name a response's content.
    content_frame_count: usize,
    close_reason: Option<CloseReason>,
}

fn receive_frames(link: &mut RawLink) -> io::Result<Received> {
    let mut received = Received::default();
    while received.close_reason.is_none() {
        match link.receive_frame()?.1 {
            OriginFrame::Raw(bytes) => received.raw_length += bytes.len(),
            OriginFrame::KeyGrant { .. } => received.key_count += 1,
            OriginFrame::Literal { plaintext, .. } => {
                received.tagged_length += plaintext.len() as u64
            }
            OriginFrame::Splice(splice) => received.tagged_length += u64::from(splice.length),
            OriginFrame::Close(reason) => received.close_reason = Some(reason),
            OriginFrame::Pong(_) => break,
            OriginFrame::InputCredit { .. }
            | OriginFrame::Status { .. }
            | OriginFrame::Demand(_)
            | OriginFrame::Load(_) => {}
            OriginFrame::Blob(_)
            | OriginFrame::Holder { .. }
            | OriginFrame::FillHint(_)
            | OriginFrame::Descriptor { .. } => received.content_frame_count += 1,
            _ => panic!("the origin sent a frame that the edge did not ask for"),
        }
    }
    Ok(received)
}

/// Carries a TLS client's bytes over a link. It receives only `Raw` frames and sends no credit.
struct Tunnel<'a> {
    link: &'a mut RawLink,
    id: ConnectionId,
    input: io::Cursor<Vec<u8>>,
    flights: Vec<Vec<u8>>,
}

impl Read for Tunnel<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            if let length @ 1.. = self.input.read(buffer)? {
                return Ok(length);
            }
            match self.link.receive_frame()? {
                (id, OriginFrame::Raw(bytes)) if id == self.id => {
                    self.input = io::Cursor::new(bytes.into())
                }
                (_, OriginFrame::Close(_)) => return Ok(0),
                _ => {}
            }
        }
    }
}

impl Write for Tunnel<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flights.push(bytes.into());
        self.link
            .send_frame(self.id, EdgeFrame::ClientData(bytes))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Completes a handshake and sends a request for the image.
fn request_image<'a>(
    cluster: &Cluster,
    link: &'a mut RawLink,
    id: ConnectionId,
    mode: Mode,
) -> Result<SslStream<Tunnel<'a>>> {
    send_open(link, id)?;
    let context = mode
        .create_context_builder(&cluster.ca_certificate)?
        .build();
    let tunnel = Tunnel {
        link,
        id,
        input: Default::default(),
        flights: Vec::new(),
    };
    let mut stream = SslStream::new(create_session(&context, &cluster.hostname)?, tunnel)?;
    stream.connect()?;
    stream.write_all(format_request("GET", "/image", &cluster.hostname, &[]).as_bytes())?;
    Ok(stream)
}

#[test]
fn flow_control_violations_abort_only_their_connection() -> Result<()> {
    let cluster = start_cluster(ClusterOptions::new(1, 2))?;
    let mut link = connect_link(&cluster)?;
    let mut ids = 1..;
    for mode in Mode::ALL {
        for credits in [&[u64::MAX][..], &[IMAGE_SIZE / 2], &[100, 99]] {
            let id = ids.next().unwrap();
            request_image(&cluster, &mut link, id, mode)?;
            for &drained in credits {
                link.send_frame(id, EdgeFrame::Credit { drained })?;
            }
            let received = receive_frames(&mut link)?;
            assert_eq!(received.close_reason, Some(CloseReason::Aborted));
            assert!(received.tagged_length + (received.raw_length as u64) < IMAGE_SIZE / 2);
        }
    }
    // A record header that promises more keeps the origin from consuming any input.
    let id = ids.next().unwrap();
    send_open(&mut link, id)?;
    link.send_frame(id, EdgeFrame::ClientData(&[22, 3, 1, 0x40, 0]))?;
    link.send_frame(id, EdgeFrame::ClientData(&[0; MAX_EDGE_PAYLOAD]))?;
    assert_eq!(
        receive_frames(&mut link)?.close_reason,
        Some(CloseReason::Aborted)
    );
    check_correct_edge(&cluster)
}

#[test]
fn connection_ids_of_another_link_reach_nothing() -> Result<()> {
    let cluster = start_cluster(ClusterOptions::new(1, 2))?;
    let (mut owner, mut intruder) = (connect_link(&cluster)?, connect_link(&cluster)?);
    request_image(&cluster, &mut owner, 7, Mode::Sha256)?;
    for id in [LINK_ID, 7, 8, u64::MAX] {
        let credit = EdgeFrame::Credit { drained: u64::MAX };
        for frame in [
            credit,
            EdgeFrame::ClientData(b"garbage"),
            EdgeFrame::ClientEof,
            EdgeFrame::Close,
        ] {
            intruder.send_frame(id, frame)?;
        }
    }
    intruder.send_frame(LINK_ID, EdgeFrame::Ping(1))?;
    assert_eq!(receive_frames(&mut intruder)?, Received::default());
    for _ in 0..2 {
        owner.send_frame(LINK_ID, EdgeFrame::Ping(1))?;
        assert_eq!(receive_frames(&mut owner)?.close_reason, None);
    }
    // The connection still exists, so its own link can abort it.
    owner.send_frame(7, EdgeFrame::Credit { drained: u64::MAX })?;
    assert_eq!(
        receive_frames(&mut owner)?.close_reason,
        Some(CloseReason::Aborted)
    );
    Ok(())
}

#[test]
fn malformed_frames_and_reused_ids_close_only_their_link() -> Result<()> {
    let cluster = start_cluster(ClusterOptions::new(1, 2))?;
    let mut client = cluster.connect(1, Mode::Sha1)?;
    let create_header = |prefix: [u8; 4]| [&prefix[..], &5_u64.to_be_bytes()].concat();
    let inputs = [
        ("unknown kind", create_header([0x7f, 0, 0, 0])),
        ("origin's kind", create_header([0x81, 0, 0, 0])),
        ("oversized payload", create_header([0x02, 0xff, 0xff, 0xff])),
        ("short credit", create_header([0x04, 0, 0, 0])),
        (
            "reused ID",
            [create_header([0x01, 0, 0, 18]), vec![0; 18]].concat(),
        ),
    ];
    for (description, bytes) in inputs {
        let mut link = connect_link(&cluster)?;
        send_open(&mut link, 5)?;
        link.stream.write_all(&bytes)?;
        let kind = receive_frames(&mut link).expect_err(description).kind();
        assert!(
            matches!(kind, ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset),
            "{description}: {kind}"
        );
    }
    assert_eq!(client.get("/package", &[])?.status, 200);
    check_correct_edge(&cluster)
}

#[test]
fn replayed_handshake_yields_no_key_and_replayed_request_no_second_response() -> Result<()> {
    let cluster = start_cluster(ClusterOptions::new(1, 2))?;
    for mode in Mode::ALL {
        let (mut first_link, mut second_link) = (connect_link(&cluster)?, connect_link(&cluster)?);
        let flights = request_image(&cluster, &mut first_link, 1, mode)?
            .get_ref()
            .flights
            .clone();
        send_open(&mut second_link, 1)?;
        for flight in &flights {
            second_link.send_frame(1, EdgeFrame::ClientData(flight))?;
        }
        let received = receive_frames(&mut second_link)?;
        assert_eq!((received.key_count, received.tagged_length), (0, 0));
        assert!((100..4000).contains(&received.raw_length), "{received:?}");

        let request = flights.last().unwrap();
        first_link.send_frame(1, EdgeFrame::ClientData(request))?;
        assert!(receive_frames(&mut first_link)?.close_reason.is_some());
    }
    let errors = r#"splitkey_origin_connection_errors_total{cause="invalid_record"}"#;
    assert_eq!(cluster.read_metrics()?.sum(errors), 3.0);
    check_correct_edge(&cluster)
}

#[test]
fn flood_of_handshakes_is_refused_while_another_edge_is_served() -> Result<()> {
    let cluster = start_cluster(
        ClusterOptions::new(1, 2).with_origin_setting("admission.max_connections=500"),
    )?;
    let mut link = connect_link(&cluster)?;
    let hello = request_image(&cluster, &mut link, 1, Mode::Sha1)?
        .get_ref()
        .flights[0]
        .clone();
    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        let flood = scope.spawn(|| {
            for id in (2..).take_while(|_| !is_finished.load(Relaxed)) {
                send_open(&mut link, id)?;
                link.send_frame(id, EdgeFrame::ClientData(&hello))?;
                if id % 200 == 0 {
                    link.send_frame(LINK_ID, EdgeFrame::Ping(id))?;
                    while receive_frames(&mut link)?.close_reason.is_some() {}
                }
            }
            anyhow::Ok(())
        });
        let result = wait_until("the origin refuses the flood", || {
            cluster
                .read_metrics()
                .is_ok_and(|metrics| metrics.sum("splitkey_origin_refusals_total") > 1000.0)
        })
        .and_then(|()| (0..10).try_for_each(|_| check_correct_edge(&cluster)));
        is_finished.store(true, Relaxed);
        flood.join().unwrap().and(result)
    })
}

#[test]
fn withheld_reads_cost_the_origin_bounded_memory() -> Result<()> {
    let cluster = start_cluster(ClusterOptions::new(1, 2))?;
    let mut link = connect_link(&cluster)?;
    for (id, mode) in (1..=30).zip(Mode::ALL.into_iter().cycle()) {
        request_image(&cluster, &mut link, id, mode)?;
    }
    let origin = cluster.origins[0].get_process();
    let initial_memory = origin.read_anonymous_memory()?;
    let mut pings = Vec::new();
    while pings.len() < 1 << 20 {
        EdgeFrame::Ping(0).encode(LINK_ID, &mut pings);
    }
    link.stream
        .sock
        .set_write_timeout(Some(Duration::from_secs(1)))?;
    let accepted_mebibytes = (0..256)
        .take_while(|_| link.stream.write_all(&pings).is_ok())
        .count();
    assert!(accepted_mebibytes < 128, "the origin kept reading");
    assert!(origin.read_anonymous_memory()? < initial_memory + (64 << 20));
    check_correct_edge(&cluster)
}

fn wait_until_peer_is_avoided(cluster: &Cluster) -> Result<()> {
    wait_until("the correct edge avoids its peer", || {
        let metrics = cluster.edges[1].read_metrics();
        metrics.is_ok_and(|metrics| metrics.sum("splitkey_edge_fill_avoided_nodes_total") > 0.0)
    })
}

#[test]
fn lying_peer_is_detected_and_costs_clients_nothing() -> Result<()> {
    // Too large for a push, which would bypass the peer.
    const FILE_SIZE: u64 = (1 << 20) + 1;
    let cluster = Cluster::start(1, 2)?;
    let faulty_edge = start_faulty_edge(&cluster)?;
    let content = Content::new("/substitute", 1).generate_bytes(0, FILE_SIZE as usize);
    cluster.publish_files(&[("/substitute", &content)])?;
    let mut paths = (0..1000).map(|index| format!("/file-{index}"));
    for fault in Fault::list_all(BlobRef::from_content(&content)) {
        // A restart makes the correct edge trust its peer again.
        cluster.edges[1].restart()?;
        let injection = faulty_edge.inject_fault(fault, 200_000);
        // The faulty edge owns half of the segments.
        while injection.get_count() == 0 {
            let path = paths.next().expect("the peer is asked for a segment");
            cluster.publish_seeded_file(&path, 1, FILE_SIZE)?;
            let response = cluster.get(1, &path)?;
            assert_eq!(response.body.len() as u64, FILE_SIZE);
            assert_eq!(identify_version(&path, 0, &response.body)?, 1);
        }
        wait_until_peer_is_avoided(&cluster)?;
    }
    assert_eq!(
        cluster
            .read_metrics()?
            .sum("splitkey_origin_mac_failures_total"),
        0.0
    );
    Ok(())
}

#[test]
fn owner_that_saturates_the_uplink_cannot_keep_hedges_refused() -> Result<()> {
    const FILE_SIZE: u64 = 1 << 20;
    // The correct edge resets its client long before its request to the peer times out.
    let options = ClusterOptions::new(1, 2)
        .with_origin_setting("admission.uplink_megabits_per_second=100")
        .with_edge_setting("relay.send_timeout=30s");
    let cluster = Cluster::start_with(options)?;
    let faulty_edge = start_faulty_edge(&cluster)?;
    faulty_edge.withhold_segments();
    let count_hedges = || {
        let metrics = cluster.edges[1].read_metrics()?;
        anyhow::Ok(metrics.sum("splitkey_edge_fill_hedged_requests_total"))
    };
    let mut paths = (0..1000).map(|index| format!("/file-{index}"));
    // The faulty edge owns half of the segments.
    while count_hedges()? == 0.0 {
        let path = paths.next().expect("the peer is asked for a segment");
        cluster.publish_seeded_file(&path, 1, FILE_SIZE)?;
        assert_eq!(identify_version(&path, 0, &cluster.get(1, &path)?.body)?, 1);
    }
    wait_until_peer_is_avoided(&cluster)
}

#[test]
fn relay_links_of_one_edge_are_bounded() -> Result<()> {
    let cluster = start_cluster(ClusterOptions::new(1, 2))?;
    let open_link = || -> Result<RawLink> {
        let mut link = connect_link(&cluster)?;
        link.receive_frame()?;
        Ok(link)
    };
    let links: Vec<_> = (0..300).map_while(|_| open_link().ok()).collect();
    // The edge process holds the remaining links.
    assert!((240..256).contains(&links.len()), "{} links", links.len());
    check_correct_edge(&cluster)?;
    drop(links);
    wait_until("closed links no longer count", || open_link().is_ok())
}
