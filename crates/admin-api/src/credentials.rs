//! Requests that renew, revoke and check credentials.

use splitkey_link::{
    Placement, Rate, Role,
    rpc::{Limits, Route, Rpc},
};

/// Takes a key from [`Role::format_revocation_key`].
pub struct RevokeCredential;

impl Rpc for RevokeCredential {
    const ROUTE: Route = Route {
        path: "/admin/revoke",
        roles: &[Role::Origin, Role::Admin],
        limits: Limits::TRUSTED,
    };
    type Request = String;
    type Reply = ();
}

/// Binds the edge with this name to a region and addresses.
pub struct AssignPlacement;

impl Rpc for AssignPlacement {
    const ROUTE: Route = Route {
        path: "/admin/placement",
        ..RevokeCredential::ROUTE
    };
    type Request = (String, Placement);
    type Reply = ();
}

/// Returns the placement of the last [`AssignPlacement`] for the edge with this name.
pub struct GetAssignedPlacement;

impl Rpc for GetAssignedPlacement {
    const ROUTE: Route = Route {
        path: "/admin/assigned-placement",
        ..AssignPlacement::ROUTE
    };
    type Request = String;
    type Reply = Option<Placement>;
}

/// Returns a new PEM certificate for the caller.
pub struct RenewCertificate;

impl Rpc for RenewCertificate {
    const ROUTE: Route = Route {
        path: "/{role}/renew",
        roles: &Role::ALL,
        limits: Limits {
            rate: Rate::new(2, 20),
            ..Limits::CONTROL
        },
    };
    type Request = ();
    type Reply = String;
}

/// Succeeds if the origin has a quorum and accepts the caller.
pub struct ProbeQuorum;

impl Rpc for ProbeQuorum {
    const ROUTE: Route = Route {
        path: "/{role}/probe",
        roles: &Role::ALL,
        limits: Limits::CONTROL,
    };
    type Request = ();
    type Reply = ();
}
