//! The kinds of fault, and which of them may overlap.

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    KillOrigin,
    TerminateOrigin,
    PauseOrigin,
    /// From the other origins. Edges and the publisher still reach it
    PartitionOrigin,
    PartitionOriginOneWay,
    /// Each direction between two nodes is blocked with probability 1/3
    PartitionRandomly,
    DelayOrigin,
    ResetOriginConnections,
    SkewOriginClock,
    FullOriginDisk,
    /// Each `fsync` takes up to 3 s
    SlowOriginSync,
    /// Each `fsync` fails with EIO
    FailOriginSync,
    OldOriginDisk,
    EmptyOriginDisk,
    CorruptOriginDisk,
    /// With `origins remove`. It runs until the round ends, and is then added with an empty disk
    RemoveOrigin,
    /// Their monotonic clocks stop too
    SuspendOrigin,
    /// One after another, with links that stall for a second
    RestartOriginsInTurn,
    /// With `--take-over`, one after another. Half of the origins are cut off during the handover
    RestartNodesInPlace,
    /// Origins are added and voters replaced. Then all restart, those with old or empty disks first
    RestartAfterVoterChange,
    /// A pair of origins, from the other origins
    PartitionRegion,
    SuspendRegion,
    KillRegion,
    KillOriginMajority,
    KillAllNodes,
    KillEdge,
    TerminateEdge,
    PauseEdge,
    PartitionEdge,
    PartitionEdgeOneWay,
    SkewEdgeClock,
    FullEdgeDisk,
    OldEdgeDisk,
    /// Of all edges but one at once
    EmptyEdgeDisks,
    CorruptEdgeDisk,
    CorruptRunningEdgeDisk,
    /// With `revoke`, always of the same edge. Clients keep trying it
    RevokeEdge,
    /// A follower's proposal of settings reaches the leader after later settings are confirmed
    DelayAdminRequest,
    /// One after another, during long downloads that must complete
    KillOriginsInTurn,
    /// In place, during audits, publishes and slow downloads. No download may fail
    RestartHealthyNodes,
    /// The followers' `fsync` stalls during elections. Then all origins crash, and the leader's disk is lost
    ElectDuringStalledSyncs,
    /// All origins crash, and one is lost. `recover` must refuse with half of the voters
    RecoverWithoutOrigin,
    /// One of the three procedures that restart origins, with a fault of another origin in each step
    FaultsDuringProcedure,
    /// This kind and those after it need --bucket
    ResetBucketConnections,
    StallBucket,
    ThrottleBucket,
    CorruptBucketReplies,
    TruncateBucketReplies,
    /// The bucket stores each object, but the origin does not learn of that
    LoseBucketWriteReplies,
    /// The bucket acknowledges each deletion, and carries it out 20 s later
    DelayBucketDeletions,
    /// A restored catalog, on the same bucket, in which everything is deleted. It needs a spare origin
    RehearseOnBucket,
    /// Each read of the catalog's pages takes up to 1 s
    SlowPageReads,
    /// Each read of the catalog's pages fails with EIO
    FailPageReads,
    /// While the origin runs
    CorruptPages,
    /// It runs for a tenth of each 100 to 300 ms
    StarveOrigin,
    /// 15% of the transfers to and from it wait for a retransmission timeout
    LoseOriginPackets,
    /// Each read of a blob takes 100 to 400 ms
    SlowOriginReads,
    /// No read of a blob returns until the fault ends
    HangOriginReads,
    /// This kind and those after it need --slow-edges
    StarveEdge,
    /// 15% of its transfers with other nodes wait for a retransmission timeout
    LoseEdgePackets,
    /// Each read of its disk cache takes 100 to 400 ms
    SlowEdgeReads,
    /// No read of its disk cache returns until the fault ends
    HangEdgeReads,
}

use FaultKind::*;

impl FaultKind {
    /// Returns the setting of the bucket's proxy.
    pub fn get_bucket_fault(self) -> Option<&'static str> {
        Some(match self {
            ResetBucketConnections => "*=reset",
            StallBucket => "*=hold",
            ThrottleBucket => "*=throttle",
            CorruptBucketReplies => "GET=corrupt",
            TruncateBucketReplies => "GET=truncate",
            LoseBucketWriteReplies => "PUT=lose-reply",
            DelayBucketDeletions => "DELETE=defer",
            _ => return None,
        })
    }

    pub fn needs_bucket(self) -> bool {
        self == RehearseOnBucket || self.get_bucket_fault().is_some()
    }

    pub fn needs_small_catalog_cache(self) -> bool {
        matches!(self, SlowPageReads | FailPageReads | CorruptPages)
    }

    /// Such a fault makes the first origin slow, which then has all clients.
    pub fn needs_concentration(self) -> bool {
        matches!(
            self,
            StarveOrigin | LoseOriginPackets | SlowOriginReads | HangOriginReads
        )
    }

    pub fn slows_edge(self) -> bool {
        matches!(
            self,
            StarveEdge | LoseEdgePackets | SlowEdgeReads | HangEdgeReads
        )
    }

    pub fn loses_origin_data(self) -> bool {
        matches!(
            self,
            OldOriginDisk | EmptyOriginDisk | CorruptOriginDisk | RemoveOrigin
        )
    }

    /// Such a fault starts a round, so that its command can succeed.
    pub fn needs_quorum(self) -> bool {
        matches!(self, RemoveOrigin | RevokeEdge)
    }

    /// Such a fault has several steps, and a round of its own.
    pub fn is_procedure(self) -> bool {
        matches!(
            self,
            RestartOriginsInTurn
                | RestartNodesInPlace
                | RestartAfterVoterChange
                | DelayAdminRequest
                | KillOriginsInTurn
                | RestartHealthyNodes
                | ElectDuringStalledSyncs
                | RecoverWithoutOrigin
                | FaultsDuringProcedure
                | RehearseOnBucket
        )
    }

    pub fn is_partition(self) -> bool {
        matches!(
            self,
            PartitionOrigin
                | PartitionOriginOneWay
                | PartitionRegion
                | PartitionRandomly
                | PartitionEdge
                | PartitionEdgeOneWay
        )
    }

    pub fn stops_nodes(self) -> bool {
        self.loses_origin_data()
            || matches!(
                self,
                KillOrigin
                    | TerminateOrigin
                    | KillRegion
                    | KillOriginMajority
                    | KillAllNodes
                    | KillEdge
                    | TerminateEdge
                    | OldEdgeDisk
                    | EmptyEdgeDisks
                    | CorruptEdgeDisk
            )
    }

    fn pauses_origin(self) -> bool {
        matches!(
            self,
            PauseOrigin | SuspendOrigin | SuspendRegion | StarveOrigin
        )
    }

    pub fn can_overlap(self, other: Self) -> bool {
        !(self.needs_quorum()
            || self.is_procedure()
            || other.is_procedure()
            || self.loses_origin_data() && other.loses_origin_data()
            || self.needs_bucket() && other.needs_bucket()
            || (self == StarveOrigin || other == StarveOrigin)
                && self.pauses_origin()
                && other.pauses_origin()
            || matches!(
                (self, other),
                (StarveEdge, StarveEdge | PauseEdge) | (PauseEdge, StarveEdge)
            )
            || self.is_partition() && other.is_partition())
    }
}
