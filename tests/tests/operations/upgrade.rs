use std::{fs, process::Command};

use anyhow::Result;
use splitkey_harness::{Cluster, Mode, RunCommand};

use crate::assert_contains;

/// Written by `create-data-fixture`, in the same directory.
const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/data-0.1.0.tar.gz");

#[test]
fn data_directories_of_the_first_release_open_whole() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let nodes = [&cluster.origins[0], &cluster.edges[0]];
    for node in nodes {
        node.kill()?;
        fs::remove_dir_all(&node.data_directory)?;
    }
    Command::new("tar")
        .args(["-xzf", FIXTURE_PATH, "-C"])
        .arg(&cluster.state_directory)
        .run_checked()?;
    nodes.iter().try_for_each(|node| node.restart())?;

    let image = "splitkey\n".repeat(250_000);
    for (path, expected) in [
        ("/index", "third"),
        ("/omitted", "omitted"),
        ("/link", &image),
    ] {
        // A range is not pushed, so the edge must find the content in its cache.
        let headers = [("Range", "bytes=0-0"), ("User-Agent", "zsync")];
        assert_eq!(
            cluster.connect(0, Mode::Sha1)?.get(path, &headers)?.status,
            206
        );
        assert!(cluster.get(0, path)?.get_text() == expected, "{path}");
    }
    let read_filled_bytes = || {
        anyhow::Ok(
            cluster
                .read_metrics()?
                .sum("splitkey_edge_fill_received_bytes_total"),
        )
    };
    assert_eq!(read_filled_bytes()?, 0.0);
    assert_eq!(cluster.get(0, "/empty/")?.status, 200);
    let resumed = cluster
        .connect(0, Mode::Sha1)?
        .get("/index", &[("Range", "bytes=1-")])?;
    assert_eq!(resumed.status, 412);

    assert_released_validators_match(&cluster)?;

    let run_admin = |arguments| cluster.create_admin_command(arguments).run_checked();
    assert_eq!(cluster.get_generation()?, 5);
    assert_contains(&run_admin("history")?, &["/pool"]);
    assert_contains(&run_admin("status --json")?, &["retired-edge"]);
    assert_eq!(
        run_admin("ls padding --generation 3 --json")?
            .lines()
            .count(),
        300
    );
    // The same content with another modification time changes no validator.
    cluster.publish_files(&[("/index", "third"), ("/pool/image", &image)])?;
    assert_released_validators_match(&cluster)?;
    run_admin("rollback 1")?;
    let read_pushed_bytes = || {
        anyhow::Ok(
            cluster
                .read_metrics()?
                .sum("splitkey_origin_pushed_bytes_total"),
        )
    };
    let pushed_bytes = read_pushed_bytes()?;
    assert_eq!(cluster.get(0, "/index")?.get_text(), "first");
    assert!(read_filled_bytes()? + read_pushed_bytes()? > pushed_bytes);
    // The first release must not open the upgraded catalog.
    let catalog_directory = cluster.origins[0].data_directory.join("catalog");
    let has_marker = |version| {
        catalog_directory
            .join(format!("FORMAT-splitkey-catalog-{version}"))
            .exists()
    };
    assert_eq!([1, 2, 3].map(has_marker), [false, false, true]);
    cluster.origins[0].restart()?;
    assert!(run_admin("history")?.contains(" admin "));
    Ok(())
}

/// The values are those that the first release sent for the fixture.
fn assert_released_validators_match(cluster: &Cluster) -> Result<()> {
    const IMAGE_ETAG: &str = "5e1ccee74226615ffce752b76b6c892c03a4164253b13287d21141853708c0a0";
    const INDEX_ETAG: &str = "42f1d0a285aebbec81c29b9e334aaa322f6f24ac7d5f14c3b89aa50a9bc7b2d1";
    let mut client = cluster.connect(0, Mode::Sha256)?;
    for (path, etag, time) in [
        ("/index", INDEX_ETAG, "05:05:22"),
        ("/link", IMAGE_ETAG, "05:05:17"),
        ("/pool/image", IMAGE_ETAG, "05:05:17"),
        ("/pool/", "listing-1799384717", "05:05:17"),
    ] {
        for condition in [
            ("If-None-Match", &*format!("\"{etag}\"")),
            (
                "If-Modified-Since",
                &*format!("Fri, 08 Jan 2027 {time} GMT"),
            ),
        ] {
            assert_eq!(
                client.get(path, &[condition])?.status,
                304,
                "{path} {condition:?}"
            );
        }
    }
    // That release stored no SHA-256.
    let response = client.get(
        "/link",
        &[("User-Agent", "aria2/1.37.0"), ("Range", "bytes=0-9")],
    )?;
    let expected_digest = "SHA-256=DQNsek7dyHlmuirohgkWcRU1P2MhF+IihVEidxnBjVY=";
    assert_eq!(response.get_header("digest"), Some(expected_digest));
    Ok(())
}
