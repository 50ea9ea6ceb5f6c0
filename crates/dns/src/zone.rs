//! The records of a zone other than the edges' addresses.

use anyhow::{Context, ensure};
use hickory_server::proto::{
    rr::{
        Name, RData, Record, RecordType,
        rdata::{CAA, NS, SOA, caa::read_issuer},
    },
    serialize::txt::Parser,
};

use crate::ZoneConfig;

const STATIC_TTL: u32 = 3600;

pub(crate) struct Zone {
    pub soa: Record,
    /// Includes `soa`.
    pub records: Vec<Record>,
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
        Ok(Self { soa, records })
    }

    /// Returns `None` if neither `name` nor a name below it exists.
    pub fn find_records(&self, name: &Name, record_type: RecordType) -> Option<Vec<Record>> {
        let is_match = |record: &&Record| {
            record.name == *name
                && (record_type == RecordType::ANY
                    || [record_type, RecordType::CNAME].contains(&record.record_type()))
        };
        let exists = self.records.iter().any(|record| name.zone_of(&record.name));
        exists.then(|| self.records.iter().filter(is_match).cloned().collect())
    }
}

fn parse_name(text: &str) -> anyhow::Result<Name> {
    let mut name = Name::from_utf8(text).with_context(|| format!("invalid name {text:?}"))?;
    name.set_fqdn(true);
    Ok(name)
}

fn parse_records(line: &str, apex: &Name) -> anyhow::Result<Vec<Record>> {
    let (_, sets) = Parser::new(
        format!("$TTL {STATIC_TTL}\n{}\n", line.trim()),
        None,
        Some(apex.clone()),
    )
    .parse()?;
    let records: Vec<_> = sets
        .values()
        .flat_map(|set| set.records_without_rrsigs())
        .cloned()
        .collect();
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
