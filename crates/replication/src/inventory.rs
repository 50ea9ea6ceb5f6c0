//! Compares an origin's store with the catalog: which blobs are missing, and which are garbage.
//! All methods block.

use std::io;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use splitkey_catalog::CatalogState;
use splitkey_store::{BlobRef, BlobStore};

pub(super) struct Inventory {
    store: BlobStore,
    /// The newest state whose retained blobs are each stored or in `missing`.
    checked_state: Mutex<CatalogState>,
    missing: Mutex<FxHashSet<BlobRef>>,
    /// While an audit runs, the blobs that were reported present since it began.
    protected: Mutex<Option<FxHashSet<BlobRef>>>,
}

/// Stands for a blob in sets of millions, at 16 bytes instead of 40.
fn abbreviate_blob(blob: BlobRef) -> u128 {
    u128::from_le_bytes(std::array::from_fn(|index| blob.hash.0[index])) ^ u128::from(blob.size)
}

impl Inventory {
    pub fn new(store: BlobStore) -> Self {
        Self {
            store,
            checked_state: Mutex::default(),
            missing: Mutex::default(),
            protected: Mutex::default(),
        }
    }

    /// Returns those of `blobs` that are not stored. The others survive the audit in progress,
    /// whose state may predate their reservation.
    pub fn find_missing(&self, mut blobs: Vec<BlobRef>) -> Vec<BlobRef> {
        if let Some(protected) = &mut *self.protected.lock() {
            protected.extend(&blobs);
        }
        blobs.retain(|blob| !self.store.contains(*blob));
        blobs
    }

    pub fn record_damage(&self, blob: BlobRef) {
        self.missing.lock().insert(blob);
    }

    pub fn record_repair(&self, attempted: &[BlobRef], unrepaired: &[BlobRef]) {
        let mut missing = self.missing.lock();
        for blob in attempted {
            missing.remove(blob);
        }
        missing.extend(unrepaired);
    }

    /// Counts the blobs that were missing when they were last examined.
    pub fn count_missing(&self) -> usize {
        let _examination = self.checked_state.lock();
        self.missing.lock().len()
    }

    /// Returns the retained blobs of `state` that are not stored. The store is listed for the
    /// first state that is not empty; later calls examine the generations added since.
    pub fn list_missing(&self, state: &CatalogState) -> io::Result<Vec<BlobRef>> {
        let mut checked_state = self.checked_state.lock();
        let (mut unlisted, mut candidates) = (Vec::new(), Vec::new());
        if checked_state.generation() == 0 {
            unlisted = self.find_unlisted(state)?;
        } else {
            state.visit_retained_blobs(&checked_state, |blob| candidates.push(blob));
        }
        if checked_state.generation() < state.generation() {
            *checked_state = state.clone();
        }
        candidates.extend(std::mem::take(&mut *self.missing.lock()));
        candidates.retain(|blob| !self.store.contains(*blob));
        let mut missing = self.missing.lock();
        missing.extend(unlisted.into_iter().chain(candidates));
        Ok(missing.iter().copied().collect())
    }

    fn find_unlisted(&self, state: &CatalogState) -> io::Result<Vec<BlobRef>> {
        let mut listed = self
            .store
            .list()
            .map(|blob| blob.map(abbreviate_blob))
            .collect::<io::Result<Vec<_>>>()?;
        listed.sort_unstable();
        let mut unlisted = Vec::new();
        state.visit_retained_blobs(&CatalogState::default(), |blob| {
            if listed.binary_search(&abbreviate_blob(blob)).is_err() {
                unlisted.push(blob);
            }
        });
        Ok(unlisted)
    }

    /// Deletes the blobs that no generation, publication or response refers to, returns their
    /// count, and finds retained blobs whose files have vanished. `read_state` must be a
    /// linearizable read: its state then has every reservation made before the audit began, and
    /// `find_missing` protects the blobs of later ones. Only one audit may run at a time.
    pub fn run_audit(
        &self,
        read_state: impl FnOnce() -> anyhow::Result<CatalogState>,
    ) -> anyhow::Result<usize> {
        *self.protected.lock() = Some(FxHashSet::default());
        let result = read_state().and_then(|state| Ok(self.audit_state(&state)?));
        *self.protected.lock() = None;
        result
    }

    fn audit_state(&self, state: &CatalogState) -> io::Result<usize> {
        let (mut retained, mut reserved) = (Vec::new(), Vec::new());
        state.visit_retained_blobs(&CatalogState::default(), |blob| {
            retained.push(abbreviate_blob(blob))
        });
        for (id, _) in state.iter_publications() {
            for batch in state.get_reserved_blobs(id).unwrap_or_default() {
                reserved.extend(batch.iter().copied().map(abbreviate_blob));
            }
        }
        retained.sort_unstable();
        reserved.sort_unstable();
        let is_retained = |blob| retained.binary_search(&abbreviate_blob(blob)).is_ok();
        let is_reserved = |blob| reserved.binary_search(&abbreviate_blob(blob)).is_ok();

        let mut deleted_count = 0;
        for blob in self.store.list() {
            let blob = blob?;
            // The lock is held during the removal.
            if !is_retained(blob)
                && !is_reserved(blob)
                && let Some(protected) = &*self.protected.lock()
                && !protected.contains(&blob)
            {
                deleted_count += usize::from(self.store.remove(blob)?);
            }
        }

        let unlisted = self.find_unlisted(state)?;
        // Blobs that `state` predates are dropped here, and found again from `checked_state`.
        let mut checked_state = self.checked_state.lock();
        *checked_state = state.clone();
        let mut missing = self.missing.lock();
        // Origins do not keep reserved blobs replicated, so such a blob may be impossible to fetch.
        missing.retain(|blob| is_retained(*blob));
        missing.extend(unlisted);
        Ok(deleted_count)
    }
}

#[cfg(test)]
mod tests {
    use splitkey_catalog::state::{CatalogPath, Change, Command, Content, PublicationId};

    use super::*;

    #[test]
    fn blob_that_is_only_reserved_is_kept_but_not_missing() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let (stored, absent) = (store.insert(b"a").unwrap(), BlobRef::from_content(b"b"));
        let id = PublicationId {
            base_generation: 0,
            nonce: 1,
        };
        let changes = [("a", stored), ("b", absent)].map(|(path, blob)| {
            Change::Put(
                CatalogPath::parse(path).unwrap(),
                Content::File(blob).into(),
            )
        });
        let mut state = CatalogState::default();
        state.apply(Command::Begin { id, time: 1 }).unwrap();
        let command = Command::Stage {
            id,
            batch_index: 0,
            changes: changes.into(),
        };
        state.apply(command).unwrap();

        let inventory = Inventory::new(store);
        inventory.record_damage(absent);
        assert_eq!(inventory.run_audit(|| Ok(state.clone())).unwrap(), 0);
        assert_eq!(inventory.list_missing(&state).unwrap(), []);
    }

    #[test]
    fn audit_spares_a_blob_that_was_counted_after_its_state_was_read() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let [counted, garbage] = [b"a", b"b"].map(|content| store.insert(content).unwrap());
        let inventory = Inventory::new(store.clone());
        assert!(inventory.run_audit(|| anyhow::bail!("no quorum")).is_err());
        assert!(store.contains(garbage));

        let deleted_count = inventory.run_audit(|| {
            assert_eq!(inventory.find_missing(vec![counted]), []);
            Ok(CatalogState::default())
        });
        assert_eq!(deleted_count.unwrap(), 1);
        assert!(store.contains(counted) && !store.contains(garbage));
    }
}
