//! The figures and tables that both `splitkey status` and the status page show.

use std::collections::BTreeMap;

use bytesize::ByteSize;

use crate::{
    evidence::DnsState,
    format::{
        ABSENT, format_count, format_duration, format_progress, format_rate, format_ratio,
        format_reasons, format_time,
    },
    problems::ProblemKind,
    status::{
        Counters, Deliveries, EdgeStatus, ORIGIN_SHARE_LIMIT, OriginStatus, RegionStatus,
        SiteStatus,
    },
    storage::{create_disk_cell, create_fullest_disk_cell},
};

const MAX_LISTED_VERSION_COUNT: usize = 3;

pub struct Figure {
    pub label: &'static str,
    pub value: Cell,
    pub detail: String,
}

pub struct Cell {
    pub text: String,
    /// Whether the value is the evidence of one of the status's problems.
    pub is_problem: bool,
}

/// Each cell with its column's heading.
pub type Row = Vec<(&'static str, Cell)>;

pub(crate) fn create_cell(value: impl ToString) -> Cell {
    create_checked_cell(value, false)
}

pub(crate) fn create_checked_cell(value: impl ToString, is_problem: bool) -> Cell {
    Cell {
        text: value.to_string(),
        is_problem,
    }
}

impl SiteStatus {
    pub fn list_figures(&self) -> Vec<Figure> {
        let counters = &self.counters;
        let up_count = self.count_up_edges().unwrap_or(0);
        let (recent, regions) = (&self.last_minute, || self.regions.iter());
        let draining_count: usize = regions().map(|region| region.draining_count).sum();
        let in_dns_count = self.count_edges_in_dns();
        let requests = &self.recent_requests;
        let is_share_high = self.has_problem(ProblemKind::OriginShare);
        let is_share_insignificant =
            self.origin_share >= Some(ORIGIN_SHARE_LIMIT) && !is_share_high;
        let origin_count = self.origins.len();
        let up_origin_count = self
            .origins
            .iter()
            .filter(|origin| origin.error.is_none())
            .count();
        let expiry = (self.origins.iter().flat_map(|origin| &origin.certificates))
            .map(|certificate| certificate.expires_at)
            .min();
        let validity = expiry.map(|time| {
            time.duration_since(self.time)
                .map_or("expired".into(), format_duration)
        });
        let served_region_count = regions()
            .filter(|region| region.in_dns_count > Some(0))
            .count();
        let figures = [
            (
                "Generation",
                self.generation
                    .map_or(create_checked_cell("no quorum", true), create_cell),
                (self.file_count.zip(self.byte_count)).map_or(
                    String::new(),
                    |(file_count, byte_count)| {
                        format!(
                            "{}, {}",
                            format_count(file_count, "file"),
                            ByteSize(byte_count)
                        )
                    },
                ),
            ),
            (
                "Origins ready",
                create_checked_cell(
                    format!("{up_origin_count} of {origin_count}"),
                    up_origin_count < origin_count,
                ),
                format!(
                    "version {}",
                    format_versions(self.origins.iter().flat_map(|origin| &origin.version))
                ),
            ),
            (
                "Edges up",
                create_checked_cell(
                    match self.is_fleet_unknown() {
                        true => "unknown".into(),
                        false => format!("{up_count} of {}", self.edges.len()),
                    },
                    up_count == 0 || up_count + draining_count < self.edges.len(),
                ),
                format!(
                    "{}version {}",
                    match draining_count {
                        0 => String::new(),
                        _ => format!("{draining_count} draining; "),
                    },
                    format_versions(self.edges.iter().flat_map(|edge| &edge.version))
                ),
            ),
            (
                "Edges in DNS",
                create_checked_cell(format_option(in_dns_count), in_dns_count == Some(0)),
                match in_dns_count {
                    Some(_) => {
                        format!("in {served_region_count} of {} regions", self.regions.len())
                    }
                    None => "no DNS server reports".into(),
                },
            ),
            (
                "Certificate",
                create_checked_cell(
                    format_option(validity),
                    self.has_problem(ProblemKind::CertificateExpired)
                        || self.has_problem(ProblemKind::CertificateExpires),
                ),
                expiry.map_or(String::new(), |time| {
                    format!("until {:.10}", format_time(time))
                }),
            ),
            (
                "Throughput",
                create_cell(format_rate(self.delivered_bytes_per_second)),
                "mean of the last minute".into(),
            ),
            (
                "Origin share",
                create_checked_cell(
                    format_ratio(self.origin_share.filter(|_| !is_share_insignificant)),
                    is_share_high,
                ),
                match is_share_insignificant {
                    true => "too little traffic to matter".into(),
                    false => format!("last minute; limit {}%", ORIGIN_SHARE_LIMIT * 100.0),
                },
            ),
            (
                "Cut responses",
                create_checked_cell(
                    format_ratio(compute_cut_ratio(recent)),
                    self.edges.iter().any(|edge| edge.cuts_downloads),
                ),
                format!(
                    "{} of {}, last minute",
                    recent.cut_responses, recent.ended_responses
                ),
            ),
            (
                "Handshake",
                create_cell(format_latency(recent.handshake_median_seconds)),
                match recent.handshake_p90_seconds {
                    None => "none in the last minute".into(),
                    seconds => format!("median; 90% within {}", format_latency(seconds)),
                },
            ),
            (
                "Cache hit ratio",
                create_cell(format_ratio(self.cache_hit_ratio)),
                "by bytes".into(),
            ),
            (
                "Refusals",
                create_checked_cell(
                    format!("{} of {}", requests.refused_requests, requests.requests),
                    self.has_problem(ProblemKind::Refusals),
                ),
                match requests.refusals_by_reason.is_empty() {
                    true => "requests, last minute".into(),
                    false => format!("last minute; {}", format_reasons(requests)),
                },
            ),
            (
                "Mode mix",
                create_cell(format_mode_mix(counters)),
                "split / digest / passthrough".into(),
            ),
        ];
        figures
            .map(|(label, value, detail)| Figure {
                label,
                value,
                detail,
            })
            .into()
    }
}

impl OriginStatus {
    pub fn create_row(&self) -> Row {
        let create_reported_cell =
            |text: String| create_cell(if self.is_reachable() { &text } else { ABSENT });
        let requests = self.recent_requests.as_ref();
        vec![
            ("Origin", create_cell(&self.endpoint.name)),
            (
                "State",
                create_checked_cell(self.state, self.error.is_some()),
            ),
            (
                "Version",
                create_cell(self.version.as_deref().unwrap_or(ABSENT)),
            ),
            (
                "Connections",
                create_reported_cell(self.counters.open_connections.to_string()),
            ),
            (
                "Uplink",
                create_reported_cell(format_rate(self.sent_bytes_per_second)),
            ),
            (
                "Demand",
                create_cell(format_option(
                    self.demand_ratio
                        .map(|ratio| format!("{:.0}%", ratio * 100.0)),
                )),
            ),
            (
                "Content",
                match (&self.catch_up, self.unrepaired_blobs) {
                    (Some(progress), _) if progress.missing_blobs == 0 => {
                        create_cell("not yet checked")
                    }
                    (Some(progress), _) => {
                        create_checked_cell(format!("{} copied", format_progress(progress)), true)
                    }
                    (_, Some(0)) => create_cell("complete"),
                    (_, Some(count)) => create_checked_cell(format!("{count} missing"), true),
                    (_, None) => create_cell(ABSENT),
                },
            ),
            (
                "Requests",
                create_cell(format_option(requests.map(|counts| counts.requests))),
            ),
            (
                "Refusals",
                create_cell(format_option(requests.map(|counts| {
                    match counts.refusals_by_reason.is_empty() {
                        true => "0".into(),
                        false => format_reasons(counts),
                    }
                }))),
            ),
            ("Blobs free", create_disk_cell(&self.disks, "blobs")),
            ("Catalog free", create_disk_cell(&self.disks, "catalog")),
            ("Address", create_cell(&self.endpoint.address)),
        ]
    }
}

impl RegionStatus {
    pub fn create_row(&self) -> Row {
        let mut row = vec![
            ("Region", create_cell(&self.name)),
            (
                "Problems",
                create_checked_cell(self.problem_count, self.problem_count > 0),
            ),
            (
                "Up",
                create_checked_cell(
                    // An edge that is known to be down has a problem.
                    match self.up_count + self.draining_count + self.problem_count {
                        0 => "unknown".into(),
                        _ => format!("{} of {}", self.up_count, self.edge_count),
                    },
                    self.up_count + self.draining_count < self.edge_count,
                ),
            ),
            ("Draining", create_cell(self.draining_count)),
            (
                "In DNS",
                create_checked_cell(
                    format_option(self.in_dns_count),
                    self.in_dns_count == Some(0) && self.problem_count > 0,
                ),
            ),
            ("Connections", create_cell(self.counters.open_connections)),
            (
                "Rate now",
                create_cell(format_rate(self.sent_bytes_per_second)),
            ),
        ];
        row.extend(create_delivery_cells(&self.last_minute, &self.total, false));
        row.extend([
            ("Hit ratio", create_cell(format_ratio(self.cache_hit_ratio))),
            ("Refusals", create_cell(self.recent_refusals.get_total())),
        ]);
        row
    }
}

fn create_delivery_cells(recent: &Deliveries, total: &Deliveries, cuts_downloads: bool) -> Row {
    let cuts = format!("{} of {}", recent.cut_responses, recent.ended_responses);
    vec![
        ("Cut", create_checked_cell(cuts, cuts_downloads)),
        (
            "Handshake",
            create_cell(format_latency(recent.handshake_median_seconds)),
        ),
        (
            "Released",
            create_cell(ByteSize(total.released_bytes + total.digest_bytes)),
        ),
    ]
}

impl EdgeStatus {
    pub fn create_row(&self) -> Row {
        let counters = &self.counters;
        let dns_text = self.dns_state.map_or(ABSENT, |state| match state {
            DnsState::InDns | DnsState::Unverified => "in",
            DnsState::Draining => "out: draining",
            DnsState::Saturated => "out: saturated",
            DnsState::Slow => "out: slow",
            DnsState::NoUsableOrigin => "out: no origin",
            DnsState::ProbeFailed => "out: probe failed",
            DnsState::CutsDownloads => "out: cuts downloads",
        });
        let mut row = vec![
            ("Edge", create_cell(&self.name)),
            ("Region", create_cell(&self.region)),
            (
                "State",
                match self.down_since {
                    Some(time) => create_checked_cell(
                        format!(
                            "down for {}",
                            format_duration(time.elapsed().unwrap_or_default())
                        ),
                        true,
                    ),
                    None if self.is_only_drained() => create_cell("drained"),
                    None => create_cell(self.state),
                },
            ),
            (
                "DNS",
                create_checked_cell(dns_text, self.dns_state > Some(DnsState::Draining)),
            ),
            ("Version", create_cell(format_option(self.version.as_ref()))),
            ("Connections", create_cell(counters.open_connections)),
            (
                "Rate now",
                create_cell(format_rate(self.sent_bytes_per_second as f64)),
            ),
        ];
        row.extend(create_delivery_cells(
            &self.last_minute,
            &self.total,
            self.cuts_downloads,
        ));
        row.extend([
            ("Hit ratio", create_cell(format_ratio(self.cache_hit_ratio))),
            ("Cached", create_cell(ByteSize(self.cache_used_bytes))),
            ("Free", create_fullest_disk_cell(&self.disks)),
            ("Mode mix", create_cell(format_mode_mix(counters))),
            ("Refusals", create_cell(self.recent_refusals.get_total())),
            (
                "MAC failures",
                create_checked_cell(counters.mac_failures, counters.mac_failures > 0),
            ),
        ]);
        row
    }
}

/// Lists the most frequent versions, with their counts if they differ.
fn format_versions<'a>(versions: impl Iterator<Item = &'a String>) -> String {
    let mut counts = BTreeMap::<&str, usize>::new();
    versions.for_each(|version| *counts.entry(version).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    match &counts[..] {
        [] => ABSENT.into(),
        [(version, _)] => (*version).into(),
        _ => {
            let texts = counts
                .iter()
                .map(|(version, count)| format!("{version} ({count})"));
            let ellipsis = (counts.len() > MAX_LISTED_VERSION_COUNT).then(|| "…".into());
            Vec::from_iter(texts.take(MAX_LISTED_VERSION_COUNT).chain(ellipsis)).join(", ")
        }
    }
}

fn format_option(value: Option<impl ToString>) -> String {
    value.map_or(ABSENT.into(), |value| value.to_string())
}

fn format_latency(seconds: Option<f64>) -> String {
    format_option(seconds.map(|seconds| format!("{:.0} ms", seconds * 1e3)))
}

fn compute_cut_ratio(deliveries: &Deliveries) -> Option<f64> {
    (deliveries.ended_responses > 0)
        .then(|| deliveries.cut_responses as f64 / deliveries.ended_responses as f64)
}

/// Formats each mode's percentage of the connections.
fn format_mode_mix(counters: &Counters) -> String {
    let counts = [
        counters.split_connections,
        counters.digest_connections,
        counters.passthrough_connections,
    ];
    match counts.iter().sum::<u64>() {
        0 => ABSENT.into(),
        total => {
            counts
                .map(|count| format!("{:.0}", 100.0 * count as f64 / total as f64))
                .join("/")
                + "%"
        }
    }
}
