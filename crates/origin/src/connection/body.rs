//! Bodies that advance a slice per turn: passthrough content, listings and whatever a rule paces.

use std::{collections::VecDeque, mem};

use bytes::Bytes;
use splitkey_catalog::read_cached;
use splitkey_http::ListingBody;
use splitkey_link::digest::Part;
use splitkey_record::MAX_PLAINTEXT_LENGTH;
use splitkey_store::BlobPin;
use splitkey_tagging::{StreamId, TagHandle};

use super::{
    Context, Established, Transition, abort,
    established::Phase,
    transport::{Alert, Transport},
    unread::FREE_BODY_WINDOW,
};
use crate::{
    admission::{BodyPermit, MIN_GRANT_LENGTH, Refusal},
    traffic::Allowance,
};

/// Under a low uplink cap, a slice is as short as a piece of fill.
const MAX_SLICE_LENGTH: u64 = 64 * 1024;

/// The undrained bytes that an edge may have to buffer. The window grows with the client's progress.
const MIN_WINDOW: u64 = 512 << 10;
const MAX_WINDOW: u64 = 4 << 20;

enum Source {
    /// With the unsent part of the slice that was rendered last.
    Listing(Box<ListingBody>, Bytes),
    Blob {
        pin: BlobPin,
        parts: VecDeque<Part>,
        /// Verified bytes from the first part's offset on.
        content: Bytes,
    },
    /// Content that the edge sends.
    Splices(Splices),
}

struct Splices {
    stream: StreamId,
    pin: BlobPin,
    parts: VecDeque<Part>,
    is_range_started: bool,
}

impl Splices {
    /// Queues one text part, or about `max_length` bytes of a range. Returns their length.
    fn queue_slice(
        &mut self,
        max_length: u64,
        transport: &mut Transport,
        context: &mut Context,
    ) -> u64 {
        let queued_length = transport.get_queued_length();
        match self.parts.pop_front() {
            None => {}
            Some(Part::Text { text }) => transport.write(text.into(), context),
            Some(Part::Range { offset, length }) => {
                if !self.is_range_started {
                    transport.start_range(offset + length);
                }
                // Slices end at the boundaries of records.
                let slice_length = length.min(max_length - offset % MAX_PLAINTEXT_LENGTH as u64);
                transport.splice_slice(
                    self.stream,
                    self.pin.clone(),
                    offset,
                    slice_length,
                    context,
                );
                self.is_range_started = slice_length < length;
                if self.is_range_started {
                    let (offset, length) = (offset + slice_length, length - slice_length);
                    self.parts.push_front(Part::Range { offset, length });
                }
            }
        }
        transport.get_queued_length() - queued_length
    }
}

pub(super) struct OriginBody {
    source: Source,
    is_loading: bool,
    /// False while the client's share has no room for a window beyond [`FREE_BODY_WINDOW`].
    has_window_reservation: bool,
    permit: Option<BodyPermit>,
    /// One for each rule that limits the rate. [`Source::Splices`] requires one.
    pub pacers: Box<[Allowance]>,
    /// The passthrough budget or the client's rate is used up. The next tick tries again.
    pub is_waiting_for_budget: bool,
    /// The connection closes after this body.
    pub is_last: bool,
}

impl OriginBody {
    pub fn from_blob(pin: BlobPin, parts: Vec<Part>, permit: Option<BodyPermit>) -> Self {
        let source = Source::Blob {
            pin,
            parts: parts.into(),
            content: Bytes::new(),
        };
        Self::new(source, permit)
    }

    pub fn from_listing(listing: Box<ListingBody>, permit: Option<BodyPermit>) -> Self {
        Self::new(Source::Listing(listing, Bytes::new()), permit)
    }

    pub fn from_splices(stream: StreamId, pin: BlobPin, parts: Vec<Part>) -> Self {
        let splices = Splices {
            stream,
            pin,
            parts: parts.into(),
            is_range_started: false,
        };
        Self::new(Source::Splices(splices), None)
    }

    fn new(source: Source, permit: Option<BodyPermit>) -> Self {
        Self {
            source,
            is_loading: false,
            has_window_reservation: true,
            permit,
            pacers: Box::default(),
            is_waiting_for_budget: false,
            is_last: false,
        }
    }

    pub fn is_ready(&self, transport: &Transport) -> bool {
        let window = match self.has_window_reservation {
            true => (transport.get_drained_length() / 2).clamp(MIN_WINDOW, MAX_WINDOW),
            false => FREE_BODY_WINDOW,
        };
        !self.is_loading && !self.is_waiting_for_budget && transport.get_undrained_length() < window
    }

    fn is_finished(&self) -> bool {
        match &self.source {
            Source::Listing(listing, rest) => listing.is_finished() && rest.is_empty(),
            Source::Blob { parts, .. } | Source::Splices(Splices { parts, .. }) => parts.is_empty(),
        }
    }

    /// Returns `None` if the content has to be loaded first.
    fn take_slice(&mut self, max_length: u64, token: u64, handle: &mut TagHandle) -> Option<Bytes> {
        let (pin, parts, content) = match &mut self.source {
            Source::Listing(listing, rest) => {
                if rest.is_empty() {
                    *rest = read_cached(|| listing.render_slice()).ok()?.into();
                }
                return Some(rest.split_to(rest.len().min(max_length as usize)));
            }
            Source::Blob {
                pin,
                parts,
                content,
            } => (pin, parts, content),
            Source::Splices(_) => return None,
        };
        let slice = match &mut parts[0] {
            Part::Text { text } => mem::take(text).into(),
            Part::Range { offset, length } => {
                if content.is_empty() {
                    *content = handle.read_content(token, pin, *offset)?;
                }
                let slice_length = max_length.min(*length).min(content.len() as u64);
                let slice = content.split_to(slice_length as usize);
                (*offset, *length) = (*offset + slice_length, *length - slice_length);
                if *length > 0 {
                    return Some(slice);
                }
                slice
            }
        };
        parts.pop_front();
        *content = Bytes::new();
        Some(slice)
    }

    fn set_content(&mut self, new_content: Bytes) {
        if let Source::Blob { content, .. } = &mut self.source {
            *content = new_content;
        }
    }
}

impl Established {
    /// Measures or sends one slice, or resumes a pipeline.
    pub fn run_body(&mut self, token: u64, context: &mut Context) -> Transition {
        match mem::replace(&mut self.phase, Phase::IDLE) {
            Phase::Measuring(response) => self.continue_measuring(*response, context)?,
            Phase::Sending(body) => self.send_slice(body, token, context)?,
            Phase::Backlogged => {}
            phase => self.phase = phase,
        }
        Ok(())
    }

    fn send_slice(
        &mut self,
        mut body: Box<OriginBody>,
        token: u64,
        context: &mut Context,
    ) -> Transition {
        let allowance =
            (body.permit.as_mut()).map_or(u64::MAX, |permit| permit.get_allowance(context.now));
        let allowance = (body.pacers.iter()).fold(allowance, |allowance, pacer| {
            allowance.min(pacer.get_slice_length(context.now))
        });
        let slice_length = (context.peer.share.get_max_fill_length() as u64)
            .clamp(MIN_GRANT_LENGTH as u64, MAX_SLICE_LENGTH);
        let (mut length, mut spliced_length) = (0, 0);
        body.has_window_reservation = !matches!(body.source, Source::Blob { .. })
            || self.unread.try_reserve_body(
                &self.client,
                self.transport.get_queued_length(),
                self.transport.get_drained_length(),
            );
        if allowance == 0 || !body.has_window_reservation {
            body.is_waiting_for_budget = allowance == 0;
        } else if let Source::Splices(splices) = &mut body.source {
            spliced_length = splices.queue_slice(allowance, &mut self.transport, context);
        } else if let Some(slice) = body.take_slice(
            allowance.min(slice_length),
            token,
            &mut context.environment.handle,
        ) {
            self.catalog_reads.record_success();
            length = slice.len();
            if length > 0 {
                self.transport.write(slice, context);
            }
            if let Some(permit) = &mut body.permit {
                permit.record_sent(length as u64, context.now);
            }
        } else if let Source::Listing(listing, _) = &body.source {
            match self.prefetch_slice(listing) {
                Ok(()) => {}
                Err(Refusal::CatalogReads) => body.is_waiting_for_budget = true,
                Err(refusal) => return abort(refusal.as_str()),
            }
        } else {
            body.is_loading = true;
        }
        if let paced_length @ 1.. = length as u64 + spliced_length {
            for pacer in &mut body.pacers {
                pacer.record_slice(paced_length, context.now);
            }
        }
        if !body.is_ready(&self.transport) {
            // A slow client must not keep content in memory after the cache has evicted it.
            body.set_content(Bytes::new());
        }
        if !body.is_finished() {
            self.phase = Phase::Sending(body);
        } else {
            self.outcomes.set_end(self.transport.get_queued_length());
            self.announce_body_end(context);
            if body.is_last {
                self.start_closing(Alert::CloseNotify, context);
            }
        }
        context.peer.share.charge_body(length);
        Ok(())
    }

    /// Receives the content that `run_body` found missing from memory.
    pub fn handle_content(&mut self, content: Bytes) {
        if let Phase::Sending(body) = &mut self.phase {
            body.is_loading = false;
            body.set_content(content);
        }
    }
}
