//! Answers queries over TCP with a bounded number of sockets, so that clients cannot take the file
//! descriptors that the probes need. hickory's listener has no limit.

use std::{io, net::SocketAddr, time::Duration};

use futures::{SinkExt, TryStreamExt};
use hickory_server::{net::xfer::Protocol, server::RequestHandler};
use splitkey_link::{ConnectionTasks, Listener};
use tokio::{net::TcpStream, time::timeout};
use tokio_util::{bytes::Bytes, codec::LengthDelimitedCodec};

use crate::reply::create_reply;

/// For each listen address.
const MAX_CONNECTION_COUNT: usize = 256;
/// Applies to each query and to each reply.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) async fn serve_tcp(listener: Listener, handler: impl RequestHandler + Clone) {
    let mut connections = ConnectionTasks::new(MAX_CONNECTION_COUNT);
    loop {
        let (socket, client) = listener.accept().await;
        let connection = serve_connection(socket, client, handler.clone());
        connections.spawn_connection(client.ip(), connection).await;
    }
}

async fn serve_connection(
    socket: TcpStream,
    client: SocketAddr,
    handler: impl RequestHandler,
) -> io::Result<()> {
    let mut messages = LengthDelimitedCodec::builder()
        .length_field_type::<u16>()
        .new_framed(socket);
    while let Some(query) = timeout(MESSAGE_TIMEOUT, messages.try_next()).await??
        && let Some(reply) = create_reply(&handler, &query, client, Protocol::Tcp).await
    {
        timeout(MESSAGE_TIMEOUT, messages.send(Bytes::from(reply))).await??;
    }
    Ok(())
}
