//! The small blobs that have left this origin's site, so that each is pushed to an edge only once,
//! and the *holder* of each: the edge that it was pushed to.
//!
//! The origins of a site tell each other asynchronously. A late or lost message costs one more copy.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use splitkey_catalog::ClusterView;
use splitkey_link::{
    Endpoint, Role,
    frame::MAX_ORIGIN_PAYLOAD,
    rpc::{self, Limits, Route, Routes, Rpc},
};
use splitkey_store::BlobRef;
use tokio::{
    sync::{Notify, broadcast, broadcast::error::TryRecvError, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::published::{SHARD_COUNT, compute_fingerprint, get_shard_index};
use crate::metrics::METRICS;

/// The shortest time between two reports to one origin.
const REPORT_INTERVAL: Duration = Duration::from_millis(25);
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// An origin that falls further behind is sent the whole set again.
const MAX_REPORT_LENGTH: usize = 16_384;

pub(crate) fn is_pushable(blob: BlobRef) -> bool {
    (1..=MAX_ORIGIN_PAYLOAD as u64).contains(&blob.size)
}

/// An index of `Holders::names`. Index 0 stands for a blob that left by fill.
type HolderIndex = u32;
/// A blob's fingerprint and its holder.
type SentBlob = (u64, HolderIndex);

/// Takes the sender's region, and fingerprints by the name of their holder, which may be empty.
/// Returns whether the receiver is in that region.
struct ReportSentBlobs;

impl Rpc for ReportSentBlobs {
    const ROUTE: Route = Route {
        path: "/origin/fill/sent",
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    };
    type Request = (Option<String>, Vec<(String, Vec<u64>)>);
    type Reply = bool;
}

#[derive(Clone)]
pub struct SentBlobs(Arc<State>);

struct State {
    shards: [Mutex<Shard>; SHARD_COUNT],
    holders: Mutex<Holders>,
    own_blobs: broadcast::Sender<SentBlob>,
    report_signal: Notify,
}

type Shard = FxHashMap<u64, HolderIndex>;

struct Holders {
    names: Vec<Arc<str>>,
    indexes: HashMap<Arc<str>, HolderIndex>,
}

impl Default for SentBlobs {
    fn default() -> Self {
        Self(Arc::new(State {
            shards: std::array::from_fn(|_| Mutex::default()),
            holders: Mutex::new(Holders {
                names: vec!["".into()],
                indexes: [("".into(), 0)].into(),
            }),
            own_blobs: broadcast::Sender::new(MAX_REPORT_LENGTH),
            report_signal: Notify::new(),
        }))
    }
}

impl SentBlobs {
    pub(crate) fn contains(&self, blob: BlobRef) -> bool {
        let fingerprint = compute_fingerprint(blob);
        self.get_shard(fingerprint)
            .lock()
            .contains_key(&fingerprint)
    }

    /// Records that edge `edge_name` is about to get `blob`. If no edge has yet, returns the result of
    /// `try_push`, and otherwise false.
    pub(crate) fn record_blob(
        &self,
        blob: BlobRef,
        edge_name: &str,
        try_push: impl FnOnce() -> bool,
    ) -> bool {
        let fingerprint = compute_fingerprint(blob);
        let get_holder = || self.intern_name(if try_push() { edge_name } else { "" });
        let Some(holder) = self.insert_fingerprint(fingerprint, get_holder) else {
            return false;
        };
        let _ = self.0.own_blobs.send((fingerprint, holder));
        holder != 0
    }

    fn insert_fingerprint(
        &self,
        fingerprint: u64,
        get_holder: impl FnOnce() -> HolderIndex,
    ) -> Option<HolderIndex> {
        let mut shard = self.get_shard(fingerprint).lock();
        let Entry::Vacant(entry) = shard.entry(fingerprint) else {
            return None;
        };
        METRICS.sent_blobs.inc();
        Some(*entry.insert(get_holder()))
    }

    /// Returns the edge that `blob` was pushed to, unless this origin has since filled it.
    pub(super) async fn find_holder(&self, blob: BlobRef) -> Option<Arc<str>> {
        // Except for a prefetch, an edge asks for a blob only after an origin has recorded it.
        let wait_for_report = async {
            while let report = self.0.report_signal.notified()
                && !self.contains(blob)
            {
                report.await;
            }
        };
        if self.0.own_blobs.receiver_count() > 0 {
            let _ = timeout(2 * REPORT_INTERVAL, wait_for_report).await;
        }
        self.get_holder(blob)
    }

    /// [`Self::find_holder`] without the wait for other origins' reports.
    pub(crate) fn get_holder(&self, blob: BlobRef) -> Option<Arc<str>> {
        let fingerprint = compute_fingerprint(blob);
        let holder = *self.get_shard(fingerprint).lock().get(&fingerprint)?;
        (holder != 0).then(|| self.get_name(holder))
    }

    pub(super) fn record_fill(&self, blob: BlobRef) {
        self.record_blob(blob, "", || false);
        let fingerprint = compute_fingerprint(blob);
        (self.get_shard(fingerprint).lock().entry(fingerprint)).and_modify(|holder| *holder = 0);
    }

    pub(super) fn retain_fingerprints(&self, is_retained: impl Fn(u64) -> bool) {
        for shard in &self.0.shards {
            let mut shard = shard.lock();
            let expired = shard.extract_if(|fingerprint, _| !is_retained(*fingerprint));
            METRICS.sent_blobs.sub(expired.count() as i64);
        }
    }

    fn intern_name(&self, name: &str) -> HolderIndex {
        let Holders { names, indexes } = &mut *self.0.holders.lock();
        indexes.get(name).copied().unwrap_or_else(|| {
            names.push(name.into());
            *indexes
                .entry(name.into())
                .or_insert(names.len() as HolderIndex - 1)
        })
    }

    fn get_name(&self, holder: HolderIndex) -> Arc<str> {
        self.0.holders.lock().names[holder as usize].clone()
    }

    fn get_shard(&self, fingerprint: u64) -> &Mutex<Shard> {
        &self.0.shards[get_shard_index(fingerprint)]
    }

    /// Starts reporting to the other origins of `region`, and returns the route for their reports.
    pub(crate) fn start_exchange(
        &self,
        own_name: String,
        region: Option<String>,
        client: rpc::Client,
        mut views: watch::Receiver<ClusterView>,
    ) -> Routes {
        let reporter = Arc::new(Reporter {
            blobs: self.clone(),
            region: region.clone(),
            client,
        });
        splitkey_link::spawn_supervised(async move {
            // A restarted origin has a new node ID, and so is sent the whole set.
            let mut tasks = HashMap::new();
            loop {
                let members = views.borrow_and_update().members.clone().into_iter();
                let peers = members.filter(|member| member.endpoint.name != own_name);
                tasks = HashMap::from_iter(peers.map(|peer| {
                    let task = tasks.remove(&peer.node_id).unwrap_or_else(|| {
                        AbortOnDropHandle::new(tokio::spawn(
                            reporter.clone().serve_peer(peer.endpoint),
                        ))
                    });
                    (peer.node_id, task)
                }));
                if views.changed().await.is_err() {
                    return;
                }
            }
        });
        let blobs = self.clone();
        Routes::default().add_rpc(ReportSentBlobs, async move |_, (peer_region, report)| {
            if peer_region != region {
                return Ok(false);
            }
            for (name, fingerprints) in report {
                let holder = blobs.intern_name(&name);
                for fingerprint in fingerprints {
                    blobs.insert_fingerprint(fingerprint, || holder);
                }
            }
            blobs.0.report_signal.notify_waiters();
            Ok(true)
        })
    }
}

struct Reporter {
    blobs: SentBlobs,
    region: Option<String>,
    client: rpc::Client,
}

impl Reporter {
    async fn serve_peer(self: Arc<Self>, peer: Endpoint) {
        while let Err(error) = self.send_reports(&peer).await {
            tracing::debug!(%peer, "cannot report sent blobs: {error:#}");
            sleep(RETRY_DELAY).await;
        }
    }

    /// Sends the whole set and then each addition. Succeeds if `peer` is in another region.
    async fn send_reports(&self, peer: &Endpoint) -> anyhow::Result<()> {
        if !self.send_report(peer, Vec::new()).await? {
            return Ok(());
        }
        let mut additions = self.blobs.0.own_blobs.subscribe();
        let mut report = Vec::new();
        for shard in &self.blobs.0.shards {
            report.extend(shard.lock().clone());
            if report.len() >= MAX_REPORT_LENGTH {
                take_additions(&mut additions, &mut report)?;
                self.send_report(peer, std::mem::take(&mut report)).await?;
            }
        }
        loop {
            take_additions(&mut additions, &mut report)?;
            let (result, ()) = tokio::join!(self.send_report(peer, report), sleep(REPORT_INTERVAL));
            result?;
            report = vec![additions.recv().await?];
        }
    }

    async fn send_report(&self, peer: &Endpoint, report: Vec<SentBlob>) -> anyhow::Result<bool> {
        let mut groups = FxHashMap::<_, Vec<_>>::default();
        for (fingerprint, holder) in report {
            groups.entry(holder).or_default().push(fingerprint);
        }
        let groups = (groups.into_iter())
            .map(|(holder, fingerprints)| (self.blobs.get_name(holder).to_string(), fingerprints));
        let request = (self.region.clone(), groups.collect());
        let reply = self.client.invoke(ReportSentBlobs, peer, &request);
        Ok(timeout(REPORT_TIMEOUT, reply).await??)
    }
}

fn take_additions(
    additions: &mut broadcast::Receiver<SentBlob>,
    report: &mut Vec<SentBlob>,
) -> Result<(), TryRecvError> {
    for _ in 0..additions.len() {
        report.push(additions.try_recv()?);
    }
    Ok(())
}
