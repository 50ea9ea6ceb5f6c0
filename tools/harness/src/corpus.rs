//! The paths and sizes of a synthetic mirror, computed from a few counts.

use std::io;
use std::path::Path;

use bytesize::ByteSize;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::content;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum FileKind {
    Package,
    Index,
    Image,
}

#[derive(Clone, Debug)]
pub struct CorpusFile {
    pub kind: FileKind,
    /// The request path, with its leading slash.
    pub path: String,
    pub size: u64,
}

/// The writer and every client of a corpus must be given the same values.
#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Corpus")]
#[group(skip)]
pub struct Corpus {
    /// Number of packages
    #[arg(long, default_value_t = 1000)]
    pub packages: u64,
    /// Size of every package [default: Debian-like, median 59 kB and mean 1.5 MB]
    #[arg(long, value_parser = parse_size)]
    pub package_size: Option<u64>,
    /// Number of indexes, which clients poll with If-None-Match
    #[arg(long, default_value_t = 8)]
    pub indexes: u64,
    /// Size of every index
    #[arg(long, default_value = "150kB", value_parser = parse_size)]
    pub index_size: u64,
    /// Number of images
    #[arg(long, default_value_t = 1)]
    pub images: u64,
    /// Size of every image
    #[arg(long, default_value = "256MiB", value_parser = parse_size)]
    pub image_size: u64,
}

impl Corpus {
    pub fn count_files(&self, kind: FileKind) -> u64 {
        match kind {
            FileKind::Package => self.packages,
            FileKind::Index => self.indexes,
            FileKind::Image => self.images,
        }
    }

    pub fn count_all_files(&self) -> u64 {
        self.images + self.indexes + self.packages
    }

    /// Index 0 is the most popular file of its kind.
    pub fn get_file(&self, kind: FileKind, index: u64) -> CorpusFile {
        let (path, size) = match kind {
            FileKind::Package => (
                format!("/pool/{}/package-{index}.deb", index / 1000),
                self.package_size
                    .unwrap_or_else(|| compute_package_size(index)),
            ),
            FileKind::Index => (format!("/dists/suite-{index}/InRelease"), self.index_size),
            FileKind::Image => (format!("/images/image-{index}.iso"), self.image_size),
        };
        CorpusFile { kind, path, size }
    }

    /// Numbers all files (images, indexes, packages), wrapping around after the last.
    pub fn get_nth_file(&self, index: u64) -> CorpusFile {
        match index % self.count_all_files() {
            index if index < self.images => self.get_file(FileKind::Image, index),
            index if index < self.images + self.indexes => {
                self.get_file(FileKind::Index, index - self.images)
            }
            index => self.get_file(FileKind::Package, index - self.images - self.indexes),
        }
    }

    /// Writes `version` of every file under `root`.
    pub fn write_files(&self, root: &Path, version: u32) -> io::Result<()> {
        (0..self.count_all_files())
            .into_par_iter()
            .try_for_each(|index| {
                let file = self.get_nth_file(index);
                content::write_file(root, &file.path, version, file.size)
            })
    }
}

pub fn parse_size(text: &str) -> Result<u64, String> {
    Ok(text.parse::<ByteSize>()?.0)
}

/// A truncated log-logistic distribution. Quantiles follow the golden-ratio sequence, so a small
/// corpus, and the popular part of a large one, have the same median and mean as the whole.
fn compute_package_size(index: u64) -> u64 {
    let quantile = (0.5 + index as f64 * 0.618_033_988_749_894_9).fract();
    (59e3 * (quantile / (1.0 - quantile)).powf(1.34)).clamp(700.0, 200e6) as u64
}

#[cfg(test)]
mod tests {
    #[test]
    fn package_sizes_have_the_stated_median_and_mean() {
        for count in [1000, 100_000] {
            let mut sizes: Vec<u64> = (0..count).map(super::compute_package_size).collect();
            sizes.sort();
            assert!((58_000..60_000).contains(&sizes[sizes.len() / 2]));
            assert!((1_400_000..1_600_000).contains(&(sizes.iter().sum::<u64>() / count)));
        }
    }
}
