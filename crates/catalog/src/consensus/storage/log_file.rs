//! The log file: a frame with the length that is known to be durable, then one frame per
//! [`Record`]. That length is synced before a record is acknowledged, so a bad frame past it is a
//! torn write. One before it is damage.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, BufReader},
    os::unix::fs::{FileExt, MetadataExt},
};

use openraft::EntryPayload;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};
use serde::{Deserialize, Serialize};

use super::{
    directory::{Directory, LOG_FILE},
    frames::{FrameReader, FrameWriter, HEADER_LENGTH},
};
use crate::consensus::{
    encoding::{decode_message, encode_message},
    types::{Entry, LogId},
};

const FIRST_RECORD_OFFSET: u64 = HEADER_LENGTH + 8;
/// Allocated past the end of the file, so that deletions can still commit when blobs fill the disk.
/// [`Directory::removal_length`] is added.
const RESERVED_LENGTH: u64 = 4 << 20;

/// Whether a disk may hold all that its origin ever acknowledged. A disk that was rolled back
/// cannot be told from an intact one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskCondition {
    /// It was found empty and has not caught up since.
    #[default]
    Empty,
    /// It was found damaged or diverged, and has not caught up since.
    Damaged,
    Intact,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metadata {
    pub epoch: u64,
    pub condition: DiskCondition,
    /// The entry that precedes the first one.
    pub purged: Option<LogId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Record {
    Metadata(Metadata),
    Entry(Entry),
    Truncation { first_removed_index: u64 },
}

#[derive(Default)]
pub struct LogContent {
    pub metadata: Metadata,
    entries: VecDeque<Entry>,
    /// For each entry, the sum of the estimated lengths of those before it, including purged ones.
    offsets: VecDeque<u64>,
}

/// Returns roughly how much memory `entry` takes.
pub(super) fn estimate_length(entry: &Entry) -> u64 {
    match &entry.payload {
        EntryPayload::Normal(proposal) => 256 + proposal.command.len() as u64,
        _ => 1024,
    }
}

impl LogContent {
    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Metadata(metadata) => self.metadata = metadata,
            Record::Entry(entry) => {
                self.offsets.push_back(self.get_end_offset());
                self.entries.push_back(entry);
            }
            Record::Truncation {
                first_removed_index,
            } => {
                let kept_count = self.count_entries_before(first_removed_index);
                self.entries.truncate(kept_count);
                self.offsets.truncate(kept_count);
            }
        }
    }

    /// Removes the entries up to and including `log_id`.
    pub fn purge_entries(&mut self, log_id: LogId) {
        let purged_count = self.count_entries_before(log_id.index + 1);
        self.entries.drain(..purged_count);
        self.offsets.drain(..purged_count);
        self.metadata.purged = Some(log_id);
    }

    pub fn iter_entries_from(&self, index: u64) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range(self.count_entries_before(index)..)
    }

    fn get_end_offset(&self) -> u64 {
        (self.offsets.back().zip(self.entries.back()))
            .map_or(0, |(offset, entry)| offset + estimate_length(entry))
    }

    /// Takes logarithmic time, because the consensus thread calls it after each applied entry.
    pub fn estimate_length_from(&self, index: u64) -> u64 {
        (self.offsets.get(self.count_entries_before(index)))
            .map_or(0, |offset| self.get_end_offset() - offset)
    }

    pub fn find_suffix_start(&self, length: u64) -> u64 {
        let end_offset = self.get_end_offset();
        let entry_count = (self.offsets).partition_point(|offset| end_offset - offset > length);
        let next_index = self.get_last_log_id().map_or(0, |log_id| log_id.index + 1);
        (self.entries.get(entry_count)).map_or(next_index, |entry| entry.log_id.index)
    }

    pub fn to_records(&self) -> Vec<Record> {
        let entries = self.entries.iter().cloned().map(Record::Entry);
        [Record::Metadata(self.metadata)]
            .into_iter()
            .chain(entries)
            .collect()
    }

    fn count_entries_before(&self, index: u64) -> usize {
        self.entries
            .partition_point(|entry| entry.log_id.index < index)
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries
            .back()
            .map(|entry| entry.log_id)
            .or(self.metadata.purged)
    }

    pub fn contains(&self, log_id: &LogId) -> bool {
        self.metadata.purged == Some(*log_id)
            || self.entries.iter().any(|entry| entry.log_id == *log_id)
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.offsets.clear();
        self.metadata.purged = None;
    }
}

pub struct LogFile {
    file: File,
    length: u64,
    /// The bytes between the header's length and `length`, until they, the header and the file's
    /// name are known to be durable.
    unconfirmed_tail: Option<Vec<u8>>,
    /// The offset up to which space is known to be allocated.
    allocated_length: u64,
}

/// Returns whether the operating system failed a read, which says nothing about the file's content.
pub(super) fn is_read_error(error: &io::Error) -> bool {
    error.raw_os_error().is_some() && error.kind() != io::ErrorKind::NotFound
}

impl LogFile {
    /// Sets `content` to the valid prefix of the log, also if it fails.
    pub(super) fn open(directory: &Directory, content: &mut LogContent) -> io::Result<Self> {
        *content = LogContent::default();
        let file = File::options()
            .read(true)
            .write(true)
            .open(directory.path.join(LOG_FILE))?;
        let mut reader = FrameReader::new(BufReader::new(&file));
        let durable_length = u64::from_le_bytes(decode_message(&reader.read_frame()?)?);
        let length = loop {
            let record = match reader.read_frame() {
                Ok(payload) => decode_message(&payload)?,
                Err(error) if reader.offset < durable_length || is_read_error(&error) => {
                    return Err(error);
                }
                Err(_) => break reader.offset,
            };
            // Release 0.3.0 wrote such an entry in a recovery from a log without its epoch.
            if let Record::Entry(Entry { log_id, .. }) = &record
                && Some(*log_id) <= content.get_last_log_id()
            {
                return Err(io::Error::other(format!("entry {log_id} is out of order")));
            }
            content.apply_record(record);
        };
        let mut tail = vec![0; (length - durable_length) as usize];
        file.read_exact_at(&mut tail, durable_length)?;
        Ok(Self {
            // On a full disk, XFS refuses `fallocate` even for the range that is allocated already.
            allocated_length: file.metadata()?.blocks() * 512,
            file,
            length,
            unconfirmed_tail: Some(tail),
        })
    }

    /// Leaves the previous file in place after an error.
    pub(super) fn create(directory: &Directory, records: &[Record]) -> io::Result<Self> {
        let mut length = 0;
        let file = directory.replace_file(LOG_FILE, |file| {
            length = write_frames(
                file,
                FIRST_RECORD_OFFSET,
                records.iter().map(encode_message),
            )?;
            write_frames(file, 0, [length.to_le_bytes()]).map(drop)
        })?;
        Ok(Self {
            file,
            length,
            unconfirmed_tail: Some(Vec::new()),
            allocated_length: length,
        })
    }

    /// Makes the whole file durable, with `records` at its end. A retry writes the same bytes again,
    /// because a failed `fsync` marks its pages as clean.
    pub(super) fn append(&mut self, directory: &Directory, records: &[Record]) -> io::Result<()> {
        // The previous process may have crashed before an `fsync`, or after one that failed.
        if let Some(tail) = &self.unconfirmed_tail {
            if self.file.metadata()?.len() > self.length {
                self.file.set_len(self.length)?;
                self.allocated_length = self.length;
            }
            (self.file).write_all_at(tail, self.length - tail.len() as u64)?;
            self.sync_length(self.length)?;
            directory.handle.sync_all()?;
            self.unconfirmed_tail = None;
        }
        if !records.is_empty() {
            let payloads = records.iter().map(encode_message);
            self.sync_length(write_frames(&self.file, self.length, payloads)?)?;
        }
        // Has no effect on a full disk, which is when the earlier reservation is used.
        let removal_length = *directory.removal_length.lock();
        if self.reserve_space(RESERVED_LENGTH) {
            self.reserve_space(RESERVED_LENGTH + removal_length);
        }
        Ok(())
    }

    /// Allocates `length` bytes past the end of the file. Returns false if the disk lacks the space.
    pub(super) fn reserve_space(&mut self, length: u64) -> bool {
        let (start, end) = (
            self.allocated_length.max(self.length),
            self.length.saturating_add(length),
        );
        if start < end {
            match fallocate(&self.file, FallocateFlags::KEEP_SIZE, start, end - start) {
                Ok(()) => self.allocated_length = end,
                Err(error) => return !matches!(error, Errno::NOSPC | Errno::DQUOT),
            }
        }
        true
    }

    /// Syncs the first `length` bytes, and then a header that says so. With a single `fsync`, a torn
    /// write could not be told from damage.
    fn sync_length(&mut self, length: u64) -> io::Result<()> {
        self.file.sync_data()?;
        write_frames(&self.file, 0, [length.to_le_bytes()])?;
        self.file.sync_data()?;
        self.length = length;
        Ok(())
    }
}

/// Returns the offset after the last frame.
fn write_frames(
    file: &File,
    offset: u64,
    payloads: impl IntoIterator<Item: AsRef<[u8]>>,
) -> io::Result<u64> {
    let mut writer = FrameWriter {
        output: Vec::new(),
        offset,
    };
    for payload in payloads {
        writer.write_frame(payload.as_ref())?;
    }
    file.write_all_at(&writer.output, offset)?;
    Ok(writer.offset)
}
