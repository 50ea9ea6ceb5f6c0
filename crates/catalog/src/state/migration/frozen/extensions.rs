//! The state beside the tree, by the format that added it, and the commands that change it.

use splitkey_link::rpc::RequestId;

use super::*;
use crate::state::{
    OrderedCommand, ReadGroupCommand, ReadGroups, SettingsUpdate, UrlRule,
    records::{
        confirmations,
        date_leads::{self, MAX_RANGE_COUNT, MAX_SMALL_LEAD},
        lineage::{self, Branch, MAX_GENERATIONS_PER_SECOND},
        placements::{self, PlacementRecord},
        private_paths, request_order,
        site_settings::{self, UNDATED_SETTINGS_KEY},
    },
};

/// The state that format 2 added.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Extensions {
    pub placements: placements::Placements,
    pub read_groups: ReadGroups,
    pub site_settings: Arc<str>,
    pub root_history: Arc<site_settings::RootHistory>,
}

/// The state that format 3 added.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExtensionsV3 {
    pub last_requests: request_order::LastRequests,
    /// The number of `ExpireListedGenerations` commands.
    pub expiry_count: u64,
    /// The nonce and the outcome of the latest commits that changed nothing, for their retries.
    pub unchanged_commits: Arc<VecDeque<(u128, u64)>>,
    pub settings_history: Arc<site_settings::SettingsHistory>,
}

/// The state that format 4 added.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExtensionsV4 {
    pub lineage: lineage::Lineage,
    /// The archives that had generations after the last expiry, which may have taken their publishes.
    pub archives: Arc<BTreeSet<CatalogPath>>,
}

/// The state that format 5 added.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExtensionsV5 {
    #[serde(with = "super::confirmations")]
    pub confirmations: confirmations::Confirmations,
    pub request_authors: request_order::RequestAuthors,
    pub lifted_blobs: Arc<BTreeSet<BlobRef>>,
    /// By author.
    pub history_usage: Arc<BTreeMap<String, HistoryUsage>>,
    pub withdrawals: private_paths::Withdrawals,
    /// The numbers that the first commit after each loss of history has skipped.
    pub skipped_generations: Arc<Vec<Range<u64>>>,
    pub removed_rules: Arc<site_settings::RemovedRules>,
    pub accurate_dates: date_leads::AccurateDates,
}

/// The state that format 6 added.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExtensionsV6 {
    pub repeated_uploads: Arc<BTreeSet<BlobRef>>,
    /// The numbers of the confirmations that name an immutable or mutable prefix among their uncompared paths.
    pub immutability_confirmations: Arc<BTreeSet<u64>>,
    /// By generation, the prefixes for which it is retained besides its `retained_prefix`.
    pub further_retained_prefixes: Arc<BTreeMap<u64, Vec<CatalogPath>>>,
    /// The time of the first commit in this format, or the latest date before it if that is later.
    pub first_commit_date: Option<u64>,
}

impl FrozenState {
    pub fn apply_extension_command(&mut self, command: ExtensionCommand) -> Outcome {
        match command {
            ExtensionCommand::AssignPlacement(edge, placement) => {
                self.record_placement(edge, PlacementRecord::Assigned(placement))
            }
            ExtensionCommand::PinPlacement(edge, placement) => {
                self.record_placement(edge, PlacementRecord::Pinned(placement))
            }
            ExtensionCommand::Authorized {
                revocation_key,
                command,
            } => self.apply_authorized_command(revocation_key, *command),
            ExtensionCommand::RecordStoredBlobs {
                blobs,
                takedown_version,
            } => self.record_stored_blobs(&blobs, takedown_version),
            ExtensionCommand::RecordRepeatedUploads(blobs) => self.record_repeated_uploads(blobs),
            ExtensionCommand::Ordered(command) => self.apply_ordered_command(command),
            ExtensionCommand::ReadGroups(command) => self.apply_read_group_command(command),
            ExtensionCommand::UpdateSiteSettings(update) => self.update_site_settings(update),
            ExtensionCommand::SetSiteSettings { text, roots } => {
                self.set_site_settings(text, roots)
            }
            #[allow(unreachable_patterns, reason = "later commands need no arm here")]
            _ => Err(describe_later_command()),
        }
    }

    fn check_credential(&self, revocation_key: &str) -> Result<(), Rejection> {
        match self.coordination.revoked_edges.contains(revocation_key) {
            true => Err(Rejection::Refused(format!("{revocation_key} is revoked"))),
            false => Ok(()),
        }
    }

    /// Fails if the author of the request `id` for `subject` has been revoked since it began.
    pub fn check_request_author(&self, id: RequestId, subject: &str) -> Result<(), Rejection> {
        match self.extensions_v5.request_authors.get(subject) {
            Some((last_id, revocation_key)) if *last_id == id => {
                self.check_credential(revocation_key)
            }
            _ => Ok(()),
        }
    }

    pub fn apply_authorized_command(
        &mut self,
        revocation_key: String,
        command: Command,
    ) -> Outcome {
        // A repeated commit must report the effect of the first.
        if let Command::CommitWithLimits(request) = &command
            && let Some(outcome) = self.get_outcome(request.id)
        {
            return outcome;
        }
        self.check_credential(&revocation_key)?;
        let request = match &command {
            Command::Extension(ExtensionCommand::Ordered(ordered)) if ordered.command.is_none() => {
                Some((ordered.subject.clone(), (ordered.id, revocation_key)))
            }
            _ => None,
        };
        let generation = self.apply(command)?;
        if let Some((subject, author)) = request {
            Arc::make_mut(&mut self.extensions_v5.request_authors).insert(subject, author);
        }
        Ok(generation)
    }

    /// Fails if another request, which began no earlier than `id`, has changed `subject`, or if
    /// the request's author has been revoked.
    pub fn check_request_order(&self, id: RequestId, subject: &str) -> Result<(), Rejection> {
        match self.extensions_v3.last_requests.get(subject) {
            Some(last) if *last != id && !id.is_after(last) => Err(Rejection::Refused(format!(
                "another command has changed {subject} since this one began; check the result before you run it again"
            ))),
            _ => self.check_request_author(id, subject),
        }
    }

    pub fn apply_ordered_command(&mut self, ordered: OrderedCommand) -> Outcome {
        let OrderedCommand {
            id,
            subject,
            command,
        } = ordered;
        self.check_request_order(id, &subject)?;
        if self.extensions_v3.last_requests.get(&subject) != Some(&id) {
            command.map(|command| self.apply(*command)).transpose()?;
            Arc::make_mut(&mut self.extensions_v3.last_requests).insert(subject, id);
        }
        Ok(self.generation)
    }

    /// Records a commit at Unix time `time`, which has advanced the latest date from `previous_date`.
    pub fn record_date_lead(&mut self, previous_date: u64, time: u64) {
        let is_accurate = self.get_latest_date().saturating_sub(time) <= MAX_SMALL_LEAD;
        let ranges = &mut self.extensions_v5.accurate_dates;
        if is_accurate == ranges.back().is_some_and(|last| last.end == u64::MAX) {
            return;
        }
        let ranges = Arc::make_mut(ranges);
        match ranges.back_mut() {
            Some(last) if !is_accurate => last.end = previous_date + 1,
            _ => ranges.push_back(previous_date + 1..u64::MAX),
        }
        if ranges.len() > MAX_RANGE_COUNT {
            ranges.pop_front();
        }
    }

    pub fn add_history_usage(&mut self, author: &str, added: HistoryUsage) {
        let usages = Arc::make_mut(&mut self.extensions_v5.history_usage);
        let usage = usages.entry(author.into()).or_default();
        usage.path_count += added.path_count;
        usage.symlink_size = (usage.symlink_size + added.symlink_size).max(0);
    }

    /// Before format 5, only the description of its generation records a lift.
    pub fn record_earlier_lifts(&mut self) {
        let hashes: BTreeSet<_> = (self.generations.iter().map(|(_, generation)| generation))
            .filter(|generation| {
                (generation.provenance.as_ref()).is_some_and(|own| own.prefix.is_none())
            })
            .filter_map(|generation| {
                generation
                    .summary
                    .description
                    .strip_prefix("lift the takedown of ")
            })
            .flat_map(|hashes| {
                hashes
                    .split(' ')
                    .filter_map(|hash| hash.to_ascii_lowercase().parse::<BlobHash>().ok())
            })
            .collect();
        if !hashes.is_empty() {
            let mut blobs = BTreeSet::new();
            let mut previous = &Tree::default();
            for (_, retained) in self.generations.iter() {
                retained.tree.visit_added_blobs(previous, |blob| {
                    if hashes.contains(&blob.hash) && !self.site.takedowns.contains(&blob) {
                        blobs.insert(blob);
                    }
                });
                previous = &retained.tree;
            }
            self.extensions_v5.lifted_blobs = Arc::new(blobs);
        }
    }

    /// `changes` tells for each blob whether the commit in progress leaves it taken down.
    pub fn update_lifted_blobs(&mut self, changes: &BTreeMap<BlobRef, bool>) {
        for (blob, is_taken_down) in changes {
            let lifted_blobs = Arc::make_mut(&mut self.extensions_v5.lifted_blobs);
            if *is_taken_down {
                lifted_blobs.remove(blob);
            } else if self.site.takedowns.contains(blob) {
                lifted_blobs.insert(*blob);
            }
        }
    }

    pub fn record_stored_blobs(&mut self, blobs: &[BlobRef], takedown_version: u64) -> Outcome {
        if takedown_version == self.get_takedown_version() {
            let lifted_blobs = Arc::make_mut(&mut self.extensions_v5.lifted_blobs);
            let repeated_uploads = Arc::make_mut(&mut self.extensions_v6.repeated_uploads);
            for blob in blobs {
                lifted_blobs.remove(blob);
                repeated_uploads.remove(blob);
            }
        }
        Ok(self.generation)
    }

    pub fn record_repeated_uploads(&mut self, blobs: Vec<BlobRef>) -> Outcome {
        Arc::make_mut(&mut self.extensions_v6.repeated_uploads).extend(blobs);
        Ok(self.generation)
    }

    /// Advances the generation number for the commit with `nonce`. From catalog format 4, it skips
    /// every number that a lost history can have used.
    pub fn advance_generation(&mut self, nonce: u128) {
        let parent_generation = self.generation;
        self.generation += 1;
        let min_generation = self.site.min_date * MAX_GENERATIONS_PER_SECOND;
        if self.has_fourth_format()
            && (self.extensions_v4.lineage.is_empty() || parent_generation < min_generation)
        {
            self.generation = self.generation.max(min_generation);
            Arc::make_mut(&mut self.extensions_v4.lineage).push(Branch {
                parent_generation,
                nonce,
            });
        }
        let skipped = parent_generation + 1..self.generation;
        if self.has_fifth_format() && !skipped.is_empty() {
            Arc::make_mut(&mut self.extensions_v5.skipped_generations).push(skipped);
        }
    }

    /// Counts the skipped numbers between the generations `first` and `last`. A range that contains
    /// `first` is left out, because `first` then belongs to a lost history.
    pub fn count_skipped_generations(&self, first: u64, last: u64) -> u64 {
        (self.extensions_v5.skipped_generations.iter())
            .filter(|skipped| first < skipped.start && skipped.end <= last)
            .map(|skipped| skipped.end - skipped.start)
            .sum()
    }

    pub fn record_placement(&mut self, edge: String, record: PlacementRecord) -> Outcome {
        let placements = &mut self.extensions.placements;
        if matches!(record, PlacementRecord::Assigned(_)) || !placements.contains_key(&edge) {
            Arc::make_mut(placements).insert(edge, record);
        }
        Ok(self.generation)
    }

    /// `batches` are the changes of the current generation.
    pub fn record_private_paths(&mut self, batches: &[Arc<[Change]>]) {
        let changes = batches.iter().flat_map(|batch| batch.iter());
        let paths = Vec::from_iter(changes.filter_map(|change| match change {
            Change::MarkPrivate(path) => Some(path.clone()),
            _ => None,
        }));
        if !paths.is_empty() {
            let withdrawal = (CatalogPath::find_common_prefix(&paths), paths.into());
            Arc::make_mut(&mut self.extensions_v5.withdrawals).insert(self.generation, withdrawal);
        }
    }

    /// Discards the withdrawals that no retained generation precedes.
    pub fn expire_private_paths(&mut self) {
        let mut withdrawals = std::mem::take(&mut self.extensions_v5.withdrawals);
        Arc::make_mut(&mut withdrawals).retain(|number, (prefix, _)| {
            (self
                .generations
                .iter()
                .take_while(|(generation, _)| generation < number))
            .flat_map(|(generation, _)| self.iter_retained_prefixes(*generation))
            .any(|retained_prefix| retained_prefix.overlaps(prefix))
        });
        self.extensions_v5.withdrawals = withdrawals;
    }

    pub fn apply_read_group_command(&mut self, command: ReadGroupCommand) -> Outcome {
        match self.extensions.read_groups.apply(command)? {
            Some(prepared) => self.apply(prepared),
            None => Ok(self.generation),
        }
    }

    /// Returns the date of the settings' last change, which exceeds that of every earlier response. It
    /// is zero for settings from catalog format 2.
    pub fn get_settings_date(&self) -> u64 {
        self.extensions_v3.settings_history.changed_at
    }

    /// Whether the site has had settings in catalog format 2, which recorded no redirects. Any URL may
    /// then have had other content.
    pub fn has_had_undated_settings(&self) -> bool {
        !self.extensions.root_history.is_empty()
            || (self.get_settings_date() == 0 && !self.extensions.site_settings.is_empty())
    }

    /// Applies a log entry of catalog format 2.
    pub fn set_site_settings(
        &mut self,
        text: Arc<str>,
        roots: BTreeMap<String, String>,
    ) -> Outcome {
        let root_history = Arc::make_mut(&mut self.extensions.root_history);
        for (host, root) in roots {
            root_history.entry(host).or_default().insert(root);
        }
        self.extensions.site_settings = text;
        Ok(self.generation)
    }

    pub fn update_site_settings(&mut self, update: SettingsUpdate) -> Outcome {
        if update.text == self.extensions.site_settings && self.get_settings_date() > 0 {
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
        let records_removals = self.has_fifth_format();
        let keeps_undated_key = self.has_fourth_format() && self.has_had_undated_settings();
        let undated_roots = Arc::unwrap_or_clone(std::mem::take(&mut self.extensions.root_history));
        if keeps_undated_key {
            let root_history = [(UNDATED_SETTINGS_KEY.into(), BTreeSet::new())];
            self.extensions.root_history = Arc::new(root_history.into());
        }
        let root_rules = undated_roots.into_iter().flat_map(|(host, roots)| {
            (roots.into_iter()).map(move |root| (Vec::new(), UrlRule::from_root(&host, &root)))
        });
        let history = Arc::make_mut(&mut self.extensions_v3.settings_history);
        for (path, rule) in (root_rules.chain(update.previous_rules)).chain(update.rules.clone()) {
            let rules = history.rules_by_path.entry(path).or_default();
            rules.entry(rule).or_default();
        }
        for (path, rules) in &mut history.rules_by_path {
            for (rule, status) in rules {
                let is_active = update.rules.contains(&(path.clone(), rule.clone()));
                if records_removals && status.is_active && !is_active {
                    let removed_rules = Arc::make_mut(&mut self.extensions_v5.removed_rules);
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
        Arc::make_mut(&mut self.site).settings_changed_at = date;
        self.extensions.site_settings = update.text;
        Ok(self.generation)
    }
}
