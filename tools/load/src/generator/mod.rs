//! The load generator.

mod batch_reader;
mod connection;
mod download;
mod exchange;
mod options;
mod processes;
mod recorder;
pub mod sessions;
pub(crate) mod traffic;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow, ensure};
pub use options::{LoadOptions, Weights};
pub use processes::{LoadProcesses, run_child_process};
use serde::{Deserialize, Serialize};
use splitkey_harness::Target;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use worker::{LoopKind, Worker};

use crate::report::Report;

/// One of `count` equal parts of the clients and the arrival rate.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Shard {
    index: u64,
    count: u64,
}

#[derive(Default)]
struct Progress {
    active_responses: AtomicU64,
    complete_downloads: AtomicU64,
}

/// What the threads of one process share.
struct Run {
    target: Target,
    options: LoadOptions,
    start_time: Instant,
    start_unix_time: Duration,
    progress: Progress,
    stop: CancellationToken,
    drain_end: CancellationToken,
}

impl Run {
    fn get_stop_time(&self) -> Instant {
        self.start_time + self.options.warmup + self.options.duration
    }
}

/// Load from threads of this process; dropping it ends them. [`LoadProcesses`] uses several processes.
pub struct LoadGenerator {
    run: Arc<Run>,
    threads: Vec<JoinHandle<Result<Report>>>,
}

impl LoadGenerator {
    pub fn start(target: &Target, options: &LoadOptions) -> Result<Self> {
        Self::start_shard(
            target,
            options,
            Shard { index: 0, count: 1 },
            SystemTime::now(),
        )
    }

    fn start_shard(
        target: &Target,
        options: &LoadOptions,
        process: Shard,
        start_time: SystemTime,
    ) -> Result<Self> {
        ensure!(
            options.clients > 0 || options.rate > 0,
            "--clients or --rate must be above 0"
        );
        ensure!(!target.addresses.is_empty(), "no server address");
        // Growing the descriptor table during the load would block every thread for about 40 ms.
        let high_descriptor = raise_descriptor_limit()?.min(1 << 17) as i32 * 7 / 8;
        rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), high_descriptor)?;
        let now = SystemTime::now();
        let start_time = start_time.max(now);
        let drain_end = CancellationToken::new();
        let run = Arc::new(Run {
            target: target.clone(),
            options: options.clone(),
            start_time: Instant::now() + start_time.duration_since(now)?,
            start_unix_time: start_time.duration_since(UNIX_EPOCH)?,
            progress: Progress::default(),
            stop: drain_end.child_token(),
            drain_end,
        });
        let mut load = Self {
            run,
            threads: Vec::new(),
        };
        let count = options.threads.get().next_multiple_of(process.count);
        for index in (process.index..count).step_by(process.count as usize) {
            for (kind, is_used) in [
                (LoopKind::Closed, index < options.clients),
                (LoopKind::Open, options.rate > 0),
            ] {
                if is_used {
                    let worker = Worker::new(load.run.clone(), kind, Shard { index, count })?;
                    load.threads
                        .push(std::thread::spawn(|| worker.run_to_end()));
                }
            }
        }
        Ok(load)
    }

    /// Responses whose body has begun to arrive and has not ended.
    pub fn count_active_responses(&self) -> u64 {
        self.run.progress.active_responses.load(Relaxed)
    }

    pub fn count_complete_downloads(&self) -> u64 {
        self.run.progress.complete_downloads.load(Relaxed)
    }

    /// Waits until the duration or the download count is reached, and then for the drain.
    pub fn wait_for_report(mut self) -> Result<Report> {
        self.threads
            .drain(..)
            .map(|thread| {
                thread
                    .join()
                    .map_err(|_| anyhow!("a load thread panicked"))?
            })
            .collect()
    }

    /// Starts the drain now: no more downloads start, and the others finish without pacing.
    pub fn stop_and_report(self) -> Result<Report> {
        self.run.stop.cancel();
        self.wait_for_report()
    }
}

impl Drop for LoadGenerator {
    fn drop(&mut self) {
        self.run.drain_end.cancel();
    }
}

/// Raises the soft limit on open descriptors to the hard limit, and returns it.
pub fn raise_descriptor_limit() -> Result<u64> {
    Ok(rlimit::increase_nofile_limit(u64::MAX)?)
}
