//! Brings a follower's copy of one table to the versions that the origins announce.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::messages::TableVersions;
use crate::{Endpoint, rpc::Client};

/// How long an origin waits for the fetches in progress, by the number of origins that announced the
/// same version before it. A long table takes seconds, and must not be fetched from all of them.
const HEDGE_DELAYS: [Duration; 4] = [
    Duration::ZERO,
    Duration::from_millis(100),
    Duration::from_millis(400),
    Duration::from_millis(900),
];
/// Added for each further origin.
const HEDGE_DELAY_STEP: Duration = Duration::from_secs(10);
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
    /// By the arguments of [`Self::wait_for_turn`]. Each origin that is being asked, or waits for its
    /// turn, has a reference.
    fetch_counts: Mutex<HashMap<(u64, bool), Weak<FetchCount>>>,
}

/// Of the fetches in progress for one version.
type FetchCount = watch::Sender<usize>;

/// Counts one fetch until it is dropped.
struct Turn(Arc<FetchCount>);

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl Replica {
    pub fn new(table: Arc<dyn Table>) -> Self {
        Self {
            table,
            is_loaded: watch::Sender::default(),
            fetch_counts: Mutex::default(),
        }
    }

    /// Fetches from `origin` while the copy lacks its announced version. No origin waits for another
    /// one's reply, so one that is silent or behind delays nothing. Returns when `announcements` ends.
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
        let mut previous_version = None;
        let _ = announcements.changed().await;
        while announcements.has_changed().is_ok() {
            let (mut version, mut is_fetched) = (select_version(&mut announcements), false);
            if !has_version(version) {
                let is_repeated = version == previous_version && *self.is_loaded.borrow();
                let _turn = self.wait_for_turn(version, is_repeated).await;
                version = select_version(&mut announcements);
                if !has_version(version) {
                    match self.table.fetch_update(client, origin).await {
                        Ok(()) => (_, is_fetched) = (self.is_loaded.send_replace(true), true),
                        // The node's other requests report an unreachable origin.
                        Err(error) => tracing::debug!(%origin, "cannot fetch a table: {error:#}"),
                    }
                }
            }
            previous_version = version;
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
                let _ = timeout(delay, announcements.changed()).await;
                retry_delay = (2 * retry_delay).min(match *self.is_loaded.borrow() {
                    true => MAX_RETRY_DELAY,
                    false => MAX_FIRST_RETRY_DELAY,
                });
            }
        }
    }

    /// All origins announce a change at the same time, and one fetch is usually enough. Returns when no
    /// other is in progress for `version`, or after this caller's hedge delay.
    ///
    /// Fetches for an earlier announcement (`is_repeated`) are counted separately. Their origins may be
    /// silent, and must not delay the others when the table returns to `version`.
    async fn wait_for_turn(&self, version: Option<u64>, is_repeated: bool) -> Option<Turn> {
        let (fetch_count, earlier_count) = {
            let mut counts = self.fetch_counts.lock();
            counts.retain(|_, count| count.strong_count() > 0);
            let entry = counts.entry((version?, is_repeated)).or_default();
            let (earlier_count, count) =
                (entry.strong_count(), entry.upgrade().unwrap_or_default());
            *entry = Arc::downgrade(&count);
            (count, earlier_count)
        };
        let index = earlier_count.min(HEDGE_DELAYS.len() - 1);
        let delay = HEDGE_DELAYS[index] + HEDGE_DELAY_STEP * (earlier_count - index) as u32;
        let start_first_fetch = |count: &mut usize| {
            let is_first = *count == 0;
            *count += usize::from(is_first);
            is_first
        };
        let wait_for_idle = async {
            let mut counts = fetch_count.subscribe();
            while !fetch_count.send_if_modified(start_first_fetch) {
                let _ = counts.changed().await;
            }
        };
        if timeout(delay, wait_for_idle).await.is_err() {
            fetch_count.send_modify(|count| *count += 1);
        }
        Some(Turn(fetch_count))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    use futures::FutureExt;

    use super::*;
    use crate::{Authority, Role};

    /// An origin's name says how it answers. Those that do return `site_version`.
    #[derive(Default)]
    struct TestTable {
        version: AtomicU64,
        site_version: AtomicU64,
        fetch_count: AtomicU64,
    }

    impl Table for TestTable {
        fn select_version(&self, versions: &TableVersions) -> u64 {
            versions.blocks
        }

        fn has_version(&self, version: u64) -> bool {
            self.version.load(SeqCst) == version
        }

        fn fetch_update<'a>(
            &'a self,
            _: &'a Client,
            origin: &'a Endpoint,
        ) -> BoxFuture<'a, anyhow::Result<()>> {
            async move {
                self.fetch_count.fetch_add(1, SeqCst);
                let version = self.site_version.load(SeqCst);
                sleep(Duration::from_millis(10)).await;
                match &*origin.name {
                    "paused" => std::future::pending().await,
                    "slow" => {
                        sleep(Duration::from_secs(10)).await;
                        self.version.store(version, SeqCst)
                    }
                    "cut off" => anyhow::bail!("no quorum"),
                    _ => self.version.store(version, SeqCst),
                }
                Ok(())
            }
            .boxed()
        }
    }

    fn start_origins(names: &[&str]) -> (Arc<TestTable>, Vec<watch::Sender<Announcement>>) {
        let (authority, table) = (Authority::generate().unwrap(), Arc::<TestTable>::default());
        let credentials =
            authority.issue_parsed_credentials(Role::Edge, "edge", Duration::from_hours(1));
        let (client, replica) = (
            Client::new(credentials.unwrap()),
            Arc::new(Replica::new(table.clone())),
        );
        let start_origin = |name: &&str| {
            let ((sender, receiver), client, replica) =
                (watch::channel(None), client.clone(), replica.clone());
            let origin = Endpoint {
                name: (*name).into(),
                address: String::new(),
            };
            tokio::spawn(async move { replica.follow_origin(&client, &origin, receiver).await });
            sender
        };
        let origins = names.iter().map(start_origin).collect();
        (table, origins)
    }

    async fn announce_version(
        table: &TestTable,
        origins: &[watch::Sender<Announcement>],
        version: u64,
    ) {
        table.site_version.store(version, SeqCst);
        for origin in origins {
            origin.send_replace(Some(TableVersions {
                blocks: version,
                ..TableVersions::default()
            }));
            sleep(Duration::from_millis(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn change_that_all_origins_announce_is_fetched_once() {
        let (table, origins) = start_origins(&["healthy"; 32]);
        for version in 0..3 {
            announce_version(&table, &origins, version).await;
            sleep(Duration::from_secs(600)).await;
            assert_eq!(table.version.load(SeqCst), version);
            assert_eq!(table.fetch_count.load(SeqCst), version);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_fetch_is_repeated_at_only_three_origins() {
        let (table, origins) = start_origins(&["slow"; 32]);
        announce_version(&table, &origins, 1).await;
        sleep(Duration::from_secs(600)).await;
        assert_eq!(table.fetch_count.load(SeqCst), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn failed_fetch_is_repeated_at_the_next_origin_at_once() {
        let (table, origins) = start_origins(&[&["cut off"; 7][..], &["healthy"]].concat());
        announce_version(&table, &origins, 1).await;
        sleep(Duration::from_millis(950)).await;
        assert_eq!(table.version.load(SeqCst), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn three_origins_that_withhold_an_announced_change_delay_it_by_under_a_second() {
        for name in ["paused", "cut off"] {
            let (table, origins) = start_origins(&[name, name, name, "healthy"]);
            announce_version(&table, &origins, 1).await;
            sleep(Duration::from_millis(950)).await;
            assert_eq!(table.version.load(SeqCst), 1, "{name}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn cut_off_origin_with_an_old_version_is_asked_seldom_and_delays_nothing() {
        let (table, origins) = start_origins(&["cut off", "healthy"]);
        announce_version(&table, &origins, 0).await;
        announce_version(&table, &origins[1..], 1).await;
        sleep(Duration::from_secs(600)).await;
        assert!(table.fetch_count.load(SeqCst) < 55);
        announce_version(&table, &origins[1..], 2).await;
        sleep(Duration::from_millis(20)).await;
        assert_eq!(table.version.load(SeqCst), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn silent_origins_do_not_delay_a_return_to_their_version() {
        let (table, origins) = start_origins(&[&["paused"; 7][..], &["healthy"]].concat());
        announce_version(&table, &origins, 0).await;
        announce_version(&table, &origins[7..], 1).await;
        sleep(2 * COMPARISON_DELAY).await;
        assert_eq!(table.version.load(SeqCst), 1);
        announce_version(&table, &origins[7..], 0).await;
        sleep(Duration::from_millis(20)).await;
        assert_eq!(table.version.load(SeqCst), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn change_that_only_a_lost_origin_announced_is_undone_with_the_site() {
        let (table, origins) = start_origins(&["healthy"; 2]);
        announce_version(&table, &origins, 0).await;
        announce_version(&table, &origins[..1], 1).await;
        announce_version(&table, &[], 0).await;
        sleep(Duration::from_millis(20)).await;
        assert_eq!(table.version.load(SeqCst), 1);
        sleep(2 * COMPARISON_DELAY).await;
        assert_eq!(table.version.load(SeqCst), 0);
    }
}
