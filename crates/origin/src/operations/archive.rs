//! The status's data that must outlive an origin: the edges that it has known, the last hour's rates
//! and the last minute's counts. All are saved in `data_directory`, and the first two copied from the other origins.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use splitkey_admin_api::history::RateHistory;
use splitkey_link::fleet::EdgeStatus;
use tokio::{sync::Notify, time::timeout};

use super::{requests::RecentRequests, traffic::RecentTraffic};

const STATUS_FILE: &str = "status-1";
const LAST_MINUTE_FILE: &str = "last-minute-1";
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// Each edge's last report and the time of its heartbeat, by name.
#[derive(Default, Serialize, Deserialize)]
struct KnownEdges(BTreeMap<String, (EdgeStatus, SystemTime)>);

pub(crate) struct Archive {
    pub(super) history: Mutex<RateHistory>,
    pub(super) traffic: Mutex<RecentTraffic>,
    pub(super) requests: Mutex<RecentRequests>,
    edges: Mutex<KnownEdges>,
    /// `None` once a successor may write the files.
    directory: Mutex<Option<PathBuf>>,
    new_edge_signal: Notify,
}

fn read_file<T: DeserializeOwned + Default>(path: &Path) -> T {
    let decode_file = || anyhow::Ok(postcard::from_bytes_exact(&fs::read(path)?)?);
    decode_file().unwrap_or_else(|error| {
        if path.exists() {
            tracing::warn!("cannot load {}: {error}", path.display());
        }
        T::default()
    })
}

impl Archive {
    /// Loads the archive, and from then on saves it periodically.
    pub fn open(data_directory: &Path) -> Arc<Self> {
        let (edges, history) = read_file(&data_directory.join(STATUS_FILE));
        let (traffic, requests) = read_file(&data_directory.join(LAST_MINUTE_FILE));
        let archive = Arc::new(Self {
            history: Mutex::new(history),
            edges: Mutex::new(edges),
            traffic: Mutex::new(traffic),
            requests: Mutex::new(requests),
            directory: Mutex::new(Some(data_directory.into())),
            new_edge_signal: Notify::new(),
        });
        let saver = archive.clone();
        splitkey_link::spawn_supervised(async move {
            loop {
                let _ = timeout(SAVE_INTERVAL, saver.new_edge_signal.notified()).await;
                saver.clone().save_file(false).await;
            }
        });
        archive
    }

    /// After a call with `is_final`, later calls do nothing.
    pub async fn save_file(self: Arc<Self>, is_final: bool) {
        let _ = tokio::task::spawn_blocking(move || {
            let mut directory = self.directory.lock();
            if let Some(directory) = &*directory
                && let Err(error) = self.write_files(directory)
            {
                tracing::warn!(
                    "cannot update the status files in {}: {error}",
                    directory.display()
                );
            }
            directory.take_if(|_| is_final);
        })
        .await;
    }

    fn write_files(&self, directory: &Path) -> anyhow::Result<()> {
        let status = postcard::to_vec(&(&*self.edges.lock(), &*self.history.lock()))?;
        let last_minute = postcard::to_vec(&(&*self.traffic.lock(), &*self.requests.lock()))?;
        for (name, content) in [(STATUS_FILE, status), (LAST_MINUTE_FILE, last_minute)] {
            let path = directory.join(name);
            let temporary_path = path.with_extension("new");
            let mut file = File::create(&temporary_path)?;
            file.write_all(&content)?;
            file.sync_data()?;
            fs::rename(temporary_path, path)?;
        }
        Ok(())
    }

    /// Keeps the newest report of each edge. The ages in `edges` are as of `now`.
    pub(super) fn add_edges(&self, edges: &[EdgeStatus], now: SystemTime) {
        let known = &mut self.edges.lock().0;
        for edge in edges {
            let time = now - Duration::from_secs_f64(edge.heartbeat_age_seconds);
            match known.get_mut(&edge.name) {
                Some((_, known_time)) if *known_time >= time && !edge.is_live => {}
                Some(entry) => *entry = (edge.clone(), time),
                None => {
                    known.insert(edge.name.clone(), (edge.clone(), time));
                    self.new_edge_signal.notify_one();
                }
            }
        }
    }

    /// Returns `current_edges` and, as down, every other known edge that is not revoked. Both the
    /// argument and the result are sorted by name.
    pub(super) fn complete_edges(
        &self,
        mut current_edges: Vec<EdgeStatus>,
        revoked_names: &BTreeSet<String>,
        now: SystemTime,
    ) -> Vec<EdgeStatus> {
        self.add_edges(&current_edges, now);
        let known = &mut self.edges.lock().0;
        known.retain(|name, _| !revoked_names.contains(name));
        let current_names = BTreeSet::from_iter(current_edges.iter().map(|edge| &edge.name));
        let absent_edges = (known.values()).filter(|(edge, _)| !current_names.contains(&edge.name));
        let absent_edges = Vec::from_iter(absent_edges.map(|(edge, time)| EdgeStatus {
            is_live: false,
            sent_bytes_per_second: 0,
            heartbeat_age_seconds: now.duration_since(*time).unwrap_or_default().as_secs_f64(),
            ..edge.clone()
        }));
        current_edges.extend(absent_edges);
        current_edges.sort_by(|left, right| left.name.cmp(&right.name));
        current_edges
    }
}
