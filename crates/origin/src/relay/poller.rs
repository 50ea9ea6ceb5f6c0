//! Where a worker sleeps: on its links, its waker and the read barrier's replies.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    task::Wake,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token, unix::SourceFd};
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd};

const WAKE_TOKEN: Token = Token(usize::MAX);

/// Wakes the worker, with a system call only if it is asleep.
pub(super) struct WorkerWaker {
    event: OwnedFd,
    is_notified: AtomicBool,
    is_asleep: AtomicBool,
    /// The sleep ends within a fraction of the round trip to the worker's edges.
    is_pausing: AtomicBool,
}

impl WorkerWaker {
    pub fn notify(&self) {
        self.is_notified.store(true, SeqCst);
        self.interrupt_sleep();
    }

    fn interrupt_sleep(&self) {
        if self.is_asleep.load(SeqCst) && self.is_asleep.swap(false, SeqCst) {
            rustix::io::write(&self.event, &1u64.to_ne_bytes()).expect("the eventfd is open");
        }
    }
}

impl Wake for WorkerWaker {
    fn wake(self: Arc<Self>) {
        self.notify();
    }
}

/// Asks for a turn of a shard. A worker checks the notifications of its shards after it has declared
/// itself asleep, so none is lost, even if the shard moves meanwhile.
pub(super) struct ShardWaker {
    is_notified: AtomicBool,
    worker_index: AtomicUsize,
    workers: Arc<[Arc<WorkerWaker>]>,
}

impl ShardWaker {
    pub fn new(workers: Arc<[Arc<WorkerWaker>]>) -> Arc<Self> {
        Arc::new(Self {
            is_notified: AtomicBool::new(false),
            worker_index: AtomicUsize::new(0),
            workers,
        })
    }

    pub fn set_worker(&self, worker_index: usize) {
        self.worker_index.store(worker_index, SeqCst);
    }

    /// Returns the worker to wake.
    fn notify(&self) -> &WorkerWaker {
        self.is_notified.store(true, SeqCst);
        &self.workers[self.worker_index.load(SeqCst)]
    }

    pub fn is_notified(&self) -> bool {
        self.is_notified.load(SeqCst)
    }

    pub fn take_notification(&self) -> bool {
        self.is_notified() && self.is_notified.swap(false, SeqCst)
    }
}

impl Wake for ShardWaker {
    fn wake(self: Arc<Self>) {
        self.notify().interrupt_sleep();
    }
}

/// Like a [`ShardWaker`], but lets the worker finish a pause.
pub(super) struct DeferredWaker(pub Arc<ShardWaker>);

impl Wake for DeferredWaker {
    fn wake(self: Arc<Self>) {
        let worker = self.0.notify();
        if !worker.is_pausing.load(SeqCst) {
            worker.interrupt_sleep();
        }
    }
}

pub(super) struct Poller {
    links: mio::Poll,
    waker: Arc<WorkerWaker>,
}

impl Poller {
    pub fn create() -> io::Result<Self> {
        let links = mio::Poll::new()?;
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let registry = links.registry();
        registry.register(
            &mut SourceFd(&event.as_raw_fd()),
            WAKE_TOKEN,
            Interest::READABLE,
        )?;
        let waker = Arc::new(WorkerWaker {
            event,
            is_notified: AtomicBool::new(false),
            is_asleep: AtomicBool::new(false),
            is_pausing: AtomicBool::new(false),
        });
        Ok(Self { links, waker })
    }

    pub fn get_registry(&self) -> &Registry {
        self.links.registry()
    }

    pub fn get_waker(&self) -> Arc<WorkerWaker> {
        self.waker.clone()
    }

    /// Waits for the links' `events`, the waker, the readability of `replies` or `timeout`, unless
    /// `has_notified_shard`.
    /// The links are ignored until `link_poll_time`, which also ends the wait. With `is_pause`, a
    /// [`DeferredWaker`] waits for that time too.
    pub fn wait(
        &mut self,
        events: &mut mio::Events,
        replies: Option<BorrowedFd>,
        link_poll_time: Option<Instant>,
        is_pause: bool,
        mut timeout: Duration,
        has_notified_shard: impl FnOnce() -> bool,
    ) {
        (self.waker.is_pausing).store(is_pause && link_poll_time.is_some(), SeqCst);
        self.waker.is_asleep.store(!timeout.is_zero(), SeqCst);
        if self.waker.is_notified.load(SeqCst) || has_notified_shard() {
            timeout = Duration::ZERO;
        }
        events.clear();
        match self.poll_descriptors(events, replies, link_poll_time, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                panic!("polling the worker's descriptors failed: {error}")
            }
            _ => {}
        }
        self.waker.is_pausing.store(false, SeqCst);
        self.waker.is_asleep.store(false, SeqCst);
        self.waker.is_notified.swap(false, SeqCst);
    }

    fn poll_descriptors(
        &mut self,
        events: &mut mio::Events,
        replies: Option<BorrowedFd>,
        link_poll_time: Option<Instant>,
        timeout: Duration,
    ) -> io::Result<()> {
        if let Some(time) = link_poll_time {
            let timeout = timeout.min(time - Instant::now());
            if wait_until_readable(self.waker.event.as_fd(), replies, timeout)? {
                rustix::io::read(&self.waker.event, &mut [0; 8])?;
            }
            if Instant::now() < time {
                return Ok(());
            }
        } else if replies.is_some() {
            wait_until_readable(self.links.registry().as_fd(), replies, timeout)?;
        } else {
            return self.links.poll(events, Some(timeout));
        }
        self.links.poll(events, Some(Duration::ZERO))
    }
}

/// Waits for either descriptor unless `timeout` is zero. Returns whether it found `first` readable.
fn wait_until_readable(
    first: BorrowedFd,
    second: Option<BorrowedFd>,
    timeout: Duration,
) -> io::Result<bool> {
    let mut entries = [first, second.unwrap_or(first)]
        .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
    if !timeout.is_zero() {
        let timeout = timeout.try_into().map_err(io::Error::other)?;
        rustix::event::poll(&mut entries, Some(&timeout))?;
    }
    Ok(!entries[0].revents().is_empty())
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn only_a_deferred_waker_lets_a_pause_continue() {
        for (is_deferred, is_pausing) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let worker = Poller::create().unwrap().get_waker();
            let shard = ShardWaker::new([worker.clone()].into());
            worker.is_pausing.store(is_pausing, SeqCst);
            worker.is_asleep.store(true, SeqCst);
            let deferred = Waker::from(Arc::new(DeferredWaker(shard.clone())));
            if is_pausing || is_deferred {
                deferred.wake();
            }
            if !is_deferred {
                shard.clone().wake();
            }
            assert!(shard.is_notified());
            let is_interrupted = rustix::io::read(&worker.event, &mut [0; 8]).is_ok();
            assert_eq!(is_interrupted, !(is_deferred && is_pausing));
        }
    }
}
