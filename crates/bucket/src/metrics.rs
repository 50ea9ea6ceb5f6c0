//! Counters of the requests to the bucket.

use std::sync::LazyLock;

use prometheus::{IntCounterVec, register_int_counter_vec};

pub(crate) static REQUESTS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!(
        "splitkey_origin_bucket_requests_total",
        "Operations on the bucket, each with its retries",
        &["operation", "result"]
    )
    .expect("the metric is registered once")
});

pub(crate) static BYTES: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!(
        "splitkey_origin_bucket_bytes_total",
        "Bytes read from and written to the bucket",
        &["operation"]
    )
    .expect("the metric is registered once")
});

/// Prometheus sees the first failures as an increase only if their series start at zero.
pub fn register_metrics() {
    for operation in ["get", "put", "head", "list", "delete", "marker", "probe"] {
        for result in ["ok", "damaged", "failed"] {
            REQUESTS.with_label_values(&[operation, result]);
        }
    }
    for operation in ["get", "put"] {
        BYTES.with_label_values(&[operation]);
    }
}
