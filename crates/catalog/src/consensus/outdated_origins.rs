//! Cuts this origin off from the origins that run a release before 0.5.0, as a partition would.
//!
//! Such an origin can be a member only while the catalog's format is below that of release 0.5.0, so
//! the peers are probed only until then.

use std::{collections::BTreeMap, time::Duration};

use anyhow::bail;
use futures::future::join_all;
use parking_lot::Mutex;
use splitkey_link::{Endpoint, UPGRADE_INSTRUCTION};

use super::{messages::Request, node::Node, types::get_newest_members};
use crate::state::FormatVersion;

/// The newest format of release 0.5.0.
const MIN_PEER_FORMAT: FormatVersion = FormatVersion::SEVENTH;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// By name, the origins whose latest answer to a probe showed a release before 0.5.0.
#[derive(Default)]
pub struct OutdatedOrigins(Mutex<BTreeMap<String, Endpoint>>);

impl OutdatedOrigins {
    /// Fails if the origin `name` is outdated.
    pub fn check_origin(&self, name: &str) -> anyhow::Result<()> {
        if self.0.lock().contains_key(name) {
            bail!(format_refusal(name));
        }
        Ok(())
    }

    /// Returns the refusal of the first outdated origin, if there is any.
    pub fn describe_refusal(&self) -> Option<String> {
        self.0.lock().keys().next().map(|name| format_refusal(name))
    }
}

fn format_refusal(name: &str) -> String {
    format!("{name} is refused because it runs a release before 0.5.0; {UPGRADE_INSTRUCTION}")
}

impl Node {
    /// Probes each peer that may be outdated, once. A silent one keeps its status.
    pub(super) async fn probe_peer_releases(&self) {
        let mut peers = self.transport.outdated_origins.0.lock().clone();
        let applied = self.storage.state.get_applied();
        if applied.catalog.get_format_version() < MIN_PEER_FORMAT
            && self.storage.get_format_version() < MIN_PEER_FORMAT
        {
            let members = get_newest_members(applied.progress.membership.membership());
            let endpoints = (members.values().map(|(_, member)| &member.endpoint))
                .chain(&self.transport.configured)
                .filter(|peer| peer.name != self.endpoint.name);
            peers.extend(endpoints.map(|peer| (peer.name.clone(), peer.clone())));
        }
        drop(applied);
        join_all(peers.values().map(|peer| self.probe_release(peer))).await;
    }

    async fn probe_release(&self, peer: &Endpoint) -> anyhow::Result<()> {
        let (transport, request) = (&self.transport, Request::GetLatestFormat);
        let stream = (transport.open_connection(&transport.resolve_endpoint(peer))).await?;
        let latest_format: FormatVersion =
            (transport.exchange_messages(peer, stream, &request, transport.get_request_timeout()))
                .await?;
        let mut outdated = transport.outdated_origins.0.lock();
        if latest_format >= MIN_PEER_FORMAT {
            outdated.remove(&peer.name);
        } else if outdated.insert(peer.name.clone(), peer.clone()).is_none() {
            tracing::error!("{}", format_refusal(&peer.name));
        }
        Ok(())
    }

    /// Never returns.
    pub(super) async fn run_release_probes(&self) {
        loop {
            splitkey_link::wait_for_tick(PROBE_INTERVAL).await;
            self.probe_peer_releases().await;
        }
    }
}
