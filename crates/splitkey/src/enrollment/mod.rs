//! Writes a node's directory: its credential and a commented configuration.

mod arguments;
mod previous;
mod site_record;

use std::{
    fs::DirBuilder,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    os::unix::fs::DirBuilderExt,
    path::Path,
    time::Duration,
};

use anyhow::{Context, ensure};
pub use arguments::{PlacementArguments, RoleArgument};
pub use previous::{PreviousEnrollment, list_enrolled_edges};
pub use site_record::{copy_site_record, record_bootstrapped_site, record_site};
use splitkey_link::{Authority, Endpoint, Grant, Placement, Role, validate_name};

use crate::{
    config::validate_address,
    files::{PUBLIC_MODE, write_file_durably},
    issuance,
};

pub const ADMIN_CONFIG_FILE: &str = "admin.toml";
pub const EDGE_CONFIG_FILE: &str = "edge.toml";
pub const ORIGIN_LINK_PORT: u16 = 7400;
pub const EDGE_LINK_PORT: u16 = 7401;

pub struct Enrollment {
    pub authority: Authority,
    pub origins: Vec<Endpoint>,
    pub lifetime: Duration,
}

impl Enrollment {
    /// Only an origin's directory gets the CA's private key.
    pub fn write_origin(
        &self,
        directory: &Path,
        origin: &Endpoint,
        region: Option<&str>,
    ) -> anyhow::Result<()> {
        issuance::write_authority(directory, &self.authority)?;
        let region_line = match region {
            Some(region) => format!("region = \"{region}\""),
            None => "# For example: region = \"europe\"".into(),
        };
        let values = [
            ("link_address", get_listening_address(&origin.address)?),
            ("region_line", region_line),
        ];
        self.write_node(directory, Role::Origin, &origin.name, &Grant::None, &values)
    }

    pub fn write_edge(
        &self,
        directory: &Path,
        name: &str,
        placement: Placement,
    ) -> anyhow::Result<()> {
        let values = list_edge_values(&placement)?;
        self.write_node(
            directory,
            Role::Edge,
            name,
            &Grant::Placement(placement),
            &values,
        )
    }

    /// `values` replace the placeholders that are particular to the role's template.
    pub fn write_node(
        &self,
        directory: &Path,
        role: Role,
        name: &str,
        grant: &Grant,
        values: &[(&str, String)],
    ) -> anyhow::Result<()> {
        issuance::write_credential(directory, &self.authority, role, name, self.lifetime, grant)?;
        write_config(directory, role, name, &self.origins, values)
    }
}

pub fn write_edge_config(
    directory: &Path,
    name: &str,
    origins: &[Endpoint],
    placement: &Placement,
) -> anyhow::Result<()> {
    write_config(
        directory,
        Role::Edge,
        name,
        origins,
        &list_edge_values(placement)?,
    )
}

fn list_edge_values(placement: &Placement) -> anyhow::Result<[(&'static str, String); 5]> {
    let Placement {
        region,
        link_address,
        public_addresses,
    } = placement;
    // An IPv6 listener accepts IPv4 clients too, and IPv6 addresses sort last.
    let listened_address = public_addresses
        .iter()
        .max()
        .context("an edge needs --address")?;
    let public_addresses: Vec<_> = public_addresses.iter().map(SocketAddr::to_string).collect();
    Ok([
        ("region", region.into()),
        (
            "https_address",
            get_listening_address(&listened_address.to_string())?,
        ),
        (
            "public_addresses",
            toml::Value::from(public_addresses).to_string(),
        ),
        ("link_address", get_listening_address(link_address)?),
        ("advertised_link_address", link_address.clone()),
    ])
}

fn write_config(
    directory: &Path,
    role: Role,
    name: &str,
    origins: &[Endpoint],
    values: &[(&str, String)],
) -> anyhow::Result<()> {
    let (file_name, template) = match role {
        Role::Origin => ("origin.toml", include_str!("templates/origin.toml")),
        Role::Edge => (EDGE_CONFIG_FILE, include_str!("templates/edge.toml")),
        Role::Admin | Role::Publisher => (ADMIN_CONFIG_FILE, include_str!("templates/admin.toml")),
        Role::Steering => ("dns.toml", include_str!("templates/dns.toml")),
    };
    let origins = origins.iter().map(|Endpoint { name, address }| {
        format!("  {{ name = \"{name}\", address = \"{address}\" }},\n")
    });
    let common_values = [
        (
            "cluster",
            include_str!("templates/cluster.toml").trim_end().into(),
        ),
        ("name", name.into()),
        ("origins", origins.collect()),
        (
            "credentials",
            toml::to_string(&issuance::get_credential_files(role))?,
        ),
    ];
    let text = (common_values.iter().chain(values))
        .fold(template.to_owned(), |text, (key, value)| {
            text.replace(&format!("{{{key}}}"), value)
        });
    write_file_durably(
        &directory.join(file_name),
        text.trim_end().to_owned() + "\n",
        PUBLIC_MODE,
    )
}

/// Creates `directory` with access for its owner only. It may already exist if it is empty.
pub fn create_private_directory(directory: &Path) -> anyhow::Result<()> {
    let mut entries = (DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory))
    .and_then(|()| directory.read_dir())
    .with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(
        entries.next().is_none(),
        "{} is not empty; nothing was changed",
        directory.display()
    );
    Ok(())
}

pub fn parse_name(name: &str) -> anyhow::Result<String> {
    validate_name(name).map(|()| name.into())
}

/// Parses `HOST[:PORT]` into `HOST:PORT`.
pub fn parse_address(text: &str, default_port: u16) -> anyhow::Result<String> {
    let address = match text.parse::<IpAddr>() {
        Ok(ip_address) => SocketAddr::new(ip_address, default_port).to_string(),
        Err(_) if text.contains(':') && !text.ends_with(']') => text.into(),
        Err(_) => format!("{text}:{default_port}"),
    };
    validate_address(&address).map(|()| address)
}

/// Returns the wildcard address with the port of `advertised_address`. A host name gets IPv4.
fn get_listening_address(advertised_address: &str) -> anyhow::Result<String> {
    let (host, port) = advertised_address
        .rsplit_once(':')
        .context("the address has no port")?;
    let wildcard: IpAddr = if host.starts_with('[') {
        Ipv6Addr::UNSPECIFIED.into()
    } else {
        Ipv4Addr::UNSPECIFIED.into()
    };
    Ok(SocketAddr::new(wildcard, port.parse()?).to_string())
}
