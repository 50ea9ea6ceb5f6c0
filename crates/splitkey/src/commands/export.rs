//! `splitkey export`

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    fs::{self, File, Permissions},
    io::{self, BufRead, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{PermissionsExt, symlink},
    },
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use splitkey_admin_api::{
    pack,
    publishing::{GetAttributes, GetLostBlobs, GetTakedowns, Scope},
};
use splitkey_catalog::state::{CatalogPath, Content};
use splitkey_client::pending_file::{PendingFile, close_file, sync_directory};
use splitkey_publisher::{PublishError, build_path_parser, print_diagnostic};
use splitkey_store::BlobRef;

use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Directory to write, which must be empty or absent
    directory: PathBuf,
    /// Export this generation instead of the current one
    #[arg(long)]
    generation: Option<u64>,
    /// Export only this directory of the site
    #[arg(long, value_name = "PATH", default_value = "/", value_parser = build_path_parser())]
    prefix: CatalogPath,
}

pub async fn run(
    Arguments {
        connection,
        directory,
        generation,
        prefix,
    }: Arguments,
) -> Result<()> {
    let session = connection.connect().await?;
    let (generation, entry) = session.find_entry(generation, &prefix).await?;
    ensure!(
        entry.content == Content::Directory,
        "--prefix {prefix} is not a directory"
    );
    let mut changed_directories = list_changed_ancestors(&directory)?;
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {directory:?}"))?;
    ensure!(
        fs::read_dir(&directory)?.next().is_none(),
        "{directory:?} is not empty"
    );

    let takedowns = session.call(GetTakedowns {}).await?;
    let (mut site_paths, mut files) = (Vec::new(), Vec::new());
    for (site_path, entry) in session
        .list_entries(generation, prefix.clone(), Scope::Descendants)
        .await?
    {
        let path = directory.join(OsStr::from_bytes(
            prefix.strip_from(site_path.as_bytes()).unwrap_or_default(),
        ));
        let describe_failure = || format!("cannot create {path:?}");
        match entry.context("the listing has a removed path")?.content {
            Content::Directory => {
                fs::create_dir(&path).with_context(describe_failure)?;
                changed_directories.push(path);
            }
            Content::Symlink(target) => {
                symlink(OsStr::from_bytes(&target), &path).with_context(describe_failure)?
            }
            Content::File(blob) if takedowns.contains(&blob) => {
                print_diagnostic!("warning: skipped {site_path}: its content is taken down");
            }
            Content::File(blob) => {
                site_paths.push(site_path);
                files.push((blob, path));
            }
        }
    }

    let request = |paths| GetAttributes { generation, paths };
    let attributes = session.call_in_batches(&site_paths, request).await?;
    let file_count = files.len();
    let mut files_by_blob: BTreeMap<BlobRef, Vec<ExportedFile>> = BTreeMap::new();
    for ((blob, path), attributes) in files.into_iter().zip(attributes) {
        let modified =
            SystemTime::UNIX_EPOCH + Duration::from_secs(attributes.modified.unwrap_or_default());
        (files_by_blob.entry(blob).or_default()).push(ExportedFile { path, modified });
    }
    let files_by_blob = Arc::new(files_by_blob);
    let pack_files = files_by_blob.clone();
    let write_pack = move |body| {
        pack::decode_pack(body, |blob, content| {
            write_files(blob, content, &pack_files[&blob])
        })
    };
    let describe_failure = || format!("the export in {directory:?} is incomplete");
    // An origin refuses a whole pack for one blob that no origin has, so those come last.
    let partition_unwritten_blobs = async || -> (Vec<BlobRef>, Vec<BlobRef>) {
        let lost = BTreeSet::from_iter(session.call(GetLostBlobs {}).await.unwrap_or_default());
        (files_by_blob.iter())
            .filter(|(_, files)| !files.iter().all(|file| file.path.exists()))
            .map(|(blob, _)| *blob)
            .partition(|blob| lost.contains(blob))
    };
    let (mut lost, mut intact) = partition_unwritten_blobs().await;
    while let Err(error) = session.download_blobs(&intact, write_pack.clone()).await {
        let lost_count = lost.len();
        // The download may have been the first to read a corrupt blob.
        if matches!(error, PublishError::Unavailable { .. }) {
            (lost, intact) = partition_unwritten_blobs().await;
        }
        if lost.len() <= lost_count {
            return Err(error).with_context(describe_failure);
        }
    }
    let result = session.download_blobs(&lost, write_pack).await;
    for ExportedFile { path, .. } in lost.iter().flat_map(|blob| &files_by_blob[blob]) {
        if !path.exists() {
            print_diagnostic!(
                "warning: {path:?} is absent: its content is lost, or a takedown has deleted it"
            );
        }
    }
    for path in &changed_directories {
        sync_directory(path).with_context(|| format!("cannot sync {path:?}"))?;
    }
    result.with_context(describe_failure)?;
    Ok(writeln!(
        io::stdout(),
        "exported {file_count} files of generation {generation} to {directory:?}"
    )?)
}

/// Returns `directory`, and the ancestors that get an entry when it is created.
fn list_changed_ancestors(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let directory = std::path::absolute(directory)?;
    let absent_count = directory
        .ancestors()
        .take_while(|path| !path.exists())
        .count();
    Ok(directory
        .ancestors()
        .take(absent_count + 1)
        .map(PathBuf::from)
        .collect())
}

struct ExportedFile {
    path: PathBuf,
    modified: SystemTime,
}

impl ExportedFile {
    /// Creates the path only if `write_content` succeeds and the content is durable.
    fn write_file(
        &self,
        write_content: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut file, pending_file) =
            PendingFile::create(&self.path, Permissions::from_mode(0o666))?;
        write_content(&mut file)?;
        file.set_modified(self.modified)?;
        close_file(file)?;
        pending_file.rename_file().map(drop)
    }
}

fn write_files(blob: BlobRef, content: &mut dyn BufRead, files: &[ExportedFile]) -> io::Result<()> {
    files[0].write_file(|file| {
        let mut hasher = blake3::Hasher::new();
        pack::read_chunks(content, blob.size, |chunk| {
            hasher.update(chunk);
            file.write_all(chunk)
        })?;
        if hasher.finalize() != blob.hash.0 {
            return Err(io::Error::other(format!(
                "the content of blob {} does not match its hash",
                blob.hash
            )));
        }
        Ok(())
    })?;
    files[1..].iter().try_for_each(|copy| {
        copy.write_file(|file| io::copy(&mut File::open(&files[0].path)?, file).map(drop))
    })
}
