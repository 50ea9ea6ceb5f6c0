//! Applies commands again without the changes that none of them commits, so that those need no page. Each commit
//! keeps its effect (journal/catalog-on-disk.md).

use std::{collections::BTreeSet, io, sync::Arc};

use super::{
    BucketCommand, CatalogState, Command, CommitRequest, ExtensionCommand, OpenChangeCommand,
    OrderedCommand, PublicationId, ReadGroupCommand, publication::Phase,
};

#[derive(Default)]
pub(crate) struct PartialReplay {
    committed_ids: BTreeSet<PublicationId>,
    has_omitted_batch: bool,
}

/// Calls `visit` with `command`, or with the commands that it wraps.
fn visit_commands(command: &mut Command, visit: &mut impl FnMut(&mut Command)) {
    match command {
        Command::Timed(_, command)
        | Command::Extension(
            ExtensionCommand::Authorized { command, .. }
            | ExtensionCommand::UnlessAborted(_, command)
            | ExtensionCommand::OpenChanges(OpenChangeCommand::Commit(_, command))
            | ExtensionCommand::ReadGroups(ReadGroupCommand::Commit(_, command))
            | ExtensionCommand::Ordered(OrderedCommand {
                command: Some(command),
                ..
            }),
        ) => visit_commands(command, visit),
        Command::Extension(ExtensionCommand::BeginStaged(commands)) => {
            (commands.iter_mut()).for_each(|command| visit_commands(command, visit))
        }
        command => visit(command),
    }
}

fn discard_drafts(state: &mut CatalogState, is_discarded: impl Fn(&PublicationId) -> bool) {
    for (id, publication) in Arc::make_mut(&mut state.publications) {
        if publication.can_commit() && is_discarded(id) {
            Arc::make_mut(publication).discard_draft(Phase::Conflicted);
        }
    }
}

impl PartialReplay {
    /// Must be called with every command before the first is applied.
    pub fn record_commit(&mut self, mut command: Command) {
        visit_commands(&mut command, &mut |command| {
            if let Command::Commit { id, .. }
            | Command::CommitWithLimits(CommitRequest { id, .. }) = command
            {
                self.committed_ids.insert(*id);
            }
        });
    }

    /// Changes `command`, and the `state` to which it is applied next. Fails if its effect may depend on an
    /// omitted batch.
    pub fn prepare_command(
        &mut self,
        state: &mut CatalogState,
        command: &mut Command,
    ) -> io::Result<()> {
        discard_drafts(state, |id| !self.committed_ids.contains(id));
        let mut releases_blobs = false;
        visit_commands(command, &mut |command| match command {
            // The draft's date would need the page of the prefix.
            Command::BeginScoped { id, provenance, .. } if !self.committed_ids.contains(id) => {
                provenance.prefix = None
            }
            Command::Stage { id, changes, .. } if !self.committed_ids.contains(id) => {
                (*changes, self.has_omitted_batch) = (Arc::default(), true)
            }
            // An omitted batch may have been rejected, which has started an epoch.
            Command::Commit {
                durability_epoch, ..
            }
            | Command::CommitWithLimits(CommitRequest {
                durability_epoch, ..
            }) => {
                state.records.durability_epoch = state.get_durability_epoch().max(*durability_epoch)
            }
            Command::Extension(ExtensionCommand::Bucket(BucketCommand::ReleaseBlobs {
                ..
            })) => releases_blobs = true,
            _ => {}
        });
        match releases_blobs && self.has_omitted_batch {
            true => Err(io::Error::other(
                "a release of blobs depends on an open publish",
            )),
            false => Ok(()),
        }
    }

    /// Follows the last command.
    pub fn finish(state: &mut CatalogState) {
        discard_drafts(state, |_| true);
    }
}
