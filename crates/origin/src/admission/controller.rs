//! Overload control. Every queue of a link reports its delay, and [`decide`] alone turns delays into refusals.

use std::time::{Duration, Instant};

use super::{ClientPrefix, Refusal, fairness::HeavyClients};

/// Handshakes may queue for this long during a burst, such as the clients of a failed edge. A queue
/// that persists for longer is an overload.
const BURST_DURATION: Duration = Duration::from_secs(3);

/// An empty handshake queue ends an overload only this long after the last refusal.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Queue {
    /// Responses that wait for their worker's tagging or for a load.
    Tags,
    /// The lateness of the tag scheduler's sweeps.
    BulkTags,
    /// A link's frames, while relay traffic saturates the uplink.
    Uplink,
    /// Handshakes that wait for a turn, during a burst and after it.
    HandshakeBurst,
    HandshakeOverload,
}

/// How far a client has come. Earlier stages are refused first, because that wastes the least work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Connection,
    LaterRequest,
    /// It may have queued for its handshake already.
    FirstRequest,
}

/// Light clients are refused too when a delay is four times its limit. A queue is not really served
/// in turn, so they do wait that long.
const MIN_DELAY_FRACTION: f64 = 0.25;

const NEVER: u64 = u64::MAX;

/// For each [`Queue`] in order: its refusal, and the delay in ms at which each [`Stage`] gets it.
/// journal/admission.md has the measurements behind them.
const LIMITS: [(Queue, Refusal, [u64; 3]); 5] = [
    (Queue::Tags, Refusal::TagWork, [1024, 1536, 3072]),
    (Queue::BulkTags, Refusal::TagWork, [NEVER, 2000, 2000]),
    (Queue::Uplink, Refusal::Uplink, [5, 25, NEVER]),
    (
        Queue::HandshakeBurst,
        Refusal::Handshakes,
        [3000, NEVER, NEVER],
    ),
    (
        Queue::HandshakeOverload,
        Refusal::Handshakes,
        [50, NEVER, NEVER],
    ),
];

impl Queue {
    pub fn get_limit(self, stage: Stage) -> Duration {
        Duration::from_millis(LIMITS[self as usize].2[stage as usize])
    }
}

/// What a client asks for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Work {
    pub stage: Stage,
    /// Indexed by [`Queue`]: whether the work would wait there.
    queues: [bool; LIMITS.len()],
    /// In units of about one handshake.
    cost: u64,
}

impl Work {
    pub const CONNECTION: Self = Self {
        stage: Stage::Connection,
        queues: [true; LIMITS.len()],
        cost: 1,
    };

    /// A response with a body of `length` bytes. It always waits for the uplink.
    pub fn for_response(stage: Stage, length: u64) -> Self {
        let mut work = Self {
            stage,
            queues: Default::default(),
            cost: 1 + (length >> 20).min(63),
        };
        work.add_queue(Queue::Uplink);
        work
    }

    pub fn add_cost(&mut self, cost: u64) {
        self.cost += cost;
    }

    pub fn has_queue(&self, queue: Queue) -> bool {
        self.queues[queue as usize]
    }

    pub fn add_queue(&mut self, queue: Queue) {
        self.queues[queue as usize] = true;
    }
}

/// Indexed by [`Queue`]. Each is the delay that one edge's new work would see.
type Delays = [Duration; LIMITS.len()];

/// `delay_fraction` is the part of each delay that the client would see if the edge's clients were
/// served in turn, so a client that causes a backlog is refused before the others.
fn decide(delays: &Delays, work: &Work, delay_fraction: f64) -> Result<(), Refusal> {
    for (index, (queue, refusal, _)) in LIMITS.into_iter().enumerate() {
        let (delay, limit) = (delays[index], queue.get_limit(work.stage));
        if work.queues[index] && delay >= limit && delay.mul_f64(delay_fraction) >= limit {
            return Err(refusal);
        }
    }
    Ok(())
}

/// The overload state of one link.
#[derive(Default)]
pub(crate) struct Controller {
    delays: Delays,
    heavy_clients: HeavyClients,
    /// When the current run of queued handshakes began, and when it was last confirmed.
    handshake_backlog: Option<(Instant, Instant)>,
    handshake_refused_at: Option<Instant>,
}

impl Controller {
    #[inline]
    pub fn report_delay(&mut self, queue: Queue, delay: Duration) {
        self.delays[queue as usize] = delay;
    }

    /// Reports the delay for [`Queue::HandshakeBurst`] or [`Queue::HandshakeOverload`].
    pub fn report_handshake_delay(&mut self, delay: Duration, now: Instant) {
        let is_recent = |time: Instant| now < time + RECOVERY_INTERVAL;
        let started_at = match self.handshake_backlog {
            Some((started_at, _)) if self.handshake_refused_at.is_some_and(is_recent) => started_at,
            Some((started_at, seen_at)) if !delay.is_zero() && is_recent(seen_at) => started_at,
            _ => now,
        };
        self.handshake_backlog = Some((started_at, now));
        let is_overload = now >= started_at + BURST_DURATION;
        self.report_delay(Queue::HandshakeBurst, delay);
        self.report_delay(Queue::HandshakeOverload, delay * u32::from(is_overload));
    }

    pub fn get_delay(&self, queue: Queue) -> Duration {
        self.delays[queue as usize]
    }

    /// Whether `queue` refuses `stage` for the heaviest clients.
    pub fn is_over_limit(&self, queue: Queue, stage: Stage) -> bool {
        self.get_delay(queue) >= queue.get_limit(stage)
    }

    #[inline]
    pub fn check_work(
        &mut self,
        client: ClientPrefix,
        work: &Work,
        now: Instant,
    ) -> Result<(), Refusal> {
        let decision = decide(&self.delays, work, 1.0).or_else(|_| {
            decide(
                &self.delays,
                work,
                (self.heavy_clients.get_delay_fraction(client, work.cost)).max(MIN_DELAY_FRACTION),
            )
        });
        if decision == Err(Refusal::Handshakes) {
            self.handshake_refused_at = Some(now);
        }
        decision
    }

    /// Counts work that has started.
    #[inline]
    pub fn record_work(&mut self, client: ClientPrefix, work: &Work) {
        self.heavy_clients.add_cost(client, work.cost);
    }

    /// Must be called about twice a second.
    pub fn handle_tick(&mut self) {
        self.heavy_clients.decay_costs();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_prefix(index: u8) -> ClientPrefix {
        ClientPrefix::new([10, 0, index, 1].into())
    }

    #[test]
    fn tag_backlog_refuses_connections_then_later_requests_then_first_requests() {
        assert!((LIMITS.iter().enumerate()).all(|(index, row)| row.0 as usize == index));
        let create_work = |stage| {
            let mut work = Work::for_response(stage, 0);
            work.add_queue(Queue::Tags);
            work
        };
        let works = [
            Work::CONNECTION,
            create_work(Stage::LaterRequest),
            create_work(Stage::FirstRequest),
            // It needs no tags.
            Work::for_response(Stage::LaterRequest, 0),
        ];
        for (milliseconds, expected_count) in [(900, 0), (1100, 1), (1600, 2), (3100, 3)] {
            let mut delays = Delays::default();
            delays[Queue::Tags as usize] = Duration::from_millis(milliseconds);
            let mut expected = [Ok(()); 4];
            expected[..expected_count].fill(Err(Refusal::TagWork));
            assert_eq!(works.map(|work| decide(&delays, &work, 1.0)), expected);
        }
    }

    #[test]
    fn only_the_client_that_causes_a_backlog_is_refused_until_the_backlog_has_quadrupled() {
        let (mut controller, now) = (Controller::default(), Instant::now());
        for index in 1..=200 {
            controller.record_work(create_prefix(index), &Work::CONNECTION);
            (0..9).for_each(|_| controller.record_work(create_prefix(0), &Work::CONNECTION));
        }
        for (milliseconds, expected) in [(4, [true, true]), (19, [false, true]), (20, [false; 2])] {
            controller.report_delay(Queue::Uplink, Duration::from_millis(milliseconds));
            let check = |index| controller.check_work(create_prefix(index), &Work::CONNECTION, now);
            assert_eq!([0, 255].map(check).map(|result| result.is_ok()), expected);
        }
    }

    #[test]
    fn new_client_is_not_light_if_its_response_costs_as_much_as_the_recent_ones() {
        let (mut controller, now) = (Controller::default(), Instant::now());
        let works = [1 << 20, 32 << 20].map(|length| {
            let mut work = Work::for_response(Stage::FirstRequest, length);
            work.add_queue(Queue::BulkTags);
            work
        });
        (1..8).for_each(|index| controller.record_work(create_prefix(index), &works[1]));
        controller.report_delay(Queue::BulkTags, Duration::from_secs(3));
        let results = works.map(|work| controller.check_work(create_prefix(0), &work, now));
        assert_eq!(results, [Ok(()), Err(Refusal::TagWork)]);
    }

    #[test]
    fn handshake_burst_is_paced_and_an_overload_is_refused_until_a_second_after_its_end() {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let mut is_admitted = |time, delay| {
            let now = start + Duration::from_millis(time);
            controller.report_handshake_delay(Duration::from_millis(delay), now);
            (controller.check_work(create_prefix(0), &Work::CONNECTION, now)).is_ok()
        };
        assert!((0..3000).step_by(100).all(|time| is_admitted(time, time)));
        assert!(!is_admitted(3000, 50) && is_admitted(3000, 49));
        // An empty queue soon after a refusal does not start another burst.
        assert!(is_admitted(3500, 0) && !is_admitted(3600, 50));
        assert!(is_admitted(4600, 0) && is_admitted(4700, 2999) && !is_admitted(4700, 3000));
    }
}
