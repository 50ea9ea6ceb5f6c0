//! Tells a publisher with a change list whether other commands have changed its prefix.

use std::collections::HashMap;

use splitkey_admin_api::publishing::*;
use splitkey_catalog::{
    CatalogState,
    state::{CatalogPath, ReadDepth, Version, sanitize_description},
};

use super::{Context, Reply};
use crate::path_expiry::REMOVAL_DESCRIPTION;

pub(super) async fn get_later_generations(
    context: Context,
    request: GetLaterGenerations,
) -> Reply<GetLaterGenerations> {
    let state = context.read_state_at(request.generation).await?;
    let list = move |_: &_| list_later_generations(&state, &request);
    Ok(context.replicator.run_blocking(list).await)
}

fn classify_generation(description: Option<&str>) -> GenerationKind {
    match description {
        Some(REMOVAL_DESCRIPTION) => GenerationKind::Expiry,
        Some(text) if text.starts_with(ROLLBACK_DESCRIPTION) => GenerationKind::Rollback,
        Some(text) if text.starts_with(RELEASE_DESCRIPTION) => GenerationKind::Release,
        _ => GenerationKind::Other,
    }
}

/// Returns the versions that began after `start`, and before them the marker of any expired ones that may have.
fn skip_versions(versions: &[Version], start: u64) -> &[Version] {
    let count = versions.partition_point(|version| version.generation <= start);
    let has_marker = (1..versions.len()).contains(&count) && !versions[count - 1].has_content();
    &versions[count - usize::from(has_marker)..]
}

fn list_later_generations(state: &CatalogState, request: &GetLaterGenerations) -> LaterGenerations {
    let GetLaterGenerations {
        generation,
        prefix,
        start,
    } = request;
    let cluster = state.get_cluster_identity().copied();
    let lost_generations = state.list_lost_generations();
    let owner = state.find_archive(prefix.as_bytes());
    let is_relevant = |archive: &Option<CatalogPath>| match archive {
        Some(archive) => archive.overlaps(prefix),
        None => !state.get_lifted_blobs().is_empty(),
    };
    let descriptions: HashMap<_, _> = (state.iter_generations())
        .map(|summary| (summary.generation, summary.description.as_str()))
        .collect();
    let get_description = |number: u64| descriptions.get(&number).copied();
    let start = match start {
        HistoryStart::Generation(number) => Some(*number),
        HistoryStart::LastPublish(description) => {
            let description = sanitize_description(description);
            let mut publishes = (state.iter_histories())
                .find(|(archive, _)| archive.as_ref() == Some(owner))
                .map_or(&[][..], |(_, versions)| versions)
                .iter()
                .rev()
                .map(|version| version.generation)
                .filter(|number| {
                    number <= generation
                        && (state.get_provenance(*number)).is_some_and(|own| own.is_archive)
                });
            let last_publish = publishes.clone().next();
            (publishes.find(|number| get_description(*number) == Some(&description)))
                .or(last_publish)
        }
    };
    let Some(start) = start else {
        return LaterGenerations {
            cluster,
            lost_generations,
            ..LaterGenerations::default()
        };
    };
    let histories = (state.iter_histories()).filter(|(archive, _)| is_relevant(archive));
    let generations = histories.flat_map(|(archive, versions)| {
        (skip_versions(versions, start).iter())
            .filter(|version| version.generation <= *generation)
            .map(|version| LaterGeneration {
                number: version.generation,
                archive: archive.clone(),
                kind: match version.generation > start && version.has_content() {
                    true => classify_generation(get_description(version.generation)),
                    false => GenerationKind::Other,
                },
            })
    });
    let generations = generations.filter(|later| {
        later.kind == GenerationKind::Release || later.archive.iter().all(|own| owner.contains(own))
    });
    let prefixes = std::slice::from_ref(prefix);
    LaterGenerations {
        cluster,
        generations: generations.collect(),
        lost_generations,
        has_lost_history: state.precedes_history_loss(start),
        is_start_retained: (state.get_tree_for_paths(start, prefixes, ReadDepth::OwnArchive))
            .is_ok(),
    }
}
