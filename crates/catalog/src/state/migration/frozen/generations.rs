//! The retained generations and their expiry.

use super::*;

#[derive(Clone, Serialize, Deserialize)]
pub struct Generation {
    pub summary: GenerationSummary,
    pub nonce: u128,
    /// `None` in catalog format 1.
    #[serde(skip)]
    pub provenance: Option<Provenance>,
    #[serde(skip)]
    pub tree: Tree,
    /// `tree` is this generation's own only at and below this path and its further retained prefixes.
    #[serde(skip)]
    pub retained_prefix: CatalogPath,
}

impl FrozenState {
    /// Iterates over the retained generations, oldest first. Their numbers may have gaps.
    pub fn iter_generations(&self) -> impl Iterator<Item = &GenerationSummary> {
        self.generations
            .iter()
            .map(|(_, retained)| &retained.summary)
    }

    /// Returns `None` if `generation` is not retained, or was made in catalog format 1.
    pub fn get_provenance(&self, generation: u64) -> Option<&Provenance> {
        self.generations.get(&generation)?.provenance.as_ref()
    }

    /// Iterates over the number, nonce and provenance of each generation and each confirmation after
    /// `number` that has not expired, in no particular order.
    pub fn iter_commits_after(
        &self,
        number: u64,
    ) -> impl Iterator<Item = (u64, u128, Option<&Provenance>)> {
        let generations = (self.generations.iter_after(&number))
            .map(|(number, later)| (*number, later.nonce, later.provenance.as_ref()));
        let confirmations = (self.iter_confirmations_after(number))
            .map(|later| (later.number, later.nonce, later.provenance.as_ref()));
        generations.chain(confirmations)
    }

    /// Iterates over the parts of the site for which `generation` is retained.
    pub fn iter_retained_prefixes(&self, generation: u64) -> impl Iterator<Item = &CatalogPath> {
        let further = self
            .extensions_v6
            .further_retained_prefixes
            .get(&generation);
        (self.get_retained_prefix(generation).into_iter()).chain(further.into_iter().flatten())
    }

    pub fn is_retained_at(&self, generation: u64, path: &CatalogPath) -> bool {
        (self.iter_retained_prefixes(generation)).any(|prefix| prefix.contains(path))
    }

    /// Returns the first of [`Self::iter_retained_prefixes`].
    pub fn get_retained_prefix(&self, generation: u64) -> Option<&CatalogPath> {
        Some(&self.generations.get(&generation)?.retained_prefix)
    }

    /// Returns the prefixes at which a directory was published, and that have retained generations.
    pub fn list_archives(&self) -> BTreeSet<CatalogPath> {
        let prefixes = self.generations.iter().flat_map(|(_, retained)| {
            let provenance = retained.provenance.as_ref().filter(|own| own.is_archive);
            [
                provenance.and_then(|own| own.prefix.as_ref()),
                Some(&retained.retained_prefix).filter(|prefix| !prefix.is_root()),
            ]
        });
        let recorded = self.extensions_v4.archives.iter();
        prefixes.flatten().chain(recorded).cloned().collect()
    }

    /// Records those of `archives` that contain the prefix of a retained generation or, from catalog
    /// format 6, for which one is retained or that one has changed.
    fn record_archives(&mut self, mut archives: BTreeSet<CatalogPath>) {
        let prefixes = (self.generations.iter())
            .filter_map(|(_, retained)| retained.provenance.as_ref()?.prefix.clone());
        let paths = prefixes.flat_map(|prefix| prefix.iter_ancestors().chain([prefix]));
        let retained_prefixes = (self.generations.iter().filter(|_| self.has_sixth_format()))
            .flat_map(|(generation, _)| self.iter_retained_prefixes(*generation).cloned())
            .filter(|prefix| !prefix.is_root());
        let paths = paths.chain(retained_prefixes);
        let mut recorded = BTreeSet::from_iter(paths.filter_map(|path| archives.take(&path)));
        if self.has_sixth_format()
            && let Some(&(oldest, _)) = self.generations.iter().next()
        {
            let current = self.resolve_generation(self.generation);
            recorded.extend(archives.into_iter().filter(|archive| {
                let date = self.get_change_date(current, archive);
                date.is_some() && date != self.get_change_date(oldest, archive)
            }));
        }
        self.extensions_v4.archives = Arc::new(recorded);
    }

    /// Returns the date of the last change at or below `path` up to `generation`, or `None` if
    /// `path` is absent. A narrowed generation has later dates outside its prefix.
    pub fn get_change_date(&self, generation: u64, path: &CatalogPath) -> Option<u64> {
        let root = &self.generations.get(&generation)?.tree.0;
        match path.is_root() {
            true => Some(root.modified),
            false => Some(root.get_node(path.as_bytes())?.get_modified()),
        }
    }

    pub fn expire_generations_before(&mut self, oldest_retained: u64) {
        let current = self.resolve_generation(self.generation);
        let generations = Arc::make_mut(&mut self.generations);
        while let Some(&(oldest, _)) = generations.iter().next()
            && oldest < oldest_retained.min(current)
        {
            generations.remove(&oldest);
        }
    }

    pub fn expire_listed_generations(&mut self, expiries: Vec<(u64, Expiry)>) {
        self.extensions_v3.expiry_count += 1;
        let archives = self.has_fourth_format().then(|| self.list_archives());
        let (current, mut last_expired) = (self.resolve_generation(self.generation), 0);
        for (generation, expiry) in expiries {
            if generation == current || self.generations.get(&generation).is_none() {
                continue;
            }
            let is_whole = expiry == Expiry::Whole;
            let mut prefixes = match expiry {
                Expiry::Whole => Vec::new(),
                Expiry::Outside(prefix) => vec![prefix],
                Expiry::OutsideAll(prefixes) => prefixes,
            };
            prefixes.retain(|prefix| self.is_retained_at(generation, prefix));
            let generations = Arc::make_mut(&mut self.generations);
            let further_prefixes = Arc::make_mut(&mut self.extensions_v6.further_retained_prefixes);
            if is_whole {
                generations.remove(&generation);
                further_prefixes.remove(&generation);
                last_expired = last_expired.max(generation);
            } else if let Some((first, further)) = prefixes.split_first()
                && let Some(retained) = generations.get_mut(&generation)
            {
                Arc::make_mut(retained).retained_prefix = first.clone();
                match further {
                    [] => further_prefixes.remove(&generation),
                    _ => further_prefixes.insert(generation, further.into()),
                };
            }
        }
        let generations = Arc::make_mut(&mut self.generations);
        let mut next_tree = self.site.tree.clone();
        let oldest_first = Vec::from_iter(generations.iter().cloned());
        for (generation, mut retained) in oldest_first.into_iter().rev() {
            if retained.retained_prefix.is_root() {
                next_tree = retained.tree.clone();
            } else {
                let further = self
                    .extensions_v6
                    .further_retained_prefixes
                    .get(&generation);
                for prefix in further
                    .into_iter()
                    .flatten()
                    .chain([&retained.retained_prefix])
                {
                    next_tree.copy_subtree(prefix, &retained.tree);
                }
                Arc::make_mut(&mut retained).tree = next_tree.clone();
                generations.insert(generation, retained);
            }
        }
        if let Some(archives) = archives {
            self.record_archives(archives);
        }
        self.expire_confirmations(last_expired);
        self.expire_private_paths();
    }
}
