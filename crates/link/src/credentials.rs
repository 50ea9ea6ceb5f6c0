//! A node's own certificate and the mutual TLS 1.3 connections made with it.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use futures::{FutureExt, channel::oneshot};
use rustls::{
    AlertDescription, CipherSuite, ClientConfig, ServerConfig, SignatureScheme,
    client::Resumption,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::WebPkiClientVerifier,
    sign::{CertifiedKey, SigningKey, SingleCertAndKey},
    version::TLS13,
};
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::{net::TcpStream, sync::watch, time::timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{
    ClusterRequirement, Endpoint, ExpectedCluster, OutgoingSocket, PeerIdentity, Role,
    UPGRADE_INSTRUCTION, digest,
    join::JOIN_ALPN,
    resolver::{connect_to_any, resolve_address},
    trust::TrustStore,
};

pub type ClientStream = tokio_rustls::client::TlsStream<OutgoingSocket>;
pub type ServerStream = tokio_rustls::server::TlsStream<TcpStream>;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const DEFAULT_TCP_KEEP_ALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(5));

/// What a connection between nodes carries. The ALPN identifier holds the format's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// [Frames](crate::frame), from an edge worker to an origin worker.
    Relay,
    /// A byte stream between origins.
    Consensus,
    /// HTTP/2 for [`rpc`](crate::rpc).
    Http,
    /// Segments, from [`fill::Client`](crate::fill::Client) at an edge to any node.
    Fill,
    /// Periodic calls from [`invoke_batched`](crate::rpc::Client::invoke_batched).
    Batch,
}

impl Protocol {
    const ALL: [Self; 5] = [
        Self::Relay,
        Self::Consensus,
        Self::Http,
        Self::Fill,
        Self::Batch,
    ];

    pub fn alpn(self) -> &'static str {
        match self {
            Self::Relay => "splitkey-relay/1",
            Self::Consensus => "splitkey-consensus/1",
            Self::Http => "splitkey-http/1",
            Self::Fill => "splitkey-fill/1",
            Self::Batch => "splitkey-batch/1",
        }
    }
}

/// A connection to a link port, after its handshake.
pub(crate) enum Accepted {
    Node(Protocol, PeerIdentity, ServerStream),
    /// Its client has no certificate, and may use only the [join](crate::join) protocol.
    Stranger(ServerStream),
}

/// Paths of a credential's PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CredentialFiles {
    /// Certificate of the cluster CA, or of both during a rotation.
    pub ca_certificate: PathBuf,
    pub certificate: PathBuf,
    pub private_key: PathBuf,
}

/// Reads a PEM file, without the byte order mark, indentation and line endings that editors add.
pub fn read_pem(path: &Path) -> anyhow::Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    normalize_pem(&text).with_context(|| path.display().to_string())
}

fn normalize_pem(text: &str) -> anyhow::Result<String> {
    // Concatenating files without a final newline joins two boundaries, and parsers skip the second section.
    let text = text.replace("----------BEGIN ", "-----\n-----BEGIN ");
    ensure!(
        text.matches("-----BEGIN ").count() <= text.matches("-----END ").count(),
        "the file is truncated: a BEGIN line has no END line"
    );
    let lines = text
        .split(['\r', '\n', '\u{feff}'])
        .map(str::trim)
        .filter(|line| !line.is_empty());
    Ok(lines.flat_map(|line| [line, "\n"]).collect())
}

/// Returns the rustls provider, with the cheapest cipher suite first.
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// Proves to any node which node has made a statement.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NodeSignature {
    /// In DER.
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

/// A shared, reloadable credential, and the peers that this node trusts. Open connections keep the
/// certificate that they began with.
#[derive(Clone)]
pub struct Credentials {
    configs: watch::Sender<Arc<TlsConfigs>>,
    revoked_keys: watch::Sender<BTreeSet<String>>,
    pub(crate) is_own_name_revoked: watch::Sender<bool>,
    cluster_requirement: watch::Sender<ClusterRequirement>,
}

struct TlsConfigs {
    identity: PeerIdentity,
    certificate: CertificateDer<'static>,
    signing_key: Arc<dyn SigningKey>,
    trust: TrustStore,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    public_server: Arc<ServerConfig>,
    join_server: Arc<ServerConfig>,
}

pub(crate) struct TrustChanges {
    reloads: watch::Receiver<Arc<TlsConfigs>>,
    revocations: watch::Receiver<BTreeSet<String>>,
}

impl TrustChanges {
    /// Returns after a reload or a revocation that no earlier call has reported. The [`Credentials`]
    /// must still exist.
    pub async fn wait_for_change(&mut self) {
        tokio::select! {
            _ = self.reloads.changed() => {}
            _ = self.revocations.changed() => {}
        }
    }
}

impl Credentials {
    pub fn load(files: &CredentialFiles) -> anyhow::Result<Self> {
        let CredentialFiles {
            ca_certificate,
            certificate,
            private_key,
        } = files;
        Self::from_pem(&read_pem(ca_certificate)?, &read_pem(certificate)?, &read_pem(private_key)?).with_context(|| {
            format!("cannot load ca_certificate {ca_certificate:?}, certificate {certificate:?} and private_key {private_key:?}")
        })
    }

    /// Replaces the credential in every clone. On an error the current one stays in use.
    pub fn reload(&self, files: &CredentialFiles) -> anyhow::Result<()> {
        let configs = Self::load(files)?.configs.borrow().clone();
        self.configs.send_replace(configs);
        Ok(())
    }

    pub fn from_pem(
        ca_certificate: &str,
        certificate: &str,
        private_key: &str,
    ) -> anyhow::Result<Self> {
        let trust = TrustStore::from_pem(ca_certificate)?;
        let certificate = CertificateDer::from_pem_slice(certificate.as_bytes())
            .context("certificate holds no PEM certificate")?;
        let private_key = PrivateKeyDer::from_pem_slice(private_key.as_bytes())
            .context("private_key holds no PEM private key")?;
        let identity = PeerIdentity::from_certificate(&certificate)?;
        let provider = create_crypto_provider();
        let key = CertifiedKey::from_der(vec![certificate.clone()], private_key, &provider)
            .context("private_key does not match certificate")?;
        let signing_key = key.key.clone();
        let resolver = Arc::new(SingleCertAndKey::from(key));

        let create_server = |verifier, protocols: &[&str]| {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(verifier)
                .with_cert_resolver(resolver.clone());
            server.alpn_protocols = protocols.iter().map(|&alpn| alpn.into()).collect();
            server.ignore_client_order = true;
            server.send_tls13_tickets = 0;
            anyhow::Ok(Arc::new(server))
        };
        let server = create_server(trust.verifier.clone(), &Protocol::ALL.map(Protocol::alpn))?;
        let public_server =
            create_server(WebPkiClientVerifier::no_client_auth(), &[digest::BLOB_ALPN])?;
        let join_server = create_server(WebPkiClientVerifier::no_client_auth(), &[JOIN_ALPN])?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(trust.roots.clone())
            .with_client_cert_resolver(resolver);
        client.resumption = Resumption::disabled();
        let configs = TlsConfigs {
            identity,
            certificate,
            signing_key,
            trust,
            client: Arc::new(client),
            server,
            public_server,
            join_server,
        };
        Ok(Self {
            configs: watch::Sender::new(Arc::new(configs)),
            revoked_keys: watch::Sender::default(),
            is_own_name_revoked: watch::Sender::default(),
            cluster_requirement: watch::Sender::default(),
        })
    }

    pub fn identity(&self) -> PeerIdentity {
        self.configs.borrow().identity.clone()
    }

    /// Returns when a reload has replaced `public_key`.
    pub async fn wait_for_new_key(&self, public_key: &[u8]) {
        let is_new = |configs: &Arc<TlsConfigs>| *configs.identity.public_key != *public_key;
        self.configs.subscribe().wait_for(is_new).await.ok();
    }

    /// Fails if a peer with the same `ca_certificate` would refuse this node.
    pub fn verify_own_certificate(&self) -> anyhow::Result<()> {
        let configs = self.configs.borrow().clone();
        (configs.trust.verifier)
            .verify_client_cert(&configs.certificate, &[], UnixTime::now())
            .map(drop)
            .context("ca_certificate does not validate certificate")
    }

    /// TLS uses the same key, so `message` must begin with a constant that is not 64 spaces.
    pub(crate) fn sign_message(&self, message: &[u8]) -> anyhow::Result<NodeSignature> {
        let configs = self.configs.borrow().clone();
        let signer = (configs.signing_key)
            .choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])
            .context("private_key is no P-256 key")?;
        Ok(NodeSignature {
            certificate: configs.certificate.to_vec(),
            signature: signer.sign(message)?,
        })
    }

    /// Returns the signer of `message`, whose certificate is valid now. It may be revoked.
    pub(crate) fn verify_message(
        &self,
        message: &[u8],
        signature: &NodeSignature,
    ) -> anyhow::Result<PeerIdentity> {
        let (configs, certificate) = (self.configs.borrow().clone(), &signature.certificate[..]);
        (configs.trust.find_issuer(&certificate.into()))
            .context("ca_certificate does not validate the signer's certificate")?;
        let signer = PeerIdentity::from_certificate(certificate)?;
        UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &signer.public_key)
            .verify(message, &signature.signature)
            .ok()
            .context("the signature is invalid")?;
        Ok(signer)
    }

    /// Returns false once a reload has dropped the CA of a peer that [`Self::accept`] returned.
    pub fn trusts_issuer(&self, peer: &PeerIdentity) -> bool {
        (peer.issuer.as_ref()).is_some_and(|issuer| self.configs.borrow().trust.contains(issuer))
    }

    /// Refuses the peers with these keys from now on, on open connections too.
    pub fn add_revocations(&self, keys: impl IntoIterator<Item = String>) {
        self.revoked_keys.send_if_modified(|revoked_keys| {
            let previous_count = revoked_keys.len();
            revoked_keys.extend(keys);
            revoked_keys.len() > previous_count
        });
    }

    pub fn is_revoked(&self, role: Role, name: &str) -> bool {
        (self.revoked_keys.borrow()).contains(&role.format_revocation_key(name))
    }

    /// Tells whether the latest list or refusal from any origin says that this node is revoked. Unlike
    /// [`Self::is_revoked`], it becomes false again if a restore loses the revocation.
    pub fn is_own_name_revoked(&self) -> bool {
        *self.is_own_name_revoked.borrow()
    }

    pub fn subscribe_revocations(&self) -> watch::Receiver<BTreeSet<String>> {
        self.revoked_keys.subscribe()
    }

    pub(crate) fn watch_trust(&self) -> TrustChanges {
        TrustChanges {
            reloads: self.configs.subscribe(),
            revocations: self.subscribe_revocations(),
        }
    }

    /// Applies to the later connections to origins, and ends the open ones that it rejects.
    pub fn require_cluster(&self, requirement: ClusterRequirement) {
        (self.cluster_requirement)
            .send_if_modified(|current| std::mem::replace(current, requirement) != *current);
    }

    /// Returns the acceptor for an edge's digest-mode clients, which have no certificate.
    pub fn create_public_acceptor(&self) -> TlsAcceptor {
        self.configs.borrow().public_server.clone().into()
    }

    /// Connects to `endpoint` and verifies that it has `role` and the endpoint's name. The stream
    /// fails once the peer is revoked, its CA is dropped or [`Self::require_cluster`] rejects it, or
    /// the current runtime shuts down.
    pub async fn connect(
        &self,
        endpoint: &Endpoint,
        role: Role,
        protocol: Protocol,
    ) -> io::Result<ClientStream> {
        let mut requirements = self.cluster_requirement.subscribe();
        let expected = requirements.borrow().expected;
        let (stream, peer, mut trust_sender) =
            self.open_stream(endpoint, role, protocol, expected).await?;
        let endpoint = Endpoint {
            name: endpoint.name.clone(),
            address: stream.get_ref().0.socket.peer_addr()?.to_string(),
        };
        let credentials = self.clone();
        tokio::spawn(async move {
            let rejection = requirements
                .wait_for(|requirement| requirement.rejects_connection(&endpoint.name, &expected));
            tokio::select! {
                _ = rejection.map(drop), if role == Role::Origin => {}
                () = credentials.wait_for_distrust(peer, &endpoint, protocol) => {}
                () = trust_sender.cancellation() => {}
            }
        });
        Ok(stream)
    }

    /// Returns once `peer` is revoked, or a reload has dropped its CA.
    pub async fn wait_for_refusal(&self, peer: &PeerIdentity) {
        let mut trust_changes = self.watch_trust();
        while !self.is_revoked(peer.role, &peer.name) && self.trusts_issuer(peer) {
            trust_changes.wait_for_change().await;
        }
    }

    /// Returns when an outgoing connection to `peer` must end.
    async fn wait_for_distrust(
        &self,
        mut peer: PeerIdentity,
        endpoint: &Endpoint,
        protocol: Protocol,
    ) {
        loop {
            self.wait_for_refusal(&peer).await;
            // A relay link carries downloads, so it outlives a rotation if the same socket address
            // proves the same name under a trusted CA. Other connections are just opened again.
            if protocol != Protocol::Relay || self.is_revoked(peer.role, &peer.name) {
                return;
            }
            let expected = ExpectedCluster::default();
            match Box::pin(self.open_stream(endpoint, peer.role, Protocol::Http, expected)).await {
                Ok((_, current_peer, _)) => peer = current_peer,
                Err(error) => {
                    return tracing::warn!("closing a relay link of a dropped CA: {error}");
                }
            }
        }
    }

    async fn open_stream(
        &self,
        endpoint: &Endpoint,
        role: Role,
        protocol: Protocol,
        expected: ExpectedCluster,
    ) -> io::Result<(ClientStream, PeerIdentity, oneshot::Sender<Infallible>)> {
        let run_handshake = |addresses| async move {
            if self.is_revoked(role, &endpoint.name) {
                return Err(io::Error::new(
                    io::ErrorKind::PermissionDenied,
                    "its credential is revoked",
                ));
            }
            let name = ServerName::try_from(role.format_certificate_name(&endpoint.name))
                .map_err(io::Error::other)?;
            let socket = connect_to_any(addresses).await?;
            configure_socket(&socket)?;
            select_congestion_control(&socket, protocol);
            let (socket, trust_sender) = OutgoingSocket::new(socket);
            let connector = TlsConnector::from(self.configs.borrow().client.clone());
            let mut alpn_entries = vec![protocol.alpn().into()];
            alpn_entries.extend(expected.encode_alpn().filter(|_| role == Role::Origin));
            let stream = connector
                .with_alpn(alpn_entries)
                .connect(name, socket)
                .await?;
            let peer = (self.identify_peer(stream.get_ref().1)).map_err(io::Error::other)?;
            Ok((stream, peer, trust_sender))
        };
        let connect = async {
            let addresses = resolve_address(&endpoint.address).await?;
            timeout(HANDSHAKE_TIMEOUT, run_handshake(addresses)).await?
        };
        connect.await.map_err(|error| {
            let cause = match error.get_ref().and_then(|error| error.downcast_ref()) {
                Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                    format!("its release lacks this protocol; {UPGRADE_INSTRUCTION}")
                }
                _ => error.to_string(),
            };
            let message = format!("cannot open {} to {endpoint}: {cause}", protocol.alpn());
            io::Error::new(error.kind(), message)
        })
    }

    /// Runs the server's handshake and returns the verified peer.
    pub async fn accept(
        &self,
        socket: TcpStream,
    ) -> anyhow::Result<(Protocol, PeerIdentity, ServerStream)> {
        match self.accept_client(socket, false).await? {
            Accepted::Node(protocol, peer, stream) => Ok((protocol, peer, stream)),
            Accepted::Stranger(_) => anyhow::bail!("the peer sent no certificate"),
        }
    }

    /// With `allows_join`, a client that offers only the join protocol needs no certificate.
    pub(crate) async fn accept_client(
        &self,
        socket: TcpStream,
        allows_join: bool,
    ) -> anyhow::Result<Accepted> {
        configure_socket(&socket)?;
        let handshake = async {
            let start = tokio_rustls::LazyConfigAcceptor::new(Default::default(), socket).await?;
            if allows_join
                && (start.client_hello().alpn().into_iter().flatten()).eq([JOIN_ALPN.as_bytes()])
            {
                let config = self.configs.borrow().join_server.clone();
                return Ok(Accepted::Stranger(start.into_stream(config).await?));
            }
            let offer = parse_alpn_offer(start.client_hello().alpn().into_iter().flatten());
            // The handshake runs for an unknown protocol too, so that the peer gets the alert.
            let config = self.configs.borrow().server.clone();
            let stream = start.into_stream(config).await;
            let ((protocol, expected_cluster), stream) = (offer?, stream?);
            select_congestion_control(stream.get_ref().0, protocol);
            let peer = PeerIdentity {
                expected_cluster,
                ..self.identify_peer(stream.get_ref().1)?
            };
            Ok(Accepted::Node(protocol, peer, stream))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    fn identify_peer(&self, session: &rustls::CommonState) -> anyhow::Result<PeerIdentity> {
        let certificate = (session.peer_certificates().and_then(<[_]>::first))
            .context("the peer sent no certificate")?;
        let configs = self.configs.borrow().clone();
        Ok(PeerIdentity {
            issuer: configs.trust.find_issuer(certificate),
            ..PeerIdentity::from_certificate(certificate)?
        })
    }
}

/// A client offers one protocol, and then the cluster that it expects unless that is the default.
fn parse_alpn_offer<'a>(
    entries: impl Iterator<Item = &'a [u8]>,
) -> anyhow::Result<(Protocol, ExpectedCluster)> {
    let entries = Vec::from_iter(entries.take(4));
    let protocol = (Protocol::ALL.into_iter())
        .find(|protocol| entries.first() == Some(&protocol.alpn().as_bytes()));
    let expected_cluster = match entries[..] {
        [_] => Some(ExpectedCluster::default()),
        [_, entry] => ExpectedCluster::decode_alpn(entry),
        _ => None,
    };
    protocol.zip(expected_cluster).with_context(|| {
        format!(
            "unknown link protocol {:?}: this version supports {:?}",
            Vec::from_iter(entries.iter().map(|entry| String::from_utf8_lossy(entry))),
            Protocol::ALL.map(Protocol::alpn)
        )
    })
}

/// Fills come in bursts over long paths. CUBIC, the usual default, would begin each burst in slow
/// start and collapse under loss (journal/pipelines.md), as it does on a busy relay link. A kernel
/// without BBR keeps its default.
fn select_congestion_control(socket: &TcpStream, protocol: Protocol) {
    if protocol != Protocol::Batch {
        SockRef::from(socket).set_tcp_congestion(b"bbr").ok();
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // Bulk data waits in the sender's queues, where small responses can pass it, not in the kernel.
    SockRef::from(socket).set_tcp_notsent_lowat(256 << 10)?;
    SockRef::from(socket).set_tcp_keepalive(&DEFAULT_TCP_KEEP_ALIVE)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    #[test]
    fn concatenated_certificates_are_all_read_and_a_truncated_one_is_refused() {
        let [first, second] =
            [(); 2].map(|()| Authority::generate().unwrap().get_own_certificate_pem());
        let expected = format!("{first}{second}");
        for separator in ["", "\r\n\r\n", "\u{feff}"] {
            let text = [first.trim_end(), &second].join(separator);
            assert_eq!(normalize_pem(&text).unwrap(), expected, "{separator:?}");
        }
        let error = normalize_pem(&expected[..expected.len() - 100]).unwrap_err();
        assert!(error.to_string().contains("truncated"), "{error}");
    }
}
