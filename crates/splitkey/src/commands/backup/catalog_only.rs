//! `splitkey backup --catalog-only`, which relies on the objects in the site's bucket.

use std::{
    collections::BTreeSet,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use splitkey_catalog::{CatalogState, state::StorePhase};
use splitkey_store::BlobRef;

use super::{is_rehearsal, remove_unused_blobs};
use crate::backup::{BackupDirectory, BackupKind, SavedCatalog, warn_about_blobs};

/// How long a catalog-only run waits for the origins to move files out of the objects of a takedown.
const TAKEDOWN_TIMEOUT: Duration = Duration::from_mins(1);

pub(super) async fn save_only_catalog(
    backup: &BackupDirectory,
    directory: &Path,
    previous: Option<&SavedCatalog>,
    fetch_catalog: impl AsyncFn() -> Result<SavedCatalog>,
) -> Result<()> {
    ensure!(
        previous.is_some_and(|previous| previous.kind == BackupKind::CatalogOnly)
            || backup.store.list().next().is_none(),
        "{directory:?} holds content, which --catalog-only would let grow stale; name another directory"
    );
    let (start_time, mut interval) = (Instant::now(), Duration::from_millis(500));
    let (catalog, unmoved) = loop {
        let catalog = fetch_catalog().await?;
        ensure!(
            catalog.state.get_store_phase() == StorePhase::Bucket,
            "--catalog-only needs a site whose content is in a bucket; see `splitkey store status`"
        );
        let unmoved = list_blobs_beside_takedowns(&catalog.state);
        if unmoved.is_empty() || start_time.elapsed() >= TAKEDOWN_TIMEOUT {
            break (catalog, unmoved);
        }
        tokio::time::sleep(interval).await;
        interval *= 2;
    };
    backup.write_catalog(&catalog, previous)?;
    let state = &catalog.state;
    remove_unused_blobs(backup, state, &BTreeSet::new())?;
    print_outcome!(
        "Backed up the catalog of generation {} to {directory:?}.",
        state.generation()
    );
    let segments = (state.get_bucket()).iter_damaged_segments(BlobRef::from_content(&[]));
    let damaged = select_retained(state, segments.map(|segment| segment.blob).collect());
    warn_about_blobs(state, &damaged, "is damaged in the bucket");
    warn_about_blobs(
        state,
        &unmoved,
        "shares an object with content that is taken down",
    );
    ensure!(
        damaged.is_empty() && unmoved.is_empty(),
        "the backup may lack {} files; see `splitkey store status`, and then run it again",
        damaged.union(&unmoved).count()
    );
    Ok(())
}

/// Returns the retained blobs in objects with content that is taken down. The site may delete such an
/// object without `store.deletion_delay`, once it has moved them.
fn list_blobs_beside_takedowns(state: &CatalogState) -> BTreeSet<BlobRef> {
    let (bucket, takedowns, mut blobs) =
        (state.get_bucket(), state.get_takedowns(), BTreeSet::new());
    if !takedowns.is_empty() && !is_rehearsal(state) {
        for object in bucket.iter_objects(0) {
            if object.members.iter().any(|blob| takedowns.contains(blob)) {
                blobs.extend(bucket.iter_located_members(&object));
            }
        }
    }
    select_retained(state, &blobs - takedowns)
}

fn select_retained(state: &CatalogState, mut blobs: BTreeSet<BlobRef>) -> BTreeSet<BlobRef> {
    let mut retained = BTreeSet::new();
    if !blobs.is_empty() {
        state.visit_retained_blobs(&CatalogState::default(), |blob| {
            retained.extend(blobs.take(&blob))
        });
    }
    retained
}
