//! Status, revocation and credential renewal.

mod archive;
mod chart;
mod page;
mod removal;
mod renewal;
mod report;
mod requests;
mod revocation;
mod settings;
mod steering;
mod storage;
mod traffic;
mod window;

use http::StatusCode;
use splitkey_admin_api::credentials::ProbeQuorum;
use splitkey_catalog::{Catalog, Command, state::ExtensionCommand};
use splitkey_link::rpc::{Rejection, RequestId, Routes};
use splitkey_replication::Replicator;

pub use self::removal::{DrainForRemoval, DrainLease};
pub(crate) use self::{
    archive::Archive,
    page::create_page_router,
    removal::create_removal_routes,
    renewal::create_renewal_routes,
    report::Reporter,
    revocation::{Revocations, check_revocation, require_revocation_list},
    storage::start_storage_reports,
};

pub(crate) fn create_routes(catalog: Catalog, replicator: Replicator) -> Routes {
    let routes = revocation::create_revocation_routes(catalog.clone());
    settings::add_routes(routes, catalog.clone(), replicator).add_rpc(
        ProbeQuorum,
        async move |_, ()| {
            let result = catalog.read_barrier().await;
            result.map(drop).map_err(reject_as_unavailable)
        },
    )
}

pub(crate) async fn propose_extension(
    catalog: &Catalog,
    command: ExtensionCommand,
) -> Result<(), Rejection> {
    let result = catalog.propose(Command::Extension(command)).await;
    let outcome = result.map_err(reject_as_unavailable)?;
    outcome.map(drop).map_err(reject_as_unavailable)
}

/// Calls [`Catalog::propose_in_order`]. A request that a later one has superseded gets 409, which
/// ends its sender's attempts.
pub(crate) async fn propose_in_order(
    catalog: &Catalog,
    id: Option<RequestId>,
    subject: &str,
    command: Command,
) -> Result<(), Rejection> {
    let result = catalog.propose_in_order(id, subject, command).await;
    let Err(rejection) = result.map_err(reject_as_unavailable)? else {
        return Ok(());
    };
    // A follower may not have applied the request that has superseded this one.
    let state = (catalog.read_barrier().await).map_err(reject_as_unavailable)?;
    match id.map(|id| state.check_request_order(id, subject)) {
        Some(Err(conflict)) => Err((StatusCode::CONFLICT, conflict.to_string())),
        _ => Err(reject_as_unavailable(rejection)),
    }
}

pub(crate) fn reject_as_invalid(error: anyhow::Error) -> Rejection {
    (StatusCode::BAD_REQUEST, format!("{error:#}"))
}

pub(crate) fn reject_as_unavailable(error: impl std::fmt::Display) -> Rejection {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}"))
}
