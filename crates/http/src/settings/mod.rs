//! The site's replicated settings: roots per host name, and rules per location.

mod client;
mod location;
mod pattern;

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, ensure};
use serde::Deserialize;
use splitkey_catalog::state::{
    CatalogState, FormatVersion, MAX_DATE_LEAD, SettingsUpdate, UrlAction, UrlRule, UrlRules,
};

pub(super) use self::location::{OverflowTarget, Rules, join_redirect};
use self::{
    location::{Location, parse_base_url},
    pattern::Pattern,
};
use super::{
    Request,
    target::{Target, iterate_prefixes, parse_host, remove_dot_segments, split_authority},
};

/// Every worker compiles the patterns when the settings change.
const MAX_PATTERN_COUNT: usize = 1000;
/// A request compares its `User-Agent` with each table of the locations that match.
const MAX_CLIENT_TABLE_COUNT: usize = 1000;
/// As in browsers and wget.
const MAX_REDIRECT_COUNT: usize = 20;
/// Every worker parses the settings when they change.
const MAX_SETTINGS_LENGTH: usize = 1 << 20;
/// Every edge with a port for plain HTTP polls the table.
const MAX_PLAIN_HTTP_LENGTH: usize = 16 << 10;
/// Keeps a response head within one TLS record.
const MAX_FIELDS_LENGTH: usize = 8 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SettingsFile {
    #[serde(default)]
    roots: BTreeMap<String, String>,
    #[serde(default)]
    location: Vec<Location>,
    #[serde(default)]
    plain_http: BTreeMap<String, String>,
}

#[derive(Clone, Default)]
pub struct Settings {
    /// Host name to a catalog path without a trailing slash.
    roots: BTreeMap<String, String>,
    /// By `prefix` without a trailing slash, or by `path`. Later entries take precedence. Hashing each
    /// prefix of a path would take time quadratic in its length.
    locations: BTreeMap<Vec<u8>, Vec<Location>>,
    /// The locations with a `pattern`, in the order of the file and of `patterns`.
    pattern_locations: Vec<Location>,
    patterns: Vec<Pattern>,
    url_rules: UrlRules,
    /// Host name to the `http://` URL, without a trailing slash, to which edges redirect its plain HTTP.
    plain_http_servers: BTreeMap<String, String>,
}

/// Where a redirect leads.
pub(super) enum Destination {
    /// A host name and a decoded path of this site.
    Local((String, Vec<u8>)),
    External(String),
}

impl Settings {
    /// Parses and validates TOML. An error names the key and the cause.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        ensure!(
            text.len() <= MAX_SETTINGS_LENGTH,
            "the settings exceed 1 MiB"
        );
        let file: SettingsFile = toml::from_str(text)?;
        let mut settings = Self::default();
        for (host, root) in &file.roots {
            let entry = normalize_host(host).and_then(|host| Ok((host, normalize_root(root)?)));
            let (name, root) = entry.with_context(|| format!("key `roots.{host:?}`"))?;
            settings
                .url_rules
                .insert((Vec::new(), UrlRule::from_root(&name, &root)));
            ensure!(
                settings.roots.insert(name, root).is_none(),
                "key `roots`: host {host:?} is repeated"
            );
        }
        settings.plain_http_servers = parse_plain_http_servers(&file.plain_http)?;
        let client_tables = (file.location.iter()).flat_map(|location| &location.client);
        ensure!(
            client_tables.flatten().count() <= MAX_CLIENT_TABLE_COUNT,
            "the locations have more than {MAX_CLIENT_TABLE_COUNT} `client` tables"
        );
        let mut field_lengths = HashMap::new();
        let (mut globs, mut encoding_count) = (Vec::new(), 0);
        for (index, mut location) in file.location.into_iter().enumerate() {
            let describe_location = || format!("location {}", index + 1);
            let key = location.normalize().with_context(describe_location)?;
            for (name, value) in &location.headers {
                let length = field_lengths.entry(name.to_ascii_lowercase()).or_insert(0);
                *length = (name.len() + value.len() + 4).max(*length);
            }
            if let Some(rule) = location.create_encoding_rule(encoding_count) {
                settings.url_rules.insert((key.clone(), rule));
                encoding_count += 1;
            }
            if let Some(glob) = location.compile_pattern().with_context(describe_location)? {
                globs.push(glob);
                settings.pattern_locations.push(location);
            } else {
                settings.locations.entry(key).or_default().push(location);
            }
        }
        ensure!(
            globs.len() <= MAX_PATTERN_COUNT,
            "more than {MAX_PATTERN_COUNT} locations have a `pattern`"
        );
        settings.patterns = globs;
        ensure!(
            field_lengths.values().sum::<usize>() <= MAX_FIELDS_LENGTH,
            "the longest values of all headers exceed 8 KiB together"
        );
        for (key, locations) in &mut settings.locations {
            locations.sort_by_key(|location| (location.path.is_some(), location.host.is_some()));
            // Of the redirects with the same scope, only the last is in force.
            let redirects = BTreeMap::from_iter(locations.iter().filter_map(|location| {
                let rule =
                    location.create_url_rule(UrlAction::Redirect(location.redirect.clone()?));
                Some(((&location.host, rule.is_exact), (key.clone(), rule)))
            }));
            settings.url_rules.extend(redirects.into_values());
        }
        Ok(settings)
    }

    /// Validates `text`, and returns the update that replaces the settings of `state` with it at the
    /// Unix time `time`.
    pub fn create_update(
        state: &CatalogState,
        text: &str,
        time: u64,
    ) -> anyhow::Result<SettingsUpdate> {
        Ok(SettingsUpdate {
            text: text.into(),
            rules: Self::parse(text)?.url_rules,
            previous_rules: Self::parse(state.get_site_settings())
                .unwrap_or_default()
                .url_rules,
            time,
            max_date: time + MAX_DATE_LEAD,
        })
    }

    /// Returns the first catalog format whose origins can all parse these settings.
    pub fn get_required_format(&self) -> FormatVersion {
        let own_format = match self.plain_http_servers.is_empty() {
            true => FormatVersion::SECOND,
            false => FormatVersion::SEVENTH,
        };
        (self.iterate_locations().map(Location::get_required_format)).fold(own_format, Ord::max)
    }

    /// Returns the roots by host name.
    pub fn into_roots(self) -> BTreeMap<String, String> {
        self.roots
    }

    pub fn into_plain_http_servers(self) -> BTreeMap<String, String> {
        self.plain_http_servers
    }

    fn iterate_locations(&self) -> impl Iterator<Item = &Location> {
        (self.locations.values().flatten()).chain(&self.pattern_locations)
    }

    /// Returns the catalog path of the `/` of `host`, without a trailing slash.
    pub(super) fn get_root(&self, host: &str) -> &str {
        self.roots.get(host).map_or("", String::as_str)
    }

    pub(super) fn has_locations(&self) -> bool {
        !self.locations.is_empty() || !self.pattern_locations.is_empty()
    }

    /// Applies the locations that match the normalized `path`: prefixes from the shortest, then
    /// patterns, then exact paths.
    pub(super) fn find_rules(&self, host: &str, path: &[u8]) -> Rules<'_> {
        let mut rules = Rules::default();
        if !self.has_locations() {
            return rules;
        }
        let find_locations = |key: &[u8], is_exact: bool| {
            let locations = self.locations.get(key).into_iter().flatten();
            locations.filter(move |location| location.path.is_some() == is_exact)
        };
        let prefix_matches = iterate_prefixes(path).flat_map(|(prefix, rest)| {
            find_locations(prefix, false).map(move |location| (location, rest))
        });
        let text = String::from_utf8_lossy(path);
        let whole_matches = (self.patterns.iter().zip(&self.pattern_locations))
            .filter_map(|(pattern, location)| pattern.is_match(&text).then_some(location))
            .chain(find_locations(path, true));
        (prefix_matches.chain(whole_matches.map(|location| (location, &[][..]))))
            .filter(|(location, _)| location.matches_host(host))
            .for_each(|(location, rest)| location.apply(rest, &mut rules));
        rules
    }

    /// Classifies the `url` of a redirect on `host`. A URL with a host name is local if that is `host`,
    /// has a root, or is the authority at which `request` has reached this site.
    pub(super) fn parse_destination(
        &self,
        request: &Request,
        host: &str,
        url: String,
    ) -> Destination {
        let target = url.split('#').next().unwrap_or_default();
        let local_host = match split_authority(target) {
            None => Some(host.into()),
            Some((authority, _)) => parse_host(authority.as_bytes()).filter(|name| {
                target.starts_with("https://")
                    && (authority == host
                        || authority.as_bytes().eq_ignore_ascii_case(request.authority)
                        || self.roots.contains_key(&**name))
            }),
        };
        match local_host.zip(Target::parse(target).ok()) {
            Some((host, target)) => Destination::Local((host.into(), target.path)),
            None => Destination::External(url),
        }
    }

    /// Returns where a client ends after a redirect to `destination`.
    pub(super) fn follow_redirects(
        &self,
        request: &Request,
        mut destination: Destination,
    ) -> Destination {
        for _ in 0..MAX_REDIRECT_COUNT {
            let Destination::Local((host, path)) = &destination else {
                break;
            };
            let Some((_, url)) = self.find_rules(host, path).redirect else {
                break;
            };
            destination = self.parse_destination(request, host, url);
        }
        destination
    }
}

fn parse_plain_http_servers(
    table: &BTreeMap<String, String>,
) -> anyhow::Result<BTreeMap<String, String>> {
    ensure!(
        (table.iter())
            .map(|(host, url)| host.len() + url.len())
            .sum::<usize>()
            <= MAX_PLAIN_HTTP_LENGTH,
        "key `plain_http`: the host names and URLs exceed 16 KiB together"
    );
    let mut servers = BTreeMap::new();
    for (host, url) in table {
        let name = normalize_host(host).context("key `plain_http`")?;
        ensure!(
            servers
                .insert(name, url.trim_end_matches('/').to_owned())
                .is_none(),
            "key `plain_http`: host {host:?} is repeated"
        );
    }
    for (host, url) in &servers {
        let uri =
            parse_base_url(url, "http").with_context(|| format!("key `plain_http.{host:?}`"))?;
        let target_host = normalize_host(uri.host().unwrap_or_default());
        ensure!(
            uri.port_u16().is_some_and(|port| port != 80)
                || !target_host.is_ok_and(|name| servers.contains_key(&name)),
            "key `plain_http.{host:?}`: {url:?} leads back to the edges; expected a host name of the plain server"
        );
    }
    Ok(servers)
}

fn normalize_host(host: &str) -> anyhow::Result<String> {
    let name = parse_host(host.as_bytes())
        .filter(|name| name.len() == host.trim_end_matches('.').len() && !name.contains('*'));
    let name =
        name.with_context(|| format!("{host:?} is not an ASCII host name without a port"))?;
    Ok(name.into_owned())
}

fn normalize_root(root: &str) -> anyhow::Result<String> {
    let normalized = remove_dot_segments(root.as_bytes()).filter(|_| root.starts_with('/'));
    let normalized = normalized.with_context(|| format!("{root:?} is not an absolute path"))?;
    Ok(String::from_utf8(normalized)?.trim_end_matches('/').into())
}
