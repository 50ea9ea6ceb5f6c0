//! Schedules the scrub of the catalog's pages, apart from that of the blobs, whose pass can take months.

use std::time::Duration;

use tokio::time::sleep;

use super::Replicator;

const MIN_PAUSE: Duration = Duration::from_secs(1);

pub(super) async fn scrub_pages_periodically(replicator: Replicator) {
    let (catalog, config) = (&replicator.0.catalog, &replicator.0.config);
    while config.scrub_rate.as_u64() > 0 {
        sleep(config.audit_interval.max(MIN_PAUSE)).await;
        catalog.scrub_pages(config.scrub_rate.as_u64()).await;
    }
}
