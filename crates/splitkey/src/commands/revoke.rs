//! `splitkey revoke`.

use std::{path::Path, time::Duration};

use anyhow::bail;
use futures::future::join_all;
use splitkey_admin_api::{
    credentials::{ProbeQuorum, RevokeCredential},
    status::collect_status,
};
use splitkey_link::{Role, validate_name};

use crate::{
    admin::{Admin, AdminArguments},
    enrollment::{PreviousEnrollment, RoleArgument},
    issuance::list_credentials,
};

const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(2);
/// One role per revocation key.
const FORCED_ROLES: [Role; 4] = [Role::Admin, Role::Edge, Role::Steering, Role::Origin];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// The name given to `enroll`. It can never be used again
    name: String,
    /// The credential's role [default: the one that has this name]
    #[arg(long, value_enum)]
    role: Option<RoleArgument>,
    /// Revoke the name even if it is not known. Without --role, it is revoked in every role
    #[arg(long)]
    force: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let name = &arguments.name;
    validate_name(name)?;
    let admin = Admin::load(&arguments.admin.config).await?;
    let has_role = |role: &Role| {
        (arguments.role).is_none_or(|expected| {
            Role::from(expected).format_revocation_key(name) == role.format_revocation_key(name)
        })
    };
    let mut roles = find_roles(&admin, &arguments.admin.config, name).await?;
    roles.retain(has_role);
    let is_origin = roles.contains(&Role::Origin);
    match roles[..] {
        // An interrupted attempt leaves the name known in only some of its roles.
        _ if arguments.force => roles = FORCED_ROLES.into_iter().filter(has_role).collect(),
        [_] => {}
        // A mistyped name must not look like a successful revocation.
        [] => bail!(
            "no running origin has heard from an edge named {name}, and no such credential is beside \
             the configuration; pass --force to revoke the name anyway"
        ),
        _ => bail!("credentials of several roles have the name {name}; pass --role"),
    }
    // With a silent read group, each request fails after it has taken effect in the other groups.
    let revoke_role = async |role: &Role| {
        let key = role.format_revocation_key(name);
        let error = admin.submit_change::<RevokeCredential>(&key).await.err()?;
        Some(match roles.len() {
            1 => error,
            _ => error.context(format!("role {role}")),
        })
    };
    let errors = join_all(roles.iter().map(revoke_role)).await;
    let mut errors = errors.into_iter().flatten();
    if let Some(last_error) = errors.next_back() {
        errors.for_each(|error| splitkey_publisher::print_diagnostic!("error: {error:#}"));
        return Err(last_error);
    }
    // After its read barrier, an origin has applied the revocation.
    let probes = (admin.origins.iter()).map(|origin| admin.rpc.invoke(ProbeQuorum, origin, &()));
    let _ = tokio::time::timeout(PROPAGATION_TIMEOUT, join_all(probes)).await;
    print_outcome!("Revoked {name}.");
    if let ([role], None) = (&roles[..], arguments.role)
        && *role != Role::Admin
    {
        print_outcome!("Its role is {role}. Only --force revokes a name in every role.");
    }
    if is_origin || roles == [Role::Origin] {
        print_outcome!(
            "It holds the cluster CA's key and the site's keys. If they may have leaked, run \
             `splitkey rotate-ca` and replace the site's certificates."
        );
    }
    Ok(())
}

/// Returns the roles in which the origins, or the files beside `config_file`, know `name`.
async fn find_roles(admin: &Admin, config_file: &Path, name: &str) -> anyhow::Result<Vec<Role>> {
    let status = collect_status(&admin.rpc, &admin.origins).await;
    if status.origins.iter().all(|origin| origin.version.is_none()) {
        let errors = Vec::from_iter(
            status
                .origins
                .iter()
                .filter_map(|origin| origin.error.as_deref()),
        );
        bail!("no origin is reachable: {}", errors.join("; "));
    }
    let enrolled = list_credentials(config_file);
    let mut enrolled_keys =
        Vec::from_iter((enrolled.iter()).map(|(_, identity)| identity.format_revocation_key()));
    for role in Role::ALL {
        // A damaged record still shows that the name was enrolled in its role.
        let previous = PreviousEnrollment::load(config_file, role, name).ok();
        if previous.is_none_or(|previous| previous.find_record().is_some()) {
            enrolled_keys.push(role.format_revocation_key(name));
        }
    }
    let is_known = |role: &Role| {
        let key = role.format_revocation_key(name);
        enrolled_keys.contains(&key)
            || status.revoked_edges.contains(&key)
            || match role {
                Role::Edge => status.list_edge_names().contains(name),
                Role::Origin => status
                    .origins
                    .iter()
                    .any(|origin| origin.endpoint.name == name),
                _ => false,
            }
    };
    let mut roles = Vec::from_iter(Role::ALL.into_iter().filter(is_known));
    roles.dedup_by_key(|role| role.format_revocation_key(name));
    Ok(roles)
}
