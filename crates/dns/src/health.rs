//! Sans-I/O health of one edge address, from the results of its probes.

use std::time::Instant;

use crate::latency::ProbeLatency;

/// Consecutive good probes before an address that failed is used again.
const PROBES_AFTER_FAILURE: u32 = 2;
/// Keeps out an edge that corrupts only some responses.
const PROBES_AFTER_CORRUPTION: u32 = 60;
/// A single 503 can come from a brief overload or an election.
const ORIGIN_FAILURE_LIMIT: u32 = 2;
/// An outcome is stable after this many consecutive probes.
const STABLE_PROBE_COUNT: u32 = 3;

pub(crate) enum ProbeError {
    /// The TLS library rejected what the edge sent.
    Corrupt(anyhow::Error),
    /// The connection was reset, which is how an overloaded edge or origin refuses it.
    Refused(anyhow::Error),
    Unavailable(anyhow::Error),
    /// The probe that started at this time got no TCP connection, which needs no origin.
    Unreachable(anyhow::Error, Instant),
    /// The edge works, but the origin that it chose answered 503.
    OriginUnavailable,
    /// The same, for a reason other than load: that origin lacks a quorum or a valid certificate.
    OriginUnusable,
}

#[derive(Clone, Default)]
pub(crate) struct Health {
    pub last_success_time: Option<Instant>,
    pub latency: ProbeLatency,
    /// The latest failure, until the address is healthy again.
    pub error: Option<String>,
    /// The address is not healthy, and its latest failure was a refusal outside a quarantine.
    pub is_refusing: bool,
    /// When the latest probe started, if it got no TCP connection.
    pub unreachable_time: Option<Instant>,
    /// Consecutive probes, up to the latest, that got an authentic 503.
    origin_failure_count: u32,
    /// The same for [`ProbeError::OriginUnusable`] alone.
    unusable_origin_count: u32,
    /// Consecutive probes, up to the latest, that got another response than a 503.
    success_count: u32,
    required_success_count: u32,
    /// Good probes that are still missing since the last corrupt one.
    quarantine_probe_count: u32,
}

impl Health {
    pub fn is_healthy(&self) -> bool {
        self.last_success_time.is_some() && self.required_success_count == 0
    }

    /// Whether the edge corrupted a recent probe, which keeps all of its addresses out.
    pub fn is_quarantined(&self) -> bool {
        self.quarantine_probe_count > 0
    }

    /// An edge prefers origins that accept connections, so repeated 503s mean that it reaches none.
    pub fn has_usable_origin(&self) -> bool {
        self.origin_failure_count < ORIGIN_FAILURE_LIMIT
    }

    /// Whether the latest probes all got a 503 that load does not explain.
    pub fn is_cut_off(&self) -> bool {
        self.unusable_origin_count >= STABLE_PROBE_COUNT
    }

    /// Whether the latest probes were all served.
    pub fn is_stable(&self) -> bool {
        self.success_count >= STABLE_PROBE_COUNT
    }

    pub fn record_probe(&mut self, result: Result<(), ProbeError>, now: Instant) {
        let is_unusable = matches!(result, Err(ProbeError::OriginUnusable));
        let is_origin_failure = is_unusable || matches!(result, Err(ProbeError::OriginUnavailable));
        self.unusable_origin_count = (self.unusable_origin_count + 1) * u32::from(is_unusable);
        self.success_count = (self.success_count + 1) * u32::from(result.is_ok());
        self.origin_failure_count = (self.origin_failure_count + 1) * u32::from(is_origin_failure);
        if !is_origin_failure && let Err(error) = &result {
            self.is_refusing = matches!(error, ProbeError::Refused(_)) && !self.is_quarantined();
        }
        self.unreachable_time = None;
        let (penalty, error) = match result {
            Ok(()) | Err(ProbeError::OriginUnavailable | ProbeError::OriginUnusable) => {
                self.last_success_time = Some(now);
                self.required_success_count = self.required_success_count.saturating_sub(1);
                self.quarantine_probe_count = self.quarantine_probe_count.saturating_sub(1);
                self.error.take_if(|_| self.required_success_count == 0);
                self.is_refusing &= !self.is_healthy();
                return;
            }
            Err(ProbeError::Corrupt(error)) => {
                self.quarantine_probe_count = PROBES_AFTER_CORRUPTION;
                (PROBES_AFTER_CORRUPTION, error)
            }
            Err(ProbeError::Unreachable(error, start_time)) => {
                self.unreachable_time = Some(start_time);
                (PROBES_AFTER_FAILURE, error)
            }
            Err(ProbeError::Refused(error) | ProbeError::Unavailable(error)) => {
                (PROBES_AFTER_FAILURE, error)
            }
        };
        self.required_success_count = self.required_success_count.max(penalty);
        self.error = Some(format!("{error:#}"));
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn only_consecutive_503s_mean_that_no_origin_is_usable() {
        let (mut health, now) = (Health::default(), Instant::now());
        for (is_503, has_usable_origin) in [
            (true, true),
            (false, true),
            (true, true),
            (true, false),
            (false, true),
        ] {
            let result = if is_503 {
                Err(ProbeError::OriginUnavailable)
            } else {
                Ok(())
            };
            health.record_probe(result, now);
            assert_eq!(
                (health.is_healthy(), health.has_usable_origin()),
                (true, has_usable_origin)
            );
        }
    }

    #[test]
    fn refusals_do_not_hide_another_failure() {
        let (mut health, now) = (Health::default(), Instant::now());
        let create_refusal = || Err(ProbeError::Refused(anyhow!("reset")));
        for (result, is_refusing) in [
            (create_refusal(), true),
            (Ok(()), true),
            (Ok(()), false),
            (create_refusal(), true),
            (Err(ProbeError::Unavailable(anyhow!("timeout"))), false),
            (create_refusal(), true),
            (Ok(()), true),
            (create_refusal(), true),
            (Err(ProbeError::Corrupt(anyhow!("bad record MAC"))), false),
            (create_refusal(), false),
        ] {
            health.record_probe(result, now);
            assert_eq!(health.is_refusing, is_refusing);
        }
    }
}
