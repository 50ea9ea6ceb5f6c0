//! Withholds a segment from a peer, and makes the origin see an owner that waits for its uplink.

use futures::{StreamExt, future::join_all};
use splitkey_link::{
    Credentials, Endpoint, Role,
    fill::{Client, Purpose, SegmentRequest},
};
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
        let client = Client::new(self.credentials.clone());
        let repeat_request = async |_| {
            loop {
                let request = SegmentRequest::new(segment, Purpose::Fill);
                if let Ok(response) = client
                    .request_segment(&self.origin, Role::Origin, request)
                    .await
                {
                    response.pieces.count().await;
                }
            }
        };
        join_all((0..CONCURRENT_REQUEST_COUNT).map(repeat_request)).await;
    }
}
