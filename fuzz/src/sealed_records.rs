//! However reads divide a stream, the marker is found at its first occurrence. A reader returns exactly
//! the records before the first byte that differs from the sender's stream, and fails once it has the
//! whole record that contains this byte.

use std::sync::LazyLock;

use bytes::BytesMut;
use splitkey_link::{
    MessageCipher, Side,
    sealed_records::{MARKER, MarkerSearch, RecordReader, seal_records},
};

const KEY: [u8; 16] = [1; 16];
/// The second and third are equal, so their records differ only by the nonce.
const PAYLOADS: [&[u8]; 5] = [b"a", b"frame", b"frame", MARKER, &[0; 300]];

static CLIENT_RECORDS: LazyLock<[Vec<u8>; 5]> = LazyLock::new(|| create_records(Side::Client));

fn create_records(side: Side) -> [Vec<u8>; 5] {
    let mut cipher = MessageCipher::new(KEY, side);
    PAYLOADS.map(|payload| {
        let mut record = Vec::new();
        seal_records(&mut cipher, payload, &mut record);
        record
    })
}

/// An input is the length of a read minus 1, and then the stream.
pub fn create_seeds() -> Vec<Vec<u8>> {
    let select_records = |indexes: &[usize]| {
        Vec::from_iter(
            indexes
                .iter()
                .flat_map(|&index| &CLIENT_RECORDS[index])
                .copied(),
        )
    };
    let streams = [
        CLIENT_RECORDS.concat(),
        // A replay, an omission and a reflection.
        select_records(&[0, 1, 1]),
        select_records(&[0, 2, 3]),
        create_records(Side::Server).concat(),
    ];
    let prefix = &MARKER[..MARKER.len() - 1];
    Vec::from_iter(
        streams.iter().flat_map(|stream| {
            [0, 6, 255].map(|length| [&[length], prefix, MARKER, stream].concat())
        }),
    )
}

pub fn check_input(input: &[u8]) {
    let Some((&length, stream)) = input.split_first() else {
        return;
    };
    let (read_length, mut search) = (usize::from(length) + 1, MarkerSearch::default());
    let marker_end = (stream.chunks(read_length).enumerate())
        .find_map(|(index, bytes)| Some(index * read_length + search.find_end(bytes)?));
    let marker_start = (stream.windows(MARKER.len())).position(|bytes| bytes == MARKER);
    assert_eq!(marker_end, marker_start.map(|start| start + MARKER.len()));
    check_records(&stream[marker_end.unwrap_or(0)..], read_length);
}

fn check_records(mut stream: &[u8], read_length: usize) {
    let mut reader = RecordReader::new(MessageCipher::new(KEY, Side::Server));
    let mut output = BytesMut::new();
    let result = (stream.to_vec().chunks_mut(read_length))
        .try_for_each(|bytes| reader.open_records(bytes, &mut output));

    let intact_count = (CLIENT_RECORDS.iter())
        .map_while(|record| stream.strip_prefix(&record[..]).map(|rest| stream = rest))
        .count();
    assert_eq!(output, PAYLOADS[..intact_count].concat());
    let is_invalid = stream.split_first_chunk().is_some_and(|(header, rest)| {
        let length = usize::from(u16::from_be_bytes(*header));
        !(1..=16 << 10).contains(&length) || rest.len() >= length + 16
    });
    assert_eq!(result.is_err(), is_invalid);
}
