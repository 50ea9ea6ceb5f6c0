//! Tampers with the TLS records between the real relay and its clients.

use std::{io, net::SocketAddr};

use bytes::BytesMut;
use futures::{StreamExt, TryStreamExt};
use splitkey_link::digest::BLOB_ALPN;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::codec::{BytesCodec, FramedWrite, LengthDelimitedCodec};

use crate::FaultyCache;

pub async fn serve_clients(listener: TcpListener, relay_address: SocketAddr, cache: FaultyCache) {
    while let Ok((client, _)) = listener.accept().await {
        tokio::spawn(forward_connection(client, relay_address, cache.clone()));
    }
}

async fn forward_connection(
    client: TcpStream,
    relay_address: SocketAddr,
    cache: FaultyCache,
) -> io::Result<()> {
    let mut hello = [0; 4096];
    client.peek(&mut hello).await?;
    // The edge has every key of a digest-mode connection, so it tampers inside TLS instead.
    let is_digest = hello
        .windows(BLOB_ALPN.len())
        .any(|window| window == BLOB_ALPN.as_bytes());
    let injection = if is_digest {
        Default::default()
    } else {
        cache.get_injection()
    };

    let relay = TcpStream::connect(relay_address).await?;
    client.set_nodelay(true)?;
    relay.set_nodelay(true)?;
    let (mut client_reader, client_writer) = client.into_split();
    let (relay_reader, mut relay_writer) = relay.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut relay_writer).await });
    // A record is `type:u8 ‖ version:u16 ‖ length:u16 ‖ fragment`.
    let records = LengthDelimitedCodec::builder()
        .length_field_offset(3)
        .length_field_type::<u16>()
        .length_adjustment(5)
        .num_skip(0)
        .new_read(relay_reader)
        .map_ok(BytesMut::freeze);
    let output = FramedWrite::new(client_writer, BytesCodec::new());
    injection.tamper_with_records(records).forward(output).await
}
