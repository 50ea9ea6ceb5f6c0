//! Decides whether an edge operator could obtain a certificate for one of the site's names, from
//! the relevant CAA set (RFC 8659, section 3).

use std::net::SocketAddr;

use anyhow::{Context, bail, ensure};
use hickory_resolver::{
    TokioResolver,
    config::{NameServerConfig, ResolverConfig},
    net::{DnsError, NetError, NoRecords},
    proto::{
        op::ResponseCode,
        rr::{Name, RData, RecordType},
    },
};
use splitkey_dns::caa::{find_caa_weakness, is_issue_record};

const MAX_ALIAS_COUNT: usize = 16;
const RECOMMENDED_VALUE: &str = "letsencrypt.org; \
    accounturi=https://acme-v02.api.letsencrypt.org/acme/acct/ACCOUNT_NUMBER; validationmethods=dns-01";

/// Returns why `hostname` is protected. For a wildcard, the name above it is checked.
pub async fn check_hostname(
    hostname: &str,
    resolver: Option<SocketAddr>,
    own_zones: &[Name],
) -> anyhow::Result<String> {
    let site_name =
        Name::from_ascii(hostname.trim_start_matches("*."))?.append_domain(&Name::root())?;
    if site_name.is_localhost() {
        return Ok("no public CA issues certificates for localhost".into());
    }
    let resolver = create_resolver(resolver)?;
    let mut name = site_name.clone();
    let weakness = loop {
        if name.is_root() {
            break "there is no CAA record".into();
        }
        check_aliases(&resolver, &name, own_zones).await?;
        let records = query_records(&resolver, &name, RecordType::CAA).await?;
        if !records.is_empty() {
            match find_weakness(&records) {
                Some(weakness) => break format!("at {name}, {weakness}"),
                None => {
                    return Ok(format!(
                        "{name} restricts the account and the validation method"
                    ));
                }
            }
        }
        name = name.base_name();
    };
    bail!(
        "{weakness}, so an edge operator could obtain a certificate. Use only records like this one, \
         with your CA and ACME account:\n      {site_name} IN CAA 0 issue \"{RECOMMENDED_VALUE}\""
    )
}

fn create_resolver(address: Option<SocketAddr>) -> anyhow::Result<TokioResolver> {
    let Some(address) = address else {
        return Ok(TokioResolver::builder_tokio()
            .context("cannot use /etc/resolv.conf; pass --resolver")?
            .build()?);
    };
    let mut server = NameServerConfig::udp_and_tcp(address.ip());
    for connection in &mut server.connections {
        connection.port = address.port();
    }
    let config = ResolverConfig::from_name_servers(vec![server]);
    Ok(TokioResolver::builder_with_config(config, Default::default()).build()?)
}

async fn query_records(
    resolver: &TokioResolver,
    name: &Name,
    record_type: RecordType,
) -> anyhow::Result<Vec<RData>> {
    match resolver.lookup(name.clone(), record_type).await {
        Ok(lookup) => {
            let answers = lookup
                .answers()
                .iter()
                .filter(|record| record.record_type() == record_type);
            Ok(answers.map(|record| record.data.clone()).collect())
        }
        // Name servers without an SOA record are a referral (RFC 2308, section 2.2).
        Err(NetError::Dns(DnsError::NoRecordsFound(NoRecords {
            ns: Some(_),
            soa: None,
            response_code: ResponseCode::NoError,
            ..
        }))) => bail!(
            "the {record_type} query for {name} got a referral; pass a recursive resolver as --resolver"
        ),
        Err(error) if error.is_no_records_found() => Ok(Vec::new()),
        Err(error) => bail!("the {record_type} query for {name} failed: {error}"),
    }
}

/// A CAA query follows aliases, so whoever controls a CNAME's target controls the answer.
async fn check_aliases(
    resolver: &TokioResolver,
    name: &Name,
    own_zones: &[Name],
) -> anyhow::Result<()> {
    let mut alias = name.clone();
    for _ in 0..MAX_ALIAS_COUNT {
        let Some(RData::CNAME(target)) = query_records(resolver, &alias, RecordType::CNAME)
            .await?
            .pop()
        else {
            return Ok(());
        };
        ensure!(
            own_zones.iter().any(|zone| zone.zone_of(&target)),
            "{alias} is a CNAME for {target}, whose zone therefore controls the CAA. Replace the CNAME, \
             or pass --own-zone if only the site controls that zone"
        );
        alias = target.0;
    }
    bail!("{name} leads to more than {MAX_ALIAS_COUNT} CNAME records")
}

fn find_weakness(records: &[RData]) -> Option<String> {
    let mut records = records.iter().filter_map(|record| match record {
        RData::CAA(caa) => Some(caa),
        _ => None,
    });
    if !records.clone().any(is_issue_record) {
        return Some("no CAA record has the tag `issue`".into());
    }
    records.find_map(find_caa_weakness)
}
