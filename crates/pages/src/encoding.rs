//! Encodes values that contain maps. A link is either its page's payload, if that is short, or a marker
//! that stands for the next hash among the enclosing record's children.
//!
//! serde passes no context, so the store and those hashes are in a thread-local variable. Outside the
//! functions of this module, a map that is not empty can be neither serialized nor deserialized.

use std::{
    cell::RefCell,
    io,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    thread::LocalKey,
};

use bytes::Bytes;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, DeserializeOwned},
    ser,
};

use crate::{
    PageHash, PageStore,
    cache::CacheSlot,
    link::Link,
    map::{Page, PageData},
    record::{describe_invalid_data, encode_record, split_record},
};

/// A page of at most this many bytes is part of its parent, so that a small directory costs no read.
/// Changing it changes every hash.
const MAX_INLINE_LENGTH: usize = 384;

/// Runs a step of a recursion over pages, which nest more deeply than a thread's stack allows.
pub(crate) fn grow_stack<T>(step: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(256 << 10, 2 << 20, step)
}

/// An encoded value without its pages.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest(pub(crate) Bytes);

impl Manifest {
    pub(crate) fn list_roots(&self) -> io::Result<Vec<PageHash>> {
        Ok(split_record(&self.0)?.0)
    }
}

pub(crate) struct Encoder {
    /// Receives the pages that are in no store.
    target: Arc<PageStore>,
    /// `None` if the links are attached to `target`, which also receives the pages of other stores.
    /// Otherwise, those stores.
    pub other_stores: Option<Vec<Arc<PageStore>>>,
    /// Of the records that are being encoded, outermost first.
    children: Vec<PageHash>,
    /// The memory of the innermost such record's pages, besides their variable-length data.
    memory_size: usize,
    /// serde's errors cannot carry it.
    error: Option<io::Error>,
}

struct Decoder {
    store: Arc<PageStore>,
    children: std::vec::IntoIter<PageHash>,
    slots: Vec<Weak<dyn CacheSlot>>,
    memory_size: usize,
}

type Context<T> = LocalKey<RefCell<Option<T>>>;

thread_local! {
    static ENCODER: RefCell<Option<Encoder>> = const { RefCell::new(None) };
    static DECODER: RefCell<Option<Decoder>> = const { RefCell::new(None) };
}

/// Restores the previous context, also when a read unwinds.
struct ContextGuard<T: 'static>(&'static Context<T>, Option<T>);

impl<T> Drop for ContextGuard<T> {
    fn drop(&mut self) {
        self.0.set(self.1.take());
    }
}

fn run_in_context<T, R>(key: &'static Context<T>, context: T, run: impl FnOnce() -> R) -> (R, T) {
    let _guard = ContextGuard(key, key.replace(Some(context)));
    (run(), key.take().expect("a nested context is restored"))
}

fn use_context<T, R>(key: &'static Context<T>, run: impl FnOnce(&mut T) -> R) -> io::Result<R> {
    (key.with_borrow_mut(|context| context.as_mut().map(run)))
        .ok_or_else(|| io::Error::other("a paged map is encoded only through its page store"))
}

impl Encoder {
    pub fn new(target: Arc<PageStore>, other_stores: Option<Vec<Arc<PageStore>>>) -> Self {
        Self {
            target,
            other_stores,
            children: Vec::new(),
            memory_size: 0,
            error: None,
        }
    }

    pub fn encode_value(self, value: &impl Serialize) -> io::Result<(Manifest, Self)> {
        // A manifest can have gigabytes, and each copy or reallocation would stay resident beside it.
        let mut record = Vec::with_capacity(2 * self.target.last_manifest_length.load(Relaxed));
        let (result, mut encoder) =
            run_in_context(&ENCODER, self, || postcard::to_extend(value, &mut record));
        result.map_err(|error| (encoder.error.take()).unwrap_or(io::Error::other(error)))?;
        record.splice(..0, encode_record(&encoder.children, &[]));
        (encoder.target.last_manifest_length).store(record.len(), Relaxed);
        Ok((Manifest(record.into()), encoder))
    }

    /// Adds `link` to the children, unless its page has to be encoded. Returns whether it has.
    fn add_known_page<K: PageData, V: PageData>(&mut self, link: &Link<K, V>) -> io::Result<bool> {
        let Some(hash) = link.get_hash() else {
            return Ok(false);
        };
        match (link.get_store(), &mut self.other_stores) {
            (Some(store), Some(stores)) => {
                if !stores.iter().any(|known| Arc::ptr_eq(known, store)) {
                    stores.push(store.clone());
                }
            }
            (Some(store), None) if Arc::ptr_eq(store, &self.target) => {}
            (Some(_), None) if self.target.can_reuse_page(hash) => {}
            // The other store may be damaged, so the copy in memory comes first.
            (Some(_), None) if link.get_cached_page().is_some() => return Ok(false),
            (Some(store), None) => self.target.copy_subtree(hash, store)?,
            (None, Some(_)) if self.target.contains_page(hash)? => {}
            (None, _) => return Ok(false),
        }
        self.children.push(hash);
        Ok(true)
    }
}

impl<K: PageData, V: PageData> Link<K, V> {
    /// Returns the page's payload if it is to be inlined.
    fn encode_page(&self) -> io::Result<Option<Vec<u8>>> {
        if use_context(&ENCODER, |encoder| encoder.add_known_page(self))?? {
            return Ok(None);
        }
        let (start, parent_size) = use_context(&ENCODER, |encoder| {
            (
                encoder.children.len(),
                std::mem::take(&mut encoder.memory_size),
            )
        })?;
        let page = self.get_page();
        let payload = grow_stack(|| postcard::to_vec(&*page)).map_err(io::Error::other)?;
        use_context(&ENCODER, |encoder| {
            let size = encoder.memory_size + page.estimate_memory_size();
            if payload.len() + size_of_val(&encoder.children[start..]) <= MAX_INLINE_LENGTH {
                encoder.memory_size = parent_size + size;
                return Ok(Some(payload));
            }
            let record = encode_record(&encoder.children.split_off(start), &payload);
            let hash = PageHash::from_record(&record);
            encoder.target.insert_record(hash, record);
            self.set_hash(hash);
            encoder.children.push(hash);
            encoder.memory_size = parent_size;
            if encoder.other_stores.is_none() {
                self.attach_store(&encoder.target, size + payload.len());
                encoder.target.flush_full_buffer()?;
            }
            Ok(None)
        })?
    }

    fn decode_page(inline_payload: Option<&[u8]>) -> io::Result<Self> {
        let Some(payload) = inline_payload else {
            return use_context(&DECODER, |decoder| {
                let hash = (decoder.children.next()).ok_or_else(|| {
                    describe_invalid_data("a record has more links than children")
                })?;
                let link = Self::from_hash(hash, decoder.store.clone());
                decoder.slots.push(link.downgrade());
                decoder.memory_size += Self::MEMORY_SIZE;
                Ok(link)
            })?;
        };
        // It also bounds the recursion.
        if payload.len() > MAX_INLINE_LENGTH {
            return Err(describe_invalid_data("an inlined page is too long"));
        }
        let page = postcard::from_bytes::<Page<K, V>>(payload).map_err(describe_invalid_data)?;
        use_context(&DECODER, |decoder| decoder.memory_size += Self::MEMORY_SIZE)?;
        Ok(Self::from_page(page))
    }
}

impl<K: PageData, V: PageData> Serialize for Link<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let result = self.encode_page().and_then(|payload| {
            use_context(&ENCODER, |encoder| encoder.memory_size += Self::MEMORY_SIZE)?;
            Ok(payload.map(Bytes::from))
        });
        match result {
            Ok(payload) => payload.serialize(serializer),
            Err(error) => {
                let serde_error = ser::Error::custom(&error);
                let _ = use_context(&ENCODER, |encoder| _ = encoder.error.get_or_insert(error));
                Err(serde_error)
            }
        }
    }
}

impl<'de, K: PageData, V: PageData> Deserialize<'de> for Link<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode_page(Deserialize::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

/// Adds a page to the memory of the record that is being decoded.
pub(crate) fn count_decoded_page(size: usize) {
    let _ = use_context(&DECODER, |decoder| decoder.memory_size += size);
}

/// Returns the value, whose links lead into `store`, and an estimate of its memory.
pub(crate) fn decode_record<T: DeserializeOwned>(
    record: &[u8],
    store: &Arc<PageStore>,
) -> io::Result<(T, usize)> {
    let (children, payload) = split_record(record)?;
    let decoder = Decoder {
        store: store.clone(),
        slots: Vec::with_capacity(children.len()),
        children: children.into_iter(),
        memory_size: payload.len(),
    };
    let (value, decoder) = run_in_context(&DECODER, decoder, || postcard::from_bytes(payload));
    let value = value.map_err(describe_invalid_data)?;
    if !decoder.slots.is_empty() {
        store.cache.register_slots(decoder.slots);
    }
    Ok((value, decoder.memory_size))
}
