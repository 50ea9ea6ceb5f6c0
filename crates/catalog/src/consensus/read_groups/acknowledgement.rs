//! A group member's side of an acknowledgement.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    consensus::{
        messages::Request,
        node::Node,
        position::Position,
        types::{LogId, NodeId},
    },
    state::GroupMember,
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A partner that has left a probe unanswered for this long serves no request through the group.
const MAX_PARTNER_SILENCE: Duration = Duration::from_millis(100);

impl Node {
    /// Answers [`Request::AcknowledgeEntry`]. The barriers of the whole group then wait for `log_id`, so its
    /// members first get the time of a retransmission to apply it: that delays the change, and not its readers.
    pub async fn acknowledge_applied_entry(&self, member: NodeId, log_id: Option<LogId>) {
        if self.get_position().node_id == member {
            let mut states = self.storage.state.subscribe_applied();
            let wait_for_group = async {
                let is_applied = states.wait_for(|applied| applied.progress.log_id >= log_id);
                let groups = is_applied.await.ok()?.catalog.get_read_groups().clone();
                let partners =
                    (groups.find_group(member)?.iter()).filter(|own| own.node_id != member);
                Some(join_all(partners.map(|partner| self.wait_for_partner(partner, log_id))).await)
            };
            let _ = timeout(self.config.get_request_timeout() / 2, wait_for_group).await;
        }
        self.position.lock().acknowledge_entry(member, log_id);
    }

    /// Returns once `partner` has applied or acknowledged `log_id`, has restarted, or does not answer.
    async fn wait_for_partner(&self, partner: &GroupMember, log_id: Option<LogId>) {
        let GroupMember { node_id, endpoint } = partner;
        let wait_for_entry = async {
            let timeout = self.transport.get_request_timeout();
            while let Ok(position) =
                (self
                    .transport
                    .call::<Position>(endpoint, &Request::GetPosition, timeout))
                .await
                && position.node_id == *node_id
                && position.committed < log_id
            {
                sleep(POLL_INTERVAL).await;
            }
        };
        let wait_for_silence = async {
            while self.barrier.get_silence(&endpoint.name) < Some(MAX_PARTNER_SILENCE) {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_silence => {}
            () = wait_for_entry => {}
        }
    }
}
