//! Keeps blobs from filling the disk, on which the catalog's log must be able to grow.

use std::io;

use bytesize::ByteSize;
use splitkey_store::BlobStore;
use tokio::sync::Notify;

/// The reserve takes at most this fraction of a small file system.
const MAX_RESERVE_DIVISOR: u64 = 10;
/// Below this, a failure to write the log is taken to be a full disk.
const FULL_DISK_SIZE: ByteSize = ByteSize::mib(1);

pub(super) struct FreeSpace {
    store: BlobStore,
    reserve: ByteSize,
    /// Signals a failed check.
    pub shortage_signal: Notify,
}

impl FreeSpace {
    pub fn new(store: BlobStore, reserve: ByteSize) -> Self {
        Self {
            store,
            reserve,
            shortage_signal: Notify::new(),
        }
    }

    /// Returns the available bytes and the reserve.
    fn measure_space(&self) -> io::Result<(ByteSize, ByteSize)> {
        let statistics = rustix::fs::statvfs(self.store.get_directory())?;
        let [available, total] = [statistics.f_bavail, statistics.f_blocks]
            .map(|count| count.saturating_mul(statistics.f_frsize));
        let reserve = self.reserve.min(ByteSize(total / MAX_RESERVE_DIVISOR));
        Ok((ByteSize(available), reserve))
    }

    /// Fails with `StorageFull` unless `size` more bytes leave the reserve free. Blocks.
    pub fn check_size(&self, size: u64) -> io::Result<()> {
        let (available, reserve) = self.measure_space()?;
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
