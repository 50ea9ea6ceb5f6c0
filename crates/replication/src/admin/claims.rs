//! Requests for [claims](splitkey_catalog::state::ClaimCommand), and the wait of the publishes that one blocks.

use std::time::Duration;

use splitkey_admin_api::publishing::{ReleaseClaim, RenewClaim};
use splitkey_catalog::{
    Command,
    state::{ClaimCommand, MAX_CLAIM_SIZE, PublicationId, Rejection, SubtreeSet},
};

use super::{Context, Reply, RequestError};

/// A publisher then repeats its request, which renews the claim.
const GRANT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn renew_claim(context: Context, request: RenewClaim) -> Reply<RenewClaim> {
    let RenewClaim { id, prefix, paths } = request;
    let provenance = context.create_provenance(Some(prefix.clone()), false)?;
    let mut claimed = SubtreeSet::default();
    for path in &paths {
        if !prefix.contains(path) {
            return Err(
                Rejection::Refused(format!("{path} is outside the prefix {prefix}")).into(),
            );
        }
        claimed.insert(path, MAX_CLAIM_SIZE);
    }
    let (replicator, catalog) = (&context.replicator, &context.replicator.0.catalog);
    let command = ClaimCommand::Renew {
        id,
        author: provenance.author,
        paths: claimed.into(),
    };
    match context
        .propose(replicator.attach_time(command.into()))
        .await
    {
        Err(RequestError::Rejected(Rejection::Conflict { .. })) => {
            context.read_state().await?;
            let mut states = catalog.subscribe();
            let wait_for_grant = states.wait_for(|state| !state.is_claim_queued(id.nonce));
            let _ = tokio::time::timeout(GRANT_TIMEOUT, wait_for_grant).await;
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

pub(super) async fn release_claim(context: Context, request: ReleaseClaim) -> Reply<ReleaseClaim> {
    let command = ClaimCommand::Release(request.nonce);
    context.propose(command.into()).await.map(drop)
}

impl Context {
    /// Waits for the end of the present claims that would make the publication `id`, which `begin` opens,
    /// conflict. So those that wait are not among the open publications, whose number is limited.
    pub(super) async fn wait_for_claims(&self, id: PublicationId, begin: &Command) {
        let mut states = self.replicator.0.catalog.subscribe();
        if !states.borrow().has_claims() {
            return;
        }
        let Ok(state) = self.preview_command(begin.clone()).await else {
            return;
        };
        let nonces = state.list_blocking_claims(id);
        drop(state);
        let _ = (states
            .wait_for(|state| !nonces.iter().any(|nonce| state.has_claimed_paths(*nonce))))
        .await;
    }
}
