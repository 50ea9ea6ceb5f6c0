//! Record authentication, with at most one plaintext per sequence number.
//!
//! A sequence number moves from the [`RecordTagger`], optionally through a [`Reservation`], into a
//! [`SequenceSlot`], which [`TagBatch::push`] consumes. None of these types can be cloned or rewound.
//!
//! The exception is a [`SealedTagger`]. It can tag a fixed range of sequence numbers repeatedly, so its
//! owner, a descriptor, fixes their plaintext.

use std::{ops::Range, sync::Arc};

use splitkey_crypto::{
    CHUNK_LENGTH, CHUNK_RECORD_COUNT, ChunkSigner, HmacJob, HmacKey, MacAlgorithm, Tag,
    build_header, sign_batch, sign_chunk,
};
use zeroize::Zeroizing;

use crate::{ContentType, MAX_PLAINTEXT_LENGTH};

/// The only owner of a connection's MAC key and server-direction sequence counter.
///
/// ```compile_fail
/// fn clone_tagger(tagger: splitkey_record::RecordTagger) { let _ = tagger.clone(); }
/// ```
/// ```compile_fail
/// fn print_tagger(tagger: splitkey_record::RecordTagger) { println!("{tagger:?}"); }
/// ```
pub struct RecordTagger {
    key: Arc<HmacKey>,
    key_bytes: Zeroizing<Vec<u8>>,
    next_sequence: u64,
}

impl RecordTagger {
    pub(crate) fn new(algorithm: MacAlgorithm, key: &[u8]) -> Self {
        Self {
            key: Arc::new(HmacKey::new(algorithm, key)),
            key_bytes: Zeroizing::new(key.to_vec()),
            // The server's Finished message used sequence number 0.
            next_sequence: 1,
        }
    }

    pub fn algorithm(&self) -> MacAlgorithm {
        self.key.algorithm()
    }

    /// Takes the next `record_count` sequence numbers, for use on any thread.
    pub fn reserve(&mut self, record_count: u64) -> Reservation {
        let start = self.next_sequence;
        self.next_sequence = start
            .checked_add(record_count)
            .expect("a connection has fewer than 2^64 records");
        Reservation {
            key: Arc::clone(&self.key),
            sequences: start..self.next_sequence,
        }
    }

    /// Ends the connection's sequence numbers, and keeps the last `record_count` that were reserved.
    ///
    /// ```compile_fail
    /// fn reserve_after_seal(mut tagger: splitkey_record::RecordTagger) {
    ///     tagger.seal(1);
    ///     tagger.reserve(1);
    /// }
    /// ```
    pub fn seal(self, record_count: u64) -> SealedTagger {
        self.share(record_count, record_count)
    }

    /// Copies `record_count` sequence numbers, which start with the last `reserved_count` that were
    /// reserved. The caller must already have fixed their plaintext for this tagger.
    pub fn share(&self, reserved_count: u64, record_count: u64) -> SealedTagger {
        assert!(
            reserved_count < self.next_sequence,
            "reserved_count {reserved_count} exceeds the reserved sequence numbers"
        );
        let start = self.next_sequence - reserved_count;
        SealedTagger {
            algorithm: self.algorithm(),
            key_bytes: self.key_bytes.clone(),
            sequences: start..start + record_count,
        }
    }
}

/// A connection's MAC key with a fixed range of its sequence numbers.
///
/// ```compile_fail
/// fn print_tagger(tagger: splitkey_record::SealedTagger) { println!("{tagger:?}"); }
/// ```
pub struct SealedTagger {
    algorithm: MacAlgorithm,
    key_bytes: Zeroizing<Vec<u8>>,
    sequences: Range<u64>,
}

impl SealedTagger {
    pub fn get_record_count(&self) -> u64 {
        self.sequences.end - self.sequences.start
    }

    /// Returns the sequence numbers from `record_index` on, unless there are none. Every call must
    /// be followed by the same plaintext for the same index.
    pub fn reserve_from(&self, record_index: u64) -> Option<Reservation> {
        (record_index < self.get_record_count()).then(|| Reservation {
            key: Arc::new(HmacKey::new(self.algorithm, &self.key_bytes)),
            sequences: self.sequences.start + record_index..self.sequences.end,
        })
    }

    /// The result holds the MAC key. It may go only to another origin's memory.
    pub fn export_secret(&self) -> Zeroizing<Vec<u8>> {
        let Range { start, end } = self.sequences;
        Zeroizing::new(
            [
                &start.to_be_bytes(),
                &end.to_be_bytes(),
                &self.key_bytes[..],
            ]
            .concat(),
        )
    }

    pub fn import_secret(secret: &[u8]) -> Option<Self> {
        let (start, rest) = secret.split_first_chunk()?;
        let (end, key) = rest.split_first_chunk()?;
        let sequences = u64::from_be_bytes(*start)..u64::from_be_bytes(*end);
        let algorithm = [MacAlgorithm::Sha1, MacAlgorithm::Sha256]
            .into_iter()
            .find(|algorithm| algorithm.tag_length() == key.len())?;
        (!sequences.is_empty()).then(|| Self {
            algorithm,
            key_bytes: Zeroizing::new(key.to_vec()),
            sequences,
        })
    }
}

/// The exclusive right to tag consecutive sequence numbers of one connection.
pub struct Reservation {
    key: Arc<HmacKey>,
    sequences: Range<u64>,
}

impl Reservation {
    pub fn algorithm(&self) -> MacAlgorithm {
        self.key.algorithm()
    }

    /// Moves the first `record_count` sequence numbers into a new reservation.
    pub fn split_to(&mut self, record_count: u64) -> Self {
        Self {
            key: Arc::clone(&self.key),
            sequences: self.take_sequences(record_count),
        }
    }

    fn take_sequences(&mut self, record_count: u64) -> Range<u64> {
        let Range { start, end } = self.sequences;
        assert!(
            record_count <= end - start,
            "record_count {record_count} exceeds the reserved range {start}..{end}"
        );
        self.sequences.start += record_count;
        start..self.sequences.start
    }

    /// Takes the sequence numbers in order. Those that the iterator has not yielded stay reserved.
    pub fn take_slots(&mut self) -> impl Iterator<Item = SequenceSlot<'_>> {
        let key = &*self.key;
        (&mut self.sequences).map(move |sequence| SequenceSlot { key, sequence })
    }
}

/// The right to tag one record.
pub struct SequenceSlot<'a> {
    key: &'a HmacKey,
    sequence: u64,
}

/// Records of any connections that are tagged together.
#[derive(Default)]
pub struct TagBatch<'a> {
    jobs: Vec<HmacJob<'a>>,
    tags: Vec<Tag>,
}

impl<'a> TagBatch<'a> {
    pub fn with_capacity(record_count: usize) -> Self {
        Self {
            jobs: Vec::with_capacity(record_count),
            tags: Vec::with_capacity(record_count),
        }
    }

    #[inline]
    pub fn push(&mut self, slot: SequenceSlot<'a>, content_type: ContentType, plaintext: &'a [u8]) {
        let header = build_header(slot.sequence, content_type.encode_header(plaintext.len()));
        self.jobs.push(HmacJob {
            key: slot.key,
            header,
            body: plaintext,
        });
    }

    /// Returns the records' tags in the order of the `push` calls, and empties the batch.
    pub fn sign(&mut self) -> impl Iterator<Item = &[u8]> + use<'a, '_> {
        self.tags.resize(self.jobs.len(), Tag::default());
        sign_batch(&self.jobs, &mut self.tags);
        self.jobs
            .drain(..)
            .zip(&self.tags)
            .map(|(job, tag)| &tag[..job.key.algorithm().tag_length()])
    }
}

/// Tags `chunk` as application data for several connections. Each reservation gives its next
/// [`CHUNK_RECORD_COUNT`] sequence numbers, and the slice beside it receives as many tags.
pub fn tag_chunk<'a>(
    chunk: &[u8; CHUNK_LENGTH],
    connections: impl Iterator<Item = (&'a mut Reservation, &'a mut [u8])>,
) {
    let mut signers: Vec<_> = connections
        .map(|(reservation, tags)| {
            let expected_length = CHUNK_RECORD_COUNT * reservation.algorithm().tag_length();
            assert_eq!(tags.len(), expected_length, "wrong length of tags");
            ChunkSigner {
                first_sequence: reservation.take_sequences(CHUNK_RECORD_COUNT as u64).start,
                key: &reservation.key,
                tags,
            }
        })
        .collect();
    let header_suffix = ContentType::ApplicationData.encode_header(MAX_PLAINTEXT_LENGTH);
    sign_chunk(chunk, header_suffix, &mut signers);
}
