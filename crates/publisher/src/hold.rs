//! Computes the changes that hold a prefix against publishes, and release it.

use splitkey_admin_api::publishing::GetHolds;
use splitkey_catalog::state::{CatalogPath, Change};

use super::{
    Plan, Planner, PublishError, Result, planner::refuse_unchanged_symlink,
    uncompared::list_uncompared_descendants,
};

impl Plan {
    /// Returns a plan whose only `change` holds or releases `prefix`. It compares nothing below
    /// `prefix`, so it commits beside the publishes that it is to stop.
    pub fn from_hold(change: Change, prefix: &CatalogPath) -> Self {
        Self {
            uncompared_paths: list_uncompared_descendants(prefix),
            ..Self::from_iter([change])
        }
    }
}

impl Planner<'_> {
    /// Fails on a misspelt `prefix`: one that is absent from `generation`, by default the current one.
    pub async fn plan_hold(self, prefix: &CatalogPath, generation: Option<u64>) -> Result<Change> {
        let prefixes = std::slice::from_ref(prefix);
        let held = (self.find_entries(generation.unwrap_or(self.generation), prefixes)).await?;
        let current = self.session.get_entries(self.generation, prefixes).await?;
        for ((_, entry), current) in held.iter().zip(current) {
            refuse_unchanged_symlink(prefix, entry, current.as_ref())?;
        }
        Ok(Change::SetHeld(prefix.clone(), true))
    }

    pub async fn plan_release(self, prefix: &CatalogPath) -> Result<Change> {
        let holds = self.session.call(GetHolds {}).await?;
        if !holds.contains(prefix) {
            let message = format!("{prefix} is not in `splitkey hold --list`");
            return Err(PublishError::InvalidRequest(message));
        }
        Ok(Change::SetHeld(prefix.clone(), false))
    }
}
