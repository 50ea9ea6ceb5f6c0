//! Derivation of the keys that the server uses.

use splitkey_crypto::{MacAlgorithm, MasterSecret, OpeningKey};
use zeroize::Zeroizing;

use crate::RecordTagger;

const ENCRYPTION_KEY_LENGTH: usize = 16;

/// `server_write_key`: the only secret of a connection that an edge gets.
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

/// Derives the two server-direction keys of an AES-128-CBC connection, and the key that opens the
/// client's records. Call it once per connection, after the client's Finished is verified: a second
/// tagger would reuse sequence numbers.
pub fn derive_server_keys(
    master_secret: MasterSecret,
    client_random: &[u8; 32],
    server_random: &[u8; 32],
    algorithm: MacAlgorithm,
) -> (RecordTagger, EncryptionKey, OpeningKey) {
    // Key block layout: client MAC key, server MAC key, client write key, server write key.
    let mac_key_length = algorithm.tag_length();
    let length = 2 * (mac_key_length + ENCRYPTION_KEY_LENGTH);
    let key_block = master_secret.derive_key_block(client_random, server_random, length);
    let (mac_keys, write_keys) = key_block.split_at(2 * mac_key_length);
    let (client_mac_key, server_mac_key) = mac_keys.split_at(mac_key_length);
    let (client_write_key, server_write_key) = write_keys
        .split_last_chunk()
        .expect("the key block ends with a key");
    (
        RecordTagger::new(algorithm, server_mac_key),
        EncryptionKey::from_bytes(*server_write_key),
        OpeningKey::new(algorithm, client_mac_key, client_write_key),
    )
}
