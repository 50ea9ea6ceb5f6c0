//! This origin's view of the edges. It is soft state, rebuilt from heartbeats after a restart.

mod registry;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Extension, Router, extract::State, routing::post};
use http::StatusCode;
use parking_lot::Mutex;
use splitkey_catalog::{Catalog, state::CatalogState};
use splitkey_link::{
    PeerIdentity,
    digest::TokenSigner,
    fleet::{EdgeStatus, FleetStatus, HEARTBEAT_PATH, Heartbeat, HeartbeatReply, STEERING_PATH},
    rpc::{self, Postcard},
};
use tokio::sync::watch;

use self::registry::Registry;
use crate::metrics::{SentKind, count_sent_bytes};

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Fleet {
    registry: Arc<Mutex<Registry>>,
    token_signer: Arc<TokenSigner>,
    state: watch::Receiver<Arc<CatalogState>>,
}

impl Fleet {
    /// Must be called on a tokio runtime.
    pub fn start(catalog: Catalog, token_signer: Arc<TokenSigner>) -> Self {
        let registry = Arc::new(Mutex::new(Registry::new(rand::random_range(1..u64::MAX))));
        let fleet = Self {
            registry: registry.clone(),
            token_signer,
            state: catalog.subscribe(),
        };
        let (state, cluster) = (catalog.subscribe(), catalog.subscribe_cluster());
        splitkey_link::spawn_supervised(async move {
            loop {
                tokio::time::sleep(UPDATE_INTERVAL).await;
                let mut registry = registry.lock();
                registry.expire_edges(Instant::now());
                registry.revoke_edges(state.borrow().get_revoked_edges());
                registry.set_origins(
                    cluster
                        .borrow()
                        .members
                        .iter()
                        .map(|member| member.endpoint.clone())
                        .collect(),
                );
            }
        });
        fleet
    }

    pub fn router(&self) -> Router {
        Router::new()
            .route(HEARTBEAT_PATH, post(handle_heartbeat))
            .route(
                STEERING_PATH,
                post(async |State(fleet): State<Self>| Postcard(fleet.get_status())),
            )
            .with_state(self.clone())
    }

    /// Returns the edges heard from in the last day, sorted by name.
    pub fn get_edges(&self) -> Vec<EdgeStatus> {
        self.get_status().edges
    }

    fn get_status(&self) -> FleetStatus {
        self.registry.lock().get_status(Instant::now())
    }
}

async fn handle_heartbeat(
    State(fleet): State<Fleet>,
    Extension(edge): Extension<PeerIdentity>,
    Postcard(heartbeat): Postcard<Heartbeat>,
) -> Result<Postcard<HeartbeatReply>, (StatusCode, String)> {
    let result = {
        let mut registry = fleet.registry.lock();
        // An edge serves its peers after its first snapshot, which must have every revocation.
        registry.revoke_edges(fleet.state.borrow().get_revoked_edges());
        registry.handle_heartbeat(&edge.name, heartbeat, Instant::now())
    };
    let delta = result.map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))?;
    let reply = HeartbeatReply {
        token_key: fleet.token_signer.get_public_key(),
        delta,
    };
    count_sent_bytes(SentKind::Control, rpc::estimate_wire_length(&reply));
    Ok(Postcard(reply))
}
