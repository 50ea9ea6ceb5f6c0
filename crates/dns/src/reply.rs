//! Turns the bytes of a query into those of its reply.

use std::net::SocketAddr;

use futures::{FutureExt, StreamExt};
use hickory_server::{
    net::{BufDnsStreamHandle, runtime::TokioTime, xfer::Protocol},
    proto::{
        op::{Header, MessageType},
        serialize::binary::BinDecodable,
    },
    server::{Request, RequestHandler, ResponseHandle},
};

/// These bound the time for decoding, in which each name can follow a chain of compression pointers. A query
/// has a question, and at most an SOA record, EDNS options and a signature.
const MAX_QUERY_LENGTH: usize = 4096;
const MAX_ENTRY_COUNT: u32 = 4;

/// Ignores malformed and oversized messages, and responses, which could make two servers loop.
pub(crate) async fn create_reply(
    handler: &impl RequestHandler,
    query: &[u8],
    client: SocketAddr,
    protocol: Protocol,
) -> Option<Vec<u8>> {
    let counts = Header::from_bytes(query).ok()?.counts;
    let entry_counts = [
        counts.queries,
        counts.answers,
        counts.authorities,
        counts.additionals,
    ];
    if query.len() > MAX_QUERY_LENGTH
        || entry_counts.map(u32::from).iter().sum::<u32>() > MAX_ENTRY_COUNT
    {
        return None;
    }
    let request = Request::from_bytes(query.into(), client, protocol).ok()?;
    if request.metadata.message_type == MessageType::Response {
        return None;
    }
    let (sender, mut replies) = BufDnsStreamHandle::new(client);
    let responder = ResponseHandle::new(client, sender, protocol);
    (handler.handle_request::<_, TokioTime>(&request, responder)).await;
    Some(replies.next().now_or_never()??.into_parts().0)
}
