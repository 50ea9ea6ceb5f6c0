//! `splitkey enroll`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use splitkey_link::{Endpoint, Grant, Role, read_pem};
use splitkey_origin::config::OriginConfig;

use crate::{
    admin::AdminConfig,
    config::load_config,
    enrollment::{
        Enrollment, ORIGIN_LINK_PORT, PlacementArguments, PreviousEnrollment, RoleArgument,
        copy_site_record, create_private_directory, parse_address, parse_name,
    },
    issuance::{DEFAULT_LIFETIME, get_credential_files, get_site_directory, load_authority},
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
    /// A directory of the site below which a publisher may publish; repeatable [default: unchanged; a new name needs it]
    #[arg(long, value_name = "PATH")]
    prefix: Vec<String>,
    /// Directory to create [default: NAME, beside the admin configuration]
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    /// Lifetime of the certificate and of its renewals [default: unchanged; for a new name, 365d]
    #[arg(long, value_name = "DURATION", value_parser = crate::config::parse_duration)]
    lifetime: Option<Duration>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let name = &arguments.name;
    ensure!(
        arguments.prefix.is_empty() || matches!(arguments.role, RoleArgument::Publisher),
        "--prefix needs --role publisher"
    );
    for prefix in &arguments.prefix {
        let path = splitkey_publisher::parse_path_argument(prefix.as_bytes())
            .with_context(|| format!("--prefix {prefix:?}"))?;
        // `.` usually means a local directory, and `//` or `/./` has an unset variable in it.
        ensure!(
            !path.is_root() || prefix == "/",
            "--prefix {prefix:?} would grant the whole site; name a directory of the site, or pass /"
        );
    }
    let site_directory = get_site_directory(&arguments.config);
    let role = Role::from(arguments.role);
    let previous = PreviousEnrollment::load(&arguments.config, role, name)?;
    let admin_config: AdminConfig = load_config(&arguments.config)?;
    let mut enrollment = Enrollment {
        origins: admin_config.origins.clone(),
        authority: load_authority(site_directory)?,
        lifetime: (arguments.lifetime.or(previous.find_lifetime())).unwrap_or(DEFAULT_LIFETIME),
    };
    ensure!(
        enrollment.lifetime.as_secs() > 0,
        "--lifetime must be at least 1s"
    );
    let mut prefixes = arguments.prefix;
    if role == Role::Publisher && prefixes.is_empty() {
        // The name may have been enrolled for less, by an earlier release or from another directory.
        prefixes = previous.find_prefixes()?.with_context(|| {
            format!("no earlier prefixes of {name} are recorded; pass --prefix, with / for the whole site")
        })?;
    }
    let directory = &arguments
        .output
        .unwrap_or_else(|| site_directory.join(name));
    create_private_directory(directory)?;
    let mut options = arguments.placement;
    let description = match role {
        Role::Edge => {
            let current = match previous.find_placement() {
                Err(_) if options.region.is_some() && !options.address.is_empty() => None,
                result => result?,
            };
            let placement = options.create_placement(current)?;
            let description = format!(
                " in region {} at {:?}",
                placement.region, placement.public_addresses
            );
            enrollment.write_edge(directory, name, placement)?;
            description
        }
        Role::Origin => {
            let mut known_origins = enrollment.origins.clone();
            let previous_file = site_directory.join(name).join("origin.toml");
            if previous_file.exists() {
                let previous_config: OriginConfig = load_config(&previous_file)?;
                options.region = options.region.or(previous_config.region);
                known_origins.extend(previous_config.origins);
            }
            let listed = known_origins.iter().find(|listed| listed.name == *name);
            let origin = match (options.address.as_slice(), listed) {
                ([address], _) => Endpoint {
                    name: name.clone(),
                    address: parse_address(address, ORIGIN_LINK_PORT)?,
                },
                ([], Some(listed)) => listed.clone(),
                _ => bail!("an origin needs exactly one --address"),
            };
            enrollment.origins.retain(|listed| listed.name != *name);
            enrollment.origins.push(origin.clone());
            enrollment.write_origin(directory, &origin, options.region.as_deref())?;
            (options.region).map_or_else(String::new, |region| format!(" in region {region}"))
        }
        Role::Publisher => {
            let description = format!(" for {}", prefixes.join(", "));
            enrollment.write_node(directory, role, name, &Grant::Prefixes(prefixes), &[])?;
            description
        }
        Role::Admin | Role::Steering => {
            enrollment.write_node(directory, role, name, &Grant::None, &[])?;
            String::new()
        }
    };
    if role != Role::Origin {
        copy_site_record(&admin_config, directory, role).await?;
    }
    previous.replace_record(&read_pem(
        &directory.join(get_credential_files(role).certificate),
    )?)?;
    print_outcome!(
        "Enrolled {name}{description}. Copy the files in {} to its machine.",
        directory.display()
    );
    if role == Role::Origin {
        print_outcome!(
            "If it is new, give it the site's certificates and the other origins' `[store]` table, if any. List it \
             under `origins` in every configuration file, then run `splitkey origins add`."
        );
    }
    Ok(())
}
