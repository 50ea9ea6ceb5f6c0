//! `splitkey dns`.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::ensure;
use splitkey_dns::{DnsConfig, DnsServer};
use splitkey_link::{Credentials, Endpoint, Listeners, Role};

use crate::{
    config::{ConfigFile, get_credential_paths_mut, validate_origins},
    daemon::{CommonKeys, Daemon},
};

impl ConfigFile for DnsConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = get_credential_paths_mut(&mut self.credentials);
        paths.extend(&mut self.health.ca_certificate);
        paths.extend(&mut self.location.cidr_map);
        paths.extend(&mut self.location.mmdb);
        paths
    }

    fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            !self.listen_addresses.is_empty(),
            "key `listen_addresses`: expected at least one address"
        );
        validate_origins(&self.origins)
    }
}

impl Daemon for DnsServer {
    type Config = DnsConfig;
    const ROLE: Role = Role::Steering;
    const RELOADABLE_KEYS: &[&str] = &["origins", "zone", "health", "location"];

    fn get_common_keys(config: &DnsConfig) -> CommonKeys<'_> {
        CommonKeys {
            credentials: &config.credentials,
            origins: &config.origins,
            metrics_address: config.metrics_address,
            drain_timeout: Duration::ZERO,
        }
    }

    fn list_dns_addresses(config: &DnsConfig) -> &[SocketAddr] {
        &config.listen_addresses
    }

    fn check_files(config: &DnsConfig, _: &Credentials) -> anyhow::Result<()> {
        Self::check_config(config)
    }

    fn start(config: &DnsConfig, credentials: &Credentials, _: &Listeners) -> anyhow::Result<Self> {
        Self::start(config, credentials.clone())
    }

    fn create_monitoring_router(&self) -> axum::Router {
        self.router()
    }

    fn list_members(&self) -> Vec<Endpoint> {
        self.list_members()
    }

    async fn check_ready(&self) -> anyhow::Result<()> {
        ensure!(
            self.is_ready(),
            "no edge has passed a probe; an address that an origin shares is never used"
        );
        Ok(())
    }

    fn reload(&self, config: &DnsConfig) -> anyhow::Result<()> {
        self.reload(config)
    }

    async fn drain(&self) {}
}
