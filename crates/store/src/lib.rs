//! Content-addressed blobs, segments and verified streams.

mod batch;
mod blob;
mod blob_file;
mod blob_store;
mod corruption;
mod damaged_directory;
mod encoder;
mod format_version;
mod io_mode;
mod layout;
mod lease;
mod ownership;
mod pack;
mod page_cache;
mod partial_blob;
mod pin;
mod proof;
mod remote;
mod segment;
mod segment_cache;
pub mod stream;
mod tree;
mod verified_segment;

pub use batch::{BatchWriter, is_small};
pub use blob::{BlobHash, BlobRef};
pub use blob_file::{BlobWriter, StagedBlob};
pub use blob_store::{BlobStore, ProofCache, ReadError, StoreSection};
pub use damaged_directory::{move_damaged_entries, restore_repaired_blobs};
pub use format_version::check_format_version;
pub use lease::{LEASE_DURATION, SavedLease};
pub use ownership::create_private_directory;
pub use page_cache::{has_uncached_page, write_dirty_pages};
pub use partial_blob::PartialBlob;
pub use pin::BlobPin;
pub use proof::{GROUP_SIZE, Proof, VerifyError, align_to_groups};
pub use remote::{Diversion, MAX_FETCH_COUNT, RemoteReader, RemoteSource, SourceRole};
pub use segment::{RendezvousSeed, SEGMENT_SIZE, Segment};
pub use segment_cache::{
    CacheClass, CacheDiskConfig, CacheUsage, MAX_CACHED_BLOB_SIZE, SegmentCache,
    format_segment_name, parse_segment_name,
};
pub use tree::BlobTree;
pub use verified_segment::VerifiedSegment;
