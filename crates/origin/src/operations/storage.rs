//! Reports and exports the free space of this origin and of the edges, and the archives' ages.

use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use bytesize::ByteSize;
use http::StatusCode;
use parking_lot::Mutex;
use prometheus::{register_int_gauge, register_int_gauge_vec};
use splitkey_admin_api::storage::{
    DiskStatus, GetStorage, IsStoreFull, StorageReport, format_cache_disk_name, list_archive_ages,
};
use splitkey_catalog::Catalog;
use splitkey_link::{
    disk_space::{AnnounceDiskSpace, DiskSpace, DiskSpaceSampler, MAX_SAMPLE_AGE},
    rpc::Routes,
};
use splitkey_replication::compute_reserve;
use splitkey_store::BlobStore;

use crate::{
    cluster_guard::require_expected_cluster, config::OriginConfig, relay::DiskDelaySampler,
};

const EXPORT_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the series. The shallowest archives get them, so one publisher's nested archives displace
/// no other's top-level one.
const MAX_EXPORTED_ARCHIVE_COUNT: usize = 500;
/// The cache in the data directory, and the most `cache.extra_disks`.
const MAX_EDGE_DISK_COUNT: usize = 65;
/// A cache is meant to fill its disk, so space is low only under both 1% and this.
const MIN_EDGE_SPACE: u64 = 1 << 30;

struct Announcement {
    time: Instant,
    disks: Vec<Option<DiskSpace>>,
}

struct Disk {
    kind: &'static str,
    directory: PathBuf,
    device: u64,
    sampler: DiskSpaceSampler,
}

struct Storage {
    catalog: Catalog,
    store: BlobStore,
    /// Those of `blobs` and `catalog`.
    disks: [Disk; 2],
    disk_delay: DiskDelaySampler,
    min_free_space: ByteSize,
    announcements: Mutex<BTreeMap<Arc<str>, Announcement>>,
}

/// Starts exporting on the current tokio runtime.
pub fn start_storage_reports(
    config: &OriginConfig,
    catalog: &Catalog,
    store: BlobStore,
    disk_delay: DiskDelaySampler,
) -> anyhow::Result<Routes> {
    let start_sampler = |kind| {
        let directory = config.data_directory.join(kind);
        anyhow::Ok(Disk {
            kind,
            device: directory.metadata()?.dev(),
            sampler: DiskSpaceSampler::start(kind, directory.clone())?,
            directory,
        })
    };
    let storage = Arc::new(Storage {
        catalog: catalog.clone(),
        store,
        disks: [start_sampler("blobs")?, start_sampler("catalog")?],
        disk_delay,
        min_free_space: config.publishing.min_free_space,
        announcements: Mutex::default(),
    });
    storage.clone().start_exporting()?;
    let (edge_storage, blob_storage) = (storage.clone(), storage.clone());
    let routes = Routes::default()
        .add_rpc(IsStoreFull, async move |_, ()| {
            Ok(blob_storage.is_store_full())
        })
        .add_rpc(GetStorage, async move |_, ()| Ok(storage.create_report()))
        .add_rpc(AnnounceDiskSpace, async move |edge, disks: Vec<_>| {
            if disks.len() > MAX_EDGE_DISK_COUNT {
                let message = format!(
                    "{} disks; expected at most {MAX_EDGE_DISK_COUNT}",
                    disks.len()
                );
                return Err((StatusCode::BAD_REQUEST, message));
            }
            let time = Instant::now();
            (edge_storage.announcements.lock()).insert(edge.name, Announcement { time, disks });
            Ok(())
        });
    Ok(require_expected_cluster(routes, catalog))
}

impl Storage {
    /// Returns what the bucket's cache uses of `disk`, and would give up for other files.
    fn get_reclaimable_size(&self, disk: &Disk) -> u64 {
        let cache = (self.store.get_remote_reader()).and_then(|reader| reader.get_disk_cache());
        cache.map_or(0, |cache| cache.get_used_size_on(disk.device))
    }

    /// Returns the available bytes at which `disk` takes no more files, times `factor`.
    fn compute_threshold(&self, disk: &Disk, size: u64, factor: u64) -> u64 {
        let reserve = compute_reserve(self.min_free_space, size).0;
        (factor * reserve).saturating_sub(self.get_reclaimable_size(disk))
    }

    fn is_store_full(&self) -> bool {
        let ([disk, _], phase) = (
            &self.disks,
            self.catalog.subscribe().borrow().get_store_phase(),
        );
        !phase.writes_to_bucket()
            && disk.sampler.get_space().is_some_and(|space| {
                space.available_bytes <= self.compute_threshold(disk, space.size_bytes, 1)
            })
    }

    fn create_report(&self) -> StorageReport {
        // Publishes are refused at the reserve, so the warning comes before that.
        let disks = self.disks.iter().map(|disk| {
            let get_threshold = |size| self.compute_threshold(disk, size, 2);
            DiskStatus::new(disk.kind.into(), disk.sampler.get_space(), get_threshold)
        });
        let state = self.catalog.subscribe().borrow().clone();
        StorageReport {
            disks: disks.collect(),
            edge_disks: self.list_edge_disks(),
            archives: list_archive_ages(&state),
            disk_delay: self.disk_delay.get_delay(Instant::now()),
        }
    }

    fn list_edge_disks(&self) -> BTreeMap<String, Vec<DiskStatus>> {
        let describe_disk = |(index, space): (usize, &Option<DiskSpace>)| {
            let name = format_cache_disk_name(index);
            DiskStatus::new(name, *space, |size| MIN_EDGE_SPACE.min(size / 100))
        };
        let mut announcements = self.announcements.lock();
        announcements.retain(|_, announcement| announcement.time.elapsed() < MAX_SAMPLE_AGE);
        let edges = announcements.iter().map(|(name, announcement)| {
            let disks = announcement.disks.iter().enumerate().map(describe_disk);
            (name.to_string(), disks.collect())
        });
        edges.collect()
    }

    fn start_exporting(self: Arc<Self>) -> prometheus::Result<()> {
        let low_edge_count = register_int_gauge!(
            "splitkey_origin_low_space_edges",
            "Edges that say that a cache disk has under 1% and under 1 GiB free."
        )?;
        let reclaimable_sizes = register_int_gauge_vec!(
            "splitkey_disk_reclaimable_bytes",
            "What the bucket's cache uses of the directory's file system.",
            &["kind", "directory"]
        )?;
        let archive_count = register_int_gauge!(
            "splitkey_origin_archives",
            "Archives, including those without series of their own."
        )?;
        let time_gauges = [
            register_int_gauge_vec!(
                "splitkey_origin_archive_publish_timestamp_seconds",
                "The archive's last publish, whether or not it changed anything.",
                &["archive"]
            )?,
            register_int_gauge_vec!(
                "splitkey_origin_archive_change_timestamp_seconds",
                "The last change of the archive's content.",
                &["archive"]
            )?,
        ];
        splitkey_link::spawn_supervised(async move {
            let mut exported_prefixes = BTreeSet::<String>::new();
            loop {
                for disk in &self.disks {
                    let labels = [disk.kind, &disk.directory.to_string_lossy()];
                    (reclaimable_sizes.with_label_values(&labels))
                        .set(self.get_reclaimable_size(disk) as i64);
                }
                let mut report = self.create_report();
                let edges = report.edge_disks.values();
                let low_edges = edges.filter(|disks| disks.iter().any(|disk| disk.is_low));
                low_edge_count.set(low_edges.count() as i64);
                archive_count.set(report.archives.len() as i64);
                (report.archives).sort_by_cached_key(|archive| archive.prefix.matches('/').count());
                report.archives.truncate(MAX_EXPORTED_ARCHIVE_COUNT);
                let mut times = BTreeMap::from_iter(
                    (exported_prefixes.into_iter()).map(|prefix| (prefix, [None; 2])),
                );
                for archive in report.archives {
                    times.insert(archive.prefix, [archive.published_at, archive.changed_at]);
                }
                for (prefix, times) in &times {
                    for (gauge, time) in time_gauges.iter().zip(times) {
                        match time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()) {
                            Some(time) => {
                                (gauge.with_label_values(&[prefix])).set(time.as_secs() as i64)
                            }
                            None => drop(gauge.remove_label_values(&[prefix])),
                        }
                    }
                }
                times.retain(|_, times| *times != [None; 2]);
                exported_prefixes = times.into_keys().collect();
                splitkey_link::wait_for_tick(EXPORT_INTERVAL).await;
            }
        });
        Ok(())
    }
}
