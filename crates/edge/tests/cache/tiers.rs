//! Single flight, eviction, restart and self-repair.

use std::{
    fs,
    future::poll_fn,
    io::{IoSliceMut, Write},
    num::NonZeroU64,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bytesize::ByteSize;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, join_all},
};
use rustix::{
    fs::{Advice, fadvise},
    io::{ReadWriteFlags, preadv2},
};
use splitkey_edge::cache::{Cache, CacheConfig, CacheError, FetchError, Load, Source};
use splitkey_link::fill::{CHUNK_SIZE, Layout};
use splitkey_store::{BlobRef, BlobStore, GROUP_SIZE, SEGMENT_SIZE};
use tokio::sync::Semaphore;

use crate::{assert_serves, create_directory, generate_content, read_range};

const FILL_PERMIT_COUNT: u32 = 3;

struct Fixture {
    directory: PathBuf,
    store: BlobStore,
    fetch_count: AtomicU64,
    fetched_bytes: AtomicU64,
    /// Each piece of a fill consumes one permit.
    piece_permits: Semaphore,
    fill_permits: Semaphore,
}

struct CountingSource(Arc<Fixture>);

impl Source for CountingSource {
    fn fetch_segment(&self, load: Arc<Load>) -> BoxFuture<'_, Result<(), FetchError>> {
        self.0.fetch_count.fetch_add(1, SeqCst);
        (self.0.fetched_bytes).fetch_add(load.layout().unit.size(), SeqCst);
        let pieces = self
            .0
            .store
            .stream_range(load.segment().blob, load.layout().unit.range());
        let pieces = pieces.then(move |piece| async move {
            self.0.piece_permits.acquire().await.unwrap().forget();
            piece
        });
        let layout = Layout::in_order(load.layout().unit);
        async move {
            let result = load.receive_stream(pieces, layout, || ()).await;
            result.map_err(|error| FetchError {
                cause: error.to_string().into(),
                is_missing: true,
            })
        }
        .boxed()
    }

    fn get_fill_permits(&self, _: &Load) -> &Semaphore {
        &self.0.fill_permits
    }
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
            fill_permits: Semaphore::new(FILL_PERMIT_COUNT as usize),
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

    /// Waits until no fill is running, and lists the segment files.
    async fn list_files(&self) -> Vec<PathBuf> {
        let _permits = self.fill_permits.acquire_many(FILL_PERMIT_COUNT).await;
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
                fixture.list_files().await.len(),
                fixture.fetch_count.load(SeqCst)
            ),
            (6, 6)
        );
    }
    let _cache = fixture.open_cache(5, 64);
    let wait_for_eviction = async {
        while fixture.list_files().await.len() > 4 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait_for_eviction)
        .await
        .unwrap();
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
        let file_bytes: u64 = fixture
            .list_files()
            .await
            .iter()
            .map(|path| path.metadata().unwrap().len())
            .sum();
        assert!(file_bytes <= disk_mebibytes << 20, "{file_bytes}");
        assert!(cache.get_statistics().memory_used_bytes <= 4 << 20);
    }
}

#[tokio::test]
async fn segment_is_read_at_once_from_the_page_cache_and_without_a_fill_from_disk() {
    let fixture = Fixture::new();
    let (_, content) = fixture.insert_content(SEGMENT_SIZE);
    assert_serves(&fixture.open_cache(64, 64), &content).await;
    let file = fs::File::open(&fixture.list_files().await[0]).unwrap();
    // tmpfs, for example, rejects the flag.
    let supports_nowait = preadv2(
        &file,
        &mut [IoSliceMut::new(&mut [0])],
        0,
        ReadWriteFlags::NOWAIT,
    )
    .is_ok();
    let first_poll = assert_serves(&fixture.open_cache(64, 64), &content).now_or_never();
    assert_eq!(first_poll.is_some(), supports_nowait);

    file.sync_all().unwrap();
    for length in [NonZeroU64::new(SEGMENT_SIZE / 2), None] {
        fadvise(&file, 0, length, Advice::DontNeed).unwrap();
        assert_serves(&fixture.open_cache(64, 64), &content).await;
    }
    assert_eq!(fixture.fetch_count.load(SeqCst), 1);
}

#[tokio::test]
async fn segment_file_of_format_version_1_is_served() {
    let fixture = Fixture::new();
    let content: Vec<u8> = (0..251).cycle().take(300_000).collect();
    let trailer = include_bytes!("data/version-1-trailer.bin");
    let path = fixture
        .get_cache_directory()
        .join("61/6174bc16235f9e6b-300176");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, [&content[..], trailer].concat()).unwrap();
    assert_serves(&fixture.open_cache(1024, 64), &content).await;
}

#[tokio::test]
async fn damaged_segment_is_refetched_once_and_no_read_fails() {
    let fixture = Fixture::new();
    let (_, content) = fixture.insert_content(SEGMENT_SIZE);
    assert_serves(&fixture.open_cache(64, 64), &content).await;
    let damages: [fn(&mut Vec<u8>); 6] = [
        |file| file.clear(),
        |file| file.truncate(file.len() - 1),
        |file| file[0] ^= 1,
        |file| file[SEGMENT_SIZE as usize - 1] ^= 1,
        |file| *file.last_mut().unwrap() ^= 1,
        |file| file[1 << 20..][..4096].fill(0),
    ];
    for (index, apply_damage) in damages.into_iter().enumerate() {
        let path = fixture.list_files().await.pop().unwrap();
        let cache = fixture.open_cache(64, 64);
        let intact_file = fs::read(&path).unwrap();
        let mut file = intact_file.clone();
        apply_damage(&mut file);
        fs::write(&path, file).unwrap();
        assert_serves(&cache, &content).await;
        assert_eq!(fixture.fetch_count.load(SeqCst), index as u64 + 2);
        assert!(fs::read(&fixture.list_files().await[0]).unwrap() == intact_file);
    }
}

#[tokio::test]
async fn content_is_served_when_the_directory_is_deleted_or_unwritable() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(64, 4);
    fs::remove_dir_all(fixture.get_cache_directory()).unwrap();
    assert_serves(&cache, &fixture.insert_content(1000).1).await;
    assert_eq!(fixture.list_files().await.len(), 1);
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
            let served: Vec<_> = cache
                .serve_stream(blob, range.clone())
                .try_collect()
                .await
                .unwrap();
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
    assert_eq!(fixture.list_files().await.len(), 1);
    read_range(&fixture.open_cache(64, 64), blob, 5..6)
        .await
        .unwrap();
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
    assert_eq!(fixture.list_files().await.len(), 3);
    cache.enforce_takedowns(Some(blobs.into())).await;
    assert_eq!(fixture.list_files().await.len(), 0);
    assert_eq!(cache.get_statistics().memory_used_bytes, 0);

    let mut reader = cache.open_reader(blobs[1], 0..blobs[1].size);
    let result = poll_fn(|context| reader.poll_read(context, 0)).await;
    assert!(result.is_ok() && fixture.list_files().await.is_empty());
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
    for path in fixture.list_files().await {
        assert!(fs::read(path).unwrap().iter().all(|&byte| byte == 0));
    }
}

#[tokio::test]
async fn cache_that_stopped_writing_reads_the_files_of_its_successor() {
    let fixture = Fixture::new();
    let [first, second] = [300_000, 400_000].map(|size| fixture.insert_content(size).1);
    let old_cache = fixture.open_cache(64, 64);
    old_cache.stop_writing();
    assert_serves(&old_cache, &first).await;
    assert_eq!(fixture.list_files().await.len(), 0);
    assert_serves(&fixture.open_cache(64, 64), &second).await;
    assert_eq!(fixture.list_files().await.len(), 1);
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
    tokio::task::yield_now().await;
    while fixture.list_files().await.len() < 2 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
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
        self.list_files().await;
        // A removal first writes the queued segments.
        for blobs in [vec![BlobRef::from_content(b"absent")], vec![]] {
            cache.enforce_takedowns(Some(blobs)).await;
        }
        self.fetch_count.load(SeqCst) - earlier_count
    }
}

#[tokio::test]
async fn small_segments_share_packs_beside_files_of_their_own_and_survive_restarts() {
    let fixture = Fixture::new();
    let contents = [
        fixture.insert_contents(1100, 1),
        fixture.insert_contents(50, 200_000),
    ]
    .concat();
    // A small disk stores each segment as version 0.1 does.
    assert_eq!(
        fixture
            .count_fills(&fixture.open_cache(64, 64), &contents[..10])
            .await,
        10
    );
    for (count, expected_fill_count) in [(20, 10), (1150, 1130), (1150, 0)] {
        let cache = fixture.open_cache(1024, 64);
        assert_eq!(
            fixture.count_fills(&cache, &contents[..count]).await,
            expected_fill_count
        );
    }
    assert_eq!(fixture.list_files().await.len(), 10 + 4);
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
    let path = fixture.list_files().await.pop().unwrap();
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
    // The offset in the third slot.
    pack[2 * 16 + 8] ^= 1;
    pack.truncate(pack.len() - 1);
    fs::write(&path, pack).unwrap();
    assert_eq!((count_fills().await, count_fills().await), (4, 0));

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
async fn scan_of_small_segments_stays_within_the_disk_and_spares_those_with_hits() {
    let fixture = Fixture::new();
    let contents = fixture.insert_contents(1300, 250_000);
    let (popular, scanned) = contents.split_at(20);
    let cache = fixture.open_cache(256, 4);
    assert_eq!(fixture.count_fills(&cache, popular).await, 20);
    for part in scanned.chunks(320) {
        assert_eq!(fixture.count_fills(&cache, part).await, 320);
        assert_eq!(fixture.count_fills(&cache, popular).await, 0);
    }
    let files = fixture.list_files().await;
    assert!(
        files
            .iter()
            .map(|path| path.metadata().unwrap().len())
            .sum::<u64>()
            <= 256 << 20
    );
    assert_eq!(fixture.count_fills(&cache, &scanned[400..]).await, 0);
    assert_eq!(fixture.count_fills(&cache, &scanned[..100]).await, 100);
}

#[tokio::test]
async fn small_segment_stays_in_memory_only_once_it_is_popular() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(1024, 64);
    let contents = [1000, 2 * SEGMENT_SIZE].map(|size| fixture.insert_content(size).1);
    assert_eq!(fixture.count_fills(&cache, &contents).await, 3);
    // Each of the 16 bulk chunks is charged 512 bytes beyond its content.
    let bulk_size = 2 * SEGMENT_SIZE + 16 * 512;
    assert_eq!(cache.get_statistics().memory_used_bytes, bulk_size);
    for _ in 0..7 {
        assert_eq!(fixture.count_fills(&cache, &contents).await, 0);
    }
    assert!(cache.get_statistics().memory_used_bytes > bulk_size + 1000);
}

#[tokio::test]
async fn content_that_the_disk_cannot_keep_stays_in_memory() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(8, 256);
    let contents = fixture.insert_contents(120, 250_000);
    for _ in 0..2 {
        fixture.count_fills(&cache, &contents).await;
    }
    let earlier_count = fixture.fetch_count.load(SeqCst);
    for _ in 0..5 {
        fixture.count_fills(&cache, &contents).await;
    }
    // Those that were on disk during the second pass may be filled once more.
    assert!(fixture.fetch_count.load(SeqCst) <= earlier_count + 33);
}
