//! Verification of part of a blob against its BLAKE3 root hash.
//!
//! The leaves of the tree are *groups* of 64 BLAKE3 chunks. A node is named by the range of group
//! indexes below it.

use std::ops::Range;

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use bytes::Bytes;

use crate::{BlobHash, BlobRef};

/// Smallest unit of verification, in bytes.
pub const GROUP_SIZE: u64 = 64 << 10;

pub(crate) const NODE_SIZE: usize = blake3::OUT_LEN;

pub(crate) type Node = Range<u64>;

/// Bytes that do not match the blob's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("data at offset {offset} does not match blob {}", blob.hash)]
pub struct VerifyError {
    pub blob: BlobRef,
    pub offset: u64,
}

/// Tree nodes that were verified against the root and that include the leaves of one byte range.
#[derive(Debug)]
pub struct Proof {
    blob: BlobRef,
    /// A partition of the blob's groups, in order. Empty for a blob of one group.
    nodes: Vec<(Node, ChainingValue)>,
}

impl Proof {
    /// Returns the size of the encoded proof for the non-empty byte `range`.
    pub fn get_encoded_size(blob: BlobRef, range: &Range<u64>) -> usize {
        list_proof_nodes(blob, range).len() * NODE_SIZE
    }

    /// Verifies the untrusted `encoded` proof for the non-empty byte `range`.
    pub fn decode(blob: BlobRef, range: &Range<u64>, encoded: &[u8]) -> Result<Self, VerifyError> {
        let error = VerifyError {
            blob,
            offset: range.start,
        };
        let nodes = list_proof_nodes(blob, range);
        if encoded.len() != nodes.len() * NODE_SIZE {
            return Err(error);
        }
        let values = encoded.as_chunks().0.iter().copied();
        let proof = Self {
            blob,
            nodes: nodes.into_iter().zip(values).collect(),
        };
        if proof.nodes.is_empty() || matches_root(blob, &|node| proof.find_node(node)) {
            Ok(proof)
        } else {
            Err(error)
        }
    }

    /// Returns the name of `content` and the proof for all of it, with one pass over the bytes.
    pub fn prove_content(content: &[u8]) -> (BlobRef, Self) {
        let size = content.len() as u64;
        if size <= GROUP_SIZE {
            let (blob, nodes) = (BlobRef::from_content(content), Vec::new());
            return (blob, Self { blob, nodes });
        }
        let nodes: Vec<_> = ((0..).zip(content.chunks(GROUP_SIZE as usize)))
            .map(|(index, group)| (index..index + 1, hash_group(index * GROUP_SIZE, group)))
            .collect();
        let find_leaf =
            |node: &Node| (node.end - node.start == 1).then(|| nodes[node.start as usize].1);
        let hash = BlobHash(compute_root(size, &find_leaf).into());
        let blob = BlobRef { hash, size };
        (blob, Self { blob, nodes })
    }

    /// Encodes the proof for `range`, which must lie within the range that was decoded.
    pub fn encode(&self, range: &Range<u64>) -> Bytes {
        encode_proof(self.blob, range, &|node| self.find_node(node)).into()
    }

    /// Verifies `data`, which must be whole groups that start at the blob offset `offset`.
    pub fn verify_data(&self, mut offset: u64, data: &[u8]) -> Result<(), VerifyError> {
        for group in data.chunks(GROUP_SIZE as usize) {
            let index = offset / GROUP_SIZE;
            let is_whole_group = offset.is_multiple_of(GROUP_SIZE)
                && group.len() as u64 == GROUP_SIZE.min(self.blob.size.saturating_sub(offset));
            let is_valid = is_whole_group
                && if self.nodes.is_empty() {
                    blake3::hash(group) == self.blob.hash.0
                } else {
                    self.find_node(&(index..index + 1)) == Some(hash_group(offset, group))
                };
            if !is_valid {
                return Err(VerifyError {
                    blob: self.blob,
                    offset,
                });
            }
            offset += group.len() as u64;
        }
        Ok(())
    }

    pub(crate) fn find_node(&self, node: &Node) -> Option<ChainingValue> {
        let index = self
            .nodes
            .binary_search_by_key(&node.start, |(known, _)| known.start)
            .ok()?;
        let (known, value) = &self.nodes[index];
        (known == node).then_some(*value)
    }
}

/// Extends the byte `range` to whole groups of `blob`.
pub fn align_to_groups(blob: BlobRef, range: &Range<u64>) -> Range<u64> {
    let end = range.end.div_ceil(GROUP_SIZE).saturating_mul(GROUP_SIZE);
    range.start / GROUP_SIZE * GROUP_SIZE..end.min(blob.size)
}

pub(crate) fn hash_group(offset: u64, group: &[u8]) -> ChainingValue {
    blake3::Hasher::new()
        .set_input_offset(offset)
        .update(group)
        .finalize_non_root()
}

pub(crate) fn merge_nodes(left: &ChainingValue, right: &ChainingValue) -> ChainingValue {
    hazmat::merge_subtrees_non_root(left, right, Mode::Hash)
}

/// Computes the value of `node` from the nearest descendants that `find` knows.
pub(crate) fn compute_node(
    node: &Node,
    find: &impl Fn(&Node) -> Option<ChainingValue>,
) -> ChainingValue {
    find(node).unwrap_or_else(|| {
        let [left, right] = split_node(node).map(|child| compute_node(&child, find));
        merge_nodes(&left, &right)
    })
}

/// Tells whether the nodes that `find` knows hash to `blob`, which must have two or more groups.
pub(crate) fn matches_root(blob: BlobRef, find: &impl Fn(&Node) -> Option<ChainingValue>) -> bool {
    compute_root(blob.size, find) == blob.hash.0
}

fn compute_root(size: u64, find: &impl Fn(&Node) -> Option<ChainingValue>) -> blake3::Hash {
    let root = 0..size.div_ceil(GROUP_SIZE);
    let [left, right] = split_node(&root).map(|child| compute_node(&child, find));
    hazmat::merge_subtrees_root(&left, &right, Mode::Hash)
}

pub(crate) fn encode_proof(
    blob: BlobRef,
    range: &Range<u64>,
    find: &impl Fn(&Node) -> Option<ChainingValue>,
) -> Vec<u8> {
    let nodes = list_proof_nodes(blob, range);
    nodes
        .iter()
        .map(|node| compute_node(node, find))
        .collect::<Vec<_>>()
        .into_flattened()
}

fn split_node(node: &Node) -> [Node; 2] {
    let middle = node.start + (1 << (node.end - node.start - 1).ilog2());
    [node.start..middle, middle..node.end]
}

/// Lists, from left to right, the leaves that overlap `range` and the largest subtrees outside it.
fn list_proof_nodes(blob: BlobRef, range: &Range<u64>) -> Vec<Node> {
    fn visit_node(node: Node, groups: &Range<u64>, nodes: &mut Vec<Node>) {
        if node.end - node.start == 1 || node.end <= groups.start || node.start >= groups.end {
            return nodes.push(node);
        }
        for child in split_node(&node) {
            visit_node(child, groups, nodes);
        }
    }
    let mut nodes = Vec::new();
    if blob.size > GROUP_SIZE {
        let groups = range.start / GROUP_SIZE..range.end.div_ceil(GROUP_SIZE);
        visit_node(0..blob.size.div_ceil(GROUP_SIZE), &groups, &mut nodes);
    }
    nodes
}
