//! Deletes the content that is taken down, without waiting for an audit.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_admin_api::format::format_count;

use super::{
    Replicator, audit::prepare_deletion, unreadable_packs::delete_unreadable_packs_periodically,
};

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

const TAKEDOWN_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A takedown is overdue after this time, unless it waits for a response.
pub(crate) const OVERDUE_DELAY: Duration = Duration::from_secs(15);
const OVERDUE_DELAY_WITH_RESPONSE: Duration = Duration::from_hours(1);

/// For how long and why some taken-down content has not been deleted.
pub(crate) struct TakedownDelay {
    started_at: Instant,
    /// The start of the attempts that have failed, or not ended.
    failing_since: Option<Instant>,
    pub cause: Option<String>,
}

impl TakedownDelay {
    pub fn start() -> Self {
        Self {
            started_at: Instant::now(),
            failing_since: None,
            cause: None,
        }
    }

    pub fn start_attempt(&mut self) {
        self.failing_since.get_or_insert_with(Instant::now);
    }

    /// The attempt has only found that a response still reads the content.
    pub fn record_wait(&mut self) {
        (self.failing_since, self.cause) = (None, None);
    }

    pub fn describe_if_overdue(&self) -> Option<&str> {
        if (self.failing_since).is_some_and(|time| time.elapsed() >= OVERDUE_DELAY) {
            Some(
                self.cause
                    .as_deref()
                    .unwrap_or("the deletion has not ended"),
            )
        } else {
            (self.started_at.elapsed() >= OVERDUE_DELAY_WITH_RESPONSE)
                .then_some("a response has read it for over an hour")
        }
    }
}

/// What is still on this origin's disks.
#[derive(Default)]
pub(crate) struct LocalTakedowns {
    /// With the number of blobs.
    blobs: Mutex<Option<(TakedownDelay, usize)>>,
    pub unreadable_packs: Mutex<Option<TakedownDelay>>,
}

impl LocalTakedowns {
    pub fn list_overdue(&self) -> Vec<String> {
        let blobs = self.blobs.lock().as_ref().and_then(|(delay, count)| {
            let (cause, count) = (
                delay.describe_if_overdue()?,
                format_count(*count as u64, "file"),
            );
            Some(format!("{count} on this origin's disks: {cause}"))
        });
        let packs = self.unreadable_packs.lock().as_ref().and_then(|delay| {
            let cause = delay.describe_if_overdue()?;
            Some(format!(
                "this origin's unreadable packs, if they have any: {cause}"
            ))
        });
        Vec::from_iter(blobs.into_iter().chain(packs))
    }
}

pub(super) async fn delete_taken_down_blobs(replicator: Replicator) {
    tokio::join!(
        delete_unreadable_packs_periodically(replicator.clone()),
        delete_blobs_periodically(replicator)
    );
}

/// Deletes each blob that is taken down as soon as no response pins it.
async fn delete_blobs_periodically(replicator: Replicator) {
    let states = replicator.0.catalog.subscribe();
    let (mut version, mut takedowns, mut pending) = (0, BTreeSet::new(), Vec::new());
    let (mut commit_count, mut next_warning_at) = (0, Instant::now());
    loop {
        splitkey_link::wait_for_tick(TAKEDOWN_CHECK_INTERVAL).await;
        let state = states.borrow().clone();
        if state.get_takedown_version() != version {
            pending.extend(state.get_takedowns().difference(&takedowns));
            (version, takedowns) = (state.get_takedown_version(), state.get_takedowns().clone());
        }
        // A pull or an upload may have stored a blob after its deletion.
        let latest_count = replicator.0.store.get_commit_count();
        if std::mem::replace(&mut commit_count, latest_count) != latest_count
            && !takedowns.is_empty()
        {
            let mut blobs = takedowns.clone();
            let select_stored = replicator.run_blocking(move |inner| {
                blobs.retain(|blob| inner.store.has_copy(*blob));
                blobs
            });
            pending.extend(select_stored.await);
            pending.sort_unstable();
            pending.dedup();
        }
        let status = &replicator.0.local_takedowns.blobs;
        if pending.is_empty() {
            *status.lock() = None;
            continue;
        }
        (status.lock())
            .get_or_insert_with(|| (TakedownDelay::start(), pending.len()))
            .0
            .start_attempt();
        let (blobs, deleter) = (pending.clone(), replicator.clone());
        let deletion = replicator.run_blocking(move |inner| {
            inner
                .inventory
                .delete_taken_down(blobs.clone(), || prepare_deletion(&deleter, Some(blobs)))
        });
        let result = deletion.await.and_then(|(remaining, result)| {
            pending = remaining;
            Ok(result?)
        });
        if let Some((delay, count)) = &mut *status.lock() {
            *count = pending.len();
            match &result {
                Ok(()) => delay.record_wait(),
                Err(error) => delay.cause = Some(format!("{error:#}")),
            }
        }
        if let Err(error) = result
            && next_warning_at <= Instant::now()
        {
            tracing::warn!("cannot delete the blobs that are taken down: {error:#}");
            next_warning_at = Instant::now() + WARNING_INTERVAL;
        }
    }
}
