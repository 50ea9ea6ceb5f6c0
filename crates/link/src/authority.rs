//! The cluster's certificate authority.

use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SubjectPublicKeyInfo,
};
use time::OffsetDateTime;

use crate::{Role, validate_name};

/// Certificates are backdated so that a node whose clock is behind accepts a new one.
pub(crate) const BACKDATE: Duration = Duration::from_hours(24);
const AUTHORITY_LIFETIME: Duration = Duration::from_hours(20 * 365 * 24);

/// Issues node certificates. Its private key stays with the site.
pub struct Authority {
    certificate_pem: String,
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
        Ok(Self {
            certificate_pem: parameters.self_signed(&key)?.pem(),
            issuer: Issuer::new(parameters, key),
        })
    }

    pub fn from_pem(certificate_pem: &str, private_key_pem: &str) -> anyhow::Result<Self> {
        let key = KeyPair::from_pem(private_key_pem)?;
        let (_, certificate) = x509_parser::pem::parse_x509_pem(certificate_pem.as_bytes())?;
        anyhow::ensure!(
            certificate.parse_x509()?.public_key().raw == key.subject_public_key_info(),
            "the private key does not match the CA's certificate"
        );
        Ok(Self {
            certificate_pem: certificate_pem.to_owned(),
            issuer: Issuer::from_ca_cert_pem(certificate_pem, key)?,
        })
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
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
    ) -> anyhow::Result<IssuedCredential> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        Ok(IssuedCredential {
            certificate_pem: self.issue_certificate(
                role,
                name,
                &key.subject_public_key_info(),
                lifetime,
            )?,
            private_key_pem: key.serialize_pem(),
        })
    }

    /// Issues a credential for use in this process.
    pub fn issue_parsed_credentials(
        &self,
        role: Role,
        name: &str,
        lifetime: Duration,
    ) -> anyhow::Result<crate::Credentials> {
        let issued = self.issue_credential(role, name, lifetime)?;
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
    ) -> anyhow::Result<String> {
        validate_name(name)?;
        // The common name holds a space, so that no client can take it for a host name.
        let mut parameters = create_parameters(
            &format!("splitkey {role}"),
            vec![role.format_certificate_name(name)],
            lifetime,
        )?;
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
