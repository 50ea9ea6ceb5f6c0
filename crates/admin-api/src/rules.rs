//! The site's rules for clients: their TOML text, and which of them applies to a request.

use std::{collections::HashSet, net::IpAddr, sync::Arc};

use aho_corasick::AhoCorasick;
use anyhow::{Context, ensure};
use bytesize::ByteSize;
use serde::Deserialize;
use splitkey_link::{deserialize_size, validate_name};
use splitkey_network::{IpNet, NetworkSet, parse_network};

/// Each worker parses the text, and tries the rules in turn.
pub const MAX_RULES_LENGTH: usize = 256 << 10;
const MAX_RULE_COUNT: usize = 100;
const MAX_MESSAGE_LENGTH: usize = 1024;
/// A paced body advances by whole TLS records.
const MIN_BYTES_PER_SECOND: u64 = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RulesFile {
    #[serde(default)]
    rule: Vec<RuleTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RuleTable {
    name: String,
    networks: Option<Vec<String>>,
    user_agents: Option<Vec<String>>,
    paths: Option<Vec<String>>,
    action: ActionName,
    #[serde(default, deserialize_with = "deserialize_size")]
    bytes_per_second: Option<ByteSize>,
    #[serde(default, deserialize_with = "deserialize_size")]
    bytes_per_day: Option<ByteSize>,
    per: Option<Scope>,
    message: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum ActionName {
    Allow,
    Deny,
    Limit,
}

/// The clients that share one allowance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// An IPv4 address, or an IPv6 /64.
    #[default]
    Address,
    /// A /24 or a /48.
    Network,
    /// All that the rule matches.
    Rule,
}

impl Scope {
    /// Returns the address under which the usage of `client` is counted.
    pub fn truncate_address(self, client: IpAddr) -> IpAddr {
        let client = client.to_canonical();
        let prefix_length = match (self, client) {
            (Self::Rule, _) => return [0; 4].into(),
            (Self::Address, IpAddr::V4(_)) => 32,
            (Self::Address, IpAddr::V6(_)) => 64,
            (Self::Network, IpAddr::V4(_)) => 24,
            (Self::Network, IpAddr::V6(_)) => 48,
        };
        IpNet::new_assert(client, prefix_length).network()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit {
    pub bytes_per_second: Option<u64>,
    pub bytes_per_day: Option<u64>,
    pub scope: Scope,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Allow,
    Deny,
    Limit(Limit),
}

/// A condition of `None` holds for every request.
pub struct Rule {
    pub name: Arc<str>,
    pub action: Action,
    pub message: Option<String>,
    networks: Option<NetworkSet>,
    user_agents: Option<UserAgents>,
    /// Without a final slash.
    paths: Option<Vec<String>>,
}

struct UserAgents {
    substrings: AhoCorasick,
    /// An empty pattern stands for a request without the field.
    matches_absent: bool,
}

#[derive(Default)]
pub struct Rules(Vec<Rule>);

impl Rules {
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        ensure!(
            text.len() <= MAX_RULES_LENGTH,
            "the rules exceed {} KiB; `splitkey block --file` takes long lists of networks",
            MAX_RULES_LENGTH >> 10
        );
        let tables = toml::from_str::<RulesFile>(text)?.rule;
        ensure!(
            tables.len() <= MAX_RULE_COUNT,
            "there are {} rules, and the limit is {MAX_RULE_COUNT}",
            tables.len()
        );
        let mut names = HashSet::new();
        let parse_rule = |table: RuleTable| {
            let name = table.name.clone();
            ensure!(
                names.insert(name.clone()),
                "two rules have the name {name:?}"
            );
            Rule::from_table(table).with_context(|| format!("rule {name:?}"))
        };
        Ok(Self(
            tables
                .into_iter()
                .map(parse_rule)
                .collect::<Result<_, _>>()?,
        ))
    }

    pub fn count_rules(&self) -> usize {
        self.0.len()
    }

    /// Returns the rules that apply to the normalized catalog path `path`, each once: the first whose
    /// conditions all hold, and the same for each of `symlink_steps` if that rule has `paths`.
    #[inline]
    pub fn find_rules(
        &self,
        client: IpAddr,
        user_agent: &[u8],
        path: &[u8],
        symlink_steps: &[Vec<u8>],
    ) -> Vec<&Rule> {
        let mut rules = Vec::from_iter(self.find_first_rule(client, user_agent, path));
        for step in symlink_steps {
            if let Some(rule) = self.find_first_rule(client, user_agent, step)
                && rule.paths.is_some()
                && rules.iter().all(|other| other.name != rule.name)
            {
                rules.push(rule);
            }
        }
        rules
    }

    #[inline]
    fn find_first_rule(&self, client: IpAddr, user_agent: &[u8], path: &[u8]) -> Option<&Rule> {
        let contains_path =
            |prefix: &String| matches!(path.strip_prefix(prefix.as_bytes()), Some([] | [b'/', ..]));
        self.0.iter().find(|rule| {
            (rule.paths.as_ref()).is_none_or(|paths| paths.iter().any(contains_path))
                && (rule.networks.as_ref()).is_none_or(|networks| networks.contains(client))
                && (rule.user_agents.as_ref()).is_none_or(|agents| match user_agent {
                    [] => agents.matches_absent,
                    _ => agents.substrings.is_match(user_agent),
                })
        })
    }
}

impl Rule {
    fn from_table(table: RuleTable) -> anyhow::Result<Self> {
        validate_name(&table.name)?;
        for (key, values) in [
            ("networks", &table.networks),
            ("user_agents", &table.user_agents),
            ("paths", &table.paths),
        ] {
            ensure!(
                values.as_ref().is_none_or(|values| !values.is_empty()),
                "key `{key}` is empty; to match every request, remove it"
            );
        }
        ensure!(
            (table.message.as_ref()).is_none_or(|text| text.len() <= MAX_MESSAGE_LENGTH),
            "key `message` exceeds {MAX_MESSAGE_LENGTH} bytes"
        );
        let parse_networks = |texts: &Vec<String>| {
            texts
                .iter()
                .map(|text| parse_network(text.trim()))
                .collect::<Result<_, _>>()
        };
        let parse_paths = |texts: &Vec<String>| {
            texts
                .iter()
                .map(|text| parse_path(text))
                .collect::<Result<_, _>>()
        };
        Ok(Self {
            action: parse_action(&table)?,
            networks: (table.networks.as_ref().map(parse_networks).transpose())
                .context("key `networks`")?,
            user_agents: (table
                .user_agents
                .as_deref()
                .map(parse_user_agents)
                .transpose())
            .context("key `user_agents`")?,
            paths: (table.paths.as_ref().map(parse_paths).transpose()).context("key `paths`")?,
            name: table.name.into(),
            message: table.message,
        })
    }
}

fn parse_action(table: &RuleTable) -> anyhow::Result<Action> {
    let limit = Limit {
        bytes_per_second: table.bytes_per_second.map(|size| size.as_u64()),
        bytes_per_day: table.bytes_per_day.map(|size| size.as_u64()),
        scope: table.per.unwrap_or_default(),
    };
    let has_limit = limit.bytes_per_second.or(limit.bytes_per_day).is_some();
    ensure!(
        table.action == ActionName::Limit || !has_limit && table.per.is_none(),
        "keys `bytes_per_second`, `bytes_per_day` and `per` need action = \"limit\""
    );
    ensure!(
        table.action != ActionName::Limit || has_limit,
        "action = \"limit\" needs key `bytes_per_second` or `bytes_per_day`"
    );
    ensure!(
        (limit.bytes_per_second).is_none_or(|rate| rate >= MIN_BYTES_PER_SECOND),
        "key `bytes_per_second` is below {MIN_BYTES_PER_SECOND} bytes"
    );
    ensure!(
        limit.bytes_per_day != Some(0),
        "key `bytes_per_day` is 0; to refuse every request, set action = \"deny\""
    );
    Ok(match table.action {
        ActionName::Allow => Action::Allow,
        ActionName::Deny => Action::Deny,
        ActionName::Limit => Action::Limit(limit),
    })
}

fn parse_user_agents(patterns: &[String]) -> anyhow::Result<UserAgents> {
    if let Some(pattern) =
        (patterns.iter()).find(|pattern| pattern.starts_with('^') || pattern.contains('*'))
    {
        anyhow::bail!(
            "{pattern:?} has a wildcard; expected plain text, which matches anywhere in the field"
        );
    }
    let substrings = patterns.iter().filter(|pattern| !pattern.is_empty());
    Ok(UserAgents {
        substrings: (AhoCorasick::builder().ascii_case_insensitive(true)).build(substrings)?,
        matches_absent: patterns.iter().any(String::is_empty),
    })
}

fn parse_path(text: &str) -> anyhow::Result<String> {
    let path = text.strip_suffix('/').unwrap_or(text);
    ensure!(
        text.starts_with('/')
            && !text.contains('*')
            && (path.split('/').skip(1)).all(|name| !matches!(name, "" | "." | "..")),
        "{text:?} is not an absolute path without wildcards, such as \"/debian/pool\""
    );
    Ok(path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join_names(rules: &[&Rule]) -> String {
        Vec::from_iter(rules.iter().map(|rule| &*rule.name)).join(" ")
    }

    #[test]
    fn first_rule_whose_conditions_all_hold_applies() {
        let text = "\u{feff}[[rule]]\r\nname = 'office'\r\naction = 'allow'\r\nnetworks = ['192.0.2.0/24']
            [[rule]]\nname = 'bots'\naction = 'deny'\nuser_agents = ['bot/', '']\npaths = ['/iso/', '/a b']
            [[rule]]\nname = 'rest'\naction = 'limit'\npaths = ['/']\nbytes_per_day = '1 GB'";
        let rules = Rules::parse(text).unwrap();
        for (client, agent, path, expected) in [
            ("::ffff:192.0.2.7", "Bot/1", "/iso/a", "office"),
            ("192.0.3.7", "A (GPTBOT/1)", "/iso/a", "bots"),
            ("192.0.3.7", "", "/a b", "bots"),
            ("192.0.3.7", "Bot/1", "/isolinux", "rest"),
            ("192.0.3.7", "curl", "/iso/", "rest"),
        ] {
            let found = rules.find_rules(
                client.parse().unwrap(),
                agent.as_bytes(),
                path.as_bytes(),
                &[],
            );
            assert_eq!(join_names(&found), expected, "{client} {agent} {path}");
        }
    }

    #[test]
    fn rule_that_would_not_do_what_it_says_is_refused() {
        for (keys, expected) in [
            ("action = 'deny'\nnetworks = []", "key `networks` is empty"),
            (
                "action = 'deny'\nnetwork = ['::1']",
                "unknown field `network`",
            ),
            (
                "action = 'deny'\nnetworks = ['10.0.0.1/8']",
                "has host bits set",
            ),
            ("action = 'deny'\npaths = ['*.iso']", "not an absolute path"),
            ("action = 'deny'\nuser_agents = ['*bot*']", "has a wildcard"),
            (
                "action = 'deny'\nbytes_per_day = '1 GB'",
                "need action = \"limit\"",
            ),
            ("action = 'limit'", "needs key"),
            (
                "action = 'limit'\nbytes_per_second = '8 Mb'",
                "may mean bits",
            ),
            ("action = 'limit'\nbytes_per_second = '1 kB'", "is below"),
            (
                "action = 'deny'\n[[rule]]\nname = 'a'\naction = 'deny'",
                "two rules",
            ),
        ] {
            let error = Rules::parse(&format!("[[rule]]\nname = 'a'\n{keys}"))
                .err()
                .unwrap();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }

    #[test]
    fn symlink_adds_the_rules_of_its_steps_that_have_paths() {
        let rules = Rules::parse(
            r#"rule = [
                { name = "readme", action = "allow", paths = ["/secret/README"] },
                { name = "images", action = "limit", bytes_per_second = "1MB", paths = ["/images"] },
                { name = "wide", action = "limit", bytes_per_second = "9MB", paths = ["/wide"] },
                { name = "secret", action = "deny", paths = ["/secret"] },
                { name = "public", action = "allow", paths = ["/public"] },
                { name = "rest", action = "deny" },
            ]"#,
        )
        .unwrap();
        for (path, steps, expected_names) in [
            ("/public/a", ["/public/a", "/secret/a"], "public secret"),
            (
                "/public/a",
                ["/images/a", "/secret/a"],
                "public images secret",
            ),
            ("/public/a", ["/public/a", "/images/a"], "public images"),
            (
                "/public/a",
                ["/public/a", "/secret/README"],
                "public readme",
            ),
            ("/public/a", ["/public/a", "/pool/a"], "public"),
            ("/secret/a", ["/secret/a", "/images/a"], "secret images"),
            ("/images/a", ["/images/a", "/secret/a"], "images secret"),
            ("/images/a", ["/images/a", "/wide/a"], "images wide"),
            ("/wide/a", ["/wide/a", "/images/a"], "wide images"),
        ] {
            let steps = steps.map(Vec::from);
            let found = rules.find_rules([127, 0, 0, 1].into(), b"", path.as_bytes(), &steps);
            assert_eq!(join_names(&found), expected_names, "{path} by {steps:?}");
        }
    }
}
