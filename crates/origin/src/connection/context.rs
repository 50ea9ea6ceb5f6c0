//! What the connections of one link, and of one worker, share.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use splitkey_http::Site;
use splitkey_link::{
    PeerIdentity,
    digest::TokenSigner,
    frame::{Attach, FillDelays, LiteralEncoder, MAX_RETRANSMISSION_DELAY, OriginDemand},
};
use splitkey_store::{BlobRef, BlobStore};
use splitkey_tagging::{DescriptorUse, LinkId, Source, TagHandle};
use splitkey_tls::SiteCertificates;

use super::{FrameQueue, ServedBlobs, Sha256Cache, rules::RuleCache};
use crate::{
    access_log::LogBuffer,
    admission::{ConnectionPermit, Controller, EdgeShare, LinkCommitment, Refusal, Scarcity, Work},
    evidence::{Evidence, Recorder},
    fill::{EdgeDistances, SentBlobs},
    metrics::{METRICS, ResponseCounts},
    traffic::ClientControls,
};

/// With its tags this late, a link's origin counts as full whatever its estimates say.
const MAX_LATENESS: Duration = Duration::from_millis(500);

/// An edge sends its [`FillDelays`] before each request unless they are short, and they apply for this long.
const FILL_REPORT_LIFETIME: Duration = Duration::from_millis(500);

/// A download was admitted once, so this many attaches to one origin are exempt from overload control.
/// Each further one costs as much as a handshake.
const FREE_ATTACH_COUNT: u32 = 4;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AttachError {
    UnknownDescriptor,
    NoCapacity,
}

/// The edge at the other end of a link.
pub(crate) struct Peer {
    pub identity: PeerIdentity,
    pub share: EdgeShare,
    pub tag_link: LinkId,
    pub output: FrameQueue,
    /// Present once the edge has asked for `PackedLiteral` frames.
    pub literal_encoder: Option<LiteralEncoder>,
    /// The edge has asked for open descriptors and `DelayShutdown` frames.
    pub accepts_open_descriptors: bool,
    /// The edge has asked for `ResponseEnd` and `RequestsAnswered` frames.
    pub accepts_response_ends: bool,
    /// The edge or this origin is shutting down.
    pub is_draining: bool,
    /// When the link was last found silent.
    pub silence_time: Option<Instant>,
    pub controller: Controller,
    /// The edge's last report, and when it arrived.
    pub fill_report: Option<(FillDelays, Instant)>,
    /// When a request last found the edge's refills late.
    pub late_refill_time: Option<Instant>,
    pub commitment: LinkCommitment,
    /// Responses and spliced bytes that have not been reported to `share` yet.
    pub response_count: u64,
    pub offloaded_length: u64,
    pub recorder: Recorder,
}

impl Peer {
    /// Returns the origin's demand, as it affects this link.
    pub fn get_demand(&self, handle: &TagHandle) -> OriginDemand {
        let mut demand = self.commitment.get_demand();
        if handle.get_lateness(self.tag_link, Source::Disk) >= MAX_LATENESS {
            demand.committed = demand.committed.max(demand.capacity);
        }
        demand
    }

    /// See [`EdgeShare::estimate_fill_delay`].
    pub fn estimate_fill_delay(
        &self,
        is_bulk: bool,
        counts_first_fills: bool,
        now: Instant,
    ) -> Duration {
        let report = (self.fill_report).filter(|(_, time)| now < *time + FILL_REPORT_LIFETIME);
        // An edge queues the shortest bulk fills with the small ones.
        let queue_delay = report.map_or(Duration::ZERO, |(FillDelays([small, bulk]), _)| {
            small.max(bulk * u32::from(is_bulk))
        });
        (self.share).estimate_fill_delay(is_bulk, counts_first_fills, queue_delay, now)
    }

    /// Charges the download to its edge and client.
    pub fn admit_attach(
        &mut self,
        request: &Attach,
        handle: &TagHandle,
        now: Instant,
    ) -> Result<(DescriptorUse, ConnectionPermit), AttachError> {
        if request.is_optional && self.get_demand(handle).get_utilization() >= 1.0 {
            return Err(AttachError::NoCapacity);
        }
        let descriptor = (handle.get_descriptors())
            .find_descriptor(request.id, &self.identity.name)
            .ok_or(AttachError::UnknownDescriptor)?;
        let summary = descriptor.get_descriptor().get_summary();
        let client = self.share.get_client_share(summary.client_address);
        let prefix = client.prefix;
        let permit = if descriptor.get_earlier_use_count() < FREE_ATTACH_COUNT {
            client.admit_moved_connection(request.is_optional)
        } else {
            let admission = self.controller.check_work(prefix, &Work::CONNECTION, now);
            admission.and_then(|()| client.admit_connection(now))
        };
        let permit = permit
            .inspect_err(|refusal| self.count_refusal(*refusal))
            .map_err(|_| AttachError::NoCapacity)?;
        self.controller.record_work(prefix, &Work::CONNECTION);
        (self.commitment).add_download(Some(request.bytes_per_second).filter(|rate| *rate > 0));
        Ok((descriptor, permit))
    }

    pub fn count_refusal(&self, refusal: Refusal) {
        METRICS.refusals[refusal as usize].inc();
        self.share
            .update_statistics(|statistics| statistics.refusals += 1);
    }

    pub fn report_counts(&mut self) {
        self.recorder.flush();
        let response_count = std::mem::take(&mut self.response_count);
        if response_count > 0 {
            self.share
                .update_statistics(|statistics| statistics.responses += response_count);
        }
        if self.offloaded_length > 0 {
            self.share
                .refill_passthrough(std::mem::take(&mut self.offloaded_length));
        }
    }
}

/// One worker's services.
pub(crate) struct Environment {
    pub origin_name: Arc<str>,
    pub edge_distances: EdgeDistances,
    pub site: Site,
    pub certificates: SiteCertificates,
    pub store: BlobStore,
    pub sent_blobs: SentBlobs,
    pub sha256_cache: Sha256Cache,
    pub handle: TagHandle,
    pub token_signer: Arc<TokenSigner>,
    pub log: LogBuffer,
    pub client_controls: ClientControls,
    pub rule_cache: RuleCache,
    pub evidence: Evidence,
    pub response_counts: ResponseCounts,
    /// Blobs served since the last new link or read error.
    pub served_blobs: ServedBlobs,
    /// The lengths of listings that took more than one slice to measure.
    pub listing_lengths: quick_cache::unsync::Cache<(Vec<u8>, u64), u64>,
    /// The media types of OCI manifests.
    pub manifest_types: quick_cache::unsync::Cache<BlobRef, String>,
    /// This origin is shutting down.
    pub is_draining: bool,
    /// When this process leaves the quorum for its successor.
    pub replacement_time: Option<Instant>,
    /// After `replacement_time`, the successor runs the barriers of requests that clients would not repeat.
    pub has_successor_barriers: bool,
    pub has_last_barrier_failed: bool,
    /// As of the last tick.
    pub scarcity: Option<Scarcity>,
    /// The value of the `Date` field.
    pub date: String,
}

impl Environment {
    pub const MAX_LISTING_LENGTH_COUNT: usize = 1024;
    pub const MAX_MANIFEST_TYPE_COUNT: usize = 4096;
}

/// The arguments of every transition of a connection.
pub(crate) struct Context<'a> {
    pub now: Instant,
    pub peer: &'a mut Peer,
    pub environment: &'a mut Environment,
}

impl Context<'_> {
    /// Whether `http.send_timeout` has passed since `progressed_at`. After an outage of the link,
    /// credits can be late by TCP's backoff.
    pub fn has_send_timed_out(&self, progressed_at: Instant) -> bool {
        let has_outage = self.peer.silence_time > Some(progressed_at);
        let send_timeout = self.environment.site.get_config().send_timeout;
        let delay = MAX_RETRANSMISSION_DELAY * u32::from(has_outage);
        self.has_elapsed(progressed_at, send_timeout.saturating_add(delay))
    }

    pub fn has_elapsed(&self, start: Instant, timeout: Duration) -> bool {
        self.now.saturating_duration_since(start) >= timeout
    }
}
