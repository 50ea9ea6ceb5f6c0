//! Tells edges which content is taken down, at a cost that follows the changes of that list.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use splitkey_catalog::CatalogState;
use splitkey_link::{
    fill::takedown::{PollTakedownChanges, PollTakedowns, TakedownChange, TakedownList},
    rpc::Routes,
};
use tokio::sync::watch;

/// More than can be committed between two polls of an edge.
const MAX_CHANGE_COUNT: usize = 1024;

/// The latest changes, oldest first, each with the version that it follows.
#[derive(Default)]
struct ChangeLog(VecDeque<(u64, TakedownChange)>);

impl ChangeLog {
    fn list_changes_since(&self, version: u64) -> Option<Vec<TakedownChange>> {
        if self
            .0
            .back()
            .is_none_or(|(_, last)| last.version <= version)
        {
            return Some(Vec::new());
        }
        let start = self.0.iter().rposition(|(base, _)| *base == version)?;
        let changes = self.0.range(start..).map(|(_, change)| change);
        let blob_counts =
            (changes.clone()).map(|change| change.added_blobs.len() + change.lifted_blobs.len());
        (blob_counts.sum::<usize>() <= PollTakedownChanges::MAX_BLOB_COUNT)
            .then(|| changes.cloned().collect())
    }
}

async fn record_changes(
    mut states: watch::Receiver<Arc<CatalogState>>,
    log: Arc<Mutex<ChangeLog>>,
) {
    let (mut old_version, mut old_blobs) = (0, BTreeSet::new());
    loop {
        let has_changed = |state: &Arc<CatalogState>| state.get_takedown_version() != old_version;
        let Ok(state) = states
            .wait_for(has_changed)
            .await
            .map(|state| state.clone())
        else {
            return;
        };
        let (version, blobs) = (state.get_takedown_version(), state.get_takedowns());
        let change = TakedownChange {
            version,
            added_blobs: blobs.difference(&old_blobs).copied().collect(),
            lifted_blobs: old_blobs.difference(blobs).copied().collect(),
        };
        let changes = &mut log.lock().0;
        if changes.len() == MAX_CHANGE_COUNT {
            changes.pop_front();
        }
        changes.push_back((old_version, change));
        (old_version, old_blobs) = (version, blobs.clone());
    }
}

pub(super) fn add_routes(routes: Routes, states: watch::Receiver<Arc<CatalogState>>) -> Routes {
    let log = Arc::<Mutex<ChangeLog>>::default();
    splitkey_link::spawn_supervised(record_changes(states.clone(), log.clone()));
    routes
        .add_rpc(PollTakedownChanges, async move |_, known_version| {
            Ok(log.lock().list_changes_since(known_version))
        })
        .add_rpc(PollTakedowns, async move |_, known_version| {
            let state = states.borrow().clone();
            let version = state.get_takedown_version();
            Ok((version > known_version).then(|| TakedownList {
                version,
                blobs: state.get_takedowns().iter().copied().collect(),
            }))
        })
}
