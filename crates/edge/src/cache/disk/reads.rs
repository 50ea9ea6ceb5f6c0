//! Runs reads of the disk tier on blocking threads, and gives up on a disk that does not answer.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout, timeout_at},
};

/// Leaves threads for writes, takedowns and name resolution while the disk hangs.
const MAX_READ_COUNT: usize = 32;
/// With the fill that follows, it stays below pacman's timeout of 10 s.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

pub(in crate::cache) struct DiskReads {
    permits: Arc<Semaphore>,
    /// When a read last got its permit.
    progressed_at: Mutex<Instant>,
}

impl DiskReads {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_READ_COUNT).into(),
            progressed_at: Instant::now().into(),
        }
    }

    /// Returns `None` if `read` has run for [`READ_TIMEOUT`], or cannot start because all others have.
    /// A queue that advances is no failure.
    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let get_deadline = || *self.progressed_at.lock() + READ_TIMEOUT;
        let acquisition = self.permits.clone().acquire_owned();
        let mut acquisition = std::pin::pin!(tokio::task::unconstrained(acquisition));
        let permit = loop {
            match timeout_at(get_deadline(), &mut acquisition).await {
                Ok(permit) => break permit,
                Err(_) if get_deadline() <= Instant::now() => return None,
                Err(_) => {}
            }
        };
        *self.progressed_at.lock() = Instant::now();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            read()
        });
        timeout(READ_TIMEOUT, task).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn long_queue_is_served_and_a_hung_disk_takes_a_bounded_number_of_threads() {
        let reads = DiskReads::new();
        let read_slowly = |_| reads.run_read(|| std::thread::sleep(READ_TIMEOUT / 10));
        assert!(
            !join_all((0..12 * MAX_READ_COUNT).map(read_slowly))
                .await
                .contains(&None)
        );

        let disk = Arc::new(tokio::sync::RwLock::new(()));
        let guard = disk.write().await;
        let read_disk = |_| {
            let disk = disk.clone();
            reads.run_read(move || drop(disk.blocking_read()))
        };
        assert!(!join_all((0..100).map(read_disk)).await.contains(&Some(())));
        assert_eq!(Arc::strong_count(&disk), 1 + MAX_READ_COUNT);
        drop(guard);
    }
}
