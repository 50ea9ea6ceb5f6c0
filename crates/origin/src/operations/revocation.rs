//! Which peers this origin refuses, and the route that revokes one.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use http::StatusCode;
use splitkey_admin_api::credentials::RevokeCredential;
use splitkey_catalog::{
    Catalog, CatalogState, Command, admin::format_origin_subject, state::FormatVersion,
};
use splitkey_link::{
    Credentials, PeerIdentity, Role,
    rpc::{RequestId, Routes},
};
use tokio::{sync::watch, task::JoinHandle};

use super::{Rejection, propose_in_order, reject_as_unavailable};
use crate::cluster_guard::check_peer_cluster;

const LIST_FILE: &str = "revoked";
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Revocations {
    credentials: Credentials,
    state: watch::Receiver<Arc<CatalogState>>,
    /// What earlier processes knew. The log is not applied until there is a quorum, and `recover`
    /// works without one.
    stored_keys: Arc<BTreeSet<String>>,
    path: PathBuf,
}

/// A damaged key could name another node, so each has a checksum.
fn format_line(key: &str) -> String {
    format!("{key} {:.16}\n", blake3::hash(key.as_bytes()).to_hex())
}

/// Returns `None` if `line`, which includes its newline, is damaged or truncated.
fn parse_line(line: &str) -> Option<String> {
    let line = line.strip_suffix('\n')?;
    // Release 0.3.0 wrote no checksum.
    let key = line.split_once(' ').map_or(line, |(key, _)| key);
    (line == key || format_line(key).trim_end() == line).then(|| key.into())
}

fn format_list(keys: &BTreeSet<String>) -> String {
    keys.iter().map(|key| format_line(key)).collect()
}

impl Revocations {
    pub fn start(
        data_directory: &Path,
        credentials: Credentials,
        catalog: &Catalog,
    ) -> anyhow::Result<Self> {
        let path = data_directory.join(LIST_FILE);
        let text = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let stored_text = String::from_utf8_lossy(&text).into_owned();
        let mut keys = BTreeSet::new();
        for line in stored_text.split_inclusive('\n') {
            match parse_line(line) {
                Some(key) => drop(keys.insert(key)),
                None => tracing::warn!("ignoring the damaged line {line:?} of {}", path.display()),
            }
        }
        credentials.add_revocations(keys.iter().cloned());
        let revocations = Self {
            credentials: credentials.clone(),
            state: catalog.subscribe(),
            stored_keys: Arc::new(keys.clone()),
            path: path.clone(),
        };
        let mut states = catalog.subscribe_settings();
        // The snapshot may have been loaded already, and a restored one is all that has its keys.
        states.mark_changed();
        let mut is_stored = stored_text == format_list(&keys);
        let mut applied_states = states.clone();
        // It does not wait for the file.
        let apply_revocations = async move {
            loop {
                let state = applied_states.borrow_and_update().clone();
                let keys = state.get_revoked_edges();
                if !keys.is_subset(&credentials.subscribe_revocations().borrow()) {
                    credentials.add_revocations(keys.iter().cloned());
                }
                drop(state);
                if applied_states.changed().await.is_err() {
                    return;
                }
            }
        };
        let store_revocations = async move {
            while states.changed().await.is_ok() {
                let state = states.borrow_and_update().clone();
                if is_stored && state.get_revoked_edges().is_subset(&keys) {
                    continue;
                }
                keys.extend(state.get_revoked_edges().iter().cloned());
                // The file outlives the catalog, and a rehearsal must leave nothing for the site.
                if (state.get_cluster_identity()).is_some_and(|identity| identity.is_rehearsal) {
                    continue;
                }
                let text = format_list(&keys);
                let temporary_path = path.with_extension("new");
                let store = async {
                    tokio::fs::write(&temporary_path, text).await?;
                    tokio::fs::File::open(&temporary_path)
                        .await?
                        .sync_all()
                        .await?;
                    tokio::fs::rename(&temporary_path, &path).await
                };
                let report_error =
                    |error: &_| tracing::warn!("cannot write {}: {error}", path.display());
                is_stored = store.await.inspect_err(report_error).is_ok();
                if !is_stored {
                    let _ = tokio::time::timeout(WRITE_RETRY_INTERVAL, states.changed()).await;
                    states.mark_changed();
                }
            }
        };
        splitkey_link::spawn_supervised(async {
            tokio::join!(biased; apply_revocations, store_revocations);
        });
        Ok(revocations)
    }

    /// Applies the revocations that later processes store, after this one has left the cluster.
    pub async fn follow_successors(self) {
        loop {
            // The file does not exist before the first revocation, and its writer reports errors.
            if let Ok(text) = tokio::fs::read_to_string(&self.path).await {
                (self.credentials)
                    .add_revocations(text.split_inclusive('\n').filter_map(parse_line));
            }
            splitkey_link::wait_for_tick(CHECK_INTERVAL).await;
        }
    }

    pub fn is_revoked(&self, peer: &PeerIdentity) -> bool {
        let key = peer.format_revocation_key();
        self.stored_keys.contains(&key) || self.state.borrow().is_revoked(&key)
    }

    /// Aborts the task that serves a connection once its peer is revoked, or its CA is dropped.
    pub fn watch_connection(&self, peer: PeerIdentity, mut task: JoinHandle<impl Send + 'static>) {
        let credentials = self.credentials.clone();
        splitkey_link::spawn_supervised(async move {
            tokio::select! {
                _ = &mut task => {}
                () = credentials.wait_for_refusal(&peer) => task.abort(),
            }
        });
    }
}

pub fn create_revocation_routes(catalog: Catalog) -> Routes {
    Routes::default().add_rpc_with_id(RevokeCredential, |peer, id, key| {
        revoke_credential(catalog, peer, id, key)
    })
}

async fn revoke_credential(
    catalog: Catalog,
    caller: PeerIdentity,
    id: Option<RequestId>,
    key: String,
) -> Result<(), Rejection> {
    let refuse = |message: String| (StatusCode::BAD_REQUEST, message);
    let (role, name) =
        Role::parse_revocation_key(&key).map_err(|error| refuse(error.to_string()))?;
    if key == caller.format_revocation_key() {
        return Err(refuse(format!(
            "{name} cannot revoke itself; enroll another administrator, and use that one"
        )));
    }
    if role != Role::Edge {
        // An origin with an earlier format would go on accepting the credential.
        (catalog.require_format(FormatVersion::SECOND).await).map_err(reject_as_unavailable)?;
    }
    if role == Role::Origin {
        catalog
            .read_barrier()
            .await
            .map_err(reject_as_unavailable)?;
        let view = catalog.subscribe_cluster().borrow().clone();
        if (view.members.iter()).any(|member| member.endpoint.name == name) {
            return Err(refuse(format!(
                "{name} is a member; run `splitkey origins remove {name}` first"
            )));
        }
    }
    let command = catalog.attach_author(&caller, Command::Revoke { edge: key.clone() });
    if role == Role::Origin {
        // The origin may be added between the check above and the commit.
        propose_in_order(&catalog, id, &format_origin_subject(name), command).await?;
    } else {
        // No command undoes a revocation, so it needs no order.
        let outcome = catalog.propose(command).await;
        outcome
            .map_err(reject_as_unavailable)?
            .map_err(reject_as_unavailable)?;
    }
    tracing::info!(%role, name, caller = %caller.name, "revoked a credential");
    (catalog.wait_for_read_groups().await).map_err(|error| {
        reject_as_unavailable(format!(
            "the revocation is stored, but not yet in force everywhere: {error}"
        ))
    })
}

/// Makes `routes` refuse peers with one of `roles` until a read barrier has succeeded, because a
/// restarted origin's list may be old. A later loss of the quorum refuses nothing, so that responses
/// can finish. Peers of any role are refused if they expect another cluster, and commands also if
/// this cluster has been replaced.
pub fn require_revocation_list(
    routes: Routes,
    roles: &'static [Role],
    catalog: Catalog,
    has_caught_up: Arc<AtomicBool>,
) -> Routes {
    routes.require_authorization(move |peer| {
        authorize_peer(catalog.clone(), has_caught_up.clone(), roles, peer)
    })
}

async fn authorize_peer(
    catalog: Catalog,
    has_caught_up: Arc<AtomicBool>,
    roles: &[Role],
    peer: PeerIdentity,
) -> Result<(), Rejection> {
    if roles.contains(&peer.role) && !has_caught_up.load(Ordering::Acquire) {
        (catalog.read_barrier().await).map_err(reject_as_unavailable)?;
        has_caught_up.store(true, Ordering::Release);
    }
    if matches!(peer.role, Role::Admin | Role::Publisher) {
        (catalog.check_command(&peer.expected_cluster)).map_err(reject_as_unavailable)?;
    }
    let states = catalog.subscribe();
    let state = states.borrow();
    check_peer_cluster(&state, &peer)?;
    check_revocation(&state, &peer)
}

/// Repeats the listener's check, which may have preceded a read barrier.
pub fn check_revocation(state: &CatalogState, peer: &PeerIdentity) -> Result<(), Rejection> {
    if state.is_revoked(&peer.format_revocation_key()) {
        let message = format!("{} {} is revoked", peer.role, peer.name);
        return Err((StatusCode::FORBIDDEN, message));
    }
    Ok(())
}
