//! Claims, with which a command that keeps losing conflicts makes progress (journal/claims.md).
//!
//! A claim makes later publishes of its paths conflict until its command has committed, and keeps that
//! command's base generation readable. Overlapping claims are granted in the order of their creation.
//! They only add conflicts, so no other guarantee depends on them.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::ExtensionCommand;
use crate::state::{
    CatalogState, Command, ElapsedTime, Outcome, PublicationId, Rejection, SubtreeSet,
};

/// A claim ends this long after its last renewal.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(15);
/// A claim loses its paths within this time of its grant. If it ended, its next renewal would create it again.
const MAX_CLAIM_DURATION: Duration = Duration::from_mins(10);
/// Bytes of one claim's paths. Past this, their parents stand for them.
pub const MAX_CLAIM_SIZE: usize = 12 << 10;
const MAX_CLAIM_COUNT: usize = 256;
const MAX_CLAIM_COUNT_PER_AUTHOR: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClaimCommand {
    /// Creates or renews the claim of the publication with the nonce of `id`, whose base generation is at
    /// least that of `id`. The outcome is the generation at its grant, or a conflict while it is queued.
    Renew {
        id: PublicationId,
        author: String,
        paths: Arc<SubtreeSet>,
    },
    /// Ends the claim with this nonce.
    Release(u128),
}

impl From<ClaimCommand> for Command {
    fn from(command: ClaimCommand) -> Self {
        Self::Extension(ExtensionCommand::Claim(command))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::state) struct Claim {
    nonce: u128,
    author: String,
    paths: Arc<SubtreeSet>,
    expiry: ElapsedTime,
    grant: Option<Grant>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Grant {
    generation: u64,
    time: ElapsedTime,
}

/// Oldest first.
pub(in crate::state) type Claims = Arc<Vec<Claim>>;

impl CatalogState {
    /// Iterates over the claims before that of `nonce`, or over all if it has none.
    fn iter_earlier_claims(&self, nonce: u128) -> impl Iterator<Item = &Claim> {
        (self.records.claims.iter()).take_while(move |claim| claim.nonce != nonce)
    }

    pub fn has_claims(&self) -> bool {
        !self.records.claims.is_empty()
    }

    pub(in crate::state) fn has_claim(&self, nonce: u128) -> bool {
        self.records.claims.iter().any(|claim| claim.nonce == nonce)
    }

    pub fn has_claimed_paths(&self, nonce: u128) -> bool {
        (self.records.claims.iter()).any(|claim| claim.nonce == nonce && !claim.paths.is_empty())
    }

    /// Tells whether the claim of `nonce` waits for an earlier one.
    pub fn is_claim_queued(&self, nonce: u128) -> bool {
        let own = self.records.claims.iter().find(|own| own.nonce == nonce);
        own.is_some_and(|own| {
            (self.iter_earlier_claims(nonce)).any(|claim| claim.paths.intersects(&own.paths))
        })
    }

    /// Returns the nonces of the claims that make the commit of the open publication `id` conflict.
    pub fn list_blocking_claims(&self, id: PublicationId) -> Vec<u128> {
        // Removals, holds, takedowns and rollbacks can be urgent.
        let publication = (self.publications.get(&id)).filter(|own| own.provenance.is_archive);
        let Some(draft) = publication.and_then(|own| own.draft.as_ref()) else {
            return Vec::new();
        };
        let is_blocking = |claim: &&Claim| draft.footprint.touches(&claim.paths);
        let claims = self.iter_earlier_claims(id.nonce).filter(is_blocking);
        claims.map(|claim| claim.nonce).collect()
    }

    /// Iterates over the generations that the commands with a claim compare their sources with.
    pub fn iter_claimed_generations(&self) -> impl Iterator<Item = u64> {
        (self.records.claims.iter()).filter_map(|claim| Some(claim.grant?.generation))
    }

    pub fn find_next_claim_expiry(&self) -> Option<ElapsedTime> {
        self.records.claims.iter().map(|claim| claim.expiry).min()
    }

    /// Must follow each advance of the elapsed time.
    pub(in crate::state) fn expire_claims(&mut self) {
        let now = self.get_elapsed_time();
        if self
            .find_next_claim_expiry()
            .is_some_and(|time| time <= now)
        {
            Arc::make_mut(&mut self.records.claims).retain(|claim| claim.expiry > now);
        }
    }

    pub(in crate::state) fn release_claim(&mut self, nonce: u128) {
        if self.has_claim(nonce) {
            Arc::make_mut(&mut self.records.claims).retain(|claim| claim.nonce != nonce);
        }
    }

    pub(super) fn apply_claim_command(&mut self, command: ClaimCommand) -> Outcome {
        match command {
            ClaimCommand::Renew { id, author, paths } => self.renew_claim(id, author, paths),
            ClaimCommand::Release(nonce) => {
                self.release_claim(nonce);
                Ok(self.generation)
            }
        }
    }

    fn renew_claim(
        &mut self,
        id: PublicationId,
        author: String,
        paths: Arc<SubtreeSet>,
    ) -> Outcome {
        // A renewal can arrive after the commit.
        if let Some(number) = self.find_commit(id) {
            return Ok(number);
        }
        let (nonce, claims) = (id.nonce, &self.records.claims);
        let index = self.iter_earlier_claims(nonce).count();
        if index == claims.len() {
            let own_count = claims.iter().filter(|own| own.author == author).count();
            if claims.len() >= MAX_CLAIM_COUNT || own_count >= MAX_CLAIM_COUNT_PER_AUTHOR {
                return Err(Rejection::Refused(format!(
                    "{author} has {own_count} of the site's {index} claims, which is the limit"
                )));
            }
            Arc::make_mut(&mut self.records.claims).push(Claim {
                nonce,
                author,
                paths,
                expiry: ElapsedTime::default(),
                grant: None,
            });
        }
        let (time, generation) = (self.start_duration(), self.generation);
        let is_queued = self.is_claim_queued(nonce);
        let claim = &mut Arc::make_mut(&mut self.records.claims)[index];
        claim.expiry = time + CLAIM_TIMEOUT;
        if is_queued {
            return Err(Rejection::Conflict {
                expected: id.base_generation,
                current: generation,
            });
        }
        let grant = *claim.grant.get_or_insert(Grant { generation, time });
        if claim.expiry > grant.time + MAX_CLAIM_DURATION {
            claim.paths = Arc::default();
        }
        Ok(grant.generation)
    }
}
