//! The directory that `splitkey backup` writes: one catalog state, and a store with its blobs.

use std::{
    collections::BTreeSet,
    fs, io,
    ops::ControlFlow,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use splitkey_catalog::{
    CatalogState,
    state::{CatalogPath, Tree},
};
use splitkey_store::{BlobRef, BlobStore, check_format_version};

use crate::files::{SECRET_MODE, write_file_durably};

/// Holds `BLAKE3 hash of the rest ‖ time:u64 ‖ catalog snapshot`.
pub const CATALOG_FILE: &str = "catalog";

pub struct BackupDirectory {
    /// Its lock excludes other backups and restores.
    pub store: BlobStore,
    catalog_path: PathBuf,
}

pub struct SavedCatalog {
    /// `state` has every change that was confirmed before this Unix time.
    pub time: u64,
    pub state: CatalogState,
}

impl BackupDirectory {
    pub fn open(directory: &Path) -> Result<Self> {
        let store = check_format_version(directory, "splitkey-backup", 1)
            .and_then(|()| BlobStore::open(directory.join("blobs")))
            .with_context(|| format!("cannot open the backup in {directory:?}"))?;
        Ok(Self {
            store,
            catalog_path: directory.join(CATALOG_FILE),
        })
    }

    /// Returns `None` until a backup has finished.
    pub fn read_catalog(&self) -> Result<Option<SavedCatalog>> {
        let path = &self.catalog_path;
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {path:?}"))?,
        };
        let (time, snapshot) = (bytes.split_first_chunk::<32>())
            .filter(|(hash, rest)| blake3::hash(rest) == **hash)
            .and_then(|(_, rest)| rest.split_first_chunk())
            .with_context(|| format!("{path:?} is damaged"))?;
        Ok(Some(SavedCatalog {
            time: u64::from_be_bytes(*time),
            state: CatalogState::read_snapshot(snapshot)
                .with_context(|| format!("cannot read {path:?}"))?,
        }))
    }

    /// Atomically replaces the catalog. The store must have its blobs.
    pub fn write_catalog(&self, catalog: &SavedCatalog) -> Result<()> {
        let mut bytes = vec![0; blake3::OUT_LEN];
        bytes.extend(catalog.time.to_be_bytes());
        catalog.state.write_snapshot(&mut bytes)?;
        let (hash, rest) = bytes.split_at_mut(blake3::OUT_LEN);
        hash.copy_from_slice(blake3::hash(rest).as_bytes());
        write_file_durably(&self.catalog_path, bytes, SECRET_MODE)
    }
}

pub fn list_retained_blobs(state: &CatalogState) -> BTreeSet<BlobRef> {
    let mut blobs = BTreeSet::new();
    state.visit_retained_blobs(&CatalogState::default(), |blob| {
        blobs.insert(blob);
    });
    blobs
}

/// Prints the current paths of `blobs`, each with `problem`.
pub fn warn_about_blobs(state: &CatalogState, blobs: &BTreeSet<BlobRef>, problem: &str) {
    let root = CatalogPath::default();
    let tree = state.get_current_tree();
    let _ = tree.visit_differences(&Tree::default(), &root, &root, |path, entry| {
        if entry.is_some_and(|entry| {
            entry
                .content
                .as_blob()
                .is_some_and(|blob| blobs.contains(blob))
        }) {
            eprintln!("warning: {path} {problem}");
        }
        ControlFlow::<()>::Continue(())
    });
}
