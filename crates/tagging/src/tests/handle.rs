//! Checks every record that handles emit against a sequential reference.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    os::unix::fs::FileExt,
    sync::{Arc, mpsc},
    task::{Wake, Waker},
    time::{Duration, Instant},
};

use bytes::Bytes;
use bytesize::ByteSize;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use splitkey_record::{ContentType, RecordTagger, TagBatch, split_into_records};
use splitkey_store::{BlobRef, BlobStore};

use super::create_tagger;
use crate::{
    CHUNK_SIZE, ContentError, LinkId, StreamId, TagHandle, TagSink, Tagging, TaggingConfig,
    cache::ChunkCache, scheduler::Queue,
};

const MIB: u64 = 1 << 20;

struct Fixture {
    _directory: tempfile::TempDir,
    store: BlobStore,
    contents: BTreeMap<BlobRef, Bytes>,
}

impl Fixture {
    fn new(sizes: &[u64]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(directory.path()).unwrap();
        let contents = sizes.iter().map(|&size| {
            let mut content = vec![0; size as usize];
            StdRng::seed_from_u64(size).fill(&mut content[..]);
            (store.insert(&content).unwrap(), content.into())
        });
        Self {
            contents: contents.collect(),
            store,
            _directory: directory,
        }
    }

    fn get_first_blob(&self) -> BlobRef {
        *self.contents.keys().next().unwrap()
    }
}

struct Client {
    id: StreamId,
    reference: RecordTagger,
    expected: VecDeque<(ContentType, Bytes)>,
    received: u64,
    credited: u64,
    is_idle: bool,
    has_failed: bool,
}

struct Checker<'a> {
    fixture: &'a Fixture,
    clients: BTreeMap<u64, Client>,
    contents: Vec<Result<Bytes, ContentError>>,
}

impl<'a> Checker<'a> {
    fn new(fixture: &'a Fixture) -> Self {
        Self {
            fixture,
            clients: BTreeMap::new(),
            contents: Vec::new(),
        }
    }

    fn open_client(&mut self, handle: &mut TagHandle, link: LinkId, token: u64) -> StreamId {
        let id = handle.open_stream(create_tagger(token), link, token);
        let client = Client {
            id,
            reference: create_tagger(token),
            expected: VecDeque::new(),
            received: 0,
            credited: 0,
            is_idle: false,
            has_failed: false,
        };
        self.clients.insert(token, client);
        id
    }

    fn get_client(&mut self, token: u64) -> &mut Client {
        self.clients
            .get_mut(&token)
            .expect("output for a closed stream")
    }

    fn expect_output(
        &mut self,
        token: u64,
        content_type: ContentType,
        plaintext: Bytes,
    ) -> StreamId {
        let client = self.get_client(token);
        if !plaintext.is_empty() {
            client.expected.push_back((content_type, plaintext));
        }
        client.id
    }

    fn push_range(
        &mut self,
        handle: &mut TagHandle,
        token: u64,
        blob: BlobRef,
        start: u64,
        end: u64,
    ) {
        let plaintext = self.fixture.contents[&blob].slice(start as usize..end as usize);
        let id = self.expect_output(token, ContentType::ApplicationData, plaintext);
        handle.push_blob_range(id, self.fixture.store.pin(blob), start, end - start);
    }
}

impl TagSink for Checker<'_> {
    fn on_literal(&mut self, token: u64, content_type: ContentType, plaintext: &[u8], tag: &[u8]) {
        let client = self.get_client(token);
        assert!(!client.has_failed && (1..=16_384).contains(&plaintext.len()));
        let (expected_type, expected) = client.expected.front_mut().unwrap();
        assert!(content_type == *expected_type && plaintext == expected.split_to(plaintext.len()));
        client.expected.pop_front_if(|(_, rest)| rest.is_empty());
        client.received += plaintext.len() as u64;
        let mut reservation = client.reference.reserve(1);
        let mut batch = TagBatch::default();
        batch.push(
            reservation.take_slots().next().unwrap(),
            content_type,
            plaintext,
        );
        assert!(batch.sign().eq([tag]), "wrong tag for token {token}");
    }

    fn on_splice(
        &mut self,
        token: u64,
        blob: BlobRef,
        offset: u64,
        length: u32,
        tags: &[u8],
        _: bool,
    ) {
        let mut tags = tags.chunks(self.get_client(token).reference.algorithm().tag_length());
        for record in split_into_records(offset..offset + u64::from(length)) {
            let plaintext =
                &self.fixture.contents[&blob][record.start as usize..record.end as usize];
            self.on_literal(
                token,
                ContentType::ApplicationData,
                plaintext,
                tags.next().unwrap(),
            );
        }
        assert_eq!(tags.next(), None);
    }

    fn on_idle(&mut self, token: u64) {
        let client = self.get_client(token);
        assert!(client.expected.is_empty());
        client.is_idle = true;
    }

    fn on_failure(&mut self, token: u64, error: &ContentError) {
        assert!(matches!(error, ContentError::Corrupt(_)));
        assert!(!std::mem::replace(
            &mut self.get_client(token).has_failed,
            true
        ));
    }

    fn on_content(&mut self, _token: u64, _offset: u64, result: Result<Bytes, ContentError>) {
        self.contents.push(result);
    }
}

struct ChannelWaker(mpsc::SyncSender<()>);

impl Wake for ChannelWaker {
    fn wake(self: Arc<Self>) {
        self.0.try_send(()).ok();
    }
}

/// Serves random responses, some of them aborted, and runs the handle only when its contract says so.
fn run_random_worker(tagging: &Tagging, fixture: &Fixture, seed: u64) {
    let mut generator = StdRng::seed_from_u64(seed);
    let (sender, wake_ups) = mpsc::sync_channel(1);
    let mut handle = tagging.create_handle(Waker::from(Arc::new(ChannelWaker(sender))));
    let links = ["edge-0", "edge-1"].map(|name| handle.open_link(name));
    let mut checker = Checker::new(fixture);
    let mut tokens = seed * 1000..seed * 1000 + 40;
    while !(tokens.is_empty() && checker.clients.is_empty()) {
        for token in tokens.by_ref().take(12 - checker.clients.len()) {
            let id = checker.open_client(&mut handle, links[generator.random_range(0..2)], token);
            for _ in 0..generator.random_range(1..4) {
                let (&blob, content) = fixture.contents.iter().choose(&mut generator).unwrap();
                let literal =
                    content.slice(..content.len().min(1 << generator.random_range(0..20)));
                checker.expect_output(token, ContentType::ApplicationData, literal.clone());
                handle.push_literal(id, literal);
                let [start, cut] = [(); 2].map(|()| {
                    generator.random_range(0..=blob.size / 2) * generator.random_range(0..2)
                });
                checker.push_range(&mut handle, token, blob, start, blob.size - cut);
            }
            checker.expect_output(token, ContentType::Alert, Bytes::from_static(&[1, 0]));
            handle.push_alert(id, [1, 0]);
        }
        let mut has_work = handle.run(Instant::now(), &mut checker);
        checker.clients.retain(|_, client| {
            let has_credit = client.received - client.credited >= 128 << 10;
            if has_credit {
                client.credited = client.received;
                handle.report_drained(client.id, client.received, Instant::now());
            }
            let is_closed = client.is_idle || has_credit && generator.random_ratio(1, 50);
            if is_closed {
                handle.close_stream(client.id);
            }
            has_work |= has_credit || is_closed;
            !is_closed
        });
        if !has_work {
            tagging.wake_threads();
            wake_ups
                .recv_timeout(Duration::from_secs(60))
                .expect("lost wake-up");
        }
    }
}

#[test]
fn concurrent_handles_emit_correct_tags_in_order() {
    let fixture = Fixture::new(&[0, 1, 60_000, 256 << 10, 1_500_000, 3 * MIB, 12 * MIB + 77]);
    // The smaller caches evict constantly or hold nothing.
    for (seed, cache_size) in [(0, 64), (10, 1), (20, 0)] {
        let config = TaggingConfig {
            memory_cache_size: ByteSize::mib(cache_size),
            max_lookahead: ByteSize::mib(cache_size),
            ..TaggingConfig::default()
        };
        let (tagging, fixture) = (
            &Tagging::start(&config, fixture.store.clone(), 4).unwrap(),
            &fixture,
        );
        std::thread::scope(|scope| {
            for index in 0..3 {
                scope.spawn(move || run_random_worker(tagging, fixture, seed + index));
            }
        });
    }
}

/// One download of a whole blob, with token 0, on a service without threads.
struct SingleDownload<'a> {
    tagging: Tagging,
    handle: TagHandle,
    link: LinkId,
    id: StreamId,
    checker: Checker<'a>,
}

impl<'a> SingleDownload<'a> {
    fn start(fixture: &'a Fixture) -> Self {
        Self::start_with_cache_size(fixture, 64 * MIB)
    }

    fn start_with_cache_size(fixture: &'a Fixture, cache_size: u64) -> Self {
        let config = TaggingConfig {
            memory_cache_size: ByteSize(cache_size),
            ..TaggingConfig::default()
        };
        let tagging = Tagging::new(&config, fixture.store.clone());
        let mut handle = tagging.create_handle(Waker::noop().clone());
        let link = handle.open_link("edge-0");
        let mut checker = Checker::new(fixture);
        let id = checker.open_client(&mut handle, link, 0);
        let blob = fixture.get_first_blob();
        checker.push_range(&mut handle, 0, blob, 0, blob.size);
        Self {
            tagging,
            handle,
            link,
            id,
            checker,
        }
    }

    /// Claims `drained` after every step, until no work is left. Returns the received length.
    fn run_until_blocked(&mut self, drained: u64) -> u64 {
        let now = Instant::now();
        loop {
            let received = self.checker.clients[&0].received;
            self.handle.report_drained(self.id, drained, now);
            let has_work =
                self.handle.run(now, &mut self.checker) | self.tagging.run_background_work(now);
            if !has_work && received == self.checker.clients[&0].received {
                return received;
            }
        }
    }
}

fn corrupt_blob(fixture: &Fixture, offset: u64) {
    let file = File::options()
        .write(true)
        .open(fixture.store.get_path(fixture.get_first_blob()));
    file.unwrap().write_all_at(b"corrupt", offset).unwrap();
}

#[test]
fn corrupt_content_is_never_tagged() {
    // The offsets are in the first fragment, in the scheduled chunks and in the last fragment.
    // Scheduled chunks bypass a cache of size 0.
    for (offset, cache_size) in [
        (100, 64 * MIB),
        (5 * MIB, 64 * MIB),
        (5 * MIB, 0),
        (8 * MIB + 10, 64 * MIB),
    ] {
        let fixture = Fixture::new(&[8 * MIB + 1000]);
        corrupt_blob(&fixture, offset);
        let mut download = SingleDownload::start_with_cache_size(&fixture, cache_size);
        let pin = fixture.store.pin(fixture.get_first_blob());
        assert_eq!(download.handle.read_content(1, &pin, offset), None);
        assert!(download.run_until_blocked(u64::MAX) <= offset);
        assert!(download.checker.clients[&0].has_failed && !download.checker.clients[&0].is_idle);
        assert!(matches!(
            download.checker.contents[..],
            [Err(ContentError::Corrupt(_))]
        ));
    }
}

#[test]
fn cached_content_survives_corruption_of_the_disk() {
    let fixture = Fixture::new(&[4 * MIB]);
    let blob = fixture.get_first_blob();
    let mut download = SingleDownload::start(&fixture);
    download.run_until_blocked(u64::MAX);
    corrupt_blob(&fixture, MIB);
    download
        .checker
        .push_range(&mut download.handle, 0, blob, 0, blob.size);
    assert_eq!(download.run_until_blocked(u64::MAX), 2 * blob.size);
    let content = download
        .handle
        .read_content(1, &fixture.store.pin(blob), MIB + 3);
    assert!(content.unwrap() == fixture.contents[&blob][(1 << 20) + 3..5 << 18]);
}

#[test]
fn only_the_first_miss_bypasses_a_full_cache() {
    let fixture = Fixture::new(&[9 * MIB]);
    let blob = fixture.get_first_blob();
    let cache = ChunkCache::new(fixture.store.clone(), 8 * MIB);
    for offset in (0..8 * MIB).step_by(CHUNK_SIZE as usize) {
        assert!(!cache.should_bypass(blob, offset));
        cache.load_content(blob, offset).unwrap();
    }
    assert!(cache.should_bypass(blob, 8 * MIB));
    assert!(!cache.should_bypass(blob, 8 * MIB));
}

#[test]
fn disk_thread_wakes_a_memory_thread_for_the_next_sweep() {
    let fixture = Fixture::new(&[16 * MIB]);
    let mut download = SingleDownload::start(&fixture);
    assert_eq!(download.run_until_blocked(0), MIB);
    let (shared, now) = (&download.tagging.shared, Instant::now());
    (download.tagging.shared)
        .spawn_thread(crate::ThreadRole::Bulk(Queue::Memory))
        .unwrap();
    // The memory thread moves a sweep and goes to sleep without releasing the lock in between.
    let wait_for_disk_sweep = || {
        while !shared.scheduler.lock().has_work(Queue::Disk) {
            assert!(now.elapsed() < Duration::from_secs(60), "lost wake-up");
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    download.handle.report_drained(download.id, 300 << 10, now);
    wait_for_disk_sweep();
    // This credit makes another sweep due as soon as the first one's only task is taken.
    download.handle.report_drained(download.id, MIB, now);
    let mut scheduler = shared.scheduler.lock();
    shared.take_task(&mut scheduler, Queue::Disk, now).unwrap();
    assert!(scheduler.has_work(Queue::Memory));
    drop(scheduler);
    wait_for_disk_sweep();
}

#[test]
fn work_stops_without_credits_and_on_a_paused_link() {
    let fixture = Fixture::new(&[16 * MIB]);
    let mut download = SingleDownload::start(&fixture);
    let initial_length = download.run_until_blocked(0);
    assert!((MIB..=4 * MIB).contains(&initial_length));

    download.handle.set_link_paused(download.link, true);
    assert_eq!(download.run_until_blocked(u64::MAX), initial_length);
    assert!(!fixture.store.remove(fixture.get_first_blob()).unwrap());

    download.handle.set_link_paused(download.link, false);
    assert_eq!(download.run_until_blocked(u64::MAX), 16 * MIB);
    assert!(download.checker.clients[&0].is_idle);
    assert!(fixture.store.remove(fixture.get_first_blob()).unwrap());
}

#[test]
fn blob_stays_pinned_until_its_last_byte_is_drained() {
    for size in [100, 8 * MIB, 8 * MIB + 1] {
        let fixture = Fixture::new(&[size]);
        let mut download = SingleDownload::start(&fixture);
        assert_eq!(download.run_until_blocked(size - 1), size);
        assert!(download.handle.has_undrained_content(download.id));
        assert!(fixture.store.is_pinned(fixture.get_first_blob()));
        download.run_until_blocked(size);
        assert!(!fixture.store.is_pinned(fixture.get_first_blob()));
    }
}

#[test]
fn closing_a_link_cancels_its_work_and_releases_its_pins() {
    let fixture = Fixture::new(&[16 * MIB]);
    let mut download = SingleDownload::start(&fixture);
    download.run_until_blocked(0);
    download
        .handle
        .report_drained(download.id, u64::MAX, Instant::now());
    download.handle.close_link(download.link);
    assert!(
        !download
            .tagging
            .run_background_work(Instant::now() + Duration::from_secs(60))
    );
    assert!(!fixture.store.is_pinned(fixture.get_first_blob()));
}

#[test]
fn loaders_run_at_most_64_chunks_ahead_of_a_handle() {
    let fixture = Fixture::new(&[1000]);
    let tagging = Tagging::new(&TaggingConfig::default(), fixture.store.clone());
    let (mut handle, now) = (tagging.create_handle(Waker::noop().clone()), Instant::now());
    let (mut checker, link) = (Checker::new(&fixture), handle.open_link("edge"));
    let ids: Vec<_> = (0..200)
        .map(|token| checker.open_client(&mut handle, link, token))
        .collect();
    for token in 0..200 {
        checker.push_range(&mut handle, token, fixture.get_first_blob(), 0, 1000);
    }
    for expected_count in [64, 64, 64, 8, 0] {
        while handle.run(now, &mut checker) {}
        // Closed streams return their permits too.
        ids[..10].iter().for_each(|id| handle.close_stream(*id));
        let loads = std::iter::from_fn(|| tagging.run_background_work(now).then_some(()));
        assert_eq!(loads.count(), expected_count);
    }
    assert!((10..200).all(|token| checker.get_client(token).received == 1000));
    assert!(handle.estimate_backlogs().is_empty());
}

#[test]
fn backlog_counts_each_load_once_and_small_responses_by_their_length() {
    let fixture = Fixture::new(&[64 * CHUNK_SIZE]);
    let tagging = Tagging::new(&TaggingConfig::default(), fixture.store.clone());
    let (mut handle, now) = (tagging.create_handle(Waker::noop().clone()), Instant::now());
    let (mut checker, link) = (Checker::new(&fixture), handle.open_link("edge"));
    for token in 0..2000 {
        checker.open_client(&mut handle, link, token);
        let (offset, length) = (
            token % 10 * CHUNK_SIZE,
            if token < 1900 { 4000 } else { 2 << 20 },
        );
        checker.push_range(
            &mut handle,
            token,
            fixture.get_first_blob(),
            offset,
            offset + length,
        );
    }
    let get_backlog = |handle: &TagHandle| {
        let backlog = handle.estimate_backlogs()[link];
        (backlog.stream_count, backlog.duration.as_micros())
    };
    assert_eq!(get_backlog(&handle), (2000, 1900 * 104 + 100 * 1000));
    while handle.run(now, &mut checker) {}
    let (stream_count, microseconds) = get_backlog(&handle);
    assert_eq!(stream_count, 2000);
    assert!(
        (297_600..=297_600 + 10 * 896).contains(&microseconds),
        "{microseconds}"
    );
}

#[test]
fn queued_loads_of_closed_streams_are_dropped() {
    let fixture = Fixture::new(&[1000]);
    let tagging = Tagging::new(&TaggingConfig::default(), fixture.store.clone());
    let (mut handle, now) = (tagging.create_handle(Waker::noop().clone()), Instant::now());
    let (mut checker, link) = (Checker::new(&fixture), handle.open_link("edge"));
    for token in 0..200 {
        checker.open_client(&mut handle, link, token);
        checker.push_range(&mut handle, token, fixture.get_first_blob(), 0, 1000);
    }
    while handle.run(now, &mut checker) {}
    handle.close_link(link);
    for expected_count in [64, 0] {
        let loads = std::iter::from_fn(|| tagging.run_background_work(now).then_some(()));
        assert_eq!(loads.count(), expected_count);
        handle.run(now, &mut checker);
    }
}

#[test]
fn backlog_hint_reports_each_ready_or_loading_stream() {
    let fixture = Fixture::new(&[1000]);
    let tagging = Tagging::new(&TaggingConfig::default(), fixture.store.clone());
    let (mut handle, now) = (tagging.create_handle(Waker::noop().clone()), Instant::now());
    let (mut checker, link) = (Checker::new(&fixture), handle.open_link("edge"));
    checker.open_client(&mut handle, link, 0);
    assert!(!handle.take_backlog_hint());
    checker.push_range(&mut handle, 0, fixture.get_first_blob(), 0, 1000);
    assert!(handle.take_backlog_hint());
    while handle.run(now, &mut checker) {}
    assert_eq!(handle.estimate_backlogs()[link].stream_count, 1);
    assert!(handle.take_backlog_hint());
    assert!(tagging.run_background_work(now));
    while handle.run(now, &mut checker) {}
    assert!(!handle.take_backlog_hint());
}

#[test]
fn load_uses_the_urgent_waker_while_a_bulk_wake_up_is_pending() {
    let fixture = Fixture::new(&[12 * MIB, 1000]);
    let tagging = Tagging::new(&TaggingConfig::default(), fixture.store.clone());
    let [(urgent, urgent_wake_ups), (bulk, bulk_wake_ups)] = [(); 2].map(|()| {
        let (sender, receiver) = mpsc::sync_channel(1);
        (Waker::from(Arc::new(ChannelWaker(sender))), receiver)
    });
    let (mut handle, now) = (
        tagging.create_handle(crate::Wakers { urgent, bulk }),
        Instant::now(),
    );
    let (mut checker, link) = (Checker::new(&fixture), handle.open_link("edge"));
    let find_blob = |size| *(fixture.contents.keys().find(|blob| blob.size == size)).unwrap();
    checker.open_client(&mut handle, link, 0);
    checker.push_range(&mut handle, 0, find_blob(12 * MIB), 0, 12 * MIB);
    while handle.run(now, &mut checker) {}
    tagging.run_background_work(now);
    urgent_wake_ups.try_recv().unwrap();
    while handle.run(now, &mut checker) {}
    while tagging.run_background_work(now) {}
    assert!(bulk_wake_ups.try_recv().is_ok() && urgent_wake_ups.try_recv().is_err());
    // A read for a passthrough body does not run the handle, so the bulk wake-up is still pending.
    assert!(
        handle
            .read_content(1, &fixture.store.pin(find_blob(1000)), 0)
            .is_none()
    );
    tagging.run_background_work(now);
    assert!(urgent_wake_ups.try_recv().is_ok());
}
