//! The leader's membership changes. It finds restarted origins, admits them as learners and
//! promotes them, so a restarted origin itself has nothing to do.

pub mod plan;

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use openraft::{EntryPayload, Instant as _, LogIdOptionExt, LogIndexOptionExt, Precondition};
use splitkey_link::{Endpoint, rpc::RequestId};
use tokio::time::{Instant, sleep, timeout};

use self::plan::{Health, plan_admission, plan_voter_change};
use super::{
    blob_check::BlobCheckPurpose,
    config::{COMMIT_TIMEOUT, HEARTBEATS_PER_TIMEOUT},
    messages::{IncarnationRequest, Request},
    node::{Node, Raft},
    recovery::report::describe_divergence,
    request_order::check_origin_request,
    transport::{RETRY_INTERVAL, run_with_timeout},
    types::{
        Member, Membership, NodeId, RaftMetrics, StoredMembership, get_name, get_newest_members,
    },
};
use crate::state::FormatVersion;

/// A learner that is more entries behind the leader than this is not promoted.
const MAX_PROMOTION_LAG: u64 = 64;
const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// After a failed change of the voters, no vote moves between healthy origins for this long.
const SPREADING_RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub enum Admission {
    /// Of a member's next incarnation.
    Rejoin,
    /// By `splitkey origins add`.
    Operator(Option<RequestId>),
}

/// Returns how long ago the leader sent the last request that `node_id` acknowledged.
fn get_silence(metrics: &RaftMetrics, node_id: NodeId) -> Option<Duration> {
    if node_id == metrics.id {
        return Some(Duration::ZERO);
    }
    Some(
        metrics
            .heartbeat
            .as_ref()?
            .get(&node_id)?
            .as_ref()?
            .elapsed(),
    )
}

/// Commits `next`, unless the membership differs from the one in `metrics` by now.
async fn commit_membership(
    raft: &Raft,
    metrics: &RaftMetrics,
    next: Membership,
) -> anyhow::Result<()> {
    let last_membership_log_id = *metrics.membership_config.log_id();
    let precondition = Precondition::LastMembershipLogId {
        last_membership_log_id,
    };
    run_with_timeout(CHANGE_TIMEOUT, async {
        raft.append_membership(next, EntryPayload::Blank, [precondition])
            .await?;
        Ok(())
    })
    .await
}

impl Node {
    pub fn is_responsive(&self, metrics: &RaftMetrics, node_id: NodeId) -> bool {
        get_silence(metrics, node_id).is_some_and(|silence| silence < self.get_election_timeout())
    }

    /// An incarnation counts as lost after `timeout` of silence.
    pub fn get_health(&self, metrics: &RaftMetrics, node_id: NodeId, timeout: Duration) -> Health {
        let leadership_duration = self.get_leadership_duration(metrics);
        let matched = metrics
            .replication
            .as_ref()
            .and_then(|matched| *matched.get(&node_id)?);
        let member = metrics.membership_config.get_node(&node_id);
        let has_log = member.is_some_and(|member| matched.next_index() > member.admission_index)
            && matched.next_index() + MAX_PROMOTION_LAG >= metrics.last_log_index.next_index();
        let silence = get_silence(metrics, node_id).unwrap_or(leadership_duration);
        if has_log && self.is_responsive(metrics, node_id) {
            Health::CaughtUp
        } else if silence < timeout {
            Health::Behind
        } else {
            Health::Lost
        }
    }

    /// Asks each origin that misses heartbeats whether it has restarted.
    pub async fn run_admission(&self) {
        let list_silent_members = || {
            let interval = self.get_election_timeout() / HEARTBEATS_PER_TIMEOUT;
            let Some((_, metrics)) = self.get_leadership() else {
                return Vec::new();
            };
            let members = get_newest_members(metrics.membership_config.membership());
            let silent_members = members.into_values().filter(|(node_id, _)| {
                get_silence(&metrics, *node_id).is_none_or(|silence| silence > 2 * interval)
            });
            Vec::from_iter(silent_members.map(|(_, member)| member.endpoint.clone()))
        };
        self.poll_origins(list_silent_members, async |origin| {
            if let Some((raft, _)) = self.get_leadership()
                && let Err(error) = self.admit_origin(&raft, origin, Admission::Rejoin).await
            {
                tracing::debug!(origin = origin.name, "not admitted: {error:#}");
            }
        })
        .await
    }

    /// Makes the incarnation that runs at `endpoint` a learner, unless it is a member.
    pub async fn admit_origin(
        &self,
        raft: &Raft,
        endpoint: &Endpoint,
        admission: Admission,
    ) -> anyhow::Result<()> {
        let name = endpoint.name.as_str();
        let deadline = Instant::now() + CHANGE_TIMEOUT;
        loop {
            let (_, metrics) = self.get_leadership().context("the leader changed")?;
            let current = metrics.membership_config.membership();
            ensure!(
                admission != Admission::Rejoin || get_newest_members(current).contains_key(name),
                "{name} was removed"
            );
            if !get_newest_members(current).contains_key(name) {
                self.transport.adopt_added_address(endpoint).await;
            }
            // Requested after `metrics` was read, so an unknown node ID is a newer incarnation.
            let report = self.fetch_report(endpoint).await?;
            if current.get_node(&report.node_id).is_some() {
                return Ok(());
            }
            if admission == Admission::Rejoin {
                self.detect_replacement(endpoint, &report).await;
            }
            if self.announce_to_origin(endpoint, &report).await {
                continue;
            }
            // Raft never compares applied entries. They differ if a forced recovery dropped some.
            let applied = self.wait_for_barrier().await?;
            if let Admission::Operator(id) = admission {
                check_origin_request(&applied, id, name)?;
            }
            self.check_format_support([endpoint], applied.catalog.get_format_version())
                .await?;
            let history = &applied.progress.history;
            let needs_discard = !history.has_prefix(report.applied);
            let has_all_commands = history.has_prefix(report.details.last_command);
            if report.has_diverged_from(name, history, current)
                || needs_discard && !has_all_commands
            {
                bail!(describe_divergence(name));
            }
            if needs_discard {
                self.request_discard(endpoint, report.node_id).await?;
                continue;
            }
            let member = Member {
                endpoint: endpoint.clone(),
                admission_index: self.storage.log.get_last_log_id().next_index(),
            };
            match commit_membership(
                raft,
                &metrics,
                plan_admission(current, report.node_id, member),
            )
            .await
            {
                Ok(()) => {
                    tracing::info!(
                        origin = name,
                        node_id = report.node_id,
                        "admitted a learner"
                    );
                    return Ok(());
                }
                Err(error) if Instant::now() > deadline => return Err(error),
                // Another membership change came first.
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Adopts the address of each origin that is added while this incarnation is a member. Never returns.
    pub async fn run_address_adoption(&self) {
        let mut states = self.storage.state.subscribe_applied();
        let mut previous = StoredMembership::default();
        loop {
            let change = states
                .wait_for(|applied| applied.progress.membership.log_id() != previous.log_id());
            let current = (change
                .await
                .expect("`self` has the sender")
                .progress
                .membership)
                .clone();
            if previous.get_node(&self.get_position().node_id).is_some() {
                let previous_members = get_newest_members(previous.membership());
                for (name, (_, member)) in get_newest_members(current.membership()) {
                    if !previous_members.contains_key(name) {
                        self.transport.adopt_added_address(&member.endpoint).await;
                    }
                }
            }
            previous = current;
        }
    }

    pub async fn request_discard(
        &self,
        endpoint: &Endpoint,
        node_id: NodeId,
    ) -> anyhow::Result<()> {
        let request = Request::ToIncarnation(node_id, IncarnationRequest::DiscardStorage);
        self.transport
            .call(endpoint, &request, CHANGE_TIMEOUT)
            .await
    }

    pub async fn run_promotion(&self) {
        let mut spreading_time = Instant::now();
        loop {
            if let Some((raft, metrics)) = self.get_leadership() {
                let may_spread = Instant::now() >= spreading_time;
                match self.change_voters(&raft, &metrics, may_spread).await {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(error) => {
                        tracing::debug!("voters not changed: {error:#}");
                        spreading_time = Instant::now() + SPREADING_RETRY_INTERVAL;
                    }
                }
            }
            self.wait_for_tick().await;
        }
    }

    /// A learner acknowledges the entries that it has applied even if its disk refuses them.
    async fn has_durable_log(&self, metrics: &RaftMetrics, node_id: NodeId) -> bool {
        let version = self
            .storage
            .state
            .get_applied()
            .catalog
            .get_format_version();
        let member = metrics.membership_config.get_node(&node_id);
        let Some(member) = member.filter(|_| version >= FormatVersion::EIGHTH) else {
            return true;
        };
        let matched = (metrics.replication.as_ref()).and_then(|matched| *matched.get(&node_id)?);
        let (request, timeout) = (
            Request::CheckDurability(matched),
            self.transport.get_request_timeout(),
        );
        (self
            .transport
            .call::<()>(&member.endpoint, &request, timeout)
            .await)
            .is_ok()
    }

    /// Like [`plan_voter_change`], without the learners whose disks lack what they have acknowledged.
    async fn plan_durable_voters(
        &self,
        metrics: &RaftMetrics,
        leaving_name: Option<&str>,
        may_spread: bool,
    ) -> Option<Membership> {
        let (current, mut unwritable_ids) = (metrics.membership_config.membership(), Vec::new());
        'plan: loop {
            let get_health = |node_id| match unwritable_ids.contains(&node_id) {
                true => Health::Behind,
                false => self.get_health(metrics, node_id, self.config.voter_replacement_timeout),
            };
            let regions = self.origin_regions.lock().clone();
            let next = plan_voter_change(
                current,
                leaving_name,
                &regions,
                may_spread.then_some(metrics.id),
                get_health,
            )?;
            for node_id in Vec::from_iter(next.voter_ids()) {
                if current.voter_ids().all(|voter| voter != node_id)
                    && !self.has_durable_log(metrics, node_id).await
                {
                    unwritable_ids.push(node_id);
                    continue 'plan;
                }
            }
            return Some(next);
        }
    }

    /// Takes one step toward the best voters. Returns whether there was one to take.
    async fn change_voters(
        &self,
        raft: &Raft,
        metrics: &RaftMetrics,
        may_spread: bool,
    ) -> anyhow::Result<bool> {
        let current = metrics.membership_config.membership();
        let leaving_origin = self.leaving_origin.lock().clone();
        let leaving_name = leaving_origin.as_ref().map(|(name, _)| name.as_str());
        let Some(next) = self
            .plan_durable_voters(metrics, leaving_name, may_spread)
            .await
        else {
            if current.voter_ids().all(|voter| voter != metrics.id) {
                self.transfer_leadership().await;
            }
            return Ok(false);
        };
        // The check before the second step covers publishes that committed during the first one.
        // Later publishes need a majority of both voter sets.
        let voters = next.get_joint_config().last().expect("a plan has voters");
        // After a recovery, a learner may hold the only copy of a blob.
        let is_removal =
            leaving_name.is_some_and(|name| !get_newest_members(&next).contains_key(name));
        if is_removal || current.get_joint_config().first() != Some(voters) {
            let purpose = match &leaving_origin {
                Some((name, id)) => BlobCheckPurpose::Removal(name, *id),
                None => BlobCheckPurpose::VoterChange,
            };
            self.check_blobs(current, voters, purpose).await?;
        }
        // The blob check can outlast the request.
        if let Some((name, id)) = &leaving_origin {
            check_origin_request(&self.storage.state.get_applied(), *id, name)?;
        }
        let names = Vec::from_iter(voters.iter().map(|voter| get_name(&next, voter))).join(",");
        let is_joint = next.get_joint_config().len() > 1;
        commit_membership(raft, metrics, next).await?;
        tracing::info!(voters = names, is_joint, "changed the membership");
        Ok(true)
    }

    pub async fn remove_origin(&self, name: &str, id: Option<RequestId>) -> anyhow::Result<()> {
        let (raft, metrics) = self.get_leadership().context("the leader changed")?;
        let members = get_newest_members(metrics.membership_config.membership());
        if name == self.endpoint.name {
            ensure!(members.len() > 1, "{name} is the only origin");
            // A successor that was just added may not have been promoted yet.
            let transfer = async {
                while raft.is_leader() {
                    self.transfer_leadership().await;
                    self.wait_for_tick().await;
                }
            };
            let _ = timeout(COMMIT_TIMEOUT, transfer).await;
            bail!("{name} is the leader, and no other voter took over");
        }
        let is_member = async || {
            let applied = self.wait_for_barrier().await?;
            check_origin_request(&applied, id, name)?;
            anyhow::Ok(
                get_newest_members(applied.progress.membership.membership()).contains_key(name),
            )
        };
        let removal = async {
            while is_member().await? {
                ensure!(raft.is_leader(), "the leader changed");
                self.leaving_origin
                    .lock()
                    .get_or_insert_with(|| (name.to_owned(), id));
                self.wait_for_tick().await;
            }
            Ok(())
        };
        let result = timeout(COMMIT_TIMEOUT, removal).await;
        self.leaving_origin
            .lock()
            .take_if(|(leaving, leaving_id)| leaving == name && *leaving_id == id);
        result.ok().with_context(|| {
            let cause = self.describe_blob_check_failure(
                "a majority of the remaining voters is unreachable or still copying blobs",
            );
            format!(
                "{name} is still a member after {COMMIT_TIMEOUT:?}: {cause}; run the command again"
            )
        })?
    }
}
