//! Lets origins that restart at the same time see each other.
//!
//! A successor first announces its restart at its predecessor, and then asks the other origins for
//! theirs. So of two simultaneous restarts, at least one finds the other.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_link::{
    Role,
    rpc::{Limits, Route, Routes, Rpc},
};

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

pub(crate) fn create_routes() -> Routes {
    let deadline = Arc::new(Mutex::new(None));
    Routes::default().add_rpc(ExchangeRestartIntent, async move |_, duration| {
        let (mut deadline, now) = (deadline.lock(), Instant::now());
        if let Some(duration) = duration {
            *deadline = now.checked_add(duration);
        }
        Ok(Some(now) < *deadline)
    })
}
