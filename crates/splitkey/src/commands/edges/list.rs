//! `splitkey edges list`.

use std::{io::Write, net::SocketAddr};

use anyhow::ensure;
use serde::Serialize;
use splitkey_admin_api::{evidence::DnsState, status::SiteStatus};

use super::collect_fleet_status;
use crate::{
    admin::{Admin, AdminArguments},
    table::format_table,
};

const HEADINGS: [&str; 8] = [
    "NAME",
    "REGION",
    "STATE",
    "WEIGHT",
    "DNS",
    "CONNECTIONS",
    "VERSION",
    "ADDRESSES",
];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// An element of the output of `--json`.
#[derive(Serialize)]
struct ListedEdge<'a> {
    name: &'a str,
    region: Option<String>,
    /// That of `splitkey status`, or of an edge that has never connected.
    state: &'static str,
    has_connected: bool,
    drained: bool,
    weight: u16,
    dns_state: Option<DnsState>,
    open_connections: u64,
    version: Option<&'a str>,
    public_addresses: Vec<SocketAddr>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config_file = &arguments.admin.config;
    let admin = Admin::load(config_file).await?;
    splitkey_link::resolve_all_endpoints(&admin.origins).await;
    let status = collect_fleet_status(&admin, config_file).await;
    ensure!(
        status.generation.is_some(),
        "no reachable origin has a quorum; `splitkey status` has the details"
    );
    let names = status.list_edge_names().into_iter();
    let mut edges = Vec::from_iter(names.map(|name| describe_edge(&status, name)));
    edges.sort_by(|left, right| left.region.cmp(&right.region));
    let text = match arguments.json {
        true => serde_json::to_string_pretty(&edges)? + "\n",
        false => {
            let rows = edges.iter().map(create_row);
            let rows = std::iter::once(HEADINGS.map(String::from)).chain(rows);
            format_table(&Vec::from_iter(rows))
        }
    };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

fn describe_edge<'a>(status: &'a SiteStatus, name: &'a str) -> ListedEdge<'a> {
    let heard = status.edges.iter().find(|edge| edge.name == name);
    let unconnected = (status.never_connected_edges.iter()).find(|edge| edge.name == name);
    let (entry, placement) = (status.get_roster_entry(name), status.find_placement(name));
    ListedEdge {
        name,
        region: placement.as_ref().map(|placement| placement.region.clone()),
        state: (heard.map(|edge| edge.state))
            .or(unconnected.map(|edge| edge.state))
            .unwrap_or("down"),
        has_connected: unconnected.is_none(),
        drained: entry.is_drained,
        weight: entry.weight,
        dns_state: heard.and_then(|edge| edge.dns_state),
        open_connections: heard.map_or(0, |edge| {
            edge.claimed_connection_count
                .max(edge.counters.open_connections)
        }),
        version: heard.and_then(|edge| edge.version.as_deref()),
        public_addresses: placement.map_or(Vec::new(), |placement| placement.public_addresses),
    }
}

fn create_row(edge: &ListedEdge) -> [String; 8] {
    let state = match (edge.state, edge.has_connected, edge.drained) {
        ("up" | "draining", _, true) => "drained".into(),
        (state, true, true) => format!("{state}, drained"),
        (state, true, false) => state.into(),
        (state, false, true) => format!("{state}, never connected, drained"),
        (state, false, false) => format!("{state}, never connected"),
    };
    let dns_text = edge.dns_state.map(|state| match state {
        DnsState::InDns | DnsState::Unverified => "in",
        _ => "out",
    });
    let addresses = Vec::from_iter(edge.public_addresses.iter().map(SocketAddr::to_string));
    [
        edge.name.into(),
        edge.region.as_deref().unwrap_or("-").into(),
        state,
        edge.weight.to_string(),
        dns_text.unwrap_or("-").into(),
        edge.open_connections.to_string(),
        edge.version.unwrap_or("-").into(),
        addresses.join(" "),
    ]
}
