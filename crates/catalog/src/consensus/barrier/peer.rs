//! The connection on which the barrier asks one voter for its position. A task on the consensus
//! thread establishes it, and the driver's owner does its I/O.

use std::{
    collections::VecDeque,
    io,
    os::fd::AsRawFd,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use bytes::BytesMut;
use mio::{Interest, Registry, Token, event::Event, unix::SourceFd};
use splitkey_link::{Endpoint, RelayStream};
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

use super::Position;
use crate::consensus::{
    transport::{Request, Transport, frame_message, take_reply},
    types::NodeId,
};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

pub struct Reply {
    /// The position was sampled after the probe with this sequence number was requested.
    pub sequence: u64,
    pub position: Position,
}

pub struct Connection {
    pub endpoint: Endpoint,
    stream: RelayStream,
    start_time: Instant,
    input: BytesMut,
    unanswered_sequences: VecDeque<u64>,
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
        self.stream.enqueue(&frame_message(&Request::GetPosition))?;
        ensure!(self.stream.flush()?, "the socket's send buffer is full");
        Ok(())
    }

    fn read_replies(&mut self, event: &Event, replies: &mut Vec<Reply>) -> anyhow::Result<()> {
        let mut is_readable = event.token() == self.get_token();
        while is_readable {
            is_readable =
                self.stream.receive(&mut [0; 1024], &mut self.input)? || event.is_read_closed();
            while let Some(position) = take_reply(&mut self.input)? {
                let sequence = self.unanswered_sequences.pop_front();
                let sequence = sequence.context("a reply has no probe")?;
                replies.push(Reply { sequence, position });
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
    loop {
        let (close_signal, closed) = oneshot::channel();
        let attempt = async {
            let _ = connections.send(Connection {
                stream: RelayStream::from_client(transport.connect(&endpoint).await?)?,
                endpoint: endpoint.clone(),
                start_time: Instant::now(),
                input: BytesMut::new(),
                unanswered_sequences: VecDeque::new(),
                _close_signal: close_signal,
            });
            anyhow::Ok(())
        };
        let delay = sleep(RECONNECT_INTERVAL);
        if let Err(error) = attempt.await {
            tracing::debug!(peer = endpoint.name, "barrier cannot connect: {error:#}");
        }
        let _ = closed.await;
        delay.await;
    }
}

pub struct Peer {
    pub endpoint: Endpoint,
    /// The incarnation that answered last.
    pub node_id: NodeId,
    requested_sequence: u64,
    /// The sequence number and time of one unanswered probe.
    timed_probe: Option<(u64, Instant)>,
    round_trip_time: Option<Duration>,
    connection: Option<Connection>,
    reply_timeout: Duration,
    _connection_task: AbortOnDropHandle<()>,
}

impl Peer {
    /// Each connection that arrives through `connections` must be passed to [`Self::set_connection`].
    pub fn new(
        endpoint: Endpoint,
        transport: Arc<Transport>,
        connections: mpsc::UnboundedSender<Connection>,
    ) -> Self {
        let reply_timeout = transport.request_timeout;
        let task = tokio::spawn(maintain_connection(
            endpoint.clone(),
            transport,
            connections,
        ));
        Self {
            endpoint,
            node_id: 0,
            requested_sequence: 0,
            timed_probe: None,
            round_trip_time: None,
            connection: None,
            reply_timeout,
            _connection_task: AbortOnDropHandle::new(task),
        }
    }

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

    /// Repeats the last probe on `connection`.
    pub fn set_connection(&mut self, connection: Connection, registry: &Registry) {
        let sequence = self.requested_sequence;
        self.connection = Some(connection);
        self.use_connection(|connection| {
            connection.register(registry)?;
            connection.send_probe(sequence)
        });
    }

    pub fn send_probe(&mut self, sequence: u64, now: Instant) {
        // After a partition, TCP's retransmission backoff would outlast a new connection.
        let (_, probe_time) = *self.timed_probe.get_or_insert((sequence, now));
        self.connection
            .take_if(|connection| now - probe_time.max(connection.start_time) > self.reply_timeout);
        if std::mem::replace(&mut self.requested_sequence, sequence) != sequence {
            self.use_connection(|connection| connection.send_probe(sequence));
        }
    }

    /// Appends to `replies` if `event` is for this peer's connection.
    pub fn read_replies(&mut self, event: &Event, now: Instant, replies: &mut Vec<Reply>) {
        let start_index = replies.len();
        self.use_connection(|connection| connection.read_replies(event, replies));
        let Some(Reply { sequence, position }) = replies[start_index..].last() else {
            return;
        };
        self.node_id = position.node_id;
        if let Some((_, probe_time)) = self.timed_probe.take_if(|(timed, _)| *timed <= *sequence) {
            let sample = now - probe_time;
            let smoothed = self
                .round_trip_time
                .map(|previous| (7 * previous + sample) / 8);
            self.round_trip_time = Some(smoothed.unwrap_or(sample).min(sample));
        }
    }

    /// Grows while the peer does not answer.
    pub fn estimate_latency(&self, now: Instant) -> Duration {
        let silence = self.timed_probe.map(|(_, probe_time)| now - probe_time);
        self.round_trip_time.max(silence).unwrap_or_default()
    }
}
