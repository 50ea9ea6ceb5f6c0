//! Searches all that a real edge receives and keeps for the secrets of live connections.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    net::Ipv4Addr,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::FileExt,
    },
    path::Path,
    process::Command,
    sync::Arc,
};

use aegis::aegis128l::Aegis128L;
use aho_corasick::AhoCorasick;
use anyhow::{Context, Result};
use aws_lc_rs::{hmac, tls_prf};
use bytes::BytesMut;
use openssl::{pkey::PKey, ssl::SslRef};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use splitkey::config::load_config;
use splitkey_edge::config::EdgeConfig;
use splitkey_harness::{
    Client, Cluster, ClusterOptions, Content, Mode, Node, RunCommand, wait_until,
};
use splitkey_link::{
    ClientStream, Credentials, Endpoint, Protocol, RelayStream, Role, ServerStream,
    digest::MANIFEST_ALPN,
};
use splitkey_origin::config::OriginConfig;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_util::io::InspectReader;

/// Any aligned part of a secret with this length counts as a finding.
const FRAGMENT_LENGTH: usize = 16;
const REQUEST_HEADER_VALUE: &str = "only-the-origin-reads-this-header";
const SIZE: u64 = 16 << 20;

/// The plaintext of each direction of each connection between the edge and the origin.
type Transcripts = Arc<Mutex<Vec<Vec<u8>>>>;

#[derive(Default)]
struct Secrets {
    names: Vec<String>,
    patterns: Vec<Vec<u8>>,
}

impl Secrets {
    fn add(&mut self, name: &str, value: &[u8]) {
        for fragment in value.chunks_exact(FRAGMENT_LENGTH) {
            let apply_pad = |pad: u8| fragment.iter().map(|byte| byte ^ pad).collect();
            let debug_text = format!("{fragment:?}");
            self.patterns.extend([
                fragment.into(),
                // Big integers are little-endian in memory.
                fragment.iter().rev().copied().collect(),
                // HMAC's inner and outer key blocks.
                apply_pad(0x36),
                apply_pad(0x5c),
                hex::encode(fragment).into(),
                hex::encode_upper(fragment).into(),
                debug_text.trim_matches(['[', ']']).into(),
            ]);
        }
        self.names.resize(self.patterns.len(), name.into());
    }

    fn add_private_key(&mut self, name: &str, path: &Path) -> Result<()> {
        let pem = fs::read_to_string(path)?;
        let key = PKey::private_key_from_pem(pem.as_bytes())?;
        if let Ok(rsa) = key.rsa() {
            for number in [Some(rsa.d()), rsa.p(), rsa.q()].into_iter().flatten() {
                self.add(name, &number.to_vec());
            }
        } else {
            self.add(name, &key.ec_key()?.private_key().to_vec());
        }
        self.add(name, pem.lines().nth(2).context("short PEM")?.as_bytes());
        Ok(())
    }

    /// Adds the secrets of a key log and the keys derived from them.
    fn add_session(
        &mut self,
        name: &str,
        session: &SslRef,
        key_log: &[String],
        mac_key_length: usize,
    ) -> Result<()> {
        assert!(!key_log.is_empty());
        for line in key_log {
            let [label, client_random, secret] = line.split(' ').collect::<Vec<_>>()[..] else {
                panic!("malformed key log line {line}");
            };
            let secret = hex::decode(secret)?;
            self.add(&format!("{name} {label}"), &secret);
            if label == "CLIENT_RANDOM" {
                let mut seed = vec![0; 32];
                session.server_random(&mut seed);
                seed.extend(hex::decode(client_random)?);
                let master_secret = tls_prf::Secret::new(&tls_prf::P_SHA256, &secret)?;
                let key_block =
                    master_secret.derive(b"key expansion", &seed, 2 * mac_key_length + 32)?;
                let mut keys = key_block.as_ref();
                for (label, length) in [
                    ("client MAC key", mac_key_length),
                    ("server MAC key", mac_key_length),
                    ("client write key", 16),
                    ("server write key", 16),
                ] {
                    self.add(
                        &format!("{name} {label}"),
                        keys.split_off(..length).unwrap(),
                    );
                }
            } else {
                // HKDF-Expand-Label(secret, "key", "", 16) of RFC 8446.
                let key = hmac::sign(
                    &hmac::Key::new(hmac::HMAC_SHA256, &secret),
                    b"\0\x10\x09tls13 key\0\x01",
                );
                self.add(&format!("{name} {label} key"), &key.as_ref()[..16]);
            }
        }
        Ok(())
    }

    fn search(&self, haystacks: &[Vec<u8>]) -> BTreeSet<&str> {
        let automaton = AhoCorasick::new(&self.patterns).unwrap();
        let matches = haystacks
            .iter()
            .flat_map(|haystack| automaton.find_overlapping_iter(haystack));
        matches.map(|found| &*self.names[found.pattern()]).collect()
    }
}

/// Returns the process's writable mappings, without their all-zero pages.
fn read_memory(pid: u32) -> Result<Vec<Vec<u8>>> {
    let memory = File::open(format!("/proc/{pid}/mem"))?;
    let mut mappings = Vec::new();
    for line in fs::read_to_string(format!("/proc/{pid}/maps"))?.lines() {
        let fields: Vec<_> = line.split([' ', '-']).collect();
        if fields[2].starts_with("rw") {
            let addresses =
                u64::from_str_radix(fields[0], 16)?..u64::from_str_radix(fields[1], 16)?;
            let (mut page, mut bytes) = ([0; 4096], Vec::new());
            for address in addresses.step_by(page.len()) {
                if memory.read_exact_at(&mut page, address).is_ok() && page != [0; 4096] {
                    bytes.extend_from_slice(&page);
                }
            }
            mappings.push(bytes);
        }
    }
    Ok(mappings)
}

fn read_files(path: &Path) -> Vec<Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .flat_map(|entry| read_files(&entry.path()))
            .collect(),
        Err(_) => fs::read(path).into_iter().collect(),
    }
}

/// Terminates the edge's TLS with the origin's credential, and connects onward with the edge's.
async fn record_connections(
    listener: TcpListener,
    origin: Endpoint,
    credentials: [Credentials; 2],
    transcripts: Transcripts,
) {
    while let Ok((socket, _)) = listener.accept().await {
        let ([origin_credentials, edge_credentials], origin, transcripts) =
            (credentials.clone(), origin.clone(), transcripts.clone());
        tokio::spawn(async move {
            let (protocol, _, edge_stream) = origin_credentials.accept(socket).await?;
            let origin_stream = edge_credentials
                .connect(&origin, Role::Origin, protocol)
                .await?;
            if protocol == Protocol::Fill {
                return record_fills(edge_stream, origin_stream, &transcripts).await;
            }
            if protocol == Protocol::Relay {
                let streams = [
                    RelayStream::from_server(edge_stream)?,
                    RelayStream::from_client(origin_stream)?,
                ];
                std::thread::spawn(move || record_link(streams, &transcripts));
                return Ok(());
            }
            let (edge_reader, edge_writer) = tokio::io::split(edge_stream);
            let (origin_reader, origin_writer) = tokio::io::split(origin_stream);
            tokio::try_join!(
                record_bytes(edge_reader, origin_writer, &transcripts),
                record_bytes(origin_reader, edge_writer, &transcripts),
            )?;
            Ok(())
        });
    }
}

/// Opens each side's records, in TLS or sealed, and encrypts them for the other side.
fn record_link(mut streams: [RelayStream; 2], transcripts: &Transcripts) -> io::Result<()> {
    let first_index = {
        let mut transcripts = transcripts.lock();
        transcripts.extend([Vec::new(), Vec::new()]);
        transcripts.len() - 2
    };
    let mut scratch = vec![0; 64 << 10];
    loop {
        for side in 0..2 {
            let mut input = BytesMut::new();
            streams[side].receive(&mut scratch, &mut input)?;
            transcripts.lock()[first_index + side].extend_from_slice(&input);
            streams[1 - side].enqueue(&input)?;
            streams[1 - side].flush()?;
        }
        let mut entries = streams.each_ref().map(|stream| {
            let mut flags = PollFlags::IN;
            flags.set(PollFlags::OUT, stream.unsent_length() > 0);
            PollFd::new(stream, flags)
        });
        rustix::io::retry_on_intr(|| poll(&mut entries, None))?;
    }
}

/// Opens the origin's frames and seals them for the edge, as docs/protocol.md specifies.
async fn record_fills(
    edge: ServerStream,
    origin: ClientStream,
    transcripts: &Transcripts,
) -> Result<()> {
    const LABEL: &[u8] = b"EXPORTER-splitkey-fill-responses";
    let [edge_key, origin_key] = [
        (edge.get_ref().1).export_keying_material([0; 16], LABEL, None)?,
        (origin.get_ref().1).export_keying_material([0; 16], LABEL, None)?,
    ];
    let clone_socket =
        |socket: BorrowedFd| TcpStream::from_std(socket.try_clone_to_owned()?.into());
    let mut writer = clone_socket(edge.get_ref().0.as_fd())?;
    let mut reader = clone_socket(origin.get_ref().0.as_fd())?;
    let forward_frames = async {
        for nonce in (0..).map(u128::to_be_bytes) {
            let header = reader.read_u64().await?;
            let (mut payload, mut tag) = (vec![0; header as usize % (1 << 24)], [0; 32]);
            reader.read_exact(&mut payload).await?;
            reader.read_exact(&mut tag).await?;
            let header = header.to_be_bytes();
            Aegis128L::new(&origin_key, &nonce).decrypt_in_place(&mut payload, &tag, &header)?;
            transcripts.lock().push(payload.clone());
            tag = Aegis128L::new(&edge_key, &nonce).encrypt_in_place(&mut payload, &header);
            writer
                .write_all(&[&header[..], &payload, &tag].concat())
                .await?;
        }
        Ok(())
    };
    tokio::select! {
        result = record_bytes(edge, origin, transcripts) => Ok(result.map(drop)?),
        result = forward_frames => result,
    }
}

async fn record_bytes(
    reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    transcripts: &Transcripts,
) -> io::Result<u64> {
    let index = {
        let mut transcripts = transcripts.lock();
        transcripts.push(Vec::new());
        transcripts.len() - 1
    };
    let mut reader = InspectReader::new(reader, |bytes| {
        transcripts.lock()[index].extend_from_slice(bytes)
    });
    tokio::io::copy(&mut reader, &mut writer).await
}

#[test]
fn edge_holds_the_encryption_key_and_no_other_secret_in_any_mode() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/image", 1, SIZE)?;
    let edge = &cluster.edges[0];
    let edge_config: EdgeConfig = load_config(&edge.config)?;
    let origin_config: OriginConfig = load_config(&cluster.origins[0].config)?;

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
    let origin = edge_config.origins[0].clone();
    let recorder = Endpoint {
        address: listener.local_addr()?.to_string(),
        ..origin.clone()
    };
    let credentials = [
        Credentials::load(&origin_config.credentials)?,
        Credentials::load(&edge_config.credentials)?,
    ];
    let transcripts = Transcripts::default();
    runtime.spawn(record_connections(
        listener,
        origin,
        credentials,
        transcripts.clone(),
    ));
    edge.kill()?;
    edge.set_config("origins", toml::Value::try_from([recorder])?)?;
    edge.start_command(
        Command::new(&cluster.binary)
            .args(["edge", "--config"])
            .arg(&edge.config)
            .env("SPLITKEY_LOG", "trace"),
    )?;
    edge.wait_until_ready()?;

    let mut secrets = Secrets::default();
    secrets.add(
        "content",
        &Content::new("/image", 1).generate_bytes(1000, FRAGMENT_LENGTH),
    );
    secrets.add("request", REQUEST_HEADER_VALUE.as_bytes());
    secrets.add_private_key("origin link key", &origin_config.credentials.private_key)?;
    for (index, files) in origin_config.tls.certificates.iter().enumerate() {
        secrets.add_private_key(&format!("site key {index}"), &files.private_key)?;
    }
    let sessions = [
        (
            "ECDSA SHA-1",
            Some("ECDHE-ECDSA-AES128-SHA"),
            20,
            "http/1.1",
        ),
        (
            "ECDSA SHA-256",
            Some("ECDHE-ECDSA-AES128-SHA256"),
            32,
            "http/1.1",
        ),
        ("RSA SHA-1", Some("ECDHE-RSA-AES128-SHA"), 20, "http/1.1"),
        (
            "RSA SHA-256",
            Some("ECDHE-RSA-AES128-SHA256"),
            32,
            "http/1.1",
        ),
        (
            "passthrough TLS 1.2",
            Some("ECDHE-RSA-AES128-GCM-SHA256"),
            0,
            "http/1.1",
        ),
        ("passthrough TLS 1.3", None, 0, "http/1.1"),
        ("digest", None, 0, MANIFEST_ALPN),
    ];
    let (mut clients, mut expected) = (Vec::new(), vec!["content".to_owned()]);
    for (name, suite, mac_key_length, alpn) in sessions {
        let mode = suite.map_or(Mode::Tls13, |_| Mode::Sha1);
        let mut context = mode.create_context_builder(&cluster.ca_certificate)?;
        if let Some(suite) = suite {
            context.set_cipher_list(suite)?;
            context.set_max_proto_version(Some(openssl::ssl::SslVersion::TLS1_2))?;
        }
        context.set_alpn_protos(&[&[alpn.len() as u8], alpn.as_bytes()].concat())?;
        let (sender, key_log) = std::sync::mpsc::channel();
        context.set_keylog_callback(move |_, line| drop(sender.send(line.to_owned())));
        let mut client =
            Client::connect(cluster.addresses[0], &cluster.hostname, &context.build())?;
        let response = client.get("/image", &[("Cookie", REQUEST_HEADER_VALUE)])?;
        assert_eq!(response.status, 200);
        assert_eq!(response.body.len() as u64 == SIZE, alpn != MANIFEST_ALPN);
        // This response stays in progress during the search.
        client.send_request("GET", "/image", &[])?;
        client.read_head()?;
        secrets.add_session(
            name,
            client.get_session(),
            &key_log.try_iter().collect::<Vec<_>>(),
            mac_key_length,
        )?;
        expected.extend((mac_key_length > 0).then(|| format!("{name} server write key")));
        clients.push(client);
    }
    Command::new(&cluster.binary)
        .args(["get", &cluster.get_url(0, "/image"), "--cacert"])
        .arg(&cluster.ca_certificate)
        .current_dir(cluster.create_directory()?)
        .run_checked()?;
    wait_until("the edge has written the content to disk", || {
        !secrets.search(&read_files(&edge.data_directory)).is_empty()
    })?;
    edge.pause_and_wait()?;

    let expected: BTreeSet<_> = expected.iter().map(String::as_str).collect();
    assert_eq!(
        secrets.search(&transcripts.lock()),
        expected,
        "link traffic"
    );
    assert_eq!(
        secrets.search(&read_memory(edge.get_process().pid)?),
        expected,
        "memory"
    );
    let edge_directory = edge.config.parent().context("no configuration directory")?;
    let files = [edge_directory, &edge.data_directory]
        .map(read_files)
        .concat();
    assert_eq!(secrets.search(&files), ["content"].into(), "disk");
    let log = fs::read(
        cluster
            .group
            .directory
            .join(format!("{}-restarted.log", edge.name)),
    )?;
    assert!(!log.is_empty());
    assert_eq!(secrets.search(&[log]), [].into(), "log");

    // The same search finds the other secrets where they belong.
    let found_at_origin = secrets.search(&read_memory(cluster.origins[0].get_process().pid)?);
    for name in [
        "site key 0",
        "site key 1",
        "origin link key",
        "RSA SHA-1 client write key",
        "digest SERVER_TRAFFIC_SECRET_0 key",
    ] {
        assert!(
            found_at_origin.contains(name),
            "{name} is not in {found_at_origin:?}"
        );
    }
    Ok(())
}

#[test]
fn takeover_puts_the_server_mac_key_only_in_the_memory_of_origins() -> Result<()> {
    check_keys_after_takeover("1 MiB")
}

/// The connection is kept alive, so its descriptor is open.
#[test]
fn open_descriptor_puts_the_server_mac_key_only_in_the_memory_of_origins() -> Result<()> {
    check_keys_after_takeover("1 GiB")
}

fn check_keys_after_takeover(min_takeover_size: &str) -> Result<()> {
    const IMAGE_SIZE: u64 = 3 * SIZE;
    let options = ClusterOptions::new(3, 1)
        .with_origin_setting(&format!(
            "tagging.min_takeover_size=\"{min_takeover_size}\""
        ))
        .with_origin_setting("tagging.max_lookahead=\"4 MiB\"")
        .with_origin_setting("tagging.outage_reserve=0s");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    let mut context = Mode::Sha256.create_context_builder(&cluster.ca_certificate)?;
    let (sender, key_log) = std::sync::mpsc::channel();
    context.set_keylog_callback(move |_, line| drop(sender.send(line.to_owned())));
    let mut client = Client::connect(cluster.addresses[0], &cluster.hostname, &context.build())?;
    client.send_request("GET", "/image", &[])?;
    client.read_head()?;
    let mut secrets = Secrets::default();
    secrets.add_session(
        "the",
        client.get_session(),
        &Vec::from_iter(key_log.try_iter()),
        32,
    )?;

    let exceeds = |origin: &Node, name, value| {
        origin
            .read_metrics()
            .is_ok_and(|metrics| metrics.sum(name) > value)
    };
    wait_until("every origin holds the descriptor", || {
        (cluster.origins.iter()).all(|origin| exceeds(origin, "splitkey_origin_descriptors", 0.0))
    })?;
    let (homes, holders): (Vec<_>, Vec<_>) = (cluster.origins.iter())
        .partition(|origin| exceeds(origin, "splitkey_origin_tagged_bytes_total", 2e5));
    homes[0].kill()?;
    client.read_bytes(SIZE)?;
    assert!((holders.iter()).any(|holder| exceeds(holder, "splitkey_origin_takeovers_total", 0.0)));

    let edge = &cluster.edges[0];
    edge.pause_and_wait()?;
    let search_memory =
        |node: &Node| anyhow::Ok(secrets.search(&read_memory(node.get_process().pid)?));
    assert_eq!(search_memory(edge)?, ["the server write key"].into());
    for holder in holders {
        assert_eq!(search_memory(holder)?, ["the server MAC key"].into());
    }
    // It has every node's data directory and log.
    let files = read_files(&cluster.state_directory);
    assert_eq!(secrets.search(&files), [].into());
    Ok(())
}
