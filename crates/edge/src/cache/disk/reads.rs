//! Runs reads of the disk tier on blocking threads, tells when they are slow, and gives up on a disk that
//! does not answer.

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
/// A read that ends within this time, its wait for a permit included, is timely.
const TIMELY_READ_DURATION: Duration = Duration::from_millis(200);
/// A disk is slow after this long with reads, none of them timely. A queue that drains is no fault.
const SLOW_PERIOD: Duration = Duration::from_secs(1);

/// The reads since the last timely one, or since the disk was idle for [`SLOW_PERIOD`].
struct Backlog {
    open_count: usize,
    start_time: Instant,
    /// When a read last ended late.
    late_time: Option<Instant>,
}

impl Backlog {
    fn is_empty(&self, now: Instant) -> bool {
        self.open_count == 0 && self.late_time.is_none_or(|time| now >= time + SLOW_PERIOD)
    }
}

/// One unit of [`Backlog::open_count`].
struct OpenRead {
    backlog: Arc<Mutex<Backlog>>,
    start_time: Instant,
}

impl OpenRead {
    fn start(backlog: Arc<Mutex<Backlog>>) -> Self {
        let (mut state, start_time) = (backlog.lock(), Instant::now());
        if state.is_empty(start_time) {
            state.start_time = start_time;
        }
        state.open_count += 1;
        drop(state);
        Self {
            backlog,
            start_time,
        }
    }
}

impl Drop for OpenRead {
    fn drop(&mut self) {
        let (mut backlog, now) = (self.backlog.lock(), Instant::now());
        backlog.open_count -= 1;
        backlog.late_time = (now > self.start_time + TIMELY_READ_DURATION).then_some(now);
        if backlog.late_time.is_none() {
            backlog.start_time = now;
        }
    }
}

pub(in crate::cache) struct DiskReads {
    backlog: Arc<Mutex<Backlog>>,
    permits: Arc<Semaphore>,
    /// When a read last got its permit.
    progressed_at: Mutex<Instant>,
}

impl DiskReads {
    pub fn new() -> Self {
        let backlog = Backlog {
            open_count: 0,
            start_time: Instant::now(),
            late_time: None,
        };
        Self {
            backlog: Arc::new(backlog.into()),
            permits: Semaphore::new(MAX_READ_COUNT).into(),
            progressed_at: Instant::now().into(),
        }
    }

    pub fn is_slow(&self) -> bool {
        let (backlog, now) = (self.backlog.lock(), Instant::now());
        !backlog.is_empty(now) && now >= backlog.start_time + SLOW_PERIOD
    }

    /// Returns `None` if `read` has run for [`READ_TIMEOUT`], or cannot start because all others have.
    /// A queue that advances is no failure, unless a client has waited for as long since `get_wait_start`.
    pub async fn run_read<T: Send + 'static>(
        &self,
        get_wait_start: impl Fn() -> Option<std::time::Instant>,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let open_read = OpenRead::start(self.backlog.clone());
        let get_deadline = || {
            let progress_time = *self.progressed_at.lock();
            get_wait_start().map_or(progress_time, |time| progress_time.min(time.into()))
                + READ_TIMEOUT
        };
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
            let _guards = (permit, open_read);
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
    async fn client_leaves_a_queue_that_advances_too_slowly() {
        let (reads, start_time) = (DiskReads::new(), std::time::Instant::now());
        let read_slowly = |_| {
            reads.run_read(
                || Some(start_time),
                || std::thread::sleep(READ_TIMEOUT / 10),
            )
        };
        let results = join_all((0..20 * MAX_READ_COUNT).map(read_slowly)).await;
        assert_eq!((results[0], results[results.len() - 1]), (Some(()), None));
    }

    #[tokio::test]
    async fn long_queue_is_served_and_a_hung_disk_takes_a_bounded_number_of_threads() {
        let reads = DiskReads::new();
        let read_slowly = |_| reads.run_read(|| None, || std::thread::sleep(READ_TIMEOUT / 10));
        assert!(
            !join_all((0..12 * MAX_READ_COUNT).map(read_slowly))
                .await
                .contains(&None)
        );

        let disk = Arc::new(tokio::sync::RwLock::new(()));
        let guard = disk.write().await;
        let read_disk = |_| {
            let disk = disk.clone();
            reads.run_read(|| None, move || drop(disk.blocking_read()))
        };
        assert!(!join_all((0..100).map(read_disk)).await.contains(&Some(())));
        assert_eq!(Arc::strong_count(&disk), 1 + MAX_READ_COUNT);
        assert!(reads.is_slow());
        drop(guard);
        while reads.is_slow() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}
