//! The routes through which slow edges and lost cache disks are reported and listed, and the drain of
//! slow edges' connections.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use splitkey_admin_api::slow_edges::{ExchangeSlowEdges, GetEdgeConditions};
use splitkey_link::{
    disk_space::{AnnounceDiskFaults, DiskFaults},
    rpc::Routes,
};

use super::Fleet;
use crate::admission::Admission;

/// Applies only while an edge has a condition.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

impl Fleet {
    /// Ends the kept-alive connections of the edges that steering has left, so that their clients resolve
    /// the site again. A client with a cached answer returns, so the intervals between drains double.
    pub async fn drain_excluded_edges(self, admission: Admission) {
        let mut tick_counts = BTreeMap::<String, u64>::new();
        loop {
            if self.registry.lock().slow_edges.is_empty() {
                self.condition_signal.notified().await;
            }
            splitkey_link::wait_for_tick(UPDATE_INTERVAL).await;
            self.lock_registry().exclude_slow_edges(Instant::now());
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

pub(super) fn create_routes(fleet: Fleet) -> Routes {
    let (edge_fleet, steering_fleet) = (fleet.clone(), fleet.clone());
    Routes::default()
        .add_rpc(
            AnnounceDiskFaults,
            async move |edge, mut faults: DiskFaults| {
                // This leaves at most 256 indexes.
                faults.lost_indexes.sort_unstable();
                faults.lost_indexes.dedup();
                faults.lost_indexes.shrink_to_fit();
                let slow_edges = &mut edge_fleet.registry.lock().slow_edges;
                slow_edges.record_disk_faults(&edge.name, faults, Instant::now());
                edge_fleet.condition_signal.notify_one();
                Ok(())
            },
        )
        .add_rpc(
            ExchangeSlowEdges,
            async move |_, findings: Vec<(String, _)>| {
                let (mut registry, now) = (steering_fleet.lock_registry(), Instant::now());
                for (name, cause) in findings {
                    if registry.has_edge(&name) {
                        registry.slow_edges.record_report(&name, cause, now);
                        steering_fleet.condition_signal.notify_one();
                    }
                }
                registry.exclude_slow_edges(now);
                Ok(registry.slow_edges.get_excluded_names().clone())
            },
        )
        .add_rpc(GetEdgeConditions, async move |_, ()| {
            Ok(fleet
                .registry
                .lock()
                .slow_edges
                .list_conditions(Instant::now()))
        })
}
