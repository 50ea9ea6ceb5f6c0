//! The directory that `splitkey backup` writes: one catalog state, and a store with its blobs.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs, io,
    ops::ControlFlow,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use splitkey_catalog::{
    CatalogState, LogHistory, catch_async_read_error, catch_read_error,
    state::{CatalogPath, FormatVersion, StorePhase, Tree},
};
use splitkey_pages::Export;
use splitkey_store::{BlobRef, BlobStore, check_format_version};

use crate::{
    backup_access::{SharedAccess, check_read_permission},
    backup_pages::{BackupPages, get_manifest_tag},
    files::{SECRET_MODE, write_file_durably},
};

/// Holds `BLAKE3 hash of the rest ‖ time:u64 ‖ kind ‖ catalog snapshot ‖ log history`. From catalog format 7,
/// [`get_manifest_tag`] and a reference to a page store replace the snapshot. Releases up to 0.5.0 neither
/// write nor read the [kind](BackupKind::get_tag).
pub const CATALOG_FILE: &str = "catalog";
/// Followed by a generation, it names a replaced catalog whose content stays in the backup.
const PRESERVED_CATALOG_PREFIX: &str = "catalog.generation-";
const FORMAT_NAME: &str = "splitkey-backup";

pub struct BackupDirectory {
    /// Its lock excludes other backups and restores.
    pub store: BlobStore,
    pub pages: BackupPages,
    pub access: SharedAccess,
    catalog_path: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BackupKind {
    Full,
    /// The content is in the site's bucket. Any blob in the directory is from an interrupted full run.
    CatalogOnly,
}

impl BackupKind {
    fn get_tag(self) -> &'static [u8] {
        match self {
            Self::Full => b"kindfull",
            Self::CatalogOnly => b"kindcatl",
        }
    }
}

/// The parts of [`CATALOG_FILE`].
#[derive(PartialEq)]
struct CatalogFile {
    time: u64,
    kind: Option<BackupKind>,
    /// The snapshot and the log history.
    body: Vec<u8>,
}

impl CatalogFile {
    fn read_from(path: &Path) -> Result<Option<Self>> {
        check_read_permission(path)?;
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {path:?}"))?,
        };
        let (time, rest) = (bytes.split_first_chunk::<32>())
            .filter(|(hash, rest)| blake3::hash(rest) == **hash)
            .and_then(|(_, rest)| rest.split_first_chunk())
            .ok_or_else(|| DamagedCatalog(path.into()))?;
        let kind = [BackupKind::Full, BackupKind::CatalogOnly]
            .into_iter()
            .find(|kind| rest.starts_with(kind.get_tag()));
        Ok(Some(Self {
            time: u64::from_be_bytes(*time),
            kind,
            body: rest[kind.map_or(0, |kind| kind.get_tag().len())..].into(),
        }))
    }

    fn write_to(&self, path: &Path) -> Result<()> {
        let tag = self.kind.map_or(&[][..], BackupKind::get_tag);
        let mut bytes = [
            &[0; blake3::OUT_LEN][..],
            &self.time.to_be_bytes(),
            tag,
            &self.body,
        ]
        .concat();
        let (hash, rest) = bytes.split_at_mut(blake3::OUT_LEN);
        hash.copy_from_slice(blake3::hash(rest).as_bytes());
        write_file_durably(path, bytes, SECRET_MODE)
    }

    /// Returns the reference to a page store and the log history, unless the file has a whole snapshot.
    fn get_manifest(&self) -> Option<&[u8]> {
        [FormatVersion::SEVENTH, FormatVersion::EIGHTH]
            .into_iter()
            .find_map(|version| self.body.strip_prefix(&*get_manifest_tag(version)))
    }
}

pub struct SavedCatalog {
    /// `state` has every change that was confirmed before this Unix time.
    pub time: u64,
    pub kind: BackupKind,
    pub state: CatalogState,
    /// Empty in a backup that release 0.3.0 wrote.
    pub log_history: LogHistory,
    /// Set if `state` was read from a page store of the backup.
    pub store_number: Option<u64>,
}

impl SavedCatalog {
    /// Tells whether this catalog's log, or the one from which it was restored, has all of the log `earlier`.
    pub fn continues_log(&self, earlier: &LogHistory) -> bool {
        let restored = LogHistory::read_trailer(self.state.get_restored_log()).unwrap_or_default();
        [&self.log_history, &restored]
            .iter()
            .any(|log| log.continues_log(earlier) == Some(true))
    }

    /// Tells whether the generation of `earlier` is known not to be in this catalog's history.
    pub fn lacks_generation_of(&self, earlier: &Self) -> bool {
        let has_diverged = self.log_history.continues_log(&earlier.log_history) == Some(false);
        !self.continues_log(&earlier.log_history)
            && (!self.state.is_descendant_of(&earlier.state)
                || (has_diverged && !self.state.has_last_commit_of(&earlier.state)))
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
        let catalog_path = directory.join(CATALOG_FILE);
        let access = SharedAccess::from_file(&catalog_path);
        Ok(Self {
            store,
            pages: BackupPages::new(directory, access.clone())?,
            access,
            catalog_path,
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

    /// Returns the log history of a catalog with damaged pages, or `None` if its file is damaged too.
    pub fn read_log_history(&self) -> Option<LogHistory> {
        let file = CatalogFile::read_from(&self.catalog_path).ok()??;
        let mut input = file.get_manifest()?;
        let _ = self.pages.read_state(&mut input);
        LogHistory::read_trailer(input).ok()
    }

    fn read_catalog_file(&self, path: &Path) -> Result<Option<SavedCatalog>> {
        let Some(file) = CatalogFile::read_from(path)? else {
            return Ok(None);
        };
        let describe_failure = || format!("cannot read {path:?}");
        let mut input = &file.body[..];
        let (state, store_number) = match file.get_manifest() {
            Some(manifest) => {
                input = manifest;
                let result = self.pages.read_state(&mut input);
                let (state, number) = result.context(DamagedCatalog(path.into()))?;
                (state, Some(number))
            }
            None => (
                CatalogState::read_snapshot(&mut input).with_context(describe_failure)?,
                None,
            ),
        };
        Ok(Some(SavedCatalog {
            time: file.time,
            kind: file.kind.unwrap_or_else(|| self.infer_kind(&state)),
            state,
            store_number,
            log_history: LogHistory::read_trailer(input).with_context(describe_failure)?,
        }))
    }

    /// For a catalog file that records no kind.
    fn infer_kind(&self, state: &CatalogState) -> BackupKind {
        match state.get_store_phase() == StorePhase::Bucket && self.store.list().next().is_none() {
            true => BackupKind::CatalogOnly,
            false => BackupKind::Full,
        }
    }

    /// Reads the file of the current catalog, which has `kind`. The result stays of that kind if blobs are added.
    fn read_file_with_kind(&self, kind: BackupKind) -> Result<CatalogFile> {
        let path = &self.catalog_path;
        let mut file =
            CatalogFile::read_from(path)?.with_context(|| format!("{path:?} is gone"))?;
        file.kind = file
            .kind
            .or((kind == BackupKind::CatalogOnly).then_some(kind));
        Ok(file)
    }

    /// Must precede the first new blob. `current` is the directory's catalog.
    pub fn record_kind(&self, current: &SavedCatalog) -> Result<()> {
        match current.kind {
            BackupKind::Full => Ok(()),
            kind => self.read_file_with_kind(kind)?.write_to(&self.catalog_path),
        }
    }

    /// Copies the catalog `current` to an unused name that keeps its content from deletion.
    fn preserve_catalog(&self, current: &SavedCatalog) -> Result<()> {
        let file = self.read_file_with_kind(current.kind)?;
        let name = format!("{PRESERVED_CATALOG_PREFIX}{}", current.state.generation());
        let mut path = self.catalog_path.with_file_name(&name);
        // Several histories can end at one generation. An equal file is from an interrupted run.
        let mut number = 1;
        while CatalogFile::read_from(&path)?.is_some_and(|other| other != file) {
            number += 1;
            path.set_file_name(format!("{name}.{number}"));
        }
        file.write_to(&path)?;
        Ok(self.access.apply_to(&path)?)
    }

    fn read_preserved_catalogs(&self) -> Result<Vec<(PathBuf, SavedCatalog)>> {
        let mut catalogs = Vec::new();
        for entry in fs::read_dir(self.catalog_path.with_file_name(""))? {
            let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
            if !name.to_string_lossy().starts_with(PRESERVED_CATALOG_PREFIX) {
                continue;
            }
            let saved = match self.read_catalog_file(&path) {
                Err(error) if !error.is::<DamagedCatalog>() => return Err(error),
                result => result.ok().flatten(),
            };
            let saved = saved.with_context(|| describe_unreadable_catalog(&path))?;
            catalogs.push((path, saved));
        }
        Ok(catalogs)
    }

    /// Returns the blobs of the preserved catalogs. Warns of each catalog, and reads all of its pages.
    pub fn list_preserved_blobs(&self) -> Result<BTreeSet<BlobRef>> {
        let mut blobs = BTreeSet::new();
        for (path, saved) in self.read_preserved_catalogs()? {
            splitkey_publisher::print_diagnostic!(
                "warning: keeping {path:?} with its content, because nothing proves that the site has \
                 had all of that state; delete that file unless the site has lost changes"
            );
            let retained = (self.verify_pages(&saved.state).ok())
                .and_then(|()| catch_read_error(|| list_retained_blobs(&saved.state)).ok());
            blobs.extend(retained.with_context(|| describe_unreadable_catalog(&path))?);
        }
        Ok(blobs)
    }

    /// Atomically replaces the catalog, and deletes the pages that no catalog needs. The store must have its blobs.
    /// `previous` is the replaced catalog, which is preserved unless the log of `catalog` continues its log.
    pub fn write_catalog(
        &self,
        catalog: &SavedCatalog,
        previous: Option<&SavedCatalog>,
    ) -> Result<()> {
        if let Some(previous) = previous.filter(|own| !catalog.continues_log(&own.log_history)) {
            self.preserve_catalog(previous)?;
        }
        let (version, mut body) = (catalog.state.get_format_version(), Vec::new());
        match catalog.state.to_stored_state() {
            Some(stored) => {
                body.extend(get_manifest_tag(version));
                (self.pages.write_state(&stored, &mut body))
                    .context("cannot save the catalog's pages")?
            }
            None => catalog.state.write_snapshot(&mut body)?,
        }
        catalog.log_history.write_trailer(&mut body)?;
        // Release 0.5.0 must be able to restore a backup of a site that it can still run.
        let kind = Some(catalog.kind).filter(|kind| {
            version >= FormatVersion::EIGHTH || *kind != self.infer_kind(&catalog.state)
        });
        let time = catalog.time;
        CatalogFile { time, kind, body }.write_to(&self.catalog_path)?;
        let preserved = self.read_preserved_catalogs()?;
        let used_numbers = preserved.iter().filter_map(|(_, saved)| saved.store_number);
        (self.pages.remove_unused_pages(&used_numbers.collect()))
            .context("cannot delete the catalog's unused pages")
    }
}

fn describe_unreadable_catalog(path: &Path) -> String {
    format!("{path:?} is unreadable; delete it to give up its content")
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
