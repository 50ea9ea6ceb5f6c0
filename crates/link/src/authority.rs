//! The cluster's certificate authority.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SubjectPublicKeyInfo,
};
use time::OffsetDateTime;

use crate::{Grant, PeerIdentity, Role, grant::GRANT_ATTRIBUTE, validate_name};

/// Certificates are backdated so that a node whose clock is behind accepts a new one.
pub(crate) const BACKDATE: Duration = Duration::from_hours(24);
const AUTHORITY_LIFETIME: Duration = Duration::from_hours(20 * 365 * 24);

/// Issues node certificates. Its private key stays with the site.
pub struct Authority {
    /// Every trusted CA's certificate, this one's included.
    certificate_pem: String,
    certificate: pem::Pem,
    issuer: Issuer<'static, KeyPair>,
}

pub struct IssuedCredential {
    pub certificate_pem: String,
    pub private_key_pem: String,
}

impl Authority {
    pub fn generate() -> anyhow::Result<Self> {
        let mut parameters =
            create_parameters("splitkey cluster CA", Vec::new(), AUTHORITY_LIFETIME)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        Self::from_pem(&parameters.self_signed(&key)?.pem(), &key.serialize_pem())
    }

    pub fn from_pem(certificate_pem: &str, private_key_pem: &str) -> anyhow::Result<Self> {
        let key = KeyPair::from_pem(private_key_pem)?;
        let has_key = |certificate: &pem::Pem| {
            x509_parser::parse_x509_certificate(certificate.contents())
                .is_ok_and(|(_, parsed)| parsed.public_key().raw == key.subject_public_key_info())
        };
        let certificate = (pem::parse_many(certificate_pem)?.into_iter().find(has_key))
            .context("the private key does not match the CA's certificate")?;
        Ok(Self {
            certificate_pem: certificate_pem.to_owned(),
            issuer: Issuer::from_ca_cert_der(&certificate.contents().into(), key)?,
            certificate,
        })
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    pub fn get_own_certificate_pem(&self) -> String {
        let format = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        pem::encode_config(&self.certificate, format)
    }

    /// Returns the hash that [`Self::hash_issuer`] gives for the peers that this CA has certified.
    pub fn compute_hash(&self) -> [u8; 32] {
        blake3::hash(self.certificate.contents()).into()
    }

    pub fn hash_issuer(peer: &PeerIdentity) -> Option<[u8; 32]> {
        Some(blake3::hash(peer.issuer.as_ref()?).into())
    }

    pub fn has_issued(&self, peer: &PeerIdentity) -> bool {
        peer.issuer.as_deref() == Some(self.certificate.contents())
    }

    /// Returns a PEM private key and its DER `SubjectPublicKeyInfo`.
    pub fn generate_node_key() -> anyhow::Result<(String, Arc<[u8]>)> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        Ok((key.serialize_pem(), key.subject_public_key_info().into()))
    }

    /// Returns the DER `SubjectPublicKeyInfo` of a PEM private key.
    pub fn derive_public_key(private_key_pem: &str) -> anyhow::Result<Vec<u8>> {
        Ok(KeyPair::from_pem(private_key_pem)?.subject_public_key_info())
    }

    pub fn private_key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Generates a key and certifies it.
    pub fn issue_credential(
        &self,
        role: Role,
        name: &str,
        lifetime: Duration,
        grant: &Grant,
    ) -> anyhow::Result<IssuedCredential> {
        let (private_key_pem, public_key) = Self::generate_node_key()?;
        Ok(IssuedCredential {
            certificate_pem: self.issue_certificate(role, name, &public_key, lifetime, grant)?,
            private_key_pem,
        })
    }

    /// Returns a PEM certificate with the role, name, key, lifetime and grant of `peer`.
    pub fn reissue_certificate(&self, peer: &PeerIdentity) -> anyhow::Result<String> {
        self.issue_certificate(
            peer.role,
            &peer.name,
            &peer.public_key,
            peer.get_lifetime(),
            &peer.grant,
        )
    }

    /// Issues a credential for use in this process.
    pub fn issue_parsed_credentials(
        &self,
        role: Role,
        name: &str,
        lifetime: Duration,
    ) -> anyhow::Result<crate::Credentials> {
        let issued = self.issue_credential(role, name, lifetime, &Grant::AnyPlacement)?;
        crate::Credentials::from_pem(
            self.certificate_pem(),
            &issued.certificate_pem,
            &issued.private_key_pem,
        )
    }

    /// Returns a PEM certificate for `public_key`, a DER-encoded `SubjectPublicKeyInfo`.
    pub fn issue_certificate(
        &self,
        role: Role,
        name: &str,
        public_key: &[u8],
        lifetime: Duration,
        grant: &Grant,
    ) -> anyhow::Result<String> {
        validate_name(name)?;
        // The common name holds a space, so that no client can take it for a host name.
        let mut parameters = create_parameters(
            &format!("splitkey {}", role.as_str()),
            vec![role.format_certificate_name(name)],
            lifetime,
        )?;
        if *grant != Grant::None {
            let attribute = DnType::from_oid(&GRANT_ATTRIBUTE);
            (parameters.distinguished_name).push(attribute, serde_json::to_string(grant)?);
        }
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let public_key = SubjectPublicKeyInfo::from_der(public_key)?;
        Ok(parameters.signed_by(&public_key, &self.issuer)?.pem())
    }
}

fn create_parameters(
    common_name: &str,
    dns_names: Vec<String>,
    lifetime: Duration,
) -> anyhow::Result<CertificateParams> {
    let mut parameters = CertificateParams::new(dns_names)?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    // rcgen derives the default serial number from the key, which a renewal keeps.
    let mut serial_number = vec![0; 16];
    aws_lc_rs::rand::fill(&mut serial_number)?;
    parameters.serial_number = Some(serial_number.into());
    let now = OffsetDateTime::now_utc();
    parameters.not_before = now - BACKDATE;
    parameters.not_after = now.checked_add(lifetime.try_into()?).ok_or_else(|| {
        anyhow::anyhow!("certificate lifetime {lifetime:?} ends after the year 9999")
    })?;
    Ok(parameters)
}
