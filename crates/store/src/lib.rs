//! Content-addressed blobs, segments and verified streams.

mod blob;

pub use blob::{BlobHash, BlobRef};
