//! The status's data that must outlive an origin: the edges that it has known, and the last hour's
//! rates. Both are saved in `data_directory` and copied from the other origins.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_admin_api::history::RateHistory;
use splitkey_link::fleet::EdgeStatus;
use tokio::{sync::Notify, time::timeout};

const SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// Each edge's last report and the time of its heartbeat, by name.
#[derive(Default, Serialize, Deserialize)]
struct KnownEdges(BTreeMap<String, (EdgeStatus, SystemTime)>);

pub(crate) struct Archive {
    pub(super) history: Mutex<RateHistory>,
    edges: Mutex<KnownEdges>,
    /// `None` once a successor may write the file.
    path: Mutex<Option<PathBuf>>,
    new_edge_signal: Notify,
}

impl Archive {
    /// Loads the archive, and from then on saves it periodically.
    pub fn open(data_directory: &Path) -> Arc<Self> {
        let path = data_directory.join("status-1");
        let read_file = || anyhow::Ok(postcard::from_bytes_exact(&fs::read(&path)?)?);
        let (edges, history) = read_file().unwrap_or_else(|error| {
            if path.exists() {
                tracing::warn!("cannot load {}: {error}", path.display());
            }
            Default::default()
        });
        let archive = Arc::new(Self {
            history: Mutex::new(history),
            edges: Mutex::new(edges),
            path: Mutex::new(Some(path)),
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
            let mut path = self.path.lock();
            if let Some(path) = &*path
                && let Err(error) = self.write_file(path)
            {
                tracing::warn!("cannot update {}: {error}", path.display());
            }
            path.take_if(|_| is_final);
        })
        .await;
    }

    fn write_file(&self, path: &Path) -> io::Result<()> {
        let content = postcard::to_vec(&(&*self.edges.lock(), &*self.history.lock()))
            .expect("the archive has a postcard encoding");
        let temporary_path = path.with_extension("new");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&content)?;
        file.sync_data()?;
        fs::rename(temporary_path, path)
    }

    /// Keeps the newest report of each edge. The ages in `edges` are as of `now`.
    pub(super) fn add_edges(&self, edges: &[EdgeStatus], now: SystemTime) {
        let known = &mut self.edges.lock().0;
        for edge in edges {
            let time = now - Duration::from_secs_f64(edge.heartbeat_age_seconds);
            match known.get(&edge.name) {
                Some((_, known_time)) if *known_time >= time && !edge.is_live => continue,
                Some(_) => {}
                None => self.new_edge_signal.notify_one(),
            }
            known.insert(edge.name.clone(), (edge.clone(), time));
        }
    }

    /// Returns `current_edges` and, as down, every other known edge that is not revoked.
    pub(super) fn complete_edges(
        &self,
        mut current_edges: Vec<EdgeStatus>,
        revoked_names: &BTreeSet<String>,
        now: SystemTime,
    ) -> Vec<EdgeStatus> {
        self.add_edges(&current_edges, now);
        let known = &mut self.edges.lock().0;
        known.retain(|name, _| !revoked_names.contains(name));
        let current_names = BTreeSet::from_iter(current_edges.iter().map(|edge| edge.name.clone()));
        let absent_edges = (known.values()).filter(|(edge, _)| !current_names.contains(&edge.name));
        current_edges.extend(absent_edges.map(|(edge, time)| EdgeStatus {
            is_live: false,
            sent_bytes_per_second: 0,
            heartbeat_age_seconds: now.duration_since(*time).unwrap_or_default().as_secs_f64(),
            ..edge.clone()
        }));
        current_edges
    }
}
