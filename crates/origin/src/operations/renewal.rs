//! Renews a peer's certificate with the same role, name, key, lifetime and grant, and issues an
//! edge's first one for a join token.

mod join;

use std::{path::PathBuf, sync::Arc, time::SystemTime};

use anyhow::Context;
use http::StatusCode;
use splitkey_admin_api::credentials::RenewCertificate;
use splitkey_catalog::Catalog;
use splitkey_link::{Authority, PeerIdentity, join::JoinServer, read_pem, rpc::Routes};
use tokio::{sync::Mutex, task::spawn_blocking};

use super::{Rejection, reject_as_unavailable};
use crate::{cluster_guard::require_expected_cluster, config::OriginConfig};

struct Issuer {
    ca_certificate: PathBuf,
    ca_private_key: Option<PathBuf>,
    catalog: Catalog,
    /// Limits the log entries that concurrent requests with one join token can cause.
    claim_lock: Mutex<()>,
    /// Held until a read of the files returns, so that a stalled disk blocks only one thread.
    read_lock: Arc<Mutex<()>>,
}

impl Issuer {
    /// The calling thread answers the control requests of all edges, so it must not wait for the disk.
    async fn require_authority(self: &Arc<Self>) -> anyhow::Result<Authority> {
        let (issuer, guard) = (self.clone(), self.read_lock.clone().lock_owned().await);
        let authority = spawn_blocking(move || (issuer.load_authority(), guard).0).await??;
        authority.context("this origin has no `ca_private_key`")
    }

    /// Reads the files each time, because a rotation replaces them.
    fn load_authority(&self) -> anyhow::Result<Option<Authority>> {
        let load = |path| Authority::from_pem(&read_pem(&self.ca_certificate)?, &read_pem(path)?);
        (self.ca_private_key.as_deref().map(load).transpose()).context("key `ca_private_key`")
    }
}

pub fn create_renewal_routes(config: &OriginConfig, catalog: Catalog) -> anyhow::Result<Routes> {
    let issuer = Arc::new(Issuer {
        ca_certificate: config.credentials.ca_certificate.clone(),
        ca_private_key: config.ca_private_key.clone(),
        catalog: catalog.clone(),
        claim_lock: Default::default(),
        read_lock: Default::default(),
    });
    issuer.load_authority()?;
    let join_issuer = issuer.clone();
    let join_server = JoinServer::new(move |request| join_issuer.clone().redeem_token(request));
    let routes =
        Routes::default().add_rpc(RenewCertificate, |peer, ()| renew_certificate(issuer, peer));
    Ok(require_expected_cluster(routes, &catalog).set_join_server(join_server))
}

async fn renew_certificate(issuer: Arc<Issuer>, peer: PeerIdentity) -> Result<String, Rejection> {
    let authority = (issuer.require_authority().await).map_err(reject_as_unavailable)?;
    // Otherwise a certificate made with a leaked CA key would survive the rotation.
    if !authority.has_issued(&peer) {
        return Err(reject_as_unavailable(
            "this origin's CA did not issue the certificate",
        ));
    }
    // The listener checked the expiry at the handshake only, and revocation against a possibly stale state.
    let state = issuer
        .catalog
        .read_barrier()
        .await
        .map_err(reject_as_unavailable)?;
    if peer.not_after < SystemTime::now() || state.is_revoked(&peer.format_revocation_key()) {
        return Err((
            StatusCode::FORBIDDEN,
            "the certificate is expired or revoked".into(),
        ));
    }
    authority
        .reissue_certificate(&peer)
        .map_err(reject_as_unavailable)
}
