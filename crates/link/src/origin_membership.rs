//! How edges and DNS servers learn that an origin has been removed. Its machine keeps a valid
//! credential, and may later run another cluster, such as the rehearsal of a restore.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    Endpoint, Role,
    rpc::{Client, Limits, Route, Rpc},
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
const REMOVED_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// After this long without a report, the site may have been lost and restored on a removed origin.
const SITE_TIMEOUT: Duration = Duration::from_secs(15);

/// Takes the version of the last reply from this origin, if any. The origin replies with the version
/// and the members once they differ or after [`Self::MAX_WAIT`], and only with a quorum.
pub struct PollOrigins;

impl PollOrigins {
    /// Leaves time for a read barrier within the route's timeout.
    pub const MAX_WAIT: Duration = Duration::from_secs(6);
}

impl Rpc for PollOrigins {
    const ROUTE: Route = Route {
        path: "/{role}/members",
        roles: &[Role::Edge, Role::Steering],
        limits: Limits::CONTROL,
    };
    type Request = Option<u64>;
    type Reply = (u64, MemberReport);
}

#[derive(Serialize, Deserialize)]
pub struct MemberReport {
    pub members: Vec<Endpoint>,
    /// Identifies the site, from its first commit in catalog format 4.
    pub first_nonce: Option<u128>,
    /// The date of the cluster's latest loss of history, or 0. A rehearsal's is later than its site's.
    pub loss_date: u64,
}

/// An origin that a report has omitted.
struct Omission {
    origin: Endpoint,
    /// That report's.
    loss_date: u64,
    /// False while that report may be a rehearsal's.
    is_removal: bool,
    /// The `loss_date` of the newer history that the origin has reported since.
    restore_date: Option<u64>,
    /// A `restore_date` that ran beside the site.
    rehearsal_date: Option<u64>,
}

#[derive(Default)]
pub struct MemberReports {
    omissions: BTreeMap<String, Omission>,
    /// The `first_nonce` and `loss_date` of each origin's latest accepted report.
    histories: BTreeMap<String, (u128, u64)>,
    /// Those of the latest report that removed every origin that it omitted.
    members: Vec<Endpoint>,
    /// Of the latest accepted report.
    report_time: Option<Instant>,
}

impl MemberReports {
    /// An origin that `report` omits is removed if it had the same history, if it later reports a
    /// newer one, or if `report` has half of the `trusted` origins. A member brings it back. So does
    /// its own report of an older history, or of a newer one that began after the site fell silent.
    fn apply_report(
        &mut self,
        reporter: &str,
        report: MemberReport,
        trusted: &[Endpoint],
        now: Instant,
    ) {
        let is_member = |name: &str| report.members.iter().any(|member| member.name == name);
        if let Some(omission) = self.omissions.get_mut(reporter) {
            if report.loss_date > omission.loss_date {
                (omission.is_removal, omission.restore_date) = (true, Some(report.loss_date));
                if omission.restore_date == omission.rehearsal_date
                    || self
                        .report_time
                        .is_some_and(|time| now < time + SITE_TIMEOUT)
                {
                    return;
                }
            } else if omission.is_removal && report.loss_date == omission.loss_date {
                return;
            }
        }
        if !is_member(reporter) {
            return;
        }
        let was_displaced = self.is_removed(reporter);
        self.report_time = Some(now);
        self.omissions.retain(|name, omission| {
            omission.rehearsal_date = omission.restore_date;
            !is_member(name)
        });
        let history = report.first_nonce.map(|nonce| (nonce, report.loss_date));
        self.histories
            .extend(history.map(|history| (reporter.into(), history)));
        let omitted = Vec::from_iter(trusted.iter().filter(|origin| !is_member(&origin.name)));
        let has_half = 2 * omitted.len() <= trusted.len();
        for &origin in &omitted {
            let has_same_history =
                history.is_some() && self.histories.get(&origin.name) == history.as_ref();
            let omission = Omission {
                origin: origin.clone(),
                loss_date: report.loss_date,
                is_removal: has_half || has_same_history || was_displaced,
                restore_date: None,
                rehearsal_date: None,
            };
            self.omissions.insert(origin.name.clone(), omission);
        }
        if omitted.iter().all(|origin| self.is_removed(&origin.name)) {
            self.members = report.members;
        }
    }

    fn is_removed(&self, name: &str) -> bool {
        (self.omissions.get(name)).is_some_and(|omission| omission.is_removal)
    }

    fn list_removed_origins(&self) -> Vec<Endpoint> {
        (self.omissions.values())
            .filter(|omission| omission.is_removal)
            .map(|omission| omission.origin.clone())
            .collect()
    }

    /// Returns an empty list until a report has been accepted.
    pub fn get_members(&self) -> &[Endpoint] {
        &self.members
    }
}

#[derive(Default)]
pub struct OriginMembership(watch::Sender<MemberReports>);

impl OriginMembership {
    /// Deletes the removed origins from `origins`, unless none would remain.
    pub fn retain_members(&self, origins: &mut Vec<Endpoint>) {
        let reports = self.0.borrow();
        let is_member = |origin: &Endpoint| !reports.is_removed(&origin.name);
        if origins.iter().any(is_member) {
            origins.retain(is_member);
        }
    }

    pub fn subscribe_reports(&self) -> watch::Receiver<MemberReports> {
        self.0.subscribe()
    }

    /// Applies what `origin` reports, until the future is dropped. `list_trusted` returns the origins in use.
    pub async fn follow_origin(
        &self,
        client: &Client,
        origin: &Endpoint,
        list_trusted: impl Fn() -> Vec<Endpoint>,
    ) {
        let mut version = None;
        loop {
            let next_poll = sleep(MIN_POLL_INTERVAL);
            // The caller's other requests report an unreachable origin.
            if let Ok((new_version, report)) = client.invoke(PollOrigins, origin, &version).await {
                version = Some(new_version);
                self.apply_report(origin, report, &list_trusted());
            }
            next_poll.await;
        }
    }

    /// Polls the removed origins, until the future is dropped. They may be the site that a rehearsal
    /// has displaced, or the site may be restored on them.
    pub async fn follow_removed_origins(
        &self,
        client: &Client,
        list_trusted: impl Fn() -> Vec<Endpoint>,
    ) {
        loop {
            let origins = self.0.borrow().list_removed_origins();
            let polls = origins.iter().map(async |origin| {
                let poll = timeout(
                    PollOrigins::MAX_WAIT,
                    client.invoke(PollOrigins, origin, &None),
                );
                if let Ok(Ok((_, report))) = poll.await {
                    self.apply_report(origin, report, &list_trusted());
                }
            });
            tokio::join!(join_all(polls), sleep(REMOVED_POLL_INTERVAL));
        }
    }

    fn apply_report(&self, reporter: &Endpoint, report: MemberReport, trusted: &[Endpoint]) {
        (self.0).send_modify(|reports| {
            reports.apply_report(&reporter.name, report, trusted, Instant::now())
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_endpoints(names: &str) -> Vec<Endpoint> {
        Vec::from_iter(names.chars().map(|name| Endpoint {
            name: name.into(),
            address: String::new(),
        }))
    }

    const SILENCE: (&str, &str, u64) = ("", "", 0);

    /// Each character is an origin's name. A report is its reporter, the members and `loss_date`.
    fn apply_reports(configured: &str, reports: &[(&str, &str, u64)]) -> String {
        let membership = OriginMembership::default();
        let list_trusted = || {
            let mut origins = create_endpoints(configured);
            membership.retain_members(&mut origins);
            origins
        };
        let mut now = Instant::now();
        for &(reporter, members, loss_date) in reports {
            if reporter.is_empty() {
                now += SITE_TIMEOUT;
                continue;
            }
            let report = MemberReport {
                members: create_endpoints(members),
                first_nonce: Some(1),
                loss_date,
            };
            let trusted = list_trusted();
            (membership.0)
                .send_modify(|reports| reports.apply_report(reporter, report, &trusted, now));
        }
        String::from_iter(list_trusted().into_iter().map(|origin| origin.name))
    }

    #[test]
    fn removed_origin_is_dropped_until_a_member_lists_it_again() {
        assert_eq!(apply_reports("abc", &[("a", "ab", 0), ("c", "c", 0)]), "ab");
        assert_eq!(apply_reports("abc", &[("a", "ab", 0), ("a", "a", 0)]), "a");
        assert_eq!(
            apply_reports("abc", &[("a", "ab", 0), ("b", "abc", 0)]),
            "abc"
        );
    }

    #[test]
    fn cluster_of_a_removed_origin_does_not_displace_the_site() {
        assert_eq!(apply_reports("abc", &[("c", "c", 0), ("a", "ab", 0)]), "ab");
        assert_eq!(
            apply_reports("abc", &[("c", "abc", 0), ("c", "c", 5), ("a", "ab", 0)]),
            "ab"
        );
    }

    #[test]
    fn site_replaces_a_rehearsal_that_was_heard_first() {
        assert_eq!(
            apply_reports("ab", &[("b", "b", 5), ("a", "a", 0), ("b", "b", 5)]),
            "a"
        );
        assert_eq!(
            apply_reports("abc", &[("b", "bc", 5), ("a", "a", 3), ("c", "bc", 5)]),
            "a"
        );
    }

    #[test]
    fn most_origins_are_dropped_at_once() {
        let reports = [("b", "abc", 0), ("c", "abc", 0), ("a", "a", 0)];
        assert_eq!(apply_reports("abc", &reports), "a");
        // The edge has never heard the removed origins.
        assert_eq!(apply_reports("abc", &[("a", "a", 0), ("b", "bc", 5)]), "ac");
        assert_eq!(
            apply_reports("abc", &[("a", "a", 0), ("b", "bc", 5), ("c", "bc", 5)]),
            "a"
        );
    }

    #[test]
    fn removed_origin_is_followed_only_if_it_was_restored_after_the_site_fell_silent() {
        let (site, spare) = (("a", "ab", 0), ("c", "c", 5));
        assert_eq!(apply_reports("abc", &[site, spare, SILENCE, spare]), "c");
        assert_eq!(
            apply_reports("abc", &[site, SILENCE, spare, site, spare]),
            "ab"
        );
        assert_eq!(
            apply_reports("abc", &[site, spare, site, SILENCE, spare]),
            "ab"
        );
        assert_eq!(
            apply_reports("abc", &[site, spare, site, SILENCE, ("c", "c", 6)]),
            "c"
        );
    }

    #[test]
    fn restored_site_is_followed() {
        let reports = [
            ("a", "abc", 0),
            ("c", "abc", 0),
            ("b", "abd", 5),
            ("d", "abd", 5),
        ];
        assert_eq!(apply_reports("abcd", &reports), "abd");
    }
}
