//! Seeded choices of what each client does.

use anyhow::{Context, Result};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use splitkey_harness::{
    corpus::{CorpusFile, FileKind},
    tls::Mode,
};

use super::{LoadOptions, Weights};

/// Returns an independent generator for each (`seed`, `purpose`, `index`).
pub fn create_rng(seed: u64, purpose: &str, index: u64) -> SmallRng {
    SmallRng::from_seed(blake3::derive_key(
        purpose,
        [seed, index].map(u64::to_le_bytes).as_flattened(),
    ))
}

pub struct DownloadPlan {
    pub id: u64,
    pub file: CorpusFile,
    pub offset: u64,
    pub abort_offset: Option<u64>,
    pub is_conditional: bool,
    pub needs_new_connection: bool,
    /// The mode of any connection that this download opens.
    pub mode: Mode,
}

pub struct Traffic {
    options: LoadOptions,
    kinds: Vec<(FileKind, Zipf<f64>)>,
    kind_index: WeightedIndex<f64>,
    mode_index: WeightedIndex<f64>,
}

impl Traffic {
    pub fn new(options: &LoadOptions, mix: &Weights<FileKind>) -> Result<Self> {
        let mix = mix
            .0
            .iter()
            .filter(|(kind, _)| options.corpus.count_files(*kind) > 0);
        let kinds = mix.clone().map(|(kind, _)| {
            Zipf::new(options.corpus.count_files(*kind) as f64, options.zipf)
                .map(|rank| (*kind, rank))
        });
        Ok(Self {
            options: options.clone(),
            kinds: kinds.collect::<Result<_, _>>().context("invalid --zipf")?,
            kind_index: WeightedIndex::new(mix.map(|entry| entry.1))
                .context("--mix selects no file of the corpus")?,
            mode_index: WeightedIndex::new(options.modes.0.iter().map(|entry| entry.1))
                .context("invalid --modes")?,
        })
    }

    /// Draws a client's bytes per second, or `None` for a client that is not paced.
    pub fn draw_read_rate(&self, rng: &mut SmallRng) -> Option<f64> {
        let mean_rate = self.options.slow_rate.max(1) as f64;
        rng.random_bool(self.options.slow)
            .then(|| mean_rate * (1.0 + self.options.slow_spread * rng.random_range(-1.0..1.0)))
    }

    pub fn draw_file(&self, rng: &mut SmallRng) -> CorpusFile {
        let (kind, rank) = self.kinds[rng.sample(&self.kind_index)];
        self.options
            .corpus
            .get_file(kind, rng.sample(rank) as u64 - 1)
    }

    pub fn plan_download(
        &self,
        rng: &mut SmallRng,
        file: CorpusFile,
        is_first: bool,
    ) -> DownloadPlan {
        let options = &self.options;
        let has_offset = is_first && options.random_offsets && file.kind == FileKind::Image;
        let offset = if has_offset {
            rng.random_range(0..file.size.max(1))
        } else {
            0
        };
        DownloadPlan {
            id: rng.random(),
            offset,
            abort_offset: rng
                .random_bool(options.aborts)
                .then(|| rng.random_range(offset..=file.size)),
            is_conditional: file.kind == FileKind::Index && rng.random_bool(options.conditional),
            needs_new_connection: rng.random_bool(options.new_connections),
            mode: options.modes.0[rng.sample(&self.mode_index)].0,
            file,
        }
    }
}
