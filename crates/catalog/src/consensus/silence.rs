//! Detects that the consensus thread of another origin has stopped answering.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use splitkey_link::Endpoint;

use super::{messages::Request, position::Position, transport::Transport};

/// Its output is whether the origin answered.
type Probe = Shared<BoxFuture<'static, bool>>;

/// The probe in progress for each origin, by name.
#[derive(Default)]
pub struct SilenceProbes(Arc<Mutex<HashMap<String, Probe>>>);

impl SilenceProbes {
    /// Joins the probe of `origin`, or starts one. A probe outlives its callers, because a cancelled
    /// request would close a connection that the next proposal or election needs.
    pub fn join_probe(
        &self,
        transport: &Arc<Transport>,
        origin: &Endpoint,
        timeout: Duration,
    ) -> Probe {
        let start_probe = || {
            let (probes, transport, origin) = (self.0.clone(), transport.clone(), origin.clone());
            let task = tokio::spawn(async move {
                let reply = transport
                    .call::<Position>(&origin, &Request::GetPosition, timeout)
                    .await;
                probes.lock().remove(&origin.name);
                reply.is_ok()
            });
            task.map(Result::unwrap_or_default).boxed().shared()
        };
        self.0
            .lock()
            .entry(origin.name.clone())
            .or_insert_with(start_probe)
            .clone()
    }
}
