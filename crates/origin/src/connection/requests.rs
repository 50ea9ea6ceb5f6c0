//! Starting responses: the read barrier, admission and the choice of how a body travels.

use std::{mem, time::Duration};

use splitkey_catalog::FreshState;
use splitkey_http::{Body, Request, RequestError, Response};
use splitkey_link::{
    digest::{BODY_HEADER, Part},
    fill::is_bulk,
};
use splitkey_tls::Mode;

use splitkey_store::Segment;

use super::{Connection, Context, Environment, PIPELINE_WINDOW, Phase, Shutdown, body::OriginBody};
use crate::{
    access_log::Entry,
    admission::{BodyPermit, Refusal, Shedding},
    tagging::INLINE_LIMIT,
};

/// Bounds the work that one connection's pipeline causes in one turn of its worker.
const MAX_RESPONSES_PER_BARRIER: usize = 32;

/// A listing up to this length is not charged to the passthrough budget.
const SMALL_LISTING_LENGTH: u64 = 16 * 1024;

impl Connection {
    /// Answers the requests that arrived before the barrier began. `None` is a failed barrier.
    pub fn complete_barrier(&mut self, state: Option<&FreshState>, context: &mut Context) {
        let Phase::AwaitingBarrier { covered_length } = self.phase else {
            return;
        };
        self.phase = Phase::Reading;
        let input = mem::take(&mut self.input);
        let mut offset = 0;
        for _ in 0..MAX_RESPONSES_PER_BARRIER {
            let mut request = match Request::parse(&input[offset..covered_length]) {
                Some(Ok(request)) => request,
                Some(Err(error)) => {
                    self.reject_request(error, context);
                    break;
                }
                None => break,
            };
            // Closing makes the client's next request go to another origin or edge.
            let is_last_request = offset + request.length == input.len();
            if is_last_request && (context.peer.is_draining || state.is_none()) {
                request.keep_alive = false;
            }
            let response = match state {
                Some(state) => context.environment.site.create_response(&request, state),
                None => refuse(Refusal::NoQuorum, context),
            };
            offset += self.try_start_response(request, response, context);
            if offset == covered_length
                || !matches!(self.phase, Phase::Reading)
                || self.shutdown >= Shutdown::LastResponse
                || self.transport.get_undrained_length() >= PIPELINE_WINDOW
            {
                break;
            }
        }
        self.input = input;
        self.input.drain(..offset);
        if offset < covered_length
            && self.shutdown < Shutdown::LastResponse
            && matches!(self.phase, Phase::Reading)
        {
            self.phase = Phase::Backlogged;
        }
    }

    /// Measures one more slice of the listing that answers the first request.
    pub(super) fn continue_measuring(&mut self, mut response: Response, context: &mut Context) {
        if let Body::Listing(listing) = &mut response.body {
            listing.measure_slice();
        }
        let input = mem::take(&mut self.input);
        let Some(Ok(request)) = Request::parse(&input) else {
            unreachable!("the request stays in the input until its response starts");
        };
        let consumed_length = self.try_start_response(request, response, context);
        self.input = input;
        self.input.drain(..consumed_length);
    }

    pub(super) fn reject_request(&mut self, error: RequestError, context: &mut Context) {
        self.head_started_at = None;
        let response = Response::with_message(error.status, error.message);
        self.start_response(&Request::default(), response, None, context);
    }

    /// Returns the length of input that was consumed, which is 0 if the response has to wait.
    fn try_start_response(
        &mut self,
        mut request: Request,
        mut response: Response,
        context: &mut Context,
    ) -> usize {
        if let Body::Listing(listing) = &mut response.body
            && !listing.is_measured()
        {
            self.phase = Phase::Measuring(Box::new(response));
            return 0;
        }
        let admission = if request.method == "HEAD" {
            Ok(None)
        } else {
            self.admit_body(&response.body, context)
        };
        let admission =
            admission.and_then(|permit| add_digest(&mut response, context).map(|()| permit));
        let permit = match admission {
            Ok(permit) => permit,
            Err(refusal)
                if context.now
                    < *self.deferred_since.get_or_insert(context.now)
                        + get_deferral_timeout(refusal) =>
            {
                self.phase = Phase::Deferred;
                return 0;
            }
            Err(refusal) => {
                // Refusing the client's next connection takes a twentieth of the bytes of a 503.
                request.keep_alive &= refusal != Refusal::BlobUnavailable
                    && context.peer.uplink_shedding < Shedding::LaterRequests;
                response = refuse(refusal, context);
                None
            }
        };
        if let Body::Blob(blob, parts) = &mut response.body
            && self.transport.get_mode() == Mode::Digest
            && request.method != "HEAD"
        {
            context.environment.store.grant_lease(*blob);
            let signer = &context.environment.token_signer;
            let manifest = signer.create_manifest(&context.peer.identity, *blob, mem::take(parts));
            response.body =
                Body::Text(serde_json::to_vec(&manifest).expect("a manifest is valid JSON"));
            response.add_field(BODY_HEADER, &[b"manifest"]);
        }
        self.start_response(&request, response, permit, context);
        request.length
    }

    fn admit_body(
        &self,
        body: &Body,
        context: &mut Context,
    ) -> Result<Option<BodyPermit>, Refusal> {
        let Context {
            peer,
            environment,
            now,
        } = context;
        let length = body.get_length();
        let min_refusing_level = if self.transport.has_responded() {
            Shedding::LaterRequests
        } else {
            Shedding::AllRequests
        };
        let blob = match body {
            Body::None | Body::Text(_) => return Ok(None),
            _ if peer.uplink_shedding >= min_refusing_level => return Err(Refusal::Uplink),
            Body::Listing(_) if length <= SMALL_LISTING_LENGTH => return Ok(None),
            Body::Listing(_) => return peer.share.admit_body(length, *now).map(Some),
            Body::Blob(blob, _) => *blob,
        };
        if !environment.served_blobs.contains(&blob) {
            if peer
                .share
                .has_delayed_fill(is_bulk(&Segment { blob, index: 0 }))
            {
                return Err(Refusal::Uplink);
            }
            // A majority of the origins confirms a publish, so this one may not have its blobs yet.
            if !environment.store.contains(blob) {
                environment.store.report_damage(blob);
                return Err(Refusal::BlobUnavailable);
            }
            environment.record_served_blob(blob);
        }
        match self.transport.get_mode() {
            Mode::Passthrough => peer.share.admit_body(length, *now).map(Some),
            Mode::Split
                if length > INLINE_LIMIT && environment.port.is_overloaded(peer.tag_link) =>
            {
                Err(Refusal::TagWork)
            }
            Mode::Split if peer.tag_shedding >= min_refusing_level => Err(Refusal::TagWork),
            Mode::Split | Mode::Digest => Ok(None),
        }
    }

    fn start_response(
        &mut self,
        request: &Request,
        response: Response,
        permit: Option<BodyPermit>,
        context: &mut Context,
    ) {
        let mode = self.transport.get_mode();
        context.peer.response_count += 1;
        context
            .environment
            .response_counts
            .increment(response.status);
        if let Some(log) = &mut context.environment.log {
            log.append(&Entry {
                client_address: self.client_address,
                edge: &context.peer.identity.name,
                mode: mode.as_str(),
                method: request.method,
                target: request.target,
                protocol: request.get_protocol(),
                status: response.status.as_u16(),
                body_length: if request.method == "HEAD" {
                    0
                } else {
                    response.body.get_length()
                },
                referer: request.referer,
                user_agent: request.user_agent,
            });
        }
        (self.progressed_at, self.deferred_since) = (context.now, None);
        if !request.keep_alive {
            self.shutdown = Shutdown::LastResponse;
        }
        let is_refusal = response.status == http::StatusCode::SERVICE_UNAVAILABLE;
        let (head, body) = response.finish(request, &context.environment.date);
        self.transport.write(head.into(), context);
        if is_refusal {
            self.transport
                .prioritize_output(&mut context.environment.port);
        }
        match body {
            Body::Blob(blob, parts) if mode == Mode::Split => {
                for part in parts {
                    match part {
                        Part::Text { text } => self.transport.write(text.into(), context),
                        Part::Range { offset, length } => {
                            let pin = context.environment.store.pin(blob);
                            self.transport.splice(pin, offset, length, context);
                        }
                    }
                }
            }
            Body::Blob(blob, parts) => {
                let pin = context.environment.store.pin(blob);
                self.phase = Phase::Sending(Box::new(OriginBody::from_blob(pin, parts, permit)));
            }
            Body::Listing(listing) => {
                self.phase = Phase::Sending(Box::new(OriginBody::from_listing(listing, permit)))
            }
            Body::None | Body::Text(_) => {}
        }
    }
}

fn add_digest(response: &mut Response, context: &Context) -> Result<(), Refusal> {
    if let (true, Body::Blob(blob, _)) = (response.needs_digest, &response.body) {
        let Environment {
            sha256_cache,
            store,
            ..
        } = &*context.environment;
        let digest = sha256_cache
            .get_or_start(*blob, store)
            .ok_or(Refusal::DigestPending)?;
        response.add_field("Digest", &[b"SHA-256=", digest.as_bytes()]);
    }
    Ok(())
}

/// Returns how long a request waits for the cause of `refusal` to end. Overload is refused at once.
fn get_deferral_timeout(refusal: Refusal) -> Duration {
    Duration::from_secs(match refusal {
        Refusal::BlobUnavailable => 5,
        // aria2 waits for 60 s.
        Refusal::DigestPending => 50,
        _ => 0,
    })
}

fn refuse(refusal: Refusal, context: &Context) -> Response {
    context.peer.count_refusal(refusal);
    Response::with_refusal(refusal.as_str())
}
