//! Counters of the content that moves between origins.

use std::sync::LazyLock;

use prometheus::{IntCounter, register_int_counter};

pub(super) static SENT_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_replication_bytes_total",
        "Blob bytes sent to other origins"
    )
    .expect("the metric is registered once")
});

pub(super) static REMOTE_READ_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_remote_read_bytes_total",
        "Blob bytes read from other origins to serve content that is missing or corrupt here"
    )
    .expect("the metric is registered once")
});

pub(super) fn register_metrics() {
    LazyLock::force(&SENT_BYTES);
    LazyLock::force(&REMOTE_READ_BYTES);
}
