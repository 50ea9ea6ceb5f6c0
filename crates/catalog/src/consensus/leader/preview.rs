//! Keeps a command that needs a lost page out of the log, where it would stop every origin for good.

use std::time::Duration;

use splitkey_pages::catch_read_error;
use tokio::{sync::MutexGuard, time::Instant};

use super::{LeaderReply, write_proposal};
use crate::{
    consensus::{
        errors::ProposeError,
        node::{Node, Raft},
        page_maintenance::run_blocking,
        types::Proposal,
    },
    state::{CatalogState, Command},
};

/// A leader that is still repairing pages for one command after this time hands over.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);

impl Node {
    /// Applies `command` to a copy of the state. The caller holds the result until the command has an outcome.
    pub async fn preview_command(
        &self,
        raft: &Raft,
        command: &Command,
    ) -> Result<Option<MutexGuard<'_, ()>>, LeaderReply> {
        let (state, mut guard, mut deadline) = (&self.storage.state, None, None);
        if state.pages.get_current().store.get_statistics().stored_size == 0 {
            return Ok(None);
        }
        // Each commit needs all drafts.
        let incomplete_ids = state.get_applied().catalog.list_incomplete_drafts();
        for id in incomplete_ids {
            write_proposal(raft, Proposal::new(&Command::Abandon { id }, None)).await;
        }
        loop {
            let mut stores = state.pages.list_open();
            // The pages that a command needs depend on the commands before it.
            if guard.is_none() && stores.iter().any(|store| store.has_unreadable_pages()) {
                guard = Some(self.storage.preview_lock.lock().await);
            }
            let (applied, command) = (state.get_applied(), command.clone());
            let apply_to_copy = move || drop(CatalogState::clone(&applied.catalog).apply(command));
            let Err(error) = run_blocking(|| catch_read_error(apply_to_copy)).await else {
                return Ok(guard);
            };
            if Instant::now() > *deadline.get_or_insert(Instant::now() + REPAIR_TIMEOUT) {
                self.transfer_leadership().await;
                return Err(LeaderReply::NotLeader);
            }
            stores.retain(|store| store.has_unreadable_pages());
            for store in stores {
                if self.repair_pages(store, &mut 0).await.contains(&error.hash) {
                    let cause = format!("{error}, and no other origin has sent it");
                    return Err(LeaderReply::Finished(Err(ProposeError::NotCommitted(
                        cause,
                    ))));
                }
            }
        }
    }
}
