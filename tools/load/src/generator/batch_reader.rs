//! Decrypts and authenticates split-mode records 16 at a time, which is cheaper than OpenSSL.
//!
//! It shares its HMAC with the origin and is not constant-time, so it is only a source of load.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::cipher::{AES_128, DecryptingKey, DecryptionContext, UnboundCipherKey};
use openssl::ssl::{SslRef, SslVersion};
use splitkey_crypto::{AES_BLOCK_LENGTH, MasterSecret};
use splitkey_record::{
    CHUNK_RECORD_COUNT, ContentType, EncryptionKey, MAX_PLAINTEXT_LENGTH, MacAlgorithm,
    RecordTagger, TagBatch, derive_server_keys, get_wire_length,
};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::connection::RECORD_HEADER_SIZE;

pub struct BatchReader {
    tagger: RecordTagger,
    key: DecryptingKey,
    buffer: Box<[u8]>,
    /// The part of `buffer` that is not yet decrypted.
    ciphertext: Range<usize>,
    /// Authenticated plaintext in `buffer`.
    records: VecDeque<(ContentType, Range<usize>)>,
}

impl BatchReader {
    /// Returns `None` unless `ssl` has negotiated split mode.
    pub fn from_session(ssl: &SslRef) -> Option<Self> {
        let algorithm = match ssl.current_cipher()?.name() {
            _ if ssl.version2()? != SslVersion::TLS1_2 => return None,
            name if name.ends_with("SHA256") => MacAlgorithm::Sha256,
            _ => MacAlgorithm::Sha1,
        };
        let (mut secret, mut client_random, mut server_random) = ([0; 48], [0; 32], [0; 32]);
        ssl.session()?.master_key(&mut secret);
        ssl.client_random(&mut client_random);
        ssl.server_random(&mut server_random);
        let secret = MasterSecret::new(&secret);
        let (tagger, key, _) =
            derive_server_keys(secret, &client_random, &server_random, algorithm);
        Some(Self::new(tagger, key))
    }

    fn new(tagger: RecordTagger, key: EncryptionKey) -> Self {
        let wire_length = get_wire_length(MAX_PLAINTEXT_LENGTH, tagger.algorithm().tag_length());
        Self {
            tagger,
            key: UnboundCipherKey::new(&AES_128, &*key.into_bytes())
                .and_then(DecryptingKey::cbc)
                .expect("AES-128-CBC accepts every 16-byte key"),
            buffer: vec![0; CHUNK_RECORD_COUNT * wire_length].into(),
            ciphertext: 0..0,
            records: VecDeque::new(),
        }
    }

    /// Returns the plaintext of the next record.
    pub async fn read_record(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<&mut [u8]> {
        while self.records.is_empty() {
            let kept_length = self.ciphertext.len();
            self.buffer.copy_within(self.ciphertext.clone(), 0);
            self.ciphertext = 0..kept_length;
            match socket.read(&mut self.buffer[kept_length..]).await? {
                0 => break,
                length => self.ciphertext.end += length,
            }
            self.decrypt_records().map_err(io::Error::other)?;
        }
        match self.records.pop_front() {
            Some((ContentType::ApplicationData, range)) => Ok(&mut self.buffer[range]),
            _ => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }

    fn decrypt_records(&mut self) -> Result<()> {
        let tag_length = self.tagger.algorithm().tag_length();
        let mut input = &mut self.buffer[self.ciphertext.clone()];
        let mut records = Vec::new();
        while let [content_type, major, minor, high, low, ..] = *input
            && let wire_length = RECORD_HEADER_SIZE + usize::from(u16::from_be_bytes([high, low]))
            && let Some(record) = input.split_off_mut(..wire_length)
        {
            let content_type = ContentType::from_byte(content_type)
                .filter(|_| [major, minor] == [3, 3])
                .context("invalid record header")?;
            let (iv, body) = record[RECORD_HEADER_SIZE..]
                .split_first_chunk_mut::<AES_BLOCK_LENGTH>()
                .context("the record has no IV")?;
            let body = &*self
                .key
                .decrypt(body, DecryptionContext::Iv128((*iv).into()))?;
            let padding_byte = *body.last().context("the record has no padding")?;
            let length = body
                .len()
                .checked_sub(tag_length + usize::from(padding_byte) + 1)
                .filter(|length| {
                    body[length + tag_length..]
                        .iter()
                        .all(|byte| *byte == padding_byte)
                })
                .context("invalid record padding")?;
            let start = self.ciphertext.start + RECORD_HEADER_SIZE + AES_BLOCK_LENGTH;
            records.push((content_type, start..start + length, body));
            self.ciphertext.start += wire_length;
        }
        let mut reservation = self.tagger.reserve(records.len() as u64);
        let mut batch = TagBatch::with_capacity(records.len());
        for ((content_type, range, body), slot) in records.iter().zip(reservation.take_slots()) {
            batch.push(slot, *content_type, &body[..range.len()]);
        }
        for ((content_type, range, body), tag) in records.into_iter().zip(batch.sign()) {
            ensure!(body[range.len()..].starts_with(tag), "bad record MAC");
            self.records.push_back((content_type, range));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use splitkey_record::{PlainRecord, RecordEncryptor, encrypt_records};

    use super::*;

    const PLAINTEXT: &[u8] = b"the plaintext of one record";

    fn derive_keys() -> (RecordTagger, EncryptionKey) {
        let (tagger, key, _) = derive_server_keys(
            MasterSecret::new(&[1; 48]),
            &[2; 32],
            &[3; 32],
            MacAlgorithm::Sha1,
        );
        (tagger, key)
    }

    async fn read_until_error(mut socket: impl AsyncRead + Unpin) -> Vec<u8> {
        let (tagger, key) = derive_keys();
        let (mut reader, mut plaintext) = (BatchReader::new(tagger, key), Vec::new());
        while let Ok(record) = reader.read_record(&mut socket).await {
            plaintext.extend_from_slice(record);
        }
        plaintext
    }

    #[tokio::test]
    async fn a_replayed_record_and_every_flipped_bit_are_rejected() {
        let (mut tagger, key) = derive_keys();
        let mut reservation = tagger.reserve(1);
        let (mut batch, content_type) = (TagBatch::default(), ContentType::ApplicationData);
        batch.push(
            reservation.take_slots().next().unwrap(),
            content_type,
            PLAINTEXT,
        );
        let record = PlainRecord {
            encryptor: &RecordEncryptor::new(key),
            content_type,
            plaintext: PLAINTEXT,
            tag: batch.sign().next().unwrap(),
        };
        let mut wire = vec![0; get_wire_length(PLAINTEXT.len(), record.tag.len())];
        encrypt_records([record], &mut wire);
        let replay = wire[..30].chain(&wire[30..]).chain(&wire[..]);
        assert_eq!(read_until_error(replay).await, PLAINTEXT);
        for bit_index in 0..8 * wire.len() {
            let mut altered = wire.clone();
            altered[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(
                read_until_error(&altered[..]).await.is_empty(),
                "{bit_index}"
            );
        }
    }
}
