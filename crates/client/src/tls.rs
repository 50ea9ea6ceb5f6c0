//! TLS settings: the site is verified by its certificate chain, an edge by its pinned key.

use std::{path::Path, sync::Arc};

use anyhow::{Context, ensure};
use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, RootCertStore, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};
use splitkey_link::{
    create_crypto_provider,
    digest::{BLOB_ALPN, MANIFEST_ALPN, compute_key_fingerprint},
    read_pem,
};
use tokio_rustls::TlsConnector;

/// Returns the certificates in the PEM file `ca_certificates`, or else the system's trust store.
pub fn load_trusted_certificates(
    ca_certificates: Option<&Path>,
) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let Some(path) = ca_certificates else {
        let certificates = rustls_native_certs::load_native_certs().certs;
        ensure!(
            !certificates.is_empty(),
            "the system trust store holds no certificate"
        );
        return Ok(certificates);
    };
    let certificates = CertificateDer::pem_slice_iter(read_pem(path)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .with_context(|| format!("invalid PEM in {}", path.display()))?;
    ensure!(
        !certificates.is_empty(),
        "{} holds no PEM certificate",
        path.display()
    );
    Ok(certificates)
}

pub(crate) fn create_site_connector(
    ca_certificates: Option<&Path>,
) -> anyhow::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(load_trusted_certificates(ca_certificates)?);
    let mut config = ClientConfig::builder_with_provider(create_crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![MANIFEST_ALPN.into(), b"http/1.1".into()];
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Accepts any key that the server holds, so that the handshake need not wait for the manifest.
/// The caller compares [`get_key_fingerprint`] with the manifest's before it sends anything.
pub(crate) fn create_edge_connector() -> TlsConnector {
    let provider = create_crypto_provider();
    let verifier = AnyKeyVerifier {
        algorithms: provider.signature_verification_algorithms,
    };
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.alpn_protocols = vec![BLOB_ALPN.into()];
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
}

pub(crate) fn get_key_fingerprint(connection: &ClientConnection) -> Option<[u8; 32]> {
    let certificate = ParsedCertificate::try_from(connection.peer_certificates()?.first()?).ok()?;
    Some(compute_key_fingerprint(
        &certificate.subject_public_key_info(),
    ))
}

#[derive(Debug)]
struct AnyKeyVerifier {
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for AnyKeyVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
