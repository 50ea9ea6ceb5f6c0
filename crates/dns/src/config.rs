//! The DNS server's configuration file.

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf, time::Duration};

use serde::Deserialize;
use splitkey_link::{CredentialFiles, Endpoint, cluster_follower::RecordPaths};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DnsConfig {
    /// UDP and TCP addresses on which to answer queries.
    pub listen_addresses: Vec<SocketAddr>,
    /// HTTP address of `/edges.json`, metrics and health endpoints.
    #[serde(default = "get_default_metrics_address")]
    pub metrics_address: SocketAddr,
    pub origins: Vec<Endpoint>,
    /// A steering credential.
    pub credentials: CredentialFiles,
    pub zone: ZoneConfig,
    pub health: HealthConfig,
    #[serde(default)]
    pub location: LocationConfig,
}

impl DnsConfig {
    /// A DNS server has no data directory, but renews its certificate in place.
    pub fn get_cluster_record_paths(&self) -> RecordPaths {
        RecordPaths::beside_certificate(&self.credentials)
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneConfig {
    /// The site's names. Each is the apex of a zone that is delegated to `name_servers`.
    pub hostnames: Vec<String>,
    pub name_servers: Vec<String>,
    /// Values of the CAA `issue` records.
    pub caa: Vec<String>,
    /// Further records in zone file syntax, relative to each host name.
    #[serde(default)]
    pub records: Vec<String>,
    /// Time to live of edge addresses and of negative answers.
    #[serde(default = "get_default_ttl", with = "humantime_serde")]
    pub ttl: Duration,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HealthConfig {
    /// A small published file, downloaded through each edge every second.
    pub path: String,
    /// Trusted for the site's certificate instead of the system's trust store.
    pub ca_certificate: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LocationConfig {
    /// Text file with one `NETWORK REGION` pair per line. It takes precedence over `mmdb`.
    pub cidr_map: Option<PathBuf>,
    /// City or country database in MaxMind DB format.
    pub mmdb: Option<PathBuf>,
    pub regions: BTreeMap<String, RegionConfig>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionConfig {
    pub latitude: f64,
    pub longitude: f64,
    /// ISO 3166 codes of the countries that belong to this region, whatever their distance.
    #[serde(default)]
    pub countries: Vec<String>,
}

fn get_default_metrics_address() -> SocketAddr {
    ([127, 0, 0, 1], 9053).into()
}

fn get_default_ttl() -> Duration {
    Duration::from_secs(10)
}
