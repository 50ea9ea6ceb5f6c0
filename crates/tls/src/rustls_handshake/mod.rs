//! The most common handshake, `split` mode with an ECDSA certificate, on rustls, whose state machine
//! takes a fraction of OpenSSL's time (journal/tls-library.md). OpenSSL gets every ClientHello that
//! rustls does not accept, so this module changes no client's mode, suite or certificate.

mod cbc_suites;
mod provider;
mod secrets;

use std::{io::Read, mem, sync::Arc};

use openssl::{
    hash::MessageDigest,
    nid::Nid,
    pkey::{PKey, Private},
    sign::Verifier,
};
use rustls::{
    ServerConfig, ServerConnection,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer},
    server::NoServerSessionStorage,
    sign::{CertifiedKey, Signer, SigningKey, SingleCertAndKey},
};
use splitkey_crypto::{EphemeralKey, P256SigningKey, SharedSecret};
use splitkey_record::MacAlgorithm;
use zeroize::Zeroizing;

use self::{
    provider::{P256Signer, X25519Group},
    secrets::{CurrentSecrets, KeyExchangeState, Secrets, lend_secrets},
};
use crate::{
    client_hello::{HTTP_PROTOCOLS, get_mac_algorithm},
    session::{Buffers, SplitSecrets},
};

/// The record header, the handshake header and the version precede a ServerHello's random.
const SERVER_RANDOM_OFFSET: usize = 5 + 4 + 2;

/// The header of a record with only a ClientKeyExchange for X25519, and that message up to its key.
const CLIENT_KEY_EXCHANGE_PREFIX: [u8; 10] = [22, 3, 3, 0, 37, 16, 0, 0, 33, 32];

/// Returns `None` if the kernels support neither the CPU nor the curve, or OpenSSL rejects their signature.
fn create_kernel_signer(private_key: &PKey<Private>) -> Option<Arc<dyn SigningKey>> {
    const MESSAGE: &[u8] = b"splitkey self-test";
    let key = (private_key.ec_key().ok())
        .filter(|key| key.group().curve_name() == Some(Nid::X9_62_PRIME256V1))?;
    let scalar = Zeroizing::new(key.private_key().to_vec_padded(32).ok()?);
    let signer = P256Signer(P256SigningKey::new(scalar.as_array()?)?.into());
    let mut verifier = Verifier::new(MessageDigest::sha256(), private_key).ok()?;
    let is_valid = verifier
        .verify_oneshot(&signer.sign(MESSAGE).ok()?, MESSAGE)
        .ok()?;
    is_valid.then(|| Arc::new(signer) as _)
}

/// Fails if rustls cannot sign with the curve of `private_key`.
pub fn build_config(
    chain: Vec<CertificateDer<'static>>,
    private_key: &PKey<Private>,
    uses_vectorized_ecdsa: bool,
    preferred_mac: MacAlgorithm,
) -> anyhow::Result<Arc<ServerConfig>> {
    let mut cipher_suites = cbc_suites::SUITES.clone();
    cipher_suites
        .sort_by_key(|suite| get_mac_algorithm(suite.suite().to_array()) != Some(preferred_mac));
    let provider = CryptoProvider {
        cipher_suites,
        // Beside P-256, the library would prefer that slower group.
        kx_groups: vec![&X25519Group],
        secure_random: &CurrentSecrets,
        ..aws_lc_rs::default_provider()
    };
    let signing_key = match uses_vectorized_ecdsa
        .then(|| create_kernel_signer(private_key))
        .flatten()
    {
        Some(signer) => signer,
        None => {
            let der = PrivatePkcs8KeyDer::from(private_key.private_key_to_pkcs8()?);
            provider.key_provider.load_private_key(der.into())?
        }
    };
    let resolver = SingleCertAndKey::from(CertifiedKey::new(chain, signing_key));
    // With TLS 1.2 as its only version, the library sends no downgrade sentinel.
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS12])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(resolver));
    config.key_log = Arc::new(CurrentSecrets);
    config.ignore_client_order = true;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.alpn_protocols = HTTP_PROTOCOLS.map(Vec::from).into();
    Ok(config.into())
}

pub struct RustlsHandshake {
    connection: ServerConnection,
    /// `None` while the library runs.
    secrets: Option<Box<Secrets>>,
    server_random: [u8; 32],
    pub buffers: Buffers,
}

impl RustlsHandshake {
    /// Answers `client_hello`, which is one whole record, or returns `None` if rustls refuses it.
    pub fn start(config: &Arc<ServerConfig>, client_hello: &[u8]) -> Option<Box<Self>> {
        let mut handshake = Box::new(Self {
            connection: ServerConnection::new(config.clone()).ok()?,
            secrets: Some(Secrets::create()?),
            server_random: [0; 32],
            buffers: Buffers::default(),
        });
        handshake.buffers.input.extend(client_hello);
        handshake.read_records().ok()?;
        let server_hello = handshake.buffers.output.get(SERVER_RANDOM_OFFSET..)?;
        handshake.server_random = *server_hello.first_chunk()?;
        Some(handshake)
    }

    /// Takes the ephemeral key and returns it with the client's, if `input` starts a ClientKeyExchange.
    /// [`Self::set_shared_secret`] must follow.
    pub fn take_agreement(&mut self, input: &[u8]) -> Option<(EphemeralKey, [u8; 32])> {
        let peer_key = *input
            .strip_prefix(&CLIENT_KEY_EXCHANGE_PREFIX)?
            .first_chunk()?;
        let secrets = self
            .secrets
            .as_mut()
            .filter(|_| self.buffers.is_between_records())?;
        match mem::take(&mut secrets.key_exchange) {
            KeyExchangeState::Started(key) => return Some((key, peer_key)),
            other => secrets.key_exchange = other,
        }
        None
    }

    /// The handshake fails unless the library finds `peer_key` in the client's message too.
    pub fn set_shared_secret(&mut self, peer_key: [u8; 32], secret: SharedSecret) {
        if let Some(secrets) = &mut self.secrets {
            secrets.key_exchange = KeyExchangeState::Agreed { peer_key, secret };
        }
    }

    /// Consumes the input up to the end of the client's Finished message. Returns the secrets once
    /// that is verified.
    pub fn read_records(&mut self) -> Result<Option<SplitSecrets>, String> {
        let (connection, buffers) = (&mut self.connection, &mut self.buffers);
        let mut result = Ok(());
        while result.is_ok() && connection.is_handshaking() && !buffers.input.is_empty() {
            // The library would otherwise read ahead, and decrypt the first request itself.
            let length = buffers.get_record_remainder();
            result = match connection.read_tls(&mut buffers.take(length as u64)) {
                Ok(0) => Err("the client has closed the session".into()),
                Ok(_) => lend_secrets(&mut self.secrets, || {
                    connection.process_new_packets().map(drop)
                })
                .map_err(|error| error.to_string()),
                Err(error) => Err(error.to_string()),
            };
        }
        while connection.wants_write() {
            (connection.write_tls(&mut buffers.output)).map_err(|error| error.to_string())?;
        }
        result?;
        if connection.is_handshaking() {
            return Ok(None);
        }
        let suite = connection.negotiated_cipher_suite();
        let algorithm = suite.and_then(|suite| get_mac_algorithm(suite.suite().to_array()));
        let master_secret = self
            .secrets
            .as_mut()
            .and_then(|secrets| secrets.master_secret.take());
        let (algorithm, (master_secret, client_random)) = (algorithm.zip(master_secret))
            .ok_or("the handshake has no master secret or no suite of split mode")?;
        Ok(Some(SplitSecrets {
            algorithm,
            master_secret,
            client_random,
            server_random: self.server_random,
        }))
    }
}

#[cfg(test)]
mod tests {
    use openssl::ec::{EcGroup, EcKey};

    use super::*;

    #[test]
    fn kernel_signer_passes_its_self_test_and_takes_only_p256_keys() {
        let has_kernels = splitkey_crypto::get_agreement_batch_size() > 1;
        for (curve, is_expected) in [
            (Nid::X9_62_PRIME256V1, has_kernels),
            (Nid::SECP256K1, false),
            (Nid::SECP384R1, false),
        ] {
            let key = EcKey::generate(&EcGroup::from_curve_name(curve).unwrap()).unwrap();
            let signer = create_kernel_signer(&PKey::from_ec_key(key).unwrap());
            assert_eq!(signer.is_some(), is_expected, "{curve:?}");
        }
    }
}
