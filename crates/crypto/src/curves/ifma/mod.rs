//! Curve arithmetic with AVX-512 IFMA, which multiplies eight pairs of 52-bit limbs at once.
//!
//! No branch and no address depends on a secret: choices are masks or permutations of registers.

#![allow(unsafe_code)]
// The kernels index several arrays in one loop. Closures would lack the target features.
#![allow(clippy::needless_range_loop)]
// Unrolled loops have expressions that are trivial for some constant indexes.
#![allow(clippy::identity_op, clippy::erasing_op, clippy::reversed_empty_ranges)]

/// The tests compile `x25519.rs` again without the target features, so that any CPU can run it.
#[cfg(test)]
macro_rules! enable_target_features {
    ($function:item) => {
        $function
    };
}

#[cfg(test)]
mod emulation;
#[cfg(test)]
mod limb_bounds;

macro_rules! enable_target_features {
    ($function:item) => {
        #[target_feature(enable = "avx512f,avx512ifma")]
        $function
    };
}

mod inversion;
mod p256;
#[cfg(test)]
mod tests;
mod vector;
mod x25519;

use super::{LANE_COUNT, Words};

/// A value proves that this CPU has AVX-512F and IFMA. Its methods are the only entries to this module.
#[derive(Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma"))
            .then_some(Self(()))
    }

    /// Returns `X25519(scalar, point)`.
    pub fn run_ladder(self, scalar: &[u8; 32], point: &[u8; 32]) -> [u8; 32] {
        // SAFETY: `self` proves the target features.
        unsafe { x25519::run_ladder(scalar, point) }
    }

    /// Returns `X25519(scalar, point)` for each of at most [`LANE_COUNT`] inputs.
    pub fn run_ladders(self, inputs: &[(&[u8; 32], &[u8; 32])]) -> [[u8; 32]; LANE_COUNT] {
        // SAFETY: `self` proves the target features.
        unsafe { x25519::run_ladders(inputs) }
    }

    /// Returns ECDSA's `[r, s]` on P-256. `key` and `nonce` are in `1..ORDER`.
    pub fn compute_signature(self, key: &Words, nonce: &Words, hash: &Words) -> [Words; 2] {
        // SAFETY: `self` proves the target features.
        unsafe { p256::compute_signature(key, nonce, hash) }
    }
}

/// Returns the `COUNT` digits of `words` in base 2^`width`.
#[inline(always)]
const fn split_words<const COUNT: usize>(words: &Words, width: usize) -> [u64; COUNT] {
    let (mut limbs, mut index) = ([0; COUNT], 0);
    while index < COUNT {
        let (word_index, shift) = (index * width / 64, index * width % 64);
        let high = if word_index < 3 {
            words[word_index + 1]
        } else {
            0
        };
        let pair = (high as u128) << 64 | words[word_index] as u128;
        limbs[index] = (pair >> shift) as u64 & ((1 << width) - 1);
        index += 1;
    }
    limbs
}

/// The inverse of [`split_words`].
#[inline(always)]
fn join_limbs(limbs: &[u64; 5], width: usize) -> Words {
    let mut words = [0; 4];
    for index in 0..5 {
        let (word_index, shift) = (index * width / 64, index * width % 64);
        let pair = u128::from(limbs[index]) << shift;
        words[word_index] |= pair as u64;
        if word_index < 3 {
            words[word_index + 1] |= (pair >> 64) as u64;
        }
    }
    words
}

/// Hides `value` from the optimizer, which could otherwise turn a mask into a branch.
#[inline(always)]
fn hide_value(mut value: i64) -> i64 {
    // SAFETY: the template has no instruction.
    unsafe {
        std::arch::asm!("/* {0} */", inout(reg) value, options(pure, nomem, nostack, preserves_flags))
    };
    value
}
