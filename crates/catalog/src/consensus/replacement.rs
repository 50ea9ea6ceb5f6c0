//! Keeps a cluster from confirming publishes while a member's machine runs the cluster that has
//! replaced it. Edges follow the replacement, so no client would get those publishes.

use std::time::{Duration, Instant};

use splitkey_link::{ClusterIdentity, Endpoint};

use super::{
    errors::ProposeError,
    node::{Node, Replacement},
    recovery::report::Report,
};

/// The leader asks such a member at each tick, and forgets one that has been stopped.
const REPLACEMENT_LIFETIME: Duration = Duration::from_secs(3);

impl Node {
    /// Records whether the member at `endpoint`, which sent `report`, belongs to a replacement.
    pub(super) async fn detect_replacement(&self, endpoint: &Endpoint, report: &Report) {
        let history = &report.details.history;
        let has_other_log = history.get_first_leader().is_some()
            && !history.has_same_bootstrap(&self.storage.state.get_applied().progress.history);
        if has_other_log
            && let Ok(Some(identity)) = self.fetch_identity(endpoint).await
            && self.is_replaced_by(&identity)
        {
            let previous = self.replacement.lock().replace(Replacement {
                origin: endpoint.name.clone(),
                identity,
                report_time: Instant::now(),
            });
            if previous.is_none_or(|previous| previous.identity != identity) {
                let origin = &endpoint.name;
                tracing::error!(
                    origin,
                    "refusing publishes, because {identity} replaces this cluster"
                );
            }
        }
    }

    /// A cluster that has no identity yet is replaced by any declared replacement.
    fn is_replaced_by(&self, other: &ClusterIdentity) -> bool {
        let applied = self.storage.state.get_applied();
        (applied.catalog.get_cluster_identity())
            .map_or(other.replacement_epoch > 0, |own| other.replaces(own))
    }

    pub(super) fn check_not_replaced(&self) -> Result<(), ProposeError> {
        match &*self.replacement.lock() {
            Some(Replacement {
                origin,
                identity,
                report_time,
            }) if report_time.elapsed() < REPLACEMENT_LIFETIME && self.is_replaced_by(identity) => {
                Err(ProposeError::NotCommitted(format!(
                    "this cluster has been replaced by {identity}, which runs on {origin}; stop this \
                     cluster, or return to it with `splitkey recover --accept-data-loss --replace-site`"
                )))
            }
            _ => Ok(()),
        }
    }
}
