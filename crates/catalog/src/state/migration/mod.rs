//! Catalogs in formats 1 to 6, and their one-way migration to format 7.
//!
//! Every log starts in the [frozen](frozen) state machine. While it runs, the fields of
//! [`CatalogState`] are a view of it, which serves every read. The first command that needs format 7
//! makes that view the state, and only the live state machine applies commands from then on.

mod command_formats;
mod commit_log;
mod conversion;
mod dates;
mod frozen;
mod history;

use std::{
    collections::BTreeSet,
    ops::ControlFlow,
    sync::{Arc, OnceLock},
};

pub(super) use frozen::FrozenState;
use splitkey_store::BlobRef;

use super::{CatalogState, Command, Expiry, FormatVersion, History, HistoryExpiry, Outcome};

#[derive(Clone)]
pub(super) struct EarlierFormat {
    pub state: Arc<FrozenState>,
    /// Converted at its first use, so that the replay of a log converts none.
    history: Arc<OnceLock<History>>,
}

/// The state before the first entry of a log.
impl Default for CatalogState {
    fn default() -> Self {
        Self::from_frozen(Arc::default())
    }
}

impl CatalogState {
    /// Returns an empty catalog in the latest format.
    pub fn new() -> Self {
        let mut state = Self::default();
        state.migrate_to_live_format();
        state.eighth_records = Some(Default::default());
        state
    }

    pub fn get_format_version(&self) -> FormatVersion {
        match (&self.earlier_format, &self.eighth_records) {
            (Some(earlier), _) => earlier.state.format_version,
            (None, None) => FormatVersion::SEVENTH,
            (None, Some(_)) => FormatVersion::EIGHTH,
        }
    }

    /// Applies `command` in the frozen state machine, or returns it for the live one.
    pub(super) fn apply_in_earlier_format(
        &mut self,
        command: Command,
    ) -> ControlFlow<Outcome, Command> {
        if self.earlier_format.is_some() && command.get_format_version() >= FormatVersion::SEVENTH {
            self.migrate_to_live_format();
        }
        let Some(mut earlier) = self.earlier_format.take() else {
            return ControlFlow::Continue(command);
        };
        // While the view shares the frozen state's parts, each change would copy them.
        let view = std::mem::take(self);
        let (mut archives, previous_version) = (
            view.archives.clone(),
            (view.generation, view.expiry_version),
        );
        drop(view);
        let frozen = Arc::make_mut(&mut earlier.state);
        let outcome = frozen.apply(command);
        if (frozen.generation, frozen.get_expiry_version()) != previous_version {
            (archives, earlier.history) = (frozen.convert_archives(), Arc::default());
        }
        *self = Self::create_view(earlier, archives);
        ControlFlow::Break(outcome)
    }

    pub(super) fn migrate_to_live_format(&mut self) {
        if let Some(EarlierFormat { mut state, .. }) = self.earlier_format.take() {
            // The conversion needs what the raises to the earlier formats record. They reject nothing
            // that the conversion does not make conflict.
            let _ = Arc::make_mut(&mut state).apply(Command::RaiseFormat(FormatVersion::SIXTH));
            *self = Self::from_frozen(state.clone());
            self.records.commit_log = Arc::new(self.convert_commit_log());
            (self.history, self.earlier_format) = (Arc::new(state.convert_history()), None);
            self.record_migration_dates();
            self.rebuild_drafts(state.clone_base_trees());
        }
    }

    pub(super) fn get_history(&self) -> &History {
        match &self.earlier_format {
            Some(earlier) => earlier
                .history
                .get_or_init(|| earlier.state.create_history_view()),
            None => &self.history,
        }
    }

    /// Returns the command for `expiries` that needs no later format, or `None` if it would have no
    /// effect. Before format 7, a generation keeps the whole site until no archive needs it.
    pub fn create_expiry_command(&self, expiries: Vec<HistoryExpiry>) -> Option<Command> {
        if expiries.is_empty() || self.earlier_format.is_none() {
            return (!expiries.is_empty()).then_some(Command::ExpireHistory(expiries));
        }
        let current = self.resolve_generation(self.generation);
        let expired = self
            .get_history()
            .clone()
            .expire_versions(&expiries, current);
        let expiries = Vec::from_iter(expired.into_iter().map(|number| (number, Expiry::Whole)));
        (!expiries.is_empty()).then_some(Command::ExpireListedGenerations(expiries))
    }

    /// Like [`Self::apply`], for the log entry at `(term, index)`.
    pub(crate) fn apply_entry(&mut self, command: Command, position: (u64, u64)) -> Outcome {
        let previous_format = self.get_format_version();
        let outcome = self.apply(command);
        // Later requests are from a lost log: `restore` of release 0.3.0 kept them.
        if previous_format < FormatVersion::FIFTH
            && self.get_format_version() >= FormatVersion::FIFTH
        {
            Arc::make_mut(&mut self.records.last_requests)
                .retain(|_, id| (id.term, id.index) <= position);
            if let Some(earlier) = &mut self.earlier_format {
                Arc::make_mut(&mut earlier.state)
                    .extensions_v3
                    .last_requests = self.records.last_requests.clone();
            }
        }
        outcome
    }

    /// Whether a command may name its author without raising the format.
    pub fn supports_authorization(&self) -> bool {
        self.get_format_version() >= FormatVersion::FIFTH
    }

    /// Like [`Self::get_lifted_blobs`], also before catalog format 5, where it reads every generation.
    pub fn list_lifted_blobs(&self) -> Arc<BTreeSet<BlobRef>> {
        let mut state = self.clone();
        if self.get_format_version() < FormatVersion::FIFTH {
            state.migrate_to_live_format();
        }
        state.records.lifted_blobs
    }

    /// Whether no origin can serve a listing's date with the markup of release 0.2.0.
    pub fn has_unique_listing_markup(&self) -> bool {
        self.get_format_version() >= FormatVersion::THIRD
    }

    /// Whether repeated uploads can be recorded without raising the format.
    pub fn supports_repeated_uploads(&self) -> bool {
        self.get_format_version() >= FormatVersion::SIXTH
    }
}
