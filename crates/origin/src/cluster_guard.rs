//! Tells edges and DNS servers which cluster this origin belongs to, and refuses the requests of
//! peers that expect another.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_admin_api::cluster::{ClusterStanding, GetClusterStanding, RefusingNode};
use splitkey_catalog::{Catalog, CatalogState};
use splitkey_link::{
    ExpectedCluster, PeerIdentity, Role,
    cluster_follower::messages::{ClusterQuery, ClusterReport, PollCluster, PollMembers},
    reject_outdated_peer,
    rpc::{self, Rejection, Routes},
};

use crate::{
    admission::Admission,
    fleet::admit_reply,
    operations::{check_revocation, reject_as_unavailable},
};

/// A running follower polls at least twice in this time.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(20);

/// By revocation key, with the time of the poll. Only the cluster's CA can add a key.
type RefusingNodes = Mutex<BTreeMap<String, (RefusingNode, Instant)>>;

/// Fails if `peer` expects another cluster. The status makes a command try its next origin.
pub fn check_peer_cluster(state: &CatalogState, peer: &PeerIdentity) -> Result<(), Rejection> {
    (peer.expected_cluster)
        .check_identity(state.get_cluster_identity())
        .map_err(reject_as_unavailable)
}

/// Makes `routes` refuse the peers that expect another cluster. Origins' credentials pass, because
/// `doctor` and `restart` use them without knowing whether the origin runs a rehearsal.
pub fn require_expected_cluster(routes: Routes, catalog: &Catalog) -> Routes {
    let states = catalog.subscribe();
    routes.require_authorization(move |peer| {
        std::future::ready(match peer.role {
            Role::Origin => Ok(()),
            _ => check_peer_cluster(&states.borrow(), &peer),
        })
    })
}

#[derive(Clone)]
struct ClusterPolls {
    catalog: Catalog,
    admission: Admission,
    refusing_nodes: Arc<RefusingNodes>,
}

pub fn create_cluster_routes(catalog: Catalog, admission: Admission) -> Routes {
    let polls = ClusterPolls {
        catalog,
        admission,
        refusing_nodes: Arc::default(),
    };
    let standing_polls = polls.clone();
    Routes::default()
        .add_rpc(PollCluster, async move |peer, query| {
            polls.answer_cluster_poll(&peer, query).await
        })
        .add_rpc(PollMembers, async |peer, _| {
            let rejection = reject_outdated_peer(&peer);
            tracing::error!("{}", rejection.1);
            Err(rejection)
        })
        .add_rpc(GetClusterStanding, async move |_, ()| {
            Ok(standing_polls.get_standing())
        })
}

impl ClusterPolls {
    async fn answer_cluster_poll(
        &self,
        peer: &PeerIdentity,
        ClusterQuery {
            expected,
            known_version,
        }: ClusterQuery,
    ) -> Result<ClusterReport, Rejection> {
        let result = self
            .catalog
            .wait_for_cluster_report(&expected, known_version);
        let (report, state) = result.await.map_err(reject_as_unavailable)?;
        check_revocation(&state, peer)?;
        drop(state);
        let key = peer.format_revocation_key();
        if let (ExpectedCluster::Site(checkpoint), Some(mismatch)) = (expected, report.mismatch)
            && matches!(peer.role, Role::Edge | Role::Steering)
        {
            let node = RefusingNode {
                name: peer.name.to_string(),
                followed: checkpoint.identity,
                mismatch,
            };
            (self.refusing_nodes.lock()).insert(key, (node, Instant::now()));
        } else {
            self.refusing_nodes.lock().remove(&key);
        }
        if peer.role == Role::Edge {
            admit_reply(&self.admission, peer, rpc::estimate_wire_length(&report)).await;
        }
        Ok(report)
    }

    fn get_standing(&self) -> ClusterStanding {
        let mut nodes = self.refusing_nodes.lock();
        nodes.retain(|_, (_, poll_time)| poll_time.elapsed() < REFUSAL_LIFETIME);
        let states = self.catalog.subscribe();
        let identity = states.borrow().get_cluster_identity().copied();
        ClusterStanding {
            identity,
            refusing_nodes: nodes.values().map(|(node, _)| node.clone()).collect(),
        }
    }
}
