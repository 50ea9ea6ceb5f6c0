//! The decoder releases only the blob's own bytes, and all of them from an intact stream.
//!
//! Random bytes never pass the first hash check, so the input instead describes a stream as 24-bit
//! integers: offset, length, chunk length, and then pairs of a position and an edit.

use std::sync::LazyLock;

use bytes::{Buf, Bytes};
use splitkey_store::{BlobRef, BlobStore, SEGMENT_SIZE, stream::Decoder};
use tempfile::TempDir;

static CONTENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    (0..SEGMENT_SIZE + 70_001)
        .map(|offset| (offset % 251) as u8)
        .collect()
});

thread_local! {
    static STORE: (BlobRef, BlobStore, TempDir) = {
        let directory = tempfile::tempdir().unwrap();
        let store = BlobStore::open(&directory).unwrap();
        (store.insert(&CONTENT).unwrap(), store, directory)
    };
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    [
        &[SEGMENT_SIZE - 20_000, 99_000, 1000][..],
        &[5, 40_000, 70_000, 100, 1],
    ]
    .map(|integers| {
        integers
            .iter()
            .flat_map(|integer| integer.to_be_bytes()[5..].to_vec())
            .collect()
    })
    .into()
}

pub fn check_input(input: &[u8]) {
    let integers: Vec<_> = input
        .chunks_exact(3)
        .map(|mut bytes| bytes.get_uint(3) as usize)
        .collect();
    let [offset, length, chunk_length, ref edits @ ..] = integers[..] else {
        return;
    };
    let start = offset % CONTENT.len();
    let end = CONTENT.len().min(start + length % 100_000);
    let range = start as u64..end as u64;
    let (blob, mut stream) = STORE.with(|(blob, store, _)| {
        let chunks = store.encode_range(*blob, range.clone()).map(Result::unwrap);
        (*blob, chunks.collect::<Vec<_>>().concat())
    });
    for [position, edit] in edits.as_chunks().0 {
        let position = position % (stream.len() + 1);
        let removed = position..stream.len().min(position + (edit >> 9));
        stream.splice(removed, (edit & 0x100 == 0).then_some(*edit as u8));
    }
    let (mut decoder, mut expected) = (Decoder::new(blob, range), &CONTENT[start..end]);
    'chunks: for mut chunk in stream.chunks(chunk_length + 1).map(Bytes::copy_from_slice) {
        while let Some(result) = decoder.decode(&mut chunk).transpose() {
            let Ok(released) = result else {
                break 'chunks;
            };
            expected = expected
                .strip_prefix(&released[..])
                .expect("a wrong byte was released");
        }
    }
    assert_eq!(decoder.is_finished(), expected.is_empty());
    assert!(decoder.is_finished() || edits.len() >= 2);
}
