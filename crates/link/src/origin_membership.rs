//! How edges and DNS servers learn that an origin has been removed. Its machine keeps a valid
//! credential, and may later run another cluster, such as the rehearsal of a restore.

use std::{collections::BTreeSet, time::Duration};

use tokio::sync::watch;

use crate::{
    Endpoint, Role,
    rpc::{Client, Limits, Route, Rpc},
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Takes the version of the last reply from this origin, if any. The origin replies with the version
/// and the members' names once they differ or after [`Self::MAX_WAIT`], and only with a quorum.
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
    type Reply = (u64, BTreeSet<String>);
}

#[derive(Default)]
pub struct MemberReports {
    removed_names: BTreeSet<String>,
}

impl MemberReports {
    /// An origin that `members` omits is removed if `members` has half of the `trusted` origins. A
    /// removed origin's own cluster can thus not displace a larger site.
    fn apply_report(&mut self, reporter: &str, members: BTreeSet<String>, trusted: &[Endpoint]) {
        if !members.contains(reporter) || self.removed_names.contains(reporter) {
            return;
        }
        self.removed_names.retain(|name| !members.contains(name));
        let names = trusted.iter().map(|origin| origin.name.clone());
        let omitted_names = Vec::from_iter(names.filter(|name| !members.contains(name)));
        if 2 * omitted_names.len() <= trusted.len() {
            self.removed_names.extend(omitted_names);
        }
    }
}

#[derive(Default)]
pub struct OriginMembership(watch::Sender<MemberReports>);

impl OriginMembership {
    /// Deletes the removed origins from `origins`, unless none would remain.
    pub fn retain_members(&self, origins: &mut Vec<Endpoint>) {
        let reports = self.0.borrow();
        let is_member = |origin: &Endpoint| !reports.removed_names.contains(&origin.name);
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
            let next_poll = tokio::time::sleep(MIN_POLL_INTERVAL);
            // The caller's other requests report an unreachable origin.
            if let Ok((new_version, members)) = client.invoke(PollOrigins, origin, &version).await {
                version = Some(new_version);
                let trusted = list_trusted();
                (self.0)
                    .send_modify(|reports| reports.apply_report(&origin.name, members, &trusted));
            }
            next_poll.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is an origin's name. A report is its reporter and the members.
    fn apply_reports(configured: &str, reports: &[(&str, &str)]) -> String {
        let membership = OriginMembership::default();
        let list_trusted = || {
            let mut origins = Vec::from_iter(configured.chars().map(|name| Endpoint {
                name: name.into(),
                address: String::new(),
            }));
            membership.retain_members(&mut origins);
            origins
        };
        for (reporter, members) in reports {
            let (members, trusted) = (members.chars().map(String::from).collect(), list_trusted());
            (membership.0).send_modify(|reports| reports.apply_report(reporter, members, &trusted));
        }
        String::from_iter(list_trusted().into_iter().map(|origin| origin.name))
    }

    #[test]
    fn removed_origin_is_dropped_until_a_member_lists_it_again() {
        assert_eq!(apply_reports("abc", &[("a", "ab"), ("c", "c")]), "ab");
        assert_eq!(apply_reports("abc", &[("a", "ab"), ("a", "a")]), "a");
        assert_eq!(apply_reports("abc", &[("a", "ab"), ("b", "abc")]), "abc");
    }

    #[test]
    fn cluster_of_a_removed_origin_does_not_displace_the_site() {
        assert_eq!(apply_reports("abc", &[("c", "c"), ("a", "ab")]), "ab");
        assert_eq!(
            apply_reports("abc", &[("c", "abc"), ("c", "c"), ("a", "ab")]),
            "ab"
        );
    }
}
