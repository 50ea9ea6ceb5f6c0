//! Lets each origin measure its distance to this edge, and learns which edges are next to it.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use splitkey_link::{
    Endpoint, Role,
    fill::distance::{
        BASE_PROBE_INTERVAL, DISTANCE_MARGIN, DistanceProbe, DistanceReply, Gateways,
        MeasureDistance, MeasureDistanceWithInterval,
    },
    fleet::Member,
    rpc,
};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::distance::{MinRoundTrip, OriginDistances};

/// The interval starts here and grows to [`BASE_PROBE_INTERVAL`]. Beyond that, the origin sets it.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TICK: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// With more origins than this, an edge starts about one probe in each [`PROBE_SPACING`]. A fleet that
/// starts, or whose origins restart, would otherwise send ten requests for every pair within seconds.
const MAX_UNPACED_ORIGIN_COUNT: u32 = 8;
const PROBE_SPACING: Duration = Duration::from_millis(600);

/// What is known of each origin, by its name. One that has never answered is absent.
pub(super) type Locality = BTreeMap<String, OriginSite>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct OriginSite {
    pub round_trip: Duration,
    /// Empty if no edge is nearer than the others.
    pub gateway_names: Vec<String>,
}

/// Probes every origin until `origins` is closed.
pub(super) async fn measure_origins(
    client: rpc::Client,
    mut origins: watch::Receiver<Vec<Endpoint>>,
    members: watch::Receiver<Arc<Vec<Member>>>,
    distances: OriginDistances,
    locality: watch::Sender<Locality>,
) {
    let mut tasks = HashMap::new();
    origins.mark_changed();
    while origins.changed().await.is_ok() {
        let mut current = origins.borrow_and_update().clone();
        // Edges prefer origins in this order.
        current.sort();
        tasks.retain(|origin, _| current.contains(origin));
        let compute_delay =
            |count: u32| PROBE_SPACING * count.saturating_sub(MAX_UNPACED_ORIGIN_COUNT);
        let min_interval =
            (MIN_PROBE_INTERVAL + compute_delay(current.len() as u32)).min(BASE_PROBE_INTERVAL);
        let mut new_count = 0;
        for origin in current {
            tasks.entry(origin).or_insert_with_key(|origin| {
                new_count += 1;
                let start_delay = compute_delay(new_count).mul_f64(0.5 + rand::random::<f64>());
                let prober = Prober {
                    client: client.clone(),
                    origin: origin.clone(),
                    round_trip: distances.get_estimator(origin),
                    members: members.clone(),
                    min_interval,
                    deferral: None,
                    lacks_interval_route: false,
                    has_answered: false,
                    gateways: Gateways::default(),
                    is_settled: false,
                };
                AbortOnDropHandle::new(splitkey_link::spawn_supervised(
                    prober.run(start_delay, locality.clone()),
                ))
            });
        }
    }
}

struct Prober {
    client: rpc::Client,
    origin: Endpoint,
    round_trip: Arc<MinRoundTrip>,
    members: watch::Receiver<Arc<Vec<Member>>>,
    min_interval: Duration,
    deferral: Option<Deferral>,
    /// The origin runs release 0.5.0.
    lacks_interval_route: bool,
    has_answered: bool,
    gateways: Gateways,
    /// Whether the origin had measured every edge when it last confirmed `gateways`.
    is_settled: bool,
}

/// No probe is due before `end_time`, unless the connection, the fleet or the round trip changes.
struct Deferral {
    end_time: Instant,
    round_trip: Duration,
}

impl Prober {
    async fn run(mut self, start_delay: Duration, locality: watch::Sender<Locality>) {
        tokio::time::sleep(start_delay).await;
        let mut interval = MIN_PROBE_INTERVAL;
        loop {
            let wait_for_interval = async {
                tokio::time::sleep(interval).await;
                // In the steady state, the probes of several edges share the origin's wake-ups.
                if interval == BASE_PROBE_INTERVAL {
                    splitkey_link::wait_for_tick(PROBE_TICK).await;
                }
            };
            tokio::select! {
                () = wait_for_interval => if self.is_deferred() {
                    continue;
                },
                () = self.round_trip.probe_request.notified() => {}
            }
            self.round_trip.record_probe_start(Instant::now());
            let result = tokio::time::timeout(PROBE_TIMEOUT, self.send_probes()).await;
            interval = match result {
                Ok(Ok(true)) => self.min_interval,
                _ => (interval * 3 / 2).clamp(self.min_interval, BASE_PROBE_INTERVAL),
            };
            locality.send_if_modified(|locality| self.update_locality(locality));
        }
    }

    /// Returns false also if the probe would be due before the next call.
    fn is_deferred(&self) -> bool {
        let round_trip = self.round_trip.get_estimate().unwrap_or_default();
        self.deferral.as_ref().is_some_and(|deferral| {
            Instant::now() + BASE_PROBE_INTERVAL < deferral.end_time
                && round_trip.abs_diff(deferral.round_trip) < DISTANCE_MARGIN / 2
                && !self.members.has_changed().unwrap_or(false)
                && self.client.is_connected(&self.origin, Role::Origin)
        })
    }

    async fn send_probe(
        &mut self,
        probe: &DistanceProbe,
    ) -> Result<(DistanceReply, Duration), rpc::Error> {
        let (client, origin) = (&self.client, &self.origin);
        self.lacks_interval_route &= client.is_connected(origin, Role::Origin);
        if !self.lacks_interval_route {
            match (client.invoke(MeasureDistanceWithInterval, origin, probe)).await {
                Err(error) if error.is_unknown_route() => self.lacks_interval_route = true,
                result => return result,
            }
        }
        let reply = client.invoke(MeasureDistance, origin, probe).await?;
        Ok((reply, BASE_PROBE_INTERVAL))
    }

    /// Returns whether the origin needs more samples.
    async fn send_probes(&mut self) -> Result<bool, rpc::Error> {
        self.deferral = None;
        let has_fleet_changed = self.members.borrow_and_update().has_changed();
        let mut probe = DistanceProbe {
            nonce: None,
            known_version: self.gateways.version,
            is_first: !self.has_answered,
        };
        let sent_at = Instant::now();
        let (reply, _) = self.send_probe(&probe).await?;
        // It may have included handshakes, so it is no sample.
        self.round_trip.record_answer(sent_at);
        probe.nonce = Some(reply.nonce);
        let sent_at = Instant::now();
        let (reply, interval) = self.send_probe(&probe).await?;
        (self.round_trip).record_sample(sent_at.elapsed(), Instant::now());
        self.has_answered = true;
        // The origin may not have measured a new edge yet, so a change needs one more probe.
        if !(has_fleet_changed || reply.needs_samples || reply.gateways.is_some()) {
            // Edges that have probed together must not do so again.
            let interval = interval.mul_f64(1.0 - rand::random::<f64>() / 4.0);
            self.deferral = Some(Deferral {
                end_time: sent_at + interval,
                round_trip: self.round_trip.get_estimate().unwrap_or_default(),
            });
        }
        // A restarted origin would otherwise move the owners until it has measured every edge again.
        if reply.is_settled || !self.is_settled {
            self.is_settled = reply.is_settled;
            if let Some(gateways) = reply.gateways {
                self.gateways = gateways;
            }
        }
        Ok(reply.needs_samples)
    }

    /// Returns whether the change matters to routes.
    fn update_locality(&self, locality: &mut Locality) -> bool {
        let Some(round_trip) = self.round_trip.get_estimate() else {
            return false;
        };
        let is_known = locality.get(&self.origin.name).is_some_and(|site| {
            site.round_trip.abs_diff(round_trip) < DISTANCE_MARGIN / 4
                && site.gateway_names == self.gateways.names
        });
        if !is_known {
            let gateway_names = self.gateways.names.clone();
            locality.insert(
                self.origin.name.clone(),
                OriginSite {
                    round_trip,
                    gateway_names,
                },
            );
        }
        !is_known
    }
}
