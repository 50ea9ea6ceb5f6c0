//! `splitkey edges`.

use anyhow::Context;
use splitkey_admin_api::{
    credentials::{AssignPlacement, GetAssignedPlacement},
    status::collect_status,
};
use splitkey_catalog::admin::format_placement_subject;
use splitkey_link::Placement;
use splitkey_publisher::Session;

use crate::{
    admin::{Admin, AdminArguments},
    enrollment::{PlacementArguments, parse_name},
};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Change the region or the addresses to which an edge is bound
    Set {
        #[command(flatten)]
        admin: AdminArguments,
        /// The name given to `enroll`
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        placement: PlacementArguments,
    },
}

pub async fn run(
    Action::Set {
        admin,
        name,
        placement,
    }: Action,
) -> anyhow::Result<()> {
    let admin = Admin::load(&admin.config).await?;
    let change = admin.begin_change().await?;
    let assigned = fetch_assigned_placement(&change.session, &name).await?;
    let status = collect_status(&admin.rpc, &admin.origins).await;
    let current = status.edges.into_iter().find(|edge| edge.name == name);
    let current = current.map(|edge| Placement {
        region: edge.region,
        link_address: edge.link_address,
        public_addresses: edge.public_addresses,
    });
    // The status has the placement of the edge's last heartbeat, which may precede an assignment.
    let current = assigned.or(current);
    let is_known = current.is_some();
    let placement = placement
        .create_placement(current)
        .with_context(|| match is_known {
            true => format!("cannot change {name}"),
            false => format!("no running origin has heard from an edge named {name}"),
        })?;
    let request = &(name, placement);
    change
        .submit_or_cancel::<AssignPlacement>(&format_placement_subject(&request.0), request)
        .await?;
    let (name, placement) = request;
    print_outcome!(
        "{name} is bound to region {}, addresses {:?} and link address {}. Set the same in its edge.toml.",
        placement.region,
        placement.public_addresses,
        placement.link_address
    );
    Ok(())
}

async fn fetch_assigned_placement(
    session: &Session,
    edge: &str,
) -> anyhow::Result<Option<Placement>> {
    let request = &edge.to_owned();
    let attempt = |origin| async move {
        Ok((session.client.invoke(GetAssignedPlacement, origin, request)).await?)
    };
    Ok(session.run_with_failover(attempt).await?)
}
