//! A shard's read barriers. Each begins after the shard's own reads, whichever thread drives it.

use std::{
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures::FutureExt;
use splitkey_catalog::{BarrierHandle, FreshState, Unavailable};

use super::Shard;
use crate::relay::{BarrierBatch, PendingBarrier, moderation::Moderation};

/// The period of the barriers that detect the return of the quorum.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// The period of the barriers with which a shard without requests detects the loss of the quorum.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// The least period of the barriers with which a replaced process learns that its catalog is obsolete.
const SUCCESSOR_PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl Shard {
    fn start_barrier(&mut self, handle: &mut BarrierHandle) -> PendingBarrier {
        self.start_barrier_with(|| handle.read_barrier(self.last_batch_size.max(1)))
    }

    fn start_barrier_with<Barrier>(&self, start: impl FnOnce() -> Barrier) -> PendingBarrier
    where
        Barrier: Future<Output = Result<FreshState, Unavailable>> + Send + 'static,
    {
        self.input_clock.start_barrier(|| {
            let barrier = start().map(|result| result.ok().map(Arc::new));
            let Some(successor) = self.successor.clone() else {
                return barrier.left_future();
            };
            let (runtime, catalog) = (self.runtime.clone(), self.catalog.clone());
            let barrier = async move {
                if let Some(state) = barrier.await {
                    return Some(state);
                }
                let task = runtime.spawn(successor.read_barrier(catalog));
                task.await.ok()?.map(Arc::new)
            };
            barrier.boxed().right_future()
        })
    }

    /// Begins a barrier for the requests that the undecoded input may contain.
    pub fn start_early_barrier(&mut self, handle: &mut BarrierHandle) {
        if !self.reads.is_empty() {
            self.early_barrier = Some(self.start_barrier(handle));
        }
    }

    /// Gives the decoded requests a barrier, and returns the number of their connections.
    pub fn submit_requests(&mut self, handle: &mut BarrierHandle, now: Instant) -> usize {
        let (batch, early_barrier) = (self.engine.take_barrier_batch(), self.early_barrier.take());
        let connection_count = batch.as_ref().map_or(0, BarrierBatch::get_connection_count);
        let needs_probe = match self.engine.has_quorum() {
            true if self.successor.is_some() => now >= self.probe_at + SUCCESSOR_PROBE_INTERVAL,
            false if self.successor.is_some() => false,
            true => self.drain_signals.is_empty() && now >= self.probe_at + IDLE_PROBE_INTERVAL,
            false => now >= self.probe_at,
        };
        if batch.is_some() || early_barrier.is_some() || (needs_probe && self.barriers.is_empty()) {
            self.probe_at = now + PROBE_INTERVAL;
            self.last_batch_size = connection_count;
            let mut barrier = early_barrier.unwrap_or_else(|| self.start_barrier(handle));
            let mut batch = batch;
            // A barrier that began before the last read is replaced.
            while let Some(Err(refused)) = batch.take().map(|batch| barrier.add_batch(batch)) {
                (barrier, batch) = (self.start_barrier(handle), Some(refused));
            }
            if self.barriers.is_empty() {
                self.barrier_start_time = now;
            }
            self.barriers.push_back(barrier);
        }
        connection_count
    }

    pub(super) fn drive_majority_barriers(&mut self, now: Instant) {
        if let Some(batch) = self.engine.take_majority_batch() {
            let mut barrier = self.start_barrier_with(|| self.catalog.read_barrier());
            assert!(
                barrier.add_batch(batch).is_ok(),
                "the barrier began after every read"
            );
            self.majority_barriers.push_back(barrier);
        }
        while let Some(barrier) = self.majority_barriers.front_mut()
            && let Poll::Ready(barrier) = barrier.poll_finish(&mut Context::from_waker(&self.waker))
        {
            self.majority_barriers.pop_front();
            self.disconnect_refused_edges();
            self.engine.complete_majority_barrier(barrier, now);
        }
    }

    pub(super) fn finish_barriers(&mut self, moderation: &mut Moderation, now: Instant) {
        while let Some(barrier) = self.barriers.front_mut()
            && let Poll::Ready(barrier) = barrier.poll_finish(&mut Context::from_waker(&self.waker))
        {
            self.engine.set_has_quorum(barrier.get_state().is_some());
            self.barriers.pop_front();
            moderation.record_barrier_latency(now - self.barrier_start_time);
            self.disconnect_refused_edges();
            self.engine.complete_barrier(barrier, now);
        }
    }
}
