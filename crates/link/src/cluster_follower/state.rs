//! Decides from the origins' reports which of them an edge or a DNS server uses. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::messages::ClusterReport;
use crate::{Checkpoint, ClusterIdentity, ClusterRequirement, Endpoint, ExpectedCluster};

/// The newest report that satisfied the previous record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterRecord {
    pub checkpoint: Option<Checkpoint>,
    /// Empty before the first report.
    pub members: Vec<Endpoint>,
    /// They are never polled. A restarted node has no list of revocations yet, and would believe a
    /// revoked origin's claim to have replaced the site.
    pub revoked_origins: BTreeSet<String>,
}

impl ClusterRecord {
    pub fn get_identity(&self) -> Option<ClusterIdentity> {
        self.checkpoint.map(|checkpoint| checkpoint.identity)
    }

    pub fn get_expected_cluster(&self) -> ExpectedCluster {
        (self.checkpoint).map_or(ExpectedCluster::AnySite, ExpectedCluster::Site)
    }

    /// Tells whether a node that starts with this record and `configured` accepts the cluster of
    /// `reporter`, whose `report` has no mismatch.
    pub fn accepts_cluster(
        &self,
        reporter: &str,
        report: &ClusterReport,
        configured: &[Endpoint],
    ) -> bool {
        FollowerState::new(self.clone(), configured.to_vec(), false).is_entitled(reporter, report)
    }

    /// Tells whether the node knows which cluster is the site.
    fn names_site(&self) -> bool {
        self.checkpoint.is_some() || !self.members.is_empty()
    }

    fn has_member(&self, name: &str) -> bool {
        self.members.iter().any(|member| member.name == name)
    }

    fn may_be_member(&self, name: &str) -> bool {
        self.members.is_empty() || self.has_member(name)
    }
}

#[derive(Debug, PartialEq)]
pub enum ReportOutcome {
    Applied,
    /// The origin has checked an earlier record, and must be asked again.
    Outdated,
    /// The record has no identity, and nothing else shows that the origin's cluster is the site.
    Unproven,
}

pub struct FollowerState {
    pub record: ClusterRecord,
    configured_origins: Vec<Endpoint>,
    /// The origins that a reload has deleted. They count as configured while they may be members.
    unlisted_origins: Vec<Endpoint>,
    /// Whether the configuration lists none of the recorded members, and none has answered since the start.
    may_have_outdated_members: bool,
    discovers_origins: bool,
    /// The members that answer at an address from a report. Origins may list each other under different
    /// addresses, so a later report does not replace such an address.
    reachable_members: Vec<Endpoint>,
    /// The origins whose last report was refused.
    refused_names: BTreeSet<String>,
    /// The origins whose last report preceded the current epoch.
    unconfirmed_names: BTreeSet<String>,
    /// That of the report from which `record` comes.
    record_version: Option<u64>,
    /// By origin name, the versions that differ from it and need a report. `None` is an unknown one.
    pub announced_versions: BTreeMap<String, Option<u64>>,
    /// The members of a replaced cluster that still need a notice, and that no poll reaches.
    pub former_members: Vec<Endpoint>,
}

/// Returns `preferred`, followed by those of `others` that have another name.
fn merge_origins(preferred: &[Endpoint], others: &[Endpoint]) -> Vec<Endpoint> {
    let has_other_name =
        |other: &&Endpoint| preferred.iter().all(|origin| origin.name != other.name);
    Vec::from_iter((preferred.iter().chain(others.iter().filter(has_other_name))).cloned())
}

impl FollowerState {
    pub fn new(record: ClusterRecord, configured: Vec<Endpoint>, discovers_origins: bool) -> Self {
        Self {
            may_have_outdated_members: !(configured.iter())
                .any(|origin| record.has_member(&origin.name)),
            unlisted_origins: Vec::new(),
            record,
            configured_origins: configured,
            discovers_origins,
            reachable_members: Vec::new(),
            refused_names: BTreeSet::new(),
            unconfirmed_names: BTreeSet::new(),
            record_version: None,
            announced_versions: BTreeMap::new(),
            former_members: Vec::new(),
        }
    }

    pub fn set_configured_origins(&mut self, origins: &[Endpoint]) {
        self.configured_origins = origins.to_vec();
    }

    /// Like [`Self::set_configured_origins`], but a member that `origins` omit stays until its removal.
    pub fn update_configured_origins(&mut self, origins: &[Endpoint]) {
        let previous = merge_origins(&self.configured_origins, &self.unlisted_origins);
        self.unlisted_origins = merge_origins(origins, &previous).split_off(origins.len());
        self.set_configured_origins(origins);
        self.forget_unlisted_nonmembers();
    }

    fn forget_unlisted_nonmembers(&mut self) {
        (self.unlisted_origins).retain(|origin| self.record.may_be_member(&origin.name));
    }

    /// Follows a reply from `origin`. It does not change [`Self::list_polled_origins`].
    pub fn retain_address(&mut self, origin: &Endpoint) {
        if self.record.members.contains(origin) {
            self.reachable_members =
                merge_origins(&self.reachable_members, std::slice::from_ref(origin));
        }
    }

    /// Lets the record's address for `name` apply. Returns whether an address was retained.
    pub fn release_address(&mut self, name: &str) -> bool {
        let members = &mut self.reachable_members;
        members.extract_if(.., |member| member.name == name).count() > 0
    }

    /// Includes the configured nonmembers, because a cluster that replaces the site may run on them.
    /// A configured address takes precedence.
    pub fn list_polled_origins(&self) -> Vec<Endpoint> {
        let mut origins = merge_origins(&self.configured_origins, &self.unlisted_origins);
        if self.discovers_origins {
            let members = Vec::from_iter(self.record.members.iter().map(|member| {
                let mut reachable = self.reachable_members.iter();
                (reachable
                    .find(|origin| origin.name == member.name)
                    .unwrap_or(member))
                .clone()
            }));
            origins = merge_origins(&origins, &members);
        }
        origins.retain(|origin| !self.record.revoked_origins.contains(&origin.name));
        origins
    }

    pub fn list_followed_origins(&self) -> Vec<Endpoint> {
        let mut origins = self.list_polled_origins();
        origins.retain(|Endpoint { name, .. }| {
            self.record.may_be_member(name)
                && !self.refused_names.contains(name)
                && !self.unconfirmed_names.contains(name)
        });
        origins
    }

    /// Returns the origins that may answer clients. Without a record, an origin of any cluster would.
    pub fn list_serving_origins(&self) -> Vec<Endpoint> {
        match self.record.names_site() {
            true => self.list_followed_origins(),
            false => Vec::new(),
        }
    }

    /// Returns the origins whose notice would show the sender of `report` that its cluster is replaced.
    /// It believes only origins that it knows, so its members come first.
    pub fn list_notice_sources(&self, report: &ClusterReport) -> Vec<Endpoint> {
        let reported = report.get_identity();
        let is_replaced = reported.is_none_or(|reported| !reported.is_rehearsal)
            && (self.record.checkpoint)
                .is_some_and(|known| known.identity.replaces_cluster(reported.as_ref()));
        let mut sources = self.list_followed_origins();
        sources.retain(|_| is_replaced);
        sources.sort_by_key(|origin| !report.has_member(&origin.name));
        sources
    }

    /// Tells whether `reporter` may speak for the site. If the record has an identity, the origin checks that.
    fn is_entitled(&self, reporter: &str, report: &ClusterReport) -> bool {
        // A cluster before catalog format 7 can show nothing but its members.
        let is_first_choice = match report.checkpoint {
            None if self.record.members.is_empty() => true,
            _ => report.is_default_site(&self.configured_origins),
        };
        self.record.checkpoint.is_some()
            || self.record.has_member(reporter)
            || report.is_declared_replacement()
            || self.may_have_outdated_members && is_first_choice
    }

    /// Returns those of [`Self::list_polled_origins`] that need a poll now.
    pub fn list_due_origins(&self) -> Vec<Endpoint> {
        let (mut origins, followed) = (self.list_polled_origins(), self.list_followed_origins());
        origins.retain(|origin| {
            self.announced_versions.contains_key(&origin.name) || !followed.contains(origin)
        });
        origins
    }

    /// Returns whether [`Self::announced_versions`] have changed. An origin with the record's version has
    /// the record's report, and so satisfies the record.
    pub fn announce_version(&mut self, name: &str, version: Option<u64>) -> bool {
        if version.is_some() && version == self.record_version {
            return self.announced_versions.remove(name).is_some();
        }
        self.announced_versions.insert(name.into(), version) != Some(version)
    }

    /// Follows a report with `version`. `requested` is the announcement that preceded its request.
    pub fn confirm_version(&mut self, name: &str, requested: Option<Option<u64>>, version: u64) {
        if [requested, Some(Some(version))].contains(&self.announced_versions.get(name).copied()) {
            self.announced_versions.remove(name);
        }
    }

    pub fn has_report(&self) -> bool {
        self.record_version.is_some()
    }

    pub fn create_requirement(&self) -> ClusterRequirement {
        ClusterRequirement {
            expected: self.record.get_expected_cluster(),
            refused_origins: self.refused_names.clone(),
        }
    }

    /// Applies the reply of the origin `reporter` to a query with `expected`.
    pub fn apply_report(
        &mut self,
        reporter: &str,
        expected: ExpectedCluster,
        report: ClusterReport,
    ) -> ReportOutcome {
        let (known, reported) = (self.record.checkpoint, report.checkpoint);
        if expected != self.record.get_expected_cluster() && reported != known {
            return ReportOutcome::Outdated;
        }
        if report.mismatch.is_some() {
            self.release_address(reporter);
            self.refused_names.insert(reporter.into());
            return ReportOutcome::Applied;
        }
        if !self.is_entitled(reporter, &report) {
            self.refused_names.insert(reporter.into());
            return ReportOutcome::Unproven;
        }
        let (mut is_newest, mut revoked_origins) = (true, report.revoked_origins);
        if let Some((known, reported)) = known.zip(reported) {
            if reported.identity == known.identity {
                // A member of a read group may lag behind a change of the membership, or a revocation.
                revoked_origins.extend(self.record.revoked_origins.iter().cloned());
                is_newest = reported.position.index >= known.position.index;
            } else {
                // The open connections state the earlier epoch, which the replaced cluster satisfies.
                let names = self.list_polled_origins().into_iter();
                (self.unconfirmed_names).extend(names.map(|origin| origin.name));
            }
        }
        self.refused_names.remove(reporter);
        self.unconfirmed_names.remove(reporter);
        if is_newest && report.members.iter().any(|member| member.name == reporter) {
            let mut former_members = self.list_polled_origins();
            let is_replaced = known
                .zip(reported)
                .is_some_and(|(known, reported)| known.identity != reported.identity);
            former_members.retain(|origin| is_replaced && self.record.has_member(&origin.name));
            self.record = ClusterRecord {
                checkpoint: reported,
                members: report.members,
                revoked_origins,
            };
            self.record_version = Some(report.version);
            self.may_have_outdated_members = false;
            self.forget_unlisted_nonmembers();
            (self.reachable_members)
                .retain(|member| !is_replaced && self.record.has_member(&member.name));
            let polled = self.list_polled_origins();
            former_members.retain(|origin| !polled.contains(origin));
            self.former_members.append(&mut former_members);
        }
        ReportOutcome::Applied
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster_identity::tests::create_checkpoint;

    /// Each character is an origin's name.
    fn create_endpoints(names: &str) -> Vec<Endpoint> {
        Vec::from_iter(names.chars().map(|name| Endpoint {
            name: name.into(),
            address: String::new(),
        }))
    }

    fn create_state(configured: &str) -> FollowerState {
        FollowerState::new(ClusterRecord::default(), create_endpoints(configured), true)
    }

    fn create_report(
        expected: ExpectedCluster,
        members: &str,
        checkpoint: Option<Checkpoint>,
    ) -> ClusterReport {
        let identity = checkpoint.map(|checkpoint| checkpoint.identity);
        ClusterReport {
            version: 0,
            checkpoint,
            members: create_endpoints(members),
            revoked_origins: BTreeSet::new(),
            mismatch: expected.check_origin(identity.as_ref(), |_| true).err(),
        }
    }

    /// Returns the names of the followed origins.
    fn poll_origin(
        state: &mut FollowerState,
        reporter: &str,
        members: &str,
        checkpoint: impl Into<Option<Checkpoint>>,
    ) -> String {
        let expected = state.record.get_expected_cluster();
        let report = create_report(expected, members, checkpoint.into());
        state.apply_report(reporter, expected, report);
        String::from_iter((state.list_followed_origins().into_iter()).map(|origin| origin.name))
    }

    #[test]
    fn members_are_followed_and_removed_origins_are_still_polled() {
        let (mut state, site) = (create_state("abc"), create_checkpoint(1, 0, 0));
        poll_origin(&mut state, "a", "abc", site);
        assert_eq!(poll_origin(&mut state, "a", "ad", site), "ad");
        assert_eq!(state.list_polled_origins(), create_endpoints("abcd"));
        assert_eq!(poll_origin(&mut state, "d", "acd", site), "acd");
    }

    #[test]
    fn revoked_origin_is_not_polled_until_a_replacement_omits_it() {
        let (mut state, site) = (create_state("abc"), create_checkpoint(1, 0, 0));
        let mut report = create_report(ExpectedCluster::AnySite, "ab", Some(site));
        report.revoked_origins.insert("c".into());
        state.apply_report("a", ExpectedCluster::AnySite, report);
        poll_origin(&mut state, "b", "ab", site);
        assert_eq!(state.list_polled_origins(), create_endpoints("ab"));
        poll_origin(&mut state, "a", "ac", create_checkpoint(1, 5, 5));
        assert_eq!(state.list_polled_origins(), create_endpoints("abc"));
    }

    #[test]
    fn discovered_address_is_kept_until_it_fails_or_the_cluster_is_replaced() {
        let (mut state, site) = (create_state("a"), create_checkpoint(1, 0, 0));
        let report_address = |state: &mut FollowerState, address: &str, checkpoint| {
            let expected = state.record.get_expected_cluster();
            let mut report = create_report(expected, "ab", Some(checkpoint));
            report.members[1].address = address.into();
            state.apply_report("a", expected, report);
            state.list_polled_origins().remove(1)
        };
        poll_origin(&mut state, "a", "ab", site);
        let first = report_address(&mut state, "first", site);
        state.retain_address(&first);
        assert_eq!(report_address(&mut state, "second", site), first);
        assert!(state.release_address("b"));
        let second = state.list_polled_origins().remove(1);
        assert_eq!(second.address, "second");
        state.retain_address(&second);
        let replacement = create_checkpoint(1, 5, 5);
        assert_eq!(report_address(&mut state, "first", replacement), first);
    }

    #[test]
    fn another_cluster_is_refused_whatever_its_size() {
        let (mut state, site) = (create_state("abc"), create_checkpoint(1, 0, 0));
        poll_origin(&mut state, "a", "abc", site);
        let other = create_checkpoint(2, 50, 0);
        assert_eq!(poll_origin(&mut state, "b", "bc", other), "ac");
        assert_eq!(poll_origin(&mut state, "c", "bc", other), "a");
        assert_eq!(poll_origin(&mut state, "b", "ab", site), "ab");
    }

    #[test]
    fn replacement_on_a_nonmember_is_followed_for_good() {
        let (mut state, site) = (create_state("abc"), create_checkpoint(1, 0, 0));
        assert_eq!(poll_origin(&mut state, "a", "ab", site), "ab");
        let replacement = create_checkpoint(1, 5, 5);
        assert_eq!(poll_origin(&mut state, "c", "bc", replacement), "c");
        assert_eq!(poll_origin(&mut state, "b", "ab", site), "c");
        assert_eq!(poll_origin(&mut state, "b", "bc", replacement), "bc");
    }

    #[test]
    fn followed_origin_is_polled_again_after_a_replacement() {
        let mut state = create_state("abc");
        poll_origin(&mut state, "a", "ab", create_checkpoint(1, 0, 0));
        assert_eq!(state.list_due_origins(), create_endpoints("c"));
        poll_origin(&mut state, "c", "bc", create_checkpoint(1, 5, 5));
        assert_eq!(state.list_due_origins(), create_endpoints("ab"));
    }

    #[test]
    fn followed_origin_is_polled_until_a_report_follows_its_last_announcement() {
        let mut state = create_state("abc");
        poll_origin(&mut state, "a", "abc", create_checkpoint(1, 0, 0));
        for (name, version) in [("a", Some(0)), ("b", Some(1)), ("c", None)] {
            state.announce_version(name, version);
        }
        assert_eq!(state.list_due_origins(), create_endpoints("bc"));
        state.announce_version("b", Some(2));
        state.confirm_version("b", Some(Some(1)), 1);
        state.confirm_version("c", Some(None), 1);
        assert_eq!(state.list_due_origins(), create_endpoints("b"));
        state.confirm_version("b", Some(Some(2)), 3);
        assert_eq!(state.list_due_origins(), []);
    }

    #[test]
    fn reply_to_an_earlier_record_changes_nothing() {
        let mut state = create_state("ab");
        let (site, expected) = (create_checkpoint(1, 0, 0), ExpectedCluster::AnySite);
        poll_origin(&mut state, "a", "ab", site);
        let report = create_report(expected, "b", Some(create_checkpoint(2, 0, 0)));
        let outcome = state.apply_report("b", expected, report);
        assert_eq!(outcome, ReportOutcome::Outdated);
        assert_eq!(state.record.checkpoint, Some(site));
    }

    #[test]
    fn lagging_member_does_not_undo_a_removal() {
        let (mut state, earlier) = (create_state("abc"), create_checkpoint(1, 0, 0));
        let mut later = earlier;
        later.position.index += 1;
        poll_origin(&mut state, "a", "ab", later);
        assert_eq!(poll_origin(&mut state, "b", "abc", earlier), "ab");
    }

    #[test]
    fn node_without_a_record_follows_only_the_cluster_of_most_listed_origins() {
        let mut state = create_state("abcd");
        poll_origin(&mut state, "c", "cd", create_checkpoint(2, 0, 0));
        assert_eq!(state.list_serving_origins(), []);
        poll_origin(&mut state, "a", "abd", create_checkpoint(1, 0, 0));
        assert_eq!(state.list_serving_origins(), create_endpoints("abd"));
    }

    #[test]
    fn recorded_members_without_an_identity_yield_to_a_configuration_that_lists_none_of_them() {
        let record = ClusterRecord {
            members: create_endpoints("a"),
            ..ClusterRecord::default()
        };
        let start =
            |configured| FollowerState::new(record.clone(), create_endpoints(configured), true);
        assert_eq!(poll_origin(&mut start("b"), "b", "b", None), "b");
        assert_eq!(poll_origin(&mut start("abc"), "b", "bc", None), "a");
        let mut state = start("b");
        poll_origin(&mut state, "a", "a", None);
        assert_eq!(poll_origin(&mut state, "b", "b", None), "a");
    }

    #[test]
    fn origin_that_a_reload_deletes_is_polled_only_while_it_is_a_member() {
        let mut state =
            FollowerState::new(ClusterRecord::default(), create_endpoints("abc"), false);
        let site = create_checkpoint(1, 0, 0);
        poll_origin(&mut state, "a", "ab", site);
        state.update_configured_origins(&create_endpoints("a"));
        assert_eq!(state.list_polled_origins(), create_endpoints("ab"));
        poll_origin(&mut state, "a", "a", site);
        assert_eq!(state.list_polled_origins(), create_endpoints("a"));
    }

    #[test]
    fn only_a_replaced_cluster_gets_a_notice() {
        let mut state = create_state("abcd");
        poll_origin(&mut state, "c", "cd", create_checkpoint(1, 5, 5));
        for (checkpoint, expected_names) in [
            (Some(create_checkpoint(1, 0, 0)), "dc"),
            (None, "dc"),
            (Some(create_checkpoint(1, 5, 5)), ""),
            (Some(create_checkpoint(2, 9, 9)), ""),
        ] {
            let report = create_report(ExpectedCluster::AnySite, "abd", checkpoint);
            assert_eq!(
                state.list_notice_sources(&report),
                create_endpoints(expected_names)
            );
        }
    }

    #[test]
    fn discovered_members_of_a_replaced_cluster_need_a_notice() {
        let mut state = create_state("ab");
        poll_origin(&mut state, "a", "abcd", create_checkpoint(1, 0, 0));
        poll_origin(&mut state, "a", "abc", create_checkpoint(1, 0, 0));
        assert_eq!(state.former_members, []);
        poll_origin(&mut state, "b", "b", create_checkpoint(1, 5, 5));
        assert_eq!(state.former_members, create_endpoints("c"));
    }

    #[test]
    fn removal_is_final_in_a_cluster_without_an_identity() {
        let mut state = create_state("abc");
        assert_eq!(poll_origin(&mut state, "a", "ab", None), "ab");
        assert_eq!(poll_origin(&mut state, "c", "c", None), "ab");
        assert_eq!(
            poll_origin(&mut state, "c", "c", create_checkpoint(2, 0, 0)),
            "ab"
        );
        assert_eq!(
            poll_origin(&mut state, "a", "ab", create_checkpoint(1, 0, 0)),
            "ab"
        );
        assert_eq!(poll_origin(&mut state, "b", "ab", None), "a");
    }
}
