//! Checks a command's credential where the command is applied, so that none follows its revocation.

use std::sync::Arc;

use splitkey_link::{PeerIdentity, rpc::RequestId};

use super::ExtensionCommand;
use crate::state::{CatalogState, Command, Outcome, Rejection};

impl CatalogState {
    /// Returns a command that fails once `author` is revoked.
    pub fn attach_author(&self, author: &PeerIdentity, command: Command) -> Command {
        match self.supports_authorization() {
            true => Command::Extension(ExtensionCommand::Authorized {
                revocation_key: author.format_revocation_key(),
                command: command.into(),
            }),
            false => command,
        }
    }

    fn check_credential(&self, revocation_key: &str) -> Result<(), Rejection> {
        match self.is_revoked(revocation_key) {
            true => Err(Rejection::Refused(format!("{revocation_key} is revoked"))),
            false => Ok(()),
        }
    }

    /// Fails if the author of the request `id` for `subject` has been revoked since it began.
    pub(super) fn check_request_author(
        &self,
        id: RequestId,
        subject: &str,
    ) -> Result<(), Rejection> {
        match self.records.request_authors.get(subject) {
            Some((last_id, revocation_key)) if *last_id == id => {
                self.check_credential(revocation_key)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn apply_authorized_command(
        &mut self,
        revocation_key: String,
        command: Command,
    ) -> Outcome {
        // A repeated commit must report the effect of the first.
        if let Command::CommitWithLimits(request) = &command
            && let Some(outcome) = self.get_outcome(request.id)
        {
            return outcome;
        }
        self.check_credential(&revocation_key)?;
        let request = match &command {
            Command::Extension(ExtensionCommand::Ordered(ordered)) if ordered.command.is_none() => {
                Some((ordered.subject.clone(), (ordered.id, revocation_key)))
            }
            _ => None,
        };
        let generation = self.apply(command)?;
        if let Some((subject, author)) = request {
            Arc::make_mut(&mut self.records.request_authors).insert(subject, author);
        }
        Ok(generation)
    }
}
