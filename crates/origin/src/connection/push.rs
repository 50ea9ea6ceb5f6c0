//! Sends a small blob ahead of its tags when no edge has it (journal/push.md).

use std::{ops::Range, time::Instant};

use bytes::Bytes;
use splitkey_catalog::{FreshState, read_cached};
use splitkey_http::{Body, Request};
use splitkey_link::frame::{LINK_ID, OriginFrame, PIPELINE_WINDOW};
use splitkey_store::{BlobRef, RendezvousSeed};

use super::{Context, Environment, Peer};
use crate::{
    admission::{BucketRead, ClientShare},
    fill::is_pushable,
    metrics::{METRICS, SentKind},
};

/// Bounds what the pushes of one turn add to the wait of the link's other frames.
const MAX_BACKLOG: usize = 2 << 20;
/// More than apt's pipeline depth.
const MAX_PIPELINED_LOOKUPS: usize = 16;
/// A worker names a blob's holder in this many responses. Later ones are mostly hits at their edge.
pub(super) const MAX_HOLDER_FRAME_COUNT: u8 = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LookupRequest {
    pub blob: BlobRef,
    /// What the response reads. A cache of the bucket may have only a part of the blob.
    pub range: Range<u64>,
    pub needs_content: bool,
    /// The response cannot start without the content, so a copy of another origin is read too.
    pub allows_remote_content: bool,
}

/// The store's answer about one blob.
#[derive(Clone)]
pub(crate) struct Lookup {
    pub blob: BlobRef,
    pub is_present: bool,
    /// Verified, if it was asked for.
    pub content: Option<Bytes>,
}

/// Adds the blobs of the pipelined requests in `input` that may be pushed too, so that their disk reads
/// overlap.
pub(super) fn add_pipelined_lookups(
    lookups: &mut Vec<LookupRequest>,
    mut input: &[u8],
    state: &FreshState,
    client: &ClientShare,
    context: &mut Context,
) {
    let mut total_size: u64 = lookups.iter().map(|lookup| lookup.blob.size).sum();
    for _ in 0..MAX_PIPELINED_LOOKUPS {
        let Some(Ok(request)) = Request::parse(input) else {
            return;
        };
        input = &input[request.length..];
        let site = &mut context.environment.site;
        let Ok(body) = read_cached(|| site.create_response(&request, state).body) else {
            return;
        };
        total_size += body.get_length();
        if total_size > PIPELINE_WINDOW || request.method != "GET" {
            return;
        }
        if let Body::Blob(blob, _) = body
            && body.get_length() >= blob.size
            && context.peer.may_push(blob, context.environment)
        {
            let (store, now) = (&context.environment.store, context.now);
            let bucket_read = BucketRead::find_miss(store, blob, 0..blob.size, now);
            if bucket_read.is_some_and(|read| read.charge_client(client, now).is_err()) {
                return;
            }
            lookups.push(LookupRequest {
                blob,
                range: 0..blob.size,
                needs_content: true,
                allows_remote_content: false,
            });
        }
    }
}

impl Peer {
    /// Whether the content of `blob` is worth loading for [`Self::offer_blob`].
    pub(super) fn may_push(&self, blob: BlobRef, environment: &Environment) -> bool {
        is_pushable(blob) && self.has_room_for_push() && !environment.sent_blobs.contains(blob)
    }

    /// Records that the edge needs the blob of `lookup`, and pushes it if that is possible and no other
    /// edge has needed it. Otherwise the edge fills it.
    pub(super) fn offer_blob(&mut self, lookup: &Lookup, environment: &Environment, now: Instant) {
        let try_admit_push = || {
            let (length, backlog_length) =
                (lookup.blob.size as usize, self.output.get_unsent().len());
            lookup.content.is_some()
                && self.has_room_for_push()
                && self.share.try_admit_push(length, backlog_length, now)
        };
        if is_pushable(lookup.blob)
            && (environment.sent_blobs).record_blob(
                lookup.blob,
                &self.identity.name,
                try_admit_push,
            )
            && let Some(content) = &lookup.content
        {
            (self.output).push(SentKind::Fill, LINK_ID, OriginFrame::Blob(content));
            METRICS.pushed_bytes.inc_by(lookup.blob.size);
        } else {
            self.name_holder(lookup.blob, environment);
        }
    }

    /// Lets the edge fill `blob` from the edge that it was pushed to, without asking an origin.
    pub(super) fn name_holder(&mut self, blob: BlobRef, environment: &Environment) {
        if is_pushable(blob)
            && let Some(name) = environment.sent_blobs.get_holder(blob)
            && name != self.identity.name
        {
            let (hash, edge) = (blob.hash, RendezvousSeed::from_name(&name));
            (self.output).push(
                SentKind::Control,
                LINK_ID,
                OriginFrame::Holder { hash, edge },
            );
        }
    }

    /// Starts the fill of a blob that is too long to push. Its tags follow the pushes of the whole pipeline.
    pub(super) fn send_fill_hint(&mut self, blob: BlobRef) {
        if !is_pushable(blob) {
            self.output.push_ahead(OriginFrame::FillHint(blob));
        }
    }

    fn has_room_for_push(&self) -> bool {
        !self.output.is_congested && self.output.get_unsent().len() < MAX_BACKLOG
    }
}
