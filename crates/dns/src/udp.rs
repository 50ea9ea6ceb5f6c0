//! Answers each datagram from the address that it was sent to. A plain socket on a wildcard address
//! would let the routing table choose, and resolvers ignore a reply from another address.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
};

use hickory_server::{net::xfer::Protocol, server::RequestHandler};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::{io::Interest, net::UdpSocket};

use crate::reply::create_reply;

/// The kernel may coalesce datagrams from one sender up to this length.
const RECEIVE_BUFFER_LENGTH: usize = 1 << 16;

pub(crate) struct UdpListener {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl UdpListener {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        let socket = socket.try_into()?;
        Ok(Self { socket, state })
    }

    pub async fn serve(self, handler: impl RequestHandler) {
        let (mut buffer, mut sources) = (vec![0; RECEIVE_BUFFER_LENGTH], [RecvMeta::default()]);
        loop {
            let receive = || {
                let buffers = &mut [IoSliceMut::new(&mut buffer)];
                (self.state).recv((&self.socket).into(), buffers, &mut sources)
            };
            if let Err(error) = self.socket.async_io(Interest::READABLE, receive).await {
                tracing::debug!("cannot receive a query: {error}");
                continue;
            }
            let [source] = &sources;
            for query in buffer[..source.len].chunks(source.stride.max(1)) {
                if let Some(reply) = create_reply(&handler, query, source.addr, Protocol::Udp).await
                {
                    let transmit = Transmit {
                        destination: source.addr,
                        ecn: None,
                        contents: &reply,
                        segment_size: None,
                        src_ip: source.dst_ip,
                    };
                    // The resolver repeats a query whose reply is lost.
                    let _ = self.state.try_send((&self.socket).into(), &transmit);
                }
            }
        }
    }
}
