//! Requests whose part of the catalog is not in memory.
//!
//! A worker never waits for the disk. A blocking thread repeats the work that has missed, only to read its
//! pages. The worker then tries again with those and the same state.

use splitkey_catalog::{HeldPages, ReadError, catch_read_error};
use splitkey_http::ListingBody;

use super::{Context, Established, Lookup, Transition};
use crate::admission::{CatalogReadPermit, Refusal};

/// Prefetches without progress in between, after which the cache counts as too small for the work.
const MAX_PREFETCH_COUNT: u8 = 16;

#[must_use]
pub(crate) struct Prefetch {
    read: Box<dyn FnOnce() + Send>,
    permit: CatalogReadPermit,
}

impl Prefetch {
    /// Blocks.
    pub fn run(self) -> Result<HeldPages, ReadError> {
        let _permit = self.permit;
        catch_read_error(|| HeldPages::record_reads(self.read))
    }
}

/// A connection's prefetches since it last read what it needed.
#[derive(Default)]
pub(super) struct CatalogReads {
    /// Until the worker takes it.
    pub pending: Option<Box<Prefetch>>,
    /// Completed before the prefetch. During another lookup, the cache could evict the pages again (H560).
    pub lookups: Box<[Lookup]>,
    prefetch_count: u8,
    has_failed: bool,
}

impl CatalogReads {
    #[inline]
    pub fn record_success(&mut self) {
        (self.prefetch_count, self.has_failed) = (0, false);
    }
}

impl Established {
    /// Has `read` run on a blocking thread, within the client's share of those.
    pub(super) fn start_prefetch(
        &mut self,
        read: impl FnOnce() + Send + 'static,
    ) -> Result<(), Refusal> {
        let reads = &mut self.catalog_reads;
        if reads.has_failed || reads.prefetch_count == MAX_PREFETCH_COUNT {
            reads.record_success();
            return Err(Refusal::CatalogUnavailable);
        }
        let (permit, read) = (self.client.admit_catalog_read()?, Box::new(read));
        reads.pending = Some(Box::new(Prefetch { read, permit }));
        reads.prefetch_count += 1;
        Ok(())
    }

    pub(super) fn prefetch_slice(&mut self, listing: &ListingBody) -> Result<(), Refusal> {
        let mut listing = listing.clone();
        self.start_prefetch(move || drop(listing.render_slice()))
    }

    /// After a failure, the next attempt still succeeds if it does not need the unreadable page.
    pub fn complete_prefetch(&mut self, has_failed: bool, context: &mut Context) -> Transition {
        self.catalog_reads.has_failed = has_failed;
        let lookups = std::mem::take(&mut self.catalog_reads.lookups);
        self.complete_lookup(&lookups, context)
    }
}
