//! The routes through which slow edges and lost cache disks are reported and listed, and the drain of
//! slow edges' connections.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use parking_lot::Mutex;
use splitkey_admin_api::slow_edges::{ExchangeSlowEdges, GetEdgeConditions};
use splitkey_link::{
    disk_space::{AnnounceDiskFaults, DiskFaults},
    rpc::Routes,
};

use super::{Fleet, UPDATE_INTERVAL, registry::Registry};
use crate::admission::Admission;

impl Fleet {
    /// Ends the kept-alive connections of the edges that steering has left, so that their clients resolve
    /// the site again. A client with a cached answer returns, so the intervals between drains double.
    pub async fn drain_excluded_edges(self, admission: Admission) {
        let mut tick_counts = BTreeMap::<String, u64>::new();
        loop {
            splitkey_link::wait_for_tick(UPDATE_INTERVAL).await;
            let names = self.registry.lock().slow_edges.get_excluded_names().clone();
            tick_counts.retain(|name, _| names.contains(name));
            for name in names {
                let share = admission.get_edge_share(&name);
                let tick_count = tick_counts.entry(name).or_default();
                *tick_count += 1;
                if tick_count.is_power_of_two() {
                    share.drain_connections();
                }
            }
        }
    }
}

pub(super) fn create_routes(registry: Arc<Mutex<Registry>>) -> Routes {
    let (edge_registry, steering_registry) = (registry.clone(), registry.clone());
    Routes::default()
        .add_rpc(
            AnnounceDiskFaults,
            async move |edge, mut faults: DiskFaults| {
                // This leaves at most 256 indexes.
                faults.lost_indexes.sort_unstable();
                faults.lost_indexes.dedup();
                faults.lost_indexes.shrink_to_fit();
                let slow_edges = &mut edge_registry.lock().slow_edges;
                slow_edges.record_disk_faults(&edge.name, faults, Instant::now());
                Ok(())
            },
        )
        .add_rpc(
            ExchangeSlowEdges,
            async move |_, findings: Vec<(String, _)>| {
                let (mut registry, now) = (steering_registry.lock(), Instant::now());
                for (name, cause) in findings {
                    if registry.has_edge(&name) {
                        registry.slow_edges.record_report(&name, cause, now);
                    }
                }
                registry.exclude_slow_edges(now);
                Ok(registry.slow_edges.get_excluded_names().clone())
            },
        )
        .add_rpc(GetEdgeConditions, async move |_, ()| {
            Ok(registry.lock().slow_edges.list_conditions(Instant::now()))
        })
}
