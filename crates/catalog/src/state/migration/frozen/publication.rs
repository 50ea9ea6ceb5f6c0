//! Publications: from `Begin` through staged batches to a generation.

use super::*;
use crate::state::publication::Phase;

/// Beyond this many open publications, the one renewed longest ago is aborted.
const MAX_PUBLICATION_COUNT: usize = 1024;
/// A share of them, so that one author cannot displace the others.
const MAX_PUBLICATION_COUNT_PER_AUTHOR: usize = 256;
/// A publication that lasts longer than this many seconds takes the date of its last renewal,
/// which costs a pass over its new nodes.
const MAX_DATE_AGE: u64 = 60;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Publication {
    /// The draft's date.
    pub date: u64,
    pub renewed_at: u64,
    /// Kept so that a snapshot can rebuild `draft`.
    pub batches: Vec<Arc<[Change]>>,
    pub reserved_blobs: Vec<Arc<[BlobRef]>>,
    /// `None` if the publication was opened by the `Begin` of catalog format 1.
    #[serde(skip)]
    pub details: Option<PublicationDetails>,
    /// `None` once the publication can no longer commit.
    #[serde(skip)]
    pub draft: Option<Draft>,
    /// The size of `draft`. It is counted only under a quota.
    #[serde(skip)]
    pub staged_path_count: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PublicationDetails {
    pub provenance: Provenance,
    pub opened_at: u64,
    pub phase: Phase,
    pub quota: Option<Quota>,
    /// The durability epoch at `Begin`. `None` before catalog format 3.
    #[serde(skip)]
    pub opened_in_epoch: Option<u64>,
    /// A snapshot must rebuild the draft by the rules under which it was staged.
    #[serde(skip)]
    pub is_opened_in_fifth_format: bool,
}

impl Publication {
    fn get_provenance(&self) -> Option<&Provenance> {
        self.details.as_ref().map(|details| &details.provenance)
    }

    fn get_phase(&self) -> Option<Phase> {
        self.details.as_ref().map(|details| details.phase)
    }

    pub fn can_commit(&self) -> bool {
        self.draft.is_some()
    }

    /// Returns the blob that `change` adds to `draft`, and adds its size to `path_count`.
    fn apply_change(
        &self,
        draft: &mut Draft,
        change: &Change,
        path_count: &mut u64,
    ) -> Result<Option<BlobRef>, Rejection> {
        match self.details.as_ref().and_then(|details| details.quota) {
            Some(_) => draft.apply_counted_change(change, path_count),
            None => draft.apply_change(change),
        }
    }

    /// Frees all but the reservations, which a retry of the publish may need.
    fn discard_draft(&mut self, phase: Phase) {
        (self.batches, self.draft) = Default::default();
        if let Some(details) = &mut self.details {
            details.phase = phase;
        }
    }
}

/// `None` stands for catalog format 1, where everything conflicts. From format 3, takedowns conflict
/// with each other, so that a delayed commit cannot undo a later one.
fn is_conflict(
    left: Option<&Provenance>,
    right: Option<&Provenance>,
    format: FormatVersion,
) -> bool {
    (left.zip(right)).is_none_or(|(left, right)| {
        left.overlaps(right.prefix.as_ref())
            || (format >= FormatVersion::THIRD && left.prefix == right.prefix)
    })
}

impl FrozenState {
    /// Returns the final outcome of publication `id`, or `None` while it can still be committed.
    /// `GenerationNotRetained` means that the outcome is no longer known.
    pub fn get_outcome(&self, id: PublicationId) -> Option<Outcome> {
        let conflict = Err(self.describe_conflict(id));
        match self.coordination.publications.get(&id) {
            Some(publication) => publication.draft.is_none().then_some(conflict),
            None => (self.find_committed_generation(id))
                .or((id.base_generation != self.generation).then_some(conflict)),
        }
    }

    /// Returns `None` if `id` is not open, or was opened in catalog format 1.
    pub fn get_publication_provenance(&self, id: PublicationId) -> Option<&Provenance> {
        self.coordination.publications.get(&id)?.get_provenance()
    }

    pub fn is_abandoned(&self, id: PublicationId) -> bool {
        let publication = self.coordination.publications.get(&id);
        publication.is_some_and(|publication| publication.get_phase() == Some(Phase::Abandoned))
    }

    pub fn iter_publications_of(&self, author: &str) -> impl Iterator<Item = &Publication> {
        let publications = self.coordination.publications.values().map(Arc::as_ref);
        publications.filter(move |publication| {
            (publication.get_provenance()).is_some_and(|provenance| provenance.author == author)
        })
    }

    fn describe_conflict(&self, id: PublicationId) -> Rejection {
        Rejection::Conflict {
            expected: id.base_generation,
            current: self.generation,
        }
    }

    /// Returns `None` if `id` has certainly not been committed.
    fn find_committed_generation(&self, id: PublicationId) -> Option<Outcome> {
        let mut later_commits = self.iter_commits_after(id.base_generation);
        if let Some((number, ..)) = later_commits.find(|(_, nonce, _)| *nonce == id.nonce) {
            return Some(Ok(number));
        }
        let mut unchanged_commits = self.extensions_v3.unchanged_commits.iter();
        if let Some((_, generation)) = unchanged_commits.find(|(nonce, _)| *nonce == id.nonce) {
            return Some(Ok(*generation));
        }
        let retained_count = self.iter_commits_after(id.base_generation).count() as u64;
        let skipped_count = self.count_skipped_generations(id.base_generation, self.generation);
        (retained_count + skipped_count < self.generation.saturating_sub(id.base_generation))
            .then(|| Err(Rejection::GenerationNotRetained(id.base_generation + 1)))
    }

    fn copy_publication(&self, id: PublicationId) -> Result<Publication, Rejection> {
        let publication = self.coordination.publications.get(&id);
        Ok(Publication::clone(
            publication.ok_or(Rejection::UnknownPublication)?,
        ))
    }

    fn store_publication(&mut self, id: PublicationId, publication: Publication) -> Outcome {
        Arc::make_mut(&mut self.coordination)
            .publications
            .insert(id, Arc::new(publication));
        Ok(self.generation)
    }

    pub fn begin_publication(
        &mut self,
        id: PublicationId,
        time: u64,
        provenance: Option<Provenance>,
        quota: Option<Quota>,
    ) -> Outcome {
        if let Ok(mut publication) = self.copy_publication(id) {
            publication.renewed_at = time;
            return self.store_publication(id, publication);
        }
        if let Some(outcome) = self.find_committed_generation(id) {
            return outcome;
        }
        // A commit of format 1 would not update the dates behind symlinks.
        let provenance = provenance.or_else(|| {
            (self.format_version >= FormatVersion::SECOND).then(|| Provenance {
                author: String::new(),
                prefix: Some(CatalogPath::default()),
                is_archive: false,
            })
        });
        if id.base_generation > self.generation
            || (self.iter_commits_after(id.base_generation)).any(|(number, _, later)| {
                is_conflict(later, provenance.as_ref(), self.format_version)
                    && !self
                        .get_confirmation(number)
                        .is_some_and(|later| later.overlaps_partly(provenance.as_ref()))
            })
        {
            return Err(self.describe_conflict(id));
        }
        if let Some((provenance, quota)) = provenance.as_ref().zip(quota) {
            self.check_generation_quota(provenance, &quota)?;
        }
        self.make_room_for_publication(provenance.as_ref());
        let opened_at = time.min(MAX_CLOCK_TIME);
        let mut publication = Publication {
            date: opened_at.max(self.get_latest_date() + 1),
            renewed_at: time,
            details: provenance.map(|provenance| PublicationDetails {
                provenance,
                opened_at,
                phase: Phase::Staging,
                quota,
                opened_in_epoch: (self.has_third_format()).then_some(self.get_durability_epoch()),
                is_opened_in_fifth_format: self.has_fifth_format(),
            }),
            ..Publication::default()
        };
        publication.draft = Some(self.create_draft(&publication, None));
        self.store_publication(id, publication)
    }

    fn make_room_for_publication(&mut self, provenance: Option<&Provenance>) {
        let is_own = |(id, _): &(PublicationId, u64)| {
            (self.get_publication_provenance(*id).zip(provenance))
                .is_some_and(|(other, own)| other.author == own.author)
        };
        let mut candidates = Vec::from_iter(self.iter_publications().filter(is_own));
        if candidates.len() < MAX_PUBLICATION_COUNT_PER_AUTHOR {
            if self.coordination.publications.len() < MAX_PUBLICATION_COUNT {
                return;
            }
            candidates = self.iter_publications().collect();
        }
        if let Some((oldest, _)) = candidates
            .into_iter()
            .min_by_key(|(_, renewed_at)| *renewed_at)
        {
            self.abort_publication(oldest);
        }
    }

    fn create_draft(&self, publication: &Publication, base_tree: Option<Tree>) -> Draft {
        let mut base = self.site.clone();
        if let Some(tree) = base_tree {
            Arc::make_mut(&mut base).tree = tree;
        }
        let time = (publication.details.as_ref()).map(|details| details.opened_at);
        let mut draft = Draft::new(&base, publication.date, time);
        draft.is_opened_in_fifth_format =
            (publication.details.as_ref()).is_some_and(|details| details.is_opened_in_fifth_format);
        draft
    }

    pub fn iter_base_trees(&self) -> impl Iterator<Item = (PublicationId, &Tree)> {
        (self.coordination.publications.iter())
            .filter_map(|(id, own)| Some((*id, own.draft.as_ref()?.get_base_tree())))
    }

    /// Applies each publication's batches again, to its tree in `base_trees` or else to the current
    /// one. Nothing else that they depend on has changed, or they would have conflicted.
    pub fn rebuild_drafts(
        &mut self,
        mut base_trees: BTreeMap<PublicationId, Tree>,
    ) -> Result<(), Rejection> {
        for (id, _) in Vec::from_iter(self.iter_publications()) {
            let mut publication = self.copy_publication(id)?;
            let phase = publication.get_phase();
            if phase.map_or(id.base_generation == self.generation, |phase| {
                phase == Phase::Staging
            }) {
                let mut draft = self.create_draft(&publication, base_trees.remove(&id));
                let mut path_count = 0;
                for change in publication.batches.iter().flat_map(|batch| batch.iter()) {
                    publication.apply_change(&mut draft, change, &mut path_count)?;
                }
                (publication.draft, publication.staged_path_count) = (Some(draft), path_count);
                self.store_publication(id, publication)?;
            }
        }
        Ok(())
    }

    pub fn stage_batch(
        &mut self,
        id: PublicationId,
        batch_index: usize,
        changes: Arc<[Change]>,
    ) -> Outcome {
        let mut publication = self.copy_publication(id)?;
        if publication.batches.get(batch_index) == Some(&changes) {
            return Ok(self.generation);
        }
        let staged_count = publication.batches.len();
        if batch_index != staged_count {
            return Err(Rejection::BatchMismatch { staged_count });
        }
        let mut draft = publication.draft.take().ok_or(self.describe_conflict(id))?;
        let (mut blobs, mut path_count) = (Vec::new(), 0);
        let is_archive = (publication.get_provenance()).is_some_and(|own| own.is_archive);
        let mut removed_count = 0;
        for change in changes.iter() {
            let result = (check_scope(change, publication.get_provenance()))
                .and_then(|()| match self.has_third_format() {
                    true => draft.check_change(change, is_archive, &mut removed_count),
                    false => Ok(()),
                })
                .and_then(|()| match self.has_fourth_format() {
                    true => draft.check_immutability(change, is_archive),
                    false => Ok(()),
                })
                .and_then(|()| publication.apply_change(&mut draft, change, &mut path_count));
            // The publisher cannot continue, and may never send its `Abort`.
            if result.is_err() && publication.details.is_some() {
                self.abort_publication(id);
            }
            blobs.extend(result?.filter(|blob| !self.site.takedowns.contains(blob)));
        }
        if let Some(details) = &publication.details
            && let Some(quota) = &details.quota
        {
            self.check_staging_quota(&details.provenance.author, quota, path_count)
                .inspect_err(|_| self.abort_publication(id))?;
        }
        publication.staged_path_count += path_count;
        publication.draft = Some(draft);
        publication.batches.push(changes);
        publication.reserved_blobs.push(blobs.into());
        self.store_publication(id, publication)
    }

    /// Fails if publication `id` may have been aborted and reopened since `counted_epoch`, in which
    /// its blob copies were counted.
    fn check_durability_epoch(
        &self,
        id: PublicationId,
        counted_epoch: u64,
    ) -> Result<(), Rejection> {
        let publication = self.coordination.publications.get(&id);
        let current_epoch = self.get_durability_epoch();
        let opened_in_epoch = publication.and_then(|own| own.details.as_ref()?.opened_in_epoch);
        (opened_in_epoch.unwrap_or(current_epoch)..=current_epoch)
            .contains(&counted_epoch)
            .then_some(())
            .ok_or(Rejection::DurabilityEpochChanged)
    }

    /// Ends publication `id`, and makes those that overlap it conflict. That also follows a commit
    /// without changes, which their delayed commits would otherwise undo. Those that its `confirmation`
    /// overlaps partly are checked at their own commits.
    fn close_publication(
        &mut self,
        id: PublicationId,
        provenance: Option<&Provenance>,
        confirmation: Option<&Confirmation>,
    ) {
        self.release_abandoned_publications(provenance);
        let publications = &mut Arc::make_mut(&mut self.coordination).publications;
        publications.remove(&id);
        for other in publications.values_mut() {
            if other.draft.is_some()
                && is_conflict(other.get_provenance(), provenance, self.format_version)
                && !confirmation.is_some_and(|own| own.overlaps_partly(other.get_provenance()))
            {
                Arc::make_mut(other).discard_draft(Phase::Conflicted);
            }
        }
    }

    /// Makes the publications conflict whose commits would have been checked against `expired`.
    pub fn discard_drafts_before(&mut self, expired: &Confirmation) {
        for (id, other) in &mut Arc::make_mut(&mut self.coordination).publications {
            if other.draft.is_some()
                && id.base_generation < expired.number
                && expired.overlaps_partly(other.get_provenance())
            {
                Arc::make_mut(other).discard_draft(Phase::Conflicted);
            }
        }
    }

    pub fn commit_publication(&mut self, request: CommitRequest) -> Outcome {
        let CommitRequest {
            id,
            batch_count,
            durability_epoch,
            time,
            description,
            limits,
        } = request;
        if let Some(outcome) = self.get_outcome(id) {
            return outcome;
        }
        self.check_durability_epoch(id, durability_epoch)?;
        let mut publication = self.copy_publication(id)?;
        let provenance = publication.get_provenance().cloned();
        let prefix = (provenance.as_ref()).and_then(|provenance| provenance.prefix.as_ref());
        let staged_count = publication.batches.len();
        if batch_count != staged_count {
            return Err(Rejection::BatchMismatch { staged_count });
        }
        let mut draft = publication.draft.take().ok_or(self.describe_conflict(id))?;
        if self.may_undo_confirmation(id.base_generation, provenance.as_ref(), &draft) {
            publication.discard_draft(Phase::Conflicted);
            self.store_publication(id, publication)?;
            return Err(self.describe_conflict(id));
        }
        if self.has_sixth_format() && self.extensions_v6.first_commit_date.is_none() {
            self.extensions_v6.first_commit_date =
                Some(time.min(MAX_CLOCK_TIME).max(self.get_latest_date()));
        }
        if self.has_third_format() {
            if !draft.differs_from(&self.site, prefix) {
                let confirmation = (self.has_fifth_format()).then(|| {
                    self.append_confirmation(id.nonce, provenance.clone(), &publication.batches)
                });
                self.close_publication(id, provenance.as_ref(), confirmation.as_deref());
                if let Some(confirmation) = confirmation {
                    return Ok(confirmation.number);
                }
                if self.has_fourth_format() {
                    return Ok(self.append_generation(id, provenance, time, description, 0));
                }
                let commits = Arc::make_mut(&mut self.extensions_v3.unchanged_commits);
                commits.push_front((id.nonce, self.generation));
                commits.truncate(MAX_PUBLICATION_COUNT);
                return Ok(self.generation);
            }
            if let Some(prefix) = prefix {
                let granted_prefix = limits.granted_prefix.as_ref().unwrap_or(prefix);
                draft.check_prefix_counts(&self.site, prefix, granted_prefix)?;
            }
            if self.get_latest_date() >= limits.max_date {
                return Err(Rejection::DateLimitReached);
            }
        }
        self.close_publication(id, provenance.as_ref(), None);
        // The others have not reserved the blob that is no longer taken down.
        if draft.lifts_takedown() {
            let others = Arc::make_mut(&mut self.coordination)
                .publications
                .values_mut();
            for other in others.filter(|other| other.draft.is_some()) {
                Arc::make_mut(other).discard_draft(Phase::Conflicted);
            }
        }
        let renewed_at = publication.renewed_at.min(MAX_CLOCK_TIME);
        let min_date = if renewed_at > publication.date + MAX_DATE_AGE {
            renewed_at
        } else {
            0
        };
        if self.has_fifth_format() {
            draft.start_expiry_delays(time);
            self.update_lifted_blobs(draft.get_takedowns());
            let author = provenance.as_ref().map_or("", |own| &own.author);
            self.add_history_usage(author, draft.history_usage);
        }
        let (format, previous_date) = (self.format_version, self.get_latest_date());
        self.site = Arc::new(draft.merge_into(&self.site, prefix, min_date, &limits, format));
        if self.has_fifth_format() {
            // `time` errs late, and `max_date` early.
            let earliest_time = time.min(limits.max_date.saturating_sub(MAX_DATE_LEAD));
            self.record_date_lead(previous_date, earliest_time);
        }
        let change_count = (publication.batches.iter()).map(|batch| batch.len() as u64);
        self.append_generation(id, provenance, time, description, change_count.sum());
        self.record_private_paths(&publication.batches);
        Ok(self.generation)
    }

    /// Retains the current tree as the generation of publication `id`, and returns its number.
    fn append_generation(
        &mut self,
        id: PublicationId,
        provenance: Option<Provenance>,
        time: u64,
        description: String,
        change_count: u64,
    ) -> u64 {
        self.advance_generation(id.nonce);
        let retained = Generation {
            summary: GenerationSummary {
                generation: self.generation,
                published_at: time.min(MAX_CLOCK_TIME),
                description,
                change_count,
                totals: self.get_totals(),
            },
            nonce: id.nonce,
            provenance,
            tree: self.site.tree.clone(),
            retained_prefix: CatalogPath::default(),
        };
        Arc::make_mut(&mut self.generations).insert(self.generation, Arc::new(retained));
        self.generation
    }

    /// Only the latest abandoned publication of an archive keeps its reservations.
    pub fn abandon_publication(&mut self, id: PublicationId) -> Outcome {
        let mut publication = self.copy_publication(id)?;
        if publication.details.is_none() || self.is_abandoned(id) {
            return Ok(self.generation);
        }
        self.abort_publication(id);
        self.release_abandoned_publications(publication.get_provenance());
        publication.discard_draft(Phase::Abandoned);
        self.store_publication(id, publication)
    }

    /// Aborts the abandoned publications of which `successor` is a retry.
    fn release_abandoned_publications(&mut self, successor: Option<&Provenance>) {
        let publications = &mut Arc::make_mut(&mut self.coordination).publications;
        publications.retain(|_, publication| {
            publication.get_phase() != Some(Phase::Abandoned)
                || publication.get_provenance() != successor
        });
    }

    pub fn abort_publication(&mut self, id: PublicationId) {
        let coordination = Arc::make_mut(&mut self.coordination);
        let publication = coordination.publications.remove(&id);
        // A delayed `Begin` could reopen the publication after its blobs were collected.
        if publication
            .is_some_and(|publication| publication.draft.is_some() || publication.details.is_some())
        {
            coordination.durability_epoch += 1;
        }
    }
}

fn check_scope(change: &Change, provenance: Option<&Provenance>) -> Result<(), Rejection> {
    match provenance {
        Some(provenance) => change.check_scope(provenance),
        None if change.get_format_version() == FormatVersion::FIRST => Ok(()),
        None => Err(change.describe_scope_violation()),
    }
}

/// A reserved blob takes about this fraction of the memory of a staged path.
const RESERVED_BLOBS_PER_PATH: u64 = 8;

impl FrozenState {
    /// Fails unless `provenance`'s author may open another publication.
    pub fn check_generation_quota(
        &self,
        provenance: &Provenance,
        quota: &Quota,
    ) -> Result<(), Rejection> {
        let author = &provenance.author;
        let recent_generations = self.iter_generations().filter(|summary| {
            summary.published_at >= quota.counted_since
                && (self.get_provenance(summary.generation))
                    .is_some_and(|own| own.author == *author)
        });
        let open_publications = self
            .iter_publications_of(author)
            .filter(|publication| publication.can_commit());
        let count = (recent_generations.count() + open_publications.count()) as u64;
        if count < quota.max_recent_generations {
            return Ok(());
        }
        Err(Rejection::Refused(format!(
            "publisher {author} has made or begun {count} generations within \
             publishing.minimum_retention, which is its share of publishing.max_generations; \
             publish later, or raise max_generations on the origins"
        )))
    }

    /// Fails if `author`'s open publications and `added_count` more paths exceed `quota`.
    pub fn check_staging_quota(
        &self,
        author: &str,
        quota: &Quota,
        added_count: u64,
    ) -> Result<(), Rejection> {
        let counts = self.iter_publications_of(author).map(|publication| {
            if publication.can_commit() {
                return publication.staged_path_count;
            }
            let blob_counts = publication.reserved_blobs.iter().map(|blobs| blobs.len());
            blob_counts.sum::<usize>() as u64 / RESERVED_BLOBS_PER_PATH
        });
        if counts.sum::<u64>() + added_count <= quota.max_staged_paths {
            return Ok(());
        }
        Err(Rejection::Refused(format!(
            "the open publishes of publisher {author} change more than {} paths; publish in parts, \
             or raise publishing.max_staged_paths on the origins",
            quota.max_staged_paths
        )))
    }
}
