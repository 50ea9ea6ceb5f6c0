//! A relay link, detached from tokio so that a worker's event loop can own it.

use std::{
    io::{self, BufRead, ErrorKind, Write},
    net::TcpStream,
    os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd},
};

use bytes::BytesMut;
use socket2::SockRef;

use crate::{ClientStream, ServerStream, frame::LINK_OUTAGE_TIMEOUT, outgoing::TrustSignal};

/// A non-blocking socket and its established TLS session. Any error ends the link.
pub struct RelayStream {
    socket: TcpStream,
    session: rustls::Connection,
    unsent_length: usize,
    /// Present on the side that connected.
    trust_signal: Option<TrustSignal>,
}

impl RelayStream {
    pub fn from_client(stream: ClientStream) -> io::Result<Self> {
        let (socket, session) = stream.into_inner();
        Ok(Self {
            trust_signal: Some(socket.trust_signal),
            ..Self::new(socket.socket.into_std()?, session.into())?
        })
    }

    pub fn from_server(stream: ServerStream) -> io::Result<Self> {
        let (socket, session) = stream.into_inner();
        Self::new(socket.into_std()?, session.into())
    }

    fn new(socket: TcpStream, mut session: rustls::Connection) -> io::Result<Self> {
        // Unanswered keepalive probes would otherwise end the link before its owner does.
        SockRef::from(&socket).set_tcp_user_timeout(Some(3 * LINK_OUTAGE_TIMEOUT))?;
        session.set_buffer_limit(None);
        Ok(Self {
            socket,
            session,
            unsent_length: 0,
            trust_signal: None,
        })
    }

    fn check_trust(&mut self) -> io::Result<()> {
        (self.trust_signal.as_mut()).map_or(Ok(()), TrustSignal::check_trust)
    }

    /// Reads the socket once into `scratch` and appends the plaintext to `input`. Returns whether
    /// `scratch` was filled, in which case the socket may hold more. Call it once at the start too:
    /// the handshake may have left plaintext in the session.
    pub fn receive(&mut self, scratch: &mut [u8], input: &mut BytesMut) -> io::Result<bool> {
        self.check_trust()?;
        let length = match io::Read::read(&mut self.socket, scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        let mut ciphertext = &scratch[..length];
        loop {
            let mut reader = self.session.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                input.extend_from_slice(plaintext);
                let consumed = plaintext.len();
                reader.consume(consumed);
            }
            if ciphertext.is_empty() {
                return Ok(length == scratch.len());
            }
            if self.session.read_tls(&mut ciphertext)? == 0 {
                return Err(io::Error::new(
                    ErrorKind::InvalidData,
                    "data after close_notify",
                ));
            }
            self.session
                .process_new_packets()
                .map_err(io::Error::other)?;
        }
    }

    /// Encrypts `frames` into the send buffer, which the caller bounds with [`Self::unsent_length`].
    /// Returns their length on the wire.
    pub fn enqueue(&mut self, frames: &[u8]) -> io::Result<usize> {
        self.check_trust()?;
        self.session.writer().write_all(frames)?;
        // Each TLS 1.3 record adds a 5-byte header, the content type and a 16-byte tag.
        let wire_length = frames.len() + frames.len().div_ceil(1 << 14) * 22;
        self.unsent_length += wire_length;
        Ok(wire_length)
    }

    /// Writes the send buffer. Returns false if the socket filled up first.
    pub fn flush(&mut self) -> io::Result<bool> {
        while self.session.wants_write() {
            match self.session.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => self.unsent_length = self.unsent_length.saturating_sub(result?),
            }
        }
        self.unsent_length = 0;
        Ok(true)
    }

    pub fn unsent_length(&self) -> usize {
        self.unsent_length
    }
}

impl AsFd for RelayStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsRawFd for RelayStream {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}
