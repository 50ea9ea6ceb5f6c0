//! The origin-to-client direction: scheduling, batched encryption and socket writes.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    ops::Range,
    task::Context,
    time::Instant,
};

use splitkey_record::{MAX_PLAINTEXT_LENGTH, encrypt_records};

use super::Engine;
use crate::{
    metrics::{self, Outcome},
    relay::{
        ClientSocket, ContentSource,
        connection::{Connection, Phase},
        queue::Batch,
    },
};

/// With segmentation offload, TCP builds packets of nearly this length, which hold 3.98 full records.
const PACKET_LENGTH: usize = 64 << 10;
const MAX_WRITE_LENGTH: usize = 4 * PACKET_LENGTH;
/// A batch is encrypted once it nearly fills the CBC kernel's 16 lanes.
const MIN_BATCH_LENGTH: usize = 14 * MAX_PLAINTEXT_LENGTH;
/// Up to this length, encrypting too much costs less than asking the socket for its capacity.
const UNPOLLED_LENGTH: u64 = 80 << 10;
/// Bytes that each priority may write before the worker polls for events again.
const TURN_LENGTH: usize = 2 << 20;
/// A connection has bulk priority after writing this much since its client last sent data.
const INTERACTIVE_LENGTH: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Output {
    /// Indexes of connections that can write: those with interactive, then with bulk priority.
    ready: [VecDeque<usize>; 2],
    batch: Batch,
    writes: Vec<PlannedWrite>,
    /// The ciphertext of `batch`. All connections share it, so it stays in the CPU's cache.
    wire: Vec<u8>,
}

/// One connection's part of a batch.
#[derive(Clone)]
struct PlannedWrite {
    index: usize,
    records: Range<usize>,
    wire: Range<usize>,
}

impl Output {
    pub fn schedule<Socket, Source: ContentSource>(
        &mut self,
        index: usize,
        connection: &mut Connection<Socket, Source>,
    ) {
        if !connection.is_scheduled && !connection.is_blocked && !connection.queue.is_empty() {
            connection.is_scheduled = true;
            let response_length = connection.queue.drained_length - connection.drained_at_request;
            self.ready[usize::from(response_length >= INTERACTIVE_LENGTH)].push_back(index);
        }
    }
}

impl<Socket: ClientSocket, Source: ContentSource> Engine<Socket, Source> {
    /// Writes a bounded amount to clients, in rotation. Returns whether more can be written.
    pub fn write_clients(&mut self, now: Instant) -> bool {
        for priority in 0..self.output.ready.len() {
            let mut turn_length = 0;
            while turn_length < TURN_LENGTH
                && let Some(index) = self.output.ready[priority].pop_front()
            {
                turn_length += self.plan_write(index, now);
                if self.output.batch.wire_length >= MIN_BATCH_LENGTH {
                    self.write_batch(now);
                }
            }
            self.write_batch(now);
        }
        let ready_count = self.output.ready.iter().map(VecDeque::len).sum();
        self.write_backlog.record_sample(ready_count, now);
        ready_count > 0
    }

    /// Adds a connection's next records to the batch, or writes its bytes that need no encryption.
    /// Returns their length.
    fn plan_write(&mut self, index: usize, now: Instant) -> usize {
        let connection_count = self.connections.len();
        // A closed connection leaves its index in the ready queue. Clearing the flag here keeps a
        // connection that reuses the index from entering one batch twice.
        let Some(connection) = self.connections.get_mut(index) else {
            return 0;
        };
        if !std::mem::take(&mut connection.is_scheduled) {
            return 0;
        }
        let queue = &mut connection.queue;
        if let wire @ [_, ..] = queue.get_wire_bytes() {
            let (length, result) = (wire.len(), connection.socket.write(wire));
            queue.commit_wire_bytes(*result.as_ref().unwrap_or(&0));
            self.complete_write(index, length, result, now);
            return length;
        }
        let max_length = if queue.get_queued_length() <= UNPOLLED_LENGTH {
            MAX_WRITE_LENGTH
        } else {
            if let Some(limit) = connection.rate.take_initial_limit(connection_count) {
                connection.socket.set_unsent_limit(limit);
            }
            let capacity = connection.socket.poll_capacity().unwrap_or(usize::MAX);
            let capacity = capacity.min(connection.rate.get_write_length());
            compute_write_length(queue.get_queued_length(), capacity)
        };
        let batch = &mut self.output.batch;
        let (first_record, wire_start) = (batch.records.len(), batch.wire_length);
        let mut context = Context::from_waker(&connection.waker);
        let result = queue.plan_records(&mut context, max_length, batch);
        connection.is_waiting_for_content = max_length > 0 && batch.wire_length == wire_start;
        if batch.wire_length > wire_start {
            self.output.writes.push(PlannedWrite {
                index,
                records: first_record..batch.records.len(),
                wire: wire_start..batch.wire_length,
            });
        } else if let Err(error) = result {
            tracing::warn!(%error, "resetting a connection whose content is unavailable");
            self.close_connection(index, Outcome::ContentUnavailable);
        } else {
            connection.is_blocked = true;
        }
        self.output.batch.wire_length - wire_start
    }

    fn write_batch(&mut self, now: Instant) {
        let Output {
            batch,
            writes,
            wire,
            ..
        } = &mut self.output;
        if writes.is_empty() {
            return;
        }
        if wire.len() < batch.wire_length {
            wire.resize(batch.wire_length, 0);
        }
        let records = writes.iter().flat_map(|write| {
            let queue = &self.connections[write.index].queue;
            let records = batch.records[write.records.clone()].iter();
            records.map(|record| queue.resolve_record(record, &batch.chunks))
        });
        encrypt_records(records, wire);

        for write_index in 0..self.output.writes.len() {
            let write = self.output.writes[write_index].clone();
            let connection = &mut self.connections[write.index];
            let wire = &self.output.wire[write.wire];
            let result = connection.socket.write(wire);
            let records = &self.output.batch.records[write.records];
            let written_length = *result.as_ref().unwrap_or(&0);
            connection
                .queue
                .commit_records(records, wire, written_length);
            self.complete_write(write.index, wire.len(), result, now);
        }
        self.output.writes.clear();
        self.output.batch.clear();
    }

    /// Handles the `result` of writing `length` bytes.
    fn complete_write(
        &mut self,
        index: usize,
        length: usize,
        result: io::Result<usize>,
        now: Instant,
    ) {
        let connection = &mut self.connections[index];
        match result {
            Ok(written_length) => {
                metrics::SENT_BYTES.inc_by(written_length as u64);
                connection.is_blocked = written_length < length;
                connection.progress_time = now;
                if let Some(limit) = connection.rate.record_write(written_length, now) {
                    connection.socket.set_unsent_limit(limit);
                }
                if connection.is_credit_urgent(self.sweep_time, now) {
                    connection.send_credit(&mut self.links, now);
                }
                self.output.schedule(index, connection);
                if matches!(connection.phase, Phase::Flushing) {
                    self.finish_connection(index, now);
                } else if connection.queue.is_empty() && connection.has_all_records() {
                    self.update_download(index, now);
                }
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => connection.is_blocked = true,
            Err(_) => self.close_connection(index, Outcome::ClientAborted),
        }
    }
}

/// Omits the record that would start another packet: a packet costs the kernel about the same
/// whatever its length (journal/edge-socket-writes.md).
fn compute_write_length(queued_length: u64, capacity: usize) -> usize {
    let capacity = capacity.min(MAX_WRITE_LENGTH);
    if queued_length <= capacity as u64 {
        return capacity;
    }
    let packet_count = (capacity / PACKET_LENGTH).max(1);
    capacity.min(packet_count * PACKET_LENGTH - MAX_PLAINTEXT_LENGTH)
}
