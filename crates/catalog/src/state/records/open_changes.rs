//! Commits that read groups have been told of, with the paths that each may change.
//!
//! Unlike the site-wide [`Prepare`](super::read_groups::ReadGroupCommand::Prepare), an open change
//! suspends regional barriers only for the requests that it can affect, and any number can be open.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::ExtensionCommand;
use crate::state::{
    CatalogState, Command, FormatVersion, Outcome, PublicationId, Rejection, SubtreeSet,
};

/// Bytes of one open change's paths. Past this, their parents stand for them.
const MAX_PATH_SIZE: usize = 16 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenChanges {
    /// The number of the last `Prepare`.
    prepare_count: u64,
    paths_by_number: Arc<BTreeMap<u64, Arc<SubtreeSet>>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OpenChangeCommand {
    /// Opens a change of at most these paths. The outcome is its number.
    Prepare(Arc<SubtreeSet>),
    /// Closes the change with this number and applies the commit. The log skips it unless that change
    /// is open and has all of the commit's paths.
    Commit(u64, Box<Command>),
    Abort(Vec<u64>),
}

impl From<OpenChangeCommand> for Command {
    fn from(command: OpenChangeCommand) -> Self {
        Self::Extension(ExtensionCommand::OpenChanges(command))
    }
}

impl OpenChanges {
    pub fn is_empty(&self) -> bool {
        self.paths_by_number.is_empty()
    }

    pub fn iter_numbers(&self) -> impl Iterator<Item = u64> {
        self.paths_by_number.keys().copied()
    }

    pub fn iter_paths(&self) -> impl Iterator<Item = &SubtreeSet> {
        self.paths_by_number.values().map(Arc::as_ref)
    }

    /// Returns the new change's number.
    pub fn open(&mut self, paths: Arc<SubtreeSet>) -> u64 {
        self.prepare_count += 1;
        Arc::make_mut(&mut self.paths_by_number).insert(self.prepare_count, paths);
        self.prepare_count
    }

    pub fn close(&mut self, number: u64) {
        Arc::make_mut(&mut self.paths_by_number).remove(&number);
    }

    /// Tells whether a commit that changes `paths` may close the change `number`.
    pub fn covers(&self, number: u64, paths: &SubtreeSet) -> bool {
        (self.paths_by_number.get(&number)).is_some_and(|open| open.is_superset(paths))
    }
}

impl CatalogState {
    pub fn get_open_changes(&self) -> &OpenChanges {
        &self.records.open_changes
    }

    /// Returns the paths that `command` changes in this state, or `None` if it can change any response.
    pub fn list_changed_paths(&self, command: &Command) -> Option<SubtreeSet> {
        let id = match command {
            _ if self.get_format_version() < FormatVersion::SEVENTH => return None,
            Command::Timed(_, command)
            | Command::Extension(
                ExtensionCommand::Authorized { command, .. }
                | ExtensionCommand::UnlessAborted(_, command),
            ) => {
                return self.list_changed_paths(command);
            }
            Command::Commit { id, .. } => id,
            Command::CommitWithLimits(request) => &request.id,
            _ => return None,
        };
        self.list_draft_paths(*id)
    }

    /// Like [`Self::list_changed_paths`], for the commit of publication `id`.
    pub fn list_draft_paths(&self, id: PublicationId) -> Option<SubtreeSet> {
        // Without a draft, the commit only returns an outcome.
        let publication = (self.publications.get(&id)).map(|own| self.complete_publication(own));
        let Some(draft) = publication.as_ref().and_then(|own| own.draft.as_ref()) else {
            return Some(SubtreeSet::default());
        };
        draft.footprint.prefix.as_ref()?;
        let mut paths = draft.footprint.changed.clone();
        paths.limit_size(MAX_PATH_SIZE);
        Some(paths)
    }

    /// Returns whether the log skips `command` in this state, because read groups do not expect it.
    pub fn skips(&self, command: &Command) -> bool {
        match command {
            Command::Extension(ExtensionCommand::OpenChanges(OpenChangeCommand::Commit(
                number,
                commit,
            ))) => !(self.list_changed_paths(commit))
                .is_some_and(|paths| self.records.open_changes.covers(*number, &paths)),
            _ => self.get_read_groups().skips(command),
        }
    }

    /// Tells whether an open change can alter what `path` resolves to, or the listing there.
    pub fn is_affected_by_open_change(&self, path: &[u8]) -> bool {
        let changes = &self.records.open_changes;
        !changes.is_empty()
            && self.site.has_dependency(path, |dependency| {
                changes
                    .iter_paths()
                    .any(|paths| dependency.is_changed_by(paths))
            })
    }

    pub(super) fn apply_open_change_command(&mut self, command: OpenChangeCommand) -> Outcome {
        let changes = &mut self.records.open_changes;
        match command {
            OpenChangeCommand::Prepare(paths) => Ok(changes.open(paths)),
            OpenChangeCommand::Commit(number, command) => {
                if !changes.paths_by_number.contains_key(&number) {
                    return Err(Rejection::Refused(format!("change {number} is not open")));
                }
                changes.close(number);
                self.apply(*command)
            }
            OpenChangeCommand::Abort(numbers) => {
                numbers.into_iter().for_each(|number| changes.close(number));
                Ok(self.generation)
            }
        }
    }
}
