//! A worker's interface to the tagging service.

use std::{
    collections::VecDeque,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use prometheus::{IntCounter, register_int_counter};
use rustc_hash::FxHashSet;
use slotmap::{SecondaryMap, SlotMap};
use splitkey_link::frame::Attach;
use splitkey_record::{
    ContentType, RecordTagger, Reservation, TagBatch, count_records, split_into_records,
};
use splitkey_store::{BlobPin, BlobRef};

use super::{
    CHUNK_SIZE, Capacity, Commitment, ContentError, DescriptorTable, DescriptorUse, ReservePermit,
    ResponseSummary, Source, Tagging,
    mailbox::{Mailbox, Message, StreamEvent, Wakers},
    read_queue::ReadQueue,
    scheduler::Lateness,
    stream::{Context, Fragment, Output, SequenceSource, Stream},
    task::{ReadTask, Requester},
    waste::WasteReporter,
};

/// One call of [`TagHandle::run`] takes no more fragments once it has this many bytes: about 0.2 ms.
const BATCH_SIZE: u64 = 2 * CHUNK_SIZE;
/// A stream yields to the others once it has added this many bytes to a batch.
const TURN_SIZE: u64 = CHUNK_SIZE / 2;
const SOURCE_SAMPLE_COUNT: u64 = 16;
/// About the most that a queued response costs its worker: a load and its tags.
const MAX_RESPONSE_DURATION: Duration = Duration::from_millis(1);
/// The same without a load and without a body. Each byte adds a nanosecond.
const MIN_RESPONSE_DURATION: Duration = Duration::from_micros(100);

static TAGGED_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_tagged_bytes_total",
        "Plaintext bytes whose tags were queued for edges, whether or not a client received them"
    )
    .expect("the metric name is unique")
});

/// Receives a handle's output. `token` is the value that the caller gave for the connection.
pub trait TagSink {
    /// One record whose plaintext the edge does not have.
    fn on_literal(&mut self, token: u64, content_type: ContentType, plaintext: &[u8], tag: &[u8]);
    /// At most 1 MiB of a blob, with one tag for each of its records. If `can_wait`, the edge does
    /// not need them before its next credit.
    fn on_splice(
        &mut self,
        token: u64,
        blob: BlobRef,
        offset: u64,
        length: u32,
        tags: &[u8],
        can_wait: bool,
    );
    /// Everything that was pushed to the stream has been emitted.
    fn on_idle(&mut self, token: u64);
    /// The stream can emit nothing more, not even an alert, and must be closed.
    fn on_failure(&mut self, token: u64, error: &ContentError);
    /// The result of a [`TagHandle::read_content`] that returned `None`.
    fn on_content(&mut self, token: u64, offset: u64, result: Result<Bytes, ContentError>);
}

slotmap::new_key_type! {
    /// Valid from [`TagHandle::open_link`] until [`TagHandle::close_link`].
    pub struct LinkId;
    struct StreamKey;
}

/// Never reused: calls with the identifier of a closed stream have no effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamId {
    link_id: LinkId,
    key: StreamKey,
}

/// A stream that emits the rest of a descriptor's records.
pub struct AttachedStream {
    pub id: StreamId,
    /// The plaintext length of those records.
    pub length: u64,
    /// The end offset of each blob range among them.
    pub range_ends: VecDeque<u64>,
}

/// A link's streams that wait for their handle or for a load.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    pub stream_count: u32,
    /// The worker's time that they may need.
    pub duration: Duration,
}

struct Link {
    scheduler_index: usize,
    is_paused: bool,
    lateness: Arc<Lateness>,
    streams: SlotMap<StreamKey, Stream>,
    ready_streams: VecDeque<StreamId>,
    /// The streams that wait for a load.
    loading_streams: FxHashSet<StreamKey>,
}

/// Tags the output of one worker's connections and emits it in sequence order.
pub struct TagHandle {
    tagging: Tagging,
    mailbox: Arc<Mailbox>,
    read_queue: ReadQueue,
    links: SlotMap<LinkId, Link>,
    /// The links with ready streams, which take turns so that no edge can delay the others.
    ready_links: VecDeque<LinkId>,
    needs_messages: bool,
    /// A stream has begun to wait for a load since [`Self::take_backlog_hint`].
    has_new_load: bool,
    waste_reporter: WasteReporter,
    /// The current batch, kept between calls for its capacity.
    fragments: Vec<Fragment>,
    reservations: Vec<Reservation>,
    splice_tags: Vec<u8>,
}

impl TagHandle {
    pub(super) fn new(tagging: Tagging, wakers: Wakers) -> Self {
        LazyLock::force(&TAGGED_BYTES);
        Self {
            tagging,
            mailbox: Arc::new(Mailbox::new(wakers)),
            read_queue: ReadQueue::default(),
            links: SlotMap::with_key(),
            ready_links: VecDeque::new(),
            needs_messages: false,
            has_new_load: false,
            waste_reporter: WasteReporter::default(),
            fragments: Vec::new(),
            reservations: Vec::new(),
            splice_tags: Vec::new(),
        }
    }

    /// All links with the same `edge_name`, on any handle, have one share of the scheduler.
    pub fn open_link(&mut self, edge_name: &str) -> LinkId {
        let lateness = Arc::<Lateness>::default();
        let mut scheduler = self.tagging.shared.scheduler.lock();
        self.links.insert(Link {
            scheduler_index: scheduler.add_link(edge_name, Arc::clone(&lateness)),
            is_paused: false,
            lateness,
            streams: SlotMap::with_key(),
            ready_streams: VecDeque::new(),
            loading_streams: FxHashSet::default(),
        })
    }

    /// Closes a link and its remaining streams.
    pub fn close_link(&mut self, link_id: LinkId) {
        let shared = &self.tagging.shared;
        let Some(link) = self.links.remove(link_id) else {
            return;
        };
        for (_, mut stream) in link.streams {
            stream.cancel_work(shared);
        }
        self.ready_links.retain(|id| *id != link_id);
        shared.scheduler.lock().remove_link(link.scheduler_index);
    }

    /// Stops or resumes the scheduler's work for a link. Tasks in progress and inline work continue.
    pub fn set_link_paused(&mut self, link_id: LinkId, is_paused: bool) {
        let link = &mut self.links[link_id];
        if std::mem::replace(&mut link.is_paused, is_paused) != is_paused {
            (self.tagging.shared).update_scheduler(|scheduler| {
                scheduler.set_link_paused(link.scheduler_index, is_paused)
            });
        }
    }

    /// Returns how far the link's next sweep that can delay content from `source` is past its virtual
    /// finish time.
    pub fn get_lateness(&self, link_id: LinkId, source: Source) -> Duration {
        Duration::from_millis(self.links[link_id].lateness.get_milliseconds(source).into())
    }

    /// Judges by a few evenly spaced chunks of `blob`.
    pub fn predict_source(&self, blob: BlobRef) -> Source {
        let cache = &self.tagging.shared.cache;
        let mut offsets = (0..SOURCE_SAMPLE_COUNT)
            .map(|index| blob.size / (2 * SOURCE_SAMPLE_COUNT) * (2 * index + 1));
        if offsets.all(|offset| cache.contains_chunk(blob, offset - offset % CHUNK_SIZE)) {
            Source::Memory
        } else {
            Source::Disk
        }
    }

    /// Sums the link's downloads that need more bulk tags.
    pub fn measure_commitment(&self, link_id: LinkId, now: Instant) -> Commitment {
        let mut sum = Commitment::default();
        for stream in self.links[link_id].streams.values() {
            sum += stream.get_commitment(now);
        }
        sum
    }

    /// Returns the bytes per second that the origin can tag, in the unit of [`Commitment`].
    pub fn measure_capacity(&self, source: Source, now: Instant) -> Capacity {
        let meter = &mut self.tagging.shared.capacity_meters.lock()[source as usize];
        if (self.links.values()).any(|link| link.lateness.get_milliseconds(source) > 0) {
            meter.late_at = Some(now);
        }
        meter.measure_capacity(now)
    }

    /// Returns the backlog of each link that has one. A chunk that several streams await is one load.
    pub fn estimate_backlogs(&self) -> SecondaryMap<LinkId, Backlog> {
        let (mut backlogs, mut chunks) = (SecondaryMap::new(), FxHashSet::default());
        for (link_id, link) in &self.links {
            let keys = (link.ready_streams.iter().map(|id| &id.key)).chain(&link.loading_streams);
            let mut backlog = Backlog::default();
            for stream in keys.filter_map(|key| link.streams.get(*key)) {
                let needs_load =
                    (stream.get_awaited_chunk()).is_some_and(|chunk| chunks.insert(chunk));
                let tag_duration = Duration::from_nanos(stream.get_unemitted_length());
                backlog.stream_count += 1;
                backlog.duration += match needs_load {
                    true => MAX_RESPONSE_DURATION,
                    false => (MIN_RESPONSE_DURATION + tag_duration).min(MAX_RESPONSE_DURATION),
                };
            }
            if backlog.stream_count > 0 {
                backlogs.insert(link_id, backlog);
            }
        }
        backlogs
    }

    /// Returns false only if no link has a queued stream that it lacked at the last call.
    pub fn take_backlog_hint(&mut self) -> bool {
        std::mem::take(&mut self.has_new_load) || !self.ready_links.is_empty()
    }

    pub fn open_stream(&mut self, tagger: RecordTagger, link_id: LinkId, token: u64) -> StreamId {
        self.insert_stream(SequenceSource::Open(tagger), link_id, token)
    }

    fn insert_stream(
        &mut self,
        sequences: SequenceSource,
        link_id: LinkId,
        token: u64,
    ) -> StreamId {
        let create_id = |key| StreamId { link_id, key };
        let streams = &mut self.links[link_id].streams;
        create_id(streams.insert_with_key(|key| Stream::new(create_id(key), token, sequences)))
    }

    pub fn get_descriptors(&self) -> &DescriptorTable {
        self.tagging.get_descriptors()
    }

    pub fn get_min_takeover_size(&self) -> u64 {
        self.tagging.shared.config.min_takeover_size.as_u64()
    }

    /// Consumes the stream's tagger into a descriptor whose record 0 is the next that the stream
    /// emits. Returns `None`, and changes nothing, unless the unemitted output has content of exactly
    /// one blob and ends with close_notify, and the client's share of the table has room.
    pub fn seal_stream(
        &mut self,
        id: StreamId,
        summary: ResponseSummary,
        now: Instant,
    ) -> Option<DescriptorUse> {
        let table = self.tagging.get_descriptors();
        let stream = find_stream(&mut self.links, id).filter(|_| table.has_room(&summary))?;
        Some(table.add_descriptor(stream.seal(summary)?, now))
    }

    /// Copies the next `length` bytes that the stream emits into an open descriptor. Returns `None` unless
    /// they are whole outputs with content of exactly one blob, and the client's share of the table has room.
    pub fn share_output(
        &mut self,
        id: StreamId,
        summary: ResponseSummary,
        length: u64,
        now: Instant,
    ) -> Option<DescriptorUse> {
        let table = self.tagging.get_descriptors();
        let stream = find_stream(&mut self.links, id).filter(|_| table.has_room(&summary))?;
        Some(table.add_descriptor(stream.share(summary, length)?, now))
    }

    /// Opens a stream of the records that `request` asks for, or returns `None` if its `record_index`
    /// is out of range. The stream's credits include its `queued_length`.
    pub fn attach_stream(
        &mut self,
        descriptor: &DescriptorUse,
        request: &Attach,
        link_id: LinkId,
        token: u64,
        now: Instant,
    ) -> Option<AttachedStream> {
        let (reservation, outputs) = (descriptor.get_descriptor())
            .resume_at(request.record_index, &descriptor.pin_blob())?;
        let id = self.insert_stream(SequenceSource::Sealed(reservation), link_id, token);
        let range_ends = outputs.iter().filter_map(|output| match output {
            Output::Blob { range, .. } => Some(range.end),
            Output::Literal(..) => None,
        });
        let attached = AttachedStream {
            id,
            length: outputs.iter().map(Output::get_length).sum(),
            range_ends: range_ends.collect(),
        };
        self.links[link_id].streams[id.key].resume(outputs, request, now);
        self.mark_ready(id);
        Some(attached)
    }

    /// Lets the stream's tags run further ahead by what its client may drain in one round trip.
    pub fn set_burst_length(&mut self, id: StreamId, burst_length: u64) {
        if let Some(stream) = find_stream(&mut self.links, id) {
            stream.meter.burst_length = burst_length;
        }
    }

    /// Returns what the stream's client will probably drain in the next 3 s.
    pub fn predict_drained_length(&self, id: StreamId, now: Instant) -> u64 {
        let stream = (self.links.get(id.link_id)).and_then(|link| link.streams.get(id.key));
        stream.map_or(0, |stream| stream.meter.predict_drained_length(now))
    }

    /// Charges the stream's outage reserve to `permit`, and keeps it within what that grants.
    pub fn limit_outage_reserve(&mut self, id: StreamId, permit: Box<dyn ReservePermit>) {
        if let Some(stream) = find_stream(&mut self.links, id) {
            stream.set_permit(permit);
        }
    }

    /// Records that the client will drain no more. Do not call it for a download that continues at
    /// another origin, since that uses the tags which the edge holds.
    pub fn report_client_close(&mut self, id: StreamId, now: Instant) {
        let shared = &self.tagging.shared;
        if let Some(stream) = find_stream(&mut self.links, id)
            && let Some(abort) = stream.describe_abort(shared)
        {
            (self.waste_reporter).record_abort(abort, &shared.waste_limiter, now);
        }
    }

    /// Discards the stream's key and the output that it has not emitted.
    pub fn close_stream(&mut self, id: StreamId) {
        if let Some(stream) = find_stream(&mut self.links, id) {
            stream.cancel_work(&self.tagging.shared);
            let link = &mut self.links[id.link_id];
            link.streams.remove(id.key);
            link.loading_streams.remove(&id.key);
        }
    }

    /// Queues application data of any length. Literals do not wait for credits.
    pub fn push_literal(&mut self, id: StreamId, plaintext: impl Into<Bytes>) {
        self.push_output(
            id,
            Output::Literal(ContentType::ApplicationData, plaintext.into()),
        );
    }

    /// Gives the stream its link's next turn, if it is the one that became ready last.
    pub fn prioritize_stream(&mut self, id: StreamId) {
        let ready_streams = &mut self.links[id.link_id].ready_streams;
        if ready_streams.back() == Some(&id) {
            ready_streams.rotate_right(1);
        }
    }

    pub fn push_alert(&mut self, id: StreamId, alert: [u8; 2]) {
        self.push_output(
            id,
            Output::Literal(ContentType::Alert, Bytes::copy_from_slice(&alert)),
        );
    }

    /// Queues `length` bytes of a blob, which stays pinned until they are drained.
    pub fn push_blob_range(&mut self, id: StreamId, pin: BlobPin, offset: u64, length: u64) {
        let (range, size) = (offset..offset + length, pin.blob().size);
        assert!(
            range.end <= size,
            "range {range:?} exceeds blob size {size}"
        );
        self.push_output(
            id,
            Output::Blob {
                pin,
                range,
                is_started: false,
            },
        );
    }

    fn push_output(&mut self, id: StreamId, output: Output) {
        if let Some(stream) = find_stream(&mut self.links, id) {
            stream.push_output(output);
            self.mark_ready(id);
        }
    }

    /// Records the edge's claim that the client has drained `drained` plaintext bytes in all.
    /// Claims that go backwards or exceed the emitted bytes are clamped.
    pub fn report_drained(&mut self, id: StreamId, drained: u64, now: Instant) {
        if let Some(stream) = find_stream(&mut self.links, id) {
            let (shared, previous_length) = (&self.tagging.shared, stream.get_drained_length());
            self.needs_messages |= stream.handle_credit(drained, shared, now);
            let new_length = stream.get_drained_length() - previous_length;
            (self.waste_reporter).record_drained(new_length, &shared.waste_limiter, now);
            if stream.has_inline_work() {
                self.mark_ready(id);
            }
        }
    }

    /// Tells whether closing the stream would unpin a blob that the edge may still have to fetch.
    pub fn has_undrained_content(&mut self, id: StreamId) -> bool {
        find_stream(&mut self.links, id).is_some_and(|stream| stream.has_undrained_content())
    }

    /// Returns verified bytes from `offset` to the next multiple of 256 KiB or the blob's end. On a
    /// cache miss it returns `None`, and [`TagSink::on_content`] delivers them later.
    pub fn read_content(&mut self, token: u64, pin: &BlobPin, offset: u64) -> Option<Bytes> {
        let size = pin.blob().size;
        assert!(
            offset < size,
            "offset {offset} is not below blob size {size}"
        );
        let content = self.tagging.shared.cache.get_content(pin.blob(), offset);
        if content.is_none() {
            self.tagging.shared.submit_read(ReadTask {
                pin: pin.clone(),
                offset,
                mailbox: Arc::clone(&self.mailbox),
                requester: Requester::Passthrough { token },
                permit: None,
            });
        }
        content
    }

    /// Emits background results and one batch of inline work. Call it after each round of input and
    /// after each wake-up, and then [`Tagging::wake_threads`]. Returns true if more work is ready.
    pub fn run(&mut self, now: Instant, sink: &mut impl TagSink) -> bool {
        let mut tagged_length = 0;
        if std::mem::take(&mut self.needs_messages) || self.mailbox.is_notified() {
            for message in self.mailbox.take_messages() {
                match message {
                    Message::Content {
                        token,
                        offset,
                        result,
                    } => sink.on_content(token, offset, result),
                    Message::Stream(id, event) => {
                        tagged_length += self.handle_event(id, event, sink)
                    }
                }
            }
        }
        if !self.ready_links.is_empty() {
            let mut idle_tokens = Vec::new();
            tagged_length += self.collect_fragments(now, &mut idle_tokens);
            self.emit_fragments(sink);
            idle_tokens
                .into_iter()
                .for_each(|token| sink.on_idle(token));
        }
        self.read_queue.submit_tasks(&self.tagging.shared, |id| {
            (self.links.get(id.link_id)).is_some_and(|link| link.streams.contains_key(id.key))
        });
        if tagged_length > 0 {
            TAGGED_BYTES.inc_by(tagged_length);
        }
        !self.ready_links.is_empty()
    }

    /// Returns the plaintext length that it emitted.
    fn handle_event(&mut self, id: StreamId, event: StreamEvent, sink: &mut impl TagSink) -> u64 {
        let Some(stream) = find_stream(&mut self.links, id) else {
            return 0;
        };
        let shared = &self.tagging.shared;
        let mut emitted_length = 0;
        match event {
            StreamEvent::Loaded(content) => stream.handle_loaded(content),
            StreamEvent::Tagged(tagged) => {
                emitted_length = stream.handle_tagged(tagged, shared, sink)
            }
            StreamEvent::Failed(error) => {
                if stream.cancel_work(shared) {
                    sink.on_failure(stream.token, &error);
                }
            }
        }
        if stream.has_inline_work() || stream.is_idle() {
            self.mark_ready(id);
        }
        self.links[id.link_id].loading_streams.remove(&id.key);
        emitted_length
    }

    fn mark_ready(&mut self, id: StreamId) {
        let link = &mut self.links[id.link_id];
        if !std::mem::replace(&mut link.streams[id.key].is_queued, true) {
            if link.ready_streams.is_empty() {
                self.ready_links.push_back(id.link_id);
            }
            link.ready_streams.push_back(id);
        }
    }

    /// Fills the batch from the ready streams and returns its plaintext length.
    fn collect_fragments(&mut self, now: Instant, idle_tokens: &mut Vec<u64>) -> u64 {
        let mut batch_length = 0;
        while batch_length < BATCH_SIZE
            && let Some(link_id) = self.ready_links.pop_front()
        {
            let link = &mut self.links[link_id];
            let id = link
                .ready_streams
                .pop_front()
                .expect("a ready link has a ready stream");
            if !link.ready_streams.is_empty() {
                self.ready_links.push_back(link_id);
            }
            let context = Context {
                shared: &self.tagging.shared,
                mailbox: &self.mailbox,
                read_queue: &self.read_queue,
                link_index: link.scheduler_index,
                now,
            };
            let Some(stream) = find_stream(&mut self.links, id) else {
                continue;
            };
            stream.is_queued = false;
            let turn_end = batch_length + TURN_SIZE;
            while batch_length < turn_end
                && let Some((fragment, reservation)) = stream.take_fragment(context)
            {
                batch_length += fragment.plaintext.len() as u64;
                self.fragments.push(fragment);
                self.reservations.push(reservation);
            }
            if stream.is_idle() {
                idle_tokens.push(stream.token);
            } else if stream.is_loading() {
                self.links[link_id].loading_streams.insert(id.key);
                self.has_new_load = true;
            } else if batch_length >= turn_end {
                self.mark_ready(id);
            }
        }
        batch_length
    }

    fn emit_fragments(&mut self, sink: &mut impl TagSink) {
        let record_count: u64 = self
            .fragments
            .iter()
            .map(|fragment| count_records(fragment.range.clone()))
            .sum();
        let mut batch = TagBatch::with_capacity(record_count as usize);
        for (fragment, reservation) in self.fragments.iter().zip(&mut self.reservations) {
            for (slot, plaintext) in reservation.take_slots().zip(split_fragment(fragment)) {
                batch.push(slot, fragment.content_type, plaintext);
            }
        }
        let mut tags = batch.sign();
        for fragment in &self.fragments {
            let records = split_fragment(fragment).zip(&mut tags);
            if let Some(blob) = fragment.blob {
                self.splice_tags.clear();
                records.for_each(|(_, tag)| self.splice_tags.extend_from_slice(tag));
                let length = fragment.plaintext.len() as u32;
                sink.on_splice(
                    fragment.token,
                    blob,
                    fragment.range.start,
                    length,
                    &self.splice_tags,
                    false,
                );
            } else {
                for (plaintext, tag) in records {
                    sink.on_literal(fragment.token, fragment.content_type, plaintext, tag);
                }
            }
        }
        drop(tags);
        self.fragments.clear();
        self.reservations.clear();
    }
}

impl Drop for TagHandle {
    fn drop(&mut self) {
        let link_ids: Vec<_> = self.links.iter().map(|(index, _)| index).collect();
        link_ids
            .into_iter()
            .for_each(|link_id| self.close_link(link_id));
    }
}

fn find_stream(links: &mut SlotMap<LinkId, Link>, id: StreamId) -> Option<&mut Stream> {
    links.get_mut(id.link_id)?.streams.get_mut(id.key)
}

/// Returns the plaintext of each record of `fragment`.
fn split_fragment(fragment: &Fragment) -> impl Iterator<Item = &[u8]> {
    let start = fragment.range.start;
    split_into_records(fragment.range.clone()).map(move |record| {
        &fragment.plaintext[(record.start - start) as usize..(record.end - start) as usize]
    })
}
