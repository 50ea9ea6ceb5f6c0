//! `splitkey publish`

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Parser;
use splitkey_admin_api::publishing::CopyCheck;
use splitkey_catalog::state::{CatalogPath, Change};
use splitkey_publisher::{
    CommitOptions, Deletion, DeletionLimit, Hasher, MountPoints, PatternSet, Planner, PublishError,
    PublishRequest, PublishedDirectory, ReplacementOptions, Scanner, SymlinkMapper,
    build_path_parser, publish_plan,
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
    /// Allow --delete to withdraw up to this many files and symlinks, and no more [default: refuse what looks like a failed mount or transfer]
    #[arg(long, value_name = "COUNT")]
    max_delete: Option<u64>,
    /// Also publish the files and directories that other users may not read
    #[arg(long)]
    include_private: bool,
    /// Also publish the well-known secrets, such as .git or .htpasswd, that match this rsync pattern
    #[arg(long, value_name = "PATTERN")]
    include_secret: Vec<String>,
    /// Neither publish nor delete the paths that match this rsync pattern
    #[arg(long, value_name = "PATTERN")]
    exclude: Vec<String>,
    /// Keep symlinks into DIRECTORY, which another command publishes at PREFIX
    #[arg(long, value_name = "DIRECTORY=PREFIX")]
    symlink_to: Vec<PublishedDirectory>,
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
    replacement: ReplacementOptions,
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

impl Arguments {
    fn get_deletion(&self) -> Deletion {
        match self.delete_after {
            None if !self.delete => Deletion::Never,
            delay => Deletion::from_delay(delay.unwrap_or_default()),
        }
    }
}

pub async fn run(mut arguments: Arguments) -> Result<()> {
    let replacement = std::mem::take(&mut arguments.replacement);
    let Arguments {
        directory,
        prefix,
        mutable,
        immutable,
        ..
    } = &arguments;
    let exclusions = PatternSet::parse(&arguments.exclude).context("invalid --exclude")?;
    let included_secrets =
        PatternSet::parse(&arguments.include_secret).context("invalid --include-secret")?;
    let resolve_root = || {
        (directory.canonicalize()).with_context(|| format!("cannot read directory {directory:?}"))
    };
    // A wrong DIRECTORY is reported without waiting for the origins.
    resolve_root()?;
    let session = arguments.connection.connect().await?;
    let request = PublishRequest {
        prefix: Some(prefix.clone()),
        is_archive: true,
        replacement,
        prefetch_timeout: arguments.prefetch.then_some(arguments.prefetch_timeout),
        ..PublishRequest::default()
    };
    let deletion = arguments.get_deletion();
    let mut mount_points = MountPoints::open(&std::path::absolute(directory)?, prefix);
    let mut hashers = HashMap::new();
    let build_plan = async |planner: Planner<'_>| {
        planner.check_mutable_paths(mutable, immutable).await?;
        // Since the previous attempt, a symlink in any of the arguments may have moved.
        let root = resolve_root().map_err(PublishError::Local)?;
        let scanner = Scanner {
            root: &root,
            prefix,
            exclusions: &exclusions,
            included_secrets: &included_secrets,
            symlink_mapper: SymlinkMapper::new(&root, directory, prefix, &arguments.symlink_to)
                .map_err(PublishError::Local)?,
            includes_private: arguments.include_private,
        };
        let mut directories = scanner.scan_source().map_err(PublishError::Local)?;
        (hashers.entry(root.clone()))
            .or_insert_with(|| Hasher::open(&root, arguments.checksum))
            .hash_files(&mut directories)
            .map_err(PublishError::Local)?;
        if deletion != Deletion::Never && !directories.iter().any(|directory| directory.has_files())
        {
            return Err(PublishError::InvalidRequest(format!(
                "{directory:?} is empty (it has no files to publish), so --delete would remove \
                 everything below {prefix}; use `splitkey remove` if that is intended"
            )));
        }
        let limit = DeletionLimit {
            max_file_count: arguments.max_delete,
            lost_mount_points: mount_points.record_scan(&directories),
        };
        let check_copies = async {
            match arguments.commit.dry_run {
                true => Ok(CopyCheck::default()),
                false => planner.check_copies(&directories).await,
            }
        };
        let planning = planner.plan_publish(&directories, &scanner, deletion, &limit);
        let (copy_check, mut plan) = tokio::try_join!(check_copies, planning)?;
        plan.add_uploads(copy_check, &directories);
        (scanner.symlink_mapper).report_aliased_targets(prefix, &plan.changes);
        // --max-delete confirms that a mount is gone.
        if arguments.max_delete.is_none() {
            mount_points.retain_overlapping(&plan.kept_paths);
        }
        let affected_prefix = (planner.find_affected_prefix(prefix, mutable, immutable)).await?;
        let create_changes = |paths: &[CatalogPath], is_immutable| {
            let paths = paths.iter().filter(|path| affected_prefix.contains(path));
            Vec::from_iter(paths.map(|path| Change::SetImmutable(path.clone(), is_immutable)))
        };
        plan.changes.splice(0..0, create_changes(mutable, false));
        plan.changes.extend(create_changes(immutable, true));
        plan.prefix = Some(affected_prefix);
        plan.description = Some(format!("publish {root:?} at {prefix}"));
        Ok(plan)
    };
    publish_plan(&session, &arguments.commit, request, build_plan).await?;
    if !arguments.commit.dry_run {
        mount_points.save_paths(deletion != Deletion::Never);
    }
    Ok(())
}
