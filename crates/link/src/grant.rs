//! What enrolment binds to a credential besides its role and name.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::validate_name;

/// X.520's `description`, the attribute of a certificate's subject that holds the grant as JSON.
pub(crate) const GRANT_ATTRIBUTE: [u64; 4] = [2, 5, 4, 13];
const MAX_PUBLIC_ADDRESSES: usize = 8;
const MAX_LINK_ADDRESS_LENGTH: usize = 260;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grant {
    /// An edge with such a credential is bound to the first placement that it announces.
    #[default]
    None,
    Placement(Placement),
    /// The edge may announce any placement. Only `splitkey dev` issues this.
    AnyPlacement,
    /// The paths below which a publisher may change the site.
    Prefixes(Vec<String>),
}

/// Where an edge is, for DNS and for its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub region: String,
    /// `host:port` at which peers reach the edge.
    pub link_address: String,
    /// Where clients reach the edge.
    pub public_addresses: Vec<SocketAddr>,
}

impl Placement {
    pub fn validate(&self) -> anyhow::Result<()> {
        validate_name(&self.region).context("invalid region")?;
        let address = &self.link_address;
        ensure!(
            address.len() <= MAX_LINK_ADDRESS_LENGTH
                && address
                    .parse::<http::uri::Authority>()
                    .is_ok_and(|authority| authority.port().is_some()),
            "the link address is not host:port"
        );
        ensure!(
            self.public_addresses.len() <= MAX_PUBLIC_ADDRESSES,
            "an edge can have at most {MAX_PUBLIC_ADDRESSES} public addresses"
        );
        Ok(())
    }
}
