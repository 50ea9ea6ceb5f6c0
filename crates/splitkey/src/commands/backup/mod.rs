//! `splitkey backup`

mod catalog_only;

use std::{
    collections::BTreeSet,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::future::join_all;
use parking_lot::Mutex;
use rayon::prelude::*;
use splitkey_admin_api::{
    pack,
    publishing::{BATCH_LENGTH, FindAbsent, get_unix_time},
};
use splitkey_catalog::CatalogState;
use splitkey_publisher::{PublishError, Session};
use splitkey_store::{BlobRef, BlobStore};

use self::catalog_only::save_only_catalog;
use crate::{
    admin::{Admin, ConnectionOptions},
    backup::{
        BackupDirectory, BackupKind, DamagedCatalog, SavedCatalog, catch_damaged_pages,
        list_retained_blobs, warn_about_blobs,
    },
};

/// An origin that does not answer `FindAbsent` within this time counts as holding no blob.
const FIND_MISSING_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// An earlier backup to update, or an empty or absent directory
    directory: PathBuf,
    /// Also read the content that is already there, and replace what is damaged
    #[arg(long)]
    verify: bool,
    /// Copy no content, for a site that has it in a bucket. Such a backup lasts for `store.deletion_delay`
    #[arg(long)]
    catalog_only: bool,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    catch_damaged_pages(arguments.directory.clone(), update_backup(arguments)).await
}

async fn update_backup(arguments: Arguments) -> Result<()> {
    let directory = &arguments.directory;
    let (admin, session) = arguments.connection.connect_with_admin().await?;
    let backup = BackupDirectory::open(directory)?;
    let describe_failure = || format!("cannot write in {directory:?}");
    backup
        .pages
        .prepare_writes()
        .with_context(describe_failure)?;
    let previous = match arguments.verify {
        true => backup.read_verified_catalog(),
        false => backup.read_catalog(),
    };
    if arguments.verify && !matches!(previous, Ok(Some(_))) {
        backup.pages.start_empty_store();
    }
    let kind = match arguments.catalog_only {
        true => BackupKind::CatalogOnly,
        false => BackupKind::Full,
    };
    let download_catalog = async || {
        let pages = (backup.pages.get_current_store()).with_context(describe_failure)?;
        let (time, (state, log_history)) =
            (get_unix_time(), session.download_catalog(&pages).await?);
        anyhow::Ok(SavedCatalog {
            time,
            kind,
            state,
            log_history,
            store_number: None,
        })
    };
    let store = &backup.store;
    let previous = match previous {
        Err(error) if arguments.verify && error.is::<DamagedCatalog>() => {
            if let Some(cause) = find_replacement_obstacle(&backup, &download_catalog().await?)? {
                (backup.pages.remove_current_store()).with_context(describe_failure)?;
                bail!(
                    "the catalog in {directory:?} is damaged, and {cause}; name another directory, or \
                     delete `catalog` to give up that backup"
                );
            }
            splitkey_publisher::print_diagnostic!("warning: replacing the damaged catalog");
            None
        }
        result => result?,
    };
    let previous = previous.as_ref();
    let fetch_catalog = async || {
        let mut catalog = download_catalog().await?;
        // A download reuses the stored pages without reading them, and `restore` needs every one.
        match backup.verify_pages(&catalog.state) {
            // The damaged page is not in `previous`, so an interrupted run has left it.
            Err(_) if arguments.verify => {
                backup.pages.start_empty_store();
                catalog = download_catalog().await?;
            }
            result => result?,
        }
        previous.map_or(Ok(()), |previous| {
            check_succession(&catalog, previous, directory)
        })?;
        Ok(catalog)
    };
    if arguments.catalog_only {
        return save_only_catalog(&backup, directory, previous, fetch_catalog).await;
    }
    let mut catalog = fetch_catalog().await?;
    previous.map_or(Ok(()), |previous| backup.record_kind(previous))?;
    let damaged = match arguments.verify {
        true => find_damaged_blobs(store)?,
        false => BTreeSet::new(),
    };

    let copied = Arc::new(Mutex::new(BTreeSet::new()));
    let is_missing = |blob: &BlobRef| {
        !store.contains(*blob) || (damaged.contains(blob) && !copied.lock().contains(blob))
    };
    let (mut retained, mut lost) = (list_retained_blobs(&catalog.state), BTreeSet::new());
    let lifted = Vec::from_iter(
        retained
            .intersection(&catalog.state.list_lifted_blobs())
            .copied(),
    );
    if !lifted.is_empty() {
        lost.extend(find_lost_blobs(&admin, &lifted, &catalog.state).await);
    }
    loop {
        let mut missing = Vec::from_iter(retained.difference(&lost).copied().filter(is_missing));
        let result = download_blobs(&session, &missing, &backup, copied.clone()).await;
        missing.retain(is_missing);
        if let Err(PublishError::Unavailable { .. }) = result {
            // The origins may have expired, taken down or lost one of these blobs.
            catalog = fetch_catalog().await?;
            lost.extend(find_lost_blobs(&admin, &missing, &catalog.state).await);
            retained = list_retained_blobs(&catalog.state);
            if (missing.iter()).any(|blob| lost.contains(blob) || !retained.contains(blob)) {
                continue;
            }
        }
        let failure = format!("the backup in {directory:?} was not updated");
        result.context(failure.clone())?;
        ensure!(
            missing.is_empty(),
            "{failure}: {:?} is absent or incomplete after it was written",
            store.get_path(missing[0])
        );
        break;
    }

    backup.write_catalog(&catalog, previous)?;
    remove_unused_blobs(&backup, &catalog.state, &retained)?;
    print_outcome!(
        "Backed up generation {} to {directory:?}; copied {} of {}.",
        catalog.state.generation(),
        ByteSize(copied.lock().iter().map(|blob| blob.size).sum()),
        ByteSize(retained.iter().map(|blob| blob.size).sum())
    );
    // A takedown has deleted the lifted blobs on purpose.
    let lifted = catalog.state.list_lifted_blobs();
    lost.retain(|blob| retained.contains(blob) && is_missing(blob) && !lifted.contains(blob));
    warn_about_blobs(&catalog.state, &lost, "is on no origin");
    ensure!(
        lost.is_empty(),
        "the backup lacks {} files that no origin has; publish them again",
        lost.len()
    );
    Ok(())
}

/// Fails if `catalog` must not take the place of `previous`. A scheduled run must not displace the only copy
/// of another site or of a lost history.
fn check_succession(
    catalog: &SavedCatalog,
    previous: &SavedCatalog,
    directory: &Path,
) -> Result<()> {
    let (state, previous_state) = (&catalog.state, &previous.state);
    ensure!(
        !is_rehearsal(state) || is_rehearsal(previous_state),
        "{directory:?} holds a backup of the site, and this cluster is a rehearsal; name another directory"
    );
    ensure!(
        !catalog.lacks_generation_of(previous),
        "{directory:?} holds generation {}, which is not in the history of this site's \
         generation {}; restore that, or name another directory",
        previous_state.generation(),
        state.generation()
    );
    // These change without a new generation.
    ensure!(
        (state.get_settings_date() >= previous_state.get_settings_date()
            || state.get_site_settings() == previous_state.get_site_settings())
            && (state.get_revoked_edges()).is_superset(previous_state.get_revoked_edges()),
        "{directory:?} holds settings or revocations that this site has lost; restore that, or \
         name another directory"
    );
    Ok(())
}

fn is_rehearsal(state: &CatalogState) -> bool {
    (state.get_cluster_identity()).is_some_and(|identity| identity.is_rehearsal)
}

/// Returns why `catalog` must not replace the damaged one. The damage may be a transient read error.
fn find_replacement_obstacle(
    backup: &BackupDirectory,
    catalog: &SavedCatalog,
) -> Result<Option<&'static str>> {
    let mut retained = backup.list_preserved_blobs()?;
    retained.append(&mut list_retained_blobs(&catalog.state));
    for blob in backup.store.list() {
        if !retained.contains(&blob?) {
            return Ok(Some("the directory has content that this site lacks"));
        }
    }
    let unproven_log = (backup.read_log_history()).filter(|log| !catalog.continues_log(log));
    Ok(unproven_log.map(|_| "nothing proves that this site has had that state"))
}

/// Deletes the blobs that are neither in `retained` nor needed by a preserved catalog.
fn remove_unused_blobs(
    backup: &BackupDirectory,
    state: &CatalogState,
    retained: &BTreeSet<BlobRef>,
) -> Result<()> {
    let preserved = &backup.list_preserved_blobs()? - state.get_takedowns();
    for blob in backup.store.list().collect::<io::Result<Vec<_>>>()? {
        if !retained.contains(&blob) && !preserved.contains(&blob) {
            (backup.store.remove(blob))
                .with_context(|| format!("cannot delete {:?}", backup.store.get_path(blob)))?;
        }
    }
    Ok(())
}

/// Stores `blobs` durably, and adds each to `copied`, also those before a failure. Each gets a file
/// of its own: a pack file is changed in place, which would damage a snapshot made of hard links.
async fn download_blobs(
    session: &Session,
    blobs: &[BlobRef],
    backup: &BackupDirectory,
    copied: Arc<Mutex<BTreeSet<BlobRef>>>,
) -> Result<(), PublishError> {
    let (store, access) = (backup.store.clone(), backup.access.clone());
    let store_pack = move |body| {
        let mut staged = Vec::new();
        let result = pack::decode_pack(body, |blob, input| {
            let mut writer = store.create_writer(blob)?;
            pack::read_chunks(input, blob.size, |chunk| writer.write_all(chunk))?;
            let file = writer.finish_durably()?;
            access.apply_to(file.get_path())?;
            staged.push(file);
            Ok(())
        });
        let blobs = Vec::from_iter(staged.iter().map(|staged| staged.blob()));
        store.commit(staged)?;
        copied.lock().extend(blobs);
        result
    };
    session.download_blobs(blobs, store_pack).await
}

/// Returns those of `blobs` that the bucket of `state` lacks, and every origin that answers.
async fn find_lost_blobs(
    admin: &Admin,
    blobs: &[BlobRef],
    state: &CatalogState,
) -> BTreeSet<BlobRef> {
    let mut blobs = blobs.to_vec();
    blobs.retain(|blob| !state.get_bucket().has_intact_copy(*blob));
    let queries = admin.origins.iter().map(async |origin| {
        let mut missing = BTreeSet::new();
        for batch in blobs.chunks(BATCH_LENGTH) {
            let request = FindAbsent {
                blobs: batch.into(),
                should_repair: false,
            };
            let call = request.send_to(&admin.rpc, origin);
            let reply = tokio::time::timeout(FIND_MISSING_TIMEOUT, call)
                .await
                .ok()?;
            missing.extend(reply?);
        }
        Some(missing)
    });
    let replies = join_all(queries).await.into_iter().flatten();
    replies
        .reduce(|left, right| &left & &right)
        .unwrap_or_default()
}

/// Returns the blobs that are corrupt or unreadable. They stay until they are replaced, because a
/// read error may be transient and the copy the last one.
fn find_damaged_blobs(store: &BlobStore) -> io::Result<BTreeSet<BlobRef>> {
    let verify_blob = |blob| {
        let error = store.verify_blob(blob).err()?;
        splitkey_publisher::print_diagnostic!(
            "warning: replacing {:?}: {error}",
            store.get_path(blob)
        );
        Some(blob)
    };
    let blobs = store.list().collect::<io::Result<Vec<_>>>()?;
    Ok(blobs.into_par_iter().filter_map(verify_blob).collect())
}
