//! `splitkey trace`: where the time of one request went (journal/trace.md).

mod download;
mod report;

use std::{
    io::Write,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    time::Instant,
};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use splitkey_admin_api::status::collect_status;
use splitkey_client::{Url, escape_backslashes};

use self::{download::Downloader, report::Report};
use crate::admin::Admin;

#[derive(clap::Args)]
pub struct Arguments {
    /// The https:// URL to request
    #[arg(value_parser = parse_url)]
    url: Url,
    /// Connect to this edge instead of the first address in DNS: HOST, HOST:PORT or, with --config, its name
    #[arg(long, value_name = "EDGE")]
    edge: Option<String>,
    /// An administrator's or publisher's configuration, with which --edge may be an edge's name
    #[arg(long, value_name = "FILE", env = "SPLITKEY_CONFIG")]
    config: Option<PathBuf>,
    /// Trust the certificates in this PEM file instead of the system's trust store
    #[arg(long, value_name = "FILE")]
    cacert: Option<PathBuf>,
    /// Request at most this much of the file
    #[arg(long, value_name = "SIZE", default_value = "16MiB")]
    max_size: ByteSize,
    /// Fail when a step makes no progress for this long
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    stall_timeout: humantime::Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn parse_url(text: &str) -> anyhow::Result<Url> {
    let url: Url = escape_backslashes(text).parse()?;
    ensure!(url.scheme() == "https", "expected an https:// URL");
    Ok(url)
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    ensure!(arguments.max_size.0 > 0, "--max-size must be at least 1");
    let downloader = Downloader::new(&arguments)?;
    let edge = match (&arguments.config, &arguments.edge) {
        (Some(config), Some(name)) => {
            match (
                find_edge_address(config, name).await,
                name.contains(['.', ':']),
            ) {
                (Ok(address), _) => Some(address.to_string()),
                // The configuration may come from the environment, and be unrelated to a host.
                (Err(_), true) => Some(name.clone()),
                (Err(error), false) => return Err(error),
            }
        }
        (_, edge) => edge.clone(),
    };
    let start_time = Instant::now();
    let host = edge.as_deref().or(arguments.url.host_str());
    let port = arguments.url.port().unwrap_or(443);
    let address = resolve_address(host.context("the URL has no host")?, port).await?;
    let name_lookup = start_time.elapsed();
    let (first, edge_handshake) = tokio::join!(
        downloader.download(address),
        downloader.time_edge_handshake(address)
    );
    let mut first = match (first, &edge_handshake) {
        (Err(error), Ok(duration)) => {
            anyhow::bail!("{error:#}; the edge itself answers in {duration:.1?}")
        }
        (result, _) => result?,
    };
    first.edge_handshake = edge_handshake.ok();
    // The first download has filled the caches. A new connection repeats TCP's slow start.
    let repeat = match first.is_complete_success() {
        true => downloader.download(address).await.ok(),
        false => None,
    };
    let report = Report::new(
        &arguments.url,
        address,
        name_lookup,
        &first,
        repeat.as_ref(),
    );
    let text = match arguments.json {
        true => serde_json::to_string_pretty(&report)? + "\n",
        false => report.format_text(),
    };
    std::io::stdout().write_all(text.as_bytes())?;
    if let Some(error) = first.body_error {
        return Err(error);
    }
    ensure!(
        first.status.as_u16() < 400,
        "the site answered {}",
        first.status
    );
    Ok(())
}

async fn find_edge_address(config: &std::path::Path, name: &str) -> anyhow::Result<SocketAddr> {
    let admin = Admin::load(config).await?;
    splitkey_link::resolve_all_endpoints(&admin.origins).await;
    let status = collect_status(&admin.rpc, &admin.origins).await;
    let edge = status.edges.iter().find(|edge| edge.name == name);
    (edge.and_then(|edge| edge.public_addresses.first().copied()))
        .with_context(|| format!("no reachable origin knows an address of the edge {name:?}"))
}

async fn resolve_address(host: &str, default_port: u16) -> anyhow::Result<SocketAddr> {
    if let Ok(address) = host.trim_matches(['[', ']']).parse::<IpAddr>() {
        return Ok((address, default_port).into());
    }
    let authority = match host.contains(':') {
        true => host.to_owned(),
        false => format!("{host}:{default_port}"),
    };
    let addresses = tokio::net::lookup_host(authority).await;
    (addresses.with_context(|| format!("name lookup of {host:?} failed"))?)
        .next()
        .with_context(|| format!("{host:?} has no address"))
}
