//! Roles and names of nodes, as their certificates state them.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use rustls::pki_types::{CertificateDer, UnixTime, pem::PemObject};
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;

use crate::{
    ExpectedCluster, Grant,
    grant::GRANT_ATTRIBUTE,
    trust::{Issuer, TrustStore},
};

/// `.invalid` is reserved (RFC 6761), so a node's certificate can never match a site's host name.
const NAME_SUFFIX: &str = ".splitkey.invalid";
const MAX_NAME_LENGTH: usize = 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Origin,
    Edge,
    /// Administers the cluster, and may publish anywhere. Its certificates say `publisher`.
    Admin,
    /// May only publish, below the prefixes of its [`Grant`].
    Publisher,
    /// A DNS server, which may only read the list of edges.
    Steering,
}

impl Role {
    pub const ALL: [Self; 5] = [
        Self::Origin,
        Self::Edge,
        Self::Admin,
        Self::Publisher,
        Self::Steering,
    ];

    /// Returns the label in certificates, revocation keys and metrics. Messages use [`fmt::Display`].
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Origin => "origin",
            Self::Edge => "edge",
            Self::Admin => "publisher",
            Self::Publisher => "scoped-publisher",
            Self::Steering => "steering",
        }
    }

    /// Returns the entry for `name` in the list of revoked credentials. Administrators and
    /// publishers share their names.
    pub fn format_revocation_key(self, name: &str) -> String {
        match self {
            Self::Edge => name.into(),
            Self::Publisher => Self::Admin.format_revocation_key(name),
            _ => format!("{}/{name}", self.as_str()),
        }
    }

    pub fn parse_revocation_key(key: &str) -> anyhow::Result<(Self, &str)> {
        let name = key.rsplit_once('/').map_or(key, |(_, name)| name);
        validate_name(name)?;
        let role = (Self::ALL.into_iter()).find(|role| role.format_revocation_key(name) == key);
        Ok((
            role.with_context(|| format!("unknown role in {key:?}"))?,
            name,
        ))
    }

    /// Returns the DNS name in the certificate of the node with this role and `name`.
    pub(crate) fn format_certificate_name(self, name: &str) -> String {
        format!("{name}.{}{NAME_SUFFIX}", self.as_str())
    }
}

/// The name that `enroll --role` takes.
impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Admin => "admin",
            Self::Publisher => "publisher",
            _ => self.as_str(),
        })
    }
}

/// Checks the name of a node or region.
pub fn validate_name(name: &str) -> anyhow::Result<()> {
    let is_valid_label = |label: &str| {
        !label.is_empty()
            && !label.starts_with('-')
            && !label.ends_with('-')
            && label
                .bytes()
                .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
    };
    ensure!(
        name.len() <= MAX_NAME_LENGTH && name.split('.').all(is_valid_label),
        "invalid name {name:?}: expected 1 to {MAX_NAME_LENGTH} lowercase letters and digits, \
         optionally separated by hyphens or dots"
    );
    Ok(())
}

/// A node's name, which its certificate must confirm, and its link address as `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    pub name: String,
    pub address: String,
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({})", self.name, self.address)
    }
}

/// The subject of a cluster certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerIdentity {
    pub role: Role,
    pub name: Arc<str>,
    /// DER-encoded `SubjectPublicKeyInfo`.
    pub public_key: Arc<[u8]>,
    pub not_before: SystemTime,
    pub not_after: SystemTime,
    pub grant: Arc<Grant>,
    /// The CA whose signature a listener has verified.
    pub issuer: Option<Issuer>,
    /// What the peer stated in the handshake of an accepted connection.
    pub expected_cluster: ExpectedCluster,
}

impl PeerIdentity {
    pub fn format_revocation_key(&self) -> String {
        self.role.format_revocation_key(&self.name)
    }

    /// Returns the paths below which this peer may publish, or `None` if it may publish anywhere.
    pub fn get_prefixes(&self) -> Option<&[String]> {
        match (self.role, &*self.grant) {
            (Role::Origin | Role::Admin, _) => None,
            (Role::Publisher, Grant::Prefixes(prefixes)) => Some(prefixes),
            _ => Some(&[]),
        }
    }

    /// Parses the first certificate of a PEM file without verifying it.
    pub fn from_pem(text: &str) -> anyhow::Result<Self> {
        Self::from_certificate(
            &x509_parser::pem::parse_x509_pem(text.as_bytes())?
                .1
                .contents,
        )
    }

    /// Like [`Self::from_pem`], but fails unless one of `ca_certificates` signed it. It may have expired.
    pub fn from_signed_pem(text: &str, ca_certificates: &str) -> anyhow::Result<Self> {
        let certificate = CertificateDer::from_pem_slice(text.as_bytes())?;
        let identity = Self::from_certificate(&certificate)?;
        let time =
            UnixTime::since_unix_epoch(identity.not_after.duration_since(SystemTime::UNIX_EPOCH)?);
        (TrustStore::from_pem(ca_certificates)?.find_issuer_at(&certificate, time))
            .context("the certificate is from another CA")?;
        Ok(identity)
    }

    /// Returns the time from the certificate's issuance to its expiry.
    pub fn get_lifetime(&self) -> Duration {
        self.not_after
            .duration_since(self.not_before + crate::authority::BACKDATE)
            .unwrap_or_default()
    }

    /// Parses a DER certificate without verifying it.
    pub fn from_certificate(der: &[u8]) -> anyhow::Result<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der)?;
        let names = certificate.subject_alternative_name()?;
        let (name, role) = names
            .and_then(|names| match names.value.general_names.as_slice() {
                [GeneralName::DNSName(name)] => name.strip_suffix(NAME_SUFFIX)?.rsplit_once('.'),
                _ => None,
            })
            .context("the certificate is not a splitkey node certificate")?;
        let grant = certificate.subject().iter_attributes().find(|attribute| {
            (attribute.attr_type().iter()).is_some_and(|arcs| arcs.eq(GRANT_ATTRIBUTE))
        });
        let grant = match grant {
            Some(attribute) => serde_json::from_str(attribute.as_str()?)
                .context("the certificate has an unknown grant")?,
            None => Grant::None,
        };
        Ok(Self {
            grant: Arc::new(grant),
            issuer: None,
            expected_cluster: ExpectedCluster::default(),
            role: Role::ALL
                .into_iter()
                .find(|candidate| candidate.as_str() == role)
                .with_context(|| format!("unknown role {role:?} in the certificate"))?,
            name: name.into(),
            public_key: certificate.public_key().raw.into(),
            not_before: certificate.validity().not_before.to_datetime().into(),
            not_after: certificate.validity().not_after.to_datetime().into(),
        })
    }
}
