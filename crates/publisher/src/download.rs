//! Downloads blobs and the catalog from the origins.

use std::{io, sync::Arc};

use axum::body::Body;
use futures::{StreamExt, TryStreamExt};
use splitkey_admin_api::{
    pack,
    publishing::{DOWNLOAD_ROUTE, SNAPSHOT_ROUTE},
};
use splitkey_catalog::{CatalogState, LogHistory};
use splitkey_link::{Endpoint, rpc};
use splitkey_pages::PageStore;
use splitkey_store::BlobRef;
use tokio::sync::Mutex;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{PublishError, Result, Session, create_progress_bar};

const DOWNLOAD_CONCURRENCY: usize = 8;

impl Session {
    /// Passes `blobs` to `read_pack` in [packs](pack), on blocking threads. A pack for which it
    /// fails is requested again, unless the error is the operating system's. Two calls of
    /// `read_pack` for one pack never overlap, and all calls have ended when this returns.
    pub async fn download_blobs(
        &self,
        blobs: &[BlobRef],
        read_pack: impl Fn(Body) -> io::Result<()> + Clone + Send + 'static,
    ) -> Result<()> {
        let sum_sizes = |blobs: &[BlobRef]| blobs.iter().map(|blob| blob.size).sum();
        let progress = &create_progress_bar("downloading", sum_sizes(blobs));
        let (read_pack, readers) = (&read_pack, &TaskTracker::new());
        let result = futures::stream::iter(pack::split_into_packs(blobs, |blob| *blob))
            .map(Ok)
            .try_for_each_concurrent(DOWNLOAD_CONCURRENCY, |blobs| async move {
                let send_request = |origin| async move {
                    let body = pack::request_body(&self.client, origin, DOWNLOAD_ROUTE, blobs);
                    Ok((body.await?, read_pack.clone()))
                };
                self.download_body(send_request, readers).await?;
                progress.inc(sum_sizes(blobs));
                Ok(())
            })
            .await;
        readers.close();
        readers.wait().await;
        result
    }

    /// Returns a state with every change that was confirmed before the call, and its log's history. The
    /// state's pages are in `store`, and only those that it lacked are downloaded.
    pub async fn download_catalog(
        &self,
        store: &Arc<PageStore>,
    ) -> Result<(CatalogState, LogHistory)> {
        let send_request = |origin| async move {
            let ((body, requests), store) = (pack::create_body_writer(), store.clone());
            let body = pack::exchange_bodies(&self.client, origin, SNAPSHOT_ROUTE, body).await?;
            let read_state = move |body| {
                let mut input = pack::decode_body::<()>(body)?.1;
                Ok((
                    CatalogState::pull_snapshot(&mut input, requests, &store)?,
                    LogHistory::read_trailer(input)?,
                ))
            };
            Ok((body, read_state))
        };
        self.download_body(send_request, &TaskTracker::new()).await
    }

    /// `send_request` returns a response's body, and the function that reads it on a blocking thread.
    async fn download_body<'a, T, ReadBody, Response>(
        &'a self,
        send_request: impl Fn(&'a Endpoint) -> Response,
        readers: &TaskTracker,
    ) -> Result<T>
    where
        T: Send + 'static,
        ReadBody: FnOnce(Body) -> io::Result<T> + Send + 'static,
        Response: Future<Output = Result<(Body, ReadBody)>>,
    {
        let send_request = &send_request;
        let reader_lock = &Arc::new(Mutex::new(()));
        self.run_transfer_with_failover(|origin, activity| async move {
            let reader_guard = reader_lock.clone().lock_owned().await;
            let (body, read_body) = send_request(origin).await?;
            // Dropping this attempt ends the body, and with it the reader.
            let cancellation = CancellationToken::new();
            let _cancellation_guard = cancellation.clone().drop_guard();
            let chunks = (body.into_data_stream())
                .inspect_ok(move |_| activity.record_progress())
                .take_until(cancellation.cancelled_owned());
            let reader = readers.spawn_blocking(move || {
                let _reader_guard = reader_guard;
                read_body(Body::from_stream(chunks))
            });
            reader
                .await
                .map_err(PublishError::from_local)?
                .map_err(|error| match (error.raw_os_error(), error.kind()) {
                    (Some(_), _) | (_, io::ErrorKind::StorageFull) => {
                        PublishError::from_local(error)
                    }
                    (None, _) => rpc::Error::Transport(error.to_string()).into(),
                })
        })
        .await
    }
}
