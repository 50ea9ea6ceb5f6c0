//! Computes the changes that withdraw content at every path.

use splitkey_catalog::state::{CatalogPath, Change};

use super::{Plan, Planner, PublishError, Result};

impl Planner<'_> {
    /// Takes down the content that `paths` have in `generation`, by default the current one, and
    /// lifts the takedowns that have `lifted_hashes`.
    pub async fn plan_takedowns(
        self,
        paths: &[CatalogPath],
        generation: Option<u64>,
        lifted_hashes: &[String],
    ) -> Result<Plan> {
        self.require_second_format()?;
        let mut changes = Vec::new();
        for (path, entry) in self
            .find_entries(generation.unwrap_or(self.generation), paths)
            .await?
        {
            // Empty files have nothing in common but their content.
            let blob = entry.content.as_blob().filter(|blob| blob.size > 0).ok_or_else(|| {
                PublishError::InvalidRequest(format!("{path} is a directory, a symlink or an empty file; name a file with content"))
            })?;
            changes.push(Change::SetTakenDown(*blob, true));
        }
        let takedowns = self.get_takedowns().await?;
        for hash in lifted_hashes {
            let blob = (takedowns
                .iter()
                .find(|blob| blob.hash.to_string().eq_ignore_ascii_case(hash)))
            .ok_or_else(|| {
                PublishError::InvalidRequest(format!("{hash} is not in `splitkey takedown --list`"))
            })?;
            changes.push(Change::SetTakenDown(*blob, false));
        }
        Ok(changes.into_iter().collect())
    }
}
