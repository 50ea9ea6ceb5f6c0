//! The reference count of each blob: a stored map, and the changes that are not merged into it yet.

use std::{collections::BTreeSet, io, sync::Arc};

use itertools::Itertools;
use splitkey_pages::PagedMap;
use splitkey_store::BlobRef;

/// Bounds the memory of the pages that a merge has changed and not saved.
const MERGE_BATCH_LENGTH: usize = 16_384;

pub(super) type StoredCounts = PagedMap<BlobRef, u64>;

#[derive(Clone, Default)]
pub(super) struct Counts {
    pub stored: StoredCounts,
    /// Only in memory. None is zero.
    pub deltas: PagedMap<BlobRef, i64>,
}

/// The retained blobs of one state. Cloning is O(1). Its methods may wait for the disk, and
/// [unwind](splitkey_pages::catch_read_error) if a page of the index is unreadable.
#[derive(Clone, Default)]
pub struct RetainedBlobs {
    pub(super) counts: Counts,
    pub(super) takedowns: Arc<BTreeSet<BlobRef>>,
}

impl Counts {
    pub fn add_delta(&mut self, blob: BlobRef, delta: i64) {
        match delta + self.deltas.get(&blob).map_or(0, |earlier| *earlier) {
            0 => self.deltas.remove(&blob),
            sum => self.deltas.insert(blob, sum),
        }
    }

    /// Takes `stored`, which has the sums of `merged`, an earlier version of `self`.
    pub fn replace_stored(&mut self, merged: &Self, stored: StoredCounts) {
        let deltas = std::mem::take(&mut self.deltas);
        self.stored = stored;
        for pair in merged.deltas.zip_unshared(&deltas) {
            let (blob, old, new) = pair.as_parts();
            self.add_delta(*blob, new.unwrap_or(&0) - old.unwrap_or(&0));
        }
    }
}

/// Adds `deltas`, which are in ascending order, to `counts`. Calls `save_pages` after each batch. Fails with
/// `InvalidData` if a count becomes negative.
pub(super) fn merge_deltas(
    counts: &mut StoredCounts,
    deltas: impl Iterator<Item = (BlobRef, i64)>,
    save_pages: impl Fn(&StoredCounts) -> io::Result<()>,
) -> io::Result<()> {
    for batch in &deltas.chunks(MERGE_BATCH_LENGTH) {
        for (blob, delta) in batch {
            let count = counts.get(&blob).map_or(0, |count| *count);
            match count.checked_add_signed(delta) {
                Some(0) => counts.remove(&blob),
                Some(sum) => counts.insert(blob, sum),
                None => {
                    let message = format!(
                        "blob {} has {count} references and a delta of {delta}",
                        blob.hash
                    );
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                }
            }
        }
        save_pages(counts)?;
    }
    Ok(())
}

impl RetainedBlobs {
    pub fn contains(&self, blob: BlobRef) -> bool {
        let Counts { stored, deltas } = &self.counts;
        let delta = deltas.get(&blob).map_or(0, |delta| *delta);
        !self.takedowns.contains(&blob)
            && (delta > 0 || stored.get(&blob).map_or(0, |count| *count as i64) + delta != 0)
    }

    /// Iterates in ascending order over the blobs after `cursor`, or over all.
    pub fn iter_after(&self, cursor: Option<BlobRef>) -> impl Iterator<Item = BlobRef> + use<> {
        let (Counts { stored, deltas }, takedowns) = (&self.counts, self.takedowns.clone());
        let (stored, deltas) = match &cursor {
            Some(cursor) => (stored.iter_after(cursor), deltas.iter_after(cursor)),
            None => (stored.iter(), deltas.iter()),
        };
        let stored = stored.map(|item| (*item.key(), *item as i64));
        (stored.merge(deltas.map(|item| (*item.key(), *item))))
            .coalesce(|left, right| match left.0 == right.0 {
                true => Ok((left.0, left.1 + right.1)),
                false => Err((left, right)),
            })
            .filter(move |(blob, count)| *count != 0 && !takedowns.contains(blob))
            .map(|(blob, _)| blob)
    }
}
