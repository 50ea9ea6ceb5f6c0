//! Normalization of request targets.

use std::{borrow::Cow, net::Ipv6Addr};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str};

/// Everything but unreserved characters and the slash is escaped in the URLs that an origin writes.
pub(super) const URL_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~')
    .remove(b'/');

pub(super) const VERSION_PARAMETER: &str = "version";

pub(super) struct Target<'a> {
    /// Decoded and absolute, with no empty, `.` or `..` segment. A trailing slash is kept.
    pub path: Vec<u8>,
    pub query: Option<&'a str>,
}

impl<'a> Target<'a> {
    /// Returns the message of a 400 response if `target` is invalid.
    pub fn parse(target: &'a str) -> Result<Self, &'static str> {
        let (mut path, query) = match target.split_once('?') {
            Some((path, query)) => (path, Some(query)),
            None => (target, None),
        };
        if !path.starts_with('/') {
            (_, path) = split_authority(path)
                .ok_or("The request target is neither an absolute path nor a URL.")?;
        }
        let has_valid_escapes = path.split('%').skip(1).all(|rest| {
            matches!(rest.as_bytes(), [high, low, ..] if high.is_ascii_hexdigit() && low.is_ascii_hexdigit())
        });
        let decoded: Cow<[u8]> = percent_decode_str(path).into();
        if !has_valid_escapes || decoded.contains(&0) {
            return Err("The path contains an invalid percent escape.");
        }
        Ok(Self {
            path: remove_dot_segments(&decoded).ok_or("The path leads outside the root.")?,
            query,
        })
    }

    /// `path` must be normalized.
    pub fn from_path(path: Vec<u8>) -> Self {
        Self { path, query: None }
    }

    /// Returns the decoded `version` query parameter.
    pub fn get_version(&self) -> Option<Cow<'a, [u8]>> {
        let value = (self.query?.split('&'))
            .find_map(|parameter| parameter.strip_prefix(VERSION_PARAMETER)?.strip_prefix('='))?;
        Some(percent_decode_str(value).into())
    }
}

/// Splits `path` before each slash and at its end, shortest prefix first.
pub(super) fn iterate_prefixes(path: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let lengths = (0..=path.len()).filter(|&index| matches!(path.get(index), None | Some(b'/')));
    lengths.map(|length| path.split_at(length))
}

pub(super) fn trim_final_slash(path: &[u8]) -> &[u8] {
    path.strip_suffix(b"/").unwrap_or(path)
}

/// Returns the catalog path of the URL path `path` below `root`.
pub(super) fn join_path<'a>(root: &str, path: &'a [u8]) -> Cow<'a, [u8]> {
    match root {
        "" => path.into(),
        _ => [root.as_bytes(), path].concat().into(),
    }
}

/// Returns the lowercase host of `HOST[:PORT]`, without a trailing dot, or `None` if it is invalid.
pub(super) fn parse_host(authority: &[u8]) -> Option<Cow<'_, str>> {
    let authority = str::from_utf8(authority).ok()?;
    let (host, port) = match authority.rsplit_once(':') {
        Some((host, port)) if !authority.ends_with(']') => (host, port),
        _ => (authority, ""),
    };
    let host = host.strip_suffix('.').unwrap_or(host);
    let is_valid = match host
        .strip_prefix('[')
        .and_then(|rest| rest.strip_suffix(']'))
    {
        Some(address) => address.parse::<Ipv6Addr>().is_ok(),
        None => host.split('.').all(|label| {
            let is_allowed =
                |byte: u8| byte.is_ascii_alphanumeric() || b"-_~!$&'()*+,;=%".contains(&byte);
            !label.is_empty() && label.bytes().all(is_allowed)
        }),
    };
    (is_valid && port.bytes().all(|byte| byte.is_ascii_digit())).then(|| {
        if host.bytes().any(|byte| byte.is_ascii_uppercase()) {
            host.to_ascii_lowercase().into()
        } else {
            host.into()
        }
    })
}

/// Splits a target in absolute form into its authority and the rest.
pub(super) fn split_authority(target: &str) -> Option<(&str, &str)> {
    let (_, rest) = (!target.starts_with('/')).then(|| target.split_once("://"))??;
    Some(rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len())))
}

pub(super) fn remove_dot_segments(decoded: &[u8]) -> Option<Vec<u8>> {
    let mut path = Vec::with_capacity(decoded.len());
    let mut names_directory = true;
    for segment in decoded.split(|&byte| byte == b'/') {
        names_directory = matches!(segment, b"" | b"." | b"..");
        if segment == b".." {
            path.truncate(path.iter().rposition(|&byte| byte == b'/')?);
        } else if !names_directory {
            path.push(b'/');
            path.extend_from_slice(segment);
        }
    }
    if names_directory {
        path.push(b'/');
    }
    Some(path)
}
