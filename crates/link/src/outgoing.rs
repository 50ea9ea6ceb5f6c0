//! The socket of an outgoing connection, which fails once this node stops trusting the peer.

use std::{
    convert::Infallible,
    io::{self, IoSlice},
    os::fd::{AsFd, BorrowedFd},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use futures::{FutureExt, channel::oneshot};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

const READ_BUFFER_SIZE: usize = 64 << 10;

/// The peer is trusted for as long as the channel's sender exists.
pub(crate) struct TrustSignal(oneshot::Receiver<Infallible>);

impl TrustSignal {
    pub fn check_trust(&mut self) -> io::Result<()> {
        self.0.try_recv().map(drop).map_err(|oneshot::Canceled| {
            io::Error::new(
                io::ErrorKind::PermissionDenied,
                "the peer is revoked, or its CA is no longer trusted",
            )
        })
    }
}

pub struct OutgoingSocket {
    pub(crate) socket: TcpStream,
    pub(crate) trust_signal: TrustSignal,
    /// Holds no memory while the socket is idle.
    read_buffer: Option<BytesMut>,
}

impl OutgoingSocket {
    /// Reads and writes fail once the returned sender is dropped.
    pub(crate) fn new(socket: TcpStream) -> (Self, oneshot::Sender<Infallible>) {
        let (sender, receiver) = oneshot::channel();
        let trust_signal = TrustSignal(receiver);
        (
            Self {
                socket,
                trust_signal,
                read_buffer: None,
            },
            sender,
        )
    }

    /// rustls reads only 4 to 18 KiB at a time. The plain socket must not be used afterwards.
    pub(crate) fn enable_read_buffer(&mut self) {
        self.read_buffer = Some(BytesMut::new());
    }

    /// Returns the plain socket, which stays open whatever happens to the peer's credential.
    pub fn into_std(self) -> io::Result<std::net::TcpStream> {
        self.socket.into_std()
    }
}

impl AsFd for OutgoingSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsyncRead for OutgoingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.trust_signal.0.poll_unpin(context).is_ready() {
            self.trust_signal.check_trust()?;
        }
        let Self {
            socket,
            read_buffer,
            ..
        } = &mut *self;
        let Some(read_buffer) = read_buffer else {
            return Pin::new(socket).poll_read(context, buffer);
        };
        if read_buffer.is_empty() {
            *read_buffer = BytesMut::new();
            ready!(socket.poll_read_ready(context))?;
            let mut received = BytesMut::with_capacity(READ_BUFFER_SIZE);
            ready!(tokio_util::io::poll_read_buf(
                Pin::new(socket),
                context,
                &mut received
            ))?;
            *read_buffer = received;
        }
        let length = read_buffer.len().min(buffer.remaining());
        buffer.put_slice(&read_buffer[..length]);
        read_buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for OutgoingSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.trust_signal.check_trust()?;
        Pin::new(&mut self.socket).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
