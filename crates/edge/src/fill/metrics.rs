//! Prometheus metrics of fill.

use std::sync::LazyLock;

use prometheus::{
    IntCounter, IntGauge, register_int_counter, register_int_counter_vec, register_int_gauge,
};

pub(super) struct Metrics {
    /// Indexed by [`Distance`](super::route::Distance).
    pub received_bytes: [IntCounter; 3],
    /// Indexed by [`Fault`](super::health::Fault).
    pub avoided_nodes: [IntCounter; 3],
    pub hedged_requests: IntCounter,
    pub failures: IntCounter,
    pub gateways: IntGauge,
    pub peers: IntGauge,
}

pub(super) static METRICS: LazyLock<Metrics> =
    LazyLock::new(|| register_metrics().expect("metric names are unique"));

fn register_metrics() -> prometheus::Result<Metrics> {
    let received_bytes = register_int_counter_vec!(
        "splitkey_edge_fill_received_bytes_total",
        "Segment bytes received from this region, from other regions and from origins",
        &["source"]
    )?;
    let avoided_nodes = register_int_counter_vec!(
        "splitkey_edge_fill_avoided_nodes_total",
        "Times that this edge began to avoid a peer or an origin",
        &["fault"]
    )?;
    Ok(Metrics {
        received_bytes: ["region", "remote", "origin"]
            .map(|source| received_bytes.with_label_values(&[source])),
        avoided_nodes: ["corrupt", "unreachable", "slow"]
            .map(|fault| avoided_nodes.with_label_values(&[fault])),
        hedged_requests: register_int_counter!(
            "splitkey_edge_fill_hedged_requests_total",
            "Requests sent while another for the same segment was unfinished"
        )?,
        gateways: register_int_gauge!(
            "splitkey_edge_fill_gateways",
            "Live edges that are next to an origin; 0 if all edges are equally near"
        )?,
        peers: register_int_gauge!(
            "splitkey_edge_fill_peers",
            "Other edges that this edge may fill from"
        )?,
        failures: register_int_counter!(
            "splitkey_edge_fill_failures_total",
            "Fills that no peer or origin could serve"
        )?,
    })
}
