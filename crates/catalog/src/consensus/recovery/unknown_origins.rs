//! Keeps an origin whose disk and configuration file are both from before the cluster grew from
//! recovering alone. It cannot know of the added origins, so they announce themselves.

use std::time::Duration;

use futures::future::join_all;
use splitkey_link::Endpoint;

use super::{FENCE_TIMEOUT, report::Report, survey::Survey};
use crate::consensus::{
    messages::{IncarnationRequest, Request},
    node::Node,
    types::NodeId,
};

impl Node {
    /// Returns how long after its start an origin waits for announcements before it coordinates a
    /// recovery. Running origins ask for its report at each heartbeat.
    pub(super) fn get_discovery_delay(&self) -> Duration {
        match self.config.has_predecessor {
            true => Duration::ZERO,
            false => self.config.get_request_timeout(),
        }
    }

    /// Returns whether any origin needed an announcement. Without a leader, only one that lacks a
    /// command does: a recovery would adopt any other's log again.
    pub(super) async fn announce_to_origins(&self, survey: &Survey) -> bool {
        let own_report = self.build_report();
        let reports = survey.reports.iter().filter(|(name, report)| {
            own_report.is_unknown_to(&self.endpoint.name, name, report)
                && !(report.details.history).has_prefix(own_report.details.last_command)
        });
        let announcements = reports.map(async |(name, report)| {
            let (endpoint, history) = (&survey.endpoints[name], &own_report.details.history);
            // If it has recovered alone but committed no command, it can join with an empty log.
            if self.announce_to_origin(endpoint, report).await
                && let Ok(report) = self.fetch_report(endpoint).await
                && history.has_prefix(report.details.last_command)
                && !history.has_prefix(report.last_log_id)
                && let Err(error) = self.request_discard(endpoint, report.node_id).await
            {
                tracing::warn!("{name} keeps its obsolete catalog: {error:#}");
            }
        });
        !join_all(announcements).await.is_empty()
    }

    /// Returns whether it has stopped the incarnation that sent `report`.
    pub async fn announce_to_origin(&self, endpoint: &Endpoint, report: &Report) -> bool {
        if !(self.build_report()).is_unknown_to(&self.endpoint.name, &endpoint.name, report) {
            return false;
        }
        let request = IncarnationRequest::AwaitOrigin(self.endpoint.clone());
        let request = Request::ToIncarnation(report.node_id, request);
        let reply = self.transport.call::<()>(endpoint, &request, FENCE_TIMEOUT);
        reply.await.is_ok()
    }

    pub async fn await_origin(&self, node_id: NodeId, origin: Endpoint) -> anyhow::Result<()> {
        let name = origin.name.clone();
        let add_origin = async { self.extend_awaited_origins(&[origin]) };
        self.restart_incarnation(node_id, add_origin).await?;
        tracing::warn!(
            "this origin's disk and configuration file are from before {name} was added; list \
             {name} under `origins`"
        );
        Ok(())
    }
}
