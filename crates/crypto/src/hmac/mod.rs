//! HMAC over TLS records: a 13-byte header followed by a borrowed body.

#[cfg(target_arch = "x86_64")]
mod x86;

use aws_lc_rs::hmac;

use crate::Backend;

/// Length of a record's MAC header: sequence number, type, version and plaintext length.
pub const HEADER_LENGTH: usize = 13;

/// An HMAC output. Only the first [`MacAlgorithm::tag_length`] bytes are meaningful.
pub type Tag = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum MacAlgorithm {
    Sha1,
    Sha256,
}

impl MacAlgorithm {
    /// Length of a tag, which in TLS is also the length of the key.
    pub const fn tag_length(self) -> usize {
        match self {
            Self::Sha1 => 20,
            Self::Sha256 => 32,
        }
    }
}

/// An HMAC key. It cannot be cloned, printed or serialized, and is zeroized on drop.
pub struct HmacKey {
    algorithm: MacAlgorithm,
    material: KeyMaterial,
}

enum KeyMaterial {
    Library(Box<hmac::Key>),
    #[cfg(target_arch = "x86_64")]
    Kernel(x86::KernelKey),
}

impl HmacKey {
    /// `key` has at most 64 bytes.
    pub fn new(algorithm: MacAlgorithm, key: &[u8]) -> Self {
        Self::with_backend(Backend::detect(), algorithm, key)
    }

    pub fn with_backend(backend: Backend, algorithm: MacAlgorithm, key: &[u8]) -> Self {
        let library_algorithm = match algorithm {
            MacAlgorithm::Sha1 => hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY,
            MacAlgorithm::Sha256 => hmac::HMAC_SHA256,
        };
        let material = match backend.0 {
            #[cfg(target_arch = "x86_64")]
            level if level != crate::backend::Level::Library => {
                KeyMaterial::Kernel(x86::KernelKey::new(backend, algorithm, key))
            }
            _ => KeyMaterial::Library(Box::new(hmac::Key::new(library_algorithm, key))),
        };
        Self {
            algorithm,
            material,
        }
    }

    pub fn algorithm(&self) -> MacAlgorithm {
        self.algorithm
    }
}

/// The message `header ‖ body` and the key that signs it.
#[derive(Clone, Copy)]
pub struct HmacJob<'a> {
    pub key: &'a HmacKey,
    pub header: [u8; HEADER_LENGTH],
    pub body: &'a [u8],
}

/// Writes the HMAC of `jobs[i]` to `tags[i]`. Keys, algorithms and lengths may differ between jobs.
pub fn sign_batch(jobs: &[HmacJob<'_>], tags: &mut [Tag]) {
    assert_eq!(jobs.len(), tags.len(), "jobs and tags differ in length");
    #[cfg(target_arch = "x86_64")]
    x86::sign_batch(jobs, tags);
    for (job, tag) in jobs.iter().zip(tags) {
        match &job.key.material {
            KeyMaterial::Library(key) => {
                let mut context = hmac::Context::with_key(key);
                context.update(&job.header);
                context.update(job.body);
                tag[..job.key.algorithm.tag_length()].copy_from_slice(context.sign().as_ref());
            }
            #[cfg(target_arch = "x86_64")]
            KeyMaterial::Kernel(_) => {}
        }
    }
}

/// Number of consecutive full-size records in a chunk.
pub const CHUNK_RECORD_COUNT: usize = 16;
const FULL_RECORD_LENGTH: usize = 16_384;
pub const CHUNK_LENGTH: usize = CHUNK_RECORD_COUNT * FULL_RECORD_LENGTH;

/// A key that signs a chunk, and the destination of its [`CHUNK_RECORD_COUNT`] consecutive tags.
pub struct ChunkSigner<'a> {
    pub key: &'a HmacKey,
    pub first_sequence: u64,
    pub tags: &'a mut [u8],
}

/// Returns a MAC header; `suffix` holds the record's type, version and plaintext length.
#[inline]
pub fn build_header(sequence: u64, suffix: [u8; 5]) -> [u8; HEADER_LENGTH] {
    let mut header = [0; HEADER_LENGTH];
    header[..8].copy_from_slice(&sequence.to_be_bytes());
    header[8..].copy_from_slice(&suffix);
    header
}

/// Signs each record of `chunk` for each signer. The cost per signer falls with their number,
/// because the hash function's message schedule depends only on the chunk.
pub fn sign_chunk(
    chunk: &[u8; CHUNK_LENGTH],
    header_suffix: [u8; 5],
    signers: &mut [ChunkSigner<'_>],
) {
    #[cfg(target_arch = "x86_64")]
    let signers = x86::sign_chunk(chunk, header_suffix, signers);
    for signer in signers {
        let jobs: [_; CHUNK_RECORD_COUNT] = std::array::from_fn(|index| HmacJob {
            key: signer.key,
            header: build_header(signer.first_sequence + index as u64, header_suffix),
            body: &chunk[index * FULL_RECORD_LENGTH..][..FULL_RECORD_LENGTH],
        });
        let mut tags = [Tag::default(); CHUNK_RECORD_COUNT];
        sign_batch(&jobs, &mut tags);
        let tag_length = signer.key.algorithm.tag_length();
        for (output, tag) in signer.tags.chunks_exact_mut(tag_length).zip(&tags) {
            output.copy_from_slice(&tag[..tag_length]);
        }
    }
}
