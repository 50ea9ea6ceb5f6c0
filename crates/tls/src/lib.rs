//! The client-facing TLS libraries, behind a sans-I/O interface.

mod certificates;
mod client_hello;
mod ffi;
mod reader;
mod rustls_handshake;
mod session;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub use splitkey_crypto::get_agreement_batch_size;

pub use self::certificates::{CertificateSummary, KeyType, SiteCertificates};
pub use self::reader::{ReadError, RecordReader};
pub use self::session::{Established, Handshake, HandshakeProgress, OrdinarySession};

/// The `[tls]` table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TlsConfig {
    /// The site's certificates. Each serves the host names in its subject alternative names, and
    /// the first one's first name is the default. Give each host an ECDSA and an RSA certificate:
    /// browsers offer the suites of `split` mode only with RSA.
    pub certificates: Vec<CertificateFiles>,
    /// Selects HMAC-SHA1 for clients that offer HMAC-SHA256 too. Tagging their responses then takes
    /// about half the CPU time, and their tags 62% of the uplink. It is off because NIST ends the use of
    /// SHA-1 in 2030 and audits flag it, although no forgery of HMAC-SHA1 is known. Turn it on if
    /// tagging limits the origins and no policy forbids it (journal/tagging-cost.md).
    pub prefer_sha1: bool,
    /// Signs with a P-256 key by this project's kernels instead of AWS-LC, on CPUs with AVX-512 IFMA.
    /// That halves the time of a signature, which saves 6 µs per handshake on Zen 5. It is off because a
    /// flaw in a signer can disclose the site's key, and no cryptographer has audited this one. Turn
    /// it on if handshakes limit the origins and you accept that (journal/handshake-kernels.md).
    pub vectorized_ecdsa: bool,
}

/// One certificate in PEM files.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    /// The leaf certificate followed by its intermediates, such as certbot's `fullchain.pem`.
    pub certificate_chain: PathBuf,
    /// The unencrypted private key, in PKCS #8, PKCS #1 or SEC 1 form.
    pub private_key: PathBuf,
}

/// How a connection's responses reach the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The origin tags records and the edge encrypts them.
    Split,
    /// The origin sends whole records and the edge relays them.
    Passthrough,
    /// The origin sends manifests and the client reads the blobs from the edge.
    Digest,
}

impl Mode {
    pub const ALL: [Self; 3] = [Self::Split, Self::Passthrough, Self::Digest];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Split => "split",
            Self::Passthrough => "passthrough",
            Self::Digest => "digest",
        }
    }
}
