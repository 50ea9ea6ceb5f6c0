//! Results of round trips to the majority that the requests of one publish share. Between continents,
//! each takes 100 to 200 ms. Neither freshness nor durability depends on them.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_admin_api::publishing::get_unix_time;
use splitkey_catalog::{CatalogState, FreshState, ProposeError, state::PublicationId};

use super::{Context, RequestError};
use crate::{
    Replicator,
    clock::{TimeBounds, read_time_bounds},
};

/// An origin that has lost the majority refuses queries after this time.
const BARRIER_LIFETIME: Duration = Duration::from_secs(2);
/// Only small commands rely on an earlier check of the logs' space, so they use little of it in this time.
const SPACE_CHECK_LIFETIME: Duration = Duration::from_secs(2);
/// For this long after the leader's upload has failed, each publisher uploads through its own origin.
const UPLOAD_FAILURE_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct RecentChecks {
    /// When a barrier last ended.
    barrier_time: Mutex<Option<Instant>>,
    /// When the last check of the logs' space ended, if it passed.
    space_check_time: Mutex<Option<Instant>>,
    /// The last Unix time that the voters' clocks and this origin's own all showed, and when that was read.
    agreed_time: Mutex<Option<(u64, Instant)>>,
    /// When the upload of a small publish to the bucket last failed.
    upload_failure_time: Mutex<Option<Instant>>,
}

fn is_recent(time: &Mutex<Option<Instant>>, lifetime: Duration) -> bool {
    time.lock().is_some_and(|time| time.elapsed() < lifetime)
}

impl Replicator {
    pub(super) fn record_upload_failure(&self) {
        *self.0.recent_checks.upload_failure_time.lock() = Some(Instant::now());
    }

    pub(super) fn has_recent_upload_failure(&self) -> bool {
        is_recent(
            &self.0.recent_checks.upload_failure_time,
            UPLOAD_FAILURE_LIFETIME,
        )
    }

    /// Like [`read_time_bounds`]. While the clocks agree, the commits of one second share a reading.
    pub(super) async fn read_recent_time_bounds(&self) -> anyhow::Result<TimeBounds> {
        let (own_time, started_at) = (get_unix_time(), Instant::now());
        let own_bounds = TimeBounds {
            earliest: own_time,
            latest: own_time,
        };
        let agreed_time = &self.0.recent_checks.agreed_time;
        if (agreed_time.lock())
            .is_some_and(|(time, read_at)| time == own_time && read_at.elapsed().as_secs() == 0)
        {
            return Ok(own_bounds);
        }
        let bounds = read_time_bounds(self).await?;
        *agreed_time.lock() = (bounds == own_bounds).then_some((own_time, started_at));
        Ok(bounds)
    }
}

impl Context {
    pub(super) async fn read_state(&self) -> Result<FreshState, RequestError> {
        let state = self.replicator.0.catalog.read_barrier().await?;
        *self.replicator.0.recent_checks.barrier_time.lock() = Some(Instant::now());
        Ok(state)
    }

    /// Returns the applied state if it satisfies `is_sufficient`, and otherwise a fresh one.
    pub(super) async fn read_state_unless(
        &self,
        is_sufficient: impl Fn(&CatalogState) -> bool,
    ) -> Result<Arc<CatalogState>, RequestError> {
        let state = self.replicator.get_applied_state();
        let has_quorum = is_recent(
            &self.replicator.0.recent_checks.barrier_time,
            BARRIER_LIFETIME,
        );
        if has_quorum && is_sufficient(&state) {
            return Ok(state);
        }
        Ok(Arc::new(CatalogState::clone(&*self.read_state().await?)))
    }

    /// Returns a state that has reached `generation`, unless no origin's has. A generation never changes.
    pub(super) async fn read_state_at(
        &self,
        generation: u64,
    ) -> Result<Arc<CatalogState>, RequestError> {
        self.read_state_unless(|state| state.generation() >= generation)
            .await
    }

    /// Returns a state in which `id` is open, unless it has ended.
    pub(super) async fn read_state_with(
        &self,
        id: PublicationId,
    ) -> Result<Arc<CatalogState>, RequestError> {
        self.read_state_unless(|state| state.get_reserved_blobs(id).is_some())
            .await
    }

    /// Fails if full disks have left the logs only the space for removals.
    pub(super) async fn check_space_for_additions(&self) -> Result<(), ProposeError> {
        let result = self
            .replicator
            .0
            .catalog
            .check_reserved_log_space(true)
            .await;
        *self.replicator.0.recent_checks.space_check_time.lock() =
            result.is_ok().then(Instant::now);
        result
    }

    /// Renews an old check of the logs' space while the publisher compares its source.
    pub(super) fn start_space_check(&self) {
        if !is_recent(
            &self.replicator.0.recent_checks.space_check_time,
            SPACE_CHECK_LIFETIME / 2,
        ) {
            let context = self.clone();
            tokio::spawn(async move { context.check_space_for_additions().await });
        }
    }

    pub(super) fn has_recent_space_check(&self) -> bool {
        is_recent(
            &self.replicator.0.recent_checks.space_check_time,
            SPACE_CHECK_LIFETIME,
        )
    }
}
