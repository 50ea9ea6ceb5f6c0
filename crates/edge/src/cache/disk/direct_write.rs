//! Writes records with the alignment that `O_DIRECT` needs, and copies only the parts that lack it.

use std::{
    fs::File,
    io::{self, ErrorKind, IoSlice},
};

use bytes::Bytes;
use rustix::io::{pwritev, retry_on_intr};

use super::storage::BLOCK_SIZE;

pub(super) fn get_padded_length(parts: &[Bytes]) -> usize {
    (parts.iter().map(Bytes::len).sum::<usize>()).next_multiple_of(BLOCK_SIZE)
}

/// Returns the leading parts of a record that are whole, aligned blocks, and the other parts.
fn split_record(parts: &[Bytes]) -> (&[Bytes], &[Bytes]) {
    let is_aligned = |part: &&Bytes| {
        !part.is_empty() && (part.as_ptr().addr() | part.len()).is_multiple_of(BLOCK_SIZE)
    };
    parts.split_at(parts.iter().take_while(is_aligned).count())
}

/// Writes the parts of consecutive `records` at `offset`, and pads each record to whole blocks with
/// zeros. `buffer` is scratch space.
pub(super) fn write_records<'a>(
    file: &File,
    mut offset: u64,
    records: impl Iterator<Item = &'a [Bytes]>,
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    let records = Vec::from_iter(records.map(split_record));
    let copied_length: usize = (records.iter().map(|(_, rest)| get_padded_length(rest))).sum();
    buffer.clear();
    buffer.reserve(BLOCK_SIZE + copied_length);
    let buffer_start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
    buffer.resize(buffer_start, 0);
    for (_, rest) in &records {
        let buffer_end = buffer.len() + get_padded_length(rest);
        rest.iter().for_each(|part| buffer.extend_from_slice(part));
        buffer.resize(buffer_end, 0);
    }
    // Adjacent copies form one slice.
    let (mut slices, mut copied_range) = (Vec::new(), buffer_start..buffer_start);
    for (aligned_parts, rest) in records {
        if !aligned_parts.is_empty() {
            slices.push(IoSlice::new(&buffer[copied_range.clone()]));
            slices.extend(aligned_parts.iter().map(|part| IoSlice::new(part)));
            copied_range.start = copied_range.end;
        }
        copied_range.end += get_padded_length(rest);
    }
    slices.push(IoSlice::new(&buffer[copied_range]));
    slices.retain(|slice| !slice.is_empty());
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        let length = retry_on_intr(|| pwritev(file, remaining, offset))?;
        if length == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut remaining, length);
        offset += length as u64;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rustix::fs::{OFlags, fcntl_setfl};
    use splitkey_link::fill::{CHUNK_SIZE, ChunkBuffer};

    use super::*;

    #[test]
    fn file_has_the_same_bytes_whichever_parts_are_aligned() {
        let chunk = ChunkBuffer::copy_chunk(&Vec::from_iter(
            (0..CHUNK_SIZE).map(|index| (index % 251) as u8),
        ));
        let parts = [chunk.clone(), chunk.slice(1..=BLOCK_SIZE), chunk.slice(..9)];
        let records = [
            &[0, 0, 2][..],
            &[2],
            &[1, 0, 2],
            &[0],
            &[0, 2, 0],
            &[0, 1, 0],
            &[2, 2],
        ]
        .map(|indexes| Vec::from_iter(indexes.iter().map(|&index: &usize| parts[index].clone())));
        let (file, mut buffer) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
        let _ = fcntl_setfl(file.as_file(), OFlags::DIRECT);
        let mut expected = Vec::new();
        for start_index in 0..=records.len() {
            let parts = records[start_index..].iter().map(Vec::as_slice);
            write_records(file.as_file(), expected.len() as u64, parts, &mut buffer).unwrap();
            for record in &records[start_index..] {
                expected.extend(record.concat());
                expected.resize(expected.len().next_multiple_of(BLOCK_SIZE), 0);
            }
        }
        assert!(std::fs::read(file.path()).unwrap() == expected);
    }
}
