//! How an edge without a certificate obtains one: it sends a [`Token`]'s secret and its public key to
//! an origin's link port.
//!
//! This is the only protocol of a link port whose client is not authenticated. It has one request and
//! one reply, each a 32-bit length and a postcard message.

mod server;
mod token;

use std::{sync::Arc, time::Duration};

use anyhow::ensure;
use rustls::{AlertDescription, ClientConfig, pki_types::ServerName, version::TLS13};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::timeout,
};
use tokio_rustls::TlsConnector;

pub use self::{
    server::JoinServer,
    token::{Secret, SecretHash, Token},
};
use crate::{
    Checkpoint, Endpoint, Role, create_crypto_provider,
    resolver::{connect_to_any, resolve_address},
};

pub const JOIN_ALPN: &str = "splitkey-join/1";
const MAX_REQUEST_LENGTH: u32 = 1 << 10;
const MAX_REPLY_LENGTH: u32 = 64 << 10;
/// From the end of the handshake until the reply is sent.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub struct JoinRequest {
    pub edge: String,
    pub secret: Secret,
    /// DER-encoded `SubjectPublicKeyInfo`.
    pub public_key: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct JoinGrant {
    pub certificate_pem: String,
    /// Every CA that the origin trusts.
    pub ca_certificate_pem: String,
    /// Of the cluster that knew the token.
    pub checkpoint: Option<Checkpoint>,
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum JoinError {
    /// Says nothing about the edge's name. An origin that is behind the others gives it for a new token.
    #[error("the token is unknown; a newer one may have replaced it")]
    UnknownToken,
    #[error("the token has expired")]
    Expired,
    /// No other origin or attempt will succeed.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Unavailable(String),
}

pub type JoinReply = Result<JoinGrant, JoinError>;

impl Token {
    /// Asks `origin` to certify `public_key`. The secret is sent only after the origin has proved its
    /// name under a CA of the token.
    pub async fn request_certificate(&self, origin: &Endpoint, public_key: &[u8]) -> JoinReply {
        let request = JoinRequest {
            edge: self.edge.clone(),
            secret: self.secret.clone(),
            public_key: public_key.into(),
        };
        let exchange = async {
            let mut config = ClientConfig::builder_with_provider(create_crypto_provider())
                .with_protocol_versions(&[&TLS13])?
                .with_root_certificates(self.create_root_store())
                .with_no_client_auth();
            config.alpn_protocols = vec![JOIN_ALPN.into()];
            let name = ServerName::try_from(Role::Origin.format_certificate_name(&origin.name))?;
            let socket = connect_to_any(resolve_address(&origin.address).await?).await?;
            let connector = TlsConnector::from(Arc::new(config));
            let mut stream =
                (connector.connect(name, socket).await).map_err(|error| {
                    match error.get_ref().and_then(|error| error.downcast_ref()) {
                        Some(rustls::Error::AlertReceived(
                            AlertDescription::NoApplicationProtocol,
                        )) => {
                            anyhow::anyhow!("its release has no join tokens")
                        }
                        _ => error.into(),
                    }
                })?;
            write_message(&mut stream, &request).await?;
            read_message(&mut stream, MAX_REPLY_LENGTH).await
        };
        let result = timeout(EXCHANGE_TIMEOUT, exchange).await;
        result
            .unwrap_or_else(|_| Err(anyhow::anyhow!("no reply within {EXCHANGE_TIMEOUT:?}")))
            .unwrap_or_else(|error| Err(JoinError::Unavailable(format!("{error:#}"))))
    }
}

async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> anyhow::Result<()> {
    let bytes = postcard::to_vec(message)?;
    stream.write_u32(bytes.len().try_into()?).await?;
    stream.write_all(&bytes).await?;
    Ok(stream.flush().await?)
}

async fn read_message<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    max_length: u32,
) -> anyhow::Result<T> {
    let length = stream.read_u32().await?;
    ensure!(
        length <= max_length,
        "a join message has {length} bytes; the limit is {max_length}"
    );
    let mut bytes = vec![0; length as usize];
    stream.read_exact(&mut bytes).await?;
    Ok(postcard::from_bytes_exact(&bytes)?)
}
