//! Encryption of tagged plaintext into wire records.

use rand::Rng;
use splitkey_crypto::{AES_BLOCK_LENGTH, CbcJob, CbcKey, MAX_TAIL_LENGTH, encrypt_batch};

use crate::{ContentType, EncryptionKey, get_wire_length, layout::WIRE_HEADER_LENGTH};

/// A connection's expanded encryption key. Records carry their own IVs, so it has no other state: a
/// record that the socket did not take can be discarded and encrypted again later.
pub struct RecordEncryptor(CbcKey);

impl RecordEncryptor {
    pub fn new(key: EncryptionKey) -> Self {
        Self(CbcKey::new(&key.into_bytes()))
    }
}

/// A record's plaintext (at most 16,384 bytes) with the origin's tag (20 or 32 bytes).
#[derive(Clone, Copy)]
pub struct PlainRecord<'a> {
    pub encryptor: &'a RecordEncryptor,
    pub content_type: ContentType,
    pub plaintext: &'a [u8],
    pub tag: &'a [u8],
}

/// Writes the wire form of `records` consecutively to `output` and returns its total length.
///
/// The records may belong to different connections. Throughput is highest with a multiple of 16.
///
/// # Panics
/// If `output` is shorter than the sum of the records' [`get_wire_length`].
pub fn encrypt_records<'a>(
    records: impl IntoIterator<Item = PlainRecord<'a>>,
    output: &mut [u8],
) -> usize {
    let capacity = output.len();
    let mut remaining = output;
    // The thread's generator is cryptographically secure, as RFC 5246 requires of IVs.
    let mut generator = rand::rng();
    encrypt_batch(records.into_iter().map(|record| {
        let wire_length = get_wire_length(record.plaintext.len(), record.tag.len());
        let wire = remaining
            .split_off_mut(..wire_length)
            .expect("output has capacity for every record");
        let mut iv = [0; AES_BLOCK_LENGTH];
        generator.fill_bytes(&mut iv);
        build_job(record, iv, wire)
    }));
    capacity - remaining.len()
}

/// Writes the record's header and IV to `wire` and returns the job that fills the rest of it.
#[inline]
fn build_job<'a>(
    record: PlainRecord<'a>,
    iv: [u8; AES_BLOCK_LENGTH],
    wire: &'a mut [u8],
) -> CbcJob<'a> {
    let (header, fragment) = wire.split_at_mut(WIRE_HEADER_LENGTH);
    header.copy_from_slice(&record.content_type.encode_header(fragment.len()));
    let (explicit_iv, output) = fragment.split_at_mut(AES_BLOCK_LENGTH);
    explicit_iv.copy_from_slice(&iv);

    let (blocks, remainder) = record.plaintext.as_chunks::<AES_BLOCK_LENGTH>();
    // TLS padding is n bytes of value n - 1.
    let padding_length = output.len() - record.plaintext.len() - record.tag.len();
    let mut tail = [padding_length as u8 - 1; MAX_TAIL_LENGTH];
    tail[..remainder.len()].copy_from_slice(remainder);
    tail[remainder.len()..][..record.tag.len()].copy_from_slice(record.tag);
    CbcJob {
        key: &record.encryptor.0,
        iv,
        body: blocks.as_flattened(),
        tail,
        output,
    }
}
