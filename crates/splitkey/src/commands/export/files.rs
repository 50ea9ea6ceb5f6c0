//! Downloads the files of a generation, verified and with their dates.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{File, Permissions},
    io::{self, BufRead, Write},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use splitkey_admin_api::{
    pack,
    publishing::{GetAttributes, GetHistory, GetLostBlobs, GetLostBlobsAtEarlierPath},
};
use splitkey_catalog::state::{CatalogPath, MAX_DATE_LEAD};
use splitkey_client::pending_file::{PendingFile, close_file};
use splitkey_publisher::{PublishError, Session, print_diagnostic};
use splitkey_store::BlobRef;

pub struct FileDownload {
    pub site_path: CatalogPath,
    pub blob: BlobRef,
    /// Must not exist yet.
    pub path: PathBuf,
}

/// Returns `date`, unless that was so far ahead at the Unix time `published_at` that it was withheld. Other
/// versions can then share it, so the content selects a time before 2004 instead.
fn choose_file_time(blob: BlobRef, date: u64, published_at: u64) -> SystemTime {
    let [a, b, c, d, ..] = blob.hash.0;
    let seconds = match date.saturating_sub(published_at) >= MAX_DATE_LEAD {
        true => u64::from(u32::from_le_bytes([a, b, c, d]) >> 2),
        false => date,
    };
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
}

/// Syncs the files, but not their directories. After the inner error, it has written all but lost content.
pub async fn download_files(
    session: &Session,
    generation: u64,
    files: &[FileDownload],
) -> Result<Result<()>> {
    let site_paths = Vec::from_iter(files.iter().map(|file| file.site_path.clone()));
    let request = |paths| GetAttributes { generation, paths };
    let attributes = session.call_in_batches(&site_paths, request).await?;
    let (summaries, _) = session.call(GetHistory {}).await?;
    let published_at = (summaries.iter().rfind(|own| own.generation <= generation))
        .map_or(u64::MAX, |own| own.published_at);
    let mut files_by_blob: BTreeMap<BlobRef, Vec<ExportedFile>> = BTreeMap::new();
    for (file, attributes) in files.iter().zip(attributes) {
        let date = attributes.modified.unwrap_or_default();
        let modified = choose_file_time(file.blob, date, published_at);
        (files_by_blob.entry(file.blob).or_default()).push(ExportedFile {
            path: file.path.clone(),
            modified,
        });
    }
    let files_by_blob = Arc::new(files_by_blob);
    let pack_files = files_by_blob.clone();
    let write_pack = move |body| {
        pack::decode_pack(body, |blob, content| {
            write_files(blob, content, &pack_files[&blob])
        })
    };
    // An origin refuses a whole pack for one blob that no origin has, so those come last.
    let partition_unwritten_blobs = async || -> (Vec<BlobRef>, Vec<BlobRef>) {
        let lost = match session.call(GetLostBlobs {}).await {
            Err(error) if error.is_unknown_route() => {
                session.call(GetLostBlobsAtEarlierPath {}).await
            }
            result => result,
        };
        let lost = BTreeSet::from_iter(lost.unwrap_or_default());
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
            return Err(error.into());
        }
    }
    let result = match session.download_blobs(&lost, write_pack).await {
        Err(error @ PublishError::Unavailable { .. }) => Err(error.into()),
        result => Ok(result?),
    };
    for FileDownload {
        site_path, path, ..
    } in files.iter().filter(|_| result.is_err())
    {
        if !path.exists() {
            print_diagnostic!(
                "warning: {path:?} is absent: the content of {site_path} is lost, or a takedown has deleted it"
            );
        }
    }
    Ok(result)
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
