//! What this origin still lacks, for the status and the metrics.

use std::{
    collections::{BTreeMap, HashSet},
    sync::LazyLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus::{IntGauge, register_int_gauge};
use splitkey_admin_api::health::{CatchUpProgress, UnrepairedBlobs};
use splitkey_catalog::state::CatalogPath;
use splitkey_store::BlobRef;

use super::{Replicator, replicator::ReplicatorState};

const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(500);
/// A search for paths waits this many times as long as the previous one took.
const SEARCH_PAUSE_FACTOR: u32 = 20;

static MISSING_BYTES: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "splitkey_origin_missing_bytes",
        "Size of the retained blobs that are missing or corrupt on this origin"
    )
    .expect("the metric is registered once")
});

#[derive(Default)]
pub(super) struct RepairProgress {
    /// With the time since which blobs have been missing.
    counts: Mutex<(CatchUpProgress, Option<Instant>)>,
    unrepaired: Mutex<UnrepairedBlobs>,
}

fn sum_sizes(blobs: &[BlobRef]) -> u64 {
    blobs.iter().map(|blob| blob.size).sum()
}

impl RepairProgress {
    pub fn set_missing(&self, blobs: &[BlobRef], now: Instant) {
        let (counts, start) = &mut *self.counts.lock();
        if counts.missing_blobs == 0 {
            (counts.copied_bytes, *start) = (0, Some(now));
        }
        (counts.missing_blobs, counts.missing_bytes) = (blobs.len() as u64, sum_sizes(blobs));
        MISSING_BYTES.set(counts.missing_bytes as i64);
    }

    /// `attempted` is a part of the last [`Self::set_missing`], and `failed` a part of `attempted`.
    pub fn record_transfer(&self, attempted: &[BlobRef], failed: &[BlobRef]) {
        let size = sum_sizes(attempted) - sum_sizes(failed);
        let (counts, _) = &mut *self.counts.lock();
        counts.missing_blobs -= (attempted.len() - failed.len()) as u64;
        counts.missing_bytes -= size;
        counts.copied_bytes += size;
        MISSING_BYTES.set(counts.missing_bytes as i64);
    }

    fn get_counts(&self, now: Instant) -> CatchUpProgress {
        let (mut counts, start) = *self.counts.lock();
        counts.remaining_seconds = start.filter(|_| counts.copied_bytes > 0).map(|start| {
            let ratio = counts.missing_bytes as f64 / counts.copied_bytes as f64;
            ((now - start).as_secs_f64() * ratio) as u64
        });
        counts
    }
}

impl Replicator {
    pub fn get_catch_up_progress(&self) -> CatchUpProgress {
        self.0.progress.get_counts(Instant::now())
    }

    pub fn get_unrepaired_blobs(&self) -> UnrepairedBlobs {
        self.0.progress.unrepaired.lock().clone()
    }

    /// Schedules the repair of those of `blobs` that are retained and have become missing here.
    pub async fn check_presence(&self, blobs: Vec<BlobRef>) {
        self.find_absent(blobs, true).await;
    }
}

/// Finding a blob's paths walks the whole tree, which a request for the status cannot wait for.
pub(super) async fn find_paths_periodically(replicator: Replicator) {
    loop {
        splitkey_link::wait_for_tick(MIN_SEARCH_INTERVAL).await;
        if replicator.0.unrepaired_blobs.lock().is_empty() {
            *replicator.0.progress.unrepaired.lock() = UnrepairedBlobs::default();
            continue;
        }
        let start = Instant::now();
        let unrepaired = replicator.run_blocking(describe_unrepaired_blobs).await;
        *replicator.0.progress.unrepaired.lock() = unrepaired;
        tokio::time::sleep(SEARCH_PAUSE_FACTOR * start.elapsed()).await;
    }
}

fn describe_unrepaired_blobs(inner: &ReplicatorState) -> UnrepairedBlobs {
    let mut blobs = inner.unrepaired_blobs.lock().clone();
    let count = blobs.len();
    blobs.sort_unstable();
    blobs.truncate(UnrepairedBlobs::MAX_LISTED_COUNT);
    let mut paths = BTreeMap::from_iter(blobs.iter().map(|blob| (*blob, Vec::new())));
    if count > 0 {
        let state = inner.catalog.subscribe().borrow().clone();
        let tree = state.get_current_tree();
        for path in tree.find_paths(
            &HashSet::from_iter(blobs),
            &CatalogPath::default(),
            UnrepairedBlobs::MAX_LISTED_COUNT,
        ) {
            if let Some(blob) = tree
                .get_entry(&path)
                .and_then(|entry| entry.content.as_blob().copied())
            {
                paths.entry(blob).or_default().push(path.to_string());
            }
        }
    }
    UnrepairedBlobs { count, paths }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_spans_rounds_of_repair_and_restarts_with_the_next_catch_up() {
        let (progress, start) = (RepairProgress::default(), Instant::now());
        let end = start + Duration::from_secs(10);
        let blobs = [100, 300].map(|size| BlobRef::from_content(&vec![0; size]));
        progress.set_missing(&blobs, start);
        progress.record_transfer(&blobs, &blobs[1..]);
        progress.set_missing(&blobs[1..], end);
        let mut expected = CatchUpProgress {
            missing_blobs: 1,
            missing_bytes: 300,
            copied_bytes: 100,
            remaining_seconds: Some(30),
        };
        assert_eq!(progress.get_counts(end), expected);
        progress.set_missing(&[], end);
        progress.set_missing(&blobs[1..], end);
        (expected.copied_bytes, expected.remaining_seconds) = (0, None);
        assert_eq!(progress.get_counts(end), expected);
    }
}
