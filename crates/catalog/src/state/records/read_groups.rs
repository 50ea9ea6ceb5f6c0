//! The read groups of regional barriers, and the `Prepare` that suspends them during a change.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use splitkey_link::Endpoint;

use super::ExtensionCommand;
use crate::state::{CatalogState, Command, Outcome, Rejection};

/// One incarnation of an origin. Its endpoint is kept because it may leave the Raft membership.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupMember {
    pub node_id: u64,
    pub endpoint: Endpoint,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupLayout {
    /// By region.
    pub groups: BTreeMap<String, Vec<GroupMember>>,
    /// If set, a member uses its group only for this long after the start of a majority barrier.
    pub lease: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadGroups {
    layout: Arc<GroupLayout>,
    /// The number of the last `Prepare`.
    prepare_count: u64,
    is_prepare_open: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReadGroupCommand {
    /// Opens a `Prepare`, unless one is open.
    Prepare,
    /// Closes the `Prepare` with this number.
    Abort(u64),
    /// Closes the `Prepare` with this number and applies the command, if that `Prepare` is open.
    Commit(u64, Box<Command>),
    SetLayout(GroupLayout),
}

impl From<ReadGroupCommand> for Command {
    fn from(command: ReadGroupCommand) -> Self {
        Self::Extension(ExtensionCommand::ReadGroups(command))
    }
}

impl Command {
    /// Returns whether a regional barrier must see this command once any origin has applied it.
    pub(crate) fn needs_prepare(&self) -> bool {
        match self {
            Self::Commit { .. } | Self::CommitWithLimits(_) => true,
            Self::Extension(command) => command.changes_responses(),
            Self::Timed(_, command) => command.needs_prepare(),
            // A revocation is acknowledged after its commit, and a recovery has stopped all groups.
            Self::Revoke { .. } | Self::RecordHistoryLoss { .. } => false,
            // An origin that lacks it only withholds the date for longer.
            Self::ReleaseDate(_) => false,
            Self::Begin { .. }
            | Self::BeginScoped { .. }
            | Self::Abandon { .. }
            | Self::Stage { .. }
            | Self::Abort { .. }
            | Self::ExpireGenerations { .. }
            | Self::ExpireListedGenerations(_)
            | Self::ExpireHistory(_)
            | Self::AdvanceTime(_)
            | Self::RaiseFormat(_) => false,
        }
    }
}

impl ReadGroups {
    pub fn get_layout(&self) -> &GroupLayout {
        &self.layout
    }

    pub fn is_empty(&self) -> bool {
        self.layout.groups.is_empty()
    }

    pub fn get_open_prepare(&self) -> Option<u64> {
        self.is_prepare_open.then_some(self.prepare_count)
    }

    /// Returns the members of the group of the incarnation `node_id`.
    pub fn find_group(&self, node_id: u64) -> Option<&[GroupMember]> {
        let mut groups = self.layout.groups.values().map(Vec::as_slice);
        groups.find(|members| members.iter().any(|member| member.node_id == node_id))
    }

    /// Returns whether the log skips `command` in this state.
    pub fn skips(&self, command: &Command) -> bool {
        match command {
            Command::Extension(ExtensionCommand::ReadGroups(ReadGroupCommand::Commit(
                number,
                _,
            ))) => self.get_open_prepare() != Some(*number),
            _ => command.needs_prepare() && !self.is_empty(),
        }
    }

    /// Returns the command that a valid `Commit` holds.
    pub fn apply(&mut self, command: ReadGroupCommand) -> Result<Option<Command>, Rejection> {
        match command {
            ReadGroupCommand::Prepare => {
                self.prepare_count += u64::from(!self.is_prepare_open);
                self.is_prepare_open = true;
            }
            ReadGroupCommand::Abort(number) => self.is_prepare_open &= number != self.prepare_count,
            ReadGroupCommand::Commit(number, command) => {
                if self.get_open_prepare() != Some(number) {
                    return Err(Rejection::Refused(format!("Prepare {number} is not open")));
                }
                self.is_prepare_open = false;
                return Ok(Some(*command));
            }
            ReadGroupCommand::SetLayout(layout) => self.layout = Arc::new(layout),
        }
        Ok(None)
    }
}

impl CatalogState {
    pub fn get_read_groups(&self) -> &ReadGroups {
        &self.records.read_groups
    }

    pub(super) fn apply_read_group_command(&mut self, command: ReadGroupCommand) -> Outcome {
        match self.records.read_groups.apply(command)? {
            Some(prepared) => self.apply(prepared),
            None => Ok(self.generation),
        }
    }
}
