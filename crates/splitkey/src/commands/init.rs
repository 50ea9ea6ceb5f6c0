//! `splitkey init`.

use std::path::PathBuf;

use anyhow::Context;
use splitkey_link::{Authority, Endpoint, Grant, Role};

use crate::{
    config::validate_origins,
    enrollment::{
        ADMIN_CONFIG_FILE, Enrollment, ORIGIN_LINK_PORT, create_private_directory, parse_address,
        parse_name,
    },
    issuance::{self, CA_PRIVATE_KEY_FILE, DEFAULT_LIFETIME},
    table::format_table,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory to create, for the cluster CA and the configurations
    directory: PathBuf,
    /// An origin's name and the address at which edges and other origins reach it; repeatable [default port: 7400]
    #[arg(long = "origin", value_name = "NAME=HOST[:PORT]", required = true, value_parser = parse_origin)]
    origins: Vec<Endpoint>,
}

fn parse_origin(text: &str) -> anyhow::Result<Endpoint> {
    let (name, address) = text.split_once('=').context("expected NAME=HOST[:PORT]")?;
    Ok(Endpoint {
        name: parse_name(name)?,
        address: parse_address(address, ORIGIN_LINK_PORT)?,
    })
}

pub fn run(Arguments { directory, origins }: Arguments) -> anyhow::Result<()> {
    validate_origins(&origins).context("invalid --origin")?;
    create_private_directory(&directory)?;
    let enrollment = Enrollment {
        authority: Authority::generate()?,
        origins,
        lifetime: DEFAULT_LIFETIME,
    };
    issuance::write_authority(&directory, &enrollment.authority)?;
    enrollment.write_node(&directory, Role::Admin, "admin", &Grant::None, &[])?;
    let describe_file = |name: &str, purpose: &str| {
        [
            format!("  {}", directory.join(name).display()),
            purpose.into(),
        ]
    };
    let mut rows = vec![
        describe_file(
            CA_PRIVATE_KEY_FILE,
            "the cluster CA's key: keep it secret and back it up",
        ),
        describe_file(
            ADMIN_CONFIG_FILE,
            "the --config of `publish`, `status` and the like",
        ),
    ];
    for origin in &enrollment.origins {
        create_private_directory(&directory.join(&origin.name))?;
        enrollment.write_origin(&directory.join(&origin.name), origin, None)?;
        rows.push(describe_file(
            &origin.name,
            "copy its files to /etc/splitkey/origin on that origin",
        ));
    }
    print_outcome!(
        "Created:\n{}Next, give each origin the site's certificates, start them and run `splitkey bootstrap --first`.",
        format_table(&rows)
    );
    Ok(())
}
