//! Deletes from the bucket what nothing needs. Takedowns, garbage, repacking and orphans each have a loop of their
//! own, in which a failed object delays only itself (journal/maintenance-loops.md). One origin runs them at a time;
//! the catalog's rules keep it safe if two do.

mod deletion;
mod garbage;
mod orphans;
mod repacking;
mod retirement_clock;
mod round;
mod takedowns;

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use parking_lot::Mutex;
use splitkey_catalog::CatalogState;

pub(super) use self::{
    garbage::collect_periodically,
    orphans::sweep_periodically,
    takedowns::{PurgeStatus, purge_periodically},
};
use self::{retirement_clock::RetirementClock, takedowns::PendingObjects};
use super::delegation::CHECK_INTERVAL;
use crate::Replicator;

/// In the order in which their errors matter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Takedowns,
    Garbage,
    Repacking,
    Orphans,
}

/// What the loops share.
#[derive(Default)]
pub(super) struct Collection {
    errors: Mutex<BTreeMap<Task, String>>,
    clock: Mutex<RetirementClock>,
    /// Since when some member has not answered.
    silent_since: Mutex<Option<Instant>>,
    pub takedowns: PendingObjects,
}

impl Collection {
    pub fn get_error(&self) -> Option<String> {
        self.errors.lock().values().next().cloned()
    }

    fn set_error(&self, task: Task, cause: Option<String>) {
        let mut errors = self.errors.lock();
        match cause {
            Some(cause) => {
                if errors.insert(task, cause.clone()).is_none() {
                    tracing::warn!("cannot collect the bucket's garbage: {cause}");
                }
            }
            None => drop(errors.remove(&task)),
        }
    }

    fn record_result(&self, task: Task, result: anyhow::Result<()>) {
        self.set_error(task, result.err().map(|error| format!("{error:#}")));
    }

    /// Must see each `epoch_time` soon after it is applied, or deletions wait longer.
    pub fn observe_time(&self, state: &CatalogState) {
        let epoch_time = state.get_bucket().get_summary().epoch_time;
        self.clock.lock().observe_time(epoch_time, Instant::now());
    }
}

impl Replicator {
    /// Tells whether anything but takedowns is to be deleted. `[store]` may be removed once no object is recorded.
    pub(super) fn needs_collection(&self, state: &CatalogState) -> bool {
        let summary = state.get_bucket().get_summary();
        summary.may_have_objects()
            && (summary.get_binding_marker().is_some() || self.0.bucket.bucket.is_some())
            && !state.is_collection_suspended()
    }

    async fn read_current_state(&self) -> anyhow::Result<Arc<CatalogState>> {
        let state = self.0.catalog.read_barrier().await?;
        Ok(Arc::new(CatalogState::clone(&state)))
    }

    /// Waits until this origin is the collector and the state satisfies `is_needed`, and runs `work` while that lasts.
    async fn run_as_collector(
        &self,
        is_needed: impl Fn(&CatalogState) -> bool,
        work: impl Future<Output = ()>,
    ) {
        let is_active = || self.is_collector() && is_needed(&self.get_applied_state());
        while !is_active() {
            self.wait_for_state(&is_needed).await;
            splitkey_link::wait_for_tick(CHECK_INTERVAL).await;
        }
        let wait_until_inactive = async {
            while is_active() {
                splitkey_link::wait_for_tick(CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            () = work => {}
            () = wait_until_inactive => {}
        }
    }
}
