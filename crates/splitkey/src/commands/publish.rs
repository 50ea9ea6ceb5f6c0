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
    BucketSource, ChangeList, CommitOptions, Deletion, DeletionLimit, Hasher, ItemizedList,
    LastComparison, Lists, MountPoints, PatternSet, Planner, PublishError, PublishRequest,
    PublishedDirectory, ReplacementOptions, Scanner, Selection, SourceTree, SymlinkMapper,
    build_path_parser, describe_publish, run_publication,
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
    /// Publish the changes in this output of `rsync --itemize-changes`, and compare all paths unless it is known to be complete
    #[arg(long, value_name = "FILE")]
    itemized_from: Option<PathBuf>,
}

impl ListOptions {
    fn can_remove(&self) -> bool {
        self.remove_from.is_some() || self.itemized_from.is_some()
    }

    /// Adds the plain lists to the empty `list`. Returns `None` if there is no list.
    fn read_lists(
        &self,
        mut list: ChangeList,
    ) -> Result<Option<(ChangeList, Option<ItemizedList>)>> {
        let options = [&self.files_from, &self.remove_from, &self.itemized_from];
        let paths = Vec::from_iter(options.into_iter().flatten());
        ensure!(
            paths.iter().filter(|path| is_standard_input(path)).count() <= 1,
            "only one list can be standard input"
        );
        let itemized = read_list(&self.itemized_from, |text| {
            ItemizedList::parse(list.clone(), text)
        })?;
        read_list(&self.files_from, |text| list.add_written_paths(text))?;
        read_list(&self.remove_from, |text| list.add_removed_paths(text))?;
        Ok((!paths.is_empty()).then_some((list, itemized)))
    }
}

fn is_standard_input(path: &Path) -> bool {
    path == Path::new("-")
}

fn read_list<T>(
    path: &Option<PathBuf>,
    parse: impl FnOnce(&[u8]) -> Result<T>,
) -> Result<Option<T>> {
    let Some(path) = path else {
        return Ok(None);
    };
    let mut content = Vec::new();
    match is_standard_input(path) {
        true => io::stdin().read_to_end(&mut content),
        false => File::open(path).and_then(|mut file| file.read_to_end(&mut content)),
    }
    .with_context(|| format!("cannot read {path:?}"))?;
    (parse(&content).map(Some)).with_context(|| format!("invalid list {path:?}"))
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
    /// Describes the options that decide what a comparison publishes.
    fn describe_selection(&self) -> String {
        let patterns = [&self.exclude, &self.include_secret];
        format!("{:?}", (patterns, self.include_private, &self.symlink_to))
    }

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
    let empty_list = ChangeList::new(prefix, roots.iter().map(|root| root.as_os_str().as_bytes()));
    let is_dry_run = arguments.commit.dry_run;
    let mut lists = (arguments.lists.read_lists(empty_list)?).map(|(plain, itemized)| {
        let options = arguments.describe_selection();
        Lists::new(
            plain,
            itemized,
            &roots[0],
            bucket.clone(),
            &options,
            is_dry_run,
        )
    });
    let has_list = lists.is_some();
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
    let (mut hashers, mut is_partial) = (HashMap::new(), false);
    let mut last_comparison = LastComparison::default();
    let build_plan = async |planner: Planner<'_>| {
        planner.check_mutable_paths(mutable, immutable).await?;
        // Since the previous attempt, a symlink in any of the arguments may have moved.
        let root = resolve_root().map_err(PublishError::Local)?;
        let Selection {
            change_list,
            removals,
            listed_deletions,
        } = match &mut lists {
            Some(lists) => lists.select_paths(planner, &root).await?,
            None => Selection::default(),
        };
        is_partial = change_list.is_some();
        let open_source = async {
            anyhow::Ok(match &bucket {
                Some(bucket) => {
                    let listing = bucket.list_objects(change_list.as_ref()).await?;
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
            change_list: change_list.as_ref(),
            removals: &removals,
        };
        let hasher =
            (hashers.entry((root.clone(), is_partial))).or_insert_with(|| match is_partial {
                true => Hasher::without_cache_file(),
                false => Hasher::open(&root, arguments.checksum),
            });
        let comparison = (last_comparison.compare_source(
            planner,
            &scanner,
            hasher,
            !is_dry_run,
            !is_partial && !is_dry_run && arguments.lists.remove_from.is_none(),
        ))
        .await?;
        let directories = &comparison.directories;
        let limit = DeletionLimit {
            max_file_count: arguments.max_delete,
            lost_mount_points: mount_points.record_scan(&scanner, directories),
        };
        // A list can empty the directory, if --max-delete confirms that.
        let may_be_empty = is_partial || (has_list && arguments.max_delete.is_some());
        if deletion != Deletion::Never
            && !may_be_empty
            && !directories.iter().any(|directory| directory.has_files())
        {
            return Err(PublishError::InvalidRequest(format!(
                "{directory:?} is empty (it has no files to publish), so --delete would remove \
                 everything below {prefix}; use `splitkey remove` if that is intended"
            )));
        }
        let mut plan = planner
            .plan_publish(
                comparison,
                &scanner,
                deletion,
                listed_deletions.as_ref(),
                &limit,
            )
            .await?;
        if let Some(mapper) = &symlink_mapper {
            mapper.report_aliased_targets(prefix, &plan.changes);
        }
        if let Some(lists) = &mut lists {
            lists.record_deletions(&plan, is_partial);
            if !is_partial {
                lists.record_unlisted_writes(planner, &plan, listed_deletions.as_ref());
            }
        }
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
        plan.description = Some(describe_publish(&root, prefix));
        Ok(plan)
    };
    if let Some(number) = run_publication(&session, &arguments.commit, request, build_plan).await? {
        if let Some(lists) = lists {
            lists.record_commit(number);
        }
        // After a list, only --max-delete shows that the site has dropped a lost mount's files.
        let has_deleted = !is_partial || arguments.max_delete.is_some();
        mount_points.save_paths(deletion != Deletion::Never && has_deleted);
    }
    Ok(())
}
