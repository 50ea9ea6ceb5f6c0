//! Renews a peer's certificate with the same role, name, key and lifetime.

use std::{sync::Arc, time::SystemTime};

use anyhow::Context;
use http::StatusCode;
use splitkey_admin_api::credentials::RenewCertificate;
use splitkey_catalog::Catalog;
use splitkey_link::{Authority, PeerIdentity, Role, read_pem, rpc::Routes};

use super::{Rejection, reject_as_unavailable};
use crate::config::OriginConfig;

struct Renewer {
    authority: Option<Authority>,
    catalog: Catalog,
}

pub fn create_renewal_routes(config: &OriginConfig, catalog: Catalog) -> anyhow::Result<Routes> {
    let load_authority = |path| {
        Authority::from_pem(
            &read_pem(&config.credentials.ca_certificate)?,
            &read_pem(path)?,
        )
    };
    let authority = (config
        .ca_private_key
        .as_deref()
        .map(load_authority)
        .transpose())
    .context("key `ca_private_key`")?;
    let renewer = Arc::new(Renewer { authority, catalog });
    Ok(Routes::default().add_rpc(RenewCertificate, |peer, ()| {
        renew_certificate(renewer, peer)
    }))
}

async fn renew_certificate(renewer: Arc<Renewer>, peer: PeerIdentity) -> Result<String, Rejection> {
    let authority = (renewer.authority.as_ref())
        .ok_or_else(|| reject_as_unavailable("this origin has no `ca_private_key`"))?;
    // The listener checked the expiry at the handshake only, and revocation against a possibly stale state.
    let state = renewer
        .catalog
        .read_barrier()
        .await
        .map_err(reject_as_unavailable)?;
    if peer.not_after < SystemTime::now()
        || (peer.role == Role::Edge && state.is_revoked(&peer.name))
    {
        return Err((
            StatusCode::FORBIDDEN,
            "the certificate is expired or revoked".into(),
        ));
    }
    authority
        .issue_certificate(peer.role, &peer.name, &peer.public_key, peer.get_lifetime())
        .map_err(reject_as_unavailable)
}
