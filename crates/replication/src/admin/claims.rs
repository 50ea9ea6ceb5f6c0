//! Requests for [claims](splitkey_catalog::state::ClaimCommand), and the wait of the publishes that one blocks.

use std::time::Duration;

use splitkey_admin_api::publishing::{
    BeginStaged, FindEarlierClaim, ReleaseClaim, RenewClaim, RenewPartialClaim,
};
use splitkey_catalog::{
    Command,
    state::{Change, ClaimCommand, ClaimedPaths, Rejection},
};

use super::{Context, Reply, RequestError};

/// A publisher then repeats its request, which renews the claim.
const GRANT_TIMEOUT: Duration = Duration::from_secs(3);
/// A removal can be urgent, so it waits for a claim only until this long after its grant.
const MAX_REMOVAL_DELAY: Duration = Duration::from_secs(15);

/// Limits the paths of `request` to the sizes that the catalog keeps.
fn parse_claim(request: RenewPartialClaim) -> Result<ClaimedPaths, Rejection> {
    let RenewClaim { prefix, paths, .. } = request.claim;
    if let Some(path) = paths.iter().find(|path| !prefix.contains(path)) {
        return Err(Rejection::Refused(format!(
            "{path} is outside the prefix {prefix}"
        )));
    }
    if paths.is_empty() {
        return Ok(ClaimedPaths::default());
    }
    let marks = (paths.into_iter().map(Change::MarkCompared))
        .chain(request.uncompared.into_iter().map(Change::MarkUncompared));
    Ok(ClaimedPaths::from_changes(&prefix, marks))
}

pub(super) async fn find_earlier_claim(
    context: Context,
    request: FindEarlierClaim,
) -> Reply<FindEarlierClaim> {
    let (nonce, claimed) = (request.own.claim.id.nonce, parse_claim(request.own)?);
    Ok((context.read_state().await?).find_overlapping_claim(nonce, &claimed))
}

pub(super) async fn renew_claim(context: Context, claim: RenewClaim) -> Reply<RenewClaim> {
    let uncompared = Vec::new();
    renew_partial_claim(context, RenewPartialClaim { claim, uncompared }).await
}

pub(super) async fn renew_partial_claim(
    context: Context,
    request: RenewPartialClaim,
) -> Reply<RenewPartialClaim> {
    let RenewClaim {
        id,
        ref prefix,
        ref paths,
    } = request.claim;
    let (replicator, catalog) = (&context.replicator, &context.replicator.0.catalog);
    // A claim without paths only keeps a generation readable, and every credential may read the whole site.
    if !paths.is_empty() {
        context.create_provenance(Some(prefix.clone()), false)?;
    } else if (replicator.get_applied_state()).are_claims_scarce(id.nonce, &context.peer.name) {
        let message = "the remaining claims are reserved for commands that change paths";
        return Err(Rejection::Refused(message.into()).into());
    }
    let format = replicator.get_applied_state().get_format_version();
    let command = ClaimCommand::create_renewal(
        id,
        context.peer.name.to_string(),
        parse_claim(request)?,
        format,
    );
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
    /// Waits for the end of the present claims that would make the publication of `staged`, which `begin` opens,
    /// conflict. So those that wait are not among the open publications, whose number is limited. A removal passes
    /// every claim, and waits for a while so that frequent ones do not defeat it.
    pub(super) async fn wait_for_claims(&self, staged: &BeginStaged, begin: &Command) {
        let mut states = self.replicator.0.catalog.subscribe();
        if !states.borrow().has_claims() {
            return;
        }
        let Ok(state) = self.preview_command(begin.clone()).await else {
            return;
        };
        let (mut nonces, mut timeout) =
            (state.list_blocking_claims(staged.begin.id), Duration::MAX);
        if is_removal(staged)
            && let Some(now) = self.replicator.read_elapsed_time()
        {
            let (defeated, grant_times): (_, Vec<_>) = state
                .list_defeated_claims(staged.begin.id)
                .into_iter()
                .unzip();
            let end_time = grant_times.into_iter().max().unwrap_or_default() + MAX_REMOVAL_DELAY;
            (nonces, timeout) = (
                defeated,
                end_time.get_duration_since(now.time).min(MAX_REMOVAL_DELAY),
            );
        }
        drop(state);
        let wait_for_end =
            states.wait_for(|state| !nonces.iter().any(|nonce| state.has_claimed_paths(*nonce)));
        let _ = tokio::time::timeout(timeout, wait_for_end).await;
    }
}

/// Tells `splitkey remove` from a rollback, which compares its whole prefix.
fn is_removal(staged: &BeginStaged) -> bool {
    let is_mark = |change: &Change| matches!(change, Change::MarkCompared(_));
    !staged.begin.is_archive
        && staged.changes.iter().any(is_mark)
        && (staged.changes.iter())
            .all(|change| is_mark(change) || matches!(change, Change::Remove(_)))
}
