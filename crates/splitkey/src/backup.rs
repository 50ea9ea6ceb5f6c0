//! The directory that `splitkey backup` writes: one catalog state, and a store with its blobs.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs, io,
    ops::ControlFlow,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use splitkey_catalog::{
    CatalogState, LogHistory, catch_async_read_error, catch_read_error,
    state::{CatalogPath, FormatVersion, Tree},
};
use splitkey_pages::Export;
use splitkey_store::{BlobRef, BlobStore, check_format_version};

use crate::{
    backup_pages::{BackupPages, get_manifest_tag},
    files::{SECRET_MODE, write_file_durably},
};

/// Holds `BLAKE3 hash of the rest ‖ time:u64 ‖ catalog snapshot ‖ log history`. From catalog format 7,
/// [`get_manifest_tag`] and a reference to a page store replace the snapshot.
pub const CATALOG_FILE: &str = "catalog";
/// Followed by a generation, it names a replaced catalog whose content stays in the backup.
const PRESERVED_CATALOG_PREFIX: &str = "catalog.generation-";
const FORMAT_NAME: &str = "splitkey-backup";

pub struct BackupDirectory {
    /// Its lock excludes other backups and restores.
    pub store: BlobStore,
    pub pages: BackupPages,
    catalog_path: PathBuf,
}

#[derive(Default)]
pub struct SavedCatalog {
    /// `state` has every change that was confirmed before this Unix time.
    pub time: u64,
    pub state: CatalogState,
    /// Empty in a backup that release 0.3.0 wrote.
    pub log_history: LogHistory,
    /// Set if `state` was read from a page store of the backup.
    pub store_number: Option<u64>,
}

impl SavedCatalog {
    /// Tells whether the generation of `earlier` is in this catalog's history. Returns `None` if nothing
    /// proves or refutes that.
    pub fn prove_descent_from(&self, earlier: &Self) -> Option<bool> {
        match self.log_history.continues_log(&earlier.log_history) {
            Some(true) => Some(true),
            _ if !self.state.is_descendant_of(&earlier.state) => Some(false),
            _ if self.state.has_last_commit_of(&earlier.state) => Some(true),
            result => result,
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is damaged; `splitkey backup --verify` replaces it from the running site")]
pub struct DamagedCatalog(PathBuf);

impl BackupDirectory {
    pub fn open(directory: &Path) -> Result<Self> {
        let store = check_is_empty_or_backup(directory)
            .and_then(|()| check_format_version(directory, FORMAT_NAME, 1))
            .and_then(|()| BlobStore::open(directory.join("blobs")))
            .with_context(|| format!("cannot open the backup in {directory:?}"))?;
        Ok(Self {
            store,
            pages: BackupPages::new(directory)?,
            catalog_path: directory.join(CATALOG_FILE),
        })
    }

    /// Returns `None` until a backup has finished.
    pub fn read_catalog(&self) -> Result<Option<SavedCatalog>> {
        self.read_catalog_file(&self.catalog_path)
    }

    /// Like [`Self::read_catalog`], and reads each of its pages.
    pub fn read_verified_catalog(&self) -> Result<Option<SavedCatalog>> {
        let catalog = self.read_catalog()?;
        (catalog.iter()).try_for_each(|catalog| self.verify_pages(&catalog.state))?;
        Ok(catalog)
    }

    /// Reads each page of `state`, as a restore does. Fails with [`DamagedCatalog`].
    pub fn verify_pages(&self, state: &CatalogState) -> Result<()> {
        (Export::new(state.to_stored_state()).and_then(|export| export.verify_pages()))
            .context(DamagedCatalog(self.catalog_path.clone()))
    }

    fn read_catalog_file(&self, path: &Path) -> Result<Option<SavedCatalog>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {path:?}"))?,
        };
        let (time, mut snapshot) = (bytes.split_first_chunk::<32>())
            .filter(|(hash, rest)| blake3::hash(rest) == **hash)
            .and_then(|(_, rest)| rest.split_first_chunk())
            .ok_or_else(|| DamagedCatalog(path.into()))?;
        let describe_failure = || format!("cannot read {path:?}");
        let manifest = [FormatVersion::SEVENTH, FormatVersion::EIGHTH]
            .into_iter()
            .find_map(|version| snapshot.strip_prefix(&*get_manifest_tag(version)));
        let (state, store_number) = match manifest {
            Some(rest) => {
                snapshot = rest;
                let result = self.pages.read_state(&mut snapshot);
                let (state, number) = result.context(DamagedCatalog(path.into()))?;
                (state, Some(number))
            }
            None => (
                CatalogState::read_snapshot(&mut snapshot).with_context(describe_failure)?,
                None,
            ),
        };
        Ok(Some(SavedCatalog {
            time: u64::from_be_bytes(*time),
            state,
            store_number,
            log_history: LogHistory::read_trailer(snapshot).with_context(describe_failure)?,
        }))
    }

    /// Copies the catalog, which has `generation`, to a name that keeps its content from deletion.
    fn preserve_catalog(&self, generation: u64) -> Result<()> {
        let path = &self.catalog_path;
        let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        let name = format!("{PRESERVED_CATALOG_PREFIX}{generation}");
        write_file_durably(&path.with_file_name(name), bytes, SECRET_MODE)
    }

    fn read_preserved_catalogs(&self) -> Result<Vec<(PathBuf, SavedCatalog)>> {
        let mut catalogs = Vec::new();
        for entry in fs::read_dir(self.catalog_path.with_file_name("."))? {
            let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
            if !name.to_string_lossy().starts_with(PRESERVED_CATALOG_PREFIX) {
                continue;
            }
            let Ok(Some(saved)) = self.read_catalog_file(&path) else {
                bail!("{path:?} is unreadable; delete it to give up its content");
            };
            catalogs.push((path, saved));
        }
        Ok(catalogs)
    }

    /// Returns the blobs of the preserved catalogs. Warns of each catalog, and reads all of its pages.
    pub fn list_preserved_blobs(&self) -> Result<BTreeSet<BlobRef>> {
        let mut blobs = BTreeSet::new();
        for (path, saved) in self.read_preserved_catalogs()? {
            splitkey_publisher::print_diagnostic!(
                "warning: keeping the content of {path:?}, because nothing proves that the site has \
                 had that generation; delete that file unless the site has lost publishes"
            );
            let retained = (self.verify_pages(&saved.state).ok())
                .and_then(|()| catch_read_error(|| list_retained_blobs(&saved.state)).ok());
            blobs.extend(retained.with_context(|| {
                format!("{path:?} is unreadable; delete it to give up its content")
            })?);
        }
        Ok(blobs)
    }

    /// Atomically replaces the catalog, and deletes the pages that no catalog needs. The store must have its blobs.
    /// `previous` is the replaced catalog, which is preserved unless `catalog` is proven to descend from it.
    pub fn write_catalog(&self, catalog: &SavedCatalog, previous: &SavedCatalog) -> Result<()> {
        if catalog.prove_descent_from(previous).is_none() {
            self.preserve_catalog(previous.state.generation())?;
        }
        let mut bytes = vec![0; blake3::OUT_LEN];
        bytes.extend(catalog.time.to_be_bytes());
        match catalog.state.to_stored_state() {
            Some(stored) => {
                bytes.extend(get_manifest_tag(catalog.state.get_format_version()));
                (self.pages.write_state(&stored, &mut bytes))
                    .context("cannot save the catalog's pages")?
            }
            None => catalog.state.write_snapshot(&mut bytes)?,
        }
        catalog.log_history.write_trailer(&mut bytes)?;
        let (hash, rest) = bytes.split_at_mut(blake3::OUT_LEN);
        hash.copy_from_slice(blake3::hash(rest).as_bytes());
        write_file_durably(&self.catalog_path, bytes, SECRET_MODE)?;
        let preserved = self.read_preserved_catalogs()?;
        let used_numbers = preserved.iter().filter_map(|(_, saved)| saved.store_number);
        (self.pages.remove_unused_pages(&used_numbers.collect()))
            .context("cannot delete the catalog's unused pages")
    }
}

/// Fails if `directory` has files but no backup's format marker.
fn check_is_empty_or_backup(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    let marker_prefix = format!("FORMAT-{FORMAT_NAME}-");
    let has_marker = (names.iter()).any(|name| name.to_string_lossy().starts_with(&marker_prefix));
    // File systems create these themselves.
    let is_builtin = |name: &OsString| {
        ["lost+found", ".zfs", ".snapshot", ".snapshots"]
            .iter()
            .any(|builtin| name == builtin)
    };
    match has_marker || names.iter().all(is_builtin) {
        true => Ok(()),
        false => Err(io::Error::other(
            "the directory is neither empty nor a backup",
        )),
    }
}

/// Turns an unreadable page of the backup in `directory` into an error of `command`.
pub async fn catch_damaged_pages(
    directory: PathBuf,
    command: impl Future<Output = Result<()>>,
) -> Result<()> {
    (catch_async_read_error(command).await).context(DamagedCatalog(directory.join(CATALOG_FILE)))?
}

pub fn list_retained_blobs(state: &CatalogState) -> BTreeSet<BlobRef> {
    let mut blobs = BTreeSet::new();
    state.visit_retained_blobs(&CatalogState::default(), |blob| {
        blobs.insert(blob);
    });
    blobs
}

/// Prints the paths of `blobs` in the retained generations, each with `problem`.
pub fn warn_about_blobs(state: &CatalogState, blobs: &BTreeSet<BlobRef>, problem: &str) {
    let warn_about_differences = |tree: &Tree, newer_tree: &Tree, location: &str| {
        let root = CatalogPath::default();
        let _ = tree.visit_differences(newer_tree, &root, &root, |path, entry| {
            let blob = entry.as_ref().and_then(|entry| entry.content.as_blob());
            if blob.is_some_and(|blob| blobs.contains(blob)) {
                splitkey_publisher::print_diagnostic!("warning: {path}{location} {problem}");
            }
            ControlFlow::<()>::Continue(())
        });
    };
    warn_about_differences(state.get_current_tree(), &Tree::default(), "");
    for version in state.iter_past_versions(0) {
        let location = format!(" of generation {}", version.generation);
        warn_about_differences(version.tree, version.successor, &location);
    }
}
