//! The log file: a frame with the length that is known to be durable, then one frame per
//! [`Record`]. A bad frame past that length is a torn write, which was never acknowledged. One
//! before it is damage.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, BufReader},
    os::unix::fs::FileExt,
};

use openraft::storage::IOFlushed;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::{
    directory::{Directory, LOG_FILE, WRITE_RETRY_INTERVAL},
    frames::{FrameReader, FrameWriter, HEADER_LENGTH},
};
use crate::consensus::{
    encoding::{decode_message, encode_message},
    types::{Entry, LogId, Types},
};

const FIRST_RECORD_OFFSET: u64 = HEADER_LENGTH + 8;
/// Allocated past the end of the file, so that deletions can still commit when blobs fill the disk.
const RESERVED_LENGTH: u64 = 4 << 20;

/// Whether a disk may hold all that its origin ever acknowledged. A disk that was rolled back
/// cannot be told from an intact one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskCondition {
    /// It was found empty and has not caught up since.
    #[default]
    Empty,
    /// It was found damaged and has not caught up since.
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
    pub entries: VecDeque<Entry>,
}

impl LogContent {
    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Metadata(metadata) => self.metadata = metadata,
            Record::Entry(entry) => self.entries.push_back(entry),
            Record::Truncation {
                first_removed_index,
            } => self
                .entries
                .truncate(self.count_entries_before(first_removed_index)),
        }
    }

    pub fn to_records(&self) -> Vec<Record> {
        let entries = self.entries.iter().cloned().map(Record::Entry);
        [Record::Metadata(self.metadata)]
            .into_iter()
            .chain(entries)
            .collect()
    }

    pub fn count_entries_before(&self, index: u64) -> usize {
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
        self.metadata.purged = None;
    }
}

pub struct LogFile {
    file: File,
    length: u64,
}

/// Returns the valid prefix of the log, and the file unless it is missing or damaged.
pub(super) fn read_log(directory: &Directory) -> (LogContent, io::Result<LogFile>) {
    let mut content = LogContent::default();
    let file = LogFile::open(directory, &mut content);
    (content, file)
}

impl LogFile {
    fn open(directory: &Directory, content: &mut LogContent) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .open(directory.path.join(LOG_FILE))?;
        let mut reader = FrameReader::new(BufReader::new(&file));
        let durable_length = u64::from_le_bytes(decode_message(&reader.read_frame()?)?);
        let length = loop {
            match reader.read_frame() {
                Ok(payload) => content.apply_record(decode_message(&payload)?),
                Err(error) if reader.offset < durable_length => return Err(error),
                Err(_) => break reader.offset,
            }
        };
        if file.metadata()?.len() > length {
            file.set_len(length)?;
        }
        // After a process crash, entries may be in the page cache only, and Raft acknowledges
        // entries that it already has without writing them again. A failed `fsync` of the previous
        // process has marked their pages as clean, so they are written again before this one.
        let mut unconfirmed = vec![0; length.saturating_sub(durable_length) as usize];
        file.read_exact_at(&mut unconfirmed, durable_length)?;
        file.write_all_at(&unconfirmed, durable_length)?;
        file.sync_data()?;
        // The previous process may have stopped between renaming a file and syncing the directory.
        directory.handle.sync_all()?;
        // A disk that refuses writes is not damaged, and the next append updates the header too.
        let _ = write_frames(&file, 0, [length.to_le_bytes()]);
        Ok(Self { file, length })
    }

    fn create(directory: &Directory, records: &[Record]) -> io::Result<Self> {
        let mut length = 0;
        let file = directory.replace_file(LOG_FILE, |file| {
            length = write_frames(
                file,
                FIRST_RECORD_OFFSET,
                records.iter().map(encode_message),
            )?;
            write_frames(file, 0, [length.to_le_bytes()]).map(drop)
        })?;
        reserve_space(&file, length);
        Ok(Self { file, length })
    }

    /// A retry writes the same bytes again, because a failed `fsync` marks its pages as clean.
    fn append(&mut self, records: &[Record]) -> io::Result<()> {
        let length = write_frames(&self.file, self.length, records.iter().map(encode_message))?;
        self.file.sync_data()?;
        write_frames(&self.file, 0, [length.to_le_bytes()])?;
        self.length = length;
        reserve_space(&self.file, length);
        Ok(())
    }
}

/// Has no effect on a full disk, which is when the earlier reservation is used.
fn reserve_space(file: &File, length: u64) {
    let _ = fallocate(file, FallocateFlags::KEEP_SIZE, length, RESERVED_LENGTH);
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

pub enum WriteRequest {
    Append(Record),
    Replace(Vec<Record>),
    /// Completes when all earlier requests are durable.
    Notify(IOFlushed<Types>),
}

/// Writes requests in order, with one `fsync` for all that are queued. Without `file`, the first
/// request must be a `Replace`.
pub(super) fn run_writer(
    directory: &Directory,
    mut file: Option<LogFile>,
    mut requests: mpsc::UnboundedReceiver<WriteRequest>,
) {
    let mut batch = Vec::new();
    while requests.blocking_recv_many(&mut batch, 1024) > 0 {
        let (mut records, mut callbacks) = (Vec::new(), Vec::new());
        for request in batch.drain(..) {
            match request {
                WriteRequest::Append(record) => records.push(record),
                WriteRequest::Replace(replacement) => (file, records) = (None, replacement),
                WriteRequest::Notify(callback) => callbacks.push(callback),
            }
        }
        while let Err(error) = match &mut file {
            Some(file) => file.append(&records),
            None => LogFile::create(directory, &records).map(|created| file = Some(created)),
        } {
            directory.report_write_error(LOG_FILE, &error);
            if requests.is_closed() {
                return;
            }
            std::thread::sleep(WRITE_RETRY_INTERVAL);
        }
        for callback in callbacks {
            callback.io_completed(Ok(()));
        }
    }
}
