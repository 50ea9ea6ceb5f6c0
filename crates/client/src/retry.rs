//! Sans-I/O retry policy of one request.

use std::{net::SocketAddr, time::Duration};

use crate::Error;

const INITIAL_BACKOFF: Duration = Duration::from_millis(200);
const MAX_DELAY: Duration = Duration::from_secs(30);
/// The longest `Retry-After` that origins send. They refuse the connections of networks that return sooner.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(180);

#[derive(Default)]
pub(crate) struct RetryState {
    /// Never tried again for this request.
    tampering_addresses: Vec<SocketAddr>,
    /// Tried since the last delay.
    failed_addresses: Vec<SocketAddr>,
    delay_count: u32,
    retry_after: Option<Duration>,
    most_severe_error: Option<Error>,
}

impl RetryState {
    pub fn has_failed(&self) -> bool {
        self.most_severe_error.is_some()
    }

    /// Resets the backoff after a transfer made progress.
    pub fn record_progress(&mut self) {
        self.delay_count = 0;
        self.most_severe_error
            .take_if(|error| !matches!(error, Error::Tampering(_)));
    }

    /// Returns `error` if no retry can help.
    pub fn record_failure(
        &mut self,
        address: Option<SocketAddr>,
        mut error: Error,
    ) -> Result<(), Error> {
        let Some(severity) = get_severity(&error) else {
            return Err(error);
        };
        if let (Error::Network(message) | Error::Tampering(message), Some(address)) =
            (&mut error, address)
        {
            *message = format!("{address}: {message}");
        }
        match error {
            Error::Tampering(_) => {
                tracing::warn!("{error}");
                self.tampering_addresses.extend(address);
            }
            Error::Refused { retry_after, .. } => {
                self.retry_after = Some(retry_after.unwrap_or_default())
            }
            _ => tracing::debug!("{error}"),
        }
        self.failed_addresses.extend(address);
        if Some(severity) >= self.most_severe_error.as_ref().and_then(get_severity) {
            self.most_severe_error = Some(error);
        }
        Ok(())
    }

    /// Chooses among `addresses`, which are in order of preference. An untried address is used at
    /// once, unless the site asked for a delay.
    pub fn plan_attempt(
        &mut self,
        addresses: &[SocketAddr],
        max_retries: u32,
    ) -> Result<Step, Error> {
        let mut usable = addresses
            .iter()
            .filter(|address| !self.tampering_addresses.contains(address))
            .peekable();
        let is_every_address_tampering = usable.peek().is_none() && !addresses.is_empty();
        let untried = usable.filter(|address| !self.failed_addresses.contains(address));
        let untried = Vec::from_iter(untried.copied());
        if !untried.is_empty() && self.retry_after.is_none() {
            return Ok(Step::Connect(untried));
        }
        if is_every_address_tampering || self.delay_count >= max_retries {
            return Err(self
                .most_severe_error
                .take()
                .unwrap_or_else(|| Error::Network("the host has no address".into())));
        }
        let backoff = INITIAL_BACKOFF
            .saturating_mul(2u32.saturating_pow(self.delay_count))
            .min(MAX_DELAY);
        self.delay_count += 1;
        self.failed_addresses.clear();
        let requested_delay = self
            .retry_after
            .take()
            .unwrap_or_default()
            .min(MAX_RETRY_AFTER);
        Ok(Step::Wait(
            requested_delay + backoff.mul_f64(rand::random_range(0.5..1.0)),
        ))
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    /// Has at least one address, in order of preference.
    Connect(Vec<SocketAddr>),
    Wait(Duration),
}

/// Returns `None` for an error that is not retried.
fn get_severity(error: &Error) -> Option<u8> {
    match error {
        Error::Network(_) => Some(0),
        Error::Refused { .. } => Some(1),
        Error::Tampering(_) => Some(2),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_addresses() -> [SocketAddr; 2] {
        [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)))
    }

    #[test]
    fn tampering_edge_is_never_retried_and_is_the_reported_cause() {
        let addresses = create_addresses();
        let mut state = RetryState::default();
        state
            .record_failure(Some(addresses[0]), Error::Tampering("hash".into()))
            .unwrap();
        let mut attempts = Vec::new();
        let error = loop {
            match state.plan_attempt(&addresses, 2) {
                Ok(Step::Connect(untried)) => {
                    let address = untried[0];
                    attempts.extend(untried);
                    state
                        .record_failure(Some(address), Error::Network("reset".into()))
                        .unwrap();
                }
                Ok(Step::Wait(_)) => {}
                Err(error) => break error,
            }
        };
        assert_eq!(attempts, [addresses[1]; 3]);
        assert!(matches!(error, Error::Tampering(_)));
    }

    #[test]
    fn retry_after_delays_attempts_at_every_edge() {
        let addresses = create_addresses();
        let mut state = RetryState::default();
        let refusal = Error::Refused {
            status: http::StatusCode::SERVICE_UNAVAILABLE,
            retry_after: Some(Duration::from_secs(5)),
        };
        state.record_failure(Some(addresses[0]), refusal).unwrap();
        assert!(
            matches!(state.plan_attempt(&addresses, 1), Ok(Step::Wait(delay)) if delay.as_secs() == 5)
        );
    }

    #[test]
    fn retry_after_is_honoured_up_to_the_longest_that_origins_send() {
        for (requested_seconds, expected_seconds) in [(180, 180), (86_400, 180)] {
            let mut state = RetryState::default();
            let refusal = Error::Refused {
                status: http::StatusCode::SERVICE_UNAVAILABLE,
                retry_after: Some(Duration::from_secs(requested_seconds)),
            };
            state.record_failure(None, refusal).unwrap();
            let step = state.plan_attempt(&create_addresses(), 1);
            assert!(matches!(step, Ok(Step::Wait(delay)) if delay.as_secs() == expected_seconds));
        }
    }
}
