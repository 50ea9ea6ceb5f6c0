//! Edge node: relay, record assembly, cache and peer fill.

mod blocks;
pub mod cache;
mod client_counts;
pub mod config;
mod contacts;
pub mod control;
mod digest;
mod digest_socket;
mod disk_space;
pub mod distance;
pub mod fill;
mod lease;
mod metrics;
pub mod node;
mod plain_http;
mod redirect;
pub mod relay;
mod shared_revocations;
mod slow_origins;
mod tables;
mod takedown;
mod token_keys;
