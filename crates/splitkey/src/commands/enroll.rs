//! `splitkey enroll`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use splitkey_catalog::state::CatalogPath;
use splitkey_link::{Endpoint, Grant};

use crate::{
    admin::AdminConfig,
    config::load_config,
    enrollment::{
        Enrollment, ORIGIN_LINK_PORT, PlacementArguments, RoleArgument, create_private_directory,
        parse_address, parse_name,
    },
    issuance::{DEFAULT_LIFETIME, get_site_directory, load_authority},
};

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
    #[command(flatten)]
    placement: PlacementArguments,
    /// A directory of the site below which a publisher may publish; repeatable [default: /]
    #[arg(long, value_name = "PATH")]
    prefix: Vec<String>,
    /// Directory to create [default: NAME, beside the admin configuration]
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    /// Lifetime of the certificate and of its renewals [default: 365d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    lifetime: Option<Duration>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let name = &arguments.name;
    ensure!(
        arguments.prefix.is_empty() || matches!(arguments.role, RoleArgument::Publisher),
        "--prefix needs --role publisher"
    );
    for prefix in &arguments.prefix {
        CatalogPath::parse(prefix.as_bytes()).with_context(|| format!("--prefix {prefix:?}"))?;
    }
    let site_directory = get_site_directory(&arguments.config);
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
            enrollment.write_edge(directory, name, arguments.placement.create_placement(None)?)?
        }
        RoleArgument::Origin => {
            let [address] = arguments.placement.address.as_slice() else {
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
        RoleArgument::Publisher => {
            let mut prefixes = arguments.prefix;
            if prefixes.is_empty() {
                prefixes.push("/".into());
            }
            let grant = Grant::Prefixes(prefixes);
            enrollment.write_node(directory, arguments.role.into(), name, &grant, &[])?
        }
        role @ (RoleArgument::Admin | RoleArgument::Steering) => {
            enrollment.write_node(directory, role.into(), name, &Grant::None, &[])?
        }
    }
    print_outcome!(
        "Enrolled {name}. Copy the files in {} to its machine.",
        directory.display()
    );
    Ok(())
}
