//! Moves an origin's clients to the others before `splitkey origins remove` takes its quorum away.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use splitkey_catalog::Catalog;
use splitkey_link::{
    Role,
    rpc::{Limits, Route, Routes, Rpc},
};
use tokio_util::task::AbortOnDropHandle;

use crate::relay::Relay;

/// Returns when closing the origin's connections can fail no client. Release 0.5.0 lacks it.
pub struct DrainForRemoval;

impl Rpc for DrainForRemoval {
    const ROUTE: Route = Route {
        path: "/admin/drain-for-removal",
        roles: &[Role::Admin],
        limits: Limits::TRUSTED,
    };
    /// After this time, the origin takes clients again whenever it is a member. Zero ends a drain.
    type Request = Duration;
    type Reply = ();
}

pub(crate) fn create_removal_routes(name: String, catalog: &Catalog, relay: Relay) -> Routes {
    let (mut views, resumption) = (catalog.subscribe_cluster(), Arc::new(Mutex::new(None)));
    Routes::default().add_rpc(DrainForRemoval, async move |_, duration: Duration| {
        let resumed_relay = relay.clone();
        let task = tokio::spawn(async move {
            tokio::time::sleep(duration).await;
            // A removed origin may not have received its removal.
            let membership = views.wait_for(|view| {
                view.leader.is_some()
                    && view
                        .members
                        .iter()
                        .any(|member| member.endpoint.name == name)
            });
            if membership.await.is_ok() {
                resumed_relay.cancel_request_wait();
            }
        });
        *resumption.lock() = Some(AbortOnDropHandle::new(task));
        if !duration.is_zero() {
            relay.wait_for_requests().await;
        }
        Ok(())
    })
}
