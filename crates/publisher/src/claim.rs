//! The claim with which an attempt keeps other publishes from its paths (journal/claims.md).

use std::time::{Duration, Instant};

use splitkey_admin_api::publishing::{GetFormatVersion, ReleaseClaim, RenewClaim};
use splitkey_catalog::state::{
    CatalogPath, FormatVersion, MAX_CLAIM_SIZE, PublicationId, Rejection, SubtreeSet,
};
use tokio::task::JoinHandle;

use super::{Plan, PublishError, Result, Session};

/// A fifth of the time after which the origins end a claim.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);

pub(super) struct Claim {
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

/// Returns subtrees that contain all that `plan` has compared or changes.
pub(super) fn list_claimed_paths(plan: &Plan, prefix: &CatalogPath) -> SubtreeSet {
    if plan.compared_paths.is_empty() {
        return prefix.clone().into();
    }
    let mut paths = SubtreeSet::default();
    let changed = plan.changes.iter().filter_map(|change| change.get_path());
    for path in plan.compared_paths.iter().chain(changed) {
        paths.insert(path, MAX_CLAIM_SIZE);
    }
    // Widening can reach above the prefix.
    let is_within_prefix = paths.iter().all(|path| prefix.contains(path));
    match is_within_prefix {
        true => paths,
        false => prefix.clone().into(),
    }
}

impl Claim {
    /// Waits for the earlier claims of `paths`. Returns `None` if the site has no claims or too many.
    /// `known_generation` is any that the site has reached. After `grant_timeout` it returns a claim that is still
    /// queued, which blocks every publish but those with the earlier claims.
    pub async fn acquire(
        session: &Session,
        known_generation: u64,
        prefix: &CatalogPath,
        paths: &SubtreeSet,
        grant_timeout: Duration,
    ) -> Result<Option<Self>> {
        if session.call(GetFormatVersion {}).await? < FormatVersion::SEVENTH {
            return Ok(None);
        }
        let request = RenewClaim {
            id: PublicationId {
                base_generation: known_generation,
                nonce: rand::random(),
            },
            prefix: prefix.clone(),
            paths: paths.iter().cloned().collect(),
        };
        let start = Instant::now();
        let base_generation = loop {
            match session.call(request.clone()).await {
                Ok(Some(generation)) => break generation,
                Ok(None) if start.elapsed() < grant_timeout => {}
                Ok(None) => break session.read_base_generation().await?,
                Err(PublishError::Rejected(Rejection::Refused(_))) => return Ok(None),
                Err(error) => return Err(error),
            }
        };
        let (session, nonce) = (session.fork_at_same_origin(), request.id.nonce);
        let renewals = tokio::spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                let _ = session.call(request.clone()).await;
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
        let _ = session.call(ReleaseClaim { nonce }).await;
    }
}
