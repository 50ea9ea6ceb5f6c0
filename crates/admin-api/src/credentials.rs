//! Paths that renew, revoke and check credentials.

use splitkey_link::Role;

/// An edge's name to `()`.
pub const REVOKE_PATH: &str = "/admin/revoke";

/// Returns the path that takes `()` and returns a new PEM certificate for a caller with `role`.
pub fn get_renewal_path(role: Role) -> String {
    format!("{}/renew", get_path_prefix(role))
}

/// Returns the path that takes and returns `()` if the origin has a quorum and accepts a caller with `role`.
pub fn get_probe_path(role: Role) -> String {
    format!("{}/probe", get_path_prefix(role))
}

fn get_path_prefix(role: Role) -> &'static str {
    match role {
        Role::Origin => "/origin",
        Role::Edge => "/edge",
        Role::Publisher => "/admin",
        Role::Steering => "/steering",
    }
}
