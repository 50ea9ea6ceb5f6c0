//! Heartbeats to this edge's contacts among the origins, which return the fleet's membership and the
//! origins' token keys.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use bytesize::ByteSize;
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_link::{
    Credentials, Endpoint, Placement, Role,
    cluster_follower::ClusterFollower,
    digest::{TokenKey, TokenKeyId},
    fleet::{
        Change, Cursor, EdgeLoad, HEARTBEAT_INTERVAL, HEARTBEAT_OFFSET, Heartbeat, HeartbeatReply,
        Member, MembershipDelta, SendHeartbeat, ShareHeartbeat,
    },
    rpc::{self, Rpc},
};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    config::EdgeConfig,
    contacts::{Contacts, FORWARDER_COUNT, HeartbeatOutcome, choose_contacts, sort_by_affinity},
    token_keys::TokenKeys,
};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);
/// An edge is not ready once all its heartbeats have failed for this long.
const MAX_HEARTBEAT_OUTAGE: Duration = Duration::from_secs(10);
/// A new edge polls the membership at this interval for [`START_UP_TIME`], so that edges started
/// together agree on segment owners before their first fill.
const START_UP_INTERVAL: Duration = Duration::from_millis(150);
const START_UP_TIME: Duration = Duration::from_secs(5);
/// Of one round of [`choose_contacts`]'s retries. It allows for a distant origin's handshakes.
const RETRY_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ControlConfig {
    /// Also use origins that the cluster announces. A configured address always takes precedence.
    pub discover_origins: bool,
    /// Bytes per second that this edge can send to clients. DNS avoids an edge above 90% of it.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub capacity: Option<ByteSize>,
    /// In a fleet of up to this many edges, each reports to every origin. In a larger one it reports to
    /// three, which forward that.
    pub max_full_mesh_edges: usize,
}

impl Default for ControlConfig {
    fn default() -> Self {
        Self {
            discover_origins: true,
            capacity: None,
            max_full_mesh_edges: 32,
        }
    }
}

#[derive(Clone)]
pub struct Control(Arc<ControlState>);

struct ControlState {
    cluster: Arc<ClusterFollower>,
    origins: watch::Sender<Vec<Endpoint>>,
    /// Equals `origins` once the edge knows which cluster is the site, and is empty before.
    serving_origins: watch::Sender<Vec<Endpoint>>,
    contacts: watch::Sender<Vec<Endpoint>>,
    /// A token has a key that is unknown, or must be received again.
    key_demand: Notify,
    members: watch::Sender<Arc<Vec<Member>>>,
    token_keys: TokenKeys,
    membership: Mutex<Membership>,
    /// When the first heartbeat failed since the last one to any origin succeeded.
    heartbeat_failure_time: Mutex<Option<Instant>>,
    stop_signal: CancellationToken,
}

#[derive(Default)]
struct Membership {
    cursor: Cursor,
    members: BTreeMap<String, Member>,
    is_settled: bool,
}

impl Control {
    /// Must precede the edge's first connection to an origin.
    pub fn new(config: &EdgeConfig, credentials: &Credentials) -> Self {
        let cluster = ClusterFollower::open(
            config.get_cluster_record_paths(),
            credentials,
            config.origins.clone(),
            config.control.discover_origins,
        );
        Self(Arc::new(ControlState {
            origins: watch::Sender::new(cluster.list_origins()),
            serving_origins: watch::Sender::new(cluster.list_serving_origins()),
            contacts: watch::Sender::default(),
            key_demand: Notify::new(),
            cluster,
            members: watch::Sender::default(),
            token_keys: TokenKeys::open(&config.data_directory),
            membership: Mutex::default(),
            heartbeat_failure_time: Mutex::default(),
            stop_signal: CancellationToken::new(),
        }))
    }

    /// Returns the live edges, this one included, sorted by name.
    pub fn subscribe_members(&self) -> watch::Receiver<Arc<Vec<Member>>> {
        self.0.members.subscribe()
    }

    pub fn subscribe_origins(&self) -> watch::Receiver<Vec<Endpoint>> {
        self.0.serving_origins.subscribe()
    }

    /// Returns the origins to poll and to report to. Each other origin is in contact with one of them.
    pub fn subscribe_contacts(&self) -> watch::Receiver<Vec<Endpoint>> {
        self.0.contacts.subscribe()
    }

    pub fn get_cluster(&self) -> Arc<ClusterFollower> {
        self.0.cluster.clone()
    }

    /// See [`ClusterFollower::update_configured_origins`].
    pub fn update_configured_origins(&self, origins: &[Endpoint]) {
        self.0.cluster.update_configured_origins(origins);
    }

    /// Returns whether the edge has learned the fleet's membership.
    pub fn is_ready(&self) -> bool {
        self.0.membership.lock().is_settled
    }

    /// Origins that refuse the heartbeats refuse fills too, even if relay links are still open.
    pub fn is_heard(&self) -> bool {
        (self.0.heartbeat_failure_time.lock())
            .is_none_or(|time| time.elapsed() < MAX_HEARTBEAT_OUTAGE)
    }

    /// See [`TokenKeys::get_key`].
    pub(crate) async fn get_token_key(&self, id: TokenKeyId) -> Option<TokenKey> {
        if !self.0.token_keys.is_fresh(id) {
            self.0.key_demand.notify_one();
        }
        self.0.token_keys.get_key(id).await
    }

    /// Starts the heartbeats on the current tokio runtime, and returns their client for other polls.
    /// An origin limits the connections of all of an edge's processes together.
    pub fn start(
        &self,
        config: &ControlConfig,
        credentials: &Credentials,
        placement: Placement,
        get_load: impl Fn() -> EdgeLoad + Send + Sync + 'static,
    ) -> rpc::Client {
        let client = rpc::Client::new(credentials.clone());
        let sender = Arc::new(HeartbeatSender {
            state: self.0.clone(),
            config: config.clone(),
            client: client.clone(),
            placement,
            get_load: Box::new(get_load),
            start_time: Instant::now(),
            membership_source: tokio::sync::Mutex::new(()),
            outcomes: watch::Sender::default(),
            contacts: Mutex::default(),
        });
        // The first polls of the tables need the contacts.
        let mut tasks = HashMap::new();
        sender.update_tasks(&mut tasks, 0);
        let (state, following_sender) = (self.0.clone(), sender.clone());
        splitkey_link::spawn_supervised(async move {
            tokio::join!(
                state.cluster.clone().run(following_sender.client.clone()),
                state
                    .cluster
                    .watch_origins(|| following_sender.set_origins()),
                (state.stop_signal).run_until_cancelled(state.token_keys.save_keys()),
                (state.stop_signal).run_until_cancelled(following_sender.fetch_demanded_keys())
            );
        });
        let (mut revocations, revoking_sender) =
            (credentials.subscribe_revocations(), sender.clone());
        splitkey_link::spawn_supervised(async move {
            while revocations.changed().await.is_ok() {
                revoking_sender.remove_revoked_nodes();
            }
        });
        splitkey_link::spawn_supervised(sender.maintain_tasks(tasks));
        client
    }

    /// The edges and the token keys then stay as they are. Origins and revocations are still followed.
    pub fn stop_heartbeats(&self) {
        self.0.stop_signal.cancel();
    }
}

struct HeartbeatSender {
    state: Arc<ControlState>,
    config: ControlConfig,
    client: rpc::Client,
    placement: Placement,
    get_load: Box<dyn Fn() -> EdgeLoad + Send + Sync>,
    start_time: Instant,
    /// Held by the task whose origin supplies the membership, until a heartbeat to it fails.
    membership_source: tokio::sync::Mutex<()>,
    /// By origin name.
    outcomes: watch::Sender<HashMap<String, HeartbeatOutcome>>,
    contacts: Mutex<Contacts>,
}

/// One for each contact.
type OriginTasks = HashMap<Endpoint, AbortOnDropHandle<()>>;

impl HeartbeatSender {
    async fn maintain_tasks(self: Arc<Self>, mut tasks: OriginTasks) {
        let (mut origins, mut members) = (
            self.state.origins.subscribe(),
            self.state.members.subscribe(),
        );
        let mut outcomes = self.outcomes.subscribe();
        let mut retries = tokio::time::interval(RETRY_DURATION);
        retries.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        retries.reset();
        let mut retry_round = 0;
        loop {
            self.update_tasks(&mut tasks, retry_round);
            let has_retries = self.contacts.lock().has_retries;
            if !has_retries {
                retries.reset();
            }
            if (outcomes.borrow().values()).all(|outcome| *outcome != HeartbeatOutcome::Failed) {
                retry_round = 0;
            }
            tokio::select! {
                _ = origins.changed() => {}
                _ = members.changed() => {}
                _ = outcomes.changed() => {}
                _ = retries.tick(), if has_retries => retry_round += 1,
            }
        }
    }

    fn update_tasks(self: &Arc<Self>, tasks: &mut OriginTasks, retry_round: usize) {
        let mut origins = self.state.origins.borrow().clone();
        sort_by_affinity(&mut origins, &self.client.credentials().identity().name);
        let edge_count = self.state.members.borrow().len();
        let is_fleet_small = (1..=self.config.max_full_mesh_edges).contains(&edge_count);
        let contacts = choose_contacts(
            &origins,
            &self.outcomes.borrow(),
            is_fleet_small,
            retry_round,
        );
        *self.contacts.lock() = contacts.clone();
        crate::metrics::CONTACTS.set(contacts.origins.len() as i64);
        (self.state.contacts).send_if_modified(|current| {
            std::mem::replace(current, contacts.list_stable_origins()) != *current
        });
        tasks.retain(|origin, _| contacts.origins.contains(origin));
        self.outcomes.send_if_modified(|outcomes| {
            outcomes.retain(|name, _| {
                contacts.deferred_names.contains(name)
                    || contacts.origins.iter().any(|origin| origin.name == *name)
            });
            false
        });
        for origin in contacts.origins {
            tasks.entry(origin).or_insert_with_key(|origin| {
                let heartbeats = self.clone().send_heartbeats(origin.clone());
                let task = (self.state.stop_signal.clone()).run_until_cancelled_owned(heartbeats);
                AbortOnDropHandle::new(splitkey_link::spawn_supervised(task.map(drop)))
            });
        }
    }

    /// An origin that does not get every heartbeat may have restarted since its last one.
    async fn fetch_demanded_keys(&self) {
        loop {
            self.state.key_demand.notified().await;
            let mut origins = self.state.origins.borrow().clone();
            let contacts = self.contacts.lock().clone();
            origins.retain(|origin| contacts.is_rotating || !contacts.origins.contains(origin));
            let heartbeats =
                (origins.iter()).map(|origin| self.send_heartbeat(origin, false, false, false));
            // Clients choose the tokens, so this has the rate of heartbeats at most.
            let next_round = sleep(HEARTBEAT_INTERVAL);
            let _ = timeout(HEARTBEAT_INTERVAL, join_all(heartbeats)).await;
            next_round.await;
        }
    }

    async fn send_heartbeats(self: Arc<Self>, origin: Endpoint) {
        let (mut source_guard, mut source_request) = (None, None);
        let (mut is_failing, mut is_periodic) = (false, false);
        loop {
            if source_guard.is_none() && !is_failing {
                source_guard = self.membership_source.try_lock().ok();
            }
            let is_shared = self.contacts.lock().forwarder_names.contains(&origin.name);
            let result =
                (self.send_heartbeat(&origin, source_guard.is_some(), is_shared, is_periodic))
                    .await;
            let outcome = (result.as_ref().ok().cloned()).unwrap_or(HeartbeatOutcome::Failed);
            self.outcomes.send_if_modified(|outcomes| {
                outcomes.insert(origin.name.clone(), outcome.clone()) != Some(outcome)
            });
            match &result {
                Ok(_) if is_failing => tracing::info!(%origin, "heartbeats resumed"),
                Err(error) if !is_failing => tracing::warn!(%origin, "heartbeat failed: {error:#}"),
                _ => {}
            }
            is_failing = result.is_err();
            {
                let mut failure_time = self.state.heartbeat_failure_time.lock();
                *failure_time = is_failing.then(|| failure_time.unwrap_or_else(Instant::now));
            }
            source_guard = source_guard.filter(|_| !is_failing);
            let is_starting =
                self.start_time.elapsed() < START_UP_TIME && (is_failing || source_guard.is_some());
            is_periodic = !is_starting;
            let delay = async {
                match is_starting {
                    true => sleep(START_UP_INTERVAL).await,
                    false => self.wait_for_next_heartbeat(&origin).await,
                }
            };
            let has_snapshot = self.state.membership.lock().cursor != Cursor::default();
            if has_snapshot || is_failing || source_guard.is_some() {
                source_request = None;
                delay.await;
                continue;
            }
            // An origin without a quorum fails only the request for the first snapshot. The lock is
            // fair, so it is asked again only after the other contacts.
            let request =
                source_request.get_or_insert_with(|| Box::pin(self.membership_source.lock()));
            tokio::select! {
                guard = request => (source_guard, source_request, is_periodic) = (Some(guard), None, false),
                () = delay => {}
            }
        }
    }

    async fn wait_for_next_heartbeat(&self, origin: &Endpoint) {
        let first_tick = splitkey_link::get_next_tick(HEARTBEAT_INTERVAL, self.start_time.into());
        for tick_count in 1.. {
            splitkey_link::wait_for_offset_tick(HEARTBEAT_INTERVAL, HEARTBEAT_OFFSET).await;
            let tick_index =
                (first_tick.elapsed().div_duration_f64(HEARTBEAT_INTERVAL)).round() as usize;
            let contacts = self.contacts.lock();
            let is_due = match contacts
                .forwarder_names
                .iter()
                .position(|name| *name == origin.name)
            {
                Some(index) if contacts.is_rotating => {
                    tick_index % FORWARDER_COUNT == index || tick_count >= FORWARDER_COUNT
                }
                _ => true,
            };
            if is_due {
                return;
            }
        }
    }

    async fn send_heartbeat(
        &self,
        origin: &Endpoint,
        is_source: bool,
        is_shared: bool,
        is_periodic: bool,
    ) -> anyhow::Result<HeartbeatOutcome> {
        let heartbeat = Heartbeat {
            placement: self.placement.clone(),
            capacity_bytes_per_second: self.config.capacity.map(|capacity| capacity.as_u64()),
            load: (self.get_load)(),
            cursor: is_source.then(|| self.state.membership.lock().cursor),
        };
        // A drain must not wait for the origin's next batch.
        let is_batched = is_periodic && !heartbeat.load.is_draining;
        let call = async {
            anyhow::Ok(if is_shared {
                let shared = (self.invoke(ShareHeartbeat, origin, &heartbeat, is_batched)).await?;
                (
                    shared.reply,
                    HeartbeatOutcome::Forwarded(shared.unreached_names),
                )
            } else {
                let reply = (self.invoke(SendHeartbeat, origin, &heartbeat, is_batched)).await?;
                (reply, HeartbeatOutcome::Received)
            })
        };
        let (HeartbeatReply { token_key, delta }, outcome) =
            timeout(HEARTBEAT_TIMEOUT, call).await??;
        self.state.token_keys.insert_key(token_key);
        if let Some(delta) = delta {
            self.apply_delta(delta);
        }
        Ok(outcome)
    }

    async fn invoke<R: Rpc>(
        &self,
        rpc: R,
        origin: &Endpoint,
        request: &R::Request,
        is_batched: bool,
    ) -> Result<R::Reply, rpc::Error> {
        match is_batched {
            true => self.client.invoke_batched(rpc, origin, request).await,
            false => self.client.invoke(rpc, origin, request).await,
        }
    }

    fn apply_delta(&self, delta: MembershipDelta) {
        let mut membership = self.state.membership.lock();
        membership.cursor = delta.cursor;
        membership.is_settled |=
            delta.changes.is_empty() || self.start_time.elapsed() >= START_UP_TIME;
        if delta.changes.is_empty() {
            return;
        }
        if delta.is_snapshot {
            membership.members.clear();
        }
        let credentials = self.client.credentials();
        for change in delta.changes {
            match change {
                Change::Join(member)
                    if credentials.is_revoked(Role::Edge, &member.endpoint.name) => {}
                Change::Join(member) => {
                    membership
                        .members
                        .insert(member.endpoint.name.clone(), member);
                }
                Change::Leave(name) => {
                    membership.members.remove(&name);
                }
                Change::Revoke(key) => credentials.add_revocations([key]),
                Change::Origins(_) => {}
            }
        }
        self.publish_members(&membership);
    }

    fn remove_revoked_nodes(&self) {
        let mut membership = self.state.membership.lock();
        let member_count = membership.members.len();
        (membership.members)
            .retain(|name, _| !self.client.credentials().is_revoked(Role::Edge, name));
        if membership.members.len() < member_count {
            self.publish_members(&membership);
        }
        self.set_origins();
    }

    fn publish_members(&self, membership: &Membership) {
        (self.state.members).send_replace(Arc::new(membership.members.values().cloned().collect()));
    }

    fn set_origins(&self) {
        let set_list = |sender: &watch::Sender<_>, list: fn(&ClusterFollower) -> Vec<Endpoint>| {
            // The sender's lock orders concurrent calls, so that an earlier list cannot come last.
            sender.send_if_modified(|current| {
                let (mut origins, credentials) =
                    (list(&self.state.cluster), self.client.credentials());
                origins.retain(|origin| !credentials.is_revoked(Role::Origin, &origin.name));
                std::mem::replace(current, origins) != *current
            });
        };
        set_list(&self.state.origins, ClusterFollower::list_origins);
        set_list(
            &self.state.serving_origins,
            ClusterFollower::list_serving_origins,
        );
    }
}
