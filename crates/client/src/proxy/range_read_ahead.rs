//! Requests the next range of a multipart body in time, however slowly the current one is read.
//!
//! An edge closes a connection 120 s after it has written a range, although the sockets may still hold
//! it. An old token is valid on no other connection, and a replaced version gets no new one.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::pending, stream};
use tokio::{
    sync::{Semaphore, SemaphorePermit, mpsc},
    time::sleep_until,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Body,
    receive_buffer::{MEMORY_BUDGET, MEMORY_BUDGET_SIZE},
    session::ByteStream,
};

/// After this time, the rest of a range is read into memory, so that the next one is requested.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(45);
/// The sockets hold no more, so the edge is still writing a longer rest.
const MAX_BUFFERED_LENGTH: u64 = 32 << 20;

/// Returns a permit for `length` bytes once the edge needs the next request of `body`.
fn wait_for_memory(
    body: &Body,
    length: usize,
) -> impl Future<Output = SemaphorePermit<'static>> + use<> {
    let transfer = body.get_transfer_before_gap();
    async move {
        if let Some((request_time, ..=MAX_BUFFERED_LENGTH)) = transfer {
            sleep_until(request_time + MAX_REQUEST_INTERVAL).await;
            // The other half is left to the receive buffers.
            if MEMORY_BUDGET.available_permits() > MEMORY_BUDGET_SIZE / 2
                && let Ok(permit) = MEMORY_BUDGET.try_acquire_many(length as u32)
            {
                return permit;
            }
        }
        pending().await
    }
}

pub(super) fn create_stream(mut body: Body) -> ByteStream {
    if !body.has_several_ranges() {
        return body.into_stream().boxed();
    }
    // Each queued chunk holds the one slot, or a permit for its memory.
    let (slot, (sender, receiver)) = (Arc::new(Semaphore::new(1)), mpsc::unbounded_channel());
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Some(chunk) = body.read_chunk().await.transpose() {
            let length = chunk.as_ref().map_or(0, |chunk| chunk.len());
            let permits = tokio::select! {
                biased;
                permit = slot.clone().acquire_owned() => (permit.ok(), None),
                permit = wait_for_memory(&body, length) => (None, Some(permit)),
            };
            let is_failed = chunk.is_err();
            if sender.send((chunk, permits)).is_err() || is_failed {
                return;
            }
        }
    }));
    stream::unfold(
        (receiver, task),
        async |(mut receiver, task)| match receiver.recv().await {
            Some((chunk, _permits)) => Some((chunk, (receiver, task))),
            None => {
                super::pipeline::join_task(task).await;
                None
            }
        },
    )
    .fuse()
    .boxed()
}
