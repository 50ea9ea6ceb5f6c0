//! Asks the owner of the blob store whether every retained blob is on a majority of the voters.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Context;
use futures::future::BoxFuture;
use splitkey_link::{
    Role,
    rpc::{Limits, RequestId, Route, Rpc},
};
use splitkey_pages::catch_async_read_error;
use tokio::time::timeout;

use super::{
    node::Node,
    types::{Membership, NodeId, get_name, get_newest_members, is_placeholder_id},
};

const BLOB_CHECK_TIMEOUT: Duration = Duration::from_secs(300);

pub type BlobCheck =
    Box<dyn Fn(BlobCheckRequest) -> BoxFuture<'static, anyhow::Result<()>> + Send + Sync>;

pub struct BlobCheckRequest {
    pub voters: Vec<String>,
    /// The members, with their node IDs, that must report a blob missing before it counts as lost.
    pub required_members: BTreeMap<String, NodeId>,
    /// Whether a member's copies are about to be given up.
    pub is_removal: bool,
    /// That of the removal, if the catalog's format orders requests.
    pub request_id: Option<RequestId>,
}

#[derive(Clone, Copy)]
pub enum BlobCheckPurpose<'a> {
    /// A ready origin tells the operator that any other one's disk may be replaced.
    Readiness,
    /// Every origin stays a member and keeps its copies, so a silent one does not delay it.
    VoterChange,
    /// Of the origin with this name, by this request.
    Removal(&'a str, Option<RequestId>),
}

/// Tells an origin that the disk of the named member is lost, so that the removal with the same
/// request ID does not wait for that member.
pub struct DeclareLost;

impl Rpc for DeclareLost {
    const ROUTE: Route = Route {
        path: "/admin/consensus/declare-lost",
        roles: &[Role::Admin],
        limits: Limits::TRUSTED,
    };
    type Request = String;
    type Reply = ();
}

impl Node {
    /// Fails unless every retained blob is on a majority of `voters`, which are in `membership`, or is lost.
    pub async fn check_blobs(
        &self,
        membership: &Membership,
        voters: &BTreeSet<NodeId>,
        purpose: BlobCheckPurpose<'_>,
    ) -> anyhow::Result<()> {
        let is_required = |name: &str| match purpose {
            BlobCheckPurpose::Readiness => true,
            BlobCheckPurpose::VoterChange => false,
            BlobCheckPurpose::Removal(removed, _) => name == removed,
        };
        let request = BlobCheckRequest {
            voters: Vec::from_iter(
                voters
                    .iter()
                    .map(|voter| get_name(membership, voter).to_owned()),
            ),
            // A member has a placeholder if an operator has forced a recovery without it.
            required_members: (get_newest_members(membership).into_iter())
                .filter(|(name, (node_id, _))| is_required(name) && !is_placeholder_id(*node_id))
                .map(|(name, (node_id, _))| (name.to_owned(), node_id))
                .collect(),
            is_removal: matches!(purpose, BlobCheckPurpose::Removal(..)),
            request_id: match purpose {
                BlobCheckPurpose::Removal(_, id) => id,
                _ => None,
            },
        };
        let check_blobs = self.blob_check.get().context("the origin is starting")?;
        let result = timeout(
            BLOB_CHECK_TIMEOUT,
            catch_async_read_error(check_blobs(request)),
        )
        .await?;
        let result = result.map_err(anyhow::Error::from).flatten();
        *self.blob_check_failure.lock() = result.as_ref().err().map(|error| format!("{error:#}"));
        result
    }

    /// Returns why the last blob check failed, or `default_cause` if it did not.
    pub fn describe_blob_check_failure(&self, default_cause: &str) -> String {
        (self.blob_check_failure.lock().clone()).unwrap_or_else(|| default_cause.into())
    }
}
