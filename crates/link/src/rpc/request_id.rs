//! The ID that all attempts of one administrative command share.
//!
//! It is a header, so a route has the same request body with and without an ID.

use axum::{Extension, routing::post};
use http::{HeaderMap, Request, StatusCode};
use serde::{Deserialize, Serialize};

use super::{Client, Error, Postcard, Rejection, Routes, Rpc, decode_body, encode_body};
use crate::{Endpoint, PeerIdentity};

const HEADER_NAME: &str = "splitkey-request-id";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    /// With `index`, the last log entry that a read barrier saw before the first attempt.
    pub term: u64,
    pub index: u64,
    pub nonce: u64,
}

impl RequestId {
    pub fn is_after(&self, other: &Self) -> bool {
        (self.term, self.index) > (other.term, other.index)
    }

    fn parse(text: &str) -> Option<Self> {
        let numbers: Option<Vec<u64>> = text.split('-').map(|part| part.parse().ok()).collect();
        let [term, index, nonce] = numbers?.try_into().ok()?;
        Some(Self { term, index, nonce })
    }
}

impl Client {
    /// Like [`Self::invoke`], for a route of [`Routes::add_rpc_with_id`].
    pub async fn invoke_with_id<R: Rpc>(
        &self,
        endpoint: &Endpoint,
        id: Option<RequestId>,
        request: &R::Request,
    ) -> Result<R::Reply, Error> {
        let mut builder = Request::post(R::ROUTE.format_path(self.credentials.identity().role));
        if let Some(RequestId { term, index, nonce }) = id {
            builder = builder.header(HEADER_NAME, format!("{term}-{index}-{nonce}"));
        }
        let request = (builder.body(encode_body(request))).map_err(Error::from_transport)?;
        let response = self.send(endpoint, R::SERVER, request).await?;
        decode_body(response.into_body(), R::SERVER).await
    }
}

impl Routes {
    /// Like [`Self::add_rpc`], and passes `handle` the request's ID, if it has one.
    pub fn add_rpc_with_id<R: Rpc, Handling>(
        self,
        _rpc: R,
        handle: impl FnOnce(PeerIdentity, Option<RequestId>, R::Request) -> Handling
        + Clone
        + Send
        + Sync
        + 'static,
    ) -> Self
    where
        Handling: Future<Output = Result<R::Reply, Rejection>> + Send + 'static,
    {
        let handler = move |Extension(peer), headers: HeaderMap, Postcard(request)| async move {
            let id = headers.get(HEADER_NAME).map(|value| {
                (value.to_str().ok().and_then(RequestId::parse)).ok_or_else(|| {
                    (
                        StatusCode::BAD_REQUEST,
                        format!("{HEADER_NAME} {value:?} is not TERM-INDEX-NONCE"),
                    )
                })
            });
            handle(peer, id.transpose()?, request).await.map(Postcard)
        };
        self.add_route(R::ROUTE, post(handler))
    }
}
