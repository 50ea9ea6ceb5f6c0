//! Copies a value to another store: by the hashes that it lacks, or as one stream with every page.

use std::{
    any::Any,
    io::{self, Read, Write},
    sync::Arc,
};

use bytes::Bytes;
use rustc_hash::FxHashSet;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Manifest, PageHash, PageStore, catch_read_error,
    encoding::{Encoder, grow_stack},
    record::{describe_invalid_data, split_record},
};

/// Hashes in one request.
const MAX_REQUEST_LENGTH: usize = 4096;
/// A reply takes no further record once it has this many bytes.
const MAX_REPLY_LENGTH: usize = 8 << 20;

/// What a pull does if the sender has lost a page.
#[derive(Clone, Copy, PartialEq)]
pub enum LostPages {
    Refused,
    /// The page is then unreadable in the receiver's store too.
    Accepted,
}

/// A value's manifest and pages. Creating it writes nothing to a disk.
pub struct Export {
    manifest: Manifest,
    /// First one in memory, for the pages that were in no store.
    stores: Vec<Arc<PageStore>>,
    /// Keeps the pages from collection.
    _value: Box<dyn Any + Send + Sync>,
}

fn write_length_and_bytes(output: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    output.write_all(&(bytes.len() as u64).to_le_bytes())?;
    output.write_all(bytes)
}

fn read_length_and_bytes(input: &mut impl Read) -> io::Result<Bytes> {
    let (mut length, mut bytes) = ([0; 8], Vec::new());
    input.read_exact(&mut length)?;
    let length = u64::from_le_bytes(length);
    bytes.reserve_exact(MAX_REPLY_LENGTH.min(length as usize));
    match input.take(length).read_to_end(&mut bytes)? as u64 == length {
        true => Ok(bytes.into()),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

fn write_message(output: &mut impl Write, message: &(impl Serialize + ?Sized)) -> io::Result<()> {
    write_length_and_bytes(
        output,
        &postcard::to_vec(message).map_err(io::Error::other)?,
    )?;
    output.flush()
}

fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    postcard::from_bytes_exact(&read_length_and_bytes(input)?).map_err(describe_invalid_data)
}

fn take_reply(mut records: impl Iterator<Item = io::Result<Bytes>>) -> io::Result<Vec<Bytes>> {
    let (mut reply, mut length) = (Vec::new(), 0);
    while length < MAX_REPLY_LENGTH
        && let Some(record) = records.next().transpose()?
    {
        length += record.len();
        reply.push(record);
    }
    Ok(reply)
}

impl Export {
    /// Encodes the pages of `value` that are in no store.
    pub fn new(value: impl Serialize + Send + Sync + 'static) -> io::Result<Self> {
        let new_pages = PageStore::create_in_memory();
        let encoder = Encoder::new(new_pages.clone(), Some(vec![new_pages]));
        let (manifest, encoder) = catch_read_error(|| encoder.encode_value(&value))??;
        Ok(Self {
            manifest,
            stores: encoder.other_stores.unwrap_or_default(),
            _value: Box::new(value),
        })
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the records of the first few `hashes` of which one of the value's stores, or of
    /// `other_stores`, has an intact copy. Blocks.
    pub fn find_records(
        mut self,
        hashes: &[PageHash],
        other_stores: Vec<Arc<PageStore>>,
    ) -> Vec<Bytes> {
        self.stores.extend(other_stores);
        let records = hashes.iter().filter_map(|hash| self.find_record(*hash));
        take_reply(records.map(Ok)).unwrap_or_default()
    }

    fn find_record(&self, hash: PageHash) -> Option<Bytes> {
        (self.stores.iter()).find_map(|store| store.find_record(hash).ok()?)
    }

    /// For a page of the value. A failure lists it for repair in each of its stores on a disk.
    fn read_record(&self, hash: PageHash) -> io::Result<Bytes> {
        let mut result = (self.find_record(hash))
            .ok_or_else(|| describe_invalid_data(format_args!("page {hash:?} is missing")));
        for store in &self.stores[1..] {
            result = result.or_else(|_| Ok(store.read_record(hash)?));
        }
        result
    }

    /// Answers a request of [`PageStore::pull_value`]. Blocks.
    pub fn read_records(&self, hashes: &[PageHash]) -> io::Result<Vec<Bytes>> {
        take_reply(hashes.iter().map(|hash| self.read_record(*hash)))
    }

    /// Like [`Self::read_records`], with an empty record for each page that is known to be lost. Blocks.
    pub fn read_surviving_records(&self, hashes: &[PageHash]) -> io::Result<Vec<Bytes>> {
        let is_lost = |hash| (self.stores.iter()).any(|store| store.lost.lock().contains(hash));
        take_reply(hashes.iter().map(|hash| match self.read_record(*hash) {
            Err(_) if is_lost(hash) => Ok(Bytes::new()),
            result => result,
        }))
    }

    /// Writes the manifest, and answers the requests of [`PageStore::pull_stream`] until the last. Blocks.
    pub fn serve_stream(&self, mut requests: impl Read, mut output: impl Write) -> io::Result<()> {
        write_message(&mut output, &self.manifest)?;
        while let hashes @ [_, ..] = &read_message::<Vec<PageHash>>(&mut requests)?[..] {
            write_message(&mut output, &self.read_records(hashes)?)?;
        }
        Ok(())
    }

    /// Reads every page. Blocks.
    pub fn verify_pages(&self) -> io::Result<()> {
        self.write_stream(io::sink())
    }

    /// Writes each page after its children, an empty record, and the manifest. Blocks.
    pub fn write_stream(&self, mut output: impl Write) -> io::Result<()> {
        let mut written = FxHashSet::default();
        // Each record with its children that are not written yet.
        let mut stack = vec![(Bytes::new(), self.manifest.list_roots()?.into_iter())];
        while let Some((record, children)) = stack.last_mut() {
            match children.find(|hash| written.insert(hash.get_prefix())) {
                Some(hash) => {
                    let record = self.read_record(hash)?;
                    let children = split_record(&record)?.0.into_iter();
                    stack.push((record, children));
                }
                None => {
                    write_length_and_bytes(&mut output, record)?;
                    stack.pop();
                }
            }
        }
        write_length_and_bytes(&mut output, &self.manifest.0)
    }
}

impl PageStore {
    /// Reads exactly the bytes that [`Export::write_stream`] wrote. The value keeps its pages in memory.
    pub fn read_stream<T: DeserializeOwned>(mut input: impl Read) -> io::Result<T> {
        let store = Self::create_in_memory();
        loop {
            let mut record = read_length_and_bytes(&mut input)?;
            let is_manifest = record.is_empty();
            if is_manifest {
                record = read_length_and_bytes(&mut input)?;
            }
            for hash in split_record(&record)?.0 {
                if !store.contains_page(hash)? {
                    return Err(describe_invalid_data(format_args!(
                        "page {hash:?} is missing"
                    )));
                }
            }
            if is_manifest {
                return store.decode_manifest(&Manifest(record));
            }
            store.insert_record(PageHash::from_record(&record), record);
        }
    }

    /// Returns the value of `manifest` after it has requested the pages that this store lacks. `fetch`
    /// returns the records of at least the first hash, in order. The pages of a failed call are kept for the
    /// next. They are durable only after [`Self::save_value`]. While the disk refuses them, they stay in
    /// memory, and the call fails once they exceed the cache's capacity. Blocks.
    pub fn pull_value<T: DeserializeOwned>(
        self: &Arc<Self>,
        manifest: &Manifest,
        lost_pages: LostPages,
        mut fetch: impl FnMut(&[PageHash]) -> io::Result<Vec<Bytes>>,
    ) -> io::Result<T> {
        let _guard = self.collector.exclude_collections();
        self.pull_pages(manifest.list_roots()?, &mut |hashes| {
            self.limit_buffer()?;
            let records = fetch(hashes)?;
            match lost_pages == LostPages::Refused && records.iter().any(Bytes::is_empty) {
                true => Err(io::Error::other("the sender has lost a page")),
                false => Ok(records),
            }
        })?;
        self.decode_manifest(manifest)
    }

    /// Like [`Self::pull_value`], from [`Export::serve_stream`]. Fails if the disk refuses the pages. Blocks.
    pub fn pull_stream<T: DeserializeOwned>(
        self: &Arc<Self>,
        mut input: impl Read,
        mut requests: impl Write,
    ) -> io::Result<T> {
        let value = self.pull_value(&read_message(&mut input)?, LostPages::Refused, |hashes| {
            self.flush_full_buffer()?;
            write_message(&mut requests, hashes)?;
            read_message(&mut input)
        })?;
        write_message(&mut requests, &[] as &[PageHash])?;
        Ok(value)
    }

    /// The caller has deferred the start of a collection.
    pub(crate) fn copy_subtree(&self, root: PageHash, source: &Self) -> io::Result<()> {
        self.pull_pages(vec![root], &mut |hashes| {
            self.flush_full_buffer()?;
            Ok(vec![source.read_record(hashes[0])?])
        })
    }

    fn pull_pages(
        &self,
        hashes: Vec<PageHash>,
        fetch: &mut dyn FnMut(&[PageHash]) -> io::Result<Vec<Bytes>>,
    ) -> io::Result<()> {
        let (mut listed, mut request) = (FxHashSet::default(), Vec::new());
        let mut missing =
            (hashes.into_iter()).filter(|hash| listed.insert(*hash) && !self.can_reuse_page(*hash));
        loop {
            request.extend(missing.by_ref().take(MAX_REQUEST_LENGTH - request.len()));
            if request.is_empty() {
                return Ok(());
            }
            let records = fetch(&request)?;
            let is_expected = |(hash, record): (&PageHash, &Bytes)| {
                record.is_empty() || PageHash::from_record(record) == *hash
            };
            if !(1..=request.len()).contains(&records.len())
                || !request.iter().zip(&records).all(is_expected)
            {
                return Err(describe_invalid_data(
                    "the reply has other pages than the request",
                ));
            }
            let mut children = Vec::new();
            for record in records.iter().filter(|record| !record.is_empty()) {
                children.extend(split_record(record)?.0);
            }
            grow_stack(|| self.pull_pages(children, fetch))?;
            for (hash, record) in request.drain(..records.len()).zip(records) {
                match record.is_empty() {
                    // The failed read lists it for repair.
                    true => drop(self.read_record(hash)),
                    false => self.insert_record(hash, record),
                }
            }
        }
    }
}
