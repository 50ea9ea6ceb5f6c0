//! Command-line options that describe a credential.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use splitkey_link::{Placement, Role};

use super::{EDGE_LINK_PORT, parse_address, parse_name};
use crate::config::parse_socket_address;

const HTTPS_PORT: u16 = 443;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RoleArgument {
    /// Serves clients; untrusted
    Edge,
    /// Holds the site's keys and votes; trusted with everything
    Origin,
    /// Administers the cluster, and may publish anywhere
    Admin,
    /// Publishes below its prefixes
    Publisher,
    /// Reads the list of edges, for `splitkey dns`
    Steering,
}

impl From<RoleArgument> for Role {
    fn from(argument: RoleArgument) -> Self {
        match argument {
            RoleArgument::Edge => Self::Edge,
            RoleArgument::Origin => Self::Origin,
            RoleArgument::Admin => Self::Admin,
            RoleArgument::Publisher => Self::Publisher,
            RoleArgument::Steering => Self::Steering,
        }
    }
}

#[derive(clap::Args)]
pub struct PlacementArguments {
    /// An edge's public IP[:PORT], repeatable [default port: 443]; an origin's HOST[:PORT] [default port: 7400]
    #[arg(long)]
    pub address: Vec<String>,
    /// An edge's or an origin's region [default: unchanged; for a new edge, "default"]
    #[arg(long, value_parser = parse_name)]
    pub region: Option<String>,
    /// Where other edges reach this edge [default: unchanged; for a new address, port 7401 of the first --address]
    #[arg(long, value_name = "HOST[:PORT]", value_parser = |text: &str| parse_address(text, EDGE_LINK_PORT))]
    link_address: Option<String>,
}

impl PlacementArguments {
    /// Absent options keep their values in `current`.
    pub fn create_placement(self, current: Option<Placement>) -> anyhow::Result<Placement> {
        let public_addresses = (self.address.iter())
            .map(|address| parse_socket_address(address, HTTPS_PORT))
            .collect::<Result<Vec<_>, _>>()
            .context("--address")?;
        let region = self
            .region
            .or(current.as_ref().map(|current| current.region.clone()));
        let mut placement = match public_addresses.first() {
            None => current.context("an edge needs --address, its public IP address")?,
            Some(first) => {
                ensure!(
                    (public_addresses.iter()).all(|address| address.port() == first.port()),
                    "every --address must have the same port"
                );
                let is_same_machine = |current: &Placement| {
                    (current.public_addresses.first())
                        .is_some_and(|address| address.ip() == first.ip())
                };
                Placement {
                    region: "default".into(),
                    link_address: match current.filter(is_same_machine) {
                        Some(current) => current.link_address,
                        None => SocketAddr::new(first.ip(), EDGE_LINK_PORT).to_string(),
                    },
                    public_addresses,
                }
            }
        };
        placement.region = region.unwrap_or(placement.region);
        placement.link_address = self.link_address.unwrap_or(placement.link_address);
        placement.validate().map(|()| placement)
    }
}
