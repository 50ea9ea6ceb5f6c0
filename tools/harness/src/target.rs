//! The servers that a client connects to.

use std::{net::SocketAddr, path::PathBuf};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct Target {
    /// Servers, as HOST:PORT. Each connection picks one at random
    #[arg(required = true, value_delimiter = ',', value_parser = resolve_address)]
    pub addresses: Vec<SocketAddr>,
    /// Name for SNI, certificate verification and the Host header
    #[arg(long, default_value = "localhost")]
    pub hostname: String,
    /// PEM file of the CA to trust
    #[arg(long = "cacert")]
    pub ca_certificate: PathBuf,
}

pub fn resolve_address(text: &str) -> std::io::Result<SocketAddr> {
    let addresses = std::net::ToSocketAddrs::to_socket_addrs(text)?;
    addresses
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or(std::io::ErrorKind::NotFound.into())
}
