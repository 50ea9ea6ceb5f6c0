//! Collects the origins' reports.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use futures::future::join_all;
use splitkey_link::{ClusterIdentity, Endpoint};

use super::{
    plan::list_known_origins,
    report::{Report, ReportDetails, Reports},
};
use crate::{
    consensus::{errors::RequestError, messages::Request, node::Node, types::get_newest_members},
    state::FormatVersion,
};

/// The origins that one origin knows of, by name, and the reports of those that answered.
pub struct Survey {
    pub endpoints: BTreeMap<String, Endpoint>,
    pub reports: Reports,
    /// They run, but have no report yet.
    pub loading_origins: Vec<String>,
    /// Running nonmembers that take no part in a recovery.
    pub ignored_origins: Vec<(Endpoint, Report)>,
}

impl Node {
    pub fn get_report(&self) -> anyhow::Result<Report> {
        ensure!(self.get_raft().is_some(), RequestError::Loading);
        Ok(self.build_report())
    }

    pub fn get_detailed_report(&self) -> anyhow::Result<(Report, Option<ReportDetails>)> {
        let mut report = self.get_report()?;
        let details = Some(std::mem::take(&mut report.details));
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
        // The configuration file may have listed a removed origin when this process read it.
        let members = get_newest_members(progress.membership.membership());
        let awaited = self.awaited_origins.lock();
        let configured = (self.transport.configured.iter())
            .filter(|origin| {
                members.contains_key(origin.name.as_str()) && !awaited.contains(origin)
            })
            .chain(&*awaited);
        Report {
            node_id: self.get_position().node_id,
            condition: metadata.condition,
            epoch: metadata.epoch,
            last_log_id: log.get_last_log_id().max(progress.log_id),
            applied: progress.log_id,
            membership: membership.unwrap_or_else(|| progress.membership.membership().clone()),
            details: ReportDetails {
                configured: configured.cloned().collect(),
                history,
                last_command,
                region: self.config.region.clone(),
                identity: None,
            },
        }
    }

    pub async fn fetch_report(&self, endpoint: &Endpoint) -> anyhow::Result<Report> {
        if endpoint.name == self.endpoint.name {
            return self.get_report();
        }
        let (request, timeout) = (
            Request::GetDetailedReport,
            self.transport.get_request_timeout(),
        );
        let (report, details): (Report, Option<_>) =
            self.transport.call(endpoint, &request, timeout).await?;
        let details = details.context("the report has no details")?;
        Ok(Report { details, ..report })
    }

    pub async fn fetch_identity(
        &self,
        endpoint: &Endpoint,
    ) -> anyhow::Result<Option<ClusterIdentity>> {
        if endpoint.name == self.endpoint.name {
            return Ok(self.find_stored_identity());
        }
        let (transport, timeout) = (&self.transport, self.transport.get_request_timeout());
        let latest: FormatVersion = transport
            .call(endpoint, &Request::GetLatestFormat, timeout)
            .await?;
        if latest < FormatVersion::SEVENTH {
            return Ok(None);
        }
        transport
            .call(endpoint, &Request::GetClusterIdentity, timeout)
            .await
    }

    /// Adds the identities if `reports` have more than one log. An origin that then fails to answer
    /// loses its report, because its log could not be ordered.
    async fn add_identities(&self, endpoints: &BTreeMap<String, Endpoint>, reports: &mut Reports) {
        let first_leaders =
            (reports.values()).filter_map(|report| report.details.history.get_first_leader());
        if BTreeSet::from_iter(first_leaders).len() < 2 {
            return;
        }
        let requests = std::mem::take(reports)
            .into_iter()
            .map(async |(name, mut report)| {
                report.details.identity = self.fetch_identity(&endpoints[&name]).await.ok()?;
                Some((name, report))
            });
        reports.extend(join_all(requests).await.into_iter().flatten());
    }

    /// Asks the members, the configured origins and `other_origins` for their reports, and then the
    /// origins that those reports name.
    pub async fn survey_origins(&self, other_origins: &[Endpoint]) -> Survey {
        let own_report = self.build_report();
        let members = get_newest_members(&own_report.membership);
        let mut unasked: BTreeMap<_, _> = (other_origins.iter())
            .chain(members.values().map(|(_, member)| &member.endpoint))
            .chain(&own_report.details.configured)
            .chain([&self.endpoint])
            .map(|endpoint| {
                (
                    endpoint.name.clone(),
                    self.transport.resolve_endpoint(endpoint),
                )
            })
            .collect();
        // Any other configured origin may have been removed since this process read the file. It counts
        // only if a report names it, or its log shows that it was added after this one's last entry.
        let mut optional_names = BTreeSet::new();
        for origin in &self.transport.configured {
            unasked.entry(origin.name.clone()).or_insert_with(|| {
                optional_names.insert(&origin.name);
                self.transport.resolve_endpoint(origin)
            });
        }
        let is_later_member = |name: &str, report: &Report| {
            report.last_log_id > own_report.last_log_id
                && get_newest_members(&report.membership).contains_key(name)
                && (report.details.history).has_same_bootstrap(&own_report.details.history)
        };
        let (mut endpoints, mut reports) = (BTreeMap::new(), Reports::new());
        let (mut loading_origins, mut ignored_origins) = (Vec::new(), Vec::new());
        while !unasked.is_empty() {
            let results =
                join_all(unasked.values().map(|endpoint| self.fetch_report(endpoint))).await;
            for ((name, endpoint), result) in unasked.into_iter().zip(results) {
                if optional_names.remove(&name)
                    && !(result.as_ref()).is_ok_and(|report| is_later_member(&name, report))
                {
                    ignored_origins.extend(result.ok().map(|report| (endpoint, report)));
                    continue;
                }
                endpoints.insert(name.clone(), endpoint);
                match result {
                    Ok(report) => drop(reports.insert(name, report)),
                    Err(error) if error.downcast_ref() == Some(&RequestError::Loading) => {
                        loading_origins.push(name)
                    }
                    Err(_) => {}
                }
            }
            self.add_identities(&endpoints, &mut reports).await;
            unasked = (list_known_origins(&reports).into_iter())
                .filter(|(name, _)| !endpoints.contains_key(*name))
                .map(|(name, endpoint)| (name.to_owned(), endpoint.clone()))
                .collect();
        }
        Survey {
            endpoints,
            reports,
            loading_origins,
            ignored_origins,
        }
    }
}
