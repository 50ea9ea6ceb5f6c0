//! Problems of the site's bucket and of the origins' caches of it.

use super::{Problem, ProblemKind, Severity};
use crate::status::SiteStatus;

pub(super) fn list_problems(status: &SiteStatus) -> Vec<Problem> {
    let mut problems = Vec::new();
    if let Some(report) = status.store.get_site_report() {
        let damage = report.describe_damage();
        problems.extend(damage.map(|text| Problem::new(ProblemKind::DamagedObjects, "site", text)));
        let obstacle = report.describe_collection_obstacle();
        problems.extend(
            obstacle.map(|text| Problem::new(ProblemKind::CollectionStopped, "site", text)),
        );
    }
    let overdue = status.store.iter_overdue_takedowns();
    problems
        .extend(overdue.map(|(name, text)| Problem::new(ProblemKind::TakedownOverdue, name, text)));
    let is_failing_everywhere =
        (status.store.origins.values().flatten()).all(|report| report.error.is_some());
    for (name, report) in &status.store.origins {
        let Some(report) = report else { continue };
        problems.extend(report.error.as_ref().map(|cause| {
            Problem::new(ProblemKind::BucketFailing, name, cause)
                .with_severity_if(is_failing_everywhere, Severity::Degraded)
        }));
        let fault = report.describe_cache_fault();
        problems.extend(fault.map(|text| Problem::new(ProblemKind::CacheDiskFault, name, text)));
    }
    problems
}
