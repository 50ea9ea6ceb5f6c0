//! The read barrier on an event loop's own thread, which saves two thread wake-ups per round.

use std::{
    mem,
    os::fd::{AsFd, BorrowedFd},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Waker,
    time::{Duration, Instant},
};

use futures::TryFutureExt;

use super::{run_driver, start_barrier};
use crate::consensus::{Catalog, FreshState, Unavailable};

/// While rounds are batched, a port becomes the owner after this many calls without another caller.
const MIN_CONSECUTIVE_CALL_COUNT: usize = 8;
/// The time that a thread needs to wake up and read its requests before another starts the round.
const SUBMISSION_MARGIN: Duration = Duration::from_micros(400);

pub(super) struct Caller {
    waker: Waker,
    /// Mirrors [`Ownership::port`], so that the other ports need no lock.
    is_owner: AtomicBool,
}

/// Selects the owner. A port owns the driver only while all waiters are its own, so a busy thread
/// never delays another thread's barrier.
#[derive(Default)]
pub(super) struct Ownership {
    port: Option<Arc<Caller>>,
    last_caller: Option<Arc<Caller>>,
    consecutive_call_count: usize,
}

impl Ownership {
    /// `waiter_count` includes this call. Waiters finish in the order of their calls.
    pub fn record_call(
        &mut self,
        caller: Option<&Arc<Caller>>,
        waiter_count: usize,
        is_batching: bool,
    ) {
        if self.last_caller.as_ref().map(Arc::as_ptr) != caller.map(Arc::as_ptr) {
            (self.last_caller, self.consecutive_call_count) = (caller.cloned(), 0);
            self.release_port();
        }
        self.consecutive_call_count += 1;
        if let Some(caller) = caller
            && self.consecutive_call_count >= waiter_count
            && (!is_batching || self.consecutive_call_count >= MIN_CONSECUTIVE_CALL_COUNT)
            && !caller.is_owner.swap(true, Relaxed)
        {
            self.port = Some(caller.clone());
        }
    }

    fn release_port(&mut self) {
        if let Some(port) = self.port.take() {
            port.is_owner.store(false, Relaxed);
        }
    }

    pub fn is_port_owner(&self) -> bool {
        self.port.is_some()
    }

    pub fn get_port_waker(&self) -> Option<Waker> {
        self.port.as_ref().map(|port| port.waker.clone())
    }
}

/// What an event loop waits for, besides its waker, before it calls [`BarrierPort::run`] again.
#[derive(Clone, Copy, Debug, Default)]
pub struct BarrierSchedule {
    /// Whether it waits for the port's descriptor to become readable.
    pub awaits_replies: bool,
    pub wake_time: Option<Instant>,
    /// Set while the port submits several requests per round. Requests that are read at this time
    /// still join the next round, so the loop need not wake for each of them.
    pub submission_time: Option<Instant>,
}

/// One event loop's interface to the read barrier.
pub struct BarrierPort {
    catalog: Catalog,
    caller: Arc<Caller>,
    next_round_time: Option<Instant>,
    /// The requests submitted since `next_round_time` last changed, and in the period before.
    request_count: usize,
    previous_request_count: usize,
}

impl BarrierPort {
    /// `waker` asks for a call of [`Self::run`].
    pub fn new(catalog: Catalog, waker: Waker) -> Self {
        Self {
            catalog,
            caller: Arc::new(Caller {
                waker,
                is_owner: AtomicBool::new(false),
            }),
            next_round_time: None,
            request_count: 0,
            previous_request_count: 0,
        }
    }

    /// Like [`Catalog::read_barrier`], for `request_count` requests. [`Self::run`] must follow.
    pub fn read_barrier(
        &mut self,
        request_count: usize,
    ) -> impl Future<Output = Result<FreshState, Unavailable>> + Send + Unpin + use<> {
        self.request_count += request_count;
        start_barrier(&self.catalog.node, Some(&self.caller), request_count).map_ok(FreshState)
    }

    /// Sends probes, reads replies and finishes barriers, if this port is the owner.
    pub fn run(&mut self) -> BarrierSchedule {
        let node = &self.catalog.node;
        let mut schedule = BarrierSchedule::default();
        if self.caller.is_owner.load(Relaxed) {
            let state = node.barrier.state.lock();
            // Only the owner learns the new wake time.
            if self.caller.is_owner.load(Relaxed) {
                (schedule.awaits_replies, schedule.wake_time) = (true, run_driver(node, state));
            }
        }
        let next_round_time = *node.barrier.next_round_time.lock();
        if mem::replace(&mut self.next_round_time, next_round_time) != next_round_time {
            self.previous_request_count = mem::take(&mut self.request_count);
        }
        if let Some(mut time) = next_round_time.filter(|_| self.previous_request_count > 1) {
            if !schedule.awaits_replies {
                time -= SUBMISSION_MARGIN;
                if time <= Instant::now() && self.request_count > 0 {
                    time += node.config.barrier_interval;
                }
            }
            schedule.submission_time = Some(time);
        }
        schedule
    }
}

impl AsFd for BarrierPort {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.catalog.node.barrier.reply_descriptor.as_fd()
    }
}

impl Drop for BarrierPort {
    fn drop(&mut self) {
        let barrier = &self.catalog.node.barrier;
        barrier.state.lock().ownership.release_port();
        barrier.consensus_wakeup.notify_one();
    }
}
