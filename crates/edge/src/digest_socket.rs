//! The output side of a digest-mode connection. A response is read and encrypted only as far as the
//! socket has room, so that a slow client holds neither ciphertext nor a chunk.

use std::{
    io::{self, IoSlice},
    net::Shutdown,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Instant,
};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{AsyncWrite, Interest},
    net::{TcpStream, tcp::OwnedWriteHalf},
};

use crate::relay::{ClientRate, poll_socket_capacity};

/// The most plaintext per socket write. Its records just fit into four offloaded TCP packets
/// (journal/edge-socket-writes.md).
pub const MAX_WRITE_LENGTH: usize = 259_000;

/// The TLS session writes to one clone, and the responses wait for room on the others.
#[derive(Clone)]
pub struct DigestSocket(Arc<SocketState>);

struct SocketState {
    writer: OwnedWriteHalf,
    budget: Mutex<WriteBudget>,
}

struct WriteBudget {
    rate: ClientRate,
    /// The plaintext that the socket was expected to take at the last poll.
    granted_length: usize,
    used_length: usize,
}

impl DigestSocket {
    /// `connection_count` includes this connection.
    pub fn new(writer: OwnedWriteHalf, connection_count: usize) -> io::Result<Self> {
        let mut rate = ClientRate::new(Instant::now());
        if let Some(limit) = rate.take_initial_limit(connection_count) {
            SockRef::from(writer.as_ref()).set_tcp_notsent_lowat(limit)?;
        }
        let budget = Mutex::new(WriteBudget {
            rate,
            granted_length: 0,
            used_length: 0,
        });
        Ok(Self(Arc::new(SocketState { writer, budget })))
    }

    fn get_stream(&self) -> &TcpStream {
        self.0.writer.as_ref()
    }

    /// Returns how much plaintext the socket is expected to take, once that is more than 0.
    pub async fn wait_for_capacity(&self) -> io::Result<usize> {
        let used_length = {
            let budget = self.0.budget.lock();
            if budget.used_length < budget.granted_length {
                return Ok(budget.granted_length - budget.used_length);
            }
            budget.used_length
        };
        // hyper writes what it has buffered only once the body is pending.
        tokio::task::yield_now().await;
        let stream = self.get_stream();
        let new_limit = (self.0.budget.lock().rate).record_write(used_length, Instant::now());
        if let Some(limit) = new_limit {
            SockRef::from(stream).set_tcp_notsent_lowat(limit)?;
        }
        let poll_capacity = || match poll_socket_capacity(stream)? {
            0 => Err(io::ErrorKind::WouldBlock.into()),
            capacity => Ok(capacity),
        };
        let capacity = stream.async_io(Interest::WRITABLE, poll_capacity).await?;
        let mut budget = self.0.budget.lock();
        let length = (capacity.min(budget.rate.get_write_length())).min(MAX_WRITE_LENGTH);
        (budget.granted_length, budget.used_length) = (length, 0);
        Ok(length)
    }

    /// Records that `length` bytes of plaintext are about to be written.
    pub fn charge_capacity(&self, length: usize) {
        self.0.budget.lock().used_length += length;
    }
}

impl AsyncWrite for DigestSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.get_stream().poll_write_ready(context))?;
            match self.get_stream().try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(self.get_stream()).shutdown(Shutdown::Write))
    }
}
