//! Asks the store whether it has blobs, and loads those that may be pushed. That needs system calls, so
//! the engine only batches them. A blob that the disk lacks counts as present if the remote source has it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use splitkey_store::{BlobRef, BlobStore, RemoteReader, Segment, SourceRole};
use splitkey_tagging::Tagging;

use super::engine::ConnectionKey;
use crate::connection::{Lookup, LookupRequest};

/// More in one batch show that the disk is overloaded. Their blobs are left to the taggers' loads,
/// whose queue admission observes.
const MAX_LOADING_CONNECTIONS: usize = 64;

/// Includes the wait behind other queries, so that their queue is bounded. The blobs then count as absent.
const PEER_LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// For a bucket that answers, behind a long queue. One that fails ends the lookup sooner.
const BUCKET_LOOKUP_TIMEOUT: Duration = Duration::from_secs(6);

/// The connections that wait for a lookup.
#[must_use]
pub struct LookupBatch {
    pub(super) store: BlobStore,
    pub(super) tagging: Tagging,
    /// Each connection's remaining requests, and the results of its others.
    pub(super) lookups: Vec<(ConnectionKey, Vec<LookupRequest>, Vec<Lookup>)>,
}

#[must_use]
pub struct LookupResults(pub(super) Vec<(ConnectionKey, Vec<Lookup>)>);

/// The results of one connection, of which some blob is not on the disk.
#[must_use]
pub struct RemoteLookup {
    reader: RemoteReader,
    key: ConnectionKey,
    results: Vec<Lookup>,
    /// Each with what the disk has given.
    pending: Vec<(LookupRequest, Lookup)>,
}

impl RemoteLookup {
    pub async fn run(mut self) -> LookupResults {
        let reader = &self.reader;
        let queries = Vec::from_iter(self.pending.iter_mut().map(|(request, lookup)| async move {
            let (blob, range) = (request.blob, request.range.clone());
            lookup.is_present = lookup.is_present || reader.prepare_read(blob, range).await;
            if lookup.is_present && lacks_content(request, lookup) {
                lookup.content = read_remote_blob(reader, blob).await;
            }
        }));
        let timeout = match reader.get_source_role() {
            SourceRole::Fallback => PEER_LOOKUP_TIMEOUT,
            SourceRole::Primary | SourceRole::FailingPrimary => BUCKET_LOOKUP_TIMEOUT,
        };
        let _ = tokio::time::timeout(timeout, join_all(queries)).await;
        self.results
            .extend(self.pending.into_iter().map(|(_, lookup)| lookup));
        LookupResults(vec![(self.key, self.results)])
    }
}

fn lacks_content(request: &LookupRequest, lookup: &Lookup) -> bool {
    request.needs_content && request.allows_remote_content && lookup.content.is_none()
}

async fn read_remote_blob(reader: &RemoteReader, blob: BlobRef) -> Option<Bytes> {
    let mut content = Vec::new();
    for segment in Segment::list(blob) {
        let fetched = reader.read_segment(segment).await?;
        content.extend_from_slice(fetched.get_content(segment.range()));
    }
    Some(content.into())
}

impl LookupBatch {
    /// Returns the results that the kernel's caches give, and any other lookups. Does not use the disk.
    pub(super) fn try_run(mut self) -> (LookupResults, Option<Self>) {
        for (index, (_, requests, results)) in self.lookups.iter_mut().enumerate() {
            requests.retain_mut(
                |LookupRequest {
                     blob,
                     range,
                     needs_content,
                     ..
                 }| {
                    *needs_content &= index < MAX_LOADING_CONNECTIONS;
                    let content =
                        needs_content.then(|| self.tagging.get_cache().try_load_blob(*blob));
                    let is_present = (content.as_ref()).map_or_else(
                        || {
                            self.store.is_range_cached(*blob, range.clone())
                                || self.store.is_known_present(*blob)
                        },
                        Option::is_some,
                    );
                    results.extend(is_present.then(|| Lookup {
                        blob: *blob,
                        is_present,
                        content: content.flatten(),
                    }));
                    !is_present
                },
            );
        }
        let finished = self
            .lookups
            .extract_if(.., |(_, requests, _)| requests.is_empty());
        let results = LookupResults(finished.map(|(key, _, results)| (key, results)).collect());
        (results, (!self.lookups.is_empty()).then_some(self))
    }

    /// Returns a function that submits the disk reads of the batch. That function blocks, and holds no request.
    pub(super) fn prepare_prefetch(&self) -> impl FnOnce() + Send + use<> {
        let requests = self.lookups.iter().flat_map(|(_, requests, _)| requests);
        let blobs = Vec::from_iter(requests.map(|request| (request.blob, request.needs_content)));
        let store = self.store.clone();
        move || {
            for (blob, needs_content) in blobs {
                let prefetch = || match needs_content {
                    true => store.prefetch_blob(blob),
                    false => drop(store.contains(blob)),
                };
                let _ = store.read_with_deadline((), prefetch, |(), _, _| {});
            }
        }
    }

    /// Blocks on the file system, and reports the missing blobs for repair. Their connections are passed to
    /// `finish` separately, so that no other waits for the network. If the disk stalls, `finish` is called
    /// before this returns.
    pub fn run(self, finish: impl FnOnce(LookupResults, Vec<RemoteLookup>) + Send + 'static) {
        let (store, tagging) = (self.store.clone(), self.tagging.clone());
        let requests = self.lookups.iter().flat_map(|(_, requests, _)| requests);
        let requests = Vec::from_iter(requests.cloned());
        let mut task = (self, Vec::with_capacity(requests.len()), finish);
        // The reads of a batch overlap.
        let prefetched_count = if requests.len() > 1 {
            requests.len()
        } else {
            0
        };
        let prefetches = requests[..prefetched_count]
            .iter()
            .map(|request| (request, true));
        for (request, is_prefetch) in
            prefetches.chain(requests.iter().map(|request| (request, false)))
        {
            let read = || {
                if is_prefetch && request.needs_content {
                    store.prefetch_blob(request.blob);
                }
                (!is_prefetch).then(|| look_up_blob(request, &store, &tagging))
            };
            let divert = |(batch, lookups, finish): (Self, _, _), _: &_, _| {
                batch.split_results(lookups, finish)
            };
            let Ok((returned_task, lookup)) = store.read_with_deadline(task, read, divert) else {
                return;
            };
            task = returned_task;
            task.1.extend(lookup);
        }
        task.0.split_results(task.1, task.2);
    }

    /// `lookups` answer the first requests. The others met a stalled disk, so the remote source is
    /// asked for their blobs.
    fn split_results(
        self,
        lookups: Vec<Lookup>,
        finish: impl FnOnce(LookupResults, Vec<RemoteLookup>),
    ) {
        let mut lookups = lookups.into_iter();
        let mut pair_with_lookup = |mut request: LookupRequest| {
            // From a bucket, the check of presence reads a small blob anyway.
            request.allows_remote_content |= self.store.is_cache();
            let lookup = lookups.next().unwrap_or(Lookup {
                blob: request.blob,
                is_present: false,
                content: None,
            });
            (request, lookup)
        };
        let (mut finished, mut remote_lookups) = (Vec::new(), Vec::new());
        for (key, requests, mut results) in self.lookups {
            let pending = Vec::from_iter(requests.into_iter().map(&mut pair_with_lookup));
            let is_incomplete = |(request, lookup): &(_, Lookup)| {
                !lookup.is_present || lacks_content(request, lookup)
            };
            match self.store.get_remote_reader() {
                Some(reader) if pending.iter().any(is_incomplete) => {
                    let reader = reader.clone();
                    remote_lookups.push(RemoteLookup {
                        reader,
                        key,
                        results,
                        pending,
                    });
                }
                _ => {
                    results.extend(pending.into_iter().map(|(_, lookup)| lookup));
                    finished.push((key, results))
                }
            }
        }
        finish(LookupResults(finished), remote_lookups)
    }
}

fn look_up_blob(request: &LookupRequest, store: &BlobStore, tagging: &Tagging) -> Lookup {
    let blob = request.blob;
    let content = (request.needs_content).then(|| tagging.get_cache().load_blob(blob).ok());
    let content = content.flatten();
    let is_present = content.is_some()
        || store.is_range_cached(blob, request.range.clone())
        || store.contains(blob);
    if !is_present && !store.is_cache() {
        store.report_damage(blob);
    }
    Lookup {
        blob,
        is_present,
        content,
    }
}
