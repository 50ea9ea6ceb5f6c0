//! Claims, with which a command that keeps losing conflicts makes progress (journal/claims.md).
//!
//! A claim makes later publishes of its paths conflict until its command has committed, and keeps that
//! command's base generation readable. Overlapping claims are granted in the order of their creation.
//! They only add conflicts, so no other guarantee depends on them.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::ExtensionCommand;
use crate::state::{
    CatalogPath, CatalogState, ClaimedPaths, Command, ElapsedTime, FormatVersion, Outcome,
    PublicationId, Rejection, SubtreeSet, footprint::is_uncompared,
};

/// A claim ends this long after its last renewal.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(15);
/// A claim loses its paths within this time of its grant. If it ended, its next renewal would create it again.
pub const MAX_CLAIM_DURATION: Duration = Duration::from_mins(10);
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
    /// Like `Renew`, for [paths with exceptions](ClaimedPaths).
    RenewPartial {
        id: PublicationId,
        author: String,
        paths: Arc<SubtreeSet>,
        uncompared: Arc<[CatalogPath]>,
    },
}

impl ClaimCommand {
    /// Returns the renewal that `format` permits. Format 7 also claims the uncompared paths.
    pub fn create_renewal(
        id: PublicationId,
        author: String,
        claimed: ClaimedPaths,
        format: FormatVersion,
    ) -> Self {
        let paths = claimed.paths.into();
        match claimed.uncompared.is_empty() || format < FormatVersion::EIGHTH {
            true => Self::Renew { id, author, paths },
            false => Self::RenewPartial {
                id,
                author,
                paths,
                uncompared: claimed.uncompared.into(),
            },
        }
    }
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

/// What catalog format 8 adds to a claim.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::state) struct ClaimLimits {
    uncompared: Arc<[CatalogPath]>,
    /// Its creation, if it has queued behind a claim of its own author. Its duration then counts from there, so that
    /// one author's claims do not add up.
    start_time: Option<ElapsedTime>,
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

    /// Tells whether a new claim with `nonce` would be among the second half of those that `author` or the site may have.
    pub fn are_claims_scarce(&self, nonce: u128, author: &str) -> bool {
        let claims = &self.records.claims;
        let own_count = claims.iter().filter(|own| own.author == author).count();
        !self.has_claim(nonce)
            && (claims.len() >= MAX_CLAIM_COUNT / 2 || own_count >= MAX_CLAIM_COUNT_PER_AUTHOR / 2)
    }

    pub fn has_claimed_paths(&self, nonce: u128) -> bool {
        (self.records.claims.iter()).any(|claim| claim.nonce == nonce && !claim.paths.is_empty())
    }

    fn get_claim_limits(&self, nonce: u128) -> Option<&ClaimLimits> {
        self.eighth_records.as_ref()?.claim_limits.get(&nonce)
    }

    fn get_unclaimed_paths(&self, nonce: u128) -> &[CatalogPath] {
        (self.get_claim_limits(nonce)).map_or(&[], |limits| &limits.uncompared)
    }

    /// Iterates over the claims before that of `nonce` that overlap `paths` apart from `uncompared`, each with one
    /// shared path.
    fn iter_overlapping_claims<'a>(
        &'a self,
        nonce: u128,
        paths: &'a SubtreeSet,
        uncompared: &'a [CatalogPath],
    ) -> impl Iterator<Item = (&'a Claim, &'a CatalogPath)> {
        self.iter_earlier_claims(nonce).filter_map(move |claim| {
            let unclaimed = self.get_unclaimed_paths(claim.nonce);
            (claim.paths.iter_intersection(paths))
                .find(|path| !is_uncompared(unclaimed, path) && !is_uncompared(uncompared, path))
                .map(|path| (claim, path))
        })
    }

    /// Returns the author and one path of the first claim before that of `nonce` that overlaps `claimed`.
    pub fn find_overlapping_claim(
        &self,
        nonce: u128,
        claimed: &ClaimedPaths,
    ) -> Option<(String, CatalogPath)> {
        (self.iter_overlapping_claims(nonce, &claimed.paths, &claimed.uncompared))
            .map(|(claim, path)| (claim.author.clone(), path.clone()))
            .next()
    }

    /// Tells whether the claim of `nonce` waits for an earlier one.
    pub fn is_claim_queued(&self, nonce: u128) -> bool {
        let own = self.records.claims.iter().find(|own| own.nonce == nonce);
        own.is_some_and(|own| {
            let unclaimed = self.get_unclaimed_paths(nonce);
            (self
                .iter_overlapping_claims(nonce, &own.paths, unclaimed)
                .next())
            .is_some()
        })
    }

    /// Iterates over the earlier claims of the paths that the open publication `id` has compared or changes.
    fn iter_touched_claims(&self, id: PublicationId) -> impl Iterator<Item = &Claim> {
        let draft = (self.publications.get(&id)).and_then(|own| own.draft.as_ref());
        self.iter_earlier_claims(id.nonce).filter(move |claim| {
            let unclaimed = self.get_unclaimed_paths(claim.nonce);
            draft.is_some_and(|draft| draft.footprint.touches(&claim.paths, unclaimed))
        })
    }

    /// Returns the nonces of the claims that make the commit of the open publication `id` conflict.
    pub fn list_blocking_claims(&self, id: PublicationId) -> Vec<u128> {
        // Removals, holds, takedowns and rollbacks can be urgent.
        match (self.get_publication_provenance(id)).is_some_and(|own| own.is_archive) {
            true => Vec::from_iter(self.iter_touched_claims(id).map(|claim| claim.nonce)),
            false => Vec::new(),
        }
    }

    /// Returns the nonce and the time of the grant of each granted claim that the open publication `id` would defeat.
    pub fn list_defeated_claims(&self, id: PublicationId) -> Vec<(u128, ElapsedTime)> {
        let claims = self.iter_touched_claims(id);
        Vec::from_iter(claims.filter_map(|claim| Some((claim.nonce, claim.grant?.time))))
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
            self.retain_claims(|claim| claim.expiry > now);
        }
    }

    pub(in crate::state) fn release_claim(&mut self, nonce: u128) {
        if self.has_claim(nonce) {
            self.retain_claims(|claim| claim.nonce != nonce);
        }
    }

    pub(in crate::state) fn retain_claims(&mut self, is_retained: impl Fn(&Claim) -> bool) {
        let claims = Arc::make_mut(&mut self.records.claims);
        for claim in claims.extract_if(.., |claim| !is_retained(claim)) {
            if let Some(records) = &mut self.eighth_records {
                Arc::make_mut(&mut records.claim_limits).remove(&claim.nonce);
            }
        }
    }

    pub(super) fn apply_claim_command(&mut self, command: ClaimCommand) -> Outcome {
        match command {
            ClaimCommand::Renew { id, author, paths } => {
                self.renew_claim(id, author, paths, Arc::default())
            }
            ClaimCommand::RenewPartial {
                id,
                author,
                paths,
                uncompared,
            } => self.renew_claim(id, author, paths, uncompared),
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
        uncompared: Arc<[CatalogPath]>,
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
            let start_time = (self.iter_overlapping_claims(nonce, &paths, &uncompared))
                .any(|(claim, _)| claim.author == author)
                .then(|| self.get_elapsed_time());
            if let Some(records) = &mut self.eighth_records {
                let limits = ClaimLimits {
                    uncompared,
                    start_time,
                };
                Arc::make_mut(&mut records.claim_limits).insert(nonce, limits);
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
        let start_time = (self.get_claim_limits(nonce)).and_then(|limits| limits.start_time);
        let claim = &mut Arc::make_mut(&mut self.records.claims)[index];
        claim.expiry = time + CLAIM_TIMEOUT;
        if is_queued {
            return Err(Rejection::Conflict {
                expected: id.base_generation,
                current: generation,
            });
        }
        let grant = *claim.grant.get_or_insert(Grant { generation, time });
        if claim.expiry > start_time.unwrap_or(grant.time) + MAX_CLAIM_DURATION {
            claim.paths = Arc::default();
        }
        Ok(grant.generation)
    }
}
