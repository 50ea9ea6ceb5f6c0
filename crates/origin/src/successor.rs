//! Lets the replaced process of a sole origin answer the first request of each of its connections.
//!
//! No other origin takes its new connections, so it cannot wait for those requests before it leaves the
//! quorum. Its successor runs their read barriers instead, and keeps their blobs.

use std::{collections::HashSet, sync::Arc, time::Duration};

use http::StatusCode;
use splitkey_catalog::{Catalog, FreshState, StateVersion};
use splitkey_link::{
    Endpoint, Role,
    rpc::{self, Limits, Route, Routes, Rpc},
};
use splitkey_store::{BlobRef, BlobStore};
use tokio::time::{sleep, timeout};

use crate::{relay::DRAIN_REQUEST_TIMEOUT, saved_pins::SavedPins};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The port stays open while a successor starts, so this many failures mean that it has exited.
const MAX_CONNECT_FAILURE_COUNT: u32 = 10;
const PIN_REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Returns whether the state is still current, after a read barrier.
struct ConfirmState;

impl Rpc for ConfirmState {
    const ROUTE: Route = Route {
        path: "/origin/successor/state",
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    };
    type Request = StateVersion;
    type Reply = bool;
}

/// Takes the blobs of responses that began after the handover.
struct ReportPins;

impl Rpc for ReportPins {
    const ROUTE: Route = Route {
        path: "/origin/successor/pins",
        ..ConfirmState::ROUTE
    };
    type Request = Vec<BlobRef>;
    type Reply = ();
}

/// Returns the routes for the replaced processes of the origin `own_name`.
pub(crate) fn create_routes(own_name: String, catalog: Catalog, pins: Arc<SavedPins>) -> Routes {
    Routes::default()
        .add_rpc(ConfirmState, async move |_, version| {
            let state = (catalog.read_barrier().await)
                .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
            Ok(state.is_unchanged_since(&version))
        })
        .add_rpc(ReportPins, async move |peer, blobs| {
            if *peer.name != own_name {
                let message = format!("only a replaced process of {own_name} may report its pins");
                return Err((StatusCode::FORBIDDEN, message));
            }
            pins.add_pins(blobs);
            Ok(())
        })
}

/// Whichever process has this origin's `endpoint`.
#[derive(Clone)]
pub(crate) struct Successor {
    pub client: rpc::Client,
    pub endpoint: Endpoint,
}

impl Successor {
    /// Returns the last state of the stopped `catalog`, unless it has changed or the successor has no quorum.
    pub async fn read_barrier(self, catalog: Catalog) -> Option<FreshState> {
        let confirm = |version| async move {
            let mut connect_failure_count = 0;
            while connect_failure_count < MAX_CONNECT_FAILURE_COUNT {
                match self
                    .client
                    .invoke(ConfirmState, &self.endpoint, &version)
                    .await
                {
                    Ok(is_current) => return is_current,
                    Err(error) => {
                        connect_failure_count += u32::from(matches!(error, rpc::Error::Connect(_)));
                        sleep(RETRY_DELAY).await;
                    }
                }
            }
            false
        };
        (timeout(DRAIN_REQUEST_TIMEOUT, catalog.confirm_last_state(confirm)).await).ok()?
    }

    /// Reports each blob that gets pinned and is not in `reported_blobs`, until this process exits.
    pub async fn report_pins(self, store: BlobStore, mut reported_blobs: HashSet<BlobRef>) {
        loop {
            sleep(PIN_REPORT_INTERVAL).await;
            let pinned_blobs = store.list_pins().into_iter().map(|(blob, _)| blob);
            let blobs = Vec::from_iter(pinned_blobs.filter(|blob| !reported_blobs.contains(blob)));
            if !blobs.is_empty()
                && self
                    .client
                    .invoke(ReportPins, &self.endpoint, &blobs)
                    .await
                    .is_ok()
            {
                reported_blobs.extend(blobs);
            }
        }
    }
}
