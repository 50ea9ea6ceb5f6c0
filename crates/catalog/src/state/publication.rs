//! Publications: from `Begin` through staged batches to a generation.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use splitkey_pages::catch_read_error;
use splitkey_store::BlobRef;

use super::{
    CatalogState, Change, CommitRequest, ElapsedTime, FormatVersion, Generation, GenerationSummary,
    LastPublish, MAX_CLOCK_TIME, MAX_DATE_LEAD, Outcome, Provenance, PublicationId, Quota,
    Rejection, Tree, draft::Draft, footprint::Footprint,
};

/// Beyond this many open publications, the one renewed longest ago is aborted.
const MAX_PUBLICATION_COUNT: usize = 1024;
/// A share of them, so that one author cannot displace the others.
pub(super) const MAX_PUBLICATION_COUNT_PER_AUTHOR: usize = 256;
/// A publication that lasts longer than this many seconds takes the date of its last renewal,
/// which costs a pass over its new nodes.
const MAX_DATE_AGE: u64 = 60;
/// Bounds what an abandoned publication costs each commit at its prefix.
const RETRY_SAMPLE_COUNT: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Publication {
    pub provenance: Provenance,
    pub phase: Phase,
    pub quota: Option<Quota>,
    /// The draft's date.
    pub date: u64,
    /// Unix time in seconds, by the publisher's clock.
    pub opened_at: u64,
    /// Like `opened_at`.
    pub renewed_at: u64,
    /// The time of the last renewal, from which its timeouts count.
    pub idle_since: ElapsedTime,
    /// The durability epoch at `Begin`.
    pub opened_in_epoch: u64,
    /// Kept so that a snapshot can rebuild `draft`.
    pub batches: Vec<Arc<[Change]>>,
    pub reserved_blobs: Vec<Arc<[BlobRef]>>,
    /// `None` once the publication can no longer commit.
    #[serde(skip)]
    pub draft: Option<Draft>,
    /// The size of `draft`. It is counted only under a quota.
    #[serde(skip)]
    pub staged_path_count: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Phase {
    Staging,
    /// A publication that conflicts with it has committed.
    Conflicted,
    /// Its publisher has stopped renewing it.
    Abandoned,
}

impl Publication {
    pub fn can_commit(&self) -> bool {
        self.phase == Phase::Staging
    }

    /// Returns the blob that `change` adds to `draft`, and adds its size to `path_count`.
    fn apply_change(
        &self,
        draft: &mut Draft,
        change: &Change,
        path_count: &mut u64,
    ) -> Result<Option<BlobRef>, Rejection> {
        match self.quota {
            Some(_) => draft.apply_counted_change(change, path_count),
            None => draft.apply_change(change),
        }
    }

    fn iter_reserved_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.reserved_blobs.iter().flat_map(|blobs| blobs.iter())
    }

    fn sum_reserved_sizes(&self) -> u128 {
        self.iter_reserved_blobs()
            .map(|blob| u128::from(blob.size))
            .sum()
    }

    /// Tells whether it reserves at least half of an even sample of the blobs of `abandoned`.
    fn is_retry_of(&self, abandoned: &Self) -> bool {
        let blob_count: usize = abandoned
            .reserved_blobs
            .iter()
            .map(|blobs| blobs.len())
            .sum();
        let step = blob_count.div_ceil(RETRY_SAMPLE_COUNT).max(1);
        let mut sample = BTreeSet::from_iter(abandoned.iter_reserved_blobs().step_by(step));
        let max_remaining_count = sample.len() / 2;
        sample.is_empty()
            || self.iter_reserved_blobs().any(|blob| {
                sample.remove(blob);
                sample.len() <= max_remaining_count
            })
    }

    /// Frees all but the reservations, which a retry of the publish may need.
    pub fn discard_draft(&mut self, phase: Phase) {
        (self.batches, self.draft) = Default::default();
        self.phase = phase;
    }
}

impl CatalogState {
    /// Returns the final outcome of publication `id`, or `None` while it can still be committed.
    /// `GenerationNotRetained` means that the outcome is no longer known.
    pub fn get_outcome(&self, id: PublicationId) -> Option<Outcome> {
        if let Some(earlier) = &self.earlier_format {
            return earlier.state.get_outcome(id);
        }
        let conflict = Err(self.describe_conflict(id));
        match self.publications.get(&id) {
            Some(publication) => (!publication.can_commit()).then_some(conflict),
            None => (self.find_commit_outcome(id))
                .or((id.base_generation != self.generation).then_some(conflict)),
        }
    }

    /// Returns `None` if `id` is not open.
    pub fn get_publication_provenance(&self, id: PublicationId) -> Option<&Provenance> {
        Some(&self.publications.get(&id)?.provenance)
    }

    /// Returns the latest Unix time that the current generation or the publication `id` has recorded.
    pub fn get_recorded_time(&self, id: PublicationId) -> u64 {
        let generation = self.get_history().generations.get(&self.generation);
        let published_at = generation.map_or(0, |generation| generation.summary.published_at);
        (self.publications.get(&id)).map_or(published_at, |publication| {
            published_at.max(publication.opened_at.max(publication.renewed_at))
        })
    }

    pub fn is_abandoned(&self, id: PublicationId) -> bool {
        let publication = self.publications.get(&id);
        publication.is_some_and(|publication| publication.phase == Phase::Abandoned)
    }

    pub(super) fn iter_publications_of(&self, author: &str) -> impl Iterator<Item = &Publication> {
        let publications = self.publications.values().map(Arc::as_ref);
        publications.filter(move |publication| publication.provenance.author == author)
    }

    fn describe_conflict(&self, id: PublicationId) -> Rejection {
        Rejection::Conflict {
            expected: id.base_generation,
            current: self.generation,
        }
    }

    /// Tells whether a commit after the base generation of `id` satisfies `is_conflict` with `footprint`.
    fn has_conflict(
        &self,
        id: PublicationId,
        footprint: &Footprint,
        is_conflict: fn(&Footprint, &Footprint) -> bool,
    ) -> bool {
        let (log, prefix) = (&self.records.commit_log, footprint.prefix.as_ref());
        log.has_conflict(id.base_generation, prefix, |later| {
            is_conflict(footprint, later)
        })
    }

    /// Frees the draft of `publication`, and returns the conflict.
    fn record_conflict(&mut self, id: PublicationId, mut publication: Publication) -> Outcome {
        publication.discard_draft(Phase::Conflicted);
        self.store_publication(id, publication)?;
        Err(self.describe_conflict(id))
    }

    fn copy_publication(&self, id: PublicationId) -> Result<Publication, Rejection> {
        let publication = self.publications.get(&id);
        Ok(Publication::clone(
            publication.ok_or(Rejection::UnknownPublication)?,
        ))
    }

    fn store_publication(&mut self, id: PublicationId, publication: Publication) -> Outcome {
        Arc::make_mut(&mut self.publications).insert(id, Arc::new(publication));
        Ok(self.generation)
    }

    pub(super) fn begin_publication(
        &mut self,
        id: PublicationId,
        time: u64,
        provenance: Provenance,
        quota: Option<Quota>,
    ) -> Outcome {
        if let Ok(mut publication) = self.copy_publication(id) {
            (publication.renewed_at, publication.idle_since) = (time, self.start_duration());
            return self.store_publication(id, publication);
        }
        if let Some(number) = self.find_commit(id) {
            return Ok(number);
        }
        self.check_base_generation(id.base_generation)?;
        let prefix = provenance.prefix.as_ref();
        // A commit of `id` itself whose record is gone has this prefix, so it ends here too.
        let is_certain = |later: &Footprint| later.covers_prefix(prefix);
        if id.base_generation > self.generation
            || (self.records.commit_log).has_conflict(id.base_generation, prefix, is_certain)
        {
            return (self.find_commit_outcome(id)).unwrap_or(Err(self.describe_conflict(id)));
        }
        self.make_room_for_publication(&provenance.author);
        if self.generation == 0 && self.publications.is_empty() {
            self.counter.align_unused(time);
        }
        let opened_at = time.min(MAX_CLOCK_TIME);
        let mut publication = Publication {
            date: self.site.choose_draft_date(prefix, opened_at),
            renewed_at: time,
            idle_since: self.start_duration(),
            provenance,
            phase: Phase::Staging,
            quota,
            opened_at,
            opened_in_epoch: self.get_durability_epoch(),
            batches: Vec::new(),
            reserved_blobs: Vec::new(),
            draft: None,
            staged_path_count: 0,
        };
        publication.draft = Some(self.create_draft(&publication, None));
        self.store_publication(id, publication)
    }

    fn make_room_for_publication(&mut self, author: &str) {
        let is_own = |publication: &Publication| publication.provenance.author == author;
        let has_full_share =
            self.iter_publications_of(author).count() >= MAX_PUBLICATION_COUNT_PER_AUTHOR;
        if !has_full_share && self.publications.len() < MAX_PUBLICATION_COUNT {
            return;
        }
        let candidates =
            (self.publications.iter()).filter(|(_, own)| !has_full_share || is_own(own));
        if let Some((&oldest, _)) =
            candidates.min_by_key(|(_, own)| (own.idle_since, own.renewed_at))
        {
            self.abort_publication(oldest);
        }
    }

    fn create_draft(&self, publication: &Publication, base_tree: Option<Tree>) -> Draft {
        let mut base = self.site.clone();
        if let Some(tree) = base_tree {
            Arc::make_mut(&mut base).tree = tree;
        }
        let prefix = publication.provenance.prefix.clone();
        Draft::new(&base, prefix, publication.date, publication.opened_at)
    }

    pub(super) fn iter_base_trees(&self) -> impl Iterator<Item = (PublicationId, &Tree)> {
        (self.publications.iter())
            .filter_map(|(id, own)| Some((*id, own.draft.as_ref()?.get_base_tree())))
    }

    /// Applies each publication's batches again, to its tree in `base_trees` or else to the current
    /// one. Nothing else that they depend on has changed, or they would have conflicted. One whose
    /// batches are rejected, as those of an earlier format can be, conflicts.
    ///
    /// A draft that needs an unreadable page stays incomplete, so that the state can serve other paths.
    pub(super) fn rebuild_drafts(&mut self, mut base_trees: BTreeMap<PublicationId, Tree>) {
        let mut publications = BTreeMap::clone(&self.publications);
        for (id, publication) in publications.iter_mut().filter(|(_, own)| own.can_commit()) {
            let mut draft = self.create_draft(publication, base_trees.remove(id));
            draft.is_incomplete = true;
            Arc::make_mut(publication).draft = Some(draft);
            if let Ok(complete) = catch_read_error(|| self.complete_publication(publication)) {
                *publication = complete;
            }
        }
        self.publications = Arc::new(publications);
    }

    /// Returns `publication` with all its batches in its draft.
    pub(super) fn complete_publication(&self, publication: &Arc<Publication>) -> Arc<Publication> {
        let Some(incomplete) = (publication.draft.as_ref()).filter(|draft| draft.is_incomplete)
        else {
            return publication.clone();
        };
        let mut draft = self.create_draft(publication, Some(incomplete.get_base_tree().clone()));
        let (mut publication, mut path_count) = (Publication::clone(publication), 0);
        let result =
            (publication.batches.iter().flat_map(|batch| batch.iter())).try_for_each(|change| {
                (publication.apply_change(&mut draft, change, &mut path_count)).map(drop)
            });
        match result {
            Ok(()) => {
                (publication.draft, publication.staged_path_count) = (Some(draft), path_count)
            }
            Err(_) => publication.discard_draft(Phase::Conflicted),
        }
        Arc::new(publication)
    }

    /// Returns the publications whose drafts needed an unreadable page when this state was loaded.
    pub fn list_incomplete_drafts(&self) -> Vec<PublicationId> {
        let publications = self.publications.iter();
        (publications
            .filter(|(_, own)| own.draft.as_ref().is_some_and(|draft| draft.is_incomplete)))
        .map(|(id, _)| *id)
        .collect()
    }

    /// Must precede whatever depends on a draft's content or size.
    fn complete_drafts(&mut self) {
        for id in self.list_incomplete_drafts() {
            let publication = self.complete_publication(&self.publications[&id]);
            Arc::make_mut(&mut self.publications).insert(id, publication);
        }
    }

    pub(super) fn stage_batch(
        &mut self,
        id: PublicationId,
        batch_index: usize,
        changes: Arc<[Change]>,
    ) -> Outcome {
        self.complete_drafts();
        let mut publication = self.copy_publication(id)?;
        if publication.batches.get(batch_index) == Some(&changes) {
            return Ok(self.generation);
        }
        let staged_count = publication.batches.len();
        if batch_index != staged_count {
            return Err(Rejection::BatchMismatch { staged_count });
        }
        let mut draft = publication.draft.take().ok_or(self.describe_conflict(id))?;
        // A draft that was rebuilt from a snapshot knows of later commits, and could reject what this one accepts.
        if self.has_conflict(
            id,
            &draft.describe_batch(&changes),
            Footprint::depends_on_changes_of,
        ) {
            return self.record_conflict(id, publication);
        }
        self.prefetch_changes(&changes);
        let (mut blobs, mut path_count) = (Vec::new(), 0);
        let is_archive = publication.provenance.is_archive;
        let checks_parents = self.get_format_version() >= FormatVersion::EIGHTH;
        let mut removed_count = 0;
        for change in changes.iter() {
            let result = (change.check_scope(&publication.provenance))
                .and_then(|()| draft.check_change(change, is_archive, &mut removed_count))
                .and_then(|()| draft.check_immutability(change, is_archive))
                .and_then(|()| match checks_parents {
                    true => draft.check_new_parents(change),
                    false => Ok(()),
                })
                .and_then(|()| publication.apply_change(&mut draft, change, &mut path_count));
            // The publisher cannot continue, and may never send its `Abort`.
            if result.is_err() {
                self.abort_publication(id);
            }
            blobs.extend(result?.filter(|blob| !self.site.takedowns.contains(blob)));
        }
        if let Some(quota) = &publication.quota {
            self.check_staging_quota(&publication.provenance.author, quota, path_count)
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
        let publication = self.publications.get(&id);
        let current_epoch = self.get_durability_epoch();
        let opened_in_epoch = publication.map(|own| own.opened_in_epoch);
        (opened_in_epoch.unwrap_or(current_epoch)..=current_epoch)
            .contains(&counted_epoch)
            .then_some(())
            .ok_or(Rejection::DurabilityEpochChanged)
    }

    /// Ends publication `id`, which has just got its number. Of the others, those conflict now that
    /// could commit nothing, or whose drafts `footprint` has invalidated. The rest are checked at their commits.
    fn close_publication(
        &mut self,
        id: PublicationId,
        provenance: &Provenance,
        footprint: Footprint,
    ) {
        let successor = self.publications.get(&id).cloned();
        let is_seventh_format = self.get_format_version() < FormatVersion::EIGHTH;
        self.release_abandoned_publications(provenance, |abandoned| {
            is_seventh_format || successor.iter().all(|own| own.is_retry_of(abandoned))
        });
        self.release_claim(id.nonce);
        let publications = Arc::make_mut(&mut self.publications);
        publications.remove(&id);
        for other in publications.values_mut() {
            if other.draft.as_ref().is_some_and(|draft| {
                footprint.covers_prefix(other.provenance.prefix.as_ref())
                    || draft.footprint.depends_on_changes_of(&footprint)
            }) {
                Arc::make_mut(other).discard_draft(Phase::Conflicted);
            }
        }
        Arc::make_mut(&mut self.records.commit_log).append(self.generation, id.nonce, footprint);
    }

    pub(super) fn commit_publication(&mut self, request: CommitRequest) -> Outcome {
        let CommitRequest {
            id,
            batch_count,
            durability_epoch,
            time,
            description,
            limits,
        } = request;
        self.complete_drafts();
        if let Some(outcome) = self.get_outcome(id) {
            return outcome;
        }
        self.check_durability_epoch(id, durability_epoch)?;
        let mut publication = self.copy_publication(id)?;
        let provenance = publication.provenance.clone();
        let prefix = provenance.prefix.as_ref();
        let staged_count = publication.batches.len();
        if batch_count != staged_count {
            return Err(Rejection::BatchMismatch { staged_count });
        }
        let mut draft = publication.draft.take().ok_or(self.describe_conflict(id))?;
        let is_conflict = match self.get_format_version() >= FormatVersion::EIGHTH {
            true => Footprint::conflicts_with,
            false => Footprint::conflicts_in_seventh_format,
        };
        if self.has_conflict(id, &draft.footprint, is_conflict)
            || !self.list_blocking_claims(id).is_empty()
        {
            return self.record_conflict(id, publication);
        }
        let archive_changes = std::mem::take(&mut draft.archive_changes);
        let published_archive = (archive_changes.named.as_ref().or(prefix))
            .filter(|_| provenance.is_archive)
            .cloned();
        let archive_grant = limits.granted_prefix.clone().unwrap_or_default();
        let changes_archives = self.check_archive_changes(&archive_changes, &archive_grant)?;
        if !changes_archives && !draft.differs_from(&self.site, prefix) {
            if let Some(prefix) = published_archive {
                let (time, author) = (time.min(MAX_CLOCK_TIME), provenance.author.clone());
                let publish = Arc::new(LastPublish {
                    time,
                    author,
                    prefix,
                });
                self.archives.record_publish(&publish.prefix, &publish);
            }
            self.append_confirmation(id.nonce, provenance.clone());
            self.close_publication(id, &provenance, draft.footprint);
            return Ok(self.generation);
        }
        if let Some(prefix) = prefix {
            let granted_prefix = limits.granted_prefix.as_ref().unwrap_or(prefix);
            draft.check_prefix_counts(&self.site, prefix, granted_prefix)?;
        }
        let renewed_at = publication.renewed_at.min(MAX_CLOCK_TIME);
        let date_time = match renewed_at > publication.opened_at + MAX_DATE_AGE {
            true => renewed_at,
            false => publication.opened_at,
        };
        let committed_at = self.start_duration();
        draft.start_expiry_delays(committed_at);
        let Ok(merged) = draft.merge_into(&self.site, date_time, &limits) else {
            return self.record_conflict(id, publication);
        };
        if !draft.get_takedowns().is_empty() {
            self.records.takedown_version = self.get_takedown_version() + 1;
        }
        self.update_lifted_blobs(draft.get_takedowns());
        self.add_history_usage(&provenance.author, draft.history_usage);
        let previous = std::mem::replace(&mut self.site, Arc::new(merged));
        // `time` errs late, and `max_date` early.
        let earliest_time = time.min(limits.max_date.saturating_sub(MAX_DATE_LEAD));
        self.record_date_lead(previous.get_latest_date(), earliest_time);
        self.advance_generation(id.nonce);
        let lifts_takedown = draft.lifts_takedown();
        self.close_publication(id, &provenance, draft.footprint);
        // The others have not reserved the blob that is no longer taken down.
        if lifts_takedown {
            let others = Arc::make_mut(&mut self.publications).values_mut();
            for other in others.filter(|other| other.draft.is_some()) {
                Arc::make_mut(other).discard_draft(Phase::Conflicted);
            }
        }
        let generation = Generation {
            summary: GenerationSummary {
                generation: self.generation,
                published_at: time.min(MAX_CLOCK_TIME),
                description,
                change_count: (publication.batches.iter().flat_map(|batch| batch.iter()))
                    .filter(|change| {
                        !matches!(
                            change,
                            Change::MarkCompared(_)
                                | Change::MarkUncompared(_)
                                | Change::MarkConditional(_)
                        )
                    })
                    .count() as u64,
                totals: self.get_totals(),
            },
            nonce: id.nonce,
            provenance: Some(provenance),
            published_archive,
            committed_at,
        };
        self.append_generation(generation, &previous.tree, &archive_changes, &archive_grant);
        self.record_private_paths(&publication.batches);
        Ok(self.generation)
    }

    /// The earlier abandoned publications of its archive keep their reservations only if they are larger.
    pub(super) fn abandon_publication(&mut self, id: PublicationId) -> Outcome {
        let mut publication = self.copy_publication(id)?;
        if self.is_abandoned(id) {
            return Ok(self.generation);
        }
        self.abort_publication(id);
        let is_seventh_format = self.get_format_version() < FormatVersion::EIGHTH;
        let reserved_size = publication.sum_reserved_sizes();
        self.release_abandoned_publications(&publication.provenance, |earlier| {
            is_seventh_format
                || publication.is_retry_of(earlier)
                || reserved_size >= earlier.sum_reserved_sizes()
        });
        publication.discard_draft(Phase::Abandoned);
        self.store_publication(id, publication)
    }

    /// Aborts the abandoned publications that have `provenance` and satisfy `is_replaced`.
    fn release_abandoned_publications(
        &mut self,
        provenance: &Provenance,
        is_replaced: impl Fn(&Publication) -> bool,
    ) {
        let publications = Arc::make_mut(&mut self.publications);
        publications.retain(|_, own| {
            own.phase != Phase::Abandoned || own.provenance != *provenance || !is_replaced(own)
        });
    }

    pub(super) fn abort_publication(&mut self, id: PublicationId) {
        // A delayed `Begin` could reopen the publication after its blobs were collected.
        if Arc::make_mut(&mut self.publications).remove(&id).is_some() {
            self.records.durability_epoch += 1;
        }
    }
}
