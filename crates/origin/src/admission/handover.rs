//! Makes an origin's budgets cover the processes that it has replaced, which report what they use.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use http::StatusCode;
use serde::{Deserialize, Serialize};
use splitkey_link::{
    Credentials, Endpoint, Role,
    rpc::{Client, Limits, Route, Routes, Rpc},
    spawn_periodic,
};
use tokio::time::{sleep, timeout};

use super::{
    Admission, Budgets, Resource,
    budget::{Charge, SHARE_FACTOR, Usage},
    uplink::{SuccessorUplink, Uplink, UplinkUsage},
};

/// What is sent in this time must fit in the part of the uplink's burst that fill leaves.
const REPORT_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A process that has been silent for this long counts as ended.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

const HELD_RESOURCES: [Resource; 2] = [Resource::Connections, Resource::Memory];

#[derive(Serialize, Deserialize)]
struct UsageReport {
    process_id: u32,
    /// Since the previous report.
    uplink: UplinkUsage,
    /// Since the previous report. The first one has all that the budget has not refilled.
    passthrough_length: f64,
    /// Indexed like [`HELD_RESOURCES`].
    held_amounts: [f64; 2],
}

/// Returns `None` if the receiver has no uplink cap.
struct ReportUsage;

impl Rpc for ReportUsage {
    const ROUTE: Route = Route {
        path: "/origin/admission/usage",
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    };
    const SERVER: Role = Role::Origin;
    type Request = UsageReport;
    type Reply = Option<SuccessorUplink>;
}

/// The replaced processes, which count together as one edge.
#[derive(Default)]
pub(super) struct Predecessors {
    /// The time and the held amounts of each process's last report.
    reports: HashMap<u32, (Instant, [f64; 2])>,
    held_usages: [Usage; 2],
    passthrough_usage: Usage,
}

impl Budgets {
    fn apply_report(&mut self, report: UsageReport, now: Instant) -> Option<SuccessorUplink> {
        let predecessors = &mut self.predecessors;
        (predecessors.reports).insert(report.process_id, (now, report.held_amounts));
        let budget = self.resources[Resource::Passthrough as usize].advance_to(now);
        // One prefix may have caused all of it, so what exceeds a prefix's share must displace nothing.
        let usage = &mut predecessors.passthrough_usage;
        let available = budget.get_available(budget.get_usage(usage), SHARE_FACTOR);
        let charged_length = report.passthrough_length.min(available.max(0.0));
        budget.charge_edge(usage, Charge::Spend(charged_length));
        budget.deficit += report.passthrough_length - charged_length;
        self.update_held_amounts(now);
        (self.uplink.as_mut()).map(|uplink| uplink.charge_predecessor(report.uplink, now))
    }

    fn update_held_amounts(&mut self, now: Instant) {
        let Predecessors {
            reports,
            held_usages,
            ..
        } = &mut self.predecessors;
        reports.retain(|_, (time, _)| now < *time + REPORT_TIMEOUT);
        for (index, usage) in held_usages.iter_mut().enumerate() {
            let budget = &mut self.resources[HELD_RESOURCES[index] as usize];
            let amount: f64 = reports.values().map(|(_, amounts)| amounts[index]).sum();
            budget.charge_edge(usage, Charge::Hold(amount - budget.get_usage(usage)));
        }
    }

    fn create_report(&mut self) -> UsageReport {
        UsageReport {
            process_id: std::process::id(),
            uplink: (self.uplink.as_mut()).map_or_else(Default::default, Uplink::take_usage),
            passthrough_length: std::mem::take(&mut self.bodies.unreported_length) as f64,
            // Earlier processes report their own amounts.
            held_amounts: std::array::from_fn(|index| {
                let budget = &self[HELD_RESOURCES[index]];
                budget.get_held() - budget.get_usage(&self.predecessors.held_usages[index])
            }),
        }
    }
}

impl Admission {
    /// Returns the route on which the replaced processes of the origin `own_name` report.
    pub(crate) fn accept_predecessors(&self, own_name: String) -> Routes {
        let origin = self.origin.clone();
        spawn_periodic(async move {
            loop {
                splitkey_link::wait_for_tick(IDLE_REPORT_INTERVAL).await;
                origin.budgets.lock().update_held_amounts(Instant::now());
            }
        });
        let origin = self.origin.clone();
        Routes::default().add_rpc(ReportUsage, async move |peer, report| {
            if *peer.name != own_name || report.process_id == std::process::id() {
                let message = format!("only a replaced process of {own_name} may report its usage");
                return Err((StatusCode::FORBIDDEN, message));
            }
            Ok(origin.budgets.lock().apply_report(report, Instant::now()))
        })
    }

    /// Reports to whichever process has this origin's `endpoint`, until this one exits.
    pub(crate) async fn report_to_successors(self, credentials: Credentials, endpoint: Endpoint) {
        let (client, budgets) = (Client::new(credentials), &self.origin.budgets);
        let mut passthrough_length = {
            let mut budgets = budgets.lock();
            budgets.create_report();
            budgets[Resource::Passthrough]
                .advance_to(Instant::now())
                .get_spent()
        };
        let mut next_idle_time = Instant::now();
        loop {
            sleep(REPORT_INTERVAL).await;
            let mut report = budgets.lock().create_report();
            passthrough_length += report.passthrough_length;
            report.passthrough_length = passthrough_length;
            if report.uplink.length == 0.0 && Instant::now() < next_idle_time {
                continue;
            }
            next_idle_time = Instant::now() + IDLE_REPORT_INTERVAL;
            // It fails while the successor starts or restarts, and if its release lacks the route.
            let call = client.invoke(ReportUsage, &endpoint, &report);
            if let Ok(Ok(reply)) = timeout(REPORT_TIMEOUT, call).await {
                passthrough_length = 0.0;
                if let Some(uplink) = &mut budgets.lock().uplink {
                    uplink.apply_deficit(reply, Instant::now());
                }
            } else {
                sleep(IDLE_REPORT_INTERVAL).await;
                budgets.lock().uplink.as_mut().map(Uplink::take_usage);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::AdmissionConfig;

    #[test]
    fn successor_counts_connections_until_the_reports_end_and_keeps_the_passthrough_spending() {
        let config = AdmissionConfig {
            max_connections: 90,
            ..AdmissionConfig::default()
        };
        let ([predecessor, successor], now) =
            ([(); 2].map(|()| Admission::new(&config)), Instant::now());
        let get_client = |admission: &Admission| {
            (admission.get_edge_share("edge")).get_client_share([192, 0, 2, 1].into())
        };
        let connect_until_refused = |admission| {
            Vec::from_iter(std::iter::from_fn(|| {
                get_client(admission).admit_connection(now).ok()
            }))
        };
        let permits = connect_until_refused(&predecessor);
        assert_eq!(permits.len(), 80);
        let mut body = get_client(&predecessor).admit_body(4 << 30, now).unwrap();
        body.record_sent(4 << 30, now);
        let report = predecessor.origin.budgets.lock().create_report();
        successor.origin.budgets.lock().apply_report(report, now);
        assert_eq!(connect_until_refused(&successor).len(), 8);
        (successor.origin.budgets.lock()).update_held_amounts(now + REPORT_TIMEOUT);
        assert_eq!(connect_until_refused(&successor).len(), 80);
        assert!(get_client(&successor).admit_body(4 << 30, now).is_err());
    }
}
