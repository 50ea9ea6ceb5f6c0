//! Prometheus metrics of the cache.

use std::sync::LazyLock;

use prometheus::{
    IntCounter, IntGauge, IntGaugeVec, register_int_counter, register_int_counter_vec,
    register_int_gauge, register_int_gauge_vec,
};

/// Where content was found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tier {
    Memory,
    Disk,
    Fill,
}

pub(super) struct Metrics {
    /// Indexed by [`Tier`].
    pub read_bytes: [IntCounter; 3],
    pub corrupt_segments: IntCounter,
    pub read_timeouts: IntCounter,
    pub write_errors: IntCounter,
    pub disk_used_bytes: IntGauge,
    /// By directory.
    pub disk_up: IntGaugeVec,
}

pub(super) static METRICS: LazyLock<Metrics> =
    LazyLock::new(|| register_metrics().expect("metric names are unique"));

fn register_metrics() -> prometheus::Result<Metrics> {
    let read_bytes = register_int_counter_vec!(
        "splitkey_edge_cache_read_bytes_total",
        "Bytes read for clients, by the tier that had them",
        &["tier"]
    )?;
    Ok(Metrics {
        read_bytes: ["memory", "disk", "fill"].map(|tier| read_bytes.with_label_values(&[tier])),
        corrupt_segments: register_int_counter!(
            "splitkey_edge_cache_corrupt_segments_total",
            "Segments on disk that failed verification and were deleted"
        )?,
        read_timeouts: register_int_counter!(
            "splitkey_edge_cache_read_timeouts_total",
            "Segments that were filled because the disk did not answer"
        )?,
        write_errors: register_int_counter!(
            "splitkey_edge_cache_write_errors_total",
            "Segments that could not be written to disk"
        )?,
        disk_used_bytes: register_int_gauge!(
            "splitkey_edge_cache_disk_used_bytes",
            "Disk space charged to cached segments"
        )?,
        disk_up: register_int_gauge_vec!(
            "splitkey_edge_cache_disk_up",
            "Whether the edge reads and writes this disk",
            &["directory"]
        )?,
    })
}
