//! A real TLS client must accept the records that a tagger and an encryptor produce together.

use std::{
    io::{Read, Write},
    os::unix::net::UnixStream,
    thread,
};

use openssl::ssl::{Ssl, SslContext, SslMethod, SslOptions, SslStream, SslVersion};
use splitkey_crypto::MasterSecret;
use splitkey_record::{
    CHUNK_LENGTH, ContentType, MAX_PLAINTEXT_LENGTH, MacAlgorithm, PlainRecord, RecordEncryptor,
    RecordTagger, TagBatch, count_records, derive_server_keys, encrypt_records, get_wire_length,
    split_into_records, tag_chunk,
};

/// Returns the client, the server's socket and the server's keys after a handshake.
fn connect(
    algorithm: MacAlgorithm,
) -> (
    SslStream<UnixStream>,
    UnixStream,
    RecordTagger,
    RecordEncryptor,
) {
    const NO_ENCRYPT_THEN_MAC: SslOptions = SslOptions::from_bits_retain(1 << 19);
    let mut builder = SslContext::builder(SslMethod::tls()).unwrap();
    builder
        .set_max_proto_version(Some(SslVersion::TLS1_2))
        .unwrap();
    builder.set_options(NO_ENCRYPT_THEN_MAC);
    let suite = match algorithm {
        MacAlgorithm::Sha1 => "PSK-AES128-CBC-SHA",
        MacAlgorithm::Sha256 => "PSK-AES128-CBC-SHA256",
    };
    builder.set_cipher_list(suite).unwrap();
    let write_key = |key: &mut [u8]| {
        key.fill(7);
        Ok(16)
    };
    builder.set_psk_client_callback(move |_, _, _, key| write_key(key));
    builder.set_psk_server_callback(move |_, _, key| write_key(key));
    let context = builder.build();
    let (client_socket, server_socket) = UnixStream::pair().unwrap();
    let client = Ssl::new(&context).unwrap();
    let client = thread::spawn(|| client.connect(client_socket).unwrap());
    let server = Ssl::new(&context)
        .unwrap()
        .accept(server_socket.try_clone().unwrap())
        .unwrap();

    let (mut secret, mut client_random, mut server_random) = ([0; 48], [0; 32], [0; 32]);
    server.ssl().session().unwrap().master_key(&mut secret);
    server.ssl().client_random(&mut client_random);
    server.ssl().server_random(&mut server_random);
    let (tagger, key, _) = derive_server_keys(
        MasterSecret::new(&secret),
        &client_random,
        &server_random,
        algorithm,
    );
    (
        client.join().unwrap(),
        server_socket,
        tagger,
        RecordEncryptor::new(key),
    )
}

#[test]
fn client_accepts_batches_chunks_and_alerts() {
    for algorithm in [MacAlgorithm::Sha1, MacAlgorithm::Sha256] {
        let (mut client, mut socket, mut tagger, encryptor) = connect(algorithm);
        let content: Vec<u8> = (0..CHUNK_LENGTH).map(|index| (index % 251) as u8).collect();
        let mut records: Vec<_> = (content.chunks(MAX_PLAINTEXT_LENGTH))
            .chain(
                (1..150)
                    .chain(16_360..=16_384)
                    .map(|length| &content[length..2 * length]),
            )
            .map(|plaintext| (ContentType::ApplicationData, plaintext))
            .collect();
        let expected: Vec<u8> = records
            .iter()
            .flat_map(|(_, plaintext)| *plaintext)
            .copied()
            .collect();
        records.push((ContentType::Alert, &[1, 0]));

        let mut reservation = tagger.reserve(records.len() as u64);
        let mut tags = vec![0; 16 * algorithm.tag_length()];
        tag_chunk(
            content.first_chunk().unwrap(),
            [(&mut reservation, &mut tags[..])].into_iter(),
        );
        let mut batch = TagBatch::default();
        for (slot, (content_type, plaintext)) in reservation.take_slots().zip(&records[16..]) {
            batch.push(slot, *content_type, plaintext);
        }
        tags.extend(batch.sign().flatten());
        assert!(reservation.take_slots().next().is_none());

        let records = records.iter().zip(tags.chunks(algorithm.tag_length()));
        let records = records.map(|(&(content_type, plaintext), tag)| PlainRecord {
            encryptor: &encryptor,
            content_type,
            plaintext,
            tag,
        });
        let length = records
            .clone()
            .map(|record| get_wire_length(record.plaintext.len(), record.tag.len()))
            .sum();
        let mut wire = vec![0; length];
        assert_eq!(encrypt_records(records, &mut wire), length);
        thread::spawn(move || socket.write_all(&wire));
        let mut received = Vec::new();
        client.read_to_end(&mut received).unwrap();
        assert!(received == expected);
        assert!(
            client
                .get_shutdown()
                .contains(openssl::ssl::ShutdownState::RECEIVED)
        );
    }
}

#[test]
fn every_encryption_has_a_new_iv() {
    let encryptor = &RecordEncryptor::new(splitkey_record::EncryptionKey::from_bytes([1; 16]));
    let record = PlainRecord {
        encryptor,
        content_type: ContentType::ApplicationData,
        plaintext: b"text",
        tag: &[0; 20],
    };
    let mut ivs = std::collections::HashSet::new();
    for _ in 0..10 {
        let mut wire = [[0; get_wire_length(4, 20)]; 40];
        encrypt_records([record; 40], wire.as_flattened_mut());
        assert!(wire.iter().all(|record| ivs.insert(record[5..21].to_vec())));
    }
}

#[test]
#[should_panic(expected = "exceeds the reserved range 3..4")]
fn reservation_cannot_reach_later_sequence_numbers() {
    let (mut tagger, ..) = derive_server_keys(
        MasterSecret::new(&[0; 48]),
        &[0; 32],
        &[0; 32],
        MacAlgorithm::Sha1,
    );
    let mut reservation = tagger.reserve(3);
    reservation.split_to(2);
    reservation.split_to(2);
}

#[test]
fn records_follow_the_grid_of_blob_offsets() {
    assert!(split_into_records(100..40_000).eq([100..16_384, 16_384..32_768, 32_768..40_000]));
    let offsets = [0, 1, 16_383, 16_384, 16_385, 49_152];
    let ranges = offsets
        .iter()
        .flat_map(|&start| offsets.map(|end| start..end));
    for range in ranges.chain(Some(u64::MAX - 20_000..u64::MAX)) {
        assert_eq!(
            count_records(range.clone()),
            split_into_records(range).count() as u64
        );
    }
}
