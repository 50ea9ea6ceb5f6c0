//! The publications that an `Abort` has settled. One request can both open and commit a publication, so its
//! `Abort` can be applied first, and must then still prevent the commit.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use super::ExtensionCommand;
use crate::state::{CatalogState, Command, Outcome, PublicationId, Rejection};

const MAX_ID_COUNT: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::state) struct AbortedPublications {
    ids: Arc<BTreeSet<PublicationId>>,
    /// The greatest ID that has been evicted from `ids`. All up to it count as aborted.
    last_evicted: Option<PublicationId>,
}

impl Command {
    /// Returns a command that is rejected if an `Abort` of `id` may precede it in the log.
    pub fn require_unaborted(self, id: PublicationId) -> Self {
        Self::Extension(ExtensionCommand::UnlessAborted(id, self.into()))
    }
}

impl CatalogState {
    pub(in crate::state) fn record_abort(&mut self, id: PublicationId) {
        // No such publication can begin, and its eviction would reject all others.
        if id.base_generation > self.generation {
            return;
        }
        let aborted = &mut self.records.aborted_publications;
        let ids = Arc::make_mut(&mut aborted.ids);
        ids.insert(id);
        if ids.len() > MAX_ID_COUNT {
            aborted.last_evicted = aborted.last_evicted.max(ids.pop_first());
        }
    }

    pub(super) fn apply_unless_aborted(&mut self, id: PublicationId, command: Command) -> Outcome {
        let aborted = &self.records.aborted_publications;
        match aborted.ids.contains(&id) || Some(id) <= aborted.last_evicted {
            true => self.find_commit(id).ok_or(Rejection::UnknownPublication),
            false => self.apply(command),
        }
    }
}
