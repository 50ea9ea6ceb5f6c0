//! AES-128-CBC encryption of independent messages.

#[cfg(target_arch = "x86_64")]
mod x86;

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};

use crate::Backend;

pub const AES_BLOCK_LENGTH: usize = 16;

/// Capacity of [`CbcJob::tail`]: a partial block, a 32-byte tag and padding.
pub const MAX_TAIL_LENGTH: usize = 48;

/// An expanded AES-128 key, zeroized on drop.
pub struct CbcKey(KeyMaterial);

enum KeyMaterial {
    Library(Box<EncryptingKey>),
    #[cfg(target_arch = "x86_64")]
    Kernel(x86::KernelKey),
}

impl CbcKey {
    pub fn new(key: &[u8; 16]) -> Self {
        Self::with_backend(Backend::detect(), key)
    }

    pub fn with_backend(backend: Backend, key: &[u8; 16]) -> Self {
        Self(match backend.0 {
            #[cfg(target_arch = "x86_64")]
            level if level != crate::backend::Level::Library => {
                KeyMaterial::Kernel(x86::KernelKey::new(backend, key))
            }
            _ => KeyMaterial::Library(Box::new(
                UnboundCipherKey::new(&AES_128, key)
                    .and_then(EncryptingKey::cbc)
                    .expect("AES-128-CBC accepts every 16-byte key"),
            )),
        })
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
    #[cfg(target_arch = "x86_64")]
    let mut lanes = x86::Lanes::default();
    for job in jobs {
        match &job.key.0 {
            KeyMaterial::Library(key) => {
                let (body, tail) = job.output.split_at_mut(job.body.len());
                body.copy_from_slice(job.body);
                tail.copy_from_slice(&job.tail[..tail.len()]);
                key.less_safe_encrypt(job.output, EncryptionContext::Iv128(job.iv.into()))
                    .expect("the output length is a multiple of the block length");
            }
            #[cfg(target_arch = "x86_64")]
            KeyMaterial::Kernel(key) => lanes.push_job(key, job),
        }
    }
    #[cfg(target_arch = "x86_64")]
    lanes.finish_jobs();
}
