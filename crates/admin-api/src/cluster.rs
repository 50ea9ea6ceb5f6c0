//! Which cluster an origin belongs to, and which edges and DNS servers refuse it.

use serde::{Deserialize, Serialize, Serializer};
use splitkey_link::{
    ClusterIdentity, ClusterMismatch, Role,
    rpc::{Limits, Route, Rpc},
};

/// Needs no quorum. Releases before 0.5.0 lack it.
pub struct GetClusterStanding;

impl Rpc for GetClusterStanding {
    const ROUTE: Route = Route {
        path: "/{role}/cluster-standing",
        roles: &[Role::Origin, Role::Admin, Role::Publisher],
        limits: Limits::TRUSTED,
    };
    type Request = ();
    type Reply = ClusterStanding;
}

/// Writes the ID as messages show it.
pub(crate) fn serialize_identity<S: Serializer>(
    identity: &Option<ClusterIdentity>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Fields {
        id: String,
        epoch: u64,
        replacement_epoch: u64,
        is_rehearsal: bool,
    }
    let fields = identity.map(|identity| Fields {
        id: identity.id.to_string(),
        epoch: identity.epoch,
        replacement_epoch: identity.replacement_epoch,
        is_rehearsal: identity.is_rehearsal,
    });
    fields.serialize(serializer)
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClusterStanding {
    pub identity: Option<ClusterIdentity>,
    pub refusing_nodes: Vec<RefusingNode>,
}

/// An edge or a DNS server whose last poll expected another cluster, by its own statement.
#[derive(Clone, Serialize, Deserialize)]
pub struct RefusingNode {
    pub name: String,
    pub followed: ClusterIdentity,
    pub mismatch: ClusterMismatch,
}
