//! ECDSA with P-256 and SHA-256, on the IFMA kernels.
//!
//! A nonce is an HMAC of the message and of fresh random bytes (RFC 6979, section 3.6). So two copies
//! of one memory snapshot use the same nonce only for the same signature.

use zeroize::Zeroizing;

use super::{ORDER, Words, ifma::Ifma, subtract_words};
use crate::sha256::{HmacSha256, Sha256};

const DER_INTEGER: u8 = 0x02;
const DER_SEQUENCE: u8 = 0x30;
const MAX_SIGNATURE_LENGTH: usize = 72;

/// It cannot be cloned or printed, and is zeroized on drop.
pub struct P256SigningKey {
    kernels: Ifma,
    scalar: Zeroizing<Words>,
    nonce_key: HmacSha256,
}

impl P256SigningKey {
    /// Returns `None` if the CPU lacks AVX-512 IFMA, or the big-endian `scalar` is out of range.
    pub fn new(scalar: &[u8; 32]) -> Option<Self> {
        let nonce_key = HmacSha256::new(scalar).sign_parts(&[b"splitkey ECDSA nonce key"]);
        Some(Self {
            kernels: Ifma::detect()?,
            scalar: parse_scalar(scalar)?,
            nonce_key: HmacSha256::new(&*nonce_key),
        })
    }

    /// Returns the signature of `message` in DER. `randomness` is fresh and secret.
    pub fn sign_message(&self, message: &[u8], randomness: &[u8; 32]) -> Vec<u8> {
        let hash = Sha256::compute_hash(message);
        // One attempt in 2^32 is rejected, and tells nothing about the next.
        let attempt_signature = |attempt_index: u32| {
            let parts: [&[u8]; 3] = [&hash, randomness, &attempt_index.to_be_bytes()];
            let nonce = parse_scalar(&self.nonce_key.sign_parts(&parts))?;
            let signature =
                (self.kernels).compute_signature(&self.scalar, &nonce, &parse_big_endian(&hash));
            (!signature.contains(&[0; 4])).then_some(signature)
        };
        encode_signature(
            (0..u32::MAX)
                .find_map(attempt_signature)
                .expect("almost every attempt succeeds"),
        )
    }
}

pub(super) fn parse_big_endian(bytes: &[u8; 32]) -> Words {
    std::array::from_fn(|index| u64::from_be_bytes(bytes.as_chunks().0[3 - index]))
}

/// Returns `None` unless the value is in `1..ORDER`. The time depends on nothing else.
fn parse_scalar(bytes: &[u8; 32]) -> Option<Zeroizing<Words>> {
    let scalar = Zeroizing::new(parse_big_endian(bytes));
    let is_valid = subtract_words(&scalar, &ORDER).1 & subtract_words(&[0; 4], &scalar).1;
    std::hint::black_box(is_valid).then_some(scalar)
}

/// Both integers are positive and public.
fn encode_signature(integers: [Words; 2]) -> Vec<u8> {
    let mut der = Vec::with_capacity(MAX_SIGNATURE_LENGTH);
    der.extend([DER_SEQUENCE, 0]);
    for integer in integers {
        let bytes = [3, 2, 1, 0].map(|index| integer[index].to_be_bytes());
        let bytes = bytes.as_flattened();
        let digits = &bytes[bytes.iter().take_while(|byte| **byte == 0).count()..];
        let sign_length = usize::from(digits[0] >= 0x80);
        der.extend([DER_INTEGER, (sign_length + digits.len()) as u8]);
        der.resize(der.len() + sign_length, 0);
        der.extend_from_slice(digits);
    }
    der[1] = (der.len() - 2) as u8;
    der
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use aws_lc_rs::{
        encoding::AsBigEndian,
        signature::{self, EcdsaKeyPair, KeyPair, UnparsedPublicKey},
    };

    use super::*;

    #[test]
    fn library_verifies_signatures_whose_nonces_differ_although_the_randomness_repeats() {
        let pair = EcdsaKeyPair::generate(&signature::ECDSA_P256_SHA256_ASN1_SIGNING).unwrap();
        let scalar = pair.private_key().as_be_bytes().unwrap();
        let key = P256SigningKey::new(scalar.as_ref().try_into().unwrap());
        assert_eq!(key.is_some(), Ifma::detect().is_some());
        let Some(key) = key else {
            return eprintln!("not run: this CPU lacks AVX-512 IFMA");
        };
        let public_key =
            UnparsedPublicKey::new(&signature::ECDSA_P256_SHA256_ASN1, pair.public_key());
        let mut r_prefixes = HashSet::new();
        for index in 0..3000u32 {
            let message = (index / 2).to_be_bytes();
            let der = key.sign_message(&message, &[index as u8 % 2; 32]);
            public_key.verify(&message, &der).unwrap();
            assert!(r_prefixes.insert(der[4..24].to_vec()));
        }
    }

    #[test]
    fn integers_have_their_shortest_positive_encoding() {
        let der = encode_signature([[0x7f, 0, 0, 0], [0x8001, 0, 0, 0]]);
        assert_eq!(der, [0x30, 8, 2, 1, 0x7f, 2, 3, 0, 0x80, 1]);
    }

    #[test]
    fn scalars_outside_the_group_order_are_rejected() {
        let mut bytes: [u8; 32] = [3, 2, 1, 0]
            .map(|index| ORDER[index].to_be_bytes())
            .as_flattened()
            .try_into()
            .unwrap();
        for invalid in [[0; 32], bytes, [0xff; 32]] {
            assert!(parse_scalar(&invalid).is_none());
        }
        bytes[31] -= 1;
        assert!(parse_scalar(&bytes).is_some());
    }
}
