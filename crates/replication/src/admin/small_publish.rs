//! A whole publication in one request, which the leader runs (journal/publish-latency.md).
//!
//! While the read groups acknowledge its `Prepare`, the leader opens the publication and sends its content to
//! every origin, or to the bucket. Whatever is unusual, it leaves to the separate requests, with which the publisher continues.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitkey_admin_api::publishing::{
    BeginStaged, Call, Commit, MAX_INLINE_SIZE, PublishSmall, Request,
};
use splitkey_catalog::{
    ClusterView, Command, PreparedCommit, catch_async_read_error,
    state::{FormatVersion, Rejection, StorePhase},
};
use splitkey_link::{Endpoint, Grant, PeerIdentity, Role, rpc::Route};
use splitkey_store::BlobRef;
use tokio::time::timeout;

use super::{Context, Reply, RequestError, commit::CommitBuilder};
use crate::{Replicator, peer_api::declare_route};

const LEADER_TIMEOUT: Duration = Duration::from_secs(1);
/// The publisher's own origin may reach a bucket that the leader does not, and the `Prepare` is open meanwhile.
const BUCKET_TIMEOUT: Duration = Duration::from_secs(2);

/// Carries the subject of the publisher's certificate, which the sending origin has verified.
#[derive(Serialize, Deserialize)]
pub(super) struct ForwardedPublish {
    role: Role,
    name: Arc<str>,
    grant: Arc<Grant>,
    request: PublishSmall,
}

impl Request for ForwardedPublish {
    const ROUTE: Route = declare_route("/origin/publishing/publish-small");
    type Reply = Option<u64>;
}

pub(super) async fn publish_small(context: Context, request: PublishSmall) -> Reply<PublishSmall> {
    let (replicator, peer) = (&context.replicator, &context.peer);
    let size: usize = request.contents.iter().map(|(_, bytes)| bytes.len()).sum();
    if size as u64 > MAX_INLINE_SIZE
        || replicator.get_applied_state().get_format_version() < FormatVersion::SEVENTH
    {
        return Ok(None);
    }
    replicator.adopt_bucket_if_new().await?;
    let begin = context.create_staged_begin(&request.staged)?;
    context.wait_for_claims(&request.staged, &begin).await;
    let _permit = context.admit_publication(&request.staged.begin).await?;
    // The separate requests cost several times as much, so an election alone must not lead to them.
    let Some(leader) = wait_for_leader(replicator).await else {
        return Ok(None);
    };
    let run_at_leader = async {
        if leader.name == replicator.0.name {
            return run_publication(&context, request).await;
        }
        let forwarded = ForwardedPublish {
            role: peer.role,
            name: peer.name.clone(),
            grant: peer.grant.clone(),
            request,
        };
        let call = Call::<ForwardedPublish>::default();
        let reply = replicator
            .0
            .store_client
            .invoke(call, &leader, &forwarded)
            .await;
        Ok(reply.map_err(RequestError::from_transient)??)
    };
    let wait_for_leader_loss = async {
        let mut views = replicator.0.catalog.subscribe_cluster();
        views.mark_changed();
        while views.changed().await.is_ok()
            && wait_for_leader(replicator).await.as_ref() == Some(&leader)
        {}
    };
    tokio::select! {
        reply = run_at_leader => reply,
        () = wait_for_leader_loss => {
            Err(RequestError::Unavailable(format!("{} is no longer the leader", leader.name)))
        }
        () = replicator.wait_for_barrier_silence(&leader.name) => {
            Err(RequestError::Unavailable(format!("{} stopped responding", leader.name)))
        }
    }
}

/// Returns `None` after [`LEADER_TIMEOUT`].
async fn wait_for_leader(replicator: &Replicator) -> Option<Endpoint> {
    let mut views = replicator.0.catalog.subscribe_cluster();
    let view = timeout(LEADER_TIMEOUT, views.wait_for(|view| view.leader.is_some())).await;
    let view = view.ok()?.ok()?;
    let mut members = view.members.iter().map(|member| &member.endpoint);
    members
        .find(|member| Some(&member.name) == view.leader.as_ref())
        .cloned()
}

pub(super) async fn publish_forwarded(
    mut context: Context,
    forwarded: ForwardedPublish,
) -> Reply<ForwardedPublish> {
    context.peer = PeerIdentity {
        role: forwarded.role,
        name: forwarded.name,
        grant: forwarded.grant,
        ..context.peer
    };
    let _permit = context
        .admit_publication(&forwarded.request.staged.begin)
        .await?;
    run_publication(&context, forwarded.request).await
}

async fn run_publication(context: &Context, request: PublishSmall) -> Reply<PublishSmall> {
    let (prepared, command, voters_version) = match prepare_commit(context, request).await {
        Ok(commit) => commit,
        Err(RequestError::Rejected(conflict @ Rejection::Conflict { .. })) => {
            return Err(conflict.into());
        }
        Err(error) => {
            tracing::debug!("a small publish continues in separate requests: {error}");
            return Ok(None);
        }
    };
    match prepared.commit(command, voters_version).await? {
        Err(Rejection::UnknownPublication | Rejection::DurabilityEpochChanged) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

/// Returns once the publication's blobs are durable, with its commit and the version of the voters.
async fn prepare_commit(
    context: &Context,
    request: PublishSmall,
) -> Result<(PreparedCommit, Command, u64), RequestError> {
    let PublishSmall {
        staged,
        description,
        contents,
    } = request;
    let (replicator, catalog) = (&context.replicator, &context.replicator.0.catalog);
    let BeginStaged { begin, .. } = &staged;
    let commit = Commit {
        id: begin.id,
        batch_count: 1,
        description,
    };
    let id = commit.id;
    if replicator.get_applied_state().generation() < id.base_generation {
        context.read_state().await?;
    }
    context.check_space_for_begin(&staged).await?;
    context.start_space_check();
    let begin = context.create_staged_begin(&staged)?.require_unaborted(id);
    let preview = context.preview_command(begin.clone()).await?;
    let reserved = (preview.get_reserved_blobs(id)).ok_or(Rejection::UnknownPublication)?;
    let mut blobs = reserved.concat();
    blobs.sort_unstable();
    blobs.dedup();
    let is_ordinary = !blobs.iter().any(|blob| preview.is_unconfirmed(blob))
        && (contents.iter()).all(|(blob, _)| blobs.binary_search(blob).is_ok());
    if !is_ordinary {
        let cause = "its blobs are uploaded again, or are not among its changes";
        return Err(RequestError::Unavailable(cause.into()));
    }
    let uses_bucket = replicator.writes_to_bucket();
    let is_bucket_ready =
        preview.get_store_phase() == StorePhase::Bucket && !replicator.has_recent_upload_failure();
    if uses_bucket && !blobs.is_empty() && !is_bucket_ready {
        let cause = "the store is moving, or this origin's last upload to the bucket has failed";
        return Err(RequestError::Unavailable(cause.into()));
    }
    let mut prepared = catalog.prepare_commit(begin, preview.list_draft_paths(id));
    drop(preview);

    let store_blobs = async {
        context.wait_for_outcome(prepared.propose_begin()).await?;
        // Only a former leader can have the outcome before it has applied the entry.
        let mut state = replicator.get_applied_state();
        if state.get_reserved_blobs(id).is_none() {
            state = context.read_state_with(id).await?;
        }
        let view = replicator.get_cluster_view();
        // A takedown may have been lifted since the preview.
        let reserved = (state.get_reserved_blobs(id)).ok_or(Rejection::UnknownPublication)?;
        let mut reserved = reserved.iter().flat_map(|batch| batch.iter());
        if reserved.any(|blob| blobs.binary_search(blob).is_err()) {
            return Err(Rejection::UnknownPublication.into());
        }
        if uses_bucket {
            upload_to_bucket(replicator, &view, &blobs, contents).await?;
        } else {
            (replicator.push_to_members(&view, blobs.clone(), contents)).await?;
        }
        Ok((state, view))
    };
    let ((state, view), mut builder) =
        tokio::try_join!(store_blobs, CommitBuilder::read_clocks(replicator))?;
    if !blobs.is_empty() && replicator.writes_to_bucket() != uses_bucket {
        return Err(RequestError::Unavailable("the store has moved".into()));
    }
    let request = builder
        .build_request(&state, commit, Some(&context.peer))
        .await;
    let command = replicator.create_commit_command(Some(&context.peer), request);
    Ok((prepared, command.require_unaborted(id), view.voters_version))
}

/// Uploads `contents`, and checks that the bucket has all of `blobs`. The upload outlasts [`BUCKET_TIMEOUT`] and the
/// request, because only a recorded object is sure to be collected.
async fn upload_to_bucket(
    replicator: &Replicator,
    view: &ClusterView,
    blobs: &[BlobRef],
    contents: Vec<(BlobRef, Bytes)>,
) -> Result<(), RequestError> {
    if blobs.is_empty() {
        return Ok(());
    }
    let uploader = replicator.clone();
    let upload = async move { uploader.upload_contents_to_bucket(contents).await };
    let task = tokio::spawn(catch_async_read_error(upload));
    let store_blobs = async {
        let result = task.await.map_err(RequestError::from_transient)?;
        result.map_err(RequestError::from_transient)??;
        replicator.store_on_majority(view, blobs.into()).await
    };
    let result = (timeout(BUCKET_TIMEOUT, store_blobs).await).unwrap_or_else(|_| {
        Err(RequestError::Unavailable(format!(
            "the upload to the bucket has not completed within {BUCKET_TIMEOUT:?}"
        )))
    });
    result.inspect_err(|_| replicator.record_upload_failure())
}
