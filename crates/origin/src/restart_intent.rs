//! Lets a restarting origin see the others that restart, stop or cannot write.
//!
//! A successor first announces its restart at its predecessor, and then asks the other origins for
//! theirs. So of two simultaneous restarts, at least one finds the other.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_catalog::Catalog;
use splitkey_link::{
    Role,
    rpc::{Limits, Route, Routes, Rpc},
};
use tokio_util::sync::CancellationToken;

pub struct ExchangeRestartIntent;

impl Rpc for ExchangeRestartIntent {
    const ROUTE: Route = Route {
        path: "/origin/restart-intent",
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    };
    const SERVER: Role = Role::Origin;
    /// From a successor, the time within which it will take over. Zero withdraws the announcement.
    type Request = Option<Duration>;
    /// Whether the server is about to restart.
    type Reply = bool;
}

/// Asks whether the server will go on acknowledging log entries.
pub struct CheckVoter;

impl Rpc for CheckVoter {
    const ROUTE: Route = Route {
        path: "/origin/check-voter",
        ..ExchangeRestartIntent::ROUTE
    };
    const SERVER: Role = Role::Origin;
    type Request = ();
    /// The error says why not.
    type Reply = Result<(), String>;
}

/// The end of the announced restart.
pub(crate) type RestartDeadline = Arc<Mutex<Option<Instant>>>;

pub(crate) fn create_routes(
    catalog: Catalog,
    drain_signal: CancellationToken,
    deadline: RestartDeadline,
) -> Routes {
    let routes = Routes::default().add_rpc(CheckVoter, async move |_, ()| {
        let result = catalog.check_log_writable().await;
        Ok(match drain_signal.is_cancelled() {
            true => Err("it is stopping".into()),
            false => result.map_err(|error| format!("{error:#}")),
        })
    });
    routes.add_rpc(ExchangeRestartIntent, async move |_, duration| {
        let (mut deadline, now) = (deadline.lock(), Instant::now());
        if let Some(duration) = duration {
            *deadline = now.checked_add(duration);
        }
        Ok(Some(now) < *deadline)
    })
}
