//! How an edge or a DNS server follows one cluster: it stores the cluster's identity and members,
//! requires that identity of every origin, and changes it only for a cluster that replaces it.

pub mod messages;
pub mod notice;
mod record_file;
mod state;

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::{sync::watch, time::sleep};
use tokio_util::task::AbortOnDropHandle;

use self::{
    messages::{ClusterQuery, ClusterReport, PollCluster},
    notice::transfer_notice,
    state::{FollowerState, ReportOutcome},
};
pub use self::{
    record_file::{RecordPaths, read_checked_file, write_checked_file},
    state::ClusterRecord,
};
use crate::{
    ClusterIdentity, Credentials, Endpoint, ExpectedCluster, rpc::Client, spawn_supervised,
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// For an origin of a release before 0.5.0. Each such poll logs an error.
const UNSUPPORTED_POLL_INTERVAL: Duration = Duration::from_secs(5);
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// For each member of a replaced cluster that the configuration does not list.
const NOTICE_ATTEMPT_COUNT: usize = 20;
const NOTICE_RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// Why a node that has recorded no identity refuses a cluster.
pub const UNPROVEN_SITE_MESSAGE: &str = "nothing shows that the origin's cluster is the site. If it is, \
     list only its members under `origins`, and restart this node";

pub struct ClusterFollower {
    state: watch::Sender<FollowerState>,
    record_paths: RecordPaths,
    credentials: Credentials,
}

impl ClusterFollower {
    /// Must precede the first connection of `credentials` to an origin. With `discovers_origins`, it
    /// also uses the members that are not among `configured_origins`.
    pub fn open(
        record_paths: RecordPaths,
        credentials: &Credentials,
        configured_origins: Vec<Endpoint>,
        discovers_origins: bool,
    ) -> Arc<Self> {
        let record = record_paths.read_record();
        let state = FollowerState::new(record, configured_origins, discovers_origins);
        credentials.require_cluster(state.create_requirement());
        Arc::new(Self {
            state: watch::Sender::new(state),
            record_paths,
            credentials: credentials.clone(),
        })
    }

    pub fn list_origins(&self) -> Vec<Endpoint> {
        self.state.borrow().list_followed_origins()
    }

    /// Like [`Self::list_origins`], but empty until the node knows which cluster is the site.
    pub fn list_serving_origins(&self) -> Vec<Endpoint> {
        self.state.borrow().list_serving_origins()
    }

    pub fn get_identity(&self) -> Option<ClusterIdentity> {
        self.state.borrow().record.get_identity()
    }

    /// Returns once the node follows another cluster or epoch than `identity`.
    pub async fn wait_for_other_cluster(&self, identity: Option<ClusterIdentity>) {
        let mut states = self.state.subscribe();
        let _ = (states.wait_for(|state| state.record.get_identity() != identity)).await;
    }

    /// Calls `handle_change` now and whenever [`Self::list_origins`] may have changed. Never returns.
    pub async fn watch_origins(&self, mut handle_change: impl FnMut()) {
        let mut states = self.state.subscribe();
        loop {
            handle_change();
            states.changed().await.expect("`self` has the sender");
        }
    }

    pub fn set_configured_origins(&self, origins: &[Endpoint]) {
        (self.state).send_modify(|state| state.set_configured_origins(origins));
    }

    /// Like [`Self::set_configured_origins`], but a member that `origins` omit stays until its removal.
    pub fn update_configured_origins(&self, origins: &[Endpoint]) {
        (self.state).send_modify(|state| state.update_configured_origins(origins));
    }

    /// A followed origin is asked for its report only if it announces another version than the record's.
    /// `None` is an unknown version.
    pub(crate) fn announce_version(&self, name: &str, version: Option<u64>) {
        (self.state).send_if_modified(|state| state.announce_version(name, version));
    }

    pub(crate) fn withdraw_version(&self, name: &str) {
        (self.state).send_if_modified(|state| state.announced_versions.remove(name).is_some());
    }

    /// A discovered origin keeps its address for as long as it answers there.
    pub(crate) fn record_reachability(&self, origin: &Endpoint, is_reachable: bool) {
        self.state.send_if_modified(|state| {
            if is_reachable {
                state.retain_address(origin);
            }
            !is_reachable && state.release_address(&origin.name)
        });
    }

    /// Announces `version`, if any, again at each new checkpoint, which its origin may not satisfy.
    /// Never returns.
    pub(crate) async fn watch_announced_version(&self, name: &str, version: Option<u64>) {
        let mut states = self.state.subscribe();
        while version.is_some() {
            let checkpoint = states.borrow().record.checkpoint;
            self.announce_version(name, version);
            let _ = (states.wait_for(|state| state.record.checkpoint != checkpoint)).await;
        }
        std::future::pending().await
    }

    /// Polls the origins and saves the record. A [`TableFollower`](crate::tables::TableFollower) must run
    /// beside it. Never returns.
    pub async fn run(self: Arc<Self>, client: Client) {
        let mut polls = HashMap::new();
        let update_polls = || {
            let origins = self.state.borrow().list_due_origins();
            polls.retain(|origin, _| origins.contains(origin));
            for origin in origins {
                polls.entry(origin).or_insert_with_key(|origin| {
                    let poll = self.clone().poll_origin(client.clone(), origin.clone());
                    AbortOnDropHandle::new(spawn_supervised(poll))
                });
            }
        };
        tokio::join!(
            self.watch_origins(update_polls),
            self.save_records(),
            self.notify_former_members(&client)
        );
    }

    /// Tells the members of a replaced cluster that are no longer polled. Never returns.
    async fn notify_former_members(&self, client: &Client) {
        let notify_member = async |member: Endpoint| {
            for attempt_index in 0..NOTICE_ATTEMPT_COUNT {
                let sources = self.list_origins();
                if let Some(source) = sources.iter().cycle().nth(attempt_index)
                    && transfer_notice(client, source, &member).await
                {
                    return;
                }
                sleep(NOTICE_RETRY_INTERVAL).await;
            }
        };
        let mut states = self.state.subscribe();
        loop {
            let _ = states
                .wait_for(|state| !state.former_members.is_empty())
                .await;
            let mut members = Vec::new();
            (self.state).send_modify(|state| members = std::mem::take(&mut state.former_members));
            join_all(members.into_iter().map(notify_member)).await;
        }
    }

    async fn poll_origin(self: Arc<Self>, client: Client, origin: Endpoint) {
        let (mut known_version, mut logged_refusal, mut source_index) = (None, None, 0);
        let mut failure_count = 0_u32;
        loop {
            let next_poll = sleep(MIN_POLL_INTERVAL);
            let (expected, identity, announcement) = {
                let FollowerState {
                    record,
                    announced_versions,
                    ..
                } = &*self.state.borrow();
                let announcement = announced_versions.get(&origin.name).copied();
                (
                    record.get_expected_cluster(),
                    record.get_identity(),
                    announcement,
                )
            };
            let query = ClusterQuery {
                expected,
                known_version: known_version.take().filter(|_| announcement.is_none()),
            };
            let result = tokio::select! {
                result = client.invoke(PollCluster, &origin, &query) => result,
                () = self.wait_for_other_cluster(identity) => continue,
            };
            self.record_reachability(&origin, result.is_ok());
            // An origin without a quorum announces its last version to every edge.
            failure_count = if result.is_ok() { 0 } else { failure_count + 1 };
            if failure_count > 1 && announcement.is_some() && self.state.borrow().has_report() {
                sleep(MIN_POLL_INTERVAL * failure_count.min(16)).await;
            }
            // The node's other requests report an unreachable origin.
            if let Err(error) = &result
                && error.is_unknown_route()
            {
                tracing::error!("{error}");
                sleep(UNSUPPORTED_POLL_INTERVAL).await;
            }
            if let Ok(report) = result {
                let (version, mismatch) = (report.version, report.mismatch);
                let sources = self.state.borrow().list_notice_sources(&report);
                let outcome = self.apply_report(&origin.name, expected, announcement, report);
                if outcome != ReportOutcome::Outdated {
                    known_version = Some(version);
                    let refusal = match outcome {
                        ReportOutcome::Unproven => Some(UNPROVEN_SITE_MESSAGE.to_owned()),
                        _ => mismatch.map(|mismatch| mismatch.to_string()),
                    };
                    if let Some(cause) = refusal.as_ref().filter(|_| refusal != logged_refusal) {
                        let record = &self.record_paths;
                        tracing::warn!(%origin, %record, "not using the origin: {cause}");
                    }
                    logged_refusal = refusal;
                }
                if !sources.is_empty() {
                    let source = &sources[source_index % sources.len()];
                    source_index += usize::from(!transfer_notice(&client, source, &origin).await);
                }
            }
            next_poll.await;
        }
    }

    fn apply_report(
        &self,
        reporter: &str,
        expected: ExpectedCluster,
        announcement: Option<Option<u64>>,
        report: ClusterReport,
    ) -> ReportOutcome {
        let mut outcome = ReportOutcome::Outdated;
        self.state.send_modify(|state| {
            let (previous, version) = (state.record.get_identity(), report.version);
            outcome = state.apply_report(reporter, expected, report);
            if outcome != ReportOutcome::Outdated {
                state.confirm_version(reporter, announcement, version);
            }
            self.credentials.require_cluster(state.create_requirement());
            if let Some(known) = state.record.checkpoint
                && previous != Some(known.identity)
            {
                tracing::info!("following {}", known.identity);
            }
        });
        outcome
    }

    /// Origins may disagree on the members' addresses, so those alone cause no write. A record that
    /// cannot be saved still applies to this process.
    async fn save_records(&self) {
        let mut states = self.state.subscribe();
        let mut saved_record = states.borrow().record.clone();
        loop {
            let change = states.wait_for(|FollowerState { record, .. }| {
                record.checkpoint != saved_record.checkpoint
                    || !(record.members.iter().map(|member| &member.name))
                        .eq(saved_record.members.iter().map(|member| &member.name))
                    || record.revoked_origins != saved_record.revoked_origins
            });
            let record = change.await.expect("`self` has the sender").record.clone();
            let (paths, content) = (self.record_paths.clone(), record.clone());
            let write = move || paths.write_record(&content);
            match tokio::task::spawn_blocking(write).await {
                Ok(Err(error)) => {
                    tracing::warn!("cannot write {:?}: {error}", self.record_paths.current);
                    sleep(SAVE_RETRY_INTERVAL).await;
                }
                _ => saved_record = record,
            }
        }
    }
}
