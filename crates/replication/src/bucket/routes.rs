//! Handlers of the administrators' and the other origins' requests about the bucket.

use http::StatusCode;
use splitkey_admin_api::bucket::{GetBucketReport, GetDeletionReport, ResumeCollection, StartMove};
use splitkey_catalog::state::BucketCommand;
use splitkey_link::rpc::{self, Routes};

use super::{
    delegation::LendBucketWork,
    moves::{AccessError, MOVE_SUBJECT},
};
use crate::{
    Replicator,
    admin::RequestError,
    peer_api::{CheckMarker, GetBucketUse, HasCachedSegments, HasMarker, ReadNonce},
};

fn convert_to_rejection(error: anyhow::Error) -> rpc::Rejection {
    match error.is::<AccessError>() {
        true => (StatusCode::UNPROCESSABLE_ENTITY, format!("{error:#}")),
        false => RequestError::from_transient(error).into(),
    }
}

impl Replicator {
    async fn resume_collection(&self) -> Result<(), rpc::Rejection> {
        let state = self
            .0
            .catalog
            .read_barrier()
            .await
            .map_err(RequestError::from)?;
        // The suspension can end while the bucket fails, and collection then reports the fence.
        if let Err(error) = self.override_marker_epoch(&state).await {
            tracing::warn!("cannot update the site's marker: {error:#}");
        }
        match state.get_cluster_identity() {
            _ if !state.is_collection_suspended() => {}
            Some(identity) if !identity.is_rehearsal => {
                let command = BucketCommand::ResumeCollection(identity.into());
                self.propose_bucket_command(command).await?;
            }
            _ => {
                let message = "a rehearsal never deletes from the site's bucket";
                return Err((StatusCode::UNPROCESSABLE_ENTITY, message.into()));
            }
        }
        self.forget_absent_bucket()
            .await
            .map_err(convert_to_rejection)
    }

    pub(crate) fn create_bucket_routes(&self) -> Routes {
        let [reporter, mover, resumer, checker, user, cache] = [(); 6].map(|()| self.clone());
        let [delegate, deleter, reader, marker_reader] = [(); 4].map(|()| self.clone());
        Routes::default()
            .add_rpc(GetBucketReport, async move |_, ()| {
                Ok(reporter.create_bucket_report())
            })
            .add_rpc(GetDeletionReport, async move |_, ()| {
                Ok(deleter.create_deletion_report())
            })
            .add_rpc(LendBucketWork, async move |_, includes_moves| {
                Ok(delegate.accept_bucket_work(includes_moves))
            })
            .add_rpc_with_id(StartMove, async move |_, id, target| {
                let result = mover.start_move(target, id).await;
                let state = mover.get_applied_state();
                result.map_err(|error| {
                    match id.map(|id| state.check_request_order(id, MOVE_SUBJECT)) {
                        Some(Err(conflict)) => (StatusCode::CONFLICT, conflict.to_string()),
                        _ => convert_to_rejection(error),
                    }
                })
            })
            .add_rpc(ResumeCollection, async move |_, ()| {
                resumer.resume_collection().await
            })
            .add_rpc(CheckMarker, async move |_, marker| {
                Ok(checker
                    .read_marker(marker)
                    .await
                    .err()
                    .map(|error| format!("{error:#}")))
            })
            .add_rpc(HasMarker, async move |_, marker| {
                Ok((marker_reader.has_marker(marker).await).map_err(|error| format!("{error:#}")))
            })
            .add_rpc(ReadNonce, async move |_, request| {
                Ok((reader.read_nonce(request).await).map_err(RequestError::from_transient)?)
            })
            .add_rpc(GetBucketUse, async move |_, ()| {
                Ok(user.get_bucket_use().await.map_err(RequestError::Storage)?)
            })
            .add_rpc(HasCachedSegments, async move |_, segments: Vec<_>| {
                Ok(segments.into_iter().all(|segment| cache.is_cached(segment)))
            })
    }
}
