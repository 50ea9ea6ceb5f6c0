//! Sends blobs to an origin.

use std::{
    io,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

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

use super::{PublishError, Result, Session, session::TransferActivity, source::SourceFile};

/// Returns once the blobs of one pack are durable on a majority of the voters.
pub(super) async fn upload_blobs(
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
    let body = pack::encode_pack(&blobs, move |index, output| {
        files[index].copy_content(output, &report_progress)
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
            source.read_unchanged(|file| {
                for segment in stripe.list_segments() {
                    read_segment(file, segment, &mut content)?;
                    output.write_all(&tree.encode_proof(segment))?;
                    output.write_all(&content)?;
                    report_progress(segment.size());
                }
                Ok(())
            })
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
    let leaves: Vec<_> = source.read_unchanged(|file| {
        Vec::from_iter(Segment::list(blob))
            .into_par_iter()
            .map_init(Vec::new, |content, segment| {
                read_segment(file, segment, content)?;
                Ok(BlobTree::compute_leaves(segment, content))
            })
            .collect()
    })?;
    Ok(BlobTree::from_leaves(blob, leaves.concat()))
}

fn read_segment(file: &std::fs::File, segment: Segment, content: &mut Vec<u8>) -> io::Result<()> {
    content.resize(segment.size() as usize, 0);
    file.read_exact_at(content, segment.range().start)
}

async fn join_local_task<T>(task: tokio::task::JoinHandle<anyhow::Result<T>>) -> Result<T> {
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
