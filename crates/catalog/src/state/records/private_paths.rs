//! The paths that publishes have withdrawn as private, which a rollback must not restore.

use std::{collections::BTreeMap, sync::Arc};

use crate::state::{CatalogPath, CatalogState, Change};

/// By the generation that has withdrawn them, the paths' common prefix and the paths.
pub type Withdrawals = Arc<BTreeMap<u64, (CatalogPath, Arc<[CatalogPath]>)>>;

impl CatalogState {
    /// Iterates over the private paths that were withdrawn after the retained `generation`.
    pub fn iter_private_paths(&self, generation: u64) -> impl Iterator<Item = &CatalogPath> {
        let later = self
            .records
            .withdrawals
            .range(generation.saturating_add(1)..);
        later.flat_map(|(_, (_, paths))| paths.iter())
    }

    /// `batches` are the changes of the current generation.
    pub(in crate::state) fn record_private_paths(&mut self, batches: &[Arc<[Change]>]) {
        let changes = batches.iter().flat_map(|batch| batch.iter());
        let paths = Vec::from_iter(changes.filter_map(|change| match change {
            Change::MarkPrivate(path) => Some(path.clone()),
            _ => None,
        }));
        if !paths.is_empty() {
            let withdrawal = (CatalogPath::find_common_prefix(&paths), paths.into());
            Arc::make_mut(&mut self.records.withdrawals).insert(self.generation, withdrawal);
        }
    }

    /// Discards the withdrawals whose paths no earlier version has.
    pub(in crate::state) fn expire_private_paths(&mut self) {
        let mut withdrawals = std::mem::take(&mut self.records.withdrawals);
        Arc::make_mut(&mut withdrawals).retain(|number, (prefix, _)| {
            (self.iter_past_versions(0)).any(|version| {
                version.generation < *number && version.tree.get_entry(prefix).is_some()
            })
        });
        self.records.withdrawals = withdrawals;
    }
}
