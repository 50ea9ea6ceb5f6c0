//! `splitkey publish`

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Read},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use splitkey_catalog::state::{CatalogPath, Change};
use splitkey_publisher::{
    BucketSource, ChangeList, CommitOptions, Deletion, DeletionLimit, Hasher, MountPoints,
    PatternSet, Planner, PublishError, PublishRequest, PublishedDirectory, ReplacementOptions,
    Scanner, SourceTree, SymlinkMapper, build_path_parser, publish_plan,
};

use crate::admin::ConnectionOptions;

#[derive(Parser)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Directory whose files, symlinks and subdirectories are published, or s3://BUCKET/PREFIX
    directory: PathBuf,
    /// Take the bucket's credentials from the cloud's metadata service instead of AWS_ACCESS_KEY_ID
    #[arg(long)]
    use_instance_credentials: bool,
    /// Publish below this path of the site
    #[arg(long, value_name = "PATH", default_value = "/", value_parser = build_path_parser())]
    prefix: CatalogPath,
    #[command(flatten)]
    lists: ListOptions,
    /// Also remove the paths below the prefix that DIRECTORY omits
    #[arg(long, conflicts_with = "ListOptions")]
    delete: bool,
    /// Like --delete, but keep serving omitted or listed paths for this long (for example 3days)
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

#[derive(clap::Args)]
struct ListOptions {
    /// Read only the paths in this file, one per line and relative to DIRECTORY; - is standard input
    #[arg(long, value_name = "FILE")]
    files_from: Option<PathBuf>,
    /// Remove the paths in this file, and read no others than those of --files-from
    #[arg(long, value_name = "FILE")]
    remove_from: Option<PathBuf>,
    /// Take both lists from this output of `rsync --itemize-changes`
    #[arg(long, value_name = "FILE")]
    itemized_from: Option<PathBuf>,
}

impl ListOptions {
    fn can_remove(&self) -> bool {
        self.remove_from.is_some() || self.itemized_from.is_some()
    }

    /// Adds the lists to `list`. Returns `None` if there is none.
    fn read_lists(&self, mut list: ChangeList) -> Result<Option<ChangeList>> {
        type ListParser = fn(&mut ChangeList, &[u8]) -> Result<()>;
        let options: [(_, ListParser); 3] = [
            (&self.files_from, ChangeList::add_written_paths),
            (&self.remove_from, ChangeList::add_removed_paths),
            (&self.itemized_from, ChangeList::add_itemized_changes),
        ];
        let files = Vec::from_iter(
            (options.iter()).filter_map(|(path, parse)| Some((path.as_ref()?, parse))),
        );
        let is_standard_input = |path: &Path| path == Path::new("-");
        ensure!(
            files
                .iter()
                .filter(|(path, _)| is_standard_input(path))
                .count()
                <= 1,
            "only one list can be standard input"
        );
        for (path, parse) in &files {
            let mut content = Vec::new();
            match is_standard_input(path) {
                true => io::stdin().read_to_end(&mut content),
                false => File::open(path).and_then(|mut file| file.read_to_end(&mut content)),
            }
            .with_context(|| format!("cannot read {path:?}"))?;
            parse(&mut list, &content).with_context(|| format!("invalid list {path:?}"))?;
        }
        Ok((!files.is_empty()).then_some(list))
    }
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
    fn get_deletion(&self, has_list: bool) -> Deletion {
        let can_delete = match has_list {
            true => self.lists.can_remove(),
            false => self.delete || self.delete_after.is_some(),
        };
        match can_delete {
            true => Deletion::from_delay(self.delete_after.unwrap_or_default()),
            false => Deletion::Never,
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
    let bucket = (directory.to_str().filter(|name| name.starts_with("s3://")))
        .map(|url| BucketSource::open(url.parse()?, arguments.use_instance_credentials))
        .transpose()?;
    let resolve_root = || match &bucket {
        Some(bucket) => Ok(bucket.root.clone()),
        None => (directory.canonicalize())
            .with_context(|| format!("cannot read directory {directory:?}")),
    };
    // A wrong DIRECTORY is reported without waiting for the origins.
    let roots = [resolve_root()?, std::path::absolute(directory)?];
    let roots = roots.iter().map(|root| root.as_os_str().as_bytes());
    let change_list = arguments.lists.read_lists(ChangeList::new(prefix, roots))?;
    let has_list = change_list.is_some();
    let session = arguments.connection.connect().await?;
    let request = PublishRequest {
        prefix: Some(prefix.clone()),
        is_archive: true,
        replacement,
        prefetch_timeout: arguments.prefetch.then_some(arguments.prefetch_timeout),
        ..PublishRequest::default()
    };
    let deletion = arguments.get_deletion(has_list);
    let mut mount_points = MountPoints::open(&std::path::absolute(directory)?, prefix);
    // A list names each removal, so no missing mount can cause one.
    let max_delete = arguments.max_delete.or(has_list.then_some(u64::MAX));
    let mut hashers = HashMap::new();
    let build_plan = async |planner: Planner<'_>| {
        planner.check_mutable_paths(mutable, immutable).await?;
        // Since the previous attempt, a symlink in any of the arguments may have moved.
        let root = resolve_root().map_err(PublishError::Local)?;
        let change_list = match &change_list {
            Some(list) if bucket.is_none() => Some(planner.add_implied_paths(list, &root).await?),
            list => list.clone(),
        };
        let mut plan_source = async |change_list: Option<&ChangeList>| {
            let has_list = change_list.is_some();
            let open_source = async {
                anyhow::Ok(match &bucket {
                    Some(bucket) => {
                        let listing = bucket.list_objects(change_list).await?;
                        (SourceTree::Bucket(bucket.clone(), listing), None)
                    }
                    None => {
                        let mapper =
                            SymlinkMapper::new(&root, directory, prefix, &arguments.symlink_to)?;
                        (SourceTree::open_directory(&root)?, Some(mapper))
                    }
                })
            };
            let (tree, symlink_mapper) = open_source.await.map_err(PublishError::Local)?;
            let scanner = Scanner {
                root: &root,
                tree,
                prefix,
                exclusions: &exclusions,
                included_secrets: &included_secrets,
                symlink_mapper: symlink_mapper.as_ref(),
                includes_private: arguments.include_private,
                change_list,
            };
            let hasher =
                (hashers.entry((root.clone(), has_list))).or_insert_with(|| match has_list {
                    true => Hasher::without_cache_file(),
                    false => Hasher::open(&root, arguments.checksum),
                });
            let comparison =
                (planner.compare_source(&scanner, hasher, !arguments.commit.dry_run)).await?;
            let directories = &comparison.directories;
            if deletion != Deletion::Never
                && !has_list
                && !directories.iter().any(|directory| directory.has_files())
            {
                return Err(PublishError::InvalidRequest(format!(
                    "{directory:?} is empty (it has no files to publish), so --delete would remove \
                 everything below {prefix}; use `splitkey remove` if that is intended"
                )));
            }
            let limit = DeletionLimit {
                max_file_count: max_delete,
                lost_mount_points: mount_points.record_scan(directories),
            };
            let plan = (planner.plan_publish(&comparison, &scanner, deletion, &limit)).await?;
            if let Some(mapper) = &symlink_mapper {
                mapper.report_aliased_targets(prefix, &plan.changes);
            }
            // --max-delete confirms that a mount is gone.
            if arguments.max_delete.is_none() {
                mount_points.retain_overlapping(&plan.kept_paths);
            }
            Ok(plan)
        };
        let mut plan = match (plan_source(change_list.as_ref()).await, &change_list) {
            // An interrupted rsync explains that only if the directory equals the site in all unlisted paths.
            (Err(PublishError::AbsentNewFiles(cause)), Some(list)) => {
                let plan = plan_source(None).await.map_err(|error| match error {
                    PublishError::InvalidRequest(_) | PublishError::ExcessiveDeletion(_) => {
                        PublishError::InvalidRequest(cause.clone())
                    }
                    error => error,
                })?;
                if let Some(path) = list.find_unlisted_change(&plan) {
                    return Err(PublishError::InvalidRequest(format!(
                        "{cause}. The directory also differs from the site at {path}, which is not listed"
                    )));
                }
                plan
            }
            (result, _) => result?,
        };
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
    if !arguments.commit.dry_run && !has_list {
        mount_points.save_paths(deletion != Deletion::Never);
    }
    Ok(())
}
