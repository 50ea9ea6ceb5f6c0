//! Decryption and verification of TLS 1.2 CBC records, by AWS-LC's constant-time implementation.
//! It is the one that AWS-LC's own TLS stack uses, and `aws-lc-rs` has no binding for it.

#![allow(unsafe_code)]

use aws_lc_sys as ffi;
use zeroize::Zeroizing;

use crate::{AES_BLOCK_LENGTH, MacAlgorithm, build_header};

/// One direction's MAC key and AES-128 key. It can only open records, and is zeroized on drop.
pub struct OpeningKey(Box<ffi::EVP_AEAD_CTX>);

// SAFETY: the context owns its heap state, which has no thread affinity.
unsafe impl Send for OpeningKey {}

/// The length, padding or MAC of a record is wrong. The causes are not distinguished.
#[derive(Debug, PartialEq, Eq)]
pub struct BadRecord;

impl OpeningKey {
    pub fn new(algorithm: MacAlgorithm, mac_key: &[u8], encryption_key: &[u8]) -> Self {
        let key = Zeroizing::new([mac_key, encryption_key].concat());
        let mut context = Box::<ffi::EVP_AEAD_CTX>::default();
        // SAFETY: `context` is zeroed and writable, and `key` is valid for its length.
        let result = unsafe {
            ffi::EVP_AEAD_CTX_init_with_direction(
                &mut *context,
                match algorithm {
                    MacAlgorithm::Sha1 => ffi::EVP_aead_aes_128_cbc_sha1_tls(),
                    MacAlgorithm::Sha256 => ffi::EVP_aead_aes_128_cbc_sha256_tls(),
                },
                key.as_ptr(),
                key.len(),
                algorithm.tag_length(),
                ffi::evp_aead_direction_t_evp_aead_open,
            )
        };
        assert_eq!(result, 1, "the key lengths do not match {algorithm:?}");
        Self(context)
    }

    /// Appends the plaintext of `fragment`, a record without its 5-byte header, to `output`.
    /// On an error the content of `output` is unchanged.
    pub fn open_record(
        &mut self,
        sequence_number: u64,
        content_type: u8,
        fragment: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), BadRecord> {
        let (iv, ciphertext) = (fragment.split_at_checked(AES_BLOCK_LENGTH)).ok_or(BadRecord)?;
        // The library appends the plaintext length, which is secret until the MAC is verified.
        let [header @ .., _, _] = build_header(sequence_number, [content_type, 3, 3, 0, 0]);
        output.reserve(ciphertext.len());
        let spare_capacity = output.spare_capacity_mut();
        let mut plaintext_length = 0;
        // SAFETY: each pointer is valid for its length. The call mutates the context, which is
        // borrowed exclusively. On success it has initialized `plaintext_length` spare bytes.
        unsafe {
            let result = ffi::EVP_AEAD_CTX_open(
                &*self.0,
                spare_capacity.as_mut_ptr().cast(),
                &mut plaintext_length,
                spare_capacity.len(),
                iv.as_ptr(),
                iv.len(),
                ciphertext.as_ptr(),
                ciphertext.len(),
                header.as_ptr(),
                header.len(),
            );
            if result != 1 {
                ffi::ERR_clear_error();
                return Err(BadRecord);
            }
            output.set_len(output.len() + plaintext_length);
        }
        Ok(())
    }
}

impl Drop for OpeningKey {
    fn drop(&mut self) {
        // SAFETY: the context is initialized and is not used again.
        unsafe { ffi::EVP_AEAD_CTX_cleanup(&mut *self.0) }
    }
}
