//! `splitkey export`

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::{self, File},
    io::{self, BufRead, Write},
    os::unix::{ffi::OsStrExt, fs::symlink},
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use splitkey_admin_api::{
    pack,
    publishing::{GetAttributes, GetTakedowns, Scope},
};
use splitkey_catalog::state::{CatalogPath, Content};
use splitkey_publisher::build_path_parser;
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
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {directory:?}"))?;
    ensure!(
        fs::read_dir(&directory)?.next().is_none(),
        "{directory:?} is not empty"
    );

    let takedowns = session.call(GetTakedowns {}).await?;
    let (mut site_paths, mut disk_paths) = (Vec::new(), Vec::new());
    let mut paths_by_blob: BTreeMap<BlobRef, Vec<PathBuf>> = BTreeMap::new();
    for (site_path, entry) in session
        .list_entries(generation, prefix.clone(), Scope::Descendants)
        .await?
    {
        let path = directory.join(OsStr::from_bytes(
            prefix.strip_from(site_path.as_bytes()).unwrap_or_default(),
        ));
        let describe_failure = || format!("cannot create {path:?}");
        match entry.context("the listing has a removed path")?.content {
            Content::Directory => fs::create_dir(&path).with_context(describe_failure)?,
            Content::Symlink(target) => {
                symlink(OsStr::from_bytes(&target), &path).with_context(describe_failure)?
            }
            Content::File(blob) if takedowns.contains(&blob) => {
                eprintln!("warning: skipped {site_path}: its content is taken down");
            }
            Content::File(blob) => {
                paths_by_blob.entry(blob).or_default().push(path.clone());
                site_paths.push(site_path);
                disk_paths.push(path);
            }
        }
    }

    let file_count: usize = paths_by_blob.values().map(Vec::len).sum();
    let blobs = Vec::from_iter(paths_by_blob.keys().copied());
    let paths_by_blob = Arc::new(paths_by_blob);
    let write_pack = move |body| {
        pack::decode_pack(body, |blob, content| {
            write_files(blob, content, &paths_by_blob[&blob])
        })
    };
    session
        .download_blobs(&blobs, write_pack)
        .await
        .with_context(|| format!("the export in {directory:?} is incomplete"))?;
    let request = |paths| GetAttributes { generation, paths };
    let attributes = session.call_in_batches(&site_paths, request).await?;
    for (path, attributes) in disk_paths.iter().zip(attributes) {
        let modified = Duration::from_secs(attributes.modified.unwrap_or_default());
        (File::open(path).and_then(|file| file.set_modified(SystemTime::UNIX_EPOCH + modified)))
            .with_context(|| format!("cannot set the modification time of {path:?}"))?;
    }
    Ok(writeln!(
        io::stdout(),
        "exported {file_count} files of generation {generation} to {directory:?}"
    )?)
}

fn write_files(blob: BlobRef, content: &mut dyn BufRead, paths: &[PathBuf]) -> io::Result<()> {
    let (mut file, mut hasher) = (File::create(&paths[0])?, blake3::Hasher::new());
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
    paths[1..]
        .iter()
        .try_for_each(|path| fs::copy(&paths[0], path).map(drop))
}
