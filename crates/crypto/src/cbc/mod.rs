//! AES-128-CBC encryption of independent messages.

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};

pub const AES_BLOCK_LENGTH: usize = 16;

/// Capacity of [`CbcJob::tail`]: a partial block, a 32-byte tag and padding.
pub const MAX_TAIL_LENGTH: usize = 48;

/// An expanded AES-128 key, zeroized on drop.
pub struct CbcKey {
    library_key: EncryptingKey,
}

impl CbcKey {
    pub fn new(key: &[u8; 16]) -> Self {
        let library_key = UnboundCipherKey::new(&AES_128, key)
            .and_then(EncryptingKey::cbc)
            .expect("AES-128-CBC accepts every 16-byte key");
        Self { library_key }
    }
}

/// The message `body ‖ tail[..output.len() - body.len()]` and the destination of its ciphertext.
/// The lengths of `body` and `output` are multiples of [`AES_BLOCK_LENGTH`].
pub struct CbcJob<'a> {
    pub key: &'a CbcKey,
    pub iv: [u8; AES_BLOCK_LENGTH],
    pub body: &'a [u8],
    pub tail: [u8; MAX_TAIL_LENGTH],
    pub output: &'a mut [u8],
}

/// Encrypts every job. Keys and lengths may differ between jobs.
pub fn encrypt_batch<'a>(jobs: impl Iterator<Item = CbcJob<'a>>) {
    for job in jobs {
        let (body, tail) = job.output.split_at_mut(job.body.len());
        body.copy_from_slice(job.body);
        tail.copy_from_slice(&job.tail[..tail.len()]);
        job.key
            .library_key
            .less_safe_encrypt(job.output, EncryptionContext::Iv128(job.iv.into()))
            .expect("the output length is a multiple of the block length");
    }
}
