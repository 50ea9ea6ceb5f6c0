//! Client TLS settings that make an origin choose each of its modes.

use std::{
    collections::VecDeque,
    io::{self, Read, Write},
    path::Path,
};

use anyhow::{Context, Result};
use openssl::ssl::{
    Ssl, SslContext, SslContextBuilder, SslMethod, SslMode, SslVerifyMode, SslVersion,
};
use serde::{Deserialize, Serialize};

/// What a client offers. Like real clients, each also offers TLS 1.3, which nginx selects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Split mode with HMAC-SHA1
    Sha1,
    /// Split mode with HMAC-SHA256
    Sha256,
    /// Passthrough mode
    Tls13,
}

impl Mode {
    pub const ALL: [Self; 3] = [Self::Sha1, Self::Sha256, Self::Tls13];

    /// Returns settings that trust only the CA in the PEM file `ca_certificate`.
    pub fn create_context_builder(self, ca_certificate: &Path) -> Result<SslContextBuilder> {
        let mut builder = SslContext::builder(SslMethod::tls_client())?;
        builder.set_verify(SslVerifyMode::PEER);
        builder
            .set_ca_file(ca_certificate)
            .with_context(|| format!("cannot load CA certificate {}", ca_certificate.display()))?;
        builder.set_mode(SslMode::RELEASE_BUFFERS | SslMode::AUTO_RETRY);
        builder.set_groups_list("X25519:P-256")?;
        builder.set_ciphersuites("TLS_AES_128_GCM_SHA256")?;
        builder.set_alpn_protos(b"\x08http/1.1")?;
        match self {
            Self::Sha1 => builder.set_cipher_list("ECDHE-ECDSA-AES128-SHA:ECDHE-RSA-AES128-SHA"),
            Self::Sha256 => {
                builder.set_cipher_list("ECDHE-ECDSA-AES128-SHA256:ECDHE-RSA-AES128-SHA256")
            }
            Self::Tls13 => builder.set_min_proto_version(Some(SslVersion::TLS1_3)),
        }?;
        Ok(builder)
    }
}

/// Creates a session that sends `hostname` as SNI and requires it in the certificate.
pub fn create_session(context: &SslContext, hostname: &str) -> Result<Ssl> {
    let mut session = Ssl::new(context)?;
    session.set_hostname(hostname)?;
    session.param_mut().set_host(hostname)?;
    Ok(session)
}

/// The transport of a TLS client without a socket. A read of empty `input` returns `WouldBlock`.
#[derive(Default)]
pub struct MemoryTransport {
    pub input: VecDeque<u8>,
    pub output: Vec<u8>,
}

impl Read for MemoryTransport {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.input.read(buffer)? {
            0 => Err(io::ErrorKind::WouldBlock.into()),
            length => Ok(length),
        }
    }
}

impl Write for MemoryTransport {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.output.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
