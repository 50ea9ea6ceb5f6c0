//! The TLS 1.2 pseudorandom function with SHA-256 (RFC 5246, section 5).

use zeroize::Zeroizing;

use crate::sha256::HmacSha256;

/// Fills `output` with `PRF(secret, label, seed)`.
pub fn expand_secret(secret: &[u8], label: &[u8], seed: &[u8], output: &mut [u8]) {
    let key = HmacSha256::new(secret);
    let mut chain = key.sign_parts(&[label, seed]);
    for (index, block) in output.chunks_mut(chain.len()).enumerate() {
        if index > 0 {
            chain = key.sign_parts(&[&*chain]);
        }
        block.copy_from_slice(&key.sign_parts(&[&*chain, label, seed])[..block.len()]);
    }
}

/// A connection's master secret. It cannot be cloned, printed or serialized, and is zeroized on drop.
pub struct MasterSecret(
    /// It is boxed so that moving the secret leaves no copy.
    Box<Zeroizing<[u8; 48]>>,
);

impl MasterSecret {
    pub fn new(secret: &[u8; 48]) -> Self {
        Self(Box::new(Zeroizing::new(*secret)))
    }

    /// Returns the first `length` bytes of the key block (RFC 5246, section 6.3).
    pub fn derive_key_block(
        self,
        client_random: &[u8; 32],
        server_random: &[u8; 32],
        length: usize,
    ) -> Zeroizing<Vec<u8>> {
        let seed = [*server_random, *client_random];
        let mut key_block = Zeroizing::new(vec![0; length]);
        expand_secret(
            &**self.0,
            b"key expansion",
            seed.as_flattened(),
            &mut key_block,
        );
        key_block
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::tls_prf::{P_SHA256, Secret};

    use super::*;

    #[test]
    fn output_equals_that_of_the_library() {
        let input = Vec::from_iter((0..=255).map(|byte: u8| byte.wrapping_mul(167)));
        for length in 1..200 {
            let (secret, seed) = (&input[..1 + length % 80], &input[50..50 + length]);
            let mut output = vec![0; length];
            expand_secret(secret, b"label", seed, &mut output);
            let expected = Secret::new(&P_SHA256, secret)
                .unwrap()
                .derive(b"label", seed, length);
            assert_eq!(output, expected.unwrap().as_ref());
        }
    }
}
