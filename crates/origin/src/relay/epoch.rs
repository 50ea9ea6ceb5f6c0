//! Enforces the order on which freshness depends: a request is answered only from a read barrier
//! that began after the request was read.
//!
//! [`Engine::receive`](super::Engine::receive) needs an [`InputEpoch`], which only a finished read
//! gives. [`Engine::complete_barrier`](super::Engine::complete_barrier) needs a [`FinishedBarrier`],
//! which only a barrier gives that began in the batch's epoch or later.

use std::{
    sync::Arc,
    task::{Context, Poll},
};

use futures::{FutureExt, future::BoxFuture};
use splitkey_catalog::FreshState;

use super::engine::ConnectionKey;
use crate::connection::InputOffset;

/// The number of reads that a worker had finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct InputEpoch(u64);

/// Orders one worker's reads and barriers.
#[derive(Default)]
pub struct InputClock(InputEpoch);

impl InputClock {
    /// Runs `read`, and returns its result with the epoch of the bytes that it has read.
    pub fn read_input<T>(&mut self, read: impl FnOnce() -> T) -> (T, InputEpoch) {
        let output = read();
        self.0.0 += 1;
        (output, self.0)
    }

    /// `start` must begin a barrier before it returns. The barrier yields `None` if it fails.
    pub fn start_barrier<Barrier>(&self, start: impl FnOnce() -> Barrier) -> PendingBarrier
    where
        Barrier: Future<Output = Option<Arc<FreshState>>> + Send + 'static,
    {
        PendingBarrier {
            epoch: self.0,
            state: start().boxed(),
            requests: Vec::new(),
        }
    }
}

/// The connections that wait for one read barrier, each with the end of the input that it covers.
#[must_use]
pub struct BarrierBatch {
    pub(super) requests: Vec<(ConnectionKey, InputOffset)>,
    /// No request was read later.
    pub(super) epoch: InputEpoch,
}

impl BarrierBatch {
    pub fn get_connection_count(&self) -> usize {
        self.requests.len()
    }
}

/// A barrier in progress. Without a batch, it only tests the quorum.
#[must_use]
pub struct PendingBarrier {
    epoch: InputEpoch,
    state: BoxFuture<'static, Option<Arc<FreshState>>>,
    requests: Vec<(ConnectionKey, InputOffset)>,
}

impl PendingBarrier {
    /// Returns `batch` if any of it may have been read after this barrier began.
    pub fn add_batch(&mut self, mut batch: BarrierBatch) -> Result<(), BarrierBatch> {
        if batch.epoch > self.epoch {
            return Err(batch);
        }
        self.requests.append(&mut batch.requests);
        Ok(())
    }

    pub fn poll_finish(&mut self, context: &mut Context) -> Poll<FinishedBarrier> {
        self.state.poll_unpin(context).map(|state| FinishedBarrier {
            state,
            requests: std::mem::take(&mut self.requests),
        })
    }
}

#[must_use]
pub struct FinishedBarrier {
    state: Option<Arc<FreshState>>,
    requests: Vec<(ConnectionKey, InputOffset)>,
}

impl FinishedBarrier {
    /// Returns `None` if the barrier failed.
    pub fn get_state(&self) -> Option<&Arc<FreshState>> {
        self.state.as_ref()
    }

    pub(super) fn get_requests(&self) -> &[(ConnectionKey, InputOffset)] {
        &self.requests
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn barrier_refuses_a_batch_that_was_read_after_it_began() {
        let mut clock = InputClock::default();
        let ((), early_epoch) = clock.read_input(|| ());
        let mut barrier = clock.start_barrier(|| std::future::ready(None));
        let ((), late_epoch) = clock.read_input(|| ());
        let create_batch = |epoch| BarrierBatch {
            requests: Vec::new(),
            epoch,
        };
        assert!(barrier.add_batch(create_batch(early_epoch)).is_ok());
        assert!(barrier.add_batch(create_batch(late_epoch)).is_err());
    }
}
