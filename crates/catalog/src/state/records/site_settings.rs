//! The site's HTTP settings, and the history of the rules in them that decide a URL's content.
//! They are no part of a generation, so a rollback leaves them alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, Range},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::state::{CatalogState, MAX_CLOCK_TIME, Outcome, Rejection};

/// Every root that each host name had in catalog format 2, which stored no dates.
pub type RootHistory = BTreeMap<String, BTreeSet<String>>;

/// This key of [`RootHistory`] remains when the first dated update replaces settings
/// of format 2. No host name in `roots` is empty.
pub const UNDATED_SETTINGS_KEY: &str = "";

/// A setting that decides the content of the URLs at, or at and below, some path.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UrlRule {
    /// `None` matches every host name.
    pub host: Option<String>,
    pub is_exact: bool,
    pub action: UrlAction,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum UrlAction {
    Root(String),
    Redirect(String),
    /// May set `Content-Encoding` on paths that end with `suffix`. `definition` differs whenever the
    /// effect does.
    Encoding {
        suffix: Vec<u8>,
        definition: String,
    },
}

/// Rules with their decoded URL paths.
pub type UrlRules = BTreeSet<(Vec<u8>, UrlRule)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettingsUpdate {
    pub text: Arc<str>,
    /// The rules of `text`.
    pub rules: UrlRules,
    /// The rules of the text that this replaces, which format 2 did not record.
    pub previous_rules: UrlRules,
    /// Unix time in seconds.
    pub time: u64,
    /// The update is refused if its date would exceed this.
    pub max_date: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct RuleStatus {
    pub is_active: bool,
    /// The date at which the rule was last added or removed.
    pub changed_at: u64,
}

/// A current or former rule, with its last period in force.
pub struct RulePeriod<'a> {
    pub path: &'a [u8],
    pub rule: &'a UrlRule,
    /// Ends at `u64::MAX` for a current rule. If the start is unknown, the range is empty and lies at or
    /// after the end.
    pub dates: Range<u64>,
}

/// Every rule that the settings have had. This is never pruned.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SettingsHistory {
    pub rules_by_path: BTreeMap<Vec<u8>, BTreeMap<UrlRule, RuleStatus>>,
    pub changed_at: u64,
}

/// The rules that were removed in catalog format 5, by path. Each has the dates of its first addition
/// and of the last one that has ended.
pub type RemovedRules = BTreeMap<Vec<u8>, BTreeMap<UrlRule, [u64; 2]>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Settings {
    pub text: Arc<str>,
    pub history: Arc<SettingsHistory>,
    pub removed_rules: Arc<RemovedRules>,
    pub root_history: Arc<RootHistory>,
}

impl CatalogState {
    /// Returns text that only the HTTP layer interprets. It is empty until it is set.
    pub fn get_site_settings(&self) -> &Arc<str> {
        &self.records.settings.text
    }

    /// Returns the date of the settings' last change, which exceeds that of every earlier response. It
    /// is zero for settings from catalog format 2.
    pub fn get_settings_date(&self) -> u64 {
        self.records.settings.history.changed_at
    }

    /// Whether the site has had settings in catalog format 2, which recorded no redirects. Any URL may
    /// then have had other content.
    pub fn has_had_undated_settings(&self) -> bool {
        !self.records.settings.root_history.is_empty()
            || (self.get_settings_date() == 0 && !self.records.settings.text.is_empty())
    }

    /// Iterates over the roots that `host` has had, while [`Self::get_settings_date`] is zero.
    pub fn iterate_undated_roots(&self, host: &str) -> impl Iterator<Item = &str> {
        let roots = self.records.settings.root_history.get(host);
        roots.into_iter().flatten().map(String::as_str)
    }

    /// Iterates over the rules with exactly `path` that were in force at any date before `end_date`, each
    /// with the last such date at which it is known to have been added or removed.
    pub fn iterate_url_rules<'a>(
        &'a self,
        path: &'a [u8],
        end_date: u64,
    ) -> impl Iterator<Item = (&'a UrlRule, u64)> {
        let rules = self.records.settings.history.rules_by_path.get(path);
        (rules.into_iter().flatten()).filter_map(move |(rule, status)| {
            if status.changed_at < end_date {
                return Some((rule, status.changed_at));
            }
            let mut dates = self.get_addition_dates(path, rule)?.into_iter();
            Some((rule, dates.rfind(|date| *date < end_date)?))
        })
    }

    /// Tells whether the path of any current or former rule starts with the bytes of `prefix`.
    pub fn has_url_rule_with_prefix(&self, prefix: &[u8]) -> bool {
        let rules = &self.records.settings.history.rules_by_path;
        let mut later_rules = rules.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        (later_rules.next()).is_some_and(|(path, _)| path.starts_with(prefix))
    }

    pub fn iterate_all_rule_periods(&self) -> impl Iterator<Item = RulePeriod<'_>> {
        let paths = self.records.settings.history.rules_by_path.keys();
        paths.flat_map(|path| self.iterate_rule_periods(path))
    }

    /// Iterates over the current and former rules with exactly `path`.
    pub fn iterate_rule_periods<'a>(
        &'a self,
        path: &'a [u8],
    ) -> impl Iterator<Item = RulePeriod<'a>> {
        let rules = self.records.settings.history.rules_by_path.get(path);
        rules.into_iter().flatten().map(move |(rule, status)| {
            let changed_at = status.changed_at;
            let dates = match status.is_active {
                true => changed_at..u64::MAX,
                false => {
                    (self.get_addition_dates(path, rule))
                        .map_or(changed_at, |[_, added_at]| added_at)
                        ..changed_at
                }
            };
            RulePeriod { path, rule, dates }
        })
    }

    fn get_addition_dates(&self, path: &[u8], rule: &UrlRule) -> Option<[u64; 2]> {
        (self.records.settings.removed_rules.get(path)?.get(rule)).copied()
    }

    /// Records no dates, so that every URL counts as having had other content.
    pub(super) fn set_site_settings(
        &mut self,
        text: Arc<str>,
        roots: BTreeMap<String, String>,
    ) -> Outcome {
        let root_history = Arc::make_mut(&mut self.records.settings.root_history);
        for (host, root) in roots {
            root_history.entry(host).or_default().insert(root);
        }
        self.records.settings.text = text;
        Ok(self.generation)
    }

    pub(super) fn update_site_settings(&mut self, update: SettingsUpdate) -> Outcome {
        if update.text == self.records.settings.text && self.get_settings_date() > 0 {
            return Ok(self.generation);
        }
        let date = update
            .time
            .min(MAX_CLOCK_TIME)
            .max(self.get_latest_date() + 1);
        if date > update.max_date {
            return Err(Rejection::Refused(
                "the catalog's dates are too far ahead of the clock".into(),
            ));
        }

        let keeps_undated_key = self.has_had_undated_settings();
        let undated_roots =
            Arc::unwrap_or_clone(std::mem::take(&mut self.records.settings.root_history));
        if keeps_undated_key {
            let root_history = [(UNDATED_SETTINGS_KEY.into(), BTreeSet::new())];
            self.records.settings.root_history = Arc::new(root_history.into());
        }
        let root_rules = undated_roots.into_iter().flat_map(|(host, roots)| {
            (roots.into_iter()).map(move |root| (Vec::new(), UrlRule::from_root(&host, &root)))
        });
        let history = Arc::make_mut(&mut self.records.settings.history);
        for (path, rule) in (root_rules.chain(update.previous_rules)).chain(update.rules.clone()) {
            let rules = history.rules_by_path.entry(path).or_default();
            rules.entry(rule).or_default();
        }
        for (path, rules) in &mut history.rules_by_path {
            for (rule, status) in rules {
                let is_active = update.rules.contains(&(path.clone(), rule.clone()));
                if status.is_active && !is_active {
                    let removed_rules = Arc::make_mut(&mut self.records.settings.removed_rules);
                    (removed_rules.entry(path.clone()).or_default())
                        .entry(rule.clone())
                        .and_modify(|[_, added_at]| *added_at = status.changed_at)
                        .or_insert([status.changed_at; 2]);
                }
                if status.changed_at == 0 || status.is_active != is_active {
                    (status.is_active, status.changed_at) = (is_active, date);
                }
            }
        }
        history.changed_at = date;
        let site = Arc::make_mut(&mut self.site);
        (site.settings_changed_at, site.withheld_date) = (date, None);
        Arc::make_mut(&mut site.epoch_dates).push(date);
        self.records.settings.text = update.text;
        Ok(self.generation)
    }
}

impl UrlRule {
    pub fn matches_host(&self, host: &str) -> bool {
        self.host.as_ref().is_none_or(|name| name == host)
    }

    pub fn from_root(host: &str, root: &str) -> Self {
        Self {
            host: Some(host.into()),
            is_exact: false,
            action: UrlAction::Root(root.into()),
        }
    }
}
