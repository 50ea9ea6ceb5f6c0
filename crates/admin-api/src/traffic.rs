//! Who takes what: each origin's summary of its responses, and the site-wide report of their sum.

use std::{collections::BTreeMap, net::IpAddr, time::Duration};

use bytesize::ByteSize;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitkey_link::{
    Endpoint, Role,
    rpc::{self, Limits, Route, Rpc},
};

use crate::{
    format::{ABSENT, format_count, format_rate, format_ratio},
    heavy_hitters::{HeavyHitters, MAX_KEY_LENGTH, Usage},
    view::{Cell, Row},
};

/// Origins keep no older counts.
pub const MAX_PERIOD: Duration = Duration::from_hours(7 * 24);
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

/// Takes a period, and returns the origin's summary of at least that period until now.
pub struct GetTraffic;

impl Rpc for GetTraffic {
    const ROUTE: Route = Route {
        path: "/admin/traffic",
        roles: &[Role::Origin, Role::Admin],
        limits: Limits::TRUSTED,
    };
    type Request = Duration;
    type Reply = OriginTraffic;
}

#[derive(Serialize, Deserialize)]
pub struct OriginTraffic {
    pub members: Vec<Endpoint>,
    /// Shorter than the request's period if the process is younger.
    pub covered_period: Duration,
    /// `None` if the origin keeps no statistics.
    pub summary: Option<TrafficSummary>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Dimension {
    Archive,
    Path,
    Network,
    Agent,
    Mode,
}

impl Dimension {
    pub const ALL: [Self; 5] = [
        Self::Archive,
        Self::Path,
        Self::Network,
        Self::Agent,
        Self::Mode,
    ];

    pub fn get_heading(self) -> &'static str {
        ["Archive", "Path", "Network", "Agent", "Mode"][self as usize]
    }

    fn format_key(self, key: &[u8]) -> String {
        match (self, key) {
            (Self::Network, &[a, b, c]) => format!("{}/24", IpAddr::from([a, b, c, 0])),
            (Self::Network, _) => {
                let octets: [u8; 16] = std::array::from_fn(|index| *key.get(index).unwrap_or(&0));
                format!("{}/48", IpAddr::from(octets))
            }
            _ => String::from_utf8_lossy(key).into(),
        }
    }
}

/// A response's value in each [`Dimension`]. An empty one is absent.
pub struct TrafficKeys<'a> {
    pub archive: &'a [u8],
    pub path: &'a [u8],
    pub client_address: IpAddr,
    pub agent: &'a [u8],
    pub mode: &'a str,
}

/// No key may be empty: `memcmp` is slow on the dangling pointer of an empty one.
#[inline]
fn to_key(value: &[u8]) -> &[u8] {
    if value.is_empty() {
        ABSENT.as_bytes()
    } else {
        value
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TrafficSummary {
    total: Usage,
    /// By [`Dimension`].
    tables: [HeavyHitters; Dimension::ALL.len()],
}

impl TrafficSummary {
    #[inline]
    pub fn add_usage(&mut self, keys: &TrafficKeys, usage: Usage) {
        self.total += usage;
        let [archives, paths, networks, agents, modes] = &mut self.tables;
        archives.add_usage(to_key(keys.archive), usage);
        paths.add_usage(to_key(keys.path), usage);
        match keys.client_address.to_canonical() {
            IpAddr::V4(address) => networks.add_usage(&address.octets()[..3], usage),
            IpAddr::V6(address) => networks.add_usage(&address.octets()[..6], usage),
        }
        agents.add_usage(to_key(keys.agent), usage);
        modes.add_usage(keys.mode.as_bytes(), usage);
    }

    pub fn merge(&mut self, other: &Self) {
        self.total += other.total;
        for (table, other_table) in self.tables.iter_mut().zip(&other.tables) {
            table.merge(other_table);
        }
    }
}

/// The sum of the origins' summaries.
#[derive(Default)]
pub struct SiteTraffic {
    summary: TrafficSummary,
    covered_period: Duration,
    /// The origins whose responses are missing, or partly so, with the cause.
    incomplete_origins: BTreeMap<String, String>,
    pub counting_origin_count: usize,
    /// By the name of each origin that counts.
    covered_periods: BTreeMap<String, Duration>,
}

/// Asks `origins`, and the members that they name besides.
pub async fn collect_traffic(
    client: &rpc::Client,
    origins: &[Endpoint],
    period: Duration,
) -> SiteTraffic {
    let mut replies = BTreeMap::<String, Result<OriginTraffic, String>>::new();
    let mut pending_origins = origins.to_vec();
    while !pending_origins.is_empty() {
        let requests = pending_origins.iter().map(|origin| async move {
            let request = client.invoke(GetTraffic, origin, &period);
            let reply = match tokio::time::timeout(REPLY_TIMEOUT, request).await {
                Ok(Ok(reply)) => Ok(reply),
                Ok(Err(error @ rpc::Error::Status { .. })) => Err(error.to_string()),
                Ok(Err(_)) | Err(_) => Err("it cannot be reached".into()),
            };
            (origin.name.clone(), reply)
        });
        replies.extend(join_all(requests).await);
        let members = replies.values().flatten().flat_map(|reply| &reply.members);
        let unasked_members = (members.filter(|member| !replies.contains_key(&member.name)))
            .map(|member| (&member.name, member.clone()));
        pending_origins = BTreeMap::from_iter(unasked_members).into_values().collect();
    }
    SiteTraffic::from_replies(replies, period)
}

impl SiteTraffic {
    pub fn from_replies(
        replies: BTreeMap<String, Result<OriginTraffic, String>>,
        period: Duration,
    ) -> Self {
        let mut site = Self::default();
        for (name, reply) in replies {
            let cause = match reply {
                Err(error) => error,
                Ok(OriginTraffic { summary: None, .. }) => {
                    "it keeps no statistics; set `access_log.statistics = true` and restart it, or start \
                     `splitkey dev` with `--origin-set access_log.statistics=true`"
                        .into()
                }
                Ok(OriginTraffic {
                    summary: Some(summary),
                    covered_period,
                    ..
                }) => {
                    site.summary.merge(&summary);
                    site.covered_period = site.covered_period.max(covered_period);
                    site.counting_origin_count += 1;
                    site.covered_periods.insert(name.clone(), covered_period);
                    if covered_period >= period {
                        continue;
                    }
                    format!("it started {} ago", format_period(covered_period))
                }
            };
            site.incomplete_origins.insert(name, cause);
        }
        site
    }

    pub fn create_report(&self, dimensions: &[Dimension], max_row_count: usize) -> TrafficReport {
        let create_table = |&dimension: &Dimension| {
            let estimates = self.summary.tables[dimension as usize].list_estimates();
            let rows = estimates.into_iter().take(max_row_count);
            let rows = rows.map(|(key, estimate)| TrafficRow {
                key: dimension.format_key(key)
                    + if key.len() < MAX_KEY_LENGTH {
                        ""
                    } else {
                        "…"
                    },
                usage: estimate.usage,
                max_missed_bytes: estimate.max_missed_bytes,
            });
            (dimension, rows.collect())
        };
        TrafficReport {
            period_seconds: self.covered_period.as_secs_f64(),
            total: self.summary.total,
            incomplete_origins: self.incomplete_origins.clone(),
            earliest_origins: (self.covered_periods.iter())
                .filter(|(_, period)| **period >= self.covered_period.mul_f64(0.9))
                .map(|(name, _)| name.clone())
                .collect(),
            by: dimensions.iter().map(create_table).collect(),
        }
    }
}

/// Its fields are the JSON of `splitkey stats`.
#[derive(Serialize)]
pub struct TrafficReport {
    pub period_seconds: f64,
    #[serde(flatten)]
    pub total: Usage,
    pub incomplete_origins: BTreeMap<String, String>,
    /// Those that have counted for about all of `period_seconds`, which may be less than was requested.
    #[serde(skip)]
    earliest_origins: Vec<String>,
    pub by: BTreeMap<Dimension, Vec<TrafficRow>>,
}

#[derive(Serialize)]
pub struct TrafficRow {
    pub key: String,
    #[serde(flatten)]
    pub usage: Usage,
    pub max_missed_bytes: u64,
}

impl TrafficReport {
    /// Returns the totals, and then a sentence for each cause of incomplete counts.
    pub fn list_notes(&self) -> Vec<String> {
        let totals = format!(
            "{} and {} in the last {} ({}).",
            format_count(self.total.responses, "response"),
            format_bytes(self.total.bytes),
            format_period(Duration::from_secs_f64(self.period_seconds)),
            self.format_mean_rate(self.total.bytes),
        );
        let mut names_by_cause = BTreeMap::<_, Vec<_>>::new();
        for (name, cause) in &self.incomplete_origins {
            if !self.earliest_origins.contains(name) {
                names_by_cause.entry(cause).or_default().push(&name[..]);
            }
        }
        let omissions = (names_by_cause.into_iter())
            .map(|(cause, names)| format!("Incomplete for {}: {cause}.", names.join(", ")));
        std::iter::once(totals).chain(omissions).collect()
    }

    pub fn list_rows(&self, dimension: Dimension) -> Vec<Row> {
        let create_row = |row: &TrafficRow| {
            let bytes = row.usage.bytes;
            let share = (self.total.bytes > 0).then(|| bytes as f64 / self.total.bytes as f64);
            let texts = [
                (dimension.get_heading(), escape_unprintable(&row.key)),
                ("Bytes", format_bytes(bytes)),
                ("Share", format_ratio(share)),
                ("Rate", self.format_mean_rate(bytes)),
                ("Responses", row.usage.responses.to_string()),
                ("Max error", format_bytes(row.max_missed_bytes)),
            ];
            let is_problem = false;
            Vec::from(texts.map(|(heading, text)| (heading, Cell { text, is_problem })))
        };
        (self.by.get(&dimension).into_iter().flatten())
            .map(create_row)
            .collect()
    }

    fn format_mean_rate(&self, bytes: u64) -> String {
        format_rate(bytes as f64 / self.period_seconds.max(1.0))
    }
}

fn format_bytes(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

fn format_period(period: Duration) -> String {
    match period.as_secs() {
        seconds @ ..120 => format!("{seconds} s"),
        _ => crate::format::format_duration(period),
    }
}

/// A client's text must neither control a terminal nor reorder the text around it.
fn escape_unprintable(text: &str) -> String {
    let escape = |character: char| match character {
        '"' | '\'' => character.to_string(),
        _ => character.escape_debug().to_string(),
    };
    text.chars().map(escape).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reply(address: &str, bytes: u64, covered_seconds: u64) -> OriginTraffic {
        let keys = TrafficKeys {
            archive: b"",
            path: b"/a",
            client_address: address.parse().unwrap(),
            agent: "\"é\x1b[2J\u{202e}\n".as_bytes(),
            mode: "split",
        };
        let (mut summary, responses) = (TrafficSummary::default(), 1);
        summary.add_usage(&keys, Usage { bytes, responses });
        OriginTraffic {
            members: Vec::new(),
            covered_period: Duration::from_secs(covered_seconds),
            summary: Some(summary),
        }
    }

    #[test]
    fn report_sums_origins_names_the_incomplete_ones_and_escapes_client_text() {
        let replies = [
            ("a", Ok(create_reply("::ffff:192.0.2.7", 3000, 60))),
            ("b", Ok(create_reply("2001:db8:1:2::3", 1000, 5))),
            ("c", Err("no reply".into())),
        ];
        let replies = replies.map(|(name, reply)| (name.to_owned(), reply));
        let site = SiteTraffic::from_replies(replies.into(), Duration::from_mins(1));
        let report = site.create_report(&Dimension::ALL, 10);
        assert_eq!(
            report.list_notes(),
            [
                "2 responses and 3.9 KiB in the last 60 s (0.5 kbps).",
                "Incomplete for b: it started 5 s ago.",
                "Incomplete for c: no reply."
            ]
        );
        let replies = [
            ("a", Ok(create_reply("192.0.2.7", 3000, 60))),
            ("b", Ok(create_reply("192.0.2.7", 1000, 58))),
            ("c", Err("no reply".into())),
            ("d", Err("no reply".into())),
        ];
        let replies = replies.map(|(name, reply)| (name.to_owned(), reply));
        let new_site = SiteTraffic::from_replies(replies.into(), Duration::from_hours(1));
        assert_eq!(
            new_site.create_report(&[], 10).list_notes()[1..],
            ["Incomplete for c, d: no reply."]
        );
        let list_keys = |dimension| {
            let rows = report.list_rows(dimension);
            Vec::from_iter(rows.iter().map(|row| row[0].1.text.clone()))
        };
        assert_eq!(
            list_keys(Dimension::Network),
            ["192.0.2.0/24", "2001:db8:1::/48"]
        );
        assert_eq!(list_keys(Dimension::Archive), ["-"]);
        assert_eq!(list_keys(Dimension::Agent), [r#""é\u{1b}[2J\u{202e}\n"#]);
    }
}
