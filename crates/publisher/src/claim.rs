//! The claim with which an attempt keeps other publishes from its paths (journal/claims.md).

use std::time::{Duration, Instant};

use splitkey_admin_api::publishing::{
    FindEarlierClaim, GetFormatVersion, ReleaseClaim, RenewClaim, RenewPartialClaim,
};
use splitkey_catalog::state::{CatalogPath, ClaimedPaths, FormatVersion, PublicationId, Rejection};
use tokio::task::JoinHandle;

use super::{PublishError, Result, Session, publication::RELEASE_TIMEOUT};

/// A fifth of the time after which the origins end a claim.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// A command that waits asks this often whose claim it waits for.
const REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// A read goes on without a claim after this time, as when the logs are full.
const READ_CLAIM_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Claim {
    /// For the attempt. Its base generation is that of the grant, if it has one.
    pub id: PublicationId,
    /// A task, because a scan blocks the command's own thread.
    renewals: JoinHandle<()>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.renewals.abort();
    }
}

pub(super) fn create_claim_request(
    id: PublicationId,
    prefix: &CatalogPath,
    claimed: &ClaimedPaths,
) -> RenewPartialClaim {
    RenewPartialClaim {
        claim: RenewClaim {
            id,
            prefix: prefix.clone(),
            paths: claimed.paths.iter().cloned().collect(),
        },
        uncompared: claimed.uncompared.clone(),
    }
}

async fn renew_claim(
    session: &Session,
    request: &RenewPartialClaim,
    format: FormatVersion,
) -> Result<Option<u64>> {
    match format >= FormatVersion::EIGHTH {
        true => session.call(request.clone()).await,
        false => session.call(request.claim.clone()).await,
    }
}

impl Session {
    /// Runs `request`, which can wait for the claims before that of `create_own`, and names their authors. It is
    /// cancelled if one still exists after [`Self::claim_timeout`].
    pub(super) async fn run_behind_claims<T>(
        &self,
        create_own: impl Fn() -> Option<RenewPartialClaim>,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let report_claims = async {
            let (start, mut reported) = (Instant::now(), None);
            loop {
                tokio::time::sleep(REPORT_INTERVAL).await;
                // A failure of this query must not choose another origin for `request`.
                if let Some(own) = create_own()
                    && let Ok(Some(claim)) = self
                        .fork_at_same_origin()
                        .call(FindEarlierClaim { own })
                        .await
                {
                    let (author, path) = claim.clone();
                    if self
                        .claim_timeout
                        .is_some_and(|timeout| start.elapsed() >= timeout)
                    {
                        return Err(PublishError::ClaimTimeout { author, path });
                    }
                    if reported.replace(claim.clone()) != Some(claim) {
                        print_diagnostic!(
                            "waiting for a command of {author}, which has claimed {path}"
                        );
                    }
                }
            }
        };
        tokio::select! {
            biased;
            result = request => result,
            result = report_claims => result,
        }
    }

    /// Keeps the generation that it returns from expiring, for as long as the claim exists.
    pub async fn claim_current_generation(&self) -> Option<Claim> {
        let (session, prefix, paths) = (
            self.fork_at_same_origin(),
            CatalogPath::default(),
            ClaimedPaths::default(),
        );
        let claim = Claim::acquire(&session, 0, &prefix, &paths, Duration::ZERO);
        tokio::time::timeout(READ_CLAIM_TIMEOUT, claim)
            .await
            .ok()?
            .ok()?
    }
}

impl Claim {
    /// Waits for the earlier claims of `paths`. Returns `None` if the site has no claims or too many.
    /// `known_generation` is any that the site has reached. After `grant_timeout` it returns a claim that is still
    /// queued, which blocks every publish but those with the earlier claims.
    pub(super) async fn acquire(
        session: &Session,
        known_generation: u64,
        prefix: &CatalogPath,
        paths: &ClaimedPaths,
        grant_timeout: Duration,
    ) -> Result<Option<Self>> {
        let format = session.call(GetFormatVersion {}).await?;
        if format < FormatVersion::SEVENTH {
            return Ok(None);
        }
        let id = PublicationId {
            base_generation: known_generation,
            nonce: rand::random(),
        };
        let (request, nonce) = (create_claim_request(id, prefix, paths), id.nonce);
        let start = Instant::now();
        let wait_for_grant = async {
            loop {
                match renew_claim(session, &request, format).await? {
                    Some(generation) => break Ok(generation),
                    None if start.elapsed() < grant_timeout => {}
                    None => break session.read_base_generation().await,
                }
            }
        };
        let base_generation =
            match (session.run_behind_claims(|| Some(request.clone()), wait_for_grant)).await {
                Ok(generation) => generation,
                Err(PublishError::Rejected(Rejection::Refused(_))) => return Ok(None),
                Err(error @ PublishError::ClaimTimeout { .. }) => {
                    let _ = session.call(ReleaseClaim { nonce }).await;
                    return Err(error);
                }
                Err(error) => return Err(error),
            };
        let session = session.fork_at_same_origin();
        let renewals = tokio::spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                let _ = renew_claim(&session, &request, format).await;
            }
        });
        let id = PublicationId {
            base_generation,
            nonce,
        };
        Ok(Some(Self { id, renewals }))
    }

    /// A commit releases its claim itself.
    pub async fn release(self, session: &Session) {
        let nonce = self.id.nonce;
        drop(self);
        let _ = tokio::time::timeout(RELEASE_TIMEOUT, session.call(ReleaseClaim { nonce })).await;
    }
}
