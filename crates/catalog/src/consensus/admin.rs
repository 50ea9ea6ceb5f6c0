//! Cluster administration: the `/admin/consensus/` routes and their client functions.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, anyhow};
use axum::{Router, routing::post};
use futures::future::select_ok;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use splitkey_link::{
    Endpoint, Role,
    rpc::{Client, Postcard},
};
use tokio::time::Instant;

use super::{
    Catalog, ProposeError,
    leader::LeaderRequest,
    node::Node,
    recovery::report::{find_cluster_report, list_diverged_origins},
    transport::{retry_until, run_with_timeout},
    types::get_newest_members,
};
pub use super::{
    recovery::{Recovered, RecoveryOverride, SiteHistory},
    storage::DiskCondition,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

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

    async fn change_members(&self, request: LeaderRequest) -> anyhow::Result<()> {
        match self.call_leader(request).await {
            Ok(_) => Ok(()),
            Err(ProposeError::NotCommitted(cause)) => Err(anyhow!(cause)),
            Err(error) => Err(anyhow!("{error}; run the command again")),
        }
    }
}

impl Catalog {
    pub fn router(&self) -> Router {
        [
            self.create_route("ping", |_, ()| async { Ok(()) }),
            self.create_route("has-leader", |node, ()| async move {
                node.find_leader().map(drop).context("no leader")
            }),
            self.create_route(
                "ready",
                |node, ()| async move { Ok(node.check_ready().await?) },
            ),
            self.create_route("status", |node, ()| async move {
                Ok(node.get_cluster_status().await)
            }),
            self.create_route("bootstrap", |node, origins: Vec<_>| async move {
                node.bootstrap(&origins, SiteHistory::None).await
            }),
            self.create_route("bootstrap-again", |node, origins: Vec<_>| async move {
                node.bootstrap(&origins, SiteHistory::Lost).await
            }),
            self.create_route("recover", |node, options| async move {
                node.recover(&options).await
            }),
            self.create_route("add", |node, endpoint| async move {
                node.change_members(LeaderRequest::AddOrigin(endpoint))
                    .await
            }),
            self.create_route("remove", |node, name| async move {
                node.change_members(LeaderRequest::RemoveOrigin(name)).await
            }),
        ]
        .into_iter()
        .fold(Router::new(), Router::merge)
    }

    /// `handle` runs on the consensus thread, to completion even if the client disconnects.
    fn create_route<Input, Output, Handling>(
        &self,
        name: &str,
        handle: fn(Arc<Node>, Input) -> Handling,
    ) -> Router
    where
        Input: DeserializeOwned + Send + 'static,
        Output: Serialize + Send + 'static,
        Handling: Future<Output = anyhow::Result<Output>> + Send + 'static,
    {
        let catalog = self.clone();
        let handler = move |Postcard(input)| async move {
            let result = catalog
                .runtime
                .spawn(handle(catalog.node.clone(), input))
                .await;
            let result = result.context("the origin is stopping").flatten();
            Postcard(result.map_err(|error| format!("{error:#}")))
        };
        Router::new().route(&format!("/admin/consensus/{name}"), post(handler))
    }
}

async fn call_origin<Output: DeserializeOwned>(
    client: &Client,
    origin: &Endpoint,
    name: &str,
    input: &impl Serialize,
) -> anyhow::Result<Output> {
    let path = format!("/admin/consensus/{name}");
    let call = async { Ok(client.call(origin, Role::Origin, &path, input).await?) };
    let reply: Result<Output, String> = run_with_timeout(REQUEST_TIMEOUT, call).await?;
    reply.map_err(anyhow::Error::msg)
}

/// Calls the first of `origins` that has a leader or, failing that, the first that answers.
async fn call_any_origin<Output: DeserializeOwned>(
    client: &Client,
    origins: &[Endpoint],
    name: &str,
    input: &impl Serialize,
) -> anyhow::Result<Output> {
    anyhow::ensure!(!origins.is_empty(), "the list of origins is empty");
    let find_origin = |probe_name| {
        let probes = origins.iter().map(move |origin| {
            Box::pin(async move {
                call_origin(client, origin, probe_name, &())
                    .await
                    .map(|()| origin)
            })
        });
        let first_success = select_ok(probes);
        run_with_timeout(CONNECT_TIMEOUT, async { Ok(first_success.await?.0) })
    };
    let origin = match find_origin("has-leader").await {
        Ok(origin) => origin,
        Err(_) => find_origin("ping")
            .await
            .context("no origin is reachable")?,
    };
    call_origin(client, origin, name, input).await
}

/// Creates a cluster of `origins` unless any of them has a catalog. Returns whether it created one.
pub async fn create_cluster(
    client: &Client,
    origins: &[Endpoint],
    history: SiteHistory,
    timeout: Duration,
) -> anyhow::Result<bool> {
    let coordinator = origins.first().context("the list of origins is empty")?;
    let name = match history {
        SiteHistory::None => "bootstrap",
        SiteHistory::Lost => "bootstrap-again",
    };
    retry_until(Instant::now() + timeout, || {
        call_origin(client, coordinator, name, &origins)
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
        call_origin(client, origin, "ready", &())
    })
    .await
    .with_context(|| format!("origin {} is not ready", origin.name))
}

pub async fn get_status(client: &Client, origins: &[Endpoint]) -> anyhow::Result<ClusterStatus> {
    call_any_origin(client, origins, "status", &()).await
}

/// Admits the running origin `added` as a learner. The leader promotes it if a vote is free.
pub async fn add_origin(
    client: &Client,
    origins: &[Endpoint],
    added: &Endpoint,
) -> anyhow::Result<()> {
    call_any_origin(client, origins, "add", added).await
}

pub async fn remove_origin(
    client: &Client,
    origins: &[Endpoint],
    name: &str,
) -> anyhow::Result<()> {
    call_any_origin(client, origins, "remove", &name).await
}

/// Forces a recovery and waits until the cluster serves.
pub async fn recover(
    client: &Client,
    origins: &[Endpoint],
    options: &RecoveryOverride,
) -> anyhow::Result<Recovered> {
    call_any_origin(client, origins, "recover", options).await
}
