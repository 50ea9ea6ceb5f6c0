//! `splitkey dev`: a whole cluster on the loopback interface.

mod layout;
mod processes;
mod setting;
mod site;

use std::{
    fs::{self, File},
    num::NonZeroU16,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use splitkey_admin_api::status::collect_status;
use splitkey_catalog::admin::{SiteHistory, replace_site};
use tokio::signal::unix::{SignalKind, signal};

pub use self::processes::{exit_with_parent, is_supervised_by_dev};
use self::{layout::Cluster, processes::Processes, setting::Setting};
use super::publish::publish_directory;
use crate::{
    admin::Admin,
    files::{PUBLIC_MODE, write_file},
    first_bootstrap::FirstBootstrapMarker,
};

const START_TIMEOUT: Duration = Duration::from_secs(300);
const ERROR_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// An idle edge takes about 19 MB with transparent huge pages, and 4 MB without.
const MAX_EDGES_WITH_HUGE_PAGES: usize = 64;

#[derive(clap::Args)]
pub struct Arguments {
    /// Tree to publish [default: a generated sample]
    directory: Option<PathBuf>,
    /// Number of origins
    #[arg(long, value_name = "N", default_value = "3")]
    origins: NonZeroU16,
    /// Number of edges
    #[arg(long, value_name = "N", default_value = "4")]
    edges: NonZeroU16,
    /// Number of regions, which the edges fill in consecutive blocks
    #[arg(long, value_name = "N", default_value = "2")]
    regions: NonZeroU16,
    /// Number of regions that the origins fill in consecutive blocks, for regional read barriers [default: none]
    #[arg(long, value_name = "N")]
    origin_regions: Option<NonZeroU16>,
    /// Keeps configurations, credentials, data, logs and cluster.json between runs [default: a temporary directory]
    #[arg(long, value_name = "D")]
    state_dir: Option<PathBuf>,
    /// First loopback port; each origin takes 2 free ports and each edge 3
    #[arg(long, value_name = "P", default_value = "8443")]
    base_port: NonZeroU16,
    /// Keeps the content in this bucket, s3://BUCKET/PREFIX; AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY say how to reach it
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Sets a dotted configuration key on every origin, such as workers=8; repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    origin_set: Vec<Setting>,
    /// Sets a dotted configuration key on every edge, such as cache.disk_size=1GiB; repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    edge_set: Vec<Setting>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut terminations = signal(SignalKind::terminate())?;
    let mut interrupts = signal(SignalKind::interrupt())?;
    // Nodes reload on SIGHUP, so they would outlive a closed terminal. `nohup` stays in effect.
    let mut hangups = (!is_hangup_ignored()?)
        .then(|| signal(SignalKind::hangup()))
        .transpose()?;
    let temporary_directory;
    let state_directory = match &arguments.state_dir {
        Some(directory) => directory,
        None => {
            temporary_directory = tempfile::TempDir::with_prefix("splitkey-dev-")?;
            temporary_directory.path()
        }
    };
    let (state_directory, _lock) = lock_directory(state_directory).with_context(|| {
        format!(
            "cannot use the state directory {}",
            state_directory.display()
        )
    })?;
    if let Some(directory) = &arguments.directory {
        check_tree(directory, &state_directory)?;
    }
    let description_file = state_directory.join("cluster.json");
    // The file lists process ids, so it must not outlive them.
    let remove_description = || drop(fs::remove_file(&description_file));
    remove_description();

    let processes = Processes::default();
    let serve = async {
        let cluster = start_cluster(&arguments, &state_directory, &processes).await?;
        write_file(
            &description_file,
            serde_json::to_string_pretty(&cluster)? + "\n",
            PUBLIC_MODE,
        )?;
        print_summary(&arguments, &cluster, &description_file);
        std::future::pending().await
    };
    let result = tokio::select! {
        biased;
        _ = terminations.recv() => Ok(()),
        _ = interrupts.recv() => Ok(()),
        Some(()) = async { hangups.as_mut()?.recv().await } => Ok(()),
        result = serve => result,
    };
    remove_description();
    processes.stop_all().await;
    result
}

/// Logs why origins are not ready, such as lost disks that need `splitkey recover`.
async fn report_origin_errors(admin: &Admin) -> ! {
    loop {
        tokio::time::sleep(ERROR_REPORT_INTERVAL).await;
        for origin in collect_status(&admin.rpc, &admin.origins).await.origins {
            if let Some(error) = origin.error {
                tracing::warn!("waiting for {}: {error}", origin.endpoint.name);
            }
        }
    }
}

fn is_hangup_ignored() -> anyhow::Result<bool> {
    let status = fs::read_to_string("/proc/self/status")?;
    let mask = (status.lines().find_map(|line| line.strip_prefix("SigIgn:")))
        .context("/proc/self/status has no SigIgn")?;
    Ok(u128::from_str_radix(mask.trim(), 16)? & 1 == 1)
}

/// Creates `directory`, and returns its absolute path and an exclusive lock on it.
fn lock_directory(directory: &Path) -> anyhow::Result<(PathBuf, File)> {
    fs::create_dir_all(directory)?;
    let lock = File::open(directory)?;
    lock.try_lock()
        .context("another `splitkey dev` is using it")?;
    layout::check_state_directory(directory)?;
    Ok((directory.canonicalize()?, lock))
}

fn check_tree(tree: &Path, state_directory: &Path) -> anyhow::Result<()> {
    fs::read_dir(tree).with_context(|| format!("cannot read directory {}", tree.display()))?;
    ensure!(
        !state_directory.starts_with(tree.canonicalize()?),
        "the state directory {} is inside {}, so its private keys would be published; pass another --state-dir",
        state_directory.display(),
        tree.display()
    );
    Ok(())
}

/// Returns once the tree is published and every edge that is not revoked serves.
async fn start_cluster(
    arguments: &Arguments,
    state_directory: &Path,
    processes: &Processes,
) -> anyhow::Result<Cluster> {
    let mut cluster = layout::write_configurations(arguments, state_directory)?;
    for origin in &mut cluster.origins {
        processes.spawn_node("origin", origin, &[])?;
    }
    let tree = match &arguments.directory {
        Some(directory) => directory.clone(),
        None => site::write_sample_tree(state_directory)?,
    };
    let start = async {
        let admin = Admin::load_for_any_cluster(&cluster.admin_config).await?;
        let marker = FirstBootstrapMarker::new(state_directory);
        let history = marker.get_site_history();
        let is_new = tokio::select! {
            result = marker.bootstrap_cluster(&admin, history, START_TIMEOUT) => result?,
            never = report_origin_errors(&admin) => never,
        };
        // The administrator and the edges may have a record of the cluster whose data is gone.
        if is_new && matches!(history, SiteHistory::Lost) {
            replace_site(&admin.rpc, &admin.origins, 0).await?;
        }
        let revoked_edges = collect_status(&admin.rpc, &admin.origins)
            .await
            .revoked_edges;
        cluster
            .edges
            .retain(|edge| !revoked_edges.contains(&edge.name));
        ensure!(
            !cluster.edges.is_empty(),
            "every edge is revoked; raise --edges"
        );
        let environment = (cluster.edges.len() > MAX_EDGES_WITH_HUGE_PAGES)
            .then_some(("MIMALLOC_ALLOW_THP", "0"));
        for edge in &mut cluster.edges {
            processes.spawn_node("edge", edge, environment.as_slice())?;
            tokio::task::yield_now().await;
        }
        if fs::read_dir(&tree)?.next().is_some() {
            // Scanning and hashing block their thread, which must not delay a signal.
            let (runtime, admin_config) = (
                tokio::runtime::Handle::current(),
                cluster.admin_config.clone(),
            );
            tokio::task::spawn_blocking(move || {
                runtime.block_on(publish_directory(&admin_config, &tree))
            })
            .await??;
        }
        for edge in &cluster.edges {
            tokio::time::timeout(START_TIMEOUT, processes::wait_until_ready(edge))
                .await
                .with_context(|| {
                    format!(
                        "{} is not ready after {START_TIMEOUT:?}; see {}",
                        edge.name,
                        edge.log.display()
                    )
                })?;
        }
        Ok(cluster)
    };
    tokio::select! {
        error = processes.wait_for_first_exit() => Err(error),
        result = start => result,
    }
}

fn print_summary(arguments: &Arguments, cluster: &Cluster, description_file: &Path) {
    let path = match &arguments.directory {
        Some(directory) => site::find_example_path(directory),
        None => site::SAMPLE_TEXT_FILE.into(),
    };
    let port = cluster.edges[0]
        .https_address
        .map_or(0, |address| address.port());
    let url = format!("https://{}:{port}/{path}", cluster.hostname);
    let ca_certificate = cluster.ca_certificate.to_string_lossy();
    let ca_certificate = shlex::try_quote(&ca_certificate).unwrap_or_default();
    print_outcome!(
        "The cluster is serving (origins: {}, edges: {}). Download a file:\n\n  \
         curl --cacert {ca_certificate} {url}\n\n\
         Status page:  http://{}/\n\
         Admin config: {}\n\
         Nodes:        {}\n\
         Ctrl-C stops the cluster.",
        cluster.origins.len(),
        cluster.edges.len(),
        cluster.origins[0].metrics_address,
        cluster.admin_config.display(),
        description_file.display(),
    );
}
