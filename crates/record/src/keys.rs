//! Derivation of the two server-direction keys.

use splitkey_crypto::{HmacKey, MacAlgorithm, MasterSecret};
use zeroize::Zeroizing;

use crate::RecordTagger;

const ENCRYPTION_KEY_LENGTH: usize = 16;

/// `server_write_key`: the only secret of a connection that leaves an origin.
pub struct EncryptionKey(Zeroizing<[u8; ENCRYPTION_KEY_LENGTH]>);

impl EncryptionKey {
    pub fn from_bytes(key: [u8; ENCRYPTION_KEY_LENGTH]) -> Self {
        Self(Zeroizing::new(key))
    }

    /// Consumes the key, so that an origin grants it once.
    pub fn into_bytes(self) -> Zeroizing<[u8; ENCRYPTION_KEY_LENGTH]> {
        self.0
    }
}

/// Derives the server-direction keys of an AES-128-CBC connection. Call it once per connection,
/// after the client's Finished is verified: a second tagger would reuse sequence numbers.
pub fn derive_server_keys(
    master_secret: MasterSecret,
    client_random: &[u8; 32],
    server_random: &[u8; 32],
    algorithm: MacAlgorithm,
) -> (RecordTagger, EncryptionKey) {
    // Key block layout: client MAC key, server MAC key, client write key, server write key.
    let mac_key_length = algorithm.tag_length();
    let length = 2 * (mac_key_length + ENCRYPTION_KEY_LENGTH);
    let key_block = master_secret.derive_key_block(client_random, server_random, length);
    let mac_key = HmacKey::new(algorithm, &key_block[mac_key_length..2 * mac_key_length]);
    let encryption_key = key_block
        .last_chunk()
        .expect("the key block ends with a key");
    (
        RecordTagger::new(mac_key),
        EncryptionKey::from_bytes(*encryption_key),
    )
}
