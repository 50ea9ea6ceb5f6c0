//! What has left the origins, and its *holder*: the edge that a small blob was pushed to, or that last
//! received a segment of a larger one. Other edges are sent to the holder, so that a small blob leaves each
//! site of origins once, and any other segment leaves all origins once.
//!
//! The origins tell each other asynchronously. A late or lost message costs one more copy.

mod contention;
mod file;
mod interval;

use std::{
    collections::{HashMap, hash_map::Entry},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use splitkey_catalog::ClusterView;
use splitkey_link::{
    Endpoint, Role,
    fill::FillUnit,
    frame::MAX_ORIGIN_PAYLOAD,
    rpc::{self, Limits, Route, Routes, Rpc},
};
use splitkey_store::{BlobRef, SEGMENT_SIZE, Segment};
use tokio::{
    sync::{Notify, broadcast, broadcast::error::TryRecvError, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use self::{
    contention::Contention,
    interval::{MIN_INTERVAL, ReportInterval},
};
use super::published::compute_fingerprint;
use crate::metrics::METRICS;

/// Shards keep the growth of a set of millions from blocking lookups.
const SHARD_COUNT: usize = 256;
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// An origin that falls further behind is sent the whole set again.
const MAX_REPORT_LENGTH: usize = 16_384;
const MAX_SAMPLE_COUNT: u64 = 32;

pub(crate) fn is_pushable(blob: BlobRef) -> bool {
    (1..=MAX_ORIGIN_PAYLOAD as u64).contains(&blob.size)
}

/// Names a segment. It is packed so that an entry with its holder takes 16 bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(C, packed(4))]
struct Key {
    /// Of the blob.
    fingerprint: u64,
    /// 0 for a pushable blob, and otherwise the segment's index plus 1.
    segment_number: u32,
}

impl Key {
    fn from_segment(Segment { blob, index }: Segment) -> Self {
        Self {
            fingerprint: compute_fingerprint(blob),
            segment_number: index as u32 + u32::from(!is_pushable(blob)),
        }
    }

    fn from_blob(blob: BlobRef) -> Self {
        Self::from_segment(Segment { blob, index: 0 })
    }

    fn is_pushable(self) -> bool {
        self.segment_number == 0
    }
}

/// An index of `Holders::names`. Index 0 stands for a pushable blob that left by fill.
type HolderIndex = u32;
type SentSegment = (Key, HolderIndex);
/// Keys by the name of their holder, which may be empty.
type Report = Vec<(String, Vec<Key>)>;

/// Takes the sender's region, and returns whether the receiver is in that region.
struct ReportSentBlobs;

impl Rpc for ReportSentBlobs {
    const ROUTE: Route = Route {
        path: "/origin/fill/sent",
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    };
    type Request = (Option<String>, Report);
    type Reply = bool;
}

#[derive(Clone)]
pub struct SentBlobs(Arc<State>);

struct State {
    shards: [Mutex<Shard>; SHARD_COUNT],
    holders: Mutex<Holders>,
    /// The file has one receiver, and each other origin has one.
    additions: broadcast::Sender<SentSegment>,
    interval: ReportInterval,
    contention: Contention,
    report_signal: Notify,
    /// Held while the file is replaced.
    is_file_closed: tokio::sync::Mutex<bool>,
}

type Shard = FxHashMap<Key, HolderIndex>;

struct Holders {
    names: Vec<Arc<str>>,
    indexes: HashMap<Arc<str>, HolderIndex>,
}

impl Default for SentBlobs {
    fn default() -> Self {
        Self(Arc::new(State {
            shards: std::array::from_fn(|_| Mutex::default()),
            is_file_closed: Default::default(),
            holders: Mutex::new(Holders {
                names: vec!["".into()],
                indexes: [("".into(), 0)].into(),
            }),
            additions: broadcast::Sender::new(MAX_REPORT_LENGTH),
            interval: ReportInterval::default(),
            contention: Contention::default(),
            report_signal: Notify::new(),
        }))
    }
}

impl SentBlobs {
    pub(crate) fn contains(&self, blob: BlobRef) -> bool {
        self.contains_segment(Segment { blob, index: 0 })
    }

    /// Judges a `range` of more than [`MAX_SAMPLE_COUNT`] segments by that many evenly spaced ones.
    pub(crate) fn has_sent_all(&self, blob: BlobRef, range: &Range<u64>) -> bool {
        let first_index = range.start / SEGMENT_SIZE;
        let segment_count = range.end.div_ceil(SEGMENT_SIZE) - first_index;
        let sample_count = segment_count.min(MAX_SAMPLE_COUNT);
        (0..sample_count).all(|sample| {
            let offset = (first_index + sample * segment_count / sample_count) * SEGMENT_SIZE;
            self.contains_segment(Segment::from_offset(blob, offset))
        })
    }

    /// Records the whole segments of a `range` that an edge has delivered. Those that it did not fill are
    /// from its cache, and their record was lost, as in a restore. They get no holder, and are not reported.
    pub(crate) fn record_delivery(&self, blob: BlobRef, range: Range<u64>) {
        let end_index = match range.end == blob.size {
            true => blob.size.div_ceil(SEGMENT_SIZE),
            false => range.end / SEGMENT_SIZE,
        };
        for index in range.start.div_ceil(SEGMENT_SIZE)..end_index {
            let key = Key::from_segment(Segment::from_offset(blob, index * SEGMENT_SIZE));
            if !key.is_pushable() {
                self.get_shard(key).lock().entry(key).or_default();
            }
        }
    }

    pub(crate) fn contains_segment(&self, segment: Segment) -> bool {
        let key = Key::from_segment(segment);
        self.get_shard(key).lock().contains_key(&key)
    }

    /// Records that edge `edge_name` is about to get `blob`. If no edge has yet, returns the result of
    /// `try_push`, and otherwise false.
    pub(crate) fn record_blob(
        &self,
        blob: BlobRef,
        edge_name: &str,
        try_push: impl FnOnce() -> bool,
    ) -> bool {
        let key = Key::from_blob(blob);
        let get_holder = || {
            let is_pushed = self.0.contention.allow_push(key.fingerprint) && try_push();
            self.intern_name(if is_pushed { edge_name } else { "" })
        };
        let Some(holder) = self.insert_key(key, get_holder) else {
            return false;
        };
        let _ = self.0.additions.send((key, holder));
        match holder {
            // The edge's fill may wait for the report at another origin.
            0 => self.0.interval.expedite_reports(),
            _ => self.0.interval.record_push(),
        }
        holder != 0
    }

    /// A pushable blob keeps its first holder, and returns `None` if it has one.
    fn insert_key(
        &self,
        key: Key,
        get_holder: impl FnOnce() -> HolderIndex,
    ) -> Option<HolderIndex> {
        let mut shard = self.get_shard(key).lock();
        let entry = shard.entry(key);
        if key.is_pushable() {
            if let Entry::Occupied(_) = entry {
                return None;
            }
            METRICS.sent_blobs.inc();
        }
        Some(*entry.insert_entry(get_holder()).get())
    }

    /// A pushable blob has no holder once this origin has filled it.
    pub(super) async fn find_holder(&self, segment: Segment) -> Option<Arc<str>> {
        // Except for a prefetch, an edge asks for a pushable blob only after an origin has recorded it.
        let wait_for_report = async {
            while let report = self.0.report_signal.notified()
                && !self.contains(segment.blob)
            {
                report.await;
            }
        };
        if is_pushable(segment.blob) && self.0.additions.receiver_count() > 1 {
            let _ = timeout(2 * MIN_INTERVAL, wait_for_report).await;
        }
        self.get_holder_of_key(Key::from_segment(segment))
    }

    /// [`Self::find_holder`] of a pushable blob, without the wait for other origins' reports.
    pub(crate) fn get_holder(&self, blob: BlobRef) -> Option<Arc<str>> {
        self.get_holder_of_key(Key::from_blob(blob))
    }

    fn get_holder_of_key(&self, key: Key) -> Option<Arc<str>> {
        let holder = *self.get_shard(key).lock().get(&key)?;
        (holder != 0).then(|| self.get_name(holder))
    }

    /// Records that `unit` is on its way to edge `edge_name`.
    pub(super) fn record_fill(&self, unit: FillUnit, edge_name: &str) {
        let key = Key::from_segment(unit.segment());
        if key.is_pushable() {
            self.record_blob(unit.segment().blob, "", || false);
            (self.get_shard(key).lock().entry(key)).and_modify(|holder| *holder = 0);
        } else if !unit.is_excerpt() {
            let holder = self.intern_name(edge_name);
            if self.get_shard(key).lock().insert(key, holder) != Some(holder) {
                let _ = self.0.additions.send((key, holder));
                self.0.interval.expedite_reports();
            }
        }
    }

    pub(super) fn list_fingerprints(&self) -> FxHashSet<u64> {
        let mut fingerprints = FxHashSet::default();
        for shard in &self.0.shards {
            fingerprints.extend(shard.lock().keys().map(|key| key.fingerprint));
        }
        fingerprints
    }

    pub(super) fn remove_fingerprints(&self, fingerprints: &FxHashSet<u64>) {
        for shard in &self.0.shards {
            let mut shard = shard.lock();
            let expired = shard.extract_if(|key, _| fingerprints.contains(&{ key.fingerprint }));
            let blob_count = expired.filter(|(key, _)| key.is_pushable()).count();
            METRICS.sent_blobs.sub(blob_count as i64);
        }
    }

    fn encode_report(&self, segments: impl Iterator<Item = SentSegment>) -> Report {
        let mut groups = FxHashMap::<_, Vec<_>>::default();
        for (key, holder) in segments {
            groups.entry(holder).or_default().push(key);
        }
        (groups.into_iter())
            .map(|(holder, keys)| (self.get_name(holder).to_string(), keys))
            .collect()
    }

    fn apply_report(&self, report: Report) {
        for (name, keys) in report {
            let holder = self.intern_name(&name);
            for key in keys {
                if self.insert_key(key, || holder).is_none() {
                    self.0.interval.record_duplicate();
                    let first_holder = self.get_shard(key).lock().get(&key).copied();
                    if holder != 0
                        && first_holder.is_some_and(|first| first != 0 && first != holder)
                    {
                        self.0.contention.record_duplicate();
                    }
                }
            }
        }
        self.0.report_signal.notify_waiters();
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

    fn get_shard(&self, key: Key) -> &Mutex<Shard> {
        &self.0.shards[(key.fingerprint >> 56) as usize % SHARD_COUNT]
    }

    /// Starts reporting to the other origins, and returns the route for their reports.
    pub(crate) fn start_exchange(
        &self,
        own_name: String,
        region: Option<String>,
        client: rpc::Client,
        mut views: watch::Receiver<ClusterView>,
    ) -> Routes {
        self.0.contention.set_own_name(&own_name);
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
                        AbortOnDropHandle::new(splitkey_link::spawn_supervised(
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
            blobs.apply_report(report);
            Ok(peer_region == region)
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

    /// Sends the whole set and then each addition, until it fails. Pushable blobs stay in their region.
    async fn send_reports(&self, peer: &Endpoint) -> anyhow::Result<()> {
        let is_in_region = self.send_report(peer, Vec::new()).await?;
        let _registration = is_in_region.then(|| self.blobs.0.contention.register_peer(&peer.name));
        let send_segments = async |segments: Vec<SentSegment>| {
            let segments =
                (segments.into_iter()).filter(|(key, _)| is_in_region || !key.is_pushable());
            let report = self.blobs.encode_report(segments);
            if !report.is_empty() {
                self.send_report(peer, report).await?;
            }
            anyhow::Ok(())
        };
        let mut additions = self.blobs.0.additions.subscribe();
        let mut report = Vec::new();
        for shard in &self.blobs.0.shards {
            report.extend(shard.lock().clone());
            if report.len() >= MAX_REPORT_LENGTH {
                take_additions(&mut additions, &mut report)?;
                send_segments(std::mem::take(&mut report)).await?;
            }
        }
        loop {
            let wait = self.blobs.0.interval.start_wait();
            take_additions(&mut additions, &mut report)?;
            send_segments(report).await?;
            wait.await;
            report = vec![additions.recv().await?];
        }
    }

    async fn send_report(&self, peer: &Endpoint, report: Report) -> anyhow::Result<bool> {
        let request = (self.region.clone(), report);
        let reply = self.client.invoke(ReportSentBlobs, peer, &request);
        Ok(timeout(REPORT_TIMEOUT, reply).await??)
    }
}

fn take_additions(
    additions: &mut broadcast::Receiver<SentSegment>,
    report: &mut Vec<SentSegment>,
) -> Result<(), TryRecvError> {
    for _ in 0..additions.len() {
        report.push(additions.try_recv()?);
    }
    Ok(())
}
