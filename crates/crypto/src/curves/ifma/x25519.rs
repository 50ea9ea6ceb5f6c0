//! The Montgomery ladder of RFC 7748, on five limbs of 51 bits.
//!
//! A product's limbs are below 2^60.1. Sums and differences of two products stay below 2^62, so each
//! operand of a multiplication needs only one pass of carries.

use zeroize::Zeroizing;

use super::{
    LANE_COUNT, Words, inversion, join_limbs, split_words,
    vector::{LaneMask, Limbs, Vector, map_limbs},
};

const WIDTH: usize = 51;
const LIMB_MASK: u64 = (1 << WIDTH) - 1;
pub(super) const PRIME: Words = [u64::MAX - 18, u64::MAX, u64::MAX, u64::MAX >> 1];
/// (A - 2) / 4 of the curve.
const A24: u64 = 121_665;
const ONE: [u64; 5] = [1, 0, 0, 0, 0];

/// Field elements whose limbs are below 2^52.
#[derive(Clone, Copy)]
pub(super) struct Operand(pub Limbs);

#[inline(always)]
pub(super) fn propagate_carries(Limbs(limbs): Limbs) -> Operand {
    Operand(map_limbs!(|index| match index {
        0 => (limbs[0] & LIMB_MASK).add_low_product(limbs[4] >> 51, Vector::broadcast(19)),
        _ => (limbs[index] & LIMB_MASK) + (limbs[index - 1] >> 51),
    }))
}

/// Subtracts `product` from 1024 times the prime, so that no limb is negative.
#[inline(always)]
pub(super) fn negate(product: Limbs) -> Limbs {
    const MULTIPLE: [u64; 5] = {
        let mut limbs = [LIMB_MASK << 10; 5];
        limbs[0] -= 18 << 10;
        limbs
    };
    Limbs::broadcast(MULTIPLE) - product
}

/// Reduces a product of ten columns, using 2^255 = 19.
#[inline(always)]
fn fold_columns(columns: [Vector; 10]) -> Limbs {
    map_limbs!(|index| {
        let high = columns[index + 5];
        // The optimizer would make this a 64-bit multiplication, which takes five instructions.
        // SAFETY: every caller has the target feature.
        let shifted = unsafe { (high << 4).hide_lanes() };
        // SAFETY: as above.
        let doubled = unsafe { (high + high).hide_lanes() };
        (columns[index] + high) + (doubled + shifted)
    })
}

#[inline(always)]
pub(super) fn multiply(Operand(Limbs(left)): Operand, Operand(Limbs(right)): Operand) -> Limbs {
    let (mut low, mut high) = ([Vector::ZERO; 10], [Vector::ZERO; 10]);
    seq_macro::seq!(I in 0..5 {
        for j in 0..5 {
            high[I + j + 1] = high[I + j + 1].add_high_product(left[I], right[j]);
            low[I + j] = low[I + j].add_low_product(left[I], right[j]);
        }
    });
    // The high half of a product starts at bit 52, so it counts twice in the next column.
    for index in 1..10 {
        low[index] = low[index] + (high[index] + high[index]);
    }
    fold_columns(low)
}

#[inline(always)]
pub(super) fn square(Operand(Limbs(limbs)): Operand) -> Limbs {
    // The terms that count four times come first, then those that count twice.
    let mut columns = [Vector::ZERO; 10];
    seq_macro::seq!(I in 0..4 {
        for j in I + 1..5 {
            columns[I + j + 1] = columns[I + j + 1].add_high_product(limbs[I], limbs[j]);
        }
    });
    for index in 0..10 {
        columns[index] = columns[index] + columns[index];
    }
    seq_macro::seq!(I in 0..5 {
        columns[2 * I + 1] = columns[2 * I + 1].add_high_product(limbs[I], limbs[I]);
        for j in I + 1..5 {
            columns[I + j] = columns[I + j].add_low_product(limbs[I], limbs[j]);
        }
    });
    for index in 0..10 {
        columns[index] = columns[index] + columns[index];
    }
    for index in 0..5 {
        columns[2 * index] = columns[2 * index].add_low_product(limbs[index], limbs[index]);
    }
    fold_columns(columns)
}

/// Returns `addend + factor * operand`, for a `factor` below 2^20.
#[inline(always)]
pub(super) fn add_small_multiple(
    addend: Limbs,
    Operand(Limbs(limbs)): Operand,
    factor: Vector,
) -> Limbs {
    map_limbs!(|index| {
        let high = Vector::ZERO.add_high_product(limbs[(index + 4) % 5], factor);
        let low = addend.0[index].add_low_product(limbs[index], factor);
        match index {
            0 => low.add_low_product(high, Vector::broadcast(38)),
            _ => low + (high + high),
        }
    })
}

/// Returns the least residue of a result of [`propagate_carries`].
pub(super) fn to_words(operand: &Operand, lane_index: usize) -> Words {
    let mut limbs = operand.0.get_lane(lane_index);
    // The value is below twice the prime. `excess` is 1 if it is at least the prime.
    let excess = (limbs.iter()).fold(19, |carry, limb| (limb + carry) >> WIDTH);
    let mut carry = 19 * super::hide_value(excess as i64) as u64;
    for limb in &mut limbs {
        (*limb, carry) = ((*limb + carry) & LIMB_MASK, (*limb + carry) >> WIDTH);
    }
    join_limbs(&limbs, WIDTH)
}

fn parse_words(bytes: &[u8; 32]) -> Words {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

fn encode_lane(operand: &Operand, lane_index: usize) -> [u8; 32] {
    let words = to_words(operand, lane_index);
    std::array::from_fn(|index| words[index / 8].to_le_bytes()[index % 8])
}

/// Clamps `scalar`. Bit `i` of the result says whether the ladder swaps its points before step `i`.
fn compute_swap_bits(scalar: &[u8; 32]) -> Words {
    let mut words = Zeroizing::new(parse_words(scalar));
    words[0] &= !7;
    words[3] = words[3] & (u64::MAX >> 1) | 1 << 62;
    std::array::from_fn(|index| {
        let next_word = words.get(index + 1).unwrap_or(&0);
        words[index] ^ (words[index] >> 1 | next_word << 63)
    })
}

enable_target_features! {
    /// Runs one ladder in each lane. The unused lanes compute on zeros.
    pub(super) fn run_ladders(inputs: &[(&[u8; 32], &[u8; 32])]) -> [[u8; 32]; LANE_COUNT] {
        let (mut swap_words, mut point_limbs) =
            (Zeroizing::new([[0; LANE_COUNT]; 4]), [[0; LANE_COUNT]; 5]);
        for (lane_index, (scalar, point)) in inputs.iter().enumerate() {
            for (lanes, word) in swap_words.iter_mut().zip(compute_swap_bits(scalar)) {
                lanes[lane_index] = word;
            }
            // The five limbs leave out bit 255, as the standard requires.
            for (lanes, limb) in point_limbs
                .iter_mut()
                .zip(split_words::<5>(&parse_words(point), WIDTH))
            {
                lanes[lane_index] = limb;
            }
        }
        let x1 = Operand(Limbs(point_limbs.map(Vector::from_lanes)));
        let one = Limbs::broadcast(ONE);
        let (mut x2, mut z2, mut x3, mut z3) = (one, Limbs::ZERO, x1.0, one);
        for step in (0..255).rev() {
            let swap_mask = Vector::from_lanes(swap_words[step / 64]).test_bits(1 << (step % 64));
            let (a, b) = (
                propagate_carries(x2 + z2),
                propagate_carries(x2 + negate(z2)),
            );
            let (c, d) = (
                propagate_carries(x3 + z3),
                propagate_carries(x3 + negate(z3)),
            );
            // The sum of the two points is symmetric, so a swap changes only which is doubled.
            let (da, cb) = (multiply(d, a), multiply(c, b));
            let aa = square(Operand(a.0.replace_secret_lanes(swap_mask, c.0)));
            let bb = square(Operand(b.0.replace_secret_lanes(swap_mask, d.0)));
            let difference = square(propagate_carries(da + negate(cb)));
            x3 = square(propagate_carries(da + cb));
            let e = propagate_carries(aa + negate(bb));
            x2 = multiply(propagate_carries(aa), propagate_carries(bb));
            z3 = multiply(x1, propagate_carries(difference));
            z2 = multiply(
                e,
                propagate_carries(add_small_multiple(aa, e, Vector::broadcast(A24))),
            );
        }
        // Bit 0 of a clamped scalar is 0, so no swap follows the last step.
        let x = square_and_multiply(
            invert_lanes(propagate_carries(z2)),
            0,
            propagate_carries(x2),
        );
        std::array::from_fn(|lane_index| encode_lane(&x, lane_index))
    }
}

enable_target_features! {
    /// Returns `base^(2^count) * factor`.
    #[inline(never)]
    fn square_and_multiply(mut base: Operand, count: usize, factor: Operand) -> Operand {
        for _ in 0..count {
            base = propagate_carries(square(base));
        }
        propagate_carries(multiply(base, factor))
    }
}

enable_target_features! {
    /// Raises each lane to the power 2^255 - 21. Unlike a shared inversion, this keeps a zero in its lane.
    fn invert_lanes(value: Operand) -> Operand {
        let power_9 = square_and_multiply(value, 3, value);
        let power_11 = square_and_multiply(value, 1, power_9);
        // The exponent of `ones_n` is 2^n - 1.
        let ones_5 = square_and_multiply(power_11, 1, power_9);
        let ones_10 = square_and_multiply(ones_5, 5, ones_5);
        let ones_20 = square_and_multiply(ones_10, 10, ones_10);
        let ones_40 = square_and_multiply(ones_20, 20, ones_20);
        let ones_50 = square_and_multiply(ones_40, 10, ones_10);
        let ones_100 = square_and_multiply(ones_50, 50, ones_50);
        let ones_200 = square_and_multiply(ones_100, 100, ones_100);
        let ones_250 = square_and_multiply(ones_200, 50, ones_50);
        square_and_multiply(ones_250, 5, power_11)
    }
}

/// Replaces lanes 0 and 1, 2 and 3, and 4 and 5 by their sum and their difference, if `mask` has them.
#[inline(always)]
fn mix_pairs(products: Limbs, mask: LaneMask) -> Operand {
    let neighbors = products.permute_lanes(Vector::from_lanes([1, 0, 3, 2, 5, 4, 7, 6]));
    let signed = products.replace_lanes(mask & 0b1010_1010, negate(products));
    propagate_carries(products.replace_lanes(mask, signed + neighbors))
}

enable_target_features! {
    /// Runs one ladder across the lanes. Its state is (x2, z2, x3, z3, x1 * x3, x1 * z3). The last two
    /// remove the multiplication by x1 from the critical path, so a step is two vector multiplications.
    pub(super) fn run_ladder(scalar: &[u8; 32], point: &[u8; 32]) -> [u8; 32] {
        const PAIRS: LaneMask = 0b0011_1111;
        let swap_words = Zeroizing::new(compute_swap_bits(scalar));
        let (x1, one) = (
            Limbs::broadcast(split_words(&parse_words(point), WIDTH)),
            Limbs::broadcast(ONE),
        );
        let points = (Limbs::ZERO.replace_lanes(0b0010_1001, one)).replace_lanes(0b0001_0100, x1);
        let mut state = multiply(Operand(points), Operand(one.replace_lanes(0b0011_0000, x1)));
        for step in (0..255).rev() {
            // A swap moves the operands of the doubling from lanes 0 and 1 to lanes 2 and 3.
            let swap_bit = super::hide_value((swap_words[step / 64] >> (step % 64) & 1) as i64);
            let offsets =
                Vector::ZERO.replace_lanes(0b1100_0011, Vector::broadcast(2 * swap_bit as u64));
            // (A, B, C, D, C', D'), where a prime marks a factor of x1.
            let Operand(sums) = mix_pairs(state, PAIRS);
            let left = sums.permute_lanes(Vector::from_lanes([0, 1, 3, 2, 5, 4, 0, 1]) + offsets);
            let right = sums.permute_lanes(Vector::from_lanes([0, 1, 0, 1, 0, 1, 0, 1]) + offsets);
            // (AA, BB, DA, CB, DA', CB', AA, BB) becomes (_, E, U, V, U', V', AA, BB).
            let Operand(terms) = mix_pairs(multiply(Operand(left), Operand(right)), PAIRS);
            // (AA, E, U, V, U, V') times (BB, AA + a24 * E, U, V', U', V').
            let left = Operand(terms.permute_lanes(Vector::from_lanes([6, 1, 2, 3, 2, 5, 0, 0])));
            let right = terms.permute_lanes(Vector::from_lanes([7, 6, 2, 5, 4, 5, 0, 0]));
            let right = add_small_multiple(right, left, Vector::from_lanes([0, A24, 0, 0, 0, 0, 0, 0]));
            state = multiply(left, propagate_carries(right));
        }
        let state = propagate_carries(state);
        let inverse = inversion::invert(&to_words(&state, 1), &PRIME);
        encode_lane(
            &square_and_multiply(
                state,
                0,
                Operand(Limbs::broadcast(split_words(&inverse, WIDTH))),
            ),
            0,
        )
    }
}
