//! A restarted origin's list of revoked edges is empty or old until its first read barrier.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use axum::{
    Extension, Router,
    extract::{Request, State},
    middleware::map_request_with_state,
};
use http::StatusCode;
use splitkey_catalog::Catalog;
use splitkey_link::{PeerIdentity, Role};

use super::{Rejection, reject_as_unavailable};

/// Makes `router` refuse edges until a read barrier has succeeded. A later loss of the quorum
/// refuses nothing, so that responses in progress can finish.
pub fn require_revocation_list(router: Router, catalog: Catalog) -> Router {
    router.route_layer(map_request_with_state(
        (catalog, Arc::default()),
        authorize_edge,
    ))
}

async fn authorize_edge(
    State((catalog, has_caught_up)): State<(Catalog, Arc<AtomicBool>)>,
    Extension(peer): Extension<PeerIdentity>,
    request: Request,
) -> Result<Request, Rejection> {
    if peer.role != Role::Edge {
        return Ok(request);
    }
    if !has_caught_up.load(Ordering::Acquire) {
        (catalog.read_barrier().await).map_err(reject_as_unavailable)?;
        has_caught_up.store(true, Ordering::Release);
    }
    // The listener's check may have preceded the barrier.
    if catalog.subscribe().borrow().is_revoked(&peer.name) {
        let message = format!("edge {} is revoked", peer.name);
        return Err((StatusCode::FORBIDDEN, message));
    }
    Ok(request)
}
