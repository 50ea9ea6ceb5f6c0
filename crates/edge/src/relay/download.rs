//! Sans-I/O state of a response that has a descriptor, whose records any origin can supply.

use std::time::Instant;

use splitkey_link::frame::{Attach, DescriptorId, FrameError, OriginFrame};
use splitkey_record::{count_records, split_into_records};

use super::connection::Route;

/// The plaintext length of close_notify, which is a final descriptor's last record.
const LAST_RECORD_LENGTH: u64 = 2;

/// A position in a descriptor's records.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub record_index: u64,
    /// The connection's output before that record, in the unit of credits.
    pub length: u64,
}

/// An `Attach` frame without an answer.
#[derive(Clone, Copy)]
pub(super) struct PendingAttach {
    pub route: Route,
    pub start: Cursor,
    /// The drained length from which the route's credits count.
    pub drained_length: u64,
    pub deadline: Instant,
}

/// The descriptors that a connection's end must release, because their origin may fail before it tells
/// the others. Each has the connection's output before its first record.
#[derive(Default)]
pub(super) struct UnreleasedDescriptors {
    entries: Vec<(Attach, u64)>,
    has_final: bool,
}

impl UnreleasedDescriptors {
    /// Also forgets the descriptors before `credited_length`, which their home has ended.
    pub fn add_descriptor(&mut self, download: &Download, credited_length: u64) {
        let later_entries = self.entries.iter().skip(1);
        let ended_count = later_entries
            .take_while(|(_, start)| *start <= credited_length)
            .count();
        self.entries.drain(..ended_count);
        self.entries
            .push((download.create_final_attach(), download.route_cursor.length));
        self.has_final = download.is_final;
    }

    /// Spares the other origins the release of open descriptors that their home is about to end.
    pub fn leave_to_home(&mut self) {
        if !self.has_final {
            self.entries.clear();
        }
    }

    pub fn into_attaches(self) -> impl Iterator<Item = Attach> {
        self.entries.into_iter().map(|(attach, _)| attach)
    }
}

pub(super) struct Download {
    pub id: DescriptorId,
    record_count: u64,
    /// The last record is close_notify. After an open descriptor, only its home has further records.
    pub is_final: bool,
    /// The open descriptor that this one has replaced, with the index there of this one's record 0.
    /// The home can fail before it has shared the replacement.
    pub fallback: Option<(DescriptorId, u64)>,
    /// Every origin that was asked has failed to take it, since the last move or the home's recovery.
    pub has_failed_round: bool,
    /// The first record that no origin has supplied.
    pub next_record_index: u64,
    /// The next record on the current route. It lags if the previous route sent records while the
    /// attach was pending.
    pub route_cursor: Cursor,
    pub pending_attach: Option<PendingAttach>,
    /// When the first `Attach` is due, unless the queue runs low.
    pub attach_time: Option<Instant>,
    /// No `Attach` is sent before this time.
    pub backoff_end_time: Instant,
    /// Attaches since the last new record.
    pub attempt_count: u32,
    /// The links that have failed in the current round of attempts.
    pub failed_links: Vec<usize>,
    /// When the download had no route, and origins began to refuse every attach.
    pub first_refusal_time: Option<Instant>,
}

impl Download {
    /// `length` is the connection's output before the descriptor's first record.
    pub fn new(
        id: DescriptorId,
        record_count: u64,
        is_final: bool,
        length: u64,
        replaced: Option<&Self>,
        now: Instant,
    ) -> Self {
        Self {
            id,
            record_count,
            is_final,
            fallback: replaced.map(|replaced| (replaced.id, replaced.next_record_index)),
            has_failed_round: false,
            next_record_index: 0,
            route_cursor: Cursor {
                record_index: 0,
                length,
            },
            pending_attach: None,
            attach_time: None,
            backoff_end_time: now,
            attempt_count: 0,
            failed_links: Vec::new(),
            first_refusal_time: None,
        }
    }

    pub fn has_all_records(&self) -> bool {
        self.next_record_index == self.record_count
    }

    /// Continues with the open descriptor that this one has replaced. Returns false if there is none.
    pub fn fall_back(&mut self) -> bool {
        let lacks_content = self.next_record_index + 1 < self.record_count;
        let Some((id, first_index)) = self.fallback.take().filter(|_| lacks_content) else {
            return false;
        };
        (self.id, self.is_final, self.has_failed_round) = (id, false, false);
        self.record_count = self.record_count + first_index - 1;
        self.next_record_index += first_index;
        self.route_cursor.record_index += first_index;
        true
    }

    /// Returns the first record that an `Attach` asks for, given the connection's `pushed_length`.
    /// A final download with all records asks for the last again, so that an origin keeps its blob.
    pub fn get_attach_cursor(&self, pushed_length: u64) -> Cursor {
        let repeated_count = u64::from(self.has_all_records());
        Cursor {
            record_index: self.next_record_index.saturating_sub(repeated_count),
            length: pushed_length.saturating_sub(repeated_count * LAST_RECORD_LENGTH),
        }
    }

    /// Returns an `Attach` that asks only for the last record.
    fn create_final_attach(&self) -> Attach {
        Attach {
            id: self.id,
            record_index: self.record_count.saturating_sub(1),
            queued_length: 0,
            bytes_per_second: 0,
            is_optional: false,
        }
    }

    pub fn reset_retry_state(&mut self) {
        (self.attach_time, self.first_refusal_time) = (None, None);
        self.failed_links.clear();
        self.has_failed_round = false;
    }

    /// Counts the records of a `frame` from the current route, and returns it without those that
    /// an earlier route supplied.
    pub fn remove_duplicates<'a>(
        &mut self,
        mut frame: OriginFrame<'a>,
    ) -> Result<Option<OriginFrame<'a>>, FrameError> {
        let (record_count, length) = match frame {
            OriginFrame::Literal { plaintext, .. } => (1, plaintext.len() as u64),
            OriginFrame::Splice(splice) => {
                let end = splice.offset.checked_add(splice.length.into());
                let range = splice.offset..end.ok_or(FrameError::Malformed)?;
                (count_records(range), splice.length.into())
            }
            _ => return Ok(Some(frame)),
        };
        let duplicate_count = self.next_record_index - self.route_cursor.record_index;
        if record_count > self.record_count - self.route_cursor.record_index {
            return Err(FrameError::Malformed);
        }
        self.route_cursor.record_index += record_count;
        self.route_cursor.length += length;
        if duplicate_count >= record_count {
            return Ok(None);
        }
        (self.next_record_index, self.attempt_count) = (self.route_cursor.record_index, 0);
        if let OriginFrame::Splice(splice) = &mut frame
            && let Some(first_new_record) =
                split_into_records(splice.offset..splice.offset + length)
                    .nth(duplicate_count as usize)
        {
            let tag_length = splice.tags.len() / record_count as usize;
            splice.tags = &splice.tags[duplicate_count as usize * tag_length..];
            splice.length -= (first_new_record.start - splice.offset) as u32;
            splice.offset = first_new_record.start;
        }
        Ok(Some(frame))
    }
}
