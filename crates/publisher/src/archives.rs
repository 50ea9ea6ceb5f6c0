//! The prefixes at which directories are published.

use std::collections::BTreeSet;

use splitkey_admin_api::publishing::{GetArchives, GetProvenances, GetRetainedPrefixes};
use splitkey_catalog::state::CatalogPath;

use super::{Planner, Result};

pub(super) struct Archives(BTreeSet<CatalogPath>);

impl Archives {
    pub fn iter_within(&self, prefix: &CatalogPath) -> impl Iterator<Item = &CatalogPath> {
        self.0.iter().filter(|archive| prefix.contains(archive))
    }

    /// Returns the innermost archive that contains `path`.
    pub fn find_containing(&self, path: &CatalogPath) -> Option<&CatalogPath> {
        (self.0.get(path)).or_else(|| path.iter_ancestors().find_map(|parent| self.0.get(&parent)))
    }

    /// Tells whether `path`, which is below `prefix`, belongs to an archive inside that one.
    pub fn is_nested(&self, path: &CatalogPath, prefix: &CatalogPath) -> bool {
        (self.find_containing(path)).is_some_and(|archive| !archive.contains(prefix))
    }
}

impl Planner<'_> {
    /// Like [`Self::list_archives`], but also with those that only enclosing commands still change.
    pub(super) async fn list_recorded_archives(self) -> Result<Archives> {
        Ok(Archives(self.session.call(GetArchives {}).await?))
    }

    /// Returns the archives of all retained generations.
    pub(super) async fn list_archives(self) -> Result<Archives> {
        let (provenances, retained_prefixes) = tokio::try_join!(
            self.session.call(GetProvenances {
                first_generation: 0
            }),
            self.session.call(GetRetainedPrefixes {})
        )?;
        let published = (provenances.into_values())
            .filter_map(|provenance| provenance.prefix.filter(|_| provenance.is_archive));
        let retained = retained_prefixes.into_values();
        Ok(Archives(published.chain(retained).collect()))
    }
}
