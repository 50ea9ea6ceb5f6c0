//! Status, revocation and credential renewal.

mod page;
mod renewal;
mod report;
mod revocation;
mod traffic;

use axum::{Router, extract::State, routing::post};
use http::StatusCode;
use splitkey_admin_api::credentials::{REVOKE_PATH, get_probe_path};
use splitkey_catalog::{Catalog, Command};
use splitkey_link::{Role, rpc::Postcard, validate_name};

pub(crate) use self::{
    page::create_page_router, renewal::create_renewal_router, report::Reporter,
    revocation::require_revocation_list,
};

type Rejection = (StatusCode, String);

pub(crate) fn create_router(catalog: Catalog) -> Router {
    let probe_quorum = async |State(catalog): State<Catalog>| {
        catalog
            .read_barrier()
            .await
            .map(|_| Postcard(()))
            .map_err(reject_as_unavailable)
    };
    let router = Router::new().route(REVOKE_PATH, post(revoke_edge));
    (Role::ALL.into_iter())
        .fold(router, |router, role| {
            router.route(&get_probe_path(role), post(probe_quorum))
        })
        .with_state(catalog)
}

async fn revoke_edge(
    State(catalog): State<Catalog>,
    Postcard(edge): Postcard<String>,
) -> Result<Postcard<()>, Rejection> {
    validate_name(&edge).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    let outcome = catalog
        .propose(Command::Revoke { edge: edge.clone() })
        .await;
    outcome
        .map_err(reject_as_unavailable)?
        .map_err(reject_as_unavailable)?;
    tracing::info!(edge, "revoked an edge");
    Ok(Postcard(()))
}

fn reject_as_unavailable(error: impl std::fmt::Display) -> Rejection {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}"))
}
