//! The read barrier on an event loop's own thread, which saves two thread wake-ups per round.

use std::{
    mem,
    os::fd::{AsFd, BorrowedFd},
    sync::Arc,
    task::Waker,
    time::{Duration, Instant},
};

use super::{
    barrier::Caller,
    catalog::{Catalog, FreshState},
    errors::Unavailable,
};

/// The time that a thread needs to wake up and read its requests before another starts the round.
const SUBMISSION_MARGIN: Duration = Duration::from_micros(400);

/// What an event loop waits for, besides its waker, before it calls [`BarrierHandle::run`] again.
#[derive(Clone, Copy, Debug, Default)]
pub struct BarrierSchedule {
    /// Whether it waits for the handle's descriptor to become readable.
    pub awaits_replies: bool,
    pub wake_time: Option<Instant>,
    /// Set while the handle submits several requests per round. Requests that are read at this time
    /// still join the next round, so the loop need not wake for each of them.
    pub submission_time: Option<Instant>,
}

/// One event loop's interface to the read barrier.
pub struct BarrierHandle {
    catalog: Catalog,
    caller: Arc<Caller>,
    next_round_time: Option<Instant>,
    /// The requests submitted since `next_round_time` last changed, and in the period before.
    request_count: usize,
    previous_request_count: usize,
}

impl BarrierHandle {
    /// `waker` asks for a call of [`Self::run`].
    pub fn new(catalog: Catalog, waker: Waker) -> Self {
        Self {
            catalog,
            caller: Caller::new(waker),
            next_round_time: None,
            request_count: 0,
            previous_request_count: 0,
        }
    }

    /// Like [`Catalog::read_barrier`], for `request_count` requests. [`Self::run`] must follow.
    ///
    /// This origin's read group may prove the state fresh. It then has every generation, setting and
    /// revocation that was confirmed, but it may lack other commands.
    pub fn read_barrier(
        &mut self,
        request_count: usize,
    ) -> impl Future<Output = Result<FreshState, Unavailable>> + Send + Unpin + use<> {
        self.request_count += request_count;
        let barrier = (self.catalog.node.barrier).start_for_handle(&self.caller, request_count);
        self.catalog.convert_barrier(barrier)
    }

    /// Sends probes, reads replies and finishes barriers, if this handle is the owner.
    pub fn run(&mut self) -> BarrierSchedule {
        let node = &self.catalog.node;
        let mut schedule = BarrierSchedule::default();
        if let Some(wake_time) = node.barrier.run_as_handle(&self.caller) {
            (schedule.awaits_replies, schedule.wake_time) = (true, wake_time);
        }
        let next_round = node.barrier.get_next_round();
        let next_round_time = next_round.map(|round| round.time);
        if mem::replace(&mut self.next_round_time, next_round_time) != next_round_time {
            self.previous_request_count = mem::take(&mut self.request_count);
        }
        if let Some(round) = next_round.filter(|_| self.previous_request_count > 1) {
            let mut time = round.time;
            if !schedule.awaits_replies {
                time -= SUBMISSION_MARGIN;
                if time <= Instant::now() && self.request_count > 0 {
                    time += round.interval;
                }
            }
            schedule.submission_time = Some(time);
        }
        schedule
    }
}

impl AsFd for BarrierHandle {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.catalog.node.barrier.as_fd()
    }
}

impl Drop for BarrierHandle {
    fn drop(&mut self) {
        self.catalog.node.barrier.release_handle();
    }
}
