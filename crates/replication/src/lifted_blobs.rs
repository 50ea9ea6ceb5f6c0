//! Records in the catalog that a blob whose takedown was lifted is durable again.

use std::time::Duration;

use splitkey_catalog::{CatalogState, Command, state::ExtensionCommand};

use super::Replicator;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn record_periodically(replicator: Replicator) {
    let mut checked_versions = None;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let state = replicator.0.catalog.subscribe().borrow().clone();
        let versions = Some((
            state.get_takedown_version(),
            replicator.0.store.get_commit_count(),
        ));
        if versions != checked_versions && !state.get_lifted_blobs().is_empty() {
            match record_stored_blobs(&replicator, &state).await {
                Ok(()) => checked_versions = versions,
                Err(error) => tracing::debug!("cannot replicate the lifted blobs: {error:#}"),
            }
        }
    }
}

async fn record_stored_blobs(replicator: &Replicator, state: &CatalogState) -> anyhow::Result<()> {
    let mut blobs = Vec::from_iter(state.get_lifted_blobs().iter().copied());
    let missing = replicator.find_missing(blobs.clone()).await;
    blobs.retain(|blob| missing.binary_search(blob).is_err());
    if blobs.is_empty() {
        return Ok(());
    }
    let view = replicator.get_cluster_view();
    replicator
        .store_on_majority(&view, blobs[..].into())
        .await?;
    let command = ExtensionCommand::RecordStoredBlobs {
        blobs,
        takedown_version: state.get_takedown_version(),
    };
    replicator
        .0
        .catalog
        .propose(Command::Extension(command))
        .await??;
    Ok(())
}
