//! Declarations of routes: who may call them, and what a call may cost.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Router,
    extract::Request,
    middleware::map_request,
    routing::{MethodRouter, post},
};
use http::StatusCode;
use serde::{Serialize, de::DeserializeOwned};

use super::Postcard;
use crate::{
    PeerIdentity, Rate, Role,
    fill::{
        self, SEGMENT_ROUTE, SegmentRequest, SegmentResponse, distance::PADDING_ROUTE,
        message::SegmentHandler,
    },
    join::JoinServer,
};

/// Stands for the caller's role at the start of a path: `/origin`, `/edge`, `/admin` or `/steering`.
const ROLE_PLACEHOLDER: &str = "/{role}";

/// A handler's refusal, which the caller gets as [`super::Error::Status`].
pub type Rejection = (StatusCode, String);

/// What one peer may spend on one route, over all its connections. The listener enforces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Bytes of a request's body. A longer one gets 413.
    pub max_request_size: usize,
    /// From a request's head to the response's head, or it gets 408. Afterwards, a response that
    /// makes no progress for this long closes its connection.
    pub timeout: Duration,
    /// Further requests get 429.
    pub rate: Rate,
    /// Requests whose responses have not left this node. Further requests get 429.
    pub max_concurrency: usize,
}

impl Limits {
    /// For routes that only origins and publishers may call.
    pub const TRUSTED: Self = Self {
        max_request_size: 1 << 30,
        timeout: Duration::from_hours(24),
        rate: Rate::new(100_000, 100_000),
        max_concurrency: 16_384,
    };

    /// For a short message that a peer sends about once a second.
    pub const CONTROL: Self = Self {
        max_request_size: 4 << 10,
        timeout: Duration::from_secs(10),
        rate: Rate::new(10, 100),
        max_concurrency: 16,
    };

    /// For an edge's reads of content. The handler bounds the memory and the uplink that they use.
    pub const FILL: Self = Self {
        max_request_size: 0,
        timeout: Duration::from_secs(120),
        rate: Rate::new(50_000, 50_000),
        max_concurrency: 4096,
    };
}

#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// In axum's syntax. A leading `/{role}` gives each role a path of its own.
    pub path: &'static str,
    /// The roles that may call it.
    pub roles: &'static [Role],
    pub limits: Limits,
}

impl Route {
    pub(super) fn format_path(&self, caller: Role) -> String {
        let Some(suffix) = self.path.strip_prefix(ROLE_PLACEHOLDER) else {
            return self.path.to_owned();
        };
        match caller {
            Role::Admin | Role::Publisher => format!("/admin{suffix}"),
            role => format!("/{role}{suffix}"),
        }
    }

    /// Returns each path with the roles that may call it.
    pub(super) fn list_paths(&self) -> Vec<(String, &'static [Role])> {
        if self.path.starts_with(ROLE_PLACEHOLDER) {
            let paths = (self.roles)
                .chunk_by(|role, next| self.format_path(*role) == self.format_path(*next));
            Vec::from_iter(paths.map(|roles| (self.format_path(roles[0]), roles)))
        } else {
            vec![(self.path.to_owned(), self.roles)]
        }
    }
}

/// A `POST` with a postcard request and reply, for [`Routes::add_rpc`] and [`super::Client::invoke`].
pub trait Rpc: Send + 'static {
    const ROUTE: Route;
    /// The role of the nodes that serve it.
    const SERVER: Role = Role::Origin;
    type Request: Serialize + DeserializeOwned + Send + Sync + 'static;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// The handlers of a link port, with the declarations that the listener enforces. No handler can
/// be added without one.
#[derive(Clone, Default)]
pub struct Routes {
    pub(super) router: Router,
    pub(super) segment_handler: Option<SegmentHandler>,
    pub(super) write_limiter: Option<Arc<dyn fill::WriteLimiter>>,
    pub(crate) join_server: Option<Arc<JoinServer>>,
    pub(super) declarations: Vec<Route>,
}

impl Routes {
    pub fn add_rpc<R: Rpc, Handling>(
        self,
        _rpc: R,
        handle: impl FnOnce(PeerIdentity, R::Request) -> Handling + Clone + Send + Sync + 'static,
    ) -> Self
    where
        Handling: Future<Output = Result<R::Reply, Rejection>> + Send + 'static,
    {
        let handler = move |Extension(peer), Postcard(request)| async move {
            handle(peer, request).await.map(Postcard)
        };
        self.add_route(R::ROUTE, post(handler))
    }

    /// Adds a handler with a streamed request or response. It can extract the [`PeerIdentity`] as an
    /// `Extension`.
    pub fn add_route(mut self, route: Route, handler: MethodRouter) -> Self {
        for (path, _) in route.list_paths() {
            self.router = self.router.route(&path, handler.clone());
        }
        self.declarations.push(route);
        self
    }

    /// Adds the handler of [`SEGMENT_ROUTE`].
    pub fn add_segment_handler<Handling>(
        mut self,
        handle: impl Fn(PeerIdentity, SegmentRequest) -> Handling + Send + Sync + 'static,
    ) -> Self
    where
        Handling: Future<Output = Result<SegmentResponse, Rejection>> + Send + 'static,
    {
        self.segment_handler = Some(Arc::new(move |peer, request| {
            Box::pin(handle(peer, request))
        }));
        self.declarations.push(SEGMENT_ROUTE);
        self
    }

    /// Makes fill connections take tokens from `limiter` for their writes.
    pub fn set_write_limiter(mut self, limiter: Option<Arc<dyn fill::WriteLimiter>>) -> Self {
        self.write_limiter = limiter;
        self
    }

    /// Lets clients without a certificate reach `server`, and nothing else.
    pub fn set_join_server(mut self, server: JoinServer) -> Self {
        self.join_server = Some(server.into());
        self
    }

    /// Makes the listener answer [`PADDING_ROUTE`].
    pub fn allow_padding(mut self) -> Self {
        self.declarations.push(PADDING_ROUTE);
        self
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.router = self.router.merge(other.router);
        self.segment_handler = self.segment_handler.or(other.segment_handler);
        self.write_limiter = self.write_limiter.or(other.write_limiter);
        self.join_server = self.join_server.or(other.join_server);
        self.declarations.extend(other.declarations);
        self
    }

    /// Runs `authorize` before each of the handlers so far.
    pub fn require_authorization<Authorizing>(
        mut self,
        authorize: impl Fn(PeerIdentity) -> Authorizing + Clone + Send + Sync + 'static,
    ) -> Self
    where
        Authorizing: Future<Output = Result<(), Rejection>> + Send + 'static,
    {
        if let Some(handle) = self.segment_handler.take() {
            let authorize = authorize.clone();
            self.segment_handler = Some(Arc::new(move |peer, request| {
                let (authorizing, handle) = (authorize(peer.clone()), handle.clone());
                Box::pin(async move {
                    authorizing.await?;
                    handle(peer, request).await
                })
            }));
        }
        if !self.router.has_routes() {
            return self;
        }
        self.router =
            self.router
                .route_layer(map_request(move |Extension(peer), request: Request| {
                    let authorizing = authorize(peer);
                    async move { authorizing.await.map(|()| request) }
                }));
        self
    }
}
