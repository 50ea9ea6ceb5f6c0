//! Open connections per client: an IPv4 address or an IPv6 /64.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
};

#[derive(Default)]
pub(crate) struct ClientCounts(HashMap<IpAddr, usize>);

impl ClientCounts {
    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_count(&self, address: IpAddr) -> usize {
        self.0.get(&to_client(address)).copied().unwrap_or(0)
    }

    pub fn add_connection(&mut self, address: IpAddr) {
        *self.0.entry(to_client(address)).or_default() += 1;
    }

    pub fn remove_connection(&mut self, address: IpAddr) {
        let client = to_client(address);
        match self.0.get_mut(&client) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.0.remove(&client)),
        }
    }
}

fn to_client(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
