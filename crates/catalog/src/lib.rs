//! Replicated catalog of generations with a linearizable read barrier.

#![forbid(unsafe_code)]

mod consensus;
pub mod state;

pub use consensus::{
    BarrierHandle, BarrierSchedule, Catalog, ClusterView, ConsensusConfig, FreshState,
    OriginMember, ProposeError, Unavailable, admin, restore_catalog,
};
pub use state::{CatalogState, Command, Outcome, Resolution};
