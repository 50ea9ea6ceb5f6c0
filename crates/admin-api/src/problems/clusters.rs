//! Nodes that belong to another cluster, or follow one.

use std::collections::BTreeMap;

use super::{Problem, ProblemKind, Severity};
use crate::status::SiteStatus;

pub(super) fn list_problems(status: &SiteStatus) -> Vec<Problem> {
    // Every edge is meant to refuse a rehearsal.
    let Some(identity) = status.identity.filter(|identity| !identity.is_rehearsal) else {
        return Vec::new();
    };
    let (mut problems, mut refusing_nodes) = (Vec::new(), BTreeMap::new());
    for (name, standing) in &status.standings {
        match standing.identity {
            Some(other)
                if other.id != identity.id
                    || other.replacement_epoch != identity.replacement_epoch =>
            {
                let message = format!("belongs to {other}, not to {identity}");
                problems.push(Problem::new(ProblemKind::OtherCluster, name, message));
            }
            _ => refusing_nodes.extend(
                standing
                    .refusing_nodes
                    .iter()
                    .map(|node| (&node.name, node)),
            ),
        }
    }
    let is_outage = (status.edges.iter())
        .all(|edge| !edge.accepts_clients() || refusing_nodes.contains_key(&edge.name));
    problems.extend(refusing_nodes.into_values().map(|node| {
        let message = format!(
            "follows {}, and refuses {identity}: {}",
            node.followed, node.mismatch
        );
        Problem::new(ProblemKind::ClusterRefused, &node.name, message)
            .with_severity_if(is_outage, Severity::Outage)
    }));
    problems
}
