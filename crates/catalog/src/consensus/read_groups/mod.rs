//! The leader's side of regional barriers: it keeps the read groups current, and commits a change of
//! responses only after every group has acknowledged a `Prepare`.

mod acknowledgement;
mod leader_placement;
mod open_changes;
mod plan;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use futures::future::{join_all, select_ok};
use splitkey_link::rpc::RequestId;
use tokio::time::{Instant, timeout};

pub use self::open_changes::{ChangeTracker, PreparedCommit};
use self::plan::{Candidate, list_evicted_groups, plan_layout};
use super::{
    errors::ProposeError,
    leader::{LeaderChanged, LeaderReply, write_proposal},
    membership::plan::Health,
    messages::Request,
    metrics::METRICS,
    node::{Node, Raft},
    storage::Applied,
    transport::retry_until,
    types::{NodeId, Proposal, RaftMetrics, get_newest_members},
};
use crate::state::{Command, FormatVersion, GroupLayout, GroupMember, ReadGroupCommand};

/// A member leaves its group after this many election timeouts of silence.
const MEMBER_TIMEOUT_FACTOR: u32 = 10;
/// The leader waits this many leases, which allows for clocks that run at different rates.
const LEASE_WAIT_FACTOR: f64 = 1.1;

type Regions = BTreeSet<String>;

/// The groups whose acknowledgement a change does not need.
enum Exemption<'a> {
    None,
    /// An operator has declared their members stopped.
    Stopped(&'a Regions),
    /// If they are silent, the change waits until they answer or their leases have ended. It gives way to an
    /// operator's declaration.
    Evicted(&'a Regions),
}

/// A change that has not reached its `Commit`, so that it has no effect.
#[derive(Debug, thiserror::Error)]
enum PrepareError {
    #[error("the leader changed")]
    NotLeader,
    #[error("{0}")]
    Refused(String),
}

impl PrepareError {
    fn into_reply(self) -> LeaderReply {
        match self {
            Self::NotLeader => LeaderReply::NotLeader,
            Self::Refused(cause) => LeaderReply::Finished(Err(ProposeError::NotCommitted(cause))),
        }
    }
}

fn describe_silent_groups(layout: &GroupLayout, regions: &Regions) -> String {
    let describe_group = |region: &String| {
        let members = layout.groups.get(region).into_iter().flatten();
        let names = Vec::from_iter(members.map(|member| member.endpoint.name.as_str()));
        format!("{region} ({})", names.join(", "))
    };
    format!(
        "no origin of the read group {} answers, and it may still serve; start one or, if all are \
         stopped, run `splitkey origins declare-stopped {}`",
        Vec::from_iter(regions.iter().map(describe_group)).join(" or "),
        Vec::from_iter(regions.iter().map(String::as_str)).join(" "),
    )
}

impl Node {
    /// Returns whether one of `members`, or the successor of one, has acknowledged `applied`.
    async fn request_acknowledgement(&self, members: &[GroupMember], applied: &Applied) -> bool {
        let log_id = applied.progress.log_id;
        let mut own_entries = members
            .iter()
            .filter(|member| member.endpoint.name == self.endpoint.name);
        if let Some(member) = own_entries.next() {
            self.position
                .lock()
                .acknowledge_entry(member.node_id, log_id);
            return true;
        }
        let timeout = self.transport.get_request_timeout();
        let deadline = Instant::now() + timeout;
        // The slower requests run to their end, which keeps their connections for the next change.
        let requests = members
            .iter()
            .cloned()
            .map(|GroupMember { node_id, endpoint }| {
                let transport = Arc::clone(&self.transport);
                let task = tokio::spawn(async move {
                    let request = Request::AcknowledgeEntry(node_id, log_id);
                    retry_until(deadline, || {
                        transport.call::<()>(&endpoint, &request, timeout)
                    })
                    .await
                });
                Box::pin(async { task.await? })
            });
        select_ok(requests).await.is_ok()
    }

    /// Asks the groups of `applied` that `is_asked` selects to acknowledge it, and returns those that
    /// do not.
    async fn list_silent_groups(
        &self,
        applied: &Applied,
        is_asked: impl Fn(&String) -> bool,
    ) -> Regions {
        let groups = &applied.catalog.get_read_groups().get_layout().groups;
        let requests = (groups.iter().filter(|(region, _)| is_asked(region))).map(
            async |(region, members)| {
                (!self.request_acknowledgement(members, applied).await).then(|| region.clone())
            },
        );
        join_all(requests).await.into_iter().flatten().collect()
    }

    /// Succeeds once no regional barrier accepts a state that lacks a command confirmed before this call.
    pub async fn wait_for_read_groups(&self) -> anyhow::Result<()> {
        let applied = self.wait_for_barrier().await?;
        let silent = self.list_silent_groups(&applied, |_| true).await;
        let layout = applied.catalog.get_read_groups().get_layout();
        ensure!(silent.is_empty(), describe_silent_groups(layout, &silent));
        Ok(())
    }

    /// Commits a command that opens or aborts a change, and returns the number in its outcome.
    async fn write_group_command(
        &self,
        raft: &Raft,
        command: impl Into<Command>,
    ) -> Result<u64, PrepareError> {
        match write_proposal(raft, Proposal::new(&command.into(), None)).await {
            LeaderReply::Finished(Ok(Some(Ok(number)))) => Ok(number),
            LeaderReply::Finished(Err(error)) if raft.is_leader() => {
                Err(PrepareError::Refused(error.to_string()))
            }
            _ => Err(PrepareError::NotLeader),
        }
    }

    /// Fails if a group that `is_required` selects was silent at the last attempt and still is. An open
    /// `Prepare` makes every region use majority barriers, so no attempt starts in vain.
    async fn check_silent_groups(
        &self,
        is_required: impl Fn(&String) -> bool,
    ) -> Result<(), PrepareError> {
        let (applied, previous) = (
            self.storage.state.get_applied(),
            self.silent_regions.lock().clone(),
        );
        let is_asked = |region: &String| previous.contains(region) && is_required(region);
        let silent = self.list_silent_groups(&applied, is_asked).await;
        (self.silent_regions.lock()).retain(|region| !is_asked(region) || silent.contains(region));
        let layout = applied.catalog.get_read_groups().get_layout();
        match silent.is_empty() {
            true => Ok(()),
            false => Err(PrepareError::Refused(describe_silent_groups(
                layout, &silent,
            ))),
        }
    }

    /// Returns the number of an open `Prepare` that the groups have acknowledged. The caller holds
    /// `change_lock`.
    async fn prepare_change(
        &self,
        raft: &Raft,
        exemption: &Exemption<'_>,
    ) -> Result<u64, PrepareError> {
        self.write_group_command(raft, ReadGroupCommand::Prepare)
            .await?;
        let applied = self.storage.state.get_applied();
        let read_groups = applied.catalog.get_read_groups();
        let number = read_groups
            .get_open_prepare()
            .ok_or(PrepareError::NotLeader)?;
        let is_asked = |region: &String| !matches!(exemption, Exemption::Stopped(stopped) if stopped.contains(region));
        let silent = self.list_silent_groups(&applied, is_asked).await;
        self.silent_regions.lock().extend(silent.clone());
        let is_acknowledged = match (exemption, read_groups.get_layout().lease) {
            _ if silent.is_empty() => true,
            // Every majority barrier that starts from now on sees the `Prepare`.
            (Exemption::Evicted(evicted), Some(lease)) if silent.is_subset(evicted) => {
                let wait_for_groups = async {
                    let mut silent = silent.clone();
                    while !silent.is_empty() {
                        let is_asked = |region: &String| silent.contains(region);
                        silent = self.list_silent_groups(&applied, is_asked).await;
                    }
                };
                let wait_for_declaration = async {
                    while self.waiting_declarations.receiver_count() == 0 {
                        self.wait_for_tick().await;
                    }
                };
                tokio::select! {
                    _ = timeout(lease.mul_f64(LEASE_WAIT_FACTOR), wait_for_groups) => true,
                    () = wait_for_declaration => false,
                }
            }
            _ => false,
        };
        if !is_acknowledged {
            self.write_group_command(raft, ReadGroupCommand::Abort(number))
                .await?;
            let cause = describe_silent_groups(read_groups.get_layout(), &silent);
            return Err(PrepareError::Refused(cause));
        }
        Ok(number)
    }

    /// `create_command` runs while no other change is in progress.
    async fn commit_change(
        &self,
        raft: &Raft,
        exemption: Exemption<'_>,
        voters_version: Option<u64>,
        create_command: impl FnOnce() -> Command,
    ) -> LeaderReply {
        let change = async {
            self.check_silent_groups(|region| match exemption {
                Exemption::None => true,
                Exemption::Stopped(regions) | Exemption::Evicted(regions) => {
                    !regions.contains(region)
                }
            })
            .await?;
            let declaration =
                matches!(exemption, Exemption::Stopped(regions) if !regions.is_empty())
                    .then(|| self.waiting_declarations.subscribe());
            let _guard = self.change_lock.lock().await;
            drop(declaration);
            let _admission = self.admit_site_wide_change(raft).await;
            let number = self.prepare_change(raft, &exemption).await?;
            let command = ReadGroupCommand::Commit(number, Box::new(create_command()));
            Ok(write_proposal(raft, Proposal::new(&command.into(), voters_version)).await)
        };
        change.await.unwrap_or_else(PrepareError::into_reply)
    }

    pub async fn prepare_and_propose(
        &self,
        raft: &Raft,
        command: Command,
        voters_version: Option<u64>,
    ) -> LeaderReply {
        let paths = (self.storage.state.get_applied().catalog).list_changed_paths(&command);
        match paths {
            Some(paths) => match self.open_change(raft, paths).await {
                Ok(change) => change.commit(raft, command, voters_version).await,
                Err(error) => error.into_reply(),
            },
            None => {
                self.commit_change(raft, Exemption::None, voters_version, || command)
                    .await
            }
        }
    }

    fn copy_layout(&self) -> GroupLayout {
        let applied = self.storage.state.get_applied();
        applied.catalog.get_read_groups().get_layout().clone()
    }

    async fn change_layout(
        &self,
        raft: &Raft,
        exemption: Exemption<'_>,
        create_layout: impl FnOnce() -> GroupLayout,
    ) -> anyhow::Result<()> {
        let create_command = || ReadGroupCommand::SetLayout(create_layout()).into();
        match self
            .commit_change(raft, exemption, None, create_command)
            .await
        {
            LeaderReply::Finished(Ok(Some(_))) => {}
            LeaderReply::Finished(Err(ProposeError::NotCommitted(cause))) => bail!(cause),
            LeaderReply::Finished(Err(error)) => bail!(error),
            LeaderReply::Finished(Ok(None)) | LeaderReply::NotLeader => {
                bail!(LeaderChanged)
            }
        }
        let regions = Vec::from_iter(self.copy_layout().groups.into_keys()).join(",");
        tracing::info!(regions, "changed the read groups");
        Ok(())
    }

    pub async fn declare_stopped(
        &self,
        raft: &Raft,
        regions: &Regions,
        id: Option<RequestId>,
    ) -> anyhow::Result<()> {
        let applied = self.wait_for_barrier().await?;
        let groups = &applied.catalog.get_read_groups().get_layout().groups;
        let silent = self
            .list_silent_groups(&applied, |region| regions.contains(region))
            .await;
        let mut answering = regions.difference(&silent);
        if let Some(region) = answering.find(|region| groups.contains_key(*region)) {
            bail!(
                "an origin of the read group {region} is running, so the group cannot be declared stopped"
            );
        }
        // The operator's statement does not cover an origin that has started since.
        let members = get_newest_members(applied.progress.membership.membership());
        for GroupMember { endpoint, .. } in silent.iter().flat_map(|region| &groups[region]) {
            let member = members.get(endpoint.name.as_str());
            ensure!(
                member
                    .zip(id)
                    .is_none_or(|((_, member), id)| member.admission_index <= id.index),
                "{} has started since this command began",
                endpoint.name
            );
        }
        let create_layout = || {
            let mut layout = self.copy_layout();
            (layout.groups)
                .retain(|region, members| !silent.contains(region) || *members != groups[region]);
            layout
        };
        self.change_layout(raft, Exemption::Stopped(&silent), create_layout)
            .await
    }

    /// As the leader, makes the read groups follow the members and closes an abandoned `Prepare`.
    pub async fn run_read_groups(&self) {
        let (mut regions, mut previous_failure) = (BTreeMap::new(), None);
        loop {
            let applied = self.storage.state.get_applied();
            let read_groups = applied.catalog.get_read_groups();
            let group = read_groups.find_group(self.get_position().node_id);
            METRICS.is_in_read_group.set(group.is_some().into());
            let leadership = (self.get_leadership())
                .filter(|_| applied.catalog.get_format_version() >= FormatVersion::SECOND);
            let silent_count = {
                let mut silent = self.silent_regions.lock();
                let groups = &read_groups.get_layout().groups;
                silent.retain(|region| leadership.is_some() && groups.contains_key(region));
                silent.len()
            };
            METRICS.silent_read_groups.set(silent_count as i64);
            drop(applied);
            if let Some((raft, metrics)) = leadership {
                let result = self.update_read_groups(&raft, &metrics, &mut regions).await;
                let failure = result.err().map(|error| format!("{error:#}"));
                if let Some(failure) = failure.as_ref().filter(|_| failure != previous_failure) {
                    tracing::warn!("the read groups are not updated: {failure}");
                }
                previous_failure = failure;
            }
            self.wait_for_tick().await;
        }
    }

    /// `regions` caches the region of each incarnation.
    async fn update_read_groups(
        &self,
        raft: &Raft,
        metrics: &RaftMetrics,
        regions: &mut BTreeMap<NodeId, Option<String>>,
    ) -> anyhow::Result<()> {
        self.abort_unowned_changes(raft).await?;
        // Each site-wide change holds the lock from its `Prepare` to its `Commit`.
        if let Ok(_guard) = self.change_lock.try_lock()
            && let Some(number) = self
                .storage
                .state
                .get_applied()
                .catalog
                .get_read_groups()
                .get_open_prepare()
        {
            self.write_group_command(raft, ReadGroupCommand::Abort(number))
                .await?;
        }
        let membership = metrics.membership_config.membership();
        regions.retain(|node_id, _| membership.get_node(node_id).is_some());
        // Load raises the election timeout, and publishes may be waiting for an eviction.
        let election_timeout = (self.get_election_timeout()).min(2 * self.config.election_timeout);
        let member_timeout = MEMBER_TIMEOUT_FACTOR * election_timeout;
        let (known_regions, slow_origins) = (&*regions, self.list_slow_origins());
        let candidates =
            get_newest_members(membership)
                .into_values()
                .map(async |(node_id, member)| {
                    // A learner's silence may have begun that much earlier.
                    let timeout = match membership.voter_ids().any(|voter| voter == node_id) {
                        true => member_timeout,
                        false => member_timeout - self.config.get_learner_pause(),
                    };
                    let mut health = self.get_health(metrics, node_id, timeout);
                    let mut region = known_regions.get(&node_id).cloned();
                    if health == Health::CaughtUp && region.is_none() {
                        let report = self.fetch_report(&member.endpoint).await.ok();
                        region = report
                            .filter(|report| report.node_id == node_id)
                            .map(|report| report.details.region);
                        health = region.as_ref().map_or(Health::Behind, |_| health);
                    }
                    Candidate {
                        node_id,
                        endpoint: member.endpoint.clone(),
                        health,
                        region: region.flatten(),
                        is_slow: slow_origins.contains_key(&member.endpoint.name),
                    }
                });
        let candidates = join_all(candidates).await;
        let caught_up = candidates
            .iter()
            .filter(|candidate| candidate.health == Health::CaughtUp);
        for candidate in caught_up {
            regions.insert(candidate.node_id, candidate.region.clone());
            let name = candidate.endpoint.name.clone();
            (self.origin_regions.lock()).insert(name, candidate.region.clone());
        }

        let current = self.copy_layout();
        let next = plan_layout(&current, candidates, self.config.read_group_lease);
        if next == current {
            // Clears the alarm for a group that has returned.
            return self
                .check_silent_groups(|_| true)
                .await
                .context("publishes fail");
        }
        let evicted = list_evicted_groups(&current, &next);
        // An operator may have dissolved a group since `next` was planned.
        let create_layout = || {
            Some(self.copy_layout())
                .filter(|layout| *layout != current)
                .unwrap_or(next)
        };
        self.change_layout(raft, Exemption::Evicted(&evicted), create_layout)
            .await
    }
}
