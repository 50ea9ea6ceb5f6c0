//! Answers the DNS servers' requests for a [`SteeringReport`].

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_admin_api::evidence::{GetSteeringReport, SteeringReport};
use splitkey_catalog::Catalog;
use splitkey_link::{AddressCache, rpc::Routes};

use crate::admission::Admission;

/// Spans several probes of each edge.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(10);

/// Must be called on a tokio runtime.
pub(super) fn create_routes(catalog: &Catalog, admission: Admission) -> Routes {
    let (views, addresses) = (catalog.subscribe_cluster(), Arc::<AddressCache>::default());
    let followed_addresses = addresses.clone();
    splitkey_link::spawn_periodic(async move {
        let list_members = || {
            let view = views.borrow();
            Vec::from_iter(view.members.iter().map(|member| member.endpoint.clone()))
        };
        followed_addresses.follow_endpoints(list_members).await;
    });
    // Each edge's count of refusals, and when a request first saw it.
    let refusals = Arc::new(Mutex::new(HashMap::<String, (u64, Instant)>::new()));
    Routes::default().add_rpc(GetSteeringReport, async move |_, ()| {
        let (mut refusals, now) = (refusals.lock(), Instant::now());
        let edges = admission.get_edge_statistics().into_iter();
        let refused_edges = edges.filter(|edge| {
            let latest = (edge.refusals, now);
            let (count, time) = refusals.entry(edge.name.clone()).or_insert(latest);
            if *count != edge.refusals {
                (*count, *time) = latest;
            }
            *count > 0 && now - *time < REFUSAL_LIFETIME
        });
        Ok(SteeringReport {
            refused_edges: refused_edges.map(|edge| edge.name).collect(),
            origin_addresses: addresses.list_addresses(),
        })
    })
}
