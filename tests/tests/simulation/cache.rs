//! An edge cache that misses at regular intervals.

use std::{
    cell::{Cell, RefCell},
    io,
    ops::Range,
    rc::Rc,
    sync::{Arc, mpsc},
    task::{Context, Poll, Wake, Waker},
};

use bytes::Bytes;
use splitkey_edge::relay::ContentSource;
use splitkey_store::BlobRef;

use crate::site::Site;

/// Three records, so that writes span several blocks.
const BLOCK_SIZE: usize = 48 << 10;
const MISS_INTERVAL: usize = 17;

#[derive(Default)]
pub struct Misses {
    read_count: Cell<usize>,
    /// Every read misses, as if no fill completed.
    pub is_stalled: Cell<bool>,
    pub prefetch_count: Cell<usize>,
    pub wakers: RefCell<Vec<Waker>>,
}

pub struct Cache<'a>(pub &'a Site, pub Rc<Misses>);

impl ContentSource for Cache<'_> {
    type Reader = (Bytes, Rc<Misses>);

    fn open_reader(&self, blob: BlobRef, _: Range<u64>) -> Self::Reader {
        (self.0.contents[&blob].clone(), self.1.clone())
    }

    fn prefetch((_, misses): &mut Self::Reader) {
        misses.prefetch_count.update(|count| count + 1);
    }

    fn poll_read(
        (content, misses): &mut Self::Reader,
        context: &mut Context,
        offset: u64,
    ) -> Poll<io::Result<Bytes>> {
        misses.read_count.update(|count| count + 1);
        if misses.is_stalled.get() || misses.read_count.get().is_multiple_of(MISS_INTERVAL) {
            misses.wakers.borrow_mut().push(context.waker().clone());
            return Poll::Pending;
        }
        let end = (offset as usize + 1).next_multiple_of(BLOCK_SIZE);
        Poll::Ready(Ok(content.slice(offset as usize..end.min(content.len()))))
    }
}

/// Sends a connection's index.
pub struct IndexWaker(pub mpsc::Sender<usize>, pub usize);

impl Wake for IndexWaker {
    fn wake(self: Arc<Self>) {
        self.0.send(self.1).expect("the simulation is running");
    }
}
