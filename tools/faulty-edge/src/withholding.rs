//! Withholds a segment from a peer, and makes the origin see an owner that waits for its uplink.

use axum::{body::Body, http::Request};
use futures::{StreamExt, future::join_all};
use splitkey_link::{Credentials, Endpoint, Role, fill::format_segment_uri, rpc};
use splitkey_store::Segment;

/// More than an origin runs at once for one edge, so that one always waits for the uplink.
const CONCURRENT_REQUEST_COUNT: usize = 16;

pub struct Withholding {
    pub credentials: Credentials,
    pub origin: Endpoint,
}

impl Withholding {
    /// Downloads and discards `segment` repeatedly, until the future is dropped.
    pub async fn request_forever(&self, segment: Segment) {
        let client = rpc::Client::new(self.credentials.clone());
        let repeat_request = async |_| {
            loop {
                let request = Request::get(format_segment_uri(&segment, None)).body(Body::empty());
                let request = request.expect("the URI is valid");
                if let Ok(response) = client.send(&self.origin, Role::Origin, request).await {
                    response.into_body().into_data_stream().count().await;
                }
            }
        };
        join_all((0..CONCURRENT_REQUEST_COUNT).map(repeat_request)).await;
    }
}
