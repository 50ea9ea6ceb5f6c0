//! Downloads blobs and the catalog from the origins.

use std::{io, sync::Arc};

use axum::body::Body;
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use splitkey_admin_api::{
    pack,
    publishing::{DOWNLOAD_ROUTE, SNAPSHOT_ROUTE},
};
use splitkey_catalog::{CatalogState, LogHistory};
use splitkey_link::rpc::{self, Route};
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
                self.download_body(DOWNLOAD_ROUTE, blobs, read_pack, readers)
                    .await?;
                progress.inc(sum_sizes(blobs));
                Ok(())
            })
            .await;
        readers.close();
        readers.wait().await;
        result
    }

    /// Returns a state with every change that was confirmed before the call, and its log's history.
    pub async fn download_catalog(&self) -> Result<(CatalogState, LogHistory)> {
        let read_state = |body| {
            let mut input = pack::decode_body::<()>(body)?.1;
            Ok((
                CatalogState::read_snapshot(&mut input)?,
                LogHistory::read_trailer(input)?,
            ))
        };
        self.download_body(SNAPSHOT_ROUTE, &(), &read_state, &TaskTracker::new())
            .await
    }

    async fn download_body<T: Send + 'static>(
        &self,
        route: Route,
        request: &(impl Serialize + ?Sized),
        read_body: &(impl Fn(Body) -> io::Result<T> + Clone + Send + 'static),
        readers: &TaskTracker,
    ) -> Result<T> {
        let reader_lock = &Arc::new(Mutex::new(()));
        self.run_transfer_with_failover(|origin, activity| async move {
            let reader_guard = reader_lock.clone().lock_owned().await;
            let body = pack::request_body(&self.client, origin, route, request).await?;
            // Dropping this attempt ends the body, and with it the reader.
            let cancellation = CancellationToken::new();
            let _cancellation_guard = cancellation.clone().drop_guard();
            let chunks = (body.into_data_stream())
                .inspect_ok(move |_| activity.record_progress())
                .take_until(cancellation.cancelled_owned());
            let read_body = read_body.clone();
            let reader = readers.spawn_blocking(move || {
                let _reader_guard = reader_guard;
                read_body(Body::from_stream(chunks))
            });
            reader
                .await
                .map_err(PublishError::from_local)?
                .map_err(|error| match error.raw_os_error() {
                    Some(_) => PublishError::from_local(error),
                    None => rpc::Error::Transport(error.to_string()).into(),
                })
        })
        .await
    }
}
