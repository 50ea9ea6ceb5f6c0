//! Keeps the blobs of digest-mode downloads from being collected: edges renew leases at every
//! origin, and a file carries them across a restart. The file also names the blobs of descriptors,
//! which a restarted origin must keep until it has received those again.

use std::{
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
use splitkey_store::{BlobStore, SavedLease};
use splitkey_tagging::DescriptorTable;

use crate::{
    fill::PublishedBlobs,
    metrics::{SentKind, count_sent_bytes},
};

const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(5);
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

pub struct LeaseFile {
    store: BlobStore,
    descriptors: DescriptorTable,
    path: PathBuf,
    /// Held during a save. True once the process has saved for the last time.
    is_closed: Mutex<bool>,
}

impl LeaseFile {
    /// Restores the saved leases into `store`, and from then on saves those that edges renew. Must
    /// be called before garbage collection starts.
    pub fn open(
        data_directory: &Path,
        store: BlobStore,
        descriptors: DescriptorTable,
    ) -> Arc<Self> {
        let file = Arc::new(Self {
            store,
            descriptors,
            path: data_directory.join("leases-1"),
            is_closed: Mutex::new(false),
        });
        match file.read_leases() {
            Ok(leases) => (leases.into_iter()).for_each(|lease| file.store.restore_lease(lease)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!("cannot read {}: {error}", file.path.display()),
        }
        let saver = file.clone();
        splitkey_link::spawn_supervised(async move {
            let mut interval = MIN_SAVE_INTERVAL;
            loop {
                tokio::time::sleep(interval).await;
                let started_at = Instant::now();
                saver.clone().save_leases(false).await;
                interval = MIN_SAVE_INTERVAL.max(started_at.elapsed() * SAVE_INTERVAL_FACTOR);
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

    async fn save_leases(self: Arc<Self>, is_last: bool) {
        let save = move || {
            let mut is_closed = self.is_closed.lock();
            if !*is_closed && let Err(error) = self.write_leases(is_last) {
                tracing::warn!("cannot write {}: {error}", self.path.display());
            }
            *is_closed |= is_last;
        };
        let _ = tokio::task::spawn_blocking(save).await;
    }

    fn write_leases(&self, includes_unrenewed: bool) -> io::Result<()> {
        let pinned_blobs = self.descriptors.list_pinned_blobs().into_iter();
        // Of two leases on one blob, the later is restored.
        let mut leases = Vec::from_iter(pinned_blobs.map(SavedLease::without_renewal));
        leases.extend(self.store.list_leases());
        leases.retain(|lease| lease.is_renewed || includes_unrenewed);
        if leases.is_empty() {
            return if self.path.exists() {
                fs::remove_file(&self.path)
            } else {
                Ok(())
            };
        }
        let temporary_path = self.path.with_extension("new");
        let mut file = fs::File::create(&temporary_path)?;
        file.write_all(&postcard::to_vec(&leases).expect("leases have a postcard encoding"))?;
        file.sync_data()?;
        fs::rename(temporary_path, &self.path)
    }
}
