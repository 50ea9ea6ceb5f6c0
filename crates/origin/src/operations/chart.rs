//! The status page's charts of the last hour, as inline SVG.

use std::fmt::Write;

use maud::{Markup, html};
use splitkey_admin_api::{
    evidence::HistoryPoint,
    view::{format_rate, format_ratio},
};

/// The size of the drawing, which the style sheet stretches. One unit of width is one minute.
const WIDTH: u64 = 59;
const HEIGHT: f64 = 100.0;

struct Chart {
    title: &'static str,
    /// A minute whose value is not finite is left out.
    get_value: fn(&HistoryPoint) -> f64,
    format_value: fn(f64) -> String,
}

const CHARTS: [Chart; 6] = [
    Chart {
        title: "Throughput",
        get_value: |point| point.delivered_bytes_per_second,
        format_value: format_rate,
    },
    Chart {
        title: "Origin share",
        get_value: |point| point.origin_sent_bytes_per_second / point.delivered_bytes_per_second,
        format_value: format_percentage,
    },
    Chart {
        title: "Responses",
        get_value: |point| point.responses_per_second,
        format_value: format_frequency,
    },
    Chart {
        title: "Cut responses",
        get_value: |point| point.cut_responses_per_second / point.responses_per_second,
        format_value: format_percentage,
    },
    Chart {
        title: "Refusals",
        get_value: |point| point.refusals_per_second,
        format_value: format_frequency,
    },
    Chart {
        title: "Edges up",
        get_value: |point| point.up_edge_count,
        format_value: |count| format!("{count:.0}"),
    },
];

fn format_percentage(ratio: f64) -> String {
    format_ratio(Some(ratio))
}

fn format_frequency(count_per_second: f64) -> String {
    format!("{count_per_second:.1}/s")
}

pub fn render_charts(history: &[HistoryPoint]) -> Markup {
    html! { div.charts { @for chart in &CHARTS { (render_chart(chart, history)) } } }
}

fn render_chart(chart: &Chart, history: &[HistoryPoint]) -> Markup {
    let end_time = history.last().map_or(0, |point| point.unix_time);
    let points: Vec<_> = (history.iter())
        .filter_map(|point| {
            let x = WIDTH.checked_sub((end_time - point.unix_time) / 60)?;
            Some((x, (chart.get_value)(point))).filter(|(_, value)| value.is_finite())
        })
        .collect();
    let peak = points.iter().map(|(_, value)| *value).fold(0.0, f64::max);
    let (mut line, mut area) = (String::new(), String::new());
    for run in points.chunk_by(|(x, _), (next_x, _)| x + 1 == *next_x) {
        let mut coordinates = String::new();
        for (x, value) in run {
            let y = HEIGHT * (1.0 - value / peak.max(f64::MIN_POSITIVE));
            let _ = write!(coordinates, "{x},{y:.1} ");
        }
        // `h0` makes a single point visible as a dot.
        let _ = write!(line, "M{coordinates}h0");
        let _ = write!(area, "M{},{HEIGHT} {coordinates}V{HEIGHT}Z", run[0].0);
    }
    let last_value = points.last().filter(|(x, _)| *x == WIDTH);
    let peak_text = format!("peak {}", (chart.format_value)(peak));
    html! {
        figure {
            figcaption {
                span { (chart.title) }
                b { (last_value.map_or("-".into(), |(_, value)| (chart.format_value)(*value))) }
            }
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } preserveAspectRatio="none" role="img"
                aria-label={ (chart.title) " in the last hour, " (peak_text) } {
                path.area d=(area) {}
                path.line d=(line) {}
            }
            footer { span { "-60 min" } span { (peak_text) } span { "now" } }
        }
    }
}
