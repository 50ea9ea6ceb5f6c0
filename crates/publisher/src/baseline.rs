//! Remembers when the site last equalled a source. rsync's list is relative to that state of the source, so it
//! suffices only while no other command has changed the site.

use std::{fs, io::ErrorKind, path::PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use splitkey_admin_api::publishing::{
    GenerationKind, GetLaterGenerations, HistoryStart, LaterGenerations,
};
use splitkey_catalog::state::CatalogPath;
use splitkey_link::ClusterIdentity;

use super::{
    Planner, Result,
    cache_file::{find_cache_path, write_cache_file},
    local_paths::LocalPaths,
};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Record {
    cluster: ClusterIdentity,
    /// The generation that the publish has compared. Others can lie between it and `commit_number`.
    base_generation: u64,
    commit_number: u64,
}

pub(super) struct Baseline {
    cache_path: Option<PathBuf>,
    previous: Option<Record>,
    /// That of the current attempt, without its `commit_number`.
    next: Option<Record>,
}

impl Planner<'_> {
    /// Returns `None` if the origin runs release 0.5.0.
    pub(super) async fn list_later_generations(
        self,
        prefix: &CatalogPath,
        start: HistoryStart,
    ) -> Result<Option<LaterGenerations>> {
        let request = GetLaterGenerations {
            generation: self.generation,
            prefix: prefix.clone(),
            start,
        };
        match self.session.call(request).await {
            Err(error) if error.is_unknown_route() => Ok(None),
            result => result.map(Some),
        }
    }
}

impl Baseline {
    /// `key` names the source, its prefix and the options that select its paths.
    pub fn open(key: &[u8]) -> Self {
        let cache_path = find_cache_path("baseline-v1", key);
        let content = cache_path.as_ref().and_then(|path| fs::read(path).ok());
        Self {
            previous: content.and_then(|content| serde_json::from_slice(&content).ok()),
            cache_path,
            next: None,
        }
    }

    /// If this publish fails and its list is lost, the next list must not be trusted. Nor is a record that
    /// cannot be deleted, because no publish can replace it.
    pub fn invalidate(&mut self) {
        let result = self.cache_path.as_ref().map(fs::remove_file);
        if matches!(result, Some(Err(error)) if error.kind() != ErrorKind::NotFound) {
            self.previous = None;
        }
    }

    /// Returns a reason why the site may differ from the source's state at the previous publish.
    pub async fn find_doubt(
        &mut self,
        planner: Planner<'_>,
        source: &LocalPaths<'_>,
    ) -> Result<Option<String>> {
        let (generation, prefix) = (planner.generation, source.prefix);
        let start = (self.previous).map_or(generation, |record| record.base_generation);
        let start = HistoryStart::Generation(start);
        self.next = None;
        let Some(later) = planner.list_later_generations(prefix, start).await? else {
            return Ok(Some("the origin runs release 0.5.0".into()));
        };
        self.next = later.cluster.map(|cluster| Record {
            cluster,
            base_generation: generation,
            commit_number: 0,
        });
        let Some(previous) = self.previous else {
            let doubt = "the cache has no record of a previous list that was published";
            return Ok(Some(doubt.into()));
        };
        let has_commit = (later.generations.iter()).any(|own| own.number == previous.commit_number);
        if later.cluster != Some(previous.cluster)
            || (later.has_lost_history && !has_commit)
            || !later.is_start_retained
            || generation < previous.commit_number
        {
            let number = previous.commit_number;
            return Ok(Some(format!(
                "the site's history since generation {number} is incomplete"
            )));
        }
        let mut archives = None;
        for other in later.generations {
            if other.number == previous.commit_number || other.kind == GenerationKind::Expiry {
                continue;
            }
            if let Some(archive) = other.archive.filter(|archive| !archive.contains(prefix)) {
                let archives = match &archives {
                    Some(archives) => archives,
                    None => archives.insert(planner.list_archives().await?),
                };
                if archives.is_published_below(&archive, prefix) && source.lacks_path(&archive) {
                    continue;
                }
            }
            let number = other.number;
            return Ok(Some(format!(
                "another command has made generation {number}"
            )));
        }
        Ok(None)
    }

    /// That of the current attempt.
    pub fn get_cluster(&self) -> Option<ClusterIdentity> {
        Some(self.next?.cluster)
    }

    /// Call it after the commit.
    pub fn save(&self, commit_number: u64) {
        let Some(record) = self.next else {
            return;
        };
        let record = Record {
            commit_number,
            ..record
        };
        let result = (serde_json::to_vec(&record).context("cannot encode it"))
            .and_then(|content| write_cache_file(self.cache_path.as_deref(), &[&content]));
        if let Err(error) = result {
            print_diagnostic!(
                "warning: the next list will compare the whole directory: cannot save its record: {error:#}"
            );
        }
    }
}
