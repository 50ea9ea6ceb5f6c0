//! Where the site's settings have ever led a URL.
//!
//! The catalog's dates and history cover one catalog path. Roots and redirects can give a URL other
//! content without a publish. See journal/url-history.md.

use splitkey_catalog::state::{CatalogState, UrlAction};
use splitkey_store::BlobRef;

use super::{
    Settings,
    settings::{Destination, join_redirect},
    target::{iterate_prefixes, join_path},
};

/// URLs that are examined for one request before its URL counts as changed.
const MAX_URL_COUNT: usize = 32;

/// Every rule counts as if it had been in force together with every other. That can only make an
/// unchanged URL look changed.
#[derive(Default)]
pub(super) struct UrlHistory {
    /// The latest date at which one of the URL's rules was added or removed.
    changed_at: u64,
    catalog_paths: Vec<Vec<u8>>,
    external_urls: Vec<String>,
    /// The URL may have had content that neither list shows.
    is_incomplete: bool,
}

/// What provides a URL's content now.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    /// A catalog path, and its blob if it is a file.
    Catalog(&'a [u8], Option<&'a BlobRef>),
    External(&'a str),
}

impl UrlHistory {
    pub fn collect(state: &CatalogState, settings: &Settings, host: &str, path: &[u8]) -> Self {
        let (mut history, mut urls) = (Self::default(), Vec::new());
        history.add_rules(state, settings, (host, path), &mut urls);
        if history.changed_at == 0 && history.catalog_paths.is_empty() {
            return history;
        }
        // Without a root, a URL's path is its catalog path.
        history.catalog_paths.push(path.into());
        let mut url_index = 0;
        while let Some((host, path)) = urls.get(url_index).cloned() {
            history.add_rules(state, settings, (&host, &path), &mut urls);
            history.catalog_paths.push(path);
            url_index += 1;
        }
        history
    }

    /// Adds the rules that have matched `host` and `path`, and appends new local redirect targets to `urls`.
    fn add_rules(
        &mut self,
        state: &CatalogState,
        settings: &Settings,
        (host, path): (&str, &[u8]),
        urls: &mut Vec<(String, Vec<u8>)>,
    ) {
        let to_catalog_path = |root: &str| join_path(root, path).into_owned();
        (self.catalog_paths).extend(state.iterate_undated_roots(host).map(to_catalog_path));
        for (prefix, rest) in iterate_prefixes(path) {
            let rules = state.iterate_url_rules(prefix).filter(|(rule, _)| {
                rule.host.as_ref().is_none_or(|name| name == host)
                    && (!rule.is_exact || rest.is_empty())
            });
            for (rule, changed_at) in rules {
                let url_count = urls.len() + self.external_urls.len() + self.catalog_paths.len();
                match &rule.action {
                    UrlAction::Encoding { suffix, .. } if !path.ends_with(suffix) => continue,
                    UrlAction::Encoding { .. } => self.is_incomplete = true,
                    UrlAction::Root(_) if url_count >= MAX_URL_COUNT => self.is_incomplete = true,
                    UrlAction::Root(root) => self.catalog_paths.push(to_catalog_path(root)),
                    UrlAction::Redirect(_) if url_count >= MAX_URL_COUNT => {
                        // The target's own rules may have changed later.
                        (self.is_incomplete, self.changed_at) = (true, state.get_settings_date());
                    }
                    UrlAction::Redirect(target) => {
                        match settings.parse_destination(host, join_redirect(target, rest)) {
                            Destination::Local(url) if urls.contains(&url) => {}
                            Destination::Local(url) => urls.push(url),
                            Destination::External(url) => self.external_urls.push(url),
                        }
                    }
                }
                self.changed_at = self.changed_at.max(changed_at);
            }
        }
    }

    /// If the settings may have given the URL other content than `source` does now, returns a date
    /// after all of that content's dates. The date is zero for settings from catalog format 2.
    pub fn find_change_date(&self, state: &CatalogState, source: Source) -> Option<u64> {
        let has_other_url = (self.external_urls.iter())
            .any(|url| !matches!(source, Source::External(current) if current == url));
        let has_other_content = |path: &Vec<u8>| match source {
            Source::Catalog(current, _) if current == path => false,
            // The current path's earlier content may have had a date from the settings. The file's own
            // date could precede that, even if the other path has only ever held the same blob.
            Source::Catalog(current, Some(blob)) => {
                state.has_held_content(path)
                    && (state.has_held_other_content_than(path, blob)
                        || state.has_held_other_content_than(current, blob))
            }
            _ => state.has_held_content(path),
        };
        (self.is_incomplete || has_other_url || self.catalog_paths.iter().any(has_other_content))
            .then_some(self.changed_at)
    }
}
