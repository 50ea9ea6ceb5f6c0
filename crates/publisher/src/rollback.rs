//! Computes the changes that restore an earlier generation.

use splitkey_admin_api::publishing::{GetAttributes, GetProvenances, Scope};
use splitkey_catalog::state::{CatalogPath, Change, Content};

use super::{Deletion, PatternSet, Plan, Planner, PublishError, Result, skipped::is_secret};

impl Planner<'_> {
    /// Without `prefix`, it restores the whole site, unless that would revert another archive.
    pub async fn plan_rollback(
        self,
        target_generation: u64,
        prefix: Option<&CatalogPath>,
        deletion: Deletion,
        included_secrets: &PatternSet,
    ) -> Result<Plan> {
        let Self {
            session,
            generation,
            ..
        } = self;
        if target_generation > generation {
            let message = format!("generation {target_generation} is not retained");
            return Err(PublishError::InvalidRequest(message));
        }
        if prefix.is_none() {
            self.check_single_archive(target_generation).await?;
        }
        let prefix = prefix.cloned().unwrap_or_default();
        let prefixes = std::slice::from_ref(&prefix);
        let (old_root, new_root) = tokio::try_join!(
            session.get_entries(target_generation, prefixes),
            session.get_entries(generation, prefixes)
        )?;
        if old_root == [None] {
            let message = format!(
                "{prefix} is not in generation {target_generation}; `splitkey remove` withdraws it"
            );
            return Err(PublishError::InvalidRequest(message));
        }
        let is_directory =
            (old_root.iter().flatten()).any(|entry| entry.content == Content::Directory);
        let mut differences = Vec::new();
        if old_root != new_root {
            differences.extend(old_root.into_iter().map(|entry| (prefix.clone(), entry)));
        }
        if is_directory {
            let scope = Scope::ChangedSince(generation);
            differences.extend(
                session
                    .list_entries(target_generation, prefix.clone(), scope)
                    .await?,
            );
        }
        let paths = Vec::from_iter(differences.iter().map(|(path, _)| path.clone()));
        let current_entries = session.get_entries(generation, &paths).await?;
        let request = |paths| GetAttributes {
            generation: target_generation,
            paths,
        };
        let attributes = session.call_in_batches(&paths, request).await?;
        let (mut plan, mut replaced, mut omitted) = (Plan::default(), Vec::new(), Vec::new());
        let mut skipped_secret = None::<CatalogPath>;
        for (((path, target), current), attributes) in
            differences.into_iter().zip(current_entries).zip(attributes)
        {
            let Some(target) = target else {
                omitted.extend(current.map(|current| (path, current)));
                continue;
            };
            // Descendants follow their parent.
            if skipped_secret
                .as_ref()
                .is_some_and(|secret| secret.contains(&path))
            {
                continue;
            }
            let relative_path = prefix.strip_from(path.as_bytes()).unwrap_or_default();
            if current.is_none()
                && is_secret(
                    relative_path,
                    target.content == Content::Directory,
                    included_secrets,
                )
            {
                print_diagnostic!(
                    "warning: skipped {path}: only --include-secret restores a well-known secret"
                );
                skipped_secret = Some(path);
                continue;
            }
            if let Some(current) = current
                && current.content == Content::Directory
                && target.content != Content::Directory
            {
                replaced.push((path.clone(), current));
            }
            plan.changes.push(Change::PutFile(path, target, attributes));
        }
        plan.add_deletions(
            self.add_descendants(replaced).await?,
            self.add_descendants(omitted).await?,
            deletion,
        );
        Ok(plan)
    }

    /// Fails if `target_generation` or a later one has published an archive, and a later one has
    /// changed something outside that archive.
    async fn check_single_archive(self, target_generation: u64) -> Result<()> {
        let provenances = self
            .session
            .call(GetProvenances {
                first_generation: target_generation,
            })
            .await?;
        let archives = provenances
            .values()
            .filter(|provenance| provenance.is_archive);
        for archive in archives.filter_map(|provenance| provenance.prefix.as_ref()) {
            for (generation, later) in provenances.range(target_generation + 1..) {
                if let Some(other) = later
                    .prefix
                    .as_ref()
                    .filter(|other| !other.overlaps(archive))
                {
                    return Err(PublishError::InvalidRequest(format!(
                        "the site has several archives: besides {archive}, this would revert \
                         generation {generation} at {other}; name one with --prefix, or the whole \
                         site with --prefix /"
                    )));
                }
            }
        }
        Ok(())
    }
}
