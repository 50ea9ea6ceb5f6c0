//! The serving end of a fill connection. TCP is its flow control: a response waits with its next
//! piece until the socket has taken the earlier ones.

use std::{
    cell::Cell,
    collections::HashMap,
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use http::StatusCode;
use parking_lot::Mutex;

use tokio::{
    io::AsyncWrite,
    sync::{OwnedSemaphorePermit, mpsc},
    time::{Instant, timeout},
};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use super::{
    CHUNK_SIZE,
    cipher::{FrameCipher, FrameKind, MAX_PAYLOAD_LENGTH},
    message::{Message, PendingResponse, Request, encode_status},
    pacing::Pacer,
};
use crate::{
    ServerStream,
    rpc::{Rejection, create_timeout_rejection},
    task_queue::{TaskHandle, spawn_task},
};

/// A proof and its first chunk, which then share a write.
pub(super) const QUEUED_FRAME_COUNT: usize = 2;
/// Only refusals can make the output this long. No request is read until it has been written.
const MAX_OUTPUT_LENGTH: usize = 2 * MAX_PAYLOAD_LENGTH;

thread_local! {
    /// The connections of a thread share it, so it stays in the CPU's cache.
    static SPARE_OUTPUT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A request that its route's limits have admitted.
pub(crate) struct AdmittedRequest {
    pub response: PendingResponse,
    /// Limit of the wait for the response's head, and for each piece.
    pub timeout: Duration,
    pub permit: OwnedSemaphorePermit,
}

struct Frame {
    request_id: u32,
    kind: FrameKind,
    payload: Bytes,
    is_last: bool,
    _permit: Arc<OwnedSemaphorePermit>,
}

struct Connection {
    messages: FramedRead<ServerStream, LengthDelimitedCodec>,
    cipher: FrameCipher,
    /// Each is a task, so that a peer that does not read cannot suspend it inside a shared queue.
    responses: HashMap<u32, TaskHandle>,
    /// Requests minus cancellations. The limits on requests then also bound cancellations.
    uncancelled_count: u64,
    frame_sender: mpsc::Sender<Frame>,
    frames: mpsc::Receiver<Frame>,
    /// Holds no memory while the connection is idle.
    output: Vec<u8>,
    /// The frames in `output`. They hold the permits that bound what a peer can leave unread.
    sealed_frames: Vec<Frame>,
    written_length: usize,
    pacer: Option<Pacer>,
}

/// Returns when the peer closes the connection. Sets `blocked_at` while the socket takes nothing.
pub(crate) async fn serve_connection(
    stream: ServerStream,
    blocked_at: &Mutex<Option<Instant>>,
    pacer: Option<Pacer>,
    admit_request: impl Fn(Request) -> Result<AdmittedRequest, Rejection>,
) -> io::Result<()> {
    let (frame_sender, frames) = mpsc::channel(QUEUED_FRAME_COUNT);
    let mut connection = Connection {
        cipher: FrameCipher::from_session(stream.get_ref().1)?,
        messages: (LengthDelimitedCodec::builder().length_field_length(1)).new_read(stream),
        responses: HashMap::default(),
        uncancelled_count: 0,
        frame_sender,
        frames,
        output: Vec::new(),
        sealed_frames: Vec::new(),
        written_length: 0,
        pacer,
    };
    poll_fn(|context| {
        loop {
            if connection
                .poll_requests(context, &admit_request)?
                .is_ready()
            {
                return Poll::Ready(Ok(()));
            }
            ready!(connection.poll_output(context));
            let result = connection.poll_write(context);
            let mut blocked_at = blocked_at.lock();
            *blocked_at = (result.is_pending()).then(|| blocked_at.unwrap_or_else(Instant::now));
            ready!(result)?;
        }
    })
    .await
}

impl Connection {
    /// Is ready at the end of the stream.
    fn poll_requests(
        &mut self,
        context: &mut Context<'_>,
        admit_request: impl Fn(Request) -> Result<AdmittedRequest, Rejection>,
    ) -> Poll<io::Result<()>> {
        while self.output.len() < MAX_OUTPUT_LENGTH {
            // Each message uses tokio's budget, so the caller can pause a flood after at most 128.
            let budget = ready!(tokio::task::coop::poll_proceed(context));
            let Some(encoded) = ready!(self.messages.poll_next_unpin(context)) else {
                return Poll::Ready(Ok(()));
            };
            budget.made_progress();
            let Message {
                request_id,
                request,
            } = postcard::from_bytes_exact(&encoded?)
                .map_err(|error| io::Error::other(format!("malformed fill request: {error:?}")))?;
            let Some(request) = request else {
                self.uncancelled_count = (self.uncancelled_count.checked_sub(1))
                    .ok_or_else(|| io::Error::other("more cancellations than fill requests"))?;
                self.responses.remove(&request_id);
                continue;
            };
            self.uncancelled_count += 1;
            match admit_request(request) {
                Ok(response) => {
                    let (length, frames) = (request.get_response_length(), &self.frame_sender);
                    let task =
                        spawn_task(send_response(request_id, response, length, frames.clone()));
                    (self.responses).insert(request_id, task);
                }
                Err(rejection) => {
                    let payload = encode_status(&rejection);
                    (self.cipher).seal_frame(
                        request_id,
                        FrameKind::End,
                        &payload,
                        &mut self.output,
                    );
                }
            }
        }
        Poll::Pending
    }

    /// Is ready when there is something to write.
    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while self.output.len() < CHUNK_SIZE as usize
            && let Poll::Ready(Some(frame)) = self.frames.poll_recv(context)
        {
            if self.output.is_empty() {
                self.output = SPARE_OUTPUT.take();
            }
            (self.cipher).seal_frame(
                frame.request_id,
                frame.kind,
                &frame.payload,
                &mut self.output,
            );
            if frame.is_last {
                self.responses.remove(&frame.request_id);
            }
            self.sealed_frames.push(frame);
        }
        match self.output.is_empty() {
            true => Poll::Pending,
            false => Poll::Ready(()),
        }
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (socket, _) = self.messages.get_mut().get_mut();
        let output = &self.output[self.written_length..];
        let result = match &mut self.pacer {
            Some(pacer) => pacer.poll_write(socket, context, output),
            None => Pin::new(socket).poll_write(context, output),
        };
        // The buffer may have grown for another connection's frames.
        if result.is_pending() && self.output.capacity() > 4 * self.output.len() {
            self.output.shrink_to_fit();
        }
        self.written_length += ready!(result)?;
        if self.written_length == self.output.len() {
            self.output.clear();
            self.sealed_frames.clear();
            self.written_length = 0;
            SPARE_OUTPUT.set(std::mem::take(&mut self.output));
        }
        Poll::Ready(Ok(()))
    }
}

/// The queue is fair, so the responses of a connection take turns.
async fn send_response(
    request_id: u32,
    request: AdmittedRequest,
    mut remaining_length: usize,
    frames: mpsc::Sender<Frame>,
) {
    let permit = Arc::new(request.permit);
    let send_frame = |kind, payload, is_last| {
        frames.send(Frame {
            request_id,
            kind,
            payload,
            is_last,
            _permit: permit.clone(),
        })
    };
    let status = match timeout(request.timeout, request.response).await {
        Err(_) => create_timeout_rejection(request.timeout),
        Ok(Err(rejection)) => rejection,
        Ok(Ok(mut response)) => loop {
            let mut piece = match timeout(request.timeout, response.pieces.try_next()).await {
                Ok(Ok(Some(piece))) if remaining_length > 0 => piece,
                Ok(Ok(_)) => break (StatusCode::OK, String::new()),
                Ok(Err(error)) => break (StatusCode::BAD_GATEWAY, error.to_string()),
                Err(_) => break create_timeout_rejection(request.timeout),
            };
            let first_chunk_index = response.first_chunk_index;
            piece.truncate(remaining_length);
            while !piece.is_empty() {
                let payload = piece.split_to(piece.len().min(MAX_PAYLOAD_LENGTH));
                remaining_length -= payload.len();
                let kind = FrameKind::Data { first_chunk_index };
                let is_last = remaining_length == 0;
                if send_frame(kind, payload, is_last).await.is_err() || is_last {
                    return;
                }
            }
        },
    };
    let _ = send_frame(FrameKind::End, encode_status(&status), true).await;
}
