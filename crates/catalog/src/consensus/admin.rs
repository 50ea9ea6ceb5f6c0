//! Cluster administration: the `/admin/consensus/` routes and their client functions.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, anyhow};
use futures::future::select_ok;
use serde::{Deserialize, Serialize};
use splitkey_link::{
    Endpoint, Role,
    rpc::{Client, Limits, Route, Routes, Rpc},
};
use tokio::time::Instant;

use super::{
    catalog::Catalog,
    errors::ProposeError,
    messages::LeaderRequest,
    node::Node,
    recovery::report::{find_cluster_report, list_diverged_origins},
    transport::{retry_until, run_with_timeout},
    types::get_newest_members,
};
pub use super::{
    messages::RecoveryOverride,
    recovery::{Recovered, SiteHistory},
    storage::DiskCondition,
};
use crate::state::GroupMember;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The names of each read group's members, by region.
pub type GroupNames = BTreeMap<String, Vec<String>>;

macro_rules! declare_rpcs {
    ($($path:literal: $name:ident($request:ty) -> $output:ty;)*) => {$(
        #[derive(Clone, Copy)]
        struct $name;

        impl Rpc for $name {
            const ROUTE: Route = Route {
                path: concat!("/admin/consensus/", $path),
                roles: &[Role::Origin, Role::Admin],
                limits: Limits::TRUSTED,
            };
            type Request = $request;
            type Reply = Result<$output, String>;
        }
    )*};
}

declare_rpcs! {
    "ping": Ping(()) -> ();
    "has-leader": CheckLeader(()) -> ();
    "ready": CheckReady(()) -> ();
    "status": GetStatus(()) -> ClusterStatus;
    "bootstrap": Bootstrap(Vec<Endpoint>) -> bool;
    "bootstrap-again": BootstrapAgain(Vec<Endpoint>) -> bool;
    "recover": Recover(RecoveryOverride) -> Recovered;
    "add": AddOrigin(Endpoint) -> ();
    "remove": RemoveOrigin(String) -> ();
    "read-groups": GetReadGroups(()) -> GroupNames;
    "declare-stopped": DeclareStopped(BTreeSet<String>) -> ();
}

/// One origin's survey of the cluster. It needs no quorum.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The origin that made the survey.
    pub reporter: String,
    /// Why the reporter has no leader, if it has none.
    pub problem: Option<String>,
    pub origins: Vec<OriginStatus>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct OriginStatus {
    pub name: String,
    pub address: String,
    pub role: OriginRole,
    /// `None` if the origin did not answer.
    pub disk: Option<DiskCondition>,
    pub last_log_index: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OriginRole {
    Leader,
    Voter,
    Learner,
    /// It has restarted and is not admitted yet.
    Rejoining,
    Nonmember,
    /// It keeps entries that the cluster has dropped, and is not admitted.
    Diverged,
}

impl Node {
    async fn get_cluster_status(&self) -> ClusterStatus {
        let survey = self.survey_origins(&[]).await;
        let leader = self.find_leader().map(|leader| leader.name);
        let membership = find_cluster_report(&survey.reports)
            .map(|report| report.membership.clone())
            .unwrap_or_default();
        let members = get_newest_members(&membership);
        let diverged = list_diverged_origins(&survey.reports);
        let get_status = |Endpoint { name, address }| {
            let report = survey.reports.get(&name);
            let role = match members.get(name.as_str()) {
                _ if diverged.contains(&name) => OriginRole::Diverged,
                None => OriginRole::Nonmember,
                Some((id, _)) if report.is_some_and(|report| report.node_id != *id) => {
                    OriginRole::Rejoining
                }
                Some(_) if leader.as_ref() == Some(&name) => OriginRole::Leader,
                Some((id, _)) if membership.voter_ids().any(|voter| voter == *id) => {
                    OriginRole::Voter
                }
                Some(_) => OriginRole::Learner,
            };
            OriginStatus {
                name,
                address,
                role,
                disk: report.map(|report| report.condition),
                last_log_index: report.and_then(|report| Some(report.last_log_id?.index)),
            }
        };
        ClusterStatus {
            reporter: self.endpoint.name.clone(),
            problem: leader.is_none().then(|| self.describe_unavailability()),
            origins: survey.endpoints.into_values().map(get_status).collect(),
        }
    }

    fn list_read_groups(&self) -> GroupNames {
        let applied = self.storage.state.get_applied();
        let groups = applied
            .catalog
            .get_read_groups()
            .get_layout()
            .groups
            .clone();
        let list_names = |members: Vec<GroupMember>| {
            members
                .into_iter()
                .map(|member| member.endpoint.name)
                .collect()
        };
        GroupNames::from_iter(
            groups
                .into_iter()
                .map(|(region, members)| (region, list_names(members))),
        )
    }

    async fn change_members(&self, request: LeaderRequest) -> anyhow::Result<()> {
        match self.call_leader(request).await {
            Ok(_) => Ok(()),
            Err(ProposeError::NotCommitted(cause)) => Err(anyhow!(cause)),
            Err(error) => Err(anyhow!("{error}; run the command again")),
        }
    }
}

impl Catalog {
    pub fn router(&self) -> Routes {
        [
            self.create_route(Ping, |_, ()| async { Ok(()) }),
            self.create_route(CheckLeader, |node, ()| async move {
                node.find_leader().map(drop).context("no leader")
            }),
            self.create_route(CheckReady, |node, ()| async move {
                Ok(node.check_ready().await?)
            }),
            self.create_route(GetStatus, |node, ()| async move {
                Ok(node.get_cluster_status().await)
            }),
            self.create_route(Bootstrap, |node, origins| async move {
                node.bootstrap(&origins, SiteHistory::None).await
            }),
            self.create_route(BootstrapAgain, |node, origins| async move {
                node.bootstrap(&origins, SiteHistory::Lost).await
            }),
            self.create_route(Recover, |node, options| async move {
                node.recover(&options).await
            }),
            self.create_route(AddOrigin, |node, endpoint| async move {
                node.change_members(LeaderRequest::AddOrigin(endpoint))
                    .await
            }),
            self.create_route(RemoveOrigin, |node, name| async move {
                node.change_members(LeaderRequest::RemoveOrigin(name)).await
            }),
            self.create_route(GetReadGroups, |node, ()| async move {
                Ok(node.list_read_groups())
            }),
            self.create_route(DeclareStopped, |node, regions| async move {
                node.wait_for_barrier().await?;
                let groups = node.list_read_groups();
                if let Some(region) = regions.iter().find(|region| !groups.contains_key(*region)) {
                    anyhow::bail!(
                        "the region {region} has no read group; see `splitkey origins list`"
                    );
                }
                node.change_members(LeaderRequest::DeclareStopped(regions))
                    .await
            }),
        ]
        .into_iter()
        .fold(Routes::default(), Routes::merge)
    }

    /// `handle` runs on the consensus thread, to completion even if the client disconnects.
    fn create_route<R, Output, Handling>(
        &self,
        rpc: R,
        handle: fn(Arc<Node>, R::Request) -> Handling,
    ) -> Routes
    where
        R: Rpc<Reply = Result<Output, String>>,
        Output: Send + 'static,
        Handling: Future<Output = anyhow::Result<Output>> + Send + 'static,
    {
        let catalog = self.clone();
        Routes::default().add_rpc(rpc, move |_, request| async move {
            let task = catalog.runtime.spawn(handle(catalog.node.clone(), request));
            let result = task.await.context("the origin is stopping").flatten();
            Ok(result.map_err(|error| format!("{error:#}")))
        })
    }
}

async fn call_origin<R: Rpc<Reply = Result<Output, String>>, Output>(
    client: &Client,
    origin: &Endpoint,
    rpc: R,
    request: &R::Request,
) -> anyhow::Result<Output> {
    let call = async { Ok(client.invoke(rpc, origin, request).await?) };
    let reply = run_with_timeout(REQUEST_TIMEOUT, call).await?;
    reply.map_err(anyhow::Error::msg)
}

/// Returns the first of `origins` on which `probe` succeeds.
async fn find_origin<'a>(
    client: &Client,
    origins: &'a [Endpoint],
    probe: impl Rpc<Request = (), Reply = Result<(), String>> + Copy,
) -> anyhow::Result<&'a Endpoint> {
    let probes = origins.iter().map(|origin| {
        Box::pin(async move {
            call_origin(client, origin, probe, &())
                .await
                .map(|()| origin)
        })
    });
    run_with_timeout(CONNECT_TIMEOUT, async { Ok(select_ok(probes).await?.0) }).await
}

/// Calls the first of `origins` that has a leader or, failing that, the first that answers.
async fn call_any_origin<R: Rpc<Reply = Result<Output, String>>, Output>(
    client: &Client,
    origins: &[Endpoint],
    rpc: R,
    request: &R::Request,
) -> anyhow::Result<Output> {
    anyhow::ensure!(!origins.is_empty(), "the list of origins is empty");
    let origin = match find_origin(client, origins, CheckLeader).await {
        Ok(origin) => origin,
        Err(_) => (find_origin(client, origins, Ping).await).context("no origin is reachable")?,
    };
    call_origin(client, origin, rpc, request).await
}

/// Creates a cluster of `origins` unless any of them has a catalog. Returns whether it created one.
pub async fn create_cluster(
    client: &Client,
    origins: &[Endpoint],
    history: SiteHistory,
    timeout: Duration,
) -> anyhow::Result<bool> {
    let coordinator = origins.first().context("the list of origins is empty")?;
    let origins = &origins.to_vec();
    retry_until(Instant::now() + timeout, || async {
        match history {
            SiteHistory::None => call_origin(client, coordinator, Bootstrap, origins).await,
            SiteHistory::Lost => call_origin(client, coordinator, BootstrapAgain, origins).await,
        }
    })
    .await
}

/// Calls [`create_cluster`] for a site without history, and waits until all origins are ready.
pub async fn bootstrap(
    client: &Client,
    origins: &[Endpoint],
    timeout: Duration,
) -> anyhow::Result<bool> {
    let deadline = Instant::now() + timeout;
    let is_new = create_cluster(client, origins, SiteHistory::None, timeout).await?;
    for origin in origins {
        wait_until_ready(client, origin, deadline - Instant::now()).await?;
    }
    Ok(is_new)
}

pub async fn wait_until_ready(
    client: &Client,
    origin: &Endpoint,
    timeout: Duration,
) -> anyhow::Result<()> {
    retry_until(Instant::now() + timeout, || {
        call_origin(client, origin, CheckReady, &())
    })
    .await
    .with_context(|| format!("origin {} is not ready", origin.name))
}

pub async fn get_status(client: &Client, origins: &[Endpoint]) -> anyhow::Result<ClusterStatus> {
    call_any_origin(client, origins, GetStatus, &()).await
}

/// Admits the running origin `added` as a learner. The leader promotes it if a vote is free.
pub async fn add_origin(
    client: &Client,
    origins: &[Endpoint],
    added: &Endpoint,
) -> anyhow::Result<()> {
    call_any_origin(client, origins, AddOrigin, added).await
}

pub async fn remove_origin(
    client: &Client,
    origins: &[Endpoint],
    name: &str,
) -> anyhow::Result<()> {
    call_any_origin(client, origins, RemoveOrigin, &name.to_owned()).await
}

/// Forces a recovery and waits until the cluster serves.
pub async fn recover(
    client: &Client,
    origins: &[Endpoint],
    options: &RecoveryOverride,
) -> anyhow::Result<Recovered> {
    call_any_origin(client, origins, Recover, options).await
}

/// Needs no quorum, so the groups may be out of date. An origin of release 0.1.0 has none.
pub async fn list_read_groups(client: &Client, origins: &[Endpoint]) -> anyhow::Result<GroupNames> {
    let result = call_any_origin(client, origins, GetReadGroups, &()).await;
    result.or_else(|error| match error.downcast_ref() {
        Some(splitkey_link::rpc::Error::Status { status, .. }) if status.as_u16() == 404 => {
            Ok(GroupNames::new())
        }
        _ => Err(error),
    })
}

/// Dissolves the read groups of `regions`, whose origins must all be stopped.
pub async fn declare_stopped(
    client: &Client,
    origins: &[Endpoint],
    regions: &BTreeSet<String>,
) -> anyhow::Result<()> {
    call_any_origin(client, origins, DeclareStopped, regions).await
}
