//! The free space and the faults of a node's disks, for its metrics and for the status.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus::{IntGaugeVec, register_int_gauge_vec};
use serde::{Deserialize, Serialize};

use crate::{
    Role,
    rpc::{Limits, Route, Rpc},
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// An older sample is from before the disk began to hang, or the edge fell silent.
pub const MAX_SAMPLE_AGE: Duration = Duration::from_secs(60);

/// An edge states the space of its cache's disks, in the order of its configuration.
pub struct AnnounceDiskSpace;

impl Rpc for AnnounceDiskSpace {
    const ROUTE: Route = Route {
        path: "/edge/disk-space",
        roles: &[Role::Edge],
        limits: Limits::CONTROL,
    };
    type Request = Vec<Option<DiskSpace>>;
    type Reply = ();
}

/// An edge states the faults of its cache's disks every second, while there are any.
pub struct AnnounceDiskFaults;

impl Rpc for AnnounceDiskFaults {
    const ROUTE: Route = Route {
        path: "/edge/disk-faults",
        ..AnnounceDiskSpace::ROUTE
    };
    type Request = DiskFaults;
    type Reply = ();
}

/// The indexes are those of [`AnnounceDiskSpace`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskFaults {
    /// A disk in use for which reads wait.
    pub slow_index: Option<u8>,
    /// The disks that are out of use.
    pub lost_indexes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    /// For a process without privileges.
    pub available_bytes: u64,
    pub size_bytes: u64,
}

impl DiskSpace {
    /// Blocks.
    pub fn measure(directory: &std::path::Path) -> io::Result<Self> {
        let statistics = rustix::fs::statvfs(directory)?;
        Ok(Self {
            available_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
            size_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
        })
    }
}

static GAUGES: LazyLock<[IntGaugeVec; 2]> = LazyLock::new(|| {
    [
        (
            "splitkey_disk_available_bytes",
            "Free space of the directory's file system",
        ),
        (
            "splitkey_disk_size_bytes",
            "Size of the directory's file system",
        ),
    ]
    .map(|(name, help)| {
        register_int_gauge_vec!(name, help, &["kind", "directory"])
            .expect("metric names are unique")
    })
});

/// Samples one directory on a thread of its own, because a failing disk can block the call for good.
/// The thread ends with the last clone.
#[derive(Clone)]
pub struct DiskSpaceSampler(Arc<Mutex<Option<(Instant, DiskSpace)>>>);

impl DiskSpaceSampler {
    /// `kind` is the metrics' label.
    pub fn start(kind: &'static str, directory: PathBuf) -> io::Result<Self> {
        let sampler = Self(Arc::default());
        let weak_sample = Arc::downgrade(&sampler.0);
        let sample_periodically = move || {
            let labels = [kind, &directory.to_string_lossy()];
            while let Some(sample) = weak_sample.upgrade() {
                let space = DiskSpace::measure(&directory).ok();
                *sample.lock() = space.map(|space| (Instant::now(), space));
                drop(sample);
                let values = space.map(|space| [space.available_bytes, space.size_bytes]);
                for (index, gauge) in GAUGES.iter().enumerate() {
                    match values {
                        Some(values) => gauge.with_label_values(&labels).set(values[index] as i64),
                        None => drop(gauge.remove_label_values(&labels)),
                    }
                }
                std::thread::sleep(SAMPLE_INTERVAL);
            }
        };
        (std::thread::Builder::new().name("disk-space".into())).spawn(sample_periodically)?;
        Ok(sampler)
    }

    /// Returns `None` if the directory is absent or its disk does not answer.
    pub fn get_space(&self) -> Option<DiskSpace> {
        let (time, space) = (*self.0.lock())?;
        (time.elapsed() < MAX_SAMPLE_AGE).then_some(space)
    }
}
