//! Requests that read and replace the site's settings.

use splitkey_link::{
    Role,
    rpc::{Limits, Route, Rpc},
};

/// Returns the TOML text as of a read barrier.
pub struct GetSettings;

impl Rpc for GetSettings {
    const ROUTE: Route = Route {
        path: "/admin/settings/get",
        roles: &[Role::Origin, Role::Admin],
        limits: Limits::TRUSTED,
    };
    type Request = ();
    type Reply = String;
}

/// Takes the TOML text.
pub struct SetSettings;

impl Rpc for SetSettings {
    const ROUTE: Route = Route {
        path: "/admin/settings/set",
        ..GetSettings::ROUTE
    };
    type Request = String;
    type Reply = ();
}
