//! Lets the operator repeat a `remove` or a `takedown` that a restore has lost together with the path's publish.
//!
//! The next list would [publish that path again](super::undone_lists). So the failing command leaves a commit without
//! changes, whose prefix is the absent path.

use std::{collections::BTreeSet, ops::Range};

use splitkey_admin_api::publishing::{
    BeginScoped, Commit, GetGeneration, GetProvenances, HistoryStart, get_unix_time,
};
use splitkey_catalog::state::{CatalogPath, PublicationId};

use super::{Planner, Result, Session, undone_lists::ignore_expired};

impl Session {
    /// Call it after a command has failed to withdraw `paths`. It does nothing unless a list can repeat lost paths.
    pub async fn record_lost_withdrawals(&self, paths: &[CatalogPath]) -> Result<()> {
        let generation = self.call(GetGeneration {}).await?;
        let planner = Planner {
            session: self,
            generation,
        };
        let prefix = CatalogPath::find_common_prefix(paths);
        let start = HistoryStart::Generation(generation);
        let later = (planner.list_later_generations(&prefix, start).await?).unwrap_or_default();
        let Some(restored_number) = later.lost_generations.last().map(|lost| lost.start - 1) else {
            return Ok(());
        };
        let restored = self.get_entries(restored_number, paths).await;
        if ignore_expired(restored, restored_number)?.is_none() {
            return Ok(());
        }
        let entries = self.get_entries(generation, paths).await?;
        for (path, _) in paths.iter().zip(entries).filter(|(_, own)| own.is_none()) {
            let id = PublicationId {
                base_generation: self.call(GetGeneration {}).await?,
                nonce: rand::random(),
            };
            let begin = BeginScoped {
                id,
                time: get_unix_time(),
                prefix: Some(path.clone()),
                is_archive: false,
            };
            self.call(begin).await?;
            let commit = Commit {
                id,
                batch_count: 0,
                description: format!("remove {path}"),
            };
            self.call(commit).await?;
            print_diagnostic!(
                "warning: the site lacks {path}; if a restore has lost it, no list will publish it again unless it \
                 names that path"
            );
        }
        Ok(())
    }
}

impl Planner<'_> {
    /// Omits those of `paths` that are at or below the absent prefix of a command other than a publish, if that has
    /// followed the loss of `lost_numbers`.
    pub(super) async fn omit_withdrawn_paths(
        self,
        mut paths: Vec<CatalogPath>,
        lost_numbers: &Range<u64>,
        prefix: &CatalogPath,
    ) -> Result<Vec<CatalogPath>> {
        if paths.is_empty() {
            return Ok(paths);
        }
        let first_generation = lost_numbers.end;
        let provenances = (self.session.call(GetProvenances { first_generation })).await?;
        let named = (provenances.into_values())
            .filter_map(|own| own.prefix.filter(|_| !own.is_archive))
            .filter(|path| prefix.contains(path));
        let named = Vec::from_iter(BTreeSet::from_iter(named));
        let entries = self.session.get_entries(self.generation, &named).await?;
        let withdrawn = BTreeSet::from_iter(
            (named.into_iter().zip(entries))
                .filter_map(|(path, own)| own.is_none().then_some(path)),
        );
        paths.retain(|path| {
            !withdrawn.contains(path)
                && !(path.iter_ancestors()).any(|own| withdrawn.contains(&own))
        });
        Ok(paths)
    }
}
