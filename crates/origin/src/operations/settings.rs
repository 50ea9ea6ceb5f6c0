//! Reads and replaces the site's replicated settings.

use std::time::Duration;

use splitkey_admin_api::settings::{GetSettings, SetSettings};
use splitkey_catalog::{
    Catalog, Command,
    admin::SETTINGS_SUBJECT,
    state::{ExtensionCommand, FormatVersion},
};
use splitkey_http::Settings;
use splitkey_link::{
    PeerIdentity,
    rpc::{Rejection, RequestId, Routes},
};
use splitkey_replication::Replicator;

use super::{propose_in_order, reject_as_invalid, reject_as_unavailable};

/// Lets the clock gain on the dates once they are as far ahead as they may be. It is bounded, because
/// a wrong clock must not block the settings.
const DATE_LEAD_DELAY: Duration = Duration::from_secs(2);
/// While a date is withheld, publishes advance the latest date with the clock. The update has this long
/// to reach the log.
const COMMIT_MARGIN_SECONDS: u64 = 3;

pub(super) fn add_routes(routes: Routes, catalog: Catalog, replicator: Replicator) -> Routes {
    let read_catalog = catalog.clone();
    routes
        .add_rpc(GetSettings, |_, ()| get_settings(read_catalog))
        .add_rpc_with_id(SetSettings, |author, id, text| {
            set_settings(catalog, replicator, author, id, text)
        })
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
    replicator: Replicator,
    author: PeerIdentity,
    id: Option<RequestId>,
    text: String,
) -> Result<(), Rejection> {
    let settings = Settings::parse(&text).map_err(reject_as_invalid)?;
    // Until the log is replayed, the local state has an earlier format.
    (catalog.read_barrier().await).map_err(reject_as_unavailable)?;
    (catalog.check_reserved_log_space(false).await).map_err(reject_as_unavailable)?;
    (catalog.require_format(settings.get_required_format()).await)
        .map_err(reject_as_unavailable)?;
    let command = match catalog.require_format(FormatVersion::THIRD).await {
        Ok(()) => create_update(&catalog, &replicator, &text).await?,
        Err(_) => ExtensionCommand::SetSiteSettings {
            text: text.into(),
            roots: settings.into_roots(),
        },
    };
    let command = catalog.attach_author(&author, Command::Extension(command));
    propose_in_order(&catalog, id, SETTINGS_SUBJECT, command).await?;
    tracing::info!("replaced the site settings");
    Ok(())
}

async fn create_update(
    catalog: &Catalog,
    replicator: &Replicator,
    text: &str,
) -> Result<ExtensionCommand, Rejection> {
    let (state, time) = tokio::join!(catalog.read_barrier(), replicator.read_majority_time());
    let state = state.map_err(reject_as_unavailable)?;
    let time = time.map_err(reject_as_unavailable)?;
    let mut update = Settings::create_update(&state, text, time).map_err(reject_as_invalid)?;
    if state.get_latest_date() >= update.max_date {
        tokio::time::sleep(DATE_LEAD_DELAY).await;
        let state = (catalog.read_barrier().await).map_err(reject_as_unavailable)?;
        let margin = state
            .get_withheld_date()
            .map_or(0, |_| COMMIT_MARGIN_SECONDS);
        update.max_date = state.get_latest_date() + 1 + margin;
    }
    Ok(ExtensionCommand::UpdateSiteSettings(update))
}
