//! Lists a generation that some nested archives no longer retain.

use std::collections::BTreeSet;

use splitkey_admin_api::publishing::{GetGenerationArchives, ListRetained, Scope};
use splitkey_catalog::state::{CatalogPath, Entry, Rejection};

use super::{PublishError, Result, Session};

impl Session {
    /// Like [`Self::list_entries`], but leaves out the nested archives that lack a generation, and adds them to
    /// `omitted_archives`. Their paths are unknown, so the result must not be used to delete paths.
    pub async fn list_retained_entries(
        &self,
        generation: u64,
        prefix: &CatalogPath,
        scope: Scope,
        omitted_archives: &mut BTreeSet<CatalogPath>,
    ) -> Result<Vec<(CatalogPath, Option<Entry>)>> {
        let refusal = match self.list_entries(generation, prefix.clone(), scope).await {
            Err(error @ PublishError::Rejected(Rejection::GenerationNotRetained(_))) => error,
            result => return result,
        };
        let pages = self.list_pages(generation, prefix.clone(), scope, |list| ListRetained {
            list,
        });
        let mut entries = match pages.await {
            Err(error) if error.is_unknown_route() => return Err(refusal),
            result => result?,
        };
        let other_generation = match scope {
            Scope::ChangedSince(other) => Some(other),
            _ => None,
        };
        // Versions only expire, so these include all that any page has lacked.
        for generation in std::iter::once(generation).chain(other_generation) {
            let archives = self.call(GetGenerationArchives { generation }).await?;
            // Without an archive of its own, the prefix has only the nested ones to show.
            if !(archives.retention.keys()).any(|archive| archive.contains(prefix)) {
                return Err(refusal);
            }
            let expired = (archives.retention.into_iter())
                .filter(|(archive, is_retained)| !is_retained && prefix.contains(archive));
            omitted_archives.extend(expired.map(|(archive, _)| archive));
        }
        if omitted_archives.contains(prefix) {
            return Err(refusal);
        }
        entries.retain(|(path, _)| {
            !omitted_archives
                .iter()
                .any(|archive| archive.contains(path))
        });
        Ok(entries)
    }
}

pub fn report_omitted_archives(archives: &BTreeSet<CatalogPath>) {
    for archive in archives {
        print_diagnostic!(
            "warning: left out the archive {archive}, for which that generation is not retained"
        );
    }
}
