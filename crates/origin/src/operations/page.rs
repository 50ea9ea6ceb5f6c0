//! The read-only status page. It has no script, and the template escapes every value.

use axum::{Router, response::Html, routing::get};
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use splitkey_admin_api::{
    status::{EdgeStatus, OriginStatus, SiteStatus, collect_status},
    view::Row,
};
use splitkey_link::{Endpoint, rpc};

const REFRESH_SECONDS: u32 = 10;

pub fn create_page_router(client: rpc::Client, origins: Vec<Endpoint>) -> Router {
    let send_page = move || async move {
        let headers = [
            (
                CONTENT_SECURITY_POLICY,
                "default-src 'none'; style-src 'unsafe-inline'",
            ),
            (CACHE_CONTROL, "no-store"),
        ];
        (
            headers,
            Html(render_page(&collect_status(&client, &origins).await).into_string()),
        )
    };
    Router::new().route("/", get(send_page))
}

fn render_page(status: &SiteStatus) -> Markup {
    let regions = status
        .edges
        .chunk_by(|first, second| first.region == second.region);
    let edge_groups: Vec<Vec<Row>> = regions
        .map(|edges| edges.iter().map(EdgeStatus::create_row).collect())
        .collect();
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="refresh" content=(REFRESH_SECONDS);
                title { "splitkey status" }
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
                dl {
                    @for figure in status.list_figures() {
                        div {
                            dt { (figure.label) }
                            dd.value.problem[figure.value.is_problem] { (figure.value.text) }
                            dd { (figure.detail) }
                        }
                    }
                }
                h2 { "Origins" }
                (render_table(&[status.origins.iter().map(OriginStatus::create_row).collect()]))
                @for origin in &status.origins {
                    @if let Some(error) = &origin.error {
                        p.problem { (origin.endpoint.name) ": " (error) }
                    }
                }
                h2 { "Edges by region" }
                (render_table(&edge_groups))
                @if !status.revoked_edges.is_empty() {
                    p { "Revoked: " (status.revoked_edges.join(", ")) }
                }
            }
        }
    }
}

fn render_table(row_groups: &[Vec<Row>]) -> Markup {
    let Some(first_row) = row_groups.iter().flatten().next() else {
        return html! { p { "None has connected." } };
    };
    html! {
        div.table {
            table {
                thead { tr { @for (heading, _) in first_row { th scope="col" { (heading) } } } }
                @for rows in row_groups {
                    tbody {
                        @for row in rows {
                            tr { @for (_, cell) in row { td.problem[cell.is_problem] { (cell.text) } } }
                        }
                    }
                }
            }
        }
    }
}
