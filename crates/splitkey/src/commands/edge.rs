//! `splitkey edge`.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::Context;
use splitkey_edge::{config::EdgeConfig, node::EdgeNode};
use splitkey_link::{Credentials, Endpoint, Listeners, Placement, Role, validate_name};

use super::edge_join;
use crate::{
    config::{
        ConfigFile, DELAY_RANGE, DURATION_RANGE, TIMEOUT_RANGE, get_credential_paths_mut,
        validate_address, validate_durations, validate_limit, validate_memory_size,
        validate_origins,
    },
    daemon::{self, CommonKeys, Daemon, HandoverOrder, preflight},
};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[group(id = "edge")]
pub struct Arguments {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    daemon: Option<daemon::Arguments>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create an edge's key and configuration on its own machine, and obtain its certificate with a token
    Join(edge_join::Arguments),
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Some(Action::Join(arguments)) => edge_join::run(arguments).await,
        None => daemon::run::<EdgeNode>(arguments.daemon.context("pass --config")?).await,
    }
}

impl ConfigFile for EdgeConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = get_credential_paths_mut(&mut self.credentials);
        paths.push(&mut self.data_directory);
        paths.extend((self.cache.extra_disks.iter_mut()).map(|disk| &mut disk.directory));
        paths
    }

    fn validate(&self) -> anyhow::Result<()> {
        validate_name(&self.region).context("key `region`")?;
        validate_address(&self.advertised_link_address).context("key `advertised_link_address`")?;
        let placement = Placement {
            region: self.region.clone(),
            link_address: self.advertised_link_address.clone(),
            public_addresses: self.public_addresses.clone(),
        };
        placement.validate()?;
        self.cache.validate()?;
        let relay = &self.relay;
        validate_limit("relay.max_connections", relay.max_connections, 1)?;
        validate_memory_size("cache.memory_size", self.cache.memory_size)?;
        validate_durations(&[
            ("drain_delay", self.drain_delay, DURATION_RANGE),
            ("drain_timeout", self.drain_timeout, DURATION_RANGE),
            ("fill.hedge_delay", self.fill.hedge_delay, DURATION_RANGE),
            ("relay.batch_delay", relay.batch_delay, DELAY_RANGE),
            (
                "relay.failover_timeout",
                relay.failover_timeout,
                TIMEOUT_RANGE,
            ),
            (
                "relay.handshake_timeout",
                relay.handshake_timeout,
                TIMEOUT_RANGE,
            ),
            ("relay.link_timeout", relay.link_timeout, TIMEOUT_RANGE),
            ("relay.send_timeout", relay.send_timeout, TIMEOUT_RANGE),
            (
                "relay.silence_timeout",
                relay.silence_timeout,
                TIMEOUT_RANGE,
            ),
        ])?;
        validate_origins(&self.origins)
    }
}

impl Daemon for EdgeNode {
    type Config = EdgeConfig;
    const ROLE: Role = Role::Edge;
    const RELOADABLE_KEYS: &[&str] = &["origins"];
    const HANDOVER_ORDER: HandoverOrder = HandoverOrder::AfterReady;

    fn get_common_keys(config: &EdgeConfig) -> CommonKeys<'_> {
        CommonKeys {
            credentials: &config.credentials,
            origins: &config.origins,
            metrics_address: config.metrics_address,
            drain_timeout: config.drain_timeout,
        }
    }

    fn check_files(config: &EdgeConfig, _: &Credentials) -> anyhow::Result<()> {
        // One of several disks may fail or hang without stopping the edge.
        let subdirectories = match config.cache.count_disks() {
            1 => &["cache"][..],
            _ => &[],
        };
        preflight::check_data_directory(&config.data_directory, subdirectories)
    }

    fn list_listen_addresses(config: &EdgeConfig) -> Vec<(&'static str, SocketAddr)> {
        let mut addresses = vec![
            ("link_address", config.link_address),
            ("metrics_address", config.metrics_address),
            ("https_address", config.https_address),
        ];
        addresses.extend(config.http_address.map(|address| ("http_address", address)));
        addresses
    }

    fn start(
        config: &EdgeConfig,
        credentials: &Credentials,
        listeners: &Listeners,
    ) -> anyhow::Result<Self> {
        Self::start(config, credentials, listeners)
    }

    fn check_capacity(&self) -> anyhow::Result<()> {
        self.check_capacity()
    }

    fn list_members(&self) -> Vec<Endpoint> {
        self.list_members()
    }

    fn reload(&self, config: &EdgeConfig) -> anyhow::Result<()> {
        self.update_configured_origins(&config.origins);
        Ok(())
    }

    fn update_configured_origins(&self, origins: &[Endpoint]) {
        self.update_configured_origins(origins);
    }

    async fn check_ready(&self) -> anyhow::Result<()> {
        self.check_ready()
    }

    async fn hand_over(&self) {
        self.hand_over();
    }

    async fn drain(&self) {
        self.drain().await;
    }
}
