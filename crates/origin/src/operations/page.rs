//! The read-only status page. It has no script, and the template escapes every value.

use std::collections::HashMap;

use axum::{Router, extract::Query, response::Html, routing::get};
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use splitkey_admin_api::{
    problems::find_edge_problem,
    status::{EdgeStatus, OriginStatus, RegionStatus, SiteStatus, collect_status},
    view::{Row, format_names},
};
use splitkey_link::{Endpoint, rpc};

use super::chart::render_charts;

const REFRESH_SECONDS: u32 = 10;
/// A larger fleet's overview lists only edges with a problem, and at most this many.
const MAX_OVERVIEW_EDGE_COUNT: usize = 30;

pub fn create_page_router(client: rpc::Client, origins: Vec<Endpoint>) -> Router {
    let send_page = move |Query(query): Query<HashMap<String, String>>| async move {
        let headers = [
            (
                CONTENT_SECURITY_POLICY,
                "default-src 'none'; style-src 'unsafe-inline'",
            ),
            (CACHE_CONTROL, "no-store"),
        ];
        let status = collect_status(&client, &origins).await;
        let region = query.get("region").map(String::as_str);
        (headers, Html(render_page(&status, region).into_string()))
    };
    Router::new().route("/", get(send_page))
}

fn render_page(status: &SiteStatus, region: Option<&str>) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="refresh" content=(REFRESH_SECONDS);
                title {
                    @if !status.problems.is_empty() { "(" (status.problems.len()) ") " }
                    "splitkey status"
                }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                header {
                    h1 { "splitkey status" }
                    p {
                        (httpdate::fmt_http_date(std::time::SystemTime::now()))
                        " · refreshes every " (REFRESH_SECONDS) " s · "
                        a href="metrics" { "metrics" }
                    }
                }
                @match region {
                    Some(region) => (render_region(status, region)),
                    None => (render_overview(status)),
                }
                p {
                    "Cut and Handshake cover the last minute; a client's abort counts as a cut. "
                    "Released is what the origins have let edges send since they started. "
                    "Throughput, Hit ratio, Cached and an edge's Version are the edges' own claims."
                }
            }
        }
    }
}

fn render_overview(status: &SiteStatus) -> Markup {
    let mut regions = Vec::from_iter(&status.regions);
    regions.sort_by_key(|region| std::cmp::Reverse(region.problem_count));
    let mut edges = sort_edges(status.edges.iter());
    let is_abridged = edges.len() > MAX_OVERVIEW_EDGE_COUNT;
    edges.retain(|edge| !is_abridged || find_edge_problem(edge).is_some());
    let listed_edges = edges.iter().copied().take(MAX_OVERVIEW_EDGE_COUNT);
    let edge_table = render_table(listed_edges.map(EdgeStatus::create_row));
    html! {
        @if status.problems.is_empty() {
            p.healthy { "No problems." }
        } @else {
            ul.problems {
                @for (subjects, message) in status.summarize_problems() {
                    li { b { (subjects) } ": " (message) }
                }
            }
        }
        dl {
            @for figure in status.list_figures() {
                div {
                    dt { (figure.label) }
                    dd.value.problem[figure.value.is_problem] { (figure.value.text) }
                    dd { (figure.detail) }
                }
            }
        }
        h2 { "Last hour" }
        (render_charts(&status.history))
        @if !is_abridged {
            h2 { "Edges" }
            (edge_table)
        } @else if !edges.is_empty() {
            h2 {
                "Edges with problems"
                @if edges.len() > MAX_OVERVIEW_EDGE_COUNT {
                    " (" (MAX_OVERVIEW_EDGE_COUNT) " of " (edges.len()) "; each region lists all of its own)"
                }
            }
            (edge_table)
        }
        @if !status.revoked_edges.is_empty() {
            p { "Revoked: " (format_names(status.revoked_edges.iter().map(String::as_str))) }
        }
        h2 { "Regions" }
        (render_table(regions.into_iter().map(RegionStatus::create_row)))
        h2 { "Origins" }
        (render_table(status.origins.iter().map(OriginStatus::create_row)))
    }
}

fn render_region(status: &SiteStatus, name: &str) -> Markup {
    let regions = status.regions.iter().filter(|region| region.name == name);
    let edges = sort_edges(status.edges.iter().filter(|edge| edge.region == name));
    html! {
        p { a href="./" { "Overview" } }
        h2 { "Region " (name) }
        (render_table(regions.map(RegionStatus::create_row)))
        h2 { "Edges" }
        (render_table(edges.into_iter().map(EdgeStatus::create_row)))
    }
}

/// Puts the most serious problems first.
fn sort_edges<'a>(edges: impl Iterator<Item = &'a EdgeStatus>) -> Vec<&'a EdgeStatus> {
    let mut edges = Vec::from_iter(edges);
    edges.sort_by_cached_key(|edge| {
        find_edge_problem(edge)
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
        div.table {
            table {
                thead { tr { @for heading in headings { th scope="col" { (heading) } } } }
                tbody {
                    @for row in rows {
                        tr {
                            @for (heading, cell) in row {
                                @if heading == "Region" {
                                    // A valid region name needs no percent-encoding.
                                    td { a href={ "?region=" (cell.text) } { (cell.text) } }
                                } @else {
                                    td.problem[cell.is_problem] { (cell.text) }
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
