//! Collects the origins' reports.

use std::collections::BTreeMap;

use anyhow::ensure;
use futures::future::join_all;
use splitkey_link::Endpoint;

use super::{
    plan::list_known_origins,
    report::{Report, ReportDetails, Reports},
};
use crate::consensus::{
    messages::Request, node::Node, position::Position, transport::run_with_timeout,
    types::get_newest_members,
};

/// The origins that one origin knows of, by name, and the reports of those that answered.
pub struct Survey {
    pub endpoints: BTreeMap<String, Endpoint>,
    pub reports: Reports,
}

impl Node {
    pub fn get_report(&self) -> anyhow::Result<Report> {
        ensure!(
            self.get_raft().is_some(),
            "{} is loading or recovering its catalog",
            self.endpoint.name
        );
        Ok(self.build_report())
    }

    pub fn get_detailed_report(&self) -> anyhow::Result<(Report, Option<ReportDetails>)> {
        let mut report = self.get_report()?;
        let details = report.details.take();
        Ok((report, details))
    }

    pub(super) fn build_report(&self) -> Report {
        let (log, applied) = (&self.storage.log, self.storage.state.get_applied());
        let (metadata, progress) = (log.get_metadata(), &applied.progress);
        // The log lags behind a snapshot that was just installed.
        let is_log_current = log.get_last_log_id() >= progress.log_id;
        let membership = log.find_last_membership().filter(|_| is_log_current);
        let (mut history, mut last_command) = (progress.history.clone(), progress.log_id);
        if is_log_current {
            log.extend_history(&mut history);
            last_command = log.find_last_command();
        }
        // The configuration file was read before any removal that this process has applied.
        let members = get_newest_members(progress.membership.membership());
        let observed_members = self.observed_members.lock();
        let configured = self.transport.configured.iter().filter(|endpoint| {
            members.contains_key(endpoint.name.as_str())
                || !observed_members.contains(&endpoint.name)
        });
        Report {
            node_id: self.get_position().node_id,
            condition: metadata.condition,
            epoch: metadata.epoch,
            last_log_id: log.get_last_log_id().max(progress.log_id),
            applied: progress.log_id,
            membership: membership.unwrap_or_else(|| progress.membership.membership().clone()),
            details: Some(ReportDetails {
                configured: configured.cloned().collect(),
                history,
                last_command,
                region: self.config.region.clone(),
            }),
        }
    }

    pub async fn fetch_report(&self, endpoint: &Endpoint) -> anyhow::Result<Report> {
        if endpoint.name == self.endpoint.name {
            return self.get_report();
        }
        let transport = &self.transport;
        let mut stream = transport.acquire_connection(endpoint).await?;
        // Version 0.1.0 answers the first request and closes the connection at the second. Both
        // go to one process, so a restart between them cannot pass for that version.
        let exchange = async {
            stream.send_message(&Request::GetReport).await?;
            stream.send_message(&Request::GetDetailedReport).await?;
            let report = stream.receive_reply().await?;
            let Ok(reply) = stream.receive_message::<Result<_, String>>().await else {
                return Ok(report);
            };
            transport.release_connection(endpoint, stream);
            let (report, details) = reply.map_err(anyhow::Error::msg)?;
            Ok(Report { details, ..report })
        };
        run_with_timeout(transport.request_timeout, exchange)
            .await
            .inspect_err(|_| transport.close_idle_connections(endpoint))
    }

    /// Returns the known origins that do not run. Unlike a report, a position is available during a fence.
    pub(super) async fn list_silent_origins(&self) -> Vec<String> {
        let reports = Reports::from([(self.endpoint.name.clone(), self.build_report())]);
        let mut peers = list_known_origins(&reports);
        peers.remove(self.endpoint.name.as_str());
        let probes = peers.into_values().map(async |peer| {
            let (request, timeout) = (Request::GetPosition, self.transport.request_timeout);
            let reply = self
                .transport
                .call::<Position>(peer, &request, timeout)
                .await;
            reply.is_err().then(|| peer.name.clone())
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// Asks the members, the configured origins and `other_origins` for their reports, and then the
    /// origins that those reports name.
    pub async fn survey_origins(&self, other_origins: &[Endpoint]) -> Survey {
        let membership = self.build_report().membership;
        let members = get_newest_members(&membership);
        let mut unasked: BTreeMap<_, _> = (other_origins.iter())
            .chain(members.values().map(|(_, member)| &member.endpoint))
            .chain(&self.transport.configured)
            .map(|endpoint| (endpoint.name.clone(), endpoint.clone()))
            .collect();
        let (mut endpoints, mut reports) = (BTreeMap::new(), Reports::new());
        while !unasked.is_empty() {
            let requests = unasked.values().map(async |endpoint| {
                let report = self.fetch_report(endpoint).await.ok()?;
                Some((endpoint.name.clone(), report))
            });
            reports.extend(join_all(requests).await.into_iter().flatten());
            endpoints.append(&mut unasked);
            unasked = (list_known_origins(&reports).into_iter())
                .filter(|(name, _)| !endpoints.contains_key(*name))
                .map(|(name, endpoint)| (name.to_owned(), endpoint.clone()))
                .collect();
        }
        Survey { endpoints, reports }
    }
}
