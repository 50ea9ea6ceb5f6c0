//! Harness for end-to-end tests and benchmarks on clusters of real processes.
//!
//! Binaries come from the test's own target directory, so run `cargo build --workspace` first.

#![forbid(unsafe_code)]

mod client;
mod cluster;
mod command;
pub mod content;
pub mod corpus;
pub mod dev_cluster;
pub mod http;
pub mod programs;
mod proxy;
mod target;
pub mod tls;

pub use client::{Client, Response, read_head};
pub use cluster::Cluster;
pub use command::{
    CommandOutput, FAKETIME_LIBRARY, RunCommand, create_faketime_command, remove_faketime_files,
};
pub use content::{Content, identify_version, write_file, write_hard_links};
pub use dev_cluster::{
    ClusterOptions, Metrics, Node, PortRange, Process, ProcessGroup, Signal, TIMEOUT,
    fetch_plain_http, find_binary, wait_until,
};
pub use proxy::{Direction, Proxy};
pub use target::{Target, resolve_address};
pub use tls::Mode;
