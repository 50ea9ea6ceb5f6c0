//! The identity by which origins, edges and DNS servers tell the site from other clusters.

use splitkey_link::ClusterIdentity;

use crate::state::{CatalogState, Outcome};

impl CatalogState {
    /// Returns `None` before catalog format 7, and for a moment after the raise.
    pub fn get_cluster_identity(&self) -> Option<&ClusterIdentity> {
        self.records.cluster_identity.as_ref()
    }

    /// The first command sets the identity. Later ones only raise its epochs, so their order and
    /// their repetition change nothing.
    pub(super) fn set_cluster_identity(&mut self, identity: ClusterIdentity) -> Outcome {
        let stored = self.records.cluster_identity.get_or_insert(identity);
        *stored = stored.merge_epochs(identity);
        Ok(self.generation)
    }

    /// For a state with which another log starts. It is no command, because a log's ID never changes.
    pub fn take_cluster_identity(&mut self) -> Option<ClusterIdentity> {
        self.records.cluster_identity.take()
    }
}
