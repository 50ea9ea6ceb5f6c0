//! `splitkey edges invite`.

use std::{io::Write, time::Duration};

use anyhow::{Context, ensure};
use splitkey_admin_api::roster::{EdgeChange, MAX_TOKEN_LIFETIME};
use splitkey_link::{Role, join::Token, read_pem};
use splitkey_publisher::print_diagnostic;

use super::{EdgeArguments, collect_fleet_status, set::fetch_assigned_placement, submit_change};
use crate::{
    admin::{Admin, AdminConfig},
    config::{load_config, parse_duration},
    enrollment::{PlacementArguments, PreviousEnrollment},
    issuance::DEFAULT_LIFETIME,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    edge: EdgeArguments,
    #[command(flatten)]
    placement: PlacementArguments,
    /// How long the token can be used; at most 7d
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_duration)]
    valid_for: Duration,
    /// Lifetime of the certificate and of its renewals [default: unchanged; for a new name, 365d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    lifetime: Option<Duration>,
    /// Invite an edge that already has a certificate. That certificate stays valid
    #[arg(long)]
    again: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (name, config_file) = (&arguments.edge.name, &arguments.edge.admin.config);
    ensure!(
        arguments.valid_for <= MAX_TOKEN_LIFETIME,
        "--valid-for must be at most {}",
        humantime::format_duration(MAX_TOKEN_LIFETIME)
    );
    let admin = Admin::load(config_file).await?;
    let pending = admin.begin_change().await?;
    let assigned = fetch_assigned_placement(&pending.session, name).await?;
    let status = collect_fleet_status(&admin, config_file).await;
    ensure!(
        !status.revoked_edges.contains(name),
        "{name} is revoked; choose a new name"
    );
    ensure!(
        arguments.again || !status.has_credential(name),
        "{name} already has a certificate. Pass --again to issue another, as after its expiry or for a new CA. \
         If its key may have leaked, run `splitkey revoke` and choose a new name"
    );
    let previous = PreviousEnrollment::load(config_file, Role::Edge, name)?;
    let current = (assigned.clone())
        .or_else(|| status.find_placement(name))
        .or_else(|| previous.find_placement().ok().flatten());
    let placement = arguments.placement.create_placement(current)?;
    ensure!(
        assigned.is_none_or(|assigned| assigned == placement),
        "`splitkey edges set` has bound {name} to another placement; change it with that command"
    );
    let previous_token = status.get_roster_entry(name).token;
    let certificate_lifetime = (arguments.lifetime)
        .or(previous_token.map(|token| token.certificate_lifetime))
        .or(previous.find_lifetime())
        .unwrap_or(DEFAULT_LIFETIME);
    ensure!(
        certificate_lifetime.as_secs() > 0,
        "--lifetime must be at least 1s"
    );
    let files = load_config::<AdminConfig>(config_file)?.credentials;
    let token = Token::generate(
        name.clone(),
        admin.origins.clone(),
        &read_pem(&files.ca_certificate)?,
    )?;
    let change = EdgeChange::Invite {
        secret_hash: token.secret.compute_hash(),
        placement: placement.clone(),
        certificate_lifetime,
        token_lifetime: arguments.valid_for,
    };
    submit_change(pending, name, change).await?;
    writeln!(std::io::stdout(), "{token}").context("cannot print the token")?;
    print_diagnostic!(
        "Invited {name} in region {} at {:?}. Within {}, run `splitkey edge join --token TOKEN` on its machine. \
         Keep the token secret until then.",
        placement.region,
        placement.public_addresses,
        humantime::format_duration(arguments.valid_for)
    );
    Ok(())
}
