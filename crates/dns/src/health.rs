//! Sans-I/O health of one edge address, from the results of its probes.

use std::time::Instant;

/// Consecutive good probes before an address that failed is used again.
const PROBES_AFTER_FAILURE: u32 = 2;
/// Keeps out an edge that corrupts only some responses.
const PROBES_AFTER_CORRUPTION: u32 = 60;

pub(crate) enum ProbeError {
    /// The TLS library rejected what the edge sent.
    Corrupt(anyhow::Error),
    Unavailable(anyhow::Error),
}

#[derive(Clone, Default)]
pub(crate) struct Health {
    pub last_success_time: Option<Instant>,
    /// The latest failure, until the address is healthy again.
    pub error: Option<String>,
    required_success_count: u32,
}

impl Health {
    pub fn is_healthy(&self) -> bool {
        self.last_success_time.is_some() && self.required_success_count == 0
    }

    pub fn record_probe(&mut self, result: Result<(), ProbeError>, now: Instant) {
        let (penalty, error) = match result {
            Ok(()) => {
                self.last_success_time = Some(now);
                self.required_success_count = self.required_success_count.saturating_sub(1);
                self.error.take_if(|_| self.required_success_count == 0);
                return;
            }
            Err(ProbeError::Corrupt(error)) => (PROBES_AFTER_CORRUPTION, error),
            Err(ProbeError::Unavailable(error)) => (PROBES_AFTER_FAILURE, error),
        };
        self.required_success_count = self.required_success_count.max(penalty);
        self.error = Some(format!("{error:#}"));
    }
}
