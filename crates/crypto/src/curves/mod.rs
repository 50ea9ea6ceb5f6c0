//! The elliptic curves of the most common handshake. CPUs with AVX-512 IFMA run the kernels in `ifma`,
//! and others AWS-LC (journal/handshake-kernels.md).

mod ecdsa;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(not(target_arch = "x86_64"))]
#[path = "no_ifma.rs"]
mod ifma;
mod x25519;

pub use ecdsa::P256SigningKey;
pub use x25519::{EphemeralKey, SharedSecret, get_agreement_batch_size};

/// The number of 64-bit lanes in a vector.
const LANE_COUNT: usize = 8;

/// A 256-bit integer, least significant word first.
type Words = [u64; 4];

/// The order of P-256's group.
const ORDER: Words = [
    0xf3b9_cac2_fc63_2551,
    0xbce6_faad_a717_9e84,
    0xffff_ffff_ffff_ffff,
    0xffff_ffff_0000_0000,
];

/// Returns `left - right` modulo 2^256, and whether `left < right`, in constant time.
fn subtract_words(left: &Words, right: &Words) -> (Words, bool) {
    let mut borrow = false;
    let difference = std::array::from_fn(|index| {
        let word;
        (word, borrow) = left[index].borrowing_sub(right[index], borrow);
        word
    });
    (difference, borrow)
}
