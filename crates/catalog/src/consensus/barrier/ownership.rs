//! Selects the thread that runs the driver.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Waker,
};

/// While rounds are batched, a handle becomes the owner after this many calls without another caller.
const MIN_CONSECUTIVE_CALL_COUNT: usize = 8;

/// A `BarrierHandle`.
pub struct Caller {
    waker: Waker,
    /// Mirrors [`Ownership::handle`], so that the other handles need no lock.
    is_owner: AtomicBool,
}

impl Caller {
    pub fn new(waker: Waker) -> Arc<Self> {
        Arc::new(Self {
            waker,
            is_owner: AtomicBool::new(false),
        })
    }

    pub fn is_owner(&self) -> bool {
        self.is_owner.load(Relaxed)
    }
}

/// Selects the owner. A handle owns the driver only while all waiters are its own, so a busy thread
/// never delays another thread's barrier.
#[derive(Default)]
pub struct Ownership {
    handle: Option<Arc<Caller>>,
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
            self.release_handle();
        }
        self.consecutive_call_count += 1;
        if let Some(caller) = caller
            && self.consecutive_call_count >= waiter_count
            && (!is_batching || self.consecutive_call_count >= MIN_CONSECUTIVE_CALL_COUNT)
            && !caller.is_owner.swap(true, Relaxed)
        {
            self.handle = Some(caller.clone());
        }
    }

    pub fn release_handle(&mut self) {
        if let Some(handle) = self.handle.take() {
            handle.is_owner.store(false, Relaxed);
        }
    }

    pub fn is_handle_owner(&self) -> bool {
        self.handle.is_some()
    }

    pub fn get_handle_waker(&self) -> Option<Waker> {
        self.handle.as_ref().map(|handle| handle.waker.clone())
    }
}
