//! Renews a peer's certificate with the same role, name, key and lifetime.

use std::{sync::Arc, time::SystemTime};

use anyhow::Context;
use axum::{Extension, Router, extract::State, routing::post};
use http::StatusCode;
use splitkey_admin_api::credentials::get_renewal_path;
use splitkey_catalog::Catalog;
use splitkey_link::{Authority, PeerIdentity, Role, read_pem, rpc::Postcard};

use super::{Rejection, reject_as_unavailable};
use crate::config::OriginConfig;

struct Renewer {
    authority: Option<Authority>,
    catalog: Catalog,
}

pub fn create_renewal_router(config: &OriginConfig, catalog: Catalog) -> anyhow::Result<Router> {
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
    let router = (Role::ALL.into_iter()).fold(Router::new(), |router, role| {
        router.route(&get_renewal_path(role), post(renew_certificate))
    });
    Ok(router.with_state(Arc::new(Renewer { authority, catalog })))
}

async fn renew_certificate(
    State(renewer): State<Arc<Renewer>>,
    Extension(peer): Extension<PeerIdentity>,
) -> Result<Postcard<String>, Rejection> {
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
        .map(Postcard)
        .map_err(reject_as_unavailable)
}
