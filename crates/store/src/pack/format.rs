//! One pack on disk: a table, and then each blob in the layout of a [blob file](crate::blob_file),
//! starting at a multiple of [`BLOCK_SIZE`].
//!
//! A table entry is `hash ‖ size:u32 ‖ first_block:u32 ‖ XXH3-64 of those`, little-endian. An entry
//! with a wrong checksum, such as one of zeros, is unused.

use std::{
    fmt,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use bytes::{Buf, BufMut};
use tempfile::{NamedTempFile, TempPath};
use twox_hash::XxHash3_64;

use crate::{BlobHash, BlobRef, BlobWriter, blob_file::get_file_size};

/// No two blobs share a block of the file system, so each one's space can be freed by itself.
pub(super) const BLOCK_SIZE: u64 = 4096;
pub(super) const ENTRY_SIZE: usize = 48;
const CHECKSUM_OFFSET: usize = ENTRY_SIZE - 8;
const WRITE_SIZE: usize = 256 << 10;

/// A pack's file name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct PackId {
    pub sequence: u32,
    pub entry_count: u32,
}

impl PackId {
    pub fn parse(name: &str) -> Option<Self> {
        let (sequence, entry_count) = name.split_once('-')?;
        let id = Self {
            sequence: sequence.parse().ok()?,
            entry_count: entry_count.parse().ok()?,
        };
        (id.to_string() == name).then_some(id)
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.sequence, self.entry_count)
    }
}

pub(super) fn get_table_size(entry_count: u32) -> u64 {
    u64::from(entry_count) * ENTRY_SIZE as u64
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub blob: BlobRef,
    pub first_block: u32,
}

impl Entry {
    pub fn decode(bytes: &[u8; ENTRY_SIZE]) -> Option<Self> {
        let (hash, mut rest) = bytes.split_first_chunk()?;
        let entry = Self {
            blob: BlobRef {
                hash: BlobHash(*hash),
                size: rest.get_u32_le().into(),
            },
            first_block: rest.get_u32_le(),
        };
        (rest.get_u64_le() == XxHash3_64::oneshot(&bytes[..CHECKSUM_OFFSET])).then_some(entry)
    }

    fn encode(&self, table: &mut Vec<u8>) {
        table.put_slice(&self.blob.hash.0);
        table.put_u32_le(self.blob.size as u32);
        table.put_u32_le(self.first_block);
        table.put_u64_le(XxHash3_64::oneshot(&table[table.len() - CHECKSUM_OFFSET..]));
    }

    /// Returns the file offsets of the blob and its padding.
    pub fn get_range(&self) -> Range<u64> {
        let start = u64::from(self.first_block) * BLOCK_SIZE;
        start..start + get_file_size(self.blob).next_multiple_of(BLOCK_SIZE)
    }
}

/// A pack in the staging directory. Dropping it deletes the file.
pub(crate) struct PackWriter {
    file: NamedTempFile,
    entry_count: u32,
    entries: Vec<Entry>,
    /// Whole blocks that are not in the file yet.
    buffer: Vec<u8>,
    buffer_offset: u64,
}

/// A durable pack in the staging directory.
pub(crate) struct StagedPack {
    pub(super) path: TempPath,
    pub(super) entry_count: u32,
    pub(super) entries: Vec<Entry>,
}

impl StagedPack {
    pub fn list_blobs(&self) -> Vec<BlobRef> {
        Vec::from_iter(self.entries.iter().map(|entry| entry.blob))
    }
}

impl PackWriter {
    /// The table has room for `entry_count` blobs.
    pub fn create(directory: &Path, entry_count: u32) -> io::Result<Self> {
        Ok(Self {
            file: NamedTempFile::new_in(directory)?,
            entry_count,
            entries: Vec::new(),
            buffer: Vec::new(),
            buffer_offset: get_table_size(entry_count).next_multiple_of(BLOCK_SIZE),
        })
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() == self.entry_count as usize
    }

    /// Verifies and appends `blob`. After an error the pack is unchanged.
    pub fn write_blob(
        &mut self,
        blob: BlobRef,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.buffer.len() >= WRITE_SIZE {
            self.flush_buffer()?;
        }
        let start = self.buffer.len();
        let first_block = (self.buffer_offset + start as u64) / BLOCK_SIZE;
        let first_block = first_block.try_into().map_err(io::Error::other)?;
        let mut writer = BlobWriter::new(&mut self.buffer, blob);
        let result = write_content(&mut writer).and_then(|()| writer.finish_output().map(drop));
        result.inspect_err(|_| self.buffer.truncate(start))?;
        let padded_length = self.buffer.len().next_multiple_of(BLOCK_SIZE as usize);
        self.buffer.resize(padded_length, 0);
        self.entries.push(Entry { blob, first_block });
        Ok(())
    }

    fn flush_buffer(&mut self) -> io::Result<()> {
        (self.file.as_file()).write_all_at(&self.buffer, self.buffer_offset)?;
        self.buffer_offset += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<StagedPack> {
        self.flush_buffer()?;
        let mut table = Vec::new();
        (self.entries.iter()).for_each(|entry| entry.encode(&mut table));
        self.file.as_file().write_all_at(&table, 0)?;
        self.file.as_file().sync_all()?;
        Ok(StagedPack {
            path: self.file.into_temp_path(),
            entry_count: self.entry_count,
            entries: self.entries,
        })
    }
}
