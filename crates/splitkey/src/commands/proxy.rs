//! `splitkey proxy`: digest mode for unmodified tools on this machine.

use std::net::SocketAddr;

use anyhow::Context;
use splitkey_client::{Url, proxy};
use tokio::net::TcpListener;

use super::get::ClientArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// Sites to serve, as HOST or https://HOST:PORT
    #[arg(required = true, value_name = "SITE", value_parser = parse_site)]
    sites: Vec<Url>,
    /// Loopback address to listen on
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7780")]
    listen: SocketAddr,
    #[command(flatten)]
    client: ClientArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        sites,
        listen,
        client,
    } = arguments;
    let client = client.create_client()?;
    let listener = TcpListener::bind(listen)
        .await
        .with_context(|| format!("cannot listen on {listen}"))?;
    tracing::info!("listening on http://{}", listener.local_addr()?);
    proxy::serve(listener, client, sites).await
}

fn parse_site(text: &str) -> anyhow::Result<Url> {
    let scheme = if text.contains("://") { "" } else { "https://" };
    Ok(format!("{scheme}{text}").parse()?)
}
