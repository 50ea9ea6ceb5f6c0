//! Charges the uplink for the content that other origins read from this one to answer clients.

use std::{sync::Arc, time::Instant};

use futures::{FutureExt, future::BoxFuture};
use splitkey_replication::Uplink;

use super::{Admission, FillQueues, OriginState};
use crate::metrics::add_link_overhead;

/// All other origins together get the turns of one edge.
struct PeerUplink {
    origin: Arc<OriginState>,
    queues: FillQueues,
}

impl Uplink for PeerUplink {
    fn get_max_length(&self) -> usize {
        self.origin.max_fill_length.unwrap_or(usize::MAX)
    }

    fn acquire_bytes(&self, length: usize, is_bulk: bool) -> BoxFuture<'_, ()> {
        async move {
            if self.origin.max_fill_length.is_none() {
                return;
            }
            let _peer_turn = self.queues[usize::from(is_bulk)].lock().await;
            let _origin_turn = self.origin.fill_queues[usize::from(is_bulk)].lock().await;
            let mut remaining = add_link_overhead(length);
            let take_tokens = |remaining: &mut usize| {
                let mut budgets = self.origin.budgets.lock();
                Some(
                    budgets
                        .uplink
                        .as_mut()?
                        .take_for_fill(remaining, Instant::now()),
                )
            };
            while let Some(delay) = take_tokens(&mut remaining)
                && remaining > 0
            {
                tokio::time::sleep(delay).await;
            }
        }
        .boxed()
    }
}

impl Admission {
    pub(crate) fn create_peer_uplink(&self) -> Arc<dyn Uplink> {
        Arc::new(PeerUplink {
            origin: self.origin.clone(),
            queues: FillQueues::default(),
        })
    }
}
