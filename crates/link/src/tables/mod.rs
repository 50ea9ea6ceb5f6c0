//! How edges and DNS servers, which have no catalog, follow the small tables that they need.
//!
//! They keep one silent long poll open to every origin, which returns only versions. So no group of
//! origins can withhold a change, whether they are cut off, behind, paused or themselves revoked
//! (journal/table-versions.md).

pub mod messages;
mod replica;

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::join_all;
use http::StatusCode;
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

pub use self::replica::Table;
use self::{
    messages::{PollTables, TableQuery, TableVersions},
    replica::{Announcement, Replica},
};
use crate::{
    ClusterIdentity, Endpoint, Role,
    blocks::{BlockListVersion, poll_blocks},
    cluster_follower::ClusterFollower,
    fleet::{AnnounceVersion, VERSION_INTERVAL},
    revocation::{PollRevocations, RevocationTable},
    rpc::{Client, Error, Rpc, SilentRequest},
    spawn_supervised,
};

const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// These two bound what a series of changes costs the origins.
const MIN_CONTACT_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MIN_OTHER_POLL_INTERVAL: Duration = Duration::from_millis(800);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The mean time between a follower's new connections to origins that are no contacts. A fleet that
/// connected to all origins at once would keep them from forming a quorum.
const CONNECTION_INTERVAL: Duration = Duration::from_secs(4);
/// At this interval, all tables of a contact of release 0.5.0 count as changed.
const LEGACY_POLL_INTERVAL: Duration = Duration::from_secs(3);

/// Follows one cluster's tables.
pub struct TableFollower {
    client: Client,
    cluster: Arc<ClusterFollower>,
    /// Versions count only within one cluster and epoch.
    identity: Option<ClusterIdentity>,
    contacts: watch::Receiver<Vec<Endpoint>>,
    replicas: Vec<Replica>,
    connection_queue: Mutex<()>,
}

/// What the polls of one origin keep.
#[derive(Default)]
struct PollState {
    known_versions: Option<TableVersions>,
    next_poll_time: Option<Instant>,
    was_forbidden: bool,
    /// The last three are only for release 0.5.0.
    revocation_version: Option<u64>,
    block_version: Option<BlockListVersion>,
    release_time: Option<Instant>,
}

impl TableFollower {
    /// It follows the revocations and `cluster` besides `tables`. It connects to `contacts` at once, and
    /// learns of other members only from them within a second.
    pub fn new(
        client: Client,
        cluster: Arc<ClusterFollower>,
        contacts: watch::Receiver<Vec<Endpoint>>,
        mut tables: Vec<Arc<dyn Table>>,
    ) -> Arc<Self> {
        tables.push(Arc::new(RevocationTable::new(client.credentials())));
        Arc::new(Self {
            client,
            identity: cluster.get_identity(),
            cluster,
            contacts,
            replicas: tables.into_iter().map(Replica::new).collect(),
            connection_queue: Mutex::default(),
        })
    }

    /// Follows only the revocations and `cluster`, across replacements of that. Never returns.
    pub async fn follow_revocations(
        client: Client,
        cluster: Arc<ClusterFollower>,
        contacts: watch::Receiver<Vec<Endpoint>>,
    ) {
        loop {
            let follower = Self::new(
                client.clone(),
                cluster.clone(),
                contacts.clone(),
                Vec::new(),
            );
            follower.run().await;
        }
    }

    pub async fn wait_until_loaded(&self) {
        for replica in &self.replicas {
            let mut states = replica.is_loaded.subscribe();
            let _ = states.wait_for(|is_loaded| *is_loaded).await;
        }
    }

    /// Returns when the node follows another cluster or epoch, which needs a new follower.
    pub async fn run(self: &Arc<Self>) {
        let mut tasks = HashMap::new();
        let update_tasks = || {
            let origins = self.cluster.list_origins();
            tasks.retain(|origin, _| origins.contains(origin));
            for origin in origins {
                tasks.entry(origin).or_insert_with_key(|origin| {
                    let task = self.clone().follow_origin(origin.clone());
                    AbortOnDropHandle::new(spawn_supervised(task))
                });
            }
        };
        tokio::select! {
            biased;
            () = self.cluster.wait_for_other_cluster(self.identity) => {}
            () = self.cluster.watch_origins(update_tasks) => {}
        }
    }

    async fn follow_origin(self: Arc<Self>, origin: Endpoint) {
        let announcements = watch::Sender::new(None);
        let fetches = (self.replicas.iter())
            .map(|replica| replica.follow_origin(&self.client, &origin, announcements.subscribe()));
        let polls = async {
            let (mut contacts, mut state) = (self.contacts.clone(), PollState::default());
            loop {
                let is_contact = contacts.borrow().contains(&origin);
                let change = contacts.wait_for(|all| all.contains(&origin) != is_contact);
                let cluster_version =
                    (state.known_versions.filter(|_| is_contact)).map(|versions| versions.cluster);
                tokio::select! {
                    () = self.poll_origin(&origin, is_contact, &mut state, &announcements) => {}
                    true = async { change.await.is_ok() } => {}
                    () = self.cluster.watch_announced_version(&origin.name, cluster_version) => {}
                }
            }
        };
        tokio::join!(join_all(fetches), polls);
    }

    async fn poll_origin(
        &self,
        origin: &Endpoint,
        is_contact: bool,
        state: &mut PollState,
        announcements: &watch::Sender<Announcement>,
    ) {
        if let Some(time) = state.next_poll_time.filter(|time| *time > Instant::now()) {
            sleep_until(time).await;
        }
        if !is_contact && !self.client.is_connected(origin, Role::Origin) {
            let _turn = self.connection_queue.lock().await;
            sleep(CONNECTION_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        }
        let min_interval = match is_contact {
            true => MIN_CONTACT_POLL_INTERVAL,
            false => MIN_OTHER_POLL_INTERVAL,
        };
        state.next_poll_time = Some(Instant::now() + min_interval);
        let query = TableQuery {
            release: RELEASE.into(),
            known_versions: state.known_versions,
            is_contact,
        };
        let silence = SilentRequest {
            uses_tcp_probes: is_contact,
        };
        let poll = (self.client).invoke_silently(PollTables, origin, &query, silence);
        let result = timeout(PollTables::ROUTE.limits.timeout, poll).await;
        state.known_versions = None;
        let is_reachable = (result.as_ref())
            .is_ok_and(|reply| reply.as_ref().err().is_none_or(Error::is_unknown_route));
        self.cluster.record_reachability(origin, is_reachable);
        match result {
            Ok(Ok(versions)) => {
                (state.known_versions, state.was_forbidden) = (Some(versions), false);
                (self.cluster).announce_version(&origin.name, Some(versions.cluster));
                if versions.identity == self.identity {
                    announcements.send_replace(Some(versions));
                }
            }
            Ok(Err(error)) if error.is_unknown_route() => {
                state.was_forbidden = false;
                self.cluster.announce_version(&origin.name, None);
                announcements.send_replace(None);
                self.wait_for_legacy_origin(origin, is_contact, state).await;
            }
            // The node's other requests report an unreachable origin.
            result => {
                // A connection from before a CA rotation gets 403 once too, and is then closed.
                if let Ok(Err(Error::Status {
                    status: StatusCode::FORBIDDEN,
                    ..
                })) = result
                    && std::mem::replace(&mut state.was_forbidden, true)
                {
                    (self.client.credentials().is_own_name_revoked).send_replace(true);
                }
                self.cluster.withdraw_version(&origin.name);
                state.next_poll_time = Some(Instant::now() + RETRY_DELAY);
            }
        }
    }

    /// Returns when the tables of an origin of release 0.5.0 are due again, or its connection has ended.
    async fn wait_for_legacy_origin(
        &self,
        origin: &Endpoint,
        is_contact: bool,
        state: &mut PollState,
    ) {
        if !is_contact {
            return sleep(PollTables::MAX_WAIT).await;
        }
        state.next_poll_time = Some(Instant::now() + RETRY_DELAY);
        let is_edge = self.client.credentials().identity().role == Role::Edge;
        let wait_for_block = async {
            let poll = poll_blocks(&self.client, origin, state.block_version);
            state.block_version = poll.await.ok();
        };
        let wait_for_revocation = async {
            if is_edge
                && (state.release_time).is_none_or(|time| time.elapsed() >= VERSION_INTERVAL)
                && (self
                    .client
                    .invoke(AnnounceVersion, origin, &RELEASE.into())
                    .await)
                    .is_ok()
            {
                state.release_time = Some(Instant::now());
            }
            let poll = self
                .client
                .invoke(PollRevocations, origin, &state.revocation_version);
            match poll.await {
                Ok(list) => state.revocation_version = list.map(|list| list.version),
                Err(_) => state.release_time = None,
            }
        };
        tokio::select! {
            () = wait_for_revocation => {}
            () = wait_for_block, if is_edge => {}
            () = sleep(LEGACY_POLL_INTERVAL) => {}
        }
    }
}
