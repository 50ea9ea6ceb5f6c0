//! The status page's charts of the last hour. Lines are SVG that the style sheet stretches, and
//! labels are HTML, so they keep their size at any width.

use std::{fmt::Write, time::UNIX_EPOCH};

use maud::{Markup, html};
use splitkey_admin_api::{
    evidence::HistoryPoint,
    history::MINUTE_SECONDS,
    status::{MIN_SIGNIFICANT_RATE, ORIGIN_SHARE_LIMIT, SiteStatus},
};

/// One unit of width is one minute.
const WIDTH: u64 = 59;
const HEIGHT: f64 = 100.0;
const MINUTES_PER_TICK: u64 = 15;

struct Chart {
    title: &'static str,
    /// A minute whose value is not finite is left out.
    get_value: fn(&HistoryPoint) -> f64,
    /// Replaces the current minute's value as the chart's figure.
    get_present_value: Option<fn(&SiteStatus) -> f64>,
    unit: &'static str,
    /// Drawn as a line. The axis of such a chart leaves out the highest tenth of the values.
    limit: Option<f64>,
}

const CHARTS: [Chart; 6] = [
    Chart {
        title: "Throughput",
        get_value: |point| 8.0 * point.delivered_bytes_per_second,
        get_present_value: None,
        unit: "bps",
        limit: None,
    },
    Chart {
        title: "Responses",
        get_value: |point| point.responses_per_second,
        get_present_value: None,
        unit: "/s",
        limit: None,
    },
    Chart {
        title: "Refusals",
        get_value: |point| point.refusals_per_second,
        get_present_value: None,
        unit: "/s",
        limit: None,
    },
    Chart {
        title: "Origin share",
        get_value: |point| match point.delivered_bytes_per_second {
            ..MIN_SIGNIFICANT_RATE => f64::NAN,
            rate => 100.0 * point.origin_sent_bytes_per_second / rate,
        },
        get_present_value: None,
        unit: "%",
        limit: Some(100.0 * ORIGIN_SHARE_LIMIT),
    },
    Chart {
        title: "Cut responses",
        get_value: |point| 100.0 * (point.cut_responses_per_second / point.responses_per_second),
        get_present_value: None,
        unit: "%",
        limit: None,
    },
    Chart {
        title: "Edges up",
        get_value: |point| point.up_edge_count.round(),
        get_present_value: Some(|status| {
            status
                .count_up_edges()
                .map_or(f64::NAN, |count| count as f64)
        }),
        unit: "",
        limit: None,
    },
];

impl Chart {
    /// Keeps three significant digits.
    fn format_value(&self, value: f64) -> String {
        let prefixes = [(1e12, "T"), (1e9, "G"), (1e6, "M"), (1e3, "k")];
        let has_prefix = matches!(self.unit, "bps" | "/s");
        let (scale, prefix) = (prefixes.into_iter())
            .find(|(scale, _)| has_prefix && value >= *scale)
            .unwrap_or((1.0, ""));
        let factor = match value / scale {
            ..10.0 => 100.0,
            ..100.0 => 10.0,
            _ => 1.0,
        };
        let number = (value / scale * factor).round() / factor;
        let separator = if self.unit == "bps" { " " } else { "" };
        format!("{number}{separator}{prefix}{}", self.unit)
    }

    /// Returns a round number whose half is round too.
    fn choose_axis_maximum(&self, mut values: Vec<f64>) -> f64 {
        values.sort_by(f64::total_cmp);
        if self.limit.is_some() {
            values.truncate(values.len() - values.len() / 10);
        }
        let peak = values.last().copied().unwrap_or(0.0).max(2.0);
        let peak = self
            .limit
            .map_or(peak, |limit| peak.clamp(2.0 * limit, 200.0));
        let magnitude = 10_f64.powf(peak.log10().floor());
        let mut steps = [1.0, 1.2, 1.6, 2.0, 3.0, 4.0, 6.0, 8.0]
            .map(|step| step * magnitude)
            .into_iter();
        (steps.find(|maximum| *maximum >= peak && maximum % 2.0 == 0.0)).unwrap_or(10.0 * magnitude)
    }
}

pub fn render_charts(status: &SiteStatus) -> Markup {
    let unix_time = status.time.duration_since(UNIX_EPOCH).unwrap_or_default();
    let end_minute = (unix_time.as_secs() / MINUTE_SECONDS).max(WIDTH);
    html! {
        div.charts { @for chart in &CHARTS { (render_chart(chart, status, end_minute - WIDTH)) } }
    }
}

fn render_chart(chart: &Chart, status: &SiteStatus, start_minute: u64) -> Markup {
    let points: Vec<_> = (status.history.iter())
        .filter_map(|point| {
            let x = (point.unix_time / MINUTE_SECONDS).checked_sub(start_minute)?;
            Some((x, (chart.get_value)(point))).filter(|(_, value)| x <= WIDTH && value.is_finite())
        })
        .collect();
    let values = Vec::from_iter(points.iter().map(|(_, value)| *value));
    let peak_text = match values.iter().copied().reduce(f64::max) {
        Some(peak) => format!("peak {}", chart.format_value(peak)),
        None => "too little traffic".into(),
    };
    let maximum = chart.choose_axis_maximum(values);
    let compute_y = |value: f64| HEIGHT * (1.0 - value / maximum).max(0.0);
    let (mut line, mut area) = (String::new(), String::new());
    for run in points.chunk_by(|(x, _), (next_x, _)| x + 1 == *next_x) {
        let mut coordinates = String::new();
        for (x, value) in run {
            let _ = write!(coordinates, "{x},{:.1} ", compute_y(*value));
        }
        // `h0` makes a single point visible as a dot.
        let _ = write!(line, "M{coordinates}h0");
        let _ = write!(area, "M{},{HEIGHT} {coordinates}V{HEIGHT}Z", run[0].0);
    }
    let ticks = (0..=WIDTH).filter(|x| (start_minute + x).is_multiple_of(MINUTES_PER_TICK));
    // The current minute has no sample during its first second.
    let last_minute = (status.history.last()).map(|point| point.unix_time / MINUTE_SECONDS);
    let last_value =
        (points.last()).filter(|(x, _)| *x + 1 >= WIDTH && last_minute == Some(start_minute + x));
    let figure = match chart.get_present_value {
        Some(get_value) => Some(get_value(status)).filter(|value| value.is_finite()),
        None => last_value.map(|(_, value)| *value),
    };
    html! {
        figure {
            figcaption {
                (chart.title) small { (peak_text) }
                b { (figure.map_or("-".into(), |value| chart.format_value(value))) }
            }
            div.y-axis { @for fraction in [1.0, 0.5, 0.0] { span { (chart.format_value(fraction * maximum)) } } }
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } preserveAspectRatio="none" role="img"
                aria-label={ (chart.title) " in the last hour, " (peak_text) } {
                path.grid d={
                    @for y in [0.0, HEIGHT / 2.0, HEIGHT] { "M0," (y) "H" (WIDTH) }
                    @for x in ticks.clone() { "M" (x) ",0V" (HEIGHT) }
                } {}
                path.area d=(area) {}
                @if let Some(limit) = chart.limit { path.limit d={ "M0," (compute_y(limit)) "H" (WIDTH) } {} }
                path.line d=(line) {}
                @if let Some((x, value)) = last_value { path.line.last d=(format!("M{x},{:.1}h0", compute_y(*value))) {} }
            }
            div.x-axis {
                @for x in ticks {
                    @let minute = start_minute + x;
                    span style=(format!("left:{:.1}%", 100.0 * x as f64 / WIDTH as f64)) {
                        (format!("{:02}:{:02}", minute / 60 % 24, minute % 60))
                    }
                }
            }
        }
    }
}
