//! Issues and checks the IDs that order administrative requests.

use anyhow::Context;
use splitkey_link::rpc::RequestId;

use super::{
    errors::Unavailable,
    messages::{LeaderRequest, MemberChange},
    node::Node,
    storage::Applied,
    types::Proposal,
};
use crate::state::{Command, FormatVersion, OrderedCommand};

/// Returns the subject of the requests that add, remove or revoke the origin `name`.
pub fn format_origin_subject(name: &str) -> String {
    format!("the origin {name}")
}

pub const SETTINGS_SUBJECT: &str = "the settings";

pub fn format_placement_subject(edge: &str) -> String {
    format!("the placement of {edge}")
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
    /// Returns the entry that orders this change as the request `id`.
    pub(super) fn create_command(&self, id: RequestId) -> Command {
        let subject = match self {
            Self::AddOrigin(endpoint) => format_origin_subject(&endpoint.name),
            Self::RemoveOrigin(name) => format_origin_subject(name),
            Self::DeclareStopped(_) => "the read groups".into(),
        };
        OrderedCommand {
            id,
            subject,
            command: None,
        }
        .into()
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

    /// Returns `command` as the request `id` for `subject`, if the catalog's format orders requests.
    pub async fn order_command(
        &self,
        id: Option<RequestId>,
        subject: &str,
        command: Command,
    ) -> anyhow::Result<Command> {
        Ok(match self.resolve_request_id(id).await? {
            Some(id) => OrderedCommand {
                id,
                subject: subject.into(),
                command: Some(command.into()),
            }
            .into(),
            None => command,
        })
    }

    /// Succeeds if the request `id` for `subject` has not taken effect and never will.
    pub async fn cancel_request(&self, id: RequestId, subject: String) -> anyhow::Result<()> {
        // Of two requests with one position, only the first is applied.
        let id = self
            .resolve_request_id(Some(RequestId {
                nonce: !id.nonce,
                ..id
            }))
            .await?;
        let id = id.context("the catalog's format orders no requests")?;
        let proposal = Proposal::new(
            &OrderedCommand {
                id,
                subject,
                command: None,
            }
            .into(),
            None,
        );
        let outcome = self.call_leader(LeaderRequest::Propose(proposal)).await?;
        outcome.context("the cancellation was skipped")??;
        Ok(())
    }

    /// Returns the ID under which the log orders a request that has arrived with `id`, or `None`
    /// while a silent member keeps a stored catalog in a format without IDs.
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
