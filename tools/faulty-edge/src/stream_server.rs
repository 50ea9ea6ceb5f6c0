//! Serves corrupted verified streams to peers and to digest-mode clients.

use std::{io, ops::Range};

use axum::{
    Router,
    body::{Body, Bytes},
    extract::{Path, State},
    routing::get,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use splitkey_edge::relay::DigestClient;
use splitkey_link::{
    Credentials,
    fill::{SegmentRequest, SegmentResponse},
    rpc::{Rejection, Routes},
};
use splitkey_store::{BlobHash, BlobRef};
use tokio::{io::AsyncReadExt, net::TcpStream, sync::mpsc};

use crate::FaultyCache;

const RECORD_LENGTH: usize = 16 << 10;

pub fn create_peer_routes(cache: FaultyCache) -> Routes {
    Routes::default().add_segment_handler(move |_, request| serve_segment(cache.clone(), request))
}

pub fn create_router(cache: FaultyCache) -> Router {
    Router::new()
        .route("/blob/{hash}/{size}/{offset}/{length}", get(serve_range))
        .with_state(cache)
}

pub async fn serve_digest_clients(
    mut clients: mpsc::Receiver<DigestClient>,
    credentials: Credentials,
    router: Router,
) {
    while let Some(client) = clients.recv().await {
        let acceptor = credentials.create_public_acceptor();
        let service = TowerToHyperService::new(router.clone());
        tokio::spawn(async move {
            let (reader, writer) = TcpStream::from_std(client.socket)?.into_split();
            let socket = tokio::io::join(io::Cursor::new(client.received).chain(reader), writer);
            let stream = TokioIo::new(acceptor.accept(socket).await?);
            anyhow::Ok(
                http1::Builder::new()
                    .serve_connection(stream, service)
                    .await?,
            )
        });
    }
}

async fn serve_segment(
    cache: FaultyCache,
    request: SegmentRequest,
) -> Result<SegmentResponse, Rejection> {
    let segment = request.layout.unit.segment();
    if let Some(withholding) = cache.withholding.get() {
        withholding.request_forever(segment).await;
    }
    Ok(SegmentResponse {
        first_chunk_index: 0,
        pieces: create_pieces(&cache, segment.blob, request.layout.unit.range()),
    })
}

async fn serve_range(
    State(cache): State<FaultyCache>,
    Path((hash, size, offset, length)): Path<(BlobHash, u64, u64, u64)>,
) -> Body {
    // The body declares no length, so a truncated one is valid HTTP and only verification can reject it.
    Body::from_stream(create_pieces(
        &cache,
        BlobRef { hash, size },
        offset..offset + length,
    ))
}

fn create_pieces(
    cache: &FaultyCache,
    blob: BlobRef,
    range: Range<u64>,
) -> BoxStream<'static, io::Result<Bytes>> {
    let injection = cache.get_injection();
    let reader = (cache.cache).open_stream(injection.substitute_blob(blob), range);
    let chunks = stream::try_unfold(reader, async |mut reader| match reader.is_finished() {
        true => Ok(None),
        false => (reader.read_piece(usize::MAX).await).map(|piece| Some((piece, reader))),
    });
    let chunks = chunks.try_filter(|piece| std::future::ready(!piece.is_empty()));
    let content_injection = injection.clone();
    let records = chunks.map_err(io::Error::other).map_ok(move |chunk| {
        let chunk = content_injection.alter_content(chunk);
        let records = chunk
            .chunks(RECORD_LENGTH)
            .map(|record| Ok(chunk.slice_ref(record)));
        stream::iter(records.collect::<Vec<_>>())
    });
    injection.tamper_with_records(records.try_flatten()).boxed()
}
