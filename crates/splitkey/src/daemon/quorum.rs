//! Whether the origins keep their quorum while one of them restarts.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use splitkey_admin_api::report::GetReport;
use splitkey_catalog::ClusterView;
use splitkey_link::{Credentials, Endpoint, rpc};
use tokio::time::{Instant, sleep, timeout};

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// A view can be a moment behind the end of the previous origin's restart, or an election.
const RETRY_PERIOD: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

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
    loop {
        match survey_origins(origins, credentials).await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            result => return result,
        }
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
                fetch_view(client, configured.unwrap_or(&member.endpoint)).await?;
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
