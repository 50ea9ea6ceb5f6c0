//! Replicated catalog of generations with a linearizable read barrier.

#![forbid(unsafe_code)]

mod consensus;
pub mod state;

pub use consensus::{
    BarrierHandle, BarrierSchedule, BlobCheckRequest, BlobIndex, Catalog, ClusterView,
    ConsensusConfig, DeclareLost, EvidenceSource, FreshState, LogHistory, OriginMember,
    PreparedCommit, ProposeError, ReleasedBlobs, Replacement, RestoreDirectory, RestorePurpose,
    RetainedBlobs, StateVersion, Unavailable, admin, fetch_awaited_origins, restore_catalog,
};
pub use splitkey_pages::{
    CacheMiss, HeldPages, ReadError, batch_lookups, catch_async_read_error, catch_read_error,
    read_cached,
};
pub use state::{CatalogState, Command, Outcome, Resolution};
