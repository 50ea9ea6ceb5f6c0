//! `splitkey restore`

use std::{
    collections::{BTreeSet, HashSet},
    fs,
    os::unix::fs::MetadataExt,
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use splitkey_admin_api::{pack, publishing::get_unix_time};
use splitkey_catalog::{
    CatalogState, Command, Resolution, RestoreDirectory, RestorePurpose, restore_catalog,
    state::{CatalogPath, Change, FormatVersion, Provenance, PublicationId, StorePhase},
};
use splitkey_link::{Endpoint, Role, validate_name};
use splitkey_origin::config::OriginConfig;
use splitkey_publisher::{
    TakedownConfirmation, build_path_parser, create_progress_bar, format_unix_time,
};
use splitkey_store::{BlobRef, BlobStore, ReadError, create_private_directory};

use crate::{
    backup::{
        BackupDirectory, BackupKind, CATALOG_FILE, SavedCatalog, catch_damaged_pages,
        list_retained_blobs, warn_about_blobs,
    },
    backup_access::check_read_permission,
    config::load_config,
    renewal::load_credentials,
};

/// Seconds by which a sole origin's clock may precede the time of the backup.
const MAX_CLOCK_LAG: u64 = 300;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("purpose").required(true))]
pub struct Arguments {
    /// The origin.toml of one stopped origin that has no catalog
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A directory that `splitkey backup` wrote
    directory: PathBuf,
    /// The site is lost: edges and DNS servers will follow this cluster, and never the former one again
    #[arg(long, group = "purpose")]
    replace_site: bool,
    /// Only test the backup: this cluster serves no edge, and only an admin.toml with `rehearsal = true`
    #[arg(long, group = "purpose")]
    rehearsal: bool,
    /// Repeat a revocation that is newer than the backup, in every role
    #[arg(long, value_name = "NAME")]
    revoke: Vec<String>,
    /// Repeat a takedown of the content that the backup has at this path
    #[arg(long, value_name = "PATH", value_parser = build_path_parser())]
    takedown: Vec<CatalogPath>,
    /// Repeat a takedown of any content, named as in `takedown --list`
    #[arg(long, value_name = "HASH SIZE", value_parser = parse_blob)]
    takedown_content: Vec<BlobRef>,
    /// Do not ask when the content of --takedown also has paths that were not named
    #[arg(long, requires = "takedown")]
    yes: bool,
    /// Proceed without damaged files, which get status 503 until they are published again
    #[arg(long)]
    accept_data_loss: bool,
    /// Use the content that is still in the site's bucket, as for a backup that has only the catalog
    #[arg(long)]
    use_bucket: bool,
    /// Proceed although this sole origin's clock is earlier than the time of the backup
    #[arg(long)]
    trust_clock: bool,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    catch_damaged_pages(arguments.directory.clone(), restore_backup(arguments)).await
}

async fn restore_backup(arguments: Arguments) -> Result<()> {
    let directory = &arguments.directory;
    let config: OriginConfig = load_config(&arguments.config)?;
    let name = load_credentials(&config.credentials)?
        .identity()
        .name
        .to_string();
    let is_listed = |name: &str| config.origins.iter().any(|origin| origin.name == name);
    ensure!(
        is_listed(&name),
        "key `origins`: no entry has the name {name:?}"
    );
    let catalog_directory = config.data_directory.join("catalog");
    RestoreDirectory::check_unused(&catalog_directory)?;
    if let Ok(metadata) = fs::metadata(&config.data_directory) {
        // The origin could not open the files of another user.
        let probe = tempfile::tempfile_in(&config.data_directory)
            .with_context(|| format!("cannot write in {:?}", config.data_directory))?;
        ensure!(
            metadata.uid() == 0 || probe.metadata()?.uid() != 0,
            "{:?} belongs to user {}; run this command as that user, not as root",
            config.data_directory,
            metadata.uid()
        );
    }
    let describe_absence = || format!("{directory:?} holds no finished backup");
    check_read_permission(&directory.join(CATALOG_FILE))?;
    ensure!(directory.join(CATALOG_FILE).is_file(), describe_absence());
    let backup = BackupDirectory::open(directory)?;
    let SavedCatalog {
        time,
        kind,
        mut state,
        log_history,
        ..
    } = backup
        .read_verified_catalog()?
        .with_context(describe_absence)?;
    // Several origins date the loss again by their median clock.
    ensure!(
        get_unix_time().saturating_add(MAX_CLOCK_LAG) >= time
            || config.origins.len() > 1
            || arguments.rehearsal
            || arguments.trust_clock,
        "this machine's clock shows {}, but the backup is from {}. With a slow clock, clients would \
         keep the lost versions of files; set the clock, or pass --trust-clock if it is right",
        format_unix_time(get_unix_time()),
        format_unix_time(time)
    );
    let generation = state.generation();
    let invited_edges = state.list_invited_edges(get_unix_time());
    // In an earlier format, the next commit would take the number of a lost generation.
    state.apply(Command::RaiseFormat(FormatVersion::LATEST))?;
    for name in arguments.revoke {
        validate_name(&name).context("--revoke")?;
        ensure!(
            !is_listed(&name),
            "--revoke {name}: delete it from `origins` first"
        );
        for key in Role::ALL.map(|role| role.format_revocation_key(&name)) {
            state.apply(Command::Revoke { edge: key })?;
        }
    }
    for Endpoint { name, .. } in &config.origins {
        ensure!(
            !state.is_revoked(&Role::Origin.format_revocation_key(name)),
            "the backup has revoked the origin {name}: delete it from `origins` first"
        );
    }
    let mut takedowns = resolve_takedowns(&state, &arguments.takedown, arguments.yes)?;
    takedowns.extend(arguments.takedown_content);
    if !takedowns.is_empty() {
        // The takedown must have a higher number and version than the lost ones.
        state.apply(Command::RecordHistoryLoss {
            time: get_unix_time(),
        })?;
        take_down_blobs(&mut state, takedowns, &name)?;
    }

    let blob_directory = config.data_directory.join("blobs");
    create_private_directory(&blob_directory)?;
    let store = BlobStore::open(blob_directory)?;
    let bucket_hint = match state.get_store_phase() {
        StorePhase::Bucket => "pass --use-bucket if the site's bucket still has the content, ",
        _ => "",
    };
    let mut blobs = Vec::new();
    if arguments.use_bucket || kind == BackupKind::CatalogOnly {
        check_bucket(&config, &state, time).await?;
        state.suspend_collection();
    } else {
        match arguments.rehearsal {
            true => state.forget_bucket(),
            false => state.leave_bucket(),
        }
        blobs.extend(list_retained_blobs(&state));
    }
    let lifted = state.list_lifted_blobs();
    blobs.retain(|blob| !lifted.contains(blob) || backup.store.has_copy(*blob));
    let damaged = copy_blobs(&blobs, &backup.store, &store)?;
    warn_about_blobs(&state, &damaged, "is damaged or missing in the backup");
    ensure!(
        damaged.is_empty() || arguments.accept_data_loss,
        "the site was not restored: {} files are damaged or missing; {bucket_hint}use another \
         backup, or pass --accept-data-loss",
        damaged.len()
    );
    if state.get_store_phase() == StorePhase::Local && state.is_collection_suspended() {
        let advice = match damaged.is_empty() {
            true => "`splitkey store resume-collection` has the origins delete the rest",
            false => {
                "it may have the only copies of the damaged files, so publish those again before \
                 `splitkey store resume-collection`"
            }
        };
        splitkey_publisher::print_diagnostic!(
            "The content is restored to the origins' disks. Takedowns still reach the site's objects in the \
             bucket; {advice}."
        );
    }
    state.clear_request_order();
    let (purpose, consequence) = match arguments.rehearsal {
        true => (
            RestorePurpose::Rehearse,
            "It is a rehearsal, so it answers only an admin.toml with `rehearsal = true`.",
        ),
        false => (
            RestorePurpose::ReplaceSite,
            "It then replaces the site for every edge and DNS server that lists one of its origins.",
        ),
    };
    let cluster_id = restore_catalog(
        &catalog_directory,
        state,
        &log_history,
        &config.origins,
        &name,
        get_unix_time(),
        purpose,
    )
    .await?;
    print_outcome!(
        "Restored generation {generation} to {name}, and verified {} distinct files.\n\
         The backup cannot know of changes after {}: repeat later publishes, removals, takedowns, \
         revocations and changes of settings.\n\
         Now start {name}, and every other origin without a catalog, as cluster {cluster_id}.\n\
         {consequence}",
        blobs.len() - damaged.len(),
        format_unix_time(time)
    );
    if !invited_edges.is_empty() && !arguments.rehearsal {
        print_outcome!(
            "The join tokens of {} are cancelled; invite those edges again unless they have joined.",
            invited_edges.join(", ")
        );
    }
    Ok(())
}

/// Fails unless this origin can read the bucket of `state`, which was saved at the Unix time `time`.
async fn check_bucket(config: &OriginConfig, state: &CatalogState, time: u64) -> Result<()> {
    let marker = (state.get_bucket().get_summary().marker)
        .filter(|_| state.get_store_phase() == StorePhase::Bucket)
        .context(
            "--use-bucket: the site's content was not in a bucket at the time of the backup",
        )?;
    let bucket = (config.store.open_bucket()?)
        .context("key `store.url`: the backup's content is in a bucket")?;
    (bucket.check_site(marker, state.get_bucket()).await)
        .with_context(|| format!("cannot find the site in {}", bucket.get_url()))?;
    if get_unix_time().saturating_sub(time) > config.store.deletion_delay.as_secs() {
        splitkey_publisher::print_diagnostic!(
            "warning: the backup is older than `store.deletion_delay`, so some of its objects may be gone"
        );
    }
    splitkey_publisher::print_diagnostic!(
        "The content stays in {}. The origins check its objects when they start, and delete none \
         until `splitkey store resume-collection`; see `splitkey store status`.",
        bucket.get_url()
    );
    Ok(())
}

fn parse_blob(text: &str) -> Result<BlobRef> {
    let blob = text.split_once(' ').and_then(|(hash, size)| {
        Some(BlobRef {
            hash: hash.parse().ok()?,
            size: size.parse().ok()?,
        })
    });
    (blob.filter(|blob| blob.size > 0))
        .context("expected a BLAKE3 hash, a space and a size above 0 bytes")
}

/// Returns the content at `paths`. As `splitkey takedown` does, it prints every path of that
/// content, and needs a confirmation for those that were not named.
fn resolve_takedowns(
    state: &CatalogState,
    paths: &[CatalogPath],
    confirms_all: bool,
) -> Result<HashSet<BlobRef>> {
    let mut blobs = HashSet::new();
    for path in paths {
        let file = match state.resolve(path.as_bytes()) {
            Resolution::File(file) if file.blob.size > 0 => file,
            _ => bail!(
                "--takedown {path}: the backup has no file with content there; use --takedown-content"
            ),
        };
        let (BlobRef { hash, size }, date) = (file.blob, format_unix_time(file.last_modified));
        splitkey_publisher::print_diagnostic!(
            "In the backup, {path} has the content {hash} {size}, modified {date}."
        );
        blobs.insert(file.blob);
    }
    if !blobs.is_empty() {
        let mut confirmation = TakedownConfirmation {
            is_json: false,
            blobs: None,
            confirmed_paths: paths.iter().cloned().collect(),
            confirms_all,
        };
        confirmation.confirm_paths((state.get_current_tree()).find_paths(
            &blobs,
            &CatalogPath::default(),
            usize::MAX,
        ))?;
    }
    Ok(blobs)
}

fn take_down_blobs(state: &mut CatalogState, blobs: HashSet<BlobRef>, author: &str) -> Result<()> {
    let changes = blobs
        .into_iter()
        .map(|blob| Change::SetTakenDown(blob, true))
        .collect();
    let id = PublicationId {
        base_generation: state.generation(),
        nonce: rand::random(),
    };
    let time = get_unix_time();
    let provenance = Provenance {
        author: author.into(),
        prefix: None,
        is_archive: false,
    };
    state.apply(Command::BeginScoped {
        id,
        time,
        provenance,
        quota: None,
    })?;
    state.apply(Command::Stage {
        id,
        batch_index: 0,
        changes,
    })?;
    state.apply(Command::Commit {
        id,
        batch_count: 1,
        durability_epoch: state.get_durability_epoch(),
        time,
        description: "takedown".into(),
    })?;
    Ok(())
}

/// Returns the blobs of which neither store has an intact copy.
fn copy_blobs(
    blobs: &[BlobRef],
    source: &BlobStore,
    target: &BlobStore,
) -> Result<BTreeSet<BlobRef>> {
    let progress = create_progress_bar("restoring", blobs.iter().map(|blob| blob.size).sum());
    let copy_batch = |batch: &[BlobRef]| {
        let (mut staged, mut damaged) = (Vec::new(), Vec::new());
        let mut buffer = Vec::new();
        for &blob in batch {
            if !target.contains(blob) || target.verify_blob(blob).is_err() {
                let mut writer = target.create_writer(blob)?;
                match pack::write_stored_blob(source, blob, &mut buffer, &mut writer) {
                    Ok(()) => staged.push(writer.finish_durably()?),
                    // The error may be that of the write.
                    Err(ReadError::Io(error)) if source.verify_blob(blob).is_ok() => {
                        return Err(error.into());
                    }
                    Err(error) => {
                        check_read_permission(&source.get_path(blob))?;
                        splitkey_publisher::print_diagnostic!(
                            "warning: {:?}: {error}",
                            source.get_path(blob)
                        );
                        damaged.push(blob);
                    }
                }
            }
            progress.inc(blob.size);
        }
        Ok(target.commit(staged).map(|()| damaged)?)
    };
    let batches = pack::split_into_packs(blobs, |blob| *blob);
    let damaged = batches
        .into_par_iter()
        .map(copy_batch)
        .collect::<Result<Vec<_>>>()?;
    Ok(damaged.into_iter().flatten().collect())
}
