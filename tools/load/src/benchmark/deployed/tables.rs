//! Formats the servers' figures side by side, and their ratios to nginx.

use crate::benchmark::summary::{Series, format_median_and_range};

/// A column of the comparison.
struct Column {
    label: &'static str,
    figure: &'static str,
    /// If set, the column is a figure of the first series of this kind, divided by `figure` round by round.
    peer: Option<[&'static str; 2]>,
}

impl Column {
    const fn new(label: &'static str, figure: &'static str) -> Self {
        Self {
            label,
            figure,
            peer: None,
        }
    }

    const fn with_peer(self, series_name: &'static str, figure: &'static str) -> Self {
        Self {
            peer: Some([series_name, figure]),
            ..self
        }
    }

    fn format_cell(&self, series: &Series, all_series: &[Series]) -> Option<String> {
        let mut values = series.get_values(self.figure);
        if let Some([peer_name, peer_figure]) = self.peer {
            let peer = all_series
                .iter()
                .find(|peer| peer.name.split(':').next() == Some(peer_name))?;
            for (value, peer_value) in values.iter_mut().zip(peer.get_values(peer_figure)) {
                *value = peer_value / *value;
            }
        }
        format_nonzero_values(values).map(|cell| format!("{} {cell}", self.label))
    }
}

const COLUMNS: [Column; 11] = [
    Column::new("origins/nginx", "origin µs/request").with_peer("nginx", "server µs/request"),
    Column::new("edges/nginx", "edge µs/request").with_peer("nginx", "server µs/request"),
    Column::new("origins/peer", "origin µs/request").with_peer("peer", "server µs/request"),
    Column::new("edges/peer", "edge µs/request").with_peer("peer", "server µs/request"),
    Column::new("edges/caches", "edge µs/request").with_peer("nginx-cache", "edge µs/request"),
    Column::new("marginal", "origin marginal µs/request")
        .with_peer("nginx", "server marginal µs/request"),
    Column::new("µs", "origin µs/request"),
    Column::new("p50", "session p50 ms"),
    Column::new("p99", "session p99 ms"),
    Column::new("tagged", "tagged/delivered bytes"),
    Column::new("cores", "origin cores"),
];

fn format_nonzero_values(mut values: Vec<f64>) -> Option<String> {
    values.retain(|value| value.is_finite());
    (values.iter().any(|value| *value != 0.0)).then(|| format_median_and_range(values))
}

/// Formats one line for each series that has origins.
pub fn format_comparison(title: &str, all_series: &[Series]) -> String {
    let mut lines = String::new();
    for series in all_series {
        if (series.get_figure_names()).any(|name| name.starts_with("origin")) {
            let cells =
                (COLUMNS.iter()).filter_map(|column| column.format_cell(series, all_series));
            let cells = Vec::from_iter(cells).join(", ");
            lines += &format!("{title}, {}: {cells}\n", series.name);
        }
    }
    lines
}

/// Formats one row for each figure that is not zero, with one column for each series.
pub fn format_table(title: &str, all_series: &[Series]) -> String {
    let mut names = Vec::new();
    for run in all_series.iter().flat_map(|series| &series.runs) {
        let mut insertion_index = names.len();
        for (name, _) in run {
            match names.iter().position(|listed| *listed == name) {
                Some(index) => insertion_index = index,
                None => names.insert(insertion_index, name),
            }
            insertion_index += 1;
        }
    }
    let is_repeated = all_series.iter().any(|series| series.runs.len() > 1);
    let width = if is_repeated { 24 } else { 12 };
    let format_row = |name: &str, cells: Vec<String>| {
        let cells = String::from_iter(cells.iter().map(|cell| format!(" {cell:width$}")));
        format!("{}\n", format!("{name:42}{cells}").trim_end())
    };
    let header = Vec::from_iter(all_series.iter().map(|series| series.name.clone()));
    let mut table = format_row(&format!("== {title}"), header);
    for name in names {
        let cells = (all_series.iter())
            .map(|series| format_nonzero_values(series.get_values(name)).unwrap_or_default());
        let cells = Vec::from_iter(cells);
        if cells.iter().any(|cell| !cell.is_empty()) {
            table += &format_row(name, cells);
        }
    }
    table
}
