//! Asks the store whether it has blobs, and loads those that may be pushed. That needs system calls, so
//! the engine only batches them. A blob that the disk lacks counts as present if the remote source has it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use splitkey_store::{BlobRef, BlobStore, RemoteReader, Segment};
use splitkey_tagging::Tagging;

use super::engine::ConnectionKey;
use crate::connection::{Lookup, LookupRequest};

/// More in one batch show that the disk is overloaded. Their blobs are left to the taggers' loads,
/// whose queue admission observes.
const MAX_LOADING_CONNECTIONS: usize = 64;

/// Includes the wait behind other queries, so that their queue is bounded. The blobs then count as absent.
const REMOTE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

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
    /// The blob whose content is to be read if the disk did not give it.
    content_blob: Option<BlobRef>,
}

impl RemoteLookup {
    pub async fn run(mut self) -> LookupResults {
        let (reader, content_blob) = (&self.reader, self.content_blob);
        let queries = Vec::from_iter(self.results.iter_mut().map(|lookup| async move {
            let blob = lookup.blob;
            lookup.is_present = lookup.is_present || reader.prepare_read(blob, 0..blob.size).await;
            if lookup.is_present && lacks_content(lookup, content_blob) {
                lookup.content = read_remote_blob(reader, blob).await;
            }
        }));
        let _ = tokio::time::timeout(REMOTE_LOOKUP_TIMEOUT, join_all(queries)).await;
        LookupResults(vec![(self.key, self.results)])
    }
}

fn lacks_content(lookup: &Lookup, content_blob: Option<BlobRef>) -> bool {
    content_blob == Some(lookup.blob) && lookup.content.is_none()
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
    /// Returns the results that the kernel's caches give, and any other lookups. Does not wait for the
    /// disk.
    pub(super) fn try_run(mut self) -> (LookupResults, Option<Self>) {
        for (index, (_, requests, results)) in self.lookups.iter_mut().enumerate() {
            requests.retain_mut(
                |LookupRequest {
                     blob,
                     needs_content,
                     ..
                 }| {
                    *needs_content &= index < MAX_LOADING_CONNECTIONS;
                    let content =
                        needs_content.then(|| self.tagging.get_cache().try_load_blob(*blob));
                    let is_present = (content.as_ref()).map_or_else(
                        || {
                            self.store.is_range_cached(*blob, 0..blob.size)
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

    /// Blocks on the file system, and reports the missing blobs for repair. Their connections are returned
    /// separately, so that no other waits for the network.
    pub fn run(self) -> (LookupResults, Vec<RemoteLookup>) {
        let run_lookup = |LookupRequest {
                              blob,
                              needs_content,
                              ..
                          }| {
            let content = needs_content.then(|| self.tagging.get_cache().load_blob(blob).ok());
            let content = content.flatten();
            let is_present = content.is_some() || self.store.contains(blob);
            if !is_present && !self.store.is_cache() {
                self.store.report_damage(blob);
            }
            Lookup {
                blob,
                is_present,
                content,
            }
        };
        let (mut finished, mut remote_lookups) = (Vec::new(), Vec::new());
        for (key, requests, mut results) in self.lookups {
            let content_blob = (requests.iter())
                .find(|request| {
                    request.needs_content
                        && (request.allows_remote_content || self.store.is_cache())
                })
                .map(|request| request.blob);
            results.extend(requests.into_iter().map(run_lookup));
            let is_incomplete =
                |lookup: &Lookup| !lookup.is_present || lacks_content(lookup, content_blob);
            match self.store.get_remote_reader() {
                Some(reader) if results.iter().any(is_incomplete) => {
                    let reader = reader.clone();
                    remote_lookups.push(RemoteLookup {
                        reader,
                        key,
                        results,
                        content_blob,
                    });
                }
                _ => finished.push((key, results)),
            }
        }
        (LookupResults(finished), remote_lookups)
    }
}
