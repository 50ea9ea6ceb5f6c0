//! Detects that this origin lacks content which other origins can serve.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use splitkey_store::SourceRole;
use tokio::time::{sleep, timeout};

use super::Replicator;

/// An origin that receives each generation's blobs within this time keeps its clients.
const MAX_LAG: Duration = Duration::from_secs(30);
const LAG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const BARRIER_RETRY_DELAY: Duration = Duration::from_millis(20);

impl Replicator {
    /// Calls `set_catching_up` with whether this origin lags, cannot use the site's bucket or fails
    /// [`Self::check_disk`]. Returns when the catalog stops.
    pub async fn watch_catch_up(self, set_catching_up: impl Fn(bool)) {
        let is_lagging = AtomicBool::new(true);
        let report_state = || {
            let lacks_bucket = self.0.store.get_source_role() == SourceRole::FailingPrimary;
            set_catching_up(is_lagging.load(Relaxed) || lacks_bucket || self.check_disk().is_err())
        };
        let watch_disk = async {
            loop {
                splitkey_link::wait_for_tick(DISK_CHECK_INTERVAL).await;
                report_state();
            }
        };
        let watch_lag = self.watch_lag(|value| {
            is_lagging.store(value, Relaxed);
            report_state();
        });
        tokio::select! {
            () = watch_lag => {}
            () = watch_disk => {}
        }
    }

    /// Calls `set_catching_up` with true until this origin has the blobs of the current generation,
    /// and again whenever it lags by [`MAX_LAG`]. Returns when the catalog stops.
    async fn watch_lag(&self, set_catching_up: impl Fn(bool)) {
        set_catching_up(true);
        let mut generation = loop {
            match self.0.catalog.read_barrier().await {
                Ok(state) => break state.generation(),
                Err(_) => sleep(BARRIER_RETRY_DELAY).await,
            }
        };
        let mut states = self.0.catalog.subscribe();
        let mut complete_generations = self.0.complete_generation.subscribe();
        loop {
            let is_complete = |complete: &u64| *complete >= generation;
            while timeout(MAX_LAG, complete_generations.wait_for(is_complete))
                .await
                .is_err()
            {
                set_catching_up(true);
            }
            set_catching_up(false);
            splitkey_link::wait_for_tick(LAG_CHECK_INTERVAL).await;
            match states
                .wait_for(|state| state.generation() > generation)
                .await
            {
                Ok(state) => generation = state.generation(),
                Err(_) => return,
            }
        }
    }
}
