//! Keeps blobs from filling the disk, on which the catalog's log must be able to grow.

use std::{io, sync::Arc};

use bytesize::ByteSize;
use parking_lot::Mutex;
use splitkey_link::disk_space::DiskSpace;
use splitkey_store::{BlobStore, RemoteReader};
use tokio::sync::Notify;

/// The reserve takes at most this fraction of a small file system.
const MAX_RESERVE_DIVISOR: u64 = 10;
/// The cache rounds the sizes of its files up, and has writes in progress.
const RELEASE_MARGIN: u64 = 32 << 20;
/// Below this, a failure to write the log is taken to be a full disk.
const FULL_DISK_SIZE: ByteSize = ByteSize::mib(1);

/// Returns the space that blobs leave free on a file system of `size_bytes`.
pub fn compute_reserve(min_free_space: ByteSize, size_bytes: u64) -> ByteSize {
    min_free_space.min(ByteSize(size_bytes / MAX_RESERVE_DIVISOR))
}

pub(super) struct FreeSpace {
    store: BlobStore,
    reserve: ByteSize,
    /// Held from the check of a reservation until it is counted.
    reservation_lock: Mutex<()>,
    /// The sum of all reservations.
    pending_size: Arc<Mutex<u64>>,
    /// Signals a failed check.
    pub shortage_signal: Notify,
}

/// Bytes that are about to be written, and so count as used until it is dropped.
pub(super) struct SpaceReservation {
    pending_size: Arc<Mutex<u64>>,
    size: u64,
}

impl SpaceReservation {
    /// Releases `size` bytes that have been written.
    pub fn release_bytes(&mut self, size: u64) {
        let size = size.min(self.size);
        self.size -= size;
        *self.pending_size.lock() -= size;
    }
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        self.release_bytes(self.size);
    }
}

impl FreeSpace {
    pub fn new(store: BlobStore, reserve: ByteSize) -> Self {
        Self {
            store,
            reserve,
            reservation_lock: Mutex::default(),
            pending_size: Arc::default(),
            shortage_signal: Notify::new(),
        }
    }

    /// Returns the available bytes and the reserve.
    fn measure_space(&self) -> io::Result<(ByteSize, ByteSize)> {
        let space = DiskSpace::measure(self.store.get_directory())?;
        let reserve = compute_reserve(self.reserve, space.size_bytes);
        Ok((ByteSize(space.available_bytes), reserve))
    }

    /// Fails with `StorageFull` unless `size` bytes and all reservations leave the reserve free. Blocks.
    pub fn reserve_space(&self, size: u64) -> io::Result<SpaceReservation> {
        // `pending_size` is also locked by tasks that must not wait for the disk.
        let _guard = self.reservation_lock.lock();
        let pending_size = *self.pending_size.lock();
        self.check_sizes(size, pending_size)?;
        *self.pending_size.lock() += size;
        Ok(SpaceReservation {
            pending_size: self.pending_size.clone(),
            size,
        })
    }

    /// Fails with `StorageFull` unless `size` more bytes leave the reserve free. Blocks.
    pub fn check_size(&self, size: u64) -> io::Result<()> {
        self.check_sizes(size, 0)
    }

    fn check_sizes(&self, size: u64, pending_size: u64) -> io::Result<()> {
        let (mut available, reserve) = self.measure_space()?;
        let needed_size = (size.saturating_add(pending_size)).saturating_add(reserve.as_u64());
        // The cache of a bucket takes all space but the reserve.
        if let shortage @ 1.. = needed_size.saturating_sub(available.as_u64())
            && let Some(cache) = self
                .store
                .get_remote_reader()
                .and_then(RemoteReader::get_disk_cache)
            && shortage <= cache.get_usage().used_size
        {
            let _ = cache.release_space(self.store.get_directory(), shortage + RELEASE_MARGIN);
            available = self.measure_space()?.0;
        }
        let available = ByteSize(available.as_u64().saturating_sub(pending_size));
        if size.saturating_add(reserve.as_u64()) <= available.as_u64() {
            return Ok(());
        }
        self.shortage_signal.notify_one();
        let message = format!(
            "not enough disk space for {}: {available} is free, and publishing.min_free_space \
             reserves {reserve}",
            ByteSize(size)
        );
        Err(io::Error::new(io::ErrorKind::StorageFull, message))
    }

    /// Blocks.
    pub fn is_disk_full(&self) -> bool {
        (self.measure_space()).is_ok_and(|(available, _)| available < FULL_DISK_SIZE)
    }
}
