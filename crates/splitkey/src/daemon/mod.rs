//! What all node processes share: signals, monitoring endpoints and credential renewal.

mod monitoring;

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use splitkey_link::{CredentialFiles, Credentials, Endpoint, Role};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};
use tokio_util::sync::CancellationToken;

use crate::{
    config::{ConfigFile, load_config},
    renewal,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// The keys that every node's configuration has.
pub struct CommonKeys<'a> {
    pub credentials: &'a CredentialFiles,
    pub origins: &'a [Endpoint],
    pub metrics_address: SocketAddr,
    pub drain_timeout: Duration,
}

pub trait Daemon: Sized + Send + Sync + 'static {
    type Config: ConfigFile + Clone;
    const ROLE: Role;
    /// The top-level keys that [`Self::reload`] applies.
    const RELOADABLE_KEYS: &[&str] = &[];

    fn get_common_keys(config: &Self::Config) -> CommonKeys<'_>;

    fn start(config: &Self::Config, credentials: &Credentials) -> anyhow::Result<Self>;

    /// Routes to serve on `metrics_address` beside the common ones.
    fn create_monitoring_router(&self) -> axum::Router {
        axum::Router::new()
    }

    fn check_ready(&self) -> impl Future<Output = anyhow::Result<()>> + Send;

    /// Runs on SIGHUP, even if the configuration has become invalid.
    fn reopen_logs(&self) -> anyhow::Result<()> {
        Ok(())
    }

    fn reload(&self, _config: &Self::Config) -> anyhow::Result<()> {
        Ok(())
    }

    /// Returns when the responses in progress have finished.
    fn drain(&self) -> impl Future<Output = ()>;

    /// Runs after the drain has finished or timed out.
    fn prepare_exit(&self) -> impl Future<Output = ()> {
        async {}
    }
}

/// Runs a node until SIGINT, or until SIGTERM and the drain that follows.
pub async fn run<D: Daemon>(arguments: Arguments) -> anyhow::Result<()> {
    // Registered first: the default action of SIGHUP would end a node that is still starting.
    let mut hangups = signal(SignalKind::hangup())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let mut interrupts = signal(SignalKind::interrupt())?;
    abort_on_data_path_panic();

    let file = &arguments.config;
    let config: D::Config = load_config(file)?;
    let initial_table: toml::Table = load_config(file)?;
    let keys = D::get_common_keys(&config);
    let start = async {
        let credentials = load_credentials(keys.credentials, D::ROLE)?;
        let listener = TcpListener::bind(keys.metrics_address)
            .await
            .with_context(|| {
                format!(
                    "key `metrics_address`: cannot listen on {}",
                    keys.metrics_address
                )
            })?;
        anyhow::Ok((
            Arc::new(D::start(&config, &credentials)?),
            credentials,
            listener,
        ))
    };
    let (node, credentials, listener) = start.await.with_context(|| file.display().to_string())?;
    let drain_signal = CancellationToken::new();
    monitoring::start_server(
        listener,
        node.clone(),
        credentials.clone(),
        drain_signal.clone(),
    )?;
    tracing::info!(
        name = %credentials.identity().name,
        version = env!("CARGO_PKG_VERSION"),
        metrics_address = %keys.metrics_address,
        "{} started", D::ROLE
    );

    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!("cannot write to NOTIFY_SOCKET: {error}");
    }

    let handle_hangups = async {
        let mut current_config = config.clone();
        loop {
            let keys = D::get_common_keys(&current_config);
            tokio::select! {
                _ = renewal::renew_periodically(keys.credentials, keys.origins, &credentials) => {}
                _ = hangups.recv() => {}
            }
            let result =
                node.reopen_logs()
                    .and(reload_config(&*node, file, &initial_table, &credentials));
            monitoring::LAST_RELOAD_SUCCESSFUL.set(result.is_ok().into());
            match result {
                Ok(config) => {
                    current_config = config;
                    tracing::info!("reloaded");
                }
                Err(error) => tracing::error!("reload failed: {error:#}"),
            }
        }
    };
    let handle_termination = async {
        terminations.recv().await;
        tracing::info!(drain_timeout = ?keys.drain_timeout, "draining; SIGINT exits at once");
        drain_signal.cancel();
        if tokio::time::timeout(keys.drain_timeout, node.drain())
            .await
            .is_err()
        {
            tracing::warn!("drain_timeout has passed; closing the remaining connections");
        }
        node.prepare_exit().await;
    };
    tokio::select! {
        () = handle_hangups => {}
        () = handle_termination => {}
        _ = interrupts.recv() => {}
    }
    tracing::info!("stopped");
    Ok(())
}

/// Loads the `[credentials]` table and checks that it has `role`.
fn load_credentials(files: &CredentialFiles, role: Role) -> anyhow::Result<Credentials> {
    let credentials = renewal::load_credentials(files)?;
    let actual_role = credentials.identity().role;
    ensure!(
        actual_role == role,
        "key `credentials.certificate`: {} has the role {actual_role}, expected {role}",
        files.certificate.display()
    );
    Ok(credentials)
}

fn reload_config<D: Daemon>(
    node: &D,
    file: &Path,
    initial_table: &toml::Table,
    credentials: &Credentials,
) -> anyhow::Result<D::Config> {
    let config: D::Config = load_config(file)?;
    let files = D::get_common_keys(&config).credentials;
    let (name, new_name) = (
        credentials.identity().name,
        load_credentials(files, D::ROLE)?.identity().name,
    );
    ensure!(
        name == new_name,
        "key `credentials.certificate`: a change of name from {name} to {new_name} needs a restart"
    );
    node.reload(&config)?;
    credentials.reload(files)?;

    let table: toml::Table = load_config(file)?;
    let unapplied_keys: BTreeSet<_> = (table.keys().chain(initial_table.keys()))
        .filter(|key| *key != "credentials" && !D::RELOADABLE_KEYS.contains(&key.as_str()))
        .filter(|key| table.get(*key) != initial_table.get(*key))
        .collect();
    if !unapplied_keys.is_empty() {
        tracing::warn!("changes to the keys {unapplied_keys:?} need a restart");
    }
    Ok(config)
}

impl ConfigFile for toml::Table {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        Vec::new()
    }
}

/// A node that has lost a data-path thread would stall that thread's clients while it reports
/// itself healthy. On the control runtime, a panic ends only its task, unless that was started with
/// `spawn_supervised`.
fn abort_on_data_path_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        if std::thread::current().name() != Some(crate::CONTROL_THREAD_NAME) {
            std::process::abort();
        }
    }));
}
