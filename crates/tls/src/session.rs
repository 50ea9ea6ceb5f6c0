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
use splitkey_crypto::MasterSecret;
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

/// The library's transport. Both buffers are unallocated between calls.
#[derive(Default)]
pub(super) struct Buffers {
    pub input: VecDeque<u8>,
    pub output: Vec<u8>,
    counter: RecordCounter,
}

/// Counts the records that the library has read since ChangeCipherSpec, because it does not expose
/// its sequence number and a client may fragment Finished.
#[derive(Default)]
struct RecordCounter {
    header: [u8; 5],
    header_length: usize,
    unread_fragment_length: usize,
    record_count: u64,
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
                self.record_count = match content_type {
                    CHANGE_CIPHER_SPEC => 0,
                    _ => self.record_count + 1,
                };
            }
        }
    }
}

impl Buffers {
    /// Returns the unread length of the current record's header or, after that, of its fragment.
    pub fn get_record_part_length(&self) -> usize {
        match self.counter.unread_fragment_length {
            0 => self.counter.header.len() - self.counter.header_length,
            length => length,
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
    pub master_secret: Zeroizing<[u8; 48]>,
    pub client_random: [u8; 32],
    pub server_random: [u8; 32],
}

impl SplitSecrets {
    /// The library does not read ahead, so the input in `buffers` resumes at a record boundary.
    fn into_established(self, buffers: Buffers) -> Established {
        let (tagger, key, opening_key) = derive_server_keys(
            MasterSecret::new(&self.master_secret),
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

    /// Consumes client bytes and returns the bytes to send, which end with an alert on failure.
    pub fn advance(self, ciphertext: &[u8]) -> (Vec<u8>, HandshakeProgress) {
        match self.0 {
            HandshakeState::New(certificates) => {
                if let Some(handshake) = certificates.start_rustls_handshake(ciphertext) {
                    return advance_rustls(Box::new(handshake), &[]);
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
        return Established::Ordinary(OrdinarySession(stream), mode);
    };
    let mut secrets = SplitSecrets {
        algorithm,
        master_secret: Zeroizing::new([0; 48]),
        client_random: [0; 32],
        server_random: [0; 32],
    };
    session.master_key(&mut *secrets.master_secret);
    ssl.client_random(&mut secrets.client_random);
    ssl.server_random(&mut secrets.server_random);
    secrets.into_established(mem::take(stream.get_mut()))
}

/// A session in which the library reads and writes all records. It never yields a key.
pub struct OrdinarySession(SslStream<Buffers>);

impl OrdinarySession {
    /// Like [`RecordReader::read`]. Alerts and key updates in reply are kept for `take_output`.
    pub fn read(&mut self, ciphertext: &[u8], plaintext: &mut Vec<u8>) -> Result<(), ReadError> {
        self.0.get_mut().input.extend(ciphertext);
        let mut buffer = [0; 1024];
        let error = loop {
            match self.0.ssl_read(&mut buffer) {
                Ok(length) => plaintext.extend_from_slice(&buffer[..length]),
                Err(error) => break error,
            }
        };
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

    /// Encrypts `plaintext` for `take_output`. A session that has failed writes nothing more, which
    /// the client sees as truncation.
    pub fn write(&mut self, plaintext: &[u8]) {
        let stream = &mut self.0;
        (stream.get_mut().output).reserve(plaintext.len() + plaintext.len() / 512 + 32);
        let _ = stream.write_all(plaintext);
    }

    pub fn write_close_notify(&mut self) {
        let _ = self.0.shutdown();
    }

    pub fn take_output(&mut self) -> Vec<u8> {
        mem::take(&mut self.0.get_mut().output)
    }
}
