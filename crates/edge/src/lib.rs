//! Edge node: relay, record assembly, cache and peer fill.

pub mod cache;
mod client_counts;
pub mod config;
pub mod control;
pub mod digest;
pub mod fill;
pub mod lease;
pub mod metrics;
pub mod node;
mod redirect;
pub mod relay;
mod takedown;
