//! Handlers of the [publishing protocol](splitkey_admin_api::publishing).

use std::{
    io::{self, Read},
    ops::ControlFlow,
    time::{Duration, Instant},
};

use anyhow::Result;
use axum::{Router, body::Body, extract::State, routing::post};
use futures::{StreamExt, TryStreamExt};
use http::StatusCode;
use splitkey_admin_api::{pack, publishing::*};
use splitkey_catalog::{
    Command,
    state::{CatalogPath, Entry, PublicationId, Rejection, Tree},
};
use splitkey_link::rpc::Postcard;
use splitkey_store::{BlobRef, stream::get_encoded_size};

use super::{Replicator, clock::read_time_bounds};

/// Batches of reserved blobs whose copies a commit counts at once.
const COMMIT_CONCURRENCY: usize = 8;

pub(super) type HttpError = (StatusCode, String);

pub(super) fn describe_unavailable(error: impl std::fmt::Display) -> HttpError {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}"))
}

fn route<R: Request, F>(
    handler: impl FnOnce(Replicator, R) -> F + Clone + Send + Sync + 'static,
) -> Router<Replicator>
where
    F: Future<Output = Result<R::Reply>> + Send + 'static,
{
    let handle = move |State(replicator), Postcard(request)| async move {
        let reply = match handler(replicator, request).await {
            Ok(reply) => Ok(reply),
            Err(error) => Err(error
                .downcast::<Rejection>()
                .map_err(describe_unavailable)?),
        };
        Ok::<_, HttpError>(Postcard(reply))
    };
    Router::new().route(R::PATH, post(handle))
}

/// Serves `/admin/publishing/*` and `/origin/publishing/*`. `prefetch` spreads blobs to the edges
/// within a timeout.
pub fn router<F: Future<Output = PrefetchReport> + Send>(
    replicator: Replicator,
    prefetch: impl FnOnce(Vec<BlobRef>, Duration) -> F + Clone + Send + Sync + 'static,
) -> Router {
    Replicator::build_peer_router()
        .merge(replicator.0.exchange.build_router())
        .route(UPLOAD_PATH, post(upload_pack))
        .route(UPLOAD_STRIPE_PATH, post(upload_stripe))
        .route(DOWNLOAD_PATH, post(download_pack))
        .merge(route(|replicator, GetGeneration {}| async move {
            Ok(replicator.0.catalog.read_barrier().await?.generation())
        }))
        .merge(route(|replicator, GetHistory {}| async move {
            let state = replicator.0.catalog.read_barrier().await?;
            let prefixes = state.get_immutable_prefixes().iter().cloned().collect();
            Ok((state.iter_generations().cloned().collect(), prefixes))
        }))
        .merge(route(
            |replicator, GetDigests { generation, paths }| async move {
                let tree = read_tree(&replicator, generation).await?;
                let get_digest = move |path| tree.iter_children(&path, b"").map(compute_digest);
                Ok(replicator
                    .run_blocking(|_| paths.into_iter().map(get_digest).collect())
                    .await)
            },
        ))
        .merge(route(
            |replicator, GetEntries { generation, paths }| async move {
                let tree = read_tree(&replicator, generation).await?;
                Ok(paths.iter().map(|path| tree.get_entry(path)).collect())
            },
        ))
        .merge(route(list_page))
        .merge(route(|replicator, Begin { id, time }| async move {
            // Dates never go back, so one clock that is ahead must not be able to set them.
            let time = time.min(get_unix_time());
            Ok(replicator
                .0
                .catalog
                .propose(Command::Begin { id, time })
                .await??)
        }))
        .merge(route(
            |replicator,
             Stage {
                 id,
                 batch_index,
                 changes,
             }| async move {
                Ok(replicator
                    .0
                    .catalog
                    .propose(Command::Stage {
                        id,
                        batch_index,
                        changes,
                    })
                    .await??)
            },
        ))
        .merge(route(|replicator, FindMissing { blobs }| async move {
            Ok(replicator.find_missing(blobs).await)
        }))
        .merge(route(|replicator, GetLostBlobs {}| async move {
            Ok(replicator.0.lost_blobs.lock().clone())
        }))
        .merge(route(|replicator, Prefetch { id, timeout }| async move {
            let blobs = read_reserved_blobs(&replicator, id).await?;
            Ok(prefetch(blobs, timeout).await)
        }))
        .merge(route(replicate))
        .merge(route(commit))
        .merge(route(abort))
        .with_state(replicator)
}

async fn read_tree(replicator: &Replicator, generation: u64) -> Result<Tree> {
    Ok(replicator
        .0
        .catalog
        .read_barrier()
        .await?
        .get_tree(generation)?
        .clone())
}

async fn list_page(
    replicator: Replicator,
    request: List,
) -> Result<Vec<(CatalogPath, Option<Entry>)>> {
    let List {
        generation,
        prefix,
        scope,
        after,
    } = request;
    let tree = read_tree(&replicator, generation).await?;
    let other_tree = match scope {
        Scope::Children => {
            let after = after.split_last().map_or(&[][..], |(_, name)| name);
            let children = tree
                .iter_children(&prefix, after)
                .into_iter()
                .flatten()
                .take(BATCH_LENGTH);
            return children
                .map(|(name, entry)| Ok((prefix.join(name)?, Some(entry))))
                .collect();
        }
        Scope::Descendants => Tree::default(),
        Scope::ChangedSince(other_generation) => read_tree(&replicator, other_generation).await?,
    };
    let page = replicator.run_blocking(move |_| {
        let mut page = Vec::new();
        let _ = tree.visit_differences(&other_tree, &prefix, &after, |path, entry| {
            page.push((path, entry));
            if page.len() < BATCH_LENGTH {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        });
        page
    });
    Ok(page.await)
}

fn describe_upload_error(error: io::Error) -> HttpError {
    match error.kind() {
        io::ErrorKind::InvalidData => (StatusCode::UNPROCESSABLE_ENTITY, error.to_string()),
        _ => describe_unavailable(format_args!("cannot store the upload: {error}")),
    }
}

async fn upload_stripe(State(replicator): State<Replicator>, body: Body) -> Result<(), HttpError> {
    let notifier = replicator.clone();
    let receive = replicator.run_blocking(move |shared| {
        let (stripe, mut input) = pack::decode_body::<Stripe>(body)?;
        let blob = stripe.blob;
        if !is_segmented(&blob) {
            let message = format!("a blob of {} bytes must be sent in a pack", blob.size);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let upload = shared.exchange.begin_upload(blob)?;
        if stripe.index == 0 {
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
    let (stripe, upload) = receive.await.map_err(describe_upload_error)?;
    upload.wait_for_other_uploads().await;
    if stripe.index > 0 {
        return Ok(());
    }
    replicator
        .ensure_blob(stripe.blob)
        .await
        .map_err(describe_unavailable)?;
    replicator
        .store_on_majority(&replicator.get_cluster_view(), [stripe.blob].into())
        .await
        .map_err(describe_unavailable)
}

async fn upload_pack(State(replicator): State<Replicator>, body: Body) -> Result<(), HttpError> {
    let blobs = replicator
        .receive_pack(body)
        .await
        .map_err(describe_upload_error)?;
    replicator
        .store_on_majority(&replicator.get_cluster_view(), blobs)
        .await
        .map_err(describe_unavailable)
}

async fn download_pack(
    State(replicator): State<Replicator>,
    Postcard(blobs): Postcard<Vec<BlobRef>>,
) -> Result<Body, HttpError> {
    match replicator.store_locally(blobs.clone()).await.first() {
        Some(blob) => Err(describe_unavailable(format_args!(
            "no reachable origin holds blob {}",
            blob.hash
        ))),
        None => Ok(replicator.send_pack(blobs, None)),
    }
}

async fn read_reserved_blobs(replicator: &Replicator, id: PublicationId) -> Result<Vec<BlobRef>> {
    let state = replicator.0.catalog.read_barrier().await?;
    Ok(state
        .get_reserved_blobs(id)
        .ok_or(Rejection::UnknownPublication)?
        .concat())
}

async fn replicate(replicator: Replicator, request: Replicate) -> Result<()> {
    let blobs = read_reserved_blobs(&replicator, request.id).await?;
    if tokio::time::timeout(request.timeout, replicator.store_on_all(blobs.into()))
        .await
        .is_err()
    {
        tracing::info!("a publish proceeds while some origins still lack its blobs");
    }
    Ok(())
}

/// Counts the copies afresh: since the upload, a voter may have returned with an older disk.
pub(super) async fn commit(replicator: Replicator, request: Commit) -> Result<u64> {
    let Commit {
        id,
        batch_count,
        description,
    } = request;
    let started_at = Instant::now();
    let (state, time_bounds) = tokio::join!(
        replicator.0.catalog.read_barrier(),
        read_time_bounds(&replicator)
    );
    let state = state?;
    if let Some(outcome) = state.get_outcome(id) {
        return Ok(outcome?);
    }
    let view = replicator.get_cluster_view();
    let batches = state
        .get_reserved_blobs(id)
        .ok_or(Rejection::UnknownPublication)?
        .to_vec();
    futures::stream::iter(batches)
        .map(Ok)
        .try_for_each_concurrent(COMMIT_CONCURRENCY, |blobs| {
            replicator.store_on_majority(&view, blobs)
        })
        .await?;
    let durability_epoch = state.get_durability_epoch();
    let command = Command::Commit {
        id,
        batch_count,
        durability_epoch,
        // The previous generation's retention counts from this time, so it must not be too early.
        // Origins of release 0.1.0 do not report their clocks.
        time: time_bounds.map_or_else(get_unix_time, |bounds| {
            bounds.latest + started_at.elapsed().as_secs()
        }),
        description,
    };
    match replicator
        .0
        .catalog
        .propose_for_voters(command, view.voters_version)
        .await?
    {
        // No verdict on the publication: the caller repeats the request.
        Err(rejection @ Rejection::DurabilityEpochChanged) => anyhow::bail!("{rejection}"),
        outcome => Ok(outcome?),
    }
}

async fn abort(replicator: Replicator, Abort { id }: Abort) -> Result<Option<u64>> {
    replicator
        .0
        .catalog
        .propose(Command::Abort { id })
        .await??;
    match replicator.0.catalog.read_barrier().await?.get_outcome(id) {
        None | Some(Err(Rejection::Conflict { .. })) => Ok(None),
        Some(outcome) => Ok(Some(outcome?)),
    }
}
