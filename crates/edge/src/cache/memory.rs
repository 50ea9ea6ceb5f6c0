//! The memory tier: verified blocks under a scan-resistant policy.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use quick_cache::{OptionsBuilder, Weighter};
use splitkey_store::{BlobRef, Proof};

use super::{BLOCK_SIZE, GHOST_FRACTION, disk_index::FileKey, metrics::Tier};

/// Bytes charged per block for its index entry, its header and its share of a proof.
const BLOCK_OVERHEAD: u64 = 512;
/// The rest holds blocks that were read once or that await their reader.
const HOT_FRACTION: f64 = 0.75;
const MIN_SHARD_SIZE: u64 = 256 << 20;

/// Up to [`BLOCK_SIZE`] verified bytes that start at a multiple of it.
pub(super) struct Block {
    pub data: Bytes,
    /// Proof of the whole segment.
    pub proof: Arc<Proof>,
    pub file_key: FileKey,
    pub loaded_from: Tier,
    pub reader_count: AtomicU64,
}

impl Block {
    /// Returns the bytes from the blob offset `offset` to the end of the block.
    pub fn slice_from(&self, offset: u64) -> Bytes {
        self.data.slice((offset % BLOCK_SIZE) as usize..)
    }

    /// Returns the chunks of a verified stream: the proof of `unproved_range`, if any, and `data`.
    pub fn encode(
        &self,
        unproved_range: Option<Range<u64>>,
        data: Bytes,
    ) -> impl Iterator<Item = Bytes> + use<> {
        let proof = unproved_range.map(|range| self.proof.encode(&range));
        proof
            .filter(|proof| !proof.is_empty())
            .into_iter()
            .chain([data])
    }
}

/// A blob and the index of one of its blocks.
pub(super) type BlockKey = (BlobRef, u64);

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockKey, Arc<Block>> for BlockWeighter {
    fn weight(&self, _: &BlockKey, block: &Arc<Block>) -> u64 {
        block.data.len() as u64 + BLOCK_OVERHEAD
    }
}

pub(super) struct MemoryTier {
    blocks: quick_cache::sync::Cache<BlockKey, Arc<Block>, BlockWeighter>,
}

impl MemoryTier {
    pub fn new(capacity: u64) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(capacity)
            .hot_allocation(HOT_FRACTION)
            .ghost_allocation(GHOST_FRACTION)
            .shards((capacity / MIN_SHARD_SIZE).clamp(1, 64) as usize)
            .build()
            .expect("the options are constants");
        let blocks = quick_cache::sync::Cache::with_options(
            options,
            BlockWeighter,
            Default::default(),
            Default::default(),
        );
        Self { blocks }
    }

    /// Looks up a block without affecting eviction.
    pub fn peek_block(&self, key: &BlockKey) -> Option<Arc<Block>> {
        self.blocks.peek(key)
    }

    pub fn insert_block(&self, key: BlockKey, block: Arc<Block>) {
        self.blocks.insert(key, block);
    }

    /// Records one more reader of `block` and returns the number of earlier ones. The first reader
    /// is the one that the block was loaded for: counting it as a hit would promote every scan.
    pub fn record_reader(&self, key: &BlockKey, block: &Block) -> u64 {
        let earlier_count = block.reader_count.fetch_add(1, Relaxed);
        if earlier_count > 0 {
            self.blocks.get(key);
        }
        earlier_count
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.blocks.weight()
    }
}
