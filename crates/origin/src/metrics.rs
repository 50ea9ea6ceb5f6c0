//! Prometheus metrics of the origin's data path.

use std::sync::LazyLock;

use http::StatusCode;
use prometheus::{
    IntCounter, IntCounterVec, IntGauge, local::LocalIntCounter, register_int_counter,
    register_int_counter_vec, register_int_gauge,
};
use rustc_hash::FxHashMap;
use splitkey_tls::Mode;

use crate::admission::Refusal;

/// The bytes that each TLS 1.3 record of a link adds.
const LINK_RECORD_OVERHEAD: usize = 22;

/// The `kind` label of `splitkey_origin_sent_bytes_total`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SentKind {
    Handshake,
    Literal,
    Tag,
    Passthrough,
    Digest,
    Fill,
    Control,
}

impl SentKind {
    pub(crate) const COUNT: usize = 7;
    const LABELS: [&str; Self::COUNT] = [
        "handshake",
        "literal",
        "tag",
        "passthrough",
        "digest",
        "fill",
        "control",
    ];
}

pub(crate) struct Metrics {
    /// Indexed by `SentKind`.
    pub sent_bytes: [IntCounter; SentKind::COUNT],
    /// Indexed by `Refusal`.
    pub refusals: [IntCounter; Refusal::ALL.len()],
    /// Indexed by `Mode`.
    pub handshakes: [IntCounter; Mode::ALL.len()],
    pub responses: IntCounterVec,
    pub probes: IntCounterVec,
    pub connection_errors: IntCounterVec,
    pub rule_refusals: IntCounterVec,
    pub mac_failures: IntCounterVec,
    pub dropped_log_bytes: IntCounter,
    pub pushed_bytes: IntCounter,
    pub sent_blobs: IntGauge,
    pub open_connections: IntGauge,
    pub reclaimed_connections: IntCounter,
    pub open_links: IntGauge,
    pub link_calls: IntCounter,
    pub descriptors: IntGauge,
    pub takeovers: IntCounter,
}

pub(crate) static METRICS: LazyLock<Metrics> =
    LazyLock::new(|| register_metrics().expect("metric names are valid and unique"));

fn register_metrics() -> prometheus::Result<Metrics> {
    let sent_bytes = register_int_counter_vec!(
        "splitkey_origin_sent_bytes_total",
        "Bytes sent to edges, with framing and link TLS overhead.",
        &["kind"]
    )?;
    let refusals = register_int_counter_vec!(
        "splitkey_origin_refusals_total",
        "Connections refused and requests answered with 503.",
        &["reason"]
    )?;
    let handshakes = register_int_counter_vec!(
        "splitkey_origin_handshakes_total",
        "Completed client handshakes.",
        &["mode"]
    )?;
    Ok(Metrics {
        sent_bytes: SentKind::LABELS.map(|kind| sent_bytes.with_label_values(&[kind])),
        refusals: Refusal::ALL.map(|reason| refusals.with_label_values(&[reason.as_str()])),
        handshakes: Mode::ALL.map(|mode| handshakes.with_label_values(&[mode.as_str()])),
        responses: register_int_counter_vec!(
            "splitkey_origin_responses_total",
            "Responses started.",
            &["status"]
        )?,
        probes: register_int_counter_vec!(
            "splitkey_origin_probes_total",
            "Responses to the probes of DNS servers.",
            &["status"]
        )?,
        connection_errors: register_int_counter_vec!(
            "splitkey_origin_connection_errors_total",
            "Client connections that the origin ended because of an error.",
            &["cause"]
        )?,
        rule_refusals: register_int_counter_vec!(
            "splitkey_origin_rule_refusals_total",
            "Requests that one of the site's rules refused.",
            &["rule", "cause"]
        )?,
        mac_failures: register_int_counter_vec!(
            "splitkey_origin_mac_failures_total",
            "Authenticated bad_record_mac alerts from clients.",
            &["edge"]
        )?,
        dropped_log_bytes: register_int_counter!(
            "splitkey_origin_access_log_dropped_bytes_total",
            "Bytes of access log lost to a slow or failing disk."
        )?,
        pushed_bytes: register_int_counter!(
            "splitkey_origin_pushed_bytes_total",
            "The part of fill that was sent with the tags of a blob's first request."
        )?,
        sent_blobs: register_int_gauge!(
            "splitkey_origin_sent_blobs",
            "Small blobs that have left this origin's site, and are not pushed again."
        )?,
        open_connections: register_int_gauge!(
            "splitkey_origin_open_connections",
            "Open client connections."
        )?,
        reclaimed_connections: register_int_counter!(
            "splitkey_origin_reclaimed_connections_total",
            "Idle client connections closed early, because connections or their memory were running out."
        )?,
        link_calls: register_int_counter!(
            "splitkey_origin_link_calls_total",
            "Reads and writes of the edges' links. Each is at least one packet."
        )?,
        descriptors: register_int_gauge!(
            "splitkey_origin_descriptors",
            "Long downloads that this origin can continue."
        )?,
        takeovers: register_int_counter!(
            "splitkey_origin_takeovers_total",
            "Downloads that have moved to this origin."
        )?,
        open_links: register_int_gauge!("splitkey_origin_open_links", "Open links from edges.")?,
    })
}

/// One worker's responses by status, counted without cross-thread traffic.
#[derive(Default)]
pub(crate) struct ResponseCounts(FxHashMap<StatusCode, LocalIntCounter>);

impl ResponseCounts {
    pub fn increment(&mut self, status: StatusCode) {
        let create_counter = || {
            METRICS
                .responses
                .with_label_values(&[status.as_str()])
                .local()
        };
        self.0.entry(status).or_insert_with(create_counter).inc();
    }

    pub fn flush(&self) {
        self.0.values().for_each(LocalIntCounter::flush);
    }
}

/// Returns the size of `payload_length` bytes inside a link's TLS records.
pub(crate) fn add_link_overhead(payload_length: usize) -> usize {
    payload_length
        + payload_length.div_ceil(splitkey_record::MAX_PLAINTEXT_LENGTH) * LINK_RECORD_OVERHEAD
}

/// Counts `payload_length` bytes that are written to an edge at once, and their TLS overhead.
pub fn count_sent_bytes(kind: SentKind, payload_length: usize) {
    METRICS.sent_bytes[kind as usize].inc_by(add_link_overhead(payload_length) as u64);
}
