//! Signs this cluster's identity for followers to carry to a cluster that it has replaced, takes such
//! notices from them, and tells the other members.

use std::time::{Duration, Instant};

use futures::future::join_all;
use http::StatusCode;
use splitkey_catalog::{Catalog, EvidenceSource, Replacement};
use splitkey_link::{
    Credentials, PeerIdentity, Role,
    cluster_follower::notice::{Challenge, ClusterNotice, FetchClusterNotice, ReportReplacement},
    rpc::{self, Limits, Rejection, Route, Routes, Rpc},
};
use tokio::time::{sleep, timeout};

use crate::{
    admission::Admission,
    fleet::admit_reply,
    operations::{reject_as_invalid, reject_as_unavailable},
};

const SHARING_INTERVAL: Duration = Duration::from_secs(1);
/// A challenge is valid for one to two of these.
const CHALLENGE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct ChallengeSource {
    key: [u8; 32],
    start_time: Instant,
}

impl ChallengeSource {
    /// The current one comes first.
    fn list_valid_challenges(&self) -> [Challenge; 2] {
        let period_index = self.start_time.elapsed().as_secs() / CHALLENGE_PERIOD.as_secs();
        [period_index + 1, period_index]
            .map(|index| blake3::keyed_hash(&self.key, &index.to_le_bytes()).into())
    }
}

/// Release 0.5.0 lacks it.
struct ShareReplacement;

impl Rpc for ShareReplacement {
    const ROUTE: Route = Route {
        path: "/origin/replacement",
        roles: &[Role::Origin],
        limits: Limits::CONTROL,
    };
    type Request = Replacement;
    type Reply = ();
}

/// Must be called on a tokio runtime.
pub fn start(catalog: &Catalog, credentials: &Credentials, admission: Admission) -> Routes {
    let client = rpc::Client::new(credentials.clone());
    splitkey_link::spawn_supervised(share_replacements(catalog.clone(), client));
    let [signing_catalog, notice_catalog, member_catalog] = [(); 3].map(|()| catalog.clone());
    let (signer, verifier) = (credentials.clone(), credentials.clone());
    let challenges = ChallengeSource {
        key: rand::random(),
        start_time: Instant::now(),
    };
    Routes::default()
        .add_rpc(FetchClusterNotice, async move |peer, challenge| {
            let notice = sign_notice(&signing_catalog, &signer, &peer, challenge).await?;
            if peer.role == Role::Edge {
                admit_reply(&admission, &peer, rpc::estimate_wire_length(&notice)).await;
            }
            Ok(notice)
        })
        .add_rpc(ReportReplacement, async move |_, notice| {
            let [challenge, previous_challenge] = challenges.list_valid_challenges();
            let is_current = |notice: &ClusterNotice| {
                [challenge, previous_challenge].contains(&notice.challenge)
            };
            let Some(notice) = notice.filter(is_current) else {
                let known = notice_catalog.find_replacement();
                return Ok(known
                    .is_none_or(|known| !known.is_followed)
                    .then_some(challenge));
            };
            let (origin, identity) = notice.verify(&verifier).map_err(reject_as_invalid)?;
            let replacement = Replacement {
                origin,
                identity,
                is_followed: true,
            };
            record_replacement(&notice_catalog, replacement, EvidenceSource::Replacement)
                .map(|()| None)
        })
        .add_rpc(ShareReplacement, async move |peer, replacement| {
            let members = member_catalog.subscribe_cluster().borrow().members.clone();
            if (members.iter()).all(|member| member.endpoint.name != *peer.name) {
                return Err((StatusCode::FORBIDDEN, format!("{} is no member", peer.name)));
            }
            record_replacement(&member_catalog, replacement, EvidenceSource::Member)
        })
}

async fn sign_notice(
    catalog: &Catalog,
    credentials: &Credentials,
    peer: &PeerIdentity,
    challenge: Challenge,
) -> Result<ClusterNotice, Rejection> {
    let state = catalog
        .read_barrier()
        .await
        .map_err(reject_as_unavailable)?;
    (state.check_cluster(&peer.expected_cluster)).map_err(reject_as_unavailable)?;
    let identity = (state.get_cluster_identity())
        .ok_or_else(|| reject_as_unavailable("the cluster has no identity"))?;
    ClusterNotice::sign(*identity, challenge, credentials).map_err(reject_as_unavailable)
}

fn record_replacement(
    catalog: &Catalog,
    replacement: Replacement,
    source: EvidenceSource,
) -> Result<(), Rejection> {
    let message = format!(
        "{} on {} does not replace this cluster",
        replacement.identity, replacement.origin
    );
    let is_valid = catalog.record_replacement(replacement, source);
    is_valid
        .then_some(())
        .ok_or((StatusCode::CONFLICT, message))
}

/// Sends nothing unless this cluster has been replaced. Never returns.
async fn share_replacements(catalog: Catalog, client: rpc::Client) {
    let own_name = client.credentials().identity().name;
    loop {
        let replacement = catalog.wait_for_replacement().await;
        let next_round = sleep(SHARING_INTERVAL);
        if let Some(replacement) = &replacement {
            let members = catalog.subscribe_cluster().borrow().members.clone();
            let peers = (members.iter()).filter(|member| member.endpoint.name != *own_name);
            let calls =
                peers.map(|peer| client.invoke(ShareReplacement, &peer.endpoint, replacement));
            let _ = timeout(SHARING_INTERVAL, join_all(calls)).await;
        }
        next_round.await;
    }
}
