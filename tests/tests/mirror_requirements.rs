//! Inputs that have broken other package mirrors.

use std::fs;
use std::io::Read;
use std::os::unix::fs::{FileExt, symlink};

use anyhow::{Context, Result};
use splitkey_harness::programs::{Apt, write_apt_repository};
use splitkey_harness::{
    Client, Cluster, ClusterOptions, Content, Mode, Response, RunCommand, identify_version,
    write_file,
};
use splitkey_load::{
    generator::{LoadGenerator, LoadOptions},
    history::Outcome,
};

const FILL_BYTES: &str = r#"splitkey_origin_sent_bytes_total{kind="fill"}"#;

#[track_caller]
fn assert_whole_file(response: &Response, path: &str, version: u32, size: u64) {
    assert_eq!(
        (response.status, response.body.len() as u64),
        (200, size),
        "{response:?}"
    );
    assert_eq!(
        identify_version(path, 0, &response.body),
        Ok(version),
        "{path}"
    );
}

/// Returns the ETag and the date.
fn get_validators(response: &Response) -> [&str; 2] {
    ["etag", "last-modified"].map(|name| response.get_header(name).expect(name))
}

/// Opens a connection to each edge in each mode.
fn connect_all(cluster: &Cluster) -> Result<Vec<Client>> {
    (0..cluster.edges.len())
        .flat_map(|index| Mode::ALL.map(|mode| cluster.connect(index, mode)))
        .collect()
}

#[test]
fn a_tree_becomes_visible_in_one_step_on_every_edge() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    let paths = [
        "/dists/InRelease",
        "/dists/Packages",
        "/pool/a.deb",
        "/pool/b.deb",
        "/pool/c.deb",
    ];
    let publish_version = |version| {
        let tree = cluster.create_directory()?;
        for path in paths.iter().chain(&["/dists/.~tmp~/Packages"]) {
            write_file(&tree, path, version, 20_000)?;
        }
        cluster.publish_directory(&tree)
    };
    publish_version(1)?;
    let mut clients = connect_all(&cluster)?;
    std::thread::scope(|scope| {
        let publisher = scope.spawn(|| (2..=10).try_for_each(publish_version));
        let mut newest_version = 1;
        loop {
            let is_last_pass = publisher.is_finished();
            for client in &mut clients {
                for path in paths {
                    let version = identify_version(path, 0, &client.get(path, &[])?.body)?;
                    assert!(
                        version >= newest_version,
                        "{path}: version {version} after {newest_version}"
                    );
                    newest_version = version;
                }
                assert_eq!(client.get("/dists/.~tmp~/Packages", &[])?.status, 404);
            }
            if is_last_pass {
                publisher.join().unwrap()?;
                assert_eq!(newest_version, 10);
                return Ok(());
            }
        }
    })
}

#[test]
fn apt_update_succeeds_during_publishes() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    let publish_version = |version| {
        let tree = cluster.create_directory()?;
        write_apt_repository(&tree, &[("hello", 100_000)], version)?;
        cluster.publish_directory(&tree)
    };
    let update_indexes = |index: usize| {
        let apt = Apt::configure(
            &cluster.get_url(index % 2, "/"),
            &cluster.ca_certificate,
            cluster.create_directory()?,
        )?;
        apt.create_command(&["update", "--error-on=any"])
            .run_checked()
            .map(drop)
    };
    publish_version(1)?;
    std::thread::scope(|scope| {
        let updater = scope.spawn(|| (0..10).try_for_each(update_indexes));
        (2..)
            .take_while(|_| !updater.is_finished())
            .try_for_each(publish_version)?;
        updater.join().unwrap()
    })
}

#[test]
fn new_and_rebuilt_packages_are_served_without_a_purge() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    let mut clients = connect_all(&cluster)?;
    for client in &mut clients {
        assert_eq!(client.get("/a.apk", &[])?.status, 404);
    }
    for version in 1..=3 {
        cluster.publish_seeded_file("/a.apk", version, 70_000)?;
        for client in &mut clients {
            assert_whole_file(&client.get("/a.apk", &[])?, "/a.apk", version, 70_000);
        }
        assert_whole_file(&cluster.get(1, "/a.apk")?, "/a.apk", version, 70_000);
    }
    Ok(())
}

#[test]
fn pipelined_hits_misses_and_a_404_arrive_in_order() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    for (version, mode) in (1..).zip(Mode::ALL) {
        let sizes = [
            3_000_000,
            100,
            16_384,
            16_385,
            8,
            500_000,
            59_000,
            1 << 20,
            9,
            32_768,
        ];
        let files = sizes.map(|size| (format!("/{size}.deb"), size));
        let missing_path = &files[4].0;
        let tree = cluster.create_directory()?;
        for (path, size) in files.iter().filter(|file| file.0 != *missing_path) {
            write_file(&tree, path, version, *size)?;
        }
        cluster.publish_directory(&tree)?;
        for (path, _) in files.iter().skip(1).step_by(2) {
            cluster.get(0, path)?;
        }
        let mut client = cluster.connect(0, mode)?;
        let requests = files
            .iter()
            .map(|(path, _)| format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n"));
        client.send_bytes(String::from_iter(requests))?;
        for (path, size) in &files {
            let response = client.read_response()?;
            if path == missing_path {
                assert_eq!(response.status, 404);
            } else {
                assert_whole_file(&response, path, version, *size);
            }
        }
    }
    Ok(())
}

#[test]
fn every_spelling_of_a_path_returns_the_file() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[
        ("a_1+b~rc1.deb", "plus"),
        ("a_1 b~rc1.deb", "space"),
        ("dists/stable/InRelease", "index"),
    ])?;
    for (target, expected) in [
        ("/a_1+b~rc1.deb", "plus"),
        ("/a_1%2bb%7erc1.deb", "plus"),
        ("/a_1%2Bb%7Erc1.deb", "plus"),
        ("/./a_1+b~rc1.deb", "plus"),
        ("/a_1%20b~rc1.deb", "space"),
        ("//dists/stable//InRelease", "index"),
    ] {
        let response = cluster.get(0, target)?;
        assert_eq!(
            (response.status, response.get_text().as_str()),
            (200, expected),
            "{target}"
        );
    }
    Ok(())
}

#[test]
fn many_ranges_are_multipart_in_request_order_and_too_many_get_200() -> Result<()> {
    const PATH: &str = "/primary.xml.zck";
    const SIZE: u64 = 2_560_000;
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file(PATH, 1, SIZE)?;
    let format_ranges = |ranges: &[(u64, u64)]| {
        format!(
            "bytes={}",
            Vec::from_iter(ranges.iter().map(|(first, last)| format!("{first}-{last}"))).join(",")
        )
    };
    let ranges = Vec::from_iter((0..256).map(|index| {
        let first = index * 77 % 256 * 10_000;
        (first, first + index * 30)
    }));
    for mut client in connect_all(&cluster)? {
        let response = client.get(PATH, &[("Range", &format_ranges(&ranges))])?;
        assert_eq!(response.status, 206);
        let content_type = response.get_header("content-type").unwrap();
        let boundary = content_type
            .strip_prefix("multipart/byteranges; boundary=")
            .expect(content_type);
        assert!(!boundary.is_empty() && boundary.bytes().all(|byte| byte.is_ascii_alphanumeric()));
        let mut remainder = response.body.as_slice();
        for (first, last) in &ranges {
            let head_length = remainder
                .windows(4)
                .position(|bytes| bytes == b"\r\n\r\n")
                .context("part has no head")?
                + 4;
            let head = str::from_utf8(remainder.split_off(..head_length).unwrap())?;
            assert!(
                head.trim_start().starts_with(&format!("--{boundary}\r\n")),
                "{head}"
            );
            assert!(
                head.contains(&format!("Content-Range: bytes {first}-{last}/{SIZE}\r\n")),
                "{head}"
            );
            let expected =
                Content::new(PATH, 1).generate_bytes(*first, (last - first + 1) as usize);
            remainder = remainder
                .strip_prefix(expected.as_slice())
                .context("part has wrong content")?;
        }
        assert_eq!(
            str::from_utf8(remainder)?,
            format!("\r\n--{boundary}--\r\n")
        );

        let excess_ranges = Vec::from_iter((0..1100).map(|index| (index * 2, index * 2)));
        assert_whole_file(
            &client.get(PATH, &[("Range", &format_ranges(&excess_ranges))])?,
            PATH,
            1,
            SIZE,
        );
    }
    Ok(())
}

#[test]
fn if_range_gives_206_only_on_an_exact_match() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/a.deb", 1, 5000)?;
    let old = cluster.get(0, "/a.deb")?;
    cluster.publish_seeded_file("/a.deb", 2, 5000)?;
    let new = cluster.get(0, "/a.deb")?;
    let mut client = cluster.connect(0, Mode::Sha1)?;
    let mut resume_download = |validator: &str| {
        client.get(
            "/a.deb",
            &[("Range", "bytes=1000-"), ("If-Range", validator)],
        )
    };
    let weak_etag = format!("W/{}", get_validators(&new)[0]);
    for validator in get_validators(&old)
        .into_iter()
        .chain([&weak_etag, "Fri, 01 Jan 2100 00:00:00 GMT"])
    {
        assert_whole_file(&resume_download(validator)?, "/a.deb", 2, 5000);
    }
    for validator in get_validators(&new) {
        let response = resume_download(validator)?;
        assert_eq!(response.status, 206);
        assert_eq!(
            response.get_header("content-range"),
            Some("bytes 1000-4999/5000")
        );
        assert_eq!(response.body, new.body[1000..]);
    }
    Ok(())
}

#[test]
fn a_range_at_the_end_gets_416_and_the_connection_stays_usable() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/InRelease", 1, 3590)?;
    for mut client in connect_all(&cluster)? {
        let response = client.get("/InRelease", &[("Range", "bytes=3590-")])?;
        assert_eq!(
            (response.status, response.get_header("content-range")),
            (416, Some("bytes */3590"))
        );
        assert_whole_file(&client.get("/InRelease", &[])?, "/InRelease", 1, 3590);
    }
    Ok(())
}

#[test]
fn validators_of_a_withdrawn_version_get_the_restored_bytes() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_seeded_file("/InRelease", 1, 3590)?;
    let generation = cluster.get_generation()?;
    cluster.publish_seeded_file("/InRelease", 2, 3590)?;
    let mut client = cluster.connect(0, Mode::Sha1)?;
    let withdrawn = client.get("/InRelease", &[])?;
    cluster
        .create_admin_command("rollback")
        .arg(generation.to_string())
        .run_checked()?;
    let restored = client.get("/InRelease", &[])?;
    let ([old_etag, old_date], [new_etag, new_date]) =
        (get_validators(&withdrawn), get_validators(&restored));
    for headers in [
        &[("If-Modified-Since", old_date)][..],
        &[("If-None-Match", old_etag)],
        &[("If-None-Match", old_etag), ("If-Modified-Since", new_date)],
    ] {
        assert_whole_file(&client.get("/InRelease", headers)?, "/InRelease", 1, 3590);
    }
    for headers in [
        &[("If-Modified-Since", new_date)][..],
        &[("If-None-Match", new_etag), ("If-Modified-Since", old_date)],
    ] {
        assert_eq!(client.get("/InRelease", headers)?.status, 304);
    }
    Ok(())
}

#[test]
fn compressed_files_have_no_content_encoding() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/primary.xml.gz", 1, 40_000)?;
    let response = cluster.connect(0, Mode::Sha1)?.get(
        "/primary.xml.gz",
        &[
            ("User-Agent", "curl/8"),
            ("Accept", "*/*"),
            ("Accept-Encoding", "gzip"),
        ],
    )?;
    assert_whole_file(&response, "/primary.xml.gz", 1, 40_000);
    assert_eq!(response.get_header("content-encoding"), None);
    Ok(())
}

#[test]
fn symlinks_switch_with_the_publish_and_never_leave_the_tree() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let parent = cluster.create_directory()?;
    let tree = parent.join("tree");
    write_file(&parent, "secret", 1, 100)?;
    write_file(&tree.join("v1"), "a.iso", 1, 100)?;
    write_file(&tree.join("v2"), "a.iso", 2, 100)?;
    symlink("..", tree.join("parent"))?;
    symlink("../secret", tree.join("relative"))?;
    symlink(parent.join("secret"), tree.join("absolute"))?;
    let mut client = cluster.connect(0, Mode::Sha1)?;
    let mut date = String::from("Thu, 01 Jan 1970 00:00:00 GMT");
    for version in [1, 2, 1] {
        symlink(format!("v{version}"), tree.join("latest"))?;
        cluster.publish_directory(&tree)?;
        let response = client.get("/latest/a.iso", &[("If-Modified-Since", &date)])?;
        assert_whole_file(&response, "a.iso", version, 100);
        date = get_validators(&response)[1].into();
        for target in ["/parent/secret", "/relative", "/absolute"] {
            assert_eq!(client.get(target, &[])?.status, 404, "{target}");
        }
        fs::remove_file(tree.join("latest"))?;
    }
    Ok(())
}

#[test]
fn a_thousand_clients_of_an_uncached_image_cause_one_fill() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let options: LoadOptions =
        "--packages 0 --indexes 0 --image-size 5MB --clients 1000 --downloads 1000 --duration 1h --timeout 2m".parse()?;
    cluster.publish_corpus(&options.corpus, 1)?;
    let report = LoadGenerator::start(&cluster.get_target(), &options)?.wait_for_report()?;
    assert_eq!(report.count_downloads(Outcome::Complete), 1000, "{report}");
    let copy_count = cluster.read_metrics()?.sum(FILL_BYTES) / options.corpus.image_size as f64;
    assert!((1.0..1.05).contains(&copy_count), "{copy_count} copies");
    Ok(())
}

#[test]
fn clients_receive_data_before_the_fill_is_complete() -> Result<()> {
    const SIZE: u64 = 256 << 20;
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/image.iso", 1, SIZE)?;
    let mut clients = (0..10)
        .map(|_| cluster.connect(0, Mode::Sha1))
        .collect::<Result<Vec<_>>>()?;
    clients
        .iter_mut()
        .try_for_each(|client| client.send_request("GET", "/image.iso", &[]))?;
    for client in &mut clients {
        assert_eq!(client.read_head()?.status, 200);
        assert_eq!(
            identify_version("/image.iso", 0, &client.read_bytes(100_000)?)?,
            1
        );
    }
    assert!(cluster.read_metrics()?.sum(FILL_BYTES) < SIZE as f64 / 2.0);
    Ok(())
}

#[test]
fn a_replaced_image_completes_on_its_version() -> Result<()> {
    const SIZE: u64 = 48 << 20;
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_seeded_file("/image.iso", 1, SIZE)?;
    let mut clients = connect_all(&cluster)?;
    for client in &mut clients {
        client.send_request("GET", "/image.iso", &[])?;
        assert_eq!(client.read_head()?.get_body_length()?, SIZE);
    }
    cluster.publish_seeded_file("/image.iso", 2, 1000)?;
    for client in &mut clients {
        assert_eq!(
            identify_version("/image.iso", 0, &client.read_bytes(SIZE)?)?,
            1
        );
        assert_whole_file(&client.get("/image.iso", &[])?, "/image.iso", 2, 1000);
    }
    Ok(())
}

#[test]
fn all_origins_give_a_version_the_same_validators() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_seeded_file("/image.iso", 1, 1000)?;
    let expected = cluster.get(0, "/image.iso")?;
    // Whichever origin answered first, another one answers while it is down.
    for origin in &cluster.origins {
        origin.kill()?;
        cluster.wait_until_serving(0)?;
        assert_eq!(
            get_validators(&cluster.get(0, "/image.iso")?),
            get_validators(&expected)
        );
        origin.restart()?;
    }
    Ok(())
}

#[test]
fn a_5_gib_image_has_exact_lengths_offsets_and_bytes() -> Result<()> {
    const SIZE: u64 = 5 << 30;
    let cluster =
        Cluster::start_with(ClusterOptions::new(1, 1).with_edge_setting("cache.disk_size=512MiB"))?;
    // A sparse file, with seeded content at the start of every 16 MiB.
    const STRIDE: usize = 16 << 20;
    let generate_marker = |offset| Content::new("/dvd.iso", 1).generate_bytes(offset, 4096);
    let tree = cluster.create_directory()?;
    let file = fs::File::create(tree.join("dvd.iso"))?;
    file.set_len(SIZE)?;
    (0..SIZE)
        .step_by(STRIDE)
        .try_for_each(|offset| file.write_all_at(&generate_marker(offset), offset))?;
    cluster.publish_directory(&tree)?;

    let (mut actual, mut expected) = (vec![0; STRIDE], vec![0; STRIDE]);
    for (first, headers, status, content_range) in [
        (0, &[][..], 200, None),
        (
            1 << 32,
            &[("Range", "bytes=4294967296-")],
            206,
            Some("bytes 4294967296-5368709119/5368709120"),
        ),
    ] {
        let mut client = cluster.connect(0, Mode::Sha1)?;
        client.send_request("GET", "/dvd.iso", headers)?;
        let head = client.read_head()?;
        assert_eq!(
            (head.status, head.get_header("content-range")),
            (status, content_range)
        );
        assert_eq!(head.get_body_length()?, SIZE - first);
        for offset in (first..SIZE).step_by(STRIDE) {
            client.stream.read_exact(&mut actual)?;
            expected[..4096].copy_from_slice(&generate_marker(offset));
            assert!(actual == expected, "wrong content after offset {offset}");
        }
    }
    Ok(())
}
