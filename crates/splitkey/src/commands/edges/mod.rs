//! `splitkey edges`.

mod invite;
mod list;
mod set;

use std::path::Path;

use anyhow::{bail, ensure};
use splitkey_admin_api::{
    roster::{ChangeEdge, EdgeChange},
    status::{SiteStatus, collect_status},
};
use splitkey_catalog::state::EDGE_WEIGHT_RANGE;

use crate::{
    admin::{Admin, AdminArguments, PendingChange},
    enrollment::{PlacementArguments, list_enrolled_edges, parse_name},
};

#[derive(clap::Subcommand)]
pub enum Action {
    /// List the edges, including those that have never connected
    List(list::Arguments),
    /// Print a single-use token, with which `splitkey edge join` obtains an edge's credential
    Invite(invite::Arguments),
    /// Take an edge out of DNS and peer fill. It finishes its downloads
    Drain(EdgeArguments),
    /// Put a drained edge back into use
    Undrain(EdgeArguments),
    /// Set an edge's share of its region's clients
    Weight {
        #[command(flatten)]
        edge: EdgeArguments,
        /// From 1 to 10000, relative to the region's other edges, whose default is 100
        #[arg(value_parser = parse_weight)]
        weight: u16,
    },
    /// Change the region or the addresses to which an edge is bound
    Set {
        #[command(flatten)]
        edge: EdgeArguments,
        #[command(flatten)]
        placement: PlacementArguments,
    },
}

#[derive(clap::Args)]
pub struct EdgeArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// The edge's name
    #[arg(value_parser = parse_name)]
    name: String,
}

pub async fn run(action: Action) -> anyhow::Result<()> {
    match action {
        Action::List(arguments) => list::run(arguments).await,
        Action::Invite(arguments) => invite::run(arguments).await,
        Action::Set { edge, placement } => set::run(edge, placement).await,
        Action::Drain(edge) => {
            let (name, status) = change_known_edge(edge, EdgeChange::SetDrained(true)).await?;
            print_outcome!(
                "{name} is drained. It finishes its downloads; `splitkey edges list` counts them."
            );
            let is_usable = |name: &str| !status.get_roster_entry(name).is_drained;
            if !(status.edges.iter())
                .any(|edge| edge.name != name && edge.state == "up" && is_usable(&edge.name))
            {
                print_outcome!("No other edge is up, so DNS keeps naming drained edges.");
            }
            Ok(())
        }
        Action::Undrain(edge) => {
            let (name, _) = change_known_edge(edge, EdgeChange::SetDrained(false)).await?;
            print_outcome!("{name} is no longer drained.");
            Ok(())
        }
        Action::Weight { edge, weight } => {
            let (name, _) = change_known_edge(edge, EdgeChange::SetWeight(weight)).await?;
            print_outcome!("{name} has weight {weight}.");
            Ok(())
        }
    }
}

/// Returns the site's status, with the edges that `enroll` has recorded beside `config_file`.
pub(super) async fn collect_fleet_status(admin: &Admin, config_file: &Path) -> SiteStatus {
    let mut status = collect_status(&admin.rpc, &admin.origins).await;
    status.update_unconnected_edges(list_enrolled_edges(config_file));
    status
}

/// Returns the edge's name, and the status before the change.
async fn change_known_edge(
    EdgeArguments { admin, name }: EdgeArguments,
    change: EdgeChange,
) -> anyhow::Result<(String, SiteStatus)> {
    let (config_file, admin) = (&admin.config, Admin::load(&admin.config).await?);
    let pending = admin.begin_change().await?;
    let status = collect_fleet_status(&admin, config_file).await;
    ensure!(!status.revoked_edges.contains(&name), "{name} is revoked");
    // A mistyped name must not look like a successful drain.
    ensure!(
        status.list_edge_names().contains(&*name),
        "`splitkey edges list` has no edge named {name}"
    );
    submit_change(pending, &name, change).await?;
    Ok((name, status))
}

async fn submit_change(
    pending: PendingChange,
    edge: &str,
    change: EdgeChange,
) -> anyhow::Result<()> {
    let subject = change.format_subject(edge);
    let request = &(edge.to_owned(), change);
    (pending.submit_or_cancel::<ChangeEdge>(&subject, request)).await
}

fn parse_weight(text: &str) -> anyhow::Result<u16> {
    match text.parse() {
        Ok(weight) if EDGE_WEIGHT_RANGE.contains(&weight) => Ok(weight),
        _ => bail!(
            "expected a whole number from {} to {}; `splitkey edges drain` takes an edge out",
            EDGE_WEIGHT_RANGE.start(),
            EDGE_WEIGHT_RANGE.end()
        ),
    }
}
