//! Replaces a state to which the next entry cannot be applied, or whose store is damaged.

use std::sync::Arc;

use anyhow::{Context, ensure};
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use splitkey_link::{Endpoint, wait_for_tick};
use splitkey_pages::{LostPages, catch_read_error};

use super::{
    messages::Request,
    node::Node,
    page_maintenance::{CHECK_INTERVAL, run_blocking},
    snapshot_transfer::{guard_transfer, receive_state},
    storage::Applied,
    transport::run_with_timeout,
    types::{LogId, Membership, get_epoch},
};

/// Checks after which a page that no peer has sent counts as unobtainable.
const MAX_REPAIR_ATTEMPT_COUNT: usize = 3;

impl Node {
    /// Runs beside [`Self::run_page_repair`], because the write of a copied state may wait for a repair.
    /// Never returns.
    pub(super) async fn run_state_replacement(&self) {
        let (state, mut attempt_count) = (&self.storage.state, 0);
        loop {
            wait_for_tick(CHECK_INTERVAL).await;
            let is_stuck = state.is_apply_blocked() || state.pages.is_replacing();
            attempt_count = if is_stuck { attempt_count + 1 } else { 0 };
            if attempt_count >= MAX_REPAIR_ATTEMPT_COUNT {
                attempt_count = 0;
                self.replace_unreadable_state().await;
                // Without a peer's state, an idle origin would not fill the new store before its next start.
                if state.pages.is_replacing() {
                    let _ = state.try_save_state().await;
                }
            }
        }
    }

    /// For when the peers have gone past the state that this origin cannot read, or there are none.
    async fn replace_unreadable_state(&self) {
        if self.storage.state.is_apply_blocked() {
            self.transfer_leadership().await;
        }
        for peer in self.list_peers() {
            match self.copy_state_from(&peer).await {
                Ok(()) => {
                    return tracing::warn!(source = peer.name, "replaced the damaged catalog");
                }
                Err(error) => tracing::warn!("cannot copy the catalog of {}: {error:#}", peer.name),
            }
        }
        if self.storage.state.is_apply_blocked()
            && let Err(error) = self.discard_uncommitted_publications().await
        {
            tracing::error!("cannot apply the catalog's log: {error:#}");
        }
    }

    /// Keeps the vote, and every entry that can still be committed, so nothing that counts on this origin's
    /// acknowledgement is lost.
    async fn copy_state_from(&self, peer: &Endpoint) -> anyhow::Result<()> {
        let (state, log) = (&self.storage.state, &self.storage.log);
        let store = state.pages.get_current().store;
        // Raft stays stopped until the state is on the disk, so a store that refuses it must fail before that.
        let save_state = |stored| {
            let (state, store) = (state.clone(), store.clone());
            run_blocking(move || state.pages.save_value(&store, &stored))
        };
        save_state(None).await?;
        let mut connection = self.transport.connect(peer).await?;
        let _guard = guard_transfer(connection.get_ref().get_ref().0)?;
        let request = async {
            connection.send_message(&Request::GetState).await?;
            connection.receive_reply::<()>().await
        };
        run_with_timeout(self.transport.get_request_timeout(), request).await?;
        // The damaged store, which this copy ends, may have the last copy of a page.
        let lost_pages = match state.pages.is_replacing() {
            true => LostPages::Refused,
            false => LostPages::Accepted,
        };
        let applied = Arc::new(
            receive_state(connection, store.clone(), lost_pages)
                .await?
                .0,
        );
        save_state(applied.catalog.to_stored_state()).await?;
        let log_id = applied.progress.log_id.context("it is empty")?;
        let check_position = || {
            let (own, history) = (state.get_applied(), &applied.progress.history);
            // The applied position may not go back, because barriers have seen it.
            ensure!(
                history.has_prefix(own.progress.log_id),
                "entry {log_id} is not ahead of this origin's state"
            );
            // Entries that another epoch has dropped may have been committed, and only an operator discards those.
            let mut own_history = own.progress.history.clone();
            log.extend_history(&mut own_history);
            let is_continued = |last: LogId| {
                history.has_prefix(Some(last))
                    || get_epoch(&last.leader_id) == get_epoch(&log_id.leader_id)
                        && history.has_epoch_of(last, &own_history)
            };
            ensure!(
                log.contains_entry(&log_id) || log.get_last_log_id().is_none_or(is_continued),
                "entry {log_id} does not continue this origin's log"
            );
            Ok(())
        };
        check_position()?;
        let replace_state = async {
            check_position()?;
            state.replace_state(applied.clone());
            if !log.contains_entry(&log_id) {
                log.purge_entries(log_id);
            }
            for store in state.pages.list_open() {
                store.forget_unreadable_pages();
            }
            Ok(())
        };
        (self.restart_raft(self.get_position().node_id, replace_state)).await?
    }

    /// Applies the log without the publications that it does not commit. Only a sole origin may do so, because
    /// another one could still commit them. Its log is then purged, so that no later member applies them.
    async fn discard_uncommitted_publications(&self) -> anyhow::Result<()> {
        let (state, mut log) = (&self.storage.state, self.storage.log.clone());
        let previous = state.get_applied();
        let previous_log_id = previous.progress.log_id;
        let entries = (log.try_get_log_entries(previous_log_id.next_index()..)).await?;
        let has_peer = |membership: &Membership| {
            (membership.nodes()).any(|(_, member)| member.endpoint.name != self.endpoint.name)
        };
        let adds_peer = entries.iter().any(
            |entry| matches!(&entry.payload, EntryPayload::Membership(membership) if has_peer(membership)),
        );
        ensure!(
            !has_peer(previous.progress.membership.membership()) && !adds_peer,
            "an entry needs a page that no reachable origin has"
        );
        let log_id = entries.last().context("it has no further entry")?.log_id;
        let replay = move || Applied::clone(&previous).apply_committed_publications(entries);
        let applied = run_blocking(|| catch_read_error(replay)).await??;
        state
            .try_save_state()
            .await?
            .context("the disk refuses writes")?;
        let replace_state = async {
            ensure!(
                state.get_applied().progress.log_id == previous_log_id,
                "the page has become readable"
            );
            state.replace_state(Arc::new(applied));
            log.purge_entries(log_id);
            tracing::warn!("discarded the open publishes, because one needs an unreadable page");
            Ok(())
        };
        (self.restart_raft(self.get_position().node_id, replace_state)).await?
    }
}
