//! Incremental SHA-256 and HMAC-SHA256 on AWS-LC's low-level functions. Those of `aws-lc-rs` allocate
//! and dispatch for longer than it takes to hash a handshake's short messages.

#![allow(unsafe_code)]

use aws_lc_sys as ffi;
use zeroize::{Zeroize, Zeroizing};

const BLOCK_LENGTH: usize = 64;

/// The state of a hash. It is zeroized on drop.
#[derive(Clone)]
pub struct Sha256(ffi::SHA256_CTX);

impl Default for Sha256 {
    fn default() -> Self {
        let mut state = Self(ffi::SHA256_CTX::default());
        // SAFETY: the context is writable.
        unsafe { ffi::SHA256_Init(&mut state.0) };
        state
    }
}

impl Sha256 {
    pub fn compute_hash(data: &[u8]) -> [u8; 32] {
        let mut state = Self::default();
        state.update(data);
        state.finish()
    }

    pub fn update(&mut self, data: &[u8]) {
        // SAFETY: the context is initialized, and `data` is valid for its length.
        unsafe { ffi::SHA256_Update(&mut self.0, data.as_ptr().cast(), data.len()) };
    }

    pub fn finish(mut self) -> [u8; 32] {
        let mut hash = [0; 32];
        // SAFETY: the context is initialized, and `hash` has the output length.
        unsafe { ffi::SHA256_Final(hash.as_mut_ptr(), &mut self.0) };
        hash
    }
}

impl Drop for Sha256 {
    fn drop(&mut self) {
        // SAFETY: the context consists of integers, for which zero is a valid value.
        unsafe { ffi::OPENSSL_cleanse((&raw mut self.0).cast(), size_of::<ffi::SHA256_CTX>()) }
    }
}

/// An HMAC key for messages other than records.
pub(crate) struct HmacSha256 {
    inner: Sha256,
    outer: Sha256,
}

impl HmacSha256 {
    pub fn new(key: &[u8]) -> Self {
        if key.len() > BLOCK_LENGTH {
            return Self::new(&*Zeroizing::new(Sha256::compute_hash(key)));
        }
        let [inner, outer] = [0x36, 0x5c].map(|pad| {
            let (mut block, mut state) = ([pad; BLOCK_LENGTH], Sha256::default());
            (block.iter_mut().zip(key)).for_each(|(byte, key_byte)| *byte ^= key_byte);
            state.update(&block);
            block.zeroize();
            state
        });
        Self { inner, outer }
    }

    /// Returns the HMAC of the concatenation of `parts`.
    pub fn sign_parts(&self, parts: &[&[u8]]) -> Zeroizing<[u8; 32]> {
        let (mut inner, mut outer) = (self.inner.clone(), self.outer.clone());
        parts.iter().for_each(|part| inner.update(part));
        outer.update(&inner.finish());
        Zeroizing::new(outer.finish())
    }
}
