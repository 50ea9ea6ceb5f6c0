//! Prometheus metrics of the data path.

use std::sync::LazyLock;

use prometheus::{
    GaugeVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, core::Collector,
};

pub static SENT_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register(IntCounter::new(
        "splitkey_edge_sent_bytes_total",
        "Bytes written to client sockets",
    ))
});

pub(crate) static OPEN_CONNECTIONS: LazyLock<IntGauge> = LazyLock::new(|| {
    register(IntGauge::new(
        "splitkey_edge_connections",
        "Open client connections",
    ))
});

pub(crate) static ORIGIN_LINKS: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    let options = Opts::new("splitkey_edge_links", "Established relay links");
    register(IntGaugeVec::new(options, &["origin"]))
});

pub(crate) static ORIGIN_LATENCIES: LazyLock<GaugeVec> = LazyLock::new(|| {
    let options = Opts::new(
        "splitkey_edge_origin_latency_seconds",
        "Round trip to an origin that accepts connections, plus its read barrier's latency",
    );
    register(GaugeVec::new(options, &["origin"]))
});

pub(crate) static CONTACTS: LazyLock<IntGauge> = LazyLock::new(|| {
    register(IntGauge::new(
        "splitkey_edge_contacts",
        "Origins that this edge reports to and polls",
    ))
});

pub(crate) static SLOW_VERDICTS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let options = Opts::new(
        "splitkey_edge_slow_origin_verdicts_total",
        "Times that a worker found an origin to be much slower than the others",
    );
    register(IntCounterVec::new(options, &["origin"]))
});

pub(crate) static FAILOVER_CLOSES: LazyLock<IntCounter> = LazyLock::new(|| {
    register(IntCounter::new(
        "splitkey_edge_failover_closes_total",
        "Idle or waiting client connections that were closed because their origin was silent",
    ))
});

pub(crate) static FAILOVER_MOVES: LazyLock<IntCounter> = LazyLock::new(|| {
    register(IntCounter::new(
        "splitkey_edge_failover_moves_total",
        "Downloads that continued on another link",
    ))
});

static FAILOVER_ATTEMPTS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let options = Opts::new(
        "splitkey_edge_failover_attempts_total",
        "Requests to continue a download on another link, by the state of its previous origin",
    );
    register(IntCounterVec::new(options, &["cause"]))
});

/// Why a download leaves its origin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MoveCause {
    /// The link is closed or silent, or the origin has dropped the download.
    Unreachable,
    /// The origin is draining or has no quorum, or another link has replaced this one.
    NotAccepting,
    /// The client is waiting for tags.
    Late,
    Imbalance,
    /// The origin answers much later than others.
    Slow,
}

impl MoveCause {
    pub fn get_counter(self) -> IntCounter {
        FAILOVER_ATTEMPTS.with_label_values(&[match self {
            Self::Unreachable => "unreachable",
            Self::NotAccepting => "not_accepting",
            Self::Late => "late",
            Self::Imbalance => "imbalance",
            Self::Slow => "slow",
        }])
    }
}

static CLOSED_CONNECTIONS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let options = Opts::new(
        "splitkey_edge_closed_connections_total",
        "Client connections that the relay closed or refused",
    );
    register(IntCounterVec::new(options, &["outcome"]))
});

/// How a client connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Finished,
    /// The edge is full, or no origin has handshake capacity.
    Refused,
    ClientLimit,
    /// The client is in the site's block list.
    Blocked,
    ClientAborted,
    OriginAborted,
    BadRecordMac,
    ContentUnavailable,
    TimedOut,
}

impl Outcome {
    pub fn get_counter(self) -> IntCounter {
        CLOSED_CONNECTIONS.with_label_values(&[match self {
            Self::Finished => "finished",
            Self::Refused => "refused",
            Self::ClientLimit => "client_limit",
            Self::Blocked => "blocked",
            Self::ClientAborted => "client_aborted",
            Self::OriginAborted => "origin_aborted",
            Self::BadRecordMac => "bad_record_mac",
            Self::ContentUnavailable => "content_unavailable",
            Self::TimedOut => "timed_out",
        }])
    }
}

/// Registers the metrics without labels, so that they are exported before their first change.
pub(crate) fn initialize() {
    LazyLock::force(&SENT_BYTES);
    LazyLock::force(&OPEN_CONNECTIONS);
    LazyLock::force(&FAILOVER_CLOSES);
    LazyLock::force(&FAILOVER_MOVES);
}

pub(crate) fn register<Metric: Collector + Clone + 'static>(
    metric: prometheus::Result<Metric>,
) -> Metric {
    let metric = metric.expect("the metric's name and labels are valid");
    prometheus::register(Box::new(metric.clone())).expect("the metric's name is unique");
    metric
}
