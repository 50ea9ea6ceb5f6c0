//! What an origin knows of a cluster that has replaced its own. While it knows of one, it answers no client
//! and no command, because either would get content that the site has replaced, or confirm what no client gets.

use std::{path::Path, time::Duration};

use serde::{Deserialize, Serialize};
use splitkey_link::{
    ClusterIdentity, Endpoint, ExpectedCluster, Role,
    cluster_follower::{read_checked_file, write_checked_file},
    site_probe::SiteDigest,
};
use tokio::time::{Instant, sleep};

use super::{
    catalog::Catalog, errors::ProposeError, node::Node, recovery::report::Report, storage::Applied,
};

/// The leader asks such a member at each tick, and tells the other members each second.
const SIGHTING_LIFETIME: Duration = Duration::from_secs(3);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A cluster that replaces this one, and runs on `origin`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    pub origin: String,
    pub identity: ClusterIdentity,
    /// Whether an edge or a DNS server follows it, and so never returns. Until then, an operator can
    /// abandon the replacement by stopping it.
    pub is_followed: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum EvidenceSource {
    /// The replacement's own report, or its signed notice.
    Replacement,
    /// Another member of this cluster.
    Member,
}

#[derive(Clone)]
pub struct ReplacementEvidence {
    replacement: Replacement,
    source: EvidenceSource,
    time: Instant,
}

impl ReplacementEvidence {
    pub(super) fn read_file(path: &Path) -> Option<Self> {
        Some(Self {
            replacement: read_checked_file::<Option<Replacement>>(path)?,
            source: EvidenceSource::Replacement,
            time: Instant::now(),
        })
    }
}

impl Node {
    /// Records whether the member at `endpoint`, which sent `report`, belongs to a replacement.
    pub(super) async fn detect_replacement(&self, endpoint: &Endpoint, report: &Report) {
        let history = &report.details.history;
        let has_other_log = history.get_first_leader().is_some()
            && !history.has_same_bootstrap(&self.storage.state.get_applied().progress.history);
        if has_other_log && let Ok(Some(identity)) = self.fetch_identity(endpoint).await {
            let replacement = Replacement {
                origin: endpoint.name.clone(),
                identity,
                is_followed: false,
            };
            self.record_replacement(replacement, EvidenceSource::Replacement);
        }
    }

    /// As at an edge, only a member or a listed origin can declare a replacement.
    fn is_valid_evidence(&self, evidence: &ReplacementEvidence, applied: &Applied) -> bool {
        let (replacement, name) = (&evidence.replacement, &evidence.replacement.origin);
        let mut members = applied.progress.membership.nodes();
        (replacement.is_followed || evidence.time.elapsed() < SIGHTING_LIFETIME)
            && (replacement.identity).replaces_cluster(applied.catalog.get_cluster_identity())
            && !self.transport.credentials.is_revoked(Role::Origin, name)
            && (members.any(|(_, member)| member.endpoint.name == *name)
                || (self.listed_origins.lock().iter()).any(|origin| origin.name == *name))
    }

    /// Returns whether `replacement` is valid for this cluster.
    fn record_replacement(&self, replacement: Replacement, source: EvidenceSource) -> bool {
        let (applied, time) = (self.storage.state.get_applied(), Instant::now());
        let evidence = ReplacementEvidence {
            replacement,
            source,
            time,
        };
        // An empty disk has no cluster, and may be about to join the replacement.
        let is_valid =
            applied.progress.log_id.is_some() && self.is_valid_evidence(&evidence, &applied);
        self.replacement.send_if_modified(|current| {
            let previous = (current.as_ref()).filter(|known| self.is_valid_evidence(known, &applied));
            let is_final = previous.is_some_and(|known| {
                known.replacement.is_followed
                    && !(evidence.replacement.is_followed
                        && (evidence.replacement.identity).replaces(&known.replacement.identity))
            });
            if !is_valid || is_final {
                return false;
            }
            let is_new = previous.is_none();
            if is_new {
                let Replacement { origin, identity, .. } = &evidence.replacement;
                tracing::error!(
                    origin,
                    "refusing publishes, other commands and clients, because {identity} replaces this cluster"
                );
            }
            *current = Some(evidence);
            is_new
        });
        is_valid
    }

    pub(super) fn find_replacement(&self, applied: &Applied) -> Option<Replacement> {
        let evidence = self.replacement.borrow();
        let evidence =
            (evidence.as_ref()).filter(|known| self.is_valid_evidence(known, applied))?;
        Some(evidence.replacement.clone())
    }

    /// Drops evidence that has become invalid, which ends the followers' polls, and saves a replacement
    /// that is followed. Never returns.
    pub async fn run_replacement_expiry(&self) {
        let get_followed = || {
            let replacement = self.replacement.borrow().clone()?.replacement;
            replacement.is_followed.then_some(replacement)
        };
        let (mut changes, mut saved) = (self.replacement.subscribe(), get_followed());
        loop {
            let _ = changes.wait_for(Option::is_some).await;
            sleep(EXPIRY_CHECK_INTERVAL).await;
            let applied = self.storage.state.get_applied();
            self.replacement.send_if_modified(|current| {
                (current.take_if(|known| !self.is_valid_evidence(known, &applied))).is_some()
            });
            if get_followed() != saved {
                saved = get_followed();
                let (path, content) = (self.replacement_path.clone(), saved.clone());
                let write = move || write_checked_file(&path, &content);
                if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
                    tracing::warn!("cannot write {:?}: {error}", self.replacement_path);
                }
            }
        }
    }

    pub(super) fn check_not_replaced(&self) -> Result<(), ProposeError> {
        let replacement = self.find_replacement(&self.storage.state.get_applied());
        replacement.map_or(Ok(()), |Replacement { origin, identity, .. }| {
            Err(ProposeError::NotCommitted(format!(
                "this cluster has been replaced by {identity}, which runs on {origin}; stop this \
                 cluster, or return to it with `splitkey recover --accept-data-loss --replace-site`"
            )))
        })
    }

    /// Fails unless this cluster is the site for a command that states `expected`.
    pub(super) fn check_command(&self, expected: &ExpectedCluster) -> anyhow::Result<()> {
        self.check_not_replaced()?;
        let applied = self.storage.state.get_applied();
        Ok(expected.check_epoch(applied.catalog.get_cluster_identity())?)
    }
}

impl Catalog {
    /// Returns whether `replacement` is valid for this cluster.
    pub fn record_replacement(&self, replacement: Replacement, source: EvidenceSource) -> bool {
        self.node.record_replacement(replacement, source)
    }

    /// Fails unless this cluster is the site for a command that states `expected`, and has the entry that it names.
    /// This process must have passed a read barrier. If it has yet to apply a later recovery, it fails until it has.
    pub fn check_command(&self, expected: &ExpectedCluster) -> anyhow::Result<()> {
        self.node.check_command(expected)?;
        Ok(self
            .node
            .storage
            .state
            .get_applied()
            .check_cluster(expected)?)
    }

    /// Returns `None` if this origin hears from no leader, or is no part of a site.
    pub fn compute_site_digest(&self) -> Option<SiteDigest> {
        self.node.view.borrow().leader.as_ref()?;
        let applied = self.node.storage.state.get_applied();
        let report = (self.node).create_cluster_report(&applied, &ExpectedCluster::AnySite);
        let checkpoint = report.checkpoint.filter(|_| report.mismatch.is_none())?;
        Some(SiteDigest::new(checkpoint, &report.revoked_origins))
    }

    pub fn find_replacement(&self) -> Option<Replacement> {
        (self.node).find_replacement(&self.node.storage.state.get_applied())
    }

    /// Waits until this origin knows of a replacement, and returns it if the other members must be told.
    /// A member's report that can expire is not passed on, because two members would renew it for ever.
    pub async fn wait_for_replacement(&self) -> Option<Replacement> {
        let mut changes = self.node.replacement.subscribe();
        let evidence = changes.wait_for(Option::is_some).await.ok()?.clone()?;
        (evidence.replacement.is_followed || evidence.source == EvidenceSource::Replacement)
            .then(|| self.find_replacement())?
    }
}
