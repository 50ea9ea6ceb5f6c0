//! The cache's interface to whatever supplies the segments that it lacks.

use std::sync::Arc;

use futures::future::BoxFuture;
use splitkey_store::{BlobHash, RendezvousSeed};

use super::Fetch;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}")]
pub struct FetchError {
    pub cause: Arc<str>,
    /// Every origin has answered that it lacks the blob, so waiting is unlikely to help.
    pub is_missing: bool,
}

pub trait Source: Send + Sync + 'static {
    /// Passes responses with the fetch's unit to [`Fetch::receive_response`] until one succeeds.
    fn fill_unit(&self, fetch: Arc<Fetch>) -> BoxFuture<'_, Result<(), FetchError>>;

    /// Returns the bytes that may be in flight from one next hop, for each of small and bulk fills.
    fn get_hop_budget(&self) -> u64;

    /// Identifies the next hop that a fill for `fetch` would now ask first.
    fn get_next_hop(&self, _fetch: &Fetch) -> u64 {
        0
    }

    /// Whether this edge keeps the segment for its region.
    fn is_regional_owner(&self, _segment_id: u64) -> bool {
        false
    }

    /// Reports that another edge has received a blob with its tags. Must not block.
    fn record_holder(&self, _hash: BlobHash, _edge: RendezvousSeed) {}

    /// Reports that the segment of `fetch` has arrived with its tags. Must not block.
    fn handle_push(&self, _fetch: &Fetch) {}
}
