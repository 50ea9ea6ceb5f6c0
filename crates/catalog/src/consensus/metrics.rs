use std::sync::LazyLock;

use prometheus::{IntCounter, IntGauge, register_int_counter, register_int_gauge};

pub struct Metrics {
    pub has_leader: IntGauge,
    pub is_leader: IntGauge,
    pub is_voter: IntGauge,
    pub is_diverged: IntGauge,
    pub term: IntGauge,
    pub applied_index: IntGauge,
    pub barrier_rounds: IntCounter,
    pub barrier_timeouts: IntCounter,
    pub recoveries: IntCounter,
    pub disk_errors: IntCounter,
    pub sent_bytes: IntCounter,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| {
    let create_gauge = |name: &str, help: &str| {
        register_int_gauge!(format!("splitkey_consensus_{name}"), help).expect("the name is unique")
    };
    let create_counter = |name: &str, help: &str| {
        register_int_counter!(format!("splitkey_consensus_{name}_total"), help)
            .expect("the name is unique")
    };
    Metrics {
        has_leader: create_gauge("has_leader", "1 while this origin hears from a leader"),
        is_leader: create_gauge("is_leader", "1 while this origin is the leader"),
        is_voter: create_gauge("is_voter", "1 while this origin is a voter"),
        is_diverged: create_gauge(
            "diverged",
            "1 while this origin keeps catalog entries that the cluster has dropped",
        ),
        term: create_gauge("term", "Term of the last applied log entry"),
        applied_index: create_gauge("applied_index", "Index of the last applied log entry"),
        barrier_rounds: create_counter("barrier_rounds", "Read barrier rounds started"),
        barrier_timeouts: create_counter("barrier_timeouts", "Read barrier rounds that failed"),
        recoveries: create_counter("recoveries", "Recoveries that this origin coordinated"),
        disk_errors: create_counter("disk_errors", "Damaged files and failed writes"),
        sent_bytes: create_counter("sent_bytes", "Message and snapshot bytes sent to origins"),
    }
});
