//! Edge node: relay, record assembly, cache and peer fill.

pub mod cache;
pub mod control;
pub mod digest;
pub mod fill;
pub mod metrics;
pub mod relay;
