//! One response's use of its client's quota and rate.

use std::{
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::{Mutex, MutexGuard};
use splitkey_admin_api::rules::Limit;
use tokio::sync::Notify;

use super::usage::{Account, Charge, ClientKey, UsageTable};

const DAY_SECONDS: u64 = 86_400;
/// A client may be ahead of its rate by this time. It must exceed the workers' tick, which resumes
/// paced bodies.
const BURST_TIME: Duration = Duration::from_secs(1);
/// A request is refused if its body would wait longer, so that no paced download times out. With
/// `BURST_TIME` and one slice, it must stay below the 8 s after which `get` and `proxy` give up.
const MAX_RATE_DELAY: Duration = Duration::from_secs(5);
/// A slice is what the rate allows in this time, in whole records.
const SLICE_TIME: Duration = Duration::from_millis(125);
const RECORD_LENGTH: u64 = splitkey_record::MAX_PLAINTEXT_LENGTH as u64;
const MAX_SLICE_LENGTH: u64 = 16 * RECORD_LENGTH;

/// The usage of all limited clients, which the workers share.
#[derive(Default)]
pub struct ClientUsage {
    table: Mutex<UsageTable>,
    /// Set when the table has charges for the other origins.
    pub(super) charge_signal: Notify,
}

/// Returns the number of the current UTC day.
fn read_day() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
        / DAY_SECONDS
}

impl ClientUsage {
    pub(super) fn lock_table(&self) -> MutexGuard<'_, UsageTable> {
        let mut table = self.table.lock();
        table.set_day(read_day());
        table
    }
}

/// Why a limited client gets no content now.
pub(crate) enum Excess {
    Quota,
    Rate { retry_seconds: u64 },
}

#[derive(Clone)]
pub(crate) struct Allowance {
    usage: Arc<ClientUsage>,
    account: Account,
    limit: Limit,
    day: u64,
    /// When the body may continue. `None` if it fits the client's burst, and so needs no pacing.
    ready_at: Option<Instant>,
    reserved_length: u64,
    /// The part of a paced body that has not been charged to the rate.
    uncharged_length: u64,
}

/// The rule that limits a request, and the client as its edge states it.
pub(crate) struct LimitedClient<'a> {
    pub rule: &'a Arc<str>,
    pub limit: Limit,
    pub edge: &'a Arc<str>,
    pub address: IpAddr,
}

impl Allowance {
    /// Charges nothing yet. `body_length` is `None` if it is not known.
    pub fn new(
        usage: &Arc<ClientUsage>,
        client: LimitedClient,
        body_length: Option<u64>,
        now: Instant,
    ) -> Result<Self, Excess> {
        let limit = client.limit;
        let account = Account {
            edge: client.edge.clone(),
            client: ClientKey {
                rule: client.rule.clone(),
                address: limit.scope.truncate_address(client.address),
            },
        };
        let balance = usage.lock_table().get_balance(&account, now);
        if (limit.bytes_per_day).is_some_and(|quota| balance.bytes as u64 >= quota) {
            return Err(Excess::Quota);
        }
        let mut allowance = Self {
            usage: usage.clone(),
            account,
            limit,
            day: read_day(),
            ready_at: None,
            reserved_length: 0,
            uncharged_length: 0,
        };
        if limit.bytes_per_second.is_some() {
            let delay = balance.rate_time.saturating_sub(BURST_TIME);
            if delay > MAX_RATE_DELAY {
                let retry_seconds = delay.as_secs();
                return Err(Excess::Rate { retry_seconds });
            }
            let fits_burst =
                |length| balance.rate_time + allowance.to_rate_time(length) <= BURST_TIME;
            allowance.ready_at = (!body_length.is_some_and(fits_burst)).then_some(now + delay);
        }
        Ok(allowance)
    }

    pub fn is_paced(&self) -> bool {
        self.ready_at.is_some()
    }

    /// Charges the whole body to the quota at once, so that parallel downloads cannot all pass it.
    /// A paced body is charged to the rate one slice ahead, so that later requests see every waiting one.
    pub fn reserve_body(&mut self, length: u64, now: Instant) {
        let charged_length = match self.is_paced() {
            true => length.min(self.get_max_slice_length()),
            false => length,
        };
        (self.reserved_length, self.uncharged_length) = (length, length - charged_length);
        let rate_time = self.to_rate_time(charged_length);
        let balance = self.add_charge(length as i64, rate_time, now);
        if let Some(ready_at) = &mut self.ready_at {
            *ready_at = now + balance.rate_time.saturating_sub(rate_time + BURST_TIME);
        }
    }

    /// Returns the part of the reservation beyond `sent_length` to the quota.
    pub fn refund_unsent(&self, sent_length: u64, now: Instant) {
        if sent_length < self.reserved_length && self.day == read_day() {
            self.add_charge(
                -((self.reserved_length - sent_length) as i64),
                Duration::ZERO,
                now,
            );
        }
    }

    /// Returns how many bytes of a paced body may be sent now. After 0, ask again later.
    pub fn get_slice_length(&self, now: Instant) -> u64 {
        if self.ready_at > Some(now) {
            return 0;
        }
        self.get_max_slice_length()
    }

    fn get_max_slice_length(&self) -> u64 {
        let length =
            self.limit.bytes_per_second.unwrap_or(u64::MAX) as f64 * SLICE_TIME.as_secs_f64();
        (length as u64).clamp(RECORD_LENGTH, MAX_SLICE_LENGTH) / RECORD_LENGTH * RECORD_LENGTH
    }

    /// Charges the next slice, which waits behind the client's other slices, so its downloads take turns.
    pub fn record_slice(&mut self, length: u64, now: Instant) {
        let charged_length = length.min(self.uncharged_length);
        if charged_length == 0 {
            return;
        }
        self.uncharged_length -= charged_length;
        let rate_time = self.to_rate_time(charged_length);
        let balance = self.add_charge(0, rate_time, now);
        self.ready_at = Some(now + balance.rate_time.saturating_sub(rate_time + BURST_TIME));
    }

    fn to_rate_time(&self, length: u64) -> Duration {
        let seconds = (self.limit.bytes_per_second).map(|rate| length as f64 / rate as f64);
        Duration::from_secs_f64(seconds.unwrap_or(0.0))
    }

    fn add_charge(&self, bytes: i64, rate_time: Duration, now: Instant) -> Charge {
        let charge = Charge { bytes, rate_time };
        let balance = (self.usage.lock_table()).add_own_charge(&self.account, charge, now);
        self.usage.charge_signal.notify_one();
        balance
    }
}

#[cfg(test)]
mod tests {
    use splitkey_admin_api::rules::Scope;

    use super::*;

    const RATE: u64 = 1_000_000;

    fn create_allowance(
        usage: &Arc<ClientUsage>,
        length: u64,
        now: Instant,
    ) -> Result<Allowance, Excess> {
        let client = LimitedClient {
            rule: &"rule".into(),
            limit: Limit {
                bytes_per_second: Some(RATE),
                bytes_per_day: None,
                scope: Scope::Address,
            },
            edge: &"edge".into(),
            address: [192, 0, 2, 7].into(),
        };
        let mut allowance = Allowance::new(usage, client, Some(length), now)?;
        allowance.reserve_body(length, now);
        Ok(allowance)
    }

    #[test]
    fn downloads_of_one_client_share_its_rate_evenly() {
        let (usage, start) = (Arc::default(), Instant::now());
        assert!(
            !create_allowance(&Arc::default(), RATE, start)
                .ok()
                .unwrap()
                .is_paced()
        );
        let mut bodies =
            [(); 8].map(|()| (create_allowance(&usage, 1 << 40, start).ok().unwrap(), 0));
        for tick in 0..200 {
            let now = start + Duration::from_millis(500) * tick;
            for (allowance, sent_length) in &mut bodies {
                while let length @ 1.. = allowance.get_slice_length(now) {
                    allowance.record_slice(length, now);
                    *sent_length += length;
                }
            }
        }
        let lengths = bodies.map(|(_, sent_length)| sent_length);
        assert!(
            (99 * RATE..104 * RATE).contains(&lengths.iter().sum()),
            "{lengths:?}"
        );
        assert!(
            lengths.iter().all(|length| *length > 11 * RATE),
            "{lengths:?}"
        );
    }

    #[test]
    fn waiting_bodies_count_against_later_requests() {
        let (usage, now) = (Arc::default(), Instant::now());
        let results = (0..200).map(|_| create_allowance(&usage, 1 << 40, now));
        let bodies = Vec::from_iter(results.filter_map(Result::ok));
        assert_eq!(bodies.len(), 53);
        for body in bodies {
            assert!(body.get_slice_length(now + MAX_RATE_DELAY) > 0);
        }
    }

    #[test]
    fn paced_body_is_charged_to_the_rate_once() {
        let (usage, now) = (Arc::default(), Instant::now());
        let mut allowance = create_allowance(&usage, 2 * RATE, now).ok().unwrap();
        for _ in 0..10 {
            allowance.record_slice(RATE / 5, now);
        }
        let balance = usage.lock_table().get_balance(&allowance.account, now);
        assert!(balance.rate_time.abs_diff(Duration::from_secs(2)) < Duration::from_millis(1));
    }

    #[test]
    fn request_that_would_wait_too_long_is_refused() {
        let (usage, now) = (Arc::default(), Instant::now());
        let mut allowance = create_allowance(&usage, 1 << 40, now).ok().unwrap();
        allowance.record_slice(12 * RATE, now);
        let result = create_allowance(&usage, 1, now);
        assert!(matches!(result, Err(Excess::Rate { retry_seconds: 11 })));
    }
}
