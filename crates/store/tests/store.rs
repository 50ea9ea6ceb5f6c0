//! Verified reads, streams and durability bookkeeping of the blob store.

use std::{
    fs,
    io::{ErrorKind, Write},
    ops::Range,
    os::unix::fs::FileExt,
};

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use rand::prelude::*;
use splitkey_store::{
    BlobRef, BlobStore, BlobTree, GROUP_SIZE, ReadError, RendezvousSeed, SEGMENT_SIZE, Segment,
    VerifyError, align_to_groups,
    stream::{Decoder, get_encoded_size},
};
use tempfile::TempDir;

fn create_store() -> (TempDir, BlobStore) {
    let directory = TempDir::new().unwrap();
    let store = BlobStore::open(directory.path()).unwrap();
    (directory, store)
}

fn generate_content(size: u64) -> Vec<u8> {
    (0..size).map(|offset| (offset % 251) as u8).collect()
}

fn encode_range(store: &BlobStore, blob: BlobRef, range: Range<u64>) -> Vec<u8> {
    store
        .encode_range(blob, range)
        .map(Result::unwrap)
        .collect::<Vec<_>>()
        .concat()
}

/// Returns the released bytes and whether the decoder finished.
fn decode_range(
    blob: BlobRef,
    range: Range<u64>,
    encoded: &[u8],
    chunk_size: usize,
) -> (Vec<u8>, Result<bool, VerifyError>) {
    let mut decoder = Decoder::new(blob, range);
    let mut output = Vec::new();
    for chunk in encoded.chunks(chunk_size) {
        let mut chunk = Bytes::copy_from_slice(chunk);
        loop {
            match decoder.decode(&mut chunk) {
                Ok(Some(data)) => output.extend_from_slice(&data),
                Ok(None) => break,
                Err(error) => return (output, Err(error)),
            }
        }
    }
    (output, Ok(decoder.is_finished()))
}

fn flip_byte(store: &BlobStore, blob: BlobRef, offset: u64) {
    let file = fs::File::options()
        .read(true)
        .write(true)
        .open(store.get_path(blob))
        .unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn random_ranges_round_trip_at_boundary_sizes() {
    let (_directory, store) = create_store();
    let mut random = StdRng::seed_from_u64(1);
    let boundaries = [
        1,
        1024,
        GROUP_SIZE,
        2 * GROUP_SIZE,
        3 * GROUP_SIZE,
        SEGMENT_SIZE,
        SEGMENT_SIZE + GROUP_SIZE,
        2 * SEGMENT_SIZE,
        6 * SEGMENT_SIZE,
    ];
    for size in boundaries.into_iter().flat_map(|size| size - 1..=size + 1) {
        let content = generate_content(size);
        let blob = store.insert(&content).unwrap();
        store.verify_blob(blob).unwrap();
        for iteration in 0..8 {
            let start = random.random_range(0..=size);
            let range = if iteration == 0 {
                0..size
            } else {
                start..random.random_range(start..=size)
            };
            let encoded = encode_range(&store, blob, range.clone());
            assert_eq!(encoded.len() as u64, get_encoded_size(blob, range.clone()));
            let chunk_size = *[333, 16_384, 200_000, usize::MAX]
                .choose(&mut random)
                .unwrap();
            let (output, result) = decode_range(blob, range.clone(), &encoded, chunk_size);
            assert_eq!(result, Ok(true), "size {size}, range {range:?}");
            assert!(output == content[range.start as usize..range.end as usize]);

            let aligned = align_to_groups(blob, &range);
            let mut buffer = vec![0; (aligned.end - aligned.start) as usize];
            store
                .read_verified(blob, aligned.start, &mut buffer)
                .unwrap();
            assert!(buffer == content[aligned.start as usize..aligned.end as usize]);
        }
    }
}

#[test]
fn tampered_or_truncated_stream_releases_only_a_correct_prefix() {
    let (_directory, store) = create_store();
    let content = generate_content(2 * SEGMENT_SIZE + 5);
    let blob = store.insert(&content).unwrap();
    let range = SEGMENT_SIZE - 70_000..SEGMENT_SIZE + 10;
    let expected = &content[range.start as usize..range.end as usize];
    let encoded = encode_range(&store, blob, range.clone());
    for position in (0..300).chain((300..encoded.len()).step_by(211)) {
        let mut tampered = encoded.clone();
        tampered[position] ^= 0x10;
        let (output, result) = decode_range(blob, range.clone(), &tampered, 50_000);
        assert!(
            result.is_err() && expected.starts_with(&output),
            "position {position}"
        );
        let (output, result) = decode_range(blob, range.clone(), &encoded[..position], 50_000);
        assert!(result == Ok(false) && expected.starts_with(&output));
    }
}

#[test]
fn stream_of_another_range_or_size_is_rejected() {
    let (_directory, store) = create_store();
    let blob = store.insert(&vec![0; 4 * GROUP_SIZE as usize]).unwrap();
    let first_group = encode_range(&store, blob, 0..1);
    assert!(
        decode_range(blob, 2 * GROUP_SIZE..2 * GROUP_SIZE + 1, &first_group, 999)
            .1
            .is_err()
    );
    let shorter = BlobRef {
        size: blob.size - 1,
        ..blob
    };
    assert!(
        decode_range(
            shorter,
            0..shorter.size,
            &encode_range(&store, blob, 0..blob.size),
            999
        )
        .1
        .is_err()
    );
    assert!(!store.contains(shorter));
    let huge = BlobRef {
        size: u64::MAX,
        ..blob
    };
    assert!(
        decode_range(huge, u64::MAX - 5..u64::MAX, &first_group, 999)
            .1
            .is_err()
    );
}

#[test]
fn corrupt_content_or_tree_is_reported_and_repairable() {
    let (_directory, store) = create_store();
    let content = generate_content(2 * SEGMENT_SIZE + 5);
    let blob = store.insert(&content).unwrap();
    let file_size = fs::metadata(store.get_path(blob)).unwrap().len();
    let mut damage = store.subscribe_to_damage();
    for offset in [0, blob.size - 1, blob.size, file_size - 1] {
        flip_byte(&store, blob, offset);
        assert!(
            matches!(store.verify_blob(blob), Err(ReadError::Corrupt(_))),
            "offset {offset}"
        );
        assert_eq!(damage.try_recv(), Ok(blob));
        assert!(!store.contains(blob));
        store.insert(&content).unwrap();
        assert!(store.contains(blob));
        store.verify_blob(blob).unwrap();
    }
}

#[test]
fn self_consistent_file_of_another_blob_is_corrupt() {
    let (_directory, store) = create_store();
    let [first, second] = [1, 2].map(|byte| {
        store
            .insert(&vec![byte; 3 * SEGMENT_SIZE as usize])
            .unwrap()
    });
    fs::copy(store.get_path(second), store.get_path(first)).unwrap();
    let result = store.read_verified(first, SEGMENT_SIZE, &mut [0; GROUP_SIZE as usize]);
    assert!(matches!(result, Err(ReadError::Corrupt(_))));
}

#[test]
fn writer_rejects_wrong_content_and_leaves_no_file() {
    let (directory, store) = create_store();
    for size in [10, 5 * GROUP_SIZE] {
        let blob = BlobRef::from_content(&generate_content(size));
        for content in [
            generate_content(size - 1),
            generate_content(size + 1),
            vec![0; size as usize],
        ] {
            let mut writer = store.create_writer(blob).unwrap();
            let result = writer.write_all(&content).and_then(|()| writer.finish());
            assert_eq!(result.unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
    assert_eq!(store.list().count(), 0);
    assert_eq!(
        fs::read_dir(directory.path().join("staging"))
            .unwrap()
            .count(),
        0
    );
}

#[test]
fn only_committed_blobs_survive_reopening() {
    let (directory, store) = create_store();
    let stage_blob = |index: u32| {
        let mut writer = store
            .create_writer(BlobRef::from_content(&index.to_le_bytes()))
            .unwrap();
        writer.write_all(&index.to_le_bytes()).unwrap();
        writer.finish().unwrap()
    };
    let batch: Vec<_> = (0..300).map(stage_blob).collect();
    let mut expected: Vec<_> = batch.iter().map(|staged| staged.blob()).collect();
    assert!(!store.contains(expected[0]));
    store.commit(batch).unwrap();
    std::mem::forget(stage_blob(300));
    assert!(
        BlobStore::open(directory.path()).is_err(),
        "the directory is locked"
    );
    drop(store);

    let store = BlobStore::open(directory.path()).unwrap();
    let mut listed: Vec<_> = store.list().map(Result::unwrap).collect();
    listed.sort();
    expected.sort();
    assert_eq!(listed, expected);
    assert_eq!(
        fs::read_dir(directory.path().join("staging"))
            .unwrap()
            .count(),
        0
    );
}

#[test]
fn pinned_blob_is_not_removed() {
    let (_directory, store) = create_store();
    let blob = store.insert(b"content").unwrap();
    let pin = store.pin(blob);
    let second_pin = pin.clone();
    drop(pin);
    assert!(!store.remove(blob).unwrap());
    drop(second_pin);
    store.verify_blob(blob).unwrap();
    assert!(store.remove(blob).unwrap());
    assert!(matches!(
        store.verify_blob(blob),
        Err(ReadError::Missing(_))
    ));
}

#[test]
fn unknown_format_version_is_refused_by_name() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("FORMAT-splitkey-blob-store-9"), "").unwrap();
    let message = BlobStore::open(directory.path()).err().unwrap().to_string();
    assert!(
        message.contains("splitkey-blob-store-9") && message.contains("splitkey-blob-store-1"),
        "{message}"
    );
}

/// The vectors of docs/protocol.md, which an independent implementation computed.
#[test]
fn streams_and_scores_match_the_test_vectors() {
    let (_directory, store) = create_store();
    for (size, range, expected_sha256) in [
        (
            1000,
            10..20,
            "4e4c294b331f7a2099a379bec34b9f9fc03dc46ab465d998f4d683da53487e6d",
        ),
        (
            200_000,
            70_000..70_001,
            "4ebe8f0522324e19807c86d29f135ce027e79a653d350514a60249f2ab71b6c8",
        ),
        (
            4_194_309,
            2_097_000..2_097_200,
            "56d345d42c978bac3d2d09498ea52b44951a5e5505a0d59b0a8981e9b3b373d8",
        ),
        (
            4_194_309,
            0..4_194_309,
            "e38bd47a83129c99a2ea7a9b698e731865b6bf93e11e5a0858ae91d56188094d",
        ),
    ] {
        let blob = store.insert(&generate_content(size)).unwrap();
        assert_eq!(
            hex::encode(digest(&SHA256, &encode_range(&store, blob, range))),
            expected_sha256
        );
    }
    let blob = BlobRef::from_content(&generate_content(4_194_309));
    let segment_id = Segment { blob, index: 1 }.compute_id();
    assert_eq!(segment_id, 0x6c98_7416_0156_17d0);
    assert_eq!(
        RendezvousSeed::from_name("edge-0").compute_score(segment_id),
        0x9a33_596f_6014_34a7
    );
}

#[test]
fn segments_in_any_order_make_the_same_file_as_a_sequential_write() {
    for size in [
        GROUP_SIZE + 1,
        SEGMENT_SIZE,
        SEGMENT_SIZE + 1,
        5 * SEGMENT_SIZE + 3 * GROUP_SIZE,
    ] {
        let content = generate_content(size);
        let [(_first, reference), (_second, store)] = [create_store(), create_store()];
        let blob = reference.insert(&content).unwrap();
        let leaves = Segment::list(blob)
            .zip(content.chunks(SEGMENT_SIZE as usize))
            .flat_map(|(segment, content)| BlobTree::compute_leaves(segment, content));
        let tree = BlobTree::from_leaves(blob, leaves.collect());
        let partial = store.create_partial_blob(blob).unwrap();
        for segment in Vec::from_iter(Segment::list(blob)).into_iter().rev() {
            let encoded = encode_range(&reference, blob, segment.range());
            let proof_length = encoded.len() - segment.size() as usize;
            assert_eq!(tree.encode_proof(segment), encoded[..proof_length]);
            let alter_byte = |offset: usize| {
                let mut altered = encoded.clone();
                altered[offset] ^= 1;
                altered
            };
            for (index, invalid) in [
                (segment.index, alter_byte(0)),
                (segment.index, alter_byte(encoded.len() - 1)),
                (segment.index, encoded[1..].to_vec()),
                (segment.index, Vec::new()),
                (segment.index + 1, encoded.clone()),
            ] {
                let error = partial.write_segment(index, &invalid).unwrap_err();
                assert_eq!(error.kind(), ErrorKind::InvalidData);
            }
            assert_eq!(partial.read_segment(segment.index).unwrap(), None);
            assert!(partial.finish().is_none());
            partial.write_segment(segment.index, &encoded).unwrap();
            assert!(partial.read_segment(segment.index).unwrap() == Some(encoded));
        }
        assert!(!store.contains(blob));
        store
            .commit(vec![partial.finish().unwrap().unwrap()])
            .unwrap();
        assert!(
            fs::read(store.get_path(blob)).unwrap() == fs::read(reference.get_path(blob)).unwrap()
        );
    }
}

#[test]
fn a_nonblocking_read_returns_only_verified_bytes_and_reports_no_damage() {
    let (_directory, store) = create_store();
    let content = generate_content(SEGMENT_SIZE + 1000);
    let blob = store.insert(&content).unwrap();
    let mut damage = store.subscribe_to_damage();
    let file = (fs::File::options().read(true).write(true)).open(store.get_path(blob));
    let file = file.unwrap();
    let has_nonblocking_reads = rustix::io::preadv2(
        &file,
        &mut [std::io::IoSliceMut::new(&mut [0])],
        0,
        rustix::io::ReadWriteFlags::NOWAIT,
    );
    let range = SEGMENT_SIZE - GROUP_SIZE..blob.size;
    let expected = has_nonblocking_reads.map(|_| content[range.start as usize..].to_vec());
    assert!(store.try_read_verified(blob, range.clone()) == expected.ok());
    assert!(store.is_known_present(blob));

    file.write_all_at(b"corrupt", SEGMENT_SIZE).unwrap();
    assert_eq!(store.try_read_verified(blob, range), None);
    let absent = BlobRef::from_content(b"absent");
    assert_eq!(store.try_read_verified(absent, 0..absent.size), None);
    assert!(!store.is_known_present(absent));
    assert!(damage.try_recv().is_err());
    assert!(store.verify_blob(blob).is_err());
    assert!(!store.is_known_present(blob));
}

#[tokio::test]
async fn a_stream_is_the_same_when_its_pages_are_evicted_between_chunks() {
    use futures::TryStreamExt;

    let (_directory, store) = create_store();
    let blob = store
        .insert(&generate_content(2 * SEGMENT_SIZE + 1000))
        .unwrap();
    let file = fs::File::open(store.get_path(blob)).unwrap();
    let range = 70_000..blob.size - 10;
    let mut chunks = std::pin::pin!(store.stream_range(blob, range.clone()));
    let mut streamed = Vec::new();
    for index in 0.. {
        if index % 3 == 0 {
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
        match chunks.try_next().await.unwrap() {
            Some(chunk) => streamed.extend(chunk),
            None => break,
        }
    }
    assert!(streamed == encode_range(&store, blob, range));
}
