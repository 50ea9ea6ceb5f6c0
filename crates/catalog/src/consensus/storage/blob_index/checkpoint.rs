//! Saves the index and loads it. A checkpoint names some trees and their counts, both by their hashes, so
//! any checkpoint whose pages exist is correct, however old it is.

use std::{
    fs::File,
    io,
    sync::{Arc, Weak},
    time::Instant,
};

use serde::{Deserialize, Serialize};
use splitkey_pages::{PageStore, PinnedManifest, SavedManifest, catch_read_error};

use super::{
    BlobIndex, IndexedState,
    counts::{Counts, merge_deltas},
};
use crate::{
    consensus::{
        encoding::{decode_message, encode_message},
        metrics::METRICS,
        storage::{
            directory::replace_file,
            frames::{FrameReader, FrameWriter},
            page_stores::NumberedStore,
        },
    },
    state::FormatVersion,
};

const FILE_NAME: &str = "checkpoint";
/// A start compares this many references again. Each may cost a few disk reads.
const MAX_UNSAVED_CHANGE_COUNT: usize = 4096;
/// A small cache lowers [`MAX_UNSAVED_CHANGE_COUNT`].
const CACHE_SIZE_PER_UNSAVED_CHANGE: usize = 1024;
/// The pause after a checkpoint is this multiple of its duration, so a busy site merges larger batches.
const PAUSE_FACTOR: u32 = 20;

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    format_version: FormatVersion,
    /// Its pages are in the catalog's store.
    trees: SavedManifest,
    store_number: u64,
    counts: SavedManifest,
}

#[derive(Default)]
pub(super) struct Saver {
    /// Of the checkpoints that the file may have after a crash.
    manifests: Vec<PinnedManifest>,
    /// The catalog's store and the index's, at the last checkpoint.
    stores: Option<[Weak<PageStore>; 2]>,
    pub pause_end: Option<Instant>,
}

impl BlobIndex {
    /// Runs `load_catalog`, which returns the catalog's page store, and then loads the checkpoint. No
    /// collection of that store may be running. Blocks.
    pub fn load_checkpoint(&self, load_catalog: impl FnOnce() -> Arc<PageStore>) {
        let (mut saver, mut indexed) = (self.saver.lock(), self.indexed.lock());
        match self.read_checkpoint(&load_catalog(), &mut saver) {
            Ok(loaded) => *indexed = loaded,
            Err(error) => {
                if error.kind() != io::ErrorKind::NotFound {
                    tracing::warn!("rebuilding the blob index: {error}");
                }
                self.pages.select_new_store();
            }
        }
    }

    fn read_checkpoint(
        &self,
        catalog_store: &Arc<PageStore>,
        saver: &mut Saver,
    ) -> io::Result<IndexedState> {
        let bytes = FrameReader::new(File::open(self.directory.join(FILE_NAME))?).read_frame()?;
        let checkpoint = decode_message::<Checkpoint>(&bytes)?;
        let store = self.pages.select_store(checkpoint.store_number);
        if checkpoint.format_version != FormatVersion::SEVENTH
            || !catalog_store.contains_value(&checkpoint.trees)?
            || !store.contains_value(&checkpoint.counts)?
        {
            return Err(io::Error::other("its checkpoint is out of date"));
        }
        let indexed = IndexedState {
            trees: catalog_store.load_value(&checkpoint.trees)?,
            counts: Counts {
                stored: store.load_value(&checkpoint.counts)?,
                ..Counts::default()
            },
            ..IndexedState::default()
        };
        saver.manifests = vec![
            catalog_store.pin_manifest(checkpoint.trees)?,
            store.pin_manifest(checkpoint.counts)?,
        ];
        saver.stores = Some([catalog_store, &store].map(Arc::downgrade));
        Ok(indexed)
    }

    /// Writes a checkpoint if one is due. Returns whether one is still due, after a pause. Without
    /// `catalog_store`, it only merges the changes into the stored counts. Blocks.
    pub fn save_checkpoint_if_due(&self, catalog_store: Option<&Arc<PageStore>>) -> bool {
        let (mut saver, started_at) = (self.saver.lock(), Instant::now());
        let (indexed, store) = {
            let indexed = self.indexed.lock();
            (indexed.clone(), self.pages.get_current())
        };
        let max_change_count =
            MAX_UNSAVED_CHANGE_COUNT.min(self.pages.cache_size / CACHE_SIZE_PER_UNSAVED_CHANGE);
        let has_other_store = (saver.stores.iter().flatten())
            .zip([catalog_store.unwrap_or(&store.store), &store.store])
            .any(|(saved, current)| saved.as_ptr() != Arc::as_ptr(current));
        let change_count = match catalog_store {
            Some(_) => indexed.unsaved_change_count,
            None => indexed.counts.deltas.len(),
        };
        if change_count <= max_change_count && !has_other_store {
            return false;
        }
        if saver.pause_end.is_some_and(|end| started_at < end)
            && indexed.counts.deltas.len() < self.delta_capacity / 4
        {
            return true;
        }
        let result =
            catch_read_error(|| self.write_checkpoint(&mut saver, indexed, store, catalog_store));
        if let Err(error) = result.unwrap_or_else(|error| Err(error.into()))
            && error.kind() != io::ErrorKind::Interrupted
        {
            METRICS.disk_errors.inc();
            tracing::warn!("cannot save the blob index: {error}");
        }
        saver.pause_end = Some(Instant::now() + PAUSE_FACTOR * started_at.elapsed());
        true
    }

    fn write_checkpoint(
        &self,
        saver: &mut Saver,
        saved: IndexedState,
        NumberedStore { number, store }: NumberedStore,
        catalog_store: Option<&Arc<PageStore>>,
    ) -> io::Result<()> {
        // A rebuild or a large update has replaced the counts unless this holds.
        let is_current = |indexed: &IndexedState| indexed.base_version == saved.base_version;
        let mut stored = saved.counts.stored.clone();
        let deltas = (saved.counts.deltas.iter()).map(|item| (*item.key(), *item));
        let counts = merge_deltas(&mut stored, deltas, |counts| {
            self.check_cancellation()?;
            store.save_value(counts).map(drop)
        })
        .and_then(|()| store.save_value(&stored));
        let mut indexed = self.indexed.lock();
        if !is_current(&indexed) {
            return Ok(());
        }
        let counts = counts.inspect_err(|error| self.discard_if_invalid(&mut indexed, error))?;
        indexed.counts.replace_stored(&saved.counts, stored);
        self.latest.write().counts = indexed.counts.clone();
        drop(indexed);
        if let Some(catalog_store) = catalog_store {
            let trees = catalog_store.save_value(&saved.trees)?;
            let bytes = encode_message(&Checkpoint {
                format_version: FormatVersion::SEVENTH,
                trees: trees.manifest.clone(),
                store_number: number,
                counts: counts.manifest.clone(),
            });
            self.check_cancellation()?;
            replace_file(&self.directory.join(FILE_NAME), |output| {
                FrameWriter { output, offset: 0 }.write_frame(&bytes)
            })?;
            saver.manifests.extend([trees, counts]);
            File::open(&self.directory)?.sync_all()?;
            saver.manifests.drain(..saver.manifests.len() - 2);
            saver.stores = Some([catalog_store, &store].map(Arc::downgrade));
            let mut indexed = self.indexed.lock();
            if is_current(&indexed) {
                indexed.unsaved_change_count -= saved.unsaved_change_count;
            }
        }
        drop(saved);
        self.pages.remove_earlier_stores(number)?;
        match store.is_collection_due() {
            true => store.collect_garbage().map(drop),
            false => Ok(()),
        }
    }
}
