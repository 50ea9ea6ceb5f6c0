//! Whether the origins keep their quorum while one of them restarts.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use splitkey_admin_api::report::GetReport;
use splitkey_catalog::ClusterView;
use splitkey_link::{Credentials, Endpoint, rpc};
use splitkey_origin::restart_intent::ExchangeRestartIntent;
use tokio::time::{Instant, sleep, timeout};

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// A view can be a moment behind the end of the previous origin's restart, or an election.
const RETRY_PERIOD: Duration = Duration::from_secs(2);
/// Each delay is a random part of it, so that one of several simultaneous restarts proceeds.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);
/// Outlasts a survey, which makes three requests in sequence.
const INTENT_DURATION: Duration = REPORT_TIMEOUT.saturating_mul(4);

/// Returns whether `origin` is about to restart. `duration` announces that it will within that time.
async fn exchange_restart_intent(
    client: &rpc::Client,
    origin: &Endpoint,
    duration: Option<Duration>,
) -> anyhow::Result<bool> {
    let call = client.invoke(ExchangeRestartIntent, origin, &duration);
    match (timeout(REPORT_TIMEOUT, call).await)
        .with_context(|| format!("no reply within {REPORT_TIMEOUT:?}"))?
    {
        // Release 0.2.0 lacks the route.
        Err(rpc::Error::Status { status, .. }) if status == 404 => Ok(false),
        result => Ok(result?),
    }
}

/// Returns the view of an origin that has just passed a read barrier.
async fn fetch_view(client: &rpc::Client, origin: &Endpoint) -> anyhow::Result<ClusterView> {
    let report = (timeout(REPORT_TIMEOUT, client.invoke(GetReport, origin, &())).await)
        .with_context(|| format!("no reply within {REPORT_TIMEOUT:?}"))??;
    report.catalog.map_err(|cause| anyhow!(cause))?;
    Ok(report.cluster)
}

/// Runs in the successor, so it also proves that the new `origins` and `credentials` reach the others.
pub async fn check_quorum_without_self(
    origins: &[Endpoint],
    credentials: &Credentials,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + RETRY_PERIOD;
    let (client, own_name) = (
        rpc::Client::new(credentials.clone()),
        credentials.identity().name,
    );
    let announce_restart = async |duration| {
        if let Some(predecessor) = origins.iter().find(|origin| origin.name == *own_name) {
            // An origin that cannot reach its own address must still be able to restart.
            let _ = exchange_restart_intent(&client, predecessor, Some(duration)).await;
        }
    };
    loop {
        announce_restart(INTENT_DURATION).await;
        let Err(error) = survey_origins(origins, credentials).await else {
            return Ok(());
        };
        announce_restart(Duration::ZERO).await;
        ensure!(Instant::now() < deadline, error);
        sleep(MAX_RETRY_DELAY.mul_f64(rand::random())).await;
    }
}

async fn survey_origins(origins: &[Endpoint], credentials: &Credentials) -> anyhow::Result<()> {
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
    let needs_every_origin = !view.is_quorum(|name| name != &*own_name);
    let mut checks: FuturesUnordered<_> = (view.members.iter())
        .filter(|member| member.endpoint.name != *own_name)
        .map(async |member| {
            let name = &member.endpoint.name;
            let configured = origins.iter().find(|origin| origin.name == *name);
            let check = async {
                let origin = configured.unwrap_or(&member.endpoint);
                // In the other order, the two answers could come from before and after a handover.
                let is_restarting = exchange_restart_intent(client, origin, None).await?;
                ensure!(!is_restarting, "it is restarting too");
                fetch_view(client, origin).await?;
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
        if view.is_quorum(|name| healthy_names.contains(&name)) {
            return Ok(());
        }
    }
    ensure!(
        needs_every_origin && problems.is_empty(),
        "restart refused: the origins would lose their quorum, and every request would fail; \
         first repair or remove {}",
        problems.join("; ")
    );
    Ok(())
}
