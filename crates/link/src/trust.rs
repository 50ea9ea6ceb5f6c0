//! The cluster CAs that a node trusts. There are two while the CA is being rotated.

use std::sync::Arc;

use anyhow::Context;
use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};

use crate::create_crypto_provider;

/// The DER certificate of a cluster CA.
pub type Issuer = Arc<[u8]>;

pub(crate) struct TrustStore {
    pub roots: Arc<RootCertStore>,
    pub verifier: Arc<dyn ClientCertVerifier>,
    issuers: Vec<(Issuer, Arc<dyn ClientCertVerifier>)>,
}

impl TrustStore {
    pub fn from_pem(certificates: &str) -> anyhow::Result<Self> {
        let create_verifier = |roots| {
            WebPkiClientVerifier::builder_with_provider(roots, create_crypto_provider())
                .build()
                .context("ca_certificate holds no PEM certificate")
        };
        let (mut roots, mut issuers) = (RootCertStore::empty(), Vec::new());
        for certificate in CertificateDer::pem_slice_iter(certificates.as_bytes()) {
            let certificate = certificate.context("invalid ca_certificate")?;
            let mut root = RootCertStore::empty();
            (root.add(certificate.clone())).context("invalid ca_certificate")?;
            roots.extend(root.roots.clone());
            issuers.push((certificate[..].into(), create_verifier(root.into())?));
        }
        let roots = Arc::new(roots);
        Ok(Self {
            verifier: create_verifier(roots.clone())?,
            roots,
            issuers,
        })
    }

    /// Checks signatures, because whoever holds one CA's key can write the other's name and key
    /// identifier into a certificate.
    pub fn find_issuer(&self, certificate: &CertificateDer) -> Option<Issuer> {
        self.find_issuer_at(certificate, UnixTime::now())
    }

    pub fn find_issuer_at(&self, certificate: &CertificateDer, time: UnixTime) -> Option<Issuer> {
        let (issuer, _) = self
            .issuers
            .iter()
            .find(|(_, verifier)| (verifier.verify_client_cert(certificate, &[], time)).is_ok())?;
        Some(issuer.clone())
    }

    pub fn contains(&self, issuer: &Issuer) -> bool {
        self.issuers.iter().any(|(trusted, _)| trusted == issuer)
    }
}
