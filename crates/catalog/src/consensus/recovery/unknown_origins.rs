//! Keeps an origin whose disk and configuration file are both from before the cluster grew from
//! recovering alone. It cannot know of the added origins, so they announce themselves.

use std::time::Duration;

use splitkey_link::Endpoint;

use super::{FENCE_TIMEOUT, report::Report};
use crate::consensus::{
    messages::{IncarnationRequest, Request},
    node::Node,
    types::{NodeId, get_newest_members},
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

    /// Tells whether the origin `name`, which sent `report`, needs an announcement while there is no
    /// leader. Only one that lacks a command does: a recovery would adopt any other's log again.
    pub(super) fn needs_announcement(&self, name: &str, report: &Report) -> bool {
        let own_report = self.build_report();
        own_report.is_unknown_to(&self.endpoint.name, name, report)
            && !(report.details.history).has_prefix(own_report.details.last_command)
    }

    /// Makes the announcements while there is no leader. A leader makes them when it admits origins.
    pub async fn run_announcements(&self) {
        let list_peers = || {
            if self.find_leader().is_some() {
                return Vec::new();
            }
            let membership = self.build_report().membership;
            let members = get_newest_members(&membership).into_values();
            let origins = members.map(|(_, member)| member.endpoint.clone());
            Vec::from_iter(origins.filter(|origin| origin.name != self.endpoint.name))
        };
        self.poll_origins(list_peers, async |origin| {
            // If it has recovered alone but committed no command, it can join with an empty log.
            if let Ok(report) = self.fetch_report(origin).await
                && self.needs_announcement(&origin.name, &report)
                && self.announce_to_origin(origin, &report).await
                && let Ok(report) = self.fetch_report(origin).await
                && let history = self.build_report().details.history
                && history.has_prefix(report.details.last_command)
                && !history.has_prefix(report.last_log_id)
                && let Err(error) = self.request_discard(origin, report.node_id).await
            {
                tracing::warn!("{} keeps its obsolete catalog: {error:#}", origin.name);
            }
        })
        .await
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
