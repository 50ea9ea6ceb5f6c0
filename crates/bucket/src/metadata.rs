//! The small objects in which origins leave numbers for each other.

use std::time::Duration;

use object_store::ObjectStoreExt;
use splitkey_catalog::state::Namespace;

use crate::{
    Bucket, BucketError,
    client::{PROBE_TIMEOUT, Result},
};

const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Each of these objects has one line of decimal numbers.
#[derive(Clone, Copy, Debug)]
pub enum MetadataKey {
    /// Has a cluster epoch. Release 0.5.0 accepts nothing else in it, and knows no other of these keys.
    Marker(u64),
    /// Has the replacement epoch and the epoch of the cluster that last wrote this marker.
    Owner(u64),
    /// Has the nonce that the origin with this hash of its name wrote last.
    Nonce(Namespace, u64),
    /// Has 1 if a scrub has checked all objects that the cluster did not write itself, and 0 if any object
    /// may be gone.
    Scrubbed(Namespace),
}

pub fn parse_numbers<const COUNT: usize>(content: &[u8]) -> Option<[u64; COUNT]> {
    let words = str::from_utf8(content).ok()?.split_whitespace();
    let numbers: Option<Vec<u64>> = words.map(|word| word.parse().ok()).collect();
    numbers?.try_into().ok()
}

impl Bucket {
    /// Returns `None` if the object is absent, or does not have `COUNT` numbers.
    pub async fn read_metadata<const COUNT: usize>(
        &self,
        key: MetadataKey,
    ) -> Result<Option<[u64; COUNT]>> {
        let path = self.get_url().format_metadata_key(key);
        let read = self.run_operation("marker", PROBE_TIMEOUT, async move |bucket| {
            bucket.read_bytes(&path, None, || ()).await
        });
        match read.await {
            Ok(content) => Ok(parse_numbers(&content)),
            Err(BucketError::Damaged(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub async fn write_metadata(&self, key: MetadataKey, numbers: &[u64]) -> Result<()> {
        let path = self.get_url().format_metadata_key(key);
        let line = Vec::from_iter(numbers.iter().map(u64::to_string)).join(" ") + "\n";
        self.run_operation("marker", WRITE_TIMEOUT, async move |bucket| {
            bucket.get_client().put(&path, line.into()).await?;
            Ok(())
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn content_needs_exactly_the_expected_numbers() {
        assert_eq!(parse_numbers(b"7\n"), Some([7]));
        assert_eq!(parse_numbers(b"0 12\r\n"), Some([0, 12]));
        for content in [&b""[..], b"1 2", b"-1", b"1x", b"\xff", &[b'9'; 20]] {
            assert_eq!(parse_numbers::<1>(content), None);
        }
    }
}
