//! The I/O that the [`Engine`](super::Engine) delegates, so that a simulation can replace it.

use std::{
    io,
    ops::Range,
    task::{Context, Poll},
    time::Instant,
};

use bytes::Bytes;
use splitkey_link::frame::FillDelays;
use splitkey_store::{BlobHash, BlobRef, RendezvousSeed};

use crate::cache::{Cache, Reader};

/// A non-blocking connection to a client. Dropping it closes it gracefully.
pub trait ClientSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize>;
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize>;
    /// Returns a length that `write` is expected to take in full. After 0, a writable event follows.
    fn poll_capacity(&mut self) -> io::Result<usize>;
    /// Bounds the bytes that the socket holds beyond those in flight.
    fn set_unsent_limit(&mut self, limit: u32);
    /// Returns the written bytes that the client has not acknowledged.
    fn get_unacknowledged_length(&self) -> u32;
    fn shut_down_output(&mut self);
    /// Closes the connection and discards unsent bytes.
    fn reset(self);
    /// Passes a digest-mode client, and the bytes `received` from it, to the edge's own TLS server.
    fn hand_off(self, received: Bytes);
}

/// The plaintext of blobs.
pub trait ContentSource {
    type Reader;

    /// `range` limits read-ahead.
    fn open_reader(&self, blob: BlobRef, range: Range<u64>) -> Self::Reader;

    /// Receives the whole content of a blob that an origin has sent unasked.
    fn insert_pushed_blob(&self, _content: &[u8]) {}

    /// Learns which edge has received a blob in that way.
    fn record_holder(&self, _hash: BlobHash, _edge: RendezvousSeed) {}

    fn get_fill_delays(&self, _now: Instant) -> FillDelays {
        FillDelays::default()
    }

    /// Starts loading the beginning of the range, which will be read after other ranges.
    fn prefetch(_reader: &mut Self::Reader) {}

    /// Starts the first fills of `blob` for which the next hop has budget now.
    fn start_fill(&self, blob: BlobRef) {
        Self::prefetch(&mut self.open_reader(blob, 0..blob.size));
    }

    /// Returns the bytes from `offset` to a later multiple of 16 KiB, or to the end of the blob.
    fn poll_read(
        reader: &mut Self::Reader,
        context: &mut Context,
        offset: u64,
    ) -> Poll<io::Result<Bytes>>;
}

impl ContentSource for Cache {
    type Reader = Reader;

    fn open_reader(&self, blob: BlobRef, range: Range<u64>) -> Reader {
        Cache::open_reader(self, blob, range)
    }

    fn insert_pushed_blob(&self, content: &[u8]) {
        Cache::insert_pushed_blob(self, content);
    }

    fn record_holder(&self, hash: BlobHash, edge: RendezvousSeed) {
        Cache::record_holder(self, hash, edge);
    }

    fn get_fill_delays(&self, now: Instant) -> FillDelays {
        Cache::get_fill_delays(self, now)
    }

    fn prefetch(reader: &mut Reader) {
        reader.prefetch();
    }

    fn poll_read(
        reader: &mut Reader,
        context: &mut Context<'_>,
        offset: u64,
    ) -> Poll<io::Result<Bytes>> {
        reader.poll_read(context, offset).map_err(io::Error::other)
    }
}
