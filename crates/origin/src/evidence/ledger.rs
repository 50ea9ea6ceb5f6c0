//! Keeps each edge's byte counts in a file, because they bound its invoice across restarts.
//!
//! A replaced process serves no metrics while it finishes its responses. It adds to the same file as
//! its successor, which exports the sum.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use splitkey_admin_api::evidence::ByteKind;

use super::{
    Evidence,
    allowance::{AllowanceFiles, Allowances, PeakIncrease},
};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// An edge's first link causes an earlier save, for its allowance.
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(100);

/// Indexed by [`ByteKind`].
pub(super) type ByteCounts = [u64; ByteKind::LABELS.len()];

/// One edge's counts.
#[derive(Default)]
pub(super) struct LedgerEntry {
    unsaved: ByteCounts,
    saved: ByteCounts,
    /// Exceeds `saved` only while saves fail: after a crash, Prometheus would take a lower value for
    /// a reset and count all of it again.
    pub exported: ByteCounts,
    /// The sum of the allowances of crashed processes.
    pub crash_allowance: u64,
    /// The links that may still add to the counts.
    pub link_count: usize,
    peak_increase: PeakIncrease,
}

impl LedgerEntry {
    pub fn add_counts(&mut self, counts: ByteCounts) {
        self.unsaved = add_counts(self.unsaved, counts);
    }

    /// Returns `None` if the edge has no link.
    fn update_allowance(&mut self) -> Option<u64> {
        let kinds = [ByteKind::Released, ByteKind::Digest, ByteKind::Probe];
        let increases = kinds.map(|kind| self.unsaved[kind as usize]);
        let increase = increases.into_iter().fold(0, u64::saturating_add);
        let allowance = self.peak_increase.update_allowance(increase);
        (self.link_count > 0).then_some(allowance)
    }
}

fn add_counts(left: ByteCounts, right: ByteCounts) -> ByteCounts {
    std::array::from_fn(|index| left[index].wrapping_add(right[index]))
}

pub(crate) struct Ledger {
    evidence: Evidence,
    path: PathBuf,
    allowance_files: Mutex<AllowanceFiles>,
}

impl Ledger {
    /// Restores the saved counts into `evidence`, and from then on saves them periodically.
    pub fn open(data_directory: &Path, evidence: Evidence) -> Arc<Self> {
        let path = data_directory.join("edge-bytes-1");
        let ledger = Arc::new(Self {
            evidence,
            path,
            allowance_files: Mutex::new(AllowanceFiles::new(data_directory)),
        });
        ledger.merge_counts();
        let saver = ledger.clone();
        splitkey_link::spawn_periodic(async move {
            loop {
                let earliest_time = tokio::time::Instant::now() + MIN_SAVE_INTERVAL;
                tokio::select! {
                    () = splitkey_link::wait_for_tick(SAVE_INTERVAL) => {}
                    () = saver.evidence.first_link_signal.notified() => {
                        tokio::time::sleep_until(earliest_time).await
                    }
                }
                saver.clone().save_counts().await;
            }
        });
        ledger
    }

    pub async fn save_counts(self: Arc<Self>) {
        let _ = tokio::task::spawn_blocking(move || self.merge_counts()).await;
    }

    fn merge_counts(&self) {
        if let Err(error) = self.try_merge_counts() {
            tracing::warn!("cannot update {}: {error}", self.path.display());
            for record in self.evidence.edges.lock().values() {
                let entry = &mut record.lock().ledger_entry;
                entry.exported = add_counts(entry.saved, entry.unsaved);
            }
        }
    }

    fn try_merge_counts(&self) -> io::Result<()> {
        let lock_file = File::create(self.path.with_extension("lock"))?;
        // Any user who can read it could lock it, and so block a handover.
        lock_file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        lock_file.lock()?;
        let mut allowance_files = self.allowance_files.lock();
        let collection_result = allowance_files.collect_crashes(|(name, allowance)| {
            let record = self.evidence.get_record(&name);
            let entry = &mut record.lock().ledger_entry;
            entry.crash_allowance = entry.crash_allowance.saturating_add(allowance);
        });
        let mut totals = self.read_totals()?;
        let records = self.evidence.edges.lock().clone();
        let (mut additions, mut allowances) = (BTreeMap::new(), Allowances::new());
        for (name, record) in records {
            let entry = &mut record.lock().ledger_entry;
            if let Some(allowance) = entry.update_allowance() {
                allowances.insert(name.clone(), allowance);
            }
            if entry.unsaved != ByteCounts::default() {
                additions.insert(name, entry.unsaved);
            }
        }
        for (name, counts) in &additions {
            let total = totals.entry(name.clone()).or_default();
            *total = add_counts(*total, *counts);
        }
        if !additions.is_empty() {
            self.write_totals(&totals)?;
        }
        for (name, total) in totals {
            let added = additions.get(&name).copied().unwrap_or_default();
            let record = self.evidence.get_record(&name);
            let entry = &mut record.lock().ledger_entry;
            entry.add_counts(added.map(u64::wrapping_neg));
            (entry.saved, entry.exported) = (total, total);
        }
        if let Err(error) = collection_result.and(allowance_files.save_allowances(allowances)) {
            tracing::warn!(
                "cannot update the allowances beside {}: {error}",
                self.path.display()
            );
        }
        Ok(())
    }

    fn read_totals(&self) -> io::Result<BTreeMap<String, ByteCounts>> {
        match fs::read(&self.path) {
            Ok(bytes) => Ok(postcard::from_bytes_exact(&bytes).unwrap_or_else(|error| {
                let path = self.path.display();
                tracing::warn!("{path} is malformed, so its counters restart at 0: {error:?}");
                BTreeMap::new()
            })),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeMap::new()),
            Err(error) => Err(error),
        }
    }

    fn write_totals(&self, totals: &BTreeMap<String, ByteCounts>) -> io::Result<()> {
        let temporary_path = self.path.with_extension("new");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&postcard::to_vec(totals).expect("counts have a postcard encoding"))?;
        file.sync_data()?;
        fs::rename(temporary_path, &self.path)
    }
}
