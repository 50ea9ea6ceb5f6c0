//! Keeps the blobs of digest-mode downloads from being collected: edges renew leases at every
//! origin, and a file carries them across a restart. The file also names the blobs of descriptors,
//! which a restarted origin must keep until it has received those again.

use std::{
    collections::HashSet,
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus::{IntCounter, register_int_counter};
use splitkey_link::{
    digest::RenewLeases,
    rpc::{Routes, estimate_wire_length},
};
use splitkey_store::{BlobRef, BlobStore, LEASE_DURATION, SEGMENT_SIZE, SavedLease};
use splitkey_tagging::DescriptorTable;
use tokio::sync::Notify;

use crate::{
    fill::PublishedBlobs,
    metrics::{SentKind, count_sent_bytes},
};

const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(250);
/// The interval between saves while no blob is added.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// The interval between saves is at least this multiple of a save's duration.
const SAVE_INTERVAL_FACTOR: u32 = 50;

static RENEWALS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_lease_renewals_total",
        "Renewals of leases on blobs that digest-mode clients are reading"
    )
    .expect("the metric is registered once")
});

/// A renewal of a published blob also grants a lease, so that a download does not depend on the one
/// origin that sent its manifest.
pub fn create_routes(store: BlobStore, published: PublishedBlobs) -> Routes {
    LazyLock::force(&RENEWALS);
    Routes::default().add_rpc(RenewLeases, async move |_, blobs| {
        for blob in blobs {
            if published.contains(blob).await {
                store.grant_lease(blob);
            }
            RENEWALS.inc_by(store.renew_lease(blob).into());
        }
        count_sent_bytes(SentKind::Control, estimate_wire_length(&()));
        Ok(())
    })
}

/// An edge fills a blob of one segment when the read begins.
pub(crate) fn needs_saved_lease(blob: BlobRef) -> bool {
    blob.size > SEGMENT_SIZE
}

pub struct LeaseFile {
    store: BlobStore,
    descriptors: DescriptorTable,
    path: PathBuf,
    /// Held during a save.
    state: Mutex<FileState>,
}

#[derive(Default)]
struct FileState {
    /// The process has saved for the last time.
    is_closed: bool,
    /// Those of the last attempt to save, and its time.
    blobs: HashSet<BlobRef>,
    save_time: Option<Instant>,
}

impl LeaseFile {
    /// Restores the saved leases into `store`, and from then on saves those of long reads. Must
    /// be called before garbage collection starts.
    pub fn open(
        data_directory: &Path,
        store: BlobStore,
        descriptors: DescriptorTable,
        minimum_retention: Duration,
    ) -> Arc<Self> {
        let save_signal = Arc::new(Notify::new());
        // Otherwise a blob stays retained until an edge has renewed a lease that a crash has lost.
        if minimum_retention < LEASE_DURATION {
            store.require_saved_leases(save_signal.clone());
        }
        let file = Arc::new(Self {
            store,
            descriptors,
            path: data_directory.join("leases-1"),
            state: Mutex::default(),
        });
        match file.read_leases() {
            Ok(leases) => (leases.into_iter()).for_each(|lease| file.store.restore_lease(lease)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!("cannot read {}: {error}", file.path.display()),
        }
        let saver = file.clone();
        splitkey_link::spawn_periodic(async move {
            let mut pause = Duration::ZERO;
            loop {
                let earliest_time = tokio::time::Instant::now() + pause;
                let time = splitkey_link::get_next_tick(MIN_SAVE_INTERVAL, earliest_time);
                let _ = tokio::time::timeout_at(time, save_signal.notified()).await;
                let started_at = Instant::now();
                if saver.needs_save() {
                    saver.clone().save_leases(false).await;
                }
                pause =
                    (started_at.elapsed() * SAVE_INTERVAL_FACTOR).saturating_sub(MIN_SAVE_INTERVAL);
            }
        });
        file
    }

    /// Saves every lease, including those whose read has only just begun.
    pub async fn close(self: Arc<Self>) {
        self.save_leases(true).await;
    }

    fn read_leases(&self) -> io::Result<Vec<SavedLease>> {
        postcard::from_bytes_exact(&fs::read(&self.path)?)
            .map_err(|error| io::Error::other(format!("malformed content: {error:?}")))
    }

    /// Returns false if the last save had no lease, and there is none. Does not block.
    fn needs_save(&self) -> bool {
        let is_file_empty = |state: &FileState| state.save_time.is_some() && state.blobs.is_empty();
        !self
            .state
            .try_lock()
            .is_some_and(|state| is_file_empty(&state))
            || !self.list_leases(false).is_empty()
    }

    async fn save_leases(self: Arc<Self>, is_last: bool) {
        let save = move || {
            let mut state = self.state.lock();
            let leases = self.list_leases(is_last);
            let is_due = is_last
                || state
                    .save_time
                    .is_none_or(|time| time.elapsed() >= REFRESH_INTERVAL)
                || leases
                    .iter()
                    .any(|lease| !state.blobs.contains(&lease.blob));
            if is_due && !state.is_closed {
                if let Err(error) = self.write_leases(&leases) {
                    tracing::warn!("cannot write {}: {error}", self.path.display());
                }
                *state = FileState {
                    is_closed: is_last,
                    blobs: leases.iter().map(|lease| lease.blob).collect(),
                    save_time: Some(Instant::now()),
                };
            }
            for lease in leases {
                self.store.mark_lease_saved(lease.blob);
            }
        };
        let _ = tokio::task::spawn_blocking(save).await;
    }

    fn list_leases(&self, includes_unrenewed: bool) -> Vec<SavedLease> {
        let pinned_blobs = self.descriptors.list_pinned_blobs().into_iter();
        // Of two leases on one blob, the later is restored.
        let mut leases = Vec::from_iter(pinned_blobs.map(SavedLease::without_renewal));
        leases.extend(self.store.list_leases());
        leases.retain(|lease| {
            lease.is_renewed || includes_unrenewed || needs_saved_lease(lease.blob)
        });
        leases
    }

    fn write_leases(&self, leases: &[SavedLease]) -> io::Result<()> {
        if leases.is_empty() {
            return if self.path.exists() {
                fs::remove_file(&self.path)
            } else {
                Ok(())
            };
        }
        let temporary_path = self.path.with_extension("new");
        let mut file = fs::File::create(&temporary_path)?;
        file.write_all(&postcard::to_vec(leases).expect("leases have a postcard encoding"))?;
        file.sync_data()?;
        fs::rename(temporary_path, &self.path)?;
        fs::File::open(self.path.with_file_name("."))?.sync_all()
    }
}
