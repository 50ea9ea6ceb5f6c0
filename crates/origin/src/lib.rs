//! Origin node: client connections, admission and the fleet registry.

#![forbid(unsafe_code)]

pub mod access_log;
pub mod admission;
mod cluster_guard;
pub mod config;
mod connection;
mod descriptor_exchange;
mod evidence;
mod fill;
mod fleet;
mod lease;
mod metrics;
pub mod node;
mod operations;
mod pin_locks;
pub mod relay;
mod replacement_notices;
pub mod restart_intent;
mod saved_pins;
mod successor;
mod table_versions;
mod traffic;

pub use operations::{DrainForRemoval, DrainLease};
