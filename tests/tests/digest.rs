//! `splitkey get` and `splitkey proxy` against a running cluster.

use std::{
    fs,
    io::{BufReader, Read, Write},
    net::{SocketAddr, TcpStream},
    path::Path,
    process::Command,
    thread,
};

use anyhow::Result;
use openssl::ssl::{SslConnector, SslMethod, SslVerifyMode};
use splitkey_harness::{
    Cluster, ClusterOptions, CommandOutput, Content, Direction, Mode, Proxy, RunCommand,
    http::format_request,
    identify_version,
    programs::{Apt, Dnf, write_apt_repository, write_dnf_repository},
    read_head, wait_until,
};
use splitkey_link::digest::{BLOB_ALPN, MANIFEST_ALPN, Manifest};

const IMAGE: &str = "/image.iso";
const IMAGE_SIZE: u64 = 12_345_678;
/// More than any connection but a blob read carries.
const HOLD_OFFSET: u64 = 5_000_000;

fn create_client_command(
    cluster: &Cluster,
    subcommand: &str,
    url: &str,
    edges: &[SocketAddr],
) -> Command {
    let mut command = Command::new(&cluster.binary);
    command
        .args([subcommand, url, "--cacert"])
        .arg(&cluster.ca_certificate);
    command.args(edges.iter().map(|edge| format!("--edge={edge}")));
    command
}

fn create_get_command(
    cluster: &Cluster,
    path: &str,
    edges: &[SocketAddr],
    directory: &Path,
) -> Command {
    let mut command = create_client_command(cluster, "get", &cluster.get_url(0, path), edges);
    command.current_dir(directory);
    command
}

/// Puts a TCP proxy before each edge, which holds any connection at [`HOLD_OFFSET`].
struct HeldEdges(Vec<Proxy>);

impl HeldEdges {
    fn start(cluster: &Cluster) -> Result<Self> {
        let proxies = cluster
            .addresses
            .iter()
            .map(|&address| Proxy::start(address))
            .collect::<Result<Vec<_>>>()?;
        proxies
            .iter()
            .for_each(|proxy| proxy.hold_new_connections_after(Some(HOLD_OFFSET)));
        Ok(Self(proxies))
    }

    fn get_addresses(&self) -> Vec<SocketAddr> {
        self.0.iter().map(|proxy| proxy.address).collect()
    }

    /// Runs `command`. Once it is held, calls `inject_fault` with that edge's index and cuts it off.
    fn interrupt_command(
        &self,
        command: &mut Command,
        inject_fault: impl FnOnce(usize) -> Result<()>,
    ) -> Result<CommandOutput> {
        thread::scope(|scope| {
            let output = scope.spawn(|| command.run_unchecked());
            let find_held_index = || self.0.iter().position(Proxy::is_holding);
            wait_until("a download is held", || find_held_index().is_some())?;
            let index = find_held_index().unwrap();
            self.0
                .iter()
                .for_each(|proxy| proxy.hold_new_connections_after(None));
            inject_fault(index)?;
            self.0[index].cut_connections();
            output.join().unwrap()
        })
    }
}

fn start_cluster(origin_count: usize) -> Result<Cluster> {
    let cluster = Cluster::start(origin_count, 2)?;
    cluster.publish_seeded_file(IMAGE, 1, IMAGE_SIZE)?;
    Ok(cluster)
}

/// Also checks that no temporary file is left.
fn read_image_version(directory: &Path) -> Result<u32> {
    assert_eq!(fs::read_dir(directory)?.count(), 1);
    let content = fs::read(directory.join("image.iso"))?;
    assert_eq!(content.len() as u64, IMAGE_SIZE);
    Ok(identify_version(IMAGE, 0, &content)?)
}

#[test]
fn warm_download_costs_the_origin_no_content() -> Result<()> {
    const SIZE: u64 = 100 << 20;
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file(IMAGE, 1, SIZE)?;
    let directory = cluster.create_directory()?;
    let mut command = create_get_command(&cluster, IMAGE, &[], &directory);
    command.run_checked()?;
    let before = cluster.read_metrics()?;
    command.run_checked()?;
    assert!(
        fs::read(directory.join("image.iso"))?
            == Content::new(IMAGE, 1).generate_bytes(0, SIZE as usize)
    );

    let read_increase =
        |selector| cluster.read_metrics().unwrap().sum(selector) - before.sum(selector);
    let manifest_bytes = r#"splitkey_origin_sent_bytes_total{kind="digest"}"#;
    wait_until("the manifest is counted", || {
        read_increase(manifest_bytes) > 0.0
    })?;
    assert!(read_increase(manifest_bytes) < 2000.0);
    for selector in [
        "splitkey_origin_tagged_bytes_total",
        "splitkey_origin_disk_read_bytes_total",
        r#"splitkey_origin_sent_bytes_total{kind="fill"}"#,
        r#"splitkey_origin_sent_bytes_total{kind="passthrough"}"#,
    ] {
        assert_eq!(read_increase(selector), 0.0, "{selector}");
    }
    Ok(())
}

#[test]
fn get_writes_small_files_to_each_kind_of_output() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[("a b+c~.txt", "text"), ("directory/empty", "")])?;
    let directory = cluster.create_directory()?;
    let run_get = |path, arguments: &[&str]| {
        create_get_command(&cluster, path, &[], &directory)
            .args(arguments)
            .run_checked()
    };
    run_get("/a%20b%2bc~.txt", &[])?;
    assert_eq!(fs::read(directory.join("a b+c~.txt"))?, b"text");
    assert_eq!(run_get("/a b+c~.txt", &["--output", "-"])?, "text");
    assert_eq!(
        run_get("/a b+c~.txt", &["--output", "/dev/stdout"])?,
        "text"
    );
    assert!(run_get("/directory", &["--output", "-"])?.contains("empty"));

    std::os::unix::fs::symlink("a b+c~.txt", directory.join("link"))?;
    run_get("/directory/empty", &["--output", "link"])?;
    assert_eq!(fs::read(directory.join("a b+c~.txt"))?, b"");
    Ok(())
}

#[test]
fn failures_have_distinct_exit_codes_and_keep_the_old_file() -> Result<()> {
    let cluster = start_cluster(3)?;
    let directory = cluster.create_directory()?;
    let corrupting_edge = Proxy::start(cluster.addresses[0])?;
    corrupting_edge.set_corrupting(true);
    let get_exit_code = |path, edges: &[SocketAddr]| {
        let output = create_get_command(&cluster, path, edges, &directory)
            .args(["--retries=0", "--output=image.iso"])
            .run_unchecked()?;
        assert_eq!(read_image_version(&directory)?, 1);
        eprint!("{}", output.stderr);
        anyhow::Ok(output.status.code().unwrap())
    };
    while corrupting_edge.get_connection_count() == 0 {
        assert_eq!(
            get_exit_code(IMAGE, &[corrupting_edge.address, cluster.addresses[1]])?,
            0
        );
    }
    cluster.publish_seeded_file(IMAGE, 2, IMAGE_SIZE)?;
    assert_eq!(get_exit_code(IMAGE, &[corrupting_edge.address])?, 3);
    assert_eq!(get_exit_code("/absent", &[])?, 7);
    cluster.edges[1].kill()?;
    assert_eq!(get_exit_code(IMAGE, &[cluster.addresses[1]])?, 5);
    cluster.origins[1].kill()?;
    cluster.origins[2].kill()?;
    wait_until("the origin without a majority refuses", || {
        get_exit_code(IMAGE, &[]).unwrap() == 4
    })
}

#[test]
fn get_resumes_at_another_edge() -> Result<()> {
    let cluster = start_cluster(1)?;
    let (edges, directory) = (HeldEdges::start(&cluster)?, cluster.create_directory()?);
    let mut command = create_get_command(&cluster, IMAGE, &edges.get_addresses(), &directory);
    let output = edges.interrupt_command(&mut command, |index| cluster.edges[index].kill())?;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(read_image_version(&directory)?, 1);
    let transferred: u64 = edges
        .0
        .iter()
        .map(|proxy| proxy.get_forwarded_bytes(Direction::ToClient))
        .sum();
    assert!(
        transferred < IMAGE_SIZE + HOLD_OFFSET / 2,
        "{transferred} bytes: the download restarted"
    );
    Ok(())
}

#[test]
fn get_restarts_a_file_but_fails_on_standard_output_when_the_version_changed() -> Result<()> {
    let cluster = start_cluster(1)?;
    let directory = cluster.create_directory()?;
    let edges = HeldEdges::start(&cluster)?;
    let mut command = create_get_command(&cluster, IMAGE, &edges.get_addresses(), &directory);
    let output = edges.interrupt_command(&mut command, |_| {
        cluster.publish_seeded_file(IMAGE, 2, IMAGE_SIZE)
    })?;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(read_image_version(&directory)?, 2);

    let edges = HeldEdges::start(&cluster)?;
    let mut command = create_get_command(&cluster, IMAGE, &edges.get_addresses(), &directory);
    command
        .arg("--output=-")
        .stdout(fs::File::create(directory.join("stdout"))?);
    let output = edges.interrupt_command(&mut command, |_| {
        cluster.publish_seeded_file(IMAGE, 3, IMAGE_SIZE)
    })?;
    assert_eq!(output.status.code(), Some(6), "{output:?}");
    assert_eq!(
        identify_version(IMAGE, 0, &fs::read(directory.join("stdout"))?)?,
        2
    );
    Ok(())
}

#[test]
fn download_in_progress_survives_the_loss_of_its_origin() -> Result<()> {
    // Larger than the socket buffers between the edge and the reader of the pipe.
    const SIZE: usize = 64 << 20;
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file(IMAGE, 1, SIZE as u64)?;
    cluster.get(0, IMAGE)?;
    let mut command = create_get_command(&cluster, IMAGE, &[], &cluster.create_directory()?);
    let mut child = command
        .args(["--output=-", "--retries=0"])
        .stdout(std::process::Stdio::piped())
        .spawn()?;
    let mut content = vec![0; 1];
    let mut stdout = child.stdout.take().unwrap();
    stdout.read_exact(&mut content)?;
    cluster.origins[0].kill()?;
    stdout.read_to_end(&mut content)?;
    assert!(child.wait()?.success());
    assert!(content == Content::new(IMAGE, 1).generate_bytes(0, SIZE));
    Ok(())
}

fn check_download_across_edge_kill(
    cluster: &Cluster,
    edges: &HeldEdges,
    command: &mut Command,
    package_file: &Path,
    directory: &Path,
) -> Result<()> {
    let output = edges.interrupt_command(command, |index| cluster.edges[index].kill())?;
    assert!(output.status.success(), "{output:?}");
    assert!(
        !["Ign:", "[MIRROR]"]
            .iter()
            .any(|retry_marker| output.stdout.contains(retry_marker)),
        "{output:?}"
    );
    assert!(
        fs::read(directory.join(package_file.file_name().unwrap()))? == fs::read(package_file)?
    );
    Ok(())
}

#[test]
fn proxy_hides_an_edge_crash_from_apt() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    let tree = cluster.create_directory()?;
    let package_files = write_apt_repository(&tree.join("debian"), &[("large", IMAGE_SIZE)], 1)?;
    cluster.publish_directory(&tree)?;
    let edges = HeldEdges::start(&cluster)?;
    let option = format!(
        "-oAcquire::http::Proxy::localhost={}",
        cluster.start_local_proxy(&edges.get_addresses())?
    );
    let apt = Apt::configure(
        "http://localhost/debian",
        &cluster.ca_certificate,
        cluster.create_directory()?,
    )?;
    apt.create_command(&[&option, "update", "--error-on=any"])
        .run_checked()?;
    assert!(
        apt.create_command(&[&option, "update"])
            .run_checked()?
            .contains("Hit:")
    );
    let mut command = apt.create_command(&[&option, "-oAcquire::Retries=0", "download", "large"]);
    check_download_across_edge_kill(
        &cluster,
        &edges,
        &mut command,
        &package_files[0],
        &apt.directory,
    )
}

#[test]
fn proxy_hides_an_edge_crash_from_dnf() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    let tree = cluster.create_directory()?;
    let package_files = write_dnf_repository(&tree.join("fedora"), &[("large", IMAGE_SIZE)], 1)?;
    cluster.publish_directory(&tree)?;
    let edges = HeldEdges::start(&cluster)?;
    let url = format!(
        "{}/fedora",
        cluster.start_local_proxy(&edges.get_addresses())?
    );
    let dnf = Dnf::configure(&url, &cluster.ca_certificate, cluster.create_directory()?)?;
    check_download_across_edge_kill(
        &cluster,
        &edges,
        &mut dnf.create_download_command(&["large"]),
        &package_files[0],
        &dnf.directory,
    )
}

#[test]
fn proxy_gives_the_bodies_of_split_mode_on_pooled_connections() -> Result<()> {
    let cluster = start_cluster(1)?;
    let edge = Proxy::start(cluster.addresses[0])?;
    let url = cluster.start_local_proxy(&[edge.address])?;
    let output_file = cluster.create_directory()?.join("body");
    let run_curl = |arguments: &[&str]| {
        Command::new("curl")
            .args(["-sS", "--noproxy", "", "-w", "%{http_code}", "-o"])
            .arg(&output_file)
            .args(arguments)
            .run_checked()
    };
    let many_ranges: Vec<_> = (0..256)
        .map(|index| format!("{}-{}", index * 40_000, index * 40_000 + 999))
        .collect();
    let mut split_client = cluster.connect(0, Mode::Sha256)?;
    for ranges in [
        "0-0",
        "65535-65536",
        "-5",
        "7-9,900000-999999,20-30",
        &many_ranges.join(","),
        "99999999-",
    ] {
        let expected = split_client.get(IMAGE, &[("Range", &format!("bytes={ranges}"))])?;
        assert_eq!(
            run_curl(&["-r", ranges, &format!("{url}{IMAGE}")])?,
            expected.status.to_string()
        );
        assert!(fs::read(&output_file)? == expected.body, "{ranges}");
    }
    assert_eq!(run_curl(&["--head", &format!("{url}{IMAGE}")])?, "200");
    assert!(
        fs::read_to_string(&output_file)?.contains(&format!("content-length: {IMAGE_SIZE}\r\n"))
    );
    assert_eq!(run_curl(&[&format!("{url}/absent")])?, "404");
    assert_eq!(edge.get_connection_count(), 2);

    assert_eq!(
        run_curl(&["--proxy", &url, "http://other.invalid/"])?,
        "403"
    );
    assert_eq!(run_curl(&["-H", "Host: rebound.invalid", &url])?, "403");
    assert_eq!(run_curl(&["-X", "PUT", &url])?, "405");
    Ok(())
}

/// Returns the whole response as text.
#[test]
fn proxy_starts_a_pipeline_at_once_and_revalidates_responses_that_waited() -> Result<()> {
    const SIZE: u64 = 48 << 20;
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file(IMAGE, 1, SIZE)?;
    cluster.publish_files(&[("changed", "old"), ("unchanged", "same")])?;
    let url = cluster.start_local_proxy(&cluster.addresses)?;
    let count_sessions = || {
        let metrics = cluster.origins[0].read_metrics().unwrap();
        metrics.sum("splitkey_origin_handshakes_total{mode=\"digest\"}")
    };
    let mut socket = TcpStream::connect(url.trim_start_matches("http://"))?;
    let paths = [IMAGE, "/changed", "/unchanged", "/added"];
    let requests = paths.map(|path| format_request("GET", path, "localhost", &[]));
    socket.write_all(requests.concat().as_bytes())?;
    wait_until("each request has a session", || count_sessions() == 4.0)?;

    cluster.publish_files(&[("changed", "new"), ("added", "added")])?;
    let mut reader = BufReader::new(socket);
    let mut read_body = || -> Result<Vec<u8>> {
        let mut body = vec![0; read_head(&mut reader)?.get_body_length()? as usize];
        reader.read_exact(&mut body)?;
        Ok(body)
    };
    assert_eq!(identify_version(IMAGE, 0, &read_body()?)?, 1);
    for expected in ["new", "same", "added"] {
        assert_eq!(read_body()?, expected.as_bytes());
    }
    Ok(())
}

fn send_request(address: SocketAddr, alpn: &str, target: &str, headers: &str) -> Result<String> {
    let mut builder = SslConnector::builder(SslMethod::tls_client())?;
    builder.set_verify(SslVerifyMode::NONE);
    builder.set_alpn_protos(&[&[alpn.len() as u8], alpn.as_bytes()].concat())?;
    let mut stream = builder
        .build()
        .connect("localhost", TcpStream::connect(address)?)?;
    stream.write_all(
        format!("GET {target} HTTP/1.1\r\nHost: localhost\r\n{headers}Connection: close\r\n\r\n")
            .as_bytes(),
    )?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response)?;
    Ok(String::from_utf8_lossy(&response).into())
}

#[test]
fn edge_serves_a_blob_only_with_its_token() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    cluster.publish_files(&[("a", "first"), ("b", "other")])?;
    let fetch_manifest = |path| -> Result<Manifest> {
        let response = send_request(cluster.addresses[0], MANIFEST_ALPN, path, "")?;
        Ok(serde_json::from_str(
            response.split_once("\r\n\r\n").unwrap().1,
        )?)
    };
    let (manifest, other_manifest) = (fetch_manifest("/a")?, fetch_manifest("/b")?);
    for (edge_index, token, length, expected) in [
        (0, Some(&manifest.token), 5, "200"),
        (0, Some(&manifest.token), 6, "400"),
        (1, Some(&manifest.token), 5, "403"),
        (0, Some(&other_manifest.token), 5, "403"),
        (0, None, 5, "403"),
    ] {
        let header = token.map_or(String::new(), |token| {
            format!("Authorization: Bearer {token}\r\n")
        });
        let target = format!("/blob/{}/5/0/{length}", manifest.hash);
        let response = send_request(cluster.addresses[edge_index], BLOB_ALPN, &target, &header)?;
        assert_eq!(
            (&response[9..12], response.ends_with("first")),
            (expected, expected == "200")
        );
    }
    Ok(())
}

fn create_example_command(script_name: &str) -> Command {
    let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../examples");
    let mut command = Command::new("python3");
    command.arg("-B").arg(examples.join(script_name));
    command
}

#[test]
fn python_client_agrees_with_the_specified_test_vectors() -> Result<()> {
    create_example_command("check_test_vectors.py")
        .run_checked()
        .map(drop)
}

#[test]
fn python_client_downloads_files_and_ranges() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    // Longer than one segment of 2,097,152 bytes.
    let text: String = (0..270_000).map(|index| format!("{index:07}\n")).collect();
    let files = [
        ("/empty", ""),
        ("/one-group", &text[..65_536]),
        ("/two-groups", &text[..65_537]),
        ("/text", &text),
    ];
    cluster.publish_files(&files)?;
    let run_client = |path, ranges: &str| {
        create_example_command("digest_client.py")
            .args([&cluster.get_url(0, path), "--range", ranges, "--cacert"])
            .arg(&cluster.ca_certificate)
            .run_checked()
    };
    for (path, content) in files {
        assert!(run_client(path, "")? == content, "{path}");
    }
    for (first, last) in [(0, 0), (2_097_000, 2_097_199), (2_159_990, 2_159_999)] {
        assert_eq!(
            run_client("/text", &format!("{first}-{last}"))?,
            text[first..=last]
        );
    }
    let ranges = "8-15,70000-70099";
    let expected = (cluster.connect(0, Mode::Sha256)?)
        .get("/text", &[("Range", &format!("bytes={ranges}"))])?;
    assert_eq!(expected.status, 206);
    assert_eq!(run_client("/text", ranges)?, expected.get_text());
    assert!(
        run_client("/missing", "").is_err_and(|error| error.to_string().contains("answered 404"))
    );
    Ok(())
}

#[test]
fn download_outlives_the_collection_of_its_generation() -> Result<()> {
    // More than the edge reads ahead.
    const SIZE: u64 = 200 << 20;
    let cluster = Cluster::start_with(
        ClusterOptions::new(1, 1)
            .with_origin_setting("publishing.max_generations=1")
            .with_origin_setting("publishing.audit_interval=100ms"),
    )?;
    cluster.publish_seeded_file(IMAGE, 1, SIZE)?;
    let mut download = create_get_command(&cluster, IMAGE, &[], &cluster.group.directory)
        .args(["--output=-", "--stall-timeout=2m"])
        .stdout(std::process::Stdio::piped())
        .spawn()?;
    let (mut output, mut content) = (download.stdout.take().unwrap(), vec![0]);
    output.read_exact(&mut content)?;

    cluster.publish_files(&[(IMAGE, "expired")])?;
    cluster.publish_files(&[(IMAGE, "current")])?;
    wait_until("the origin collects garbage", || {
        (cluster.group.read_logs(100)).contains("deleted unreferenced blobs")
    })?;
    wait_until("the edge renews the lease", || {
        (cluster.read_metrics())
            .is_ok_and(|metrics| metrics.sum("splitkey_origin_lease_renewals_total") > 0.0)
    })?;
    output.read_to_end(&mut content)?;
    assert!(download.wait()?.success());
    assert!(content == Content::new(IMAGE, 1).generate_bytes(0, SIZE as usize));
    Ok(())
}
