//! The evidence as Prometheus metrics.

use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};

use prometheus::{
    CounterVec, IntCounterVec, IntGaugeVec, register_counter_vec, register_int_counter_vec,
    register_int_gauge_vec,
};
use splitkey_admin_api::evidence::{
    ByteKind, Counts, DnsState, HANDSHAKE_BOUNDS_MILLISECONDS, Outcome,
};
use splitkey_link::fleet::EdgeStatus;

use super::ledger::ByteCounts;

const CRASH_ALLOWANCE_LABEL: &str = "crash_allowance";
/// The longest useful scrape interval. Byte series outlast their edge or region by this long.
const BYTE_SERIES_RETENTION: Duration = Duration::from_mins(5);

pub(crate) struct EvidenceMetrics {
    responses: IntCounterVec,
    bytes: IntCounterVec,
    handshakes: IntCounterVec,
    handshake_seconds: CounterVec,
    response_seconds: CounterVec,
    handshake_buckets: IntCounterVec,
    excluded: IntGaugeVec,
    /// The edges whose `excluded` series is 1.
    excluded_names: BTreeSet<String>,
    /// The `region` label of each edge that has series.
    regions: HashMap<String, String>,
    /// By their `edge` and `region` labels.
    byte_series: HashMap<[String; 2], ByteSeries>,
}

struct ByteSeries {
    /// When the series are removed.
    deadline: Instant,
    /// The byte counts and the crash allowance that they show.
    totals: Option<(ByteCounts, u64)>,
}

impl ByteSeries {
    fn new(now: Instant) -> Self {
        Self {
            deadline: now + BYTE_SERIES_RETENTION,
            totals: None,
        }
    }
}

impl EvidenceMetrics {
    pub fn register() -> prometheus::Result<Self> {
        Ok(Self {
            responses: register_int_counter_vec!(
                "splitkey_origin_edge_responses_total",
                "Responses that have ended.",
                &["edge", "region", "outcome"]
            )?,
            bytes: register_int_counter_vec!(
                "splitkey_origin_edge_bytes_total",
                "Bytes that the origin released to an edge, and those that the edge claims to have sent.",
                &["edge", "region", "kind"]
            )?,
            handshakes: register_int_counter_vec!(
                "splitkey_origin_edge_handshakes_total",
                "Handshakes of the client connections that sent a request.",
                &["edge", "region"]
            )?,
            handshake_seconds: register_counter_vec!(
                "splitkey_origin_edge_handshake_seconds_total",
                "The sum of those handshakes' durations.",
                &["edge", "region"]
            )?,
            response_seconds: register_counter_vec!(
                "splitkey_origin_edge_response_seconds_total",
                "The sum of the ended responses' durations.",
                &["edge", "region"]
            )?,
            handshake_buckets: register_int_counter_vec!(
                "splitkey_origin_region_handshake_seconds_bucket",
                "Handshakes that took at most `le` seconds.",
                &["region", "le"]
            )?,
            excluded: register_int_gauge_vec!(
                "splitkey_origin_edge_cuts_downloads",
                "1 while a DNS server reports that the edge cuts downloads.",
                &["edge", "region"]
            )?,
            excluded_names: BTreeSet::new(),
            regions: HashMap::new(),
            byte_series: HashMap::new(),
        })
    }

    /// `counts` are the increases since the last call.
    pub fn update_edge(
        &mut self,
        edge: &EdgeStatus,
        counts: Option<&Counts>,
        dns_state: Option<DnsState>,
        now: Instant,
    ) {
        let labels = [edge.name.as_str(), &edge.region];
        if self.regions.get(&edge.name) != Some(&edge.region) {
            if let Some(region) = self.regions.insert(edge.name.clone(), edge.region.clone()) {
                self.remove_series(&edge.name, &region);
            }
            (self.byte_series).insert(labels.map(String::from), ByteSeries::new(now));
            // Prometheus sees the first counts as an increase only if a series starts at zero.
            self.add_counts(labels, &Counts::default());
            self.excluded.with_label_values(&labels).set(0);
        }
        counts.inspect(|counts| self.add_counts(labels, counts));
        let is_excluded = dns_state == Some(DnsState::CutsDownloads);
        // The lookup of a series is slow.
        if is_excluded {
            self.excluded_names.insert(edge.name.clone());
        }
        if is_excluded || self.excluded_names.remove(&edge.name) {
            (self.excluded.with_label_values(&labels)).set(is_excluded.into());
        }
    }

    /// Adds byte series with an empty region, unless the edge has some.
    pub fn add_revoked_edge(&mut self, name: &str, now: Instant) {
        if (self.byte_series.keys()).all(|[other_name, _]| other_name != name) {
            (self.byte_series).insert([name.into(), String::new()], ByteSeries::new(now));
        }
    }

    /// `get_totals` returns an edge's byte counts and its crash allowance.
    pub fn update_byte_series(
        &mut self,
        get_totals: impl Fn(&str) -> (ByteCounts, u64),
        now: Instant,
    ) {
        self.byte_series.retain(|[name, region], series| {
            if self.regions.get(name) == Some(region) {
                series.deadline = now + BYTE_SERIES_RETENTION;
            }
            let (total_bytes, crash_allowance) = get_totals(name);
            let totals = Some((total_bytes, crash_allowance));
            // Most edges use few origins, and the lookup of a series is slow.
            if std::mem::replace(&mut series.totals, totals) == totals && now < series.deadline {
                return true;
            }
            let totals = ByteKind::LABELS.into_iter().zip(total_bytes);
            for (kind, total) in totals.chain([(CRASH_ALLOWANCE_LABEL, crash_allowance)]) {
                let labels = [name.as_str(), region, kind];
                let counter = self.bytes.with_label_values(&labels);
                if total < counter.get() {
                    counter.reset();
                }
                counter.inc_by(total - counter.get());
                if now >= series.deadline {
                    let _ = self.bytes.remove_label_values(&labels);
                }
            }
            now < series.deadline
        });
    }

    /// Removes all but the byte series of revoked and expired edges. `edges` is sorted by name.
    pub fn remove_other_edges(&mut self, edges: &[EdgeStatus]) {
        let removed: Vec<_> = (self.regions)
            .extract_if(|name, _| edges.binary_search_by(|edge| edge.name.cmp(name)).is_err())
            .collect();
        for (name, region) in removed {
            self.remove_series(&name, &region);
        }
    }

    fn add_counts(&self, labels @ [name, region]: [&str; 2], counts: &Counts) {
        for (outcome, count) in Outcome::LABELS.into_iter().zip(counts.responses) {
            (self.responses.with_label_values(&[name, region, outcome])).inc_by(count);
        }
        let mut handshake_count = 0;
        for (index, count) in counts.handshakes.iter().enumerate() {
            handshake_count += count;
            let bound = (HANDSHAKE_BOUNDS_MILLISECONDS.get(index))
                .map_or("+Inf".into(), |bound| (f64::from(*bound) / 1e3).to_string());
            (self.handshake_buckets.with_label_values(&[region, &bound])).inc_by(handshake_count);
        }
        (self.handshakes.with_label_values(&labels)).inc_by(handshake_count);
        (self.handshake_seconds.with_label_values(&labels)).inc_by(counts.handshake_seconds);
        (self.response_seconds.with_label_values(&labels)).inc_by(counts.response_seconds);
    }

    /// Each series exists, so no removal fails.
    fn remove_series(&self, name: &str, region: &str) {
        for outcome in Outcome::LABELS {
            let _ = self.responses.remove_label_values(&[name, region, outcome]);
        }
        let _ = self.handshakes.remove_label_values(&[name, region]);
        let _ = self.handshake_seconds.remove_label_values(&[name, region]);
        let _ = self.response_seconds.remove_label_values(&[name, region]);
        let _ = self.excluded.remove_label_values(&[name, region]);
    }
}
