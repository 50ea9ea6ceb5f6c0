//! What a [`RemoteReader`](super::RemoteReader) reads from.

use std::ops::Range;

use futures::future::BoxFuture;

use crate::{BlobRef, CacheClass, Segment, VerifiedSegment};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceRole {
    /// The store should have every blob, so a miss is damage.
    Fallback,
    /// The store is a cache of the source, so a miss is normal.
    Primary,
    /// Like `Primary`, while only cached content can be read.
    FailingPrimary,
}

impl SourceRole {
    /// In segments. A bucket's latency is long; another origin's link may be slow, and repair needs it too.
    pub(super) fn get_max_read_ahead_length(self) -> u64 {
        match self {
            Self::Fallback => 1,
            Self::Primary => 8,
            Self::FailingPrimary => 0,
        }
    }
}

/// A place that has copies of blobs. Its asynchronous methods must end within a timeout of their own,
/// and the others must not block.
pub trait RemoteSource: Send + Sync + 'static {
    /// Returns at least `range` of `segment`, or `None` if the source lacks it or does not send it in time.
    fn fetch_range(
        &self,
        segment: Segment,
        range: Range<u64>,
    ) -> BoxFuture<'_, Option<VerifiedSegment>>;

    /// Returns false if the source cannot supply `range` of `blob` now, or does not answer in time.
    fn contains(&self, blob: BlobRef, range: Range<u64>) -> BoxFuture<'_, bool>;

    /// Returns the segments of `blob` that the source is known to have lost, or to fail.
    fn list_damaged_segments(&self, _blob: BlobRef) -> BoxFuture<'_, Vec<Segment>> {
        Box::pin(std::future::ready(Vec::new()))
    }

    fn get_role(&self) -> SourceRole {
        SourceRole::Fallback
    }

    /// Tells whether to read from the source while the local disk is slow.
    fn can_replace_disk(&self) -> bool {
        false
    }

    /// Tells whether the store has no copies of its own, so that each miss of its cache is a paid request.
    fn is_metered(&self) -> bool {
        false
    }

    /// Returns `None` if `segment` must not be written to the disk cache.
    fn get_cache_class(&self, _segment: Segment) -> Option<CacheClass> {
        None
    }
}
