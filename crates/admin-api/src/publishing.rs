//! Messages between a publisher and an origin. Any origin answers any request, and every request
//! may be repeated. Status 503 means that another attempt may succeed.

use std::{
    collections::{BTreeMap, BTreeSet},
    marker::PhantomData,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use splitkey_catalog::state::ArchiveSummary;
use splitkey_catalog::state::{
    CatalogPath, Change, Content, ElapsedTime, Entry, FileAttributes, FormatVersion,
    GenerationArchives, GenerationSummary, LastPublish, PathExpiry, Provenance, PublicationId,
    Rejection,
};
use splitkey_link::{
    ClusterIdentity, Endpoint, Role,
    rpc::{self, Limits, Route, Rpc},
};
use splitkey_store::{BlobRef, Segment};

const fn declare_route(path: &'static str) -> Route {
    Route {
        path,
        roles: &[Role::Origin, Role::Admin, Role::Publisher],
        limits: Limits::TRUSTED,
    }
}

/// An upload is as long as its blobs.
const fn declare_upload_route(path: &'static str) -> Route {
    let mut route = declare_route(path);
    route.limits.max_request_size = usize::MAX;
    route
}

/// Takes a [pack](super::pack), and answers once a majority of the voters has stored it.
pub const UPLOAD_ROUTE: Route = declare_upload_route("/admin/publishing/upload");
/// Takes a [`Stripe`] as its header, then the verified stream of each of its segments. It answers
/// once the origin has every stripe, and for stripe 0 once a majority of the voters has the blob.
pub const UPLOAD_STRIPE_ROUTE: Route = declare_upload_route("/admin/publishing/upload-stripe");
/// Takes a list of blobs and returns their pack.
pub const DOWNLOAD_ROUTE: Route = declare_route("/admin/publishing/download");
/// Returns an empty header, a snapshot of the catalog and the history of its log.
pub const SNAPSHOT_ROUTE: Route = Route {
    roles: &[Role::Admin],
    ..declare_route("/admin/publishing/snapshot")
};
/// Refused, because `publish`, `rollback`, `--delete-after` and `--if-generation` of release 0.4.0 depend on them, in
/// that order. No request of a command states its release.
pub const OUTDATED_ROUTES: [Route; 4] = [
    GetLostBlobsAtEarlierPath::ROUTE,
    declare_route("/admin/publishing/archives"),
    declare_route("/admin/publishing/commit-time"),
    declare_route("/admin/publishing/skipped-generations"),
];
/// How the description of a rollback starts, in every release.
pub const ROLLBACK_DESCRIPTION: &str = "rollback to generation";
/// The same for `hold --release`.
pub const RELEASE_DESCRIPTION: &str = "release";
/// Paths or blobs in one request, reply or log entry.
pub const BATCH_LENGTH: usize = 4096;
/// Bytes of paths and symlink targets in one log entry.
pub const MAX_BATCH_SIZE: usize = 1 << 20;

/// Bytes of the content that a request may carry beside its other fields.
pub const MAX_INLINE_SIZE: u64 = 256 << 10;

/// Linux's default send buffer limits one connection to about 30 MB/s at a round trip of 100 ms.
pub const CONNECTIONS_PER_PEER: usize = 4;

/// Tells whether `blob` travels in segments. A smaller one is not worth a request and a descriptor
/// of its own, and the upper limit bounds the memory that a download's tables take.
pub fn is_segmented(blob: &BlobRef) -> bool {
    (256 << 10..=1 << 40).contains(&blob.size)
}

/// Counts segments once per region. The cached count is what edges claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefetchReport {
    pub requested_segment_count: u64,
    pub cached_segment_count: u64,
}

/// The published files that a count has not found on a majority of the voters.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CopyCheck {
    /// A publish of one of these must upload it again.
    pub blobs_to_upload: Vec<BlobRef>,
}

/// Like [`CopyCheck`], with the files that a publish may rely on only if it does nothing but withdraw paths.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StrictCopyCheck {
    pub blobs_to_upload: Vec<BlobRef>,
    /// Only a voter that has not answered could complete their majority, and the others cannot store them.
    pub unproved_blobs: Vec<BlobRef>,
}

/// Every `count`-th segment of `blob`, from segment `index`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stripe {
    pub blob: BlobRef,
    pub index: usize,
    count: NonZeroUsize,
}

impl Stripe {
    pub fn list(blob: BlobRef) -> impl Iterator<Item = Self> {
        let count = const { NonZeroUsize::new(CONNECTIONS_PER_PEER).unwrap() };
        (0..count.get()).map(move |index| Self { blob, index, count })
    }

    pub fn list_segments(self) -> impl Iterator<Item = Segment> {
        Segment::list(self.blob)
            .skip(self.index)
            .step_by(self.count.get())
    }
}

/// A message that names its own [`Call`].
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    const ROUTE: Route;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

pub struct Call<R>(PhantomData<R>);

impl<R> Default for Call<R> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<R: Request> Rpc for Call<R> {
    const ROUTE: Route = R::ROUTE;
    type Request = R;
    type Reply = Result<R::Reply, Rejection>;
}

#[derive(Serialize, Deserialize)]
pub struct Capabilities {
    /// Always `None`. Publishers of release 0.5.0 decode the field.
    pub upgrade_obstacle: Option<String>,
    /// The origin's Unix time in seconds.
    pub time: u64,
}

/// Simultaneous values of the catalog's elapsed time and of an origin's wall clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CatalogClock {
    pub elapsed: ElapsedTime,
    pub since_epoch: Duration,
}

impl CatalogClock {
    /// For catalog format 6, whose deadlines are Unix times.
    pub fn from_unix_time(seconds: u64) -> Self {
        Self {
            elapsed: ElapsedTime::from_seconds(seconds),
            since_epoch: Duration::from_secs(seconds),
        }
    }

    /// Returns the Unix time in seconds at which `expiry` is due, unless the counter loses time.
    pub fn estimate_unix_time(&self, expiry: PathExpiry) -> u64 {
        let deadline = expiry.as_deadline().unwrap_or(self.elapsed);
        let time = self.since_epoch + deadline.get_duration_since(self.elapsed);
        time.saturating_sub(self.elapsed.get_duration_since(deadline))
            .as_secs()
    }
}

macro_rules! define_requests {
    ($($(#[$documentation:meta])* $path:literal: $name:ident { $($field:ident: $type:ty),* } -> $reply:ty;)*) => {$(
        $(#[$documentation])*
        #[derive(Clone, Serialize, Deserialize)]
        pub struct $name { $(pub $field: $type),* }

        impl Request for $name {
            const ROUTE: Route = declare_route(concat!("/admin/publishing/", $path));
            type Reply = $reply;
        }
    )*};
}

define_requests! {
    "generation": GetGeneration {} -> u64;
    /// Returns the retained generations, oldest first, and the immutable prefixes.
    "history": GetHistory {} -> (Vec<GenerationSummary>, Vec<CatalogPath>);
    /// Returns [`hash_directory`] of each path that is a directory.
    "digests": GetDirectoryHashes { generation: u64, paths: Vec<CatalogPath> } -> Vec<Option<[u8; 32]>>;
    "entries": GetEntries { generation: u64, paths: Vec<CatalogPath> } -> Vec<Option<Entry>>;
    /// Lists below directory `prefix`, parents first, after path `after`. Only a page shorter than
    /// [`BATCH_LENGTH`] is the last. An entry is `None` only for [`Scope::ChangedSince`].
    "list": List { generation: u64, prefix: CatalogPath, scope: Scope, after: CatalogPath }
        -> Vec<(CatalogPath, Option<Entry>)>;
    "stage": Stage { id: PublicationId, batch_index: usize, changes: Arc<[Change]> } -> u64;
    /// Returns the blobs to upload: those that this origin lacks, and the unconfirmed ones.
    "missing": FindMissing { blobs: Vec<BlobRef> } -> Vec<BlobRef>;
    /// Counts the copies of the files at `paths`, or directly in them.
    "copies": CheckCopies { generation: u64, paths: Vec<CatalogPath> } -> CopyCheck;
    /// Like [`CheckCopies`], which counts the copies of silent voters. Release 0.5.0 lacks it.
    "strict-copies": CheckCopiesStrictly { generation: u64, paths: Vec<CatalogPath> } -> StrictCopyCheck;
    /// Like [`CheckCopies`], for the retained blobs that this origin lacks. Adds the unconfirmed ones.
    "lost-blobs": GetLostBlobs {} -> Vec<BlobRef>;
    /// [`GetLostBlobs`] for an origin of release 0.5.0. Later ones refuse it, as one of [`OUTDATED_ROUTES`].
    "lost": GetLostBlobsAtEarlierPath {} -> Vec<BlobRef>;
    /// Waits until every responsive origin has stored the blobs of an open publication, or has failed to.
    "replicate": Replicate { id: PublicationId, timeout: Duration } -> ();
    /// Has the edges fetch the blobs of an open publication.
    "prefetch": Prefetch { id: PublicationId, timeout: Duration } -> PrefetchReport;
    /// Returns the new generation, once its blobs and its log entry are durable on a majority. If
    /// nothing differs, it returns a number that names the current one.
    "commit": Commit { id: PublicationId, batch_count: usize, description: String } -> u64;
    /// Settles a publication: returns its generation if it had been committed.
    "abort": Abort { id: PublicationId } -> Option<u64>;
    "capabilities": GetCapabilities {} -> Capabilities;
    /// Includes the commits that changed nothing, and omits the generations of catalog format 1.
    "provenances": GetProvenances { first_generation: u64 } -> BTreeMap<u64, Provenance>;
    "takedowns": GetTakedowns {} -> BTreeSet<BlobRef>;
    "attributes": GetAttributes { generation: u64, paths: Vec<CatalogPath> } -> Vec<FileAttributes>;
    /// Opens or renews a publication with this [`Provenance`]. `time` is the publisher's Unix time.
    "begin-scoped": BeginScoped { id: PublicationId, time: u64, prefix: Option<CatalogPath>, is_archive: bool } -> u64;
    /// Fails, and has the origin free what it can, unless it has room for `size` more bytes.
    "space": CheckSpace { size: u64 } -> ();
    /// Ends a publication, but keeps its uploads for a retry.
    "abandon": Abandon { id: PublicationId } -> ();
    /// Returns the generations that are not retained for every archive, each with one that retains it.
    "retained-prefixes": GetRetainedPrefixes {} -> BTreeMap<u64, CatalogPath>;
    "holds": GetHolds {} -> BTreeSet<CatalogPath>;
    /// Returns the paths of `blobs` after path `after`, in pages like those of [`List`].
    "paths": FindPaths { generation: u64, blobs: Vec<BlobRef>, after: CatalogPath } -> Vec<CatalogPath>;
    /// Returns the blobs that this origin lacks. With `should_repair`, it also schedules their repair.
    "absent": FindAbsent { blobs: Vec<BlobRef>, should_repair: bool } -> Vec<BlobRef>;
    "format": GetFormatVersion {} -> FormatVersion;
    /// Fails if full disks have left the logs only the space for removals.
    "log-space": CheckLogSpace {} -> ();
    /// Returns the paths that overlap `prefix` and were withdrawn as private after `generation`.
    "private-paths": GetPrivatePaths { generation: u64, prefix: CatalogPath } -> BTreeSet<CatalogPath>;
    "clock": GetClock {} -> CatalogClock;
    /// Returns every archive, the root included, as of `generation` or later.
    "last-publishes": GetLastPublishes { generation: u64 } -> BTreeMap<CatalogPath, Option<LastPublish>>;
    "archive-summaries": GetArchiveSummaries {} -> Vec<ArchiveSummary>;
    "generation-archives": GetGenerationArchives { generation: u64 } -> GenerationArchives;
    /// Tells whether uploads go to a bucket.
    "writes-to-bucket": WritesToBucket {} -> bool;
    /// Tells whether every commit after `generation` is known not to overlap `prefix`. An expiry counts by its paths.
    /// Without a prefix, any commit counts.
    "unchanged-since": IsUnchangedSince { generation: u64, prefix: Option<CatalogPath> } -> bool;
    /// Like [`GetTakedowns`], as of `generation` or later.
    "takedowns-since": GetTakedownsSince { generation: u64 } -> BTreeSet<BlobRef>;
    /// Like `begin` and then [`Stage`] of the first batch, in one log entry. It needs catalog format 7.
    "begin-staged": BeginStaged { begin: BeginScoped, changes: Arc<[Change]> } -> u64;
    /// Like [`Replicate`] and then `commit`, whose count of the copies runs meanwhile. It needs catalog format 7.
    "replicate-and-commit": ReplicateAndCommit { commit: Commit, timeout: Duration } -> u64;
    /// Like [`BeginStaged`], an upload of `contents` and [`ReplicateAndCommit`]. After `None` it has not committed,
    /// and the publication can continue with those requests. It needs catalog format 7.
    "publish-small": PublishSmall { staged: BeginStaged, description: String, contents: Vec<(BlobRef, Bytes)> } -> Option<u64>;
    /// Creates or renews a claim of `paths` for the nonce of `id`. Returns the generation at its grant, or `None`
    /// while it waits for an earlier claim. It needs catalog format 7.
    "renew-claim": RenewClaim { id: PublicationId, prefix: CatalogPath, paths: Vec<CatalogPath> } -> Option<u64>;
    /// Like [`RenewClaim`], apart from the `uncompared` paths. Origins of release 0.5.0 lack it.
    "renew-partial-claim": RenewPartialClaim { claim: RenewClaim, uncompared: Vec<CatalogPath> } -> Option<u64>;
    /// Returns the author and one path of the first claim that this one would wait for, and claims nothing.
    /// Origins of release 0.5.0 lack it.
    "earlier-claim": FindEarlierClaim { own: RenewPartialClaim } -> Option<(String, CatalogPath)>;
    /// Like [`List`], where the nested archives that either generation no longer retains count as absent from it.
    /// Origins of release 0.5.0 lack it.
    "list-retained": ListRetained { list: List } -> Vec<(CatalogPath, Option<Entry>)>;
    "release-claim": ReleaseClaim { nonce: u128 } -> ();
    /// Returns what has happened at `prefix` after `start`, up to `generation`. Origins of release 0.5.0 lack it.
    "later-generations": GetLaterGenerations { generation: u64, prefix: CatalogPath, start: HistoryStart } -> LaterGenerations;
}

impl FindAbsent {
    /// Returns `None` on failure.
    pub async fn send_to(self, client: &rpc::Client, origin: &Endpoint) -> Option<Vec<BlobRef>> {
        let reply = client.invoke(Call::<Self>::default(), origin, &self).await;
        reply.ok()?.ok()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Scope {
    Children,
    Descendants,
    /// The descendants that differ in the given generation, which may be the later one.
    ChangedSince(u64),
    /// Like `ChangedSince`, where the nested archives whose versions have expired count as absent.
    RetainedChangedSince(u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum HistoryStart {
    Generation(u64),
    /// The archive's last retained generation with this description, or else its last publish.
    LastPublish(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum GenerationKind {
    Rollback,
    /// Of a hold.
    Release,
    /// The leader's removal of paths whose `--delete-after` period has ended.
    Expiry,
    /// Any other command, or one that is no longer known.
    Other,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LaterGeneration {
    pub number: u64,
    /// `None` for the takedowns, which are listed only while lifted content awaits an upload.
    pub archive: Option<CatalogPath>,
    pub kind: GenerationKind,
}

/// Of the archive that contains a prefix, and of those below it. Of the enclosing ones, only releases.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LaterGenerations {
    pub cluster: Option<ClusterIdentity>,
    pub generations: Vec<LaterGeneration>,
    /// A restore or another loss of data has followed the start.
    pub has_lost_history: bool,
    /// Without this, `generations` can have gaps.
    pub is_start_retained: bool,
    /// The numbers that each loss of data has skipped. The site continues from the one before each range.
    pub lost_generations: Vec<std::ops::Range<u64>>,
}

/// Hashes a directory's direct children, given in name order.
pub fn hash_directory<'a>(children: impl Iterator<Item = (&'a [u8], Entry)>) -> [u8; 32] {
    let mut encoded = Vec::new();
    for child in children {
        postcard::to_extend(&child, &mut encoded).expect("entries have a postcard encoding");
    }
    BlobRef::from_content(&encoded).hash.0
}

/// Splits `items` into runs of at most `max_length` items and, unless one item exceeds it alone,
/// `max_size` bytes.
pub(super) fn split_by_size<T>(
    items: &[T],
    max_length: usize,
    max_size: u64,
    get_size: impl Fn(&T) -> u64,
) -> Vec<&[T]> {
    let (mut length, mut size) = (0, 0u64);
    let runs = items.chunk_by(|item, next| {
        (length, size) = (length + 1, size.saturating_add(get_size(item)));
        let has_room = length < max_length && size.saturating_add(get_size(next)) <= max_size;
        if !has_room {
            (length, size) = (0, 0);
        }
        has_room
    });
    runs.collect()
}

/// Splits `changes` into log entries that apply within milliseconds.
pub fn split_changes(changes: &[Change]) -> Vec<&[Change]> {
    split_by_size(changes, BATCH_LENGTH, MAX_BATCH_SIZE as u64, |change| {
        let path_length = change.get_path().map_or(0, |path| path.as_bytes().len());
        let target_length = match change.get_entry().map(|entry| &entry.content) {
            Some(Content::Symlink(target)) => target.len(),
            _ => 0,
        };
        (path_length + target_length) as u64
    })
}

pub fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
}
