//! Decides from the edges' claims whether the status calls an origin slow.

use std::collections::BTreeMap;

use serde::Serialize;
use splitkey_link::slow_origins::{SlowCause, SlowOrigins};

/// In a large fleet, some edge always has a bad path.
const EDGES_PER_REQUIRED_REPORT: usize = 20;

#[derive(Debug, PartialEq, Serialize)]
pub struct Avoidance {
    /// The edges that avoid the origin.
    pub edge_count: usize,
    /// Whether the cause is its disk, and not stalls of its links.
    pub has_slow_disk: bool,
    /// The median of what the edges have measured.
    pub delay_seconds: f64,
}

/// `reports` are by edge name. One edge alone is believed only if the site has no other.
pub fn find_avoidance(
    origin_name: &str,
    reports: &BTreeMap<&String, &SlowOrigins>,
    live_edge_count: usize,
) -> Option<Avoidance> {
    let mut claims = Vec::from_iter(
        reports
            .values()
            .filter_map(|report| report.get(origin_name)),
    );
    claims.sort();
    let median = claims.get(claims.len().checked_sub(1)? / 2)?;
    let required_count = (live_edge_count / EDGES_PER_REQUIRED_REPORT).max(2);
    (claims.len() >= required_count.min(live_edge_count)).then(|| Avoidance {
        edge_count: claims.len(),
        has_slow_disk: median.cause == SlowCause::Disk,
        delay_seconds: median.delay.as_secs_f64(),
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use splitkey_link::slow_origins::Slowness;

    use super::*;

    #[test]
    fn few_edges_cannot_make_the_status_name_an_origin() {
        let (cause, delay) = (SlowCause::Stalls, Duration::from_millis(90));
        let report = SlowOrigins::from([("origin-0".into(), Slowness { cause, delay })]);
        for (report_count, live_count, is_named) in [
            (0, 0, false),
            (1, 1, true),
            (1, 2, false),
            (2, 40, true),
            (49, 1000, false),
            (50, 1000, true),
        ] {
            let names = Vec::from_iter((0..report_count).map(|index| format!("edge-{index}")));
            let reports = BTreeMap::from_iter(names.iter().map(|name| (name, &report)));
            assert_eq!(
                find_avoidance("origin-0", &reports, live_count).is_some(),
                is_named
            );
            assert_eq!(find_avoidance("origin-1", &reports, live_count), None);
        }
    }
}
