//! How a read of a map ends when its page is unavailable: by unwinding, without the panic hook.

use std::{
    any::Any,
    cell::Cell,
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
};

use crate::{PageHash, cache::CacheSlot};

#[cfg(not(panic = "unwind"))]
compile_error!("a cache miss unwinds, so this crate needs `panic = \"unwind\"`");

thread_local! {
    static MAY_BLOCK: Cell<bool> = const { Cell::new(true) };
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read page {hash:?} of the catalog: {cause}")]
pub struct ReadError {
    pub(crate) hash: PageHash,
    pub(crate) cause: io::Error,
}

impl ReadError {
    /// For the result of a `catch_unwind` or of a joined task. Any other panic continues.
    pub fn from_panic(payload: Box<dyn Any + Send>) -> Self {
        *(payload.downcast()).unwrap_or_else(|other| resume_unwind(other))
    }
}

impl From<ReadError> for io::Error {
    fn from(error: ReadError) -> Self {
        Self::other(error)
    }
}

/// A page that [`read_cached`] needs.
#[derive(Clone)]
pub struct CacheMiss(Arc<dyn CacheSlot>);

impl CacheMiss {
    /// Brings the page into the cache. Blocks.
    pub fn load_page(&self) -> Result<(), ReadError> {
        self.0.clone().load_into_cache()
    }
}

/// Runs `read`, which may wait for the disk. After an error, the caller must discard every value that
/// `read` may have been changing.
pub fn catch_read_error<T>(read: impl FnOnce() -> T) -> Result<T, ReadError> {
    catch_unwind(AssertUnwindSafe(read)).map_err(ReadError::from_panic)
}

/// Runs `read` up to the first page that is not in memory. It must be harmless to abandon `read` at any
/// use of a map, and to repeat it.
#[inline]
pub fn read_cached<T>(read: impl FnOnce() -> T) -> Result<T, CacheMiss> {
    let could_block = MAY_BLOCK.replace(false);
    let result = catch_unwind(AssertUnwindSafe(read));
    MAY_BLOCK.set(could_block);
    result.map_err(|payload| *(payload.downcast()).unwrap_or_else(|other| resume_unwind(other)))
}

/// Returns the result of `load`, which reads the page of `slot`, or unwinds.
pub(crate) fn load_or_unwind<T>(
    slot: Arc<dyn CacheSlot>,
    load: impl FnOnce() -> Result<T, ReadError>,
) -> T {
    if !MAY_BLOCK.get() {
        resume_unwind(Box::new(CacheMiss(slot)));
    }
    load().unwrap_or_else(|error| resume_unwind(Box::new(error)))
}
