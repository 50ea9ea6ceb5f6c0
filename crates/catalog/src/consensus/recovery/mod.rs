//! Starts a new epoch when no quorum of incarnations is left, and at bootstrap.
//!
//! The origin with the most up-to-date log coordinates. It fences every origin, which stops its
//! incarnation and reports its final log. If the coordinator's log is still the most up to date, it
//! appends a membership of the new incarnations, and an ordinary election follows.

mod history_loss;
pub mod plan;
pub mod report;
mod survey;
mod unknown_origins;

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use splitkey_link::{Endpoint, rpc::RequestId};
use tokio::time::Instant;

use self::{
    plan::{Plan, RecoveryError, plan_bootstrap, plan_recovery},
    report::{Report, Reports, describe_divergence, has_missed_commands, list_diverged_origins},
    survey::Survey,
};
use super::{
    blob_check::BlobCheckPurpose,
    messages::{Fence, IncarnationRequest, RecoveryOverride, Request},
    metrics::METRICS,
    node::Node,
    storage::DiskCondition,
    transport::retry_until,
    types::{Entry, LeaderId, LogId, NodeId, Proposal, TERMS_PER_EPOCH},
};
use crate::state::FormatVersion;

const FENCE_TIMEOUT: Duration = Duration::from_secs(5);
const REPLAY_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Debug, Serialize, Deserialize)]
pub struct Recovered {
    /// The origin whose log was adopted.
    pub coordinator: String,
    pub generation: u64,
}

/// What clients may have seen beyond the log with which an epoch starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SiteHistory {
    None,
    Lost,
}

pub fn read_unix_time() -> anyhow::Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_secs())
}

impl Node {
    /// Attempts a recovery whenever there is no leader.
    pub async fn run_recovery(&self) {
        let earliest_recovery_time = Instant::now() + self.get_discovery_delay();
        loop {
            let (mut failure, mut is_diverged) = (None, false);
            if self.find_leader().is_none() {
                let survey = self.survey_origins(&[]).await;
                let options = RecoveryOverride::default();
                let make_plan = |reports: &_| plan_recovery(reports, &options);
                is_diverged = list_diverged_origins(&survey.reports).contains(&self.endpoint.name);
                let plan = make_plan(&survey.reports);
                let has_missed_history = match plan {
                    Err(RecoveryError::QuorumIsRunning) => is_diverged,
                    Err(RecoveryError::Diverged { .. }) => {
                        has_missed_commands(&survey.reports, &self.endpoint.name)
                    }
                    _ => false,
                };
                let is_announcement_due = (survey.reports.iter())
                    .any(|(name, report)| self.needs_announcement(name, report));
                failure = match plan {
                    _ if self.find_leader().is_some() => None,
                    Ok(_) if Instant::now() < earliest_recovery_time => None,
                    Ok(plan) if plan.coordinator == self.endpoint.name => {
                        let result = self
                            .start_epoch(survey, false, SiteHistory::None, make_plan)
                            .await;
                        result
                            .err()
                            .map(|error| format!("recovery was interrupted: {error:#}"))
                    }
                    Ok(_) | Err(RecoveryError::QuorumIsRunning) => {
                        is_diverged.then(|| describe_divergence(&self.endpoint.name))
                    }
                    Err(failure) => Some(failure.to_string()),
                };
                // Clients have seen a history that this disk lacks, so a recovery that depends on the
                // disk must record the loss.
                if has_missed_history && failure.is_some() && !is_announcement_due {
                    (self.storage.log).update_metadata(|metadata| {
                        if metadata.condition == DiskCondition::Intact {
                            metadata.condition = DiskCondition::Damaged;
                        }
                    });
                }
            }
            METRICS.is_diverged.set(is_diverged.into());
            let previous = std::mem::replace(&mut *self.recovery_failure.lock(), failure.clone());
            if let Some(failure) = failure.filter(|failure| Some(failure) != previous.as_ref()) {
                tracing::warn!("no quorum: {failure}");
            }
            self.wait_for_tick().await;
        }
    }

    /// Runs a recovery with an operator's permissions, on whichever origin must coordinate it.
    ///
    /// The permissions were given to the incarnation `node_id`. Every recovery ends it, so a delayed
    /// request cannot force a later one. The request has an `id` if it began while a quorum ran.
    pub async fn recover(
        &self,
        node_id: NodeId,
        id: Option<RequestId>,
        options: &RecoveryOverride,
    ) -> anyhow::Result<Recovered> {
        let survey = self.survey_origins(&[]).await;
        ensure!(
            self.get_position().node_id == node_id,
            "{} has restarted or recovered since this command began; see `splitkey origins list`",
            self.endpoint.name
        );
        for name in &options.lost_origins {
            ensure!(
                survey.endpoints.contains_key(name),
                "{name} is not an origin of this cluster"
            );
            ensure!(
                !survey.loading_origins.contains(name),
                RecoveryError::NotLost(name.clone())
            );
        }
        // Origins restart by themselves even from old disks, so only the record is left to make.
        if options.accept_data_loss
            && options.lost_origins.is_empty()
            && let Err(RecoveryError::QuorumIsRunning) = plan_recovery(&survey.reports, options)
        {
            ensure!(
                id.is_some(),
                "a majority of the voters has started since this command began; run it again to \
                 record a loss"
            );
            let generation = self.record_history_loss(id, &survey).await?;
            return Ok(Recovered {
                coordinator: self.endpoint.name.clone(),
                generation,
            });
        }
        let make_plan = |reports: &_| plan_recovery(reports, options);
        let coordinator = make_plan(&survey.reports)?.coordinator;
        if coordinator != self.endpoint.name {
            let endpoint = &survey.endpoints[&coordinator];
            let request = Request::ToIncarnation(
                survey.reports[&coordinator].node_id,
                IncarnationRequest::Recover(options.clone()),
            );
            return self
                .transport
                .call(endpoint, &request, 2 * FENCE_TIMEOUT + REPLAY_TIMEOUT)
                .await;
        }
        let history = match options.accept_data_loss {
            true => SiteHistory::Lost,
            false => SiteHistory::None,
        };
        self.start_epoch(survey, false, history, make_plan).await?;
        let applied =
            retry_until(Instant::now() + REPLAY_TIMEOUT, || self.wait_for_barrier()).await;
        let applied =
            applied.context("the recovery has started, but the cluster does not serve yet")?;
        Ok(Recovered {
            coordinator,
            generation: applied.catalog.generation(),
        })
    }

    /// Creates a cluster of `origins` and the configured origins. Returns false if one exists.
    pub async fn bootstrap(
        &self,
        origins: &[Endpoint],
        history: SiteHistory,
    ) -> anyhow::Result<bool> {
        let survey = self.survey_origins(origins).await;
        let origins = Vec::from_iter(survey.endpoints.values().cloned());
        let make_plan = |reports: &_| plan_bootstrap(reports, &origins, &self.endpoint.name);
        if let Err(RecoveryError::AlreadyBootstrapped(_)) = make_plan(&survey.reports) {
            return Ok(false);
        }
        self.start_epoch(survey, true, history, make_plan).await?;
        Ok(true)
    }

    async fn start_epoch(
        &self,
        Survey {
            endpoints,
            mut reports,
            ..
        }: Survey,
        is_bootstrap: bool,
        site_history: SiteHistory,
        make_plan: impl Fn(&Reports) -> Result<Plan, RecoveryError>,
    ) -> anyhow::Result<()> {
        let plan = make_plan(&reports)?;
        let outdated = self.list_outdated_origins(&plan, &endpoints).await?;
        let mut final_plan = plan.clone();
        final_plan.remove_voters(&outdated);
        let epoch = 1 + reports
            .values()
            .map(|report| report.epoch)
            .max()
            .unwrap_or(0);
        let fence = Fence {
            epoch,
            is_bootstrap,
        };
        let record = self
            .prepare_epoch_record(&plan, &endpoints, &reports, is_bootstrap, site_history)
            .await?;
        let old_node_id = reports[&plan.coordinator].node_id;
        let append_membership = async {
            let fence_origin = async |name: String| {
                let request = IncarnationRequest::Fence(fence);
                let request = Request::ToIncarnation(reports[&name].node_id, request);
                let report = match name == plan.coordinator {
                    true => {
                        let mut report = self.enter_epoch(fence).await?;
                        report.details.identity = reports[&name].details.identity;
                        report
                    }
                    false => Report {
                        details: reports[&name].details.clone(),
                        ..self
                            .transport
                            .call(&endpoints[&name], &request, FENCE_TIMEOUT)
                            .await?
                    },
                };
                anyhow::Ok((name, report))
            };
            let fenced = Reports::from_iter(
                try_join_all(plan.participants.clone().into_iter().map(fence_origin)).await?,
            );
            reports.extend(fenced.clone());
            ensure!(
                make_plan(&reports)? == plan,
                "a log changed during the recovery"
            );

            let mut history = self.storage.state.get_applied().progress.history.clone();
            self.storage.log.extend_history(&mut history);
            let excluded = [list_diverged_origins(&reports), outdated].concat();
            let get_node_id = |name: &str| {
                let report = fenced.get(name)?;
                (history.has_prefix(report.applied) && excluded.iter().all(|other| other != name))
                    .then_some(report.node_id)
            };
            let own_report = &fenced[&plan.coordinator];
            let mut index = own_report.last_log_id.next_index();
            let leader_id = LeaderId {
                term: epoch * TERMS_PER_EPOCH,
                node_id: own_report.node_id,
            };
            // They precede the membership, so no log can elect a leader of this epoch without them.
            let mut new_history = history.clone();
            new_history.insert(LogId::new(leader_id, index));
            for command in &record.list_commands(self.find_stored_identity(), &new_history) {
                self.storage.log.append_entry(Entry {
                    log_id: LogId::new(leader_id, index),
                    payload: EntryPayload::Normal(Proposal::new(command, None)),
                });
                index += 1;
            }
            self.storage.log.append_entry(Entry {
                log_id: LogId::new(leader_id, index),
                payload: EntryPayload::Membership(final_plan.build_membership(
                    &self.endpoint,
                    index,
                    get_node_id,
                )),
            });
            Ok(())
        };
        self.restart_incarnation(old_node_id, append_membership)
            .await??;
        METRICS.recoveries.inc_by((!is_bootstrap).into());
        tracing::info!(epoch, voters = ?final_plan.voter_sets, "started a new epoch");
        Ok(self
            .get_raft()
            .context("another recovery has started")?
            .trigger()
            .elect(false)
            .await?)
    }

    /// Returns the participants whose release cannot apply this origin's log.
    async fn list_outdated_origins(
        &self,
        plan: &Plan,
        endpoints: &BTreeMap<String, Endpoint>,
    ) -> anyhow::Result<Vec<String>> {
        let version = self.storage.get_format_version();
        let peers = (plan.participants.iter()).filter(|name| **name != plan.coordinator);
        let probes = peers.map(async |name| {
            let (request, timeout) = (
                Request::GetLatestFormat,
                self.transport.get_request_timeout(),
            );
            let latest: FormatVersion = self
                .transport
                .call(&endpoints[name], &request, timeout)
                .await?;
            anyhow::Ok((latest < version).then(|| name.clone()))
        });
        Ok(try_join_all(probes).await?.into_iter().flatten().collect())
    }

    pub async fn handle_fence(&self, node_id: NodeId, fence: Fence) -> anyhow::Result<Report> {
        self.restart_incarnation(node_id, self.enter_epoch(fence))
            .await?
    }

    /// Durably promises to reject leaders of earlier epochs. Raft must be stopped.
    async fn enter_epoch(
        &self,
        Fence {
            epoch,
            is_bootstrap,
        }: Fence,
    ) -> anyhow::Result<Report> {
        let log = &self.storage.log;
        ensure!(
            log.get_metadata().epoch < epoch,
            "{} is already in epoch {epoch}",
            self.endpoint.name
        );
        log.update_metadata(|metadata| {
            metadata.epoch = epoch;
            if is_bootstrap {
                metadata.condition = DiskCondition::Intact;
            }
        });
        log.flush().await;
        *self.unchecked_incarnation.lock() = (!is_bootstrap).then(|| self.get_position().node_id);
        Ok(self.build_report())
    }

    /// Makes the blob check that readiness waits for. A recovery cannot make it before it chooses the
    /// voters: the retained blobs are known only once those voters have committed the log.
    pub async fn run_blob_check(&self) {
        loop {
            let unchecked_incarnation = *self.unchecked_incarnation.lock();
            if let Some(node_id) = unchecked_incarnation {
                match self.check_blobs_on_current_voters().await {
                    Ok(()) => drop(
                        self.unchecked_incarnation
                            .lock()
                            .take_if(|id| *id == node_id),
                    ),
                    Err(error) => tracing::debug!("not ready: {error:#}"),
                }
            }
            self.wait_for_tick().await;
        }
    }

    async fn check_blobs_on_current_voters(&self) -> anyhow::Result<()> {
        let stored = self.wait_for_barrier().await?.progress.membership.clone();
        for voters in stored.get_joint_config() {
            self.check_blobs(stored.membership(), voters, BlobCheckPurpose::Readiness)
                .await?;
        }
        Ok(())
    }
}
