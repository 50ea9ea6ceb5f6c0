//! Status, revocation and credential renewal.

mod page;
mod renewal;
mod report;
mod revocation;
mod traffic;

use http::StatusCode;
use splitkey_admin_api::credentials::{ProbeQuorum, RevokeEdge};
use splitkey_catalog::{Catalog, Command};
use splitkey_link::{
    rpc::{Rejection, Routes},
    validate_name,
};

pub(crate) use self::{
    page::create_page_router, renewal::create_renewal_routes, report::Reporter,
    revocation::require_revocation_list,
};

pub(crate) fn create_routes(catalog: Catalog) -> Routes {
    let probed_catalog = catalog.clone();
    Routes::default()
        .add_rpc(RevokeEdge, |_, edge| revoke_edge(catalog, edge))
        .add_rpc(ProbeQuorum, async move |_, ()| {
            let result = probed_catalog.read_barrier().await;
            result.map(drop).map_err(reject_as_unavailable)
        })
}

async fn revoke_edge(catalog: Catalog, edge: String) -> Result<(), Rejection> {
    validate_name(&edge).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    let outcome = catalog
        .propose(Command::Revoke { edge: edge.clone() })
        .await;
    outcome
        .map_err(reject_as_unavailable)?
        .map_err(reject_as_unavailable)?;
    tracing::info!(edge, "revoked an edge");
    Ok(())
}

fn reject_as_unavailable(error: impl std::fmt::Display) -> Rejection {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}"))
}
