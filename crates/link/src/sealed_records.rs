//! The records that replace TLS's on a relay link. Does no I/O.
//!
//! Each direction changes over by itself: its TLS records end with [`MARKER`], and each later record is
//! `length:u16 ‖ ciphertext ‖ tag`.

use std::io;

use bytes::BytesMut;

use crate::{MESSAGE_TAG_LENGTH, MessageCipher};

/// It looks like the start of a long TLS record, so a TLS session that is given a part only waits.
pub const MARKER: &[u8; 21] = b"\x17\x03\x03\x40\x00splitkey-sealed1";
const HEADER_LENGTH: usize = 2;
const MAX_PAYLOAD_LENGTH: usize = 16 << 10;

/// Finds [`MARKER`] in a stream.
#[derive(Default)]
pub struct MarkerSearch {
    /// The end of the earlier input.
    tail: Vec<u8>,
}

impl MarkerSearch {
    /// Takes the stream's next bytes, and returns the offset in them at which the marker ends.
    pub fn find_end(&mut self, input: &[u8]) -> Option<usize> {
        let find = |bytes: &[u8]| Some(memchr::memmem::find(bytes, MARKER)? + MARKER.len());
        let (tail_length, overlap) = (self.tail.len(), input.len().min(MARKER.len() - 1));
        self.tail.extend_from_slice(&input[..overlap]);
        let end = find(&self.tail).map(|end| end - tail_length);
        self.tail.truncate(tail_length);
        self.tail.extend_from_slice(&input[input.len() - overlap..]);
        (self.tail).drain(..self.tail.len().saturating_sub(MARKER.len() - 1));
        end.or_else(|| find(input))
    }
}

/// Appends the records of `plaintext` to `output`.
pub fn seal_records(cipher: &mut MessageCipher, plaintext: &[u8], output: &mut Vec<u8>) {
    let record_count = plaintext.len().div_ceil(MAX_PAYLOAD_LENGTH);
    output.reserve(plaintext.len() + record_count * (HEADER_LENGTH + MESSAGE_TAG_LENGTH));
    for payload in plaintext.chunks(MAX_PAYLOAD_LENGTH) {
        output.extend_from_slice(&(payload.len() as u16).to_be_bytes());
        let start = output.len();
        output.extend_from_slice(payload);
        output.extend_from_slice(&[0; MESSAGE_TAG_LENGTH]);
        cipher.seal_message(&mut output[start..]);
    }
}

pub struct RecordReader {
    cipher: MessageCipher,
    /// The start of a record.
    partial_record: Vec<u8>,
}

impl RecordReader {
    pub fn new(cipher: MessageCipher) -> Self {
        Self {
            cipher,
            partial_record: Vec::new(),
        }
    }

    /// Takes the stream's next bytes, which it overwrites, and appends the plaintext of each complete
    /// record to `output`. An error must end the connection.
    pub fn open_records(&mut self, mut input: &mut [u8], output: &mut BytesMut) -> io::Result<()> {
        while !input.is_empty() {
            let length = get_record_length(&self.partial_record, input)?;
            let missing_length = length - self.partial_record.len();
            let Some(mut record) = input.split_off_mut(..missing_length) else {
                self.partial_record.extend_from_slice(input);
                break;
            };
            let mut joined = std::mem::take(&mut self.partial_record);
            if !joined.is_empty() {
                joined.extend_from_slice(record);
                record = &mut joined;
            }
            output.extend_from_slice(self.cipher.open_message(&mut record[HEADER_LENGTH..])?);
        }
        Ok(())
    }
}

/// Returns the length of the record that begins with `start` and then `rest`, or a lower bound that
/// exceeds both if they lack its header.
fn get_record_length(start: &[u8], rest: &[u8]) -> io::Result<usize> {
    let mut bytes = start.iter().chain(rest);
    let Some((high, low)) = bytes.next().zip(bytes.next()) else {
        return Ok(HEADER_LENGTH);
    };
    match usize::from(u16::from_be_bytes([*high, *low])) {
        length @ 1..=MAX_PAYLOAD_LENGTH => Ok(HEADER_LENGTH + length + MESSAGE_TAG_LENGTH),
        length => Err(io::Error::other(format!(
            "a link record has {length} bytes; expected 1 to {MAX_PAYLOAD_LENGTH}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::Side;

    fn create_stream(plaintext: &[u8], write_length: usize) -> Vec<u8> {
        let (mut cipher, mut stream) = (MessageCipher::new([1; 16], Side::Client), Vec::new());
        for part in plaintext.chunks(write_length) {
            seal_records(&mut cipher, part, &mut stream);
        }
        stream
    }

    /// Returns the plaintext up to the first error, and whether there was one.
    fn read_stream(mut stream: Vec<u8>, read_length: usize) -> (BytesMut, bool) {
        let mut reader = RecordReader::new(MessageCipher::new([1; 16], Side::Server));
        let mut output = BytesMut::new();
        let result = (stream.chunks_mut(read_length))
            .try_for_each(|input| reader.open_records(input, &mut output));
        (output, result.is_err())
    }

    #[test]
    fn marker_is_found_however_reads_divide_it() {
        for prefix_length in 0..50 {
            let prefix = MARKER[..MARKER.len() - 1]
                .iter()
                .cycle()
                .take(prefix_length);
            let stream = Vec::from_iter(prefix.chain(MARKER).chain(&[0; 30]).copied());
            for read_length in 1..=stream.len() {
                let mut search = MarkerSearch::default();
                let end = (stream.chunks(read_length).enumerate())
                    .find_map(|(index, input)| Some(index * read_length + search.find_end(input)?));
                assert_eq!(end, Some(prefix_length + MARKER.len()));
            }
        }
    }

    #[test]
    fn records_open_however_reads_divide_them() {
        let plaintext = Vec::from_iter((0..40_000).map(|index| (index % 251) as u8));
        for write_length in [1, 100, MAX_PAYLOAD_LENGTH, 40_000] {
            for read_length in [1, 2, 3, 19, 20, 1000, 16_402, 1 << 20] {
                let stream = create_stream(&plaintext, write_length);
                assert_eq!(
                    read_stream(stream, read_length),
                    (plaintext[..].into(), false)
                );
            }
        }
    }

    #[test]
    fn mutated_stream_yields_only_the_records_before_the_mutation() {
        let (mut random, plaintext) = (StdRng::seed_from_u64(1), Vec::from_iter(0..200));
        let original = create_stream(&plaintext, 10);
        for _ in 0..20_000 {
            let mut stream = original.clone();
            let start = random.random_range(0..stream.len());
            let end = stream.len().min(start + random.random_range(0..60));
            let replacement =
                Vec::from_iter((0..random.random_range(0..4)).map(|_| random.random()));
            stream.splice(start..end, replacement);
            let intact_length = (stream.iter().zip(&original))
                .take_while(|(a, b)| a == b)
                .count();
            let record_count = intact_length / (HEADER_LENGTH + 10 + MESSAGE_TAG_LENGTH);
            let (output, _) = read_stream(stream, random.random_range(1..100));
            assert_eq!(output, plaintext[..10 * record_count]);
        }
    }
}
