//! One ECDSA signature on P-256, with Montgomery arithmetic on five limbs of 52 bits (R = 2^260).
//!
//! Each lane multiplies the generator by 32 bits of the nonce, and then the lanes are summed.

use std::sync::OnceLock;

use zeroize::Zeroizing;

use super::{
    LANE_COUNT, Words, hide_value,
    inversion::{invert, invert_word},
    join_limbs, split_words,
    vector::{Limbs, Vector, map_limbs},
};
use crate::curves::{ORDER, subtract_words};

const WIDTH: usize = 52;
const LIMB_MASK: u64 = (1 << WIDTH) - 1;

/// Of the 32 bits of a lane, in signed windows of 4.
const WINDOW_COUNT: usize = 8;
const MAX_DIGIT: usize = 8;

pub(super) struct Modulus {
    pub words: Words,
    limbs: [u64; 5],
    /// -1 / modulus, modulo 2^64.
    negative_inverse: u64,
    r_squared: Words,
}

impl Modulus {
    const fn new(words: Words, r_squared: Words) -> Self {
        let (limbs, negative_inverse) = (
            split_words(&words, WIDTH),
            invert_word(words[0]).wrapping_neg(),
        );
        Self {
            words,
            limbs,
            negative_inverse,
            r_squared,
        }
    }
}

pub(super) const FIELD: Modulus = Modulus::new(
    [u64::MAX, 0xffff_ffff, 0, 0xffff_ffff_0000_0001],
    [
        0x300,
        0xffff_fbff_ffff_ff00,
        0xffff_ffff_ffff_feff,
        0x4ff_ffff_fdff,
    ],
);
pub(super) const GROUP: Modulus = Modulus::new(
    ORDER,
    [
        0x0845_cc0d_ea6d_c3ba,
        0x5571_bb19_2a06_7d8a,
        0x45b2_392b_6bec_5961,
        0xe12d_9559_d956_1fc2,
    ],
);
/// R modulo the field's prime, which is the Montgomery form of 1.
const FIELD_ONE: Words = [0x10, 0xffff_fff0_0000_0000, u64::MAX, 0xf_ffff_ffef];
const CURVE_B: Words = [
    0x3bce_3c3e_27d2_604b,
    0x651d_06b0_cc53_b0f6,
    0xb3eb_bd55_7698_86bc,
    0x5ac6_35d8_aa3a_93e7,
];
const GENERATOR: [Words; 2] = [
    [
        0xf4a1_3945_d898_c296,
        0x7703_7d81_2deb_33a0,
        0xf8bc_e6e5_63a4_40f2,
        0x6b17_d1f2_e12c_4247,
    ],
    [
        0xcbb6_4068_37bf_51f5,
        0x2bce_3357_6b31_5ece,
        0x8ee7_eb4a_7c0f_9e16,
        0x4fe3_42e2_fe1a_7f9b,
    ],
];

/// Non-negative integers whose limbs are below 2^52.
#[derive(Clone, Copy)]
pub(super) struct Operand(pub Limbs);

impl Operand {
    #[inline(always)]
    pub fn from_words(words: &Words) -> Self {
        Self(Limbs::broadcast(split_words(words, WIDTH)))
    }

    /// The value is below 2^256.
    #[inline(always)]
    pub fn to_words(self, lane_index: usize) -> Words {
        join_limbs(&self.0.get_lane(lane_index), WIDTH)
    }
}

/// The limbs are signed. The last one of the result has the sign of the value.
#[inline(always)]
fn propagate_carries(Limbs(mut limbs): Limbs) -> Limbs {
    for index in 0..4 {
        limbs[index + 1] = limbs[index + 1] + limbs[index].shift_right_signed(WIDTH as u64);
        limbs[index] = limbs[index] & LIMB_MASK;
    }
    Limbs(limbs)
}

/// Returns a residue of `left * right / R` below `left * right / R + modulus`, with limbs below 2^57.
#[inline(always)]
fn multiply_modulo(
    Operand(Limbs(left)): Operand,
    Operand(Limbs(right)): Operand,
    modulus: &Modulus,
) -> Limbs {
    let mut columns = [Vector::ZERO; 10];
    seq_macro::seq!(I in 0..5 {
        for j in 0..5 {
            columns[I + j] = columns[I + j].add_low_product(left[I], right[j]);
            columns[I + j + 1] = columns[I + j + 1].add_high_product(left[I], right[j]);
        }
    });
    seq_macro::seq!(I in 0..5 {
        let multiple = match modulus.negative_inverse {
            1 => columns[I],
            inverse => Vector::ZERO.add_low_product(columns[I], Vector::broadcast(inverse)),
        };
        for j in 0..5 {
            if modulus.limbs[j] != 0 {
                let limb = Vector::broadcast(modulus.limbs[j]);
                columns[I + j] = columns[I + j].add_low_product(multiple, limb);
                columns[I + j + 1] = columns[I + j + 1].add_high_product(multiple, limb);
            }
        }
        columns[I + 1] = columns[I + 1] + (columns[I] >> WIDTH as u64);
    });
    map_limbs!(|index| columns[index + 5])
}

/// For operands below 2^259, the product is below 2^259.
#[inline(always)]
pub(super) fn multiply(left: Operand, right: Operand) -> Limbs {
    multiply_modulo(left, right, &FIELD)
}

/// Returns a positive residue below 2^258 of a signed sum of at most 16 products.
#[inline(always)]
pub(super) fn reduce(Limbs([l0, l1, l2, l3, l4]): Limbs) -> Operand {
    // One less than the estimated quotient leaves about 2^256 to 2^257. The prime is
    // 2^256 - 2^224 + 2^192 + 2^96 - 1.
    let quotient = l4.shift_right_signed(48) - Vector::broadcast(1);
    let l4 = l4 + (quotient << 16) - (quotient << 48);
    Operand(propagate_carries(Limbs([
        l0 + quotient,
        l1 - (quotient << 44),
        l2,
        l3 - (quotient << 36),
        l4,
    ])))
}

/// Returns the least residue of a non-negative `value` below twice `modulus`.
#[inline]
#[target_feature(enable = "avx512f")]
fn reduce_once(value: Limbs, modulus: &Modulus) -> Operand {
    let difference = propagate_carries(value - Limbs::broadcast(modulus.limbs));
    let is_negative = difference.0[4].test_bits(1 << 63);
    Operand(difference.replace_secret_lanes(is_negative, propagate_carries(value)))
}

/// Returns the least residue of `left * right / R`. The product is below `R * modulus`.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn multiply_and_reduce(left: Operand, right: Operand, modulus: &Modulus) -> Operand {
    reduce_once(multiply_modulo(left, right, modulus), modulus)
}

/// Multiplies by R.
#[target_feature(enable = "avx512f,avx512ifma")]
fn convert_to_montgomery(value: Operand, modulus: &Modulus) -> Operand {
    multiply_and_reduce(value, Operand::from_words(&modulus.r_squared), modulus)
}

/// Returns the least residue of `dividend / divisor`. `divisor` is below `modulus`.
#[target_feature(enable = "avx512f,avx512ifma")]
fn divide(dividend: Operand, divisor: &Words, modulus: &Modulus) -> Operand {
    let inverse = Operand::from_words(&Zeroizing::new(invert(divisor, &modulus.words)));
    multiply_and_reduce(convert_to_montgomery(dividend, modulus), inverse, modulus)
}

/// Projective coordinates in Montgomery form. The identity is (0, 1, 0).
#[derive(Clone, Copy)]
struct Point([Operand; 3]);

impl Point {
    #[inline(always)]
    fn permute_lanes(&self, indexes: [u64; LANE_COUNT]) -> Self {
        let mut point = *self;
        for coordinate in &mut point.0 {
            coordinate.0 = coordinate.0.permute_lanes(Vector::from_lanes(indexes));
        }
        point
    }

    /// Returns the least residue of the affine x or y, not in Montgomery form. Only that lane is valid.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn compute_affine_coordinate(&self, coordinate_index: usize, lane_index: usize) -> Operand {
        let z = multiply_and_reduce(self.0[2], Operand::from_words(&FIELD_ONE), &FIELD);
        divide(self.0[coordinate_index], &z.to_words(lane_index), &FIELD)
    }
}

/// Algorithm 4 of Renes, Costello and Batina (2016). It is complete: the points may be equal, opposite
/// or the identity.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512ifma")]
fn add_points(&Point([x1, y1, z1]): &Point, &Point([x2, y2, z2]): &Point, b: &Operand) -> Point {
    let (xx, yy, zz) = (multiply(x1, x2), multiply(y1, y2), multiply(z1, z2));
    let xy = multiply(add_operands(x1, y1), add_operands(x2, y2)) - xx - yy;
    let yz = multiply(add_operands(y1, z1), add_operands(y2, z2)) - yy - zz;
    let xz = multiply(add_operands(x1, z1), add_operands(x2, z2)) - xx - zz;
    let bzz_3 = triple(xz - multiply(*b, reduce(zz)));
    let bxz_3 = reduce(triple(multiply(*b, reduce(xz)) - triple(zz) - xx));
    let (sum, difference) = (reduce(yy + bzz_3), reduce(yy - bzz_3));
    let (xy, yz, xx_3) = (reduce(xy), reduce(yz), reduce(triple(xx - zz)));
    Point([
        reduce(multiply(sum, xy) - multiply(yz, bxz_3)),
        reduce(multiply(sum, difference) + multiply(xx_3, bxz_3)),
        reduce(multiply(difference, yz) + multiply(xy, xx_3)),
    ])
}

#[inline(always)]
fn add_operands(left: Operand, right: Operand) -> Operand {
    Operand(propagate_carries(left.0 + right.0))
}

#[inline(always)]
fn triple(value: Limbs) -> Limbs {
    value + value + value
}

struct Table {
    /// The curve's constant, in Montgomery form.
    b: Operand,
    /// Lane `l` of `multiples[w][d - 1]` has the affine point `d * 2^(32 * l + 4 * w) * G`.
    multiples: Vec<[[Limbs; 2]; MAX_DIGIT]>,
}

impl Table {
    #[cold]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn compute() -> Self {
        let [b, x, y] = [CURVE_B, GENERATOR[0], GENERATOR[1]]
            .map(|words| convert_to_montgomery(Operand::from_words(&words), &FIELD));
        let mut base = Point([x, y, Operand::from_words(&FIELD_ONE)]);
        for doubling_index in 0..32 * (LANE_COUNT - 1) {
            let doubled = add_points(&base, &base, &b);
            for (coordinate, doubled) in base.0.iter_mut().zip(doubled.0) {
                coordinate.0 =
                    (coordinate.0).replace_lanes(0xfe << (doubling_index / 32), doubled.0);
            }
        }
        let mut multiples = vec![[[Limbs::ZERO; 2]; MAX_DIGIT]; WINDOW_COUNT];
        for window in &mut multiples {
            let mut multiple = base;
            for (index, entry) in window.iter_mut().enumerate() {
                if index > 0 {
                    multiple = add_points(&multiple, &base, &b);
                }
                for (coordinate_index, coordinate) in entry.iter_mut().enumerate() {
                    for lane_index in 0..LANE_COUNT {
                        let affine =
                            multiple.compute_affine_coordinate(coordinate_index, lane_index);
                        *coordinate = coordinate.replace_lanes(
                            1 << lane_index,
                            convert_to_montgomery(affine, &FIELD).0,
                        );
                    }
                }
            }
            base = add_points(&multiple, &multiple, &b);
        }
        Self { b, multiples }
    }

    /// Reads every entry of a window. The low 5 bits of each lane of `bits` are those of the window and
    /// the one below it, which Booth's recoding turns into a digit from -8 to 8.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn select_point(&self, window_index: usize, bits: Vector) -> Point {
        let is_negative = bits.test_bits(16);
        let digit = ((bits & 31) + Vector::broadcast(1)) >> 1;
        let magnitude = digit.replace_lanes(is_negative, Vector::broadcast(16) - digit);
        let one = Operand::from_words(&FIELD_ONE).0;
        let mut coordinates = [Limbs::ZERO, one];
        for (index, entry) in self.multiples[window_index].iter().enumerate() {
            let is_equal = !(magnitude - Vector::broadcast(index as u64 + 1)).test_bits(u64::MAX);
            for (coordinate, candidate) in coordinates.iter_mut().zip(entry) {
                *coordinate = coordinate.replace_secret_lanes(is_equal, *candidate);
            }
        }
        let [x, y] = coordinates;
        let y = y.replace_secret_lanes(
            is_negative,
            propagate_carries(Limbs::broadcast(FIELD.limbs) - y),
        );
        Point(
            [
                x,
                y,
                Limbs::ZERO.replace_secret_lanes(magnitude.test_bits(u64::MAX), one),
            ]
            .map(Operand),
        )
    }

    /// Returns the affine x of `scalar * G` in lane 0.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply_generator(&self, scalar: &Words) -> Operand {
        // The negated scalar gives the same x. One of the two is below 2^255, and has no 65th digit.
        let negation_mask = hide_value(scalar[3] as i64 >> 63) as u64;
        let mut words = Zeroizing::new(subtract_words(&ORDER, scalar).0);
        for index in 0..4 {
            words[index] = words[index] & negation_mask | scalar[index] & !negation_mask;
        }
        let parts = Vector::from_lanes(split_words(&words, 32));
        let lower_parts = parts.permute_lanes(Vector::from_lanes([7, 0, 1, 2, 3, 4, 5, 6]));
        let bits = (parts << 1) + (lower_parts >> 31);
        let mut sum = self.select_point(0, bits);
        for window_index in 1..WINDOW_COUNT {
            let point = self.select_point(window_index, bits >> (4 * window_index as u64));
            sum = add_points(&sum, &point, &self.b);
        }
        for indexes in [
            [4, 5, 6, 7, 0, 1, 2, 3],
            [2, 3, 0, 1, 6, 7, 4, 5],
            [1, 0, 3, 2, 5, 4, 7, 6],
        ] {
            sum = add_points(&sum, &sum.permute_lanes(indexes), &self.b);
        }
        sum.compute_affine_coordinate(0, 0)
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn compute_signature(key: &Words, nonce: &Words, hash: &Words) -> [Words; 2] {
    static TABLE: OnceLock<Table> = OnceLock::new();
    let r = reduce_once(
        TABLE
            .get_or_init(|| Table::compute())
            .multiply_generator(nonce)
            .0,
        &GROUP,
    );
    let product = multiply_and_reduce(
        convert_to_montgomery(r, &GROUP),
        Operand::from_words(key),
        &GROUP,
    );
    let s = divide(
        add_operands(product, Operand::from_words(hash)),
        nonce,
        &GROUP,
    );
    [r.to_words(0), s.to_words(0)]
}
