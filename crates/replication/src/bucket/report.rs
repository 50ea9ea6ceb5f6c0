//! What an origin tells operators about the bucket and its cache.

use std::{sync::LazyLock, time::Duration};

use prometheus::{IntCounter, IntGauge, register_int_counter, register_int_gauge};
use splitkey_admin_api::bucket::{BucketReport, DeletionReport};
use splitkey_store::CacheUsage;

use super::marker::is_bucket_in_use;
use crate::Replicator;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

type GetValue = fn(&BucketReport) -> u64;

const GAUGES: [(&str, &str, GetValue); 8] = [
    (
        "failing",
        "1 if this origin cannot use the site's bucket",
        |report| report.error.is_some().into(),
    ),
    ("objects", "Objects that the catalog records", |report| {
        report.object_count
    }),
    (
        "stored_bytes",
        "Content of the objects that the catalog records",
        |report| report.stored_bytes,
    ),
    (
        "damaged_blobs",
        "Blobs whose object is missing or wrong",
        |report| report.damaged_blob_count,
    ),
    (
        "collection_stopped",
        "1 if collection is suspended, or its last round has failed",
        |report| (report.is_collection_suspended || report.collection_error.is_some()).into(),
    ),
    (
        "cache_used_bytes",
        "Disk space that the cache of the bucket uses",
        |report| report.cache_used_bytes,
    ),
    (
        "cache_size_bytes",
        "Configured size of the cache of the bucket",
        |report| report.cache_size_bytes,
    ),
    (
        "cache_failed_disks",
        "Cache disks that cannot be opened or written",
        |report| report.failed_cache_disk_count,
    ),
];

struct Metrics {
    gauges: [(IntGauge, GetValue); GAUGES.len()],
    corrupt_segments: IntCounter,
}

static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    gauges: GAUGES.map(|(name, help, get_value)| {
        let gauge = register_int_gauge!(format!("splitkey_origin_bucket_{name}"), help);
        (gauge.expect("the metric is registered once"), get_value)
    }),
    corrupt_segments: register_int_counter!(
        "splitkey_origin_bucket_cache_corrupt_segments_total",
        "Cached segments that failed verification and were discarded"
    )
    .expect("the metric is registered once"),
});

impl Replicator {
    fn get_cache_usage(&self) -> CacheUsage {
        let cache = self
            .0
            .store
            .get_remote_reader()
            .and_then(|reader| reader.get_disk_cache());
        cache.map(|cache| cache.get_usage()).unwrap_or_default()
    }

    pub(super) fn create_deletion_report(&self) -> DeletionReport {
        let state = self.get_applied_state();
        let in_bucket = self.0.bucket.collection.takedowns.describe_overdue();
        let in_bucket = (in_bucket.filter(|_| self.is_collector()))
            .or_else(|| self.0.bucket.delegation.describe_overdue_purge());
        let on_disks = self.0.local_takedowns.list_overdue();
        DeletionReport {
            overdue_takedowns: Vec::from_iter(in_bucket.into_iter().chain(on_disks)),
            is_collecting: self.needs_collection(&state),
        }
    }

    pub(super) fn create_bucket_report(&self) -> BucketReport {
        let (state, store, cache) = (
            self.get_applied_state(),
            &self.0.bucket,
            self.get_cache_usage(),
        );
        let summary = state.get_bucket().get_summary();
        let (collection_error, mut move_progress) = (
            store.collection.get_error(),
            store.move_progress.lock().clone(),
        );
        let collection_error = match &*store.delegation.delegate.lock() {
            Some((report, includes_moves)) => {
                if *includes_moves {
                    move_progress.clone_from(&report.move_progress);
                }
                report.collection_error.clone()
            }
            None => collection_error,
        };
        BucketReport {
            phase: summary.phase,
            phase_version: summary.phase_version,
            is_leader: self.is_leader(),
            url: store.config.url.as_ref().map(ToString::to_string),
            error: self.describe_bucket_problem(),
            collection_epoch: summary.epoch,
            object_count: summary.object_count,
            stored_bytes: summary.stored_size,
            damaged_blob_count: state.get_bucket().count_damaged_blobs() as u64,
            is_collection_suspended: state.is_collection_suspended() && summary.object_count > 0,
            collection_error,
            move_progress,
            cache_used_bytes: cache.used_size,
            cache_size_bytes: cache.capacity,
            failed_cache_disk_count: cache.failed_disk_count,
        }
    }
}

pub(super) async fn update_metrics_periodically(replicator: Replicator) {
    loop {
        let report = replicator.create_bucket_report();
        for (gauge, get_value) in &METRICS.gauges {
            gauge.set(get_value(&report) as i64);
        }
        let counter = &METRICS.corrupt_segments;
        counter.inc_by(
            replicator
                .get_cache_usage()
                .corrupt_segment_count
                .saturating_sub(counter.get()),
        );
        if report.url.is_none() && report.error.is_none() {
            replicator.wait_for_state(is_bucket_in_use).await;
        }
        splitkey_link::wait_for_tick(UPDATE_INTERVAL).await;
    }
}
