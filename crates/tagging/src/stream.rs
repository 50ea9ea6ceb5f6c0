//! One connection's queue of output, which is tagged and emitted in sequence order.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use bytes::Bytes;
use splitkey_link::{frame::Attach, release_spare_capacity};
use splitkey_record::{
    CHUNK_LENGTH, ContentType, MacAlgorithm, RecordTagger, Reservation, count_records,
};
use splitkey_store::{BlobPin, BlobRef};

use super::{
    CHUNK_SIZE, Commitment, INLINE_LIMIT, StreamId, TagSink, TaggingState,
    demand::{Demand, DrainMeter, ReservePermit},
    descriptor::{CLOSE_NOTIFY, Descriptor, Part, ResponseSummary, count_all_records},
    mailbox::{Mailbox, Recipient, TaggedRange},
    read_queue::ReadQueue,
    scheduler::Download,
    task::{ReadTask, Requester},
    waste::{Abort, ClientGroup},
};

/// With this many undrained blob ranges, a stream waits for a credit before it starts another.
const MAX_UNDRAINED_RANGE_COUNT: usize = 1024;

pub(super) enum Output {
    Literal(ContentType, Bytes),
    Blob {
        pin: BlobPin,
        range: Range<u64>,
        is_started: bool,
    },
}

impl Output {
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Literal(_, plaintext) => plaintext.len() as u64,
            Self::Blob { range, .. } => range.end - range.start,
        }
    }
}

pub(super) enum SequenceSource {
    Open(RecordTagger),
    /// Exactly the sequence numbers of the queued output, to which nothing can be added.
    Sealed(Reservation),
}

impl SequenceSource {
    fn get_algorithm(&self) -> MacAlgorithm {
        match self {
            Self::Open(tagger) => tagger.algorithm(),
            Self::Sealed(reservation) => reservation.algorithm(),
        }
    }

    fn reserve(&mut self, record_count: u64) -> Reservation {
        match self {
            Self::Open(tagger) => tagger.reserve(record_count),
            Self::Sealed(reservation) => reservation.split_to(record_count),
        }
    }
}

/// At most one chunk of a stream's plaintext, with its sequence numbers, for the worker to tag.
pub(super) struct Fragment {
    pub token: u64,
    pub content_type: ContentType,
    /// `None` for a literal.
    pub blob: Option<BlobRef>,
    /// The blob offsets of `plaintext`. A literal's range starts at 0.
    pub range: Range<u64>,
    pub plaintext: Bytes,
}

/// What a stream needs of its handle.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub shared: &'a TaggingState,
    pub mailbox: &'a Arc<Mailbox>,
    pub read_queue: &'a ReadQueue,
    pub link_index: usize,
    pub now: Instant,
}

enum State {
    /// The worker can take the next fragment; it may hold that fragment's content from a load.
    Inline(Option<Bytes>),
    Loading,
    Scheduled(Box<ScheduledRange>),
    /// Reserved sequence numbers may be unused, so nothing more can be sent.
    Failed,
}

/// A range that the scheduler's threads tag, in any order.
struct ScheduledRange {
    blob: BlobRef,
    unemitted: Range<u64>,
    /// Tags from this offset on can wait for the next credit.
    deferrable_offset: u64,
    download_index: usize,
    recipient: Arc<Recipient>,
    /// Results that arrived before their predecessors, by start offset.
    reorder_buffer: BTreeMap<u64, TaggedRange>,
}

pub(super) struct Stream {
    pub id: StreamId,
    pub token: u64,
    pub is_queued: bool,
    sequences: SequenceSource,
    outputs: VecDeque<Output>,
    state: State,
    /// Plaintext bytes emitted so far.
    position: u64,
    /// Plaintext bytes pushed so far.
    queued_length: u64,
    drained_length: u64,
    pub meter: DrainMeter,
    /// Without one, only the configuration limits the outage reserve.
    permit: Option<Box<dyn ReservePermit>>,
    client_group: ClientGroup,
    /// The end position and pin of each blob range whose content the edge may still have to fetch.
    undrained_pins: VecDeque<(u64, BlobPin)>,
}

/// Returns `meter`'s demand, with the outage reserve that `permit` allows.
fn get_demand(
    meter: &DrainMeter,
    permit: &Option<Box<dyn ReservePermit>>,
    shared: &TaggingState,
) -> Demand {
    let mut demand = meter.get_demand(&shared.config);
    if let Some(permit) = permit {
        demand.outage_reserve = demand.outage_reserve.min(permit.get_max_length());
    }
    demand
}

impl Stream {
    pub fn new(id: StreamId, token: u64, sequences: SequenceSource) -> Self {
        let mut meter = DrainMeter::default();
        meter.has_long_tags = sequences.get_algorithm() == MacAlgorithm::Sha256;
        Self {
            id,
            token,
            is_queued: false,
            sequences,
            outputs: VecDeque::new(),
            state: State::Inline(None),
            position: 0,
            queued_length: 0,
            drained_length: 0,
            meter,
            permit: None,
            client_group: ClientGroup::default(),
            undrained_pins: VecDeque::new(),
        }
    }

    pub fn set_permit(&mut self, permit: Box<dyn ReservePermit>) {
        self.client_group = ClientGroup::from_hash(permit.get_client_hash());
        self.permit = Some(permit);
    }

    pub fn get_drained_length(&self) -> u64 {
        self.drained_length
    }

    /// Returns `None` if the client has drained all output.
    pub fn describe_abort(&self, shared: &TaggingState) -> Option<Abort> {
        let remaining_length = self.queued_length - self.drained_length;
        (remaining_length > 0).then(|| Abort {
            group: self.client_group,
            wasted_lengths: (self.meter.predict_undrained_lengths(&shared.config))
                .map(|length| length.min(remaining_length)),
        })
    }

    /// Has no effect on a sealed stream.
    pub fn push_output(&mut self, output: Output) {
        if output.get_length() > 0 && matches!(self.sequences, SequenceSource::Open(_)) {
            self.queued_length += output.get_length();
            self.outputs.push_back(output);
        }
    }

    /// Gives a new sealed stream its output.
    pub fn resume(&mut self, outputs: VecDeque<Output>, request: &Attach, now: Instant) {
        self.position = request.queued_length;
        self.queued_length = self.position + outputs.iter().map(Output::get_length).sum::<u64>();
        // What another origin tagged is not charged to this one's budget.
        self.drained_length = self.position;
        self.outputs = outputs;
        let has_long_tags = self.meter.has_long_tags;
        self.meter = DrainMeter::for_attach(request, now);
        self.meter.has_long_tags = has_long_tags;
    }

    /// See [`super::TagHandle::seal_stream`]. The stream continues with the same records.
    pub fn seal(&mut self, summary: ResponseSummary) -> Option<Descriptor> {
        if !matches!(self.outputs.back()?, Output::Literal(ContentType::Alert, alert) if alert == CLOSE_NOTIFY)
        {
            return None;
        }
        let length = self.queued_length - self.position - CLOSE_NOTIFY.len() as u64;
        let (blob, parts, reserved_count) = self.list_unemitted_parts(length)?;
        let SequenceSource::Open(tagger) = &mut self.sequences else {
            return None;
        };
        let record_count = count_all_records(&parts, true);
        let rest = SequenceSource::Sealed(tagger.reserve(record_count - reserved_count));
        match std::mem::replace(&mut self.sequences, rest) {
            SequenceSource::Open(tagger) => {
                Descriptor::new(summary, tagger.seal(record_count), blob, parts, true)
            }
            SequenceSource::Sealed(_) => None,
        }
    }

    /// See [`super::TagHandle::share_output`]. Queued output is never changed or removed except by its
    /// emission, so the stream gives these sequence numbers the same plaintext, or none.
    pub fn share(&self, summary: ResponseSummary, length: u64) -> Option<Descriptor> {
        let SequenceSource::Open(tagger) = &self.sequences else {
            return None;
        };
        let (blob, parts, reserved_count) = self.list_unemitted_parts(length)?;
        let tagger = tagger.share(reserved_count, count_all_records(&parts, false));
        Descriptor::new(summary, tagger, blob, parts, false)
    }

    /// Lists the next `length` bytes, and counts their records that have a sequence number. Returns `None`
    /// unless they are whole outputs of application data that name exactly one blob.
    fn list_unemitted_parts(&self, mut length: u64) -> Option<(BlobRef, Vec<Part>, u64)> {
        let (mut blob, mut parts, mut reserved_count) = (None, Vec::new(), 0);
        match &self.state {
            State::Scheduled(scheduled) => {
                let range = scheduled.unemitted.clone();
                length = length.checked_sub(range.end - range.start)?;
                (blob, reserved_count) = (Some(scheduled.blob), count_records(range.clone()));
                parts.push(Part::Content(range));
            }
            State::Inline(_) | State::Loading => {}
            State::Failed => return None,
        }
        let mut outputs = self.outputs.iter();
        while length > 0 {
            let output = outputs.next()?;
            length = length.checked_sub(output.get_length())?;
            match output {
                Output::Literal(ContentType::ApplicationData, plaintext) => {
                    parts.push(Part::Literal(plaintext[..].into()));
                }
                Output::Blob {
                    pin,
                    range,
                    is_started,
                } if *blob.get_or_insert(pin.blob()) == pin.blob() => {
                    match parts.last_mut() {
                        // The tail of the scheduled range, which ends at a record boundary.
                        Some(Part::Content(scheduled)) if *is_started => scheduled.end = range.end,
                        _ => parts.push(Part::Content(range.clone())),
                    }
                }
                Output::Literal(ContentType::Alert, _) | Output::Blob { .. } => return None,
            }
        }
        Some((blob?, parts, reserved_count))
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Inline(_)) && self.outputs.is_empty()
    }

    pub fn get_commitment(&self, now: Instant) -> Commitment {
        // An attached stream is scheduled only when the edge's queue needs it.
        let has_bulk_work = matches!(self.state, State::Scheduled(_))
            || matches!(self.outputs.front(), Some(Output::Blob { range, .. }) if range.end - range.start > INLINE_LIMIT);
        if !has_bulk_work || self.meter.is_stalled(now) {
            return Commitment::default();
        }
        let rate = (self.meter).estimate_rate(self.position - self.drained_length, now);
        Commitment::for_download(self.sequences.get_algorithm(), rate).with_lengths(
            self.position - self.drained_length,
            self.queued_length.saturating_sub(self.position),
        )
    }

    pub fn is_loading(&self) -> bool {
        matches!(self.state, State::Loading)
    }

    /// Returns the blob and the index of the chunk whose load the stream waits for.
    pub fn get_awaited_chunk(&self) -> Option<(BlobRef, u64)> {
        match self.outputs.front().filter(|_| self.is_loading())? {
            Output::Blob { pin, range, .. } => Some((pin.blob(), range.start / CHUNK_SIZE)),
            Output::Literal(..) => None,
        }
    }

    pub fn get_unemitted_length(&self) -> u64 {
        self.queued_length - self.position
    }

    pub fn has_undrained_content(&self) -> bool {
        !self.undrained_pins.is_empty()
    }

    pub fn has_inline_work(&self) -> bool {
        matches!(self.state, State::Inline(_)) && !self.outputs.is_empty()
    }

    /// Returns the next fragment, which the caller must emit before it handles the stream's messages.
    /// Returns `None` if the stream is idle, or waits for a credit, a load or the scheduler.
    pub fn take_fragment(&mut self, context: Context<'_>) -> Option<(Fragment, Reservation)> {
        let State::Inline(loaded) = &mut self.state else {
            return None;
        };
        let (content_type, blob, start, plaintext, is_last) = match self.outputs.front_mut()? {
            Output::Literal(content_type, remaining) => {
                let plaintext = remaining.split_to(remaining.len().min(CHUNK_LENGTH));
                (*content_type, None, 0, plaintext, remaining.is_empty())
            }
            // The first fragment is always inline: it starts the response early and aligns the rest.
            Output::Blob {
                pin,
                range,
                is_started: true,
            } if range.end - range.start > INLINE_LIMIT => {
                let chunks = range.start..range.end - range.end % CHUNK_SIZE;
                let blob = pin.blob();
                range.start = chunks.end;
                if range.is_empty() {
                    self.finish_output(chunks.end - chunks.start);
                }
                self.schedule_range(blob, chunks, context);
                return None;
            }
            Output::Blob {
                pin,
                range,
                is_started,
            } => {
                // The end of a long range is inline too, and belongs to its outage reserve.
                let demand = get_demand(&self.meter, &self.permit, context.shared);
                let needs_credit = self.position >= demand.limit + demand.outage_reserve
                    || self.undrained_pins.len() >= MAX_UNDRAINED_RANGE_COUNT;
                // Loaded content holds one of the handle's read permits, so it never waits for the edge.
                if needs_credit && loaded.is_none() {
                    return None;
                }
                let (blob, offset) = (pin.blob(), range.start);
                let content = loaded
                    .take()
                    .or_else(|| context.shared.try_get_content(blob, offset));
                let Some(mut plaintext) = content else {
                    context.read_queue.push_task(ReadTask {
                        pin: pin.clone(),
                        offset,
                        mailbox: Arc::clone(context.mailbox),
                        requester: Requester::Stream(self.id),
                        permit: None,
                    });
                    self.state = State::Loading;
                    return None;
                };
                plaintext.truncate((range.end - offset).min(CHUNK_SIZE) as usize);
                range.start += plaintext.len() as u64;
                *is_started = true;
                (
                    ContentType::ApplicationData,
                    Some(blob),
                    offset,
                    plaintext,
                    range.is_empty(),
                )
            }
        };
        if is_last {
            self.finish_output(plaintext.len() as u64);
        }
        let range = start..start + plaintext.len() as u64;
        self.advance_position(plaintext.len() as u64);
        let reservation = self.sequences.reserve(count_records(range.clone()));
        Some((
            Fragment {
                token: self.token,
                content_type,
                blob,
                range,
                plaintext,
            },
            reservation,
        ))
    }

    fn advance_position(&mut self, length: u64) {
        self.position += length;
        if let Some(permit) = &mut self.permit {
            permit.set_undrained_length(self.position - self.drained_length);
        }
    }

    /// Removes the first output, which ends `length` bytes after the current position.
    fn finish_output(&mut self, length: u64) {
        if let Some(Output::Blob { pin, .. }) = self.outputs.pop_front() {
            self.undrained_pins.push_back((self.position + length, pin));
        }
        release_spare_capacity(&mut self.outputs);
    }

    /// Returns the demand for `range`, which starts at the current position.
    fn get_range_demand(&self, range: &Range<u64>, shared: &TaggingState) -> Demand {
        let demand = get_demand(&self.meter, &self.permit, shared);
        demand.convert_to_offsets(self.position, range.start)
    }

    fn schedule_range(&mut self, blob: BlobRef, range: Range<u64>, context: Context<'_>) {
        let demand = self.get_range_demand(&range, context.shared);
        let recipient = Arc::new(Recipient {
            mailbox: Arc::clone(context.mailbox),
            stream_id: self.id,
            urgent_offset: demand.urgent.into(),
        });
        let download = Download {
            blob,
            remaining: range.clone(),
            reservation: self.sequences.reserve(count_records(range.clone())),
            recipient: Arc::clone(&recipient),
            link_index: context.link_index,
            demand,
        };
        let download_index = (context.shared)
            .update_scheduler(|scheduler| scheduler.add_download(download, context.now));
        self.state = State::Scheduled(Box::new(ScheduledRange {
            blob,
            unemitted: range,
            deferrable_offset: demand.deferrable,
            download_index,
            recipient,
            reorder_buffer: BTreeMap::new(),
        }));
    }

    /// Returns true if the edge should have tags that may be waiting in the mailbox.
    pub fn handle_credit(&mut self, drained: u64, shared: &TaggingState, now: Instant) -> bool {
        let drained = drained.min(self.position);
        self.meter.record_credit(drained, now);
        self.meter.level = shared.waste_limiter.get_level(self.client_group);
        self.drained_length = self.drained_length.max(drained);
        if let Some(permit) = &mut self.permit {
            let reserve = self.meter.get_demand(&shared.config).outage_reserve;
            permit.set_undrained_length(self.position - self.drained_length);
            permit.resize(reserve.min(self.queued_length - self.drained_length), now);
        }
        while self
            .undrained_pins
            .pop_front_if(|(end, _)| *end <= drained)
            .is_some()
        {}
        release_spare_capacity(&mut self.undrained_pins);
        let State::Scheduled(scheduled) = &self.state else {
            return false;
        };
        let offset = scheduled.unemitted.start;
        let demand = self.get_range_demand(&scheduled.unemitted, shared);
        scheduled
            .recipient
            .urgent_offset
            .store(demand.urgent, Ordering::Relaxed);
        shared.update_scheduler(|scheduler| {
            scheduler.set_demand(scheduled.download_index, demand, now)
        });
        if let State::Scheduled(scheduled) = &mut self.state {
            scheduled.deferrable_offset = demand.deferrable;
        }
        offset < demand.add_outage_reserve().due
    }

    pub fn handle_loaded(&mut self, content: Bytes) {
        self.state = State::Inline(Some(content));
    }

    /// Emits the results that are next in order and returns their total plaintext length.
    pub fn handle_tagged(
        &mut self,
        tagged: TaggedRange,
        shared: &TaggingState,
        sink: &mut impl TagSink,
    ) -> u64 {
        let State::Scheduled(scheduled) = &mut self.state else {
            return 0;
        };
        let start = scheduled.unemitted.start;
        scheduled.reorder_buffer.insert(tagged.range.start, tagged);
        while let Some(TaggedRange { range, tags }) =
            scheduled.reorder_buffer.remove(&scheduled.unemitted.start)
        {
            let length = (range.end - range.start) as u32;
            let can_wait = range.start >= scheduled.deferrable_offset;
            sink.on_splice(
                self.token,
                scheduled.blob,
                range.start,
                length,
                &tags,
                can_wait,
            );
            scheduled.unemitted.start = range.end;
        }
        let emitted_length = scheduled.unemitted.start - start;
        if scheduled.unemitted.is_empty() {
            self.replace_state(State::Inline(None), shared);
        }
        self.advance_position(emitted_length);
        emitted_length
    }

    /// Cancels the stream's work for good. Returns false if it was already cancelled.
    pub fn cancel_work(&mut self, shared: &TaggingState) -> bool {
        let was_active = !matches!(self.state, State::Failed);
        self.replace_state(State::Failed, shared);
        was_active
    }

    fn replace_state(&mut self, state: State, shared: &TaggingState) {
        if let State::Scheduled(scheduled) = std::mem::replace(&mut self.state, state) {
            shared
                .scheduler
                .lock()
                .remove_download(scheduled.download_index);
        }
    }
}
