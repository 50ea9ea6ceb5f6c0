//! A leader that reaches only a minority suspends its messages, so that this minority may vote.
//!
//! openraft's `quorum_loss_probe_interval` does so half an election timeout after the last acknowledged
//! heartbeat, and without sending another. Each pause of that length then costs an election (H402).

use crate::consensus::node::Node;

/// Ticks without a quorum before the suspension, so that a heartbeat follows any pause of this process.
const GRACE_TICK_COUNT: u32 = 2;
/// Messages are suspended and sent in turn, each for this many election timeouts.
const TIMEOUTS_PER_PHASE: u32 = 2;

impl Node {
    pub async fn run_quorum_checks(&self) {
        let mut tick_count: u32 = 0;
        loop {
            self.wait_for_tick().await;
            let timeout = self.get_election_timeout();
            let vote_without_quorum = self.get_leadership().and_then(|(_, metrics)| {
                (self.get_leadership_duration(&metrics) > timeout && self.find_leader().is_none())
                    .then_some(metrics.vote)
            });
            tick_count = vote_without_quorum.map_or(0, |_| tick_count + 1);
            let is_suspended = (tick_count.checked_sub(GRACE_TICK_COUNT)).is_some_and(|count| {
                let elapsed = count * self.config.get_heartbeat_interval();
                (elapsed.as_nanos() / (TIMEOUTS_PER_PHASE * timeout).as_nanos()).is_multiple_of(2)
            });
            *self.transport.suspended_vote.lock() = vote_without_quorum.filter(|_| is_suspended);
        }
    }
}
