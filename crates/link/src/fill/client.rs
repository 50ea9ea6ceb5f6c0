//! The requesting end of fill connections.

use std::{
    collections::{HashMap, hash_map::Entry},
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::{BufMut, Bytes};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustls::ClientConnection;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    sync::mpsc,
    time::{MissedTickBehavior, timeout},
};

use super::{
    CHUNK_SIZE, ChunkBuffer, SegmentRequest, SegmentResponse,
    cipher::{FrameCipher, FrameKind, HEADER_LENGTH, Header, TAG_LENGTH},
    distance::DISTANCE_MARGIN,
    message::{Message, Request, decode_status},
    server::QUEUED_FRAME_COUNT,
};
use crate::{
    ClientStream, Credentials, Endpoint, Protocol, Role, rpc::Error, task_queue::spawn_task,
    tcp_option::get_min_round_trip,
};

/// Takes small frames in one read. The rest of a longer payload is read in place.
const READ_BUFFER_SIZE: usize = 16 << 10;
/// While requests are open, a peer that has been silent for this many seconds is sent a ping.
const PING_SECONDS: u32 = 2;
const TIMEOUT_SECONDS: u32 = 7;
/// No other request has this ID.
const PING_ID: u32 = u32::MAX;

/// With the response's `first_chunk_index`.
type PieceResult = Result<(u8, Bytes), Error>;
type Commands = mpsc::UnboundedSender<(Message, Option<mpsc::Sender<PieceResult>>)>;
type CommandReceiver = mpsc::UnboundedReceiver<(Message, Option<mpsc::Sender<PieceResult>>)>;

/// Keeps one connection per peer, shared by its clones. Callers set their own timeouts. A response
/// that is neither read nor dropped stalls the others of its connection.
#[derive(Clone)]
pub struct Client(Arc<Pool>);

struct Pool {
    connections: Mutex<FxHashMap<Role, HashMap<Endpoint, Commands>>>,
    next_request_id: AtomicU32,
    credentials: Credentials,
    report_loss: Box<LossHandler>,
}

type LossHandler = dyn Fn(&Endpoint, Role) + Send + Sync;

/// Dropping it cancels the request.
struct OpenRequest {
    request_id: u32,
    pieces: mpsc::Receiver<PieceResult>,
    commands: Commands,
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        if !self.pieces.is_closed() {
            let cancellation = Message {
                request_id: self.request_id,
                request: None,
            };
            let _ = self.commands.send((cancellation, None));
        }
    }
}

impl Client {
    pub fn new(credentials: Credentials) -> Self {
        Self::with_loss_handler(credentials, |_, _| {})
    }

    /// Calls `report_loss` when an established connection fails or its peer closes it.
    pub fn with_loss_handler(
        credentials: Credentials,
        report_loss: impl Fn(&Endpoint, Role) + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(Pool {
            report_loss: Box::new(report_loss),
            connections: Mutex::default(),
            next_request_id: 0.into(),
            credentials,
        }))
    }

    /// Returns once the response has begun.
    pub async fn request_segment(
        &self,
        endpoint: &Endpoint,
        role: Role,
        request: SegmentRequest,
    ) -> Result<SegmentResponse, Error> {
        let mut open_request = self.send_request(endpoint, role, Request::Segment(request));
        let first_piece = open_request.pieces.recv().await.transpose()?;
        Ok(SegmentResponse {
            first_chunk_index: first_piece.as_ref().map_or(0, |(index, _)| *index),
            pieces: stream::iter(first_piece.map(Ok))
                .chain(stream::poll_fn(move |context| {
                    // The closure must own the whole request.
                    let open_request = &mut open_request;
                    open_request.pieces.poll_recv(context)
                }))
                .map(|result| Ok(result.map_err(io::Error::other)?.1))
                .boxed(),
        })
    }

    /// Opens the connection, and receives `padding_length` bytes on it unless the peer is near.
    pub async fn open_connection(&self, endpoint: &Endpoint, role: Role, padding_length: usize) {
        let request = match padding_length {
            0 => Request::Ping,
            length => Request::Padding { length },
        };
        let mut open_request = self.send_request(endpoint, role, request);
        while open_request.pieces.recv().await.is_some() {}
    }

    /// Whether a connection to `endpoint` is open or being opened.
    pub fn is_connected(&self, endpoint: &Endpoint, role: Role) -> bool {
        (self.0.connections.lock().get(&role)).is_some_and(|nodes| nodes.contains_key(endpoint))
    }

    fn send_request(&self, endpoint: &Endpoint, role: Role, request: Request) -> OpenRequest {
        let mut connections = self.0.connections.lock();
        let nodes = connections.entry(role).or_default();
        let commands = match nodes.get(endpoint) {
            Some(commands) => commands.clone(),
            None => {
                let commands = self.spawn_connection(endpoint.clone(), role);
                nodes.insert(endpoint.clone(), commands.clone());
                commands
            }
        };
        let request_id = self.0.next_request_id.fetch_add(1, Relaxed) % PING_ID;
        let (sender, pieces) = mpsc::channel(QUEUED_FRAME_COUNT);
        let message = Message {
            request_id,
            request: Some(request),
        };
        // The task leaves the pool, under the same lock, before it fails the remaining commands.
        let _ = commands.send((message, Some(sender)));
        OpenRequest {
            request_id,
            pieces,
            commands,
        }
    }

    /// The connection has a task of its own, so that it survives the caller's timeout.
    fn spawn_connection(&self, endpoint: Endpoint, role: Role) -> Commands {
        let (sender, mut commands): (Commands, _) = mpsc::unbounded_channel();
        let credentials = self.0.credentials.clone();
        let pool = Arc::downgrade(&self.0);
        let task = spawn_task(async move {
            let connection = Connection::default();
            let error = match Box::pin(credentials.connect(&endpoint, role, Protocol::Fill)).await {
                Err(error) => Error::Connect(error.to_string()),
                Ok(stream) => match connection.exchange_messages(stream, &mut commands).await {
                    Ok(()) => return,
                    Err(error) => Error::Transport(error.to_string()),
                },
            };
            tracing::debug!(peer = %endpoint, %error, "fill connection closed");
            if let Some(pool) = pool.upgrade() {
                if let Error::Transport(_) = error {
                    (pool.report_loss)(&endpoint, role);
                }
                (pool.connections.lock().entry(role).or_default()).remove(&endpoint);
            }
            let unsent = std::iter::from_fn(|| commands.try_recv().ok());
            let senders = (connection.responses.into_inner().into_values())
                .map(|response| response.sender)
                .chain(unsent.filter_map(|(_, sender)| sender));
            // A response whose queue is full just ends early.
            for sender in senders {
                let _ = sender.try_send(Err(error.clone()));
            }
        });
        task.detach();
        sender
    }
}

struct AwaitedResponse {
    sender: mpsc::Sender<PieceResult>,
    remaining_length: usize,
}

#[derive(Default)]
struct Connection {
    responses: Mutex<FxHashMap<u32, AwaitedResponse>>,
    /// Counts timer ticks, so a pause of this process is not held against the peer.
    silent_seconds: AtomicU32,
}

impl Connection {
    /// Succeeds when the client and its requests have been dropped.
    async fn exchange_messages(
        &self,
        stream: ClientStream,
        commands: &mut CommandReceiver,
    ) -> io::Result<()> {
        // The server sends nothing between its Finished and its first response.
        let (socket, session) = stream.into_inner();
        let cipher = FrameCipher::from_session(&session)?;
        let round_trip = get_min_round_trip(&socket)?;
        let (reader, writer) = tokio::io::split(socket);
        tokio::select! {
            biased;
            result = self.write_requests(writer, session, commands, round_trip) => result,
            result = self.read_responses(reader, cipher) => result,
        }
    }

    /// `round_trip` is the kernel's measurement.
    async fn write_requests(
        &self,
        mut socket: impl AsyncWrite + Unpin,
        mut session: ClientConnection,
        commands: &mut CommandReceiver,
        round_trip: Duration,
    ) -> io::Result<()> {
        session.set_buffer_limit(None);
        let mut ticks = tokio::time::interval(Duration::from_secs(1));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut batch, mut buffer) = (Vec::new(), Vec::new());
        loop {
            let is_waiting = !self.responses.lock().is_empty();
            tokio::select! {
                biased;
                _ = ticks.tick(), if is_waiting => self.handle_tick(&mut buffer)?,
                count = commands.recv_many(&mut batch, usize::MAX) => if count == 0 {
                    return Ok(());
                },
            }
            for (mut message, sender) in batch.drain(..) {
                // Processes that wait for a CPU seem distant to each other, but have no slow start to hide.
                if matches!(message.request, Some(Request::Padding { .. }))
                    && round_trip < DISTANCE_MARGIN / 2
                {
                    message.request = Some(Request::Ping);
                }
                message.encode(&mut buffer);
                let response =
                    (message.request.zip(sender)).map(|(request, sender)| AwaitedResponse {
                        sender,
                        remaining_length: request.get_response_length(),
                    });
                match response {
                    Some(response) => self.responses.lock().insert(message.request_id, response),
                    None => self.responses.lock().remove(&message.request_id),
                };
            }
            session.writer().write_all(&buffer)?;
            buffer.clear();
            while session.wants_write() {
                session.write_tls(&mut buffer)?;
            }
            timeout(
                Duration::from_secs(TIMEOUT_SECONDS.into()),
                socket.write_all(&buffer),
            )
            .await??;
            buffer.clear();
        }
    }

    fn handle_tick(&self, output: &mut Vec<u8>) -> io::Result<()> {
        let ping = Message {
            request_id: PING_ID,
            request: Some(Request::Ping),
        };
        match self.silent_seconds.fetch_add(1, Relaxed) {
            PING_SECONDS => ping.encode(output),
            TIMEOUT_SECONDS => {
                let message = format!("the peer has been silent for {TIMEOUT_SECONDS} s");
                return Err(io::Error::other(message));
            }
            _ => {}
        }
        Ok(())
    }

    async fn read_responses(
        &self,
        socket: impl AsyncRead + Unpin,
        mut cipher: FrameCipher,
    ) -> io::Result<()> {
        let mut socket = BufReader::with_capacity(READ_BUFFER_SIZE, socket);
        loop {
            let mut header = [0; HEADER_LENGTH];
            socket.read_exact(&mut header).await?;
            let header = Header::decode(header)?;
            let length = header.payload_length;
            let payload = if length == CHUNK_SIZE as usize {
                let mut buffer = ChunkBuffer::allocate();
                let tag = self.read_payload(&mut socket, &mut buffer[..]).await?;
                cipher.open_frame(header, &mut buffer, &tag)?;
                Bytes::from(buffer)
            } else {
                let mut buffer = Vec::with_capacity(length);
                let tag = (self.read_payload(&mut socket, (&mut buffer).limit(length))).await?;
                cipher.open_frame(header, &mut buffer, &tag)?;
                Bytes::from(buffer)
            };
            let Some(sender) = self.take_sender(header)? else {
                continue;
            };
            let piece = match header.kind {
                FrameKind::Data { first_chunk_index } => Ok((first_chunk_index, payload)),
                FrameKind::End => match decode_status(&payload) {
                    Some((status, _)) if status.is_success() => continue,
                    Some((status, message)) => Err(Error::Status { status, message }),
                    None => Err(Error::Transport("the response has no valid status".into())),
                },
            };
            let _ = sender.send(piece).await;
        }
    }

    /// Fills `payload`, and returns the tag that follows it.
    async fn read_payload(
        &self,
        socket: &mut (impl AsyncRead + Unpin),
        mut payload: impl BufMut,
    ) -> io::Result<[u8; TAG_LENGTH]> {
        while payload.has_remaining_mut() {
            if socket.read_buf(&mut payload).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.silent_seconds.store(0, Relaxed);
        }
        let mut tag = [0; TAG_LENGTH];
        socket.read_exact(&mut tag).await?;
        Ok(tag)
    }

    /// Returns `None` for a ping, and for a request that was cancelled.
    fn take_sender(&self, header: Header) -> io::Result<Option<mpsc::Sender<PieceResult>>> {
        let mut responses = self.responses.lock();
        let Entry::Occupied(mut entry) = responses.entry(header.request_id) else {
            return Ok(None);
        };
        let response = entry.get_mut();
        response.remaining_length = match header.kind {
            FrameKind::End => 0,
            FrameKind::Data { .. } => (response
                .remaining_length
                .checked_sub(header.payload_length))
            .ok_or_else(|| io::Error::other("a response is longer than its request allows"))?,
        };
        Ok(Some(match response.remaining_length {
            0 => entry.remove().sender,
            _ => response.sender.clone(),
        }))
    }
}
