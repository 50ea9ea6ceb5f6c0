//! Text map from networks to regions.

use std::{
    collections::{BTreeSet, HashMap},
    net::IpAddr,
    str::FromStr,
};

use anyhow::{Context, ensure};
use splitkey_link::validate_name;
use splitkey_network::{IpNet, Row, visit_rows};

#[derive(Debug, Default, PartialEq)]
pub struct CidrMap {
    regions: HashMap<IpNet, String>,
    prefix_lengths: BTreeSet<u8>,
}

impl CidrMap {
    pub fn is_empty(&self) -> bool {
        self.regions.is_empty()
    }

    pub fn list_regions(&self) -> BTreeSet<String> {
        self.regions.values().cloned().collect()
    }

    /// Returns the region of the longest prefix that contains `address`.
    pub fn find_region(&self, address: IpAddr) -> Option<&str> {
        let mut networks = self
            .prefix_lengths
            .iter()
            .rev()
            .filter_map(|&length| IpNet::new(address, length).ok());
        networks
            .find_map(|network| self.regions.get(&network.trunc()))
            .map(String::as_str)
    }

    fn add_row(&mut self, row: &Row) -> anyhow::Result<()> {
        let network = row.network;
        let region = (row.get_value("region").map(str::to_ascii_lowercase))
            .with_context(|| format!("expected a network and a region, found only {network}"))?;
        validate_name(&region)?;
        let known_region = self
            .regions
            .entry(network)
            .or_insert_with(|| region.clone());
        ensure!(
            *known_region == region,
            "{network} is mapped to both {known_region} and {region}"
        );
        self.prefix_lengths.insert(network.prefix_len());
        Ok(())
    }
}

impl FromStr for CidrMap {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let mut map = Self::default();
        visit_rows(text, |row| map.add_row(row))?;
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN_MAP: &str = "192.0.2.0/24 east\n192.0.2.7 west\n2001:db8::/32 north\n";

    #[test]
    fn longest_prefix_selects_the_region() {
        let map: CidrMap = CLEAN_MAP.parse().unwrap();
        let regions = ["192.0.2.6", "192.0.2.7", "2001:db8::1", "192.0.3.1"]
            .map(|address| map.find_region(address.parse().unwrap()));
        assert_eq!(regions, [Some("east"), Some("west"), Some("north"), None]);
    }

    #[test]
    fn spreadsheet_and_editor_formats_equal_the_clean_map() {
        let text = "\u{feff}# offices\r\n\"192.0.2.0/24\",\"East\"\r\n,,\r\n\t192.0.2.7/32;west; # lab\r2001:DB8::/32\u{a0}north";
        assert_eq!(text.parse::<CidrMap>().unwrap(), CLEAN_MAP.parse().unwrap());
    }

    #[test]
    fn heading_and_extra_columns_equal_the_clean_map() {
        let text = "Offices\nNetwork,Owner,Region\n192.0.2.0/24,\"A, B\",east\n192.0.2.7,,west\n2001:db8::/32,C,north,D";
        assert_eq!(text.parse::<CidrMap>().unwrap(), CLEAN_MAP.parse().unwrap());
    }

    #[test]
    fn errors_name_the_line_and_cause() {
        for (text, expected) in [
            ("network,region", "line 1: \"network\" is not a network"),
            (
                "\n192.0.2.1/24 east",
                "line 2: 192.0.2.1/24 has host bits set",
            ),
            (
                "192.0.2.0/24 east\n192.0.2.0/24 west",
                "line 2: 192.0.2.0/24 is mapped to both east and west",
            ),
            ("192.0.2.0/24", "line 1: expected a network and a region"),
        ] {
            let message = format!("{:#}", text.parse::<CidrMap>().unwrap_err());
            assert!(message.starts_with(expected), "{message}");
        }
    }
}
