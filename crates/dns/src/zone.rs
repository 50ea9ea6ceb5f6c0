//! The records of a zone other than the edges' addresses.

use anyhow::{Context, bail, ensure};
use hickory_server::proto::rr::{
    Name, RData, Record, RecordType,
    rdata::{CAA, NS, SOA, caa::read_issuer},
};

use crate::{ZoneConfig, caa::find_caa_weakness, zone_text::parse_zone_text};

const STATIC_TTL: u32 = 3600;

pub(crate) struct Zone {
    pub soa: Record,
    /// Includes `soa`.
    pub records: Vec<Record>,
    /// The apexes of all zones. Their ancestors in this zone exist without records.
    hostnames: Vec<Name>,
}

pub(crate) enum Answer {
    /// Empty if the name exists, but has no record of the type.
    Records(Vec<Record>),
    /// The name is delegated. `glue` has the addresses of name servers within the zone.
    Referral {
        name_servers: Vec<Record>,
        glue: Vec<Record>,
    },
    NoSuchName,
}

impl Zone {
    /// Returns one zone per host name, the most specific first.
    pub fn create_all(config: &ZoneConfig) -> anyhow::Result<Vec<Self>> {
        ensure!(
            !config.hostnames.is_empty(),
            "key `zone.hostnames`: expected at least one name"
        );
        ensure!(
            !config.name_servers.is_empty(),
            "key `zone.name_servers`: expected at least one name"
        );
        ensure!(
            !config.caa.is_empty(),
            "key `zone.caa`: expected at least one value, or an edge could obtain a certificate for the site"
        );
        let mut zones = config
            .hostnames
            .iter()
            .map(|hostname| Self::create(hostname, config))
            .collect::<anyhow::Result<Vec<_>>>()?;
        zones.sort_by_key(|zone| std::cmp::Reverse(zone.soa.name.num_labels()));
        Ok(zones)
    }

    fn create(hostname: &str, config: &ZoneConfig) -> anyhow::Result<Self> {
        let apex = parse_name(hostname).context("key `zone.hostnames`")?;
        let name_servers = config
            .name_servers
            .iter()
            .map(|name| parse_name(name))
            .collect::<anyhow::Result<Vec<_>>>()
            .context("key `zone.name_servers`")?;
        let ttl = config.ttl.as_secs().try_into().context("key `zone.ttl`")?;
        // There are no zone transfers, so only the last field, the TTL of negative answers, matters.
        let soa = SOA::new(
            name_servers[0].clone(),
            apex.prepend_label("hostmaster")?,
            1,
            3600,
            600,
            604_800,
            ttl,
        );
        let soa = Record::from_rdata(apex.clone(), ttl, RData::SOA(soa));

        let create_record = |data| Record::from_rdata(apex.clone(), STATIC_TTL, data);
        let mut records = vec![soa.clone()];
        records.extend(
            name_servers
                .into_iter()
                .map(|name| create_record(RData::NS(NS(name)))),
        );
        for value in &config.caa {
            let (issuer, parameters) = read_issuer(value.as_bytes())
                .with_context(|| format!("key `zone.caa`: {value:?}"))?;
            records.push(create_record(RData::CAA(CAA::new_issue(
                false, issuer, parameters,
            ))));
        }
        for line in &config.records {
            records.extend(
                parse_records(line, &apex)
                    .with_context(|| format!("key `zone.records`: {line:?}"))?,
            );
        }
        for record in &records {
            let has_same_name = |other: &&Record| other.name == record.name;
            ensure!(
                record.record_type() != RecordType::CNAME
                    || records
                        .iter()
                        .filter(has_same_name)
                        .all(|other| other == record),
                "key `zone.records`: {} has a CNAME record and another record",
                record.name
            );
            if let RData::CAA(caa) = &record.data
                && let Some(weakness) = find_caa_weakness(caa)
            {
                bail!(
                    "key `zone.caa` or `zone.records`: {weakness}, so an edge could obtain a certificate for {}; \
                     expected \"CA_DOMAIN; accounturi=ACCOUNT_URL; validationmethods=dns-01\"",
                    record.name
                );
            }
        }
        let hostnames = (config.hostnames.iter().map(|name| parse_name(name)))
            .collect::<anyhow::Result<_>>()
            .context("key `zone.hostnames`")?;
        Ok(Self {
            soa,
            records,
            hostnames,
        })
    }

    pub fn find_answer(&self, name: &Name, record_type: RecordType) -> Answer {
        if let Some(referral) = self.find_referral(name, record_type) {
            return referral;
        }
        let Some(owner) = self.find_owner(name) else {
            return Answer::NoSuchName;
        };
        let mut records = self.copy_records(&owner, |other_type| {
            record_type == RecordType::ANY || [record_type, RecordType::CNAME].contains(&other_type)
        });
        records
            .iter_mut()
            .for_each(|record| record.name = name.clone());
        Answer::Records(records)
    }

    fn copy_records(&self, name: &Name, has_type: impl Fn(RecordType) -> bool) -> Vec<Record> {
        let is_match = |record: &&Record| record.name == *name && has_type(record.record_type());
        self.records.iter().filter(is_match).cloned().collect()
    }

    fn find_referral(&self, name: &Name, record_type: RecordType) -> Option<Answer> {
        let cuts = self.records.iter().filter(|record| {
            record.record_type() == RecordType::NS
                && record.name != self.soa.name
                && record.name.zone_of(name)
        });
        let cut = &cuts.min_by_key(|record| record.name.num_labels())?.name;
        // The parent zone holds the DS record of a delegation (RFC 4035, section 3.1.4.1).
        if record_type == RecordType::DS && cut == name {
            return None;
        }
        let name_servers = self.copy_records(cut, |other_type| other_type == RecordType::NS);
        let glue = name_servers.iter().flat_map(|record| match &record.data {
            RData::NS(NS(server)) => self.copy_records(server, RecordType::is_ip_addr),
            _ => Vec::new(),
        });
        Some(Answer::Referral {
            glue: glue.collect(),
            name_servers,
        })
    }

    /// Returns `name` if it or a name below it has a record, and otherwise the wildcard that
    /// stands for it (RFC 4592, section 3.3.1). `name` must be in the zone.
    fn find_owner(&self, name: &Name) -> Option<Name> {
        let owners = || (self.records.iter().map(|record| &record.name)).chain(&self.hostnames);
        let exists = |name: &Name| owners().any(|owner| name.zone_of(owner));
        let count_common_labels = |owner: &Name| {
            let pairs = owner.iter().rev().zip(name.iter().rev());
            (pairs.take_while(|(left, right)| left.eq_ignore_ascii_case(right))).count()
        };
        let closest_encloser = name.trim_to(owners().map(count_common_labels).max()?);
        if closest_encloser == *name {
            return Some(closest_encloser);
        }
        closest_encloser.prepend_label("*").ok().filter(exists)
    }
}

fn parse_name(text: &str) -> anyhow::Result<Name> {
    let mut name = Name::from_utf8(text).with_context(|| format!("invalid name {text:?}"))?;
    name.set_fqdn(true);
    Ok(name)
}

fn parse_records(line: &str, apex: &Name) -> anyhow::Result<Vec<Record>> {
    let records = parse_zone_text(line.trim(), apex, STATIC_TTL)?;
    for record in &records {
        ensure!(
            apex.zone_of(&record.name),
            "{} is outside the zone {apex}",
            record.name
        );
        ensure!(
            record.name != *apex
                || ![RecordType::A, RecordType::AAAA, RecordType::CNAME]
                    .contains(&record.record_type()),
            "the addresses of {apex} come from the edges"
        );
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAFE_VALUE: &str =
        "ca.example; accounturi=https://ca.example/1; validationmethods=dns-01";

    fn find_error(caa: &str, records: &[&str]) -> Option<String> {
        let config = ZoneConfig {
            hostnames: vec!["mirror.example".into()],
            name_servers: vec!["ns.example".into()],
            caa: vec![caa.into()],
            records: records.iter().map(|record| record.to_string()).collect(),
            ttl: Default::default(),
        };
        Zone::create_all(&config)
            .err()
            .map(|error| format!("{error:#}"))
    }

    #[test]
    fn cname_beside_another_record_is_refused() {
        for records in [
            &["www CNAME a.example.", "www CNAME b.example."][..],
            &["www CNAME a.example.\nwww CNAME b.example."],
            &["www TXT \"text\"", "www CNAME a.example."],
        ] {
            assert!(find_error(SAFE_VALUE, records).is_some(), "{records:?}");
        }
        assert_eq!(find_error(SAFE_VALUE, &["www CNAME a.example."]), None);
    }

    #[test]
    fn caa_value_that_lets_an_edge_obtain_a_certificate_is_refused() {
        assert_eq!(find_error(SAFE_VALUE, &[]), None);
        assert_eq!(
            find_error(";", &["@ CAA 0 iodef \"mailto:a@example.org\""]),
            None
        );
        let method = "does not limit validationmethods";
        for (caa, records, expected) in [
            ("ca.example", &[][..], "has no accounturi"),
            (
                "ca.example; validationmethods=dns-01",
                &[],
                "has no accounturi",
            ),
            ("ca.example; accounturi=https://ca.example/1", &[], method),
            (&format!("{SAFE_VALUE},http-01"), &[], method),
            (
                SAFE_VALUE,
                &["@ CAA 0 issue \"other.example\""],
                "has no accounturi",
            ),
        ] {
            let error = find_error(caa, records).unwrap_or_default();
            assert!(error.contains(expected), "{caa} {records:?}: {error}");
        }
    }
}
