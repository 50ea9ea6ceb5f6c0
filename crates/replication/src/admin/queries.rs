//! Requests that read the catalog.

use std::ops::ControlFlow;

use splitkey_admin_api::publishing::*;
use splitkey_catalog::state::{CatalogPath, FormatVersion, ReadDepth, Tree};

use super::{Context, Reply};

impl Context {
    async fn read_tree(
        &self,
        generation: u64,
        paths: &[CatalogPath],
        depth: ReadDepth,
    ) -> Result<Tree, super::RequestError> {
        Ok(self
            .read_state_at(generation)
            .await?
            .get_tree_for_paths(generation, paths, depth)?)
    }
}

pub(super) async fn get_generation(context: Context, _: GetGeneration) -> Reply<GetGeneration> {
    Ok(context.read_state().await?.generation())
}

pub(super) async fn get_capabilities(
    context: Context,
    _: GetCapabilities,
) -> Reply<GetCapabilities> {
    // Every publish begins with this request, and its commands assume that format.
    (context
        .replicator
        .0
        .catalog
        .require_format(FormatVersion::SIXTH))
    .await?;
    context.start_space_check();
    Ok(Capabilities {
        upgrade_obstacle: None,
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

pub(super) async fn writes_to_bucket(context: Context, _: WritesToBucket) -> Reply<WritesToBucket> {
    Ok(context
        .read_state()
        .await?
        .get_store_phase()
        .writes_to_bucket())
}

pub(super) async fn get_format_version(
    context: Context,
    _: GetFormatVersion,
) -> Reply<GetFormatVersion> {
    let is_final = |state: &splitkey_catalog::CatalogState| {
        state.get_format_version() == FormatVersion::LATEST
    };
    Ok((context.read_state_unless(is_final).await?).get_format_version())
}

pub(super) async fn get_retained_prefixes(
    context: Context,
    _: GetRetainedPrefixes,
) -> Reply<GetRetainedPrefixes> {
    Ok(context.read_state().await?.list_partial_generations())
}

pub(super) async fn get_last_publishes(
    context: Context,
    request: GetLastPublishes,
) -> Reply<GetLastPublishes> {
    let state = context.read_state_at(request.generation).await?;
    let archives = state.iter_archives();
    Ok(archives
        .map(|(prefix, last_publish)| (prefix.clone(), last_publish.cloned()))
        .collect())
}

pub(super) async fn get_archive_summaries(
    context: Context,
    _: GetArchiveSummaries,
) -> Reply<GetArchiveSummaries> {
    Ok(context.read_state().await?.summarize_archives())
}

pub(super) async fn get_generation_archives(
    context: Context,
    request: GetGenerationArchives,
) -> Reply<GetGenerationArchives> {
    Ok((context.read_state().await?).get_generation_archives(request.generation)?)
}

pub(super) async fn is_unchanged_since(
    context: Context,
    request: IsUnchangedSince,
) -> Reply<IsUnchangedSince> {
    let state = context.read_state().await?;
    Ok(splitkey_catalog::CatalogState::is_unchanged_since(
        &state,
        request.generation,
        request.prefix.as_ref(),
    ))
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
    let tree = context.read_state().await?.get_tree(generation)?;
    let page = (context.replicator)
        .run_blocking(move |_| tree.find_paths(&blobs.into_iter().collect(), &after, BATCH_LENGTH));
    Ok(page.await)
}

pub(super) async fn get_takedowns(context: Context, _: GetTakedowns) -> Reply<GetTakedowns> {
    Ok(context.read_state().await?.get_takedowns().clone())
}

pub(super) async fn get_takedowns_since(
    context: Context,
    request: GetTakedownsSince,
) -> Reply<GetTakedownsSince> {
    Ok((context.read_state_at(request.generation).await?)
        .get_takedowns()
        .clone())
}

pub(super) async fn get_directory_hashes(
    context: Context,
    GetDirectoryHashes { generation, paths }: GetDirectoryHashes,
) -> Reply<GetDirectoryHashes> {
    let tree = context
        .read_tree(generation, &paths, ReadDepth::NestedArchives)
        .await?;
    let get_hash = move |path| {
        let children = Vec::from_iter(tree.iter_children(&path, b"")?);
        Some(hash_directory(
            (children.iter()).map(|(name, entry)| (&name[..], entry.clone())),
        ))
    };
    Ok((context.replicator)
        .run_blocking(|_| paths.into_iter().map(get_hash).collect())
        .await)
}

pub(super) async fn get_entries(context: Context, request: GetEntries) -> Reply<GetEntries> {
    let GetEntries { generation, paths } = request;
    let state = context.read_state_at(generation).await?;
    let read_entries = move || {
        let tree = state.get_tree_for_paths(generation, &paths, ReadDepth::OwnArchive)?;
        let entries = Vec::from_iter(paths.iter().map(|path| tree.get_entry(path)));
        // A directory that only leads to expired archives is unknown, not absent.
        let absent = (paths.into_iter().zip(&entries)).filter(|(_, entry)| entry.is_none());
        let absent = Vec::from_iter(absent.map(|(path, _)| path));
        if !absent.is_empty() {
            state.get_tree_for_paths(generation, &absent, ReadDepth::NestedArchives)?;
        }
        Ok(entries)
    };
    context.replicator.run_blocking(|_| read_entries()).await
}

pub(super) async fn get_attributes(
    context: Context,
    request: GetAttributes,
) -> Reply<GetAttributes> {
    let tree = context
        .read_tree(request.generation, &request.paths, ReadDepth::OwnArchive)
        .await?;
    let get_attributes = move |path| tree.get_attributes(&path);
    Ok((context.replicator)
        .run_blocking(|_| request.paths.into_iter().map(get_attributes).collect())
        .await)
}

pub(super) async fn list_page(context: Context, request: List) -> Reply<List> {
    read_page(context, request, ReadDepth::NestedArchives).await
}

pub(super) async fn list_retained_page(
    context: Context,
    request: ListRetained,
) -> Reply<ListRetained> {
    read_page(context, request.list, ReadDepth::OwnArchive).await
}

async fn read_page(context: Context, request: List, max_depth: ReadDepth) -> Reply<List> {
    let List {
        generation,
        prefix,
        scope,
        after,
    } = request;
    let prefixes = std::slice::from_ref(&prefix);
    let depth = match scope {
        Scope::RetainedChangedSince(_) => ReadDepth::OwnArchive,
        _ => max_depth,
    };
    let tree = context.read_tree(generation, prefixes, depth).await?;
    let other_tree = match scope {
        Scope::Children => {
            let page = context.replicator.run_blocking(move |_| {
                let after = after.split_last().map_or(&[][..], |(_, name)| name);
                let children = tree.iter_children(&prefix, after).into_iter().flatten();
                // The paths in a tree were valid when they were put.
                (children.take(BATCH_LENGTH))
                    .filter_map(|(name, entry)| Some((prefix.join(&name).ok()?, Some(entry))))
                    .collect()
            });
            return Ok(page.await);
        }
        Scope::Descendants => Tree::default(),
        Scope::ChangedSince(other_generation) | Scope::RetainedChangedSince(other_generation) => {
            context
                .read_tree(other_generation, prefixes, max_depth)
                .await?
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
