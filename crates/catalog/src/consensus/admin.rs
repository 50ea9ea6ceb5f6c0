//! Cluster administration: the `/admin/consensus/` routes and their client functions.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, anyhow};
use futures::future::{select_ok, try_join_all};
use serde::{Deserialize, Serialize};
use splitkey_link::{
    ClusterIdentity, Endpoint, ExpectedCluster, PeerIdentity, Role,
    rpc::{Client, Limits, RequestId, Route, Routes, Rpc},
};
use tokio::time::Instant;

use super::{
    catalog::Catalog,
    errors::{ProposeError, Reply},
    messages::{LeaderRequest, PeerDelays, Request},
    node::Node,
    recovery::report::{find_cluster_report, list_diverged_origins},
    transport::{retry_until, run_with_timeout},
    types::{NodeId, Proposal, get_newest_members},
};
pub use super::{
    messages::{MemberChange, RecoveryOverride},
    recovery::{Recovered, SiteHistory},
    request_order::{SETTINGS_SUBJECT, format_origin_subject, format_placement_subject},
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
            type Reply = Reply<$output>;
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
    "add": AddOrigin(Endpoint) -> ();
    "remove": RemoveOrigin(String) -> ();
    "read-groups": GetReadGroups(()) -> GroupNames;
    "declare-stopped": DeclareStopped(BTreeSet<String>) -> ();
    "request-id": CreateRequestId(()) -> RequestId;
    "node-id": GetNodeId(()) -> NodeId;
    "recover-incarnation": RecoverIncarnation((NodeId, RecoveryOverride)) -> Recovered;
    "cancel": CancelRequest((RequestId, String)) -> ();
    "replace-site": ReplaceSite(u64) -> ClusterIdentity;
    "slow-origins": GetSlowOrigins(()) -> PeerDelays;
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

struct RequestContext {
    author: PeerIdentity,
    id: Option<RequestId>,
}

impl Node {
    async fn get_cluster_status(&self) -> ClusterStatus {
        let mut survey = self.survey_origins(&[]).await;
        let leader = self.find_leader().map(|leader| leader.name);
        let membership = find_cluster_report(&survey.reports)
            .map(|report| report.membership.clone())
            .unwrap_or_default();
        let members = get_newest_members(&membership);
        let diverged = list_diverged_origins(&survey.reports);
        for (endpoint, report) in survey.ignored_origins {
            survey
                .reports
                .entry(endpoint.name.clone())
                .or_insert(report);
            survey
                .endpoints
                .entry(endpoint.name.clone())
                .or_insert(endpoint);
        }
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

    /// Fails if any origin that answers knows `author` as revoked. A command that needs no quorum
    /// may reach an origin whose disk is new or old.
    async fn check_author(&self, author: &PeerIdentity) -> anyhow::Result<()> {
        let (transport, timeout) = (&self.transport, self.transport.get_request_timeout());
        let request = Request::CheckRevocation(author.format_revocation_key());
        let survey = self.survey_origins(&[]).await;
        let peers = (survey.reports.keys()).filter(|name| **name != self.endpoint.name);
        let checks = peers.map(async |name| {
            let peer = &survey.endpoints[name];
            let is_revoked: bool = transport.call(peer, &request, timeout).await?;
            anyhow::ensure!(!is_revoked, "{} {} is revoked", author.role, author.name);
            Ok(())
        });
        try_join_all(checks).await.map(drop)
    }

    async fn change_members(
        &self,
        RequestContext { author, id }: RequestContext,
        change: MemberChange,
    ) -> anyhow::Result<()> {
        self.check_command(&author.expected_cluster)?;
        let id = self.resolve_request_id(id).await?;
        let state = self.storage.state.get_applied().catalog.clone();
        let submit_change = async {
            // The leader checks the recorded author before each step.
            if let Some(id) = id.filter(|_| state.supports_authorization()) {
                let command = state.attach_author(&author, change.create_command(id));
                let request = LeaderRequest::Propose(Proposal::new(&command, None));
                if let Some(Err(rejection)) = self.call_leader(request).await? {
                    return Err(ProposeError::NotCommitted(rejection.to_string()));
                }
            }
            self.call_leader(change.into_request(id)).await
        };
        match submit_change.await {
            Ok(_) => Ok(()),
            Err(ProposeError::NotCommitted(cause)) => Err(anyhow!(cause)),
            Err(error) => Err(anyhow!("{error}; run the command again")),
        }
    }
}

impl Catalog {
    pub fn router(&self) -> Routes {
        [
            self.create_route(Ping, |_, _, ()| async { Ok(()) }),
            self.create_route(CheckLeader, |node, context, ()| async move {
                node.check_command(&context.author.expected_cluster)?;
                node.find_leader().context("no leader")?;
                // A removed origin still names its leader for an election timeout.
                let applied = node.wait_for_barrier().await?;
                applied.check_cluster(&context.author.expected_cluster)?;
                let member = (applied.progress.membership).get_node(&node.get_position().node_id);
                member.map(drop).context("not a member")
            }),
            self.create_route(CheckReady, |node, _, ()| async move {
                Ok(node.check_ready().await?)
            }),
            self.create_route(GetStatus, |node, _, ()| async move {
                Ok(node.get_cluster_status().await)
            }),
            self.create_route(Bootstrap, |node, context, origins| async move {
                node.check_author(&context.author).await?;
                node.bootstrap(&origins, SiteHistory::None).await
            }),
            self.create_route(BootstrapAgain, |node, context, origins| async move {
                node.check_author(&context.author).await?;
                node.bootstrap(&origins, SiteHistory::Lost).await
            }),
            self.create_route(ReplaceSite, |node, context, after_epoch| async move {
                node.check_author(&context.author).await?;
                node.replace_site(after_epoch).await
            }),
            self.create_route(GetSlowOrigins, |node, _, ()| async move {
                Ok(node.list_slow_origins())
            }),
            self.create_route(GetNodeId, |node, _, ()| async move {
                Ok(node.get_report()?.node_id)
            }),
            self.create_route(
                RecoverIncarnation,
                |node, context, (node_id, options)| async move {
                    node.check_author(&context.author).await?;
                    node.recover(node_id, context.id, &options).await
                },
            ),
            self.create_route(CreateRequestId, |node, context, ()| async move {
                // `recover` states no cluster, and needs an ID to return to a replaced one.
                if context.author.expected_cluster != ExpectedCluster::AnySite {
                    node.check_command(&context.author.expected_cluster)?;
                }
                Ok(node.create_request_id().await?)
            }),
            self.create_route(CancelRequest, |node, context, (id, subject)| async move {
                node.check_command(&context.author.expected_cluster)?;
                let key = context.author.format_revocation_key();
                let applied = node.wait_for_barrier().await?;
                anyhow::ensure!(!applied.catalog.is_revoked(&key), "{key} is revoked");
                node.cancel_request(id, subject).await
            }),
            self.create_route(AddOrigin, |node, context, endpoint| async move {
                node.change_members(context, MemberChange::AddOrigin(endpoint))
                    .await
            }),
            self.create_route(RemoveOrigin, |node, context, name| async move {
                node.change_members(context, MemberChange::RemoveOrigin(name))
                    .await
            }),
            self.create_route(GetReadGroups, |node, _, ()| async move {
                Ok(node.list_read_groups())
            }),
            self.create_route(DeclareStopped, |node, context, regions| async move {
                node.wait_for_barrier().await?;
                let groups = node.list_read_groups();
                if let Some(region) = regions.iter().find(|region| !groups.contains_key(*region)) {
                    anyhow::bail!(
                        "the region {region} has no read group; see `splitkey origins list`"
                    );
                }
                node.change_members(context, MemberChange::DeclareStopped(regions))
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
        handle: fn(Arc<Node>, RequestContext, R::Request) -> Handling,
    ) -> Routes
    where
        R: Rpc<Reply = Reply<Output>>,
        Output: Send + 'static,
        Handling: Future<Output = anyhow::Result<Output>> + Send + 'static,
    {
        let catalog = self.clone();
        Routes::default().add_rpc_with_id(rpc, move |author, id, request| async move {
            // `restart` uses the origin's own credential, and states no cluster.
            if author.role != Role::Origin {
                let state = catalog.subscribe().borrow().clone();
                if let Err(mismatch) = author
                    .expected_cluster
                    .check_identity(state.get_cluster_identity())
                {
                    return Ok(Err(anyhow::Error::from(mismatch).into()));
                }
            }
            let task = catalog.runtime.spawn(handle(
                catalog.node.clone(),
                RequestContext { author, id },
                request,
            ));
            let result = task.await.context("the origin is stopping").flatten();
            Ok(result.map_err(Into::into))
        })
    }
}

async fn call_origin<R: Rpc<Reply = Reply<Output>>, Output>(
    client: &Client,
    origin: &Endpoint,
    rpc: R,
    request: &R::Request,
) -> anyhow::Result<Output> {
    call_origin_with_id(client, origin, rpc, None, request).await
}

async fn call_origin_with_id<R: Rpc<Reply = Reply<Output>>, Output>(
    client: &Client,
    origin: &Endpoint,
    _rpc: R,
    id: Option<RequestId>,
    request: &R::Request,
) -> anyhow::Result<Output> {
    let call = async { Ok(client.invoke_with_id::<R>(origin, id, request).await?) };
    let reply = run_with_timeout(REQUEST_TIMEOUT, call).await?;
    Ok(reply?)
}

/// Returns the first of `origins` on which `probe` succeeds.
async fn find_origin<'a>(
    client: &Client,
    origins: &'a [Endpoint],
    probe: impl Rpc<Request = (), Reply = Reply<()>> + Copy,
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

/// Returns the first of `origins` that has a leader or, failing that, the first that answers.
async fn choose_origin<'a>(
    client: &Client,
    origins: &'a [Endpoint],
) -> anyhow::Result<&'a Endpoint> {
    anyhow::ensure!(!origins.is_empty(), "the list of origins is empty");
    match find_origin(client, origins, CheckLeader).await {
        Ok(origin) => Ok(origin),
        Err(_) => (find_origin(client, origins, Ping).await).context("no origin is reachable"),
    }
}

async fn call_any_origin<R: Rpc<Reply = Reply<Output>>, Output>(
    client: &Client,
    origins: &[Endpoint],
    rpc: R,
    request: &R::Request,
) -> anyhow::Result<Output> {
    call_origin(client, choose_origin(client, origins).await?, rpc, request).await
}

/// Returns the ID for all attempts of one administrative request, from the first of `origins` that
/// passes a read barrier within `timeout`.
pub async fn create_request_id(
    client: &Client,
    origins: &[Endpoint],
    timeout: Duration,
) -> anyhow::Result<RequestId> {
    anyhow::ensure!(!origins.is_empty(), "the list of origins is empty");
    let deadline = Instant::now() + timeout;
    let requests = origins.iter().map(|origin| {
        Box::pin(retry_until(deadline, move || async move {
            let call = call_origin(client, origin, CreateRequestId, &());
            (run_with_timeout(CONNECT_TIMEOUT, call).await).with_context(|| origin.name.clone())
        }))
    });
    Ok(select_ok(requests)
        .await
        .context("no origin has a quorum")?
        .0)
}

/// Succeeds if the request `id` for `subject` has not taken effect and never will.
pub async fn cancel_request(
    client: &Client,
    origins: &[Endpoint],
    id: RequestId,
    subject: &str,
) -> anyhow::Result<()> {
    let request = (id, subject.to_owned());
    run_with_timeout(
        2 * CONNECT_TIMEOUT,
        call_any_origin(client, origins, CancelRequest, &request),
    )
    .await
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

/// Makes `change`, unless a request that began after `id` has changed the same origin or groups.
pub async fn submit_member_change(
    client: &Client,
    origins: &[Endpoint],
    id: Option<RequestId>,
    change: &MemberChange,
) -> anyhow::Result<()> {
    let origin = choose_origin(client, origins).await?;
    match change {
        MemberChange::AddOrigin(added) => {
            call_origin_with_id(client, origin, AddOrigin, id, added).await
        }
        MemberChange::RemoveOrigin(name) => {
            call_origin_with_id(client, origin, RemoveOrigin, id, name).await
        }
        MemberChange::DeclareStopped(regions) => {
            call_origin_with_id(client, origin, DeclareStopped, id, regions).await
        }
    }
}

async fn change_members(
    client: &Client,
    origins: &[Endpoint],
    change: MemberChange,
) -> anyhow::Result<()> {
    let id = create_request_id(client, origins, CONNECT_TIMEOUT).await?;
    submit_member_change(client, origins, Some(id), &change).await
}

pub async fn add_origin(
    client: &Client,
    origins: &[Endpoint],
    added: &Endpoint,
) -> anyhow::Result<()> {
    change_members(client, origins, MemberChange::AddOrigin(added.clone())).await
}

pub async fn remove_origin(
    client: &Client,
    origins: &[Endpoint],
    name: &str,
) -> anyhow::Result<()> {
    change_members(client, origins, MemberChange::RemoveOrigin(name.into())).await
}

pub async fn declare_stopped(
    client: &Client,
    origins: &[Endpoint],
    regions: &BTreeSet<String>,
) -> anyhow::Result<()> {
    change_members(
        client,
        origins,
        MemberChange::DeclareStopped(regions.clone()),
    )
    .await
}

/// Returns the one of `origins` with the highest log index, among those that answer and hold the log
/// of the cluster that has lost origins. The indexes of different logs do not compare.
async fn find_longest_log<'a>(
    client: &Client,
    origins: &'a [Endpoint],
    options: &RecoveryOverride,
) -> Option<&'a Endpoint> {
    let survivors = (origins.iter()).filter(|origin| !options.lost_origins.contains(&origin.name));
    let requests = Vec::from_iter(survivors.map(|origin| async move {
        let call = call_origin(client, origin, GetStatus, &());
        let status = run_with_timeout(CONNECT_TIMEOUT, call).await.ok()?;
        let find_entry = |name: &String| status.origins.iter().find(|entry| entry.name == *name);
        let own = find_entry(&origin.name)
            .filter(|own| !matches!(own.role, OriginRole::Nonmember | OriginRole::Diverged))?;
        let knows_lost_origins = options
            .lost_origins
            .iter()
            .all(|name| find_entry(name).is_some());
        knows_lost_origins.then_some((own.last_log_index?, origin))
    }));
    let replies = futures::future::join_all(requests)
        .await
        .into_iter()
        .flatten();
    Some(replies.max_by_key(|(index, _)| *index)?.1)
}

/// Forces a recovery and waits until the cluster serves.
pub async fn recover(
    client: &Client,
    origins: &[Endpoint],
    options: &RecoveryOverride,
) -> anyhow::Result<Recovered> {
    let mut origin = choose_origin(client, origins).await?;
    if !options.lost_origins.is_empty() {
        // An origin with a leader may belong to another cluster, and one with a shorter log may not
        // know of a survivor that was added later.
        origin = find_longest_log(client, origins, options)
            .await
            .unwrap_or(origin);
    }
    let node_id = call_origin(client, origin, GetNodeId, &()).await?;
    let id = call_origin(client, origin, CreateRequestId, &()).await.ok();
    let request = (node_id, options.clone());
    call_origin_with_id(client, origin, RecoverIncarnation, id, &request).await
}

/// Makes edges and DNS servers follow the cluster of `origins` instead of any whose replacement epoch
/// is earlier than now, or is at most `after_epoch`.
pub async fn replace_site(
    client: &Client,
    origins: &[Endpoint],
    after_epoch: u64,
) -> anyhow::Result<ClusterIdentity> {
    call_any_origin(client, origins, ReplaceSite, &after_epoch).await
}

/// Needs no quorum, so the groups may be out of date.
pub async fn list_read_groups(client: &Client, origins: &[Endpoint]) -> anyhow::Result<GroupNames> {
    call_any_origin(client, origins, GetReadGroups, &()).await
}

/// Returns the origins that `origin`, as the leader, has recently found slow, each with its mean delay.
pub async fn list_slow_origins(client: &Client, origin: &Endpoint) -> anyhow::Result<PeerDelays> {
    call_origin(client, origin, GetSlowOrigins, &()).await
}
