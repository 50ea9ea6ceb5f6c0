//! A blob's BLAKE3 tree in memory.

use blake3::hazmat::ChainingValue;

use crate::{
    BlobRef, GROUP_SIZE, Segment,
    proof::{Node, encode_proof, hash_group, merge_nodes},
};

/// The levels of a tree below its root, lowest first. Not verified.
#[derive(Default)]
pub(crate) struct TreeLevels(Vec<Vec<ChainingValue>>);

impl TreeLevels {
    pub fn from_lowest(mut level: Vec<ChainingValue>) -> Self {
        let mut levels = Vec::new();
        while level.len() > 1 {
            let parents = level
                .chunks(2)
                .map(|pair| {
                    pair.get(1)
                        .map_or(pair[0], |right| merge_nodes(&pair[0], right))
                })
                .collect();
            levels.push(std::mem::replace(&mut level, parents));
        }
        Self(levels)
    }

    /// Returns the value of the subtree that spans the indexes `node` of the lowest level.
    pub fn get_node(&self, node: &Node) -> ChainingValue {
        let level = (node.end - node.start).next_power_of_two().ilog2();
        self.0[level as usize][(node.start >> level) as usize]
    }
}

/// Makes the proofs of a [verified stream](crate::stream) for content that is not in a store.
pub struct BlobTree {
    blob: BlobRef,
    levels: TreeLevels,
}

impl BlobTree {
    /// Returns the leaves of `segment`, whose bytes are `content`.
    pub fn compute_leaves(segment: Segment, content: &[u8]) -> Vec<ChainingValue> {
        (segment.range().step_by(GROUP_SIZE as usize))
            .zip(content.chunks(GROUP_SIZE as usize))
            .map(|(offset, group)| hash_group(offset, group))
            .collect()
    }

    /// `leaves` are those of every segment of `blob`, in order.
    pub fn from_leaves(blob: BlobRef, leaves: Vec<ChainingValue>) -> Self {
        assert_eq!(leaves.len() as u64, blob.size.div_ceil(GROUP_SIZE));
        Self {
            blob,
            levels: TreeLevels::from_lowest(leaves),
        }
    }

    pub fn encode_proof(&self, segment: Segment) -> Vec<u8> {
        encode_proof(self.blob, &segment.range(), &|node| {
            Some(self.levels.get_node(node))
        })
    }
}
