//! Keeps a delayed or repeated administrative request from undoing a later one.
//!
//! A request that begins after another was applied has a higher [`RequestId`]. So for each subject,
//! the state applies requests only in increasing order of their IDs.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use splitkey_link::rpc::RequestId;

use super::ExtensionCommand;
use crate::state::{CatalogState, Command, Outcome, Rejection};

/// The last applied request of each subject.
pub(super) type LastRequests = Arc<BTreeMap<String, RequestId>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderedCommand {
    pub id: RequestId,
    /// What the request changes, as a noun phrase. Requests with different subjects must commute.
    pub subject: String,
    /// `None` for a change that the leader makes with further entries.
    pub command: Option<Box<Command>>,
}

impl From<OrderedCommand> for Command {
    fn from(command: OrderedCommand) -> Self {
        Self::Extension(ExtensionCommand::Ordered(command))
    }
}

impl CatalogState {
    /// Fails if another request, which began no earlier than `id`, has changed `subject`, or if
    /// the request's author has been revoked.
    pub fn check_request_order(&self, id: RequestId, subject: &str) -> Result<(), Rejection> {
        match self.extensions_v3.last_requests.get(subject) {
            Some(last) if *last != id && !id.is_after(last) => Err(Rejection::Refused(format!(
                "another command has changed {subject} since this one began; check the result before you run it again"
            ))),
            _ => self.check_request_author(id, subject),
        }
    }

    /// Prepares the state for a new log. IDs are log positions, so those of the lost log would
    /// refuse every request until the new log has passed them.
    pub fn clear_request_order(&mut self) {
        self.extensions_v3.last_requests = LastRequests::default();
        self.extensions_v5.request_authors = Arc::default();
    }

    /// Forgets the requests after the log position `(term, index)`. They are from a lost log, because
    /// `restore` of release 0.3.0 kept them.
    pub(crate) fn discard_requests_after(&mut self, position: (u64, u64)) {
        Arc::make_mut(&mut self.extensions_v3.last_requests)
            .retain(|_, id| (id.term, id.index) <= position);
    }

    pub(super) fn apply_ordered_command(&mut self, ordered: OrderedCommand) -> Outcome {
        let OrderedCommand {
            id,
            subject,
            command,
        } = ordered;
        self.check_request_order(id, &subject)?;
        if self.extensions_v3.last_requests.get(&subject) != Some(&id) {
            command.map(|command| self.apply(*command)).transpose()?;
            Arc::make_mut(&mut self.extensions_v3.last_requests).insert(subject, id);
        }
        Ok(self.generation)
    }
}
