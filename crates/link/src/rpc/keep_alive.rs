//! The timer of hyper's keep-alive. A `PING` and its reply queue behind their connection's data, so on a
//! slow link a fixed timeout would close a healthy connection. A [`SilentRequest`] causes no `PING`.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures::{
    FutureExt,
    future::{BoxFuture, Fuse, FusedFuture},
};
use hyper::rt::{Sleep, Timer};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::sync::watch;

use crate::tcp_option::get_tcp_info;

/// Sleeps end at multiples of this, so that idle connections share their wake-ups.
const RESOLUTION: Duration = Duration::from_millis(250);

pub(super) const PING_INTERVAL: Duration = Duration::from_secs(2);
pub(super) const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// Closes a connection after 9 s without an acknowledgement, or at the first reset.
const FAST_TCP_KEEP_ALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(4))
    .with_interval(Duration::from_secs(1))
    .with_retries(5);

/// The extension of a request that may wait long for its response, or for the next piece of that. It
/// wakes no thread of the peer meanwhile, so only the caller's timeout detects a paused peer.
#[derive(Clone, Copy)]
pub struct SilentRequest {
    /// Whether the kernel probes the connection from now on, which detects a lost machine or route within 9 s.
    pub uses_tcp_probes: bool,
}

#[derive(Clone, Copy, Default)]
struct Requests {
    /// Of those that are open and not silent.
    count: usize,
    /// When a caller last gave up before the head of its response.
    cancellation_time: Option<Instant>,
}

/// Keeps one request in [`Requests`].
pub(super) struct RequestGuard {
    requests: watch::Sender<Requests>,
    is_silent: bool,
    pub has_response: bool,
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.requests.send_if_modified(|requests| {
            requests.count -= usize::from(!self.is_silent);
            if !self.has_response {
                requests.cancellation_time = Some(Instant::now());
            }
            !self.has_response
        });
    }
}

/// Its sleeps last for as long as the socket makes progress, or nothing is expected of it.
#[derive(Clone)]
pub(super) struct ProgressTimer {
    socket: Arc<OwnedFd>,
    requests: watch::Sender<Requests>,
}

impl ProgressTimer {
    pub fn new(socket: impl AsFd) -> io::Result<Self> {
        Ok(Self {
            socket: socket.as_fd().try_clone_to_owned()?.into(),
            requests: watch::Sender::default(),
        })
    }

    /// The guard must last as long as the response.
    pub fn start_request(&self, silence: Option<&SilentRequest>) -> io::Result<RequestGuard> {
        if silence.is_some_and(|silence| silence.uses_tcp_probes) {
            SockRef::from(&self.socket).set_tcp_keepalive(&FAST_TCP_KEEP_ALIVE)?;
        }
        self.requests.send_if_modified(|requests| {
            requests.count += usize::from(silence.is_none());
            requests.count <= 1
        });
        Ok(RequestGuard {
            requests: self.requests.clone(),
            is_silent: silence.is_some(),
            has_response: false,
        })
    }

    /// Returns after a silence of at least `duration`, once a request gives a reason to doubt the peer.
    async fn wait_for_ping_time(self, mut duration: Duration) -> io::Result<()> {
        let mut changes = self.requests.subscribe();
        loop {
            wait_for_silence(self.socket.clone(), duration).await?;
            let (requests, info) = (*changes.borrow_and_update(), get_tcp_info(&self.socket)?);
            let silence = Duration::from_millis(info.tcpi_last_data_recv.into());
            // The kernel sends no probe while it retransmits.
            if requests.count > 0
                || info.tcpi_unacked > 0
                || (requests.cancellation_time).is_some_and(|time| time.elapsed() < silence)
            {
                return Ok(());
            }
            let _ = changes.changed().await;
            duration = PING_INTERVAL;
        }
    }
}

impl Timer for ProgressTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        // Only the sleep that follows a `PING` is longer than `PING_INTERVAL`.
        let waiting = match duration > PING_INTERVAL {
            true => wait_for_silence(self.socket.clone(), duration)
                .map(drop)
                .boxed(),
            false => self.clone().wait_for_ping_time(duration).map(drop).boxed(),
        };
        Box::pin(ProgressSleep(waiting.fuse().into()))
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        self.sleep(deadline.saturating_duration_since(Instant::now()))
    }
}

/// The mutex only makes it `Sync`. hyper polls it again after its completion.
struct ProgressSleep(Mutex<Fuse<BoxFuture<'static, ()>>>);

impl Sleep for ProgressSleep {}

impl Future for ProgressSleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        match self.0.get_mut() {
            waiting if waiting.is_terminated() => Poll::Ready(()),
            waiting => waiting.poll_unpin(context),
        }
    }
}

/// Returns once `socket` has received no data for `duration`, and has sent none of a backlog. Other
/// acknowledgements prove nothing, because the kernel of a paused process sends them too.
pub async fn wait_for_silence(socket: Arc<OwnedFd>, duration: Duration) -> io::Result<()> {
    let (mut previous, mut delay) = (get_tcp_info(&socket)?, duration);
    while !delay.is_zero() {
        let earliest_time = tokio::time::Instant::now() + delay;
        tokio::time::sleep_until(crate::get_next_tick(RESOLUTION, earliest_time)).await;
        let current = get_tcp_info(&socket)?;
        let had_backlog = previous.tcpi_notsent_bytes > 0 || previous.tcpi_unacked > 1;
        delay = if had_backlog && current.tcpi_bytes_acked > previous.tcpi_bytes_acked {
            duration
        } else {
            duration.saturating_sub(Duration::from_millis(current.tcpi_last_data_recv.into()))
        };
        previous = current;
    }
    Ok(())
}
