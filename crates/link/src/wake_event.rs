//! Wakes a thread that sleeps in `epoll_wait`, once for a whole batch of work.

use std::{
    cell::{Cell, RefCell},
    io,
    marker::PhantomData,
    os::fd::{AsRawFd, OwnedFd, RawFd},
    sync::Arc,
};

use rustix::event::{EventfdFlags, eventfd};
use tokio::io::{Interest, unix::AsyncFd};

thread_local! {
    static BATCH_DEPTH: Cell<usize> = const { Cell::new(0) };
    static DEFERRED_EVENTS: RefCell<Vec<WakeEvent>> = const { RefCell::new(Vec::new()) };
}

/// An eventfd. It is never read, so it must be registered as edge-triggered.
#[derive(Clone)]
pub struct WakeEvent(Arc<OwnedFd>);

impl WakeEvent {
    pub fn create() -> io::Result<Self> {
        let flags = EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK;
        Ok(Self(Arc::new(eventfd(0, flags)?)))
    }

    /// Must be called on a tokio runtime.
    #[allow(unsafe_code)]
    pub(crate) fn register_with_runtime(&self) -> io::Result<AsyncFd<Self>> {
        // SAFETY: the clone keeps the descriptor open, and nothing replaces it.
        Ok(unsafe { AsyncFd::register_with_interest(self.clone(), Interest::READABLE) }?)
    }

    /// Causes a readable event: now, or when this thread's [`WakeBatch`] ends.
    pub fn signal(&self) {
        if BATCH_DEPTH.get() == 0 {
            rustix::io::write(&self.0, &1_u64.to_ne_bytes())
                .expect("an eventfd takes 2^64 - 2 signals");
            return;
        }
        DEFERRED_EVENTS.with_borrow_mut(|events| {
            if !events.iter().any(|event| Arc::ptr_eq(&event.0, &self.0)) {
                events.push(self.clone());
            }
        });
    }
}

impl AsRawFd for WakeEvent {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// Defers this thread's signals until it is dropped. The thread must not wait for another meanwhile.
pub struct WakeBatch(PhantomData<*const ()>);

impl WakeBatch {
    pub fn start() -> Self {
        BATCH_DEPTH.set(BATCH_DEPTH.get() + 1);
        Self(PhantomData)
    }
}

impl Drop for WakeBatch {
    fn drop(&mut self) {
        BATCH_DEPTH.set(BATCH_DEPTH.get() - 1);
        if BATCH_DEPTH.get() == 0 {
            DEFERRED_EVENTS
                .with_borrow_mut(|events| events.drain(..).for_each(|event| event.signal()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_signal_count(event: &WakeEvent) -> u64 {
        let mut counter = [0; 8];
        rustix::io::read(&event.0, &mut counter).map_or(0, |_| u64::from_ne_bytes(counter))
    }

    #[test]
    fn batch_signals_each_event_once_at_its_end() {
        let events = [(); 2].map(|()| WakeEvent::create().unwrap());
        let batch = WakeBatch::start();
        for _ in 0..3 {
            let _nested_batch = WakeBatch::start();
            events.iter().for_each(WakeEvent::signal);
        }
        assert_eq!(events.each_ref().map(take_signal_count), [0, 0]);
        drop(batch);
        assert_eq!(events.each_ref().map(take_signal_count), [1, 1]);
        events[1].signal();
        assert_eq!(events.each_ref().map(take_signal_count), [0, 1]);
    }
}
