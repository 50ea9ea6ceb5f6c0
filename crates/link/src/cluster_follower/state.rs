//! Decides from the origins' reports which of them an edge or a DNS server uses. No I/O.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::messages::ClusterReport;
use crate::{Checkpoint, ClusterRequirement, Endpoint, ExpectedCluster};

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
    pub fn get_expected_cluster(&self) -> ExpectedCluster {
        (self.checkpoint).map_or(ExpectedCluster::AnySite, ExpectedCluster::Site)
    }

    fn may_be_member(&self, name: &str) -> bool {
        self.members.is_empty() || self.members.iter().any(|member| member.name == name)
    }
}

#[derive(Debug, PartialEq)]
pub enum ReportOutcome {
    Applied,
    /// The origin has checked an earlier record, and must be asked again.
    Outdated,
}

pub struct FollowerState {
    pub record: ClusterRecord,
    configured_origins: Vec<Endpoint>,
    discovers_origins: bool,
    /// The origins whose last report was refused.
    refused_names: BTreeSet<String>,
    /// The origins whose last report preceded the current epoch.
    unconfirmed_names: BTreeSet<String>,
    /// The origins that need no poll while they are followed.
    pub skipped_names: BTreeSet<String>,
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
            record,
            configured_origins: configured,
            discovers_origins,
            refused_names: BTreeSet::new(),
            unconfirmed_names: BTreeSet::new(),
            skipped_names: BTreeSet::new(),
        }
    }

    pub fn set_configured_origins(&mut self, origins: &[Endpoint]) {
        self.configured_origins = origins.to_vec();
    }

    /// Adds `origins`, or replaces their addresses.
    pub fn extend_configured_origins(&mut self, origins: &[Endpoint]) {
        self.configured_origins = merge_origins(origins, &self.configured_origins);
    }

    /// Includes the configured nonmembers, because a cluster that replaces the site may run on them.
    /// A configured address takes precedence.
    pub fn list_polled_origins(&self) -> Vec<Endpoint> {
        let mut origins = match self.discovers_origins {
            true => merge_origins(&self.configured_origins, &self.record.members),
            false => self.configured_origins.clone(),
        };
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

    /// Returns those of [`Self::list_polled_origins`] that need a poll now.
    pub fn list_due_origins(&self) -> Vec<Endpoint> {
        let (mut origins, followed) = (self.list_polled_origins(), self.list_followed_origins());
        origins.retain(|origin| {
            !(self.skipped_names.contains(&origin.name) && followed.contains(origin))
        });
        origins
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
        // Until the site has an identity, only its members and a declared replacement speak for it.
        let is_entitled = known.is_some()
            || self.record.may_be_member(reporter)
            || reported.is_some_and(|reported| reported.identity.replacement_epoch > 0);
        if report.mismatch.is_some() || !is_entitled {
            self.refused_names.insert(reporter.into());
            return ReportOutcome::Applied;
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
            self.record = ClusterRecord {
                checkpoint: reported,
                members: report.members,
                revoked_origins,
            };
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
    fn skipped_origin_is_polled_again_after_a_replacement() {
        let mut state = create_state("abc");
        state.skipped_names = ["b".into(), "c".into()].into();
        poll_origin(&mut state, "a", "ab", create_checkpoint(1, 0, 0));
        assert_eq!(state.list_due_origins(), create_endpoints("ac"));
        poll_origin(&mut state, "c", "bc", create_checkpoint(1, 5, 5));
        assert_eq!(state.list_due_origins(), create_endpoints("ab"));
    }

    #[test]
    fn reply_to_an_earlier_record_changes_nothing() {
        let mut state = create_state("ab");
        let (site, expected) = (create_checkpoint(1, 0, 0), ExpectedCluster::AnySite);
        poll_origin(&mut state, "a", "a", site);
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
