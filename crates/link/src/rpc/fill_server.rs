//! Applies the routes' limits to fill connections, and passes their requests to the handler.

use bytes::Bytes;
use futures::{StreamExt, future, stream};
use http::StatusCode;
use parking_lot::Mutex;

use super::{Rejection, RpcServer, server::Connection};
use crate::{
    PeerIdentity, ServerStream,
    fill::{
        SEGMENT_ROUTE, SegmentResponse,
        distance::PADDING_ROUTE,
        message::{PendingResponse, Request},
        pacing::Pacer,
        server::{AdmittedRequest, serve_connection},
    },
};

impl RpcServer {
    /// Ending the connection ends its handlers, and frees all that they hold.
    pub async fn serve_fill(&self, peer: PeerIdentity, stream: ServerStream) -> anyhow::Result<()> {
        let (connection, blocked_at) = (self.admit_connection(peer).await?, Mutex::default());
        let pacer = self.write_limiter.clone().map(Pacer::new);
        let serving = serve_connection(stream, &blocked_at, pacer, |request| {
            self.start_response(&connection, request)
        });
        let get_stall_time = || (blocked_at.lock()).map(|time| time + SEGMENT_ROUTE.limits.timeout);
        self.supervise_connection(&connection, serving, get_stall_time)
            .await
    }

    fn start_response(
        &self,
        connection: &Connection,
        request: Request,
    ) -> Result<AdmittedRequest, Rejection> {
        let (path, response): (_, PendingResponse) = match (request, &self.segment_handler) {
            (Request::Segment(request), Some(handle)) => {
                (SEGMENT_ROUTE.path, handle(connection.peer.clone(), request))
            }
            (Request::Padding { .. }, _) => {
                (PADDING_ROUTE.path, Box::pin(future::ok(create_padding())))
            }
            (Request::Ping | Request::Segment(_), _) => {
                connection.charge_refusal();
                return Err((StatusCode::NO_CONTENT, String::new()));
            }
        };
        let (limits, permit) = self.admit_request(connection, path, 0)?;
        Ok(AdmittedRequest {
            response,
            timeout: limits.timeout,
            permit,
        })
    }
}

/// The connection ends it at the requested length.
fn create_padding() -> SegmentResponse {
    static ZEROS: [u8; 64 << 10] = [0; _];
    SegmentResponse {
        first_chunk_index: 0,
        pieces: stream::repeat(Bytes::from_static(&ZEROS)).map(Ok).boxed(),
    }
}
