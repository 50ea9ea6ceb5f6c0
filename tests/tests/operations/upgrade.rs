use std::{fs, process::Command};

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, Mode, RunCommand, wait_until};
use splitkey_link::{CredentialFiles, Credentials, Grant};

use crate::{assert_contains, assert_failure};

/// Written by `create-data-0.1.0`, in the same directory.
const FIRST_FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/data-0.1.0.tar.gz");
/// Written by `create-data-0.2.0`.
const SECOND_FIXTURE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/data-0.2.0.tar.gz");
/// Written by `create-data-0.3.0`. It has the second fixture's site, and a pack, a hold and a backup.
const THIRD_FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/data-0.3.0.tar.gz");

#[test]
fn data_directories_of_the_first_release_open_whole() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let nodes = [&cluster.origins[0], &cluster.edges[0]];
    for node in nodes {
        node.kill()?;
        fs::remove_dir_all(&node.data_directory)?;
    }
    // The fixture is another cluster than the one that the edge has followed.
    fs::remove_file(cluster.edges[0].config.with_file_name("edge.cluster-1")).ok();
    Command::new("tar")
        .args(["-xzf", FIRST_FIXTURE_PATH, "-C"])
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
    let listing = cluster.get(0, "/pool/")?;
    cluster.publish_files(&[("/index", "third"), ("/pool/image", &image)])?;
    assert_released_validators_match(&cluster)?;
    for name in ["etag", "last-modified"] {
        assert_eq!(
            cluster.get(0, "/pool/")?.get_header(name),
            listing.get_header(name)
        );
    }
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
    assert_eq!(
        [1, 2, 3, 4, 5, 6, 7, 8].map(has_marker),
        [false, false, false, false, false, false, false, true]
    );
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
    assert_listing_has_later_validators(
        cluster,
        "/pool/",
        "\"listing-1799384717\"",
        "Fri, 08 Jan 2027 05:05:17 GMT",
    )?;
    let listing = client.get("/pool/", &[])?;
    let condition = (
        "If-Modified-Since",
        listing.get_header("last-modified").unwrap(),
    );
    assert_eq!(client.get("/pool/", &[condition])?.status, 304);
    // That release stored no SHA-256.
    let response = client.get(
        "/link",
        &[("User-Agent", "aria2/1.37.0"), ("Range", "bytes=0-9")],
    )?;
    let expected_digest = "SHA-256=DQNsek7dyHlmuirohgkWcRU1P2MhF+IihVEidxnBjVY=";
    assert_eq!(response.get_header("digest"), Some(expected_digest));
    Ok(())
}

/// Waits until the migration has replaced `date` at `path` with a later date, and returns that.
fn wait_for_later_date(cluster: &Cluster, path: &str, date: &str) -> Result<String> {
    let mut client = cluster.connect(0, Mode::Sha256)?;
    wait_until("the path has another date", || {
        (client.get(path, &[])).is_ok_and(|response| {
            response
                .get_header("last-modified")
                .is_some_and(|current| current != date)
        })
    })?;
    let response = client.get(path, &[("If-Modified-Since", date)])?;
    assert_eq!(response.status, 200, "{path}");
    let new_date = response.get_header("last-modified").unwrap();
    assert!(
        httpdate::parse_http_date(new_date)? > httpdate::parse_http_date(date)?,
        "{path}"
    );
    Ok(new_date.into())
}

/// Releases up to 0.2.0 sent `etag` and `date` with other markup.
fn assert_listing_has_later_validators(
    cluster: &Cluster,
    path: &str,
    etag: &str,
    date: &str,
) -> Result<()> {
    let mut client = cluster.connect(0, Mode::Sha256)?;
    assert_eq!(
        client.get(path, &[("If-None-Match", etag)])?.status,
        200,
        "{path}"
    );
    wait_for_later_date(cluster, path, date)?;
    for condition in [("If-None-Match", etag), ("If-Modified-Since", date)] {
        assert_eq!(
            client.get(path, &[condition])?.status,
            200,
            "{path} {condition:?}"
        );
    }
    let response = client.get(path, &[])?;
    let condition = ("If-None-Match", response.get_header("etag").unwrap());
    let new_date = httpdate::parse_http_date(response.get_header("last-modified").unwrap())?;
    assert!(new_date > httpdate::parse_http_date(date)?, "{path}");
    assert!(new_date <= std::time::SystemTime::now(), "{path}");
    let seconds = new_date.duration_since(std::time::UNIX_EPOCH)?.as_secs();
    assert_eq!(condition.1, format!("\"listing-v2-{seconds}\""), "{path}");
    assert_eq!(client.get(path, &[condition])?.status, 304, "{path}");
    Ok(())
}

fn assert_fixture_content_is_served(cluster: &Cluster) -> Result<()> {
    let mut client = cluster.connect(0, Mode::Sha256)?;
    for (path, expected) in [
        ("/debian/index", "third"),
        ("/debian/omitted", "first"),
        ("/debian/latest/same", "first"),
        ("/debian/pool/image", &"splitkey\n".repeat(250_000)),
    ] {
        assert!(client.get(path, &[])?.get_text() == expected, "{path}");
    }
    for path in ["/fedora/unlawful", "/fedora/later", "/padding/"] {
        assert_eq!(client.get(path, &[])?.status, 404, "{path}");
    }
    assert_eq!(
        client.get("/fedora/index", &[])?.get_header("x-archive"),
        Some("fedora")
    );
    assert_eq!(
        client
            .get("/debian/index", &[("Range", "bytes=1-")])?
            .status,
        412
    );
    Ok(())
}

fn assert_second_fixture_is_served(cluster: &Cluster) -> Result<()> {
    assert_fixture_content_is_served(cluster)?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    let validators = fs::read_to_string(cluster.state_directory.join("validators"))?;
    assert_eq!(validators.lines().count(), 6);
    for line in validators.lines() {
        let fields = Vec::from_iter(line.split('\t'));
        if fields[0].ends_with('/') {
            assert_listing_has_later_validators(cluster, fields[0], fields[1], fields[2])?;
            continue;
        }
        // The fixture has settings, under which that release may have served the date with another file.
        let date = wait_for_later_date(cluster, fields[0], fields[2])?;
        for condition in [("If-None-Match", fields[1]), ("If-Modified-Since", &date)] {
            assert_eq!(client.get(fields[0], &[condition])?.status, 304, "{line}");
        }
    }
    Ok(())
}

fn assert_second_fixture_grants_apply(cluster: &Cluster) -> Result<()> {
    let admin_config: toml::Table = fs::read_to_string(&cluster.admin_config)?.parse()?;
    let create_publisher_command = |name: &str, command_line: &str| {
        // This cluster has other ports than the one that wrote the fixture.
        let path = cluster.state_directory.join(name).join("admin.toml");
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        config["origins"] = admin_config["origins"].clone();
        fs::write(&path, config.to_string())?;
        let mut command = Command::new(&cluster.binary);
        command
            .args(command_line.split(' '))
            .arg("--config")
            .arg(path);
        anyhow::Ok(command)
    };
    assert_failure(
        &mut create_publisher_command("sync", "remove fedora")?,
        &["may change only /debian"],
    )?;
    assert_failure(
        &mut create_publisher_command("retired", "history --timeout 0s")?,
        &[],
    )?;
    create_publisher_command("sync", "rollback 3 --prefix debian")?.run_checked()?;
    assert_eq!(cluster.get(0, "/debian/index")?.get_text(), "second");
    let [ca_certificate, certificate, private_key] = ["cluster-ca.pem", "edge.pem", "edge.key"]
        .map(|name| cluster.state_directory.join("spare").join(name));
    let edge = Credentials::load(&CredentialFiles {
        ca_certificate,
        certificate,
        private_key,
    })?
    .identity();
    assert!(matches!(&*edge.grant, Grant::Placement(placement) if placement.region == "north"));
    Ok(())
}

#[test]
fn data_directories_and_credentials_of_the_second_release_open_whole() -> Result<()> {
    let options = ClusterOptions {
        origin_regions: Some(2),
        ..ClusterOptions::new(4, 1)
    };
    let cluster = Cluster::start_from_archive(options, SECOND_FIXTURE_PATH)?;
    let sum_metric = |name| {
        cluster
            .read_metrics()
            .map_or(f64::NAN, |metrics| metrics.sum(name))
    };
    wait_until("every origin is in a read group", || {
        sum_metric("splitkey_consensus_in_read_group") == 4.0
    })?;
    assert_second_fixture_is_served(&cluster)?;
    // The fixture has takedowns, so the edge erases that release's pack, before or after these requests.
    // Only that may cause a fill, and only of the packed bytes.
    let filled_size = sum_metric("splitkey_edge_fill_received_bytes_total");
    if filled_size != 0.0 {
        const PACK_SIZE: f64 = 169_394.0;
        assert!(filled_size < PACK_SIZE, "{filled_size} bytes were filled");
        let pack_path = (cluster.edges[0].data_directory).join("cache/packs/00000001.pack");
        wait_until("the pack is erased", || !pack_path.exists())?;
    }
    assert_eq!(sum_metric("splitkey_origin_replication_bytes_total"), 0.0);

    let run_admin = |arguments| cluster.create_admin_command(arguments).run_checked();
    let history: serde_json::Value = serde_json::from_str(&run_admin("history --json")?)?;
    let change_counts =
        Vec::from_iter((0..9).map(|index| history["generations"][index]["change_count"].clone()));
    assert_eq!(change_counts, [11, 4, 3, 1, 301, 301, 1, 0, 1]);
    assert_eq!(history["generations"][2]["author"], "sync");
    assert_eq!(history["immutable_prefixes"][0], "/debian/pool");
    assert_eq!(run_admin("takedown --list")?.lines().count(), 2);
    assert_contains(&run_admin("status --json")?, &["retired"]);
    assert_second_fixture_grants_apply(&cluster)?;
    // This needs catalog format 3.
    run_admin("hold debian")?;

    // The lease that origin 0 has saved keeps its copy of the image.
    run_admin("takedown debian/pool/image debian/index")?;
    let has_blob = |origin_index: usize, shard| {
        let path = cluster.origins[origin_index]
            .data_directory
            .join("blobs")
            .join(shard);
        path.read_dir()
            .is_ok_and(|mut files| files.next().is_some())
    };
    wait_until("the blobs without a lease are deleted", || {
        !has_blob(0, "cd") && !has_blob(1, "5e")
    })?;
    assert!(has_blob(0, "5e"));
    Ok(())
}

fn start_third_fixture() -> Result<Cluster> {
    let options = ClusterOptions {
        origin_regions: Some(2),
        ..ClusterOptions::new(4, 1)
    };
    Cluster::start_from_archive(options, THIRD_FIXTURE_PATH)
}

fn assert_third_fixture_is_whole(cluster: &Cluster) -> Result<()> {
    assert_fixture_content_is_served(cluster)?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    for index in 1..=500 {
        let response = client.get(&format!("/fedora/small/{index}"), &[])?;
        assert_eq!(response.get_text(), format!("small {index}"));
    }
    let run_admin = |arguments| cluster.create_admin_command(arguments).run_checked();
    assert_contains(&run_admin("hold --list")?, &["/fedora"]);
    assert_eq!(
        run_admin("ls padding --generation 5 --json")?
            .lines()
            .count(),
        300
    );
    assert_second_fixture_grants_apply(cluster)
}

#[test]
fn data_directories_and_credentials_of_the_third_release_open_whole() -> Result<()> {
    let cluster = start_third_fixture()?;
    let validators = fs::read_to_string(cluster.state_directory.join("validators"))?;
    assert_eq!(validators.lines().count(), 6);
    let mut client = cluster.connect(0, Mode::Sha256)?;
    for line in validators.lines() {
        let fields = Vec::from_iter(line.split('\t'));
        // That release did not record whether it took over from one with other markup.
        if fields[0].ends_with('/') {
            let date = wait_for_later_date(&cluster, fields[0], fields[2])?;
            let condition = ("If-Modified-Since", &*date);
            assert_eq!(
                cluster
                    .connect(0, Mode::Sha256)?
                    .get(fields[0], &[condition])?
                    .status,
                304,
                "{line}"
            );
            continue;
        }
        for condition in [
            ("If-None-Match", fields[1]),
            ("If-Modified-Since", fields[2]),
        ] {
            assert_eq!(client.get(fields[0], &[condition])?.status, 304, "{line}");
        }
    }
    assert_third_fixture_is_whole(&cluster)?;
    let mut backup = cluster.create_admin_command("backup --verify");
    let output = backup
        .arg(cluster.state_directory.join("backup"))
        .run_checked()?;
    assert_contains(&output, &["copied 0 B"]);
    Ok(())
}

#[test]
fn backup_of_the_third_release_restores_whole() -> Result<()> {
    let cluster = start_third_fixture()?;
    for node in cluster.origins.iter().chain(&cluster.edges) {
        node.kill()?;
        fs::remove_dir_all(&node.data_directory)?;
    }
    let blob = splitkey_store::BlobRef::from_content(b"newer");
    Command::new(&cluster.binary)
        .args(["restore", "--replace-site", "--config"])
        .args([
            &cluster.origins[0].config,
            &cluster.state_directory.join("backup"),
        ])
        .arg(format!("--takedown-content={} {}", blob.hash, blob.size))
        .run_checked()?;
    cluster.origins.iter().try_for_each(|node| node.start())?;
    (cluster.origins.iter()).try_for_each(|node| node.wait_until_ready())?;
    cluster.edges[0].restart()?;
    assert_third_fixture_is_whole(&cluster)?;
    cluster.publish_files(&[("newer", "newer")])?;
    assert_eq!(cluster.get(0, "/newer")?.status, 404);
    Ok(())
}

/// Written by `create-data-0.4.0`.
const FOURTH_FIXTURE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/data-0.4.0.tar.gz");

/// Written by `create-data-0.5.0`. It has the fourth fixture's site, and a block and a rule.
const FIFTH_FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/data-0.5.0.tar.gz");

#[test]
fn data_directories_of_the_fourth_release_open_whole() -> Result<()> {
    let cluster = Cluster::start_from_archive(ClusterOptions::new(3, 1), FOURTH_FIXTURE_PATH)?;
    assert_archive_fixture_is_whole(&cluster, 6)
}

#[test]
fn data_directories_of_the_fifth_release_open_whole() -> Result<()> {
    let cluster = Cluster::start_from_archive(ClusterOptions::new(3, 1), FIFTH_FIXTURE_PATH)?;
    assert_archive_fixture_is_whole(&cluster, 5)?;
    let blocks = cluster.create_admin_command("blocks").run_checked()?;
    assert_contains(&blocks, &["192.0.2.0/24"]);
    assert_eq!(cluster.get(0, "/denied")?.status, 403);
    Ok(())
}

fn assert_archive_fixture_is_whole(cluster: &Cluster, generation_count: usize) -> Result<()> {
    let run_admin = |arguments: &str| cluster.create_admin_command(arguments).run_checked();
    let read_file = |name: &str| fs::read_to_string(cluster.state_directory.join(name));
    let marker = cluster.origins[0]
        .data_directory
        .join("catalog/FORMAT-splitkey-catalog-8");
    wait_until("the format is raised", || marker.exists())?;
    assert_fixture_content_is_served(cluster)?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    for line in read_file("validators")?.lines() {
        let fields = Vec::from_iter(line.split('\t'));
        for condition in [
            ("If-None-Match", fields[1]),
            ("If-Modified-Since", fields[2]),
        ] {
            assert_eq!(client.get(fields[0], &[condition])?.status, 304, "{line}");
        }
    }
    let generations = read_file("generations")?;
    assert_eq!(generations.lines().count(), generation_count);
    for (generation, prefix) in generations.lines().filter_map(|line| line.split_once(' ')) {
        let listing = run_admin(&format!("ls -R {prefix} --generation {generation}"))?;
        let lines = listing
            .lines()
            .map(|line| match line.split_once("(expires") {
                Some((start, _)) => format!("{start}(expires\n"),
                None => format!("{line}\n"),
            });
        assert_eq!(
            String::from_iter(lines),
            read_file(&format!("listings/{generation}"))?
        );
    }
    let archives: serde_json::Value = serde_json::from_str(&run_admin("archives --json")?)?;
    let prefixes =
        (archives["archives"].as_array().into_iter().flatten()).map(|archive| &archive["prefix"]);
    assert_eq!(
        Vec::from_iter(prefixes),
        ["/", "/debian", "/debian/security", "/fedora"]
    );
    assert_eq!(archives["archives"][3]["last_publish"]["author"], "admin");
    assert_contains(&run_admin("hold --list")?, &["/fedora"]);
    run_admin("rollback 3 --prefix debian/security")?;
    assert_eq!(
        cluster.get(0, "/debian/security/index")?.get_text(),
        "first"
    );

    // The publish that was open has kept its upload.
    let source = cluster.create_directory()?;
    fs::write(source.join("file"), vec![0; 1_000_000])?;
    let output = (cluster
        .create_admin_command("publish --prefix unfinished")
        .arg(source))
    .run_checked()?;
    assert_contains(&output, &["uploaded 0 blobs"]);
    // The earlier format's backup is an ancestor of the migrated site.
    (cluster
        .create_admin_command("backup --verify")
        .arg(cluster.state_directory.join("backup")))
    .run_checked()?;
    Ok(())
}
