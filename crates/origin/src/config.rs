//! An origin's configuration file.

use std::{
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroUsize,
    path::PathBuf,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use splitkey_catalog::ConsensusConfig;
use splitkey_http::HttpConfig;
use splitkey_link::{CredentialFiles, Endpoint};
use splitkey_replication::{PublishingConfig, StoreConfig};
pub use splitkey_tagging::TaggingConfig;
use splitkey_tls::TlsConfig;

use crate::{access_log::AccessLogConfig, admission::AdmissionConfig};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OriginConfig {
    /// Listening address for edges, publishers and other origins.
    pub link_address: SocketAddr,
    /// Listening address for metrics, health checks and the status page, without authentication.
    #[serde(default = "get_default_metrics_address")]
    pub metrics_address: SocketAddr,
    /// Holds the blobs and the catalog.
    pub data_directory: PathBuf,
    /// Number of data-path threads. The default is the number of cores.
    #[serde(default = "get_core_count")]
    pub workers: NonZeroUsize,
    /// While several connections are active, a worker that is not saturated reads its links once per
    /// interval. More saves CPU time and adds latency; 0 reads them at once.
    #[serde(default = "get_default_input_interval", with = "humantime_serde")]
    pub input_interval: Duration,
    /// Longest wait for responses in progress after SIGTERM.
    #[serde(default = "get_default_drain_timeout", with = "humantime_serde")]
    pub drain_timeout: Duration,
    /// Origins of one region prove freshness among themselves; see docs/replication.md.
    pub region: Option<String>,
    /// Edges fill equally near origins one after another. Without it they rotate, which costs more CPU
    /// time at light load, but exposes fewer connections to one failure. See journal/concentration.md.
    #[serde(default = "get_default_concentrate_load")]
    pub concentrate_load: bool,
    /// Private key of the cluster CA, with which this origin renews credentials.
    pub ca_private_key: Option<PathBuf>,
    /// The cluster's origins, this one included.
    pub origins: Vec<Endpoint>,
    /// This origin's credential, which also states its name.
    pub credentials: CredentialFiles,
    pub tls: TlsConfig,
    #[serde(default)]
    pub http: HttpConfig,
    #[serde(default)]
    pub admission: AdmissionConfig,
    #[serde(default)]
    pub access_log: AccessLogConfig,
    #[serde(default)]
    pub tagging: TaggingConfig,
    #[serde(default)]
    pub consensus: ConsensusConfig,
    #[serde(default)]
    pub publishing: PublishingConfig,
    #[serde(default)]
    pub store: StoreConfig,
}

fn get_default_metrics_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 9400).into()
}

fn get_core_count() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

fn get_default_concentrate_load() -> bool {
    true
}

fn get_default_input_interval() -> Duration {
    Duration::from_millis(4)
}

fn get_default_drain_timeout() -> Duration {
    Duration::from_hours(1)
}
