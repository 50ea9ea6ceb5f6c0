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

use splitkey_admin_api::evidence::ByteKind;

use super::Evidence;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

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
}

impl LedgerEntry {
    pub fn add_counts(&mut self, counts: ByteCounts) {
        self.unsaved = add_counts(self.unsaved, counts);
    }
}

fn add_counts(left: ByteCounts, right: ByteCounts) -> ByteCounts {
    std::array::from_fn(|index| left[index].wrapping_add(right[index]))
}

pub(crate) struct Ledger {
    evidence: Evidence,
    path: PathBuf,
}

impl Ledger {
    /// Restores the saved counts into `evidence`, and from then on saves them periodically.
    pub fn open(data_directory: &Path, evidence: Evidence) -> Arc<Self> {
        let path = data_directory.join("edge-bytes-1");
        let ledger = Arc::new(Self { evidence, path });
        ledger.merge_counts();
        let saver = ledger.clone();
        splitkey_link::spawn_supervised(async move {
            loop {
                tokio::time::sleep(SAVE_INTERVAL).await;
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
        let mut totals = self.read_totals()?;
        let records = self.evidence.edges.lock().clone();
        let additions: BTreeMap<_, _> = (records.into_iter())
            .map(|(name, record)| (name, record.lock().ledger_entry.unsaved))
            .filter(|(_, counts)| *counts != ByteCounts::default())
            .collect();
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
