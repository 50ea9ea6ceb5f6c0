//! Issues and checks the IDs that order administrative requests.

use splitkey_link::rpc::RequestId;

use super::{errors::Unavailable, messages::MemberChange, node::Node, storage::Applied};
use crate::state::FormatVersion;

/// Returns the subject of the requests that add, remove or revoke the origin `name`.
pub fn format_origin_subject(name: &str) -> String {
    format!("the origin {name}")
}

/// Fails if a request after `id` has added, removed or revoked the origin `name`.
pub fn check_origin_request(
    applied: &Applied,
    id: Option<RequestId>,
    name: &str,
) -> anyhow::Result<()> {
    let subject = format_origin_subject(name);
    Ok(id.map_or(Ok(()), |id| {
        applied.catalog.check_request_order(id, &subject)
    })?)
}

impl MemberChange {
    pub(super) fn format_subject(&self) -> String {
        match self {
            Self::AddOrigin(endpoint) => format_origin_subject(&endpoint.name),
            Self::RemoveOrigin(name) => format_origin_subject(name),
            Self::DeclareStopped(_) => "the read groups".into(),
        }
    }
}

impl Node {
    /// Returns an ID above that of every request applied so far.
    pub async fn create_request_id(&self) -> Result<RequestId, Unavailable> {
        let log_id = self.wait_for_barrier().await?.progress.log_id;
        let (term, index) = log_id.map_or((0, 0), |log_id| (log_id.leader_id.term, log_id.index));
        Ok(RequestId {
            term,
            index,
            nonce: rand::random(),
        })
    }

    /// Returns the ID under which the log orders a request that has arrived with `id`, or `None`
    /// while an origin of release 0.2.0 keeps the catalog from having IDs.
    pub async fn resolve_request_id(
        &self,
        id: Option<RequestId>,
    ) -> anyhow::Result<Option<RequestId>> {
        let current = self.create_request_id().await?;
        // It would block its subject until this log has reached its position.
        anyhow::ensure!(
            id.is_none_or(|id| !id.is_after(&current)),
            "the request began before this cluster was created"
        );
        let has_format = self.require_format(FormatVersion::THIRD).await.is_ok();
        Ok(has_format.then(|| id.unwrap_or(current)))
    }
}
