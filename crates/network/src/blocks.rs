//! The site's named lists of blocked networks, as the catalog stores them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::ensure;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// In all lists together. A command with this many IPv6 networks fits a log entry.
pub const MAX_BLOCK_COUNT: usize = 1_000_000;
const MAX_LIST_COUNT: usize = 1000;

/// When each network's block ends, if it does.
type List<Time> = BTreeMap<IpNet, Option<Time>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Blocks<Time> {
    /// By name. No list is empty, and a change copies only those that it affects.
    lists: BTreeMap<String, Arc<List<Time>>>,
    next_expiry: Option<Time>,
    change_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BlockChange {
    /// A network that the list already has gets the new `duration`.
    Add {
        list: String,
        networks: Vec<IpNet>,
        duration: Option<Duration>,
        /// The list loses its other networks.
        replaces_list: bool,
    },
    /// From `list`, or else from every list.
    RemoveNetworks {
        list: Option<String>,
        networks: Vec<IpNet>,
    },
    RemoveList(String),
}

pub struct BlockEntry<'a, Time> {
    pub list: &'a str,
    pub network: IpNet,
    pub expires_at: Option<Time>,
}

impl<Time: Copy + Ord> Blocks<Time> {
    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    pub fn get_next_expiry(&self) -> Option<Time> {
        self.next_expiry
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = BlockEntry<'_, Time>> {
        (self.lists.iter()).flat_map(|(list, entries)| {
            entries.iter().map(|(&network, &expires_at)| BlockEntry {
                list,
                network,
                expires_at,
            })
        })
    }

    /// `compute_expiry` turns the change's duration into a time. After an error, `self` must be discarded.
    pub fn apply_change(
        &mut self,
        change: BlockChange,
        compute_expiry: impl FnOnce(Duration) -> Time,
    ) -> anyhow::Result<()> {
        match change {
            BlockChange::Add {
                list,
                networks,
                duration,
                replaces_list,
            } => {
                let (entries, expires_at) = (
                    self.lists.entry(list).or_default(),
                    duration.map(compute_expiry),
                );
                let added_entries = networks.into_iter().map(|network| (network, expires_at));
                match replaces_list {
                    true => *entries = Arc::new(added_entries.collect()),
                    false => Arc::make_mut(entries).extend(added_entries),
                }
            }
            BlockChange::RemoveNetworks { list, networks } => {
                let lists = (self.lists.iter_mut())
                    .filter(|(name, _)| list.as_ref().is_none_or(|list| list == *name));
                for (_, entries) in lists {
                    for network in &networks {
                        if entries.contains_key(network) {
                            Arc::make_mut(entries).remove(network);
                        }
                    }
                }
            }
            BlockChange::RemoveList(list) => drop(self.lists.remove(&list)),
        }
        self.finish_change();
        let list_count = self.lists.len();
        let block_count: usize = self.lists.values().map(|entries| entries.len()).sum();
        ensure!(
            block_count <= MAX_BLOCK_COUNT && list_count <= MAX_LIST_COUNT,
            "the site would block {block_count} networks in {list_count} lists, and the limits are {MAX_BLOCK_COUNT} and {MAX_LIST_COUNT}"
        );
        Ok(())
    }

    pub fn remove_expired(&mut self, now: Time) {
        let has_expired = |expires_at: &Option<Time>| expires_at.is_some_and(|time| time <= now);
        for entries in self.lists.values_mut() {
            if entries.values().any(has_expired) {
                Arc::make_mut(entries).retain(|_, expires_at| !has_expired(expires_at));
            }
        }
        self.finish_change();
    }

    fn finish_change(&mut self) {
        self.lists.retain(|_, entries| !entries.is_empty());
        self.next_expiry = self
            .iter_entries()
            .filter_map(|entry| entry.expires_at)
            .min();
        self.change_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn network_stays_blocked_while_any_list_has_it() {
        let (mut blocks, network) = (Blocks::default(), "192.0.2.0/24".parse().unwrap());
        for (list, seconds) in [("a", Some(5)), ("b", Some(1)), ("b", Some(9)), ("c", None)] {
            let change = BlockChange::Add {
                list: list.into(),
                networks: vec![network],
                duration: seconds.map(Duration::from_secs),
                replaces_list: false,
            };
            blocks.apply_change(change, |duration| duration).unwrap();
        }
        let list_names = |blocks: &Blocks<Duration>| {
            String::from_iter(blocks.iter_entries().map(|entry| entry.list))
        };
        for (seconds, expected_names, next_expiry) in
            [(4, "abc", Some(5)), (5, "bc", Some(9)), (9, "c", None)]
        {
            blocks.remove_expired(Duration::from_secs(seconds));
            assert_eq!(list_names(&blocks), expected_names);
            assert_eq!(
                blocks.get_next_expiry(),
                next_expiry.map(Duration::from_secs)
            );
        }
        for (list, expected_names) in [(Some("a".into()), "c"), (None, "")] {
            let change = BlockChange::RemoveNetworks {
                list,
                networks: vec![network],
            };
            blocks.apply_change(change, |duration| duration).unwrap();
            assert_eq!(list_names(&blocks), expected_names);
        }
    }
}
