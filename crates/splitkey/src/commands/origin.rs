//! `splitkey origin`.

use std::path::PathBuf;

use splitkey_link::{Credentials, Listeners, Role};
use splitkey_origin::{config::OriginConfig, node::OriginNode};

use crate::{
    config::{ConfigFile, get_credential_paths_mut, validate_origins},
    daemon::{CommonKeys, Daemon, HandoverOrder},
};

impl ConfigFile for OriginConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = get_credential_paths_mut(&mut self.credentials);
        paths.push(&mut self.data_directory);
        paths.extend(&mut self.ca_private_key);
        paths.extend(&mut self.access_log.path);
        paths.extend(&mut self.access_log.outcome_path);
        for files in &mut self.tls.certificates {
            paths.extend([&mut files.certificate_chain, &mut files.private_key]);
        }
        paths
    }

    fn validate(&self) -> anyhow::Result<()> {
        validate_origins(&self.origins)
    }
}

impl Daemon for OriginNode {
    type Config = OriginConfig;
    const ROLE: Role = Role::Origin;
    const HANDOVER_ORDER: HandoverOrder = HandoverOrder::BeforeStart;
    const RELOADABLE_KEYS: &[&str] = &["tls"];

    fn get_common_keys(config: &OriginConfig) -> CommonKeys<'_> {
        CommonKeys {
            credentials: &config.credentials,
            origins: &config.origins,
            metrics_address: config.metrics_address,
            drain_timeout: config.drain_timeout,
        }
    }

    fn check_files(config: &OriginConfig, credentials: &Credentials) -> anyhow::Result<()> {
        Self::check_files(config, credentials)
    }

    fn start(
        config: &OriginConfig,
        credentials: &Credentials,
        listeners: &Listeners,
    ) -> anyhow::Result<Self> {
        Self::start(config, credentials, listeners)
    }

    fn create_monitoring_router(&self) -> axum::Router {
        self.status_page.clone()
    }

    async fn check_ready(&self) -> anyhow::Result<()> {
        self.check_ready().await
    }

    fn reopen_logs(&self) -> anyhow::Result<()> {
        self.reopen_access_log()
    }

    fn reload(&self, config: &OriginConfig) -> anyhow::Result<()> {
        self.reload_certificates(config)
    }

    async fn hand_over(&self) {
        self.hand_over().await;
    }

    async fn drain(&self) {
        self.drain().await;
    }

    async fn prepare_exit(&self) {
        self.leave_quorum().await;
    }
}
