//! Which sites the proxy serves, and to whom.

use std::net::{IpAddr, SocketAddr};

use anyhow::ensure;
use splitkey_network::NetworkSet;
use url::Url;

use crate::client::parse_server_name;

#[derive(Clone, Debug)]
pub struct ProxyOptions {
    /// Each is `https://HOST[:PORT]`.
    pub sites: Vec<Url>,
    /// The networks that may connect, apart from loopback. With `None`, the listener must be on loopback.
    pub allowed_networks: Option<NetworkSet>,
    /// The names by which clients reach the proxy, apart from `localhost` and its addresses.
    pub host_names: Vec<String>,
    /// Further connections wait. With `allowed_networks`, one address gets three quarters of them. As
    /// many pipelined requests may start before their turn.
    pub max_connections: u16,
}

impl ProxyOptions {
    pub const DEFAULT_MAX_CONNECTIONS: u16 = 1024;

    /// Returns the options of a proxy for this machine alone.
    pub fn new(sites: Vec<Url>) -> Self {
        Self {
            sites,
            allowed_networks: None,
            host_names: Vec::new(),
            max_connections: Self::DEFAULT_MAX_CONNECTIONS,
        }
    }

    /// Checks the options for a listener at `address`.
    pub fn validate(&self, address: SocketAddr) -> anyhow::Result<()> {
        ensure!(
            address.ip().is_loopback() || self.allowed_networks.is_some(),
            "{address} is not a loopback address: the proxy's plain HTTP leaves this machine only \
             for the `allowed_networks` of a configuration file"
        );
        ensure!(
            self.max_connections > 0,
            "key `max_connections`: expected at least 1"
        );
        ensure!(
            !self.sites.is_empty(),
            "key `sites`: expected at least one site"
        );
        for site in &self.sites {
            parse_server_name(site)?;
            ensure!(
                site.path() == "/",
                "site {site} has a path: expected https://HOST[:PORT]"
            );
        }
        for name in &self.host_names {
            ensure!(
                name.is_ascii() && !name.contains('*') && url::Host::parse(name).is_ok(),
                "key `host_names`: {name:?} is not an ASCII host name without a port"
            );
            // Such a request could mean either that site or the first one.
            ensure!(
                !(self.sites[1..].iter().filter_map(Url::host_str))
                    .any(|host| host.eq_ignore_ascii_case(name)),
                "key `host_names`: {name:?} is the name of a site other than the first"
            );
        }
        Ok(())
    }

    pub(super) fn allows_client(&self, address: IpAddr) -> bool {
        address.to_canonical().is_loopback()
            || (self.allowed_networks.as_ref()).is_some_and(|networks| networks.contains(address))
    }

    /// Any other `host` means that a web page reached this port by DNS rebinding.
    pub(super) fn is_own_host(&self, host: &str) -> bool {
        match host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(address) => address.is_loopback() || self.allowed_networks.is_some(),
            Err(_) => {
                host == "localhost"
                    || (self.host_names.iter()).any(|name| name.eq_ignore_ascii_case(host))
            }
        }
    }
}
