//! Constant-time modular inversion by Bernstein and Yang's "safegcd", in the variant that libsecp256k1
//! describes in doc/safegcd_implementation.md. There 590 division steps are proven enough for 256 bits.

use super::{Words, hide_value, join_limbs, split_words};

const WIDTH: usize = 62;
const LIMB_MASK: i64 = (1 << WIDTH) - 1;
const BATCH_COUNT: usize = 10;
const STEPS_PER_BATCH: usize = 59;

/// An integer in base 2^62. Only the last limb is signed.
type SignedLimbs = [i64; 5];
/// The coefficients of f and g in a new f or g, times 2^62.
type Row = [i64; 2];

/// Returns the inverse of an odd `value` modulo 2^64.
pub(super) const fn invert_word(value: u64) -> u64 {
    // Each Newton step doubles the number of correct bits, which is 3 at first.
    let (mut inverse, mut step) = (value, 0);
    while step < 5 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(value.wrapping_mul(inverse)));
        step += 1;
    }
    inverse
}

/// Returns the inverse of `value`, or zero for zero. `modulus` is an odd prime above `value`.
#[inline(never)]
pub(super) fn invert(value: &Words, modulus: &Words) -> Words {
    let modulus_inverse = invert_word(modulus[0]) as i64;
    let [value, modulus] =
        [value, modulus].map(|words| split_words(words, WIDTH).map(|limb| limb as i64));
    // The invariants are f = d * value and g = e * value, and -2 * modulus < d, e < modulus.
    let (mut f, mut g, mut d, mut e) = (modulus, value, [0; 5], [1, 0, 0, 0, 0]);
    let mut zeta = -1;
    for _ in 0..BATCH_COUNT {
        let rows = run_division_steps(&mut zeta, f[0], g[0]);
        [f, g] = rows.map(|row| apply_row(row, &f, &g, 0, &modulus));
        let signs = [get_sign_mask(&d), get_sign_mask(&e)];
        [d, e] = rows.map(|row @ [u, v]| {
            // This multiple of the modulus makes the sum divisible by 2^62, and keeps it in range.
            let offset = (u & signs[0]).wrapping_add(v & signs[1]);
            let low_bits = u.wrapping_mul(d[0]).wrapping_add(v.wrapping_mul(e[0]));
            let excess = modulus_inverse.wrapping_mul(low_bits).wrapping_add(offset) & LIMB_MASK;
            apply_row(row, &d, &e, offset.wrapping_sub(excess), &modulus)
        });
    }
    // Now f is 1 or -1, unless `value` is zero.
    let inverse = normalize(normalize(d, get_sign_mask(&f), &modulus), 0, &modulus);
    join_limbs(&inverse.map(|limb| limb as u64), WIDTH)
}

#[inline(always)]
fn get_sign_mask(value: &SignedLimbs) -> i64 {
    hide_value(value[4] >> 63)
}

/// Runs one batch of steps on the low bits of `f` and `g`, and returns its matrix.
#[inline(always)]
fn run_division_steps(zeta: &mut i64, f: i64, g: i64) -> [Row; 2] {
    let scale = 1 << (WIDTH - STEPS_PER_BATCH);
    let (mut first, mut second) = ([f, scale, 0], [g, 0, scale]);
    for _ in 0..STEPS_PER_BATCH {
        let negative_mask = hide_value(*zeta >> 63);
        let odd_mask = hide_value((second[0] & 1).wrapping_neg());
        let swap_mask = negative_mask & odd_mask;
        *zeta = (*zeta ^ swap_mask).wrapping_sub(1);
        for index in 0..3 {
            let term = (first[index] ^ negative_mask).wrapping_sub(negative_mask);
            second[index] = hide_value(second[index].wrapping_add(term & odd_mask));
            first[index] = first[index].wrapping_add(second[index] & swap_mask);
        }
        second[0] >>= 1;
        first[1] <<= 1;
        first[2] <<= 1;
    }
    [[first[1], first[2]], [second[1], second[2]]]
}

/// Returns `(u * left + v * right + multiple * modulus) / 2^62`, which must be an integer.
#[inline(always)]
fn apply_row(
    [u, v]: Row,
    left: &SignedLimbs,
    right: &SignedLimbs,
    multiple: i64,
    modulus: &SignedLimbs,
) -> SignedLimbs {
    let (mut result, mut sum) = ([0; 5], 0i128);
    for index in 0..5 {
        for (factor, limbs) in [(u, left), (v, right), (multiple, modulus)] {
            sum = sum.wrapping_add(i128::from(factor) * i128::from(limbs[index]));
        }
        if index > 0 {
            result[index - 1] = sum as i64 & LIMB_MASK;
        }
        sum >>= WIDTH;
    }
    result[4] = sum as i64;
    result
}

/// Adds `modulus` if `value` is negative, and then negates the sum if `negation_mask` is set.
#[inline(always)]
fn normalize(mut value: SignedLimbs, negation_mask: i64, modulus: &SignedLimbs) -> SignedLimbs {
    let (sign_mask, mut carry) = (get_sign_mask(&value), 0);
    for index in 0..5 {
        let limb = value[index].wrapping_add(modulus[index] & sign_mask);
        let limb = (limb ^ negation_mask)
            .wrapping_sub(negation_mask)
            .wrapping_add(carry);
        (value[index], carry) = (
            if index < 4 { limb & LIMB_MASK } else { limb },
            limb >> WIDTH,
        );
    }
    value
}
