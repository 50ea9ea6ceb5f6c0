//! The timer of hyper's keep-alive. A `PING` and its reply queue behind their connection's data, so on a
//! slow link a fixed timeout would close a healthy connection.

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

use crate::tcp_option::get_tcp_info;

/// Sleeps end at multiples of this, so that idle connections share their wake-ups.
const RESOLUTION: Duration = Duration::from_millis(250);

/// Its sleeps last for as long as the socket makes progress.
pub(super) struct ProgressTimer(Arc<OwnedFd>);

impl ProgressTimer {
    pub fn new(socket: impl AsFd) -> io::Result<Self> {
        Ok(Self(socket.as_fd().try_clone_to_owned()?.into()))
    }
}

impl Timer for ProgressTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        let waiting = wait_for_silence(self.0.clone(), duration).map(drop);
        Box::pin(ProgressSleep(waiting.boxed().fuse().into()))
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
async fn wait_for_silence(socket: Arc<OwnedFd>, duration: Duration) -> io::Result<()> {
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
