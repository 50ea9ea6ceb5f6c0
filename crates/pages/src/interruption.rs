//! How a read of a map ends when its page is unavailable: by unwinding, without the panic hook.

use std::{
    any::Any,
    cell::Cell,
    future::poll_fn,
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    pin::pin,
    task::Poll,
};

use crate::PageHash;

#[cfg(not(panic = "unwind"))]
compile_error!("a cache miss unwinds, so this crate needs `panic = \"unwind\"`");

thread_local! {
    static MAY_BLOCK: Cell<bool> = const { Cell::new(true) };
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read page {hash:?} of the catalog: {cause}")]
pub struct ReadError {
    pub hash: PageHash,
    pub(crate) cause: io::Error,
}

/// Any other panic continues.
fn downcast_payload<T: Any>(payload: Box<dyn Any + Send>) -> T {
    *(payload.downcast()).unwrap_or_else(|other| resume_unwind(other))
}

impl From<ReadError> for io::Error {
    fn from(error: ReadError) -> Self {
        Self::other(error)
    }
}

/// A page that [`read_cached`] needs is not in memory.
#[derive(Debug)]
pub struct CacheMiss;

/// Runs `read`, which may wait for the disk. After an error, the caller must discard every value that
/// `read` may have been changing.
pub fn catch_read_error<T>(read: impl FnOnce() -> T) -> Result<T, ReadError> {
    catch_unwind(AssertUnwindSafe(read)).map_err(downcast_payload)
}

/// Like [`catch_read_error`], for a future.
pub async fn catch_async_read_error<T>(read: impl Future<Output = T>) -> Result<T, ReadError> {
    let mut read = pin!(read);
    poll_fn(
        |context| match catch_read_error(|| read.as_mut().poll(context)) {
            Ok(poll) => poll.map(Ok),
            Err(error) => Poll::Ready(Err(error)),
        },
    )
    .await
}

/// Runs `read` up to the first page that is not in memory. It must be harmless to abandon `read` at any
/// use of a map, and to repeat it.
#[inline]
pub fn read_cached<T>(read: impl FnOnce() -> T) -> Result<T, CacheMiss> {
    let could_block = MAY_BLOCK.replace(false);
    let result = catch_unwind(AssertUnwindSafe(read));
    MAY_BLOCK.set(could_block);
    result.map_err(downcast_payload)
}

/// Returns the result of `load`, which reads a page, or unwinds.
pub(crate) fn load_or_unwind<T>(load: impl FnOnce() -> Result<T, ReadError>) -> T {
    if !MAY_BLOCK.get() {
        resume_unwind(Box::new(CacheMiss));
    }
    load().unwrap_or_else(|error| resume_unwind(Box::new(error)))
}
