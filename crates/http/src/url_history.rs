//! Where the site's settings have ever led a URL.
//!
//! The catalog's dates and history cover one catalog path. Roots and redirects can give a URL other
//! content without a publish. See journal/url-history.md.

use std::cmp::Reverse;

use splitkey_catalog::state::{CatalogState, RulePeriod, UrlAction};
use splitkey_store::BlobRef;

use super::{
    Request, Settings,
    settings::{Destination, join_redirect},
    target::{iterate_prefixes, join_path},
};

/// URLs that are examined for one request before its URL counts as changed.
const MAX_URL_COUNT: usize = 32;
/// The same for the bytes of their paths, so that a path of over 1 KiB has fewer.
const MAX_TOTAL_PATH_LENGTH: usize = 32 << 10;

/// Every rule counts as if it had been in force together with every other. That can only make an
/// unchanged URL look changed.
#[derive(Default)]
pub(super) struct UrlHistory {
    /// The latest date at which one of the URL's rules was added or removed.
    changed_at: u64,
    /// The examined URL, and then those to which it has led.
    urls: Vec<VisitedUrl>,
    catalog_paths: Vec<MappedPath>,
    /// The number of leading `catalog_paths` that are the URL's own path under its roots.
    root_path_count: usize,
    external_urls: Vec<String>,
    /// The catalog paths to which targets under another of the site's host names lead now. That name
    /// may have been another server's at the time.
    other_host_paths: Vec<Vec<u8>>,
    /// The URL may have had content that no list shows.
    is_incomplete: bool,
    /// The same, for content below the target of a parent's exact redirect. This needs the resume guard
    /// but advances no date, or each move of a redirect of `/` would redate the whole site.
    pub has_unexamined_targets: bool,
}

/// Like [`iterate_prefixes`], but ends below the deepest rule, however many components a request has.
fn iterate_rule_prefixes<'a>(
    state: &CatalogState,
    path: &'a [u8],
) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
    iterate_prefixes(path).take_while(|(prefix, _)| state.has_url_rule_with_prefix(prefix))
}

/// A URL to which the examined one has led.
#[derive(Clone, PartialEq)]
pub(super) struct VisitedUrl {
    pub host: String,
    pub path: Vec<u8>,
    /// The length of the suffix of `path` that a client may have taken from the links of listings.
    link_length: usize,
    /// Whether only the catalog's content counts for it. A redirect of `/` alone to another server
    /// must not change every URL.
    is_catalog_only: bool,
}

impl VisitedUrl {
    /// Returns the date since which roots and redirects have led this URL away from `catalog_path`
    /// without a gap, or `u64::MAX` if it may lead there now. The result never decreases, except from
    /// `u64::MAX` to a date after all that the path has held. So content that counts once always does.
    fn find_hiding_date(&self, state: &CatalogState, catalog_path: &[u8]) -> u64 {
        let mut hidden_periods = Vec::new();
        for (prefix, rest) in iterate_rule_prefixes(state, &self.path) {
            let periods = (state.iterate_rule_periods(prefix))
                .filter(|period| period.rule.matches_host(&self.host));
            hidden_periods.extend(periods.filter_map(|RulePeriod { rule, dates, .. }| {
                match &rule.action {
                    UrlAction::Redirect(_) if !rule.is_exact || rest.is_empty() => Some(dates),
                    UrlAction::Root(root) if join_path(root, &self.path) != catalog_path => {
                        Some(dates)
                    }
                    // Only this root leads to the path, unless it is `/`.
                    UrlAction::Root(_) if self.path != catalog_path => Some(dates.end..u64::MAX),
                    _ => None,
                }
            }));
        }
        hidden_periods.sort_unstable_by_key(|period| Reverse(period.end));
        (hidden_periods.iter()).fold(u64::MAX, |date, period| match period.end >= date {
            true => date.min(period.start),
            false => date,
        })
    }
}

/// A catalog path to which a URL leads under one of its roots, or without a root.
struct MappedPath {
    path: Vec<u8>,
    /// An index into [`UrlHistory::urls`].
    url_index: usize,
}

/// A redirect that has matched a URL, or exactly matched one of its parents.
struct MatchedRedirect<'a> {
    target: &'a str,
    /// The part of the URL's path after the redirect's.
    rest: &'a [u8],
    is_exact: bool,
}

/// What provides a URL's content now.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    /// A catalog path, and its blob if it is a file.
    Catalog(&'a [u8], Option<&'a BlobRef>),
    External(&'a str),
}

impl UrlHistory {
    /// A client that mirrors a directory saves the files below the target of that directory's redirect,
    /// so exact redirects of the parents of `path` count too. Those of parents shorter than
    /// `redirect_length` count only with the catalog's content. Changes of the settings from `end_date`
    /// on are left out.
    pub fn collect(
        state: &CatalogState,
        settings: &Settings,
        request: &Request,
        (host, path): (&str, &[u8]),
        redirect_length: usize,
        end_date: u64,
    ) -> Self {
        let mut history = Self::default();
        if state.get_settings_date() == 0 && state.iterate_undated_roots(host).next().is_none() {
            return history;
        }
        let mut urls = vec![VisitedUrl {
            host: host.into(),
            path: path.into(),
            link_length: path.len(),
            is_catalog_only: false,
        }];
        let max_url_count = MAX_URL_COUNT.min(MAX_TOTAL_PATH_LENGTH / path.len().max(1));
        let mut url_index = 0;
        while let Some(url) = urls.get(url_index).cloned() {
            for MatchedRedirect {
                target,
                rest,
                is_exact,
            } in history.add_rules(state, &url, url_index, end_date)
            {
                let is_catalog_only =
                    url.is_catalog_only || (is_exact && rest.len() + redirect_length > path.len());
                if urls.len() + history.external_urls.len() >= max_url_count {
                    history.has_unexamined_targets = true;
                    if !is_catalog_only {
                        // The target's own rules may have changed later.
                        history.is_incomplete = true;
                        if state.get_settings_date() < end_date {
                            history.changed_at = state.get_settings_date();
                        }
                    }
                    continue;
                }
                match settings.parse_destination(request, &url.host, join_redirect(target, rest)) {
                    Destination::External(_) if is_catalog_only => {}
                    Destination::External(url) => history.external_urls.push(url),
                    Destination::Local((host, path)) => {
                        if host != url.host
                            && !is_catalog_only
                            && let Destination::Local((host, path)) = settings.follow_redirects(
                                request,
                                Destination::Local((host.clone(), path.clone())),
                            )
                        {
                            let catalog_path = join_path(settings.get_root(&host), &path);
                            history.other_host_paths.push(catalog_path.into());
                        }
                        let target = VisitedUrl {
                            host,
                            path,
                            link_length: url.link_length.min(rest.len()),
                            is_catalog_only,
                        };
                        if !urls.contains(&target) {
                            urls.push(target);
                        }
                    }
                }
            }
            if url_index == 0 {
                history.root_path_count = history.catalog_paths.len();
            }
            // Without a root, a URL's path is its catalog path.
            history.catalog_paths.push(MappedPath {
                path: url.path,
                url_index,
            });
            url_index += 1;
        }
        history.urls = urls;
        history
    }

    /// Adds the rules that have matched `url`. Returns the redirects among them.
    fn add_rules<'a>(
        &mut self,
        state: &'a CatalogState,
        url: &'a VisitedUrl,
        url_index: usize,
        end_date: u64,
    ) -> Vec<MatchedRedirect<'a>> {
        let (host, path) = (&url.host, &url.path);
        let to_catalog_path = |root: &str| MappedPath {
            path: join_path(root, path).into_owned(),
            url_index,
        };
        (self.catalog_paths).extend(state.iterate_undated_roots(host).map(to_catalog_path));
        let mut redirects = Vec::new();
        for (prefix, rest) in iterate_rule_prefixes(state, path) {
            let directory_path = path.get(..=prefix.len());
            let rules = ([Some(prefix), directory_path].into_iter().flatten())
                .flat_map(|key| state.iterate_url_rules(key, end_date))
                .filter(|(rule, _)| rule.matches_host(host));
            for (rule, changed_at) in rules {
                let is_match = !rule.is_exact || rest.is_empty();
                match &rule.action {
                    UrlAction::Redirect(target)
                        if is_match || (2..=url.link_length).contains(&rest.len()) =>
                    {
                        redirects.push(MatchedRedirect {
                            target,
                            rest,
                            is_exact: rule.is_exact,
                        })
                    }
                    UrlAction::Encoding { suffix, .. } if is_match && path.ends_with(suffix) => {
                        self.is_incomplete = true
                    }
                    UrlAction::Root(_) if self.catalog_paths.len() >= MAX_URL_COUNT => {
                        self.is_incomplete = true
                    }
                    UrlAction::Root(root) => self.catalog_paths.push(to_catalog_path(root)),
                    UrlAction::Redirect(_) | UrlAction::Encoding { .. } => continue,
                }
                self.changed_at = self.changed_at.max(changed_at);
            }
        }
        redirects
    }

    /// Iterates over the targets of the URL's redirects that have led to `catalog_path`.
    pub fn iterate_targets_at(&self, catalog_path: &[u8]) -> impl Iterator<Item = &VisitedUrl> {
        (self.catalog_paths.iter())
            .filter(move |mapped| mapped.url_index > 0 && mapped.path == catalog_path)
            .map(|mapped| &self.urls[mapped.url_index])
    }

    /// If the URL with `url_path` may have served content without a redirect, returns the date of the
    /// latest change of its rules.
    pub fn find_content_change_date(&self, state: &CatalogState, url_path: &[u8]) -> Option<u64> {
        let root_paths = self.catalog_paths[..self.root_path_count].iter();
        (root_paths.map(|mapped| &mapped.path[..]).chain([url_path]))
            .any(|path| {
                let end_date =
                    (self.urls.first()).map_or(u64::MAX, |url| url.find_hiding_date(state, path));
                match url_path.ends_with(b"/") {
                    true => state.has_held_content_before(path, end_date),
                    false => !path.ends_with(b"/") && state.has_held_file_before(path, end_date),
                }
            })
            .then_some(self.changed_at)
    }

    /// If the settings may have given the URL other content than `source` does now, returns a date
    /// after all of that content's dates. The date is zero for settings from catalog format 2.
    pub fn find_change_date(&self, state: &CatalogState, source: Source) -> Option<u64> {
        let has_other_url = (self.external_urls.iter())
            .any(|url| !matches!(source, Source::External(current) if current == url))
            || (self.other_host_paths.iter())
                .any(|path| !matches!(source, Source::Catalog(current, _) if current == path));
        // Most paths have never held anything, and need no examination of the rules' periods.
        let may_have_been_served = |path: &[u8], url: &VisitedUrl| {
            state.has_held_content(path)
                && state.has_held_content_before(path, url.find_hiding_date(state, path))
        };
        let has_other_content = |MappedPath { path, url_index }: &MappedPath| match source {
            Source::Catalog(current, _) if current == path => false,
            // The current path's earlier content may have had a date from the settings. The file's own
            // date could precede that, even if the other path has only ever held the same blob.
            Source::Catalog(current, Some(blob)) => {
                may_have_been_served(path, &self.urls[*url_index])
                    && (state.has_held_other_content_than(path, blob)
                        || state.has_held_other_content_than(current, blob))
            }
            _ => may_have_been_served(path, &self.urls[*url_index]),
        };
        (self.is_incomplete || has_other_url || self.catalog_paths.iter().any(has_other_content))
            .then_some(self.changed_at)
    }
}
