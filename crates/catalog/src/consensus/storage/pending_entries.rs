//! The entries that are in the log and not yet applied, as far as responses depend on them.

use std::{collections::BTreeMap, sync::Arc};

use openraft::EntryPayload;

use super::Applied;
use crate::{
    consensus::{
        encoding::decode_message,
        types::{Entry, LogId},
    },
    state::{Command, ResponseEffect},
};

/// Bounds the time to build a [`Lookahead`], and the open changes that each request checks.
const MAX_LOOKAHEAD_ENTRY_COUNT: u64 = 1024;

/// Stands for the state after the committed entry `horizon` while that is being applied.
pub struct Lookahead {
    /// An earlier state. Its open changes have each path at which the two differ.
    pub applied: Arc<Applied>,
    pub horizon: LogId,
}

/// A truncated entry may remain, because no other entry has its ID.
#[derive(Default)]
pub struct PendingEntries(BTreeMap<LogId, ResponseEffect>);

pub fn classify_entry(entry: &Entry) -> ResponseEffect {
    match &entry.payload {
        EntryPayload::Normal(proposal) => decode_message::<Command>(&proposal.command)
            .map_or(ResponseEffect::SiteWide, |own| own.get_response_effect()),
        _ => ResponseEffect::SiteWide,
    }
}

impl PendingEntries {
    pub fn insert_entry(&mut self, log_id: LogId, effect: ResponseEffect) {
        self.0.insert(log_id, effect);
    }

    pub fn remove_applied_entries(&mut self, applied: Option<LogId>) {
        while let Some(entry) = (self.0.first_entry()).filter(|own| Some(*own.key()) <= applied) {
            entry.remove();
        }
    }

    /// Returns `None` unless the entry after `applied` is committed and its effect is bounded.
    pub fn build_lookahead(&self, applied: &Applied, committed: LogId) -> Option<Lookahead> {
        // The entries of one leader that precede a committed one are committed.
        let first = (applied.progress.log_id).filter(|own| own.leader_id == committed.leader_id)?;
        let last_index = committed.index.min(first.index + MAX_LOOKAHEAD_ENTRY_COUNT);
        let effects = (first.index + 1..=last_index)
            .map_while(|index| self.0.get(&LogId::new(first.leader_id, index)));
        let (catalog, entry_count) = applied.catalog.open_pending_changes(effects);
        (entry_count > 0).then(|| Lookahead {
            applied: Arc::new(Applied {
                catalog: catalog.into(),
                ..applied.clone()
            }),
            horizon: LogId::new(first.leader_id, first.index + entry_count as u64),
        })
    }
}
