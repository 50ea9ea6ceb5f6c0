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
pub type LastRequests = Arc<BTreeMap<String, RequestId>>;

/// By subject, the ID and the revocation key of the last request that the leader completes with
/// further entries.
pub type RequestAuthors = Arc<BTreeMap<String, (RequestId, String)>>;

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
        match self.records.last_requests.get(subject) {
            Some(last) if *last != id && !id.is_after(last) => Err(Rejection::Refused(format!(
                "another command has changed {subject} since this one began; check the result before you run it again"
            ))),
            _ => self.check_request_author(id, subject),
        }
    }

    /// Prepares the state for a new log. IDs are log positions, so those of the lost log would
    /// refuse every request until the new log has passed them.
    pub fn clear_request_order(&mut self) {
        self.migrate_to_live_format();
        self.records.last_requests = LastRequests::default();
        self.records.request_authors = Arc::default();
    }

    pub(super) fn apply_ordered_command(&mut self, ordered: OrderedCommand) -> Outcome {
        let OrderedCommand {
            id,
            subject,
            command,
        } = ordered;
        self.check_request_order(id, &subject)?;
        if self.records.last_requests.get(&subject) != Some(&id) {
            command.map(|command| self.apply(*command)).transpose()?;
            Arc::make_mut(&mut self.records.last_requests).insert(subject, id);
        }
        Ok(self.generation)
    }
}
