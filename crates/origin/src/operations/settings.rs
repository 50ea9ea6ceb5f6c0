//! Reads and replaces the site's replicated settings.

use splitkey_admin_api::settings::{GetSettings, SetSettings};
use splitkey_catalog::{Catalog, Command, state::ExtensionCommand};
use splitkey_http::Settings;
use splitkey_link::rpc::{Rejection, RequestId, Routes};

use super::{propose_in_order, reject_as_invalid, reject_as_unavailable};

pub(super) fn add_routes(routes: Routes, catalog: Catalog) -> Routes {
    let read_catalog = catalog.clone();
    routes
        .add_rpc(GetSettings, |_, ()| get_settings(read_catalog))
        .add_rpc_with_id(SetSettings, |_, id, text| set_settings(catalog, id, text))
}

async fn get_settings(catalog: Catalog) -> Result<String, Rejection> {
    let state = catalog
        .read_barrier()
        .await
        .map_err(reject_as_unavailable)?;
    Ok(state.get_site_settings().to_string())
}

async fn set_settings(
    catalog: Catalog,
    id: Option<RequestId>,
    text: String,
) -> Result<(), Rejection> {
    let settings = Settings::parse(&text).map_err(reject_as_invalid)?;
    let roots = settings.get_roots().clone();
    let command = ExtensionCommand::SetSiteSettings {
        text: text.into(),
        roots,
    };
    propose_in_order(&catalog, id, "the settings", Command::Extension(command)).await?;
    tracing::info!("replaced the site settings");
    Ok(())
}
