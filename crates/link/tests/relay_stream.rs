//! A relay link's change from TLS records to sealed records, over real sockets.

use std::{
    io::{Read, Write},
    time::Duration,
};

use anyhow::Result;
use bytes::BytesMut;
use rustix::event::{PollFd, PollFlags, poll};
use splitkey_link::{
    Authority, ClientStream, Endpoint, Protocol, RelayStream, Role, ServerStream,
    frame::{EdgeFrame, is_outdated_ping},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

const PING_LENGTH: usize = 20;
const TLS_OVERHEAD: usize = 22;
const SEALED_OVERHEAD: usize = 18;

async fn connect_pair() -> Result<(ClientStream, ServerStream)> {
    let (authority, lifetime) = (Authority::generate()?, Duration::from_hours(1));
    let origin = authority.issue_parsed_credentials(Role::Origin, "origin", lifetime)?;
    let edge = authority.issue_parsed_credentials(Role::Edge, "edge", lifetime)?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let endpoint = Endpoint {
        name: "origin".into(),
        address: listener.local_addr()?.to_string(),
    };
    let accept = async { origin.accept(listener.accept().await?.0).await };
    let (client, server) = tokio::join!(
        edge.connect(&endpoint, Role::Origin, Protocol::Relay),
        accept
    );
    Ok((client?, server?.2))
}

async fn create_streams() -> Result<(RelayStream, RelayStream)> {
    let (edge, origin) = connect_pair().await?;
    Ok((
        RelayStream::from_client(edge)?,
        RelayStream::from_server(origin)?,
    ))
}

fn wait_for_input(stream: &RelayStream) {
    let timeout = Duration::from_secs(60).try_into().unwrap();
    let event_count = poll(&mut [PollFd::new(stream, PollFlags::IN)], Some(&timeout)).unwrap();
    assert_eq!(event_count, 1, "no input within 60 s");
}

/// Returns the next `length` bytes from `sender`, which it reads `read_length` bytes at a time.
fn transfer_bytes(
    sender: &mut RelayStream,
    receiver: &mut RelayStream,
    length: usize,
    read_length: usize,
) -> Result<BytesMut> {
    let (mut input, mut scratch) = (BytesMut::new(), vec![0; read_length]);
    while input.len() < length {
        sender.flush()?;
        wait_for_input(receiver);
        receiver.receive(&mut scratch, &mut input)?;
    }
    Ok(input)
}

#[tokio::test]
async fn both_directions_change_to_sealed_records_without_losing_a_byte() -> Result<()> {
    for read_length in [1, 7, 21, 4096] {
        let (mut edge, mut origin) = create_streams().await?;
        edge.request_sealed_records()?;
        assert_eq!(origin.enqueue(b"early")?, 5 + TLS_OVERHEAD);
        transfer_bytes(&mut edge, &mut origin, PING_LENGTH, read_length)?;
        assert_eq!(edge.enqueue(b"EARLY")?, 5 + TLS_OVERHEAD);
        assert_eq!(origin.enqueue(b"late")?, 4 + SEALED_OVERHEAD);
        let input = transfer_bytes(&mut origin, &mut edge, 9, read_length)?;
        assert_eq!(input, "earlylate");
        assert_eq!(edge.enqueue(b"LATE")?, 4 + SEALED_OVERHEAD);
        let input = transfer_bytes(&mut edge, &mut origin, 9, read_length)?;
        assert_eq!(input, "EARLYLATE");

        // More than the socket buffers hold.
        let content = Vec::from_iter((0..24 << 20).map(|index| (index % 251) as u8));
        origin.enqueue(&content)?;
        assert!(transfer_bytes(&mut origin, &mut edge, content.len(), 50_000)? == content);
        assert_eq!(origin.unsent_length(), 0);
    }
    Ok(())
}

#[tokio::test]
async fn loss_of_a_tls_record_before_the_marker_ends_the_link() -> Result<()> {
    let (mut edge, mut origin) = create_streams().await?;
    edge.request_sealed_records()?;
    origin.enqueue(b"lost")?;
    origin.flush()?;
    let mut remaining_length = 4 + TLS_OVERHEAD;
    while remaining_length > 0 {
        wait_for_input(&edge);
        remaining_length -= edge.get_socket()?.read(&mut vec![0; remaining_length])?;
    }
    transfer_bytes(&mut edge, &mut origin, PING_LENGTH, 4096)?;
    origin.enqueue(b"late")?;
    let error = transfer_bytes(&mut origin, &mut edge, 1, 4096).unwrap_err();
    assert_eq!(error.to_string(), "a message fails authentication");
    Ok(())
}

#[tokio::test]
async fn marker_from_a_third_party_ends_the_link() -> Result<()> {
    let (mut edge, mut origin) = create_streams().await?;
    (edge.get_socket()?).write_all(b"\x17\x03\x03\x40\x00splitkey-sealed1")?;
    // The origin reads a TLS header as a length, and waits for that much.
    edge.enqueue(&[0; 20_000])?;
    assert!(transfer_bytes(&mut edge, &mut origin, 1, 4096).is_err());
    Ok(())
}

#[tokio::test]
async fn link_with_an_origin_that_only_knows_tls_records_keeps_them() -> Result<()> {
    let (edge, mut origin) = connect_pair().await?;
    let mut edge = RelayStream::from_client(edge)?;
    edge.request_sealed_records()?;
    origin.write_all(b"pong").await?;
    origin.flush().await?;
    let mut input = BytesMut::new();
    while input != "pong" {
        wait_for_input(&edge);
        edge.receive(&mut [0; 100], &mut input)?;
    }
    edge.enqueue(b"data")?;
    assert!(edge.flush()?);
    let mut frames = [0; PING_LENGTH + 4];
    origin.read_exact(&mut frames).await?;
    let mut rest = &frames[..];
    let frame = EdgeFrame::decode(&mut rest)?;
    assert!(matches!(frame, Some((_, EdgeFrame::Ping(value))) if !is_outdated_ping(value)));
    assert_eq!(rest, b"data");
    Ok(())
}
