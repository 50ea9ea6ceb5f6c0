//! Reads and publishes as an origin's workers and a publisher make them.

use std::{
    os::fd::OwnedFd,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::Instant,
};

use futures::FutureExt;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use splitkey_catalog::{
    BarrierHandle, Catalog, Command, FreshState, ProposeError, Unavailable,
    state::{CatalogPath, Change, Content, PublicationId},
};
use tokio::task::spawn_blocking;

use crate::cluster::TIMEOUT;

struct EventWaker(OwnedFd);

impl Wake for EventWaker {
    fn wake(self: Arc<Self>) {
        rustix::io::write(&self.0, &1u64.to_ne_bytes()).unwrap();
    }
}

/// Waits only for what the handle's schedule names, so that a lost wake-up fails the test.
pub struct EventLoop {
    handle: BarrierHandle,
    event: Arc<EventWaker>,
}

impl EventLoop {
    pub fn new(catalog: &Catalog) -> Self {
        let event = Arc::new(EventWaker(eventfd(0, EventfdFlags::NONBLOCK).unwrap()));
        let handle = BarrierHandle::new(catalog.clone(), event.clone().into());
        Self { handle, event }
    }

    pub fn read_state(&mut self, request_count: usize) -> Result<FreshState, Unavailable> {
        let waker = Waker::from(self.event.clone());
        let mut barrier = self.handle.read_barrier(request_count);
        loop {
            let _ = rustix::io::read(&self.event.0, &mut [0; 8]);
            let schedule = self.handle.run();
            if let Poll::Ready(result) = barrier.poll_unpin(&mut Context::from_waker(&waker)) {
                return result;
            }
            let mut entries = vec![PollFd::new(&self.event.0, PollFlags::IN)];
            if schedule.awaits_replies {
                entries.push(PollFd::new(&self.handle, PollFlags::IN));
            }
            let delay = (schedule.wake_time).map_or(TIMEOUT, |time| time - Instant::now());
            let event_count = poll(&mut entries, Some(&delay.try_into().unwrap())).unwrap();
            assert!(
                event_count > 0 || delay < TIMEOUT,
                "no wake-up: {schedule:?}"
            );
        }
    }
}

/// Reads as a request for the root's listing does, which every commit affects.
pub async fn read_through_handle(catalog: &Catalog) -> Result<FreshState, Unavailable> {
    let mut event_loop = EventLoop::new(catalog);
    let state = spawn_blocking(move || event_loop.read_state(1))
        .await
        .unwrap()?;
    match state.is_affected_by_open_change(b"/") && !state.covers_open_changes() {
        true => catalog.read_barrier().await,
        false => Ok(state),
    }
}

/// Returns the new generation.
pub async fn publish(catalog: &Catalog) -> Result<u64, ProposeError> {
    let convert_error = |error: &dyn ToString| ProposeError::NotCommitted(error.to_string());
    let state = catalog
        .read_barrier()
        .await
        .map_err(|error| convert_error(&error))?;
    let id = PublicationId {
        base_generation: state.generation(),
        nonce: rand::random(),
    };
    // Each generation advances the dates by a second, and they may not get far ahead of this clock.
    let time = id.base_generation;
    let change = Change::Put(
        CatalogPath::parse(id.nonce.to_string().as_str()).unwrap(),
        Content::Directory.into(),
    );
    let stage = Command::Stage {
        id,
        batch_index: 0,
        changes: [change].into(),
    };
    let commit = Command::Commit {
        id,
        batch_count: 1,
        durability_epoch: state.get_durability_epoch(),
        time,
        description: String::new(),
    };
    for command in [Command::Begin { id, time }, stage] {
        (catalog.propose(command).await?).map_err(|error| convert_error(&error))?;
    }
    let generation = (catalog.propose(commit).await?).map_err(|error| convert_error(&error))?;
    assert!(generation > id.base_generation);
    Ok(generation)
}
