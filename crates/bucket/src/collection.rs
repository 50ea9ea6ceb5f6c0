//! The requests with which an origin lists and deletes objects.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use splitkey_catalog::state::{Namespace, ObjectName};

use crate::{Bucket, BucketError, client::Result};

const LIST_TIMEOUT: Duration = Duration::from_mins(30);

/// The size of each part in one epoch of one namespace, by its nonce and index.
pub type Listing = BTreeMap<(u64, u64), u64>;

impl Bucket {
    /// Omits the keys that this program does not write.
    pub async fn list_epoch(&self, namespace: Namespace, epoch: u32) -> Result<Listing> {
        let directory = self.get_url().format_epoch_prefix(namespace, epoch);
        self.run_operation("list", LIST_TIMEOUT, async move |bucket| {
            let (mut keys, mut listing) =
                (bucket.get_client().list(Some(&directory)), Listing::new());
            while let Some(metadata) = keys.try_next().await? {
                let part =
                    bucket
                        .get_url()
                        .parse_part_key(namespace, epoch, metadata.location.as_ref());
                listing.extend(part.map(|part| (part, metadata.size)));
            }
            Ok(listing)
        })
        .await
    }

    /// Deletes these parts, 1,000 with each request. S3 reports an absent one as deleted, so status 404
    /// means that the request has not reached the bucket.
    pub async fn delete_parts(&self, parts: Vec<(ObjectName, u64)>) -> Result<()> {
        let paths = parts
            .into_iter()
            .map(|(object, index)| Ok(self.get_url().format_part_key(object, index)));
        let paths = futures::stream::iter(Vec::from_iter(paths)).boxed();
        self.run_operation("delete", LIST_TIMEOUT, async move |bucket| {
            let results = bucket.get_client().delete_stream(paths);
            (results.try_for_each(async |_| Ok(())).await)
                .map_err(|error| BucketError::Unavailable(error.to_string()))
        })
        .await
    }
}
