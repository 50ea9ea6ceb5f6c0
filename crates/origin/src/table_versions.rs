//! Announces the versions of the tables that edges and DNS servers copy. One task computes them, so that
//! a log entry that changes no table wakes no poll.

use std::{sync::Arc, time::Duration};

use splitkey_catalog::Catalog;
use splitkey_link::{
    PeerIdentity, Role, plain_http, revocation,
    rpc::{Rejection, Routes, estimate_wire_length},
    tables::messages::{PollTables, TableQuery, TableVersions},
};
use tokio::sync::{OnceCell, watch};

use crate::{
    admission::Admission,
    evidence::Evidence,
    fleet::admit_reply,
    operations::{check_revocation, reject_as_unavailable},
    traffic::ClientControls,
};

const INDEXING_TIMEOUT: Duration = Duration::from_secs(2);

struct Announcer {
    catalog: Catalog,
    admission: Admission,
    evidence: Evidence,
    /// Set after the first read barrier, because a restarted origin's tables may be empty.
    announcements: OnceCell<watch::Receiver<Announcement>>,
    client_controls: ClientControls,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Announcement {
    versions: TableVersions,
    /// All polls end when it changes, so that their replies and the next requests share their wake-ups.
    round_index: u64,
}

pub(crate) fn create_routes(
    catalog: Catalog,
    client_controls: ClientControls,
    admission: Admission,
    evidence: Evidence,
) -> Routes {
    let announcer = Arc::new(Announcer {
        catalog,
        admission,
        evidence,
        announcements: OnceCell::new(),
        client_controls,
    });
    Routes::default().add_rpc(PollTables, async move |peer, query| {
        announcer.answer_poll(&peer, query).await
    })
}

impl Announcer {
    async fn answer_poll(
        &self,
        peer: &PeerIdentity,
        query: TableQuery,
    ) -> Result<TableVersions, Rejection> {
        if peer.role == Role::Edge {
            self.evidence.record_release(&peer.name, &query.release)?;
        }
        if !self.announcements.initialized() {
            (self.catalog.read_barrier().await).map_err(reject_as_unavailable)?;
        }
        let mut announcements = (self
            .announcements
            .get_or_init(|| self.start_updates())
            .await)
            .clone();
        let round_index = announcements.borrow().round_index;
        let is_due = |announcement: &Announcement| {
            announcement.round_index != round_index || query.is_answered_by(&announcement.versions)
        };
        let versions = (announcements.wait_for(is_due).await)
            .map_err(reject_as_unavailable)?
            .versions;
        check_revocation(&self.catalog.subscribe().borrow(), peer)?;
        if peer.role == Role::Edge {
            admit_reply(&self.admission, peer, estimate_wire_length(&versions)).await;
        }
        Ok(versions)
    }

    async fn start_updates(&self) -> watch::Receiver<Announcement> {
        let (catalog, controls) = (self.catalog.clone(), self.client_controls.clone());
        let mut block_versions = controls.subscribe_block_version();
        let mut states = catalog.subscribe_settings();
        // The list may still be being indexed.
        let change_count = states.borrow().get_blocks().get_change_count();
        let indexing = block_versions.wait_for(|version| version.change_count >= change_count);
        drop(tokio::time::timeout(INDEXING_TIMEOUT, indexing).await);
        let (sender, mut receiver) = watch::channel(Announcement::default());
        let mut cluster_version = catalog.wait_for_cluster_version(None).await;
        splitkey_link::spawn_supervised(async move {
            let (mut round_index, mut revocations) = (0, (None, 0));
            let (mut servers, mut plain_http) = (None, 0);
            // Each origin has its own phase, so that an edge's polls do not all end together.
            let phase = PollTables::MAX_WAIT.mul_f64(rand::random());
            let mut rounds =
                tokio::time::interval_at(tokio::time::Instant::now() + phase, PollTables::MAX_WAIT);
            rounds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
            let mut cluster_change =
                Box::pin(catalog.wait_for_cluster_version(Some(cluster_version)));
            loop {
                let state = states.borrow_and_update().clone();
                let (identity, keys) = (
                    state.get_cluster_identity().copied(),
                    state.get_revoked_edges(),
                );
                // Within one epoch, the set only grows.
                if revocations.0 != Some((identity, keys.len())) {
                    revocations = (
                        Some((identity, keys.len())),
                        revocation::compute_version(keys),
                    );
                }
                let current_servers = controls.get_plain_http_servers(&state);
                if servers
                    .as_ref()
                    .is_none_or(|servers| !Arc::ptr_eq(servers, &current_servers))
                {
                    plain_http = plain_http::compute_version(servers.insert(current_servers));
                }
                let versions = TableVersions {
                    identity,
                    cluster: cluster_version,
                    revocations: revocations.1,
                    blocks: block_versions.borrow_and_update().hash,
                    takedowns: state.get_takedown_version(),
                    plain_http,
                };
                drop(state);
                let announcement = Announcement {
                    versions,
                    round_index,
                };
                sender.send_if_modified(|current| {
                    std::mem::replace(current, announcement) != announcement
                });
                tokio::select! {
                    Ok(()) = states.changed() => {}
                    Ok(()) = block_versions.changed() => {}
                    version = &mut cluster_change => {
                        cluster_version = version;
                        cluster_change.set(catalog.wait_for_cluster_version(Some(version)));
                    }
                    _ = rounds.tick() => round_index += 1,
                }
            }
        });
        let _ = receiver.changed().await;
        receiver
    }
}
