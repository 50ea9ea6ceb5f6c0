//! Compares every backend of this CPU with the library on seeded random batches.

use aws_lc_rs::{
    cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey},
    hmac,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use splitkey_crypto::{
    Backend, CHUNK_LENGTH, CbcJob, CbcKey, ChunkSigner, HmacJob, HmacKey, MAX_TAIL_LENGTH,
    MacAlgorithm, Tag, build_header, encrypt_batch, sign_batch, sign_chunk,
};

fn generate_bytes(generator: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    generator.fill(&mut bytes[..]);
    bytes
}

/// Favours the lengths at which padding and lane changes occur.
fn generate_length(generator: &mut StdRng) -> usize {
    match generator.random_range(0..3) {
        0 => generator.random_range(0..260),
        1 => generator.random_range(0..=16_384),
        _ => 16_384,
    }
}

fn generate_keys(
    generator: &mut StdRng,
    backend: Backend,
    sha1_share: f64,
) -> (HmacKey, hmac::Key) {
    let (algorithm, library_algorithm) = match generator.random_bool(sha1_share) {
        true => (MacAlgorithm::Sha1, hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY),
        false => (MacAlgorithm::Sha256, hmac::HMAC_SHA256),
    };
    let key = generate_bytes(generator, algorithm.tag_length());
    (
        HmacKey::with_backend(backend, algorithm, &key),
        hmac::Key::new(library_algorithm, &key),
    )
}

fn run_cases(case_count: u64, check: impl Fn(&mut StdRng, Backend, u64)) {
    for backend in Backend::list_supported() {
        for seed in 0..case_count {
            check(&mut StdRng::seed_from_u64(seed), backend, seed);
        }
    }
}

#[test]
fn batch_hmac_matches_library() {
    run_cases(600, |generator, backend, seed| {
        let sha1_share = generator.random_range(0..3) as f64 / 2.0;
        let inputs: Vec<_> = (0..seed % if seed < 400 { 60 } else { 250 })
            .map(|_| {
                let length = generate_length(generator);
                (
                    generate_keys(generator, backend, sha1_share),
                    generate_bytes(generator, length),
                )
            })
            .collect();
        let jobs: Vec<_> = inputs
            .iter()
            .map(|((key, _), body)| HmacJob {
                key,
                header: generator.random(),
                body,
            })
            .collect();
        let mut tags = vec![Tag::default(); jobs.len()];
        sign_batch(&jobs, &mut tags);
        for ((job, ((_, library_key), _)), tag) in jobs.iter().zip(&inputs).zip(&tags) {
            let expected = hmac::sign(library_key, &[&job.header, job.body].concat());
            assert_eq!(
                &tag[..job.key.algorithm().tag_length()],
                expected.as_ref(),
                "{backend:?}, seed {seed}"
            );
        }
    });
}

#[test]
fn chunk_hmac_matches_library() {
    run_cases(60, |generator, backend, seed| {
        let chunk = generate_bytes(generator, CHUNK_LENGTH);
        let suffix = generator.random();
        let keys: Vec<_> = (0..seed / 3)
            .map(|_| generate_keys(generator, backend, (seed % 3) as f64 / 2.0))
            .collect();
        let mut outputs: Vec<_> = keys
            .iter()
            .map(|(key, _)| vec![0; 16 * key.algorithm().tag_length()])
            .collect();
        let mut signers: Vec<_> = (keys.iter().zip(&mut outputs))
            .map(|((key, _), tags)| ChunkSigner {
                key,
                // Half of the chunks carry into the high word of the sequence number.
                first_sequence: (generator.random_range(1..9) << 32)
                    - generator.random_range(0..32),
                tags,
            })
            .collect();
        sign_chunk(chunk.first_chunk().unwrap(), suffix, &mut signers);
        for (signer, (_, library_key)) in signers.iter().zip(&keys) {
            let mut expected = Vec::new();
            for (record, sequence) in chunk.chunks(16_384).zip(signer.first_sequence..) {
                let message = [&build_header(sequence, suffix), record].concat();
                expected.extend_from_slice(hmac::sign(library_key, &message).as_ref());
            }
            assert_eq!(*signer.tags, expected, "{backend:?}, seed {seed}");
        }
    });
}

#[test]
fn batch_cbc_matches_library_and_stays_within_its_output() {
    const GUARD: [u8; 67] = [0xa5; 67];
    run_cases(600, |generator, backend, seed| {
        let mut cases: Vec<_> = (0..seed % 40)
            .map(|_| {
                let (key, iv): ([u8; 16], [u8; 16]) = generator.random();
                let body_length = generate_length(generator) / 16 * 16;
                let body = generate_bytes(generator, body_length);
                let tail: [u8; MAX_TAIL_LENGTH] = generator.random();
                let mut expected = [&body, &tail[..16 * generator.random_range(0..=3)]].concat();
                let library_key =
                    EncryptingKey::cbc(UnboundCipherKey::new(&AES_128, &key).unwrap()).unwrap();
                library_key
                    .less_safe_encrypt(&mut expected, EncryptionContext::Iv128(iv.into()))
                    .unwrap();
                let output = [&vec![0; expected.len()][..], &GUARD].concat();
                expected.extend(GUARD);
                (
                    CbcKey::with_backend(backend, &key),
                    iv,
                    body,
                    tail,
                    output,
                    expected,
                )
            })
            .collect();
        encrypt_batch(cases.iter_mut().map(|(key, iv, body, tail, output, _)| {
            let length = output.len() - GUARD.len();
            CbcJob {
                key,
                iv: *iv,
                body,
                tail: *tail,
                output: &mut output[..length],
            }
        }));
        for (.., output, expected) in &cases {
            assert!(output == expected, "{backend:?}, seed {seed}");
        }
    });
}
