//! Selects the thread that runs the driver.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Waker,
};

/// While rounds are batched, a port becomes the owner after this many calls without another caller.
const MIN_CONSECUTIVE_CALL_COUNT: usize = 8;

/// A `BarrierPort`.
pub struct Caller {
    waker: Waker,
    /// Mirrors [`Ownership::port`], so that the other ports need no lock.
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

/// Selects the owner. A port owns the driver only while all waiters are its own, so a busy thread
/// never delays another thread's barrier.
#[derive(Default)]
pub struct Ownership {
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

    pub fn release_port(&mut self) {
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
