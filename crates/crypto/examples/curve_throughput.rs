//! Prints the time of a handshake's curve operations, with this crate and with `aws-lc-rs`.

use std::{hint::black_box, time::Instant};

use aws_lc_rs::{
    agreement::{self, PrivateKey, UnparsedPublicKey, X25519},
    rand::SystemRandom,
    signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair},
};
use splitkey_crypto::{EphemeralKey, P256SigningKey};

/// Prints the least time of 50 runs, each on 64 inputs.
fn print_time<Input, Output>(
    name: &str,
    create_input: impl Fn() -> Input,
    operation: impl Fn(Input) -> Output,
) {
    const INPUT_COUNT: u32 = 64;
    let durations = (0..50).map(|_| {
        let inputs = Vec::from_iter((0..INPUT_COUNT).map(|_| create_input()));
        let start = Instant::now();
        inputs
            .into_iter()
            .for_each(|input| drop(black_box(operation(input))));
        start.elapsed() / INPUT_COUNT
    });
    println!("{name:32}{:.1?}", durations.min().unwrap_or_default());
}

fn main() {
    let peer_key = *EphemeralKey::generate().get_public_key();
    let generate_key = || PrivateKey::generate(&X25519).unwrap();
    print_time(
        "X25519 key, library",
        || (),
        |()| generate_key().compute_public_key(),
    );
    print_time("X25519 key", || (), |()| EphemeralKey::generate());
    print_time("X25519 agreement, library", generate_key, |key| {
        agreement::agree(
            &key,
            UnparsedPublicKey::new(&X25519, &peer_key),
            (),
            |secret| Ok(secret[0]),
        )
    });
    print_time("X25519 agreement", EphemeralKey::generate, |key| {
        key.agree(&peer_key)
    });
    let create_batch = || Vec::from_iter((0..8).map(|_| (EphemeralKey::generate(), peer_key)));
    print_time(
        "X25519, 8 agreements",
        create_batch,
        EphemeralKey::agree_in_batch,
    );

    let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_ASN1_SIGNING).unwrap();
    print_time(
        "P-256 signature, library",
        || [0; 100],
        |message| pair.sign(&SystemRandom::new(), &message),
    );
    if let Some(key) = P256SigningKey::new(&[1; 32]) {
        print_time("P-256 signature", rand::random, |randomness| {
            key.sign_message(&[0; 100], &randomness)
        });
    }
}
