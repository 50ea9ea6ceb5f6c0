use std::{fs, io::Read, net::Shutdown, thread};

use anyhow::Result;
use splitkey_harness::{Cluster, Mode, Signal, identify_version, wait_until};

use crate::start_cluster;

#[test]
fn pipeline_longer_than_the_input_window_is_answered_in_order_after_half_close() -> Result<()> {
    let cluster = start_cluster(1, &[])?;
    cluster.publish_files(&[("0", "0"), ("1", "1"), ("2", "2")])?;
    for mode in Mode::ALL {
        let mut client = cluster.connect(0, mode)?;
        for index in 0..200 {
            client.send_request(
                "GET",
                &format!("/{}", index % 3),
                &[("Cookie", &"a".repeat(700))],
            )?;
        }
        client.get_socket().shutdown(Shutdown::Write)?;
        for index in 0..200 {
            assert_eq!(client.read_response()?.get_text(), (index % 3).to_string());
        }
        assert_eq!(client.stream.read(&mut [0])?, 0);
    }
    Ok(())
}

#[test]
fn request_pipelined_behind_a_long_response_gets_the_version_published_meanwhile() -> Result<()> {
    const SIZE: u64 = 48 << 20;
    let cluster = start_cluster(1, &[])?;
    cluster.publish_seeded_file("/image", 1, SIZE)?;
    for mode in [Mode::Sha1, Mode::Tls13] {
        cluster.publish_files(&[("index", "old")])?;
        let mut client = cluster.connect(0, mode)?;
        client.send_bytes(
            "GET /image HTTP/1.1\r\nHost: a\r\n\r\nGET /index HTTP/1.1\r\nHost: a\r\n\r\n",
        )?;
        assert_eq!(client.read_head()?.status, 200);
        cluster.publish_files(&[("index", "new")])?;
        assert_eq!(identify_version("/image", 0, &client.read_bytes(SIZE)?)?, 1);
        assert_eq!(client.read_response()?.body, b"new");
    }
    Ok(())
}

#[test]
fn listing_larger_than_the_flow_control_window_is_complete() -> Result<()> {
    let cluster = start_cluster(1, &[])?;
    let paths: Vec<_> = (0..4000)
        .map(|index| format!("pool/{index:0200}"))
        .collect();
    cluster.publish_files(
        &paths
            .iter()
            .map(|path| (path.as_str(), ""))
            .collect::<Vec<_>>(),
    )?;
    for mode in Mode::ALL {
        let mut client = cluster.connect(0, mode)?;
        let length = client.head("/pool/", &[])?.get_body_length()?;
        let listing = client.get("/pool/", &[])?.get_text();
        assert_eq!(
            (listing.len() as u64, listing.matches("<a href").count()),
            (length, 4001)
        );
        assert!(listing.ends_with("</html>\n"));
    }
    Ok(())
}

#[test]
fn drain_finishes_downloads_in_every_mode() -> Result<()> {
    const SIZE: u64 = 48 << 20;
    let cluster = start_cluster(1, &[])?;
    cluster.publish_seeded_file("/image", 1, SIZE)?;
    let mut idle_client = cluster.connect(0, Mode::Sha1)?;
    let mut clients = Vec::new();
    for mode in Mode::ALL {
        let mut client = cluster.connect(0, mode)?;
        client.send_request("GET", "/image", &[])?;
        assert_eq!(client.read_head()?.status, 200);
        clients.push(client);
    }
    thread::scope(|scope| {
        let termination = scope.spawn(|| cluster.origins[0].terminate());
        assert_eq!(idle_client.stream.read(&mut [0])?, 0);
        for mut client in clients {
            assert_eq!(identify_version("/image", 0, &client.read_bytes(SIZE)?)?, 1);
        }
        termination.join().unwrap()
    })
}

#[test]
fn origin_without_a_quorum_refuses_and_recovers() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_files(&[("file", "content")])?;
    cluster.origins[1..]
        .iter()
        .try_for_each(|origin| origin.kill())?;
    let mut response = None;
    wait_until("the edge uses the surviving origin", || {
        response = cluster.get(0, "/file").ok();
        response.is_some()
    })?;
    let response = response.unwrap();
    assert!(
        response.status == 503 && response.get_text().contains("no_quorum"),
        "{response:?}"
    );
    cluster.origins[1..]
        .iter()
        .try_for_each(|origin| origin.start())?;
    wait_until("service recovers", || {
        cluster
            .get(0, "/file")
            .is_ok_and(|response| response.body == b"content")
    })
}

#[test]
fn access_log_has_the_client_address_and_is_reopened_on_sighup() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (path, rotated_path) = (
        directory.path().join("access.log"),
        directory.path().join("access.log.1"),
    );
    let cluster = start_cluster(1, &[&format!("access_log.path={path:?}")])?;
    cluster.publish_files(&[("file", "content")])?;
    let mut client = cluster.connect(0, Mode::Sha1)?;
    fs::rename(&path, &rotated_path)?;
    cluster.origins[0].get_process().send_signal(Signal::HUP);
    wait_until("the log is reopened", || path.exists())?;
    client.get("/file", &[("User-Agent", "a\"b")])?;
    drop(client);
    cluster.origins[0].terminate()?;
    let log = fs::read_to_string(&path)?;
    let expected_suffix = r#""GET /file HTTP/1.1" 200 7 "-" "a\x22b""#;
    assert!(
        log.lines()
            .any(|line| line.starts_with("127.0.0.1 - - [") && line.ends_with(expected_suffix)),
        "{log}"
    );
    Ok(())
}
