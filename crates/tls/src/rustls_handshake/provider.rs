//! The primitives of the handshake, from `splitkey_crypto`, behind the traits of rustls.

use std::{fmt, mem, sync::Arc};

use rustls::{
    Error, NamedGroup, PeerMisbehaved, SignatureAlgorithm, SignatureScheme,
    crypto::{ActiveKeyExchange, SharedSecret, SupportedKxGroup, hash, tls12::Prf},
    sign::{Signer, SigningKey},
};
use splitkey_crypto::{EphemeralKey, P256SigningKey, Sha256, expand_secret};
use zeroize::Zeroizing;

use super::secrets::{KeyExchangeState, fill_random, update_secrets};

#[derive(Default)]
struct TranscriptHash(Sha256);

/// The hash function and the PRF of both suites.
pub struct Sha256Provider;

impl hash::Hash for Sha256Provider {
    fn start(&self) -> Box<dyn hash::Context> {
        Box::<TranscriptHash>::default()
    }

    fn hash(&self, data: &[u8]) -> hash::Output {
        hash::Output::new(&Sha256::compute_hash(data))
    }

    fn output_len(&self) -> usize {
        32
    }

    fn algorithm(&self) -> hash::HashAlgorithm {
        hash::HashAlgorithm::SHA256
    }
}

impl hash::Context for TranscriptHash {
    fn fork_finish(&self) -> hash::Output {
        hash::Output::new(&self.0.clone().finish())
    }

    fn fork(&self) -> Box<dyn hash::Context> {
        Box::new(Self(self.0.clone()))
    }

    fn finish(self: Box<Self>) -> hash::Output {
        self.fork_finish()
    }

    fn update(&mut self, data: &[u8]) {
        self.0.update(data);
    }
}

impl Prf for Sha256Provider {
    fn for_key_exchange(
        &self,
        output: &mut [u8; 48],
        key_exchange: Box<dyn ActiveKeyExchange>,
        peer_key: &[u8],
        label: &[u8],
        seed: &[u8],
    ) -> Result<(), Error> {
        let secret = key_exchange.complete_for_tls_version(peer_key, &rustls::version::TLS12)?;
        expand_secret(secret.secret_bytes(), label, seed, output);
        Ok(())
    }

    fn for_secret(&self, output: &mut [u8], secret: &[u8], label: &[u8], seed: &[u8]) {
        expand_secret(secret, label, seed, output);
    }
}

#[derive(Debug)]
pub struct X25519Group;

/// The private key is in the handshake's secrets, where a batch can take it.
struct X25519Exchange {
    public_key: [u8; 32],
}

impl SupportedKxGroup for X25519Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let key = EphemeralKey::generate();
        let public_key = *key.get_public_key();
        update_secrets(|secrets| secrets.key_exchange = KeyExchangeState::Started(key))?;
        Ok(Box::new(X25519Exchange { public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for X25519Exchange {
    fn complete(self: Box<Self>, parsed_key: &[u8]) -> Result<SharedSecret, Error> {
        let secret = match update_secrets(|secrets| mem::take(&mut secrets.key_exchange))? {
            KeyExchangeState::Started(key) => {
                parsed_key.as_array().map(|peer_key| key.agree(peer_key))
            }
            KeyExchangeState::Agreed { peer_key, secret } => {
                (peer_key == parsed_key).then_some(secret)
            }
            KeyExchangeState::Absent => None,
        };
        let bytes = secret.as_ref().and_then(|secret| secret.get_bytes());
        Ok(bytes.ok_or(PeerMisbehaved::InvalidKeyShare)?[..].into())
    }

    fn pub_key(&self) -> &[u8] {
        &self.public_key
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[derive(Clone)]
pub struct P256Signer(pub Arc<P256SigningKey>);

impl fmt::Debug for P256Signer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("P256Signer")
    }
}

impl SigningKey for P256Signer {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered
            .contains(&self.scheme())
            .then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ECDSA
    }
}

impl Signer for P256Signer {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        let mut randomness = Zeroizing::new([0; 32]);
        fill_random(&mut *randomness)?;
        Ok(self.0.sign_message(message, &randomness))
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ECDSA_NISTP256_SHA256
    }
}
