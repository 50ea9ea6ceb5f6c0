//! One handshake's secrets, and how the provider's objects reach them.
//!
//! rustls shares those objects between connections and passes them no context. So a handshake lends
//! its secrets to the thread for the duration of each call into the library.

use std::cell::RefCell;

use rustls::{
    Error, KeyLog,
    crypto::{GetRandomFailed, SecureRandom},
};
use splitkey_crypto::{AES_BLOCK_LENGTH, EphemeralKey, MasterSecret, SharedSecret};
use zeroize::Zeroizing;

/// The server's random, the input to the signature's nonce, and the IV of Finished.
const RANDOMNESS_LENGTH: usize = 32 + 32 + AES_BLOCK_LENGTH;

thread_local! {
    static CURRENT_SECRETS: RefCell<Option<Box<Secrets>>> = const { RefCell::new(None) };
}

#[derive(Default)]
pub enum KeyExchangeState {
    #[default]
    Absent,
    Started(EphemeralKey),
    /// Computed in a batch, before the library has read the client's message.
    Agreed {
        peer_key: [u8; 32],
        secret: SharedSecret,
    },
}

pub struct Secrets {
    /// Drawn at once, because each call of the generator has a fixed cost.
    randomness: Zeroizing<[u8; RANDOMNESS_LENGTH]>,
    used_length: usize,
    pub key_exchange: KeyExchangeState,
    /// With the client's random. rustls exports the keys of AEAD suites only.
    pub master_secret: Option<(MasterSecret, [u8; 32])>,
}

impl Secrets {
    pub fn create() -> Option<Box<Self>> {
        let mut secrets = Box::new(Self {
            randomness: Zeroizing::new([0; RANDOMNESS_LENGTH]),
            used_length: 0,
            key_exchange: KeyExchangeState::Absent,
            master_secret: None,
        });
        aws_lc_rs::rand::fill(&mut *secrets.randomness).ok()?;
        Some(secrets)
    }
}

/// Makes `secrets` the current ones while `function` runs.
pub fn lend_secrets<T>(secrets: &mut Option<Box<Secrets>>, function: impl FnOnce() -> T) -> T {
    CURRENT_SECRETS.set(secrets.take());
    let result = function();
    *secrets = CURRENT_SECRETS.take();
    result
}

/// Fails outside [`lend_secrets`].
pub fn update_secrets<T>(update: impl FnOnce(&mut Secrets) -> T) -> Result<T, Error> {
    (CURRENT_SECRETS.with_borrow_mut(|secrets| secrets.as_deref_mut().map(update)))
        .ok_or_else(|| Error::General("no handshake is running on this thread".into()))
}

/// Fills `output` with random bytes that no other call gets.
pub fn fill_random(output: &mut [u8]) -> Result<(), GetRandomFailed> {
    let copy_unused = |secrets: &mut Secrets| {
        output.copy_from_slice(secrets.randomness[secrets.used_length..].get(..output.len())?);
        secrets.used_length += output.len();
        Some(())
    };
    match update_secrets(copy_unused) {
        Ok(Some(())) => Ok(()),
        _ => aws_lc_rs::rand::fill(output).map_err(|_| GetRandomFailed),
    }
}

/// The library's access to the current secrets.
#[derive(Debug)]
pub struct CurrentSecrets;

impl SecureRandom for CurrentSecrets {
    fn fill(&self, output: &mut [u8]) -> Result<(), GetRandomFailed> {
        fill_random(output)
    }
}

impl KeyLog for CurrentSecrets {
    fn log(&self, _label: &str, client_random: &[u8], secret: &[u8]) {
        if let (Ok(client_random), Ok(secret)) = (client_random.try_into(), secret.try_into()) {
            // A handshake without a master secret fails at its end.
            let _ = update_secrets(|secrets| {
                secrets.master_secret = Some((MasterSecret::new(secret), client_random));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn random_bytes_are_never_repeated() {
        let (mut secrets, mut blocks) =
            ([Secrets::create(), Secrets::create(), None], HashSet::new());
        for index in 0..30 {
            let mut block = [0; 16];
            lend_secrets(&mut secrets[index % 3], || fill_random(&mut block)).unwrap();
            assert!(blocks.insert(block));
            assert!(update_secrets(|_| ()).is_err());
        }
    }
}
