//! Segment requests over HTTP/2, the only form that release 0.2 knows. A rolling upgrade needs both
//! directions.

use std::io;

use axum::{
    Extension,
    body::Body,
    extract::{Path, Query},
    routing::{MethodRouter, get},
};
use futures::{StreamExt, TryStreamExt};
use http::{HeaderMap, HeaderValue, Request, StatusCode};
use serde::Deserialize;
use splitkey_store::{BlobRef, Segment};

use super::{Hedge, Layout, Purpose, SegmentRequest, SegmentResponse, message::SegmentHandler};
use crate::{
    Endpoint, Role,
    rpc::{self, Rejection},
};

const GATEWAY_HEADER: &str = "splitkey-gateway";
const FIRST_CHUNK_HEADER: &str = "splitkey-first-block";
const EXCERPT_HEADER: &str = "splitkey-excerpt";

#[derive(Deserialize)]
struct SegmentQuery {
    hedge: Option<Hedge>,
}

pub fn format_segment_uri(segment: &Segment, hedge: Option<Hedge>) -> String {
    let Segment { blob, index } = segment;
    let query = match hedge {
        None => "",
        Some(Hedge::Peer) => "?hedge=peer",
        Some(Hedge::Origin) => "?hedge=origin",
    };
    format!("/edge/segments/{}/{}/{index}{query}", blob.hash, blob.size)
}

pub(super) async fn request_segment(
    client: &rpc::Client,
    endpoint: &Endpoint,
    role: Role,
    SegmentRequest {
        layout,
        purpose,
        hedge,
    }: SegmentRequest,
) -> Result<SegmentResponse, rpc::Error> {
    // Such an edge would fill the segment, perhaps from the requester.
    if role == Role::Edge && matches!(purpose, Purpose::Holder | Purpose::Offer) {
        return Err(rpc::Error::Status {
            status: StatusCode::NOT_FOUND,
            message: "release 0.2 has no holders".into(),
        });
    }
    let segment = layout.unit.segment();
    let mut request = Request::get(format_segment_uri(&segment, hedge))
        .body(Body::empty())
        .expect("the URI is valid");
    *request.headers_mut() = format_layout(layout);
    if purpose == Purpose::Gateway {
        request.headers_mut().insert(GATEWAY_HEADER, 1.into());
    }
    let response = client.send(endpoint, role, request).await?;
    Ok(SegmentResponse {
        first_chunk_index: parse_layout(segment, response.headers())
            .map_or(0, |layout| layout.first_chunk_index),
        pieces: (response.into_body().into_data_stream())
            .map_err(io::Error::other)
            .boxed(),
    })
}

pub(crate) fn create_handler(handle: SegmentHandler) -> MethodRouter {
    get(
        move |Extension(peer),
              Path((hash, size, index)),
              Query(SegmentQuery { hedge }),
              headers: HeaderMap| async move {
            let blob = BlobRef { hash, size };
            let mut layout = parse_layout(Segment { blob, index }, &headers)
                .map_err(|message| (StatusCode::NOT_FOUND, message.into()))?;
            let purpose = match headers.contains_key(GATEWAY_HEADER) {
                true => Purpose::Gateway,
                false => Purpose::Fill,
            };
            let request = SegmentRequest {
                layout,
                purpose,
                hedge,
            };
            let response = handle(peer, request).await?;
            layout.first_chunk_index = response.first_chunk_index;
            Ok::<_, Rejection>((format_layout(layout), Body::from_stream(response.pieces)))
        },
    )
}

/// Ignores invalid values.
fn parse_layout(segment: Segment, headers: &HeaderMap) -> Result<Layout, &'static str> {
    let get_text = |name| headers.get(name)?.to_str().ok();
    let parse_range = |text: &str| {
        let (start, end) = text.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?)
    };
    let range = get_text(EXCERPT_HEADER).and_then(parse_range);
    let first_chunk_index = get_text(FIRST_CHUNK_HEADER).and_then(|text| text.parse().ok());
    Layout::try_from((
        segment,
        range.unwrap_or(0..0),
        first_chunk_index.unwrap_or(0),
    ))
}

fn format_layout(layout: Layout) -> HeaderMap {
    let mut headers = HeaderMap::new();
    if layout.first_chunk_index > 0 {
        headers.insert(
            FIRST_CHUNK_HEADER,
            u16::from(layout.first_chunk_index).into(),
        );
    }
    if layout.unit.is_excerpt() {
        let range = layout.unit.range();
        let value = HeaderValue::try_from(format!("{}-{}", range.start, range.end));
        headers.insert(EXCERPT_HEADER, value.expect("digits are valid in a header"));
    }
    headers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_keep_a_layout_and_invalid_ones_select_the_whole_segment_in_order() {
        let blob = BlobRef {
            size: 600_000,
            ..BlobRef::from_content(b"")
        };
        let segment = Segment { blob, index: 0 };
        for (range, first_chunk_index) in [(70_000..70_001, 0), (0..600_000, 2)] {
            let layout = Layout::try_from((segment, range, first_chunk_index)).unwrap();
            assert_ne!(layout, Layout::in_order(segment));
            assert_eq!(parse_layout(segment, &format_layout(layout)), Ok(layout));
        }
        for (excerpt, first_chunk) in [("9-1", "3"), ("0-0", "-1"), ("x", "256"), ("", "")] {
            let mut headers = HeaderMap::new();
            headers.insert(EXCERPT_HEADER, HeaderValue::from_static(excerpt));
            headers.insert(FIRST_CHUNK_HEADER, HeaderValue::from_static(first_chunk));
            assert_eq!(
                parse_layout(segment, &headers),
                Ok(Layout::in_order(segment))
            );
        }
    }
}
