//! Authoritative DNS server that steers clients to healthy edges.

#![forbid(unsafe_code)]

pub mod caa;
pub mod cidr_map;
mod config;
mod evidence;
mod health;
mod latency;
mod location;
mod monitor;
mod probe;
mod reply;
mod selection;
mod server;
mod slow_edges;
mod tcp;
mod udp;
mod verdicts;
mod zone;
mod zone_text;

pub use config::{DnsConfig, HealthConfig, LocationConfig, RegionConfig, ZoneConfig};
pub use server::DnsServer;
