//! The blocked networks, in hashed buckets. A copy of any age is brought up to date by sending only
//! the buckets whose hashes differ, so no origin keeps a history of changes or any state per edge.

use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::NetworkSet;

/// One for each value of [`Bucket::index`].
const BUCKET_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct Bucket {
    index: u8,
    networks: Vec<IpNet>,
}

/// By bucket index. An empty bucket has the hash 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketHashes(Vec<u64>);

pub struct BlockList {
    /// Each is sorted.
    buckets: Vec<Vec<IpNet>>,
    hashes: BucketHashes,
    set: NetworkSet,
}

/// Returns a number that no other network has, and that no release may change.
fn encode_network(network: &IpNet) -> [u8; 18] {
    let (family, bits) = match network.addr() {
        IpAddr::V4(address) => (4, address.to_bits().into()),
        IpAddr::V6(address) => (6, address.to_bits()),
    };
    let mut bytes = [family; 18];
    bytes[1] = network.prefix_len();
    bytes[2..].copy_from_slice(&u128::to_be_bytes(bits));
    bytes
}

/// The top byte of a multiplicative hash.
fn compute_bucket_index(network: &IpNet) -> usize {
    let mix = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (encode_network(network).iter().fold(0, mix) >> 56) as usize
}

fn hash_bucket(networks: &[IpNet]) -> u64 {
    if networks.is_empty() {
        return 0;
    }
    let hash = blake3::hash(Vec::from_iter(networks.iter().map(encode_network)).as_flattened());
    u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

impl BlockList {
    fn from_buckets(buckets: Vec<Vec<IpNet>>) -> Self {
        Self {
            hashes: BucketHashes(buckets.iter().map(|bucket| hash_bucket(bucket)).collect()),
            set: buckets.iter().flatten().copied().collect(),
            buckets,
        }
    }

    #[inline]
    pub fn contains(&self, address: IpAddr) -> bool {
        self.set.contains(address)
    }

    pub fn count_networks(&self) -> usize {
        self.buckets.iter().map(Vec::len).sum()
    }

    pub fn get_bucket_hashes(&self) -> &BucketHashes {
        &self.hashes
    }

    /// Equal lists have equal hashes, and the empty one has 0.
    pub fn compute_hash(&self) -> u64 {
        self.hashes.0.iter().fold(0, |sum, hash| sum ^ hash)
    }

    /// Returns the buckets that a copy with `hashes` lacks, until they have `max_network_count` networks.
    pub fn list_differences(&self, hashes: &BucketHashes, max_network_count: usize) -> Vec<Bucket> {
        let (mut differences, mut network_count) = (Vec::new(), 0);
        for (index, networks) in self.buckets.iter().enumerate() {
            if hashes.0.get(index) != self.hashes.0.get(index) && network_count < max_network_count
            {
                network_count += networks.len();
                differences.push(Bucket {
                    index: index as u8,
                    networks: networks.clone(),
                });
            }
        }
        differences
    }

    pub fn replace_buckets(&self, differences: Vec<Bucket>) -> Self {
        let mut buckets = self.buckets.clone();
        for Bucket { index, networks } in differences {
            buckets[usize::from(index)] = networks;
        }
        Self::from_buckets(buckets)
    }
}

impl FromIterator<IpNet> for BlockList {
    fn from_iter<Networks: IntoIterator<Item = IpNet>>(networks: Networks) -> Self {
        let mut buckets = vec![Vec::new(); BUCKET_COUNT];
        for network in networks {
            buckets[compute_bucket_index(&network)].push(network);
        }
        for bucket in &mut buckets {
            bucket.sort_unstable();
            bucket.dedup();
        }
        Self::from_buckets(buckets)
    }
}

impl Default for BlockList {
    fn default() -> Self {
        Self::from_iter([])
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, ops::Range};

    use super::*;

    /// Consecutive /24 networks, which a weak hash function would put into few buckets.
    fn create_list(indexes: Range<u32>) -> BlockList {
        BlockList::from_iter(
            indexes.map(|index| IpNet::new(Ipv4Addr::from_bits(index << 8).into(), 24).unwrap()),
        )
    }

    /// Returns the number of networks that were sent.
    fn update_copy(copy: &mut BlockList, source: &BlockList) -> usize {
        let mut network_count = 0;
        while copy.compute_hash() != source.compute_hash() {
            let differences = source.list_differences(copy.get_bucket_hashes(), 30_000);
            network_count +=
                (differences.iter().map(|bucket| bucket.networks.len())).sum::<usize>();
            *copy = copy.replace_buckets(differences);
        }
        assert_eq!(copy.buckets, source.buckets);
        network_count
    }

    #[test]
    fn one_change_sends_one_bucket_of_100_000_networks() {
        let mut copy = BlockList::default();
        assert_eq!(update_copy(&mut copy, &create_list(0..100_000)), 100_000);
        assert!(copy.buckets.iter().all(|bucket| bucket.len() < 500));
        assert!(update_copy(&mut copy, &create_list(0..100_001)) < 500);
        assert!(update_copy(&mut copy, &create_list(1..100_001)) < 500);
        assert!(copy.contains([0, 0, 1, 9].into()) && !copy.contains([0, 0, 0, 9].into()));
        assert_eq!(update_copy(&mut copy, &BlockList::default()), 0);
        assert_eq!(copy.compute_hash(), 0);
    }
}
