//! Limits TCP's backoff while a link retransmits, so that it resumes soon after an outage.
//!
//! The limit must not stay on. With nothing in flight and no route, the kernel closes a socket after 15
//! probes whatever `TCP_USER_TIMEOUT` is, and the limit would make those end after 30 s
//! (journal/bugs/h21-outage-cuts-download.md).
//!
//! One task checks the sockets that may have unacknowledged output, so an idle link costs nothing.

use std::{
    io, mem,
    net::TcpStream,
    sync::{
        Arc, Once, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{
    tcp_option::{get_tcp_info, set_tcp_option},
    wait_for_tick,
};

/// Needs Linux 6.15.
const TCP_RTO_MAX_MS: i32 = 44;
const LIMITED_TIMEOUT_MILLISECONDS: i32 = 2000;
const DEFAULT_TIMEOUT_MILLISECONDS: i32 = 120_000;
const CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// The limiters for the next check.
static PENDING_LIMITERS: Mutex<Vec<Arc<BackoffLimiter>>> = Mutex::new(Vec::new());

pub(crate) struct BackoffLimiter {
    socket: Weak<TcpStream>,
    /// It is in [`PENDING_LIMITERS`].
    is_pending: AtomicBool,
    is_limited: AtomicBool,
}

impl BackoffLimiter {
    /// The first call's `runtime` runs the checks of the whole process.
    pub fn new(socket: Weak<TcpStream>, runtime: &Handle) -> Arc<Self> {
        static TASK: Once = Once::new();
        TASK.call_once(|| drop(runtime.spawn(check_pending_sockets())));
        Arc::new(Self {
            socket,
            is_pending: false.into(),
            is_limited: false.into(),
        })
    }

    /// Call it after each write to the socket.
    pub fn schedule_check(self: &Arc<Self>) {
        if !self.is_pending.load(SeqCst) && !self.is_pending.swap(true, SeqCst) {
            PENDING_LIMITERS.lock().push(self.clone());
        }
    }

    /// Returns whether the socket needs another check. Fails where the kernel lacks the option.
    fn check_socket(&self) -> io::Result<bool> {
        let Some(socket) = self.socket.upgrade() else {
            return Ok(false);
        };
        let info = get_tcp_info(&*socket)?;
        let is_retransmitting = info.tcpi_retransmits > 0;
        if self.is_limited.swap(is_retransmitting, SeqCst) != is_retransmitting {
            let milliseconds = match is_retransmitting {
                true => LIMITED_TIMEOUT_MILLISECONDS,
                false => DEFAULT_TIMEOUT_MILLISECONDS,
            };
            set_tcp_option(&*socket, TCP_RTO_MAX_MS, milliseconds)?;
        }
        Ok(is_retransmitting || info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0)
    }
}

async fn check_pending_sockets() {
    loop {
        wait_for_tick(CHECK_INTERVAL).await;
        let limiters = mem::take(&mut *PENDING_LIMITERS.lock());
        for limiter in limiters {
            // A write that the check does not see finds the flag cleared.
            limiter.is_pending.store(false, SeqCst);
            if limiter.check_socket().unwrap_or(false) {
                limiter.schedule_check();
            }
        }
    }
}
