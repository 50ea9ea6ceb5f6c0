//! Downloads blobs and the catalog from the origins.

use std::io;

use axum::body::Body;
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use splitkey_admin_api::{
    pack,
    publishing::{DOWNLOAD_ROUTE, SNAPSHOT_ROUTE},
};
use splitkey_catalog::CatalogState;
use splitkey_link::rpc::{self, Route};
use splitkey_store::BlobRef;

use crate::{PublishError, Result, Session, create_progress_bar};

const DOWNLOAD_CONCURRENCY: usize = 8;

impl Session {
    /// Passes `blobs` to `read_pack` in [packs](pack), on blocking threads. A pack for which it
    /// fails is requested again, unless the error is the operating system's.
    pub async fn download_blobs(
        &self,
        blobs: &[BlobRef],
        read_pack: impl Fn(Body) -> io::Result<()> + Clone + Send + 'static,
    ) -> Result<()> {
        let sum_sizes = |blobs: &[BlobRef]| blobs.iter().map(|blob| blob.size).sum();
        let progress = &create_progress_bar("downloading", sum_sizes(blobs));
        let read_pack = &read_pack;
        futures::stream::iter(pack::split_into_packs(blobs, |blob| *blob))
            .map(Ok)
            .try_for_each_concurrent(DOWNLOAD_CONCURRENCY, |blobs| async move {
                self.download_body(DOWNLOAD_ROUTE, blobs, read_pack).await?;
                progress.inc(sum_sizes(blobs));
                Ok(())
            })
            .await
    }

    /// Returns a state with every change that was confirmed before the call.
    pub async fn download_catalog(&self) -> Result<CatalogState> {
        let read_state = |body| CatalogState::read_snapshot(pack::decode_body::<()>(body)?.1);
        self.download_body(SNAPSHOT_ROUTE, &(), &read_state).await
    }

    async fn download_body<T: Send + 'static>(
        &self,
        route: Route,
        request: &(impl Serialize + ?Sized),
        read_body: &(impl Fn(Body) -> io::Result<T> + Clone + Send + 'static),
    ) -> Result<T> {
        self.run_with_failover(|origin| async move {
            let body = pack::request_body(&self.client, origin, route, request).await?;
            let read_body = read_body.clone();
            tokio::task::spawn_blocking(move || read_body(body))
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
