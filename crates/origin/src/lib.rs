//! Origin node: handshakes, HTTP, tagging, admission and the admin API.

pub mod access_log;
pub mod admission;
pub mod config;
pub mod connection;
pub mod fill;
pub mod fleet;
pub mod http;
pub mod metrics;
pub mod node;
pub mod operations;
pub mod publishing;
pub mod relay;
pub mod tagging;
pub mod tls;
