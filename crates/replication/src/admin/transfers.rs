//! Requests that move blobs between a publisher and an origin.

use std::io::{self, Read};

use axum::{Extension, body::Body, extract::State};
use splitkey_admin_api::{pack, publishing::*};
use splitkey_link::{
    PeerIdentity,
    rpc::{self, Postcard},
};
use splitkey_store::{BlobRef, stream::get_encoded_size};

use super::{Context, Replicator, Reply, RequestError};
use crate::repair;

pub(super) async fn find_missing(context: Context, request: FindMissing) -> Reply<FindMissing> {
    Ok(context.replicator.find_missing(request.blobs).await)
}

pub(super) async fn get_lost_blobs(context: Context, _: GetLostBlobs) -> Reply<GetLostBlobs> {
    // A publish may follow `takedown --lift` before a round of repair has failed to fetch the blob.
    let mut blobs = (context.replicator)
        .run_blocking(|inner| {
            let state = inner.catalog.subscribe().borrow().clone();
            inner.inventory.find_missing_lifted(&state)
        })
        .await;
    blobs.extend(context.replicator.0.lost_blobs.lock().iter());
    let state = context.read_state().await?;
    let (lost, unreplicated) = tokio::join!(
        repair::find_lost_blobs(&context.replicator, state.generation()),
        repair::find_unreplicated_blobs(&context.replicator)
    );
    blobs.extend(lost.map_err(RequestError::from_transient)?);
    blobs.extend(unreplicated.iter().chain(state.get_lifted_blobs()));
    blobs.sort_unstable();
    blobs.dedup();
    Ok(blobs)
}

pub(super) async fn store_on_majority(
    context: Context,
    request: StoreOnMajority,
) -> Reply<StoreOnMajority> {
    let (state, mut blobs) = (context.read_state().await?, request.blobs);
    blobs.retain(|blob| !state.get_takedowns().contains(blob));
    let view = context.replicator.get_cluster_view();
    context
        .replicator
        .store_on_majority(&view, blobs.into())
        .await
}

pub(super) async fn check_space(
    context: Context,
    CheckSpace { size }: CheckSpace,
) -> Reply<CheckSpace> {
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
        let view = replicator.get_cluster_view();
        replicator
            .store_on_majority(&view, [stripe.blob].into())
            .await?;
    }
    Ok(())
}

pub(super) async fn upload_pack(
    State(replicator): State<Replicator>,
    Extension(peer): Extension<PeerIdentity>,
    body: Body,
) -> Result<(), rpc::Rejection> {
    let _permit = replicator.acquire_client_permit(&peer.name)?;
    let receive = replicator
        .0
        .disk_probe
        .run_unless_stalled(replicator.receive_pack(body));
    let blobs = receive.await.flatten().map_err(RequestError::Storage)?;
    let view = replicator.get_cluster_view();
    Ok(replicator.store_on_majority(&view, blobs).await?)
}

pub(super) async fn download_pack(
    State(replicator): State<Replicator>,
    Extension(peer): Extension<PeerIdentity>,
    Postcard(blobs): Postcard<Vec<BlobRef>>,
) -> Result<Body, rpc::Rejection> {
    if let Some(blob) = replicator.store_locally(blobs.clone()).await.first() {
        let cause = format!("no reachable origin holds blob {}", blob.hash);
        return Err(RequestError::Unavailable(cause).into());
    }
    let permit = replicator.acquire_client_permit(&peer.name)?;
    Ok(replicator.send_pack(blobs, None, Some(permit)))
}

pub(super) async fn download_snapshot(
    State(replicator): State<Replicator>,
) -> Result<Body, rpc::Rejection> {
    let state = (replicator.0.catalog.read_barrier().await).map_err(RequestError::from)?;
    Ok(pack::encode_body(&(), move |output| Ok(state.write_snapshot(output)?)).0)
}
