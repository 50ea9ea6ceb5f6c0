//! Replicates the catalog between origins with openraft. docs/replication.md explains the design.
//!
//! All of it runs on one thread of its own, so that no other work of the origin delays a heartbeat
//! or a read barrier. Disk writes, applying entries and snapshots run on further threads, and a
//! [`BarrierHandle`] may run its own barriers.
//!
//! Each group of modules below imports only from itself and from the groups above it, without cycles.

// Values.
mod config;
mod encoding;
mod errors;
mod messages;
mod metrics;
mod position;
mod types;

// The disk, the network and the read barrier.
mod barrier;
mod learner_heartbeats;
mod network;
mod silence;
mod snapshot_transfer;
mod state_replacement;
mod storage;
mod transport;
mod view;

// One origin's replica.
mod node;

// The protocols that a replica runs.
mod blob_check;
mod blob_indexing;
mod election_timeout;
mod identity;
mod leader;
mod lookahead;
mod membership;
mod outdated_origins;
mod page_maintenance;
mod partial_partitions;
mod read_groups;
mod recovery;
mod replacement;
mod request_order;
mod slow_members;
mod upgrade;

// What starts them.
mod server;
mod tasks;

// The interface of the crate.
pub mod admin;
mod catalog;
mod handle;
mod restart_check;
mod restore;
mod subscriptions;

#[cfg(test)]
mod model;

pub use self::{
    blob_check::{BlobCheckRequest, DeclareLost},
    catalog::{Catalog, FreshState, StateVersion},
    config::ConsensusConfig,
    errors::{ProposeError, Unavailable},
    handle::{BarrierHandle, BarrierSchedule},
    read_groups::PreparedCommit,
    replacement::{EvidenceSource, Replacement},
    restart_check::fetch_awaited_origins,
    restore::{RestorePurpose, restore_catalog},
    storage::{BlobIndex, ReleasedBlobs, RestoreDirectory, RetainedBlobs},
    types::LogHistory,
    view::{ClusterView, OriginMember},
};
