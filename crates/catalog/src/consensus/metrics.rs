use std::sync::LazyLock;

use prometheus::{
    Gauge, IntCounter, IntGauge, register_gauge, register_int_counter, register_int_gauge,
};

pub struct Metrics {
    pub has_leader: IntGauge,
    pub is_leader: IntGauge,
    pub is_voter: IntGauge,
    pub is_diverged: IntGauge,
    pub is_in_read_group: IntGauge,
    pub silent_read_groups: IntGauge,
    pub slow_origins: IntGauge,
    pub election_timeout: Gauge,
    pub barrier_latency: Gauge,
    pub regional_barriers: IntCounter,
    pub term: IntGauge,
    pub applied_index: IntGauge,
    pub barrier_rounds: IntCounter,
    pub barrier_timeouts: IntCounter,
    pub recoveries: IntCounter,
    pub disk_errors: IntCounter,
    pub sent_bytes: IntCounter,
    pub page_cache_bytes: IntGauge,
    pub page_store_bytes: IntGauge,
    pub page_reads: IntCounter,
    pub unreadable_pages: IntGauge,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| {
    let create_gauge = |name: &str, help: &str| {
        register_int_gauge!(format!("splitkey_consensus_{name}"), help).expect("the name is unique")
    };
    let create_counter = |name: &str, help: &str| {
        register_int_counter!(format!("splitkey_consensus_{name}_total"), help)
            .expect("the name is unique")
    };
    let create_seconds_gauge = |name: &str, help: &str| {
        register_gauge!(format!("splitkey_consensus_{name}_seconds"), help)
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
        is_in_read_group: create_gauge("in_read_group", "1 while this origin is in a read group"),
        silent_read_groups: create_gauge(
            "silent_read_groups",
            "On the leader, the read groups that block publishing",
        ),
        slow_origins: create_gauge(
            "slow_origins",
            "On the leader and a leader that handed over, the origins that answer late",
        ),
        election_timeout: create_seconds_gauge("election_timeout", "Election timeout in force"),
        barrier_latency: create_seconds_gauge(
            "barrier_latency",
            "Expected duration of a request's read barrier",
        ),
        regional_barriers: create_counter(
            "regional_barriers",
            "Read barrier rounds that a read group proved",
        ),
        term: create_gauge("term", "Term of the last applied log entry"),
        applied_index: create_gauge("applied_index", "Index of the last applied log entry"),
        barrier_rounds: create_counter("barrier_rounds", "Read barrier rounds finished"),
        barrier_timeouts: create_counter("barrier_timeouts", "Read barrier rounds that failed"),
        recoveries: create_counter("recoveries", "Recoveries that this origin coordinated"),
        disk_errors: create_counter("disk_errors", "Damaged files and failed writes"),
        sent_bytes: create_counter("sent_bytes", "Message and snapshot bytes sent to origins"),
        page_cache_bytes: create_gauge("page_cache_bytes", "Memory of the catalog's cached pages"),
        page_store_bytes: create_gauge("page_store_bytes", "Size of the catalog's stored pages"),
        page_reads: create_counter("page_reads", "Pages of the catalog read from its store"),
        unreadable_pages: create_gauge(
            "unreadable_pages",
            "Pages of the catalog that are unreadable and not repaired",
        ),
    }
});
