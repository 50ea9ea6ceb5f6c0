//! Requests between origins.

use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use splitkey_catalog::state::{Namespace, TimeReading};
use splitkey_link::{
    ClusterIdentity, Role,
    rpc::{Limits, Route, Rpc},
};
use splitkey_store::{BlobRef, Segment};

use super::{clock::ClockReading, exchange::Availability};

pub(super) const fn declare_route(path: &'static str) -> Route {
    Route {
        path,
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    }
}

/// Takes a list of blobs and returns their pack.
pub(super) const PACK_ROUTE: Route = declare_route("/origin/publishing/pack");
/// Takes a segment and returns its verified stream.
pub(super) const SEGMENT_ROUTE: Route = declare_route("/origin/publishing/segment");

/// Takes a [`RangeRequest`] and returns its verified stream, within the uplink cap.
pub(super) const RANGE_ROUTE: Route = declare_route("/origin/publishing/range");

#[derive(Serialize, Deserialize)]
pub(super) struct RangeRequest {
    pub blob: BlobRef,
    /// Whole groups of one segment.
    pub range: Range<u64>,
    /// Has the origin fetch what it lacks from the bucket. `range` must then be a whole segment.
    pub may_fetch: bool,
    /// The requester's disk is stalled. An origin whose own disk is stalled then refuses.
    pub is_diverted: bool,
}

/// Has the origin pull blobs, and returns those that it still lacks.
pub(super) struct StoreBlobs;

impl Rpc for StoreBlobs {
    const ROUTE: Route = declare_route("/origin/publishing/store");
    type Request = Vec<BlobRef>;
    type Reply = Vec<BlobRef>;
}

/// Like [`StoreBlobs`], with the content of some of them.
pub(super) struct PushBlobs;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Push {
    pub blobs: Vec<BlobRef>,
    pub contents: Vec<(BlobRef, Bytes)>,
}

impl Rpc for PushBlobs {
    const ROUTE: Route = declare_route("/origin/publishing/push");
    type Request = Push;
    type Reply = Vec<BlobRef>;
}

/// Returns the retained blobs that the origin lacks at a generation or later, or `None` if they
/// are too many to list.
pub(super) struct ReportMissing;

impl Rpc for ReportMissing {
    const ROUTE: Route = declare_route("/origin/publishing/report");
    type Request = u64;
    type Reply = Option<FxHashSet<BlobRef>>;
}

/// Like [`ReportMissing`], for one part of the blobs and without a limit.
pub(super) struct ReportMissingPart;

impl Rpc for ReportMissingPart {
    const ROUTE: Route = declare_route("/origin/publishing/report-part");
    /// The generation and the part's index.
    type Request = (u64, u8);
    type Reply = Option<FxHashSet<BlobRef>>;
}

/// Has the origin check the size of each blob's file, so that its next report is current.
pub(super) struct ExamineStore;

impl Rpc for ExamineStore {
    const ROUTE: Route = declare_route("/origin/publishing/examine");
    type Request = ();
    type Reply = ();
}

/// Returns the blobs that the origin serves from other origins' copies, or only those among the given
/// ones.
pub(super) struct GetHolds;

impl Rpc for GetHolds {
    const ROUTE: Route = declare_route("/origin/publishing/holds");
    type Request = Option<Vec<BlobRef>>;
    type Reply = FxHashSet<BlobRef>;
}

/// Names all blobs that the sender serves from other origins' copies.
pub(super) struct HoldBlobs;

impl Rpc for HoldBlobs {
    const ROUTE: Route = declare_route("/origin/publishing/hold");
    type Request = FxHashSet<BlobRef>;
    type Reply = ();
}

pub(super) struct GetAvailability;

impl Rpc for GetAvailability {
    const ROUTE: Route = declare_route("/origin/publishing/availability");
    type Request = Vec<BlobRef>;
    type Reply = Vec<Availability>;
}

pub(super) struct GetClocks;

impl Rpc for GetClocks {
    const ROUTE: Route = declare_route("/origin/publishing/clocks");
    type Request = ();
    type Reply = ClockReading;
}

/// Returns the origin's stopwatch, if it belongs to the given cluster. Release 0.5.0 lacks it.
pub(super) struct GetElapsedTime;

impl Rpc for GetElapsedTime {
    const ROUTE: Route = declare_route("/origin/publishing/elapsed-time");
    type Request = Option<ClusterIdentity>;
    type Reply = Option<TimeReading>;
}

/// Returns why the origin cannot read the marker with this name in its bucket, or `None` if it can.
pub(super) struct CheckMarker;

impl Rpc for CheckMarker {
    const ROUTE: Route = declare_route("/origin/store/check-marker");
    type Request = u64;
    type Reply = Option<String>;
}

/// Returns whether the origin's bucket has the marker with this name, or why a read could not tell. An origin
/// without a bucket returns `false`. Release 0.5.0 lacks it.
pub(super) struct HasMarker;

impl Rpc for HasMarker {
    const ROUTE: Route = declare_route("/origin/store/has-marker");
    type Request = u64;
    type Reply = Result<bool, String>;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct NonceRequest {
    pub marker: u64,
    pub namespace: Namespace,
    pub name_hash: u64,
    /// An earlier comparison has proved the sender's bucket. It is false after each start.
    pub is_proved: bool,
}

/// Returns the nonce of another origin, as this origin's bucket has it. Fails unless that bucket has the marker.
/// Release 0.5.0 lacks it.
pub(super) struct ReadNonce;

impl Rpc for ReadNonce {
    const ROUTE: Route = declare_route("/origin/store/nonce");
    type Request = NonceRequest;
    type Reply = Option<u64>;
}

/// What an origin's responses and uploads need of the bucket.
#[derive(Serialize, Deserialize)]
pub(super) struct BucketUse {
    pub held_blobs: FxHashSet<BlobRef>,
    pub oldest_upload_epoch: Option<u32>,
}

pub(super) struct GetBucketUse;

impl Rpc for GetBucketUse {
    const ROUTE: Route = declare_route("/origin/store/use");
    type Request = ();
    type Reply = BucketUse;
}

/// Tells whether the origin's cache of the bucket has all of these segments.
pub(super) struct HasCachedSegments;

impl Rpc for HasCachedSegments {
    const ROUTE: Route = declare_route("/origin/store/cached");
    type Request = Vec<Segment>;
    type Reply = bool;
}
