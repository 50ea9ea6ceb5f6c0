//! `splitkey export --update`.
//!
//! Others may copy the tree meanwhile. So everything is downloaded first, and an index, which is a
//! replaced file, changes after the new files that it names appear and before the old ones go.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, symlink},
    },
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use splitkey_catalog::state::{CatalogPath, Content};
use splitkey_publisher::TreeUpdate;

use super::{
    Export,
    files::{FileDownload, download_files},
    sync_directories,
};

/// Permits deletions in its directory, names the exported prefix, and is locked during an update.
const MARKER_FILE: &str = ".splitkey-export";
/// rsync's name, which mirrors exclude and a scan skips.
const STAGING_DIRECTORY: &str = ".~tmp~";

impl Export {
    /// Needs the lock of [`lock_marker`]. Returns a summary.
    pub(super) async fn update_tree(&self) -> Result<String> {
        let Self {
            session,
            generation,
            prefix,
            directory,
        } = self;
        let root = directory.canonicalize()?;
        let mut update = session.plan_tree_update(*generation, prefix, &root).await?;
        let marker_path = prefix.join(MARKER_FILE.as_bytes())?;
        update.removed.retain(|path| *path != marker_path);
        update.written.retain(|path, _| !marker_path.contains(path));

        let staging_directory = directory.join(STAGING_DIRECTORY);
        remove_path(&staging_directory)?;
        fs::create_dir(&staging_directory)
            .with_context(|| format!("cannot create {staging_directory:?}"))?;
        let mut files = Vec::new();
        for (index, (site_path, content)) in update.written.iter().enumerate() {
            let path = staging_directory.join(index.to_string());
            match content {
                Content::File(blob) => files.push(FileDownload {
                    site_path: site_path.clone(),
                    blob: *blob,
                    path,
                }),
                Content::Symlink(target) => symlink(OsStr::from_bytes(target), path)?,
                Content::Directory => fs::create_dir(path)?,
            }
        }
        let lost_result = match download_files(session, *generation, &files).await {
            Ok(lost_result) => lost_result,
            Err(error) => {
                remove_path(&staging_directory)?;
                return Err(error.context(format!("{directory:?} was not changed")));
            }
        };
        let lost_files = (files.iter()).filter(|file| lost_result.is_err() && !file.path.exists());
        let lost_paths = BTreeSet::from_iter(lost_files.map(|file| &file.site_path));
        self.apply_update(&update, &lost_paths, &staging_directory)?;
        lost_result.with_context(|| {
            format!(
                "{directory:?} is at generation {generation}, but lacks {} files",
                lost_paths.len()
            )
        })?;
        Ok(format!(
            "updated {directory:?} to generation {generation}: {} paths written, {} removed",
            update.written.len(),
            update.removed.len()
        ))
    }

    /// `staging_directory` has each of `update.written` under its index, except for `lost_paths`. Those lose their
    /// earlier content, which may be taken down.
    fn apply_update(
        &self,
        update: &TreeUpdate,
        lost_paths: &BTreeSet<&CatalogPath>,
        staging_directory: &Path,
    ) -> Result<()> {
        let (retyped, mut removed): (Vec<_>, Vec<_>) =
            (update.removed.iter()).partition(|path| update.written.contains_key(*path));
        let remove_paths = |paths: Vec<&CatalogPath>| {
            (paths.into_iter()).try_for_each(|path| remove_path(&self.get_local_path(path)))
        };
        remove_paths(retyped)?;
        removed.extend(lost_paths);
        let staged =
            (update.written.keys().enumerate()).filter(|(_, path)| !lost_paths.contains(path));
        let mut renames = Vec::from_iter(staged.map(|(index, path)| {
            (
                staging_directory.join(index.to_string()),
                self.get_local_path(path),
            )
        }));
        // The sort is stable, so parents stay before their children.
        renames.sort_by_cached_key(|(_, path)| path.symlink_metadata().is_ok());
        for (staged_path, path) in &renames {
            (distinguish_date(staged_path, path).and_then(|()| fs::rename(staged_path, path)))
                .with_context(|| format!("cannot write {path:?}"))?;
        }
        remove_paths(removed)?;
        remove_path(staging_directory)?;
        let parents = (update.written.keys().chain(&update.removed))
            .filter_map(|path| Some(self.get_local_path(&path.split_last()?.0)));
        sync_directories(&BTreeSet::from_iter(parents))
    }
}

pub(super) fn lock_marker(directory: &Path, prefix: &CatalogPath) -> Result<File> {
    let expected = format!("{prefix}\n");
    let path = directory.join(MARKER_FILE);
    ensure!(
        path.exists() || fs::read_dir(directory)?.next().is_none(),
        "{directory:?} is not empty, and --update would delete everything in it that the site \
         lacks; if that is intended, create the empty file {path:?}"
    );
    let mut marker = (File::options()
        .read(true)
        .append(true)
        .create(true)
        .open(&path))
    .with_context(|| format!("cannot open {path:?}"))?;
    (marker.try_lock()).with_context(|| format!("another export is updating {directory:?}"))?;
    let mut content = String::new();
    marker.read_to_string(&mut content)?;
    if content.trim().is_empty() {
        marker.set_len(0)?;
        marker.write_all(expected.as_bytes())?;
        marker.sync_all()?;
    } else {
        ensure!(
            content == expected,
            "{directory:?} is an export of {}, but --prefix is {prefix}; to change that, empty {path:?}",
            content.trim_end()
        );
    }
    Ok(marker)
}

/// rsync skips a file whose size and date are unchanged, so new content must not have both of the old.
fn distinguish_date(staged_path: &Path, replaced_path: &Path) -> io::Result<()> {
    let new = staged_path.symlink_metadata()?;
    if let Ok(old) = replaced_path.symlink_metadata()
        && new.is_file()
        && (old.size(), old.mtime()) == (new.size(), new.mtime())
    {
        File::open(staged_path)?.set_modified(new.modified()? + Duration::from_secs(1))?;
    }
    Ok(())
}

/// Does not follow a symlink, and ignores an absent `path`.
fn remove_path(path: &Path) -> Result<()> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(path),
        _ => fs::remove_file(path),
    }
    .with_context(|| format!("cannot remove {path:?}"))
}
