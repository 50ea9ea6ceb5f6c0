//! Client networks: the reader of lists, sets for lookups, and the block list that edges copy.

#![forbid(unsafe_code)]

mod block_list;
mod blocks;
mod list;
mod set;

pub use ipnet::IpNet;

pub use self::{
    block_list::{BlockList, Bucket, BucketHashes},
    blocks::{BlockChange, BlockEntry, Blocks, MAX_BLOCK_COUNT},
    list::{Row, parse_network, read_list_file, visit_rows},
    set::NetworkSet,
};
