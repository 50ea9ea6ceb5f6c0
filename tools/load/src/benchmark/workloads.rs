//! The named workloads, as options of `splitkey-load run`.

use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Workload {
    /// One image, 10,000 paced clients at random offsets and different rates, on at least two edges
    HotImage,
    /// Distinct large files in the origin's memory cache
    LargeFiles,
    /// Distinct large files that the origin must load and verify
    UncachedFiles,
    /// Distinct large files that total eight times the edge's memory tier, in the page cache
    EdgeDisk,
    /// Mirror traffic with both MACs, closed loop
    Mixed,
    /// Mirror traffic at a fixed arrival rate, for latency
    MixedLatency,
    /// 64 KiB files on open connections
    #[value(name = "64k")]
    Files64KiB,
    /// 4 KiB files and 304s on open connections
    #[value(name = "4k")]
    Files4KiB,
    /// A full ECDSA handshake for each 1 KiB file
    Handshakes,
    /// 25,000 paced clients on 20 images that total four times the origin's memory cache
    SharedScan,
    /// 25,000 slow downloads, for memory per connection
    SlowClients,
    /// Packages at a fixed rate beside image downloads; `-- --clients 0` gives the unloaded value
    PackageLatency,
}

const COMMON: &str = "--threads 8 --warmup 1s --duration 3s --drain 0s --modes sha1 \
    --new-connections 0 --packages 0 --indexes 0 --images 0";
const MIRROR: &str = "--packages 1000 --indexes 8 --images 1 --modes sha1,sha256 \
    --new-connections 0.1 --slow 0.2 --aborts 0.01 --drain 20s";
const STAGGERED: &str = "--slow 1 --random-offsets --zipf 0";

impl Workload {
    pub fn get_load_arguments(self) -> String {
        let arguments: &[&str] = match self {
            Self::HotImage => &[
                STAGGERED,
                "--images 1 --image-size 1GiB --clients 10000 --slow-rate 300kB",
                "--threads 12 --ramp 12s --warmup 55s --duration 20s",
            ],
            Self::LargeFiles | Self::EdgeDisk => {
                &["--images 32 --image-size 32MiB --clients 32 --sequential"]
            }
            Self::UncachedFiles => &["--images 64 --image-size 32MiB --clients 16 --sequential"],
            Self::Mixed => &[MIRROR, "--clients 160 --warmup 12s --duration 15s"],
            Self::MixedLatency => &[MIRROR, "--rate 200 --duration 5s"],
            Self::Files64KiB => &["--packages 1000 --package-size 64KiB --clients 128"],
            Self::Files4KiB => &[
                "--packages 1000 --package-size 4KiB --indexes 8 --index-size 4KiB",
                "--mix package,index --conditional 1 --clients 128",
            ],
            Self::Handshakes => {
                &["--packages 100 --package-size 1KiB --clients 64 --new-connections 1"]
            }
            Self::SharedScan => &[
                STAGGERED,
                "--images 20 --image-size 100MiB --clients 25000 --slow-rate 100kB",
                "--threads 12 --ramp 20s --hold 22s --warmup 40s --duration 20s",
            ],
            Self::SlowClients => &[
                STAGGERED,
                "--images 1 --clients 25000 --slow-rate 25kB --ramp 20s --hold 22s --warmup 25s",
            ],
            Self::PackageLatency => &[
                "--images 8 --image-size 128MiB --clients 32 --mix image --random-offsets",
                "--packages 1000 --package-size 59kB --rate 1000 --rate-mix package",
            ],
        };
        format!("{COMMON} {}", arguments.join(" "))
    }

    /// A saturated edge stalls paced clients, and the origin's lookahead then never reaches a steady
    /// state.
    pub fn get_min_edge_count(self) -> usize {
        match self {
            Self::HotImage | Self::SharedScan => 2,
            _ => 1,
        }
    }

    /// With fewer workers, admission control refuses some of the 25,000 clients.
    pub fn get_worker_count(self) -> usize {
        match self {
            Self::SharedScan => 2,
            Self::SlowClients => 4,
            _ => 1,
        }
    }

    /// tmpfs does not support the non-blocking reads that an edge uses for the page cache.
    pub fn get_directory(self) -> &'static Path {
        Path::new(if self == Self::EdgeDisk {
            "/var/tmp"
        } else {
            "/dev/shm"
        })
    }

    pub fn get_edge_setting(self) -> Option<&'static str> {
        (self == Self::EdgeDisk).then_some("cache.memory_size=128MiB")
    }

    pub fn get_origin_setting(self) -> Option<&'static str> {
        match self {
            // A round ends by aborting every download, which would slow the next round's reserves.
            Self::HotImage => Some("tagging.max_waste_percent=65535"),
            Self::UncachedFiles => Some("tagging.memory_cache_size=256MiB"),
            Self::SharedScan => Some("tagging.memory_cache_size=500MiB"),
            _ => None,
        }
    }
}
