//! Applies commands again without the changes that none of them commits, so that those need no page. Each commit
//! keeps its effect (journal/catalog-on-disk.md).

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use super::{
    BucketCommand, CatalogState, Command, CommitRequest, ExtensionCommand, OpenChangeCommand,
    OrderedCommand, PublicationId, ReadGroupCommand,
    publication::{MAX_PUBLICATION_COUNT_PER_AUTHOR, Phase},
};

#[derive(Default)]
pub(crate) struct PartialReplay {
    committed_ids: BTreeSet<PublicationId>,
    has_omitted_batch: bool,
    /// The durability epoch before the first command.
    first_epoch: Option<u64>,
    /// The epoch in which each publication was first opened.
    opening_epochs: BTreeMap<PublicationId, u64>,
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
        let current_epoch = state.get_durability_epoch();
        let first_epoch = *self.first_epoch.get_or_insert(current_epoch);
        for (id, publication) in state.publications.iter() {
            (self.opening_epochs.entry(*id)).or_insert(publication.opened_in_epoch);
        }
        // A publication whose batch was rejected stays open here, and could displace another.
        let mut is_uncertain = state.publications.len() >= MAX_PUBLICATION_COUNT_PER_AUTHOR;
        visit_commands(command, &mut |command| match command {
            // The draft's date would need the page of the prefix.
            Command::BeginScoped { id, provenance, .. } if !self.committed_ids.contains(id) => {
                provenance.prefix = None
            }
            Command::Stage { id, changes, .. } if !self.committed_ids.contains(id) => {
                (*changes, self.has_omitted_batch) = (Arc::default(), true)
            }
            // Rejected batches start epochs, so later ones have other numbers here. A count is valid unless
            // its publication has been opened again.
            Command::Commit {
                id,
                durability_epoch,
                ..
            }
            | Command::CommitWithLimits(CommitRequest {
                id,
                durability_epoch,
                ..
            }) if *durability_epoch >= first_epoch => {
                *durability_epoch = current_epoch;
                is_uncertain |= (state.publications.get(id)).is_some_and(|own| {
                    own.can_commit() && own.opened_in_epoch != self.opening_epochs[id]
                });
            }
            // A staged blob is protected from it.
            Command::Extension(ExtensionCommand::Bucket(BucketCommand::ReleaseBlobs {
                ..
            })) => is_uncertain |= self.has_omitted_batch,
            _ => {}
        });
        match is_uncertain {
            true => Err(io::Error::other(
                "a later entry depends on a publish that needs an unreadable page",
            )),
            false => Ok(()),
        }
    }

    /// Follows the last command.
    pub fn finish(state: &mut CatalogState) {
        discard_drafts(state, |_| true);
    }
}
