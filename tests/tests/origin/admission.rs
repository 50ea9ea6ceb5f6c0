use std::{
    collections::HashSet,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use splitkey_harness::{Client, Cluster, Direction, Mode, identify_version, wait_until};
use splitkey_load::{
    generator::{LoadGenerator, LoadOptions},
    history::Outcome,
};

use crate::start_cluster;

#[test]
fn passthrough_over_its_budget_gets_503_while_other_edges_and_split_mode_are_served() -> Result<()>
{
    let settings = [
        "admission.passthrough_burst=\"18 MiB\"",
        "admission.passthrough_base_rate=\"0 B\"",
    ];
    let cluster = start_cluster(2, &settings)?;
    cluster.publish_seeded_file("/package", 1, 512 << 10)?;
    cluster.publish_seeded_file("/image", 1, 48 << 20)?;
    let mut client = cluster.connect(0, Mode::Tls13)?;
    for _ in 0..16 {
        assert_eq!(
            identify_version("/package", 0, &client.get("/package", &[])?.body)?,
            1
        );
    }
    let mut delays = HashSet::new();
    for _ in 0..40 {
        let response = client.get("/package", &[])?;
        assert!(
            response.status == 503 && response.get_text().contains("passthrough"),
            "{response:?}"
        );
        delays.insert(response.get_header("retry-after").unwrap().parse::<u32>()?);
    }
    assert!(delays.len() > 1, "Retry-After is not jittered: {delays:?}");
    assert_eq!(client.head("/package", &[])?.status, 200);
    assert_eq!(
        cluster
            .connect(1, Mode::Tls13)?
            .get("/package", &[])?
            .status,
        200
    );
    assert_eq!(cluster.get(0, "/image")?.status, 200);
    wait_until("split-mode traffic refills the budget", || {
        client.get("/package", &[]).unwrap().status == 200
    })
}

#[test]
fn idle_origin_serves_one_passthrough_body_larger_than_the_burst() -> Result<()> {
    let settings = [
        "admission.passthrough_burst=\"2 MiB\"",
        "admission.passthrough_base_rate=\"0 B\"",
    ];
    let cluster = start_cluster(1, &settings)?;
    cluster.publish_seeded_file("/package", 1, 64 << 10)?;
    cluster.publish_seeded_file("/image", 1, 4 << 20)?;
    let mut client = cluster.connect(0, Mode::Tls13)?;
    assert_eq!(
        identify_version("/image", 0, &client.get("/image", &[])?.body)?,
        1
    );
    assert_eq!(client.get("/image", &[])?.status, 503);
    assert_eq!(client.get("/package", &[])?.status, 200);
    Ok(())
}

/// Opens connections through edge 0 until one is refused.
fn connect_until_refused(cluster: &Cluster) -> Vec<Client> {
    (0..1000)
        .map_while(|_| cluster.connect(0, Mode::Sha1).ok())
        .collect()
}

#[test]
fn edge_at_a_connection_limit_leaves_capacity_for_another() -> Result<()> {
    for (setting, reason) in [
        ("admission.max_connections=36", "connections"),
        ("admission.connection_memory=\"1152 KiB\"", "memory"),
    ] {
        let cluster = start_cluster(2, &[setting])?;
        let mut clients = connect_until_refused(&cluster);
        assert!(
            (28..=32).contains(&clients.len()),
            "{setting}: {}",
            clients.len()
        );
        let selector = format!("splitkey_origin_refusals_total{{reason=\"{reason}\"}}");
        assert!(cluster.read_metrics()?.sum(&selector) >= 1.0);
        assert_eq!(cluster.get(1, "/")?.status, 200);
        assert_eq!(clients[0].get("/", &[])?.status, 200);
        drop(clients);
        cluster.wait_until_serving(0)?;
    }
    Ok(())
}

#[test]
fn handshakes_are_limited_to_their_rate() -> Result<()> {
    let cluster = start_cluster(1, &["admission.handshakes_per_second=5"])?;
    let start = Instant::now();
    let mut clients = Vec::new();
    // Twice the burst, so the budget must refill too.
    wait_until("10 handshakes are admitted", || {
        clients.extend(connect_until_refused(&cluster));
        clients.len() >= 10
    })?;
    assert!(clients.len() as f64 <= 5.0 * (1.0 + start.elapsed().as_secs_f64()));
    assert_eq!(clients[9].get("/", &[])?.status, 200);
    let refusals = "splitkey_origin_refusals_total{reason=\"handshakes\"}";
    assert!(cluster.read_metrics()?.sum(refusals) >= 1.0);
    Ok(())
}

#[test]
fn fill_and_passthrough_together_stay_under_the_uplink_cap_in_every_second() -> Result<()> {
    const CAP: f64 = 40e6 / 8.0;
    let cluster = start_cluster(2, &["admission.uplink_megabits_per_second=40"])?;
    let proxies = cluster.delay_paths_to_origins(&cluster.edges, Duration::ZERO)?;
    let read_wire_length = || -> f64 {
        let lengths = proxies
            .iter()
            .map(|proxy| proxy.get_forwarded_bytes(Direction::ToClient));
        lengths.sum::<u64>() as f64
    };
    let read_counter = || {
        let metrics = cluster.origins[0].read_metrics()?;
        anyhow::Ok(metrics.sum("splitkey_origin_sent_bytes_total"))
    };
    let downloads = [
        ("/a", 0, Mode::Sha1),
        ("/b", 1, Mode::Sha256),
        ("/c", 1, Mode::Tls13),
    ];
    for (path, ..) in downloads {
        cluster.publish_seeded_file(path, 1, 5_000_000)?;
    }
    let download = |(path, edge_index, mode)| -> Result<u32> {
        let mut client = cluster.connect(edge_index, mode)?;
        loop {
            let response = client.get(path, &[])?;
            if response.status != 503 {
                return Ok(identify_version(path, 0, &response.body)?);
            }
            thread::sleep(Duration::from_millis(100));
        }
    };
    let (start_time, initial_wire_length, initial_count) =
        (Instant::now(), read_wire_length(), read_counter()?);
    let mut samples = Vec::new();
    thread::scope(|scope| -> Result<()> {
        let threads = downloads.map(|arguments| scope.spawn(move || download(arguments)));
        while !threads.iter().all(|thread| thread.is_finished()) {
            let start = Instant::now();
            // A proxy that is descheduled forwards late and in a burst, but never early.
            let wire_length = read_wire_length() - initial_wire_length;
            let seconds = start_time.elapsed().as_secs_f64().max(1.0);
            assert!(
                wire_length <= CAP * seconds,
                "{wire_length} bytes on the wire in {seconds} s"
            );
            let sent_length = read_counter()?;
            samples.push((start..Instant::now(), sent_length));
            thread::sleep(Duration::from_millis(10));
        }
        for thread in threads {
            assert_eq!(thread.join().unwrap()?, 1);
        }
        Ok(())
    })?;
    for (first_time, first_length) in &samples {
        for (last_time, last_length) in &samples {
            let seconds = (last_time.end - first_time.start).as_secs_f64().max(1.0);
            let length = last_length - first_length;
            assert!(length <= CAP * seconds, "{length} bytes in {seconds} s");
        }
    }
    // The counter that showed every second must have counted what was on the wire.
    let wire_length = read_wire_length() - initial_wire_length;
    let counted_length = read_counter()? - initial_count;
    assert!(
        wire_length > 15e6 && counted_length > 0.998 * wire_length,
        "{counted_length} of {wire_length} bytes were counted"
    );
    Ok(())
}

#[test]
fn paced_passthrough_download_causes_no_refused_connection() -> Result<()> {
    let cluster = start_cluster(1, &["admission.uplink_megabits_per_second=10"])?;
    cluster.publish_seeded_file("/image", 1, 1_000_000)?;
    thread::scope(|scope| {
        let download = scope.spawn(|| cluster.connect(0, Mode::Tls13)?.get("/image", &[]));
        // The download takes half of the cap, and these connections a tenth.
        while !download.is_finished() {
            cluster.connect(0, Mode::Sha1)?;
            thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(
            identify_version("/image", 0, &download.join().unwrap()?.body)?,
            1
        );
        Ok(())
    })
}

#[test]
fn overloaded_uplink_leaves_no_backlog() -> Result<()> {
    let cluster = start_cluster(4, &["admission.uplink_megabits_per_second=1"])?;
    // The cap supports about 130 of these requests per second.
    let options: LoadOptions = "--packages 5 --package-size 59kB --indexes 0 --images 0 \
        --rate 600 --retries 0 --duration 5s --drain 10s"
        .parse()?;
    cluster.publish_corpus(&options.corpus, 1)?;
    for (edge_index, file_index) in (0..20).map(|index| (index / 5, index % 5)) {
        let path = options.corpus.get_nth_file(file_index as u64).path;
        wait_until("the package is cached", || {
            cluster
                .get(edge_index, &path)
                .is_ok_and(|response| response.status == 200)
        })?;
    }
    let report = LoadGenerator::start(&cluster.get_target(), &options)?.wait_for_report()?;
    report.ensure_correct()?;
    assert!(report.count_downloads(Outcome::Failed) > 0, "{report}");
    assert_eq!(report.count_downloads(Outcome::Unfinished), 0, "{report}");
    assert_eq!(report.interrupted_responses, 0, "{report}");
    Ok(())
}

#[test]
fn burst_of_connections_does_not_wait_for_the_descriptor_table_to_grow() -> Result<()> {
    let cluster = start_cluster(1, &[])?;
    let read_table_size = || {
        let status = std::fs::read_to_string(format!(
            "/proc/{}/status",
            cluster.edges[0].get_process().pid
        ))
        .unwrap();
        status
            .lines()
            .find(|line| line.starts_with("FDSize:"))
            .unwrap()
            .to_owned()
    };
    let initial_size = read_table_size();
    let _clients = (0..300)
        .map(|_| cluster.connect(0, Mode::Sha1))
        .collect::<Result<Vec<_>>>()?;
    assert_eq!(read_table_size(), initial_size);
    Ok(())
}
