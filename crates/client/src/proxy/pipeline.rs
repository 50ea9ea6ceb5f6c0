//! Starts a local client's pipelined requests at once. hyper reads each only after it has written
//! the previous response, which would cost every request its own round trip to an origin.

use std::{
    io,
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, StreamExt, stream};
use http::{HeaderMap, Method, Request, Response, StatusCode, header, request::Parts};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::mpsc,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Body, Client, Error,
    session::{ByteStream, SiteRequest},
};

/// Requests of one connection that are started before their turn. Each takes a session.
pub(super) const MAX_PIPELINE_DEPTH: usize = 16;
/// A response that arrived before its turn, or whose request is older than this at its turn, is sent
/// only if its version is still current.
const MAX_UNVALIDATED_AGE: Duration = Duration::from_secs(2);
const MAX_HEAD_LENGTH: usize = 64 << 10;
const MAX_FIELD_COUNT: usize = 100;

/// A request that is in progress, and whose body has been asked for too.
pub(super) struct StartedRequest {
    request: SiteRequest,
    response: AbortOnDropHandle<Result<Response<ByteStream>, Error>>,
    start_time: Instant,
}

impl StartedRequest {
    pub fn start(client: &Client, request: SiteRequest) -> Self {
        let response = send_request(client.clone(), request.clone());
        Self {
            request,
            response: AbortOnDropHandle::new(tokio::spawn(response)),
            start_time: Instant::now(),
        }
    }

    /// Returns the response to `request`, whose turn has come.
    pub async fn finish(
        started: Option<Self>,
        client: &Client,
        request: SiteRequest,
    ) -> Result<Response<ByteStream>, Error> {
        match started.filter(|started| started.request == request) {
            Some(started)
                if !started.response.is_finished()
                    && started.start_time.elapsed() < MAX_UNVALIDATED_AGE =>
            {
                return join_task(started.response).await;
            }
            Some(started) => {
                if let Ok(response) = join_task(started.response).await
                    && is_current(client, &request, response.status(), response.headers()).await
                {
                    return Ok(response);
                }
            }
            None => {}
        }
        send_request(client.clone(), request).await
    }
}

async fn join_task<T>(task: AbortOnDropHandle<T>) -> T {
    (task.await).unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Whether a response to `request` has a body, and that of the version that the site serves now.
async fn is_current(
    client: &Client,
    request: &SiteRequest,
    status: StatusCode,
    headers: &HeaderMap,
) -> bool {
    let get_validators = |headers: &HeaderMap| {
        let last_modified = headers.get(header::LAST_MODIFIED).cloned();
        Some((headers.get(header::ETAG)?.clone(), last_modified))
    };
    let validators = get_validators(headers);
    if request.method != Method::GET || !status.is_success() || validators.is_none() {
        return false;
    }
    let head = client.send_site_request(SiteRequest {
        method: Method::HEAD,
        ..request.clone()
    });
    (head.await).is_ok_and(|head| {
        head.status().is_success() && get_validators(head.headers()) == validators
    })
}

async fn send_request(client: Client, request: SiteRequest) -> Result<Response<ByteStream>, Error> {
    Ok(client.send_site_request(request).await?.map(start_reading))
}

/// Reads the first chunk in the background, so that the edge fills and sends the content meanwhile.
fn start_reading(body: Body) -> ByteStream {
    let first_read = AbortOnDropHandle::new(tokio::spawn(body.into_stream().boxed().into_future()));
    let chunks = join_task(first_read).map(|(first_chunk, rest)| match first_chunk {
        Some(chunk) => stream::iter([chunk]).chain(rest).left_stream(),
        None => stream::empty().right_stream(),
    });
    chunks.flatten_stream().boxed()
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

/// Removes a complete head from `buffer`, and returns it with its bytes.
fn parse_head(buffer: &mut BytesMut) -> anyhow::Result<Option<(Parts, Bytes)>> {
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
    Ok(Some((head, buffer.split_to(length).freeze())))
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
