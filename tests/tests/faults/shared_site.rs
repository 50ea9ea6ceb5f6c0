//! `splitkey-faults record --prefix` beside another publisher, as in the scale test.

use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use splitkey_harness::{Cluster, RunCommand, find_binary, identify_version};

const MIN_PUBLISH_INTERVAL: Duration = Duration::from_millis(300);

#[test]
fn two_publishers_keep_each_others_paths() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let mut command = Command::new(find_binary("splitkey-faults")?);
    command
        .args("record --prefix recorded --duration 5s --clients 8 --cacert".split(' '))
        .arg(&cluster.ca_certificate)
        .arg(cluster.addresses[0].to_string())
        .arg(format!(
            "--origin-metrics={}",
            cluster.origins[0].metrics_address
        ))
        .arg("--admin-config")
        .arg(&cluster.admin_config)
        .arg("--output-directory")
        .arg(cluster.create_directory()?);
    let recording = std::thread::spawn(move || command.run_checked());
    let (mut interval, mut previous_generation) = (MIN_PUBLISH_INTERVAL, 0);
    for version in (1..).take_while(|_| !recording.is_finished()) {
        cluster.publish_seeded_file("/other", version, 100)?;
        // The recorder's conditional write commits only between two of these publishes.
        let generation = cluster.get_generation()?;
        let has_recorder_committed = generation > previous_generation + 1;
        interval = if has_recorder_committed {
            MIN_PUBLISH_INTERVAL
        } else {
            interval * 3 / 2
        };
        previous_generation = generation;
        std::thread::sleep(interval);
        let response = cluster.get(0, "/other")?;
        assert_eq!(identify_version("/other", 0, &response.body), Ok(version));
    }
    let report = recording.join().expect("the recording panicked")?;
    assert!(
        report.contains("generations of other publishers"),
        "{report}"
    );
    Ok(())
}
