//! Requests that move blobs between a publisher and an origin.

use std::{
    io::{self, Read},
    time::Duration,
};

use axum::{Extension, body::Body, extract::State};
use futures::StreamExt;
use rustc_hash::FxHashSet;
use splitkey_admin_api::{pack, publishing::*};
use splitkey_catalog::state::ReadDepth;
use splitkey_link::{
    PeerIdentity,
    rpc::{self, Postcard},
};
use splitkey_store::{BlobRef, stream::get_encoded_size};

use super::{Context, Replicator, Reply, RequestError};
use crate::{repair::list_missing, voter_check::examine_store};

/// An examination of a large store continues in the background after this time.
const EXAMINATION_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn find_missing(context: Context, request: FindMissing) -> Reply<FindMissing> {
    let (replicator, mut blobs) = (&context.replicator, request.blobs);
    // A probe has no blobs, and must not depend on a majority.
    if !blobs.is_empty() && replicator.writes_to_bucket() {
        // Only the answer that a blob is stored needs a read barrier.
        let (state, listed) = (context.read_state_unless(|_| true).await?, blobs.clone());
        let has_none = replicator.run_blocking(move |_| {
            !(listed.into_iter()).any(|blob| state.get_bucket().has_intact_copy(blob))
        });
        if has_none.await {
            return Ok(blobs);
        }
        context.read_state().await?;
        return (replicator.select_unstored(replicator.get_applied_state(), blobs)).await;
    }
    let missing = replicator.find_missing(blobs.clone()).await;
    if missing.len() == blobs.len() {
        return Ok(missing);
    }
    // A blob is recorded before it is uploaded, so the state is read after the store.
    let (state, missing) = (context.read_state().await?, FxHashSet::from_iter(missing));
    blobs.retain(|blob| missing.contains(blob) || state.is_unconfirmed(blob));
    Ok(blobs)
}

pub(super) async fn find_absent(context: Context, request: FindAbsent) -> Reply<FindAbsent> {
    Ok((context
        .replicator
        .find_absent(request.blobs, request.should_repair))
    .await)
}

pub(super) async fn check_copies(context: Context, request: CheckCopies) -> Reply<CheckCopies> {
    let CheckCopies { generation, paths } = request;
    let check = check_copies_strictly(context, CheckCopiesStrictly { generation, paths });
    let blobs_to_upload = check.await?.blobs_to_upload;
    Ok(CopyCheck { blobs_to_upload })
}

pub(super) async fn check_copies_strictly(
    context: Context,
    request: CheckCopiesStrictly,
) -> Reply<CheckCopiesStrictly> {
    let permit = context
        .replicator
        .acquire_check_permit(&context.peer.name)
        .await;
    let (state, mut paths) = (
        context.read_state_at(request.generation).await?,
        request.paths,
    );
    let tree = state.get_tree_for_paths(request.generation, &paths, ReadDepth::NestedArchives)?;
    let list_blobs = context.replicator.run_blocking(move |_| {
        // A repeated path would multiply the memory.
        paths.sort_unstable();
        paths.dedup();
        let entries = paths.iter().flat_map(|path| {
            let children = tree.iter_children(path, b"").into_iter().flatten();
            children.map(|(_, entry)| entry).chain(tree.get_entry(path))
        });
        let blobs = entries.filter_map(|entry| entry.content.as_blob().copied());
        let blobs = Vec::from_iter(blobs.filter(|blob| !state.get_takedowns().contains(blob)));
        // The permit must outlast this thread's work even if the request is cancelled.
        (blobs, permit)
    });
    let (blobs, _permit) = list_blobs.await;
    context.replicator.check_copies(&blobs).await
}

/// The request names no paths, so it must not cost more than a listing of this origin's store.
pub(super) async fn get_lost_blobs(context: Context, _: GetLostBlobs) -> Reply<GetLostBlobs> {
    let replicator = &context.replicator;
    let _permit = replicator.acquire_check_permit(&context.peer.name).await;
    context.read_state().await?;
    let _ = tokio::time::timeout(EXAMINATION_TIMEOUT, examine_store(replicator)).await;
    let missing = list_missing(replicator).await?;
    let mut blobs = replicator.check_copies(&missing).await?.blobs_to_upload;
    // A blob is recorded before it is uploaded, so the state is read after the stores.
    let state = context.read_state().await?;
    blobs.extend(state.iter_unconfirmed_blobs());
    let damaged = state
        .get_bucket()
        .iter_damaged_segments(BlobRef::from_content(&[]));
    blobs.extend(damaged.map(|segment| segment.blob));
    blobs.sort_unstable();
    blobs.dedup();
    Ok(blobs)
}

pub(super) async fn check_space(
    context: Context,
    CheckSpace { size }: CheckSpace,
) -> Reply<CheckSpace> {
    if context.replicator.writes_to_bucket() {
        return Ok(());
    }
    Ok((context.replicator)
        .run_blocking(move |inner| inner.free_space.check_size(size))
        .await?)
}

pub(super) async fn upload_stripe(
    State(replicator): State<Replicator>,
    Extension(peer): Extension<PeerIdentity>,
    body: Body,
) -> Result<(), rpc::Rejection> {
    let notifier = replicator.clone();
    let _permit = replicator.acquire_client_permit(&peer.name)?;
    if replicator.writes_to_bucket() {
        return Ok(replicator.upload_stripe_to_bucket(body, peer.name).await?);
    }
    let receive = pack::receive_body(body, move |body| {
        let (stripe, mut input) = pack::decode_body::<Stripe>(body)?;
        let blob = stripe.blob;
        if !is_segmented(&blob) {
            let message = format!("a blob of {} bytes must be sent in a pack", blob.size);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let upload = notifier.0.exchange.begin_upload(blob)?;
        // The pull of a smaller blob would hold a shared permit until the upload ends.
        if stripe.index == 0 && blob.size > pack::MAX_PACK_SIZE {
            notifier.start_storing_on(notifier.list_peers(), [blob].into());
        }
        let mut encoded = Vec::new();
        for segment in stripe.list_segments() {
            encoded.resize(get_encoded_size(blob, segment.range()) as usize, 0);
            input.read_exact(&mut encoded)?;
            upload.write_segment(segment, &encoded)?;
        }
        Ok((stripe, upload))
    });
    let receive = replicator.0.disk_probe.run_unless_stalled(receive);
    let (stripe, upload) = receive.await.flatten().map_err(RequestError::Storage)?;
    upload.wait_for_other_uploads().await;
    if stripe.index == 0 {
        let commit = replicator
            .0
            .disk_probe
            .run_unless_stalled(replicator.ensure_blob(stripe.blob));
        commit
            .await
            .map_err(RequestError::Storage)?
            .map_err(RequestError::from_transient)?;
        replicator.confirm_blobs([stripe.blob].into()).await?;
    }
    Ok(())
}

pub(super) async fn upload_pack(
    State(replicator): State<Replicator>,
    Extension(peer): Extension<PeerIdentity>,
    body: Body,
) -> Result<(), rpc::Rejection> {
    let _permit = replicator.acquire_client_permit(&peer.name)?;
    if replicator.writes_to_bucket() {
        return Ok(replicator.upload_pack_to_bucket(body, peer.name).await?);
    }
    let receive = replicator.receive_pack(body);
    let receive = replicator.0.disk_probe.run_unless_stalled(receive);
    let blobs = receive.await.flatten().map_err(RequestError::Storage)?;
    Ok(replicator.confirm_blobs(blobs).await?)
}

pub(super) async fn download_pack(
    State(replicator): State<Replicator>,
    Extension(peer): Extension<PeerIdentity>,
    Postcard(blobs): Postcard<Vec<BlobRef>>,
) -> Result<Body, rpc::Rejection> {
    let (view, absent) = (
        replicator.get_cluster_view(),
        replicator.find_missing(blobs.clone()).await,
    );
    replicator.recheck_blobs(absent.clone()).await;
    let unstored =
        (replicator.select_unstored(replicator.get_applied_state(), absent.clone())).await?;
    let mut counts = replicator.count_copies(&view, &unstored);
    while let Some(count) = counts.next().await {
        if let Some(blob) = count.blobs.iter().find(|blob| !count.has_holder(blob)) {
            let cause = match replicator
                .get_applied_state()
                .get_bucket()
                .is_damaged(*blob)
            {
                true => format!("blob {} is missing or wrong in the bucket", blob.hash),
                false => format!("no reachable origin holds blob {}", blob.hash),
            };
            return Err(RequestError::Unavailable(cause).into());
        }
    }
    let permit = replicator.acquire_client_permit(&peer.name)?;
    Ok(replicator.send_client_pack(blobs, FxHashSet::from_iter(absent.clone()), permit))
}

pub(super) async fn download_snapshot(
    State(replicator): State<Replicator>,
    requests: Body,
) -> Result<Body, rpc::Rejection> {
    let state = (replicator.0.catalog.read_barrier().await).map_err(RequestError::from)?;
    Ok(pack::encode_body(&(), move |output| {
        state.serve_snapshot(|| Ok(pack::decode_body::<()>(requests)?.1), &mut *output)?;
        Ok(state.get_log_history().write_trailer(output)?)
    })
    .0)
}
