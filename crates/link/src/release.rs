//! Which releases may run together.

use http::StatusCode;

use crate::{PeerIdentity, rpc::Rejection};

/// Ends each error that refuses a process of a release before 0.5.0.
pub const UPGRADE_INSTRUCTION: &str = "a site with a release before 0.5.0 must first upgrade every \
    node to 0.5.0, or stop every node and then upgrade";

/// Answers a request that only a release before 0.5.0 depends on. After 404 it would use a fallback.
pub fn reject_outdated_peer(peer: &PeerIdentity) -> Rejection {
    let (role, name) = (peer.role, &peer.name);
    let message = format!(
        "{role} {name} is refused because it runs a release before 0.5.0, so install the origins' release \
         there; {UPGRADE_INSTRUCTION}"
    );
    (StatusCode::GONE, message)
}
