//! Chooses the origin that collects, moves and scrubs. That is the leader, which lends the work to another origin
//! while it fails at it. Two origins may do the same work for a few seconds, which the catalog's rules make safe.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use splitkey_admin_api::bucket::BucketReport;
use splitkey_catalog::CatalogState;
use splitkey_link::{
    Endpoint,
    rpc::{Route, Rpc},
};
use tokio::time::timeout;

use super::collection::PurgeStatus;
use crate::{Replicator, peer_api::declare_route, takedown_deletion::OVERDUE_DELAY};

pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const LEASE_DURATION: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A collector is replaced after it has failed for this time, which doubles with each replacement, because a new
/// collector examines every object and most failures are the same at all origins.
const MIN_FAILURE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_FAILURE_TIMEOUT: Duration = Duration::from_mins(10);
/// After this time without a failure, the leader takes the work back.
const RETURN_DELAY: Duration = Duration::from_hours(1);

/// Has an origin collect for [`LEASE_DURATION`], unless it cannot use the bucket. With `true` it also moves and
/// scrubs. Release 0.5.0 lacks it.
pub(super) struct LendBucketWork;

impl Rpc for LendBucketWork {
    const ROUTE: Route = declare_route("/origin/store/lend-work");
    type Request = bool;
    type Reply = (BucketReport, PurgeStatus);
}

#[derive(Default)]
pub(super) struct Delegation {
    /// When the leader last lent the work to this origin, and whether that includes the moves.
    lease: Mutex<Option<(Instant, bool)>>,
    /// The last report of the origin to which this leader has lent the work, and whether that includes the moves.
    pub delegate: Mutex<Option<(BucketReport, bool)>>,
    purge_failure: Mutex<Option<PurgeFailure>>,
}

/// The leader's record of purges that fail at one collector after another, each of which counts only its own time.
struct PurgeFailure {
    since: Instant,
    description: String,
    is_reported_by_collector: bool,
}

impl Delegation {
    fn record_purge_status(&self, status: PurgeStatus) {
        let mut failure = self.purge_failure.lock();
        let earlier = failure.take();
        *failure = match status {
            PurgeStatus::Working => None,
            PurgeStatus::Unknown => earlier.map(|earlier| PurgeFailure {
                is_reported_by_collector: false,
                ..earlier
            }),
            PurgeStatus::Failing {
                description,
                is_overdue,
            } => Some(PurgeFailure {
                since: earlier.map_or_else(Instant::now, |earlier| earlier.since),
                description,
                is_reported_by_collector: is_overdue,
            }),
        };
    }

    /// Returns the failure of purges that is overdue only by the time of all collectors together.
    pub fn describe_overdue_purge(&self) -> Option<String> {
        let failure = self.purge_failure.lock();
        let failure = failure
            .as_ref()
            .filter(|failure| !failure.is_reported_by_collector)?;
        (failure.since.elapsed() >= OVERDUE_DELAY).then(|| failure.description.clone())
    }
}

impl Replicator {
    fn has_bucket_work(&self, needs_moves: bool) -> bool {
        let delegation = &self.0.bucket.delegation;
        let is_included = |includes_moves: bool| includes_moves || !needs_moves;
        match self.is_leader() {
            true => {
                !(delegation.delegate.lock().as_ref()).is_some_and(|(_, all)| is_included(*all))
            }
            false => (delegation.lease.lock())
                .is_some_and(|(time, all)| time.elapsed() < LEASE_DURATION && is_included(all)),
        }
    }

    pub(super) fn is_collector(&self) -> bool {
        self.has_bucket_work(false)
    }

    /// Tells whether this origin runs the moves and the scrub.
    pub(super) fn is_bucket_worker(&self) -> bool {
        self.has_bucket_work(true)
    }

    fn get_purge_status(&self) -> PurgeStatus {
        (self.0.bucket.collection.takedowns).get_status(&self.get_applied_state())
    }

    pub(super) fn accept_bucket_work(&self, includes_moves: bool) -> (BucketReport, PurgeStatus) {
        let report = self.create_bucket_report();
        *self.0.bucket.delegation.lease.lock() =
            (report.error.is_none()).then(|| (Instant::now(), includes_moves));
        (report, self.get_purge_status())
    }

    /// Returns the report of `peer` if it has taken the work.
    async fn lend_bucket_work(
        &self,
        peer: &Endpoint,
        includes_moves: bool,
    ) -> Option<BucketReport> {
        let request = (self.0.control_client).invoke(LendBucketWork, peer, &includes_moves);
        let reply = timeout(REQUEST_TIMEOUT, request).await.ok()?.ok();
        let (report, purge_status) = reply.filter(|(report, _)| report.error.is_none())?;
        self.0.bucket.delegation.record_purge_status(purge_status);
        Some(report)
    }
}

/// The leader's choice. It goes through the other origins by name, and then returns to the leader.
struct Rotation {
    delegate_name: Option<String>,
    failing_since: Option<Instant>,
    last_failure_at: Instant,
    failure_timeout: Duration,
}

impl Rotation {
    fn new() -> Self {
        Self {
            delegate_name: None,
            failing_since: None,
            last_failure_at: Instant::now(),
            failure_timeout: MIN_FAILURE_TIMEOUT,
        }
    }

    /// Returns the new value of [`Delegation::delegate`].
    async fn choose_delegate(&mut self, replicator: &Replicator) -> Option<(BucketReport, bool)> {
        let (report, now) = (replicator.create_bucket_report(), Instant::now());
        let is_cut_off = report.error.is_some();
        if is_cut_off || report.collection_error.is_some() {
            self.last_failure_at = now;
        } else if now - self.last_failure_at >= RETURN_DELAY {
            *self = Self::new();
        }
        self.failing_since = (report.collection_error).map(|_| self.failing_since.unwrap_or(now));
        let has_failed = (self
            .failing_since
            .take_if(|time| now - *time >= self.failure_timeout))
        .is_some();
        if has_failed {
            self.failure_timeout = (2 * self.failure_timeout).min(MAX_FAILURE_TIMEOUT);
        } else if self.delegate_name.is_none() && !is_cut_off {
            return None;
        }
        let (mut peers, previous) = (replicator.list_peers(), self.delegate_name.take());
        peers.sort_by(|left, right| left.name.cmp(&right.name));
        for peer in peers {
            let order = Some(&peer.name).cmp(&previous.as_ref());
            if (order.is_gt() || order.is_eq() && !has_failed)
                && let Some(report) = replicator.lend_bucket_work(&peer, is_cut_off).await
            {
                self.delegate_name = Some(peer.name);
                return Some((report, is_cut_off));
            }
        }
        None
    }
}

pub(super) async fn delegate_periodically(replicator: Replicator) {
    let (store, mut rotation) = (&replicator.0.bucket, Rotation::new());
    let may_have_objects =
        |state: &CatalogState| state.get_bucket().get_summary().may_have_objects();
    let mut is_in_charge = false;
    loop {
        // Otherwise one more iteration must end the delegation and its reports.
        if !is_in_charge {
            replicator.wait_for_state(may_have_objects).await;
        }
        splitkey_link::wait_for_tick(CHECK_INTERVAL).await;
        let state = replicator.get_applied_state();
        store.collection.observe_time(&state);
        let previous_name = rotation.delegate_name.clone();
        is_in_charge = replicator.is_leader() && may_have_objects(&state);
        drop(state);
        let delegate = if is_in_charge {
            rotation.choose_delegate(&replicator).await
        } else {
            rotation = Rotation::new();
            *store.delegation.purge_failure.lock() = None;
            None
        };
        if delegate.is_none() && is_in_charge {
            (store.delegation).record_purge_status(replicator.get_purge_status());
        }
        *store.delegation.delegate.lock() = delegate;
        if rotation.delegate_name != previous_name {
            let name = rotation.delegate_name.as_deref().unwrap_or("the leader");
            tracing::info!("{name} now maintains the bucket");
        }
    }
}
