//! The connections on which the barrier asks other origins for their positions. Tasks on the
//! consensus thread establish them, and the driver's owner does their I/O.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    mem,
    os::fd::{AsFd, AsRawFd, OwnedFd},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use backon::{ExponentialBuilder, Retryable};
use bytes::{Buf, BytesMut};
use mio::{Interest, Registry, Token, event::Event, unix::SourceFd};
use splitkey_link::{Endpoint, MessageCipher, RelayStream};
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

use super::frames::{EXPORTER_LABEL, REPLY_LENGTH, open_reply, seal_probe};
use crate::consensus::{
    messages::Request,
    position::Position,
    transport::{Transport, run_with_timeout},
};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// Origins that are down cost a connection attempt this often.
const MAX_RECONNECT_INTERVAL: Duration = Duration::from_millis(200);

pub struct Connection {
    endpoint: Endpoint,
    stream: RelayStream,
    input: BytesMut,
    unanswered_sequences: VecDeque<u64>,
    cipher: MessageCipher,
    /// Dropping it makes the peer's task connect again.
    _close_signal: oneshot::Sender<()>,
}

impl Connection {
    fn get_token(&self) -> Token {
        Token(self.stream.as_raw_fd() as usize)
    }

    fn register(&self, registry: &Registry) -> io::Result<()> {
        let descriptor = self.stream.as_raw_fd();
        registry.register(
            &mut SourceFd(&descriptor),
            self.get_token(),
            Interest::READABLE,
        )
    }

    fn send_probe(&mut self, sequence: u64) -> anyhow::Result<()> {
        self.unanswered_sequences.push_back(sequence);
        let probe = seal_probe(&mut self.cipher);
        Ok(self.stream.get_socket()?.write_all(&probe)?)
    }

    /// Reads once, and returns whether the socket may hold more.
    fn receive_input(&mut self) -> io::Result<bool> {
        let mut scratch = [0; 4 * REPLY_LENGTH];
        let length = match self.stream.get_socket()?.read(&mut scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.input.extend_from_slice(&scratch[..length]);
        Ok(length == scratch.len())
    }

    fn take_reply(&mut self) -> anyhow::Result<Option<Position>> {
        let Some(&reply) = self.input.first_chunk() else {
            return Ok(None);
        };
        self.input.advance(REPLY_LENGTH);
        Ok(Some(open_reply(&mut self.cipher, reply)?))
    }

    fn read_replies(
        &mut self,
        event: &Event,
        mut handle_reply: impl FnMut(u64, Position),
    ) -> anyhow::Result<()> {
        let mut is_readable = event.token() == self.get_token();
        while is_readable {
            is_readable = self.receive_input()? || event.is_read_closed();
            while let Some(position) = self.take_reply()? {
                let sequence = self.unanswered_sequences.pop_front();
                handle_reply(sequence.context("a reply has no probe")?, position);
            }
        }
        Ok(())
    }
}

async fn maintain_connection(
    endpoint: Endpoint,
    transport: Arc<Transport>,
    connections: mpsc::UnboundedSender<Connection>,
) {
    let backoff = ExponentialBuilder::new()
        .with_min_delay(RECONNECT_INTERVAL)
        .with_max_delay(MAX_RECONNECT_INTERVAL)
        .without_max_times();
    let connect = || async {
        let mut connection = transport.connect(&endpoint).await?;
        let request_responder = async {
            connection.send_message(&Request::ServeBarrier).await?;
            connection.receive_reply::<()>().await
        };
        run_with_timeout(transport.get_request_timeout(), request_responder).await?;
        let stream = RelayStream::from_client(connection.into_inner())?;
        let cipher = stream.export_cipher(EXPORTER_LABEL)?;
        anyhow::Ok((stream, cipher))
    };
    while let Ok((stream, cipher)) = connect.retry(backoff).await {
        let (close_signal, closed) = oneshot::channel();
        let _ = connections.send(Connection {
            stream,
            endpoint: endpoint.clone(),
            input: BytesMut::new(),
            unanswered_sequences: VecDeque::new(),
            cipher,
            _close_signal: close_signal,
        });
        let _ = tokio::join!(closed, sleep(RECONNECT_INTERVAL));
    }
}

struct Socket {
    endpoint: Endpoint,
    connection: Option<Connection>,
    _connection_task: AbortOnDropHandle<()>,
}

impl Socket {
    /// Closes the connection if `operation` fails.
    fn use_connection(&mut self, operation: impl FnOnce(&mut Connection) -> anyhow::Result<()>) {
        if let Some(Err(error)) = self.connection.as_mut().map(operation) {
            tracing::debug!(
                peer = self.endpoint.name,
                "barrier connection failed: {error:#}"
            );
            self.connection = None;
        }
    }
}

/// One socket per peer, in the order of the driver's peers. No method blocks.
pub struct Sockets {
    poll: mio::Poll,
    events: mio::Events,
    sockets: Vec<Socket>,
}

impl Sockets {
    pub fn create() -> io::Result<Self> {
        Ok(Self {
            poll: mio::Poll::new()?,
            events: mio::Events::with_capacity(0),
            sockets: Vec::new(),
        })
    }

    /// Returns a descriptor that is readable while a reply is unread.
    pub fn clone_descriptor(&self) -> io::Result<OwnedFd> {
        self.poll.registry().as_fd().try_clone_to_owned()
    }

    /// Must be called on the consensus thread, which passes `connections` to [`Self::add_connection`].
    pub fn set_peers<'a>(
        &mut self,
        endpoints: impl IntoIterator<Item = &'a Endpoint>,
        transport: &Arc<Transport>,
        connections: &mpsc::UnboundedSender<Connection>,
    ) {
        let mut old_sockets = mem::take(&mut self.sockets);
        for endpoint in endpoints {
            let existing =
                (old_sockets.extract_if(.., |socket| socket.endpoint == *endpoint)).next();
            self.sockets.push(existing.unwrap_or_else(|| {
                let task =
                    maintain_connection(endpoint.clone(), transport.clone(), connections.clone());
                Socket {
                    endpoint: endpoint.clone(),
                    connection: None,
                    _connection_task: AbortOnDropHandle::new(tokio::spawn(task)),
                }
            }));
        }
        // One poll returns every event.
        self.events = mio::Events::with_capacity(self.sockets.len());
    }

    /// Returns the index of the connection's peer, unless that was removed meanwhile.
    pub fn add_connection(&mut self, connection: Connection) -> Option<usize> {
        let mut endpoints = self.sockets.iter().map(|socket| &socket.endpoint);
        let peer = endpoints.position(|endpoint| *endpoint == connection.endpoint)?;
        self.sockets[peer].connection = Some(connection);
        self.sockets[peer]
            .use_connection(|connection| Ok(connection.register(self.poll.registry())?));
        Some(peer)
    }

    pub fn clear(&mut self) {
        self.sockets.clear();
    }

    pub fn close_connection(&mut self, peer: usize) {
        self.sockets[peer].connection = None;
    }

    pub fn send_probe(&mut self, peer: usize, sequence: u64) {
        self.sockets[peer].use_connection(|connection| connection.send_probe(sequence));
    }

    /// Calls `handle_reply` with each reply's peer, sequence number and position.
    pub fn read_replies(&mut self, mut handle_reply: impl FnMut(usize, u64, Position)) {
        if self.sockets.is_empty() {
            return;
        }
        (self.poll.poll(&mut self.events, Some(Duration::ZERO)))
            .expect("epoll_wait with a zero timeout is not interrupted");
        for event in &self.events {
            for (peer, socket) in self.sockets.iter_mut().enumerate() {
                let handle_reply = |sequence, position| handle_reply(peer, sequence, position);
                socket.use_connection(|connection| connection.read_replies(event, handle_reply));
            }
        }
    }
}
