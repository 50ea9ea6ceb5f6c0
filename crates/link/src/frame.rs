//! Sans-I/O codec of the relay link.
//!
//! A frame is `kind:u8 ‖ payload_length:u24 ‖ connection:u64 ‖ payload`, big-endian.

mod host_expiry;
mod literals;
mod prefix;

use std::{
    net::{IpAddr, Ipv6Addr, SocketAddr},
    num::NonZeroU8,
    time::Duration,
};

use bytes::{Buf, BufMut, TryGetError};
use serde::{Deserialize, Serialize};
use splitkey_store::{BlobHash, BlobRef, RendezvousSeed};

pub use self::{
    host_expiry::{HostExpiry, get_matching_names},
    literals::{LiteralDecoder, LiteralEncoder, MAX_LITERAL_LENGTH},
    prefix::ClientPrefix,
};

/// Chosen by the edge, strictly increasing on each link.
pub type ConnectionId = u64;

/// The connection ID of frames that concern the whole link.
pub const LINK_ID: ConnectionId = 0;
pub const HEADER_LENGTH: usize = 12;
/// Largest payload of a frame from an edge.
pub const MAX_EDGE_PAYLOAD: usize = 32 << 10;
/// Largest payload of a frame from an origin.
pub const MAX_ORIGIN_PAYLOAD: usize = 1 << 20;
/// `ClientData` bytes that an edge may send beyond the last `InputCredit`, per connection.
pub const INPUT_WINDOW: u64 = 32 << 10;
/// An origin sends a `Pong` with this value, unasked, when another process has taken over its port.
pub const SUCCESSOR_PONG: u64 = u64::MAX;
/// Sent in the same way when the origin has no room for any further client of this edge.
pub const FULL_PONG: u64 = u64::MAX - 1;
/// Undoes [`FULL_PONG`].
pub const NOT_FULL_PONG: u64 = u64::MAX - 2;
/// Sent in the same way by an origin with many edges. The edge may then leave the link silent for
/// [`LONG_IDLE_PING_DELAY`].
pub const LONG_IDLE_PONG: u64 = u64::MAX - 3;
/// Sent in the same way after the first `Ping` with [`RESPONSE_END_PING_FLAG`], except by release 0.5.0.
pub const RESPONSE_END_PONG: u64 = u64::MAX - 8;
pub const LONG_IDLE_PING_DELAY: Duration = Duration::from_mins(5);
/// The longest outage for which both sides keep a link that has connections.
pub const LINK_OUTAGE_TIMEOUT: Duration = Duration::from_mins(5);
/// TCP's longest backoff, for which a link can stay silent after an outage.
pub const MAX_RETRANSMISSION_DELAY: Duration = Duration::from_mins(2);
/// The least window of a pipeline: a response starts when fewer uncredited bytes are ahead of it.
pub const PIPELINE_WINDOW: u64 = 512 << 10;
/// Set in the value of each `Ping` of an edge. Releases before 0.4.0 set only some of them.
pub const RELEASE_PING_FLAGS: u64 = 1 << 63 | 1 << 62 | 1 << 59;
/// Set in the value of a `Ping` on a wide-area link. The origin may answer with `Padding` too.
pub const PADDING_PING_FLAG: u64 = 1 << 61;
/// Set in the value of a `Ping` to ask for `PackedLiteral` frames.
pub const PACKING_PING_FLAG: u64 = 1 << 60;
/// Set in the value of a `Ping` to ask for open descriptors and `DelayShutdown` frames.
pub const OPEN_DESCRIPTOR_PING_FLAG: u64 = 1 << 58;
/// Set in the value of a `Ping` to ask for `ResponseEnd` and `RequestsAnswered` frames.
pub const RESPONSE_END_PING_FLAG: u64 = 1 << 52;

/// Whether a `Ping` with `value` is from a release before 0.5.0. That sets only some of [`RELEASE_PING_FLAGS`],
/// or [`PACKING_PING_FLAG`] without [`OPEN_DESCRIPTOR_PING_FLAG`].
pub fn is_outdated_ping(value: u64) -> bool {
    ![0, RELEASE_PING_FLAGS].contains(&(value & RELEASE_PING_FLAGS))
        || value & (PACKING_PING_FLAG | OPEN_DESCRIPTOR_PING_FLAG) == PACKING_PING_FLAG
}

/// Names a descriptor: the remaining records of a long response, which any origin can tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DescriptorId(pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame payload of {length} bytes exceeds the limit of {limit}")]
    TooLong { length: usize, limit: usize },
    #[error("unknown frame kind {0}")]
    UnknownKind(u8),
    #[error("malformed frame payload")]
    Malformed,
}

impl From<TryGetError> for FrameError {
    fn from(_: TryGetError) -> Self {
        Self::Malformed
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EdgeFrame<'a> {
    Open {
        client_address: SocketAddr,
    },
    /// Opaque bytes from the client.
    ClientData(&'a [u8]),
    /// The client shut down its sending direction. Requests already sent are still answered.
    ClientEof,
    /// Total bytes written to the client's socket: `Raw` bytes plus the plaintext of `Literal`
    /// and `Splice` records.
    Credit {
        drained: u64,
    },
    /// The edge dropped the connection. Frames still in flight for it are ignored.
    Close,
    /// Link frame: asks for a `Pong` with the same value.
    Ping(u64),
    /// Link frame: the edge is shutting down, so close each connection after its current response.
    Drain,
    /// Like `Drain`, for one connection. Only after a `Load` with `is_extended`.
    DrainConnection,
    /// Opens a connection that carries only a descriptor's records.
    Attach(Attach),
    /// Like `Close`, but the download continues from another origin.
    Detach,
    /// Link frame: the edge's clock in microseconds. Asks for a `ReadTime`.
    Timestamp(u64),
}

/// How long the oldest small and the oldest bulk fill with a waiting reader have been in an edge's queue.
/// It is sent as a `Credit` for [`LINK_ID`], which release 0.5.0 ignores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FillDelays(pub [Duration; 2]);

impl FillDelays {
    /// Returns `None` if both delays are under 100 ms.
    pub fn encode_frame(self) -> Option<EdgeFrame<'static>> {
        let [small, bulk] = (self.0).map(|delay| delay.as_millis().min(u32::MAX.into()) as u64);
        let drained = bulk << 32 | small;
        (small.max(bulk) >= 100).then_some(EdgeFrame::Credit { drained })
    }

    pub fn decode_credit(drained: u64) -> Self {
        Self([drained & u64::from(u32::MAX), drained >> 32].map(Duration::from_millis))
    }
}

/// When an origin read a `Timestamp` frame, and when it reads the link again. All in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadTime {
    pub timestamp: u64,
    pub unix_time: u64,
    /// An idle origin reads when its Unix time is a multiple of this, or at once if it is 0.
    pub interval: u32,
}

/// Asks an origin for a descriptor's records. All values are the edge's claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attach {
    pub id: DescriptorId,
    /// The first record that the edge lacks.
    pub record_index: u64,
    /// Plaintext bytes before that record that the edge has yet to write. The connection's credits
    /// start at 0 and include them.
    pub queued_length: u64,
    /// The client's rate, or 0 if it is unknown.
    pub bytes_per_second: u64,
    /// The previous origin still sends tags, so a refusal delays nothing.
    pub is_optional: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// Send what is queued, then close.
    Finished = 0,
    /// Reset the connection at once.
    Aborted = 1,
    /// Another origin may take the connection, because it has had no output or has a descriptor.
    Refused = 2,
    /// The client reported `bad_record_mac`: reset the connection.
    BadRecordMac = 3,
}

/// Consecutive application-data records whose plaintext is `offset..offset + length` of `blob`,
/// cut at each file offset that is a multiple of 16 KiB.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Splice<'a> {
    pub blob: BlobRef,
    pub offset: u64,
    pub length: u32,
    /// File offset at which the response's range ends, for read-ahead.
    pub range_end: u64,
    /// One tag per record.
    pub tags: &'a [u8],
}

/// What an edge needs to know, besides the round trip, to choose between origins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OriginLoad {
    /// What the read barrier adds to a request. It is sent in whole milliseconds.
    pub barrier_latency: Duration,
    /// The share of offered connections that the origin takes. The rest go to other origins.
    pub share: NonZeroU8,
    /// From [`Self::encode_utilization`]. `None` asks edges not to concentrate load.
    pub utilization: Option<NonZeroU8>,
    /// It has no vote, so each of its majority barriers takes one more peer.
    pub is_learner: bool,
    /// The origin accepts `DrainConnection`, and reports changes unasked. False for release 0.4.0.
    pub is_extended: bool,
    /// What a read from its disk takes, from [`Self::round_disk_delay`].
    pub disk_delay: Duration,
}

impl OriginLoad {
    pub const FULL_SHARE: NonZeroU8 = NonZeroU8::MAX;
    const DISK_DELAY_UNIT: Duration = Duration::from_millis(20);

    /// Returns the longest delay that a frame can state and that is at most `delay`.
    pub fn round_disk_delay(delay: Duration) -> Duration {
        Self::DISK_DELAY_UNIT * u32::from(Self::encode_disk_delay(delay))
    }

    fn encode_disk_delay(delay: Duration) -> u8 {
        (delay.as_millis() / Self::DISK_DELAY_UNIT.as_millis()).min(63) as u8
    }

    /// `fraction` is the used part of the origin's scarcest resource.
    pub fn encode_utilization(fraction: f64) -> NonZeroU8 {
        NonZeroU8::new((fraction * f64::from(u8::MAX)) as u8).unwrap_or(NonZeroU8::MIN)
    }

    pub fn get_utilization(&self) -> Option<f64> {
        Some(f64::from(self.utilization?.get()) / f64::from(u8::MAX))
    }
}

/// The load of an origin that has sent no `Load` frame.
impl Default for OriginLoad {
    fn default() -> Self {
        Self {
            barrier_latency: Duration::ZERO,
            share: Self::FULL_SHARE,
            utilization: None,
            is_learner: false,
            is_extended: false,
            disk_delay: Duration::ZERO,
        }
    }
}

/// An origin's tag work, in bytes per second at the cost of HMAC-SHA1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OriginDemand {
    /// The sum of its downloads' rates. At least `capacity` while their tags are late.
    pub committed: u64,
    pub capacity: u64,
    /// It lacks content that other origins probably have.
    pub is_catching_up: bool,
}

impl OriginDemand {
    /// From this utilization an origin refuses new downloads.
    pub const ADMISSION_LIMIT: f64 = 0.95;
    /// From this utilization an origin gets connections only if no other has room. The margin
    /// covers the downloads that start before edges have learnt of it.
    pub const SPILL_LIMIT: f64 = 0.88;

    pub fn get_utilization(&self) -> f64 {
        self.committed as f64 / self.capacity.max(1) as f64
    }

    /// Returns the positive weight by which origins share new work: the spare capacity, or among
    /// full origins the capacity.
    pub fn get_weight(&self) -> f64 {
        let utilization = self.get_utilization().min(Self::ADMISSION_LIMIT);
        (self.capacity as f64 * (1.0 - utilization)).max(1.0)
    }
}

/// Has no `Debug`, because `KeyGrant` holds a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OriginFrame<'a> {
    /// Bytes to send to the client unchanged.
    Raw(&'a [u8]),
    /// Sent once, after the client's Finished was verified.
    KeyGrant {
        key: &'a [u8; 16],
        tag_length: u8,
    },
    /// One record with its plaintext.
    Literal {
        content_type: u8,
        tag: &'a [u8],
        plaintext: &'a [u8],
    },
    /// An application-data `Literal` from a [`LiteralEncoder`], only after a `Ping` with [`PACKING_PING_FLAG`].
    PackedLiteral {
        tag: &'a [u8],
        packed: &'a [u8],
    },
    Splice(Splice<'a>),
    /// Total `ClientData` bytes that the origin has consumed.
    InputCredit {
        consumed: u64,
    },
    /// The origin dropped the connection. Frames still in flight for it are ignored.
    Close(CloseReason),
    /// Link frame: whether the origin takes new connections. Sent first, and on each change.
    Status {
        accepting: bool,
    },
    /// Link frame.
    Pong(u64),
    /// Link frame.
    Load(OriginLoad),
    /// Link frame.
    Demand(OriginDemand),
    /// Link frame: the whole content of a blob that no edge has, ahead of its `Splice`.
    Blob(&'a [u8]),
    /// Link frame: this many bytes, which the edge ignores.
    Padding(usize),
    /// Link frame: names the edge that has received a blob in a `Blob` frame.
    Holder {
        hash: BlobHash,
        edge: RendezvousSeed,
    },
    /// Link frame: a response with all of this blob has started, so the edge may start its fill.
    FillHint(BlobRef),
    /// The connection's next records are those of descriptor `id` from index 0.
    Descriptor {
        id: DescriptorId,
        record_count: u64,
        /// The last record is close_notify. Otherwise the descriptor is open: it ends with a response,
        /// and only this origin has later records. That needs a `Ping` with [`OPEN_DESCRIPTOR_PING_FLAG`].
        is_final: bool,
    },
    /// The client fails a complete response if it reads an EOF without close_notify along with it. Only
    /// after a `Ping` with [`OPEN_DESCRIPTOR_PING_FLAG`].
    DelayShutdown,
    /// The response that is being sent ends at this length of the connection's output, as credits count
    /// it, or `u64::MAX` while that is unknown. A response that is sent at once needs none.
    ResponseEnd(u64),
    /// The responses to all requests in the first `input_length` bytes of `ClientData` end at
    /// `output_length`. Only after `DelayShutdown`.
    RequestsAnswered {
        input_length: u64,
        output_length: u64,
    },
    /// Accepts an `Attach`, and precedes its records.
    Attached,
    /// Link frame.
    ReadTime(ReadTime),
    /// Link frame from [`HostExpiry::encode_payload`].
    HostExpiry(&'a [u8]),
}

impl<'a> EdgeFrame<'a> {
    pub fn encode(&self, connection: ConnectionId, output: &mut Vec<u8>) {
        encode_frame(
            connection,
            MAX_EDGE_PAYLOAD,
            output,
            |payload| match *self {
                Self::Open { client_address } => {
                    payload.put_u128(match client_address.ip() {
                        IpAddr::V4(address) => address.to_ipv6_mapped().into(),
                        IpAddr::V6(address) => address.into(),
                    });
                    payload.put_u16(client_address.port());
                    0x01
                }
                Self::ClientData(bytes) => {
                    payload.put_slice(bytes);
                    0x02
                }
                Self::ClientEof => 0x03,
                Self::Credit { drained } => {
                    payload.put_u64(drained);
                    0x04
                }
                Self::Close => 0x05,
                Self::Ping(value) => {
                    payload.put_u64(value);
                    0x06
                }
                Self::Drain => 0x07,
                Self::DrainConnection => 0x0b,
                Self::Attach(attach) => {
                    payload.put_slice(&attach.id.0);
                    payload.put_u64(attach.record_index);
                    payload.put_u64(attach.queued_length);
                    payload.put_u64(attach.bytes_per_second);
                    payload.put_u8(attach.is_optional.into());
                    0x08
                }
                Self::Detach => 0x09,
                Self::Timestamp(timestamp) => {
                    payload.put_u64(timestamp);
                    0x0a
                }
            },
        );
    }

    /// Decodes the first frame and advances `input` past it. Returns `None` if it is incomplete.
    pub fn decode(input: &mut &'a [u8]) -> Result<Option<(ConnectionId, Self)>, FrameError> {
        decode_frame(input, MAX_EDGE_PAYLOAD, |kind, payload| {
            Ok(match kind {
                0x01 => {
                    let address = Ipv6Addr::from(payload.try_get_u128()?).to_canonical();
                    Self::Open {
                        client_address: SocketAddr::new(address, payload.try_get_u16()?),
                    }
                }
                0x02 => Self::ClientData(std::mem::take(payload)),
                0x03 => Self::ClientEof,
                0x04 => Self::Credit {
                    drained: payload.try_get_u64()?,
                },
                0x05 => Self::Close,
                0x06 => Self::Ping(payload.try_get_u64()?),
                0x07 => Self::Drain,
                0x0b => Self::DrainConnection,
                0x08 => Self::Attach(Attach {
                    id: DescriptorId(*take_array(payload)?),
                    record_index: payload.try_get_u64()?,
                    queued_length: payload.try_get_u64()?,
                    bytes_per_second: payload.try_get_u64()?,
                    is_optional: payload.try_get_u8()? != 0,
                }),
                0x09 => Self::Detach,
                0x0a => Self::Timestamp(payload.try_get_u64()?),
                _ => return Err(FrameError::UnknownKind(kind)),
            })
        })
    }
}

impl<'a> OriginFrame<'a> {
    pub fn encode(&self, connection: ConnectionId, output: &mut Vec<u8>) {
        encode_frame(
            connection,
            MAX_ORIGIN_PAYLOAD,
            output,
            |payload| match *self {
                Self::Raw(bytes) => {
                    payload.put_slice(bytes);
                    0x81
                }
                Self::Padding(length) => {
                    payload.put_bytes(0, length);
                    0x91
                }
                Self::Blob(content) => {
                    payload.put_slice(content);
                    0x90
                }
                Self::Holder { hash, edge } => {
                    payload.put_slice(&hash.0);
                    payload.put_u64(edge.0);
                    0x92
                }
                Self::FillHint(blob) => {
                    payload.put_slice(&blob.hash.0);
                    payload.put_u64(blob.size);
                    0x93
                }
                Self::KeyGrant { key, tag_length } => {
                    payload.put_slice(key);
                    payload.put_u8(tag_length);
                    0x82
                }
                Self::Literal {
                    content_type,
                    tag,
                    plaintext,
                } => {
                    payload.put_u8(content_type);
                    payload.put_u8(tag.len() as u8);
                    payload.put_slice(tag);
                    payload.put_slice(plaintext);
                    0x83
                }
                Self::PackedLiteral { tag, packed } => {
                    payload.put_u8(tag.len() as u8);
                    payload.put_slice(tag);
                    payload.put_slice(packed);
                    0x94
                }
                Self::Splice(splice) => {
                    payload.put_slice(&splice.blob.hash.0);
                    payload.put_u64(splice.blob.size);
                    payload.put_u64(splice.offset);
                    payload.put_u32(splice.length);
                    payload.put_u64(splice.range_end);
                    payload.put_slice(splice.tags);
                    0x84
                }
                Self::InputCredit { consumed } => {
                    payload.put_u64(consumed);
                    0x85
                }
                Self::Close(reason) => {
                    payload.put_u8(reason as u8);
                    0x86
                }
                Self::Status { accepting } => {
                    payload.put_u8(accepting.into());
                    0x87
                }
                Self::Pong(value) => {
                    payload.put_u64(value);
                    0x88
                }
                Self::Load(load) => {
                    let milliseconds = load.barrier_latency.as_millis();
                    payload.put_u16(milliseconds.try_into().unwrap_or(u16::MAX));
                    payload.put_u8(load.utilization.map_or(0, NonZeroU8::get));
                    payload.put_u8(
                        OriginLoad::encode_disk_delay(load.disk_delay) << 2
                            | u8::from(load.is_extended) << 1
                            | u8::from(load.is_learner),
                    );
                    payload.put_u8(load.share.get());
                    0x89
                }
                Self::Demand(demand) => {
                    payload.put_u64(demand.committed);
                    payload.put_u64(demand.capacity);
                    payload.put_u8(demand.is_catching_up.into());
                    0x8a
                }
                Self::Descriptor {
                    id,
                    record_count,
                    is_final,
                } => {
                    payload.put_slice(&id.0);
                    payload.put_u64(record_count);
                    if is_final { 0x8b } else { 0x8e }
                }
                Self::DelayShutdown => 0x8f,
                Self::ResponseEnd(length) => {
                    payload.put_u64(length);
                    0xa0
                }
                Self::RequestsAnswered {
                    input_length,
                    output_length,
                } => {
                    payload.put_u64(input_length);
                    payload.put_u64(output_length);
                    0xa1
                }
                Self::Attached => 0x8c,
                Self::HostExpiry(entries) => {
                    payload.put_slice(entries);
                    0x95
                }
                Self::ReadTime(time) => {
                    payload.put_u64(time.timestamp);
                    payload.put_u64(time.unix_time);
                    payload.put_u32(time.interval);
                    0x8d
                }
            },
        );
    }

    /// Decodes the first frame and advances `input` past it. Returns `None` if it is incomplete.
    pub fn decode(input: &mut &'a [u8]) -> Result<Option<(ConnectionId, Self)>, FrameError> {
        decode_frame(input, MAX_ORIGIN_PAYLOAD, |kind, payload| {
            Ok(match kind {
                0x81 => Self::Raw(std::mem::take(payload)),
                0x91 => Self::Padding(std::mem::take(payload).len()),
                0x90 => Self::Blob(std::mem::take(payload)),
                0x92 => Self::Holder {
                    hash: BlobHash(*take_array(payload)?),
                    edge: RendezvousSeed(payload.try_get_u64()?),
                },
                0x93 => Self::FillHint(BlobRef {
                    hash: BlobHash(*take_array(payload)?),
                    size: payload.try_get_u64()?,
                }),
                0x82 => Self::KeyGrant {
                    key: take_array(payload)?,
                    tag_length: payload.try_get_u8()?,
                },
                0x83 => {
                    let &[content_type, tag_length] = take_array(payload)?;
                    let tag = payload
                        .split_off(..usize::from(tag_length))
                        .ok_or(FrameError::Malformed)?;
                    Self::Literal {
                        content_type,
                        tag,
                        plaintext: std::mem::take(payload),
                    }
                }
                0x94 => {
                    let tag_length = usize::from(payload.try_get_u8()?);
                    Self::PackedLiteral {
                        tag: payload
                            .split_off(..tag_length)
                            .ok_or(FrameError::Malformed)?,
                        packed: std::mem::take(payload),
                    }
                }
                0x84 => Self::Splice(Splice {
                    blob: BlobRef {
                        hash: BlobHash(*take_array(payload)?),
                        size: payload.try_get_u64()?,
                    },
                    offset: payload.try_get_u64()?,
                    length: payload.try_get_u32()?,
                    range_end: payload.try_get_u64()?,
                    tags: std::mem::take(payload),
                }),
                0x85 => Self::InputCredit {
                    consumed: payload.try_get_u64()?,
                },
                0x86 => Self::Close(match payload.try_get_u8()? {
                    0 => CloseReason::Finished,
                    1 => CloseReason::Aborted,
                    2 => CloseReason::Refused,
                    3 => CloseReason::BadRecordMac,
                    _ => return Err(FrameError::Malformed),
                }),
                0x87 => Self::Status {
                    accepting: payload.try_get_u8()? != 0,
                },
                0x88 => Self::Pong(payload.try_get_u64()?),
                0x89 => {
                    let barrier_latency = Duration::from_millis(payload.try_get_u16()?.into());
                    let &[utilization, flags, share] = take_array(payload)?;
                    Self::Load(OriginLoad {
                        barrier_latency,
                        share: NonZeroU8::new(share).ok_or(FrameError::Malformed)?,
                        utilization: NonZeroU8::new(utilization),
                        is_learner: flags & 1 != 0,
                        is_extended: flags & 2 != 0,
                        disk_delay: OriginLoad::DISK_DELAY_UNIT * u32::from(flags >> 2),
                    })
                }
                0x8a => Self::Demand(OriginDemand {
                    committed: payload.try_get_u64()?,
                    capacity: payload.try_get_u64()?,
                    is_catching_up: payload.try_get_u8()? != 0,
                }),
                0x8b | 0x8e => Self::Descriptor {
                    id: DescriptorId(*take_array(payload)?),
                    record_count: payload.try_get_u64()?,
                    is_final: kind == 0x8b,
                },
                0x8f => Self::DelayShutdown,
                0xa0 => Self::ResponseEnd(payload.try_get_u64()?),
                0xa1 => Self::RequestsAnswered {
                    input_length: payload.try_get_u64()?,
                    output_length: payload.try_get_u64()?,
                },
                0x8c => Self::Attached,
                0x95 => Self::HostExpiry(std::mem::take(payload)),
                0x8d => Self::ReadTime(ReadTime {
                    timestamp: payload.try_get_u64()?,
                    unix_time: payload.try_get_u64()?,
                    interval: payload.try_get_u32()?,
                }),
                _ => return Err(FrameError::UnknownKind(kind)),
            })
        })
    }
}

/// `write_payload` appends the payload and returns the frame's kind.
#[inline]
fn encode_frame(
    connection: ConnectionId,
    limit: usize,
    output: &mut Vec<u8>,
    write_payload: impl FnOnce(&mut Vec<u8>) -> u8,
) {
    let start = output.len();
    output.put_u32(0);
    output.put_u64(connection);
    let kind = write_payload(output);
    let length = output.len() - start - HEADER_LENGTH;
    assert!(length <= limit, "{}", FrameError::TooLong { length, limit });
    (&mut output[start..]).put_u32(u32::from(kind) << 24 | length as u32);
}

#[inline]
fn decode_frame<'a, Frame>(
    input: &mut &'a [u8],
    limit: usize,
    parse_payload: impl FnOnce(u8, &mut &'a [u8]) -> Result<Frame, FrameError>,
) -> Result<Option<(ConnectionId, Frame)>, FrameError> {
    let Some((mut header, rest)) = input.split_at_checked(HEADER_LENGTH) else {
        return Ok(None);
    };
    let (kind, length, connection) = (
        header.get_u8(),
        header.get_uint(3) as usize,
        header.get_u64(),
    );
    if length > limit {
        return Err(FrameError::TooLong { length, limit });
    }
    let Some((mut payload, rest)) = rest.split_at_checked(length) else {
        return Ok(None);
    };
    let frame = parse_payload(kind, &mut payload)?;
    if !payload.is_empty() {
        return Err(FrameError::Malformed);
    }
    *input = rest;
    Ok(Some((connection, frame)))
}

fn take_array<'a, const N: usize>(payload: &mut &'a [u8]) -> Result<&'a [u8; N], FrameError> {
    let (array, rest) = payload.split_first_chunk().ok_or(FrameError::Malformed)?;
    *payload = rest;
    Ok(array)
}
