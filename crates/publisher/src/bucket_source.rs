//! Lists and reads the objects of a bucket that is being published.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ffi::OsStr,
    io::Write,
    ops::Range,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::{
    GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path as Key,
};
use splitkey_bucket::{BucketAccess, BucketUrl};
use splitkey_catalog::state::CatalogPath;
use tokio::{runtime::Handle, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{
    ChangeList,
    source::{FileVersion, SourceFile},
};

/// Objects that are requested at once, by each of the scan and the uploads.
const OBJECT_CONCURRENCY: usize = 32;
/// Ranges of one large object that are requested at once.
const RANGE_CONCURRENCY: usize = 4;
const RANGE_SIZE: u64 = 4 << 20;
/// For one request with its retries, or one page of a listing.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// A directory's names, each with its object's version, or `None` for a subdirectory.
type DirectoryListing = HashMap<Box<[u8]>, Option<FileVersion>>;

/// By path relative to the URL.
pub struct BucketListing(HashMap<CatalogPath, DirectoryListing>);

pub struct BucketSource {
    client: AmazonS3,
    url: BucketUrl,
    /// The URL, which stands for the source's directory in paths and messages.
    pub root: PathBuf,
    pub(super) runtime: Handle,
    /// Its threads mostly wait for the bucket, so their number does not follow the cores.
    thread_pool: rayon::ThreadPool,
}

/// The `ETag` stands for the inode number and the status change time. It changes with every write
/// of other content, so a hash can be cached at once. Without an `ETag`, it never can.
fn convert_to_version(object: &ObjectMeta) -> FileVersion {
    let tag = object
        .e_tag
        .as_deref()
        .unwrap_or_default()
        .trim_matches('"');
    let hash = blake3::hash(tag.as_bytes());
    let words = hash.as_bytes().as_chunks::<8>().0;
    FileVersion {
        device: 0,
        inode: u64::from_le_bytes(words[0]),
        size: object.size,
        // A response to GET or HEAD has no fraction of a second.
        modified: [object.last_modified.timestamp(), 0],
        status_changed: [
            if tag.is_empty() { i64::MAX } else { 0 },
            i64::from_le_bytes(words[1]),
        ],
    }
}

/// Runs `read`, whose parallel iterators read the objects of `bucket`, or else local files.
pub(super) fn run_on_read_threads<T: Send>(
    bucket: Option<&BucketSource>,
    read: impl FnOnce() -> T + Send,
) -> T {
    match bucket {
        Some(bucket) => bucket.thread_pool.install(read),
        None => read(),
    }
}

async fn limit_duration<T>(request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
    let result = timeout(REQUEST_TIMEOUT, request).await;
    Ok(result.with_context(|| format!("no reply within {REQUEST_TIMEOUT:?}"))??)
}

impl BucketListing {
    pub(super) fn iter_entries(
        &self,
        directory: &[u8],
    ) -> impl Iterator<Item = (&[u8], Option<FileVersion>)> {
        (self.0.get(directory).into_iter().flatten()).map(|(name, version)| (&name[..], *version))
    }

    /// Also adds the parents. A directory replaces an empty object, which is only its marker.
    fn add_entry(&mut self, mut path: CatalogPath, mut version: Option<FileVersion>) -> Result<()> {
        while let Some((parent, name)) = path.split_last() {
            let entries = self.0.entry(parent.clone()).or_default();
            if let Some(other) = entries.insert(name.into(), version) {
                ensure!(
                    [version, other]
                        .iter()
                        .flatten()
                        .all(|object| object.size == 0),
                    "{path} is both an object and a directory, which a site cannot have"
                );
                entries.insert(name.into(), None);
                break;
            }
            (path, version) = (parent, None);
        }
        Ok(())
    }

    fn find_version(&self, path: &CatalogPath) -> Option<FileVersion> {
        let (parent, name) = path.split_last()?;
        *self.0.get(&parent)?.get(name)?
    }
}

impl BucketSource {
    /// Sends no request. The endpoint, the region and the key come from the `AWS_` variables.
    pub fn open(url: BucketUrl, uses_instance_credentials: bool) -> Result<Arc<Self>> {
        ensure!(
            uses_instance_credentials || std::env::var_os("AWS_ACCESS_KEY_ID").is_some(),
            "no credentials for {url}: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass \
             --use-instance-credentials"
        );
        let access = BucketAccess {
            use_instance_credentials: uses_instance_credentials,
            ..BucketAccess::default()
        };
        let thread_pool = rayon::ThreadPoolBuilder::new().num_threads(OBJECT_CONCURRENCY);
        Ok(Arc::new(Self {
            client: access.create_client(&url)?,
            root: url.to_string().into(),
            url,
            runtime: Handle::current(),
            thread_pool: thread_pool.build()?,
        }))
    }

    fn get_key(&self, relative_path: &[u8]) -> Result<Key> {
        let path = str::from_utf8(relative_path).context("an object's key must be UTF-8")?;
        Ok(Key::parse(format!("{}/{path}", self.url.prefix))?)
    }

    fn get_relative_path(&self, key: &Key) -> Result<CatalogPath> {
        let path = key.as_ref().strip_prefix(self.url.prefix.as_ref());
        Ok(CatalogPath::parse(
            path.context("the key is outside the prefix")?,
        )?)
    }

    async fn find_object(&self, relative_path: &[u8]) -> Result<Option<ObjectMeta>> {
        let key = self.get_key(relative_path)?;
        let request = async {
            match self.client.head(&key).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                result => result.map(Some),
            }
        };
        limit_duration(request).await
    }

    /// Returns the paths that `list` removes and whose objects were written at `unix_time` or later. A key that may
    /// only read objects gets an error for an absent one, so an error counts as absence.
    pub(super) async fn list_written_since(
        &self,
        list: &ChangeList,
        unix_time: u64,
    ) -> BTreeSet<CatalogPath> {
        let requests = Vec::from_iter(list.removed.iter().map(async |path| {
            let relative_path = list.prefix.strip_from(path.as_bytes())?;
            let object = self.find_object(relative_path).await.ok()??;
            (object.last_modified.timestamp() >= unix_time as i64).then(|| path.clone())
        }));
        let replies = futures::stream::iter(requests).buffer_unordered(OBJECT_CONCURRENCY);
        replies.filter_map(std::future::ready).collect().await
    }

    /// Visits every object, or those that `change_list` writes.
    async fn visit_objects(
        &self,
        change_list: Option<&ChangeList>,
        mut visit: impl FnMut(CatalogPath, FileVersion) -> Result<()>,
    ) -> Result<()> {
        let mut visit_object = |object: ObjectMeta| {
            visit(
                self.get_relative_path(&object.location)?,
                convert_to_version(&object),
            )
        };
        if let Some(list) = change_list {
            let requests = Vec::from_iter(
                list.iter_relative_written_paths()
                    .map(|path| self.find_object(path)),
            );
            let mut replies = futures::stream::iter(requests).buffer_unordered(OBJECT_CONCURRENCY);
            while let Some(object) = replies.try_next().await? {
                object.map_or(Ok(()), &mut visit_object)?;
            }
        } else {
            let prefix =
                (!self.url.prefix.as_ref().is_empty()).then(|| format!("{}/", self.url.prefix));
            let mut options = PaginatedListOptions::default();
            loop {
                let request = (self.client).list_paginated(prefix.as_deref(), options.clone());
                let page = (limit_duration(request).await).context("ListObjectsV2 failed")?;
                (page.result.objects.into_iter()).try_for_each(&mut visit_object)?;
                options.page_token = page.page_token.filter(|token| !token.is_empty());
                if options.page_token.is_none() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// A listing is no snapshot, so this lists twice and fails on a difference.
    pub async fn list_objects(&self, change_list: Option<&ChangeList>) -> Result<BucketListing> {
        let describe_failure = || format!("cannot list {}", self.url);
        let (mut listing, mut empty_paths, mut count) =
            (BucketListing(HashMap::new()), HashSet::new(), 0u64);
        let add_object = |path: CatalogPath, version: FileVersion| {
            count += 1;
            if version.size == 0 {
                empty_paths.insert(path.clone());
            }
            listing.add_entry(path, Some(version))
        };
        (self.visit_objects(change_list, add_object).await).with_context(describe_failure)?;
        // A bucket has no absent prefix, so this is how a mistyped one appears.
        ensure!(
            count > 0 || change_list.is_some(),
            "{} has no objects",
            self.url
        );
        let check_object = |path: CatalogPath, version: FileVersion| {
            count = count.wrapping_sub(1);
            match listing.find_version(&path) {
                Some(listed) if listed == version => Ok(()),
                None if version.size == 0 && empty_paths.contains(&path) => Ok(()),
                _ => bail!("{path} changed meanwhile; publish again once the bucket is complete"),
            }
        };
        (self.visit_objects(change_list, check_object).await).with_context(describe_failure)?;
        ensure!(
            count == 0,
            "objects of {} were deleted while it was listed; publish again once it is complete",
            self.url
        );
        // The library drops the final slash of a key. So only a request can tell an empty file from
        // the marker of an empty directory.
        empty_paths.retain(|path| listing.find_version(path).is_some() && change_list.is_none());
        let requests = Vec::from_iter(empty_paths.into_iter().map(async |path| {
            anyhow::Ok((self.find_object(path.as_bytes()).await?.is_none(), path))
        }));
        let mut replies = futures::stream::iter(requests).buffer_unordered(OBJECT_CONCURRENCY);
        while let Some((is_marker, path)) =
            replies.try_next().await.with_context(describe_failure)?
        {
            if is_marker {
                listing.add_entry(path, None)?;
            }
        }
        Ok(listing)
    }

    pub(super) async fn read_range(&self, file: &SourceFile, range: Range<u64>) -> Result<Bytes> {
        let result = self.request_range(file, range).await;
        result.with_context(|| format!("cannot read {:?}", file.path))
    }

    async fn request_range(&self, file: &SourceFile, range: Range<u64>) -> Result<Bytes> {
        let key = self.get_key(OsStr::as_bytes(
            file.path.strip_prefix(&self.root)?.as_os_str(),
        ))?;
        let options = GetOptions {
            range: Some(range.clone().into()),
            ..GetOptions::default()
        };
        let reply = limit_duration(self.client.get_opts(&key, options)).await?;
        ensure!(
            convert_to_version(&reply.meta) == file.version,
            "it changed while it was read; publish again once it is complete"
        );
        let content = limit_duration(reply.bytes()).await?;
        ensure!(
            content.len() as u64 == range.end - range.start,
            "the reply is truncated"
        );
        Ok(content)
    }

    /// Writes the contents of `files` in order, with several requests ahead. Blocks.
    pub(super) fn copy_objects(
        self: &Arc<Self>,
        files: &[SourceFile],
        output: &mut dyn Write,
        mut report_progress: impl FnMut(u64),
    ) -> Result<()> {
        let ranges = files.iter().flat_map(|file| {
            (0..file.version.size)
                .step_by(RANGE_SIZE as usize)
                .map(move |offset| (file, offset))
        });
        let requests = futures::stream::iter(ranges).map(|(file, offset)| {
            let (source, file) = (self.clone(), file.clone());
            let range = offset..file.version.size.min(offset + RANGE_SIZE);
            AbortOnDropHandle::new(
                self.runtime
                    .spawn(async move { source.read_range(&file, range).await }),
            )
        });
        let concurrency = if files.len() == 1 {
            RANGE_CONCURRENCY
        } else {
            OBJECT_CONCURRENCY
        };
        let mut replies = requests.buffered(concurrency);
        while let Some(content) = self.runtime.block_on(replies.next()) {
            let content = content??;
            output.write_all(&content)?;
            report_progress(content.len() as u64);
        }
        Ok(())
    }
}
