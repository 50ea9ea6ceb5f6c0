//! One client's TLS session, as a sequence of types.
//!
//! A [`Handshake`] yields keys only by being consumed, after the library has verified the client's
//! Finished message. In `split` mode that frees the library's session, so the `RecordTagger` is the
//! only source of server-direction records.

use std::{
    collections::VecDeque,
    io::{self, Read, Write},
    mem,
};

use openssl::ssl::{ErrorCode, SslStream};
use splitkey_crypto::{EphemeralKey, MasterSecret};
use splitkey_link::digest::MANIFEST_ALPN;
use splitkey_record::{EncryptionKey, MacAlgorithm, RecordTagger, derive_server_keys};
use zeroize::Zeroizing;

use super::{
    Mode, ReadError, RecordReader, SiteCertificates, client_hello::get_mac_algorithm, ffi,
    rustls_handshake::RustlsHandshake,
};

/// The library's reason code for a received `bad_record_mac` alert.
const RECEIVED_BAD_RECORD_MAC: i32 = 1020;
/// The library's reason code for a record that failed verification.
const DECRYPTION_FAILED_OR_BAD_RECORD_MAC: i32 = 281;
const CHANGE_CIPHER_SPEC: u8 = 20;
const HANDSHAKE: u8 = 22;

/// The library answers a KeyUpdate outside every window. A session may cause this many bytes of such
/// replies, and one more for each `PLAINTEXT_PER_REPLY_BYTE` bytes of its responses.
const INITIAL_REPLY_ALLOWANCE: usize = 4096;
const PLAINTEXT_PER_REPLY_BYTE: usize = 8;
const MAX_REPLY_ALLOWANCE: usize = 64 << 10;

/// The buffers that OpenSSL holds during a handshake or a KeyUpdate, and for an incomplete record.
const OPENSSL_HANDSHAKE_MEMORY: usize = 32 << 10;
const OPENSSL_RECORD_MEMORY: usize = 17 << 10;

/// The library's transport. Both buffers are unallocated between calls.
#[derive(Default)]
pub(super) struct Buffers {
    pub input: VecDeque<u8>,
    pub output: Vec<u8>,
    counter: RecordCounter,
    is_established: bool,
}

/// Counts the records that the library has read since ChangeCipherSpec, because it does not expose
/// its sequence number and a client may fragment Finished.
#[derive(Default)]
struct RecordCounter {
    header: [u8; 5],
    header_length: usize,
    unread_fragment_length: usize,
    record_count: u64,
    has_handshake_record: bool,
}

impl RecordCounter {
    fn count_records(&mut self, mut input: &[u8]) {
        loop {
            let skipped_length = self.unread_fragment_length.min(input.len());
            self.unread_fragment_length -= skipped_length;
            let [byte, rest @ ..] = &input[skipped_length..] else {
                return;
            };
            (self.header[self.header_length], input) = (*byte, rest);
            self.header_length = (self.header_length + 1) % self.header.len();
            if let (0, [content_type, _, _, high, low]) = (self.header_length, self.header) {
                self.unread_fragment_length = u16::from_be_bytes([high, low]).into();
                self.has_handshake_record |= content_type == HANDSHAKE;
                self.record_count = match content_type {
                    CHANGE_CIPHER_SPEC => 0,
                    _ => self.record_count + 1,
                };
            }
        }
    }
}

impl Buffers {
    pub fn is_between_records(&self) -> bool {
        self.counter.header_length + self.counter.unread_fragment_length == 0
    }

    /// Returns the unread length of the current record or, if that is unknown, of its header.
    pub fn get_record_remainder(&self) -> usize {
        let RecordCounter {
            header,
            header_length,
            unread_fragment_length,
            ..
        } = self.counter;
        match (
            header_length,
            unread_fragment_length,
            self.input.as_slices().0,
        ) {
            (0, 0, &[_, _, _, high, low, ..]) => {
                header.len() + usize::from(u16::from_be_bytes([high, low]))
            }
            (_, 0, _) => header.len() - header_length,
            (_, length, _) => length,
        }
    }
}

impl Read for Buffers {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.input.is_empty() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let length = self.input.read(buffer)?;
        self.counter.count_records(&buffer[..length]);
        // The library would buffer a whole ClientHello, answer it with a warning and continue.
        if self.is_established && self.counter.has_handshake_record {
            return Err(io::Error::other("renegotiation is not supported"));
        }
        if self.input.is_empty() {
            self.input = VecDeque::new();
        }
        Ok(length)
    }
}

impl Write for Buffers {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.output.write(data)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Handshake(HandshakeState);

enum HandshakeState {
    New(SiteCertificates),
    OpenSsl(SslStream<Buffers>),
    Rustls(Box<RustlsHandshake>),
}

/// What a library has negotiated for `split` mode, after it has verified the client's Finished.
pub(super) struct SplitSecrets {
    pub algorithm: MacAlgorithm,
    pub master_secret: MasterSecret,
    pub client_random: [u8; 32],
    pub server_random: [u8; 32],
}

impl SplitSecrets {
    /// The library does not read ahead, so the input in `buffers` resumes at a record boundary.
    fn into_established(self, buffers: Buffers) -> Established {
        let (tagger, key, opening_key) = derive_server_keys(
            self.master_secret,
            &self.client_random,
            &self.server_random,
            self.algorithm,
        );
        let Buffers { input, counter, .. } = buffers;
        let reader = RecordReader::new(opening_key, counter.record_count, input.into());
        Established::Split(reader, tagger, key)
    }
}

pub enum HandshakeProgress {
    Incomplete(Handshake),
    Complete(Established),
    Failed(String),
}

pub enum Established {
    Split(RecordReader, RecordTagger, EncryptionKey),
    Ordinary(OrdinarySession, Mode),
}

impl Handshake {
    pub fn new(certificates: &SiteCertificates) -> Self {
        Self(HandshakeState::New(certificates.clone()))
    }

    /// Returns what an incomplete handshake holds beyond an idle session, after `input_length` bytes.
    pub fn estimate_memory(&self, input_length: usize) -> usize {
        // The libraries keep a message, its parsed fields and the transcript.
        3 * input_length
            + match self.0 {
                HandshakeState::OpenSsl(_) => OPENSSL_HANDSHAKE_MEMORY,
                HandshakeState::New(_) | HandshakeState::Rustls(_) => 0,
            }
    }

    /// Computes the key agreements of several handshakes together, which is faster than one by one.
    /// Each comes with the input of its next [`Self::advance`], whose result this does not change.
    pub fn prepare_batch<'a>(batch: impl Iterator<Item = (&'a mut Self, &'a [u8])>) {
        let agreements = batch.filter_map(|(handshake, input)| {
            let HandshakeState::Rustls(handshake) = &mut handshake.0 else {
                return None;
            };
            let (key, peer_key) = handshake.take_agreement(input)?;
            Some(((handshake, peer_key), (key, peer_key)))
        });
        let (handshakes, pairs): (Vec<_>, _) = agreements.unzip();
        for ((handshake, peer_key), secret) in handshakes
            .into_iter()
            .zip(EphemeralKey::agree_in_batch(pairs))
        {
            handshake.set_shared_secret(peer_key, secret);
        }
    }

    /// Consumes client bytes and returns the bytes to send, which end with an alert on failure.
    pub fn advance(self, ciphertext: &[u8]) -> (Vec<u8>, HandshakeProgress) {
        match self.0 {
            HandshakeState::New(certificates) => {
                if let Some(handshake) = certificates.start_rustls_handshake(ciphertext) {
                    return advance_rustls(handshake, &[]);
                }
                let stream = (certificates.create_ssl())
                    .and_then(|ssl| SslStream::new(ssl, Buffers::default()))
                    .expect("creating a TLS session fails only when memory is exhausted");
                advance_openssl(stream, ciphertext)
            }
            HandshakeState::OpenSsl(stream) => advance_openssl(stream, ciphertext),
            HandshakeState::Rustls(handshake) => advance_rustls(handshake, ciphertext),
        }
    }
}

fn advance_rustls(
    mut handshake: Box<RustlsHandshake>,
    ciphertext: &[u8],
) -> (Vec<u8>, HandshakeProgress) {
    handshake.buffers.input.extend(ciphertext);
    let result = handshake.read_records();
    let output = mem::take(&mut handshake.buffers.output);
    let progress = match result {
        Ok(Some(secrets)) => {
            HandshakeProgress::Complete(secrets.into_established(handshake.buffers))
        }
        Ok(None) => HandshakeProgress::Incomplete(Handshake(HandshakeState::Rustls(handshake))),
        Err(error) => HandshakeProgress::Failed(error),
    };
    (output, progress)
}

fn advance_openssl(
    mut stream: SslStream<Buffers>,
    ciphertext: &[u8],
) -> (Vec<u8>, HandshakeProgress) {
    stream.get_mut().input.extend(ciphertext);
    let result = stream.accept();
    let output = mem::take(&mut stream.get_mut().output);
    let progress = match result {
        Ok(()) => HandshakeProgress::Complete(finish_openssl_handshake(stream)),
        Err(error) if error.code() == ErrorCode::WANT_READ => {
            HandshakeProgress::Incomplete(Handshake(HandshakeState::OpenSsl(stream)))
        }
        Err(error) => HandshakeProgress::Failed(error.to_string()),
    };
    (output, progress)
}

fn finish_openssl_handshake(mut stream: SslStream<Buffers>) -> Established {
    let ssl = stream.ssl();
    let cipher = ssl.current_cipher().expect("the handshake is complete");
    let session = ssl.session().expect("the handshake is complete");
    // What was negotiated decides whether a key is granted. Split records are always 16 KiB.
    let algorithm = get_mac_algorithm(cipher.protocol_id());
    let Some(algorithm) = algorithm.filter(|_| !ffi::has_max_fragment_length(session)) else {
        let mode = match ssl.selected_alpn_protocol() {
            Some(name) if name == MANIFEST_ALPN.as_bytes() => Mode::Digest,
            _ => Mode::Passthrough,
        };
        return Established::Ordinary(OrdinarySession::new(stream), mode);
    };
    let mut master_secret = Zeroizing::new([0; 48]);
    session.master_key(&mut *master_secret);
    let mut secrets = SplitSecrets {
        algorithm,
        master_secret: MasterSecret::new(&master_secret),
        client_random: [0; 32],
        server_random: [0; 32],
    };
    ssl.client_random(&mut secrets.client_random);
    ssl.server_random(&mut secrets.server_random);
    secrets.into_established(mem::take(stream.get_mut()))
}

/// A session in which the library reads and writes all records. It never yields a key.
pub struct OrdinarySession {
    stream: SslStream<Buffers>,
    reply_allowance: usize,
    has_failed: bool,
}

impl OrdinarySession {
    fn new(mut stream: SslStream<Buffers>) -> Self {
        let buffers = stream.get_mut();
        (buffers.is_established, buffers.counter.has_handshake_record) = (true, false);
        Self {
            stream,
            reply_allowance: INITIAL_REPLY_ALLOWANCE,
            has_failed: false,
        }
    }

    /// Returns what the library holds for an incomplete record or KeyUpdate.
    pub fn estimate_memory(&self) -> usize {
        usize::from(!self.stream.get_ref().is_between_records()) * OPENSSL_RECORD_MEMORY
            + usize::from(!self.stream.ssl().is_init_finished()) * OPENSSL_HANDSHAKE_MEMORY
    }

    /// Like [`RecordReader::read`]. Alerts and key updates in reply are kept for `take_output`.
    pub fn read(&mut self, ciphertext: &[u8], plaintext: &mut Vec<u8>) -> Result<(), ReadError> {
        self.stream.get_mut().input.extend(ciphertext);
        let earlier_length = self.stream.get_ref().output.len();
        let mut buffer = [0; 1024];
        let error = loop {
            match self.stream.ssl_read(&mut buffer) {
                Ok(length) => plaintext.extend_from_slice(&buffer[..length]),
                Err(error) => break error,
            }
        };
        let reply_length = self.stream.get_ref().output.len() - earlier_length;
        self.has_failed |= reply_length > self.reply_allowance;
        self.reply_allowance = self.reply_allowance.saturating_sub(reply_length);
        let causes = error.ssl_error().map_or(&[][..], |stack| stack.errors());
        let has_reason = |code| causes.iter().any(|cause| cause.reason_code() == code);
        match error.code() {
            ErrorCode::WANT_READ => Ok(()),
            ErrorCode::ZERO_RETURN => Err(ReadError::CloseNotify),
            _ if has_reason(RECEIVED_BAD_RECORD_MAC) => Err(ReadError::ReportedMacFailure),
            _ if has_reason(DECRYPTION_FAILED_OR_BAD_RECORD_MAC) => Err(ReadError::BadRecordMac),
            _ => Err(ReadError::UnexpectedMessage),
        }
    }

    /// Whether the connection must be aborted. The session then writes nothing more, which the client
    /// sees as truncation.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Encrypts `plaintext` for `take_output`. Every error is final, although the library would accept
    /// later writes after one that met a partly received KeyUpdate.
    pub fn write(&mut self, plaintext: &[u8]) {
        let stream = &mut self.stream;
        (stream.get_mut().output).reserve(plaintext.len() + plaintext.len() / 512 + 32);
        self.has_failed = self.has_failed || stream.write_all(plaintext).is_err();
        self.reply_allowance = MAX_REPLY_ALLOWANCE
            .min(self.reply_allowance + plaintext.len() / PLAINTEXT_PER_REPLY_BYTE);
    }

    pub fn write_close_notify(&mut self) {
        self.has_failed = self.has_failed || self.stream.shutdown().is_err();
    }

    pub fn take_output(&mut self) -> Vec<u8> {
        mem::take(&mut self.stream.get_mut().output)
    }
}
