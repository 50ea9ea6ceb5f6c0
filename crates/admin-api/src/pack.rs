//! A pack carries several blobs in one HTTP body: the size of a header, the header, which lists
//! the blobs, and their contents. Receivers verify each content against its hash.

use std::{
    io::{self, BufRead, BufWriter, Read, Write},
    time::Duration,
};

use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use serde::{Serialize, de::DeserializeOwned};
use splitkey_link::{
    Endpoint, Role,
    rpc::{self, Route},
};
use splitkey_store::{BatchWriter, BlobRef, BlobStore, ReadError};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinHandle,
};
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::publishing::split_by_size;

pub const CHUNK_SIZE: usize = 256 << 10;
/// A pack is the unit of retry and of `fsync`.
const MAX_PACK_LENGTH: usize = 4096;
pub const MAX_PACK_SIZE: u64 = 64 << 20;
/// Several times the header of [`MAX_PACK_LENGTH`] blobs.
const MAX_HEADER_SIZE: u32 = 1 << 20;
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub fn split_into_packs<T>(items: &[T], get_blob: impl Fn(&T) -> BlobRef) -> Vec<&[T]> {
    split_by_size(items, MAX_PACK_LENGTH, MAX_PACK_SIZE, |item| {
        get_blob(item).size
    })
}

/// Posts `message` to `origin`, and returns the response's body unread.
pub async fn request_body(
    client: &rpc::Client,
    origin: &Endpoint,
    route: Route,
    message: &(impl Serialize + ?Sized),
) -> Result<Body, rpc::Error> {
    exchange_bodies(client, origin, route, encode_message(message).into()).await
}

/// Like [`request_body`]. `body` may continue while the response is read.
pub async fn exchange_bodies(
    client: &rpc::Client,
    origin: &Endpoint,
    route: Route,
    body: Body,
) -> Result<Body, rpc::Error> {
    let request = http::Request::post(route.path)
        .body(body)
        .expect("path is a valid URI");
    Ok(client
        .send(origin, Role::Origin, request)
        .await?
        .into_body())
}

fn encode_message(message: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_vec(message).expect("messages have a postcard encoding")
}

/// Runs `transfer` on a new thread within the current runtime. It waits for the network, so on one of
/// tokio's limited blocking threads it would delay every disk access.
pub fn spawn_transfer<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    transfer: F,
) -> impl Future<Output = io::Result<T>> + use<T, F> {
    let ((sender, receiver), runtime) = (oneshot::channel(), tokio::runtime::Handle::current());
    // A thread's name decides whether its panic aborts the process.
    let name = std::thread::current().name().unwrap_or_default().to_owned();
    let thread = std::thread::Builder::new().name(name).spawn(move || {
        let _guard = runtime.enter();
        drop(sender.send(transfer()));
    });
    async {
        thread?;
        receiver.await.map_err(io::Error::other)
    }
}

/// Calls `read_body` through [`spawn_transfer`]. Dropping the future drops `body` at once, even while
/// `read_body` waits for the disk, so that its sender notices.
pub async fn receive_body<T: Send + 'static>(
    body: Body,
    read_body: impl FnOnce(Body) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = futures::channel::mpsc::channel(8);
    let forward_chunks = async {
        // It fails only once `read_body` has returned.
        let _ = body.into_data_stream().map(Ok).forward(sender).await;
        std::future::pending().await
    };
    tokio::select! {
        result = spawn_transfer(|| read_body(Body::from_stream(receiver))) => result?,
        never = forward_chunks => never,
    }
}

/// Returns a body with an empty header, and a writer of its content. The writer blocks.
pub fn create_body_writer() -> (Body, impl Write + Send + 'static) {
    let (sender, mut receiver) = mpsc::channel(8);
    let header = futures::stream::iter([Ok(Bytes::from_static(&[0; 4]))]);
    let chunks = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
    (Body::from_stream(header.chain(chunks)), BodyWriter(sender))
}

struct BodyWriter(mpsc::Sender<io::Result<Bytes>>);

impl Write for BodyWriter {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let data = &data[..data.len().min(CHUNK_SIZE)];
        let result = self.0.blocking_send(Ok(Bytes::copy_from_slice(data)));
        result
            .map(|()| data.len())
            .map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A body and the task that writes it.
pub type EncodedBody = (Body, JoinHandle<anyhow::Result<()>>);

/// Runs [`encode_body`], calling `write_content` with each index of `blobs`.
pub fn encode_pack(
    blobs: &[BlobRef],
    mut write_content: impl FnMut(usize, &mut dyn Write) -> anyhow::Result<()> + Send + 'static,
) -> EncodedBody {
    let mut indexes = 0..blobs.len();
    encode_body(blobs, move |output| {
        indexes.try_for_each(|index| write_content(index, output))
    })
}

/// Writes `header` and calls `write_content`, on a thread of its own. If that fails, the body ends
/// early and the task returns the error. Dropping the body ends the task without an error.
pub fn encode_body(
    header: &(impl Serialize + ?Sized),
    write_content: impl FnOnce(&mut dyn Write) -> anyhow::Result<()> + Send + 'static,
) -> EncodedBody {
    let (sender, mut receiver) = mpsc::channel(8);
    let header = encode_message(header);
    let transfer = spawn_transfer(move || {
        let mut output = BufWriter::with_capacity(CHUNK_SIZE, BodyWriter(sender.clone()));
        let write_body = || {
            output.write_all(&(header.len() as u32).to_le_bytes())?;
            output.write_all(&header)?;
            write_content(&mut output)?;
            Ok(output.flush()?)
        };
        write_body().or_else(|error| {
            if sender.is_closed() {
                Ok(())
            } else {
                Err(error)
            }
        })
    });
    let chunks = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
    (
        Body::from_stream(chunks),
        tokio::spawn(async { transfer.await? }),
    )
}

/// Calls `read_content` with each blob and its unverified content. Blocks; call it from
/// `spawn_blocking`.
pub fn decode_pack(
    body: Body,
    mut read_content: impl FnMut(BlobRef, &mut dyn BufRead) -> io::Result<()>,
) -> io::Result<()> {
    let (blobs, mut input) = decode_body::<Vec<BlobRef>>(body)?;
    blobs
        .into_iter()
        .try_for_each(|blob| read_content(blob, &mut input.by_ref().take(blob.size)))
}

/// Verifies and stores the blobs of a pack from [`decode_body`], also those before a failure. Blocks. It
/// holds the result of `reserve_space` while it writes a blob of that size.
pub fn store_pack<Reservation>(
    blobs: Vec<BlobRef>,
    mut input: impl BufRead,
    store: &BlobStore,
    reserve_space: impl Fn(u64) -> io::Result<Reservation>,
) -> io::Result<Vec<BlobRef>> {
    let mut batch = BatchWriter::create(store, &blobs)?;
    let result = blobs.iter().try_for_each(|&blob| {
        let _reservation = reserve_space(blob.size)?;
        batch.write_blob(blob, |output| {
            read_chunks(&mut input, blob.size, |chunk| output.write_all(chunk))
        })
    });
    batch.commit().and(result).map(|()| blobs)
}

/// Writes the verified content of `blob` to `output`, through `buffer`. Blocks.
pub fn write_stored_blob(
    store: &BlobStore,
    blob: BlobRef,
    buffer: &mut Vec<u8>,
    output: &mut dyn Write,
) -> Result<(), ReadError> {
    buffer.resize(CHUNK_SIZE, 0);
    for offset in (0..blob.size).step_by(CHUNK_SIZE) {
        let chunk = &mut buffer[..(blob.size - offset).min(CHUNK_SIZE as u64) as usize];
        store.read_verified(blob, offset, chunk)?;
        output.write_all(chunk)?;
    }
    Ok(())
}

/// Returns the header of `body` and a reader of the rest. Both block.
pub fn decode_body<Header: DeserializeOwned>(body: Body) -> io::Result<(Header, impl BufRead)> {
    let chunks = futures::stream::try_unfold(body.into_data_stream(), |mut chunks| async {
        let chunk = tokio::time::timeout(STALL_TIMEOUT, chunks.try_next()).await?;
        io::Result::Ok(
            chunk
                .map_err(io::Error::other)?
                .map(|chunk| (chunk, chunks)),
        )
    });
    let mut input = SyncIoBridge::new(StreamReader::new(Box::pin(chunks)));
    let (mut header_size, mut header) = ([0; 4], Vec::new());
    input.read_exact(&mut header_size)?;
    let header_size = u32::from_le_bytes(header_size);
    if header_size > MAX_HEADER_SIZE {
        let message = format!("a pack header of {header_size} bytes exceeds {MAX_HEADER_SIZE}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    input
        .by_ref()
        .take(header_size.into())
        .read_to_end(&mut header)?;
    let header = postcard::from_bytes_exact(&header)
        .map_err(|error| io::Error::other(format!("malformed pack header: {error}")))?;
    Ok((header, input))
}

/// Passes exactly `size` bytes of `input` to `consume`, without copying them.
pub fn read_chunks(
    input: &mut dyn BufRead,
    size: u64,
    mut consume: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut input = input.take(size);
    while input.limit() > 0 {
        let chunk = input.fill_buf()?;
        let length = chunk.len();
        if length == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        consume(chunk)?;
        input.consume(length);
    }
    Ok(())
}
