//! A relay link, detached from tokio so that a worker's event loop can own it.

use std::{
    io::{self, BufRead, ErrorKind, Write},
    net::TcpStream,
    os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd},
    sync::Arc,
    time::Duration,
};

use bytes::BytesMut;
use socket2::{SockRef, TcpKeepalive};
use tokio::runtime::Handle;

use crate::{
    ClientStream, MessageCipher, ServerStream, Side,
    frame::{EdgeFrame, LINK_ID, LINK_OUTAGE_TIMEOUT, RELEASE_PING_FLAGS},
    outgoing::TrustSignal,
    retransmission::BackoffLimiter,
    sealed_records::{MARKER, MarkerSearch, RecordReader, seal_records},
};

/// The value of the `Ping` that asks for [sealed records](crate::sealed_records).
const SEALING_PING: u64 = RELEASE_PING_FLAGS | 1 << 57;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-splitkey-relay";
/// An empty send buffer keeps at most this capacity.
const MAX_IDLE_CAPACITY: usize = 4096;
/// An edge may not ping a spare link for minutes. These probes find an origin that has rebooted without
/// closing it, and wake none of that origin's threads.
const EDGE_TCP_KEEP_ALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(20));

/// A non-blocking socket and its established TLS session. Any error ends the link.
pub struct RelayStream {
    /// `backoff_limiter` has a weak reference.
    socket: Arc<TcpStream>,
    backoff_limiter: Option<Arc<BackoffLimiter>>,
    session: rustls::Connection,
    /// The plaintext that the session has received and sent. Each direction's later key depends on it,
    /// so that TLS records before the marker cannot be dropped unnoticed.
    tls_input_length: u64,
    tls_output_length: u64,
    marker_search: MarkerSearch,
    /// Present once the input, or the output, has left the session.
    reader: Option<RecordReader>,
    output_cipher: Option<MessageCipher>,
    /// Encrypted, and sent up to `sent_length`.
    output: Vec<u8>,
    sent_length: usize,
    /// Present on the side that connected.
    trust_signal: Option<TrustSignal>,
}

impl RelayStream {
    pub fn from_client(stream: ClientStream) -> io::Result<Self> {
        let (socket, session) = stream.into_inner();
        SockRef::from(&socket.socket).set_tcp_keepalive(&EDGE_TCP_KEEP_ALIVE)?;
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
            socket: Arc::new(socket),
            backoff_limiter: None,
            session,
            tls_input_length: 0,
            tls_output_length: 0,
            marker_search: MarkerSearch::default(),
            reader: None,
            output_cipher: None,
            output: Vec::new(),
            sent_length: 0,
            trust_signal: None,
        })
    }

    fn check_trust(&mut self) -> io::Result<()> {
        (self.trust_signal.as_mut()).map_or(Ok(()), TrustSignal::check_trust)
    }

    /// Returns the cipher of messages that bypass the session from now on. Call it once for a `label`.
    pub fn export_cipher(&self, label: &[u8]) -> io::Result<MessageCipher> {
        self.derive_cipher(label, 0)
    }

    fn derive_cipher(&self, label: &[u8], context: u64) -> io::Result<MessageCipher> {
        let context = Some(&context.to_be_bytes()[..]);
        let key = (self.session).export_keying_material(Default::default(), label, context);
        let side = match self.session {
            rustls::Connection::Client(_) => Side::Client,
            rustls::Connection::Server(_) => Side::Server,
        };
        Ok(MessageCipher::new(key.map_err(io::Error::other)?, side))
    }

    /// Makes the link resume within seconds of an outage's end, if its peer does the same.
    pub fn limit_backoff(&mut self, runtime: &Handle) {
        self.backoff_limiter = Some(BackoffLimiter::new(Arc::downgrade(&self.socket), runtime));
    }

    /// Returns the socket for the messages of [`Self::export_cipher`], while the peer is trusted.
    pub fn get_socket(&mut self) -> io::Result<&TcpStream> {
        self.check_trust().map(|()| &*self.socket)
    }

    /// Asks the origin for sealed records, before any other frame.
    pub fn request_sealed_records(&mut self) -> io::Result<()> {
        let mut frame = Vec::new();
        EdgeFrame::Ping(SEALING_PING).encode(LINK_ID, &mut frame);
        self.enqueue(&frame).map(drop)
    }

    /// Seals all later output, unless it is sealed already. The peer then does the same.
    fn start_sealing(&mut self) -> io::Result<()> {
        if self.output_cipher.is_none() {
            self.take_tls_output()?;
            self.output.extend_from_slice(MARKER);
            self.output_cipher = Some(self.derive_cipher(EXPORTER_LABEL, self.tls_output_length)?);
        }
        Ok(())
    }

    fn take_tls_output(&mut self) -> io::Result<()> {
        while self.output_cipher.is_none() && self.session.wants_write() {
            self.session.write_tls(&mut self.output)?;
        }
        Ok(())
    }

    /// Reads the socket once into `scratch` and appends the plaintext to `input`. Returns whether
    /// `scratch` was filled, in which case the socket may hold more. Call it once at the start too:
    /// the handshake may have left plaintext in the session.
    pub fn receive(&mut self, scratch: &mut [u8], input: &mut BytesMut) -> io::Result<bool> {
        self.check_trust()?;
        let length = match io::Read::read(&mut &*self.socket, scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        let has_more = length == scratch.len();
        let mut ciphertext = &mut scratch[..length];
        if self.reader.is_none() {
            let Some(end) = self.marker_search.find_end(ciphertext) else {
                return self.open_tls_records(ciphertext, input).map(|()| has_more);
            };
            self.open_tls_records(&ciphertext[..end], input)?;
            ciphertext = &mut ciphertext[end..];
            let cipher = self.derive_cipher(EXPORTER_LABEL, self.tls_input_length)?;
            self.reader = Some(RecordReader::new(cipher));
            self.start_sealing()?;
        }
        let reader = self.reader.as_mut().expect("the marker was found");
        reader.open_records(ciphertext, input).map(|()| has_more)
    }

    fn open_tls_records(&mut self, mut ciphertext: &[u8], input: &mut BytesMut) -> io::Result<()> {
        loop {
            let mut reader = self.session.reader();
            let mut is_sealing_requested = false;
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                is_sealing_requested |= self.tls_input_length == 0 && is_sealing_request(plaintext);
                input.extend_from_slice(plaintext);
                let consumed = plaintext.len();
                self.tls_input_length += consumed as u64;
                reader.consume(consumed);
            }
            if is_sealing_requested {
                self.start_sealing()?;
            }
            if ciphertext.is_empty() {
                return Ok(());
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
        let start = self.output.len();
        if let Some(cipher) = &mut self.output_cipher {
            seal_records(cipher, frames, &mut self.output);
        } else {
            self.session.writer().write_all(frames)?;
            self.tls_output_length += frames.len() as u64;
            self.take_tls_output()?;
        }
        Ok(self.output.len() - start)
    }

    /// Writes the send buffer. Returns false if the socket filled up first.
    pub fn flush(&mut self) -> io::Result<bool> {
        self.take_tls_output()?;
        while self.unsent_length() > 0 {
            match (&*self.socket).write(&self.output[self.sent_length..]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    if self.sent_length >= self.unsent_length() {
                        self.output.drain(..std::mem::take(&mut self.sent_length));
                    }
                    return Ok(false);
                }
                result => self.sent_length += result?,
            }
            if let Some(limiter) = &self.backoff_limiter {
                limiter.schedule_check();
            }
        }
        if self.output.capacity() > MAX_IDLE_CAPACITY {
            self.output = Vec::new();
        }
        self.output.clear();
        self.sent_length = 0;
        Ok(true)
    }

    pub fn unsent_length(&self) -> usize {
        self.output.len() - self.sent_length
    }
}

/// `plaintext` is the first TLS record of a stream.
fn is_sealing_request(mut plaintext: &[u8]) -> bool {
    let frame = EdgeFrame::decode(&mut plaintext);
    matches!(frame, Ok(Some((LINK_ID, EdgeFrame::Ping(SEALING_PING)))))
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
