//! Digest mode at the edge: serves verified streams to clients that hold a read token.

use std::{convert::Infallible, io, num::NonZeroUsize, ops::Range, sync::Arc, time::Duration};

use axum::{
    body::Body,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::stream;
use http::{Method, Request, StatusCode, header};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use splitkey_link::{Credentials, digest::Token};
use splitkey_store::{BlobRef, stream::get_encoded_size};
use tokio::{io::AsyncReadExt, net::TcpStream, runtime, sync::mpsc, time::timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    cache::Cache,
    control::Control,
    digest_socket::{DigestSocket, MAX_WRITE_LENGTH},
    lease::LeaseRenewer,
    metrics,
    relay::DigestClient,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies to an idle connection and to a client that stops reading.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_HEADER_SIZE: usize = 64 << 10;
/// A manifest has at most this many ranges.
const MAX_READS_PER_TOKEN: usize = 512;

/// A connection's last token. It stays valid there, because a manifest's ranges are read in turn.
struct AcceptedToken {
    token: Token,
    blob: BlobRef,
    read_count: usize,
}

pub struct DigestServer {
    pub credentials: Credentials,
    pub control: Control,
    pub cache: Cache,
    pub lease_renewer: LeaseRenewer,
    /// Closes each connection after its current response.
    pub drain_signal: CancellationToken,
}

impl DigestServer {
    /// Serves `clients` on `thread_count` threads of its own, so that bulk encryption never delays
    /// heartbeats or fills.
    pub fn start(
        self,
        mut clients: mpsc::Receiver<DigestClient>,
        thread_count: NonZeroUsize,
    ) -> io::Result<()> {
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(thread_count.get())
            .thread_name("digest")
            .enable_all()
            .build()?;
        let server = Arc::new(self);
        std::thread::Builder::new()
            .name("digest-accept".into())
            .spawn(move || {
                while let Some(client) = clients.blocking_recv() {
                    let server = server.clone();
                    runtime.spawn(async move {
                        if let Err(error) = server.serve_client(client).await {
                            tracing::debug!("digest connection failed: {error:#}");
                        }
                    });
                }
            })?;
        Ok(())
    }

    async fn serve_client(&self, client: DigestClient) -> anyhow::Result<()> {
        tokio::select! {
            result = self.serve_socket(client.socket, client.received) => result,
            () = client.permit.wait_until_blocked() => {
                metrics::Outcome::Blocked.get_counter().inc();
                Ok(())
            }
        }
    }

    async fn serve_socket(
        &self,
        socket: std::net::TcpStream,
        received: Bytes,
    ) -> anyhow::Result<()> {
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(CLIENT_TIMEOUT))?;
        let (reader, writer) = TcpStream::from_std(socket)?.into_split();
        // Each task of this runtime serves one connection.
        let connection_count = runtime::Handle::current().metrics().num_alive_tasks();
        let output = DigestSocket::new(writer, connection_count)?;
        let socket = tokio::io::join(io::Cursor::new(received).chain(reader), output.clone());
        let mut stream = timeout(
            HANDSHAKE_TIMEOUT,
            self.credentials.create_public_acceptor().accept(socket),
        )
        .await??;
        stream.get_mut().1.set_buffer_limit(Some(MAX_WRITE_LENGTH));

        let accepted_token = Mutex::new(None);
        let service = service_fn(|request| async {
            Ok::<_, Infallible>(
                self.handle_request(request, &accepted_token, &output)
                    .await
                    .into_response(),
            )
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(CLIENT_TIMEOUT)
            .max_header_size(MAX_HEADER_SIZE)
            .max_buf_size(MAX_WRITE_LENGTH)
            .auto_date_header(false)
            .serve_connection(TokioIo::new(stream), service);
        tokio::pin!(connection);
        if let Some(result) = self.drain_signal.run_until_cancelled(&mut connection).await {
            return Ok(result?);
        }
        connection.as_mut().graceful_shutdown();
        Ok(connection.await?)
    }

    async fn handle_request(
        &self,
        request: Request<Incoming>,
        accepted_token: &Mutex<Option<AcceptedToken>>,
        output: &DigestSocket,
    ) -> Result<Response, (StatusCode, &'static str)> {
        let (blob, range) = parse_blob_path(request.uri().path())
            .filter(|_| request.method() == Method::GET)
            .ok_or((
                StatusCode::BAD_REQUEST,
                "expected GET /blob/HASH/SIZE/OFFSET/LENGTH\n",
            ))?;
        let forbidden = (
            StatusCode::FORBIDDEN,
            "the read token is missing, invalid or expired\n",
        );
        let authorization = request.headers().get(header::AUTHORIZATION);
        let token = authorization
            .and_then(|value| Token::parse(value.to_str().ok()?.strip_prefix("Bearer ")?))
            .ok_or(forbidden)?;
        let earlier_read_count = (accepted_token.lock().take())
            .filter(|accepted| (&accepted.token, accepted.blob) == (&token, blob))
            .map_or(0, |accepted| accepted.read_count);
        if !(1..MAX_READS_PER_TOKEN).contains(&earlier_read_count) {
            let key = self
                .control
                .get_token_key(token.key_id)
                .await
                .ok_or(forbidden)?;
            if !key.verify_token(&token, &self.credentials.identity().name, blob) {
                return Err(forbidden);
            }
        }
        *accepted_token.lock() = Some(AcceptedToken {
            token,
            blob,
            read_count: earlier_read_count + 1,
        });
        let length = get_encoded_size(blob, range.clone());
        let lease = self.lease_renewer.begin_read(blob);
        let state = (self.cache.open_stream(blob, range), output.clone(), lease);
        let pieces = stream::try_unfold(state, async |(mut reader, output, lease)| {
            if reader.is_finished() {
                return anyhow::Ok(None);
            }
            let piece = reader.read_piece(output.wait_for_capacity().await?).await?;
            output.charge_capacity(piece.len());
            metrics::SENT_BYTES.inc_by(piece.len() as u64);
            Ok(Some((piece, (reader, output, lease))))
        });
        Ok((
            [(header::CONTENT_LENGTH, length)],
            Body::from_stream(pieces),
        )
            .into_response())
    }
}

fn parse_blob_path(path: &str) -> Option<(BlobRef, Range<u64>)> {
    let fields: Vec<_> = path.strip_prefix("/blob/")?.splitn(4, '/').collect();
    let [hash, size, offset, length] = fields[..] else {
        return None;
    };
    let blob = BlobRef {
        hash: hash.parse().ok()?,
        size: size.parse().ok()?,
    };
    let offset: u64 = offset.parse().ok()?;
    let end = offset.checked_add(length.parse().ok()?)?;
    (end <= blob.size).then_some((blob, offset..end))
}
