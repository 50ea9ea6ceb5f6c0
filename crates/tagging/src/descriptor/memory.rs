//! Divides the memory of a descriptor table among edges, and among the client prefixes of each edge.

use std::{collections::HashMap, sync::Arc};

use splitkey_link::frame::ClientPrefix;

use super::ResponseSummary;

/// About two million descriptors.
const MAX_MEMORY: u64 = 1 << 30;
/// An edge's limit is the free memory divided by this.
const EDGE_SHARE_DIVISOR: u64 = 4;
/// The limit even beyond [`MAX_MEMORY`], which colluding edges can use up. It is about 4,000 descriptors.
const MIN_EDGE_MEMORY: u64 = 2 << 20;
/// A prefix that has less is light. It is about 100 descriptors.
const LIGHT_PREFIX_MEMORY: u64 = 64 << 10;

/// Heavy prefixes get descriptors until their edge's memory reaches its limit, and light ones until the
/// light part alone does. So an edge that states false addresses gets at most twice the limit.
#[derive(Default)]
struct EdgeMemory {
    size: u64,
    /// The part of `size` that was charged while its prefix was light.
    light_size: u64,
    /// The edge chooses the keys, so the hash function must be keyed.
    size_by_prefix: HashMap<ClientPrefix, u64>,
}

#[derive(Default)]
pub(super) struct TableMemory {
    size: u64,
    edges: HashMap<Arc<str>, EdgeMemory>,
}

/// What [`TableMemory::release_charge`] returns to the shares.
pub(super) struct MemoryCharge {
    size: u64,
    is_light: bool,
}

impl TableMemory {
    pub fn has_room(&self, summary: &ResponseSummary) -> bool {
        let limit = MAX_MEMORY.saturating_sub(self.size) / EDGE_SHARE_DIVISOR;
        let limit = limit.max(MIN_EDGE_MEMORY);
        self.edges.get(&summary.edge_name).is_none_or(|edge| {
            let get_prefix_size = || edge.size_by_prefix.get(&get_prefix(summary));
            edge.size < limit
                || edge.light_size < limit
                    && get_prefix_size().is_none_or(|size| *size < LIGHT_PREFIX_MEMORY)
        })
    }

    pub fn add_charge(&mut self, summary: &ResponseSummary, size: u64) -> MemoryCharge {
        let edge = self.edges.entry(summary.edge_name.clone()).or_default();
        let prefix_size = edge.size_by_prefix.entry(get_prefix(summary)).or_default();
        let is_light = *prefix_size < LIGHT_PREFIX_MEMORY;
        *prefix_size += size;
        edge.light_size += size * u64::from(is_light);
        edge.size += size;
        self.size += size;
        MemoryCharge { size, is_light }
    }

    pub fn release_charge(&mut self, summary: &ResponseSummary, charge: MemoryCharge) {
        let (edge, prefix) = (self.edges.get_mut(&summary.edge_name), get_prefix(summary));
        let edge = edge.expect("the edge of a charge has an entry");
        match edge.size_by_prefix.get_mut(&prefix) {
            Some(size) if *size > charge.size => *size -= charge.size,
            _ => drop(edge.size_by_prefix.remove(&prefix)),
        }
        edge.light_size -= charge.size * u64::from(charge.is_light);
        edge.size -= charge.size;
        self.size -= charge.size;
        if edge.size == 0 {
            self.edges.remove(&summary.edge_name);
        }
    }
}

fn get_prefix(summary: &ResponseSummary) -> ClientPrefix {
    ClientPrefix::new(summary.client_address)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn create_summary(edge_index: u32, prefix_index: u32) -> ResponseSummary {
        ResponseSummary {
            edge_name: edge_index.to_string().into(),
            client_address: Ipv4Addr::from_bits(prefix_index << 8).into(),
            body_length: 0,
            log_prefix: Box::default(),
        }
    }

    #[test]
    fn prefix_that_floods_any_number_of_edges_leaves_room_for_others_at_each() {
        let (mut memory, mut charges) = (TableMemory::default(), Vec::new());
        for summary in (0..50).map(|edge_index| create_summary(edge_index, 0)) {
            while memory.has_room(&summary) {
                charges.push((summary.clone(), memory.add_charge(&summary, 100_000)));
            }
        }
        for prefix_index in 1..3000 {
            let summary = create_summary(0, prefix_index);
            assert!(memory.has_room(&summary), "prefix {prefix_index}");
            charges.push((summary.clone(), memory.add_charge(&summary, 500)));
        }
        for (summary, charge) in charges {
            memory.release_charge(&summary, charge);
        }
        assert!(memory.size == 0 && memory.edges.is_empty());
    }

    #[test]
    fn edge_that_states_false_addresses_gets_about_a_third_of_the_table() {
        let mut memory = TableMemory::default();
        while memory.has_room(&create_summary(0, 0)) {
            memory.add_charge(&create_summary(0, 0), 100_000);
        }
        for summary in (1..20_000).map(|prefix_index| create_summary(0, prefix_index)) {
            if memory.has_room(&summary) {
                memory.add_charge(&summary, 100_000);
            }
        }
        assert_eq!(memory.size * 100 / MAX_MEMORY, 36);
    }
}
