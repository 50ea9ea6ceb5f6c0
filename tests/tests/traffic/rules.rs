//! `splitkey rules`: denials, rates and quotas in the three modes.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use splitkey_harness::{Cluster, Content, Mode, RunCommand, wait_until};

use crate::{connect_from, create_get_command};

const FILE_SIZE: u64 = 1_500_000;

fn set_rules(cluster: &Cluster, text: &str) -> Result<()> {
    let path = cluster.create_directory()?.join("rules.toml");
    fs::write(&path, text)?;
    cluster
        .create_admin_command("rules")
        .arg(path)
        .run_checked()
        .map(drop)
}

/// Quotas reset at 00:00 UTC, which must not fall within a test.
fn wait_for_stable_day() {
    let read_second = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() % 86_400;
    wait_until("the day has ended", || read_second() < 86_400 - 60).unwrap();
}

#[test]
fn denial_has_its_message_in_every_mode_and_follows_the_normalized_path() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[("/iso/a", "a"), ("/isolinux", "b")])?;
    let text = "[[rule]]\nname = 'office'\naction = 'allow'\nnetworks = ['127.0.1.0/24']
        [[rule]]\nname = 'images'\naction = 'deny'\npaths = ['/iso']\nmessage = '<b>Use rsync.'
        [[rule]]\nname = 'bots'\naction = 'deny'\nuser_agents = ['badbot']\n";
    set_rules(&cluster, text)?;
    assert_eq!(
        cluster.create_admin_command("rules").run_checked()?.trim(),
        text.trim()
    );
    for mode in [Mode::Sha1, Mode::Tls13] {
        let mut client = cluster.connect(0, mode)?;
        for target in ["/iso/a", "/x/..//%69so/a?query", "https://localhost/iso/"] {
            let response = client.get(target, &[])?;
            assert_eq!(
                (response.status, response.get_header("content-type")),
                (403, Some("text/plain"))
            );
            assert!(
                response.get_text().ends_with("<b>Use rsync.\n"),
                "{response:?}"
            );
        }
        assert_eq!(client.get("/isolinux", &[])?.status, 200);
        assert_eq!(
            client
                .get("/isolinux", &[("User-Agent", "A (BadBot/2)")])?
                .status,
            403
        );
        assert_eq!(
            connect_from(&cluster, [127, 0, 1, 1], 0, mode)?
                .get("/iso/a", &[])?
                .status,
            200
        );
    }
    let mut get = create_get_command(&cluster, "/iso/a", &cluster.create_directory()?.join("a"));
    let error = get.run_checked().unwrap_err();
    assert!(format!("{error:#}").contains("403"), "{error:#}");

    assert!(set_rules(&cluster, "").is_err());
    set_rules(&cluster, "# none")?;
    get.run_checked().map(drop)
}

#[test]
fn downloads_of_one_client_share_its_rate_in_every_mode() -> Result<()> {
    let cluster = &Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/file", 1, FILE_SIZE)?;
    let content = &Content::new("/file", 1).generate_bytes(0, FILE_SIZE as usize);
    set_rules(
        cluster,
        "[[rule]]\nname = 'slow'\naction = 'limit'\nbytes_per_second = '500 kB'",
    )?;
    // A second of burst, and a slice for each download, are free.
    let assert_paced = |start: Instant, length: u64| {
        assert!(start.elapsed() > Duration::from_millis((length - 800_000) / 500))
    };
    let download_twice = |address, mode| {
        let start = Instant::now();
        thread::scope(|scope| {
            scope.spawn(|| {
                let mut client = connect_from(cluster, address, 0, mode).unwrap();
                assert!(client.get("/file", &[]).unwrap().body == *content);
                assert!(
                    client.get("/file", &[("Range", "bytes=7-9")]).unwrap().body == content[7..10]
                );
            });
            let mut client = connect_from(cluster, address, 0, mode).unwrap();
            let body = client
                .get("/file", &[("Range", "bytes=1001-700000,800003-")])
                .unwrap()
                .body;
            for part in [&content[1001..=700_000], &content[800_003..]] {
                assert!(body.windows(part.len()).any(|window| window == part));
            }
        });
        assert_paced(start, 2_800_000);
    };
    thread::scope(|scope| {
        scope.spawn(|| download_twice([127, 0, 1, 1], Mode::Sha256));
        scope.spawn(|| download_twice([127, 0, 1, 2], Mode::Tls13));
        let (start, path) = (Instant::now(), cluster.create_directory()?.join("file"));
        create_get_command(cluster, "/file", &path).run_checked()?;
        assert_paced(start, FILE_SIZE);
        assert!(fs::read(path)? == *content);
        Ok(())
    })
}

#[test]
fn quota_is_shared_by_origins_and_kept_for_each_edge() -> Result<()> {
    wait_for_stable_day();
    let cluster = Cluster::start(3, 2)?;
    cluster.publish_seeded_file("/file", 1, FILE_SIZE)?;
    set_rules(
        &cluster,
        "[[rule]]\nname = 'daily'\naction = 'limit'\nbytes_per_day = '4 MB'\nmessage = 'Ask us.'",
    )?;
    let mut get = create_get_command(&cluster, "/file", &cluster.create_directory()?.join("file"));
    get.run_checked()?;
    for mode in [Mode::Sha1, Mode::Tls13] {
        assert_eq!(cluster.connect(0, mode)?.get("/file", &[])?.status, 200);
    }
    // A byte at a time would never use up a quota that an origin kept for itself.
    let get_byte = |mode| {
        cluster
            .connect(0, mode)?
            .get("/file", &[("Range", "bytes=0-0")])
    };
    let wait_for_refusals = || {
        wait_until("every origin refuses the client", || {
            (0..20).all(|_| get_byte(Mode::Sha1).is_ok_and(|response| response.status == 403))
        })
    };
    wait_for_refusals()?;
    let response = get_byte(Mode::Tls13)?;
    assert!(
        response.get_text().ends_with("Ask us.\n") && response.get_header("retry-after").is_none(),
        "{response:?}"
    );
    assert_eq!(
        cluster.connect(0, Mode::Sha1)?.head("/file", &[])?.status,
        200
    );
    assert_eq!(cluster.get(1, "/file")?.status, 200);
    assert_eq!(
        connect_from(&cluster, [127, 0, 1, 1], 0, Mode::Sha1)?
            .get("/file", &[])?
            .status,
        200
    );

    for origin in &cluster.origins {
        origin.restart()?;
        origin.wait_until_ready()?;
    }
    wait_for_refusals()
}

#[test]
fn aborted_download_returns_its_unsent_bytes_to_the_quota() -> Result<()> {
    wait_for_stable_day();
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/image", 1, 100 << 20)?;
    set_rules(
        &cluster,
        "[[rule]]\nname = 'daily'\naction = 'limit'\nbytes_per_day = '80 MB'",
    )?;
    let get_status = || {
        anyhow::Ok(
            cluster
                .connect(0, Mode::Sha1)?
                .get("/image", &[("Range", "bytes=0-0")])?
                .status,
        )
    };
    let mut client = cluster.connect(0, Mode::Sha1)?;
    client.send_request("GET", "/image", &[])?;
    assert_eq!((client.read_head()?.status, get_status()?), (200, 403));
    drop(client);
    wait_until("the quota has room", || {
        get_status().is_ok_and(|status| status == 206)
    })
}
