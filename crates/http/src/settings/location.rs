//! One `[[location]]` table: its validation and its effect.

use std::{
    collections::{BTreeMap, HashSet},
    sync::LazyLock,
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use http::{HeaderName, HeaderValue, StatusCode, Uri};
use percent_encoding::percent_encode;
use serde::Deserialize;
use splitkey_catalog::state::{FormatVersion, UrlAction, UrlRule};

use super::{client::ClientOverride, normalize_host, pattern::Pattern};
use crate::target::{Target, URL_ESCAPES};

/// Each name costs a catalog lookup for each request of a directory.
const MAX_INDEX_NAME_COUNT: usize = 16;
pub(super) const GLOB_CHARACTERS: [char; 7] = ['*', '?', '[', ']', '{', '}', '\\'];
/// Fields on which framing, validation or the resume guard depend.
const RESERVED_FIELDS: [&str; 12] = [
    "accept-ranges",
    "connection",
    "content-length",
    "content-range",
    "date",
    "digest",
    "etag",
    "last-modified",
    "location",
    "retry-after",
    "splitkey-body",
    "transfer-encoding",
];

/// A `[[location]]` table.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Location {
    pub host: Option<String>,
    prefix: Option<String>,
    pub path: Option<String>,
    pattern: Option<String>,
    pub redirect: Option<String>,
    redirect_status: Option<u16>,
    overflow_redirect: Option<String>,
    #[serde(default)]
    pub headers: BTreeMap<String, String>,
    index: Option<Index>,
    listings: Option<bool>,
    #[serde(default, with = "humantime_serde")]
    resume_guard: Option<Duration>,
    oci_manifests: Option<bool>,
    pub client: Option<Vec<ClientOverride>>,
}

#[derive(Clone, Deserialize)]
#[serde(
    untagged,
    expecting = "expected true, false, a file name or a list of file names"
)]
enum Index {
    Enabled(bool),
    Name(String),
    Names(Vec<String>),
}

impl Index {
    fn get_names(&self) -> &[String] {
        static DEFAULT_NAMES: LazyLock<[String; 1]> = LazyLock::new(|| ["index.html".into()]);
        match self {
            Self::Enabled(true) => &*DEFAULT_NAMES,
            Self::Enabled(false) => &[],
            Self::Name(name) => std::slice::from_ref(name),
            Self::Names(names) => names,
        }
    }
}

/// A location's `overflow_redirect`.
#[derive(Clone, Copy)]
pub(crate) struct OverflowTarget<'a> {
    pub url: &'a str,
    /// The length of the path after the location's prefix.
    pub rest_length: usize,
}

/// The result of all locations that match a request.
#[derive(Default)]
pub(crate) struct Rules<'a> {
    pub redirect: Option<(StatusCode, String)>,
    pub overflow_target: Option<OverflowTarget<'a>>,
    pub fields: Vec<(&'a str, &'a str)>,
    /// These two describe a file, so they are not among `fields`, which every status gets.
    pub content_type: Option<&'a str>,
    pub content_encoding: Option<&'a str>,
    /// A `path` location has set the field.
    pub has_exact_content_type: bool,
    pub has_exact_content_encoding: bool,
    index: Option<&'a Index>,
    pub listings: Option<bool>,
    /// How long after a path's last change the resume guard applies. `None` is for ever.
    pub resume_guard: Option<Duration>,
    /// A file's `Content-Type` comes from its content.
    pub has_oci_manifests: bool,
    /// The `client` tables of each location. Later ones take precedence.
    pub client_overrides: Vec<&'a [ClientOverride]>,
}

impl Rules<'_> {
    pub fn get_index_names(&self) -> &[String] {
        self.index.unwrap_or(&Index::Enabled(true)).get_names()
    }
}

impl Location {
    /// Validates the table and returns the decoded path at or below which it matches.
    pub fn normalize(&mut self) -> anyhow::Result<Vec<u8>> {
        let key = match (&self.prefix, &self.path, &mut self.pattern) {
            (Some(prefix), None, None) => {
                let mut key = decode_url_path(prefix).context("key `prefix`")?;
                key.pop_if(|byte| *byte == b'/');
                key
            }
            (None, Some(path), None) => decode_url_path(path).context("key `path`")?,
            (None, None, Some(pattern)) => {
                ensure!(
                    pattern.starts_with('/'),
                    "key `pattern`: {pattern:?} is not an absolute path; \"/**/{pattern}\" matches in every directory"
                );
                ensure!(
                    self.redirect.is_none(),
                    "key `redirect`: expected `prefix` or `path`, not `pattern`"
                );
                let decoded = decode_url_path(&pattern.replace('*', "%2A").replace('?', "%3F"));
                *pattern = (decoded.and_then(|path| Ok(String::from_utf8(path)?)))
                    .context("key `pattern`")?;
                let literal_start = pattern.split(GLOB_CHARACTERS).next().unwrap_or_default();
                pattern[..literal_start.rfind('/').unwrap_or(0)].into()
            }
            _ => bail!("expected exactly one of the keys `prefix`, `pattern` and `path`"),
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
        if let Some(url) = &self.overflow_redirect {
            ensure!(
                self.prefix.is_some(),
                "key `overflow_redirect`: expected a location with `prefix`"
            );
            parse_base_url(url, "https").context("key `overflow_redirect`")?;
        }
        let mut field_names = HashSet::new();
        for (name, value) in &self.headers {
            let parsed_name = HeaderName::try_from(name)
                .with_context(|| format!("key `headers`: field name {name:?}"))?;
            ensure!(
                !RESERVED_FIELDS.contains(&parsed_name.as_str()),
                "key `headers`: only the origin may set {name}"
            );
            let is_token = value
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
            ensure!(
                parsed_name != "content-encoding" || is_token,
                "key `headers.{name}`: {value:?} is not one content coding, such as \"gzip\""
            );
            ensure!(
                parsed_name != "content-type" || value.is_empty() || value.contains('/'),
                "key `headers.{name}`: {value:?} is not a media type"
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
        let index_names = self.index.as_ref().map_or(&[][..], Index::get_names);
        ensure!(
            index_names.len() <= MAX_INDEX_NAME_COUNT,
            "key `index`: expected at most {MAX_INDEX_NAME_COUNT} names"
        );
        for name in index_names {
            ensure!(
                !matches!(&**name, "" | "." | "..") && !name.contains(['/', ' ', ',', '*', '\0']),
                "key `index`: {name:?} is not one file name; write a list as [\"index.html\", \"index.json\"]"
            );
        }
        Ok(key)
    }

    pub fn compile_pattern(&self) -> anyhow::Result<Option<Pattern>> {
        (self.pattern.as_deref().map(Pattern::compile).transpose()).context("key `pattern`")
    }

    /// Returns the first catalog format whose origins can all parse this table.
    pub fn get_required_format(&self) -> FormatVersion {
        let is_content_field = |name: &String| {
            matches!(
                &*name.to_ascii_lowercase(),
                "content-type" | "content-encoding"
            )
        };
        if self.overflow_redirect.is_some() || self.oci_manifests.is_some() || self.client.is_some()
        {
            (self.client.iter().flatten())
                .map(ClientOverride::get_required_format)
                .fold(FormatVersion::SEVENTH, Ord::max)
        } else if self.pattern.is_some()
            || matches!(self.index, Some(Index::Name(_) | Index::Names(_)))
            || self.headers.keys().any(is_content_field)
        {
            FormatVersion::THIRD
        } else {
            FormatVersion::SECOND
        }
    }

    pub fn matches_host(&self, host: &str) -> bool {
        self.host.as_ref().is_none_or(|name| name == host)
    }

    pub fn create_url_rule(&self, action: UrlAction) -> UrlRule {
        UrlRule {
            host: self.host.clone(),
            is_exact: self.path.is_some(),
            action,
        }
    }

    /// `earlier_count` counts the earlier tables with `Content-Encoding`, over which this one wins.
    pub fn create_encoding_rule(&self, earlier_count: usize) -> Option<UrlRule> {
        let mut headers = self.headers.iter();
        let (_, encoding) =
            headers.find(|(name, _)| name.eq_ignore_ascii_case("content-encoding"))?;
        let pattern = self.pattern.as_deref().unwrap_or_default();
        Some(self.create_url_rule(UrlAction::Encoding {
            suffix: pattern.rsplit(GLOB_CHARACTERS).next()?.into(),
            definition: format!("{earlier_count} {encoding} {pattern}"),
        }))
    }

    /// `rest` is the part of the path after the key.
    pub fn apply<'a>(&'a self, rest: &[u8], rules: &mut Rules<'a>) {
        if let Some(target) = &self.redirect {
            let status = (self
                .redirect_status
                .and_then(|status| status.try_into().ok()))
            .unwrap_or(StatusCode::MOVED_PERMANENTLY);
            rules.redirect = Some((status, join_redirect(target, rest)));
        }
        if let Some(url) = &self.overflow_redirect {
            let rest_length = rest.len();
            rules.overflow_target = Some(OverflowTarget { url, rest_length });
        }
        for (name, value) in &self.headers {
            let value = Some(&**value).filter(|value| !value.is_empty());
            if name.eq_ignore_ascii_case("content-type") {
                rules.content_type = value;
                rules.has_exact_content_type |= self.path.is_some();
            } else if name.eq_ignore_ascii_case("content-encoding") {
                rules.content_encoding = value;
                rules.has_exact_content_encoding |= self.path.is_some();
            } else {
                rules
                    .fields
                    .retain(|(other, _)| !other.eq_ignore_ascii_case(name));
                rules.fields.extend(value.map(|value| (&**name, value)));
            }
        }
        rules.index = self.index.as_ref().or(rules.index);
        rules.listings = self.listings.or(rules.listings);
        rules.resume_guard = self.resume_guard.or(rules.resume_guard);
        rules.has_oci_manifests = self.oci_manifests.unwrap_or(rules.has_oci_manifests);
        rules.client_overrides.extend(self.client.as_deref());
    }
}

/// Parses a URL with `scheme` to which a path can be appended.
pub(super) fn parse_base_url(url: &str, scheme: &str) -> anyhow::Result<Uri> {
    let is_valid = |uri: &Uri| {
        uri.scheme_str() == Some(scheme)
            && uri.host().is_some_and(|host| !host.is_empty())
            && url.is_ascii()
            && !url.contains(['?', '#', '@'])
    };
    (url.parse().ok().filter(is_valid)).with_context(|| {
        format!("{url:?} is not a percent-encoded URL of the form {scheme}://HOST[:PORT][/PATH]")
    })
}

/// Appends `rest`, the decoded part of a path after a location's prefix, to the redirect's `target`.
pub(crate) fn join_redirect(target: &str, rest: &[u8]) -> String {
    match rest {
        [] => target.into(),
        _ => format!(
            "{}{}",
            target.trim_end_matches('/'),
            percent_encode(rest, URL_ESCAPES)
        ),
    }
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
