//! A connection's pending output: the origin's instructions, in order.
//!
//! The queue holds tags and literal bytes. It holds no blob content, and no ciphertext except the
//! remainder of one partly written record.

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    task::{Context, Poll},
};

use bytes::{Buf, Bytes, BytesMut};
use splitkey_link::frame::{FrameError, Splice};
use splitkey_record::{
    ContentType, EncryptionKey, MAX_PLAINTEXT_LENGTH, PlainRecord, RecordEncryptor, count_records,
    get_wire_length, split_into_records,
};
use splitkey_store::BlobRef;

use super::ContentSource;

/// An empty queue keeps a buffer of at most this capacity, enough for a small response.
const RETAINED_CAPACITY: usize = 1024;
/// Raw data beyond this length is queued in blocks of this length, which are freed once they are written. One
/// buffer would keep the capacity of a passthrough body's longest window, for which no client is charged.
const BLOCK_LENGTH: usize = 32 << 10;

pub(super) struct SendQueue<Source: ContentSource> {
    instructions: VecDeque<Instruction<Source>>,
    /// The instructions' raw bytes, tags and literal plaintext, concatenated.
    data: BytesMut,
    cipher: Option<Cipher>,
    /// The reader of a range that was written as far as its tags go, with its read-ahead state.
    suspended_reader: Option<Box<RangeReader<Source>>>,
    partial_record: Bytes,
    /// Total length of the raw bytes and plaintext ever pushed.
    pub pushed_length: u64,
    /// The last instruction ended a blob range, so the origin has no more tags for it.
    pub is_range_complete: bool,
    /// The part of `pushed_length` that the socket has taken.
    pub drained_length: u64,
}

struct Cipher {
    encryptor: RecordEncryptor,
    tag_length: usize,
}

struct RangeReader<Source: ContentSource> {
    blob: BlobRef,
    range_end: u64,
    reader: Source::Reader,
}

impl<Source: ContentSource> RangeReader<Source> {
    fn is_reader_of(&self, splice: &Splice) -> bool {
        (self.blob, self.range_end) == (splice.blob, splice.range_end)
    }
}

enum Instruction<Source: ContentSource> {
    Raw {
        length: usize,
    },
    /// Raw bytes outside [`SendQueue::data`].
    Block(Box<BytesMut>),
    Literal {
        content_type: ContentType,
        length: usize,
    },
    Splice {
        range: Range<u64>,
        content: Box<RangeReader<Source>>,
    },
}

/// Records of any connections that are encrypted together.
#[derive(Default)]
pub(super) struct Batch {
    pub records: Vec<PlannedRecord>,
    /// Cached content that `records` refer to.
    pub chunks: Vec<Bytes>,
    pub wire_length: usize,
}

pub(super) struct PlannedRecord {
    content_type: ContentType,
    /// The index in [`Batch::chunks`] of the buffer of `plaintext`, or `None` for the queue's data.
    chunk_index: Option<usize>,
    plaintext: Range<usize>,
    tag: Range<usize>,
}

impl PlannedRecord {
    fn get_wire_length(&self) -> usize {
        get_wire_length(self.plaintext.len(), self.tag.len())
    }
}

impl Batch {
    fn push(&mut self, record: PlannedRecord) {
        self.wire_length += record.get_wire_length();
        self.records.push(record);
    }

    pub fn clear(&mut self) {
        self.records.clear();
        self.chunks.clear();
        self.wire_length = 0;
    }
}

impl<Source: ContentSource> SendQueue<Source> {
    pub fn new() -> Self {
        Self {
            instructions: VecDeque::new(),
            data: BytesMut::new(),
            cipher: None,
            suspended_reader: None,
            partial_record: Bytes::new(),
            pushed_length: 0,
            is_range_complete: false,
            drained_length: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.instructions.is_empty() && self.partial_record.is_empty()
    }

    /// Whether a blob range was written as far as its tags go.
    pub fn has_unfinished_range(&self) -> bool {
        self.suspended_reader.is_some()
    }

    pub fn get_queued_length(&self) -> u64 {
        self.pushed_length - self.drained_length
    }

    pub fn install_key(&mut self, key: &[u8; 16], tag_length: u8) -> Result<(), FrameError> {
        require(self.cipher.is_none() && matches!(tag_length, 20 | 32))?;
        self.cipher = Some(Cipher {
            encryptor: RecordEncryptor::new(EncryptionKey::from_bytes(*key)),
            tag_length: tag_length.into(),
        });
        Ok(())
    }

    pub fn push_raw(&mut self, bytes: &[u8]) {
        let is_long = self.get_queued_length() + bytes.len() as u64 > BLOCK_LENGTH as u64;
        self.pushed_length += bytes.len() as u64;
        self.is_range_complete = false;
        if is_long {
            return self.push_blocks(bytes);
        }
        self.data.extend_from_slice(bytes);
        match (self.instructions.back_mut(), bytes.len()) {
            (_, 0) => {}
            (Some(Instruction::Raw { length }), added_length) => *length += added_length,
            (_, length) => self.instructions.push_back(Instruction::Raw { length }),
        }
    }

    fn push_blocks(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let capacity = match self.instructions.back_mut() {
                Some(Instruction::Block(block)) if block.len() < block.capacity() => {
                    let length = bytes.len().min(block.capacity() - block.len());
                    block.extend_from_slice(&bytes[..length]);
                    bytes.advance(length);
                    continue;
                }
                Some(_) => BLOCK_LENGTH,
                // A client that keeps up gets each frame in one write.
                None => bytes.len(),
            };
            let block = Box::new(BytesMut::with_capacity(capacity));
            self.instructions.push_back(Instruction::Block(block));
        }
    }

    pub fn push_literal(
        &mut self,
        content_type: u8,
        tag: &[u8],
        plaintext: &[u8],
    ) -> Result<(), FrameError> {
        let cipher = self.cipher.as_ref().ok_or(FrameError::Malformed)?;
        require(tag.len() == cipher.tag_length && plaintext.len() <= MAX_PLAINTEXT_LENGTH)?;
        self.instructions.push_back(Instruction::Literal {
            content_type: ContentType::from_byte(content_type).ok_or(FrameError::Malformed)?,
            length: plaintext.len(),
        });
        self.data.extend_from_slice(tag);
        self.data.extend_from_slice(plaintext);
        self.pushed_length += plaintext.len() as u64;
        self.is_range_complete = false;
        Ok(())
    }

    /// Starts the fill of a range that has to wait behind another, so that a pipeline's misses overlap.
    pub fn push_splice(&mut self, splice: Splice, source: &Source) -> Result<(), FrameError> {
        let cipher = self.cipher.as_ref().ok_or(FrameError::Malformed)?;
        let end = splice.offset.checked_add(splice.length.into());
        let added = splice.offset..end.ok_or(FrameError::Malformed)?;
        let record_count = count_records(added.clone());
        require(
            !added.is_empty()
                && (added.end..=splice.blob.size).contains(&splice.range_end)
                && splice.tags.len() as u64 == record_count * cipher.tag_length as u64,
        )?;
        self.data.extend_from_slice(splice.tags);
        self.pushed_length += u64::from(splice.length);
        self.is_range_complete = added.end == splice.range_end;
        if let Some(Instruction::Splice { range, content }) = self.instructions.back_mut()
            && content.is_reader_of(&splice)
            && range.end == added.start
            && added.start.is_multiple_of(MAX_PLAINTEXT_LENGTH as u64)
        {
            range.end = added.end;
            return Ok(());
        }
        let suspended_reader = self.suspended_reader.take();
        let content = (suspended_reader.filter(|content| content.is_reader_of(&splice)))
            .unwrap_or_else(|| {
                let mut reader = source.open_reader(splice.blob, added.start..splice.range_end);
                // A single earlier instruction is this response's head.
                if self.instructions.len() > 1 {
                    Source::prefetch(&mut reader);
                }
                Box::new(RangeReader {
                    blob: splice.blob,
                    range_end: splice.range_end,
                    reader,
                })
            });
        self.instructions.push_back(Instruction::Splice {
            range: added,
            content,
        });
        Ok(())
    }

    /// Removes the last response if it lacks records, and is pipelined behind unwritten output. A client
    /// repeats a request without an answer, but not one whose answer is cut. Returns whether it did.
    pub fn discard_incomplete_response(&mut self) -> bool {
        let Some(Cipher { tag_length, .. }) = self.cipher else {
            return false;
        };
        let (mut data_end, mut pushed_length) = (self.data.len(), self.pushed_length);
        for (index, instruction) in self.instructions.iter().enumerate().skip(1).rev() {
            let is_last = index + 1 == self.instructions.len();
            match instruction {
                Instruction::Splice { range, content }
                    if !is_last || range.end < content.range_end =>
                {
                    data_end -= count_records(range.clone()) as usize * tag_length;
                    pushed_length -= range.end - range.start;
                }
                &Instruction::Literal {
                    content_type: ContentType::ApplicationData,
                    length,
                } => {
                    let plaintext = &self.data[data_end - length..data_end];
                    data_end -= tag_length + length;
                    pushed_length -= length as u64;
                    if is_success_head(plaintext) {
                        self.instructions.truncate(index);
                        self.data.truncate(data_end);
                        self.pushed_length = pushed_length;
                        return true;
                    } else if is_last {
                        return false;
                    }
                }
                _ => return false,
            }
        }
        false
    }

    /// Returns the bytes at the front that need no encryption. They precede any planned record.
    pub fn get_wire_bytes(&self) -> &[u8] {
        match self.instructions.front() {
            Some(&Instruction::Raw { length }) if self.partial_record.is_empty() => {
                &self.data[..length]
            }
            Some(Instruction::Block(block)) if self.partial_record.is_empty() => block,
            _ => &self.partial_record,
        }
    }

    /// Removes the first `written_length` bytes of [`Self::get_wire_bytes`].
    pub fn commit_wire_bytes(&mut self, written_length: usize) {
        match self.instructions.front_mut() {
            Some(Instruction::Raw { length }) if self.partial_record.is_empty() => {
                *length -= written_length;
                self.drained_length += written_length as u64;
                self.data.advance(written_length);
                if *length == 0 {
                    self.pop_instruction();
                }
            }
            Some(Instruction::Block(block)) if self.partial_record.is_empty() => {
                self.drained_length += written_length as u64;
                block.advance(written_length);
                if block.is_empty() {
                    self.pop_instruction();
                }
            }
            _ => self.partial_record = self.partial_record.slice(written_length..),
        }
    }

    /// Appends the first records to `batch`, with about `max_length` bytes of plaintext, and leaves
    /// them queued. It stops early at a cache miss, after which `context` is woken.
    pub fn plan_records(
        &mut self,
        context: &mut Context,
        max_length: usize,
        batch: &mut Batch,
    ) -> io::Result<()> {
        let Some(cipher) = &self.cipher else {
            return Ok(());
        };
        let wire_limit = batch.wire_length + max_length;
        let mut data_offset = 0;
        let mut take_data = |length| {
            data_offset += length;
            data_offset - length..data_offset
        };
        for instruction in &mut self.instructions {
            match *instruction {
                _ if batch.wire_length >= wire_limit => break,
                Instruction::Raw { .. } | Instruction::Block(_) => break,
                Instruction::Literal {
                    content_type,
                    length,
                } => batch.push(PlannedRecord {
                    content_type,
                    chunk_index: None,
                    tag: take_data(cipher.tag_length),
                    plaintext: take_data(length),
                }),
                Instruction::Splice {
                    ref range,
                    ref mut content,
                } => {
                    let mut chunk_range = 0..0;
                    for record in split_into_records(range.clone()) {
                        if batch.wire_length >= wire_limit {
                            break;
                        }
                        if record.end > chunk_range.end {
                            let Poll::Ready(chunk) =
                                Source::poll_read(&mut content.reader, context, record.start)?
                            else {
                                return Ok(());
                            };
                            chunk_range = record.start..record.start + chunk.len() as u64;
                            batch.chunks.push(chunk);
                        }
                        batch.push(PlannedRecord {
                            content_type: ContentType::ApplicationData,
                            chunk_index: Some(batch.chunks.len() - 1),
                            tag: take_data(cipher.tag_length),
                            plaintext: (record.start - chunk_range.start) as usize
                                ..(record.end - chunk_range.start) as usize,
                        });
                    }
                }
            }
        }
        Ok(())
    }

    #[inline]
    pub fn resolve_record<'a>(
        &'a self,
        record: &PlannedRecord,
        chunks: &'a [Bytes],
    ) -> PlainRecord<'a> {
        let cipher = self.cipher.as_ref().expect("records follow the key grant");
        let buffer: &[u8] = record
            .chunk_index
            .map_or(&self.data, |index| &chunks[index]);
        PlainRecord {
            encryptor: &cipher.encryptor,
            content_type: record.content_type,
            plaintext: &buffer[record.plaintext.clone()],
            tag: &self.data[record.tag.clone()],
        }
    }

    /// Removes those `records` that begin in the first `written_length` bytes of their ciphertext,
    /// `wire`. The others are planned and encrypted again later.
    pub fn commit_records(
        &mut self,
        records: &[PlannedRecord],
        wire: &[u8],
        written_length: usize,
    ) {
        let mut wire_offset = 0;
        for record in records {
            if wire_offset >= written_length {
                break;
            }
            wire_offset += record.get_wire_length();
            let length = record.plaintext.len();
            self.drained_length += length as u64;
            self.data.advance(record.tag.len());
            if let Some(Instruction::Splice { range, .. }) = self.instructions.front_mut() {
                range.start += length as u64;
                if !range.is_empty() {
                    continue;
                }
            } else {
                self.data.advance(length);
            }
            self.pop_instruction();
        }
        if written_length < wire_offset {
            self.partial_record = Bytes::copy_from_slice(&wire[written_length..wire_offset]);
        }
    }

    fn pop_instruction(&mut self) {
        if let Some(Instruction::Splice { range, content }) = self.instructions.pop_front() {
            self.suspended_reader = (range.end < content.range_end).then_some(content);
        }
        splitkey_link::release_spare_capacity(&mut self.instructions);
        if self.instructions.is_empty() && self.data.try_reclaim(RETAINED_CAPACITY + 1) {
            self.data = BytesMut::new();
        }
    }
}

/// Whether a literal is the whole head of a response that may have content. A wrong guess costs a retry.
pub(super) fn is_success_head(plaintext: &[u8]) -> bool {
    plaintext.starts_with(b"HTTP/1.1 2") && plaintext.ends_with(b"\r\n\r\n")
}

fn require(condition: bool) -> Result<(), FrameError> {
    condition.then_some(()).ok_or(FrameError::Malformed)
}
