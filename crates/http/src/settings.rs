//! The site's replicated settings: roots per host name, and rules per location.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use http::{HeaderName, HeaderValue, StatusCode, Uri};
use percent_encoding::percent_encode;
use serde::Deserialize;

use super::target::{Target, URL_ESCAPES, parse_host, remove_dot_segments};

/// Every worker parses the settings when they change.
const MAX_SETTINGS_LENGTH: usize = 1 << 20;
/// Keeps a response head within one TLS record.
const MAX_FIELDS_LENGTH: usize = 8 << 10;
/// Fields on which framing, validation or the resume guard depend.
const RESERVED_FIELDS: [&str; 14] = [
    "accept-ranges",
    "connection",
    "content-encoding",
    "content-length",
    "content-range",
    "content-type",
    "date",
    "digest",
    "etag",
    "last-modified",
    "location",
    "retry-after",
    "splitkey-body",
    "transfer-encoding",
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SettingsFile {
    #[serde(default)]
    roots: BTreeMap<String, String>,
    #[serde(default)]
    location: Vec<Location>,
}

/// A `[[location]]` table.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct Location {
    host: Option<String>,
    prefix: Option<String>,
    path: Option<String>,
    redirect: Option<String>,
    redirect_status: Option<u16>,
    #[serde(default)]
    headers: BTreeMap<String, String>,
    index: Option<bool>,
    listings: Option<bool>,
    #[serde(default, with = "humantime_serde")]
    resume_guard: Option<Duration>,
}

#[derive(Clone, Default)]
pub struct Settings {
    /// Host name to a catalog path without a trailing slash.
    roots: BTreeMap<String, String>,
    /// By `prefix` without a trailing slash, or by `path`. Later entries take precedence.
    locations: HashMap<Vec<u8>, Vec<Location>>,
}

/// The result of all locations that match a request.
#[derive(Default)]
pub(super) struct Rules<'a> {
    pub redirect: Option<(StatusCode, String)>,
    pub fields: Vec<(&'a str, &'a str)>,
    pub index: Option<bool>,
    pub listings: Option<bool>,
    /// How long after a path's last change the resume guard applies. `None` is for ever.
    pub resume_guard: Option<Duration>,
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
            ensure!(
                settings.roots.insert(name, root).is_none(),
                "key `roots`: host {host:?} is repeated"
            );
        }
        let mut field_lengths = HashMap::new();
        for (index, mut location) in file.location.into_iter().enumerate() {
            let key = (location.normalize()).with_context(|| format!("location {}", index + 1))?;
            for (name, value) in &location.headers {
                let length = field_lengths.entry(name.to_ascii_lowercase()).or_insert(0);
                *length = (name.len() + value.len() + 4).max(*length);
            }
            settings.locations.entry(key).or_default().push(location);
        }
        ensure!(
            field_lengths.values().sum::<usize>() <= MAX_FIELDS_LENGTH,
            "the longest values of all headers exceed 8 KiB together"
        );
        for locations in settings.locations.values_mut() {
            locations.sort_by_key(|location| (location.path.is_some(), location.host.is_some()));
        }
        Ok(settings)
    }

    /// Maps host names to catalog paths. The catalog's root is the empty string.
    pub fn get_roots(&self) -> &BTreeMap<String, String> {
        &self.roots
    }

    pub(super) fn has_locations(&self) -> bool {
        !self.locations.is_empty()
    }

    /// Applies the locations that match the normalized `path`, from the least to the most specific.
    pub(super) fn find_rules(&self, host: &str, path: &[u8]) -> Rules<'_> {
        let mut rules = Rules::default();
        if !self.has_locations() {
            return rules;
        }
        let key_lengths =
            (0..=path.len()).filter(|&index| matches!(path.get(index), None | Some(b'/')));
        for (key, rest) in key_lengths.map(|length| path.split_at(length)) {
            for location in self.locations.get(key).into_iter().flatten() {
                if location.host.as_ref().is_none_or(|name| name == host)
                    && (location.path.is_none() || rest.is_empty())
                {
                    location.apply(rest, &mut rules);
                }
            }
        }
        rules
    }
}

impl Location {
    /// Validates the table and returns its key in `Settings::locations`.
    fn normalize(&mut self) -> anyhow::Result<Vec<u8>> {
        let key = match (&self.prefix, &self.path) {
            (Some(prefix), None) => {
                let mut key = decode_url_path(prefix).context("key `prefix`")?;
                key.pop_if(|byte| *byte == b'/');
                key
            }
            (None, Some(path)) => decode_url_path(path).context("key `path`")?,
            _ => bail!("expected exactly one of the keys `prefix` and `path`"),
        };
        self.host = (self.host.as_deref().map(normalize_host).transpose()).context("key `host`")?;
        if let Some(target) = &self.redirect {
            let is_url = target.starts_with("https://") || target.starts_with("http://");
            ensure!(
                (is_url || (target.starts_with('/') && !target.starts_with("//")))
                    && target.is_ascii()
                    && target.parse::<Uri>().is_ok(),
                "key `redirect`: {target:?} is neither a percent-encoded absolute path nor a URL"
            );
            ensure!(
                self.path.is_some() || !target.contains(['?', '#']),
                "key `redirect`: the rest of the path cannot be appended to {target:?}; use `path`"
            );
        }
        ensure!(
            self.redirect_status.is_none_or(|status| {
                self.redirect.is_some() && [301, 302, 303, 307, 308].contains(&status)
            }),
            "key `redirect_status`: expected 301, 302, 303, 307 or 308, together with `redirect`"
        );
        let mut field_names = HashSet::new();
        for (name, value) in &self.headers {
            let parsed_name = HeaderName::try_from(name)
                .with_context(|| format!("key `headers`: field name {name:?}"))?;
            ensure!(
                !RESERVED_FIELDS.contains(&parsed_name.as_str()),
                "key `headers`: only the origin may set {name}"
            );
            ensure!(
                field_names.insert(parsed_name),
                "key `headers`: field name {name} is repeated in another case"
            );
            ensure!(
                HeaderValue::from_str(value).is_ok(),
                "key `headers.{name}`: {value:?} has a character that is not printable ASCII"
            );
        }
        Ok(key)
    }

    /// `rest` is the part of the path after the key.
    fn apply<'a>(&'a self, rest: &[u8], rules: &mut Rules<'a>) {
        if let Some(target) = &self.redirect {
            let status = (self
                .redirect_status
                .and_then(|status| status.try_into().ok()))
            .unwrap_or(StatusCode::MOVED_PERMANENTLY);
            let url = match rest {
                [] => target.clone(),
                _ => format!(
                    "{}{}",
                    target.trim_end_matches('/'),
                    percent_encode(rest, URL_ESCAPES)
                ),
            };
            rules.redirect = Some((status, url));
        }
        for (name, value) in &self.headers {
            rules
                .fields
                .retain(|(other, _)| !other.eq_ignore_ascii_case(name));
            if !value.is_empty() {
                rules.fields.push((name, value));
            }
        }
        rules.index = self.index.or(rules.index);
        rules.listings = self.listings.or(rules.listings);
        rules.resume_guard = self.resume_guard.or(rules.resume_guard);
    }
}

fn normalize_host(host: &str) -> anyhow::Result<String> {
    let name = parse_host(host.as_bytes())
        .filter(|name| name.len() == host.trim_end_matches('.').len() && !name.contains('*'));
    let name =
        name.with_context(|| format!("{host:?} is not an ASCII host name without a port"))?;
    Ok(name.into_owned())
}

/// Normalizes `path` like a request's target, so that a path copied from a URL matches.
fn decode_url_path(path: &str) -> anyhow::Result<Vec<u8>> {
    ensure!(path.starts_with('/'), "{path:?} is not an absolute path");
    ensure!(
        !path.contains(['*', '?']),
        "{path:?}: wildcards and queries are not supported; write a literal * as %2A and ? as %3F"
    );
    let target = Target::parse(path).map_err(|cause| anyhow!("{path:?}: {cause}"))?;
    Ok(target.path)
}

fn normalize_root(root: &str) -> anyhow::Result<String> {
    let normalized = remove_dot_segments(root.as_bytes()).filter(|_| root.starts_with('/'));
    let normalized = normalized.with_context(|| format!("{root:?} is not an absolute path"))?;
    Ok(String::from_utf8(normalized)?.trim_end_matches('/').into())
}
