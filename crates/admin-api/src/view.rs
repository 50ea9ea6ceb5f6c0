//! The figures and tables that both `splitkey status` and the status page show.

use bytesize::ByteSize;

use super::status::{Counters, EdgeStatus, OriginStatus, SiteStatus};

/// The share of delivered bytes that the origins are expected to stay under.
const ORIGIN_SHARE_LIMIT: f64 = 0.05;
const ABSENT: &str = "-";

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
    pub fn list_figures(&self) -> Vec<Figure> {
        let counters = &self.counters;
        let up_count = self.edges.iter().filter(|edge| edge.state == "up").count();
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
                    up_count < self.edges.len().max(1),
                ),
                format!("{} revoked", self.revoked_edges.len()),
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

impl EdgeStatus {
    pub fn create_row(&self) -> Row {
        let counters = &self.counters;
        vec![
            ("Region", create_cell(&self.region)),
            ("Edge", create_cell(&self.name)),
            ("State", create_checked_cell(self.state, self.state != "up")),
            ("Connections", create_cell(counters.open_connections)),
            (
                "Throughput",
                create_cell(format_rate(self.sent_bytes_per_second as f64)),
            ),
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
        ]
    }
}

fn format_rate(bytes_per_second: f64) -> String {
    let bits_per_second = bytes_per_second * 8.0;
    let units = [(1e12, "Tbps"), (1e9, "Gbps"), (1e6, "Mbps")];
    let (scale, unit) = units
        .into_iter()
        .find(|(scale, _)| bits_per_second >= *scale)
        .unwrap_or((1e3, "kbps"));
    format!("{:.1} {unit}", bits_per_second / scale)
}

fn format_ratio(ratio: Option<f64>) -> String {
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
