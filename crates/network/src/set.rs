//! Membership of an address in any of many networks, by one binary search.

use std::net::IpAddr;

use ipnet::IpNet;

/// Disjoint ranges in ascending order.
#[derive(Clone, Debug, Default)]
struct Ranges<Bits> {
    first_addresses: Vec<Bits>,
    last_addresses: Vec<Bits>,
}

impl<Bits: Copy + Ord + Default> Ranges<Bits> {
    /// Takes the first and the last address of each network.
    fn new(mut networks: Vec<[Bits; 2]>) -> Self {
        networks.sort_unstable();
        let mut ranges = Self::default();
        for [first, last] in networks {
            match ranges.last_addresses.last_mut() {
                Some(previous) if first <= *previous => *previous = last.max(*previous),
                _ => {
                    ranges.first_addresses.push(first);
                    ranges.last_addresses.push(last);
                }
            }
        }
        ranges
    }

    fn contains(&self, address: Bits) -> bool {
        let count = self
            .first_addresses
            .partition_point(|first| *first <= address);
        count > 0 && address <= self.last_addresses[count - 1]
    }
}

#[derive(Clone, Debug, Default)]
pub struct NetworkSet {
    ipv4: Ranges<u32>,
    ipv6: Ranges<u128>,
}

impl NetworkSet {
    pub fn contains(&self, address: IpAddr) -> bool {
        match address.to_canonical() {
            IpAddr::V4(address) => self.ipv4.contains(address.into()),
            IpAddr::V6(address) => self.ipv6.contains(address.into()),
        }
    }
}

impl FromIterator<IpNet> for NetworkSet {
    fn from_iter<Networks: IntoIterator<Item = IpNet>>(networks: Networks) -> Self {
        let (mut ipv4, mut ipv6) = (Vec::new(), Vec::new());
        for network in networks {
            match network {
                IpNet::V4(network) => {
                    ipv4.push([network.network(), network.broadcast()].map(u32::from))
                }
                IpNet::V6(network) => {
                    ipv6.push([network.network(), network.broadcast()].map(u128::from))
                }
            }
        }
        Self {
            ipv4: Ranges::new(ipv4),
            ipv6: Ranges::new(ipv6),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn set_agrees_with_a_scan_of_nested_and_adjacent_networks() {
        let mut random = StdRng::seed_from_u64(1);
        let to_ipv4 = |index: u8| IpAddr::from([255, 255, 255, index]);
        let to_ipv6 = |index: u8| IpAddr::from(u128::from(index).to_be_bytes());
        for to_address in [to_ipv4, to_ipv6] {
            for _ in 0..200 {
                let networks = Vec::from_iter((0..random.random_range(0..12)).map(|_| {
                    let host = IpNet::from(to_address(random.random()));
                    let length = host.prefix_len() - random.random_range(0..7);
                    IpNet::new(host.addr(), length).unwrap().trunc()
                }));
                let set = NetworkSet::from_iter(networks.clone());
                for address in (0..=255).map(to_address) {
                    let expected = networks.iter().any(|network| network.contains(&address));
                    assert_eq!(set.contains(address), expected, "{address} in {networks:?}");
                }
            }
        }
    }

    #[test]
    fn mapped_address_is_an_ipv4_address() {
        let set = NetworkSet::from_iter(["192.0.2.0/24".parse().unwrap()]);
        assert!(set.contains("::ffff:192.0.2.7".parse().unwrap()));
    }
}
