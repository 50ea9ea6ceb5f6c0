//! Compares `--mutable` and `--immutable` with the listed immutable prefixes.

use splitkey_admin_api::publishing::GetHistory;
use splitkey_catalog::state::CatalogPath;

use super::{Planner, PublishError, Result};

impl Planner<'_> {
    /// Returns the common parent of `prefix` and the paths in `mutable` and `immutable`, within
    /// which the publish conflicts with others. An ancestor of `prefix` is omitted if it is already
    /// immutable, because a command that reverses the option overlaps `prefix` anyway.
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
        let immutable =
            (immutable.iter()).filter(|path| !(listed.contains(path) && path.overlaps(prefix)));
        Ok(CatalogPath::find_common_prefix(
            immutable.chain(mutable).chain([prefix]),
        ))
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
