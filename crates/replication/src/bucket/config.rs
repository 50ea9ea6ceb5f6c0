//! The `[store]` table of an origin's configuration.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::ensure;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use splitkey_bucket::{Bucket, BucketAccess, BucketUrl};
use splitkey_store::CacheDiskConfig;

/// A smaller cache could not hold what one download reads ahead.
const MIN_CACHE_SIZE: ByteSize = ByteSize::mib(16);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreConfig {
    /// Without it, every origin stores every file.
    pub url: Option<BucketUrl>,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub access_key_id: Option<String>,
    pub secret_access_key_file: Option<PathBuf>,
    pub use_instance_credentials: bool,
    pub ca_certificate: Option<PathBuf>,
    /// Of the cache in the data directory, which is used unless `cache_disks` has an entry.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub cache_size: ByteSize,
    pub cache_disks: Vec<CacheDisk>,
    /// Time for which an object stays after the catalog has stopped naming it, unless it holds content
    /// that is taken down. A backup of only the catalog can be restored for this long.
    #[serde(with = "humantime_serde")]
    pub deletion_delay: Duration,
    /// Bytes per second that scrubbing reads from the bucket. It is low because most buckets charge for each
    /// byte (journal/bucket.md). With zero it checks only that each object exists with its size.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub scrub_rate: ByteSize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CacheDisk {
    pub directory: PathBuf,
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub size: ByteSize,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            url: None,
            endpoint: None,
            region: None,
            access_key_id: None,
            secret_access_key_file: None,
            use_instance_credentials: false,
            ca_certificate: None,
            cache_size: ByteSize::gib(100),
            cache_disks: Vec::new(),
            deletion_delay: Duration::from_hours(72),
            scrub_rate: ByteSize::kib(256),
        }
    }
}

impl StoreConfig {
    pub fn iter_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        (self.cache_disks.iter_mut().map(|disk| &mut disk.directory))
            .chain(&mut self.secret_access_key_file)
            .chain(&mut self.ca_certificate)
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            self.url.is_some() || *self == Self::default(),
            "key `store.url`: the other keys of `store` need it"
        );
        ensure!(
            self.cache_size >= MIN_CACHE_SIZE,
            "key `store.cache_size`: expected at least {MIN_CACHE_SIZE}"
        );
        for (index, disk) in self.cache_disks.iter().enumerate() {
            ensure!(
                disk.size >= MIN_CACHE_SIZE,
                "key `store.cache_disks[{index}].size`: expected at least {MIN_CACHE_SIZE}"
            );
            ensure!(
                (self.cache_disks[..index].iter()).all(|other| other.directory != disk.directory),
                "key `store.cache_disks[{index}].directory`: it is listed twice"
            );
        }
        Ok(())
    }

    /// Reads the files that the table names, and sends no request.
    pub fn open_bucket(&self) -> anyhow::Result<Option<Bucket>> {
        let access = BucketAccess {
            endpoint: self.endpoint.clone(),
            region: self.region.clone(),
            access_key_id: self.access_key_id.clone(),
            secret_access_key_file: self.secret_access_key_file.clone(),
            use_instance_credentials: self.use_instance_credentials,
            ca_certificate: self.ca_certificate.clone(),
        };
        (self.url.clone().map(|url| Bucket::new(url, &access))).transpose()
    }

    pub(super) fn list_cache_disks(
        &self,
        data_directory: &Path,
        min_free_space: ByteSize,
    ) -> Vec<CacheDiskConfig> {
        let directory = data_directory.join("cache");
        let mut listed = (self.cache_disks.iter()).flat_map(|disk| disk.directory.canonicalize());
        let size = match directory.canonicalize() {
            _ if self.cache_disks.is_empty() => Some(self.cache_size),
            // A former cache is emptied, because it may hold content that is taken down later.
            Ok(path) if !listed.any(|listed| listed == path) => Some(ByteSize(0)),
            _ => None,
        };
        let default_disk = size.map(|size| CacheDisk { directory, size });
        let disks = self.cache_disks.iter().cloned().chain(default_disk);
        Vec::from_iter(disks.map(|disk| CacheDiskConfig {
            directory: disk.directory,
            size: disk.size.as_u64(),
            min_free_space: min_free_space.as_u64(),
        }))
    }
}
