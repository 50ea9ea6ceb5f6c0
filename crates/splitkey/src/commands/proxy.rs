//! `splitkey proxy`: digest mode for unmodified tools on this machine or in a build farm.

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    path::PathBuf,
    time::Duration,
};

use anyhow::Context;
use sd_notify::NotifyState;
use serde::Deserialize;
use splitkey_client::{
    Client, ClientOptions, Url,
    proxy::{self, ProxyOptions},
};
use splitkey_network::parse_network;
use tokio::net::TcpListener;

use super::get::ClientArguments;
use crate::config::{ConfigFile, TIMEOUT_RANGE, load_config, validate_durations};

const DEFAULT_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7780));

#[derive(clap::Args)]
pub struct Arguments {
    /// Sites to serve, as HOST or https://HOST:PORT
    #[arg(required_unless_present = "config", value_name = "SITE", value_parser = parse_site)]
    sites: Vec<Url>,
    /// Read the sites and all options from this file, which can also admit other machines
    #[arg(long, value_name = "FILE", conflicts_with_all = ["sites", "listen", "ClientArguments"])]
    config: Option<PathBuf>,
    /// Loopback address to listen on
    #[arg(long, value_name = "IP:PORT", default_value_t = DEFAULT_ADDRESS)]
    listen: SocketAddr,
    #[command(flatten)]
    client: ClientArguments,
}

/// The file of `--config`.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ProxyConfig {
    sites: Vec<String>,
    listen: SocketAddr,
    allowed_networks: Vec<String>,
    host_names: Vec<String>,
    max_connections: u16,
    cacert: Option<PathBuf>,
    edges: Vec<SocketAddr>,
    retries: u32,
    #[serde(with = "humantime_serde")]
    stall_timeout: Duration,
}

impl Default for ProxyConfig {
    fn default() -> Self {
        let client = ClientOptions::default();
        Self {
            sites: Vec::new(),
            listen: DEFAULT_ADDRESS,
            allowed_networks: Vec::new(),
            host_names: Vec::new(),
            max_connections: ProxyOptions::DEFAULT_MAX_CONNECTIONS,
            cacert: client.ca_certificates,
            edges: client.edges,
            retries: client.max_retries,
            stall_timeout: client.stall_timeout,
        }
    }
}

impl ConfigFile for ProxyConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        Vec::from_iter(&mut self.cacert)
    }

    fn validate(&self) -> anyhow::Result<()> {
        validate_durations(&[("stall_timeout", self.stall_timeout, TIMEOUT_RANGE)])?;
        self.create_options()?.validate(self.listen)
    }
}

impl ProxyConfig {
    fn create_options(&self) -> anyhow::Result<ProxyOptions> {
        let sites = self.sites.iter().map(|text| parse_site(text));
        let networks = self.allowed_networks.iter().map(|text| parse_network(text));
        Ok(ProxyOptions {
            sites: (sites.collect::<Result<_, _>>()).context("key `sites`")?,
            allowed_networks: (!self.allowed_networks.is_empty())
                .then(|| networks.collect::<Result<_, _>>())
                .transpose()
                .context("key `allowed_networks`")?,
            host_names: self.host_names.clone(),
            max_connections: self.max_connections,
        })
    }

    fn create_client(self) -> anyhow::Result<Client> {
        Client::new(ClientOptions {
            ca_certificates: self.cacert,
            edges: self.edges,
            max_retries: self.retries,
            stall_timeout: self.stall_timeout,
        })
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (address, options, client) = match &arguments.config {
        Some(file) => {
            let config: ProxyConfig = load_config(file)?;
            (
                config.listen,
                config.create_options()?,
                config.create_client()?,
            )
        }
        None => (
            arguments.listen,
            ProxyOptions::new(arguments.sites),
            arguments.client.create_client()?,
        ),
    };
    options.validate(address)?;
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!("listening on http://{}", listener.local_addr()?);
    sd_notify::notify(&[NotifyState::Ready]).context("cannot write to NOTIFY_SOCKET")?;
    proxy::serve_with_options(listener, client, options).await
}

fn parse_site(text: &str) -> anyhow::Result<Url> {
    let scheme = if text.contains("://") { "" } else { "https://" };
    (format!("{scheme}{text}").parse())
        .with_context(|| format!("{text:?} is not HOST or https://HOST:PORT"))
}
