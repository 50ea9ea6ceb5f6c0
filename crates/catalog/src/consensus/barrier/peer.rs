//! The connection on which the barrier asks one voter for its position.

use std::{sync::Arc, time::Duration};

use splitkey_link::Endpoint;
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use super::Position;
use crate::consensus::{
    transport::{Request, Transport, read_reply, write_message},
    types::NodeId,
};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

pub struct Reply {
    pub name: Arc<str>,
    /// The position was sampled after the probe with this sequence number was requested.
    pub sequence: u64,
    pub position: Position,
}

pub struct Peer {
    pub endpoint: Endpoint,
    /// The incarnation that answered last.
    pub node_id: NodeId,
    transport: Arc<Transport>,
    replies: mpsc::UnboundedSender<Reply>,
    requested_sequence: watch::Sender<u64>,
    /// The sequence number and time of one unanswered probe.
    timed_probe: Option<(u64, Instant)>,
    round_trip_time: Option<Duration>,
    /// The connection's task and when it was started or last answered.
    connection: Option<(AbortOnDropHandle<()>, Instant)>,
}

impl Peer {
    pub fn new(
        endpoint: Endpoint,
        transport: Arc<Transport>,
        replies: mpsc::UnboundedSender<Reply>,
    ) -> Self {
        let mut peer = Self {
            endpoint,
            transport,
            replies,
            requested_sequence: watch::Sender::default(),
            node_id: 0,
            timed_probe: None,
            round_trip_time: None,
            connection: None,
        };
        peer.reconnect(Instant::now());
        peer
    }

    fn reconnect(&mut self, now: Instant) {
        let (transport, endpoint) = (self.transport.clone(), self.endpoint.clone());
        let (mut requests, replies) = (self.requested_sequence.subscribe(), self.replies.clone());
        let task = tokio::spawn(async move {
            while let Err(error) =
                exchange_probes(&transport, &endpoint, &mut requests, &replies).await
            {
                tracing::debug!(peer = endpoint.name, "barrier connection failed: {error:#}");
                sleep(RECONNECT_INTERVAL).await;
            }
        });
        self.connection = Some((AbortOnDropHandle::new(task), now));
    }

    pub fn send_probe(&mut self, sequence: u64, now: Instant) {
        // After a partition, TCP's retransmission backoff would outlast a new connection.
        let (_, probe_time) = *self.timed_probe.get_or_insert((sequence, now));
        if self.connection.as_ref().is_some_and(|(_, start_time)| {
            now - probe_time.max(*start_time) > self.transport.request_timeout
        }) {
            self.reconnect(now);
        }
        self.requested_sequence
            .send_if_modified(|last| std::mem::replace(last, sequence) != sequence);
    }

    pub fn record_reply(&mut self, sequence: u64, now: Instant) {
        if let Some((_, probe_time)) = self.timed_probe.take_if(|(timed, _)| *timed <= sequence) {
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

async fn exchange_probes(
    transport: &Transport,
    endpoint: &Endpoint,
    requests: &mut watch::Receiver<u64>,
    replies: &mpsc::UnboundedSender<Reply>,
) -> anyhow::Result<()> {
    let name = Arc::<str>::from(endpoint.name.as_str());
    let (mut input, mut output) = tokio::io::split(transport.connect(endpoint).await?);
    let (sequence_sender, mut sent_sequences) = mpsc::unbounded_channel();
    let send_probes = async {
        loop {
            sequence_sender.send(*requests.borrow_and_update())?;
            write_message(&mut output, &Request::GetPosition).await?;
            requests.changed().await?;
        }
    };
    let receive_replies = async {
        loop {
            let position = read_reply(&mut input).await?;
            let _ = replies.send(Reply {
                name: name.clone(),
                sequence: sent_sequences.try_recv()?,
                position,
            });
        }
    };
    tokio::select! {
        result = send_probes => result,
        result = receive_replies => result,
    }
}
