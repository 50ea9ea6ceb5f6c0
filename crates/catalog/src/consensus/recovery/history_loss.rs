//! What the log records when clients may have seen a history that it lacks: the loss, which dates
//! every path, and a new epoch of the cluster's identity, which edges and DNS servers then accept.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use splitkey_link::{ClusterIdentity, Endpoint, rpc::RequestId};

use super::{SiteHistory, plan::Plan, read_unix_time, report::Reports, survey::Survey};
use crate::{
    consensus::{
        identity::{create_identity_command, derive_identity, mark_as_replacement, raise_epoch},
        messages::{LeaderRequest, Request},
        node::Node,
        types::{LogHistory, Proposal, is_placeholder_id},
    },
    state::{Command, FormatVersion},
};

/// What a bootstrap or a recovery appends before its membership.
#[derive(Default)]
pub(super) struct EpochRecord {
    /// The Unix time of a loss of history, if there is one.
    loss_time: Option<u64>,
    /// The catalog format that the log is to get. It is at least 7, and every participant supports it.
    raised_format: Option<FormatVersion>,
    /// Whether this is the first start after a `restore`.
    is_restored: bool,
}

impl EpochRecord {
    /// An ordinary recovery has no command. `history` includes the first entry of the new epoch.
    pub fn list_commands(
        &self,
        stored: Option<ClusterIdentity>,
        history: &LogHistory,
    ) -> Vec<Command> {
        // The format comes first, because from format 8 a loss also ends the unused join tokens.
        let mut commands = Vec::from_iter(self.raised_format.map(Command::RaiseFormat));
        commands.extend((self.loss_time).map(|time| Command::RecordHistoryLoss { time }));
        let derived = derive_identity(history).filter(|_| self.raised_format.is_some());
        let identity = match (stored.or(derived), self.loss_time) {
            // A `restore` of release 0.4.0 has stored no identity, and stated no purpose.
            (Some(identity), Some(time))
                if self.is_restored && stored.is_some() && !identity.is_rehearsal =>
            {
                Some(mark_as_replacement(raise_epoch(identity, time)))
            }
            (Some(identity), Some(time)) => Some(raise_epoch(identity, time)),
            (identity, _) => identity.filter(|_| stored.is_none()),
        };
        commands.extend(identity.map(create_identity_command));
        commands
    }
}

impl Node {
    /// Returns the median clock of the origins in `reports`. Of two middle clocks it takes the later
    /// one, because only a date that is too early lets clients keep lost content.
    async fn read_median_time(
        &self,
        endpoints: &BTreeMap<String, Endpoint>,
        reports: &Reports,
    ) -> anyhow::Result<u64> {
        let peers = (endpoints.values())
            .filter(|peer| peer.name != self.endpoint.name && reports.contains_key(&peer.name));
        let timeout = self.transport.get_request_timeout();
        let readings = peers.map(|peer| self.transport.call(peer, &Request::GetTime, timeout));
        let mut times: Vec<u64> = try_join_all(readings).await?;
        times.push(read_unix_time()?);
        times.sort_unstable();
        Ok(times[times.len() / 2])
    }

    /// Returns the newest format from 7 that all `running_origins` support. Fails if the format would stay
    /// below the fourth, in which the next commit takes the number of a lost generation.
    async fn find_common_format(
        &self,
        running_origins: Vec<&Endpoint>,
    ) -> anyhow::Result<Option<FormatVersion>> {
        let check_support = async |version| {
            let origins = running_origins.iter().copied();
            (self.check_format_support(origins, version).await).map(|()| Some(version))
        };
        if let Ok(version) = check_support(FormatVersion::LATEST).await {
            return Ok(version);
        }
        match check_support(FormatVersion::SEVENTH).await {
            Ok(version) => Ok(version),
            Err(_) if self.storage.get_format_version() >= FormatVersion::FOURTH => Ok(None),
            Err(error) => {
                Err(error.context("a forced recovery needs this release on every running origin"))
            }
        }
    }

    pub(super) async fn prepare_epoch_record(
        &self,
        plan: &Plan,
        endpoints: &BTreeMap<String, Endpoint>,
        reports: &Reports,
        is_bootstrap: bool,
        site_history: SiteHistory,
    ) -> anyhow::Result<EpochRecord> {
        // `restore` leaves only placeholders, and had one machine's clock to date its loss.
        let is_restored = (reports[&plan.coordinator].membership.nodes())
            .map(|(node_id, _)| *node_id)
            .max()
            .is_some_and(is_placeholder_id);
        let mut record = EpochRecord {
            is_restored,
            ..EpochRecord::default()
        };
        if site_history == SiteHistory::Lost || is_restored {
            record.loss_time = Some(self.read_median_time(endpoints, reports).await?);
        }
        if record.loss_time.is_some() || is_bootstrap {
            let participants = plan.participants.iter().map(|name| &endpoints[name]);
            record.raised_format = match self.find_common_format(participants.collect()).await {
                Err(_) if is_bootstrap => None,
                result => result?,
            };
        }
        Ok(record)
    }

    /// Records a loss in a cluster that has a quorum, and returns its generation.
    pub(super) async fn record_history_loss(
        &self,
        id: Option<RequestId>,
        survey: &Survey,
    ) -> anyhow::Result<u64> {
        let time = self
            .read_median_time(&survey.endpoints, &survey.reports)
            .await?;
        let command = Command::RecordHistoryLoss { time };
        let command = self
            .order_command(id, "the site's history", command)
            .await?;
        // The format comes first, so that no commit after the record takes a lost number.
        let mut version = self.wait_for_barrier().await?.catalog.get_format_version();
        let running_origins = (survey.endpoints.values())
            .filter(|origin| survey.reports.contains_key(&origin.name))
            .collect();
        if version < FormatVersion::LATEST
            && let Some(common) = self.find_common_format(running_origins).await?
            && version < common
        {
            version = common;
            let proposal = Proposal::new(&Command::RaiseFormat(version), None);
            let outcome = self.call_leader(LeaderRequest::Propose(proposal)).await?;
            outcome.context("the catalog format was not raised")??;
        }
        let proposal = Proposal::new(&command, None);
        let outcome = self.call_leader(LeaderRequest::Propose(proposal)).await?;
        self.wait_for_read_groups().await?;
        let generation = outcome.context("the loss was not recorded")??;
        // The epoch comes last, because it makes the edges accept a log that they refused.
        if version >= FormatVersion::SEVENTH {
            self.update_identity(|identity| Ok(raise_epoch(identity, time)))
                .await?;
        }
        Ok(generation)
    }

    /// Declares that this cluster replaces the site, in an epoch after `after_epoch`. It records no
    /// loss of history.
    pub async fn replace_site(&self, after_epoch: u64) -> anyhow::Result<ClusterIdentity> {
        let Survey {
            endpoints, reports, ..
        } = self.survey_origins(&[]).await;
        let time = self.read_median_time(&endpoints, &reports).await?;
        self.update_identity(|identity| {
            ensure!(
                !identity.is_rehearsal,
                "a rehearsal cannot replace the site; restore the backup again with --replace-site"
            );
            let epoch = identity.epoch.max(after_epoch);
            Ok(mark_as_replacement(raise_epoch(
                ClusterIdentity { epoch, ..identity },
                time,
            )))
        })
        .await
    }
}
