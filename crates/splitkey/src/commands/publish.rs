//! `splitkey publish`

use std::{
    num::NonZeroU32,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use splitkey_admin_api::publishing::get_unix_time;
use splitkey_catalog::state::{CatalogPath, Change};
use splitkey_publisher::{
    CommitOptions, Deletion, Exclusions, Hasher, Scanner, build_path_parser, publish_plan,
};

use crate::admin::ConnectionOptions;

#[derive(Parser)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Directory whose files, symlinks and subdirectories are published
    directory: PathBuf,
    /// Publish below this path of the site
    #[arg(long, value_name = "PATH", default_value = "/", value_parser = build_path_parser())]
    prefix: CatalogPath,
    /// Also remove the paths below the prefix that DIRECTORY omits
    #[arg(long)]
    delete: bool,
    /// Like --delete, but keep serving omitted paths for this long (for example 3days)
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    delete_after: Option<Duration>,
    /// Allow --delete to withdraw up to this many files, and no more [default: refuse to withdraw most of the tree]
    #[arg(long, value_name = "COUNT")]
    max_delete: Option<u64>,
    /// Also publish the files and directories that other users may not read
    #[arg(long)]
    include_private: bool,
    /// Neither publish nor delete the paths that match this rsync pattern
    #[arg(long, value_name = "PATTERN")]
    exclude: Vec<String>,
    /// Have the edges fetch the new files before they become visible
    #[arg(long)]
    prefetch: bool,
    /// Longest time for which --prefetch delays the publish
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    prefetch_timeout: Duration,
    /// Read every file; for file systems that do not maintain inode change times
    #[arg(long)]
    checksum: bool,
    /// From now on, let clients cache the files below this path of the site, and refuse to replace them
    #[arg(long, value_name = "PATH", value_parser = build_path_parser())]
    immutable: Vec<CatalogPath>,
    /// Undo --immutable for this path
    #[arg(long, value_name = "PATH", value_parser = build_path_parser())]
    mutable: Vec<CatalogPath>,
    #[command(flatten)]
    commit: CommitOptions,
}

/// Runs `splitkey publish --config ADMIN_CONFIG DIRECTORY`.
pub async fn publish_directory(admin_config: &Path, directory: &Path) -> Result<()> {
    run(Arguments::try_parse_from([
        Path::new("publish"),
        Path::new("--config"),
        admin_config,
        Path::new("--"),
        directory,
    ])?)
    .await
}

pub async fn run(mut arguments: Arguments) -> Result<()> {
    arguments.commit.prefetch_timeout = arguments.prefetch.then_some(arguments.prefetch_timeout);
    let Arguments {
        directory, prefix, ..
    } = &arguments;
    let exclusions = Exclusions::parse(&arguments.exclude).context("invalid --exclude")?;
    let root = directory
        .canonicalize()
        .with_context(|| format!("cannot read directory {directory:?}"))?;
    let session = arguments.connection.connect().await?;
    let mut hasher = Hasher::open(&root, arguments.checksum);
    let description = format!("publish {root:?} at {prefix}");
    let scanner = Scanner {
        root: &root,
        prefix,
        exclusions: &exclusions,
        includes_private: arguments.include_private,
    };
    publish_plan(&session, &arguments.commit, &description, async |planner| {
        let mut directories = scanner.scan_source()?;
        hasher.hash_files(&mut directories)?;
        let deletion = match arguments.delete_after {
            None if !arguments.delete => Deletion::Never,
            None | Some(Duration::ZERO) => Deletion::Immediate,
            Some(delay) => {
                let time = get_unix_time().saturating_add(delay.as_secs()).saturating_add(1);
                Deletion::Scheduled(u32::try_from(time).ok().and_then(NonZeroU32::new).unwrap_or(NonZeroU32::MAX))
            }
        };
        ensure!(
            deletion == Deletion::Never || directories.iter().any(|directory| directory.has_files()),
            "{directory:?} is empty (it has no files to publish), so --delete would remove everything below {prefix}; \
             use `splitkey remove` if that is intended"
        );
        let mut plan = planner.plan_publish(&directories, &exclusions, deletion, arguments.max_delete).await?;
        plan.changes.splice(0..0, arguments.mutable.iter().map(|path| Change::SetImmutable(path.clone(), false)));
        plan.changes.extend(arguments.immutable.iter().map(|path| Change::SetImmutable(path.clone(), true)));
        Ok(plan)
    })
    .await
}
