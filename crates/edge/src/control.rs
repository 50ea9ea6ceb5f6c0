//! Heartbeats to every origin, which return the fleet's membership and the origins' token keys.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use bytesize::ByteSize;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use splitkey_link::{
    Credentials, Endpoint, Placement, Role,
    cluster_follower::ClusterFollower,
    digest::{TokenKey, TokenKeyId},
    fleet::{
        AnnounceVersion, Change, Cursor, EdgeLoad, HEARTBEAT_INTERVAL, Heartbeat, HeartbeatReply,
        Member, MembershipDelta, SendHeartbeat, VERSION_INTERVAL,
    },
    revocation::follow_revocations,
    rpc,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{config::EdgeConfig, token_keys::TokenKeys};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);
/// A new edge polls the membership at this interval for [`START_UP_TIME`], so that edges started
/// together agree on segment owners before their first fill.
const START_UP_INTERVAL: Duration = Duration::from_millis(150);
const START_UP_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ControlConfig {
    /// Also use origins that the cluster announces. A configured address always takes precedence.
    pub discover_origins: bool,
    /// Bytes per second that this edge can send to clients. DNS avoids an edge above 90% of it.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub capacity: Option<ByteSize>,
}

impl Default for ControlConfig {
    fn default() -> Self {
        Self {
            discover_origins: true,
            capacity: None,
        }
    }
}

#[derive(Clone)]
pub struct Control(Arc<ControlState>);

struct ControlState {
    cluster: Arc<ClusterFollower>,
    origins: watch::Sender<Vec<Endpoint>>,
    members: watch::Sender<Arc<Vec<Member>>>,
    token_keys: TokenKeys,
    membership: Mutex<Membership>,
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
            cluster,
            members: watch::Sender::default(),
            token_keys: TokenKeys::open(&config.data_directory),
            membership: Mutex::default(),
            stop_signal: CancellationToken::new(),
        }))
    }

    /// Returns the live edges, this one included, sorted by name.
    pub fn subscribe_members(&self) -> watch::Receiver<Arc<Vec<Member>>> {
        self.0.members.subscribe()
    }

    pub fn subscribe_origins(&self) -> watch::Receiver<Vec<Endpoint>> {
        self.0.origins.subscribe()
    }

    /// Adds `origins`, or replaces their addresses. One that they omit stays until the cluster removes it.
    pub fn update_configured_origins(&self, origins: &[Endpoint]) {
        self.0.cluster.extend_configured_origins(origins);
    }

    /// Returns whether the edge has learned the fleet's membership.
    pub fn is_ready(&self) -> bool {
        self.0.membership.lock().is_settled
    }

    /// See [`TokenKeys::get_key`].
    pub(crate) async fn get_token_key(&self, id: TokenKeyId) -> Option<TokenKey> {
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
        });
        let mut origins = self.subscribe_origins();
        origins.mark_changed();
        let (state, following_sender) = (self.0.clone(), sender.clone());
        splitkey_link::spawn_supervised(async move {
            tokio::join!(
                state.cluster.clone().run(following_sender.client.clone()),
                state
                    .cluster
                    .watch_origins(|| following_sender.set_origins()),
                (state.stop_signal).run_until_cancelled(state.token_keys.save_keys())
            );
        });
        let (mut revocations, revoking_sender) =
            (credentials.subscribe_revocations(), sender.clone());
        splitkey_link::spawn_supervised(async move {
            while revocations.changed().await.is_ok() {
                revoking_sender.remove_revoked_nodes();
            }
        });
        splitkey_link::spawn_supervised(async move {
            let mut tasks = HashMap::new();
            while origins.changed().await.is_ok() {
                let mut current = origins.borrow_and_update().clone();
                current.shuffle(&mut rand::rng());
                tasks.retain(|origin, _| current.contains(origin));
                for origin in current {
                    tasks.entry(origin).or_insert_with_key(|origin| {
                        AbortOnDropHandle::new(splitkey_link::spawn_supervised(
                            sender.clone().follow_origin(origin.clone()),
                        ))
                    });
                }
            }
        });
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
}

impl HeartbeatSender {
    async fn follow_origin(self: Arc<Self>, origin: Endpoint) {
        tokio::join!(
            (self.state.stop_signal)
                .run_until_cancelled(self.clone().send_heartbeats(origin.clone())),
            follow_revocations(&self.client, &origin)
        );
    }

    async fn send_heartbeats(self: Arc<Self>, origin: Endpoint) {
        let mut source_guard = None;
        let mut is_failing = false;
        // The origin process, by its token key, that was last told the version, and when.
        let mut announcement: Option<(TokenKeyId, Instant)> = None;
        loop {
            if source_guard.is_none() && !is_failing {
                source_guard = self.membership_source.try_lock().ok();
            }
            let result = self.send_heartbeat(&origin, source_guard.is_some()).await;
            match &result {
                Ok(_) if is_failing => tracing::info!(%origin, "heartbeats resumed"),
                Err(error) if !is_failing => tracing::warn!(%origin, "heartbeat failed: {error:#}"),
                _ => {}
            }
            is_failing = result.is_err();
            if let Ok(key_id) = result
                && announcement
                    .is_none_or(|(id, time)| id != key_id || time.elapsed() >= VERSION_INTERVAL)
            {
                announcement = Some((key_id, Instant::now()));
                tokio::spawn(self.clone().announce_version(origin.clone()));
            }
            source_guard = source_guard.filter(|_| !is_failing);
            let is_starting =
                self.start_time.elapsed() < START_UP_TIME && (is_failing || source_guard.is_some());
            sleep(if is_starting {
                START_UP_INTERVAL
            } else {
                HEARTBEAT_INTERVAL
            })
            .await;
        }
    }

    /// A failure only leaves the version out of the status.
    async fn announce_version(self: Arc<Self>, origin: Endpoint) {
        let version = env!("CARGO_PKG_VERSION").to_owned();
        let call = self.client.invoke(AnnounceVersion, &origin, &version);
        let _ = timeout(HEARTBEAT_TIMEOUT, call).await;
    }

    async fn send_heartbeat(
        &self,
        origin: &Endpoint,
        is_source: bool,
    ) -> anyhow::Result<TokenKeyId> {
        let heartbeat = Heartbeat {
            placement: self.placement.clone(),
            capacity_bytes_per_second: self.config.capacity.map(|capacity| capacity.as_u64()),
            load: (self.get_load)(),
            cursor: is_source.then(|| self.state.membership.lock().cursor),
        };
        let call = self.client.invoke(SendHeartbeat, origin, &heartbeat);
        let HeartbeatReply { token_key, delta } = timeout(HEARTBEAT_TIMEOUT, call).await??;
        self.state.token_keys.insert_key(token_key);
        if let Some(delta) = delta {
            self.apply_delta(delta);
        }
        Ok(token_key.id())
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
                // For edges of release 0.4.0. No read barrier precedes it.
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
        // The sender's lock orders concurrent calls, so that an earlier list cannot come last.
        self.state.origins.send_if_modified(|current| {
            let (mut origins, credentials) =
                (self.state.cluster.list_origins(), self.client.credentials());
            origins.retain(|origin| !credentials.is_revoked(Role::Origin, &origin.name));
            std::mem::replace(current, origins) != *current
        });
    }
}
