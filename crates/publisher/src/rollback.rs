//! Computes the changes that restore an earlier generation.

use std::{collections::BTreeSet, time::Duration};

use splitkey_admin_api::publishing::{GetAttributes, GetPrivatePaths, GetProvenances, Scope};
use splitkey_catalog::state::{CatalogPath, Change, Content, GenerationArchives, PathExpiry};

use super::{
    Deletion, PatternSet, Plan, Planner, PublishError, Result,
    archives::Archives,
    planner::refuse_unchanged_symlink,
    skipped::{is_secret, report_paths},
};

/// What a rollback does to the archives inside its prefix.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum NestedArchives {
    Keep,
    Revert,
}

impl Planner<'_> {
    /// Without `prefix`, it restores the whole site, unless that would revert another archive.
    pub async fn plan_rollback(
        self,
        target_generation: u64,
        prefix: Option<&CatalogPath>,
        deletion: Deletion,
        included_secrets: &PatternSet,
        includes_private: bool,
        nested_archives: Option<NestedArchives>,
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
        let is_prefix_implied = prefix.is_none();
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
        for (old, new) in old_root.iter().flatten().zip(&new_root) {
            refuse_unchanged_symlink(&prefix, old, new.as_ref())?;
        }
        let is_directory =
            (old_root.iter().flatten()).any(|entry| entry.content == Content::Directory);
        let mut differences = Vec::new();
        if old_root != new_root {
            differences.extend(old_root.into_iter().map(|entry| (prefix.clone(), entry)));
        }
        let (mut archives, target_archives) = tokio::try_join!(
            self.list_archives(),
            self.read_generation_archives(target_generation)
        )?;
        archives.add_earlier(&target_archives);
        let expired_archives = (target_archives.retention.iter())
            .filter(|(archive, is_retained)| !**is_retained && prefix.contains(archive));
        let mut kept_archives =
            BTreeSet::from_iter(expired_archives.map(|(archive, _)| archive.clone()));
        if let Some(expired) = kept_archives.first()
            && nested_archives != Some(NestedArchives::Keep)
        {
            return Err(PublishError::InvalidRequest(format!(
                "generation {target_generation} is not retained for the archive {expired}; name another \
                 with --prefix, or pass --prefix {prefix} --nested-archives keep"
            )));
        }
        if is_directory {
            let scope = match kept_archives.is_empty() {
                true => Scope::ChangedSince(generation),
                false => Scope::RetainedChangedSince(generation),
            };
            differences.extend(
                session
                    .list_entries(target_generation, prefix.clone(), scope)
                    .await?,
            );
        }
        if nested_archives == Some(NestedArchives::Keep) {
            kept_archives.extend(
                self.list_nested_archives(target_generation, &target_archives, &prefix, &archives)
                    .await?,
            );
        }
        differences.retain(|(path, _)| find_outermost_archive(&kept_archives, path).is_none());
        let paths = Vec::from_iter(differences.iter().map(|(path, _)| path.clone()));
        let current_entries = session.get_entries(generation, &paths).await?;
        let request = |paths| GetAttributes {
            generation: target_generation,
            paths,
        };
        let attributes = session.call_in_batches(&paths, request).await?;
        let (mut plan, mut replaced, mut omitted) = (Plan::default(), Vec::new(), Vec::new());
        let (mut skipped_secrets, mut differing_secrets) = (BTreeSet::new(), BTreeSet::new());
        let request = GetPrivatePaths {
            generation: target_generation,
            prefix: prefix.clone(),
        };
        let private_paths = match includes_private {
            true => BTreeSet::new(),
            false => session.call(request).await?,
        };
        let mut skipped_private_paths = BTreeSet::new();
        let now = session.read_clock().await?.elapsed + Duration::from_secs(1);
        for (((path, target), current), attributes) in
            differences.into_iter().zip(current_entries).zip(attributes)
        {
            let Some(mut target) = target else {
                if let Some(current) = current {
                    let secret = find_secret(&path, &current.content, &prefix, included_secrets);
                    differing_secrets.extend(secret);
                    omitted.push((path, current));
                }
                continue;
            };
            let deadline = (target.expiry.and_then(PathExpiry::as_deadline))
                // The leader would remove the path again at once.
                .filter(|deadline| *deadline > now);
            target.expiry = deadline.map(PathExpiry::Deadline);
            // `deletion` keeps a current path that the target has set to expire as if it were omitted.
            let mut expiring = None;
            if let (Deletion::Delayed(delay), Some(current), Some(deadline)) =
                (deletion, &current, deadline)
            {
                if current.expiry.is_some() {
                    target.expiry = target.expiry.max(current.expiry);
                } else if deadline <= now + delay {
                    (target.expiry, plan.expiry_delay) = (None, delay);
                    expiring = Some((path.clone(), target.content.clone()));
                }
            }
            if current.as_ref() == Some(&target) && expiring.is_none() {
                continue;
            }
            if let Some(secret) = find_secret(&path, &target.content, &prefix, included_secrets) {
                skipped_secrets.insert(secret);
                continue;
            }
            let mut candidates = std::iter::once(path.clone()).chain(path.iter_ancestors());
            if let Some(private) = candidates.find(|candidate| private_paths.contains(candidate)) {
                skipped_private_paths.insert(private);
                continue;
            }
            plan.expiring.extend(expiring);
            if current.as_ref() == Some(&target) {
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
        differing_secrets.extend(skipped_secrets.iter().cloned());
        self.refuse_changed_secrets(target_generation, &Vec::from_iter(differing_secrets))
            .await?;
        self.report_private_paths(&Vec::from_iter(skipped_private_paths))
            .await?;
        report_paths(skipped_secrets.iter(), |path| {
            format!("skipped {path}: only --include-secret restores a well-known secret")
        });
        let kept_parents =
            BTreeSet::from_iter(kept_archives.iter().flat_map(CatalogPath::iter_ancestors));
        let mut omitted = self.add_descendants(omitted).await?;
        omitted.retain(|(path, _)| {
            !kept_parents.contains(path) && find_outermost_archive(&kept_archives, path).is_none()
        });
        if let Some((path, _)) = replaced
            .iter()
            .find(|(path, _)| kept_parents.contains(path))
        {
            return Err(PublishError::InvalidRequest(format!(
                "{path} contains another archive, but is no directory in generation {target_generation}"
            )));
        }
        let (mut removed, omitted): (Vec<_>, _) = omitted.into_iter().partition(|(path, entry)| {
            find_secret(path, &entry.content, &prefix, included_secrets).is_some()
        });
        removed.extend(self.add_descendants(replaced).await?);
        plan.add_deletions(removed, omitted, deletion);
        if is_prefix_implied {
            self.check_single_archive(
                target_generation,
                target_archives.published.as_ref(),
                &archives,
                &plan,
            )
            .await?;
        } else if nested_archives.is_none() && !prefix.is_root() {
            self.check_nested_archives(
                target_generation,
                &target_archives,
                &prefix,
                &archives,
                &plan,
            )
            .await?;
        }
        Ok(plan)
    }

    /// Returns the `archives` below `prefix` that have had a command of their own after `target_generation`.
    async fn list_nested_archives(
        self,
        target_generation: u64,
        target_archives: &GenerationArchives,
        prefix: &CatalogPath,
        archives: &Archives,
    ) -> Result<BTreeSet<CatalogPath>> {
        let request = GetProvenances {
            first_generation: target_generation + 1,
        };
        Ok((self.session.call(request).await?.into_values())
            .filter_map(|later| later.prefix)
            .chain(target_archives.published_later.iter().cloned())
            .filter_map(|later_prefix| archives.find_containing(&later_prefix))
            .filter(|&archive| archive != prefix && prefix.contains(archive))
            .cloned()
            .collect())
    }

    /// Fails if `prefix` belongs to an archive, and `plan` would undo a command of another one below `prefix`.
    async fn check_nested_archives(
        self,
        target_generation: u64,
        target_archives: &GenerationArchives,
        prefix: &CatalogPath,
        archives: &Archives,
        plan: &Plan,
    ) -> Result<()> {
        if archives.find_containing(prefix).is_none() {
            return Ok(());
        }
        let nested = self
            .list_nested_archives(target_generation, target_archives, prefix, archives)
            .await?;
        let reverted =
            iter_changed_paths(plan).find_map(|path| find_outermost_archive(&nested, path));
        reverted.map_or(Ok(()), |archive| {
            Err(PublishError::InvalidRequest(format!(
                "{prefix} contains the archive {archive}, which this would revert too; nothing was \
                 changed. Pass --nested-archives keep, or --nested-archives revert"
            )))
        })
    }

    /// Fails if one of `skipped_paths` is public again, because it would keep its newer content.
    async fn report_private_paths(self, skipped_paths: &[CatalogPath]) -> Result<()> {
        let entries = self
            .session
            .get_entries(self.generation, skipped_paths)
            .await?;
        if let Some(index) = entries.iter().position(Option::is_some) {
            return Err(PublishError::InvalidRequest(format!(
                "{} was withdrawn as private and has been published again with other content; restore \
                 the earlier content with --include-private, or roll back to a later generation",
                skipped_paths[index]
            )));
        }
        report_paths(skipped_paths.iter(), |path| {
            format!(
                "skipped {path}: it has since become private, so only --include-private restores it"
            )
        });
        Ok(())
    }

    /// Fails if both generations have one of `differing_secrets`. Either version may be the leaked one.
    async fn refuse_changed_secrets(
        self,
        target_generation: u64,
        differing_secrets: &[CatalogPath],
    ) -> Result<()> {
        let (old, new) = tokio::try_join!(
            (self.session).get_entries(target_generation, differing_secrets),
            (self.session).get_entries(self.generation, differing_secrets)
        )?;
        let index = (old.iter().zip(&new)).position(|(old, new)| old.is_some() && new.is_some());
        index.map_or(Ok(()), |index| {
            let path = &differing_secrets[index];
            Err(PublishError::InvalidRequest(format!(
                "{path} is a well-known secret that has changed since generation \
                 {target_generation}; restore it with --include-secret, or withdraw it first with \
                 `splitkey remove {path}`"
            )))
        })
    }

    /// Fails if `plan` changes paths of several archives, paths outside the `published` archive of
    /// `target_generation`, or an archive that began later.
    async fn check_single_archive(
        self,
        target_generation: u64,
        published: Option<&CatalogPath>,
        archives: &Archives,
        plan: &Plan,
    ) -> Result<()> {
        let describe_refusal = |cause: String| {
            PublishError::InvalidRequest(format!(
                "the site has several archives: {cause}; name one with --prefix, or the whole site with --prefix /"
            ))
        };
        let paths = iter_changed_paths(plan);
        let changed = paths
            .clone()
            .filter_map(|path| archives.find_containing(path))
            .max();
        let outside_published = published.and_then(|archive| {
            Some((archive, paths.clone().find(|path| !path.overlaps(archive))?))
        });
        let outside_changed = changed.and_then(|archive| {
            // The first publish of an archive creates its parents.
            let is_outside = |path: &&CatalogPath| {
                !path.contains(archive) && archives.find_containing(path) != Some(archive)
            };
            Some((archive, paths.clone().find(is_outside)?))
        });
        if let Some((archive, path)) = outside_published.or(outside_changed) {
            return Err(describe_refusal(format!(
                "besides {archive}, this would revert {path}"
            )));
        }
        if let Some(archive) = changed
            && (self
                .session
                .get_entries(target_generation, std::slice::from_ref(archive)))
            .await?
                == [None]
        {
            return Err(describe_refusal(format!(
                "this would remove {archive}, which generation {target_generation} lacks"
            )));
        }
        Ok(())
    }
}

fn iter_changed_paths(plan: &Plan) -> impl Iterator<Item = &CatalogPath> + Clone {
    (plan.changes.iter().filter_map(Change::get_path))
        .chain(plan.expiring.iter().map(|(path, _)| path))
}

fn find_outermost_archive<'a>(
    archives: &'a BTreeSet<CatalogPath>,
    path: &CatalogPath,
) -> Option<&'a CatalogPath> {
    let parents = path
        .iter_ancestors()
        .filter_map(|parent| archives.get(&parent));
    parents.last().or(archives.get(path))
}

/// Returns the outermost well-known secret that is `path` or a parent of it. A pattern sees the
/// paths below `prefix` relative to it, and `prefix` and its parents relative to the site's root.
fn find_secret(
    path: &CatalogPath,
    content: &Content,
    prefix: &CatalogPath,
    included_secrets: &PatternSet,
) -> Option<CatalogPath> {
    let candidates = std::iter::once(path.clone()).chain(path.iter_ancestors());
    let secrets = candidates.filter(|candidate| {
        let relative_path =
            (prefix.strip_from(candidate.as_bytes())).filter(|rest| !rest.is_empty());
        let is_directory = candidate != path || *content == Content::Directory;
        is_secret(
            relative_path.unwrap_or(candidate.as_bytes()),
            is_directory,
            included_secrets,
        )
    });
    secrets.last()
}
