//! Whether the origins keep their quorum while one of them restarts.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, anyhow, ensure};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use splitkey_admin_api::{cluster::GetClusterStanding, report::GetReport};
use splitkey_catalog::{ClusterView, fetch_awaited_origins};
use splitkey_link::{Credentials, Endpoint, UPGRADE_INSTRUCTION, rpc};
use splitkey_origin::restart_intent::{CheckVoter, ExchangeRestartIntent};
use tokio::time::{Instant, sleep, timeout};

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// A view can be a moment behind the end of the previous origin's restart, or an election.
const RETRY_PERIOD: Duration = Duration::from_secs(2);
/// Each delay is a random part of it, so that one of several simultaneous restarts proceeds.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);
/// Outlasts a survey, which makes up to five requests in sequence.
const INTENT_DURATION: Duration = REPORT_TIMEOUT.saturating_mul(6);

async fn invoke_with_timeout<R: rpc::Rpc>(
    client: &rpc::Client,
    route: R,
    origin: &Endpoint,
    request: &R::Request,
) -> anyhow::Result<R::Reply> {
    let reply = timeout(REPORT_TIMEOUT, client.invoke(route, origin, request)).await;
    Ok(reply.with_context(|| format!("no reply within {REPORT_TIMEOUT:?}"))??)
}

/// Returns the view of an origin that has just passed a read barrier.
async fn fetch_view(client: &rpc::Client, origin: &Endpoint) -> anyhow::Result<ClusterView> {
    let report = invoke_with_timeout(client, GetReport, origin, &()).await?;
    report.catalog.map_err(|cause| anyhow!(cause))?;
    Ok(report.cluster)
}

/// Fails if the process that this one replaces answers, and runs a release before 0.5.0. Its peers would be refused.
pub async fn check_predecessor_release(
    origins: &[Endpoint],
    credentials: &Credentials,
) -> anyhow::Result<()> {
    let own_name = credentials.identity().name;
    let Some(predecessor) = origins.iter().find(|origin| origin.name == *own_name) else {
        return Ok(());
    };
    let client = rpc::Client::new(credentials.clone());
    let reply = timeout(
        RETRY_PERIOD,
        client.invoke(GetClusterStanding, predecessor, &()),
    )
    .await;
    ensure!(
        !matches!(reply, Ok(Err(error)) if error.is_unknown_route()),
        "restart refused: the running node's release is too old; {UPGRADE_INSTRUCTION}"
    );
    Ok(())
}

/// Runs first in the successor, so it also proves that the new `origins` and `credentials` reach the others.
pub async fn check_quorum_without_self(
    origins: &[Endpoint],
    credentials: &Credentials,
) -> anyhow::Result<()> {
    splitkey_link::resolve_endpoints(origins).await;
    let deadline = Instant::now() + RETRY_PERIOD;
    let (client, own_name) = (
        rpc::Client::new(credentials.clone()),
        credentials.identity().name,
    );
    // It fails at an origin that cannot reach its own address.
    let announce_restart = async |duration| {
        let predecessor = origins.iter().find(|origin| origin.name == *own_name)?;
        let request = Some(duration);
        (invoke_with_timeout(&client, ExchangeRestartIntent, predecessor, &request).await).ok()
    };
    loop {
        let is_announced = announce_restart(INTENT_DURATION).await.is_some();
        let Err(error) = survey_origins(origins, credentials, is_announced).await else {
            return Ok(());
        };
        announce_restart(Duration::ZERO).await;
        ensure!(Instant::now() < deadline, error);
        sleep(MAX_RETRY_DELAY.mul_f64(rand::random())).await;
    }
}

async fn survey_origins(
    origins: &[Endpoint],
    credentials: &Credentials,
    is_announced: bool,
) -> anyhow::Result<()> {
    let (client, own_name) = (
        &rpc::Client::new(credentials.clone()),
        credentials.identity().name,
    );
    let requests = origins
        .iter()
        .map(|origin| Box::pin(fetch_view(client, origin)));
    let (view, _) = futures::future::select_ok(requests).await.context(
        "restart refused: no origin has a quorum; see `splitkey origins list`, or stop and start this origin",
    )?;
    let is_voter = |name: &String| view.voter_sets.iter().any(|voters| voters.contains(name));
    // Two voters lose their quorum at any restart, and regain it by themselves if every origin runs.
    // So may any number, if another origin restarts because it cannot see this restart.
    let needs_every_origin = !is_announced || !view.is_quorum(|name| name != &*own_name);
    let mut checks: FuturesUnordered<_> = (view.members.iter())
        .filter(|member| member.endpoint.name != *own_name)
        .map(async |member| {
            let name = &member.endpoint.name;
            let configured = origins.iter().find(|origin| origin.name == *name);
            let check = async {
                let origin = configured.unwrap_or(&member.endpoint);
                // In the other order, the two answers could come from before and after a handover.
                let is_restarting =
                    invoke_with_timeout(client, ExchangeRestartIntent, origin, &None).await?;
                ensure!(!is_restarting, "it is restarting too");
                let (_, _, vote) = tokio::try_join!(
                    fetch_view(client, origin),
                    // A release that lacks it would be refused after the restart.
                    invoke_with_timeout(client, GetClusterStanding, origin, &()),
                    invoke_with_timeout(client, CheckVoter, origin, &())
                )?;
                vote.map_err(anyhow::Error::msg)?;
                ensure!(
                    member.is_voter || !is_voter(name),
                    "it has not regained its vote"
                );
                Ok(name.as_str())
            };
            check.await.with_context(|| name.clone())
        })
        .collect();
    let (mut healthy_names, mut problems) = (Vec::new(), Vec::new());
    while let Some(result) = checks.next().await {
        match result {
            Ok(name) => healthy_names.push(name),
            Err(error) => problems.push(format!("{error:#}")),
        }
        if !needs_every_origin && view.is_quorum(|name| healthy_names.contains(&name)) {
            return Ok(());
        }
    }
    let risk = match is_announced {
        true => "the origins would lose their quorum, and every request would fail",
        false => {
            "the running process cannot announce its restart to the other origins, so all must be healthy"
        }
    };
    ensure!(
        needs_every_origin && problems.is_empty(),
        "restart refused: {risk}; first repair or remove {}",
        problems.join("; ")
    );
    check_awaited_origins(origins, &view, credentials).await.context(
        "restart refused: the origins may need a recovery, which waits for every origin that any of \
         them lists under `origins`; first start or unlist the one that does not answer",
    )
}

/// Checks that each origin answers that a recovery would wait for, if this one lists `origins`.
async fn check_awaited_origins(
    origins: &[Endpoint],
    view: &ClusterView,
    credentials: &Credentials,
) -> anyhow::Result<()> {
    let mut asked_names = BTreeSet::from([credentials.identity().name.to_string()]);
    let members = view.members.iter().map(|member| &member.endpoint);
    let mut unasked = Vec::from_iter(origins.iter().chain(members).cloned());
    while !unasked.is_empty() {
        unasked.retain(|origin| asked_names.insert(origin.name.clone()));
        let requests = unasked.iter().map(async |origin| {
            (fetch_awaited_origins(credentials, origin, REPORT_TIMEOUT).await)
                .with_context(|| origin.name.clone())
        });
        unasked = try_join_all(requests).await?.concat();
    }
    Ok(())
}
