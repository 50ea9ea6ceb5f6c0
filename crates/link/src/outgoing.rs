//! The socket of an outgoing connection, which fails once this node stops trusting the peer.

use std::{
    convert::Infallible,
    io::{self, IoSlice},
    os::fd::{AsFd, BorrowedFd},
    pin::Pin,
    task::{Context, Poll},
};

use futures::{FutureExt, channel::oneshot};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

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
            },
            sender,
        )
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
        Pin::new(&mut self.socket).poll_read(context, buffer)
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
