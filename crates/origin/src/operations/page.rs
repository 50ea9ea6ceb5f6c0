//! The read-only status page. The template escapes every value, and the only script refreshes it.

use std::{collections::HashMap, time::Duration};

use axum::{Router, extract::Query, response::Html, routing::get};
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use splitkey_admin_api::{
    format::format_names,
    problems::{Severity, find_edge_problem},
    status::{EdgeStatus, OriginStatus, RegionStatus, SiteStatus, collect_status},
    summary::ProblemLine,
    traffic::{Dimension, TrafficReport, collect_traffic},
    view::Row,
};
use splitkey_catalog::ClusterView;
use splitkey_link::{Endpoint, rpc};
use tokio::sync::watch;

use super::chart::render_charts;

/// As in `page.js`.
const REFRESH_SECONDS: u32 = 10;
/// A larger fleet's overview lists only edges with a problem, and at most this many.
const MAX_OVERVIEW_EDGE_COUNT: usize = 30;

const TRAFFIC_PERIOD: Duration = Duration::from_hours(1);
const MAX_TRAFFIC_ROW_COUNT: usize = 5;

/// The page asks the cluster's members, or the `configured` origins while it knows none.
pub fn create_page_router(
    client: rpc::Client,
    configured: Vec<Endpoint>,
    cluster: watch::Receiver<ClusterView>,
) -> Router {
    let send_page = move |Query(query): Query<HashMap<String, String>>| async move {
        let headers = [
            (
                CONTENT_SECURITY_POLICY,
                "default-src 'none'; style-src 'unsafe-inline'; script-src 'self'; connect-src 'self'",
            ),
            (CACHE_CONTROL, "no-store"),
        ];
        let members = Vec::from_iter(
            cluster
                .borrow()
                .members
                .iter()
                .map(|member| member.endpoint.clone()),
        );
        let origins = if members.is_empty() {
            configured
        } else {
            members
        };
        let (status, traffic) = tokio::join!(
            collect_status(&client, &origins),
            collect_traffic(&client, &origins, TRAFFIC_PERIOD)
        );
        let traffic = traffic.create_report(&Dimension::ALL, MAX_TRAFFIC_ROW_COUNT);
        let region = query.get("region").map(String::as_str);
        (
            headers,
            Html(render_page(&status, &traffic, region).into_string()),
        )
    };
    let script = (
        [
            (CONTENT_TYPE, "text/javascript; charset=utf-8"),
            (CACHE_CONTROL, "no-store"),
        ],
        include_str!("page.js"),
    );
    Router::new()
        .route("/", get(send_page))
        .route("/page.js", get(script))
}

fn render_page(status: &SiteStatus, traffic: &TrafficReport, region: Option<&str>) -> Markup {
    let time = humantime::format_rfc3339_seconds(status.time)
        .to_string()
        .replace('T', " ")
        .replace('Z', " UTC");
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (status.get_verdict()) " · splitkey status" }
                style { (PreEscaped(include_str!("page.css"))) }
                script src="page.js" defer {}
                noscript { meta http-equiv="refresh" content=(REFRESH_SECONDS); }
            }
            body {
                p #stale role="alert" {
                    "Out of date: this origin has not answered since " (time) ". Open another origin's page."
                }
                header {
                    h1 {
                        @match region {
                            Some(name) => { a href="./" { "splitkey status" } " / Region " (name) }
                            None => "splitkey status",
                        }
                    }
                    p {
                        time { (time) } " · refreshes every " (REFRESH_SECONDS) " s · "
                        @if region.is_none() {
                            @for id in ["origins", "regions", "edges", "traffic"] { a href={ "#" (id) } { (id) } " · " }
                        }
                        a href="metrics" { "metrics" }
                    }
                }
                main {
                    (render_summary(status, region))
                    @match region {
                        Some(region) => (render_region(status, region)),
                        None => { (render_overview(status)) (render_traffic(traffic)) }
                    }
                    p {
                        "Requests, Refusals, Cut and Handshake cover the last minute; a client's abort counts as a cut. "
                        "Released is what the origins have let edges send since they started. "
                        "Demand is the part of an origin's capacity that its downloads need. "
                        "Throughput, Hit ratio, Cached, Free and an edge's Version are the edges' own claims."
                    }
                }
            }
        }
    }
}

fn render_summary(status: &SiteStatus, region: Option<&str>) -> Markup {
    let get_class = |severity: Severity| format!("{severity:?}").to_lowercase();
    let notes = status.list_notes();
    html! {
        section #summary {
            h2 #verdict .(get_class(status.severity)) aria-live="polite" {
                @if region.is_some() { "Whole site: " }
                (status.get_verdict())
            }
            @for group in status.group_problems(region) {
                div.group.(get_class(group.severity)) id=(format!("{:?}{:?}", group.kind, group.severity)) {
                    ul { @for line in &group.lines { (render_problem_line(line)) } }
                    p { (group.impact) }
                    p { b { "What to do: " } (render_code_spans(group.action)) }
                }
            }
            @if !notes.is_empty() {
                div.notes { @for (label, text) in notes { p { b { (label) ": " } (text) } } }
            }
        }
    }
}

fn render_problem_line(line: &ProblemLine) -> Markup {
    html! {
        li {
            @for (index, (names, region)) in line.subjects.iter().enumerate() {
                @if index > 0 { ", " }
                @match region {
                    Some(region) if names.is_empty() => b { (render_region_link(region)) },
                    Some(region) => { b { (names) } " (" (render_region_link(region)) ")" }
                    None => b { (names) },
                }
            }
            @if line.omitted_count > 0 { " and " (line.omitted_count) " more" }
            ": " (render_code_spans(line.message))
        }
    }
}

/// Renders the parts of `text` between backticks as code.
fn render_code_spans(text: &str) -> Markup {
    html! {
        @for (index, part) in text.split('`').enumerate() {
            @if index % 2 == 1 { code { (part) } } @else { (part) }
        }
    }
}

/// A valid region name needs no percent-encoding.
fn render_region_link(name: &str) -> Markup {
    html! { a href={ "?region=" (name) } { (name) } }
}

fn render_overview(status: &SiteStatus) -> Markup {
    let mut regions = Vec::from_iter(&status.regions);
    regions.sort_by_key(|region| std::cmp::Reverse(region.problem_count));
    let mut edges = sort_edges(status, |_| true);
    let is_abridged = edges.len() > MAX_OVERVIEW_EDGE_COUNT;
    edges.retain(|edge| !is_abridged || find_edge_problem(edge, status.time).is_some());
    let listed_edges = edges.iter().copied().take(MAX_OVERVIEW_EDGE_COUNT);
    html! {
        dl.figures {
            @for figure in status.list_figures() {
                div {
                    dt { (figure.label) }
                    dd.value.problem[figure.value.is_problem] { (figure.value.text) }
                    dd { (figure.detail) }
                }
            }
        }
        section #history {
            h2 { "Last hour (UTC)" }
            @for notice in status.list_history_notices() { p { (notice) } }
            (render_charts(status))
        }
        section #origins {
            h2 { "Origins" }
            (render_table(status.origins.iter().map(OriginStatus::create_row)))
        }
        @if !status.archives.is_empty() {
            section #archives {
                h2 { "Archives" }
                (render_table(status.list_archive_rows().into_iter()))
                @if let Some(note) = status.describe_unlisted_archives() { p { (render_code_spans(&note)) } }
            }
        }
        section #regions {
            h2 { "Regions" }
            (render_table(regions.into_iter().map(RegionStatus::create_row)))
        }
        section #edges {
            @if !is_abridged || !edges.is_empty() {
                h2 {
                    "Edges" @if is_abridged { " with problems" }
                    @if edges.len() > MAX_OVERVIEW_EDGE_COUNT {
                        " (" (MAX_OVERVIEW_EDGE_COUNT) " of " (edges.len()) "; each region lists all of its own)"
                    }
                }
                (render_table(listed_edges.map(EdgeStatus::create_row)))
            }
            @if !status.revoked_edges.is_empty() {
                p { "Revoked: " (format_names(status.revoked_edges.iter().map(String::as_str))) }
            }
        }
    }
}

fn render_traffic(traffic: &TrafficReport) -> Markup {
    let tables = Dimension::ALL.map(|dimension| traffic.list_rows(dimension));
    html! {
        section #traffic {
            h2 { "Traffic" }
            @for note in traffic.list_notes() { p { (render_code_spans(&note)) } }
            @for rows in tables.into_iter().filter(|rows| !rows.is_empty()) {
                (render_table(rows.into_iter()))
            }
        }
    }
}

fn render_region(status: &SiteStatus, name: &str) -> Markup {
    let regions = status.regions.iter().filter(|region| region.name == name);
    let edges = sort_edges(status, |edge| edge.region == name);
    html! {
        section #regions {
            h2 { "Region" }
            (render_table(regions.map(RegionStatus::create_row)))
        }
        section #edges {
            h2 { "Edges" }
            (render_table(edges.into_iter().map(EdgeStatus::create_row)))
        }
    }
}

/// Returns the edges that satisfy `condition`, the most serious problems first.
fn sort_edges(status: &SiteStatus, condition: impl Fn(&&EdgeStatus) -> bool) -> Vec<&EdgeStatus> {
    let mut edges = Vec::from_iter(status.edges.iter().filter(condition));
    // Puts `edge-9` before `edge-10`.
    edges.sort_by_key(|edge| {
        let stem = edge
            .name
            .trim_end_matches(|character: char| character.is_ascii_digit());
        (&edge.region, stem, edge.name.len())
    });
    edges.sort_by_cached_key(|edge| {
        find_edge_problem(edge, status.time)
            .map(|(problem, _)| problem)
            .ok_or(())
    });
    edges
}

fn render_table(rows: impl Iterator<Item = Row>) -> Markup {
    let mut rows = rows.peekable();
    let Some(first_row) = rows.peek() else {
        return html! { p { "None has connected." } };
    };
    let headings = Vec::from_iter(first_row.iter().map(|(heading, _)| *heading));
    html! {
        div.table tabindex="0" {
            table {
                thead { tr { @for heading in headings { th scope="col" { (heading) } } } }
                tbody {
                    @for row in rows {
                        tr id={ (row[0].0) "-" (row[0].1.text) } {
                            @for (heading, cell) in row {
                                @if heading == "Region" {
                                    td { (render_region_link(&cell.text)) }
                                } @else if cell.is_problem {
                                    td.problem { (cell.text) }
                                } @else {
                                    td { (cell.text) }
                                }
                            }
                        }
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
