use std::{io::Write, time::Duration};

use anyhow::ensure;
use splitkey_catalog::{
    DeclareLost,
    admin::{self, ClusterStatus, GroupNames, MemberChange, OriginRole},
};
use splitkey_link::{Endpoint, rpc, validate_name};
use splitkey_origin::{DrainForRemoval, DrainLease};

use crate::{
    admin::{Admin, AdminArguments},
    table::format_table,
};

/// How long `add` waits for an origin that was started just before it.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);
const DECLARATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Exceeds the origin's wait for the requests that are on their way.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// An interrupted command leaves the origin drained for this time.
const DRAIN_LEASE_DURATION: Duration = Duration::from_secs(5);
const DRAIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each origin's role, disk and log, and the read groups; works without a quorum
    List {
        #[command(flatten)]
        admin: AdminArguments,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Add a running origin to the cluster and wait until it serves
    ///
    /// List it under `origins` in every configuration file first: a restart of the whole cluster relies on those lists.
    Add {
        #[command(flatten)]
        admin: AdminArguments,
        /// The name in its credential
        name: String,
        /// HOST:PORT of its link listener
        address: String,
        /// How long to wait for it to copy the catalog
        #[arg(long, default_value = "5m", value_parser = crate::config::parse_duration)]
        timeout: Duration,
    },
    /// Remove an origin, running or not, from the cluster
    Remove {
        #[command(flatten)]
        admin: AdminArguments,
        name: String,
        /// Remove it even if it does not answer and may hold the only copy of some files
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Let publishing continue without the read groups of regions whose origins are all stopped
    ///
    /// An origin that is only unreachable may go on serving replaced files.
    DeclareStopped {
        #[command(flatten)]
        admin: AdminArguments,
        /// Every region that is down
        #[arg(required = true, value_name = "REGION")]
        regions: Vec<String>,
    },
}

pub async fn run(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let (Action::List { admin, .. }
    | Action::Add { admin, .. }
    | Action::Remove { admin, .. }
    | Action::DeclareStopped { admin, .. }) = &action;
    let Admin { rpc, origins, .. } = match action {
        Action::List { .. } => Admin::load_preferring_site(&admin.config).await?,
        _ => Admin::load(&admin.config).await?,
    };
    match action {
        Action::List { json, .. } => {
            let status = admin::get_status(&rpc, &origins).await?;
            let groups = admin::list_read_groups(&rpc, &origins).await?;
            let text = match json {
                true => {
                    let mut value = serde_json::to_value(&status)?;
                    value["read_groups"] = serde_json::to_value(&groups)?;
                    serde_json::to_string_pretty(&value)? + "\n"
                }
                false => format_status(&status, &groups),
            };
            std::io::stdout().write_all(text.as_bytes())?;
        }
        Action::Add {
            name,
            address,
            timeout,
            ..
        } => {
            validate_name(&name)?;
            let added = Endpoint { name, address };
            admin::get_status(&rpc, &origins).await?;
            // If it does not start, the leader's refusal gives the cause.
            let _ = tokio::time::timeout(timeout.min(START_TIMEOUT), wait_for_start(&rpc, &added))
                .await;
            admin::add_origin(&rpc, &origins, &added).await?;
            admin::wait_until_ready(&rpc, &added, timeout).await?;
            print_outcome!("Added {}.", added.name);
        }
        Action::Remove {
            name,
            accept_data_loss,
            ..
        } => {
            let status = admin::get_status(&rpc, &origins).await?;
            ensure!(
                status
                    .origins
                    .iter()
                    .any(|origin| origin.name == name && origin.role != OriginRole::Nonmember),
                "{name} is not a member; see `splitkey origins list`"
            );
            let id = Some(admin::create_request_id(&rpc, &origins, QUORUM_TIMEOUT).await?);
            let drained = find_drainable_origin(&status, &name);
            let send_lease = async |duration, is_start| {
                // The removal does not depend on an origin that has stopped answering.
                if let Some(origin) = &drained {
                    let lease = DrainLease { duration, is_start };
                    let request = rpc.invoke(DrainForRemoval, origin, &lease);
                    let _ = tokio::time::timeout(DRAIN_TIMEOUT, request).await;
                }
            };
            // Keeps a renewal from arriving after the end of the drain.
            let lease_lock = tokio::sync::Mutex::new(());
            let removal = async {
                send_lease(DRAIN_LEASE_DURATION, true).await;
                if accept_data_loss {
                    declare_lost(&rpc, status, id, &name).await;
                }
                let change = MemberChange::RemoveOrigin(name.clone());
                let result = admin::submit_member_change(&rpc, &origins, id, &change).await;
                if result.is_err() {
                    let _guard = lease_lock.lock().await;
                    send_lease(Duration::ZERO, false).await;
                }
                result
            };
            let renewal = async {
                loop {
                    tokio::time::sleep(DRAIN_RENEWAL_INTERVAL).await;
                    let _guard = lease_lock.lock().await;
                    send_lease(DRAIN_LEASE_DURATION, false).await;
                }
            };
            tokio::select! {
                result = removal => result?,
                () = renewal => {}
            }
            print_outcome!(
                "Removed {name}. Stop it, and delete it from `origins` in each configuration file."
            );
        }
        Action::DeclareStopped { regions, .. } => {
            admin::declare_stopped(&rpc, &origins, &regions.iter().cloned().collect()).await?;
            print_outcome!(
                "Dissolved the read group of {}. It forms again when its origins return.",
                regions.join(", ")
            );
        }
    }
    Ok(())
}

/// Returns the origin `name` if it runs, and another member can take its clients.
fn find_drainable_origin(status: &ClusterStatus, name: &str) -> Option<Endpoint> {
    let (own, others): (Vec<_>, Vec<_>) = (status.origins.iter())
        .filter(|origin| origin.disk.is_some() && origin.role != OriginRole::Nonmember)
        .partition(|origin| origin.name == name);
    let origin = own.first().filter(|_| !others.is_empty())?;
    Some(Endpoint {
        name: origin.name.clone(),
        address: origin.address.clone(),
    })
}

/// Tells every running origin, because any of them may lead during the removal. If the leader has
/// missed it, the removal fails and gives the cause.
async fn declare_lost(
    client: &rpc::Client,
    status: ClusterStatus,
    id: Option<rpc::RequestId>,
    name: &String,
) {
    let running = status
        .origins
        .into_iter()
        .filter(|origin| origin.disk.is_some());
    let requests = running.map(async |origin| {
        let endpoint = Endpoint {
            name: origin.name,
            address: origin.address,
        };
        tokio::time::timeout(
            DECLARATION_TIMEOUT,
            client.invoke_with_id::<DeclareLost>(&endpoint, id, name),
        )
        .await
    });
    futures::future::join_all(requests).await;
}

/// Returns once `origin` has loaded its catalog directory.
async fn wait_for_start(client: &rpc::Client, origin: &Endpoint) {
    let has_loaded = |status: ClusterStatus| {
        (status.origins.iter()).any(|entry| entry.name == origin.name && entry.disk.is_some())
    };
    while !admin::get_status(client, std::slice::from_ref(origin))
        .await
        .is_ok_and(has_loaded)
    {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

fn format_status(status: &ClusterStatus, groups: &GroupNames) -> String {
    let mut rows = vec![["NAME", "ADDRESS", "ROLE", "DISK", "LOG INDEX"].map(String::from)];
    rows.extend(status.origins.iter().map(|origin| {
        [
            origin.name.clone(),
            origin.address.clone(),
            format!("{:?}", origin.role).to_lowercase(),
            origin
                .disk
                .map_or("no reply".into(), |disk| format!("{disk:?}").to_lowercase()),
            origin
                .last_log_index
                .map_or("-".into(), |index| index.to_string()),
        ]
    }));
    let mut text = format_table(&rows);
    if !groups.is_empty() {
        let mut rows = vec![["READ GROUP", "ORIGINS"].map(String::from)];
        rows.extend((groups.iter()).map(|(region, names)| [region.clone(), names.join(", ")]));
        text += &format!("\n{}", format_table(&rows));
    }
    if let Some(problem) = &status.problem {
        text += &format!("\n{} has no leader: {problem}\n", status.reporter);
    }
    text
}
