//! Sends blobs to an origin.

use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering},
};

use futures::TryStreamExt;
use indicatif::ProgressBar;
use rayon::prelude::*;
use splitkey_admin_api::{
    pack,
    publishing::{Stripe, UPLOAD_ROUTE, UPLOAD_STRIPE_ROUTE, is_segmented},
};
use splitkey_link::{
    Endpoint, Role,
    rpc::{self, Route},
};
use splitkey_store::{BlobRef, BlobTree, Segment};

use super::{
    PublishError, Result, Session,
    bucket_source::run_on_read_threads,
    session::TransferActivity,
    source::{SourceFile, copy_files},
};

/// Packs that are sent to one origin at once.
const UPLOAD_CONCURRENCY: usize = 8;
/// Each has a thread and its buffers.
const MAX_CONCURRENT_PACK_COUNT: usize = 32;

/// Each origin takes the next pack when it has stored one, so a slow or distant origin gets few.
pub(super) async fn upload_sources(
    session: &Session,
    sources: &[&(BlobRef, SourceFile)],
    progress: &ProgressBar,
) -> Result<()> {
    let packs = pack::split_into_packs(sources, |(blob, _)| *blob);
    let other_sessions = match packs.len() {
        0 | 1 => Vec::new(),
        _ => session.fork_upload_sessions().await,
    };
    let next_index = AtomicUsize::new(0);
    let send_packs = async |session: &Session| {
        while let Some(sources) = packs.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            let upload =
                |origin, activity| upload_blobs(session, origin, sources, progress, activity);
            session.run_transfer_with_failover(upload).await?;
        }
        Ok(())
    };
    let sessions = Vec::from_iter(std::iter::once(session).chain(&other_sessions));
    let senders = Vec::from_iter(
        (sessions
            .repeat(UPLOAD_CONCURRENCY)
            .into_iter()
            .take(MAX_CONCURRENT_PACK_COUNT))
        .map(&send_packs),
    );
    futures::stream::FuturesUnordered::from_iter(senders)
        .try_collect()
        .await
}

/// Returns once the blobs of one pack are durable.
async fn upload_blobs(
    session: &Session,
    origin: &Endpoint,
    sources: &[&(BlobRef, SourceFile)],
    progress: &ProgressBar,
    activity: TransferActivity,
) -> Result<()> {
    let sent_size = Arc::new(AtomicU64::new(0));
    let report_progress = {
        let (sent_size, progress) = (sent_size.clone(), progress.clone());
        move |size| {
            sent_size.fetch_add(size, Ordering::Relaxed);
            progress.inc(size);
            activity.record_progress();
        }
    };
    let revert_progress = |_: &PublishError| progress.dec(sent_size.swap(0, Ordering::Relaxed));
    if let [(blob, file)] = sources
        && blob.size > pack::MAX_PACK_SIZE
        && is_segmented(blob)
    {
        let result = upload_stripes(session, origin, *blob, file, report_progress).await;
        return result.inspect_err(revert_progress);
    }
    let (blobs, files): (Vec<_>, Vec<_>) = sources.iter().copied().cloned().unzip();
    let body = pack::encode_body(&blobs, move |output| {
        copy_files(&files, output, report_progress)
    });
    send_body(session.get_upload_client(), origin, UPLOAD_ROUTE, body)
        .await
        .inspect_err(revert_progress)
}

/// Sends each segment with its proof, so that the origin can verify and forward it at once.
async fn upload_stripes(
    session: &Session,
    origin: &Endpoint,
    blob: BlobRef,
    source: &SourceFile,
    report_progress: impl Fn(u64) + Clone + Send + 'static,
) -> Result<()> {
    let owned_source = source.clone();
    let tree = tokio::task::spawn_blocking(move || compute_tree(blob, &owned_source));
    let tree = join_local_task(tree).await?;
    let tree = Arc::new(tree);
    let uploads = Stripe::list(blob).map(|stripe| {
        let (source, tree, report_progress) =
            (source.clone(), tree.clone(), report_progress.clone());
        let body = pack::encode_body(&stripe, move |output| {
            let mut content = Vec::new();
            for segment in stripe.list_segments() {
                source.read_range(segment.range(), &mut content)?;
                output.write_all(&tree.encode_proof(segment))?;
                output.write_all(&content)?;
                report_progress(segment.size());
            }
            Ok(())
        });
        send_body(
            session.get_upload_client(),
            origin,
            UPLOAD_STRIPE_ROUTE,
            body,
        )
    });
    futures::future::try_join_all(uploads).await.map(drop)
}

fn compute_tree(blob: BlobRef, source: &SourceFile) -> anyhow::Result<BlobTree> {
    let leaves = run_on_read_threads(source.bucket.as_deref(), || {
        Vec::from_iter(Segment::list(blob))
            .into_par_iter()
            .map_init(Vec::new, |content, segment| {
                source.read_range(segment.range(), content)?;
                Ok(BlobTree::compute_leaves(segment, content))
            })
            .collect::<anyhow::Result<Vec<_>>>()
    })?;
    Ok(BlobTree::from_leaves(blob, leaves.concat()))
}

pub(super) async fn join_local_task<T>(
    task: tokio::task::JoinHandle<anyhow::Result<T>>,
) -> Result<T> {
    let result = task.await.map_err(PublishError::from_local)?;
    result.map_err(PublishError::Local)
}

async fn send_body(
    client: &rpc::Client,
    origin: &Endpoint,
    route: Route,
    (body, reader): pack::EncodedBody,
) -> Result<()> {
    let request = http::Request::post(route.path)
        .body(body)
        .map_err(PublishError::from_local)?;
    // An unread response would keep the stream open, and with it the reader.
    let response = client.send(origin, Role::Origin, request).await.map(drop);
    // A local failure is the cause of the origin's, and another attempt would not help.
    join_local_task(reader).await?;
    Ok(response?)
}
