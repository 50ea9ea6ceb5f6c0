//! A running node: its start, its commands and its end.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use sd_notify::NotifyState;
use splitkey_link::{CredentialFiles, Credentials, Endpoint, Listeners, Protocol, Role};
use tokio::{
    signal::unix::Signal,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    Daemon, REJOIN_TIMEOUT, STANDBY_TIMEOUT,
    control::{ControlListener, ControlStream, Reply, Request, create_reply},
    handover::{self, HandoverOrder, Inheritance, Predecessor},
    monitoring, preflight,
};
use crate::{config::load_config, renewal};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Added to a successor's own timeout, which it cannot enforce while it is blocked.
const REPORT_MARGIN: Duration = Duration::from_secs(15);
const CREDENTIAL_POLL_INTERVAL: Duration = Duration::from_secs(1);
const ADDRESS_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const REOPEN_TIMEOUT: Duration = Duration::from_secs(10);

/// The contents of [`Daemon::list_startup_files`] by key. An unreadable file has `None`.
type FileContents = BTreeMap<&'static str, Option<Vec<u8>>>;

fn read_startup_files<D: Daemon>(config: &D::Config) -> FileContents {
    let files = D::list_startup_files(config).into_iter();
    FileContents::from_iter(files.map(|(key, path)| (key, std::fs::read(path).ok())))
}

pub struct Process<D: Daemon> {
    pub node: Arc<D>,
    pub config: D::Config,
    /// Makes `/ready` fail.
    pub drain_signal: CancellationToken,
    pub listeners: Listeners,
    /// Connections to the earlier processes, until a successor has them.
    predecessors: Mutex<Vec<Arc<ControlStream>>>,
    file: PathBuf,
    initial_table: toml::Table,
    initial_files: FileContents,
    credentials: Credentials,
}

impl<D: Daemon> Process<D> {
    /// Everything that can be checked is checked before `predecessor` gives anything up.
    /// `stop_request` ends a takeover until then.
    pub async fn start(
        file: &Path,
        predecessor: Option<&mut Predecessor>,
        stop_request: impl Future<Output = anyhow::Error>,
    ) -> anyhow::Result<(Self, ControlListener)> {
        let config: D::Config = load_config(file)?;
        let initial_table = load_config(file)?;
        let start = async {
            let keys = D::get_common_keys(&config);
            let credentials = load_credentials(keys.credentials, D::ROLE)?;
            let Inheritance {
                control,
                listeners,
                predecessors,
            } = match predecessor {
                Some(predecessor) => {
                    let run_checks = async {
                        preflight::check_running_release(file).await?;
                        D::check_files(&config, &credentials)?;
                        preflight::check_listen_addresses(file, &D::list_listen_addresses(&config))
                            .await?;
                        D::check_takeover(&config, &credentials).await
                    };
                    tokio::select! {
                        biased;
                        error = stop_request => return Err(error),
                        result = run_checks => result?,
                    }
                    predecessor
                        .take_sockets(&credentials.identity().name)
                        .await?
                }
                None => Inheritance {
                    control: ControlListener::bind(file)?,
                    listeners: Listeners::default(),
                    predecessors: Vec::new(),
                },
            };
            let listener = listeners
                .bind(keys.metrics_address)
                .context("key `metrics_address`")?;
            let initial_files = read_startup_files::<D>(&config);
            let node = Arc::new(D::start(&config, &credentials, &listeners)?);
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
            let process = Self {
                node,
                config: config.clone(),
                drain_signal,
                listeners,
                predecessors: Mutex::new(predecessors),
                file: file.into(),
                initial_table,
                initial_files,
                credentials,
            };
            anyhow::Ok((process, control))
        };
        start.await.with_context(|| file.display().to_string())
    }

    pub async fn wait_until_ready(&self, timeout: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + timeout;
        while let Err(error) = self.node.check_ready().await {
            ensure!(
                Instant::now() < deadline,
                "the new process is not ready after {timeout:?}: {error:#}"
            );
            sleep(READINESS_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// An earlier process would take this one's exit for a crash, unless a successor has its connection.
    pub async fn wait_for_predecessors(&self) {
        let predecessors = self.predecessors.lock().clone();
        for predecessor in predecessors {
            predecessor.wait_for_close().await;
        }
    }

    /// Returns the origins to ask for a renewal. The members can change without a reload.
    fn list_issuers(&self, configured: &[Endpoint]) -> Vec<Endpoint> {
        let (members, mut issuers) = (self.node.list_members(), configured.to_vec());
        // An origin needs another of these to accept its own certificate, which a removed one cannot.
        if D::ROLE == Role::Origin && !members.is_empty() {
            issuers.retain(|issuer| members.iter().any(|member| member.name == issuer.name));
        }
        issuers.extend(members);
        issuers.sort();
        issuers.dedup();
        issuers
    }

    /// Renews the credential and handles SIGHUP and the control socket, until a successor has taken
    /// over. Returns the connection to it, and whether it [needs a replacement](handover::needs_replacement).
    pub async fn serve_commands(
        &self,
        control: ControlListener,
        hangups: &mut Signal,
    ) -> (ControlStream, bool) {
        let (mut config, mut needs_replacement) = (self.config.clone(), false);
        loop {
            let keys = D::get_common_keys(&config);
            let (stream, request) = tokio::select! {
                _ = renewal::renew_periodically(keys.credentials, || self.list_issuers(keys.origins), &self.credentials) => continue,
                _ = hangups.recv() => (None, Request::Reload),
                (stream, request) = control.receive_request() => (Some(stream), request),
            };
            let (requester, successor) = match request {
                Request::Reload => {
                    let reply = self.reload(&mut config).await;
                    if let Some(stream) = stream {
                        stream.send_reply(reply).await;
                    }
                    continue;
                }
                Request::ListAddresses | Request::ListDnsAddresses => {
                    let addresses = match request {
                        Request::ListAddresses => &self.listeners.list_addresses(),
                        _ => D::list_dns_addresses(&self.config),
                    };
                    if let Some(stream) = stream {
                        stream
                            .send_reply(handover::format_addresses(addresses))
                            .await;
                    }
                    continue;
                }
                // The command has timed out, and the operator has been told so.
                Request::Restart if stream.as_ref().is_some_and(ControlStream::is_closed) => {
                    continue;
                }
                Request::ReportFailure { error } => (None, Err(anyhow::Error::msg(error))),
                Request::TakeOver { name } => (
                    None,
                    stream.context("no connection").map(|stream| (stream, name)),
                ),
                Request::Restart if D::HANDOVER_ORDER == HandoverOrder::Unsupported => {
                    (stream, Err(create_unsupported_error::<D>()))
                }
                // The successor may be a release with other keys, so it judges a file that does not load.
                Request::Restart
                    if let Ok(config) = load_config(&self.file)
                        && let Err(error) = self.node.check_successor(&config) =>
                {
                    (stream, Err(error))
                }
                Request::Restart => (
                    stream,
                    handover::start_successor(&control, &self.listeners).await,
                ),
            };
            let (reply, successor) = match successor {
                Ok((successor, name)) => {
                    let (mut result, has_released) =
                        self.hand_over(&control, &successor, &name).await;
                    if let Err(error) = &result
                        && has_released
                        && handover::needs_replacement(&successor, error).await
                    {
                        needs_replacement = true;
                        result = Err(anyhow::anyhow!(
                            "{error:#}; the node is being started again, so check its /ready and its log"
                        ));
                    }
                    (create_reply(result), has_released.then_some(successor))
                }
                Err(error) => (create_reply(Err(error)), None),
            };
            match &reply {
                Ok(message) => tracing::info!("{message}"),
                Err(error) => tracing::error!("restart failed: {error}"),
            }
            // A successor that has also announced itself loses nothing, because `check_peers` repeats that.
            if successor.is_none() {
                self.node.withdraw_restart_intent();
            }
            if let Some(requester) = requester {
                requester.send_reply(reply).await;
            }
            if let Some(successor) = successor {
                return (successor, needs_replacement);
            }
        }
    }

    /// Keeps a replaced process's credential and origins current, because only its successor gets reloads
    /// and renews the certificate. Never returns.
    pub async fn follow_credential_files(&self) {
        tokio::join!(self.poll_credential_files(), self.poll_origin_addresses());
    }

    /// Gives an edge each changed address once that origin answers there, because the file may be one
    /// that `restart` has refused.
    async fn poll_origin_addresses(&self) {
        if D::ROLE != Role::Edge {
            return;
        }
        let mut adopted = D::get_common_keys(&self.config).origins.to_vec();
        loop {
            splitkey_link::wait_for_tick(CREDENTIAL_POLL_INTERVAL).await;
            let Ok(config) = load_config(&self.file) else {
                continue;
            };
            let mut changed = D::get_common_keys(&config).origins.to_vec();
            let is_listed =
                |origin: &Endpoint| changed.iter().any(|other| other.name == origin.name);
            if !adopted.iter().all(is_listed) {
                adopted.retain(is_listed);
                self.node.update_configured_origins(&adopted);
            }
            changed.retain(|origin| !adopted.contains(origin));
            for origin in changed {
                let connection = (self.credentials).connect(&origin, Role::Origin, Protocol::Http);
                if let Ok(Ok(_)) = timeout(ADDRESS_CHECK_TIMEOUT, connection).await {
                    adopted.retain(|other| other.name != origin.name);
                    adopted.push(origin);
                    self.node.update_configured_origins(&adopted);
                }
            }
        }
    }

    async fn poll_credential_files(&self) {
        loop {
            splitkey_link::wait_for_tick(CREDENTIAL_POLL_INTERVAL).await;
            let config = self.load_current_config();
            let files = D::get_common_keys(&config).credentials;
            // The files are inconsistent while they are being copied.
            if let Err(error) =
                (self.check_credentials(files)).and_then(|()| self.credentials.reload(files))
            {
                tracing::debug!("cannot reload the credential: {error:#}");
            }
        }
    }

    /// Returns the successor's report, and whether this process has stopped taking connections.
    async fn hand_over(
        &self,
        control: &ControlListener,
        successor: &ControlStream,
        successor_name: &str,
    ) -> (anyhow::Result<String>, bool) {
        let prepare_sockets = async {
            self.check_successor(successor_name)?;
            (self
                .node
                .probe_successor_config(&self.load_current_config()))
            .await?;
            let sockets =
                handover::duplicate_sockets(control, &self.listeners, &self.predecessors.lock())?;
            (self.prepare_hand_over(successor).await)
                .inspect_err(|_| self.node.cancel_hand_over())?;
            anyhow::Ok(sockets)
        };
        let sockets = match prepare_sockets.await {
            Ok(sockets) => sockets,
            Err(error) => {
                successor.send_reply(Err(format!("{error:#}"))).await;
                return (Err(error), false);
            }
        };
        let releases_first = D::HANDOVER_ORDER == HandoverOrder::BeforeStart;
        if releases_first {
            self.release_to(successor).await;
        }
        let exchange = async move {
            successor.send(&Reply::Ok(String::new()), &sockets).await?;
            drop(sockets);
            Ok(successor.receive_reply().await?.0)
        };
        let report_timeout = REPORT_MARGIN
            + if releases_first {
                REJOIN_TIMEOUT
            } else {
                STANDBY_TIMEOUT
            };
        let refuse_requests = async {
            loop {
                handover::refuse_request(control.receive_request().await.0).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = timeout(report_timeout, exchange) => result,
            never = refuse_requests => never,
        };
        let result = result.unwrap_or_else(|_| {
            // It would otherwise start to serve beside this process once it is unblocked.
            if !releases_first && let Some(pid) = successor.get_peer_pid() {
                rustix::process::kill_process(pid, rustix::process::Signal::KILL)?;
            }
            anyhow::bail!(
                "the new process did not start within {report_timeout:?}; check its disks"
            )
        });
        if result.is_ok() && !releases_first {
            self.release_to(successor).await;
        }
        let has_released = releases_first || result.is_ok();
        (result, has_released)
    }

    fn check_successor(&self, successor_name: &str) -> anyhow::Result<()> {
        ensure!(
            D::HANDOVER_ORDER != HandoverOrder::Unsupported,
            create_unsupported_error::<D>()
        );
        let name = self.credentials.identity().name;
        ensure!(
            *name == *successor_name,
            "node {successor_name} cannot take over from node {name}"
        );
        let table: toml::Table = load_config(&self.file)?;
        for key in D::FIXED_KEYS {
            ensure!(
                table.get(*key) == self.initial_table.get(*key),
                "key `{key}` cannot change in a restart in place; stop the node and start it"
            );
        }
        Ok(())
    }

    /// The successor or a peer may fail while the node prepares.
    async fn prepare_hand_over(&self, successor: &ControlStream) -> anyhow::Result<()> {
        self.node.prepare_hand_over().await;
        let config = self.load_current_config();
        // The restart may replace a credential that the peers no longer accept.
        let credentials = load_credentials(D::get_common_keys(&config).credentials, D::ROLE);
        D::check_peers(&config, credentials.as_ref().unwrap_or(&self.credentials)).await?;
        ensure!(
            !successor.is_closed(),
            "the new process exited before the handover"
        );
        Ok(())
    }

    /// A later release's configuration may be invalid for this one.
    fn load_current_config(&self) -> D::Config {
        load_config(&self.file).unwrap_or_else(|_| self.config.clone())
    }

    async fn release_to(&self, successor: &ControlStream) {
        if let Some(pid) = successor.get_peer_pid() {
            notify_service_manager(NotifyState::MainPid(pid.as_raw_nonzero().get() as u32));
        }
        self.predecessors.lock().clear();
        self.listeners.release();
        self.node.hand_over().await;
    }

    /// Updates `config` if it succeeds.
    async fn reload(&self, config: &mut D::Config) -> Reply {
        let result = (self.reopen_logs().await).and_then(|()| self.reload_config(config));
        monitoring::LAST_RELOAD_SUCCESSFUL.set(result.is_ok().into());
        let reply = create_reply(result);
        match &reply {
            Ok(message) => tracing::info!("{message}"),
            Err(error) => tracing::error!("reload failed: {error}"),
        }
        reply
    }

    /// A stalled log disk must not block this task, which also handles signals.
    async fn reopen_logs(&self) -> anyhow::Result<()> {
        let node = self.node.clone();
        let task = tokio::task::spawn_blocking(move || node.reopen_logs());
        (timeout(REOPEN_TIMEOUT, task).await).with_context(|| {
            format!("cannot reopen the logs within {REOPEN_TIMEOUT:?}; check their disk")
        })??
    }

    /// Fails unless `files` can replace this node's credential.
    fn check_credentials(&self, files: &CredentialFiles) -> anyhow::Result<()> {
        let credentials = load_credentials(files, D::ROLE)?;
        credentials
            .verify_own_certificate()
            .context("key `credentials`")?;
        let (name, new_name) = (
            self.credentials.identity().name,
            credentials.identity().name,
        );
        ensure!(
            name == new_name,
            "key `credentials.certificate`: a change of name from {name} to {new_name} needs a restart"
        );
        Ok(())
    }

    fn reload_config(&self, current_config: &mut D::Config) -> anyhow::Result<String> {
        let config: D::Config = load_config(&self.file)?;
        let files = D::get_common_keys(&config).credentials;
        self.check_credentials(files)?;
        self.node.reload(&config)?;
        self.credentials.reload(files)?;
        let changed_files = (read_startup_files::<D>(&config).into_iter())
            .filter(|(key, content)| self.initial_files.get(key) != Some(content))
            .map(|(key, _)| key);
        *current_config = config;

        let table: toml::Table = load_config(&self.file)?;
        let unapplied_keys: BTreeSet<_> = (table.keys().chain(self.initial_table.keys()))
            .filter(|key| *key != "credentials" && !D::RELOADABLE_KEYS.contains(&key.as_str()))
            .filter(|key| table.get(*key) != self.initial_table.get(*key))
            .map(String::as_str)
            .chain(changed_files)
            .collect();
        if unapplied_keys.is_empty() {
            return Ok("reloaded".into());
        }
        Ok(format!(
            "reloaded; changes to the keys {unapplied_keys:?} need a restart"
        ))
    }
}

fn create_unsupported_error<D: Daemon>() -> anyhow::Error {
    anyhow::anyhow!(
        "a node with the role {} cannot restart in place; stop it and start it",
        D::ROLE
    )
}

pub fn notify_service_manager(state: NotifyState) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!("cannot write to NOTIFY_SOCKET: {error}");
    }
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
