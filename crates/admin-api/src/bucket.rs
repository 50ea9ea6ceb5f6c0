//! Requests that show and change where the site keeps its content.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
pub use splitkey_catalog::state::StorePhase;
use splitkey_link::{
    Endpoint, Role,
    rpc::{self, Limits, Route, Rpc},
};

use crate::format::format_count;

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// One origin's view of the bucket. Its catalog may be stale.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BucketReport {
    pub phase: StorePhase,
    /// Counts the changes of `phase`.
    pub phase_version: u64,
    pub is_leader: bool,
    /// `store.url`.
    pub url: Option<String>,
    /// Why this origin cannot use the bucket.
    pub error: Option<String>,
    pub object_count: u64,
    pub stored_bytes: u64,
    /// Blobs whose object is missing or wrong.
    pub damaged_blob_count: u64,
    /// Advances with each round of collection.
    pub collection_epoch: u32,
    pub is_collection_suspended: bool,
    /// Why collection fails. The leader reports it also for an origin to which it has lent the work.
    pub collection_error: Option<String>,
    /// Like `collection_error`.
    pub move_progress: Option<MoveProgress>,
    pub cache_used_bytes: u64,
    pub cache_size_bytes: u64,
    pub failed_cache_disk_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MoveProgress {
    pub remaining_blob_count: u64,
    pub remaining_bytes: u64,
    /// Why the last pass has not finished the move.
    pub obstacle: Option<String>,
}

impl BucketReport {
    pub fn describe_damage(&self) -> Option<String> {
        let count = format_count(self.damaged_blob_count, "file");
        (self.damaged_blob_count > 0)
            .then(|| format!("the content of {count} is missing or wrong in the bucket"))
    }

    pub fn describe_collection_obstacle(&self) -> Option<String> {
        let suspension = self.is_collection_suspended.then(|| {
            let count = format_count(self.object_count, "object");
            format!("the bucket has {count}, from which only content that is taken down is deleted until `splitkey store resume-collection`")
        });
        let failure = (self.collection_error.as_ref())
            .map(|cause| format!("cannot delete from the bucket: {cause}"));
        (failure.into_iter().chain(suspension)).reduce(|left, right| format!("{left}; {right}"))
    }

    pub fn describe_cache_fault(&self) -> Option<String> {
        let count = format_count(self.failed_cache_disk_count, "cache disk");
        (self.failed_cache_disk_count > 0).then(|| format!("cannot write to {count}"))
    }
}

/// What one origin has yet to delete.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeletionReport {
    /// Each says where taken-down content stays, and why.
    pub overdue_takedowns: Vec<String>,
    /// Also true while no object is recorded, but failed uploads may have left some.
    pub is_collecting: bool,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct StoreStatus {
    /// By name. An origin that does not answer has no report.
    pub origins: BTreeMap<String, Option<BucketReport>>,
    /// By name, without the origins that do not answer or run release 0.5.0.
    pub deletions: BTreeMap<String, DeletionReport>,
}

impl StoreStatus {
    pub async fn collect(client: &rpc::Client, origins: &[Endpoint]) -> Self {
        let replies = join_all(origins.iter().map(|origin| async move {
            let reply =
                tokio::time::timeout(REPORT_TIMEOUT, client.invoke(GetBucketReport, origin, &()));
            (origin.name.clone(), reply.await.ok().and_then(Result::ok))
        }));
        let deletions = join_all(origins.iter().map(|origin| async move {
            let reply = client.invoke(GetDeletionReport, origin, &());
            let report = tokio::time::timeout(REPORT_TIMEOUT, reply)
                .await
                .ok()?
                .ok()?;
            Some((origin.name.clone(), report))
        }));
        let (replies, deletions) = tokio::join!(replies, deletions);
        Self {
            origins: replies.into_iter().collect(),
            deletions: deletions.into_iter().flatten().collect(),
        }
    }

    /// Iterates over the overdue takedowns, each with the name of the origin that reports it.
    pub fn iter_overdue_takedowns(&self) -> impl Iterator<Item = (&str, String)> {
        self.deletions.iter().flat_map(|(name, report)| {
            (report.overdue_takedowns.iter()).map(|text| {
                (
                    &name[..],
                    format!("content that is taken down is still in {text}"),
                )
            })
        })
    }

    /// Returns the newest report, which is the leader's if that answers.
    pub fn get_site_report(&self) -> Option<&BucketReport> {
        (self.origins.values().flatten())
            .max_by_key(|report| (report.phase_version, report.is_leader))
    }
}

pub struct GetBucketReport;

impl Rpc for GetBucketReport {
    const ROUTE: Route = Route {
        path: "/admin/store/report",
        roles: &[Role::Origin, Role::Admin, Role::Publisher],
        limits: Limits::TRUSTED,
    };
    type Request = ();
    type Reply = BucketReport;
}

/// Release 0.5.0 lacks it.
pub struct GetDeletionReport;

impl Rpc for GetDeletionReport {
    const ROUTE: Route = Route {
        path: "/admin/store/deletions",
        ..GetBucketReport::ROUTE
    };
    type Request = ();
    type Reply = DeletionReport;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreKind {
    Local,
    Bucket,
}

impl StoreKind {
    /// Returns the phase during a move to this store, and the phase after it.
    pub fn get_phases(self) -> [StorePhase; 2] {
        match self {
            Self::Local => [StorePhase::MovingToLocal, StorePhase::Local],
            Self::Bucket => [StorePhase::MovingToBucket, StorePhase::Bucket],
        }
    }
}

/// Starts a move, unless it is in progress or complete. The leader carries it out. Returns a
/// [`BucketReport::phase_version`] at which it had started.
pub struct StartMove;

impl Rpc for StartMove {
    const ROUTE: Route = Route {
        path: "/admin/store/move",
        roles: &[Role::Admin],
        limits: Limits::TRUSTED,
    };
    type Request = StoreKind;
    type Reply = u64;
}

/// Lets the cluster delete objects again, after a restore or a recovery that accepted a loss.
pub struct ResumeCollection;

impl Rpc for ResumeCollection {
    const ROUTE: Route = Route {
        path: "/admin/store/resume-collection",
        ..StartMove::ROUTE
    };
    type Request = ();
    type Reply = ();
}
