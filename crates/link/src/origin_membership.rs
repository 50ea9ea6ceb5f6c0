//! How edges and DNS servers learn that an origin has been removed. Its machine keeps a valid
//! credential, and may later run another cluster, such as the rehearsal of a restore.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    Endpoint,
    revocation::PollRevocations,
    rpc::{Client, Route, Rpc},
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
const REMOVED_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// For an origin whose release lacks [`PollOrigins`]. Each such poll logs an error.
const OUTDATED_POLL_INTERVAL: Duration = Duration::from_secs(5);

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
        ..PollRevocations::ROUTE
    };
    type Request = Option<u64>;
    type Reply = (u64, MemberReport);
}

/// The nonce of a site's first commit in catalog format 4, and the date of its latest loss of
/// history. A cluster that `restore` or `bootstrap` has started differs in one of them.
pub type HistoryId = (u128, u64);

#[derive(Serialize, Deserialize)]
pub struct MemberReport {
    pub members: Vec<Endpoint>,
    pub history: Option<HistoryId>,
}

/// The removal of an origin by a cluster that had just begun a new history. That cluster is either
/// the restored site, or a rehearsal on origins whose own removal this node has missed.
struct Displacement {
    origin: Endpoint,
    previous_history: HistoryId,
    reporter: String,
}

#[derive(Default)]
pub struct MemberReports {
    removals: BTreeMap<String, Option<Displacement>>,
    /// Both are those of the latest accepted report.
    history: Option<HistoryId>,
    members: Vec<Endpoint>,
}

impl MemberReports {
    /// Removes the origins that `report` omits, if it continues the accepted history or has half of
    /// the `trusted` origins. A removed origin's report counts only if it continues the history
    /// from which it was displaced, and omits the origin that displaced it.
    fn apply_report(&mut self, reporter: &str, report: MemberReport, trusted: &[Endpoint]) {
        let is_member = |name: &str| report.members.iter().any(|member| member.name == name);
        let omitted = Vec::from_iter(trusted.iter().filter(|origin| !is_member(&origin.name)));
        let is_continuation = report.history.is_some() && report.history == self.history;
        let is_accepted = match self.removals.get(reporter) {
            None => is_continuation || 2 * omitted.len() <= trusted.len(),
            Some(None) => false,
            Some(Some(displacement)) => {
                report.history == Some(displacement.previous_history)
                    && !is_member(&displacement.reporter)
            }
        };
        if !is_accepted || !is_member(reporter) {
            return;
        }
        let previous_history =
            (self.history).filter(|_| !is_continuation && !self.is_removed(reporter));
        self.removals.retain(|name, _| !is_member(name));
        for origin in omitted {
            let displacement = previous_history.map(|previous_history| Displacement {
                origin: origin.clone(),
                previous_history,
                reporter: reporter.into(),
            });
            self.removals.insert(origin.name.clone(), displacement);
        }
        (self.history, self.members) = (report.history, report.members);
    }

    fn is_removed(&self, name: &str) -> bool {
        self.removals.contains_key(name)
    }

    fn list_displaced_origins(&self) -> Vec<Endpoint> {
        let displacements = self.removals.values().flatten();
        Vec::from_iter(displacements.map(|displacement| displacement.origin.clone()))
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
            match client.invoke(PollOrigins, origin, &version).await {
                Ok((new_version, report)) => {
                    version = Some(new_version);
                    self.apply_report(origin, report, &list_trusted());
                }
                Err(error) if error.is_unknown_route() => {
                    tracing::error!("{error}");
                    sleep(OUTDATED_POLL_INTERVAL).await;
                }
                // The caller's other requests report an unreachable origin.
                Err(_) => sleep(MIN_POLL_INTERVAL).await,
            }
            next_poll.await;
        }
    }

    /// Polls the origins that a new history has displaced, until the future is dropped.
    pub async fn follow_removed_origins(
        &self,
        client: &Client,
        list_trusted: impl Fn() -> Vec<Endpoint>,
    ) {
        loop {
            let origins = self.0.borrow().list_displaced_origins();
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
        (self.0).send_modify(|reports| reports.apply_report(&reporter.name, report, trusted));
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

    /// Each character is an origin's name. A report is its reporter, the members and its history.
    fn apply_reports(configured: &str, reports: &[(&str, &str, u64)]) -> String {
        let membership = OriginMembership::default();
        let list_trusted = || {
            let mut origins = create_endpoints(configured);
            membership.retain_members(&mut origins);
            origins
        };
        for &(reporter, members, loss_date) in reports {
            let report = MemberReport {
                members: create_endpoints(members),
                history: Some((1, loss_date)),
            };
            membership.apply_report(&create_endpoints(reporter)[0], report, &list_trusted());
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
    fn site_replaces_a_rehearsal_if_the_removal_was_missed() {
        let reports = [("a", "ab", 0), ("b", "b", 5), ("a", "a", 0), ("b", "b", 5)];
        assert_eq!(apply_reports("ab", &reports), "a");
        let reports = [
            ("a", "abc", 3),
            ("b", "bc", 5),
            ("a", "a", 3),
            ("c", "bc", 5),
        ];
        assert_eq!(apply_reports("abc", &reports), "a");
    }

    #[test]
    fn most_origins_are_dropped_at_once() {
        assert_eq!(apply_reports("abc", &[("b", "abc", 0), ("a", "a", 0)]), "a");
    }

    #[test]
    fn removed_origin_does_not_return_with_an_earlier_history() {
        let reports = [
            ("a", "abc", 0),
            ("a", "abc", 5),
            ("a", "a", 5),
            ("b", "bc", 0),
        ];
        assert_eq!(apply_reports("abc", &reports), "a");
        // The earlier history has not removed the origin that began the new one.
        let reports = [("a", "abc", 0), ("a", "ab", 5), ("c", "abc", 0)];
        assert_eq!(apply_reports("abc", &reports), "ab");
        let reports = [("c", "c", 3), ("a", "ab", 5), ("c", "c", 3)];
        assert_eq!(apply_reports("abc", &reports), "ab");
    }
}
