//! Writes the catalog's new pages, finds the unreadable ones, repairs those from memory or from other origins,
//! and collects the unused ones.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use splitkey_link::{Endpoint, wait_for_tick};
use splitkey_pages::{Export, PageHash, PageScrub, PageStore};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    Catalog, messages::Request, metrics::METRICS, node::Node, storage::MIN_PERIODIC_SAVE_INTERVAL,
    types::get_newest_members,
};

pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const SAVE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const COLLECTION_RETRY_INTERVAL: Duration = Duration::from_secs(10);
const PAGE_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A store that has needed this many repairs is replaced, because a scan finds one damaged page at a time.
const MAX_REPAIRED_PAGE_COUNT: usize = 16;

const SCRUB_BATCH_LENGTH: usize = 32;
/// The bytes that a page counts toward the scrub rate, since each one costs a seek.
const PAGE_SCRUB_COST: usize = 64 << 10;

/// A stopping runtime waits for its blocking tasks.
struct CancelCollectionOnDrop(Option<Arc<PageStore>>);

impl Drop for CancelCollectionOnDrop {
    fn drop(&mut self) {
        self.0.as_deref().map(PageStore::stop_collections);
    }
}

pub(super) async fn run_blocking<T: Send + 'static>(run: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(run).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is stopping.
        Err(_) => std::future::pending().await,
    }
}

/// Dropping the future calls [`PageStore::stop_collections`], which must end `run`.
async fn run_until_stopped<T: Send + 'static>(
    store: Arc<PageStore>,
    run: fn(&PageStore) -> T,
) -> T {
    let mut guard = CancelCollectionOnDrop(Some(store.clone()));
    let result = run_blocking(move || run(&store)).await;
    guard.0 = None;
    result
}

impl Catalog {
    /// Reads each page that a start would need from the disk, and has the damaged ones repaired.
    /// `bytes_per_second` must not be 0.
    pub async fn scrub_pages(&self, bytes_per_second: u64) {
        let state = self.node.storage.state.clone();
        let mut remaining = run_blocking(move || PageScrub::new(state.get_saved_manifest()?)).await;
        while let Some(mut scrub) = remaining {
            let page_count;
            (page_count, remaining) = run_blocking(move || {
                let page_count = scrub.verify_pages(SCRUB_BATCH_LENGTH);
                (page_count, (page_count > 0).then_some(scrub))
            })
            .await;
            let cost = (page_count * PAGE_SCRUB_COST) as f64;
            sleep(Duration::from_secs_f64(cost / bytes_per_second as f64)).await;
        }
    }
}

impl Node {
    /// Bounds the memory of new pages, and the entries that a start applies again. Never returns.
    pub(super) async fn run_page_saving(&self) {
        let (state, mut states) = (&self.storage.state, self.storage.state.subscribe_applied());
        loop {
            // Raft may be about to write the same state.
            wait_for_tick(SAVE_CHECK_INTERVAL).await;
            states.mark_unchanged();
            match state.is_save_due() {
                true => drop(state.save_state().await),
                false if state.has_unsaved_changes() => {
                    drop(timeout(MIN_PERIODIC_SAVE_INTERVAL, states.changed()).await)
                }
                false => drop(states.changed().await),
            }
        }
    }

    /// Never returns.
    pub(super) async fn run_page_collection(&self) {
        let store = self.storage.state.pages.get_current().store;
        // A damaged store shows at its first read.
        let _ = run_until_stopped(store, PageStore::preload_indexes).await;
        // A replaced process defers both this and collections until it has drained.
        loop {
            let store = self.storage.state.pages.get_current().store;
            if run_blocking(move || store.empty_inherited_log()).await {
                break;
            }
            wait_for_tick(CHECK_INTERVAL).await;
        }
        let mut states = self.storage.state.subscribe_applied();
        loop {
            let store = self.storage.state.pages.get_current().store;
            if !store.is_collection_due() {
                drop(store);
                let _ = states.changed().await;
                wait_for_tick(CHECK_INTERVAL).await;
                continue;
            }
            match run_until_stopped(store, PageStore::collect_garbage).await {
                Ok(page_count) => {
                    tracing::debug!(page_count, "collected the catalog's unused pages")
                }
                Err(error) => {
                    if error.kind() != io::ErrorKind::Interrupted {
                        tracing::warn!("cannot collect the catalog's unused pages: {error}");
                    }
                    sleep(COLLECTION_RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Also updates the metrics of the page store. Never returns.
    pub(super) async fn run_page_repair(&self) {
        let (state, mut repaired_count, mut counted_reads) = (&self.storage.state, 0, 0);
        loop {
            wait_for_tick(CHECK_INTERVAL).await;
            let statistics = state.pages.get_current().store.get_statistics();
            METRICS.page_cache_bytes.set(statistics.cached_size as i64);
            METRICS.page_store_bytes.set(statistics.stored_size as i64);
            (METRICS.page_reads).inc_by(statistics.read_count.saturating_sub(counted_reads));
            counted_reads = statistics.read_count;
            let mut unreadable_count = 0;
            for store in state.pages.list_open() {
                if store.has_unreadable_pages() {
                    METRICS.disk_errors.inc();
                    unreadable_count += self.repair_pages(store, &mut repaired_count).await.len();
                }
            }
            METRICS.unreadable_pages.set(unreadable_count as i64);
        }
    }

    pub(super) fn list_peers(&self) -> Vec<Endpoint> {
        let membership = self.storage.state.get_applied().progress.membership.clone();
        let members = get_newest_members(membership.membership()).into_values();
        let mut peers = Vec::from_iter(members.map(|(_, member)| member.endpoint.clone()));
        peers.extend(self.transport.configured.iter().cloned());
        peers.retain(|peer| peer.name != self.endpoint.name);
        peers.sort_by(|left, right| left.name.cmp(&right.name));
        peers.dedup_by(|left, right| left.name == right.name);
        peers
    }

    /// Returns the records of some of `hashes`, from `peer` or else from the cache of `store`.
    async fn request_pages(
        &self,
        store: &Arc<PageStore>,
        peer: Option<&Endpoint>,
        hashes: Vec<PageHash>,
    ) -> Vec<Bytes> {
        let Some(peer) = peer else {
            let store = store.clone();
            return run_blocking(move || store.encode_cached_pages(&hashes)).await;
        };
        let request = Request::GetPages(hashes);
        let reply = (self.transport).call::<Vec<Bytes>>(peer, &request, PAGE_REQUEST_TIMEOUT);
        reply.await.unwrap_or_default()
    }

    /// Returns the pages that remain unreadable. `repaired_count` is that of the current store.
    pub(super) async fn repair_pages(
        &self,
        store: Arc<PageStore>,
        repaired_count: &mut usize,
    ) -> Vec<PageHash> {
        let recheck_pages = || {
            let store = store.clone();
            run_blocking(move || store.recheck_unreadable_pages())
        };
        let (mut hashes, peers) = (recheck_pages().await, self.list_peers());
        let (mut is_malformed, initial_count) = (false, hashes.len());
        // `None` is this origin's memory.
        for peer in [None].into_iter().chain(peers.iter().map(Some)) {
            if hashes.is_empty() {
                break;
            }
            let records = self.request_pages(&store, peer, hashes.clone()).await;
            if !records.is_empty() {
                let (page_count, store) = (records.len(), store.clone());
                let source = peer.map_or("memory", |peer| &peer.name);
                tracing::warn!(page_count, source, "repairing pages of the catalog");
                if let Err(error) = run_blocking(move || store.repair_pages(records)).await {
                    tracing::error!("cannot write repaired pages of the catalog: {error}");
                    is_malformed |= error.kind() == io::ErrorKind::InvalidData;
                }
                hashes = recheck_pages().await;
            }
        }
        store.set_lost_pages(hashes.clone());
        let state = self.storage.state.clone();
        if Arc::ptr_eq(&store, &state.pages.get_current().store) {
            *repaired_count += initial_count.saturating_sub(hashes.len());
            // A sole origin could never fill a new store while a page is lost.
            let can_fill_store = hashes.is_empty() || !self.is_only_member();
            if is_malformed || (can_fill_store && *repaired_count >= MAX_REPAIRED_PAGE_COUNT) {
                *repaired_count = 0;
                run_blocking(move || state.pages.replace_damaged_store()).await;
            }
        }
        hashes
    }

    /// Returns those of the pages that this origin has, including any that no snapshot has written yet.
    pub(super) async fn find_pages(&self, hashes: Vec<PageHash>) -> anyhow::Result<Vec<Bytes>> {
        let stored = self.storage.state.get_applied().catalog.to_stored_state();
        let export = run_blocking(move || Export::new(stored)).await?;
        // The applied state may share no page with the snapshot that the requester is installing.
        let stores = self.storage.state.pages.list_open();
        let find_records = move || match export.find_records(&hashes, stores.clone()) {
            // The only intact copy may be in this origin's memory.
            records if records.is_empty() => stores[0].encode_cached_pages(&hashes),
            records => records,
        };
        Ok(run_blocking(find_records).await)
    }
}
