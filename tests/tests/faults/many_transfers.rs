//! A publish, and the death of an edge, while 10,000 responses are in progress.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::Result;
use splitkey_harness::{Cluster, Mode, identify_version, wait_until};
use splitkey_load::history::{HistoryEntry, get_unix_microseconds, read_history};
use splitkey_load::{
    generator::{LoadGenerator, LoadOptions},
    history::Outcome,
};

const TRANSFER_COUNT: usize = 10_000;
const PATH: &str = "/images/image-0.iso";

/// Downloads of version 1 that have received their first bytes from edge 0, and stopped reading.
struct HeldTransfers {
    load: LoadGenerator,
    history_path: PathBuf,
    file_size: u64,
}

impl HeldTransfers {
    fn start(cluster: &Cluster, file_size: u64) -> Result<Self> {
        cluster.publish_seeded_file(PATH, 1, file_size)?;
        let history_path = cluster.create_directory()?.join("history.jsonl");
        // On two cores this load exceeds the origins' capacity, and they refuse the excess.
        let mut options: LoadOptions = format!(
            "--clients {TRANSFER_COUNT} --downloads {TRANSFER_COUNT} --mix image --image-size {file_size} \
             --slow 1 --slow-rate 256kB --hold 1h --duration 1h --ramp 5s --drain 10m --threads 8 \
             --retries 40 --first-address {}",
            cluster.addresses[0]
        )
        .parse()?;
        options.history = Some(history_path.clone());
        let load = LoadGenerator::start(&cluster.get_target(), &options)?;
        wait_until("every transfer has begun", || {
            load.count_active_responses() == TRANSFER_COUNT as u64
        })?;
        Ok(Self {
            load,
            history_path,
            file_size,
        })
    }

    /// Lets every download complete. Returns the requests that got 200 or 206.
    fn finish_downloads(self) -> Result<Vec<HistoryEntry>> {
        let report = self.load.stop_and_report()?;
        println!("{report}");
        report.ensure_correct()?;
        assert_eq!(
            report.count_downloads(Outcome::Complete),
            TRANSFER_COUNT as u64
        );
        assert_eq!(
            report.sum_timeline().verified_bytes,
            TRANSFER_COUNT as u64 * self.file_size
        );
        let mut history = read_history(&self.history_path)?;
        // A repeated sequence number fails the client's verification.
        let mut errors = history.iter().filter_map(|entry| entry.error.as_ref());
        assert_eq!(errors.find(|error| error.contains("bad record mac")), None);
        history.retain(|entry| matches!(entry.status, Some(200 | 206)));
        Ok(history)
    }
}

#[test]
fn publish_under_10000_transfers_aborts_none() -> Result<()> {
    /// More than an origin tags ahead of a client that has stopped reading.
    const FILE_SIZE: u64 = 5 << 20;
    let cluster = Cluster::start(3, 1)?;
    let transfers = HeldTransfers::start(&cluster, FILE_SIZE)?;
    cluster.publish_seeded_file(PATH, 2, FILE_SIZE)?;
    let publish_time = get_unix_microseconds();
    let tagged_bytes = cluster
        .read_metrics()?
        .sum("splitkey_origin_tagged_bytes_total") as u64;
    assert!(
        tagged_bytes < TRANSFER_COUNT as u64 * FILE_SIZE,
        "the origins finished before the publish"
    );

    let assert_new_responses = || {
        for mode in Mode::ALL.repeat(20) {
            let response = cluster.connect(0, mode)?.get(PATH, &[])?;
            assert_eq!(
                identify_version(PATH, 0, &response.body),
                Ok(2),
                "{response:?}"
            );
        }
        anyhow::Ok(())
    };
    assert_new_responses()?;
    let history = transfers.finish_downloads()?;
    assert_eq!(
        history.len(),
        TRANSFER_COUNT,
        "a transfer was aborted and retried"
    );
    for entry in history {
        assert!(
            entry.version == Some(1) && entry.end_time > publish_time,
            "{entry:?}"
        );
    }
    assert_new_responses()
}

#[test]
fn downloads_of_an_edge_killed_under_10000_responses_finish_on_fresh_sessions() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    // Otherwise a refused first attempt would move its download to edge 1 early.
    cluster.edges[1].kill()?;
    let transfers = HeldTransfers::start(&cluster, 1 << 20)?;
    cluster.edges[1].restart()?;
    cluster.edges[0].kill()?;
    let history = transfers.finish_downloads()?;

    let mut server_randoms = HashSet::new();
    for entry in &history {
        if entry.outcome == Outcome::Complete {
            assert_eq!(
                (entry.address, entry.status),
                (cluster.addresses[1], Some(206)),
                "{entry:?}"
            );
        }
        // Keys derive from the randoms, and the client offers no session to resume.
        let session = entry.session.as_ref().expect("a response has a session");
        assert!(server_randoms.insert(session.server_random), "{entry:?}");
    }
    assert_eq!(
        server_randoms.len(),
        2 * TRANSFER_COUNT,
        "expected one cut and one complete response for each download"
    );
    wait_until(
        "the origins have dropped every connection and its keys",
        || {
            cluster
                .read_metrics()
                .is_ok_and(|metrics| metrics.sum("splitkey_origin_open_connections") == 0.0)
        },
    )
}
