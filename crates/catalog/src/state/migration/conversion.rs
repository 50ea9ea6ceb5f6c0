//! Converts the frozen state to the live one. It runs after each command of an earlier format, so it
//! must take no time that grows with the number of paths.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    EarlierFormat,
    frozen::{self, FrozenState},
};
use crate::state::{
    CatalogState, ElapsedTime, Provenance, PublicationId, Tree,
    archives::Archives,
    publication::{Phase, Publication},
    records::{Records, site_settings::Settings},
};

impl CatalogState {
    pub(in crate::state) fn from_frozen(frozen: Arc<FrozenState>) -> Self {
        let archives = frozen.convert_archives();
        Self::create_view(
            EarlierFormat {
                state: frozen,
                history: Arc::default(),
            },
            archives,
        )
    }

    pub(super) fn create_view(earlier: EarlierFormat, archives: Archives) -> Self {
        let frozen = &earlier.state;
        let counter = frozen.create_counter();
        let publications = (frozen.coordination.publications.iter()).map(|(id, own)| {
            (
                *id,
                Arc::new(frozen.convert_publication(own, counter.get_time())),
            )
        });
        Self {
            generation: frozen.generation,
            site: frozen.site.clone(),
            archives,
            history: Arc::default(),
            expiry_version: frozen.get_expiry_version(),
            publications: Arc::new(publications.collect()),
            counter,
            records: frozen.convert_records(),
            eighth_records: None,
            earlier_format: Some(earlier),
        }
    }
}

impl FrozenState {
    #[allow(clippy::needless_update, reason = "later records need no line here")]
    fn convert_records(&self) -> Records {
        let (second, third) = (self.extensions.clone(), self.extensions_v3.clone());
        let (fourth, fifth) = (self.extensions_v4.clone(), self.extensions_v5.clone());
        let sixth = self.extensions_v6.clone();
        Records {
            placements: second.placements,
            read_groups: second.read_groups,
            revoked_edges: self.coordination.revoked_edges.clone(),
            last_requests: third.last_requests,
            request_authors: fifth.request_authors,
            settings: Settings {
                text: second.site_settings,
                history: third.settings_history,
                removed_rules: fifth.removed_rules,
                root_history: second.root_history,
            },
            accurate_dates: fifth.accurate_dates,
            durability_epoch: self.coordination.durability_epoch,
            lifted_blobs: fifth.lifted_blobs,
            repeated_uploads: sixth.repeated_uploads,
            lineage: fourth.lineage,
            skipped_generations: fifth.skipped_generations,
            confirmations: fifth.confirmations,
            withdrawals: fifth.withdrawals,
            history_usage: fifth.history_usage,

            ..Records::default()
        }
    }

    /// The result has no draft until [`CatalogState::rebuild_drafts`].
    fn convert_publication(
        &self,
        publication: &frozen::Publication,
        now: ElapsedTime,
    ) -> Publication {
        let details = publication.details.as_ref();
        Publication {
            provenance: details
                .map_or_else(Provenance::for_whole_site, |own| own.provenance.clone()),
            phase: match details {
                Some(details) => details.phase,
                None if publication.can_commit() => Phase::Staging,
                None => Phase::Conflicted,
            },
            quota: details.and_then(|details| details.quota),
            date: publication.date,
            opened_at: details.map_or(publication.date, |details| details.opened_at),
            renewed_at: publication.renewed_at,
            idle_since: now,
            opened_in_epoch: (details.and_then(|details| details.opened_in_epoch))
                .unwrap_or(self.get_durability_epoch()),
            batches: publication.batches.clone(),
            reserved_blobs: publication.reserved_blobs.clone(),
            draft: None,
            staged_path_count: publication.staged_path_count,
        }
    }

    pub(super) fn get_expiry_version(&self) -> u64 {
        let oldest = self.generations.iter().next();
        oldest.map_or(0, |(generation, _)| *generation) + self.extensions_v3.expiry_count
    }

    pub(super) fn clone_base_trees(&self) -> BTreeMap<PublicationId, Tree> {
        (self
            .iter_stored_base_trees()
            .map(|(id, tree)| (id, tree.clone())))
        .collect()
    }
}
