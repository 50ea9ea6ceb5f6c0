//! This origin's view of the edges. The registry is soft state, rebuilt from heartbeats after a restart;
//! the roster is in the catalog.

mod conditions;
mod forwarding;
mod registry;
mod roster;
mod slow_edges;
mod slow_origins;

use std::{sync::Arc, time::Instant};

use parking_lot::{Mutex, MutexGuard};
use splitkey_admin_api::credentials::{AssignPlacement, GetAssignedPlacement};
use splitkey_catalog::{
    Catalog, Command,
    state::{CatalogState, ExtensionCommand, FormatVersion},
};
use splitkey_link::{
    Grant, PeerIdentity, Placement, Role,
    digest::TokenSigner,
    fleet::{
        Cursor, EdgeStatus, FleetStatus, GetFleetStatus, Heartbeat, HeartbeatReply, SendHeartbeat,
        ShareHeartbeat, SharedHeartbeatReply,
    },
    revocation::{self, PollRevocations, RevocationList},
    rpc::{self, Rejection, Routes},
    validate_name,
};
use tokio::sync::{Notify, watch};

use self::{
    forwarding::{ForwardHeartbeats, Forwarder},
    registry::Registry,
};
use crate::{
    admission::Admission,
    cluster_guard::check_peer_cluster,
    operations::{propose_extension, propose_in_order, reject_as_invalid, reject_as_unavailable},
};

/// The uplink cap leaves room for replies up to this length.
const MAX_UNCHARGED_REPLY_LENGTH: usize = 256;

#[derive(Clone)]
pub struct Fleet {
    registry: Arc<Mutex<Registry>>,
    forwarder: Arc<Forwarder>,
    /// An edge has been reported as slow, or has a disk fault.
    condition_signal: Arc<Notify>,
    token_signer: Arc<TokenSigner>,
    catalog: Catalog,
    state: watch::Receiver<Arc<CatalogState>>,
}

impl Fleet {
    /// Must be called on a tokio runtime.
    pub fn start(catalog: Catalog, token_signer: Arc<TokenSigner>, client: rpc::Client) -> Self {
        let registry = Arc::new(Mutex::new(Registry::new(rand::random_range(1..u64::MAX))));
        let fleet = Self {
            registry,
            forwarder: Arc::default(),
            condition_signal: Arc::default(),
            token_signer,
            catalog: catalog.clone(),
            state: catalog.subscribe(),
        };
        splitkey_link::spawn_supervised(
            fleet
                .forwarder
                .clone()
                .forward_periodically(client, catalog),
        );
        splitkey_link::spawn_supervised(roster::record_connections(fleet.clone()));
        fleet
    }

    /// A reply that is longer than usual waits for the edge's share of the uplink.
    pub fn create_routes(&self, admission: Admission) -> Routes {
        let (heartbeat_fleet, placement_fleet, fleet) = (self.clone(), self.clone(), self.clone());
        let (state, poll_admission) = (self.state.clone(), admission.clone());
        let (sharing_fleet, sharing_admission) = (self.clone(), admission.clone());
        let (catalog, registry) = (self.catalog.clone(), self.registry.clone());
        roster::create_routes(self.catalog.clone())
            .merge(conditions::create_routes(self.clone()))
            .merge(slow_origins::create_routes())
            .add_rpc(PollRevocations, async move |peer, known_version| {
                let change = wait_for_revocations(state.clone(), known_version);
                let reply = tokio::time::timeout(PollRevocations::MAX_WAIT, change)
                    .await
                    .ok()
                    .flatten();
                // The log may have been applied during the wait.
                check_peer_cluster(&state.borrow(), &peer)?;
                if peer.role == Role::Edge {
                    admit_reply(&poll_admission, &peer, rpc::estimate_wire_length(&reply)).await;
                }
                Ok(reply)
            })
            .add_rpc_with_id(
                AssignPlacement,
                async move |author, id, (edge, placement)| {
                    (validate_name(&edge).and(placement.validate())).map_err(reject_as_invalid)?;
                    let subject = splitkey_catalog::admin::format_placement_subject(&edge);
                    let command =
                        Command::Extension(ExtensionCommand::AssignPlacement(edge, placement));
                    let command = placement_fleet.catalog.attach_author(&author, command);
                    propose_in_order(&placement_fleet.catalog, id, &subject, command).await
                },
            )
            .add_rpc(GetAssignedPlacement, async move |_, edge: String| {
                let state = catalog
                    .read_barrier()
                    .await
                    .map_err(reject_as_unavailable)?;
                Ok(state.get_assigned_placement(&edge).cloned())
            })
            .add_rpc_with_arrival_time(SendHeartbeat, async move |edge, time, heartbeat| {
                let heartbeat = heartbeat_fleet.apply_site_state(&edge, heartbeat).await?;
                let reply = heartbeat_fleet
                    .handle_heartbeat(&edge, heartbeat, time)
                    .await?;
                admit_reply(&admission, &edge, rpc::estimate_wire_length(&reply)).await;
                Ok(reply)
            })
            .add_rpc_with_arrival_time(ShareHeartbeat, async move |edge, time, heartbeat| {
                let heartbeat = sharing_fleet.apply_site_state(&edge, heartbeat).await?;
                let reply = SharedHeartbeatReply {
                    reply: sharing_fleet
                        .handle_heartbeat(&edge, heartbeat.clone(), time)
                        .await?,
                    unreached_names: sharing_fleet
                        .forwarder
                        .add_heartbeat(&edge.name, heartbeat, time),
                };
                admit_reply(&sharing_admission, &edge, rpc::estimate_wire_length(&reply)).await;
                Ok(reply)
            })
            .add_rpc_with_arrival_time(ForwardHeartbeats, async move |_, time, heartbeats| {
                registry
                    .lock()
                    .add_forwarded_heartbeats(heartbeats, time, Instant::now());
                Ok(())
            })
            .add_rpc(GetFleetStatus, async move |_, ()| Ok(fleet.get_status()))
    }

    /// Returns the edges heard from in the last day, sorted by name.
    pub fn get_edges(&self) -> Vec<EdgeStatus> {
        self.get_status().edges
    }

    /// Returns the placement to which `edge` is bound. One that has none is bound to `announced`,
    /// as soon as every origin supports that.
    async fn bind_placement(
        &self,
        edge: &PeerIdentity,
        announced: Placement,
    ) -> Result<Placement, Rejection> {
        announced.validate().map_err(reject_as_invalid)?;
        let mut state = self.state.borrow().clone();
        if state.find_placement(&edge.name, &edge.grant).is_none()
            && *edge.grant != Grant::AnyPlacement
            && state.get_format_version() >= FormatVersion::SECOND
        {
            let command = ExtensionCommand::PinPlacement(edge.name.to_string(), announced.clone());
            propose_extension(&self.catalog, command).await?;
            // Another origin may have pinned another announcement first.
            self.catalog
                .read_barrier()
                .await
                .map_err(reject_as_unavailable)?;
            state = self.state.borrow().clone();
        }
        Ok(state
            .find_placement(&edge.name, &edge.grant)
            .cloned()
            .unwrap_or(announced))
    }

    fn get_status(&self) -> FleetStatus {
        let (mut registry, now) = (self.lock_registry(), Instant::now());
        registry.expire_edges(now);
        let members = self.catalog.subscribe_cluster().borrow().members.clone();
        let origins = Vec::from_iter(members.into_iter().map(|member| member.endpoint));
        let mut edges = registry.list_edges(now);
        // An edge must not evade a drain by ending its heartbeats.
        for edge in edges.iter_mut().filter(|edge| !edge.is_live) {
            edge.load.is_draining |= self.is_drained(&edge.name);
        }
        FleetStatus { origins, edges }
    }

    fn is_drained(&self, edge_name: &str) -> bool {
        (self.state.borrow().find_edge_record(edge_name)).is_some_and(|edge| edge.is_drained)
    }

    /// Removes the revoked edges first.
    fn lock_registry(&self) -> MutexGuard<'_, Registry> {
        let mut registry = self.registry.lock();
        registry.revoke_edges(self.state.borrow().get_revoked_edges());
        registry
    }

    /// Replaces the claims in `heartbeat` that the site overrides.
    async fn apply_site_state(
        &self,
        edge: &PeerIdentity,
        mut heartbeat: Heartbeat,
    ) -> Result<Heartbeat, Rejection> {
        heartbeat.placement = self.bind_placement(edge, heartbeat.placement).await?;
        // The site's drain counts like the edge's own, so DNS servers and peers avoid the edge, whatever it says.
        heartbeat.load.is_draining |= self.is_drained(&edge.name);
        Ok(heartbeat)
    }

    async fn handle_heartbeat(
        &self,
        edge: &PeerIdentity,
        heartbeat: Heartbeat,
        arrival_time: Instant,
    ) -> Result<HeartbeatReply, Rejection> {
        // An edge serves its peers after its first snapshot, which must have every revocation.
        if heartbeat.cursor == Some(Cursor::default()) {
            (self.catalog.start_group_barrier().await).map_err(reject_as_unavailable)?;
        }
        let mut registry = self.lock_registry();
        let result = registry.handle_heartbeat(&edge.name, heartbeat, arrival_time, Instant::now());
        Ok(HeartbeatReply {
            token_key: self.token_signer.get_public_key(),
            delta: result.map_err(reject_as_invalid)?,
        })
    }
}

pub(crate) async fn admit_reply(admission: &Admission, edge: &PeerIdentity, length: usize) {
    let is_charged = length > MAX_UNCHARGED_REPLY_LENGTH;
    admission.admit_reply(&edge.name, length, is_charged).await;
}

/// Returns the revocations once their version differs from `known_version`.
async fn wait_for_revocations(
    mut states: watch::Receiver<Arc<CatalogState>>,
    known_version: Option<u64>,
) -> Option<RevocationList> {
    loop {
        let state = states.borrow_and_update().clone();
        let keys = state.get_revoked_edges();
        let version = revocation::compute_version(keys);
        if Some(version) != known_version {
            let keys = keys.clone();
            return Some(RevocationList { version, keys });
        }
        let key_count = keys.len();
        drop(state);
        let has_changed = |state: &Arc<CatalogState>| state.get_revoked_edges().len() != key_count;
        states.wait_for(has_changed).await.ok()?;
    }
}
