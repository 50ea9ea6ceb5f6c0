use std::{collections::HashSet, fs, io::Write, path::Path};

use openssl::ssl::{SslConnector, SslConnectorBuilder, SslMethod, SslStream, SslVersion};
use openssl::symm::{Cipher, Crypter, Mode::Decrypt};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use splitkey_crypto::MasterSecret;
use splitkey_link::digest::MANIFEST_ALPN;
use splitkey_record::{ContentType, MacAlgorithm};
use tempfile::TempDir;

use super::{reader::tests::seal_records_with_keys, session::Buffers, *};

struct Authority {
    root: CertifiedIssuer<'static, KeyPair>,
    directory: TempDir,
}

fn create_ca_parameters(name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters
}

impl Authority {
    fn new() -> Self {
        let root = CertifiedIssuer::self_signed(
            create_ca_parameters("root"),
            KeyPair::generate().unwrap(),
        )
        .unwrap();
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("root.pem"), root.pem()).unwrap();
        Self { root, directory }
    }

    /// Each certificate has its own intermediate, so that a wrong chain fails verification.
    fn issue(&self, host_name: &str, key_type: KeyType) -> CertificateFiles {
        let name = format!("{host_name}-{key_type:?}");
        let intermediate = CertifiedIssuer::signed_by(
            create_ca_parameters(&name),
            KeyPair::generate().unwrap(),
            &self.root,
        )
        .unwrap();
        let key = KeyPair::generate_for(match key_type {
            KeyType::Ecdsa => &rcgen::PKCS_ECDSA_P256_SHA256,
            KeyType::Rsa => &rcgen::PKCS_RSA_SHA256,
        })
        .unwrap();
        let leaf = CertificateParams::new([host_name.into()])
            .unwrap()
            .signed_by(&key, &intermediate)
            .unwrap();
        let files = CertificateFiles {
            certificate_chain: self.directory.path().join(format!("{name}.crt")),
            private_key: self.directory.path().join(format!("{name}.key")),
        };
        fs::write(
            &files.certificate_chain,
            leaf.pem() + "\n" + &intermediate.pem(),
        )
        .unwrap();
        fs::write(&files.private_key, key.serialize_pem()).unwrap();
        files
    }

    /// The client verifies the chain and `host_name`.
    fn create_client(
        &self,
        host_name: &str,
        configure: impl FnOnce(&mut SslConnectorBuilder),
    ) -> SslStream<Buffers> {
        let mut builder = SslConnector::builder(SslMethod::tls_client()).unwrap();
        builder
            .set_ca_file(self.directory.path().join("root.pem"))
            .unwrap();
        configure(&mut builder);
        let ssl = builder
            .build()
            .configure()
            .unwrap()
            .into_ssl(host_name)
            .unwrap();
        SslStream::new(ssl, Buffers::default()).unwrap()
    }

    fn connect(
        &self,
        certificates: &SiteCertificates,
        host_name: &str,
        configure: impl FnOnce(&mut SslConnectorBuilder),
    ) -> Result<(SslStream<Buffers>, Established), String> {
        let mut client = self.create_client(host_name, configure);
        let mut handshake = Handshake::new(certificates);
        loop {
            let _ = client.connect();
            let (output, progress) = handshake.advance(&take_output(&mut client));
            client.get_mut().input.extend(output);
            handshake = match progress {
                HandshakeProgress::Incomplete(handshake) => handshake,
                HandshakeProgress::Failed(error) => return Err(error),
                HandshakeProgress::Complete(established) => {
                    client.connect().unwrap();
                    return Ok((client, established));
                }
            };
        }
    }
}

fn take_output(client: &mut SslStream<Buffers>) -> Vec<u8> {
    std::mem::take(&mut client.get_mut().output)
}

fn exchange_hellos(client: &mut SslStream<Buffers>, certificates: &SiteCertificates) -> Handshake {
    client.connect().unwrap_err();
    let (output, progress) = Handshake::new(certificates).advance(&take_output(client));
    client.get_mut().input.extend(output);
    let HandshakeProgress::Incomplete(handshake) = progress else {
        panic!("expected an incomplete handshake");
    };
    handshake
}

fn load(files: &[CertificateFiles]) -> anyhow::Result<SiteCertificates> {
    SiteCertificates::load(&TlsConfig {
        certificates: files.to_vec(),
        ..TlsConfig::default()
    })
}

fn offer_suites(suites: &str) -> impl FnOnce(&mut SslConnectorBuilder) {
    |builder| builder.set_cipher_list(suites).unwrap()
}

fn describe(established: Established) -> (Mode, Option<MacAlgorithm>) {
    match established {
        Established::Split(_, tagger, _) => (Mode::Split, Some(tagger.algorithm())),
        Established::Ordinary(_, mode) => (mode, None),
    }
}

#[test]
fn host_name_and_offer_select_the_certificate_and_mode() {
    let authority = Authority::new();
    let certificates = load(&[
        authority.issue("a.test", KeyType::Ecdsa),
        authority.issue("x.b.test", KeyType::Ecdsa),
        authority.issue("*.b.test", KeyType::Rsa),
    ])
    .unwrap();
    let split = |algorithm| (Mode::Split, Some(algorithm));
    for (host_name, suites, expected) in [
        ("a.test", "DEFAULT", split(MacAlgorithm::Sha256)),
        ("a.test", "ECDHE-RSA-AES128-SHA", (Mode::Passthrough, None)),
        (
            "X.B.test",
            "ECDHE-ECDSA-AES128-SHA",
            split(MacAlgorithm::Sha1),
        ),
        (
            "x.b.test",
            "ECDHE-RSA-AES128-SHA",
            split(MacAlgorithm::Sha1),
        ),
        ("y.b.test", "DEFAULT", split(MacAlgorithm::Sha256)),
        ("y.b.test", "AESGCM", (Mode::Passthrough, None)),
    ] {
        let (_, established) = authority
            .connect(&certificates, host_name, offer_suites(suites))
            .unwrap();
        assert_eq!(describe(established), expected, "{host_name} {suites}");
    }
    let get_mode = |configure: &dyn Fn(&mut SslConnectorBuilder)| {
        authority
            .connect(&certificates, "a.test", configure)
            .map(|(_, established)| describe(established).0)
    };
    let manifest_alpn = [&[MANIFEST_ALPN.len() as u8], MANIFEST_ALPN.as_bytes()].concat();
    assert_eq!(
        get_mode(&|builder| builder.set_alpn_protos(&manifest_alpn).unwrap()),
        Ok(Mode::Digest)
    );
    assert_eq!(
        get_mode(&|builder| builder.set_alpn_protos(b"\x02h2\x08http/1.1").unwrap()),
        Ok(Mode::Split)
    );
    assert!(get_mode(&|builder| builder.set_alpn_protos(b"\x02h2").unwrap()).is_err());
    assert_eq!(
        get_mode(&|builder| builder
            .set_min_proto_version(Some(SslVersion::TLS1_3))
            .unwrap()),
        Ok(Mode::Passthrough)
    );
}

#[test]
fn prefer_sha1_selects_it_only_for_clients_that_offer_it() {
    let authority = Authority::new();
    // rustls answers with the first certificate, and OpenSSL with the second.
    let config = TlsConfig {
        certificates: vec![
            authority.issue("a.test", KeyType::Ecdsa),
            authority.issue("b.test", KeyType::Rsa),
        ],
        prefer_sha1: true,
        ..TlsConfig::default()
    };
    let certificates = SiteCertificates::load(&config).unwrap();
    for host_name in ["a.test", "b.test"] {
        for (suites, expected) in [
            ("DEFAULT", MacAlgorithm::Sha1),
            ("DEFAULT:!SHA1", MacAlgorithm::Sha256),
        ] {
            let (_, established) =
                (authority.connect(&certificates, host_name, offer_suites(suites))).unwrap();
            assert_eq!(
                describe(established),
                (Mode::Split, Some(expected)),
                "{host_name} {suites}"
            );
        }
    }
}

#[test]
fn client_that_cannot_use_split_mode_gets_passthrough() {
    let authority = Authority::new();
    let [ecdsa, rsa] =
        [KeyType::Ecdsa, KeyType::Rsa].map(|key_type| authority.issue("a.test", key_type));
    let both = load(&[ecdsa.clone(), rsa.clone()]).unwrap();
    let [ecdsa, rsa] = [ecdsa, rsa].map(|files| load(&[files]).unwrap());
    for (certificates, groups, expected_mode) in [
        (&both, "X25519MLKEM768", Mode::Passthrough),
        (&both, "ffdhe2048", Mode::Passthrough),
        (&ecdsa, "X25519", Mode::Passthrough),
        (&ecdsa, "X25519:P-256", Mode::Split),
        (&both, "X25519", Mode::Split),
        (&both, "X448", Mode::Split),
    ] {
        let result = authority.connect(certificates, "a.test", |builder| {
            builder.set_groups_list(groups).unwrap()
        });
        assert_eq!(describe(result.unwrap().1).0, expected_mode, "{groups}");
    }
    // The only CBC suite needs RSA signatures, which the client does not accept.
    let result = authority.connect(&both, "a.test", |builder| {
        builder.set_cipher_list("ECDHE-RSA-AES128-SHA").unwrap();
        builder.set_sigalgs_list("ECDSA+SHA256").unwrap();
    });
    assert_eq!(describe(result.unwrap().1).0, Mode::Passthrough);
    for (suite, expected_mode) in [
        ("DHE-RSA-AES128-GCM-SHA256", Some(Mode::Passthrough)),
        ("DHE-RSA-AES128-SHA", Some(Mode::Passthrough)),
        ("ECDHE-RSA-AES256-SHA", Some(Mode::Passthrough)),
        ("AES128-GCM-SHA256", None),
    ] {
        let result = authority.connect(&rsa, "a.test", |builder| {
            builder.set_cipher_list(suite).unwrap();
            builder
                .set_max_proto_version(Some(SslVersion::TLS1_2))
                .unwrap();
        });
        assert_eq!(
            result.ok().map(|(_, session)| describe(session).0),
            expected_mode,
            "{suite}"
        );
    }
}

#[test]
fn reader_rejects_a_modified_or_replayed_request() {
    let authority = Authority::new();
    let certificates = load(&[authority.issue("a.test", KeyType::Ecdsa)]).unwrap();
    for is_replay in [false, true] {
        let Ok((mut client, Established::Split(mut reader, ..))) =
            authority.connect(&certificates, "a.test", |_| {})
        else {
            panic!("expected split mode");
        };
        let mut plaintext = Vec::new();
        client.write_all(b"first").unwrap();
        let mut record = take_output(&mut client);
        record
            .chunks(1)
            .for_each(|byte| reader.read(byte, &mut plaintext).unwrap());
        if !is_replay {
            client.write_all(b"second").unwrap();
            record = take_output(&mut client);
            record[5] ^= 1;
        }
        assert_eq!(
            reader.read(&record, &mut plaintext),
            Err(ReadError::BadRecordMac)
        );
        assert_eq!(plaintext, b"first");
    }
}

/// TLS False Start (RFC 7918): the request arrives together with the client's Finished message.
#[test]
fn reader_receives_the_input_that_follows_a_whole_or_fragmented_finished() {
    let authority = Authority::new();
    let files = [KeyType::Ecdsa, KeyType::Rsa].map(|key_type| authority.issue("a.test", key_type));
    let certificates = load(&files).unwrap();
    // The first suite runs on rustls and the second on OpenSSL.
    let cases = ["ECDHE-ECDSA-AES128-SHA", "ECDHE-RSA-AES128-SHA"]
        .map(|suite| [(0, 16), (1, 16), (50, 16), (0, 1), (50, 9)].map(|lengths| (suite, lengths)));
    for (suite, (late_length, fragment_length)) in cases.concat() {
        let mut client = authority.create_client("a.test", offer_suites(suite));
        let handshake = exchange_hellos(&mut client, &certificates);
        client.connect().unwrap_err();
        let (mut secret, mut client_random, mut server_random) = ([0; 48], [0; 32], [0; 32]);
        client.ssl().session().unwrap().master_key(&mut secret);
        client.ssl().client_random(&mut client_random);
        client.ssl().server_random(&mut server_random);
        let keys = MasterSecret::new(&secret).derive_key_block(&client_random, &server_random, 56);
        // Finished is the flight's last record: a header, an IV, and 48 bytes with its MAC and padding.
        let flight = take_output(&mut client);
        let (plain_records, finished) = flight.split_at(flight.len() - 69);
        let mut crypter = Crypter::new(
            Cipher::aes_128_cbc(),
            Decrypt,
            &keys[40..],
            Some(&finished[5..21]),
        )
        .unwrap();
        crypter.pad(false);
        let mut message = [0; 64];
        crypter.update(&finished[21..], &mut message).unwrap();
        let mut records = Vec::from_iter(
            message[..16]
                .chunks(fragment_length)
                .map(|fragment| (22, fragment)),
        );
        records.push((ContentType::ApplicationData as u8, b"request"));
        let records =
            seal_records_with_keys(MacAlgorithm::Sha1, &keys[..20], &keys[40..], 0, &records);
        let input = [plain_records, &records.concat()].concat();

        let (early_input, late_input) = input.split_at(input.len() - late_length);
        let (_, progress) = handshake.advance(early_input);
        let HandshakeProgress::Complete(Established::Split(mut reader, ..)) = progress else {
            panic!("expected split mode");
        };
        let mut plaintext = Vec::new();
        reader.read(late_input, &mut plaintext).unwrap();
        assert_eq!(plaintext, b"request");
    }
}

#[test]
fn every_group_and_prf_digest_completes_a_handshake() {
    let authority = Authority::new();
    let certificates = load(&[authority.issue("a.test", KeyType::Rsa)]).unwrap();
    let cases = ["X25519", "P-256", "P-384", "P-521"]
        .into_iter()
        .flat_map(|group| {
            [
                (group, SslVersion::TLS1_2, "ECDHE-RSA-AES128-SHA"),
                (group, SslVersion::TLS1_2, "ECDHE-RSA-AES256-GCM-SHA384"),
                (group, SslVersion::TLS1_2, "ECDHE-RSA-CHACHA20-POLY1305"),
                (group, SslVersion::TLS1_3, "DEFAULT"),
            ]
        });
    for (group, version, suite) in cases.chain([("X25519MLKEM768", SslVersion::TLS1_3, "DEFAULT")])
    {
        let result = authority.connect(&certificates, "a.test", |builder| {
            builder.set_groups_list(group).unwrap();
            builder.set_cipher_list(suite).unwrap();
            builder.set_min_proto_version(Some(version)).unwrap();
            builder.set_max_proto_version(Some(version)).unwrap();
        });
        assert_eq!(result.err(), None, "{group} {suite}");
    }
}

#[test]
fn each_handshake_has_its_own_ephemeral_key() {
    let authority = Authority::new();
    let certificates = load(&[authority.issue("a.test", KeyType::Ecdsa)]).unwrap();
    let public_keys = HashSet::<_>::from_iter((0..8).map(|_| {
        let (client, _) = authority.connect(&certificates, "a.test", |_| {}).unwrap();
        let key = client.ssl().peer_tmp_key().unwrap();
        assert_eq!(key.id(), openssl::pkey::Id::X25519);
        key.raw_public_key().unwrap()
    }));
    assert_eq!(public_keys.len(), 8);
}

#[test]
fn x25519_share_of_small_order_or_wrong_length_is_rejected() {
    const ILLEGAL_PARAMETER_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 47];
    let authority = Authority::new();
    let certificates = load(&[authority.issue("a.test", KeyType::Ecdsa)]).unwrap();
    let cases: [(&[u8], &[u8]); 4] = [
        (&[9; 32], &[]),
        (&[0; 32], &ILLEGAL_PARAMETER_ALERT),
        (&[9; 31], &ILLEGAL_PARAMETER_ALERT),
        (&[9; 33], &ILLEGAL_PARAMETER_ALERT),
    ];
    for (share, expected) in cases {
        let mut client = authority.create_client("a.test", |_| {});
        let handshake = exchange_hellos(&mut client, &certificates);
        let length = share.len() as u8;
        let key_exchange_header = [22, 3, 3, 0, length + 5, 16, 0, 0, length + 1, length];
        let (output, _) = handshake.advance(&[&key_exchange_header, share].concat());
        assert_eq!(output, expected, "{share:?}");
    }
}

#[test]
fn rustls_answers_only_whole_hellos_that_select_split_mode_with_ecdsa() {
    let authority = Authority::new();
    let files = [KeyType::Ecdsa, KeyType::Rsa].map(|key_type| authority.issue("a.test", key_type));
    let certificates = load(&files).unwrap();
    for (suites, groups, is_expected) in [
        ("DEFAULT", "X25519MLKEM768:X25519:P-256", true),
        (
            "ECDHE-RSA-AES128-SHA:ECDHE-ECDSA-AES128-SHA",
            "P-256:X25519",
            true,
        ),
        (
            "ECDHE-ECDSA-AES128-SHA:ECDHE-RSA-AES128-SHA256",
            "P-256:X25519",
            false,
        ),
        ("ECDHE-ECDSA-AES128-GCM-SHA256", "P-256:X25519", false),
        ("DEFAULT", "X25519", false),
        ("DEFAULT", "P-256", false),
    ] {
        let configure = |builder: &mut SslConnectorBuilder| {
            builder.set_cipher_list(suites).unwrap();
            builder.set_groups_list(groups).unwrap();
        };
        let mut client = authority.create_client("a.test", configure);
        client.connect().unwrap_err();
        let hello = take_output(&mut client);
        let is_answered = |input: &[u8]| certificates.start_rustls_handshake(input).is_some();
        assert_eq!(is_answered(&hello), is_expected, "{suites} {groups}");
        assert!((0..hello.len()).all(|length| !is_answered(&hello[..length])));
        assert!(!is_answered(&[&hello[..], &[22]].concat()));
        let (client, _) = authority
            .connect(&certificates, "a.test", configure)
            .unwrap();
        let session = client.ssl().session().unwrap();
        assert!(!is_expected || (session.id().is_empty() && client.ssl().extms_support().unwrap()));
    }
}

/// Returns a ClientHello record of `length` bytes, without its header, that rustls can answer.
fn create_client_hello(renegotiation_info: &[u8], length: usize) -> Vec<u8> {
    let add_length = |bytes: &[u8]| [&(bytes.len() as u16).to_be_bytes(), bytes].concat();
    let create_message = |padding_length: usize| {
        let extensions: [(u16, &[u8]); 5] = [
            (10, &[0, 4, 0, 29, 0, 23]),
            (11, &[1, 0]),
            (13, &[0, 2, 4, 3]),
            (0xff01, renegotiation_info),
            (21, &vec![0; padding_length]),
        ];
        let extensions =
            extensions.map(|(id, data)| [&id.to_be_bytes()[..], &add_length(data)].concat());
        let body = [
            &[3, 3][..],
            &[0; 33],
            &[0, 2, 0xc0, 0x23, 1, 0],
            &add_length(&extensions.concat()),
        ];
        [&[1, 0][..], &add_length(&body.concat())].concat()
    };
    let message = create_message(length - create_message(0).len());
    [&[22, 3, 1][..], &add_length(&message)].concat()
}

#[test]
fn hello_with_renegotiation_data_or_an_oversized_record_is_refused() {
    const HANDSHAKE_FAILURE: u8 = 40;
    const RECORD_OVERFLOW: u8 = 22;
    let authority = Authority::new();
    let certificates = load(&[authority.issue("a.test", KeyType::Ecdsa)]).unwrap();
    let valid_hello = create_client_hello(&[0], 16_384);
    assert!(certificates.start_rustls_handshake(&valid_hello).is_some());
    let alerts = [(&[1, 7][..], 500), (&[0], 16_385), (&[0], 17_000)].map(|(data, length)| {
        match Handshake::new(&certificates).advance(&create_client_hello(data, length)) {
            (output, HandshakeProgress::Failed(_)) => output.last().copied(),
            _ => None,
        }
    });
    assert_eq!(
        alerts,
        [HANDSHAKE_FAILURE, RECORD_OVERFLOW, RECORD_OVERFLOW].map(Some)
    );
}

#[test]
fn no_key_is_derived_after_any_altered_byte_of_the_second_flight() {
    let authority = Authority::new();
    let certificates = load(&[authority.issue("a.test", KeyType::Ecdsa)]).unwrap();
    for index in 0.. {
        let mut client = authority.create_client("a.test", |_| {});
        let handshake = exchange_hellos(&mut client, &certificates);
        client.connect().unwrap_err();
        let mut flight = take_output(&mut client);
        // The version in a record's header is not authenticated.
        let is_version = [1, 2, 43, 44, 49, 50].contains(&index);
        match flight.get_mut(index) {
            Some(_) if is_version => continue,
            Some(byte) => *byte ^= 1,
            None => break,
        }
        let (_, progress) = handshake.advance(&flight);
        assert!(
            !matches!(progress, HandshakeProgress::Complete(_)),
            "{index}"
        );
    }
}

/// The length of a record with a ClientKeyExchange for X25519.
const KEY_EXCHANGE_LENGTH: usize = 42;

#[test]
fn interleaved_and_batched_handshakes_keep_their_own_secrets() {
    let authority = Authority::new();
    let certificates = vec![authority.issue("a.test", KeyType::Ecdsa)];
    for vectorized_ecdsa in [false, true] {
        let config = TlsConfig {
            certificates: certificates.clone(),
            vectorized_ecdsa,
            ..TlsConfig::default()
        };
        let certificates = SiteCertificates::load(&config).unwrap();
        let mut sessions = Vec::from_iter((0..21).map(|index| {
            let mut client = authority.create_client("a.test", |_| {});
            let handshake = exchange_hellos(&mut client, &certificates);
            client.connect().unwrap_err();
            let mut flight = take_output(&mut client);
            let rest = flight.split_off(KEY_EXCHANGE_LENGTH);
            let mut batch_input = flight.clone();
            match index % 7 {
                // A key of low order.
                1 => [&mut flight, &mut batch_input]
                    .into_iter()
                    .for_each(|input| input[10..].fill(0)),
                // The batch has seen another key than the library.
                2 => batch_input[20] ^= 1,
                // The key is incomplete, so the handshake is in no batch.
                3 => batch_input.truncate(30),
                _ => {}
            }
            (client, handshake, batch_input, flight, rest)
        }));
        // The second call finds no key.
        for _ in 0..2 {
            Handshake::prepare_batch(
                (sessions.iter_mut()).map(|(_, handshake, input, ..)| (handshake, &input[..])),
            );
        }
        let sessions = sessions.into_iter().enumerate().filter_map(
            |(index, (client, handshake, _, flight, rest))| match (
                handshake.advance(&flight).1,
                index % 7,
            ) {
                (HandshakeProgress::Failed(_), 1 | 2) => None,
                (HandshakeProgress::Incomplete(handshake), 0 | 3..) => {
                    Some((client, handshake, rest))
                }
                _ => panic!("handshake {index} has an unexpected state"),
            },
        );
        for (mut client, handshake, rest) in Vec::from_iter(sessions).into_iter().rev() {
            let (output, HandshakeProgress::Complete(Established::Split(mut reader, ..))) =
                handshake.advance(&rest)
            else {
                panic!("expected a complete handshake");
            };
            client.get_mut().input.extend(output);
            client.connect().unwrap();
            client.write_all(b"request").unwrap();
            let mut plaintext = Vec::new();
            reader
                .read(&take_output(&mut client), &mut plaintext)
                .unwrap();
            assert_eq!(plaintext, b"request");
        }
    }
}

fn rewrite(path: &Path, change: impl FnOnce(Vec<u8>) -> Vec<u8>) {
    fs::write(path, change(fs::read(path).unwrap())).unwrap();
}

#[test]
fn sec1_and_pkcs1_keys_with_a_byte_order_mark_and_crlf_load() {
    let authority = Authority::new();
    for key_type in [KeyType::Ecdsa, KeyType::Rsa] {
        let files = authority.issue("a.test", key_type);
        rewrite(&files.private_key, |pem| {
            let key = openssl::pkey::PKey::private_key_from_pem(&pem).unwrap();
            (key.rsa().and_then(|key| key.private_key_to_pem()))
                .or_else(|_| key.ec_key()?.private_key_to_pem())
                .unwrap()
        });
        for path in [&files.private_key, &files.certificate_chain] {
            rewrite(path, |pem| {
                format!(
                    "\u{feff}{}",
                    String::from_utf8(pem).unwrap().replace('\n', "\r\n")
                )
                .into()
            });
        }
        let summary = &load(&[files]).unwrap().describe()[0];
        assert_eq!(
            (summary.key_type, &summary.host_names[..]),
            (key_type, &["a.test".to_owned()][..])
        );
    }
}

#[test]
fn failed_reload_names_the_file_and_keeps_the_certificates() {
    let authority = Authority::new();
    let [first, second] = ["a.test", "b.test"].map(|name| authority.issue(name, KeyType::Ecdsa));
    let certificates = load(std::slice::from_ref(&first)).unwrap();
    let mismatched = CertificateFiles {
        private_key: first.private_key,
        ..second.clone()
    };
    let error = certificates
        .reload(&TlsConfig {
            certificates: vec![mismatched],
            ..TlsConfig::default()
        })
        .unwrap_err();
    assert!(
        format!("{error:#}").contains("a.test-Ecdsa.key\" does not match"),
        "{error:#}"
    );
    assert!(authority.connect(&certificates, "a.test", |_| {}).is_ok());
    assert!(authority.connect(&certificates, "b.test", |_| {}).is_err());
    certificates
        .reload(&TlsConfig {
            certificates: vec![second],
            ..TlsConfig::default()
        })
        .unwrap();
    assert!(authority.connect(&certificates, "b.test", |_| {}).is_ok());
}
