//! `splitkey export`

mod files;
mod update;

use std::{
    ffi::OsStr,
    fs,
    io::{self, Write},
    os::unix::{ffi::OsStrExt, fs::symlink},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use splitkey_admin_api::publishing::{GetTakedowns, Scope};
use splitkey_catalog::state::{CatalogPath, Content};
use splitkey_client::pending_file::sync_directory;
use splitkey_publisher::{Session, build_path_parser, print_diagnostic};

use self::files::{FileDownload, download_files};
use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Directory to write, which must be empty or absent unless --update has written it
    directory: PathBuf,
    /// Export this generation instead of the current one
    #[arg(long)]
    generation: Option<u64>,
    /// Export only this directory of the site
    #[arg(long, value_name = "PATH", default_value = "/", value_parser = build_path_parser())]
    prefix: CatalogPath,
    /// Make DIRECTORY equal the generation: download what differs, and delete everything else in it
    #[arg(long)]
    update: bool,
}

struct Export {
    session: Session,
    generation: u64,
    prefix: CatalogPath,
    directory: PathBuf,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        directory, prefix, ..
    } = arguments;
    let session = arguments.connection.connect().await?;
    let find_generation = async |generation| {
        let (generation, entry) = session.find_entry(generation, &prefix).await?;
        ensure!(
            entry.content == Content::Directory,
            "--prefix {prefix} is not a directory"
        );
        Ok(generation)
    };
    find_generation(arguments.generation).await?;
    let changed_directories = list_changed_ancestors(&directory)?;
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {directory:?}"))?;
    sync_directories(&changed_directories)?;
    let _lock = (arguments.update)
        .then(|| update::lock_marker(&directory, &prefix))
        .transpose()?;
    // A busy archive would thin the generation away during a long download.
    let claim = match arguments.generation {
        Some(_) => None,
        None => session.claim_current_generation().await,
    };
    let claimed_generation = claim.as_ref().map(|claim| claim.id.base_generation);
    // Until the lock, another update can have written a later generation.
    let generation = find_generation(arguments.generation.or(claimed_generation)).await?;
    let export = Export {
        session,
        generation,
        prefix,
        directory,
    };
    let summary = match arguments.update {
        true => export.update_tree().await,
        false => export.write_tree().await,
    };
    if let Some(claim) = claim {
        claim.release(&export.session).await;
    }
    Ok(writeln!(io::stdout(), "{}", summary?)?)
}

impl Export {
    fn get_local_path(&self, site_path: &CatalogPath) -> PathBuf {
        let relative_path = self.prefix.strip_from(site_path.as_bytes());
        (self.directory).join(OsStr::from_bytes(relative_path.unwrap_or_default()))
    }

    /// Returns a summary.
    async fn write_tree(&self) -> Result<String> {
        let Self {
            session,
            generation,
            prefix,
            directory,
        } = self;
        ensure!(
            fs::read_dir(directory)?.next().is_none(),
            "{directory:?} is not empty"
        );
        let takedowns = session.call(GetTakedowns {}).await?;
        let (mut files, mut directories) = (Vec::new(), vec![directory.clone()]);
        for (site_path, entry) in
            (session.list_entries(*generation, prefix.clone(), Scope::Descendants)).await?
        {
            let path = self.get_local_path(&site_path);
            let describe_failure = || format!("cannot create {path:?}");
            match entry.context("the listing has a removed path")?.content {
                Content::Directory => {
                    fs::create_dir(&path).with_context(describe_failure)?;
                    directories.push(path);
                }
                Content::Symlink(target) => {
                    symlink(OsStr::from_bytes(&target), &path).with_context(describe_failure)?
                }
                Content::File(blob) if takedowns.contains(&blob) => {
                    print_diagnostic!("warning: skipped {site_path}: its content is taken down");
                }
                Content::File(blob) => files.push(FileDownload {
                    site_path,
                    blob,
                    path,
                }),
            }
        }
        let result = download_files(session, *generation, &files).await;
        sync_directories(&directories)?;
        (result.and_then(|lost_result| lost_result))
            .with_context(|| format!("the export in {directory:?} is incomplete"))?;
        Ok(format!(
            "exported {} files of generation {generation} to {directory:?}",
            files.len()
        ))
    }
}

fn sync_directories<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> Result<()> {
    (paths.into_iter())
        .try_for_each(|path| sync_directory(path).with_context(|| format!("cannot sync {path:?}")))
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
