//! Client sessions of a package mirror: a seeded plan, and the threads that send it.

mod behavior;
mod client;
mod command;
mod plan;
mod site;

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow};
pub use behavior::MacOffer;
use client::SessionClient;
pub use command::{SessionOptions, WriteSiteOptions, send_sessions, write_site};
use futures::stream::{FuturesUnordered, StreamExt};
pub use plan::Plan;
use serde::{Deserialize, Serialize};
pub use site::{Site, Traffic};
use splitkey_harness::Target;
use tokio::time::{Instant, sleep_until};

use crate::report::{Histogram, Merge, mergeable};

/// Unix microseconds. Merging keeps the later time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LatestTime(u64);

impl Merge for LatestTime {
    fn merge(&mut self, other: Self) {
        self.0 = self.0.max(other.0);
    }
}

fn get_unix_time() -> Duration {
    (SystemTime::now().duration_since(UNIX_EPOCH)).unwrap_or_default()
}

mergeable! {
    pub struct SessionReport {
        /// Body bytes of complete and aborted responses.
        pub verified_bytes: u64,
        pub complete_responses: u64,
        /// Responses that the client aborted as planned. Their sessions count as complete.
        pub aborted_responses: u64,
        pub complete_sessions: u64,
        /// Sessions that used all their retries.
        pub failed_sessions: u64,
        /// Responses with a wrong status, length or byte, or older than a confirmed publish.
        pub wrong_responses: u64,
        /// From the scheduled start to the last byte. Paced sessions are left out.
        pub session_time: Histogram,
        /// `session_time` by the Unix second of the scheduled start.
        pub session_time_timeline: BTreeMap<u64, Histogram>,
        /// From the start of a connection to the end of its handshake.
        pub handshake_time: Histogram,
        /// From the end of a handshake to the first record of the first response.
        pub first_byte_time: Histogram,
        /// For each version of the indexes, when the last request that received it was sent.
        pub last_request_times: BTreeMap<u32, LatestTime>,
        /// Failed connections by error message, retried or not.
        pub errors: BTreeMap<String, u64>,
    }
}

#[derive(Clone, Copy)]
pub enum Arrivals {
    /// Every session starts at its planned time.
    OpenLoop,
    /// Each of `client_count` clients starts the plan's next session when its last one ends, without
    /// pacing, until `duration` has passed.
    ClosedLoop {
        client_count: u64,
        duration: Duration,
    },
}

pub struct SessionLoad<'a> {
    pub target: &'a Target,
    pub plan: &'a Plan,
    pub arrivals: Arrivals,
    /// The version of every file that is not an index.
    pub pool_version: u32,
    pub threads: NonZeroU64,
    /// No response may carry an index older than this value was when its request was sent.
    pub confirmed_version: &'a AtomicU32,
}

impl SessionLoad<'_> {
    /// Returns when every session has ended.
    pub fn run_to_end(&self) -> Result<SessionReport> {
        let start_time = Instant::now() + Duration::from_millis(50);
        let next_index = &AtomicUsize::new(0);
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..self.threads.get()).map(|thread_index| {
                scope.spawn(move || self.run_thread(thread_index, start_time, next_index))
            }));
            let mut report = SessionReport::default();
            for thread in threads {
                let result = thread.join();
                report.merge(result.map_err(|_| anyhow!("a load thread panicked"))??);
            }
            Ok(report)
        })
    }

    fn run_thread(
        &self,
        thread_index: u64,
        start_time: Instant,
        next_index: &AtomicUsize,
    ) -> Result<SessionReport> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (sessions, thread_count) = (&self.plan.sessions, self.threads.get() as usize);
        let client = &SessionClient::new(self)?;
        match self.arrivals {
            Arrivals::OpenLoop => runtime.block_on(async {
                let mut running = FuturesUnordered::new();
                let pacing_end = start_time + self.plan.get_duration();
                for session in sessions
                    .iter()
                    .skip(thread_index as usize)
                    .step_by(thread_count)
                {
                    let scheduled_time = start_time + session.start_offset;
                    let mut arrival = std::pin::pin!(sleep_until(scheduled_time));
                    loop {
                        tokio::select! {
                            biased;
                            () = &mut arrival => break,
                            Some(()) = running.next() => {}
                        }
                    }
                    running.push(client.run_session(session, scheduled_time, pacing_end));
                }
                running.count().await;
            }),
            Arrivals::ClosedLoop {
                client_count,
                duration,
            } => runtime.block_on(async {
                let clients = (thread_index..client_count).step_by(thread_count);
                let clients = FuturesUnordered::from_iter(clients.map(|_| async {
                    while Instant::now() < start_time + duration {
                        let session = &sessions[next_index.fetch_add(1, Relaxed) % sessions.len()];
                        (client.run_session(session, Instant::now(), start_time)).await;
                    }
                }));
                clients.count().await;
            }),
        }
        Ok(client.take_report())
    }
}
