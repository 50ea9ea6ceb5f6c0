//! Handlers of the [requests between origins](super::peer_api).

use std::time::Instant;

use axum::{extract::State, routing::post};
use splitkey_catalog::DeclareLost;
use splitkey_link::rpc::{Postcard, Routes};

use super::{Replicator, admin::RequestError, peer_api::*, voter_check};

impl Replicator {
    /// Routes for the other origins.
    pub(super) fn create_peer_routes(&self) -> Routes {
        let (storer, reporter, part_reporter) = (self.clone(), self.clone(), self.clone());
        let (examiner, loss_recorder, clock_reader) = (self.clone(), self.clone(), self.clone());
        let (holder, hold_reader, push_receiver) = (self.clone(), self.clone(), self.clone());
        let stopwatch_reader = self.clone();
        let send = |State(replicator): State<Self>, Postcard(blobs)| async move {
            replicator.send_peer_pack(blobs)
        };
        let send_range =
            |State(replicator): State<Self>, Postcard(request)| replicator.send_range(request);
        (self.0.exchange.create_routes())
            .merge(self.create_bucket_routes())
            .add_route(RANGE_ROUTE, post(send_range).with_state(self.clone()))
            .add_rpc(StoreBlobs, async move |_, blobs| {
                let storing = storer
                    .0
                    .disk_probe
                    .run_unless_stalled(storer.store_locally(blobs));
                Ok(storing.await.map_err(RequestError::Storage)?)
            })
            .add_rpc(PushBlobs, async move |_, push| {
                Ok((push_receiver.store_push(push).await).map_err(RequestError::Storage)?)
            })
            .add_rpc(ReportMissing, async move |_, generation| {
                Ok(voter_check::report_missing(&reporter, generation).await)
            })
            .add_rpc(ReportMissingPart, async move |_, (generation, part)| {
                Ok(voter_check::report_missing_part(&part_reporter, generation, part).await)
            })
            .add_rpc(GetHolds, async move |_, candidates| {
                let holds = hold_reader.list_holds(candidates).await;
                Ok(holds.map_err(RequestError::Storage)?)
            })
            .add_rpc(HoldBlobs, async move |peer, blobs| {
                let holds = &holder.0.inventory.announced_holds;
                holds.set_holds(peer.name, blobs, Instant::now());
                Ok(())
            })
            .add_rpc(ExamineStore, async move |_, ()| {
                Ok(voter_check::examine_store(&examiner)
                    .await
                    .map_err(RequestError::Storage)?)
            })
            .add_rpc_with_id(DeclareLost, async move |_, id, name| {
                let mut members = loss_recorder.get_cluster_view().members.into_iter();
                if let Some(member) = members.find(|member| member.endpoint.name == name) {
                    loss_recorder
                        .0
                        .lost_incarnations
                        .lock()
                        .insert(name, (member.node_id, id));
                }
                Ok(())
            })
            .add_rpc(GetClocks, async move |_, ()| Ok(clock_reader.read_clocks()))
            .add_rpc(GetElapsedTime, async move |_, cluster| {
                let state = stopwatch_reader.get_applied_state();
                let is_same_cluster = state.get_cluster_identity() == cluster.as_ref();
                Ok(stopwatch_reader
                    .read_elapsed_time()
                    .filter(|_| is_same_cluster))
            })
            .add_route(PACK_ROUTE, post(send).with_state(self.clone()))
    }
}
