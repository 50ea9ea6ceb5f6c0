//! Starts a local client's pipelined requests at once. hyper reads each only after it has written
//! the previous response, which would cost every request its own round trip to an origin.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, StreamExt, stream};
use http::{Method, Request, Response, header, request::Parts};
use parking_lot::Mutex;
use splitkey_link::{digest::TOKEN_LIFETIME, plain_http::escape_request_line};
use splitkey_store::GROUP_SIZE;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::timeout,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    freshness::{EarlyRequest, Validators, WaitingResponses},
    needs_etag_trailer, range_read_ahead,
};
use crate::{
    Body, Client, Error,
    session::{ByteStream, SiteRequest},
};

/// Requests of one connection that are started before their turn. Each takes a session.
pub(super) const MAX_PIPELINE_DEPTH: usize = 32;
/// Leaves half of a read token's lifetime for the revalidation and the request to the edge.
const MAX_TOKEN_AGE: Duration = Duration::from_secs(TOKEN_LIFETIME.as_secs() / 2);
/// Bodies share the link, and release nothing before a whole group. So only as many are read ahead
/// as a connection receives groups in this time. apt's timeout is 30 s.
const READ_AHEAD_DURATION: Duration = Duration::from_secs(8);
/// If the current body takes longer for a group, the link is slower than its samples showed.
const MAX_GROUP_DURATION: Duration = READ_AHEAD_DURATION.saturating_mul(2);
/// The transfer time of a shorter body is mostly latency. Such a body is always read ahead.
const MIN_SAMPLE_LENGTH: u64 = GROUP_SIZE / 4;
const MAX_HEAD_LENGTH: usize = 64 << 10;
const MAX_FIELD_COUNT: usize = 100;

/// The requests of one connection whose bodies may be read from the edge.
#[derive(Default)]
struct ReadWindow {
    current_index: usize,
    /// Bodies after the current one. At least one is read ahead.
    read_ahead_count: usize,
    /// The `discard_signal` of each started body that may still be arriving, by index.
    discard_signals: BTreeMap<usize, CancellationToken>,
}

/// A request's position in its connection's [`ReadWindow`].
#[derive(Clone, Default)]
struct PipelineSlot {
    window: watch::Sender<ReadWindow>,
    index: usize,
    is_reading: Arc<AtomicBool>,
    discard_signal: CancellationToken,
}

impl PipelineSlot {
    async fn wait_until(&self, condition: impl FnMut(&ReadWindow) -> bool) {
        (self.window.subscribe().wait_for(condition).await).expect("the slot holds a sender");
    }

    async fn wait_until_readable(&self, body_length: u64, start_time: Instant) {
        let is_readable = |window: &ReadWindow| {
            let distance = self.index.saturating_sub(window.current_index);
            let is_in_window =
                body_length < MIN_SAMPLE_LENGTH || distance <= window.read_ahead_count.max(1);
            distance == 0 || (is_in_window && start_time.elapsed() < MAX_TOKEN_AGE)
        };
        self.wait_until(is_readable).await;
        self.is_reading.store(true, Ordering::Relaxed);
    }

    fn record_first_chunk(&self, length: u64, duration: Duration) {
        if length >= MIN_SAMPLE_LENGTH {
            let byte_count = length as f64 * READ_AHEAD_DURATION.div_duration_f64(duration);
            let group_count = (byte_count / GROUP_SIZE as f64) as usize;
            (self.window).send_modify(|window| window.read_ahead_count = group_count);
        }
    }

    /// Returns the first chunk and the rest. A body that is still arriving is returned only at its
    /// turn, so that dropping the future closes its connection.
    async fn read_first_chunk(
        &self,
        body: Body,
        length: u64,
    ) -> (Option<Result<Bytes, Error>>, ByteStream) {
        if length >= MIN_SAMPLE_LENGTH {
            self.window.send_modify(|window| {
                (window.discard_signals).insert(self.index, self.discard_signal.clone());
            });
        }
        let read_time = Instant::now();
        let (first_chunk, rest) = range_read_ahead::create_stream(body).into_future().await;
        if let Some(Ok(chunk)) = &first_chunk {
            self.record_first_chunk(chunk.len() as u64, read_time.elapsed());
            if (chunk.len() as u64) < length {
                self.wait_until(|window| window.current_index >= self.index)
                    .await;
            }
        }
        self.window.send_modify(|window| {
            window.discard_signals.remove(&self.index);
        });
        (first_chunk, rest)
    }

    /// Waits for a chunk of the current body. After [`MAX_GROUP_DURATION`], it shrinks the window
    /// and discards the bodies outside it, whose sockets would go on receiving without a reader.
    async fn wait_for_chunk(&self, chunks: &mut ByteStream) -> Option<Result<Bytes, Error>> {
        if let Ok(chunk) = timeout(MAX_GROUP_DURATION, chunks.next()).await {
            return chunk;
        }
        self.window.send_modify(|window| {
            window.read_ahead_count = 1;
            let signals = window.discard_signals.split_off(&(self.index + 2));
            signals.values().for_each(CancellationToken::cancel);
        });
        chunks.next().await
    }
}

/// The requests of one local connection.
#[derive(Clone)]
pub(super) struct Pipeline {
    client: Client,
    /// Shared by all connections. Each request that starts before its turn holds one until then.
    early_start_permits: Arc<Semaphore>,
    window: watch::Sender<ReadWindow>,
    waiting_responses: Arc<Mutex<WaitingResponses>>,
}

/// A request whose turn has not come. Its body is asked for when its slot is in the window.
pub(super) struct StartedRequest {
    request: SiteRequest,
    slot: PipelineSlot,
    /// `None` if there was no permit.
    early_start: Option<EarlyStart>,
}

struct EarlyStart {
    request: EarlyRequest<Result<Response<ByteStream>, Error>>,
    _permit: OwnedSemaphorePermit,
}

impl Pipeline {
    pub fn new(client: Client, early_start_permits: Arc<Semaphore>) -> Self {
        Self {
            client,
            early_start_permits,
            window: watch::Sender::default(),
            waiting_responses: Arc::default(),
        }
    }

    fn create_slot(&self, index: usize) -> PipelineSlot {
        PipelineSlot {
            window: self.window.clone(),
            index,
            ..PipelineSlot::default()
        }
    }

    /// `index` counts the connection's earlier requests.
    pub fn start_request(&self, request: SiteRequest, index: usize) -> StartedRequest {
        let slot = self.create_slot(index);
        let permit = self.early_start_permits.clone().try_acquire_owned();
        let early_start = permit.ok().map(|permit| {
            let response = self.clone().send_request(request.clone(), slot.clone());
            EarlyStart {
                request: EarlyRequest::start(response),
                _permit: permit,
            }
        });
        StartedRequest {
            request,
            slot,
            early_start,
        }
    }

    /// Returns the response to `request`, whose turn has come.
    pub async fn finish_request(
        &self,
        started: Option<StartedRequest>,
        request: SiteRequest,
    ) -> Result<Response<ByteStream>, Error> {
        let index = match &started {
            Some(started) => started.slot.index,
            None => self.window.borrow().current_index,
        };
        let early_response = match started.filter(|started| started.request == request) {
            Some(StartedRequest {
                slot,
                early_start: Some(early_start),
                ..
            }) => self.take_early_response(early_start, &slot).await,
            _ => None,
        };
        self.waiting_responses
            .lock()
            .remove_responses_before(index + 1);
        match early_response {
            Some(response) => response,
            None => {
                (self.window).send_modify(|window| window.current_index = index);
                (self.clone().send_request(request, self.create_slot(index))).await
            }
        }
    }

    /// Makes `slot` the current one. Returns `None` if its request must be sent again.
    async fn take_early_response(
        &self,
        start: EarlyStart,
        slot: &PipelineSlot,
    ) -> Option<Result<Response<ByteStream>, Error>> {
        let now = Instant::now();
        // The body was discarded, or the edge may refuse its token.
        let is_expired = slot.discard_signal.is_cancelled()
            || (!slot.is_reading.load(Ordering::Relaxed)
                && now - start.request.send_time >= MAX_TOKEN_AGE);
        (self.window).send_modify(|window| window.current_index = slot.index);
        let (response, is_current) = start.request.wait_for_answer(now).await;
        if is_current && !is_expired {
            return Some(response);
        }
        let response = response.ok().filter(|_| !is_expired)?;
        let validators = self.revalidate_response(slot.index).await?;
        (Some(validators) == Validators::from_response(&response)).then_some(Ok(response))
    }

    /// Returns the validators that the site has now for the response at `index`, whose turn has come.
    async fn revalidate_response(&self, index: usize) -> Option<Validators> {
        let started = self.waiting_responses.lock().take_revalidation(index);
        if let Some(revalidation) = started
            && let (validators, true) = revalidation.wait_for_answer(Instant::now()).await
        {
            return validators;
        }
        let revalidation = (self.waiting_responses.lock()).start_batch(index, &self.client)?;
        let (validators, _) = revalidation.wait_for_answer(Instant::now()).await;
        self.waiting_responses.lock().last_batch = Some((index, Instant::now()));
        validators
    }

    async fn send_request(
        self,
        request: SiteRequest,
        slot: PipelineSlot,
    ) -> Result<Response<ByteStream>, Error> {
        let start_time = Instant::now();
        let response = self.client.send_site_request(request.clone()).await?;
        let length = (response.headers().get(header::CONTENT_LENGTH))
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .unwrap_or_default();
        if request.method == Method::GET
            && let Some(validators) = Validators::from_response(&response)
        {
            (self.waiting_responses.lock()).add_response(slot.index, request, validators);
        }
        Ok(response.map(|body| start_reading(body, length, start_time, slot)))
    }
}

pub(super) async fn join_task<T>(task: AbortOnDropHandle<T>) -> T {
    (task.await).unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Reads the first chunk in the background, so that the edge fills and sends the content meanwhile.
fn start_reading(body: Body, length: u64, start_time: Instant, slot: PipelineSlot) -> ByteStream {
    let task_slot = slot.clone();
    let first_read = AbortOnDropHandle::new(tokio::spawn(async move {
        task_slot.wait_until_readable(length, start_time).await;
        let reading = task_slot.read_first_chunk(body, length);
        (task_slot.discard_signal.run_until_cancelled(reading).await).unwrap_or_else(|| {
            let error = Error::Network("the body was discarded before its turn".into());
            (Some(Err(error)), stream::empty().boxed())
        })
    }));
    let chunks = join_task(first_read).map(|(first_chunk, rest)| match first_chunk {
        Some(chunk) => stream::iter([chunk]).chain(rest).left_stream(),
        None => stream::empty().right_stream(),
    });
    let state = (chunks.flatten_stream().boxed(), slot);
    let read_chunk = async |(mut chunks, slot): (ByteStream, PipelineSlot)| {
        Some((slot.wait_for_chunk(&mut chunks).await?, (chunks, slot)))
    };
    stream::unfold(state, read_chunk).fuse().boxed()
}

/// Copies `input` to `output`. Before it passes on a request's head, it sends `start_request`'s
/// result for it to `requests`, so the nth result belongs to the nth request. It sends no more
/// results after a head that is invalid or may have a body.
pub(super) async fn read_requests<T>(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    requests: mpsc::Sender<T>,
    mut start_request: impl FnMut(&Parts) -> T,
) -> io::Result<()> {
    let mut buffer = BytesMut::new();
    loop {
        match parse_head(&mut buffer) {
            Ok(Some((head, bytes))) => {
                let permit = requests.reserve().await.map_err(io::Error::other)?;
                permit.send(start_request(&head));
                output.write_all(&bytes).await?;
            }
            Ok(None) if buffer.len() < MAX_HEAD_LENGTH => {
                buffer.reserve(4096);
                if input.read_buf(&mut buffer).await? == 0 {
                    break;
                }
            }
            _ => break,
        }
    }
    tokio::io::copy(&mut (&buffer[..]).chain(input), &mut output).await?;
    output.shutdown().await
}

/// Removes a complete head from `buffer`, and returns it with the bytes to pass to hyper.
fn parse_head(buffer: &mut BytesMut) -> anyhow::Result<Option<(Parts, Bytes)>> {
    if let Some(escaped) = escape_request_line(buffer) {
        *buffer = escaped.as_slice().into();
    }
    let mut fields = [httparse::EMPTY_HEADER; MAX_FIELD_COUNT];
    let mut parsed = httparse::Request::new(&mut fields);
    let httparse::Status::Complete(length) = parsed.parse(buffer)? else {
        return Ok(None);
    };
    let builder = Request::builder()
        .method(parsed.method.unwrap_or_default())
        .uri(parsed.path.unwrap_or_default());
    let builder = (parsed.headers.iter()).fold(builder, |builder, field| {
        builder.header(field.name, field.value)
    });
    let (head, ()) = builder.body(())?.into_parts();
    anyhow::ensure!(
        !head.headers.contains_key(header::CONTENT_LENGTH)
            && !head.headers.contains_key(header::TRANSFER_ENCODING),
        "the request may have a body"
    );
    let mut bytes = buffer.split_to(length);
    if needs_etag_trailer(&head) {
        // hyper drops the trailer of a response unless the request has this field.
        let empty_line_length = if bytes.ends_with(b"\r\n") { 2 } else { 1 };
        bytes.truncate(length - empty_line_length);
        bytes.extend_from_slice(b"TE: trailers\r\n\r\n");
    }
    Ok(Some((head, bytes.freeze())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn requests_are_started_up_to_the_first_with_a_body_and_all_bytes_are_copied() {
        let input = "GET /a HTTP/1.1\r\n\r\nHEAD /b HTTP/1.1\r\nHost: a\r\n\r\n\
                     GET /c HTTP/1.1\r\nContent-Length: 19\r\n\r\nGET /d HTTP/1.1\r\n\r\n";
        for split_offset in 0..input.len() {
            let (first, second) = input.as_bytes().split_at(split_offset);
            let (sender, mut receiver) = mpsc::channel(MAX_PIPELINE_DEPTH);
            let (mut output, mut paths) = (Vec::new(), Vec::new());
            let get_path = |head: &Parts| head.uri.to_string();
            read_requests(first.chain(second), &mut output, sender, get_path)
                .await
                .unwrap();
            receiver.recv_many(&mut paths, MAX_PIPELINE_DEPTH).await;
            assert_eq!(paths, ["/a", "/b"]);
            assert_eq!(output, input.as_bytes());
        }
    }
}
