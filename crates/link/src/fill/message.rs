//! What an edge sends on a fill connection, and what a node's handler answers.

use std::{io, sync::Arc};

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use http::StatusCode;
use serde::{Deserialize, Serialize};
use splitkey_store::{RendezvousSeed, stream::get_encoded_size};

use super::{FillUnit, Layout, distance::MAX_PADDING_LENGTH};
use crate::{PeerIdentity, rpc::Rejection};

/// An origin's answer to [`Purpose::Holder`]. The message is the name of the holder.
pub const HOLDER_STATUS: StatusCode = StatusCode::SEE_OTHER;
/// A peer's message reaches the log and this edge's own messages.
const MAX_MESSAGE_LENGTH: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentRequest {
    /// The response has this unit, and may start at another chunk.
    pub layout: Layout,
    pub purpose: Purpose,
    pub hedge: Option<Hedge>,
}

impl SegmentRequest {
    /// Asks for `unit` in order.
    pub fn new(unit: impl Into<FillUnit>, purpose: Purpose) -> Self {
        Self {
            layout: Layout::in_order(unit),
            purpose,
            hedge: None,
        }
    }
}

/// A *holder* is an edge to which an origin has sent the segment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Fill,
    /// As `Fill`, and passes on the holder that an origin has named.
    FillFromHolder(RendezvousSeed),
    /// The receiver waits only for origins, and for gateways with a higher score that it asks in the
    /// same way.
    Gateway,
    /// An edge answers only from its cache. An origin may answer with [`HOLDER_STATUS`].
    Holder,
    /// The sender is a holder. The receiver fills the segment from it, and its response is empty.
    Offer,
}

/// The kind of node that the requester is still waiting on for the same segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hedge {
    Peer,
    Origin,
}

/// Dropping it cancels the request.
pub struct SegmentResponse {
    /// Of the response's [`Layout`].
    pub first_chunk_index: u8,
    /// The proof and then the chunks. A piece that is exactly one chunk is not copied. A handler's
    /// permits must be attached to its pieces with [`crate::rpc::hold_until_sent`].
    pub pieces: BoxStream<'static, io::Result<Bytes>>,
}

pub(crate) type PendingResponse = BoxFuture<'static, Result<SegmentResponse, Rejection>>;
pub(crate) type SegmentHandler =
    Arc<dyn Fn(PeerIdentity, SegmentRequest) -> PendingResponse + Send + Sync>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Request {
    Segment(SegmentRequest),
    /// Asks an edge for zeros, which grow the connection's congestion and receive windows.
    Padding {
        length: usize,
    },
    Ping,
}

impl Request {
    /// Both sides know it, so a complete response needs no further frame.
    pub(crate) fn get_response_length(&self) -> usize {
        match *self {
            Self::Segment(SegmentRequest { layout, .. }) => {
                get_encoded_size(layout.unit.segment().blob, layout.unit.range()) as usize
            }
            Self::Padding { length } => length.min(MAX_PADDING_LENGTH),
            Self::Ping => 0,
        }
    }
}

/// Is sent as one byte of length and its postcard encoding.
#[derive(Serialize, Deserialize)]
pub(super) struct Message {
    pub request_id: u32,
    /// `None` cancels the request.
    pub request: Option<Request>,
}

impl Message {
    pub fn encode(&self, output: &mut Vec<u8>) {
        let mut buffer = [0; u8::MAX as usize];
        let encoded = postcard::to_slice(self, &mut buffer).expect("a message has under 100 bytes");
        output.push(encoded.len() as u8);
        output.extend_from_slice(encoded);
    }
}

/// Returns the payload of an `End` frame.
pub(super) fn encode_status((status, message): &Rejection) -> Bytes {
    [
        &status.as_u16().to_be_bytes(),
        truncate_message(message.as_bytes()),
    ]
    .concat()
    .into()
}

pub(super) fn decode_status(payload: &[u8]) -> Option<Rejection> {
    let (status, message) = payload.split_first_chunk()?;
    let status = StatusCode::from_u16(u16::from_be_bytes(*status)).ok()?;
    let message = String::from_utf8_lossy(truncate_message(message));
    Some((status, message.replace(char::is_control, " ")))
}

fn truncate_message(message: &[u8]) -> &[u8] {
    &message[..message.len().min(MAX_MESSAGE_LENGTH)]
}
