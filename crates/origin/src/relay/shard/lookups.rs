//! A shard's lookups of blobs, and its reads of the catalog.

use std::{
    task::{Context, Poll},
    time::Instant,
};

use futures::StreamExt;
use tokio::sync::oneshot;

use super::Shard;
use crate::relay::{
    engine::ConnectionKey,
    lookup::{LookupBatch, RemoteLookup},
    moderation::Moderation,
};

/// While this many batches of lookups run, further lookups collect in the next batch.
pub(super) const MAX_LOOKUP_BATCH_COUNT: usize = 4;

pub(super) struct PrefetchResult {
    key: ConnectionKey,
    /// `None` if a page was unreadable.
    pages: Option<splitkey_catalog::HeldPages>,
}

impl Shard {
    pub(super) fn drive_lookups(&mut self, moderation: &Moderation, now: Instant) {
        while let Some((_, batch)) = self.deferred_lookups.pop_front_if(|(time, _)| *time <= now) {
            self.try_lookups(batch, None, now);
        }
        loop {
            // A batch fails only when the runtime shuts down.
            while let Poll::Ready(Some(Ok((results, remote_lookups)))) =
                (self.lookups).poll_next_unpin(&mut Context::from_waker(&self.waker))
            {
                self.engine.complete_lookups(results, now);
                let queries = remote_lookups.into_iter().map(RemoteLookup::run);
                (self.remote_lookups).extend(queries.map(|query| self.runtime.spawn(query)));
            }
            while let Poll::Ready(Some(Ok(results))) =
                (self.remote_lookups).poll_next_unpin(&mut Context::from_waker(&self.waker))
            {
                self.engine.complete_lookups(results, now);
            }
            while let Poll::Ready(Some(Ok(PrefetchResult { key, pages }))) =
                (self.prefetches).poll_next_unpin(&mut Context::from_waker(&self.waker))
            {
                let has_failed = pages.is_none();
                (pages.unwrap_or_default())
                    .serve_reads(|| self.engine.complete_prefetch(key, has_failed, now));
            }
            if let Some((key, prefetch)) = self.engine.next_prefetches.pop() {
                self.prefetches
                    .push(self.runtime.spawn_blocking(move || PrefetchResult {
                        key,
                        pages: prefetch.run().ok(),
                    }));
            } else if self.lookups.len() < MAX_LOOKUP_BATCH_COUNT
                && let Some(batch) = self.engine.take_lookup_batch()
            {
                // The worker wakes then anyway, so a second attempt saves a wake-up.
                self.try_lookups(batch, moderation.get_next_read_time(now), now);
            } else {
                return;
            }
        }
    }

    /// Lookups that need the disk are prefetched and wait until `retry_time`, or else run on a blocking thread.
    /// This thread submits no read, since that waits while the disk's queue is full.
    fn try_lookups(&mut self, batch: LookupBatch, retry_time: Option<Instant>, now: Instant) {
        let (results, remainder) = batch.try_run();
        self.engine.complete_lookups(results, now);
        let Some(batch) = remainder else {
            return;
        };
        if let Some(time) = retry_time
            && let Ok(permit) = self.prefetch_permits.clone().try_acquire_owned()
        {
            let prefetch = batch.prepare_prefetch();
            self.runtime.spawn_blocking(move || {
                prefetch();
                drop(permit);
            });
            return self.deferred_lookups.push_back((time, batch));
        }
        let (sender, receiver) = oneshot::channel();
        self.lookups.push(receiver);
        self.runtime.spawn_blocking(move || {
            batch.run(|results, remote_lookups| drop(sender.send((results, remote_lookups))))
        });
    }
}
