//! The site's archives, as a plan sees them.

use std::collections::BTreeMap;

use splitkey_admin_api::publishing::{
    GetArchives, GetFormatVersion, GetGenerationArchives, GetLastPublishes, GetProvenances,
};
use splitkey_catalog::state::{CatalogPath, Change, FormatVersion, GenerationArchives};

use super::{Planner, PublishError, Result};

/// By prefix, the prefix of the last publish. It has the root only if that has been published.
pub(super) struct Archives(BTreeMap<CatalogPath, Option<CatalogPath>>);

impl Archives {
    pub fn iter_within(&self, prefix: &CatalogPath) -> impl Iterator<Item = &CatalogPath> {
        self.0.keys().filter(|archive| prefix.contains(archive))
    }

    /// Returns the innermost archive that contains `path`.
    pub fn find_containing(&self, path: &CatalogPath) -> Option<&CatalogPath> {
        let mut candidates = std::iter::once(path.clone()).chain(path.iter_ancestors());
        candidates.find_map(|candidate| Some(self.0.get_key_value(&candidate)?.0))
    }

    /// Tells whether `path`, which is below `prefix`, belongs to an archive inside that one.
    pub fn is_nested(&self, path: &CatalogPath, prefix: &CatalogPath) -> bool {
        (self.find_containing(path)).is_some_and(|archive| !archive.contains(prefix))
    }

    /// Tells whether the last publish of `archive` was made below `prefix`, and so by another job.
    pub fn is_published_below(&self, archive: &CatalogPath, prefix: &CatalogPath) -> bool {
        (self.0.get(archive).and_then(Option::as_ref))
            .is_some_and(|published| !published.contains(prefix))
    }

    /// Adds those of `earlier` that have ended.
    pub fn add_earlier(&mut self, earlier: &GenerationArchives) {
        for prefix in earlier.retention.keys().filter(|prefix| !prefix.is_root()) {
            self.0.entry(prefix.clone()).or_default();
        }
    }
}

impl Planner<'_> {
    pub(super) async fn list_archives(self) -> Result<Archives> {
        let archives = match self
            .session
            .call(GetLastPublishes {
                generation: self.generation,
            })
            .await
        {
            // An origin of release 0.4.0 knows no last publishes.
            Err(error) if error.is_unknown_route() => {
                let prefixes = self.session.call(GetArchives {}).await?.into_iter();
                prefixes
                    .map(|prefix| (prefix.clone(), Some(prefix)))
                    .collect()
            }
            result => (result?.into_iter())
                .filter(|(prefix, last_publish)| !prefix.is_root() || last_publish.is_some())
                .map(|(prefix, last_publish)| (prefix, last_publish.map(|publish| publish.prefix)))
                .collect(),
        };
        Ok(Archives(archives))
    }

    pub(super) async fn read_generation_archives(
        self,
        generation: u64,
    ) -> Result<GenerationArchives> {
        match self
            .session
            .call(GetGenerationArchives { generation })
            .await
        {
            // An origin of release 0.4.0 refuses a prefix unless it retains all of it.
            Err(error) if error.is_unknown_route() => {
                let request = GetProvenances {
                    first_generation: generation,
                };
                let provenance = self.session.call(request).await?.remove(&generation);
                Ok(GenerationArchives {
                    published: provenance.and_then(|own| own.prefix.filter(|_| own.is_archive)),
                    ..GenerationArchives::default()
                })
            }
            result => result,
        }
    }

    /// Fails on a misspelt `prefix`: one that is absent, or that is no archive and is to be removed.
    pub async fn plan_archive_change(
        self,
        prefix: &CatalogPath,
        is_archive: bool,
    ) -> Result<Change> {
        if self.session.call(GetFormatVersion {}).await? < FormatVersion::SEVENTH {
            let message = "this needs catalog format 7, which follows the upgrade of every origin from release 0.4.0";
            return Err(PublishError::InvalidRequest(message.into()));
        }
        self.find_entries(self.generation, std::slice::from_ref(prefix))
            .await?;
        if !is_archive && !prefix.is_root() && !self.list_archives().await?.0.contains_key(prefix) {
            let message = format!("{prefix} is not in `splitkey archives`");
            return Err(PublishError::InvalidRequest(message));
        }
        Ok(Change::SetArchive(prefix.clone(), is_archive))
    }
}
