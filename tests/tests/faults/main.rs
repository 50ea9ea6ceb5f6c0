//! Faults under load. docs/verification.md lists what is checked, and has the longer runs.

mod directed;
mod many_transfers;
mod shared_site;
mod skewed_issuer;

use std::process::Command;

use anyhow::Result;
use splitkey_harness::{RunCommand, find_binary};

#[test]
fn every_kind_of_fault_keeps_the_guarantees() -> Result<()> {
    // The history and the logs stay for diagnosis.
    let output_directory = concat!(env!("CARGO_TARGET_TMPDIR"), "/faults");
    let report = Command::new(find_binary("splitkey-faults")?)
        .args("run --seed 1 --faults 43 --origins 3 --edges 2 --clients 24".split(' '))
        .args(["--output-directory", output_directory])
        .run_checked()?;
    let sources = [
        "to SplitSha1",
        "to SplitSha256",
        "to Passthrough",
        "to DigestProxy",
        "on New connections",
        "on Open connections",
        "on Pipelined connections",
    ];
    for source in sources {
        for kind in ["200", "206", "304", "404", "HEAD", "listing"] {
            let name = format!("responses {source}: {kind}");
            assert!(report.contains(&name), "no {name} in\n{report}");
        }
    }
    for name in [
        ": multipart",
        ": 416",
        ": immutable",
        "expiries",
        "confirmed: settings",
        ": takedown",
        "after a redirect: 200",
        "must outlive their origin",
        "to a revoked edge",
        "during restarts of healthy nodes",
    ] {
        assert!(report.contains(name), "no {name} in\n{report}");
    }
    assert!(report.contains(" 43  faults\n"), "{report}");
    Ok(())
}

#[test]
fn regional_barriers_give_no_stale_answer_while_regions_fail() -> Result<()> {
    let output_directory = concat!(env!("CARGO_TARGET_TMPDIR"), "/regional-faults");
    let report = Command::new(find_binary("splitkey-faults")?)
        .args("run --seed 1 --faults 12 --origins 6 --regions --edges 2 --clients 24".split(' '))
        .arg("--kinds=partition-region,suspend-region,kill-region,partition-origin,suspend-origin,kill-origin")
        .args(["--output-directory", output_directory])
        .run_checked()?;
    assert!(report.contains(" 12  faults\n"), "{report}");
    Ok(())
}

#[test]
fn slow_first_origin_keeps_the_guarantees() -> Result<()> {
    let output_directory = concat!(env!("CARGO_TARGET_TMPDIR"), "/slow-origin-faults");
    let report = Command::new(find_binary("splitkey-faults")?)
        .args("run --seed 1 --faults 5 --concentrate-load --edges 2 --clients 24".split(' '))
        .arg("--kinds=starve-origin,lose-origin-packets,slow-origin-reads,hang-origin-reads,kill-origin")
        .args(["--output-directory", output_directory])
        .run_checked()?;
    assert!(report.contains(" 5  faults\n"), "{report}");
    Ok(())
}

#[test]
fn catalog_larger_than_its_cache_keeps_the_guarantees() -> Result<()> {
    let output_directory = concat!(env!("CARGO_TARGET_TMPDIR"), "/catalog-cache-faults");
    let report = Command::new(find_binary("splitkey-faults")?)
        .args("run --seed 1 --faults 5 --small-catalog-cache --edges 2 --clients 24".split(' '))
        .arg("--kinds=slow-page-reads,fail-page-reads,corrupt-pages,kill-origin,old-origin-disk")
        .args(["--output-directory", output_directory])
        .run_checked()?;
    assert!(report.contains(" 5  faults\n"), "{report}");
    Ok(())
}

#[test]
fn slow_edges_keep_the_guarantees() -> Result<()> {
    let output_directory = concat!(env!("CARGO_TARGET_TMPDIR"), "/slow-edge-faults");
    let report = Command::new(find_binary("splitkey-faults")?)
        .args("run --seed 1 --faults 5 --slow-edges --edges 3 --clients 24".split(' '))
        .arg("--kinds=starve-edge,lose-edge-packets,slow-edge-reads,hang-edge-reads,kill-origin")
        .args(["--output-directory", output_directory])
        .run_checked()?;
    assert!(report.contains(" 5  faults\n"), "{report}");
    Ok(())
}

#[test]
fn random_trees_are_served_as_the_file_system_resolves_them() -> Result<()> {
    let report = Command::new(find_binary("splitkey-faults")?)
        .args("trees --seed 1 --steps 100".split(' '))
        .run_checked()?;
    assert!(report.starts_with("100 steps"), "{report}");
    Ok(())
}
