//! Reads through a remote source.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use splitkey_store::{
    BlobRef, BlobStore, Diversion, MAX_FETCH_COUNT, ReadError, RemoteSource, SEGMENT_SIZE, Segment,
    VerifiedSegment,
};
use tempfile::TempDir;
use tokio::{sync::Semaphore, task::yield_now};

/// Another store, which ends one fetch for each permit.
#[derive(Clone)]
struct GatedSource {
    store: BlobStore,
    permits: Arc<Semaphore>,
    fetch_count: Arc<AtomicUsize>,
}

fn encode_segment(store: &BlobStore, segment: Segment) -> Option<Bytes> {
    let chunks = store.encode_range(segment.blob, segment.range());
    Some(chunks.collect::<Result<Vec<_>, _>>().ok()?.concat().into())
}

impl RemoteSource for GatedSource {
    fn fetch_range(
        &self,
        segment: Segment,
        _: Range<u64>,
    ) -> BoxFuture<'_, Option<VerifiedSegment>> {
        self.fetch_count.fetch_add(1, SeqCst);
        async move {
            self.permits.acquire().await.unwrap().forget();
            VerifiedSegment::decode(segment, &encode_segment(&self.store, segment)?)
        }
        .boxed()
    }

    fn contains(&self, blob: BlobRef, _: Range<u64>) -> BoxFuture<'_, bool> {
        std::future::ready(self.store.contains(blob)).boxed()
    }

    fn can_replace_disk(&self) -> bool {
        true
    }
}

/// Returns an empty store and its source.
fn create_stores() -> (BlobStore, GatedSource, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let [local, store] =
        ["a", "b"].map(|name| BlobStore::open(directory.path().join(name)).unwrap());
    let source = GatedSource {
        store,
        permits: Arc::new(Semaphore::new(0)),
        fetch_count: Arc::default(),
    };
    local.attach_remote_source(source.clone(), None);
    (local, source, directory)
}

/// Lets every task of a single-threaded runtime run until it waits.
async fn run_tasks() {
    for _ in 0..1000 {
        yield_now().await;
    }
}

#[tokio::test]
async fn concurrent_reads_share_one_fetch_and_its_failure() {
    let (store, source, _directory) = create_stores();
    let (reader, mut losses) = (
        store.get_remote_reader().unwrap(),
        store.subscribe_to_losses(),
    );
    let (present, absent) = (
        source.store.insert(b"a").unwrap(),
        BlobRef::from_content(b"b"),
    );
    source.permits.add_permits(2);
    for (blob, is_present) in [(present, true), (absent, false), (present, true)] {
        let reads = join_all((0..20).map(|_| reader.read_segment(Segment { blob, index: 0 })));
        assert!(reads.await.iter().all(|read| read.is_some() == is_present));
        assert_eq!(reader.prepare_read(blob, 0..1).await, is_present);
    }
    assert_eq!(source.fetch_count.load(SeqCst), 2);
    assert_eq!((losses.try_recv(), losses.len()), (Ok(absent), 0));
}

#[tokio::test]
async fn fetches_are_bounded_and_end_with_their_last_reader() {
    let (store, source, _directory) = create_stores();
    let reader = store.get_remote_reader().unwrap();
    let blobs = (0..=u8::MAX).map(|byte| BlobRef {
        size: SEGMENT_SIZE,
        ..BlobRef::from_content(&[byte])
    });
    let reads = join_all(blobs.map(|blob| reader.read_segment(Segment { blob, index: 0 })));
    tokio::select! {
        _ = reads => panic!("no fetch has a permit"),
        () = run_tasks() => assert_eq!(source.fetch_count.load(SeqCst), MAX_FETCH_COUNT),
    }
    run_tasks().await;
    source.permits.add_permits(1);
    let blob = source.store.insert(&[0]).unwrap();
    assert!(
        reader
            .read_segment(Segment { blob, index: 0 })
            .await
            .is_some()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn blocking_read_continues_at_the_source() {
    let (store, source, _directory) = create_stores();
    source.permits.add_permits(10);
    let content = Vec::from_iter((0..251).cycle().take(3 * SEGMENT_SIZE as usize + 7));
    let blob = source.store.insert(&content).unwrap();
    let mut copy = vec![0; content.len()];
    for (segment, buffer) in Segment::list(blob).zip(copy.chunks_mut(SEGMENT_SIZE as usize)) {
        (store.read_local_or_remote(blob, segment.range().start, buffer)).unwrap();
    }
    assert!(copy == content);
    assert_eq!(source.fetch_count.load(SeqCst), 4);
    let result = store.read_local_or_remote(BlobRef::from_content(b"a"), 0, &mut [0]);
    assert!(matches!(result, Err(ReadError::Missing(_))));
}

#[tokio::test]
async fn only_the_stream_of_the_named_segment_is_verified() {
    let (_, source, _directory) = create_stores();
    let content = Vec::from_iter((0..251).cycle().take(2 * SEGMENT_SIZE as usize));
    let blob = source.store.insert(&content).unwrap();
    let is_verified = |index, encoded: &[u8]| {
        VerifiedSegment::decode(Segment { blob, index }, &Bytes::copy_from_slice(encoded)).is_some()
    };
    let encoded = encode_segment(&source.store, Segment { blob, index: 1 }).unwrap();
    assert!(is_verified(1, &encoded) && !is_verified(0, &encoded) && !is_verified(2, &[]));
    assert!(!is_verified(1, &encoded[1..]) && !is_verified(1, &[&encoded[..], &[0]].concat()));
    for offset in [0, encoded.len() - 1] {
        let mut corrupt = encoded.to_vec();
        corrupt[offset] ^= 1;
        assert!(!is_verified(1, &corrupt));
    }
}

#[tokio::test]
async fn a_late_read_diverts_its_task_and_all_later_ones_until_it_returns() {
    let (store, _source, _directory) = create_stores();
    let (task_sender, mut diverted_tasks) = tokio::sync::mpsc::unbounded_channel();
    let divert = move |task: u8, _: &_, diversion| task_sender.send((task, diversion)).unwrap();
    let (release_signal, release_receiver) = std::sync::mpsc::channel::<()>();
    let blocked_read = tokio::task::spawn_blocking({
        let (store, divert) = (store.clone(), divert.clone());
        move || store.read_with_deadline(1, || release_receiver.recv().is_ok(), divert)
    });
    assert_eq!(diverted_tasks.recv().await, Some((1, Diversion::TimedOut)));

    let result = store.read_with_deadline(2, || panic!("the disk is stalled"), divert.clone());
    assert_eq!(result, Err::<(_, ()), _>(Diversion::Skipped));
    assert_eq!(diverted_tasks.recv().await, Some((2, Diversion::Skipped)));

    drop(release_signal);
    assert_eq!(blocked_read.await.unwrap(), Err(Diversion::TimedOut));
    // This thread runs the timer, so no deadline can pass during the read.
    assert_eq!(store.read_with_deadline(3, || 4, divert), Ok((3, 4)));
}
