//! Harness for end-to-end tests on clusters of real processes.
//!
//! Binaries come from the test's own target directory, so run `cargo build --workspace` first.

mod client;
mod cluster;
mod command;
pub mod programs;
mod proxy;
mod refusals;

pub use client::{Client, Response, read_head};
pub use cluster::Cluster;
pub use command::{CommandOutput, RunCommand, create_faketime_command, remove_faketime_files};
pub use proxy::{Direction, Proxy};
pub use refusals::{RefusalTimes, classify_refusal};
pub use splitkey_load::cluster::{
    ClusterOptions, Metrics, Node, PortRange, Process, ProcessGroup, Signal, TIMEOUT,
    fetch_plain_http, find_binary, wait_until,
};
pub use splitkey_load::content::{Content, identify_version, write_file};
pub use splitkey_load::generator::{Load, LoadOptions};
pub use splitkey_load::history::Outcome;
pub use splitkey_load::tls::Mode;
