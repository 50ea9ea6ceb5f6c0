//! Routes that read and change the catalog's roster of edges.

use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use splitkey_admin_api::roster::{
    ChangeEdge, EdgeChange, EdgeWeights, GetEdgeWeights, GetRoster, MAX_TOKEN_LIFETIME, Roster,
    RosterEntry, TokenStatus,
};
use splitkey_catalog::{
    Catalog, Command,
    state::{
        CatalogState, EDGE_WEIGHT_RANGE, ExtensionCommand, FormatVersion, Invitation, RosterCommand,
    },
};
use splitkey_link::{Authority, PeerIdentity, rpc::Routes, validate_name};

use super::Fleet;
use crate::operations::{
    propose_extension, propose_in_order, reject_as_invalid, reject_as_unavailable,
};

const RECORD_INTERVAL: Duration = Duration::from_secs(2);

pub(super) fn create_routes(catalog: Catalog) -> Routes {
    let (roster_catalog, state) = (catalog.clone(), catalog.subscribe());
    let views = catalog.subscribe_cluster();
    Routes::default()
        .add_rpc_with_id(ChangeEdge, async move |author, id, (edge, change)| {
            let subject = change.format_subject(&edge);
            let command = create_command(&author, edge, change).map_err(reject_as_invalid)?;
            let command = Command::Extension(ExtensionCommand::Roster(command));
            let command = catalog.attach_author(&author, command);
            propose_in_order(&catalog, id, &subject, command).await
        })
        .add_rpc(GetRoster, async move |_, ()| {
            let state = (roster_catalog.read_barrier().await).map_err(reject_as_unavailable)?;
            Ok(describe_roster(&state))
        })
        .add_rpc(GetEdgeWeights, async move |_, ()| {
            let mut weights = EdgeWeights::new(state.borrow().get_edge_roster());
            weights.version += u64::from(views.borrow().leader.is_some());
            Ok(weights)
        })
}

/// Records each edge's first heartbeat, so that the site can tell an edge that is down from one that
/// has never connected.
pub(super) async fn record_connections(fleet: Fleet) {
    loop {
        splitkey_link::wait_for_tick(RECORD_INTERVAL).await;
        let mut edges = fleet.lock_registry().list_names();
        let state = fleet.state.borrow().clone();
        edges.retain(|edge| !(state.find_edge_record(edge)).is_some_and(|edge| edge.has_connected));
        if edges.is_empty() || state.get_format_version() < FormatVersion::SEVENTH {
            continue;
        }
        drop(state);
        let command = ExtensionCommand::Roster(RosterCommand::RecordConnections(edges.clone()));
        match propose_extension(&fleet.catalog, command).await {
            Ok(()) => tracing::info!(?edges, "edges have connected for the first time"),
            Err((_, error)) => {
                tracing::debug!("cannot record the edges that have connected: {error}")
            }
        }
    }
}

fn create_command(
    author: &PeerIdentity,
    edge: String,
    change: EdgeChange,
) -> anyhow::Result<RosterCommand> {
    validate_name(&edge)?;
    Ok(match change {
        EdgeChange::SetDrained(is_drained) => RosterCommand::SetDrained(edge, is_drained),
        EdgeChange::SetWeight(weight) => {
            ensure!(
                EDGE_WEIGHT_RANGE.contains(&weight),
                "weight {weight} is not in {EDGE_WEIGHT_RANGE:?}"
            );
            RosterCommand::SetWeight(edge, weight)
        }
        EdgeChange::Invite {
            secret_hash,
            placement,
            certificate_lifetime,
            token_lifetime,
        } => {
            placement.validate()?;
            ensure!(
                token_lifetime <= MAX_TOKEN_LIFETIME,
                "a token can be valid for at most {} hours",
                MAX_TOKEN_LIFETIME.as_secs() / 3600
            );
            let invitation = Invitation {
                secret_hash,
                author: author.format_revocation_key(),
                authority_hash: Authority::hash_issuer(author)
                    .context("the certificate's CA is unknown")?,
                placement,
                certificate_lifetime,
                expires_at: (SystemTime::UNIX_EPOCH.elapsed()? + token_lifetime).as_secs(),
                claimed_key: None,
            };
            RosterCommand::Invite(edge, invitation)
        }
    })
}

fn describe_roster(state: &CatalogState) -> Roster {
    let records =
        (state.get_edge_roster().edges.iter()).filter(|(name, _)| !state.is_revoked(name));
    let entries = records.map(|(name, record)| {
        let entry = RosterEntry {
            has_connected: record.has_connected,
            has_joined: record.has_joined,
            is_drained: record.is_drained,
            weight: record.weight,
            token: record.invitation.as_ref().map(|invitation| TokenStatus {
                placement: invitation.placement.clone(),
                certificate_lifetime: invitation.certificate_lifetime,
                expires_at: invitation.get_expiry_time(),
            }),
        };
        (name.clone(), entry)
    });
    entries.collect()
}
