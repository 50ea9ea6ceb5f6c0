//! Declarations of routes: who may call them, and what a call may cost.

use std::time::Duration;

use axum::{
    Extension, Router,
    routing::{MethodRouter, post},
};
use http::StatusCode;
use serde::{Serialize, de::DeserializeOwned};

use super::Postcard;
use crate::{PeerIdentity, Rate, Role};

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

    pub fn merge(mut self, other: Self) -> Self {
        self.router = self.router.merge(other.router);
        self.declarations.extend(other.declarations);
        self
    }

    /// Lets `wrap` add middleware to the handlers so far.
    pub fn map_router(mut self, wrap: impl FnOnce(Router) -> Router) -> Self {
        self.router = wrap(self.router);
        self
    }
}
