//! Frames, flow control and mutual TLS between nodes.
//!
//! Each node listens on one port. ALPN selects the [`Protocol`], and the peer's certificate
//! gives its [`Role`] and name.

mod address_cache;
mod authority;
pub mod blocks;
mod capacity;
pub mod cluster_follower;
mod cluster_identity;
mod connection_tasks;
mod credentials;
mod descriptor;
pub mod digest;
pub mod disk_space;
pub mod fill;
pub mod fleet;
pub mod frame;
mod grant;
mod huge_pages;
mod identity;
pub mod join;
mod listener;
mod listener_set;
mod message_cipher;
mod outgoing;
mod periodic_tasks;
pub mod plain_http;
mod polled_stream;
mod rate;
mod relay_stream;
mod release;
mod resolver;
mod retransmission;
pub mod revocation;
pub mod rpc;
pub mod sealed_records;
pub mod site_probe;
mod size;
pub mod slow_origins;
mod supervision;
pub mod tables;
mod task_queue;
mod tcp_option;
mod tick;
mod trust;
mod wake_event;

pub use address_cache::AddressCache;
pub use authority::{Authority, IssuedCredential};
pub use capacity::release_spare_capacity;
pub use cluster_identity::{
    Checkpoint, ClusterId, ClusterIdentity, ClusterMismatch, ClusterRequirement, ExpectedCluster,
    LogPosition,
};
pub use connection_tasks::ConnectionTasks;
pub use credentials::{
    ClientStream, CredentialFiles, Credentials, Protocol, ServerStream, create_crypto_provider,
    read_pem,
};
pub use descriptor::duplicate_descriptor;
pub use grant::{Grant, Placement};
pub use huge_pages::map_code_with_huge_pages;
pub use identity::{Endpoint, PeerIdentity, Role, validate_name};
pub use listener::NodeListener;
pub use listener_set::{ACCEPT_RETRY_DELAY, Listener, Listeners};
pub use message_cipher::{MESSAGE_TAG_LENGTH, MessageCipher};
pub use outgoing::OutgoingSocket;
pub use periodic_tasks::spawn_periodic;
pub use rate::{Rate, RateLimiter};
pub use relay_stream::RelayStream;
pub use release::{UPGRADE_INSTRUCTION, reject_outdated_peer};
pub use resolver::{resolve_all_endpoints, resolve_endpoints};
pub use rustls::Side;
pub use size::deserialize_size;
pub use supervision::{retain_blocking_threads, spawn_supervised};
pub use task_queue::TaskQueue;
pub use tcp_option::{get_min_round_trip, get_tcp_info, get_unacknowledged_length, set_tcp_option};
pub use tick::{get_next_tick, wait_for_offset_tick, wait_for_tick};
pub use wake_event::{WakeBatch, WakeEvent};
