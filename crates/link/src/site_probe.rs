//! Asks an origin, without a TLS handshake, whether it would only confirm a command's record of the site
//! (journal/publish-cost.md).
//!
//! The reply is not authenticated. A forged one has the effect of a refused connection, which whoever can forge
//! it can also cause: the command does not poll that origin.

use std::{collections::BTreeSet, io, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::{
    Checkpoint, Endpoint,
    resolver::{connect_to_any, resolve_address},
};

/// A request is this and a [`SiteDigest`]. No TLS record starts with its first byte.
const PREFIX: &[u8; 16] = b"splitkey-site/1\n";
const MATCH_REPLY: &[u8; 4] = b"yes\n";
/// Limits the wait for the first bytes of any connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub struct SiteDigest([u8; 32]);

/// Returns the digest of this origin's cluster, or `None` if commands must poll it. Does not block.
pub type DigestSource = Box<dyn Fn() -> Option<SiteDigest> + Send + Sync>;

impl SiteDigest {
    pub fn new(checkpoint: Checkpoint, revoked_origins: &BTreeSet<String>) -> Self {
        let content = postcard::to_vec(&(checkpoint, revoked_origins));
        Self(blake3::hash(&content.expect("both have a postcard encoding")).into())
    }

    fn encode_request(self) -> Vec<u8> {
        [&PREFIX[..], &self.0].concat()
    }

    /// Succeeds if the origin that a new connection to `origin` reaches has this digest.
    pub async fn probe_origin(self, origin: &Endpoint) -> io::Result<()> {
        let mut socket = connect_to_any(resolve_address(&origin.address).await?).await?;
        socket.write_all(&self.encode_request()).await?;
        let mut reply = [0; MATCH_REPLY.len()];
        socket.read_exact(&mut reply).await?;
        (reply == *MATCH_REPLY)
            .then_some(())
            .ok_or(io::ErrorKind::InvalidData.into())
    }
}

/// Returns false, and takes no input, unless the client of `socket` sends a probe.
pub(crate) async fn answer_probe(
    socket: &mut TcpStream,
    source: &DigestSource,
) -> io::Result<bool> {
    let exchange = async {
        let mut request = [0; PREFIX.len() + size_of::<SiteDigest>()];
        socket.peek(&mut request[..1]).await?;
        if request[0] != PREFIX[0] {
            return Ok(false);
        }
        socket.read_exact(&mut request).await?;
        if source().is_some_and(|digest| digest.encode_request() == request) {
            socket.write_all(MATCH_REPLY).await?;
        }
        Ok(true)
    };
    timeout(REQUEST_TIMEOUT, exchange).await?
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::{ClusterId, ClusterIdentity, LogPosition};

    fn create_checkpoint(id: u64, epoch: u64, index: u64) -> Checkpoint {
        Checkpoint {
            identity: ClusterIdentity {
                epoch,
                ..ClusterIdentity::new(ClusterId(id))
            },
            position: LogPosition {
                recovery_id: 1,
                term: 1,
                leader_node_id: 1,
                index,
            },
        }
    }

    #[tokio::test]
    async fn only_the_same_checkpoint_and_revocations_match() -> io::Result<()> {
        let (none, revoked) = (BTreeSet::new(), BTreeSet::from(["origin-1".into()]));
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let origin = Endpoint {
            name: "origin-0".into(),
            address: listener.local_addr()?.to_string(),
        };
        let create_digest =
            |id, epoch, index, names| SiteDigest::new(create_checkpoint(id, epoch, index), names);
        let recorded = create_digest(1, 0, 5, &none);
        for (own, is_match) in [
            (Some(recorded), true),
            (Some(create_digest(2, 0, 5, &none)), false),
            (Some(create_digest(1, 7, 5, &none)), false),
            (Some(create_digest(1, 0, 6, &none)), false),
            (Some(create_digest(1, 0, 5, &revoked)), false),
            (None, false),
        ] {
            let source: DigestSource = Box::new(move || own);
            let serve = async { answer_probe(&mut listener.accept().await?.0, &source).await };
            let (is_probe, reply) = tokio::join!(serve, recorded.probe_origin(&origin));
            assert_eq!((is_probe?, reply.is_ok()), (true, is_match));
        }
        Ok(())
    }
}
