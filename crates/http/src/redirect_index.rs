//! Finds the URLs that redirect, or have redirected, to a given URL.
//!
//! A client applies its copy of such a URL to the target, often without showing its `Range` or its
//! date to the redirect. See journal/bugs/w5-moved-redirect.md.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    ops::Range,
    sync::{Mutex, PoisonError},
};

use splitkey_catalog::state::{CatalogState, RulePeriod, UrlAction};
use splitkey_store::BlobRef;

use super::target::{
    Target, iterate_prefixes, join_path, parse_host, split_authority, trim_final_slash,
};

/// Aliases that are examined for one request before its URL counts as changed.
const MAX_ALIAS_COUNT: usize = 1024;

/// Every current and former redirect.
#[derive(Default)]
pub(super) struct RedirectIndex {
    /// By the target's decoded path, without a final slash.
    redirects_by_target: BTreeMap<Vec<u8>, Vec<Redirect>>,
    /// The host names of all rules, and an empty one that represents every other name.
    hosts: BTreeSet<String>,
    /// The catalog paths that have had content and whose URLs redirect to `/`. [`Self::find_aliases`]
    /// omits them for other URLs.
    home_directories: Vec<Vec<u8>>,
    /// By a served file's first component, the indexes of up to `MAX_ALIAS_COUNT + 1` of
    /// `home_directories` that have had a child with that name.
    home_directories_by_child: Mutex<BTreeMap<Vec<u8>, Vec<usize>>>,
}

struct Redirect {
    host: Option<String>,
    path: Vec<u8>,
    /// `None` if the target is a path.
    target_host: Option<String>,
    /// See [`RulePeriod::dates`].
    period: Range<u64>,
    /// Whether clients reach the URLs below the target through it, if only by a listing's links.
    covers_subtree: bool,
}

/// A URL whose copy a client may hold when it requests another URL.
pub(super) struct Alias<'a> {
    pub host: &'a str,
    pub path: Vec<u8>,
    /// The length of the prefix of `path` that the redirect matches, without a final slash.
    pub redirect_length: usize,
    /// The dates at which all redirects from it to the requested URL were in force. It ends at `u64::MAX`
    /// if they still are, and at 0 if there is no known date.
    pub period: Range<u64>,
    /// The targets of those redirects. Without this, `/pub` to `/` would give `/pub/pub/...`.
    targets: Vec<(&'a str, &'a [u8])>,
}

impl RedirectIndex {
    pub fn new(state: &CatalogState) -> Self {
        let mut index = Self::default();
        index.hosts.insert(String::new());
        let mut roots = BTreeSet::from([""]);
        for RulePeriod { path, rule, dates } in state.iterate_all_rule_periods() {
            index.hosts.extend(rule.host.clone());
            if let UrlAction::Root(root) = &rule.action {
                roots.insert(root);
            }
            let UrlAction::Redirect(url) = &rule.action else {
                continue;
            };
            let url = url.split('#').next().unwrap_or_default();
            let Ok(target) = Target::parse(url) else {
                continue;
            };
            let redirect = Redirect {
                host: rule.host.clone(),
                path: path.into(),
                target_host: split_authority(url).map(|(authority, _)| {
                    parse_host(authority.as_bytes()).unwrap_or_default().into()
                }),
                period: dates,
                // Thousands of removed pages may redirect to the home page.
                covers_subtree: !rule.is_exact
                    || target.path != b"/"
                    || state.iterate_url_rules(path, u64::MAX).nth(1).is_some(),
            };
            let key = trim_final_slash(&target.path).into();
            (index.redirects_by_target.entry(key).or_default()).push(redirect);
        }
        let redirects = index
            .redirects_by_target
            .get(&b""[..])
            .into_iter()
            .flatten();
        for redirect in redirects.filter(|redirect| !redirect.covers_subtree) {
            let paths = (roots.iter())
                .map(|root| join_path(root, trim_final_slash(&redirect.path)).into_owned());
            (index.home_directories)
                .extend(paths.filter(|path| state.has_held_content([&path[..], b"/"].concat())));
        }
        index.home_directories.sort_unstable();
        index.home_directories.dedup();
        index
    }

    /// Returns `None` if there are more than [`MAX_ALIAS_COUNT`] aliases.
    pub fn find_aliases<'a>(&'a self, host: &'a str, path: &[u8]) -> Option<Vec<Alias<'a>>> {
        if self.redirects_by_target.is_empty() {
            return Some(Vec::new());
        }
        let url = Alias {
            host,
            path: path.into(),
            redirect_length: path.len(),
            period: 0..u64::MAX,
            targets: Vec::new(),
        };
        let (mut aliases, mut visited) = (Vec::new(), HashSet::new());
        let mut pending = self.find_direct_aliases(&url)?;
        while let Some(alias) = pending.pop() {
            let key = (alias.host, alias.path.clone());
            if visited.insert((key, alias.redirect_length, alias.period.end)) {
                pending.extend(self.find_direct_aliases(&alias)?);
                aliases.push(alias);
            }
            if aliases.len() > MAX_ALIAS_COUNT {
                return None;
            }
        }
        Some(aliases)
    }

    /// Whether a directory that redirects to `/` may have held other content than `blob` at `path`.
    pub fn has_other_home_content(
        &self,
        state: &CatalogState,
        path: &[u8],
        blob: &BlobRef,
    ) -> bool {
        let join_directory =
            |index: usize, rest| [&self.home_directories[index][..], rest].concat();
        let has_other_content =
            |index| state.has_held_other_content_than(join_directory(index, path), blob);
        if self.home_directories.len() <= MAX_ALIAS_COUNT {
            return (0..self.home_directories.len()).any(has_other_content);
        }
        let name_length = path.iter().skip(1).position(|byte| *byte == b'/');
        let child = name_length.map_or(path, |length| &path[..=length]);
        let mut cache =
            (self.home_directories_by_child.lock()).unwrap_or_else(PoisonError::into_inner);
        let indexes = cache.entry(child.into()).or_insert_with(|| {
            (0..self.home_directories.len())
                .filter(|index| state.has_held_content(join_directory(*index, child)))
                .take(MAX_ALIAS_COUNT + 1)
                .collect()
        });
        indexes.len() > MAX_ALIAS_COUNT || indexes.iter().copied().any(has_other_content)
    }

    fn find_direct_aliases<'a>(&'a self, url: &Alias<'a>) -> Option<Vec<Alias<'a>>> {
        let mut aliases = Vec::new();
        for (prefix, rest) in iterate_prefixes(&url.path) {
            let Some((target, redirects)) = self.redirects_by_target.get_key_value(prefix) else {
                continue;
            };
            let target = (url.host, &target[..]);
            if url.targets.contains(&target) {
                continue;
            }
            for redirect in redirects {
                let hosts = match (redirect.target_host.as_deref(), redirect.host.as_deref()) {
                    _ if !redirect.covers_subtree && !rest.is_empty() => continue,
                    (Some(name), _) | (None, Some(name)) if name != url.host => continue,
                    (None, _) => vec![url.host],
                    (Some(_), Some(name)) => vec![name],
                    (Some(_), None) => self.hosts.iter().map(String::as_str).collect(),
                };
                let directory = trim_final_slash(&redirect.path);
                let start = url.period.start.max(redirect.period.start);
                let end = url.period.end.min(redirect.period.end);
                aliases.extend(hosts.into_iter().map(|host| Alias {
                    host,
                    path: match rest {
                        [] => redirect.path.clone(),
                        _ => [directory, rest].concat(),
                    },
                    redirect_length: directory.len(),
                    period: if start < end { start..end } else { 0..0 },
                    targets: [&url.targets[..], &[target]].concat(),
                }));
                if aliases.len() > MAX_ALIAS_COUNT {
                    return None;
                }
            }
        }
        Some(aliases)
    }
}
