//! A shard's sockets.

use std::{
    io,
    ops::Range,
    os::fd::AsRawFd,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token, event::Event, unix::SourceFd};
use splitkey_link::{PeerIdentity, RelayStream, get_min_round_trip};
use tokio::sync::OwnedSemaphorePermit;

use super::Shard;
use crate::metrics::METRICS;
use crate::relay::{InputEpoch, LinkError, LinkIndex, scheduler::ReadQuotas};

/// The most that one link is read, or written, in a turn.
pub const READ_LENGTH: usize = ReadQuotas::LENGTH;
const WRITE_LENGTH: usize = 256 << 10;

/// More input than this is decoded before the next link is read, while it is in the CPU's cache.
const MAX_UNDECODED_LENGTH: usize = 2 * READ_LENGTH;

/// The wait of a link that the uplink cap holds back.
const THROTTLE_DELAY: Duration = Duration::from_millis(1);

/// A token has the link's index in this many low bits, and the shard's index above them.
const LINK_INDEX_BITS: u32 = 20;

pub fn get_shard_index(token: Token) -> usize {
    token.0 >> LINK_INDEX_BITS
}

pub(super) struct Socket {
    stream: RelayStream,
    /// Counts the link against `MAX_LINKS_PER_EDGE`.
    _permit: OwnedSemaphorePermit,
    read_at: Instant,
    /// The shortest during its handshake.
    round_trip: Duration,
    /// The start of a frame.
    partial_input: Vec<u8>,
    is_readable: bool,
    is_writable: bool,
    /// The edge has closed its side, so reading continues until the end of the stream.
    is_read_closed: bool,
    is_active: bool,
}

pub(super) struct SocketRead {
    link: LinkIndex,
    /// In the shard's `plaintext`.
    range: Range<usize>,
    epoch: InputEpoch,
}

impl Shard {
    /// Has the sockets report to the epoll instance of `registry`, starting with their current state.
    pub fn register_links(&mut self, registry: &Registry) {
        for index in Vec::from_iter(self.sockets.keys().copied()) {
            self.register_link(registry, index);
        }
    }

    pub fn deregister_links(&mut self, registry: &Registry) {
        for socket in self.sockets.values() {
            (registry.deregister(&mut SourceFd(&socket.stream.as_raw_fd())))
                .expect("the socket is registered");
        }
    }

    fn register_link(&mut self, registry: &Registry, index: LinkIndex) {
        if let Err(error) = registry.register(
            &mut SourceFd(&self.sockets[&index].stream.as_raw_fd()),
            Token(self.index << LINK_INDEX_BITS | index),
            Interest::READABLE | Interest::WRITABLE,
        ) {
            self.remove_link(index, &error.into());
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.turn_time = None;
        if let Some(socket) = self.activate_link(event.token().0 % (1 << LINK_INDEX_BITS)) {
            socket.is_read_closed |= event.is_read_closed() || event.is_error();
            socket.is_readable |= event.is_readable() || socket.is_read_closed;
            socket.is_writable |= event.is_writable();
        }
    }

    pub(super) fn has_unsent_output(&self) -> bool {
        self.sockets
            .values()
            .any(|socket| socket.is_active || !socket.is_writable)
    }

    fn activate_link(&mut self, index: LinkIndex) -> Option<&mut Socket> {
        let socket = self.sockets.get_mut(&index)?;
        if !std::mem::replace(&mut socket.is_active, true) {
            self.active_links.push(index);
        }
        Some(socket)
    }

    pub(super) fn add_link(
        &mut self,
        registry: &Registry,
        identity: PeerIdentity,
        mut stream: RelayStream,
        permit: OwnedSemaphorePermit,
        now: Instant,
    ) {
        stream.limit_backoff(&self.runtime);
        let index = self.engine.add_link(identity, now);
        let socket = Socket {
            round_trip: get_min_round_trip(&stream).unwrap_or_default(),
            stream,
            _permit: permit,
            read_at: now,
            partial_input: Vec::new(),
            is_readable: true,
            is_writable: true,
            is_read_closed: false,
            is_active: false,
        };
        self.sockets.insert(index, socket);
        self.activate_link(index);
        // The edge may have been revoked since the listener accepted it.
        self.catalog_state.mark_changed();
        self.register_link(registry, index);
    }

    pub(super) fn remove_link(&mut self, index: LinkIndex, error: &LinkError) {
        let edge = self.engine.get_edge_name(index);
        match error {
            LinkError::Io(_) => tracing::debug!(edge, %error, "link closed"),
            _ => tracing::warn!(edge, %error, "closing a link"),
        }
        self.engine.remove_link(index);
        self.sockets.remove(&index);
        self.active_links.retain(|other| *other != index);
    }

    /// A link may have been accepted before the catalog had loaded or caught up.
    pub(super) fn disconnect_refused_edges(&mut self) {
        if self.catalog_state.has_changed().unwrap_or(false)
            || self.revoked_keys.has_changed().unwrap_or(false)
        {
            let state = self.catalog_state.borrow_and_update().clone();
            self.revoked_keys.mark_unchanged();
            for index in self.sockets.keys().copied().collect::<Vec<_>>() {
                let name = self.engine.get_edge_name(index);
                if state.is_revoked(name) || self.revoked_keys.borrow().contains(name) {
                    self.remove_link(index, &LinkError::Revoked);
                } else if let Err(mismatch) = (self.engine.get_expected_cluster(index))
                    .check_identity(state.get_cluster_identity())
                {
                    self.remove_link(index, &mismatch.into());
                }
            }
        }
    }

    /// Reads the links that have input, and returns their shortest round trip. [`Self::decode_input`]
    /// must follow. The links of an edge share one quota, so the least recently read link is first.
    pub fn read_links(&mut self, scratch: &mut [u8], now: Instant) -> Option<Duration> {
        self.disconnect_refused_edges();
        self.read_quotas.reset_usage();
        let links = self.active_links.iter();
        self.read_order
            .extend(links.map(|index| (self.sockets[index].read_at, *index)));
        self.read_order
            .sort_unstable_by(|left, right| right.cmp(left));
        let mut round_trip = None;
        while let Some((_, index)) = self.read_order.pop() {
            if self.plaintext.len() > MAX_UNDECODED_LENGTH {
                self.decode_input(now);
            }
            match self.read_socket(index, scratch, now) {
                Ok(true) => {
                    round_trip = round_trip
                        .into_iter()
                        .chain([self.sockets[&index].round_trip])
                        .min()
                }
                Ok(false) => {}
                Err(error) => self.remove_link(index, &error),
            }
        }
        round_trip
    }

    /// Appends to `plaintext` and `reads`. Returns false if the link cannot be read in this turn.
    fn read_socket(
        &mut self,
        index: LinkIndex,
        scratch: &mut [u8],
        now: Instant,
    ) -> Result<bool, LinkError> {
        let socket = self
            .sockets
            .get_mut(&index)
            .expect("an active link has a socket");
        let edge = self.engine.get_edge_index(index);
        let may_read = socket.is_readable
            && self.engine.accepts_input(index)
            && self.read_quotas.has_quota(edge);
        if !may_read {
            return Ok(false);
        }
        socket.read_at = now;
        METRICS.link_calls.inc();
        let start = self.plaintext.len();
        self.plaintext.extend_from_slice(&socket.partial_input);
        let receive = || socket.stream.receive(scratch, &mut self.plaintext);
        let (has_more_input, epoch) = self.input_clock.read_input(receive);
        socket.is_readable = has_more_input? || socket.is_read_closed;
        let range = start..self.plaintext.len();
        // A read that filled the buffer is charged in full, even if it was all TLS padding.
        let read_length = if socket.is_readable {
            READ_LENGTH
        } else {
            range.len()
        };
        self.read_quotas.charge_read(edge, read_length);
        self.reads.push(SocketRead {
            link: index,
            range,
            epoch,
        });
        Ok(true)
    }

    pub fn decode_input(&mut self, now: Instant) {
        let mut reads = std::mem::take(&mut self.reads);
        for SocketRead { link, range, epoch } in reads.drain(..) {
            let input = &self.plaintext[range];
            match self.engine.receive(link, input, epoch, now) {
                Ok(consumed_length) => {
                    let socket = self.sockets.get_mut(&link).expect("the link was read");
                    socket.partial_input = input[consumed_length..].to_vec();
                }
                Err(error) => self.remove_link(link, &error),
            }
        }
        self.reads = reads;
        self.plaintext.clear();
    }

    /// Returns how long the links can wait for their next turn if no event arrives.
    pub(super) fn write_links(&mut self, now: Instant) -> Duration {
        while let Some(index) = self.engine.pop_dirty_link() {
            self.activate_link(index);
        }
        let mut timeout = Duration::MAX;
        // The link that is first in line for a saturated uplink changes on each turn.
        if !self.active_links.is_empty() {
            self.active_links.rotate_right(1);
        }
        for position in (0..self.active_links.len()).rev() {
            let index = self.active_links[position];
            match self.write_link(index, now) {
                Ok(Some(delay)) => timeout = timeout.min(delay),
                Ok(None) => drop(self.active_links.remove(position)),
                Err(error) => self.remove_link(index, &error.into()),
            }
        }
        timeout
    }

    /// Returns the delay until the link needs another turn, or `None` if it waits for an event.
    fn write_link(&mut self, index: LinkIndex, now: Instant) -> io::Result<Option<Duration>> {
        let socket = self
            .sockets
            .get_mut(&index)
            .expect("an active link has a socket");
        socket.is_writable = socket.is_writable && socket.stream.flush()?;
        let max_length = if socket.is_writable { WRITE_LENGTH } else { 0 };
        let mut result = Ok(0);
        let remaining_length = self.engine.send_output(index, max_length, now, |frames| {
            result = socket.stream.enqueue(frames)
        });
        let enqueued_length = result?;
        METRICS.link_calls.inc_by((enqueued_length > 0).into());
        let is_throttled = enqueued_length < WRITE_LENGTH;
        socket.is_writable = socket.is_writable && socket.stream.flush()?;
        let delay = if socket.is_readable && self.engine.accepts_input(index) {
            Some(Duration::ZERO)
        } else if socket.is_writable && remaining_length > 0 {
            Some(if is_throttled {
                THROTTLE_DELAY
            } else {
                Duration::ZERO
            })
        } else {
            None
        };
        socket.is_active = delay.is_some();
        Ok(delay)
    }
}
