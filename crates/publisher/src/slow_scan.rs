//! Keeps a slow scan of a whole directory for the attempt after a conflict, so that its claim is short
//! (journal/claims.md).
//!
//! That attempt reads only the directories that it changes, or that other commands have changed. If one of them
//! differs from the scan, it starts again. So it commits one state of the source, and undoes no later publish of it.

use std::{
    collections::HashSet,
    path::PathBuf,
    time::{Duration, Instant},
};

use splitkey_admin_api::publishing::{GetGeneration, Scope};
use splitkey_catalog::state::{CatalogPath, SubtreeSet};

use super::{
    Comparison, Hasher, Planner, Result, Scanner, SourceTree, source::Difference,
    undone_lists::ignore_expired,
};

/// A faster scan is repeated. It must fit into the time for which `remove` waits for a claim.
const MIN_SCAN_DURATION: Duration = Duration::from_secs(10);

/// What the site has changed since a comparison.
struct SiteChanges {
    root: PathBuf,
    /// Up to this generation.
    generation: u64,
    paths: SubtreeSet,
}

impl SiteChanges {
    /// Returns `None` if its generation has expired.
    async fn advance_to(
        mut self,
        generation: u64,
        planner: Planner<'_>,
        prefix: &CatalogPath,
    ) -> Result<Option<Self>> {
        let scope = Scope::ChangedSince(self.generation);
        let entries = (planner
            .session
            .list_entries(generation, prefix.clone(), scope))
        .await;
        Ok(ignore_expired(entries, generation)?.map(|entries| {
            (entries.iter()).for_each(|(path, _)| self.paths.insert(path, usize::MAX));
            Self { generation, ..self }
        }))
    }
}

/// The comparison of a command's last attempt.
#[derive(Default)]
pub struct LastComparison {
    comparison: Option<Comparison>,
    /// Set if `comparison` is worth keeping.
    site_changes: Option<SiteChanges>,
}

impl LastComparison {
    /// Like [`Planner::compare_source`]. With `is_reusable`, every attempt's `scanner` selects all paths alike.
    pub async fn compare_source(
        &mut self,
        planner: Planner<'_>,
        scanner: &Scanner<'_>,
        hasher: &mut Hasher,
        checks_copies: bool,
        is_reusable: bool,
    ) -> Result<&Comparison> {
        let (start, updated) = (
            Instant::now(),
            self.update_comparison(planner, scanner, hasher).await?,
        );
        let is_updated = updated.is_some();
        let comparison = match updated {
            Some(comparison) => comparison,
            None => {
                planner
                    .compare_source(scanner, hasher, checks_copies)
                    .await?
            }
        };
        if is_reusable
            && matches!(scanner.tree, SourceTree::Directory(_))
            && (is_updated || start.elapsed() >= MIN_SCAN_DURATION)
        {
            let changes = SiteChanges {
                root: scanner.root.into(),
                generation: planner.generation,
                paths: SubtreeSet::default(),
            };
            // Once this attempt has ended, no claim keeps its old generation from thinning.
            let list_changes = async {
                let current = planner.session.call(GetGeneration {}).await?;
                changes.advance_to(current, planner, scanner.prefix).await
            };
            self.site_changes = list_changes.await.ok().flatten();
        }
        Ok(self.comparison.insert(comparison))
    }

    /// Returns `None` if the whole source must be read.
    async fn update_comparison(
        &mut self,
        planner: Planner<'_>,
        scanner: &Scanner<'_>,
        hasher: &mut Hasher,
    ) -> Result<Option<Comparison>> {
        let Some((mut comparison, changes)) =
            (self.comparison.take().zip(self.site_changes.take())).filter(|(_, changes)| {
                changes.root == scanner.root && scanner.change_list.is_none()
            })
        else {
            return Ok(None);
        };
        let changes = changes
            .advance_to(planner.generation, planner, scanner.prefix)
            .await?;
        let takedowns = planner.list_takedowns().await?;
        let Some(SiteChanges { paths, .. }) = changes.filter(|_| takedowns == comparison.takedowns)
        else {
            return Ok(None);
        };
        let parents =
            HashSet::<_>::from_iter(paths.iter().filter_map(|path| path.iter_ancestors().next()));
        let stale = Vec::from_iter(comparison.directories.extract_if(.., |directory| {
            let path = &directory.catalog_path;
            directory.difference != Difference::None
                || path == scanner.prefix
                || parents.contains(path)
                || paths.contains(path.as_bytes())
                || (directory.is_collapsed() && paths.overlaps(path.as_bytes()))
        }));
        planner
            .compare_again(comparison, stale, scanner, hasher)
            .await
    }
}
