//! `splitkey revoke`.

use std::time::Duration;

use anyhow::ensure;
use splitkey_admin_api::{credentials::RevokeEdge, status::collect_status};
use splitkey_link::validate_name;
use splitkey_publisher::Session;

use crate::admin::{Admin, AdminArguments};

const TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// The name given to `enroll`. It can never be used again
    edge_name: String,
    /// Revoke the name even if no origin has heard from such an edge
    #[arg(long)]
    force: bool,
}

pub async fn run(
    Arguments {
        admin,
        edge_name,
        force,
    }: Arguments,
) -> anyhow::Result<()> {
    validate_name(&edge_name)?;
    let admin = Admin::load(&admin.config).await?;
    if !force {
        // A mistyped name must not look like a successful revocation.
        let status = collect_status(&admin.rpc, &admin.origins).await;
        ensure!(
            status.origins.iter().any(|origin| origin.version.is_some()),
            "no origin is reachable; see `splitkey status`"
        );
        ensure!(
            status.revoked_edges.contains(&edge_name)
                || status.edges.iter().any(|edge| edge.name == edge_name),
            "no running origin has heard from an edge named {edge_name}; pass --force to revoke the name anyway"
        );
    }
    let session = Session::connect(admin.origins, admin.credentials, TIMEOUT).await;
    let (client, edge_name) = (&session.client, &edge_name);
    session
        .run_with_failover(|origin| async move {
            Ok(client.invoke(RevokeEdge, origin, edge_name).await?)
        })
        .await?;
    print_outcome!("Revoked {edge_name}.");
    Ok(())
}
