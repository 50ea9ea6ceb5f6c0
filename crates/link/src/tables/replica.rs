//! Brings a follower's copy of one table to the versions that the origins announce.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::{sync::watch, time::sleep};

use super::messages::TableVersions;
use crate::{Endpoint, rpc::Client};

/// An origin that announces a version after `n` others is asked after `n * n` times this.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
/// An origin without a quorum announces its last version for as long as that lasts.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
/// After an update, the other origins have this long to announce it before the copy is compared with them.
const COMPARISON_DELAY: Duration = Duration::from_secs(2);

/// A follower's copy of a table.
pub trait Table: Send + Sync {
    fn select_version(&self, versions: &TableVersions) -> u64;

    /// Tells whether an origin with `version` has nothing to add.
    fn has_version(&self, version: u64) -> bool;

    /// Runs concurrently for different origins, and must never take the copy back to an earlier state.
    fn fetch_update<'a>(
        &'a self,
        client: &'a Client,
        origin: &'a Endpoint,
    ) -> BoxFuture<'a, anyhow::Result<()>>;
}

/// `None` stands for unknown versions, so that every table counts as changed.
pub(super) type Announcement = Option<TableVersions>;

pub(super) struct Replica {
    table: Arc<dyn Table>,
    /// Notifies after each update. False until the copy has equaled an origin's table.
    pub is_loaded: watch::Sender<bool>,
    /// One for each origin that is being asked, or waits for its turn.
    pending_versions: Mutex<Vec<Weak<u64>>>,
}

impl Replica {
    pub fn new(table: Arc<dyn Table>) -> Self {
        Self {
            table,
            is_loaded: watch::Sender::default(),
            pending_versions: Mutex::default(),
        }
    }

    /// Fetches from `origin` while the copy lacks its announced version. No origin waits for another
    /// one's reply, so one that is silent or behind delays nothing. Never returns.
    pub async fn follow_origin(
        &self,
        client: &Client,
        origin: &Endpoint,
        mut announcements: watch::Receiver<Announcement>,
    ) {
        let select_version = |announcements: &mut watch::Receiver<Announcement>| {
            (announcements.borrow_and_update()).map(|versions| self.table.select_version(&versions))
        };
        let has_version = |version: Option<u64>| version.is_some_and(|v| self.table.has_version(v));
        let (mut updates, mut retry_delay) = (self.is_loaded.subscribe(), MIN_RETRY_DELAY);
        let _ = announcements.changed().await;
        loop {
            let (mut version, mut is_fetched) = (select_version(&mut announcements), false);
            if !has_version(version) {
                let _turn = self.wait_for_turn(version).await;
                version = select_version(&mut announcements);
                if !has_version(version) {
                    match self.table.fetch_update(client, origin).await {
                        Ok(()) => (_, is_fetched) = (self.is_loaded.send_replace(true), true),
                        // The node's other requests report an unreachable origin.
                        Err(error) => tracing::debug!(%origin, "cannot fetch a table: {error:#}"),
                    }
                }
            }
            updates.mark_unchanged();
            if has_version(version) || version.is_none() && is_fetched {
                (self.is_loaded).send_if_modified(|is_loaded| !std::mem::replace(is_loaded, true));
                retry_delay = MIN_RETRY_DELAY;
                // A table can return to this origin's version before the origin announces the one between.
                let update = async {
                    let _ = updates.changed().await;
                    sleep(COMPARISON_DELAY).await
                };
                tokio::select! {
                    _ = announcements.changed() => {}
                    () = update, if version.is_some() => {}
                }
            } else {
                let delay = retry_delay.mul_f64(rand::random_range(0.5..1.0));
                let _ = tokio::time::timeout(delay, announcements.changed()).await;
                retry_delay = (2 * retry_delay).min(match *self.is_loaded.borrow() {
                    true => MAX_RETRY_DELAY,
                    false => MAX_FIRST_RETRY_DELAY,
                });
            }
        }
    }

    /// All origins announce a change at the same time, and one fetch is usually enough. The result
    /// delays later callers until it is dropped.
    async fn wait_for_turn(&self, version: Option<u64>) -> Option<Arc<u64>> {
        let turn = Arc::new(version?);
        let earlier_count = {
            let mut versions = self.pending_versions.lock();
            versions.retain(|version| version.strong_count() > 0);
            let earlier_versions = versions.iter().filter_map(Weak::upgrade);
            let count = earlier_versions.filter(|version| *version == turn).count();
            versions.push(Arc::downgrade(&turn));
            count as u32
        };
        if earlier_count > 0 {
            sleep((HEDGE_DELAY * earlier_count.pow(2)).min(MAX_HEDGE_DELAY)).await;
        }
        Some(turn)
    }
}
