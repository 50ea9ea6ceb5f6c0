//! Locates clients and measures their distance to regions.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    path::Path,
};

use anyhow::{Context, ensure};
use maxminddb::{Reader, path};

use crate::{LocationConfig, RegionConfig, cidr_map::CidrMap};

pub(crate) struct Locator {
    cidr_map: CidrMap,
    database: Option<Reader<Vec<u8>>>,
    regions: BTreeMap<String, RegionConfig>,
}

#[derive(Default)]
pub(crate) struct Location<'a> {
    region: Option<&'a str>,
    /// Latitude and longitude in degrees.
    coordinates: Option<(f64, f64)>,
}

impl LocationConfig {
    /// Returns the regions that `cidr_map` names.
    pub fn list_mapped_regions(&self) -> anyhow::Result<BTreeSet<String>> {
        let map = self.cidr_map.as_deref().map(read_cidr_map).transpose()?;
        Ok(map.unwrap_or_default().list_regions())
    }
}

impl Locator {
    pub fn load(config: &LocationConfig) -> anyhow::Result<Self> {
        for (name, region) in &config.regions {
            ensure!(
                region.latitude.abs() <= 90.0 && region.longitude.abs() <= 180.0,
                "key `location.regions.{name}`: latitude must be within ±90 and longitude within ±180"
            );
        }
        let cidr_map = config.cidr_map.as_ref().map(|path| {
            read_cidr_map(path)
                .with_context(|| format!("key `location.cidr_map`: {}", path.display()))
        });
        let database = config.mmdb.as_ref().map(|path| {
            Reader::open_readfile(path)
                .with_context(|| format!("key `location.mmdb`: {}", path.display()))
        });
        Ok(Self {
            cidr_map: cidr_map.transpose()?.unwrap_or_default(),
            database: database.transpose()?,
            regions: config.regions.clone(),
        })
    }

    pub fn locate_client(&self, address: IpAddr) -> Location<'_> {
        let address = address.to_canonical();
        match self.cidr_map.find_region(address) {
            Some(region) => self.locate_region(region),
            None => self.search_database(address).unwrap_or_default(),
        }
    }

    fn locate_region<'a>(&self, name: &'a str) -> Location<'a> {
        Location {
            region: Some(name),
            coordinates: self
                .regions
                .get(name)
                .map(|region| (region.latitude, region.longitude)),
        }
    }

    fn search_database(&self, address: IpAddr) -> Option<Location<'_>> {
        let entry = self.database.as_ref()?.lookup(address).ok()?;
        if let Ok(Some(country)) = entry.decode_path::<&str>(&path!["country", "iso_code"])
            && let Some((name, _)) = self.regions.iter().find(|(_, region)| {
                region
                    .countries
                    .iter()
                    .any(|code| code.eq_ignore_ascii_case(country))
            })
        {
            return Some(self.locate_region(name));
        }
        let latitude = entry.decode_path(&path!["location", "latitude"]).ok()?;
        let longitude = entry.decode_path(&path!["location", "longitude"]).ok()?;
        Some(Location {
            region: None,
            coordinates: Option::zip(latitude, longitude),
        })
    }

    /// Returns a sort key: negative for the client's own region, infinite if either position is
    /// unknown, and otherwise the haversine of the great-circle angle.
    pub fn compute_distance(&self, client: &Location<'_>, region: &str) -> f64 {
        if client.region == Some(region) {
            return -1.0;
        }
        let Some((from, to)) = client
            .coordinates
            .zip(self.locate_region(region).coordinates)
        else {
            return f64::INFINITY;
        };
        let haversine = |degrees: f64| (1.0 - degrees.to_radians().cos()) / 2.0;
        haversine(to.0 - from.0)
            + from.0.to_radians().cos() * to.0.to_radians().cos() * haversine(to.1 - from.1)
    }
}

fn read_cidr_map(path: &Path) -> anyhow::Result<CidrMap> {
    let map: CidrMap = splitkey_network::read_list_file(path)?.parse()?;
    ensure!(!map.is_empty(), "the file holds no network");
    Ok(map)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_cidr_map_is_refused() {
        let error = read_cidr_map(Path::new("/dev/null")).unwrap_err();
        assert_eq!(error.to_string(), "the file holds no network");
    }

    /// `locations.mmdb` maps 192.0.2.0/24 to Paris, 198.51.100.0/24 to Honolulu and
    /// 203.0.113.0/24 to the country BR without coordinates.
    #[test]
    fn database_orders_regions_by_country_then_distance() {
        let regions = [
            ("frankfurt", 50.1, 8.7, "DE"),
            ("new-york", 40.7, -74.0, "br"),
            ("tokyo", 35.7, 139.7, "JP"),
        ];
        let locator = Locator::load(&LocationConfig {
            cidr_map: None,
            mmdb: Some(concat!(env!("CARGO_MANIFEST_DIR"), "/test-data/locations.mmdb").into()),
            regions: regions
                .map(|(name, latitude, longitude, country)| {
                    (
                        name.into(),
                        RegionConfig {
                            latitude,
                            longitude,
                            countries: vec![country.into()],
                        },
                    )
                })
                .into(),
        })
        .unwrap();
        for (address, expected) in [
            ("192.0.2.1", ["frankfurt", "new-york", "tokyo"]),
            ("::ffff:198.51.100.1", ["tokyo", "new-york", "frankfurt"]),
            ("203.0.113.1", ["new-york", "frankfurt", "tokyo"]),
        ] {
            let client = locator.locate_client(address.parse().unwrap());
            let distances = expected.map(|region| locator.compute_distance(&client, region));
            assert!(
                distances.is_sorted_by(|near, far| near < far),
                "{address}: {distances:?}"
            );
        }
    }
}
