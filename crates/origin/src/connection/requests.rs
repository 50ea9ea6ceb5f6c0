//! Starting responses: the read barrier, admission and the choice of how a body travels.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use splitkey_admin_api::evidence::ByteKind;
use splitkey_catalog::{CacheMiss, FreshState, read_cached};
use splitkey_http::{Body, ListingBody, Request, RequestError, Response, detect_manifest_type};
use splitkey_link::{
    digest::{BODY_HEADER, Part},
    fill::is_bulk,
};
use splitkey_store::{BlobRef, SEGMENT_SIZE, Segment, SourceRole};
use splitkey_tagging::{INLINE_LIMIT, LONG_DOWNLOAD_LENGTH, Source};
use splitkey_tls::Mode;

use super::{
    Context, Environment, Established, InputOffset, Lookup, LookupRequest, Transition, abort,
    body::OriginBody,
    established::Phase,
    push::{MAX_HOLDER_FRAME_COUNT, add_pipelined_lookups},
    transport::Alert,
    unread::{HEAD_COST, SMALL_LISTING_LENGTH, estimate_cost},
};
use crate::{
    admission::{BodyPermit, BucketRead, ColdBody, Queue, Refusal, Stage, Work},
    lease::needs_saved_lease,
    traffic::RequestedContent,
};

/// Bounds the work that one connection's pipeline causes in one turn of its worker.
const MAX_RESPONSES_PER_BARRIER: usize = 32;
/// After this time, a manifest is sent although its lease is not saved. Clients wait for 8 s.
const LEASE_SAVE_TIMEOUT: Duration = Duration::from_secs(7);

/// How long a download waits for the rates of a burst. A slow client's is known after 1.1 to 2.6 s.
const RATE_MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// Tags that are later than this show an overload, whatever the clients' rates are.
const MAX_BURST_LATENESS: Duration = Duration::from_secs(1);

/// Unless its response has started, a request stays in the input.
enum StartResult {
    Started { request_length: usize },
    Waiting(Phase),
    NeedsLookup(LookupRequest),
}

/// Why a response cannot start now.
enum AdmissionError {
    Refusal(Refusal),
    /// The store must be asked whether it has the blob.
    NeedsLookup(LookupRequest),
    /// The client must drain earlier responses first.
    NeedsCredit,
}

impl From<Refusal> for AdmissionError {
    fn from(refusal: Refusal) -> Self {
        Self::Refusal(refusal)
    }
}

impl Established {
    /// Answers the requests before `end`, which arrived before the barrier began. A `state` of `None`
    /// is a failed barrier.
    pub fn complete_barrier(
        &mut self,
        end: InputOffset,
        state: Option<&Arc<FreshState>>,
        context: &mut Context,
    ) -> Transition {
        self.pending_barrier_count -= 1;
        // In any other phase, the requests take a new barrier when their turn comes.
        if matches!(self.phase, Phase::AwaitingBarrier) {
            self.answer_requests(end, state, &[], context);
        }
        Ok(())
    }

    /// Like [`Self::complete_barrier`], for the requests that a regional barrier could not answer.
    pub fn complete_majority_barrier(
        &mut self,
        end: InputOffset,
        state: Option<&Arc<FreshState>>,
        context: &mut Context,
    ) -> Transition {
        if matches!(self.phase, Phase::AwaitingMajority { .. }) {
            let expected_cluster = &context.peer.identity.expected_cluster;
            let state = state.filter(|state| state.check_cluster(expected_cluster).is_ok());
            self.answer_requests(end, state, &[], context);
        }
        Ok(())
    }

    /// Continues with the requests of the barrier that the lookup interrupted.
    pub fn complete_lookup(&mut self, lookups: &[Lookup], context: &mut Context) -> Transition {
        match mem::replace(&mut self.phase, Phase::IDLE) {
            Phase::AwaitingLookup { state, end, .. } => {
                self.answer_requests(end, Some(&state), lookups, context);
            }
            phase => self.phase = phase,
        }
        Ok(())
    }

    fn answer_requests(
        &mut self,
        end: InputOffset,
        state: Option<&Arc<FreshState>>,
        lookups: &[Lookup],
        context: &mut Context,
    ) {
        self.phase = Phase::IDLE;
        // Clients repeat a request that a close leaves unanswered, but not one that gets 503.
        if state.is_none() && self.get_closing_time(context).is_some() {
            return;
        }
        let covered_length = self.requests.get_length_before(end);
        let input = mem::take(&mut self.requests.bytes);
        let mut offset = 0;
        for _ in 0..MAX_RESPONSES_PER_BARRIER {
            let mut request = match Request::parse(&input[offset..covered_length]) {
                Some(Ok(request)) => request,
                Some(Err(error)) => {
                    self.reject_input(&input[offset..], error, context);
                    break;
                }
                None => break,
            };
            if request.is_traced {
                self.start_trace();
            }
            (self.requests.exemption).apply_to(&mut request, context.environment.site.get_config());
            // Closing makes the client's next request go to another origin or edge.
            let request_end = offset + request.length;
            let is_last_request = input[request_end..]
                .iter()
                .all(|byte| b"\r\n".contains(byte));
            if is_last_request && (self.is_draining(context) || state.is_none()) {
                request.keep_alive = false;
            }
            let Some(state) = state else {
                let response = refuse(Refusal::NoQuorum, 0, context);
                self.start_response(&request, response, None, context);
                offset += request.length;
                if self.can_start_response(context) {
                    continue;
                }
                break;
            };
            let site = &mut context.environment.site;
            let mut response = match read_cached(|| site.create_response(&request, state)) {
                Ok(response) => response,
                Err(CacheMiss) => {
                    let input = &input[offset..covered_length];
                    let Err(refusal) = self.prefetch_responses(input, state, end, context) else {
                        self.catalog_reads.lookups = lookups.into();
                        break;
                    };
                    match self.refuse_unless_deferred(request, refusal, 0, context) {
                        StartResult::Started { request_length } => offset += request_length,
                        _ => self.phase = Phase::Deferred,
                    }
                    break;
                }
            };
            self.catalog_reads.record_success();
            if response.is_affected_by_open_change && !state.covers_open_changes() {
                self.phase = Phase::AwaitingMajority { end };
                break;
            }
            self.outcomes.next_content = RequestedContent::new(&mut response);
            if context.environment.log.is_enabled() {
                self.outcomes.next_content.find_archive(state);
            }
            self.apply_rules(&request, &mut response, state, context);
            if is_last_request {
                self.prepare_sealing(&mut request, &response.body, context);
            }
            match self.try_start_response(request, response, lookups, context) {
                StartResult::Started { request_length } => offset += request_length,
                StartResult::Waiting(phase) => self.phase = phase,
                StartResult::NeedsLookup(lookup) => {
                    let (mut requests, state) = (vec![lookup], state.clone());
                    if requests[0].needs_content {
                        let rest = &input[request_end..covered_length];
                        add_pipelined_lookups(&mut requests, rest, &state, &self.client, context);
                    }
                    self.phase = Phase::AwaitingLookup {
                        requests,
                        state,
                        end,
                    };
                }
            }
            if offset == covered_length || !self.can_start_response(context) {
                break;
            }
        }
        self.requests.bytes = input;
        self.requests.consume(offset);
        if offset < covered_length && matches!(self.phase, Phase::Reading { .. }) {
            self.phase = Phase::Backlogged;
        }
    }

    /// Parks the requests in `input` until the catalog's pages for their responses are in memory.
    #[cold]
    fn prefetch_responses(
        &mut self,
        input: &[u8],
        state: &Arc<FreshState>,
        end: InputOffset,
        context: &Context,
    ) -> Result<(), Refusal> {
        let (mut site, input, state) = (
            context.environment.site.clone(),
            input.to_vec(),
            state.clone(),
        );
        let (mut exemption, prefetched_state) = (self.requests.exemption.clone(), state.clone());
        self.start_prefetch(move || {
            let mut input = &input[..];
            for _ in 0..MAX_RESPONSES_PER_BARRIER {
                let Some(Ok(mut request)) = Request::parse(input) else {
                    break;
                };
                exemption.apply_to(&mut request, site.get_config());
                if let Body::Listing(mut listing) =
                    site.create_response(&request, &prefetched_state).body
                {
                    listing.render_slice();
                }
                input = &input[request.length..];
            }
        })?;
        let requests = Vec::new();
        self.phase = Phase::AwaitingLookup {
            requests,
            state,
            end,
        };
        Ok(())
    }

    /// Returns how the next body travels. An origin cannot pace what a client reads from the edge, so it
    /// sends such a body itself.
    fn get_body_mode(&self) -> Mode {
        match self.transport.get_mode() {
            Mode::Digest if self.outcomes.next_content.is_paced() => Mode::Passthrough,
            mode => mode,
        }
    }

    fn can_start_response(&self, context: &Context) -> bool {
        matches!(self.phase, Phase::Reading { .. }) && self.has_pipeline_room(context)
    }

    /// Measures one more slice of the listing that answers the first request.
    pub(super) fn continue_measuring(
        &mut self,
        mut response: Response,
        context: &mut Context,
    ) -> Transition {
        let refusal = match &mut response.body {
            Body::Listing(listing) => self.measure_listing(listing, context).err(),
            _ => None,
        };
        // The request stays in the input until its response starts, and a listing needs no lookup.
        let input = mem::take(&mut self.requests.bytes);
        let request = Request::parse(&input).and_then(Result::ok);
        let result = request.map(|request| match refusal {
            Some(refusal) => self.refuse_unless_deferred(request, refusal, 0, context),
            None => self.try_start_response(request, response, &[], context),
        });
        self.requests.bytes = input;
        match result {
            Some(StartResult::Started { request_length }) => self.requests.consume(request_length),
            Some(StartResult::Waiting(phase)) => self.phase = phase,
            Some(StartResult::NeedsLookup(_)) | None => return abort("internal_error"),
        }
        Ok(())
    }

    /// A listing of one slice is measured for free. A longer one is charged, for HEAD too, and its
    /// length is cached.
    fn measure_listing(
        &mut self,
        listing: &mut ListingBody,
        context: &mut Context,
    ) -> Result<(), Refusal> {
        let (lengths, key) = (
            &mut context.environment.listing_lengths,
            listing.get_cache_key(),
        );
        if let Some(length) = lengths.get(&key) {
            listing.set_length(*length);
            return Ok(());
        }
        if read_cached(|| listing.measure_slice()).is_err() {
            return self.prefetch_slice(listing);
        }
        self.catalog_reads.record_success();
        if !listing.is_measured() {
            self.client
                .charge_rendering(ListingBody::SLICE_LENGTH as u64, context.now)?;
        } else if listing.get_length() > ListingBody::SLICE_LENGTH as u64 {
            lengths.insert(key, listing.get_length());
        }
        Ok(())
    }

    pub(super) fn reject_request(&mut self, error: RequestError, context: &mut Context) {
        let input = mem::take(&mut self.requests.bytes);
        self.reject_input(&input, error, context);
        self.requests.bytes = input;
    }

    fn reject_input(&mut self, input: &[u8], error: RequestError, context: &mut Context) {
        let response = Response::with_message(error.status, error.message);
        self.start_response(
            &Request::from_rejected_input(input),
            response,
            None,
            context,
        );
    }

    fn try_start_response(
        &mut self,
        mut request: Request,
        mut response: Response,
        lookups: &[Lookup],
        context: &mut Context,
    ) -> StartResult {
        if matches!(&response.body, Body::Listing(listing) if !listing.is_measured()) {
            return StartResult::Waiting(Phase::Measuring(Box::new(response)));
        }
        response.check_listing_length();
        if response.has_overflow_url()
            && self.transport.get_mode() == Mode::Passthrough
            && !(self.client).has_spare_passthrough_budget(response.body.get_length(), context.now)
        {
            response.redirect_to_overflow_url();
        }
        if request.is_traced {
            self.trace_content(&response.body, context);
        }
        match self.admit_response(&mut request, &mut response, lookups, context) {
            Ok(permit) => {
                if self.get_body_mode() == Mode::Digest && request.method != "HEAD" {
                    self.outcomes.next_content.granted_length =
                        replace_body_with_manifest(&mut response, context);
                }
                if self.transport.get_mode() == Mode::Digest {
                    // A digest client resumes by length and tag. `splitkey proxy` frames the body itself.
                    response.disable_chunks();
                }
                self.start_response(&request, response, permit, context);
            }
            Err(AdmissionError::NeedsLookup(lookup)) => return StartResult::NeedsLookup(lookup),
            Err(AdmissionError::NeedsCredit) => return StartResult::Waiting(Phase::Backlogged),
            Err(AdmissionError::Refusal(refusal)) => {
                let length = response.body.get_length();
                return self.refuse_unless_deferred(request, refusal, length, context);
            }
        }
        StartResult::Started {
            request_length: request.length,
        }
    }

    fn refuse_unless_deferred(
        &mut self,
        mut request: Request,
        refusal: Refusal,
        body_length: u64,
        context: &mut Context,
    ) -> StartResult {
        let deferred_since = *self.deferred_since.get_or_insert(context.now);
        // A probe that times out counts against its edge.
        let is_probe = (request.probe_token)
            .is_some_and(|token| context.environment.evidence.is_probe_token(token));
        // A lookup has already waited for the bucket, and no repair is on its way.
        let is_final = refusal == Refusal::BlobUnavailable && context.environment.store.is_cache();
        let is_charged = refusal == Refusal::TagWork && body_length > LONG_DOWNLOAD_LENGTH;
        let timeout = match is_charged && is_demand_assumed(context) {
            true => RATE_MEASUREMENT_TIMEOUT,
            false => get_deferral_timeout(refusal),
        };
        if !is_probe && !is_final && !context.has_elapsed(deferred_since, timeout) {
            return StartResult::Waiting(Phase::Deferred);
        }
        // Refusing the client's next connection takes a twentieth of the bytes of a 503.
        request.keep_alive &= !matches!(
            refusal,
            Refusal::BlobUnavailable | Refusal::CatalogUnavailable
        ) && !context
            .peer
            .controller
            .is_over_limit(Queue::Uplink, Stage::LaterRequest);
        let added_seconds = is_charged.then(|| self.client.charge_refusal(context.now));
        let response = refuse(refusal, added_seconds.unwrap_or(0), context);
        self.start_response(&request, response, None, context);
        StartResult::Started {
            request_length: request.length,
        }
    }

    fn admit_response(
        &mut self,
        request: &mut Request,
        response: &mut Response,
        lookups: &[Lookup],
        context: &mut Context,
    ) -> Result<Option<BodyPermit>, AdmissionError> {
        add_manifest_type(response, lookups, context)?;
        let body = if request.method == "HEAD" {
            &Body::None
        } else {
            &response.body
        };
        if let (Body::Blob(blob, _), Mode::Digest) = (body, self.get_body_mode())
            && needs_saved_lease(*blob)
            && !context.environment.store.prepare_lease(*blob)
            && !(self.deferred_since)
                .is_some_and(|time| context.has_elapsed(time, LEASE_SAVE_TIMEOUT))
        {
            return Err(Refusal::DigestPending.into());
        }
        let drained_length = self.transport.get_drained_length();
        if !self.unread.try_reserve(estimate_cost(body), drained_length) {
            return Err(if self.unread.try_wait_for_credit() {
                AdmissionError::NeedsCredit
            } else {
                Refusal::Memory.into()
            });
        }
        let permit = self.admit_body(body, &mut request.keep_alive, lookups, context)?;
        add_digest(response, context)?;
        Ok(permit)
    }

    fn admit_body(
        &mut self,
        body: &Body,
        keep_alive: &mut bool,
        lookups: &[Lookup],
        context: &mut Context,
    ) -> Result<Option<BodyPermit>, AdmissionError> {
        let Context {
            peer,
            environment,
            now,
        } = context;
        let (length, mode) = (body.get_length(), self.get_body_mode());
        let stage = if self.transport.has_responded() {
            Stage::LaterRequest
        } else {
            Stage::FirstRequest
        };
        let mut work = Work::for_response(stage, length);
        let mut source = Source::Memory;
        let (is_sent_by_origin, blob, is_unknown) = match body {
            Body::None | Body::Text(_) => {
                // A 503 would cost as much. The client's next connection is refused instead.
                let (controller, prefix) = (&mut peer.controller, self.client.prefix);
                *keep_alive &= controller.check_work(prefix, &work, *now).is_ok();
                controller.record_work(prefix, &work);
                return Ok(None);
            }
            Body::Listing(_) => (length > SMALL_LISTING_LENGTH, None, false),
            Body::Blob(blob, parts) => {
                // Each range may need a load of its own, and has a text part before it.
                work.add_cost(parts.len() as u64 / 2);
                if mode == Mode::Split {
                    work.add_queue(Queue::Tags);
                }
                if mode == Mode::Split && length > INLINE_LIMIT {
                    source = environment.handle.predict_source(*blob);
                    let lateness = environment.handle.get_lateness(peer.tag_link, source);
                    peer.controller.report_delay(Queue::BulkTags, lateness);
                    if !lateness.is_zero()
                        && (length > LONG_DOWNLOAD_LENGTH
                            || peer.commitment.has_many_short_downloads())
                    {
                        work.add_queue(Queue::BulkTags);
                    }
                }
                let response_count = environment.served_blobs.count_response(*blob);
                if mode != Mode::Passthrough
                    && response_count.is_some_and(|count| count < MAX_HOLDER_FRAME_COUNT)
                {
                    peer.name_holder(*blob, environment);
                }
                let is_unknown = response_count.is_none();
                (mode == Mode::Passthrough, Some(*blob), is_unknown)
            }
        };
        let range = get_enclosing_range(body);
        let cold_body = blob
            .and_then(|blob| classify_body(blob, &range, length, mode, peer, environment, *now));
        if let Some(body) = cold_body {
            self.cold_permit = None;
            if let Err(refusal) = self.client.check_cold_body(body) {
                // The connection's earlier responses may be what the uplink is busy with.
                return Err(if self.unread.try_wait_for_credit() {
                    AdmissionError::NeedsCredit
                } else {
                    refusal.into()
                });
            }
        }
        peer.controller
            .check_work(self.client.prefix, &work, *now)?;
        let is_long_download = mode == Mode::Split && length > LONG_DOWNLOAD_LENGTH;
        // While tags are late, shorter downloads count too if they are many. Ordinary packages never do.
        if is_long_download || work.has_queue(Queue::BulkTags) && length > LONG_DOWNLOAD_LENGTH / 4
        {
            // Late tags disprove the last measurement, and a burst admits hundreds before the next.
            let handle = &environment.handle;
            if !handle.get_lateness(peer.tag_link, Source::Disk).is_zero() {
                for source in [Source::Memory, Source::Disk] {
                    (peer.commitment).set_capacity(source, handle.measure_capacity(source, *now));
                }
            }
            peer.commitment.check_download(source)?;
        }
        let lookup = lookups.iter().find(|lookup| Some(lookup.blob) == blob);
        if let (Some(blob), None) = (blob, lookup) {
            let store = &environment.store;
            // A hot blob is in the memory of the taggers, whatever the disk has evicted.
            let is_exempt = cold_body.is_none() && blob.size <= SEGMENT_SIZE;
            let bucket_read = if is_exempt {
                None
            } else {
                BucketRead::find_miss(store, blob, range.clone(), *now)
            };
            let needs_failing_bucket = store.get_source_role() == SourceRole::FailingPrimary
                && !store.is_range_cached(blob, range.clone());
            if is_unknown && !store.can_open_files() {
                return Err(Refusal::BlobUnavailable.into());
            }
            // A majority of the origins confirms a publish, so this one may not have its blobs yet.
            if is_unknown || bucket_read.is_some() || needs_failing_bucket {
                if let Some(read) = bucket_read {
                    read.charge_client(&self.client, *now)?;
                }
                let needs_content = is_unknown
                    && mode == Mode::Split
                    && length >= blob.size
                    && peer.may_push(blob, environment);
                return Err(AdmissionError::NeedsLookup(LookupRequest {
                    blob,
                    range,
                    needs_content,
                    allows_remote_content: false,
                }));
            }
        }
        if lookup.is_some_and(|lookup| {
            !lookup.is_present && (is_unknown || environment.store.is_cache())
        }) {
            return Err(Refusal::BlobUnavailable.into());
        }
        if let Some(lookup) = lookup.filter(|_| is_unknown) {
            let blob = lookup.blob;
            if !is_sent_by_origin {
                peer.offer_blob(lookup, environment, *now);
            }
            if mode == Mode::Split && length >= blob.size {
                peer.send_fill_hint(blob);
            }
            environment.served_blobs.insert(blob, 1);
        }
        let permit = is_sent_by_origin
            .then(|| self.client.admit_body(length, *now))
            .transpose()?;
        peer.controller.record_work(self.client.prefix, &work);
        let is_single_range = matches!(body, Body::Blob(_, parts) if parts.len() == 1);
        if let Some(body) = cold_body {
            let start_offset = self.transport.get_queued_length();
            self.cold_permit = self.client.record_cold_body(body, start_offset, *now);
            if let (Some(blob), Some(_)) = (blob, &self.cold_permit) {
                environment.served_blobs.record_charge(blob, *now);
            }
            if let Some(blob) = blob
                && body.needs_fill
                && mode == Mode::Split
                && is_single_range
            {
                self.unsent_range = Some(Box::new((blob, range, start_offset + length)));
            }
        }
        if let Some(blob) = blob.filter(|_| !is_sent_by_origin) {
            environment.served_blobs.record_delivery(blob, length, *now);
        }
        if is_long_download {
            peer.commitment.add_download(None);
        }
        Ok(permit)
    }

    fn start_response(
        &mut self,
        request: &Request,
        mut response: Response,
        permit: Option<BodyPermit>,
        context: &mut Context,
    ) {
        if request.is_traced {
            self.add_server_timing(request.method, &mut response, context);
        }
        let content = &mut self.outcomes.next_content;
        // A refusal has replaced the content.
        if !response.status.is_success() {
            content.allowances = Box::default();
        }
        let open_response = self.record_start(request, &response, context);
        let allowances = open_response.iter().flat_map(|open| &open.allowances);
        let pacers = Box::from_iter(allowances.filter(|allowance| allowance.is_paced()).cloned());
        (self.progressed_at, self.deferred_since) = (context.now, None);
        let is_refusal = response.status == http::StatusCode::SERVICE_UNAVAILABLE;
        let (site, date) = (&context.environment.site, &context.environment.date);
        // A text body becomes the end of `head`.
        let text_length = match &response.body {
            Body::Text(text) if request.method != "HEAD" => Some(text.len()),
            _ => None,
        };
        let (head, body) = site.finish_response(response, request, date);
        let text_start = text_length
            .map(|length| self.transport.get_queued_length() + (head.len() - length) as u64);
        let cost = estimate_cost(&body) + (head.len() as u64).saturating_sub(HEAD_COST);
        self.transport.write(head.into(), context);
        // A record's overhead in an ordinary session makes the real end slightly later.
        let end = self.transport.get_queued_length() + body.get_length();
        let body_start = text_start.unwrap_or(self.transport.get_queued_length());
        let log_cost = self.outcomes.add_response(open_response, body_start);
        self.unread.add_response(end, cost + log_cost);
        if is_refusal {
            self.transport
                .prioritize_output(&mut context.environment.handle);
        }
        let origin_body = match (body, self.transport.get_stream()) {
            (Body::Blob(blob, parts), Some(stream)) if !pacers.is_empty() => {
                let pin = context.environment.store.pin(blob);
                Some(OriginBody::from_splices(stream, pin, parts))
            }
            (Body::Blob(blob, parts), Some(stream)) => {
                for part in parts {
                    match part {
                        Part::Text { text } => self.transport.write(text.into(), context),
                        Part::Range { offset, length } => {
                            let pin = context.environment.store.pin(blob);
                            self.transport.splice(stream, pin, offset, length, context);
                        }
                    }
                }
                None
            }
            (Body::Blob(blob, parts), None) => {
                let pin = context.environment.store.pin(blob);
                Some(OriginBody::from_blob(pin, parts, permit))
            }
            (Body::Listing(listing), _) => Some(OriginBody::from_listing(listing, permit)),
            (Body::None | Body::Text(_), _) => None,
        };
        if let Some(mut body) = origin_body {
            (body.is_last, body.pacers) = (!request.keep_alive, pacers);
            self.phase = Phase::Sending(Box::new(body));
            return;
        }
        self.outcomes.set_end(self.transport.get_queued_length());
        if !request.keep_alive {
            self.start_closing(Alert::CloseNotify, context);
        }
        self.share_early(request, context);
    }
}

/// Returns the shortest range of the blob of `body` that has all of its content.
pub(super) fn get_enclosing_range(body: &Body) -> std::ops::Range<u64> {
    let Body::Blob(_, parts) = body else {
        return 0..0;
    };
    let ranges = parts.iter().filter_map(|part| match *part {
        Part::Range { offset, length } => Some(offset..offset + length),
        Part::Text { .. } => None,
    });
    (ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end)))
        .unwrap_or_default()
}

/// Admission alternates with refusal while a cache is short, and this spans the intervals without a delay.
const LATE_REFILL_PERIOD: Duration = Duration::from_secs(3);

/// Returns `None` if a response with `length` bytes within `range` of `blob` adds no fill to that of
/// earlier ones.
fn classify_body(
    blob: BlobRef,
    range: &std::ops::Range<u64>,
    length: u64,
    mode: Mode,
    peer: &mut super::Peer,
    environment: &Environment,
    now: Instant,
) -> Option<ColdBody> {
    let served_blobs = &environment.served_blobs;
    let (is_hot, is_bulk) = (
        served_blobs.is_hot(blob, now),
        is_bulk(&Segment { blob, index: 0 }),
    );
    let needs_fill =
        !is_hot && mode != Mode::Passthrough && !environment.sent_blobs.has_sent_all(blob, range);
    let mut body = ColdBody {
        length,
        is_bulk,
        needs_fill,
        is_hot,
        follows_late_refills: false,
        fill_delay: peer.estimate_fill_delay(is_bulk, needs_fill, now),
    };
    if !needs_fill && body.is_delayed() {
        peer.late_refill_time = Some(now);
    }
    body.follows_late_refills = mode != Mode::Passthrough
        && (peer.late_refill_time).is_some_and(|time| now < time + LATE_REFILL_PERIOD);
    let is_exempt = if is_hot {
        !body.follows_late_refills || served_blobs.is_charged(blob, now)
    } else {
        // Earlier responses that were aborted, or are not being read, cause no fill.
        needs_fill
            && served_blobs.is_requested(blob, now)
            && environment.store.is_pinned(blob)
            && peer.share.is_blob_being_filled(blob)
    };
    (!is_exempt).then_some(body)
}

/// Returns the length of the replaced body, or `None` if it is not a blob's.
fn replace_body_with_manifest(response: &mut Response, context: &mut Context) -> Option<u64> {
    let body_length = response.body.get_length();
    let Body::Blob(blob, parts) = &mut response.body else {
        return None;
    };
    context.environment.store.grant_lease(*blob);
    let counts = &mut context.peer.recorder.get_observations().counts;
    counts.bytes[ByteKind::Digest as usize] += body_length;
    let signer = &context.environment.token_signer;
    let manifest = signer.create_manifest(&context.peer.identity, *blob, mem::take(parts));
    response.body = Body::Text(serde_json::to_vec(&manifest).expect("a manifest is valid JSON"));
    response.add_field(BODY_HEADER, &[b"manifest"]);
    Some(body_length)
}

fn add_manifest_type(
    response: &mut Response,
    lookups: &[Lookup],
    context: &mut Context,
) -> Result<(), AdmissionError> {
    let (true, &Body::Blob(blob, _)) = (response.needs_manifest_type, &response.body) else {
        return Ok(());
    };
    let types = &mut context.environment.manifest_types;
    let media_type = match types.get(&blob) {
        Some(media_type) => media_type.clone(),
        None => {
            let request = LookupRequest {
                blob,
                range: 0..blob.size,
                needs_content: true,
                allows_remote_content: true,
            };
            let lookup = (lookups.iter().find(|lookup| lookup.blob == blob))
                .ok_or(AdmissionError::NeedsLookup(request))?;
            let content = lookup.content.as_ref().ok_or(Refusal::BlobUnavailable)?;
            let media_type = detect_manifest_type(content);
            types.insert(blob, media_type.clone());
            media_type
        }
    };
    response.add_field("Content-Type", &[media_type.as_bytes()]);
    Ok(())
}

fn add_digest(response: &mut Response, context: &Context) -> Result<(), Refusal> {
    if let (true, Body::Blob(blob, _)) = (response.needs_digest, &response.body) {
        let sha256_cache = &context.environment.sha256_cache;
        let hash = sha256_cache
            .get_or_request(*blob)
            .ok_or(Refusal::DigestPending)?;
        response.add_field("Digest", &[b"SHA-256=", hash.as_bytes()]);
    }
    Ok(())
}

/// Whether the origin may only seem full, because a burst of downloads counts with an assumed rate.
fn is_demand_assumed(context: &Context) -> bool {
    let Context {
        peer, environment, ..
    } = context;
    peer.commitment.is_mostly_unmeasured()
        && environment.handle.get_lateness(peer.tag_link, Source::Disk) < MAX_BURST_LATENESS
}

/// Returns how long a request waits for the cause of `refusal` to end. Overload is refused at once.
fn get_deferral_timeout(refusal: Refusal) -> Duration {
    Duration::from_secs(match refusal {
        Refusal::BlobUnavailable | Refusal::CatalogReads => 5,
        // aria2 waits for 60 s.
        Refusal::DigestPending => 50,
        _ => 0,
    })
}

/// `Retry-After` is random, so that refused clients do not return together.
fn refuse(refusal: Refusal, added_seconds: u32, context: &Context) -> Response {
    context.peer.count_refusal(refusal);
    Response::with_refusal(
        refusal.as_str(),
        rand::random_range(1 + added_seconds / 2..=5 + added_seconds),
    )
}
