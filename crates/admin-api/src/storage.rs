//! The free space of the nodes' disks, and the age of each archive.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use splitkey_catalog::CatalogState;
use splitkey_link::{
    disk_space::DiskSpace,
    rpc::{Route, Rpc},
};

use crate::{
    format::{ABSENT, format_relative_time},
    health::{GetHealth, get_command_kind},
    status::SiteStatus,
    view::{Cell, Row, create_cell, create_checked_cell},
};

/// The text and the page list this many archives.
const MAX_LISTED_ARCHIVE_COUNT: usize = 30;

pub struct GetStorage;

impl Rpc for GetStorage {
    const ROUTE: Route = Route {
        path: "/admin/storage",
        ..GetHealth::ROUTE
    };
    type Request = ();
    type Reply = StorageReport;
}

/// Asks whether the origin refuses new files for lack of space. Release 0.5.0 lacks it.
pub struct IsStoreFull;

impl Rpc for IsStoreFull {
    const ROUTE: Route = Route {
        path: "/admin/is-store-full",
        ..GetHealth::ROUTE
    };
    type Request = ();
    type Reply = bool;
}

/// The archives are those last applied, so they need no quorum.
#[derive(Default, Serialize, Deserialize)]
pub struct StorageReport {
    pub disks: Vec<DiskStatus>,
    /// The edges' own claims, by name.
    pub edge_disks: BTreeMap<String, Vec<DiskStatus>>,
    pub archives: Vec<ArchiveAge>,
    /// What a read from the blob store's disk takes.
    pub disk_delay: Duration,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct DiskStatus {
    /// `blobs`, `catalog`, `cache`, or `extra-N` for the Nth of `cache.extra_disks`.
    pub name: String,
    /// `None` if the directory is absent or its disk does not answer, like `size_bytes`.
    pub available_bytes: Option<u64>,
    pub size_bytes: Option<u64>,
    pub is_low: bool,
}

impl DiskStatus {
    /// Space is low under the bytes that `get_threshold` returns for the disk's size.
    pub fn new(name: String, space: Option<DiskSpace>, get_threshold: impl Fn(u64) -> u64) -> Self {
        Self {
            name,
            available_bytes: space.map(|space| space.available_bytes),
            size_bytes: space.map(|space| space.size_bytes),
            is_low: space
                .is_some_and(|space| space.available_bytes < get_threshold(space.size_bytes)),
        }
    }

    fn format_space(&self) -> String {
        match (self.available_bytes, self.size_bytes) {
            (Some(available), Some(size)) => {
                let percent = 100.0 * available as f64 / size.max(1) as f64;
                format!("{} ({:.0}%)", ByteSize(available), percent.min(100.0))
            }
            _ => "unknown".into(),
        }
    }
}

/// Returns the [`DiskStatus::name`] of an edge's disk.
pub fn format_cache_disk_name(index: usize) -> String {
    match index {
        0 => "cache".into(),
        _ => format!("extra-{index}"),
    }
}

/// Shows the disk `name`.
pub(crate) fn create_disk_cell(disks: &[DiskStatus], name: &str) -> Cell {
    let disk = disks.iter().find(|disk| disk.name == name);
    disk.map_or(create_cell(ABSENT), |disk| {
        create_checked_cell(disk.format_space(), disk.is_low)
    })
}

/// Shows a disk that is low on space, or else the one with the least.
pub(crate) fn create_fullest_disk_cell(disks: &[DiskStatus]) -> Cell {
    let fullest = (disks.iter()).min_by_key(|disk| (!disk.is_low, disk.available_bytes));
    let mut cell = create_disk_cell(disks, fullest.map_or("", |disk| &disk.name));
    if let (Some(disk), 2..) = (fullest, disks.len()) {
        cell.text += &format!(" on {}", disk.name);
    }
    cell
}

/// Returns `None` if no disk is low on space.
pub(crate) fn describe_low_space(disks: &[DiskStatus]) -> Option<String> {
    let low_disks = disks.iter().filter(|disk| disk.is_low);
    let texts = low_disks.map(|disk| format!("{} for {}", disk.format_space(), disk.name));
    let texts = Vec::from_iter(texts);
    (!texts.is_empty()).then(|| format!("has little free space: {}", texts.join(", ")))
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ArchiveAge {
    pub prefix: String,
    /// The last publish by the archive's job, whether or not it changed anything.
    #[serde(with = "humantime_serde")]
    pub published_at: Option<SystemTime>,
    pub author: Option<String>,
    /// The last change of its content by any command. `None` if that generation has expired.
    #[serde(with = "humantime_serde")]
    pub changed_at: Option<SystemTime>,
}

/// Lists the archives that have had a publish or content, parents first.
pub fn list_archive_ages(state: &CatalogState) -> Vec<ArchiveAge> {
    let to_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    let generation_times = BTreeMap::from_iter(
        (state
            .iter_generations()
            .filter(|summary| summary.generation > 0))
        // A version cannot be compared with a predecessor that has expired.
        .filter(|summary| !matches!(get_command_kind(&summary.description), "hold" | "takedown"))
        .map(|summary| (summary.generation, summary.published_at)),
    );
    let change_times = BTreeMap::from_iter(state.iter_histories().filter_map(|(key, versions)| {
        let mut pairs = versions.array_windows().rev();
        let change = pairs.find(|[previous, version]| !version.repeats_content(previous));
        let version = change.map(|[_, version]| version).or(versions.first())?;
        let time = generation_times.get(&version.generation)?;
        Some((key.as_ref()?, *time))
    }));
    let publishes = BTreeMap::from_iter(state.iter_archives());
    let ages = publishes.iter().map(|(prefix, publish)| {
        // The job of an enclosing archive is recorded in a nested one only when it changes that.
        let publish = publish.map(|own| match publishes.get(&own.prefix) {
            Some(Some(job)) if job.prefix == own.prefix && job.time > own.time => *job,
            _ => own,
        });
        ArchiveAge {
            prefix: prefix.to_string(),
            published_at: publish.map(|publish| to_time(publish.time)),
            author: publish.map(|publish| publish.author.clone()),
            changed_at: change_times.get(prefix).copied().map(to_time),
        }
    });
    (ages.filter(|age| age.published_at.or(age.changed_at).is_some())).collect()
}

impl SiteStatus {
    /// Lists the archives whose last publish is oldest first.
    pub fn list_archive_rows(&self) -> Vec<Row> {
        let mut archives = Vec::from_iter(&self.archives);
        archives.sort_by_key(|archive| (archive.published_at.is_none(), archive.published_at));
        let create_time_cell = |time: Option<SystemTime>| {
            create_cell(time.map_or(ABSENT.into(), |time| format_relative_time(time, self.time)))
        };
        let rows = (archives.iter().take(MAX_LISTED_ARCHIVE_COUNT)).map(|archive| {
            vec![
                ("Archive", create_cell(&archive.prefix)),
                ("Last publish", create_time_cell(archive.published_at)),
                ("Last change", create_time_cell(archive.changed_at)),
                (
                    "Author",
                    create_cell(archive.author.as_deref().unwrap_or(ABSENT)),
                ),
            ]
        });
        rows.collect()
    }

    /// Returns `None` if [`Self::list_archive_rows`] has every archive.
    pub fn describe_unlisted_archives(&self) -> Option<String> {
        let count = self.archives.len().saturating_sub(MAX_LISTED_ARCHIVE_COUNT);
        (count > 0).then(|| format!("`splitkey status --json` has {count} more archives."))
    }
}
