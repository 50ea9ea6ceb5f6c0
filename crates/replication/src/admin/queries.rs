//! Requests that read the catalog.

use std::ops::ControlFlow;

use splitkey_admin_api::publishing::*;
use splitkey_catalog::{
    FreshState,
    state::{CatalogPath, FormatVersion, Tree},
};

use super::{Context, Reply};

impl Context {
    pub(super) async fn read_state(&self) -> Result<FreshState, super::RequestError> {
        Ok(self.replicator.0.catalog.read_barrier().await?)
    }

    async fn read_tree(
        &self,
        generation: u64,
        paths: &[CatalogPath],
    ) -> Result<Tree, super::RequestError> {
        Ok(self
            .read_state()
            .await?
            .get_tree_for_paths(generation, paths)?
            .clone())
    }
}

pub(super) async fn get_generation(context: Context, _: GetGeneration) -> Reply<GetGeneration> {
    Ok(context.read_state().await?.generation())
}

pub(super) async fn get_capabilities(
    context: Context,
    _: GetCapabilities,
) -> Reply<GetCapabilities> {
    let catalog = &context.replicator.0.catalog;
    let upgrade = catalog.require_format(FormatVersion::SECOND).await;
    // Without a quorum, the upgrade's failure says nothing about the format.
    let has_second_format =
        context.read_state().await?.get_format_version() >= FormatVersion::SECOND;
    Ok(Capabilities {
        upgrade_obstacle: (upgrade.err().filter(|_| !has_second_format))
            .map(|error| error.to_string()),
        time: get_unix_time(),
    })
}

pub(super) async fn get_history(context: Context, _: GetHistory) -> Reply<GetHistory> {
    let state = context.read_state().await?;
    let prefixes = state.get_immutable_prefixes().iter().cloned().collect();
    Ok((state.iter_generations().cloned().collect(), prefixes))
}

pub(super) async fn get_provenances(
    context: Context,
    request: GetProvenances,
) -> Reply<GetProvenances> {
    let state = context.read_state().await?;
    let commits = state.iter_commits_after(request.first_generation.saturating_sub(1));
    Ok(commits
        .filter_map(|(number, _, provenance)| Some((number, provenance?.clone())))
        .collect())
}

pub(super) async fn count_skipped_generations(
    context: Context,
    request: CountSkippedGenerations,
) -> Reply<CountSkippedGenerations> {
    let state = context.read_state().await?;
    Ok(state.count_skipped_generations(request.first_generation, request.last_generation))
}

pub(super) async fn get_format_version(
    context: Context,
    _: GetFormatVersion,
) -> Reply<GetFormatVersion> {
    Ok(context.read_state().await?.get_format_version())
}

pub(super) async fn get_retained_prefixes(
    context: Context,
    _: GetRetainedPrefixes,
) -> Reply<GetRetainedPrefixes> {
    let state = context.read_state().await?;
    let prefixes = state.iter_generations().filter_map(|summary| {
        let prefix = state.get_retained_prefix(summary.generation)?;
        (!prefix.is_root()).then(|| (summary.generation, prefix.clone()))
    });
    Ok(prefixes.collect())
}

pub(super) async fn get_archives(context: Context, _: GetArchives) -> Reply<GetArchives> {
    Ok(context.read_state().await?.list_archives())
}

pub(super) async fn get_holds(context: Context, _: GetHolds) -> Reply<GetHolds> {
    Ok(context.read_state().await?.get_holds().clone())
}

pub(super) async fn get_private_paths(
    context: Context,
    request: GetPrivatePaths,
) -> Reply<GetPrivatePaths> {
    let state = context.read_state().await?;
    let paths = state.iter_private_paths(request.generation);
    Ok(paths
        .filter(|path| path.overlaps(&request.prefix))
        .cloned()
        .collect())
}

pub(super) async fn find_paths(context: Context, request: FindPaths) -> Reply<FindPaths> {
    let FindPaths {
        generation,
        blobs,
        after,
    } = request;
    let tree = context.read_state().await?.get_tree(generation)?.clone();
    let page = (context.replicator)
        .run_blocking(move |_| tree.find_paths(&blobs.into_iter().collect(), &after, BATCH_LENGTH));
    Ok(page.await)
}

pub(super) async fn get_takedowns(context: Context, _: GetTakedowns) -> Reply<GetTakedowns> {
    Ok(context.read_state().await?.get_takedowns().clone())
}

pub(super) async fn get_directory_hashes(
    context: Context,
    GetDirectoryHashes { generation, paths }: GetDirectoryHashes,
) -> Reply<GetDirectoryHashes> {
    let tree = context.read_tree(generation, &paths).await?;
    let get_hash = move |path| tree.iter_children(&path, b"").map(hash_directory);
    Ok((context.replicator)
        .run_blocking(|_| paths.into_iter().map(get_hash).collect())
        .await)
}

pub(super) async fn get_entries(context: Context, request: GetEntries) -> Reply<GetEntries> {
    let tree = context
        .read_tree(request.generation, &request.paths)
        .await?;
    Ok(request
        .paths
        .iter()
        .map(|path| tree.get_entry(path))
        .collect())
}

pub(super) async fn get_attributes(
    context: Context,
    request: GetAttributes,
) -> Reply<GetAttributes> {
    let tree = context
        .read_tree(request.generation, &request.paths)
        .await?;
    Ok(request
        .paths
        .iter()
        .map(|path| tree.get_attributes(path))
        .collect())
}

pub(super) async fn list_page(context: Context, request: List) -> Reply<List> {
    let List {
        generation,
        prefix,
        scope,
        after,
    } = request;
    let prefixes = std::slice::from_ref(&prefix);
    let tree = context.read_tree(generation, prefixes).await?;
    let other_tree = match scope {
        Scope::Children => {
            let after = after.split_last().map_or(&[][..], |(_, name)| name);
            let children = tree.iter_children(&prefix, after).into_iter().flatten();
            // The paths in a tree were valid when they were put.
            return Ok((children.take(BATCH_LENGTH))
                .filter_map(|(name, entry)| Some((prefix.join(name).ok()?, Some(entry))))
                .collect());
        }
        Scope::Descendants => Tree::default(),
        Scope::ChangedSince(other_generation) => {
            context.read_tree(other_generation, prefixes).await?
        }
    };
    let page = context.replicator.run_blocking(move |_| {
        let mut page = Vec::new();
        let _ = tree.visit_differences(&other_tree, &prefix, &after, |path, entry| {
            page.push((path, entry));
            if page.len() < BATCH_LENGTH {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        });
        page
    });
    Ok(page.await)
}
