//! The TLS 1.2 pseudorandom function (RFC 5246, section 5).

use aws_lc_rs::tls_prf::{P_SHA256, Secret};
use zeroize::Zeroizing;

/// A connection's master secret. It cannot be cloned, printed or serialized, and is zeroized on drop.
pub struct MasterSecret(Secret);

impl MasterSecret {
    pub fn new(secret: &[u8; 48]) -> Self {
        Self(Secret::new(&P_SHA256, secret).expect("a 48-byte secret is not empty"))
    }

    /// Returns the first `length` bytes of the key block (RFC 5246, section 6.3).
    pub fn derive_key_block(
        self,
        client_random: &[u8; 32],
        server_random: &[u8; 32],
        length: usize,
    ) -> Zeroizing<Vec<u8>> {
        let seed = [*server_random, *client_random];
        let key_block = self
            .0
            .derive(b"key expansion", seed.as_flattened(), length)
            .expect("the key block length is not zero");
        Zeroizing::new(key_block.as_ref().to_vec())
    }
}
