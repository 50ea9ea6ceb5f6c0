//! Keeps a slow origin from delaying the others. Each origin reports the peers that answer its probes
//! late. The leader takes one on which they agree out of its read group, and hands over if that is itself.
//! No proof of freshness depends on any of it.

mod verdicts;

use std::time::{Duration, Instant};

use self::verdicts::REPORT_INTERVAL;
pub use self::verdicts::Verdicts;
use super::{
    messages::{PeerDelays, Request},
    metrics::METRICS,
    node::Node,
    types::{RaftMetrics, get_name},
};

/// A leader that gets no probe for this long can connect to the others, but they cannot connect to it.
const MAX_TIME_WITHOUT_PROBES: Duration = Duration::from_secs(3);

impl Node {
    /// Sends nothing while no peer is slow.
    pub async fn run_delay_reports(&self) {
        let mut slow_peers = self.barrier.subscribe_slow_peers();
        loop {
            let delays = (slow_peers.wait_for(|delays| !delays.is_empty()).await)
                .expect("`self` has the sender")
                .clone();
            match self.find_leader() {
                Some(leader) if leader.name == self.endpoint.name => {
                    self.record_delay_report(&leader.name, delays)
                }
                Some(leader) => {
                    let (request, timeout) = (
                        Request::ReportSlowPeers(delays),
                        self.transport.get_request_timeout(),
                    );
                    let _ = self.transport.call::<()>(&leader, &request, timeout).await;
                }
                None => {}
            }
            splitkey_link::wait_for_tick(REPORT_INTERVAL).await;
        }
    }

    pub fn record_delay_report(&self, observer: &str, delays: PeerDelays) {
        (self.verdicts.lock()).record_report(observer, delays, Instant::now());
    }

    /// Only the leader and its recent predecessors know any.
    pub fn list_slow_origins(&self) -> PeerDelays {
        self.verdicts.lock().list_slow_origins(Instant::now())
    }

    pub async fn run_slow_origin_checks(&self) {
        let mut previous = PeerDelays::new();
        loop {
            self.wait_for_tick().await;
            let leadership = self.get_leadership();
            if let Some((_, metrics)) = &leadership {
                self.update_verdicts(metrics);
            }
            let slow_origins = self.list_slow_origins();
            METRICS.slow_origins.set(slow_origins.len() as i64);
            for (origin, delay) in
                (slow_origins.iter()).filter(|(name, _)| !previous.contains_key(*name))
            {
                tracing::warn!(origin, ?delay, "the origin answers late");
            }
            previous = slow_origins;
            if let Some((_, metrics)) = leadership
                && self
                    .verdicts
                    .lock()
                    .is_slow_now(&self.endpoint.name, Instant::now())
            {
                self.hand_over_leadership(&metrics, "the other voters find this origin slow")
                    .await;
            }
        }
    }

    /// Hands over while no origin can reach this leader, since none could pass it a proposal.
    pub async fn run_reachability_checks(&self) {
        let (mut probe_count, mut silence) = (0, Duration::ZERO);
        loop {
            self.wait_for_tick().await;
            let previous_count =
                std::mem::replace(&mut probe_count, self.barrier.count_answered_probes());
            let Some((_, metrics)) = self
                .get_leadership()
                .filter(|_| probe_count == previous_count)
            else {
                silence = Duration::ZERO;
                continue;
            };
            // Counted in ticks, so that a pause of this process adds nothing.
            silence += self
                .config
                .get_heartbeat_interval()
                .min(MAX_TIME_WITHOUT_PROBES / 3);
            if silence > MAX_TIME_WITHOUT_PROBES {
                self.hand_over_leadership(&metrics, "no other origin can reach this one")
                    .await;
            }
        }
    }

    /// Every origin probes the voters, but only its read group probes a learner.
    fn update_verdicts(&self, metrics: &RaftMetrics) {
        let (membership, applied) = (
            metrics.membership_config.membership(),
            self.storage.state.get_applied(),
        );
        let list_observers = |name: &str| {
            let voters = Vec::from_iter(
                membership
                    .voter_ids()
                    .map(|voter| get_name(membership, &voter)),
            );
            let groups = (applied
                .catalog
                .get_read_groups()
                .get_layout()
                .groups
                .values())
            .map(|members| {
                Vec::from_iter(members.iter().map(|member| member.endpoint.name.as_str()))
            });
            let set = [voters]
                .into_iter()
                .chain(groups)
                .find(|names| names.contains(&name));
            Vec::from_iter(set.into_iter().flatten().filter(|other| *other != name))
        };
        self.verdicts
            .lock()
            .update_verdicts(list_observers, Instant::now());
    }

    /// A voter that cannot reach every read group would hand the leadership back.
    async fn hand_over_leadership(&self, metrics: &RaftMetrics, cause: &str) {
        let slow_origins = self.list_slow_origins();
        let membership = metrics.membership_config.membership();
        let mut candidates = self.list_connected_voters(metrics).await;
        candidates.retain(|voter| !slow_origins.contains_key(get_name(membership, voter)));
        if !candidates.is_empty() {
            tracing::warn!("handing over, because {cause}");
            self.transfer_leadership_to(|voter| candidates.contains(voter))
                .await;
        }
    }
}
