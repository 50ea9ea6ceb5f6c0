//! `splitkey edges set`.

use anyhow::Context;
use splitkey_admin_api::credentials::{AssignPlacement, GetAssignedPlacement};
use splitkey_catalog::admin::format_placement_subject;
use splitkey_link::Placement;
use splitkey_publisher::Session;

use super::{EdgeArguments, collect_fleet_status};
use crate::{admin::Admin, enrollment::PlacementArguments};

pub async fn run(
    EdgeArguments { admin, name }: EdgeArguments,
    placement: PlacementArguments,
) -> anyhow::Result<()> {
    let (config_file, admin) = (&admin.config, Admin::load(&admin.config).await?);
    let change = admin.begin_change().await?;
    let assigned = fetch_assigned_placement(&change.session, &name).await?;
    let status = collect_fleet_status(&admin, config_file).await;
    // The status has the placement of the edge's last heartbeat, which may precede an assignment.
    let current = assigned.or_else(|| status.find_placement(&name));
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

pub(super) async fn fetch_assigned_placement(
    session: &Session,
    edge: &str,
) -> anyhow::Result<Option<Placement>> {
    let request = &edge.to_owned();
    let attempt = |origin| async move {
        Ok((session.client.invoke(GetAssignedPlacement, origin, request)).await?)
    };
    Ok(session.run_with_failover(attempt).await?)
}
