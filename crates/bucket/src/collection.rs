//! The requests with which an origin lists, deletes and redacts objects. Each has a timeout of its own.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::StreamExt;
use object_store::{
    ObjectStore, ObjectStoreExt, PutMode, UpdateVersion,
    list::{PaginatedListOptions, PaginatedListStore},
};
use splitkey_catalog::state::{Namespace, ObjectName, StoredObject};
use splitkey_store::BlobRef;

use crate::{Bucket, BucketError, client::Result, layout::MAX_PART_SIZE, redaction::redact_pack};

const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit of S3's DeleteObjects.
pub const MAX_DELETION_LENGTH: usize = 1000;
const DELETION_TIMEOUT: Duration = Duration::from_secs(10);
/// Many stores delete the keys of one request in sequence.
const DELETION_TIMEOUT_PER_KEY: Duration = Duration::from_millis(100);
const REDACTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The size of each part in one epoch of one namespace, by its nonce and index.
pub type Listing = BTreeMap<(u64, u64), u64>;

/// Status 404 says nothing about an object in these requests.
fn convert_to_unavailable(error: object_store::Error) -> BucketError {
    BucketError::Unavailable(error.to_string())
}

impl Bucket {
    /// Omits the keys that this program does not write.
    pub async fn list_epoch(&self, namespace: Namespace, epoch: u32) -> Result<Listing> {
        let url = self.get_url();
        let (mut listing, mut options) = (Listing::new(), PaginatedListOptions::default());
        loop {
            let prefix = format!("{}/", url.format_epoch_prefix(namespace, epoch));
            let page_options = options.clone();
            let request = self.run_operation("list", PAGE_TIMEOUT, async move |bucket| {
                (bucket
                    .get_client()
                    .list_paginated(Some(&prefix), page_options))
                .await
                .map_err(convert_to_unavailable)
            });
            let page = request.await?;
            for metadata in page.result.objects {
                let part = url.parse_part_key(namespace, epoch, metadata.location.as_ref());
                listing.extend(part.map(|part| (part, metadata.size)));
            }
            match page.page_token.filter(|token| !token.is_empty()) {
                None => return Ok(listing),
                token if token == options.page_token => {
                    let cause = format!("{url} repeats a page of a listing");
                    return Err(BucketError::Unavailable(cause));
                }
                token => options.page_token = token,
            }
        }
    }

    /// Deletes up to [`MAX_DELETION_LENGTH`] parts with one request, and returns the result of each. S3 reports an
    /// absent key as deleted.
    pub async fn delete_parts(&self, parts: &[(ObjectName, u64)]) -> Result<Vec<Result<()>>> {
        let paths = (parts.iter())
            .map(|&(object, index)| Ok(self.get_url().format_part_key(object, index)));
        let paths = futures::stream::iter(Vec::from_iter(paths)).boxed();
        let part_count = parts.len();
        let time_limit = DELETION_TIMEOUT + DELETION_TIMEOUT_PER_KEY * part_count as u32;
        self.run_operation("delete", time_limit, async move |bucket| {
            let results = bucket.get_client().delete_stream(paths);
            let results = results.map(|result| result.map(drop).map_err(convert_to_unavailable));
            let results: Vec<_> = results.collect().await;
            // The failure of the whole request is a single item.
            match results.first() {
                Some(Err(error)) if results.iter().all(Result::is_err) => Err(error.clone()),
                _ => Ok(results),
            }
        })
        .await
    }

    /// Overwrites the members `blobs` of the pack `object` with zeros, and with `erases_damage` also those that fail
    /// verification. Succeeds only once a read has shown that, or that the pack is absent. Returns whether it wrote.
    pub async fn redact_members(
        &self,
        object: StoredObject,
        blobs: Vec<BlobRef>,
        erases_damage: bool,
    ) -> Result<bool> {
        let path = self.get_url().format_part_key(object.name, 0);
        self.run_operation("redact", REDACTION_TIMEOUT, async move |bucket| {
            let client = bucket.get_client();
            let read_redacted = async || -> Result<Option<(Bytes, Option<String>)>> {
                let response = match client.get(&path).await {
                    Err(error @ object_store::Error::NotFound { .. })
                        if !error.to_string().contains("NoSuchBucket") =>
                    {
                        return Ok(None);
                    }
                    result => result.map_err(convert_to_unavailable)?,
                };
                let report_damage = || BucketError::Damaged(format!("object {path} is wrong"));
                if response.meta.size > MAX_PART_SIZE + 1 {
                    return Err(report_damage());
                }
                let e_tag = response.meta.e_tag.clone();
                let content = response.bytes().await?;
                let redacted = redact_pack(&object, &content, &blobs, erases_damage)
                    .ok_or_else(report_damage)?;
                Ok((redacted != content).then_some((redacted, e_tag)))
            };
            let Some((content, e_tag)) = read_redacted().await? else {
                return Ok(false);
            };
            // A delayed request must not undo a later redaction or deletion.
            let version = None;
            let mode = PutMode::Update(UpdateVersion { e_tag, version });
            let payload = content.clone().into();
            if let Err(error) = client.put_opts(&path, payload, mode.into()).await {
                // Some stores reject every `If-Match`, each with a status of its own.
                match read_redacted().await? {
                    None => return Ok(true),
                    Some((current, _)) if current == content => {}
                    Some(_) => return Err(convert_to_unavailable(error)),
                }
                (client.put(&path, content.into()).await).map_err(convert_to_unavailable)?;
            }
            match read_redacted().await? {
                None => Ok(true),
                Some(_) => Err(BucketError::Unavailable(format!(
                    "object {path} is unchanged after it was overwritten"
                ))),
            }
        })
        .await
    }
}
