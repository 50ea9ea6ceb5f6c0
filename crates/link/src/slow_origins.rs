//! Edges' reports of the origins that they avoid. They are claims, so only the status may use them.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Role,
    rpc::{Limits, Route, Rpc},
};

/// While it avoids any origin, an edge reports at this interval.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);
pub const MAX_REPORTED_ORIGIN_COUNT: usize = 32;

/// A disk with at most this delay is never slow.
pub const DISK_DELAY_MARGIN: Duration = Duration::from_millis(50);
const DISK_DELAY_FACTOR: u32 = 4;

/// Whether a disk with `delay` is an outlier. `median_delay` is that of the other origins' disks.
pub fn is_slow_disk(delay: Duration, median_delay: Duration) -> bool {
    delay
        > median_delay
            .saturating_mul(DISK_DELAY_FACTOR)
            .saturating_add(DISK_DELAY_MARGIN)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SlowCause {
    /// The origin's links fall silent again and again.
    Stalls,
    Disk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slowness {
    pub cause: SlowCause,
    /// What an affected response waits for.
    pub delay: Duration,
}

/// By origin name.
pub type SlowOrigins = BTreeMap<String, Slowness>;

pub struct ReportSlowOrigins;

impl Rpc for ReportSlowOrigins {
    const ROUTE: Route = Route {
        path: "/edge/slow-origins",
        roles: &[Role::Edge],
        limits: Limits::CONTROL,
    };
    type Request = SlowOrigins;
    type Reply = ();
}

/// Returns the current reports by edge name.
pub struct GetSlowOriginReports;

impl Rpc for GetSlowOriginReports {
    const ROUTE: Route = Route {
        path: "/steering/slow-origins",
        ..crate::fleet::GetFleetStatus::ROUTE
    };
    type Request = ();
    type Reply = BTreeMap<String, SlowOrigins>;
}
