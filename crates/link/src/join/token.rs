//! A join token and its text.

use std::{fmt, str::FromStr};

use anyhow::{Context, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use rustls::{RootCertStore, pki_types::TrustAnchor};
use serde::{Deserialize, Serialize};

use crate::{Endpoint, trust::TrustStore, validate_name};

const PREFIX: &str = "splitkey1.";
const CHECKSUM_LENGTH: usize = 4;
const MAX_TEXT_LENGTH: usize = 64 << 10;

/// Has no `Debug`, so that it reaches no log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret([u8; 32]);

/// All that the site stores of a [`Secret`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretHash([u8; 32]);

impl Secret {
    pub fn compute_hash(&self) -> SecretHash {
        SecretHash(compute_sha256(&self.0))
    }
}

/// The parts of a CA's certificate that verification needs, in DER.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct PinnedAuthority {
    subject: Vec<u8>,
    public_key: Vec<u8>,
}

/// Entitles one key to the certificate of one edge.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    pub edge: String,
    pub secret: Secret,
    pub origins: Vec<Endpoint>,
    authorities: Vec<PinnedAuthority>,
}

impl Token {
    /// Pins each CA of `ca_certificate_pem`.
    pub fn generate(
        edge: String,
        origins: Vec<Endpoint>,
        ca_certificate_pem: &str,
    ) -> anyhow::Result<Self> {
        let mut secret = Secret([0; 32]);
        aws_lc_rs::rand::fill(&mut secret.0)?;
        Ok(Self {
            edge,
            secret,
            origins,
            authorities: list_authorities(ca_certificate_pem)?,
        })
    }

    /// Whether the token pins one of the CAs of `ca_certificate_pem`.
    pub fn pins_any_authority(&self, ca_certificate_pem: &str) -> anyhow::Result<bool> {
        let authorities = list_authorities(ca_certificate_pem)?;
        Ok((authorities.iter()).any(|authority| self.authorities.contains(authority)))
    }

    pub(super) fn create_root_store(&self) -> RootCertStore {
        let anchors = self.authorities.iter().map(|authority| TrustAnchor {
            subject: authority.subject.clone().into(),
            subject_public_key_info: authority.public_key.clone().into(),
            name_constraints: None,
        });
        anchors.collect()
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_vec(self).map_err(|_| fmt::Error)?;
        bytes.extend_from_slice(&compute_sha256(&bytes)[..CHECKSUM_LENGTH]);
        write!(formatter, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

/// Ignores the white space and the byte order mark that mail programs and editors add. No error
/// repeats the text.
impl FromStr for Token {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        ensure!(
            text.len() <= MAX_TEXT_LENGTH,
            "the token exceeds {MAX_TEXT_LENGTH} bytes"
        );
        let text = text.replace(|c: char| c.is_whitespace() || c == '\u{feff}', "");
        let encoded = (text.strip_prefix(PREFIX))
            .with_context(|| format!("the token does not start with {PREFIX:?}"))?;
        let bytes = URL_SAFE_NO_PAD.decode(encoded).unwrap_or_default();
        let (body, _) = (bytes.split_last_chunk::<CHECKSUM_LENGTH>())
            .filter(|(body, checksum)| compute_sha256(body).starts_with(*checksum))
            .context("the token is truncated or mistyped")?;
        let token: Self = postcard::from_bytes_exact(body).context("the token is malformed")?;
        validate_name(&token.edge)?;
        ensure!(!token.origins.is_empty(), "the token names no origin");
        for origin in &token.origins {
            validate_name(&origin.name)?;
            // The address becomes part of a configuration file.
            (origin.address.parse::<http::uri::Authority>())
                .with_context(|| format!("the address of {} is not host:port", origin.name))?;
        }
        Ok(token)
    }
}

fn list_authorities(ca_certificate_pem: &str) -> anyhow::Result<Vec<PinnedAuthority>> {
    let trust = TrustStore::from_pem(ca_certificate_pem)?;
    let authorities = trust.roots.roots.iter().map(|anchor| PinnedAuthority {
        subject: anchor.subject.to_vec(),
        public_key: anchor.subject_public_key_info.to_vec(),
    });
    Ok(authorities.collect())
}

fn compute_sha256(bytes: &[u8]) -> [u8; 32] {
    (digest(&SHA256, bytes).as_ref().try_into()).expect("SHA-256 has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    fn create_token(address: &str) -> String {
        let origin = Endpoint {
            name: "origin-1".into(),
            address: address.into(),
        };
        let authority = Authority::generate().unwrap();
        let token = Token::generate("edge-1".into(), vec![origin], authority.certificate_pem());
        token.unwrap().to_string()
    }

    #[test]
    fn wrapped_token_is_read_and_a_damaged_one_is_refused() {
        let text = create_token("origin.example:7400");
        let wrapped = format!("\u{feff} {}\r\n  {}\n", &text[..70], &text[70..]);
        assert_eq!(wrapped.parse::<Token>().unwrap().to_string(), text);
        for index in 0..text.len() {
            let mut changed = text.clone();
            let replacement = if &text[index..=index] == "A" {
                "B"
            } else {
                "A"
            };
            changed.replace_range(index..=index, replacement);
            assert!(changed.parse::<Token>().is_err(), "character {index}");
            assert!(text[..index].parse::<Token>().is_err(), "length {index}");
        }
    }

    #[test]
    fn address_cannot_add_keys_to_a_configuration() {
        let text = create_token("a:1\" }]\ndata_directory = \"/etc");
        assert!(text.parse::<Token>().is_err());
    }
}
