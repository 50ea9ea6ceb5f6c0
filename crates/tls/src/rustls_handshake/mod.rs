//! The most common handshake, `split` mode with an ECDSA certificate, on rustls, whose state machine
//! takes a fraction of OpenSSL's time (journal/tls-library.md). OpenSSL gets every ClientHello that
//! rustls does not accept, so this module changes no client's mode, suite or certificate.

mod cbc_suites;

use std::{
    io::Read,
    sync::{Arc, OnceLock},
};

use rustls::{
    KeyLog, ServerConfig, ServerConnection,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer},
    server::NoServerSessionStorage,
};
use splitkey_record::MacAlgorithm;
use zeroize::Zeroizing;

use crate::{
    client_hello::{HTTP_PROTOCOLS, get_mac_algorithm},
    session::{Buffers, SplitSecrets},
};

/// The record header, the handshake header and the version precede a ServerHello's random.
const SERVER_RANDOM_OFFSET: usize = 5 + 4 + 2;

/// Fails if rustls cannot sign with the curve of `private_key`.
pub fn build_config(
    chain: Vec<CertificateDer<'static>>,
    private_key: PrivatePkcs8KeyDer<'static>,
    preferred_mac: MacAlgorithm,
) -> Result<ServerConfig, rustls::Error> {
    let mut cipher_suites = cbc_suites::SUITES.clone();
    cipher_suites
        .sort_by_key(|suite| get_mac_algorithm(suite.suite().to_array()) != Some(preferred_mac));
    let provider = CryptoProvider {
        cipher_suites,
        // Beside P-256, the library would prefer that slower group.
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    };
    // With TLS 1.2 as its only version, the library sends no downgrade sentinel.
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS12])?
        .with_no_client_auth()
        .with_single_cert(chain, private_key.into())?;
    config.ignore_client_order = true;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.alpn_protocols = HTTP_PROTOCOLS.map(Vec::from).into();
    Ok(config)
}

/// Receives one handshake's client random and master secret. rustls exports the keys of AEAD suites only.
#[derive(Default)]
struct SecretReceiver(OnceLock<([u8; 32], Zeroizing<[u8; 48]>)>);

impl KeyLog for SecretReceiver {
    fn log(&self, _label: &str, client_random: &[u8], secret: &[u8]) {
        if let (Ok(client_random), Ok(secret)) = (client_random.try_into(), secret.try_into()) {
            self.0
                .get_or_init(|| (client_random, Zeroizing::new(secret)));
        }
    }
}

impl std::fmt::Debug for SecretReceiver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("SecretReceiver")
    }
}

pub struct RustlsHandshake {
    connection: ServerConnection,
    secrets: Arc<SecretReceiver>,
    server_random: [u8; 32],
    pub buffers: Buffers,
}

impl RustlsHandshake {
    /// Answers `client_hello`, which is one whole record, or returns `None` if rustls refuses it.
    pub fn start(config: &ServerConfig, client_hello: &[u8]) -> Option<Self> {
        let (mut config, secrets) = (config.clone(), Arc::<SecretReceiver>::default());
        config.key_log = secrets.clone();
        let mut handshake = Self {
            connection: ServerConnection::new(config.into()).ok()?,
            secrets,
            server_random: [0; 32],
            buffers: Buffers::default(),
        };
        handshake.buffers.input.extend(client_hello);
        handshake.read_records().ok()?;
        let server_hello = handshake.buffers.output.get(SERVER_RANDOM_OFFSET..)?;
        handshake.server_random = *server_hello.first_chunk()?;
        Some(handshake)
    }

    /// Consumes the input up to the end of the client's Finished message. Returns the secrets once
    /// that is verified.
    pub fn read_records(&mut self) -> Result<Option<SplitSecrets>, String> {
        let (connection, buffers) = (&mut self.connection, &mut self.buffers);
        let mut result = Ok(());
        while result.is_ok() && connection.is_handshaking() && !buffers.input.is_empty() {
            // The library would otherwise read ahead, and decrypt the first request itself.
            let length = buffers.get_record_part_length();
            result = match connection.read_tls(&mut buffers.take(length as u64)) {
                Ok(0) => Err("the client has closed the session".into()),
                Ok(_) => {
                    (connection.process_new_packets().map(drop)).map_err(|error| error.to_string())
                }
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
        let (algorithm, (client_random, master_secret)) = (algorithm.zip(self.secrets.0.get()))
            .ok_or("the handshake has no master secret or no suite of split mode")?;
        Ok(Some(SplitSecrets {
            algorithm,
            master_secret: master_secret.clone(),
            client_random: *client_random,
            server_random: self.server_random,
        }))
    }
}
