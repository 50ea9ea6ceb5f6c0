//! Turns the bytes of a query into those of its reply.

use std::net::SocketAddr;

use futures::{FutureExt, StreamExt};
use hickory_server::{
    net::{BufDnsStreamHandle, runtime::TokioTime, xfer::Protocol},
    proto::op::MessageType,
    server::{Request, RequestHandler, ResponseHandle},
};

/// Ignores malformed messages, and responses, which could make two servers loop.
pub(crate) async fn create_reply(
    handler: &impl RequestHandler,
    query: &[u8],
    client: SocketAddr,
    protocol: Protocol,
) -> Option<Vec<u8>> {
    let request = Request::from_bytes(query.into(), client, protocol).ok()?;
    if request.metadata.message_type == MessageType::Response {
        return None;
    }
    let (sender, mut replies) = BufDnsStreamHandle::new(client);
    let responder = ResponseHandle::new(client, sender, protocol);
    (handler.handle_request::<_, TokioTime>(&request, responder)).await;
    Some(replies.next().now_or_never()??.into_parts().0)
}
