//! Starting responses: the read barrier, admission and the choice of how a body travels.

use std::{mem, time::Duration};

use splitkey_catalog::FreshState;
use splitkey_link::digest::{BODY_HEADER, Part};

use super::{Connection, Context, PIPELINE_WINDOW, Phase, Shutdown, body::OriginBody};
use crate::{
    access_log::Entry,
    admission::{BodyPermit, Refusal},
    http::{Body, Request, RequestError, Response},
    tagging::INLINE_LIMIT,
    tls::Mode,
};

/// Bounds the work that one connection's pipeline causes in one turn of its worker.
const MAX_RESPONSES_PER_BARRIER: usize = 32;

/// How long a request waits for this origin to fetch a blob that it lacks.
const MISSING_BLOB_TIMEOUT: Duration = Duration::from_secs(5);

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
    }

    /// Measures one more slice of the listing that answers the first request.
    pub(super) fn continue_measuring(&mut self, response: Response, context: &mut Context) {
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
        let sends_body = request.method != "HEAD";
        if let Body::Listing(listing) = &mut response.body
            && !listing.measure_slice()
        {
            self.phase = Phase::Measuring(Box::new(response));
            return 0;
        }
        match &mut response.body {
            Body::Blob(blob, parts) if sends_body && self.transport.get_mode() == Mode::Digest => {
                let signer = &context.environment.token_signer;
                let manifest =
                    signer.create_manifest(&context.peer.identity, *blob, mem::take(parts));
                response.body =
                    Body::Text(serde_json::to_vec(&manifest).expect("a manifest is valid JSON"));
                response.add_field(BODY_HEADER, &[b"manifest"]);
                if context.peer.share.has_delayed_fill() {
                    response = refuse(Refusal::Uplink, context);
                }
            }
            Body::Blob(blob, _) if sends_body && !context.environment.has_blob(*blob) => {
                context.environment.store.report_damage(*blob);
                if context.now
                    < *self.blob_missing_since.get_or_insert(context.now) + MISSING_BLOB_TIMEOUT
                {
                    self.phase = Phase::AwaitingBlob;
                    return 0;
                }
                request.keep_alive = false;
                response = refuse(Refusal::BlobUnavailable, context);
            }
            _ => {}
        }
        let admission = if sends_body {
            self.admit_body(&response.body, context)
        } else {
            Ok(None)
        };
        match admission {
            Ok(permit) => self.start_response(&request, response, permit, context),
            Err(refusal) => self.start_response(&request, refuse(refusal, context), None, context),
        }
        request.length
    }

    fn admit_body(
        &self,
        body: &Body,
        context: &mut Context,
    ) -> Result<Option<BodyPermit>, Refusal> {
        let (peer, length) = (&context.peer, body.get_length());
        match body {
            Body::None | Body::Text(_) => Ok(None),
            _ if peer.overdraws_uplink => Err(Refusal::Uplink),
            Body::Blob(..) if self.transport.get_mode() == Mode::Split => {
                if peer.share.has_delayed_fill() {
                    Err(Refusal::Uplink)
                } else if length > INLINE_LIMIT
                    && context.environment.port.is_overloaded(peer.tag_link)
                {
                    Err(Refusal::TagWork)
                } else {
                    Ok(None)
                }
            }
            Body::Listing(_) if length <= SMALL_LISTING_LENGTH => Ok(None),
            Body::Blob(..) | Body::Listing(_) => {
                peer.share.admit_body(length, context.now).map(Some)
            }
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
        (self.progressed_at, self.blob_missing_since) = (context.now, None);
        if !request.keep_alive {
            self.shutdown = Shutdown::LastResponse;
        }
        let (head, body) = response.finish(request, &context.environment.date);
        self.transport.write(head.into(), context);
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

fn refuse(refusal: Refusal, context: &Context) -> Response {
    context.peer.count_refusal(refusal);
    Response::with_refusal(refusal.as_str())
}
