//! Compares an origin's store with the catalog: which blobs are missing, and which are garbage.
//! All methods block.

use std::{convert::Infallible, io, ops::ControlFlow, path::PathBuf, sync::Arc, time::Instant};

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashSet;
use splitkey_catalog::{
    BlobIndex, CatalogState, RetainedBlobs, catch_read_error, state::StorePhase,
};
use splitkey_store::{BlobRef, BlobStore, is_small};

use super::{audit_cursor::AuditCursor, peer_holds::PeerHolds};

/// Work on millions of blobs holds the names of one of this many parts at a time.
pub(super) const PART_COUNT: u8 = 64;

/// The result of [`Inventory::examine_store`] stays valid for this multiple of its duration.
const EXAMINATION_VALIDITY_FACTOR: u32 = 10;

/// Each batch takes one `stat` for each pack.
const EXAMINATION_BATCH_LENGTH: usize = 1 << 18;

pub(super) fn get_part(blob: BlobRef) -> u8 {
    blob.hash.0[0] % PART_COUNT
}

pub(super) struct Inventory {
    store: BlobStore,
    index: Arc<BlobIndex>,
    /// Held during an audit.
    audit_cursor: Mutex<AuditCursor>,
    /// The newest state whose retained blobs are each stored or in `missing`.
    checked_state: Mutex<CatalogState>,
    /// Holds only retained blobs of `checked_state`: other origins may have deleted the rest, which
    /// could then never be repaired.
    missing: Mutex<FxHashSet<BlobRef>>,
    /// When the last result of `examine_store` expires. Held during an examination.
    examination_expiry: Mutex<Instant>,
    /// Held while `protected` is set.
    deletion_lock: Mutex<()>,
    /// While an audit runs, the blobs that were reported present since it began.
    protected: Mutex<Option<FxHashSet<BlobRef>>>,
    pub announced_holds: PeerHolds,
    /// Apart from `announced_holds`, so that a delayed announcement cannot replace a later reply.
    pub queried_holds: PeerHolds,
}

/// Stands for a blob in sets of millions, at 16 bytes instead of 40.
pub(super) fn abbreviate_blob(blob: BlobRef) -> u128 {
    u128::from_le_bytes(std::array::from_fn(|index| blob.hash.0[index])) ^ u128::from(blob.size)
}

pub(super) fn iter_reserved_blobs(state: &CatalogState) -> impl Iterator<Item = BlobRef> {
    (state.iter_publications())
        .flat_map(|(id, _)| state.get_reserved_blobs(id).unwrap_or_default())
        .flat_map(|batch| batch.iter().copied())
}

impl Inventory {
    pub fn new(store: BlobStore, index: Arc<BlobIndex>) -> Self {
        Self {
            store,
            audit_cursor: Mutex::new(AuditCursor::new(index.subscribe_to_releases())),
            index,
            checked_state: Mutex::default(),
            missing: Mutex::default(),
            examination_expiry: Mutex::new(Instant::now()),
            deletion_lock: Mutex::default(),
            protected: Mutex::default(),
            announced_holds: PeerHolds::default(),
            queried_holds: PeerHolds::default(),
        }
    }

    /// Returns those of `blobs` that `state` retains.
    pub fn select_retained(
        &self,
        blobs: impl IntoIterator<Item = BlobRef>,
        state: &CatalogState,
    ) -> io::Result<Vec<BlobRef>> {
        let mut blobs = Vec::from_iter(blobs);
        if !blobs.is_empty() {
            let retained = self.index.get_blobs(state)?;
            // In this order, each page of the index is read once.
            blobs.sort_unstable();
            blobs.retain(|blob| retained.contains(*blob));
        }
        Ok(blobs)
    }

    /// Returns the retained blobs of `state`, or none if they are all in the bucket.
    pub fn get_local_blobs(&self, state: &CatalogState) -> io::Result<RetainedBlobs> {
        match state.get_store_phase() {
            StorePhase::Bucket => Ok(RetainedBlobs::default()),
            _ => self.index.get_blobs(state),
        }
    }

    /// Iterates over the retained blobs of `state` that the origins' disks must have.
    fn iter_local_blobs(&self, state: &CatalogState) -> io::Result<impl Iterator<Item = BlobRef>> {
        let blobs = self.get_local_blobs(state)?.iter_after(None);
        Ok(blobs.filter(|blob| state.needs_local_copy(*blob)))
    }

    /// Returns those of `blobs` that are not stored. The others survive the audit in progress,
    /// whose state may predate their reservation.
    pub fn find_missing(&self, blobs: Vec<BlobRef>) -> Vec<BlobRef> {
        if let Some(protected) = &mut *self.protected.lock() {
            protected.extend(&blobs);
        }
        self.store.select_absent(blobs)
    }

    /// Tells whether `blob` was missing when it was last examined. Does not wait for the disk.
    pub fn is_known_missing(&self, blob: BlobRef) -> bool {
        self.missing.lock().contains(&blob)
    }

    /// Does not block, and may return true while the set changes.
    pub fn may_have_missing(&self) -> bool {
        (self.missing.try_lock()).is_none_or(|missing| !missing.is_empty())
    }

    pub fn record_repair(&self, attempted: &[BlobRef], unrepaired: &[BlobRef]) {
        let unrepaired = FxHashSet::from_iter(unrepaired);
        let mut missing = self.missing.lock();
        for blob in attempted.iter().filter(|blob| !unrepaired.contains(blob)) {
            missing.remove(blob);
        }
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
        let result = catch_read_error(|| self.update_missing(&mut checked_state, state));
        // `missing` may be incomplete after an error, so the next call lists the store again.
        (result.unwrap_or_else(|error| Err(error.into())))
            .inspect_err(|_| *checked_state = CatalogState::default())
    }

    fn update_missing(
        &self,
        checked_state: &mut CatalogState,
        state: &CatalogState,
    ) -> io::Result<Vec<BlobRef>> {
        let (mut unlisted, mut candidates) = (Vec::new(), Vec::new());
        let get_phase_version =
            |state: &CatalogState| state.get_bucket().get_summary().phase_version;
        let has_new_phase = get_phase_version(checked_state) < get_phase_version(state);
        if checked_state.generation() == 0 || has_new_phase {
            unlisted = self.find_unlisted(state)?;
        } else {
            state.visit_local_blobs(checked_state, |blob| candidates.push(blob));
        }
        let has_expired = checked_state.get_expiry_version() < state.get_expiry_version()
            || checked_state.get_takedown_version() < state.get_takedown_version();
        if has_expired || has_new_phase || checked_state.generation() < state.generation() {
            *checked_state = state.clone();
        }
        let mut unverified = self.store.take_damage_reports();
        for blob in unlisted.iter().chain(&candidates) {
            unverified.remove(blob);
        }
        unverified.retain(|blob| !self.store.contains(*blob));
        for blobs in [&mut *self.missing.lock(), &mut unverified] {
            blobs.retain(|blob| checked_state.needs_local_copy(*blob));
        }
        let previous = std::mem::take(&mut *self.missing.lock());
        if has_expired {
            unverified.extend(previous);
        } else {
            unverified.retain(|blob| !previous.contains(blob));
            candidates.extend(previous);
        }
        candidates.extend(self.select_retained(unverified, checked_state)?);
        candidates.retain(|blob| !self.store.contains(*blob));
        let mut missing = self.missing.lock();
        missing.extend(unlisted.into_iter().chain(candidates));
        Ok(missing.iter().copied().collect())
    }

    /// Like [`Self::list_missing`], for one part. It examines the other parts only for a new generation
    /// and for the first part.
    pub fn list_missing_part(
        &self,
        state: &CatalogState,
        part: u8,
    ) -> io::Result<FxHashSet<BlobRef>> {
        if part == 0 || self.checked_state.lock().generation() < state.generation() {
            self.list_missing(state)?;
        }
        let _examination = self.checked_state.lock();
        let mut blobs = FxHashSet::<BlobRef>::default();
        blobs.extend(
            self.missing
                .lock()
                .iter()
                .filter(|blob| get_part(**blob) == part),
        );
        blobs.retain(|blob| !self.store.contains(*blob));
        Ok(blobs)
    }

    /// Finds the retained blobs of `state` whose files have vanished or changed in size, unless it
    /// has just done so. Fails while another call is in progress.
    pub fn examine_store(&self, state: &CatalogState) -> io::Result<()> {
        let mut expiry = (self.examination_expiry.try_lock())
            .ok_or_else(|| io::Error::other("the blob store is being examined"))?;
        let started_at = Instant::now();
        if *expiry <= started_at {
            for blob in self.find_unlisted(state)? {
                self.store.report_damage(blob);
            }
            *expiry = Instant::now() + EXAMINATION_VALIDITY_FACTOR * started_at.elapsed();
        }
        Ok(())
    }

    /// Returns the retained blobs of `state` that have no copy, or one that is known to be damaged.
    fn find_unlisted(&self, state: &CatalogState) -> io::Result<Vec<BlobRef>> {
        let mut listed = self
            .store
            .list_intact()
            .map(|blob| blob.map(abbreviate_blob))
            .collect::<io::Result<Vec<_>>>()?;
        listed.sort_unstable();
        let is_unlisted = |blob: &BlobRef| listed.binary_search(&abbreviate_blob(*blob)).is_err();
        Ok(self.iter_local_blobs(state)?.filter(is_unlisted).collect())
    }

    /// Makes the next audits examine every stored blob.
    pub fn request_full_audit(&self) {
        self.audit_cursor.lock().start_urgent_pass();
    }

    /// Tells whether the next audit should follow at once.
    pub fn is_full_audit_unfinished(&self) -> bool {
        self.audit_cursor.lock().is_pass_urgent()
    }

    /// Tells whether the last audit has stopped within the retained blobs.
    pub fn has_unexamined_blobs(&self) -> bool {
        self.audit_cursor.lock().has_unexamined_blobs()
    }

    /// Examines the released blobs and a slice of the others. Deletes those that no generation, publication
    /// or response refers to, returns their count, and finds retained ones whose files have vanished.
    /// `read_state` must be a linearizable read: its state then has every reservation made before the audit
    /// began, and `find_missing` protects the blobs of later ones.
    pub fn run_audit(
        &self,
        read_state: impl FnOnce() -> anyhow::Result<CatalogState>,
    ) -> anyhow::Result<usize> {
        // The state has every reservation of their blobs, because it is read later.
        let unreadable_packs = self.store.list_unreadable_packs();
        let mut cursor = self.audit_cursor.lock();
        let (released, was_urgent) = (cursor.take_released_blobs(), cursor.is_pass_urgent());
        let audit = || {
            let state = read_state()?;
            let retained = self.get_local_blobs(&state)?;
            let deleted_count = self.delete_garbage(&state, &retained, &released, &mut cursor)?;
            let mut result = Ok(());
            if !cursor.is_pass_urgent() {
                result = (self.find_vanished(&state, cursor.list_retained_slice(&retained)))
                    .and(self.remove_unless_needed(&unreadable_packs, &state));
            }
            result.and(self.store.erase_removed_blobs())?;
            Ok(deleted_count)
        };
        let result = self.run_with_protection(|| catch_read_error(audit)?);
        if result.is_err() {
            cursor.released.add_blobs(released);
            if was_urgent {
                cursor.start_urgent_pass();
            }
        }
        result
    }

    /// Returns the retained or reserved blobs of `state` that are not stored and that a pack could hold.
    /// It examines each one, because [`Self::list_missing`] learns of an unreadable pack only later.
    pub fn list_missing_small(&self, state: &CatalogState) -> io::Result<Vec<BlobRef>> {
        let reserved = iter_reserved_blobs(state).filter(|blob| state.needs_local_copy(*blob));
        let blobs = (self.iter_local_blobs(state)?.chain(reserved)).filter(is_small);
        let (mut blobs, mut missing) = (blobs.peekable(), Vec::new());
        while blobs.peek().is_some() {
            let batch = Vec::from_iter(blobs.by_ref().take(EXAMINATION_BATCH_LENGTH));
            missing.extend(self.store.select_absent(batch));
        }
        Ok(missing)
    }

    /// An unreadable pack may hold taken-down content. But its failure may be transient, so it stays
    /// while it could hold the last copy of a blob.
    fn remove_unless_needed(
        &self,
        unreadable_packs: &[PathBuf],
        state: &CatalogState,
    ) -> io::Result<()> {
        let Some(example) = unreadable_packs.first() else {
            return Ok(());
        };
        // The first condition avoids an examination of every blob at each attempt of a takedown.
        if !self.list_missing(state)?.iter().any(is_small)
            && self.list_missing_small(state)?.is_empty()
        {
            self.store.remove_unreadable_packs(unreadable_packs);
        } else {
            tracing::error!(
                pack_count = unreadable_packs.len(),
                ?example,
                "unreadable packs stay on disk, with any taken-down content, while they may hold a needed copy"
            );
        }
        Ok(())
    }

    /// Like [`Self::run_audit`], but it only deletes those of `blobs` that are still taken down.
    /// Returns those that it could not delete yet, and the last error.
    pub fn delete_taken_down(
        &self,
        mut blobs: Vec<BlobRef>,
        read_state: impl FnOnce() -> anyhow::Result<CatalogState>,
    ) -> anyhow::Result<(Vec<BlobRef>, io::Result<()>)> {
        let unreadable_packs = self.store.list_unreadable_packs();
        self.run_with_protection(|| {
            let state = read_state()?;
            blobs.retain(|blob| state.get_takedowns().contains(blob));
            let mut result = Ok(());
            blobs.retain(|blob| {
                // A restart leases the blobs of descriptors, but no takeover follows a takedown.
                self.store.end_idle_lease(*blob);
                !self
                    .delete_unless_protected(*blob, &state)
                    .unwrap_or_else(|error| {
                        result = Err(error);
                        false
                    })
            });
            (self.remove_unless_needed(&unreadable_packs, &state))
                .and(self.store.erase_removed_blobs())?;
            Ok((blobs, result))
        })
    }

    fn run_with_protection<T>(&self, delete: impl FnOnce() -> T) -> T {
        let _deletion = self.deletion_lock.lock();
        *self.protected.lock() = Some(FxHashSet::default());
        let result = delete();
        *self.protected.lock() = None;
        result
    }

    fn delete_unless_protected(&self, blob: BlobRef, state: &CatalogState) -> io::Result<bool> {
        // The lock is held during the removal.
        let guard = self.protected.lock();
        let is_held = |holds: &PeerHolds| holds.is_held(blob, Instant::now());
        let result = match &*guard {
            _ if is_held(&self.announced_holds) || is_held(&self.queried_holds) => Ok(false),
            Some(protected) if !protected.contains(&blob) => self.store.remove(blob),
            _ => Ok(false),
        };
        // A series of removals would otherwise starve `find_missing`.
        MutexGuard::unlock_fair(guard);
        // `list_missing` may see no state between the takedown and its lift, or the lift before this.
        // After an error of one disk, the others have lost their copies.
        if !matches!(result, Ok(false)) && state.get_takedowns().contains(&blob) {
            self.store.report_damage(blob);
        }
        result
    }

    fn delete_garbage(
        &self,
        state: &CatalogState,
        retained: &RetainedBlobs,
        released: &[BlobRef],
        cursor: &mut AuditCursor,
    ) -> io::Result<usize> {
        cursor.record_phase(state.get_bucket().get_summary().phase_version);
        let mut candidates = cursor.list_stored_slice(&self.store);
        candidates.extend(released.iter().filter(|blob| self.store.has_copy(**blob)));
        candidates.sort_unstable();
        candidates.dedup();
        // During a move, a copy stays although the bucket has one too.
        candidates.retain(|blob| !retained.contains(*blob));
        let mut reserved = Vec::from_iter(iter_reserved_blobs(state).map(abbreviate_blob));
        reserved.sort_unstable();
        candidates.retain(|blob| reserved.binary_search(&abbreviate_blob(*blob)).is_err());
        if state.get_store_phase() == StorePhase::Bucket && !candidates.is_empty() {
            let retained = self.index.get_blobs(state)?;
            (cursor.moved_blobs, candidates) =
                (candidates.into_iter()).partition(|blob| retained.contains(*blob));
        }
        self.delete_blobs(candidates, state, cursor)
    }

    /// Returns the retained blobs that the last audit has found on the disk of a site that is in a bucket.
    pub fn take_moved_blobs(&self) -> Vec<BlobRef> {
        std::mem::take(&mut self.audit_cursor.lock().moved_blobs)
    }

    /// Deletes `blobs`, which were just found in the bucket, if the site still is there. Returns their count.
    /// `read_state` is as for [`Self::run_audit`].
    pub fn delete_moved_blobs(
        &self,
        mut blobs: Vec<BlobRef>,
        read_state: impl FnOnce() -> anyhow::Result<CatalogState>,
    ) -> anyhow::Result<usize> {
        let cursor = self.audit_cursor.lock();
        let delete = || {
            let state = read_state()?;
            let is_in_bucket = state.get_store_phase() == StorePhase::Bucket;
            blobs.retain(|blob| is_in_bucket && state.get_bucket().has_intact_copy(*blob));
            let deleted_count = self.delete_blobs(blobs, &state, &cursor)?;
            self.store.erase_removed_blobs()?;
            Ok(deleted_count)
        };
        self.run_with_protection(|| catch_read_error(delete)?)
    }

    /// Returns the number that it has deleted. The next audit examines the others again.
    fn delete_blobs(
        &self,
        candidates: Vec<BlobRef>,
        state: &CatalogState,
        cursor: &AuditCursor,
    ) -> io::Result<usize> {
        let (mut deleted_count, mut last_failure) = (0, None);
        for blob in candidates {
            self.store.check_ownership()?;
            match self.delete_unless_protected(blob, state) {
                Ok(true) => deleted_count += 1,
                result => {
                    last_failure = result.err().map(|error| (blob, error)).or(last_failure);
                    cursor.released.add_blobs([blob]);
                }
            }
        }
        if let Some((blob, error)) = last_failure {
            tracing::warn!("cannot delete blob {}: {error}", blob.hash);
        }
        Ok(deleted_count)
    }

    /// Adds to `missing` those of `blobs`, which `state` retains, that are not stored. It also makes `state`
    /// the checked one, because [`Self::list_missing`] cannot tell that a recovery has discarded generations.
    fn find_vanished(&self, state: &CatalogState, mut blobs: Vec<BlobRef>) -> io::Result<()> {
        blobs.retain(|blob| state.needs_local_copy(*blob));
        let mut absent = self.store.select_absent(blobs);
        let mut checked_state = self.checked_state.lock();
        // Unless this function replaces it, the next call of `list_missing` lists the store again.
        let earlier = std::mem::take(&mut *checked_state);
        let [earlier_version, version] =
            [&earlier, state].map(|state| state.get_bucket().get_summary().phase_version);
        if earlier.generation() == 0 || earlier_version != version {
            return Ok(());
        }
        let mut added = Vec::from_iter(earlier.get_takedowns() - state.get_takedowns());
        let changes =
            (state.get_retained_trees()).compare_references(&earlier.get_retained_trees());
        let _ = changes.visit_changes(|blob, amount| {
            added.extend((amount > 0).then_some(blob));
            ControlFlow::<Infallible>::Continue(())
        });
        added.retain(|blob| state.needs_local_copy(*blob));
        absent.extend(self.store.select_absent(added));
        absent.extend(self.missing.lock().iter());
        // Blobs that `state` predates are dropped here, and found again from `checked_state`. Origins do not
        // keep reserved blobs replicated, so such a blob may be impossible to fetch.
        let missing = FxHashSet::from_iter(self.select_retained(absent, state)?);
        (*self.missing.lock(), *checked_state) = (missing, state.clone());
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use splitkey_catalog::state::{
        CatalogPath, Change, Command, Content, Provenance, PublicationId,
    };

    use super::*;

    fn create_inventory(store: BlobStore) -> Inventory {
        let index = BlobIndex::new(store.get_directory().join("index"), 1 << 20);
        Inventory::new(store, index.into())
    }

    /// Opens a publication that replaces the paths `0`, `1` and so on.
    fn stage_blobs(state: &mut CatalogState, blobs: &[BlobRef]) -> PublicationId {
        let changes = blobs.iter().enumerate().map(|(index, blob)| {
            let path = CatalogPath::parse(index.to_string().as_str()).unwrap();
            Change::Put(path, Content::File(*blob).into())
        });
        stage_changes(state, Some(CatalogPath::default()), changes.collect())
    }

    pub fn stage_changes(
        state: &mut CatalogState,
        prefix: Option<CatalogPath>,
        changes: Vec<Change>,
    ) -> PublicationId {
        let id = PublicationId {
            base_generation: state.generation(),
            nonce: 1,
        };
        let provenance = Provenance {
            author: String::new(),
            prefix,
            is_archive: false,
        };
        state
            .apply(Command::BeginScoped {
                id,
                time: 1,
                provenance,
                quota: None,
            })
            .unwrap();
        let command = Command::Stage {
            id,
            batch_index: 0,
            changes: changes.into(),
        };
        state.apply(command).unwrap();
        id
    }

    pub fn publish_blobs(state: &mut CatalogState, blobs: &[BlobRef]) {
        let id = stage_blobs(state, blobs);
        commit_publication(state, id);
    }

    pub fn commit_publication(state: &mut CatalogState, id: PublicationId) {
        let command = Command::Commit {
            id,
            batch_count: 1,
            durability_epoch: 0,
            time: 1,
            description: String::new(),
        };
        state.apply(command).unwrap();
    }

    #[test]
    fn blob_of_an_expired_generation_is_no_longer_missing() {
        let directory = tempfile::tempdir().unwrap();
        let inventory = create_inventory(BlobStore::open(directory.path()).unwrap());
        let [collected, lost] = [b"a", b"b"].map(|content| BlobRef::from_content(content));
        let mut state = CatalogState::default();
        publish_blobs(&mut state, &[collected]);
        let snapshot = state.clone();
        assert_eq!(inventory.list_missing(&snapshot).unwrap(), [collected]);

        publish_blobs(&mut state, &[lost]);
        assert_eq!(inventory.list_missing(&state).unwrap().len(), 2);
        (state.apply(Command::ExpireGenerations { oldest_retained: 2 })).unwrap();
        assert_eq!(inventory.list_missing(&state).unwrap(), [lost]);

        // A repair, a report of damage and a query that all began before the expiry.
        inventory.record_repair(&[collected, lost], &[collected, lost]);
        inventory.store.report_damage(collected);
        assert_eq!(inventory.list_missing(&snapshot).unwrap(), [lost]);

        publish_blobs(&mut state, &[collected]);
        assert_eq!(inventory.list_missing(&state).unwrap().len(), 2);
    }

    #[test]
    fn blob_is_missing_if_no_listing_saw_its_takedown() {
        let directory = tempfile::tempdir().unwrap();
        let inventory = create_inventory(BlobStore::open(directory.path()).unwrap());
        let (blob, mut state) = (
            inventory.store.insert(b"a").unwrap(),
            CatalogState::default(),
        );
        publish_blobs(&mut state, &[blob]);
        assert_eq!(inventory.list_missing(&state).unwrap(), []);
        for is_taken_down in [true, false] {
            let id = stage_changes(
                &mut state,
                None,
                [Change::SetTakenDown(blob, is_taken_down)].into(),
            );
            commit_publication(&mut state, id);
            let deletion = inventory.delete_taken_down(vec![blob], || Ok(state.clone()));
            assert_eq!(deletion.unwrap().0, []);
        }
        assert_eq!(inventory.list_missing(&state).unwrap(), [blob]);
    }

    #[test]
    fn blob_that_is_only_reserved_is_kept_but_not_missing() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let (stored, absent) = (store.insert(b"a").unwrap(), BlobRef::from_content(b"b"));
        let mut state = CatalogState::default();
        stage_blobs(&mut state, &[stored, absent]);

        let inventory = create_inventory(store);
        inventory.store.report_damage(absent);
        assert_eq!(inventory.list_missing(&state).unwrap(), []);
        assert_eq!(inventory.run_audit(|| Ok(state.clone())).unwrap(), 0);
        assert_eq!(inventory.list_missing(&state).unwrap(), []);
    }

    #[test]
    fn unreadable_pack_is_deleted_only_once_no_blob_is_missing() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let contents: [_; 40] = std::array::from_fn(|index| [index as u8]);
        let blobs = contents.map(|content| BlobRef::from_content(&content));
        let mut batch = splitkey_store::BatchWriter::create(&store, &blobs).unwrap();
        for (blob, content) in blobs.iter().zip(&contents) {
            (batch.write_blob(*blob, |output| output.write_all(content))).unwrap();
        }
        batch.commit().unwrap();
        let mut state = CatalogState::default();
        let large_missing_blob = BlobRef::from_content(&vec![0; 1 << 20]);
        publish_blobs(&mut state, &[blobs[0], large_missing_blob]);

        // The store treats ENOENT like EIO.
        let pack_path = directory.path().join("packs/1-40");
        std::fs::remove_file(&pack_path).unwrap();
        std::os::unix::fs::symlink("absent", &pack_path).unwrap();
        let inventory = create_inventory(store.clone());
        let is_kept_by_audits = |state: &CatalogState| {
            for _ in 0..2 {
                inventory.list_missing(state).unwrap();
                inventory.run_audit(|| Ok(state.clone())).unwrap();
            }
            pack_path.is_symlink()
        };
        assert!(is_kept_by_audits(&state));
        store.insert(&contents[0]).unwrap();
        stage_blobs(&mut state, &blobs[1..2]);
        assert!(is_kept_by_audits(&state));
        store.insert(&contents[1]).unwrap();
        assert!(!is_kept_by_audits(&state));

        std::os::unix::fs::symlink("absent", &pack_path).unwrap();
        drop((inventory, store));
        let inventory = create_inventory(BlobStore::open(directory.path()).unwrap());
        let deletion = inventory.delete_taken_down(blobs[2..3].into(), || Ok(state.clone()));
        assert!(deletion.unwrap().1.is_ok() && !pack_path.is_symlink());
    }

    #[test]
    fn audit_spares_a_blob_that_was_counted_after_its_state_was_read() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let [counted, garbage] = [b"a", b"b"].map(|content| store.insert(content).unwrap());
        let inventory = create_inventory(store.clone());
        assert!(inventory.run_audit(|| anyhow::bail!("no quorum")).is_err());
        assert!(store.contains(garbage));

        let deleted_count = inventory.run_audit(|| {
            assert_eq!(inventory.find_missing(vec![counted]), []);
            Ok(CatalogState::default())
        });
        assert_eq!(deleted_count.unwrap(), 1);
        assert!(store.contains(counted) && !store.contains(garbage));
    }

    #[test]
    fn audit_deletes_released_blobs_outside_its_slice() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let blobs = Vec::from_iter((0..40).map(|index| store.insert(&[index]).unwrap()));
        let (inventory, mut state) = (create_inventory(store.clone()), CatalogState::new());
        inventory.audit_cursor.lock().slice_length = 1;
        let run_audit = |state: &CatalogState| {
            inventory.index.get_blobs(state).unwrap();
            inventory.run_audit(|| Ok(state.clone())).unwrap()
        };
        let list_absent = || store.select_absent(blobs.clone());

        // The first pass finds what no release has named.
        publish_blobs(&mut state, &blobs[1..]);
        while (run_audit(&state), inventory.is_full_audit_unfinished()).1 {}
        assert_eq!(list_absent(), blobs[..1]);

        let pin = store.pin(blobs[1]);
        publish_blobs(&mut state, &[blobs[4], blobs[4], blobs[4]]);
        let id = stage_blobs(&mut state, &blobs[2..3]);
        (state.apply(Command::ExpireGenerations { oldest_retained: 2 })).unwrap();
        inventory.index.get_blobs(&state).unwrap();
        assert!(inventory.run_audit(|| anyhow::bail!("no quorum")).is_err());
        assert_eq!(run_audit(&state), 1);
        assert_eq!(list_absent(), [blobs[0], blobs[3]]);
        drop(pin);
        state.apply(Command::Abort { id }).unwrap();
        assert_eq!(run_audit(&state), 2);
        assert_eq!(list_absent(), blobs[..4]);
    }

    #[test]
    fn audits_find_each_vanished_blob_and_those_of_another_history() {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let blobs = Vec::from_iter((0..10).map(|index| store.insert(&[index]).unwrap()));
        let (inventory, mut state) = (create_inventory(store.clone()), CatalogState::new());
        publish_blobs(&mut state, &blobs);
        let mut recovered = state.clone();
        publish_blobs(&mut state, &blobs[1..]);
        assert_eq!(inventory.list_missing(&state).unwrap(), []);
        inventory.run_audit(|| Ok(state.clone())).unwrap();
        inventory.audit_cursor.lock().slice_length = 3;

        let absent = BlobRef::from_content(b"absent");
        publish_blobs(&mut recovered, &[absent]);
        inventory.run_audit(|| Ok(recovered.clone())).unwrap();
        assert_eq!(inventory.list_missing(&recovered).unwrap(), [absent]);

        (blobs.iter()).for_each(|blob| std::fs::remove_file(store.get_path(*blob)).unwrap());
        for _ in 0..5 {
            inventory.run_audit(|| Ok(recovered.clone())).unwrap();
        }
        assert_eq!(inventory.count_missing(), 11);
    }
}
