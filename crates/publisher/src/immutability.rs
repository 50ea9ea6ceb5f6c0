//! Compares `--mutable` and `--immutable` with the listed immutable prefixes.

use splitkey_admin_api::publishing::GetHistory;
use splitkey_catalog::state::CatalogPath;

use super::{Planner, PublishError, Result};

impl Planner<'_> {
    /// Returns the common parent of `prefix` and those of `mutable` and `immutable` that would
    /// change the list. The others are left out, because the result is recorded as the archive.
    pub async fn find_affected_prefix(
        self,
        prefix: &CatalogPath,
        mutable: &[CatalogPath],
        immutable: &[CatalogPath],
    ) -> Result<CatalogPath> {
        if (mutable.iter().chain(immutable)).all(|path| prefix.contains(path)) {
            return Ok(prefix.clone());
        }
        let (_, listed) = self.session.call(GetHistory {}).await?;
        let changed = (mutable.iter().filter(|path| listed.contains(path)))
            .chain(immutable.iter().filter(|path| !listed.contains(path)));
        Ok(CatalogPath::find_common_prefix(changed.chain([prefix])))
    }

    /// `--mutable` removes only a listed prefix. Fails if one of `mutable` would stay below an
    /// immutable prefix, or is only a parent of one that `immutable` does not name.
    pub async fn check_mutable_paths(
        self,
        mutable: &[CatalogPath],
        immutable: &[CatalogPath],
    ) -> Result<()> {
        if mutable.is_empty() {
            return Ok(());
        }
        let (_, listed) = self.session.call(GetHistory {}).await?;
        let remaining = Vec::from_iter(
            (listed.iter().filter(|prefix| !mutable.contains(prefix))).chain(immutable),
        );
        for path in mutable {
            let is_listed = listed.contains(path);
            if let Some(prefix) = remaining.iter().find(|prefix| {
                prefix.contains(path)
                    || (!is_listed && path.contains(prefix) && !immutable.contains(prefix))
            }) {
                return Err(PublishError::InvalidRequest(format!(
                    "--mutable {path} would have no effect, because the immutable prefix is {prefix}; \
                     nothing was changed. Pass --mutable {prefix}"
                )));
            }
        }
        Ok(())
    }
}
