//! `splitkey backup`

use std::{
    collections::BTreeSet,
    io::{self, Write},
    path::PathBuf,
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
use splitkey_catalog::{CatalogState, state::StorePhase};
use splitkey_publisher::{PublishError, Session};
use splitkey_store::{BlobRef, BlobStore};

use crate::{
    admin::{Admin, ConnectionOptions},
    backup::{
        BackupDirectory, DamagedCatalog, SavedCatalog, catch_damaged_pages, list_retained_blobs,
        warn_about_blobs,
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
    let download_catalog = async || {
        let pages = (backup.pages.get_current_store()).with_context(describe_failure)?;
        anyhow::Ok(session.download_catalog(&pages).await?)
    };
    let store = &backup.store;
    let previous = match previous {
        Err(error) if arguments.verify && error.is::<DamagedCatalog>() => {
            let mut retained = backup.list_preserved_blobs()?;
            retained.append(&mut list_retained_blobs(&download_catalog().await?.0));
            for blob in store.list() {
                if !retained.contains(&blob?) {
                    (backup.pages.remove_current_store()).with_context(describe_failure)?;
                    bail!(
                        "the catalog in {directory:?} is damaged, and the directory has content that this \
                         site lacks; name another directory, or delete `catalog` to give up that content"
                    );
                }
            }
            splitkey_publisher::print_diagnostic!("warning: replacing the damaged catalog");
            None
        }
        result => result?,
    };
    let previous = previous.unwrap_or_default();
    let fetch_catalog = async || {
        let (time, (mut state, mut log_history)) = (get_unix_time(), download_catalog().await?);
        // A download reuses the stored pages without reading them, and `restore` needs every one.
        match backup.verify_pages(&state) {
            // The damaged page is not in `previous`, so an interrupted run has left it.
            Err(_) if arguments.verify => {
                backup.pages.start_empty_store();
                (state, log_history) = download_catalog().await?;
            }
            result => result?,
        }
        let catalog = SavedCatalog {
            time,
            state,
            log_history,
            store_number: None,
        };
        let is_descendant = catalog.prove_descent_from(&previous);
        let (state, previous) = (&catalog.state, &previous.state);
        // A scheduled run must not erase the only copy of another site or of a lost history.
        ensure!(
            is_descendant != Some(false),
            "{directory:?} holds generation {}, which is not in the history of this site's \
             generation {}; restore that, or name another directory",
            previous.generation(),
            state.generation()
        );
        // These change without a new generation.
        ensure!(
            (state.get_settings_date() >= previous.get_settings_date()
                || state.get_site_settings() == previous.get_site_settings())
                && (state.get_revoked_edges()).is_superset(previous.get_revoked_edges()),
            "{directory:?} holds settings or revocations that this site has lost; restore that, or \
             name another directory"
        );
        Ok(catalog)
    };
    let mut catalog = fetch_catalog().await?;
    if arguments.catalog_only {
        ensure!(
            catalog.state.get_store_phase() == StorePhase::Bucket,
            "--catalog-only needs a site whose content is in a bucket; see `splitkey store status`"
        );
        ensure!(
            store.list().next().is_none(),
            "{directory:?} holds content, which --catalog-only would let grow stale; name another directory"
        );
        backup.write_catalog(&catalog, &previous)?;
        backup.list_preserved_blobs()?;
        let generation = catalog.state.generation();
        print_outcome!("Backed up the catalog of generation {generation} to {directory:?}.");
        return Ok(());
    }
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
        let result = download_blobs(&session, &missing, store.clone(), copied.clone()).await;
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

    backup.write_catalog(&catalog, &previous)?;
    let preserved = &backup.list_preserved_blobs()? - catalog.state.get_takedowns();
    for blob in store.list().collect::<io::Result<Vec<_>>>()? {
        if !retained.contains(&blob) && !preserved.contains(&blob) {
            (store.remove(blob))
                .with_context(|| format!("cannot delete {:?}", store.get_path(blob)))?;
        }
    }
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

/// Stores `blobs` durably, and adds each to `copied`, also those before a failure. Each gets a file
/// of its own: a pack file is changed in place, which would damage a snapshot made of hard links.
async fn download_blobs(
    session: &Session,
    blobs: &[BlobRef],
    store: BlobStore,
    copied: Arc<Mutex<BTreeSet<BlobRef>>>,
) -> Result<(), PublishError> {
    let store_pack = move |body| {
        let mut staged = Vec::new();
        let result = pack::decode_pack(body, |blob, input| {
            let mut writer = store.create_writer(blob)?;
            pack::read_chunks(input, blob.size, |chunk| writer.write_all(chunk))?;
            staged.push(writer.finish_durably()?);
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
