//! Bounds the responses that a command changes, without applying it.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    CatalogPath, CatalogState, Command, ExtensionCommand, FormatVersion, OpenChangeCommand,
    Provenance, PublicationId, SubtreeSet,
};

#[derive(Clone)]
pub enum ResponseEffect {
    None,
    /// Opens or renews a publication with this prefix, and may stage a batch.
    Begin(PublicationId, Option<CatalogPath>),
    Stage(PublicationId),
    /// Opens a change of these paths.
    Prepare(Arc<SubtreeSet>),
    /// Changes only paths that a `Prepare` has named.
    PreparedCommit,
    Commit(PublicationId),
    /// May change any response, who is served, or the proofs of a read barrier.
    SiteWide,
}

impl ResponseEffect {
    /// Tells whether the state before the command gives the same responses as the state after it.
    pub fn is_neutral(&self) -> bool {
        !matches!(
            self,
            Self::PreparedCommit | Self::Commit(_) | Self::SiteWide
        )
    }
}

impl Command {
    pub fn get_response_effect(&self) -> ResponseEffect {
        match self {
            Self::Begin { id, .. } => {
                ResponseEffect::Begin(*id, Provenance::for_whole_site().prefix)
            }
            Self::BeginScoped { id, provenance, .. } => {
                ResponseEffect::Begin(*id, provenance.prefix.clone())
            }
            Self::Stage { id, .. } => ResponseEffect::Stage(*id),
            Self::Commit { id, .. } => ResponseEffect::Commit(*id),
            Self::CommitWithLimits(request) => ResponseEffect::Commit(request.id),
            Self::Timed(_, command) => command.get_response_effect(),
            Self::Extension(command) => command.get_response_effect(),
            Self::Abandon { .. }
            | Self::Abort { .. }
            | Self::ExpireGenerations { .. }
            | Self::ExpireHistory(_)
            | Self::AdvanceTime(_)
            | Self::ReleaseDate(_) => ResponseEffect::None,
            _ => ResponseEffect::SiteWide,
        }
    }
}

impl ExtensionCommand {
    fn get_response_effect(&self) -> ResponseEffect {
        match self {
            Self::Authorized { command, .. } | Self::UnlessAborted(_, command) => {
                command.get_response_effect()
            }
            Self::BeginStaged(commands) => {
                match commands.each_ref().map(Command::get_response_effect) {
                    [
                        ResponseEffect::Begin(id, prefix),
                        ResponseEffect::Stage(staged_id),
                    ] if id == staged_id => ResponseEffect::Begin(id, prefix),
                    _ => ResponseEffect::SiteWide,
                }
            }
            Self::OpenChanges(OpenChangeCommand::Prepare(paths)) => {
                ResponseEffect::Prepare(paths.clone())
            }
            Self::OpenChanges(OpenChangeCommand::Commit(..)) => ResponseEffect::PreparedCommit,
            Self::OpenChanges(OpenChangeCommand::Abort(_))
            | Self::Bucket(_)
            | Self::Claim(_)
            | Self::RecordStoredBlobs { .. }
            | Self::RecordRepeatedUploads(_) => ResponseEffect::None,
            _ => ResponseEffect::SiteWide,
        }
    }
}

impl CatalogState {
    /// `effects` are those of the next commands. Returns a copy whose open changes also have every path that
    /// the first few of them change or prepare, and the number of those commands. Reads no page.
    pub fn open_pending_changes<'a>(
        &self,
        effects: impl IntoIterator<Item = &'a ResponseEffect>,
    ) -> (Self, usize) {
        let (mut state, mut command_count) = (self.clone(), 0);
        // The publications whose drafts in `self` are outdated, each with the prefixes of its `Begin`s.
        let mut staged = BTreeMap::<_, Vec<_>>::new();
        for effect in effects {
            let paths = match effect {
                _ if self.get_format_version() < FormatVersion::SEVENTH => break,
                ResponseEffect::SiteWide => break,
                ResponseEffect::None | ResponseEffect::PreparedCommit => None,
                ResponseEffect::Begin(id, prefix) => {
                    staged.entry(*id).or_default().push(prefix);
                    None
                }
                ResponseEffect::Stage(id) => {
                    staged.entry(*id).or_default();
                    None
                }
                ResponseEffect::Prepare(paths) => Some(paths.clone()),
                ResponseEffect::Commit(id) => match self.bound_commit_paths(*id, staged.get(id)) {
                    Some(paths) => Some(paths.into()),
                    None => break,
                },
            };
            if let Some(paths) = paths {
                state.records.open_changes.open(paths);
            }
            command_count += 1;
        }
        (state, command_count)
    }

    /// Returns `None` if the commit of `id` can change any response. `later_prefixes` is set if a `Begin` or a
    /// `Stage` of `id` precedes that commit.
    fn bound_commit_paths(
        &self,
        id: PublicationId,
        later_prefixes: Option<&Vec<&Option<CatalogPath>>>,
    ) -> Option<SubtreeSet> {
        let publication = self.publications.get(&id);
        let draft = publication.and_then(|own| own.draft.as_ref());
        if later_prefixes.is_none() && draft.is_none_or(|draft| !draft.is_incomplete) {
            return self.list_draft_paths(id);
        }
        let own_prefix = publication.map(|own| &own.provenance.prefix);
        let mut paths = SubtreeSet::default();
        for prefix in (later_prefixes.into_iter().flatten().copied()).chain(own_prefix) {
            paths.insert(prefix.as_ref()?, usize::MAX);
        }
        Some(paths)
    }
}
