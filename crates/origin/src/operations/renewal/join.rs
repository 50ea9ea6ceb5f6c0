//! Issues an edge's certificate in exchange for a join token.

use std::{sync::Arc, time::SystemTime};

use splitkey_catalog::{
    Command,
    state::{ExtensionCommand, RosterCommand},
};
use splitkey_link::{
    Grant, Role,
    join::{JoinError, JoinGrant, JoinReply, JoinRequest},
};

use super::Issuer;

impl Issuer {
    /// A certificate leaves this origin only after the catalog has bound the token to its key.
    pub(super) async fn redeem_token(self: Arc<Self>, request: JoinRequest) -> JoinReply {
        let JoinRequest {
            edge,
            secret,
            public_key,
        } = request;
        let (secret_hash, states) = (secret.compute_hash(), self.catalog.subscribe());
        // A request without a valid secret must cost no barrier, disk access or signature.
        if (states.borrow().find_invitation(&edge, &secret_hash)).is_none() {
            // A restarted origin applies its log only once it has a leader.
            return Err(match self.catalog.subscribe_cluster().borrow().leader {
                Some(_) => JoinError::UnknownToken,
                None => report_unavailable("this origin has no leader"),
            });
        }
        let authority = (self.require_authority().await).map_err(report_unavailable)?;
        let state = (self.catalog.read_barrier().await).map_err(report_unavailable)?;
        // Its log would record the token's use, and the site's would not.
        if (state.get_cluster_identity()).is_some_and(|identity| identity.is_rehearsal) {
            return Err(report_unavailable("this origin is part of a rehearsal"));
        }
        let invitation = (state.check_claim(&edge, &secret_hash, &public_key)).map_err(refuse)?;
        // This origin's clock may be wrong, so another origin may still accept the token.
        if invitation.get_expiry_time() <= SystemTime::now() {
            return Err(JoinError::Expired);
        }
        // Otherwise a token made with a leaked CA key would survive the rotation.
        if invitation.authority_hash != authority.compute_hash() {
            return Err(report_unavailable(
                "this origin's CA did not certify the token's author; after a rotation, ask for a new token",
            ));
        }
        let placement = (state.get_assigned_placement(&edge)).unwrap_or(&invitation.placement);
        let (lifetime, grant) = (
            invitation.certificate_lifetime,
            Grant::Placement(placement.clone()),
        );
        // Signed first, so that a malformed key does not spend the token.
        let certificate_pem = authority
            .issue_certificate(Role::Edge, &edge, &public_key, lifetime, &grant)
            .map_err(refuse)?;
        if invitation.claimed_key.is_none() {
            let _guard = self.claim_lock.lock().await;
            (states
                .borrow()
                .check_claim(&edge, &secret_hash, &public_key))
            .map_err(refuse)?;
            let claim = RosterCommand::Claim {
                edge: edge.clone(),
                secret_hash,
                public_key,
            };
            let command = Command::Extension(ExtensionCommand::Roster(claim));
            let outcome = (self.catalog.propose(command).await).map_err(report_unavailable)?;
            outcome.map_err(refuse)?;
        }
        tracing::info!(edge, "issued a certificate for a join token");
        Ok(JoinGrant {
            certificate_pem,
            ca_certificate_pem: authority.certificate_pem().into(),
            checkpoint: state.get_checkpoint(),
        })
    }
}

fn refuse(error: impl std::fmt::Display) -> JoinError {
    JoinError::Refused(format!("{error:#}"))
}

fn report_unavailable(error: impl std::fmt::Display) -> JoinError {
    JoinError::Unavailable(format!("{error:#}"))
}
