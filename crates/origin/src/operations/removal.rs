//! Moves an origin's clients to the others before `splitkey origins remove` takes its quorum away.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_catalog::{Catalog, ClusterView};
use splitkey_link::{
    Role,
    rpc::{Limits, Route, Routes, Rpc},
};
use tokio_util::task::AbortOnDropHandle;

use crate::relay::Relay;

/// Starts or extends a drain. Release 0.5.0 lacks it.
pub struct DrainForRemoval;

impl Rpc for DrainForRemoval {
    const ROUTE: Route = Route {
        path: "/admin/drain-for-removal",
        roles: &[Role::Admin],
        limits: Limits::TRUSTED,
    };
    type Request = DrainLease;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub struct DrainLease {
    /// After this time, the origin takes clients again whenever it is a member. Zero ends a drain.
    pub duration: Duration,
    /// Starts the drain, and replies when closing the origin's connections can fail no client.
    pub is_start: bool,
}

/// A removed origin may not have received its removal, but it then has no leader.
fn is_active_member(view: &ClusterView, name: &str) -> bool {
    view.leader.is_some() && (view.members.iter()).any(|member| member.endpoint.name == name)
}

pub(crate) fn create_removal_routes(name: String, catalog: &Catalog, relay: Relay) -> Routes {
    let (mut views, resumption) = (catalog.subscribe_cluster(), Arc::new(Mutex::new(None)));
    Routes::default().add_rpc(DrainForRemoval, async move |_, lease: DrainLease| {
        if lease.duration.is_zero() && is_active_member(&views.borrow(), &name) {
            *resumption.lock() = None;
            relay.cancel_request_wait();
            return Ok(());
        }
        let resumed_relay = relay.clone();
        let task = tokio::spawn(async move {
            tokio::time::sleep(lease.duration).await;
            let membership = views.wait_for(|view| is_active_member(view, &name));
            if membership.await.is_ok() {
                resumed_relay.cancel_request_wait();
            }
        });
        *resumption.lock() = Some(AbortOnDropHandle::new(task));
        if lease.is_start {
            relay.wait_for_requests().await;
        } else if !lease.duration.is_zero() {
            relay.extend_request_wait();
        }
        Ok(())
    })
}
