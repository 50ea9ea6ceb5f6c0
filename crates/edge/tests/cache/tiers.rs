//! Single flight, eviction, restart and self-repair.

use std::{
    fs,
    future::poll_fn,
    io::{IoSliceMut, Write},
    num::NonZeroU64,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use bytesize::ByteSize;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
};
use rustix::{
    fs::{Advice, fadvise},
    io::{ReadWriteFlags, preadv2},
};
use splitkey_edge::cache::{Cache, CacheConfig, CacheError, Fetch, FetchError, Source};
use splitkey_link::fill::{CHUNK_SIZE, SegmentResponse};
use splitkey_store::{BlobRef, BlobStore, GROUP_SIZE, SEGMENT_SIZE, Segment};
use tokio::sync::Semaphore;

use crate::{assert_serves, create_directory, generate_content, read_range, wait_until};

const CONCURRENT_FILL_COUNT: u64 = 4;

struct Fixture {
    directory: PathBuf,
    store: BlobStore,
    fetch_count: AtomicU64,
    fetched_bytes: AtomicU64,
    /// Each piece of a fill consumes one permit.
    piece_permits: Semaphore,
    filled_indexes: parking_lot::Mutex<Vec<u64>>,
}

struct CountingSource(Arc<Fixture>);

impl Source for CountingSource {
    fn fill_unit(&self, fetch: Arc<Fetch>) -> BoxFuture<'_, Result<(), FetchError>> {
        self.0.fetch_count.fetch_add(1, SeqCst);
        self.0.filled_indexes.lock().push(fetch.segment().index);
        (self.0.fetched_bytes).fetch_add(fetch.unit().size(), SeqCst);
        let pieces = self
            .0
            .store
            .stream_range(fetch.segment().blob, fetch.unit().range());
        let fixtures = futures::stream::repeat(self.0.clone());
        let pieces = pieces.zip(fixtures).then(|(piece, fixture)| async move {
            fixture.piece_permits.acquire().await.unwrap().forget();
            piece.map_err(std::io::Error::other)
        });
        let response = SegmentResponse {
            first_chunk_index: 0,
            pieces: pieces.boxed(),
        };
        async move {
            let result = fetch.receive_response(response, |_| ()).await;
            result.map_err(|error| FetchError {
                cause: error.to_string().into(),
                is_missing: true,
            })
        }
        .boxed()
    }

    fn get_hop_budget(&self) -> u64 {
        CONCURRENT_FILL_COUNT * SEGMENT_SIZE
    }
}

/// Only the slots' checksums, which follow the table and a marker, may remain.
fn assert_pack_is_erased(path: impl AsRef<std::path::Path>) {
    let mut pack = fs::read(path).unwrap();
    pack[16 * 1024..][..16 + 2 * 1024].fill(0);
    assert!(pack.iter().all(|&byte| byte == 0));
}

async fn wait_until_idle(cache: &Cache) {
    wait_until(|| cache.get_statistics().fetch_count == 0).await;
}

impl Fixture {
    fn new() -> Arc<Self> {
        let directory = create_directory();
        Arc::new(Self {
            store: BlobStore::open(directory.join("store")).unwrap(),
            directory,
            fetch_count: 0.into(),
            fetched_bytes: 0.into(),
            piece_permits: Semaphore::new(1 << 20),
            filled_indexes: Default::default(),
        })
    }

    fn insert_content(&self, size: u64) -> (BlobRef, Vec<u8>) {
        let content = generate_content(size, size);
        (self.store.insert(&content).unwrap(), content)
    }

    fn open_cache(self: &Arc<Self>, disk_mebibytes: u64, memory_mebibytes: u64) -> Cache {
        let config = CacheConfig {
            disk_size: ByteSize::mib(disk_mebibytes),
            memory_size: ByteSize::mib(memory_mebibytes),
            ..Default::default()
        };
        Cache::open(
            self.get_cache_directory(),
            &config,
            CountingSource(self.clone()),
        )
        .unwrap()
    }

    fn get_cache_directory(&self) -> PathBuf {
        self.directory.join("cache")
    }

    /// Lists the pack and the offset of each record, once `cache` is idle.
    async fn list_records(&self, cache: &Cache) -> Vec<(PathBuf, u64)> {
        wait_until_idle(cache).await;
        let mut records = Vec::new();
        for path in self.list_files() {
            let (mut slots, file) = ([[0; 16]; 1024], fs::File::open(&path).unwrap());
            file.read_exact_at(slots.as_flattened_mut(), 0).unwrap();
            let offsets = slots.map(|slot| u64::from((u128::from_le_bytes(slot) >> 64) as u32));
            let offsets = offsets.into_iter().filter(|&offset| offset > 0);
            records.extend(offsets.map(|offset| (path.clone(), offset)));
        }
        records
    }

    fn sum_allocated_bytes(&self) -> u64 {
        let files = self.list_files().into_iter();
        files
            .flat_map(fs::metadata)
            .map(|metadata| 512 * metadata.blocks())
            .sum()
    }

    fn list_files(&self) -> Vec<PathBuf> {
        let shards = fs::read_dir(self.get_cache_directory()).unwrap();
        let entries = shards
            .filter_map(|shard| fs::read_dir(shard.unwrap().path()).ok())
            .flatten();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_readers_share_one_fill_and_receive_data_while_it_runs() {
    let fixture = Fixture::new();
    let (blob, content) = fixture.insert_content(4 * SEGMENT_SIZE + 1);
    let cache = fixture.open_cache(64, 64);
    fixture.piece_permits.forget_permits((1 << 20) - 1);
    let read_prefix = async |_| {
        let mut reader = cache.open_reader(blob, 0..SEGMENT_SIZE);
        poll_fn(|context| reader.poll_read(context, CHUNK_SIZE - 100)).await
    };
    for prefix in join_all((0..1000).map(read_prefix)).await {
        assert_eq!(prefix.unwrap(), content[CHUNK_SIZE as usize - 100..][..100]);
    }
    assert_eq!(
        fixture.fetch_count.load(SeqCst),
        1,
        "read-ahead stays within the range"
    );
    fixture.piece_permits.add_permits(1000);
    join_all((0..20).map(|_| assert_serves(&cache, &content))).await;
    assert_eq!(fixture.fetch_count.load(SeqCst), 5);
}

#[tokio::test]
async fn restart_keeps_content_and_applies_a_smaller_limit() {
    let fixture = Fixture::new();
    let contents = [1, 70_000, 4 * SEGMENT_SIZE].map(|size| fixture.insert_content(size).1);
    for _ in 0..2 {
        let cache = fixture.open_cache(64, 64);
        join_all(
            contents
                .iter()
                .map(|content| assert_serves(&cache, content)),
        )
        .await;
        assert_eq!(
            (
                fixture.list_records(&cache).await.len(),
                fixture.fetch_count.load(SeqCst)
            ),
            (6, 6)
        );
    }
    let _cache = fixture.open_cache(5, 64);
    wait_until(|| fixture.sum_allocated_bytes() <= 5 << 20).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blob_larger_than_both_tiers_is_served_within_their_limits() {
    for disk_mebibytes in [0, 1, 9] {
        let fixture = Fixture::new();
        let (blob, content) = fixture.insert_content(30 << 20);
        let cache = fixture.open_cache(disk_mebibytes, 4);
        let starts = [0, 5_000_001, 20_000_002];
        let outputs =
            join_all(starts.map(|start| read_range(&cache, blob, start..blob.size))).await;
        for (start, output) in starts.into_iter().zip(outputs) {
            assert!(output.unwrap() == content[start as usize..]);
        }
        wait_until_idle(&cache).await;
        let file_bytes = fixture.sum_allocated_bytes();
        // The tables of the packs are not charged.
        assert!(
            file_bytes <= (disk_mebibytes << 20) + (64 << 10),
            "{file_bytes}"
        );
        assert!(cache.get_statistics().memory_used_bytes <= 4 << 20);
    }
}

#[tokio::test]
async fn segment_is_read_at_once_from_the_page_cache_and_without_a_fill_from_disk() {
    let fixture = Fixture::new();
    let (_, content) = fixture.insert_content(SEGMENT_SIZE);
    let contents = [content];
    (fixture.count_fills(&fixture.open_cache(64, 64), &contents)).await;
    let (content, file) = (
        &contents[0],
        fs::File::open(&fixture.list_files()[0]).unwrap(),
    );
    // tmpfs, for example, rejects the flag.
    let supports_nowait = preadv2(
        &file,
        &mut [IoSliceMut::new(&mut [0])],
        0,
        ReadWriteFlags::NOWAIT,
    )
    .is_ok();
    // The write has bypassed the page cache.
    fs::read(&fixture.list_files()[0]).unwrap();
    let cache = fixture.open_cache(64, 64);
    wait_until(|| cache.get_statistics().disk_used_bytes > 0).await;
    let first_poll = assert_serves(&cache, content).now_or_never();
    assert_eq!(first_poll.is_some(), supports_nowait);

    file.sync_all().unwrap();
    for length in [NonZeroU64::new(SEGMENT_SIZE / 2), None] {
        fadvise(&file, 0, length, Advice::DontNeed).unwrap();
        assert_serves(&fixture.open_cache(64, 64), content).await;
    }
    assert_eq!(fixture.fetch_count.load(SeqCst), 1);
}

/// Releases 0.1 and 0.2 wrote the same bytes for the segment with a file of its own.
#[tokio::test]
async fn files_of_earlier_releases_are_served_taken_down_and_evicted() {
    let fixture = Fixture::new();
    let contents =
        [1000, 3000, 66_000, 300_000].map(|size| Vec::from_iter((0..251).cycle().take(size)));
    let trailer = include_bytes!("data/version-1-trailer.bin");
    for (name, bytes) in [
        (
            "61/6174bc16235f9e6b-300176",
            [&contents[3][..], trailer].concat(),
        ),
        (
            "packs/00000001.pack",
            include_bytes!("data/release-0.2.pack").into(),
        ),
        ("FORMAT-splitkey-edge-cache-1", Vec::new()),
    ] {
        let path = fixture.get_cache_directory().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let cache = fixture.open_cache(1024, 64);
    assert_eq!(fixture.count_fills(&cache, &contents).await, 0);
    let cache = fixture.open_cache(1024, 64);
    cache.enforce_takedowns(None).await;
    assert_eq!(fixture.count_fills(&cache, &contents).await, 0);
    // Any record of such a pack can hold a part of the content, whatever its slot says.
    (cache.enforce_takedowns(Some(vec![BlobRef::from_content(b"overwritten")]))).await;
    assert!(!(fixture.get_cache_directory().join("packs/00000001.pack")).exists());
    let cache = fixture.open_cache(1024, 64);
    assert_eq!(fixture.count_fills(&cache, &contents[3..]).await, 0);
    let _cache = fixture.open_cache(0, 64);
    wait_until(|| fixture.list_files().is_empty()).await;
}

#[tokio::test]
async fn damaged_segment_is_refetched_once_and_no_read_fails() {
    let fixture = Fixture::new();
    let contents = [fixture.insert_content(SEGMENT_SIZE).1];
    let damages: [fn(&fs::File, u64) -> std::io::Result<()>; 6] = [
        |file, _| file.set_len(0),
        |file, offset| file.set_len(offset + SEGMENT_SIZE + 1),
        |file, offset| file.write_all_at(b"damage", offset),
        |file, offset| file.write_all_at(b"damage", offset + SEGMENT_SIZE - 6),
        |file, offset| file.write_all_at(b"damage", offset + SEGMENT_SIZE + 1000),
        |file, offset| file.write_all_at(&[0; 4096], offset + (1 << 20)),
    ];
    let mut cache = fixture.open_cache(64, 64);
    fixture.count_fills(&cache, &contents).await;
    for apply_damage in damages {
        let records = fixture.list_records(&cache).await;
        let [(path, offset)] = &records[..] else {
            panic!("expected one record: {records:?}");
        };
        apply_damage(
            &fs::File::options().write(true).open(path).unwrap(),
            *offset,
        )
        .unwrap();
        for expected_fill_count in [1, 0] {
            cache = fixture.open_cache(64, 64);
            assert_eq!(
                fixture.count_fills(&cache, &contents).await,
                expected_fill_count
            );
        }
    }
}

#[tokio::test]
async fn content_is_served_when_the_directory_is_deleted_or_unwritable() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(64, 4);
    fs::remove_dir_all(fixture.get_cache_directory()).unwrap();
    assert_serves(&cache, &fixture.insert_content(1000).1).await;
    assert_eq!(fixture.list_records(&cache).await.len(), 1);
    fs::remove_dir_all(fixture.get_cache_directory()).unwrap();
    fs::write(fixture.get_cache_directory(), "not a directory").unwrap();
    assert_serves(&cache, &fixture.insert_content(5 * SEGMENT_SIZE).1).await;
}

#[tokio::test]
async fn served_stream_equals_the_stream_of_the_origin() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(64, 64);
    for size in [0, 1, 65_537, 2 * SEGMENT_SIZE + 70_000] {
        let (blob, _) = fixture.insert_content(size);
        for range in [
            0..size,
            5..5,
            size / 3..size / 3 + 1,
            size / 3..size / 2,
            size / 2..u64::MAX,
            size..u64::MAX,
        ] {
            let (mut stream, mut served) = (cache.open_stream(blob, range.clone()), Vec::new());
            while !stream.is_finished() {
                served.push(stream.read_piece(100_000).await.unwrap());
            }
            let expected: Vec<_> = fixture
                .store
                .encode_range(blob, range.clone())
                .map(Result::unwrap)
                .collect();
            assert!(
                served.concat() == expected.concat(),
                "size {size}, range {range:?}"
            );
        }
    }
}

#[tokio::test]
async fn unavailable_blob_fails_and_the_failure_is_not_cached() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(64, 64);
    let blob = BlobRef::from_content(b"content");
    assert!(matches!(
        read_range(&cache, blob, 0..1).await,
        Err(CacheError::Unavailable { .. })
    ));
    fixture.store.insert(b"content").unwrap();
    assert_serves(&cache, b"content").await;
    let mut reader = cache.open_reader(blob, 0..u64::MAX);
    let result = poll_fn(|context| reader.poll_read(context, blob.size)).await;
    assert!(matches!(result, Err(CacheError::OutOfRange { .. })));
}

#[tokio::test]
async fn short_ranges_fill_their_groups_until_a_quarter_of_the_segment_is_reached() {
    let fixture = Fixture::new();
    let (blob, content) = fixture.insert_content(2 * SEGMENT_SIZE);
    let cache = fixture.open_cache(64, 64);
    for (range, group_count) in [
        (70_000..70_001, 1),
        (70_002..70_003, 1),
        (SEGMENT_SIZE - 1..SEGMENT_SIZE + 1, 3),
        (CHUNK_SIZE - 1..CHUNK_SIZE + 1, 5),
        (4 * CHUNK_SIZE..5 * CHUNK_SIZE, 9),
        (0..1, 9 + 32),
        (1_500_000..1_500_001, 9 + 32),
    ] {
        let expected = &content[range.start as usize..range.end as usize];
        assert!(read_range(&cache, blob, range).await.unwrap() == expected);
        assert_eq!(fixture.fetched_bytes.load(SeqCst), group_count * GROUP_SIZE);
    }
    assert_eq!(fixture.list_records(&cache).await.len(), 1);
    let cache = fixture.open_cache(64, 64);
    wait_until(|| cache.get_statistics().disk_used_bytes > 0).await;
    read_range(&cache, blob, 5..6).await.unwrap();
    assert_eq!(fixture.fetch_count.load(SeqCst), 6);
}

#[tokio::test]
async fn removed_blob_leaves_memory_and_disk() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(64, 64);
    let blobs = [1000, 3 * SEGMENT_SIZE].map(|size| fixture.insert_content(size).0);
    for (blob, start) in blobs.into_iter().zip([0, 2 * SEGMENT_SIZE - 1]) {
        read_range(&cache, blob, start..blob.size).await.unwrap();
    }
    read_range(&cache, blobs[1], 0..1).await.unwrap();
    assert_eq!(fixture.list_records(&cache).await.len(), 3);
    cache.enforce_takedowns(Some(blobs.into())).await;
    assert_eq!(fixture.list_records(&cache).await.len(), 0);
    assert_eq!(cache.get_statistics().memory_used_bytes, 0);

    let mut reader = cache.open_reader(blobs[1], 0..blobs[1].size);
    let result = poll_fn(|context| reader.poll_read(context, 0)).await;
    assert!(result.is_ok() && fixture.list_records(&cache).await.is_empty());
    cache.enforce_takedowns(None).await;
    assert!(cache.get_statistics().memory_used_bytes > 0);
    drop(reader);
    cache.enforce_takedowns(None).await;
    assert_eq!(cache.get_statistics().memory_used_bytes, 0);
}

#[tokio::test]
async fn takedown_erases_what_a_predecessor_packed_after_its_successor_started() {
    let fixture = Fixture::new();
    let contents = fixture.insert_contents(60, 250_000);
    let predecessor = fixture.open_cache(1024, 64);
    fixture.count_fills(&predecessor, &contents[..5]).await;
    let successor = fixture.open_cache(1024, 64);
    fixture.count_fills(&successor, &contents[..10]).await;
    fixture.count_fills(&predecessor, &contents[8..]).await;
    predecessor.stop_writing();
    let blobs = contents.iter().map(|data| BlobRef::from_content(data));
    successor.enforce_takedowns(Some(blobs.collect())).await;
    for path in fixture.list_files() {
        assert_pack_is_erased(path);
    }
}

#[tokio::test]
async fn cache_that_stopped_writing_reads_the_files_of_its_successor() {
    let fixture = Fixture::new();
    let [first, second] = [300_000, 400_000].map(|size| fixture.insert_content(size).1);
    let old_cache = fixture.open_cache(64, 64);
    old_cache.stop_writing();
    assert_serves(&old_cache, &first).await;
    assert_eq!(fixture.list_records(&old_cache).await.len(), 0);
    let cache = fixture.open_cache(64, 64);
    assert_serves(&cache, &second).await;
    assert_eq!(fixture.list_records(&cache).await.len(), 1);
    old_cache.enforce_takedowns(None).await;
    assert_serves(&old_cache, &second).await;
    assert_eq!(fixture.fetch_count.load(SeqCst), 2);
}

#[tokio::test]
async fn prefetch_fills_the_range_without_a_read() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(64, 256);
    let (blob, content) = fixture.insert_content(3 * SEGMENT_SIZE);
    let mut reader = cache.open_reader(blob, 0..2 * SEGMENT_SIZE);
    reader.prefetch();
    reader.prefetch();
    assert_eq!(fixture.list_records(&cache).await.len(), 2);
    assert_eq!(fixture.fetch_count.load(SeqCst), 2);
    assert_serves(&cache, &content).await;
    assert_eq!(fixture.fetch_count.load(SeqCst), 3);
}

impl Fixture {
    /// Stores `count` distinct contents of about `size` bytes.
    fn insert_contents(&self, count: u64, size: u64) -> Vec<Vec<u8>> {
        let contents: Vec<_> = (size..size + count)
            .map(|size| generate_content(size, size))
            .collect();
        let stage_content = |content: &Vec<u8>| {
            let mut writer = self
                .store
                .create_writer(BlobRef::from_content(content))
                .unwrap();
            writer.write_all(content).unwrap();
            writer.finish().unwrap()
        };
        self.store
            .commit(contents.iter().map(stage_content).collect())
            .unwrap();
        contents
    }

    /// Reads `contents`, and returns the number of fills once they are on disk.
    async fn count_fills(&self, cache: &Cache, contents: &[Vec<u8>]) -> u64 {
        let earlier_count = self.fetch_count.load(SeqCst);
        for content in contents {
            assert_serves(cache, content).await;
        }
        wait_until_idle(cache).await;
        self.fetch_count.load(SeqCst) - earlier_count
    }
}

#[tokio::test]
async fn small_segments_share_packs_and_survive_restarts() {
    let fixture = Fixture::new();
    let contents = [
        fixture.insert_contents(1100, 1),
        fixture.insert_contents(50, 200_000),
    ]
    .concat();
    for (count, expected_fill_count) in [(20, 20), (1150, 1130), (1150, 0)] {
        let cache = fixture.open_cache(1024, 64);
        assert_eq!(
            fixture.count_fills(&cache, &contents[..count]).await,
            expected_fill_count
        );
    }
    assert!(fixture.list_files().len() < 10);
}

#[tokio::test]
async fn damaged_or_removed_record_of_a_pack_is_refetched_once() {
    let fixture = Fixture::new();
    let contents = fixture.insert_contents(10, 100_000);
    let count_fills = async || {
        fixture
            .count_fills(&fixture.open_cache(1024, 64), &contents)
            .await
    };
    assert_eq!(count_fills().await, 10);
    let path = fixture.list_files().pop().unwrap();
    let find_content = |pack: &[u8], index: usize| {
        pack.windows(32)
            .position(|window| *window == contents[index][..32])
    };

    fixture
        .open_cache(1024, 64)
        .enforce_takedowns(Some(vec![BlobRef::from_content(&contents[0])]))
        .await;
    let mut pack = fs::read(&path).unwrap();
    assert_eq!(find_content(&pack, 0), None);
    let offset = find_content(&pack, 1).unwrap();
    pack[offset + 5] ^= 1;
    // The offset in the third slot, whose record then overlaps the fourth.
    pack[2 * 16 + 8] ^= 1;
    pack.truncate(pack.len() - 4096);
    fs::write(&path, pack).unwrap();
    assert_eq!((count_fills().await, count_fills().await), (5, 0));

    let cache = fixture.open_cache(1024, 64);
    assert_eq!(fixture.count_fills(&cache, &contents[..1]).await, 0);
    fs::remove_dir_all(fixture.get_cache_directory()).unwrap();
    fs::create_dir(fixture.get_cache_directory()).unwrap();
    let new_contents = fixture.insert_contents(1, 5);
    assert_eq!(fixture.count_fills(&cache, &new_contents).await, 1);
    assert_eq!(
        fixture
            .count_fills(&fixture.open_cache(1024, 64), &new_contents)
            .await,
        0
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hot_quarter_of_the_disk_survives_a_scan_of_three_times_the_disk() {
    let fixture = Fixture::new();
    let contents = fixture.insert_contents(13 * 64, 250_000);
    let (popular, scanned) = contents.split_at(64);
    let cache = fixture.open_cache(62, 4);
    for expected_fill_count in [64, 0] {
        assert_eq!(
            fixture.count_fills(&cache, popular).await,
            expected_fill_count
        );
    }
    for part in scanned.chunks(64) {
        assert_eq!(fixture.count_fills(&cache, part).await, 64);
        assert!(fixture.sum_allocated_bytes() < 63 << 20);
    }
    assert_eq!(fixture.count_fills(&cache, popular).await, 0);
    assert_eq!(fixture.count_fills(&cache, &scanned[600..]).await, 0);
    assert_eq!(fixture.count_fills(&cache, &scanned[..100]).await, 100);
}

#[tokio::test]
async fn waiters_start_before_queued_read_ahead_and_abandoned_fills_never() {
    let fixture = Fixture::new();
    let (blob, _) = fixture.insert_content(12 * SEGMENT_SIZE);
    let cache = fixture.open_cache(64, 1024);
    // This returns once the index is complete, after which a miss is queued at once.
    (cache.enforce_takedowns(Some(vec![BlobRef::from_content(b"absent")]))).await;
    fixture.piece_permits.forget_permits(1 << 20);
    let start_reader = |index| {
        let mut reader = cache.open_reader(blob, index * SEGMENT_SIZE..blob.size);
        let read = poll_fn(|context| reader.poll_read(context, index * SEGMENT_SIZE));
        assert!(read.now_or_never().is_none());
        reader
    };
    let [_first, _second, abandoned, _fourth, _raising] = [0, 9, 10, 11, 7].map(start_reader);
    drop(abandoned);
    fixture.piece_permits.add_permits(1 << 20);
    wait_until_idle(&cache).await;
    assert_eq!(
        *fixture.filled_indexes.lock(),
        [0, 1, 2, 9, 11, 7, 3, 4, 5, 6, 8]
    );
}

#[tokio::test]
async fn pushed_blob_is_read_at_once_ends_its_fill_and_is_stored() {
    let fixture = Fixture::new();
    let contents = [1, 65_536, 65_537, 1 << 20].map(|size| fixture.insert_content(size).1);
    let cache = fixture.open_cache(64, 64);
    fixture.piece_permits.forget_permits(1 << 20);
    let push_contents = async {
        wait_until(|| fixture.fetch_count.load(SeqCst) == 1).await;
        for content in &contents {
            cache.insert_pushed_blob(content);
            assert!(assert_serves(&cache, content).now_or_never().is_some());
        }
    };
    tokio::join!(assert_serves(&cache, &contents[3]), push_contents);
    assert_eq!(fixture.list_records(&cache).await.len(), 4);
    assert_eq!(
        fixture
            .count_fills(&fixture.open_cache(64, 64), &contents)
            .await,
        0
    );
}

#[tokio::test]
async fn filled_segments_stay_in_memory_after_their_write() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(1024, 64);
    let contents = [1000, 2 * SEGMENT_SIZE].map(|size| fixture.insert_content(size).1);
    assert_eq!(fixture.count_fills(&cache, &contents).await, 3);
    assert_eq!(fixture.list_records(&cache).await.len(), 3);
    // Each of the 17 chunks is charged 512 bytes beyond its content.
    let expected_size = 1000 + 2 * SEGMENT_SIZE + 17 * 512;
    assert_eq!(cache.get_statistics().memory_used_bytes, expected_size);
}

#[tokio::test]
async fn content_that_the_disk_cannot_keep_stays_in_memory() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(8, 256);
    let contents = fixture.insert_contents(120, 250_000);
    for expected_fill_count in [120, 0, 0] {
        assert_eq!(
            fixture.count_fills(&cache, &contents).await,
            expected_fill_count
        );
    }
}

#[tokio::test]
async fn takedown_erases_content_whose_slot_is_lost_or_damaged() {
    for (slot, expected_fill_count) in [([0; 16], 0), ([0xff; 16], 2)] {
        let fixture = Fixture::new();
        let contents = fixture.insert_contents(3, 100_000);
        (fixture.count_fills(&fixture.open_cache(1024, 64), &contents)).await;
        let [path] = &fixture.list_files()[..] else {
            panic!("expected one pack");
        };
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&slot, 16).unwrap();
        let cache = fixture.open_cache(1024, 64);
        (cache.enforce_takedowns(Some(vec![BlobRef::from_content(&contents[1])]))).await;
        let pack = fs::read(path).unwrap_or_default();
        assert!(!pack.windows(32).any(|window| *window == contents[1][..32]));
        let others = [contents[0].clone(), contents[2].clone()];
        assert_eq!(
            fixture.count_fills(&cache, &others).await,
            expected_fill_count
        );
    }
}

#[tokio::test]
async fn takedown_finds_misnamed_records_in_packs_without_checksums_and_spares_the_others() {
    for (size, id_mask) in [(100, 1), (GROUP_SIZE, u64::MAX), (5_000_000, u64::MAX)] {
        let fixture = Fixture::new();
        let contents = [1, 2].map(|seed| generate_content(seed, size));
        let [blob, _] = [0, 1].map(|index| fixture.store.insert(&contents[index]).unwrap());
        let segment_ids = Vec::from_iter(Segment::list(blob).map(|segment| segment.compute_id()));
        (fixture.count_fills(&fixture.open_cache(1024, 64), &contents)).await;
        for path in fixture.list_files() {
            let mut pack = fs::read(&path).unwrap();
            // Release 0.3.0 wrote no block of checksums.
            pack[16 * 1024..][..4096].fill(0);
            for slot in pack[..16 * 1024].chunks_mut(16) {
                let segment_id = u64::from_le_bytes(slot[..8].try_into().unwrap());
                if segment_ids.contains(&segment_id) {
                    slot[..8].copy_from_slice(&(segment_id ^ id_mask).to_le_bytes());
                }
            }
            fs::write(path, pack).unwrap();
        }
        let cache = fixture.open_cache(1024, 64);
        // A round checks at least one record.
        for _ in 0..2 * segment_ids.len() {
            cache.enforce_takedowns(Some(vec![blob])).await;
        }
        for path in fixture.list_files() {
            for block in fs::read(path).unwrap().chunks(4096) {
                let mut segments = contents[0].chunks(SEGMENT_SIZE as usize);
                assert!(!segments.any(|segment| block[..32] == segment[..32]));
            }
        }
        assert_eq!(fixture.count_fills(&cache, &contents[1..]).await, 0);
    }
}

#[tokio::test]
async fn unreadable_pack_causes_no_scan_of_the_others() {
    let fixture = Fixture::new();
    let contents = fixture.insert_contents(1, 100_000);
    (fixture.count_fills(&fixture.open_cache(1024, 64), &contents)).await;
    let path = &fixture.list_files()[0];
    fs::create_dir(path.with_file_name("00000001.pack")).unwrap();
    let cache = fixture.open_cache(1024, 64);
    cache.enforce_takedowns(None).await;
    // A scan would delete a pack with an empty table.
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0; 16], 0).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    cache.enforce_takedowns(None).await;
    assert!(path.exists());
}

#[tokio::test]
async fn failed_erasure_is_repeated() {
    let fixture = Fixture::new();
    let contents = fixture.insert_contents(1, 100_000);
    let cache = fixture.open_cache(1024, 64);
    fixture.count_fills(&cache, &contents).await;
    let (path, moved_path) = (&fixture.list_files()[0], fixture.directory.join("moved"));
    // Opening a directory for writing fails.
    fs::rename(path, &moved_path).unwrap();
    fs::create_dir(path).unwrap();
    (cache.enforce_takedowns(Some(vec![BlobRef::from_content(&contents[0])]))).await;
    fs::remove_dir(path).unwrap();
    fs::rename(&moved_path, path).unwrap();
    cache.enforce_takedowns(None).await;
    assert_pack_is_erased(path);
}

#[tokio::test]
async fn record_that_a_predecessor_has_erased_is_not_counted_as_corrupt() {
    let fixture = Fixture::new();
    let contents = fixture.insert_contents(2, 100_000);
    let predecessor = fixture.open_cache(1024, 64);
    fixture.count_fills(&predecessor, &contents).await;
    let successor = fixture.open_cache(1024, 64);
    successor.enforce_takedowns(None).await;
    (predecessor.enforce_takedowns(Some(vec![BlobRef::from_content(&contents[0])]))).await;
    assert_eq!(fixture.count_fills(&successor, &contents).await, 1);
    // The metric is the process's, and nextest gives each test its own.
    let metrics = prometheus::TextEncoder::new().encode_to_string(&prometheus::gather());
    assert!((metrics.unwrap()).contains("splitkey_edge_cache_corrupt_segments_total 0\n"));
}

fn read_anonymous_mebibytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let (_, fields) = status.split_once("RssAnon:").unwrap();
    let kibibytes = fields.split_whitespace().next().unwrap();
    kibibytes.parse::<u64>().unwrap() >> 10
}

#[tokio::test]
async fn preallocated_memory_is_taken_at_the_start_and_left_to_a_successor() {
    let fixture = Fixture::new();
    let (_, content) = fixture.insert_content(SEGMENT_SIZE / 2);
    let config = CacheConfig {
        memory_size: ByteSize::mib(256),
        preallocate_memory: true,
        ..Default::default()
    };
    let source = CountingSource(fixture.clone());
    let cache = Cache::open(fixture.get_cache_directory(), &config, source).unwrap();
    wait_until(|| read_anonymous_mebibytes() >= 256).await;
    cache.insert_pushed_blob(&content);
    cache.stop_writing();
    wait_until(|| read_anonymous_mebibytes() < 128).await;
    assert_serves(&cache, &content).await;
}
