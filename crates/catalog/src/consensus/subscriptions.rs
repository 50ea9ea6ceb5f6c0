//! Ways to follow the catalog without a wake-up at each publish (journal/publish-cost.md).

use std::sync::Arc;

use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::catalog::Catalog;
use crate::state::CatalogState;

impl Catalog {
    /// Like [`Self::subscribe`], with the same latest state. It reports a change only if
    /// [`CatalogState::has_same_settings`] is false.
    pub fn subscribe_settings(&self) -> watch::Receiver<Arc<CatalogState>> {
        self.node.storage.state.subscribe_settings()
    }

    /// Runs `task` on the thread that applies the entries, and is awake at each anyway. `task` must
    /// neither block nor read pages. Never returns once the replica has stopped.
    pub async fn run_on_consensus_thread<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        match AbortOnDropHandle::new(self.runtime.spawn(task)).await {
            Ok(output) => output,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => std::future::pending().await,
        }
    }
}
