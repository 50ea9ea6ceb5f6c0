//! Converts the frozen state to the live one. It runs after each command of an earlier format, so it
//! must take no time that grows with the number of paths or generations.

use std::{collections::BTreeMap, sync::Arc};

use super::frozen::{self, FrozenState};
use crate::state::{
    CatalogState, Provenance, PublicationId, Tree,
    publication::{Phase, Publication},
    records::{Records, site_settings::Settings},
};

impl CatalogState {
    pub(in crate::state) fn from_frozen(frozen: Arc<FrozenState>) -> Self {
        let publications = (frozen.coordination.publications.iter())
            .map(|(id, publication)| (*id, Arc::new(frozen.convert_publication(publication))));
        Self {
            generation: frozen.generation,
            site: frozen.site.clone(),
            generations: frozen.generations.clone(),
            publications: Arc::new(publications.collect()),
            records: frozen.convert_records(),
            frozen: Some(frozen),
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
                first_commit_date: sixth.first_commit_date,
            },
            accurate_dates: fifth.accurate_dates,
            durability_epoch: self.coordination.durability_epoch,
            lifted_blobs: fifth.lifted_blobs,
            repeated_uploads: sixth.repeated_uploads,
            lineage: fourth.lineage,
            skipped_generations: fifth.skipped_generations,
            confirmations: fifth.confirmations,
            immutability_confirmations: sixth.immutability_confirmations,
            withdrawals: fifth.withdrawals,
            history_usage: fifth.history_usage,
            expiry_count: third.expiry_count,
            archives: fourth.archives,
            further_retained_prefixes: sixth.further_retained_prefixes,
            ..Records::default()
        }
    }

    /// The result has no draft until [`CatalogState::rebuild_drafts`].
    fn convert_publication(&self, publication: &frozen::Publication) -> Publication {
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
            opened_in_epoch: (details.and_then(|details| details.opened_in_epoch))
                .unwrap_or(self.get_durability_epoch()),
            batches: publication.batches.clone(),
            reserved_blobs: publication.reserved_blobs.clone(),
            draft: None,
            staged_path_count: publication.staged_path_count,
        }
    }

    pub(super) fn clone_base_trees(&self) -> BTreeMap<PublicationId, Tree> {
        (self
            .iter_stored_base_trees()
            .map(|(id, tree)| (id, tree.clone())))
        .collect()
    }
}
