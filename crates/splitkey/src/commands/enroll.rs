//! `splitkey enroll`.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use splitkey_link::{Endpoint, Role};

use crate::{
    admin::AdminConfig,
    config::{load_config, parse_socket_address},
    enrollment::{
        EDGE_LINK_PORT, Enrollment, ORIGIN_LINK_PORT, create_private_directory, parse_address,
        parse_name,
    },
    issuance::{DEFAULT_LIFETIME, load_authority},
};

const HTTPS_PORT: u16 = 443;

#[derive(clap::Args)]
pub struct Arguments {
    /// The admin.toml that `init` wrote, beside the cluster CA's key
    #[arg(long, value_name = "FILE", env = "SPLITKEY_CONFIG")]
    config: PathBuf,
    /// The node's name, unique among those of its role
    #[arg(value_parser = parse_name)]
    name: String,
    /// What the credential permits
    #[arg(long, value_enum, default_value_t = RoleArgument::Edge)]
    role: RoleArgument,
    /// An edge's public IP[:PORT], repeatable [default port: 443]; an origin's HOST[:PORT] [default port: 7400]
    #[arg(long)]
    address: Vec<String>,
    /// An edge's region
    #[arg(long, default_value = "default", value_parser = parse_name)]
    region: String,
    /// Where other edges reach this edge [default: port 7401 of the first --address]
    #[arg(long, value_name = "HOST[:PORT]", value_parser = |text: &str| parse_address(text, EDGE_LINK_PORT))]
    link_address: Option<String>,
    /// Directory to create [default: NAME, beside the admin configuration]
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    /// Lifetime of the certificate and of its renewals [default: 365d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    lifetime: Option<Duration>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum RoleArgument {
    /// Serves clients; untrusted
    Edge,
    /// Holds the site's keys and votes; trusted with everything
    Origin,
    /// Publishes and administers
    Publisher,
    /// Reads the list of edges, for `splitkey dns`
    Steering,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (name, addresses) = (&arguments.name, &arguments.address);
    let site_directory = arguments.config.parent().unwrap_or(Path::new("/"));
    let mut enrollment = Enrollment {
        origins: load_config::<AdminConfig>(&arguments.config)?.origins,
        authority: load_authority(site_directory)?,
        lifetime: arguments.lifetime.unwrap_or(DEFAULT_LIFETIME),
    };
    ensure!(
        enrollment.lifetime.as_secs() > 0,
        "--lifetime must be at least 1s"
    );
    let directory = &arguments
        .output
        .unwrap_or_else(|| site_directory.join(name));
    create_private_directory(directory)?;
    match arguments.role {
        RoleArgument::Edge => {
            let public_addresses = addresses
                .iter()
                .map(|address| parse_socket_address(address, HTTPS_PORT));
            let public_addresses = public_addresses
                .collect::<Result<Vec<_>, _>>()
                .context("--address")?;
            let first_address = public_addresses
                .first()
                .context("an edge needs --address, its public IP address")?;
            ensure!(
                public_addresses
                    .iter()
                    .all(|address| address.port() == first_address.port()),
                "every --address must have the same port"
            );
            let address = (arguments.link_address)
                .unwrap_or(SocketAddr::new(first_address.ip(), EDGE_LINK_PORT).to_string());
            enrollment.write_edge(
                directory,
                &Endpoint {
                    name: name.clone(),
                    address,
                },
                &arguments.region,
                &public_addresses,
            )?;
        }
        RoleArgument::Origin => {
            let [address] = addresses.as_slice() else {
                bail!("an origin needs exactly one --address");
            };
            let origin = Endpoint {
                name: name.clone(),
                address: parse_address(address, ORIGIN_LINK_PORT)?,
            };
            enrollment.origins.retain(|listed| listed.name != *name);
            enrollment.origins.push(origin.clone());
            enrollment.write_origin(directory, &origin)?;
        }
        RoleArgument::Publisher => enrollment.write_node(directory, Role::Publisher, name, &[])?,
        RoleArgument::Steering => enrollment.write_node(directory, Role::Steering, name, &[])?,
    }
    print_outcome!(
        "Enrolled {name}. Copy the files in {} to its machine.",
        directory.display()
    );
    Ok(())
}
