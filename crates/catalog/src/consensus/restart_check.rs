//! What an origin must know of the others before it restarts.

use std::time::Duration;

use anyhow::Context;
use splitkey_link::{Credentials, Endpoint};

use super::{
    catalog::Catalog,
    messages::Request,
    recovery::report::{Report, ReportDetails},
    transport::Transport,
};

const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the origins that a recovery waits for if `origin` takes part, beside the members.
pub async fn fetch_awaited_origins(
    credentials: &Credentials,
    origin: &Endpoint,
    timeout: Duration,
) -> anyhow::Result<Vec<Endpoint>> {
    let transport = Transport::new(credentials.clone(), Vec::new(), timeout);
    let (_, details): (Report, Option<ReportDetails>) =
        (transport.call(origin, &Request::GetDetailedReport, timeout)).await?;
    Ok(details.context("the report has no details")?.configured)
}

impl Catalog {
    /// Makes a durable write to the log. An origin whose disk refuses writes still passes read
    /// barriers, but no entry commits with its vote.
    pub async fn check_log_writable(&self) -> anyhow::Result<()> {
        let node = self.node.clone();
        let task = self.runtime.spawn(async move {
            // The log is then loaded, and no damaged file awaits its replacement.
            node.wait_for_barrier().await?;
            node.storage.log.repeat_metadata();
            (tokio::time::timeout(WRITE_TIMEOUT, node.storage.log.flush()).await).with_context(
                || format!("its catalog's disk completed no write within {WRITE_TIMEOUT:?}"),
            )
        });
        task.await.context("it is stopping")?
    }
}
