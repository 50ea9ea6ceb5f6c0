//! The figures and tables that both `splitkey status` and the status page show.

use std::collections::BTreeMap;

use bytesize::ByteSize;

use crate::{
    evidence::DnsState,
    problems::Problem,
    status::{Counters, Deliveries, EdgeStatus, OriginStatus, RegionStatus, SiteStatus},
};

/// The share of delivered bytes that the origins are expected to stay under.
const ORIGIN_SHARE_LIMIT: f64 = 0.05;
const ABSENT: &str = "-";
const MAX_LINES_PER_PROBLEM_KIND: usize = 4;
const MAX_LISTED_NAME_COUNT: usize = 8;
const MAX_LISTED_VERSION_COUNT: usize = 3;

pub struct Figure {
    pub label: &'static str,
    pub value: Cell,
    pub detail: String,
}

pub struct Cell {
    pub text: String,
    /// Whether the value needs an operator's attention.
    pub is_problem: bool,
}

/// Each cell with its column's heading.
pub type Row = Vec<(&'static str, Cell)>;

fn create_cell(value: impl ToString) -> Cell {
    create_checked_cell(value, false)
}

fn create_checked_cell(value: impl ToString, is_problem: bool) -> Cell {
    Cell {
        text: value.to_string(),
        is_problem,
    }
}

impl SiteStatus {
    /// Returns the subjects and the message of each line. Problems with the same message share one.
    pub fn summarize_problems(&self) -> Vec<(String, &str)> {
        let format_subjects = |problems: &[Problem]| {
            format_names(problems.iter().map(|problem| problem.subject.as_str()))
        };
        let mut lines = Vec::new();
        for mut rest in (self.problems).chunk_by(|first, second| first.kind == second.kind) {
            let groups = rest.chunk_by(|first, second| first.message == second.message);
            for problems in groups.take(MAX_LINES_PER_PROBLEM_KIND) {
                lines.push((format_subjects(problems), problems[0].message.as_str()));
                rest = &rest[problems.len()..];
            }
            lines.extend(
                (!rest.is_empty()).then(|| (format_subjects(rest), "the same kind of problem")),
            );
        }
        lines
    }

    pub fn list_figures(&self) -> Vec<Figure> {
        let counters = &self.counters;
        let up_count = self.edges.iter().filter(|edge| edge.state == "up").count();
        let (recent, regions) = (&self.last_minute, || self.regions.iter());
        let draining_count: usize = regions().map(|region| region.draining_count).sum();
        let in_dns_count =
            (regions().flat_map(|region| region.in_dns_count)).reduce(|sum, count| sum + count);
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
                        format!("{file_count} files, {}", ByteSize(byte_count))
                    },
                ),
            ),
            (
                "Edges up",
                create_checked_cell(
                    format!("{up_count} of {}", self.edges.len()),
                    up_count == 0 || up_count + draining_count < self.edges.len(),
                ),
                format!(
                    "{draining_count} draining, {} revoked",
                    self.revoked_edges.len()
                ),
            ),
            (
                "Edges in DNS",
                create_cell(format_option(in_dns_count)),
                match in_dns_count {
                    Some(_) => {
                        format!("in {served_region_count} of {} regions", self.regions.len())
                    }
                    None => "no DNS server reports".into(),
                },
            ),
            (
                "Versions",
                create_cell(format_versions(
                    self.origins
                        .iter()
                        .flat_map(|origin| origin.version.as_deref().map(Some)),
                )),
                format!(
                    "edges: {}",
                    format_versions(self.edges.iter().map(|edge| edge.version.as_deref()))
                ),
            ),
            (
                "Throughput",
                create_cell(format_rate(self.delivered_bytes_per_second)),
                "mean of the last minute".into(),
            ),
            (
                "Origin share",
                create_checked_cell(
                    format_ratio(self.origin_share),
                    self.origin_share >= Some(ORIGIN_SHARE_LIMIT),
                ),
                format!("last minute; limit {}%", ORIGIN_SHARE_LIMIT * 100.0),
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
                format!(
                    "median; 90% within {}",
                    format_latency(recent.handshake_p90_seconds)
                ),
            ),
            (
                "Cache hit ratio",
                create_cell(format_ratio(self.cache_hit_ratio)),
                "by bytes".into(),
            ),
            (
                "Refusals",
                create_cell(counters.refusals),
                format!("beside {} responses", counters.responses),
            ),
            (
                "Mode mix",
                create_cell(format_mode_mix(counters)),
                "split/digest/passthrough".into(),
            ),
            (
                "MAC failures",
                create_checked_cell(counters.mac_failures, counters.mac_failures > 0),
                "reported by clients".into(),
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
        let create_reported_cell = |text: String| {
            create_cell(if self.version.is_some() {
                &text
            } else {
                ABSENT
            })
        };
        vec![
            ("Origin", create_cell(&self.endpoint.name)),
            ("Address", create_cell(&self.endpoint.address)),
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
                "Responses",
                create_reported_cell(self.counters.responses.to_string()),
            ),
            (
                "Refusals",
                create_reported_cell(self.counters.refusals.to_string()),
            ),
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
                    format!("{} of {}", self.up_count, self.edge_count),
                    self.up_count + self.draining_count < self.edge_count,
                ),
            ),
            ("Draining", create_cell(self.draining_count)),
            (
                "In DNS",
                create_checked_cell(
                    format_option(self.in_dns_count),
                    self.in_dns_count == Some(0),
                ),
            ),
            ("Connections", create_cell(self.counters.open_connections)),
            (
                "Throughput",
                create_cell(format_rate(self.sent_bytes_per_second)),
            ),
        ];
        row.extend(create_delivery_cells(&self.last_minute, &self.total, false));
        row.extend([
            ("Hit ratio", create_cell(format_ratio(self.cache_hit_ratio))),
            ("Refusals", create_cell(self.counters.refusals)),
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
            DnsState::NoUsableOrigin => "out: no origin",
            DnsState::ProbeFailed => "out: probe failed",
            DnsState::CutsDownloads => "out: cuts downloads",
        });
        let mut row = vec![
            ("Region", create_cell(&self.region)),
            ("Edge", create_cell(&self.name)),
            ("State", create_checked_cell(self.state, self.state != "up")),
            (
                "DNS",
                create_checked_cell(dns_text, self.dns_state > Some(DnsState::Draining)),
            ),
            ("Version", create_cell(format_option(self.version.as_ref()))),
            ("Connections", create_cell(counters.open_connections)),
            (
                "Throughput",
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
            ("Mode mix", create_cell(format_mode_mix(counters))),
            (
                "Refusals",
                create_cell(counters.refusals.saturating_add(self.refused_connections)),
            ),
            (
                "MAC failures",
                create_checked_cell(counters.mac_failures, counters.mac_failures > 0),
            ),
        ]);
        row
    }
}

/// Lists the first few names, and the number of the others.
pub fn format_names<'a>(names: impl ExactSizeIterator<Item = &'a str>) -> String {
    let omitted_count = names.len().saturating_sub(MAX_LISTED_NAME_COUNT);
    let list = Vec::from_iter(names.take(MAX_LISTED_NAME_COUNT)).join(", ");
    match omitted_count {
        0 => list,
        _ => format!("{list} and {omitted_count} more"),
    }
}

/// Lists the most frequent versions, with their counts if they differ.
fn format_versions<'a>(versions: impl Iterator<Item = Option<&'a str>>) -> String {
    let mut counts = BTreeMap::<&str, usize>::new();
    versions.for_each(|version| *counts.entry(version.unwrap_or("unknown")).or_default() += 1);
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

pub fn format_rate(bytes_per_second: f64) -> String {
    let bits_per_second = bytes_per_second * 8.0;
    let units = [(1e12, "Tbps"), (1e9, "Gbps"), (1e6, "Mbps")];
    let (scale, unit) = units
        .into_iter()
        .find(|(scale, _)| bits_per_second >= *scale)
        .unwrap_or((1e3, "kbps"));
    format!("{:.1} {unit}", bits_per_second / scale)
}

pub fn format_ratio(ratio: Option<f64>) -> String {
    ratio.map_or(ABSENT.into(), |ratio| format!("{:.2}%", ratio * 100.0))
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
