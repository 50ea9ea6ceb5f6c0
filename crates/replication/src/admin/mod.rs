//! Handlers of the [publishing protocol](splitkey_admin_api::publishing).

mod admission;
mod claims;
mod commit;
mod later_generations;
mod publications;
mod queries;
mod recent_checks;
mod small_publish;
mod takedowns;
mod transfers;

use std::{io, time::Duration};

use axum::{Extension, routing::post};
use http::StatusCode;
use splitkey_admin_api::publishing::*;
use splitkey_catalog::{ProposeError, Unavailable, catch_async_read_error, state::Rejection};
use splitkey_link::{
    PeerIdentity, reject_outdated_peer,
    rpc::{self, Routes},
};
use splitkey_store::BlobRef;

pub(super) use self::{
    commit::{CommitQueue, commit_publication},
    recent_checks::RecentChecks,
};
use super::Replicator;

/// Bounds the timeouts that a publisher sends, whose deadlines could otherwise overflow.
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_hours(7 * 24);

#[derive(Debug, thiserror::Error)]
pub(super) enum RequestError {
    /// A verdict, which the reply carries.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Another attempt may succeed.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Storage(#[from] io::Error),
}

impl RequestError {
    pub fn from_transient(error: impl std::fmt::Display) -> Self {
        Self::Unavailable(format!("{error:#}"))
    }
}

impl From<Unavailable> for RequestError {
    fn from(error: Unavailable) -> Self {
        Self::from_transient(error)
    }
}

impl From<ProposeError> for RequestError {
    fn from(error: ProposeError) -> Self {
        Self::from_transient(error)
    }
}

impl From<RequestError> for rpc::Rejection {
    fn from(error: RequestError) -> Self {
        let status = match &error {
            RequestError::Storage(error) if error.kind() == io::ErrorKind::InvalidData => {
                StatusCode::UNPROCESSABLE_ENTITY
            }
            RequestError::Rejected(_) => StatusCode::UNPROCESSABLE_ENTITY,
            RequestError::Storage(_) | RequestError::Unavailable(_) => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        };
        (status, error.to_string())
    }
}

type Reply<R> = Result<<R as Request>::Reply, RequestError>;

/// A request's origin and its sender.
#[derive(Clone)]
struct Context {
    replicator: Replicator,
    peer: PeerIdentity,
}

struct RouteBuilder {
    replicator: Replicator,
    routes: Routes,
}

impl RouteBuilder {
    fn add_handler<R: Request, Handling>(
        mut self,
        handle: impl FnOnce(Context, R) -> Handling + Clone + Send + Sync + 'static,
    ) -> Self
    where
        Handling: Future<Output = Result<R::Reply, RequestError>> + Send + 'static,
    {
        let replicator = self.replicator.clone();
        self.routes = (self.routes).add_rpc(Call::<R>::default(), async move |peer, request| {
            let context = Context {
                replicator: replicator.clone(),
                peer,
            };
            let handling = replicator
                .0
                .disk_probe
                .run_unless_stalled(catch_async_read_error(handle(context, request)));
            let result = handling.await.map_err(RequestError::Storage)?;
            match result.map_err(RequestError::from_transient).flatten() {
                Ok(reply) => Ok(Ok(reply)),
                Err(RequestError::Rejected(rejection)) => Ok(Err(rejection)),
                Err(RequestError::Unavailable(mut cause)) => {
                    if replicator
                        .run_blocking(|inner| inner.free_space.is_disk_full())
                        .await
                    {
                        cause = format!("this origin's disk is full: {cause}");
                    }
                    Err(RequestError::Unavailable(cause).into())
                }
                Err(error) => Err(error.into()),
            }
        });
        self
    }
}

/// Serves `/admin/publishing/*`, `/origin/publishing/*` and `/edge/takedowns`. `prefetch` spreads blobs to the edges
/// within a timeout.
pub fn create_routes<F: Future<Output = PrefetchReport> + Send>(
    replicator: Replicator,
    prefetch: impl FnOnce(Vec<BlobRef>, Duration) -> F + Clone + Send + Sync + 'static,
) -> Routes {
    let streams = [
        (UPLOAD_ROUTE, post(transfers::upload_pack)),
        (UPLOAD_STRIPE_ROUTE, post(transfers::upload_stripe)),
        (SNAPSHOT_ROUTE, post(transfers::download_snapshot)),
        (DOWNLOAD_ROUTE, post(transfers::download_pack)),
    ];
    let routes = (streams.into_iter()).fold(
        replicator.create_peer_routes(),
        |routes, (route, handler)| routes.add_route(route, handler.with_state(replicator.clone())),
    );
    let routes = OUTDATED_ROUTES.into_iter().fold(routes, |routes, route| {
        let handler = post(async |Extension(peer)| reject_outdated_peer(&peer));
        routes.add_route(route, handler)
    });
    let routes = takedowns::add_routes(routes, replicator.0.catalog.subscribe_settings());
    RouteBuilder { replicator, routes }
        .add_handler(queries::get_generation)
        .add_handler(queries::get_capabilities)
        .add_handler(queries::get_format_version)
        .add_handler(queries::writes_to_bucket)
        .add_handler(queries::get_history)
        .add_handler(queries::get_provenances)
        .add_handler(queries::get_retained_prefixes)
        .add_handler(queries::get_last_publishes)
        .add_handler(queries::get_archive_summaries)
        .add_handler(queries::get_generation_archives)
        .add_handler(queries::is_unchanged_since)
        .add_handler(queries::get_holds)
        .add_handler(queries::get_private_paths)
        .add_handler(queries::get_takedowns)
        .add_handler(queries::get_takedowns_since)
        .add_handler(queries::find_paths)
        .add_handler(queries::get_directory_hashes)
        .add_handler(queries::get_entries)
        .add_handler(queries::get_attributes)
        .add_handler(queries::list_page)
        .add_handler(queries::list_retained_page)
        .add_handler(later_generations::get_later_generations)
        .add_handler(transfers::find_missing)
        .add_handler(transfers::check_copies)
        .add_handler(transfers::check_copies_strictly)
        .add_handler(transfers::get_lost_blobs)
        .add_handler(transfers::find_absent)
        .add_handler(transfers::check_space)
        .add_handler(publications::begin_scoped)
        .add_handler(publications::begin_staged)
        .add_handler(publications::stage)
        .add_handler(publications::check_log_space)
        .add_handler(publications::get_clock)
        .add_handler(publications::replicate)
        .add_handler(async move |context, Prefetch { id, timeout }| {
            let blobs = publications::read_reserved_blobs(&context, id).await?;
            let blobs = context.replicator.select_readable(blobs).await;
            Ok(prefetch(blobs, timeout.min(MAX_REQUEST_TIMEOUT)).await)
        })
        .add_handler(publications::commit)
        .add_handler(publications::replicate_and_commit)
        .add_handler(small_publish::publish_small)
        .add_handler(small_publish::publish_forwarded)
        .add_handler(claims::renew_claim)
        .add_handler(claims::renew_partial_claim)
        .add_handler(claims::find_earlier_claim)
        .add_handler(claims::release_claim)
        .add_handler(publications::abandon)
        .add_handler(publications::abort)
        .routes
}
