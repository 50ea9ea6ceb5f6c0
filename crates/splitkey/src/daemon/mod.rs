//! What all node processes share: signals, commands, monitoring endpoints and credential renewal.

mod control;
mod handover;
mod monitoring;
pub mod preflight;
mod process;
pub mod quorum;
mod socket_address;

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    io::Write,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use sd_notify::NotifyState;
use splitkey_link::{CredentialFiles, Credentials, Endpoint, Listeners, Role};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_util::sync::CancellationToken;

use self::{
    control::create_reply,
    handover::Predecessor,
    process::{Process, notify_service_manager},
};
pub use self::{
    control::{Request, send_request},
    handover::HandoverOrder,
};
use crate::{config::ConfigFile, logging::LogOutput};

/// A successor that is not ready by then exits, and its predecessor carries on.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(30);
/// A successor that already has the node's disk reports a failure after this time, but keeps running.
const REJOIN_TIMEOUT: Duration = Duration::from_mins(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Replace the process that is running with this file, which then finishes its responses
    #[arg(long)]
    take_over: bool,
    /// Start a process with --take-over, and exit
    #[arg(long, hide = true)]
    detach: bool,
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
    /// The top-level keys that a restart in place must not change.
    const FIXED_KEYS: &[&str] = &[];
    const HANDOVER_ORDER: HandoverOrder = HandoverOrder::Unsupported;

    fn get_common_keys(config: &Self::Config) -> CommonKeys<'_>;

    /// Returns each address that the node binds through its [`Listeners`], with the key.
    fn list_listen_addresses(config: &Self::Config) -> Vec<(&'static str, SocketAddr)> {
        vec![(
            "metrics_address",
            Self::get_common_keys(config).metrics_address,
        )]
    }

    /// Returns the files that the node reads only at its start, each with the key that names it.
    fn list_startup_files(_config: &Self::Config) -> Vec<(&'static str, &Path)> {
        Vec::new()
    }

    /// Returns the addresses at which the node itself binds both TCP and UDP.
    fn list_dns_addresses(_config: &Self::Config) -> &[SocketAddr] {
        &[]
    }

    /// Fails if replacing the running process now would harm the site.
    fn check_takeover(
        _config: &Self::Config,
        _credentials: &Credentials,
    ) -> impl Future<Output = anyhow::Result<()>> {
        async { Ok(()) }
    }

    /// The part of [`Self::check_takeover`] that the running process repeats after [`Self::prepare_hand_over`].
    fn check_peers(
        _config: &Self::Config,
        _credentials: &Credentials,
    ) -> impl Future<Output = anyhow::Result<()>> {
        async { Ok(()) }
    }

    /// Finds what would fail [`Self::start`], apart from its addresses. It writes nothing.
    fn check_files(_config: &Self::Config, _credentials: &Credentials) -> anyhow::Result<()> {
        Ok(())
    }

    fn start(
        config: &Self::Config,
        credentials: &Credentials,
        listeners: &Listeners,
    ) -> anyhow::Result<Self>;

    /// Returns the cluster's origins, as far as the node knows them.
    fn list_members(&self) -> Vec<Endpoint>;

    /// Gives a replaced process the current `origins` of the configuration file.
    fn update_configured_origins(&self, _origins: &[Endpoint]) {}

    /// Routes to serve on `metrics_address` beside the common ones.
    fn create_monitoring_router(&self) -> axum::Router {
        axum::Router::new()
    }

    fn check_ready(&self) -> impl Future<Output = anyhow::Result<()>> + Send;

    /// A further condition of `/ready`. A restart does not wait for it, because it is no sign of a
    /// faulty successor.
    fn check_capacity(&self) -> anyhow::Result<()> {
        Ok(())
    }

    /// Runs on a reload, even if the configuration has become invalid.
    fn reopen_logs(&self) -> anyhow::Result<()> {
        Ok(())
    }

    fn reload(&self, _config: &Self::Config) -> anyhow::Result<()> {
        Ok(())
    }

    /// Fails if a successor with `config` would be worse in a way that only this process can see.
    fn check_successor(&self, _config: &Self::Config) -> anyhow::Result<()> {
        Ok(())
    }

    /// Like [`Self::check_successor`], for checks that need the network. It also precedes a `--take-over`.
    fn probe_successor_config(
        &self,
        _config: &Self::Config,
    ) -> impl Future<Output = anyhow::Result<()>> {
        async { Ok(()) }
    }

    /// Runs after a restart has failed and left this process in service.
    fn withdraw_restart_intent(&self) {}

    /// Runs before [`Self::hand_over`], while the node still has its listeners.
    fn prepare_hand_over(&self) -> impl Future<Output = ()> {
        async {}
    }

    /// Undoes [`Self::prepare_hand_over`].
    fn cancel_hand_over(&self) {}

    /// Gives up everything but the responses in progress to a successor. [`Self::drain`] follows.
    fn hand_over(&self) -> impl Future<Output = ()> {
        async {}
    }

    /// Returns when the responses in progress have finished.
    fn drain(&self) -> impl Future<Output = ()>;

    /// Runs after the drain has finished or timed out.
    fn prepare_exit(&self) -> impl Future<Output = ()> {
        async {}
    }
}

/// Runs a node until SIGINT, or until SIGTERM or a successor and the drain that follows.
pub async fn run<D: Daemon>(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.detach {
        return handover::run_intermediate();
    }
    // Registered first: the default action of SIGHUP would end a node that is still starting.
    let mut hangups = signal(SignalKind::hangup())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let mut interrupts = signal(SignalKind::interrupt())?;
    abort_on_data_path_panic();

    let file = &arguments.config;
    let mut predecessor = arguments.take_over.then(|| Predecessor::new(file));
    let stop_request = wait_for_stop_request(&mut interrupts, &mut terminations);
    let mut started = Process::<D>::start(file, predecessor.as_mut(), stop_request).await;
    if let Ok((process, _)) = &started
        && predecessor.is_some()
        && D::HANDOVER_ORDER == HandoverOrder::AfterReady
    {
        let result = tokio::select! {
            biased;
            error = wait_for_stop_request(&mut interrupts, &mut terminations) => Err(error),
            result = process.wait_until_ready(STANDBY_TIMEOUT) => result,
        };
        started = result.and(started);
    }
    if let Err(error) = &started
        && let Some(predecessor) = predecessor.take()
    {
        predecessor.report_outcome(Err(format!("{error:#}"))).await;
    }
    let (process, control) = started?;
    process.listeners.activate();

    let (termination_signal, stop_signal) = (CancellationToken::new(), CancellationToken::new());
    let report_start = async {
        match predecessor {
            Some(predecessor) => {
                let result = tokio::select! {
                    biased;
                    result = process.wait_until_ready(REJOIN_TIMEOUT) => result,
                    () = termination_signal.cancelled() => Err(anyhow::anyhow!(handover::TERMINATION_REPORT)),
                };
                let (id, version) = (std::process::id(), env!("CARGO_PKG_VERSION"));
                let message = format!("process {id} (version {version}) has taken over");
                predecessor
                    .report_outcome(create_reply(result.map(|()| message)))
                    .await;
            }
            None => notify_service_manager(NotifyState::Ready),
        }
        std::future::pending().await
    };
    let wait_for_termination = async {
        terminations.recv().await;
        termination_signal.cancel();
        stop_signal.cancel();
        std::future::pending().await
    };
    // After a successor's crash, the service manager starts nothing until this process has exited.
    let wait_for_abandonment = async {
        let (successor, needs_replacement) = process.serve_commands(control, &mut hangups).await;
        if needs_replacement {
            (termination_signal.run_until_cancelled(handover::start_replacement())).await;
        }
        stop_signal.cancel();
        tokio::select! {
            _ = async { tokio::join!(successor.wait_for_close(), termination_signal.cancelled()) } => {}
            () = process.follow_credential_files() => {}
        }
    };
    let drain = async {
        stop_signal.cancelled().await;
        let drain_timeout = D::get_common_keys(&process.config).drain_timeout;
        tracing::info!(?drain_timeout, "draining; SIGINT exits at once");
        process.drain_signal.cancel();
        let drain_node = async {
            if tokio::time::timeout(drain_timeout, process.node.drain())
                .await
                .is_err()
            {
                tracing::warn!("drain_timeout has passed; closing the remaining connections");
            }
            process.node.prepare_exit().await;
        };
        tokio::join!(
            drain_node,
            tokio::time::timeout(drain_timeout, process.wait_for_predecessors())
        )
        .0
    };
    tokio::select! {
        () = report_start => {}
        () = wait_for_termination => {}
        () = wait_for_abandonment => {}
        () = drain => {}
        _ = interrupts.recv() => {}
    }
    process.listeners.close_sockets().await;
    tracing::info!("stopped");
    Ok(())
}

async fn wait_for_stop_request(
    interrupts: &mut Signal,
    terminations: &mut Signal,
) -> anyhow::Error {
    tokio::select! {
        _ = interrupts.recv() => {}
        _ = terminations.recv() => {}
    }
    anyhow::anyhow!("a signal stopped the new process before it took over")
}

impl ConfigFile for toml::Table {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        Vec::new()
    }
}

/// A node that has lost a data-path thread would stall that thread's clients while it reports
/// itself healthy. On the control runtime, a panic ends only its task, unless that was started with
/// `spawn_supervised`. On the bucket's threads, where a reply can cause one, it fails only its request.
fn abort_on_data_path_panic() {
    std::panic::set_hook(Box::new(|information| {
        // The default hook would never return while standard error is stalled.
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let name = thread.name().unwrap_or("<unnamed>");
        let mut message = format!("thread '{name}' {information}\n");
        if backtrace.status() == BacktraceStatus::Captured {
            message += &format!("{backtrace}\n");
        }
        let _ = (LogOutput.write_all(message.as_bytes())).and_then(|()| LogOutput.flush());
        if !matches!(
            name,
            crate::CONTROL_THREAD_NAME
                | splitkey_edge::node::FILL_THREAD_NAME
                | splitkey_bucket::THREAD_NAME
        ) {
            std::process::abort();
        }
    }));
}
