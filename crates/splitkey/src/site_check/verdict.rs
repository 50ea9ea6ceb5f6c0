//! Decides from the listed origins' reports which cluster is the site for a command. No I/O.

use splitkey_link::{
    Endpoint,
    cluster_follower::{ClusterRecord, messages::ClusterReport},
};

#[derive(Default)]
pub struct Verdict {
    /// The record that later commands need, if it differs from the current one.
    pub new_record: Option<ClusterRecord>,
    /// The origins that answer this command, although they are not known to belong to the site.
    pub doubtful_origins: Vec<String>,
    /// Whether some origin has answered, and none belongs to the site.
    pub is_site_absent: bool,
}

impl Verdict {
    /// Adds the origins `names`, which have sent no report because they belong to the cluster of `record`.
    pub fn add_matches(&mut self, record: &ClusterRecord, names: Vec<String>) {
        let get_identity = |record: &ClusterRecord| Some(record.checkpoint?.identity);
        self.is_site_absent &= names.is_empty();
        if (self.new_record.as_ref()).is_some_and(|new| get_identity(new) != get_identity(record)) {
            self.doubtful_origins.extend(names);
        }
    }
}

/// `reports` answer a query for the cluster of `record`, and come with their origins' names. The command has stated `record`.
pub fn judge_reports(
    record: &ClusterRecord,
    origins: &[Endpoint],
    reports: &[(String, ClusterReport)],
) -> Verdict {
    let recorded = record.checkpoint.map(|checkpoint| checkpoint.identity);
    let mut revoked_origins = record.revoked_origins.clone();
    for (_, report) in reports {
        if recorded.is_some() && report.get_identity() == recorded {
            revoked_origins.extend(report.revoked_origins.iter().cloned());
        }
    }
    // The others refuse every command, or belong to a cluster that has no identity yet.
    let expected = record.get_expected_cluster();
    let candidates = Vec::from_iter(reports.iter().filter_map(|(name, report)| {
        let identity = report.get_identity()?;
        (report.mismatch.is_none() && expected.check_epoch(Some(&identity)).is_ok())
            .then_some((name, identity, report))
    }));

    let (mut site, mut new_record) = (recorded, None);
    if revoked_origins != record.revoked_origins {
        new_record = Some(ClusterRecord {
            revoked_origins: revoked_origins.clone(),
            ..record.clone()
        });
    }
    // An origin's disk from before the latest change of the members must not satisfy the record. Such an origin can
    // recover alone, and discard that entry when it rejoins, so the position of a sole member is not taken.
    let checkpoints = (candidates.iter())
        .filter(|(name, identity, _)| {
            Some(*identity) == recorded && !revoked_origins.contains(*name)
        })
        .filter_map(|(_, _, report)| report.checkpoint.filter(|_| report.members.len() > 1));
    let newest = (checkpoints.chain(record.checkpoint)).max_by_key(|own| own.position.index);
    if newest != record.checkpoint {
        new_record.get_or_insert_with(|| record.clone()).checkpoint = newest;
    }
    for (name, identity, report) in &candidates {
        let is_better = site.map_or_else(
            || report.is_default_site(origins),
            |site| identity.replaces(&site),
        );
        if is_better && !revoked_origins.contains(*name) {
            site = Some(*identity);
            new_record = Some(ClusterRecord {
                checkpoint: report.checkpoint,
                members: Vec::new(),
                revoked_origins: report.revoked_origins.clone(),
            });
        }
    }

    // Without a record, a list that names many removed origins must keep working.
    let is_unanimous = candidates
        .iter()
        .all(|(_, identity, _)| *identity == candidates[0].1);
    let is_doubtful = |identity| site.map_or(!is_unanimous, |site| site != identity);
    let doubtful_origins = candidates
        .iter()
        .filter(|(_, identity, _)| is_doubtful(*identity));
    Verdict {
        new_record,
        doubtful_origins: Vec::from_iter(doubtful_origins.map(|(name, ..)| name.to_string())),
        is_site_absent: recorded.is_some() && !reports.is_empty() && candidates.is_empty(),
    }
}

#[cfg(test)]
mod tests {
    use splitkey_link::{Checkpoint, ClusterId, ClusterIdentity, LogPosition};

    use super::*;

    /// An ID and the epoch of its replacement.
    type Cluster = (u64, u64);

    fn create_checkpoint((id, epoch): Cluster) -> Checkpoint {
        Checkpoint {
            identity: ClusterIdentity {
                epoch,
                replacement_epoch: epoch,
                ..ClusterIdentity::new(ClusterId(id))
            },
            position: LogPosition {
                recovery_id: 1,
                term: 1,
                leader_node_id: 1,
                index: 1,
            },
        }
    }

    /// Each character is an origin's name.
    fn create_endpoints(names: &str) -> Vec<Endpoint> {
        Vec::from_iter(names.chars().map(|name| Endpoint {
            name: name.into(),
            address: String::new(),
        }))
    }

    /// The first of `members` sends it.
    fn create_report((members, cluster): (&str, Cluster)) -> (String, ClusterReport) {
        let report = ClusterReport {
            version: 0,
            checkpoint: Some(create_checkpoint(cluster)),
            members: create_endpoints(members),
            revoked_origins: Default::default(),
            mismatch: None,
        };
        (members[..1].into(), report)
    }

    #[test]
    fn site_is_recorded_and_other_answering_clusters_are_doubtful_in_any_order() {
        let (site, test, replacement) = ((1, 0), (2, 0), (1, 5));
        for (recorded, mut answers, expected_record, expected_doubts) in [
            (None, vec![("ab", site)], Some(site), ""),
            (None, vec![("c", test)], None, ""),
            (None, vec![("ab", site), ("c", test)], Some(site), "c"),
            (None, vec![("a", site), ("c", test)], None, "ac"),
            (
                None,
                vec![("ab", site), ("c", replacement)],
                Some(replacement),
                "a",
            ),
            (Some(site), vec![("a", site), ("bc", test)], None, ""),
            (
                Some(site),
                vec![("abc", replacement)],
                Some(replacement),
                "",
            ),
            (
                Some(site),
                vec![("ab", site), ("c", replacement)],
                Some(replacement),
                "a",
            ),
            (
                Some(replacement),
                vec![("ab", site), ("c", replacement)],
                None,
                "",
            ),
        ] {
            let record = ClusterRecord {
                checkpoint: recorded.map(create_checkpoint),
                ..ClusterRecord::default()
            };
            for _ in 0..2 {
                answers.reverse();
                let reports = Vec::from_iter(answers.iter().copied().map(create_report));
                let mut verdict = judge_reports(&record, &create_endpoints("abc"), &reports);
                verdict.doubtful_origins.sort();
                assert_eq!(
                    (
                        verdict.new_record.and_then(|record| record.checkpoint),
                        verdict.doubtful_origins.concat()
                    ),
                    (
                        expected_record.map(create_checkpoint),
                        expected_doubts.into()
                    ),
                    "{recorded:?} {answers:?}"
                );
            }
        }
    }

    #[test]
    fn record_takes_the_newest_position_of_the_origins_that_satisfy_it() {
        let record = ClusterRecord {
            checkpoint: Some(create_checkpoint((1, 0))),
            ..ClusterRecord::default()
        };
        let mut reports = ["ab", "ba", "cd", "e"].map(|name| create_report((name, (1, 0))));
        for ((_, report), index) in reports.iter_mut().zip([0, 5, 9, 9]) {
            report.checkpoint.as_mut().unwrap().position.index = index;
        }
        reports[2].1.mismatch = Some(splitkey_link::ClusterMismatch::LostEntries);
        let origins = create_endpoints("abc");
        let new_record = judge_reports(&record, &origins, &reports).new_record;
        assert_eq!(new_record.unwrap().checkpoint, reports[1].1.checkpoint);
        assert_eq!(
            judge_reports(&record, &origins, &reports[..1]).new_record,
            None
        );
    }

    #[test]
    fn revoked_origin_declares_no_replacement() {
        let record = ClusterRecord {
            checkpoint: Some(create_checkpoint((1, 0))),
            ..ClusterRecord::default()
        };
        let mut reports = [("c", (2, 5)), ("ab", (1, 0))].map(create_report);
        reports[1].1.revoked_origins.insert("c".into());
        let verdict = judge_reports(&record, &create_endpoints("abc"), &reports);
        let new_record = verdict.new_record.unwrap();
        assert_eq!(new_record.checkpoint, record.checkpoint);
        assert_eq!(new_record.revoked_origins, ["c".into()].into());
        assert_eq!(verdict.doubtful_origins, ["c"]);
    }
}
