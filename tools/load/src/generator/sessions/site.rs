//! The files of each kind of traffic.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rand::RngExt;
use rayon::prelude::*;
use splitkey_harness::{
    content::write_file,
    corpus::{CorpusFile, FileKind},
};

use crate::generator::traffic::create_rng;

const INDEX_COUNT: usize = 16;
/// Packages that each publish adds, and that later sessions do not request.
const NEW_PACKAGE_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Traffic {
    /// Packages and index polls: apt update and install, CI fleets, mirror scans
    Packages,
    /// Image downloads by fast, slow and aborting clients, beside index polls
    Images,
    /// One to three popular files of 1 to 64 kB on each connection
    SmallFiles,
    /// Rarely requested files, up to 20 on each connection
    LongTail,
    /// The long tail with 500,000 smaller files
    LargeCorpus,
}

/// A truncated log-logistic distribution of file sizes.
struct SizeDistribution {
    median: f64,
    exponent: f64,
    maximum: f64,
}

impl SizeDistribution {
    /// Quantiles follow the golden-ratio sequence, so size does not depend on popularity.
    fn compute_size(&self, index: usize) -> f64 {
        let quantile = (0.5 + index as f64 * 0.618_033_988_749_894_9).fract();
        let size = self.median * (quantile / (1.0 - quantile)).powf(self.exponent);
        size.clamp(1000.0, self.maximum)
    }
}

/// Within each kind, files are in the order of their popularity.
pub struct Site {
    pub traffic: Traffic,
    /// The content version of the packages and images, which no publish changes.
    pub pool_version: u32,
    pub indexes: Vec<Arc<CorpusFile>>,
    pub packages: Vec<Arc<CorpusFile>>,
    pub images: Vec<Arc<CorpusFile>>,
}

impl Site {
    /// `scale` multiplies the number of packages and the size of images. `seed` selects the content,
    /// and changes each size by up to a tenth.
    pub fn new(traffic: Traffic, scale: f64, seed: u64) -> Self {
        let mut rng = create_rng(seed, "site", 0);
        let (package_count, median, exponent, maximum) = match traffic {
            Traffic::Packages => (600.0, 59e3, 1.34, 200e6),
            Traffic::Images => (0.0, 0.0, 0.0, 0.0),
            Traffic::SmallFiles => (4000.0, 10e3, 0.7, 64e3),
            Traffic::LongTail => (10_000.0, 30e3, 0.8, 4e6),
            Traffic::LargeCorpus => (500_000.0, 4e3, 0.6, 1e6),
        };
        let sizes = SizeDistribution {
            median,
            exponent,
            maximum,
        };
        let (index_size, image_count) = match traffic {
            Traffic::Packages => (150_000, 0),
            Traffic::Images => (10_000, 3),
            _ => (10_000, 0),
        };
        let create_file = |kind, path, size| Arc::new(CorpusFile { kind, path, size });
        let indexes = (0..INDEX_COUNT).map(|index| {
            let path = format!("/dists/suite-{index}/InRelease");
            create_file(FileKind::Index, path, index_size)
        });
        let mut vary_size = |size: f64| (size * rng.random_range(0.9..1.1)) as u64;
        let packages = Vec::from_iter((0..(package_count * scale).ceil() as usize).map(|index| {
            let path = format!("/pool/{}/package-{index}.deb", index / 1000);
            create_file(
                FileKind::Package,
                path,
                vary_size(sizes.compute_size(index)),
            )
        }));
        let images = Vec::from_iter((0..image_count).map(|index| {
            let path = format!("/images/image-{index}.iso");
            create_file(FileKind::Image, path, vary_size(256e6 * scale))
        }));
        Self {
            traffic,
            pool_version: rng.random(),
            indexes: indexes.collect(),
            packages,
            images,
        }
    }

    pub fn sum_sizes(&self) -> u64 {
        let files = self.indexes.iter().chain(&self.packages);
        files.chain(&self.images).map(|file| file.size).sum()
    }

    /// Writes the packages and images under `root`.
    pub fn write_pool(&self, root: &Path) -> io::Result<()> {
        (self.packages.par_iter().chain(&self.images))
            .try_for_each(|file| write_file(root, &file.path, self.pool_version, file.size))
    }

    /// Writes what the publish of `version` changes under `root`, and returns the paths.
    pub fn write_update(&self, root: &Path, version: u32) -> io::Result<Vec<String>> {
        let indexes = (self.indexes.iter()).map(|file| (file.path.clone(), file.size));
        let packages =
            (0..NEW_PACKAGE_COUNT).map(|index| (format!("/pool/new/package-{index}.deb"), 59_000));
        (indexes.chain(packages))
            .map(|(path, size)| write_file(root, &path, version, size).map(|()| path))
            .collect()
    }
}
