//! `splitkey origin`.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::Context;
use bytesize::ByteSize;
use splitkey_catalog::ConsensusConfig;
use splitkey_link::{Authority, Credentials, Endpoint, Listeners, Role, read_pem};
use splitkey_origin::{config::OriginConfig, node::OriginNode};
use splitkey_tls::SiteCertificates;

use crate::{
    config::{
        ConfigFile, DELAY_RANGE, DURATION_RANGE, TIMEOUT_RANGE, get_credential_paths_mut,
        validate_durations, validate_limit, validate_memory_size, validate_origins,
    },
    daemon::{CommonKeys, Daemon, HandoverOrder, preflight, quorum},
};

impl ConfigFile for OriginConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = get_credential_paths_mut(&mut self.credentials);
        paths.push(&mut self.data_directory);
        paths.extend(&mut self.ca_private_key);
        paths.extend(self.store.iter_paths_mut());
        paths.extend(&mut self.access_log.path);
        paths.extend(&mut self.access_log.outcome_path);
        for files in &mut self.tls.certificates {
            paths.extend([&mut files.certificate_chain, &mut files.private_key]);
        }
        paths
    }

    fn validate(&self) -> anyhow::Result<()> {
        ConsensusConfig {
            region: self.region.clone(),
            ..self.consensus.clone()
        }
        .validate()?;
        splitkey_http::Site::new(&self.http)?;
        self.store.validate()?;
        let Self {
            admission,
            http,
            publishing,
            ..
        } = self;
        // One client gets less than the whole of an admission budget.
        validate_limit(
            "admission.connection_memory",
            admission.connection_memory,
            ByteSize::mib(1),
        )?;
        validate_limit(
            "admission.handshakes_per_second",
            admission.handshakes_per_second,
            2,
        )?;
        validate_limit(
            "admission.bucket_read_rate",
            admission.bucket_read_rate,
            ByteSize::mib(1),
        )?;
        validate_limit("admission.max_connections", admission.max_connections, 2)?;
        validate_limit("publishing.max_generations", publishing.max_generations, 1)?;
        validate_limit(
            "publishing.max_staged_paths",
            publishing.max_staged_paths,
            1,
        )?;
        validate_memory_size("tagging.memory_cache_size", self.tagging.memory_cache_size)?;
        validate_durations(&[
            (
                "store.deletion_delay",
                self.store.deletion_delay,
                DURATION_RANGE,
            ),
            ("drain_timeout", self.drain_timeout, DURATION_RANGE),
            ("input_interval", self.input_interval, DELAY_RANGE),
            (
                "consensus.voter_replacement_timeout",
                self.consensus.voter_replacement_timeout,
                DURATION_RANGE,
            ),
            ("http.idle_timeout", http.idle_timeout, TIMEOUT_RANGE),
            ("http.request_timeout", http.request_timeout, TIMEOUT_RANGE),
            ("http.send_timeout", http.send_timeout, TIMEOUT_RANGE),
            (
                "publishing.audit_interval",
                publishing.audit_interval,
                DURATION_RANGE,
            ),
            (
                "publishing.minimum_retention",
                publishing.minimum_retention,
                DURATION_RANGE,
            ),
            (
                "publishing.publication_timeout",
                publishing.publication_timeout,
                DURATION_RANGE,
            ),
            (
                "tagging.outage_reserve",
                self.tagging.outage_reserve,
                DURATION_RANGE,
            ),
        ])?;
        validate_origins(&self.origins)
    }
}

impl Daemon for OriginNode {
    type Config = OriginConfig;
    const ROLE: Role = Role::Origin;
    const HANDOVER_ORDER: HandoverOrder = HandoverOrder::BeforeStart;
    const FIXED_KEYS: &[&str] = &["data_directory"];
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
        let name = credentials.identity().name;
        anyhow::ensure!(
            config.origins.iter().any(|origin| origin.name == *name),
            "key `origins`: no entry has the name in this origin's certificate, {name:?}"
        );
        if let Some(path) = &config.ca_private_key {
            let certificates = read_pem(&config.credentials.ca_certificate)?;
            (read_pem(path).and_then(|key| Authority::from_pem(&certificates, &key)))
                .context("key `ca_private_key`")?;
        }
        config.store.open_bucket()?;
        let logs = &config.access_log;
        for (key, path) in [("path", &logs.path), ("outcome_path", &logs.outcome_path)] {
            (path.as_deref().map(preflight::check_log_file).transpose())
                .with_context(|| format!("key `access_log.{key}`"))?;
        }
        preflight::check_data_directory(&config.data_directory, &["blobs", "catalog"])
    }

    fn list_listen_addresses(config: &OriginConfig) -> Vec<(&'static str, SocketAddr)> {
        vec![
            ("link_address", config.link_address),
            ("metrics_address", config.metrics_address),
        ]
    }

    fn list_startup_files(config: &OriginConfig) -> Vec<(&'static str, &Path)> {
        let files = [
            (
                "store.secret_access_key_file",
                &config.store.secret_access_key_file,
            ),
            ("store.ca_certificate", &config.store.ca_certificate),
        ];
        Vec::from_iter((files.into_iter()).filter_map(|(key, path)| Some((key, path.as_deref()?))))
    }

    async fn check_takeover(
        config: &OriginConfig,
        credentials: &Credentials,
    ) -> anyhow::Result<()> {
        // Unlike the check for `doctor`, this one creates the logs.
        Self::check_files(config, credentials)?;
        SiteCertificates::check_validity(&config.tls).context("key `tls.certificates`")?;
        quorum::check_predecessor_release(&config.origins, credentials).await?;
        Self::check_peers(config, credentials).await
    }

    async fn check_peers(config: &OriginConfig, credentials: &Credentials) -> anyhow::Result<()> {
        quorum::check_quorum_without_self(&config.origins, credentials).await
    }

    fn start(
        config: &OriginConfig,
        credentials: &Credentials,
        listeners: &Listeners,
    ) -> anyhow::Result<Self> {
        let mut config = config.clone();
        config.consensus.has_predecessor = listeners.has_predecessor();
        Self::start(&config, credentials, listeners)
    }

    fn create_monitoring_router(&self) -> axum::Router {
        self.status_page.clone()
    }

    fn check_capacity(&self) -> anyhow::Result<()> {
        self.check_capacity()
    }

    fn list_members(&self) -> Vec<Endpoint> {
        self.list_members()
    }

    async fn check_ready(&self) -> anyhow::Result<()> {
        self.check_ready().await
    }

    fn reopen_logs(&self) -> anyhow::Result<()> {
        self.reopen_access_log()
    }

    fn reload(&self, config: &OriginConfig) -> anyhow::Result<()> {
        self.update_addresses(config);
        self.reload_certificates(config)
    }

    fn check_successor(&self, config: &OriginConfig) -> anyhow::Result<()> {
        // The quorum without this origin may need one that has moved.
        self.update_addresses(config);
        self.check_successor_certificates(config)
    }

    async fn probe_successor_config(&self, config: &OriginConfig) -> anyhow::Result<()> {
        self.check_successor_store(config).await
    }

    fn withdraw_restart_intent(&self) {
        self.withdraw_restart_intent();
    }

    async fn prepare_hand_over(&self) {
        self.prepare_hand_over().await;
    }

    fn cancel_hand_over(&self) {
        self.cancel_hand_over();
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
