//! An edge's configuration file.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use splitkey_link::{CredentialFiles, Endpoint, cluster_follower::RecordPaths};

use crate::{cache::CacheConfig, control::ControlConfig, fill::FillConfig, relay::RelayConfig};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EdgeConfig {
    /// Edges of one region pool their caches.
    pub region: String,
    /// Listening address for clients.
    pub https_address: SocketAddr,
    /// Listening address for plain HTTP, which is redirected to HTTPS or to the site's plain server.
    pub http_address: Option<SocketAddr>,
    /// Where clients reach this edge; DNS answers name these addresses.
    pub public_addresses: Vec<SocketAddr>,
    /// Listening address for other edges.
    pub link_address: SocketAddr,
    /// `host:port` at which other edges reach `link_address`.
    pub advertised_link_address: String,
    /// Listening address for metrics and health checks, without authentication.
    #[serde(default = "get_default_metrics_address")]
    pub metrics_address: SocketAddr,
    /// Holds the cache.
    pub data_directory: PathBuf,
    /// How long the edge still accepts clients after SIGTERM, while it leaves DNS.
    #[serde(default, with = "humantime_serde")]
    pub drain_delay: Duration,
    /// Longest wait for responses in progress after SIGTERM, `drain_delay` included.
    #[serde(default = "get_default_drain_timeout", with = "humantime_serde")]
    pub drain_timeout: Duration,
    /// Origins to contact first. They supply the current list.
    pub origins: Vec<Endpoint>,
    /// This edge's credential, which also states its name.
    pub credentials: CredentialFiles,
    #[serde(default)]
    pub relay: RelayConfig,
    #[serde(default)]
    pub cache: CacheConfig,
    #[serde(default)]
    pub fill: FillConfig,
    #[serde(default)]
    pub control: ControlConfig,
}

impl EdgeConfig {
    pub fn get_cluster_record_paths(&self) -> RecordPaths {
        RecordPaths {
            current: self.data_directory.join("cluster-1"),
            ..RecordPaths::beside_certificate(&self.credentials)
        }
    }
}

fn get_default_metrics_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 9401).into()
}

fn get_default_drain_timeout() -> Duration {
    Duration::from_hours(1)
}
