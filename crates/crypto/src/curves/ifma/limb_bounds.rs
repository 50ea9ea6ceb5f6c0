//! Proves the limb bounds of `x25519.rs` for all scalars and points, by compiling that file with an interval
//! in place of each lane. An operation panics if any value of its intervals would wrap or be truncated.

use super::{LANE_COUNT, Words, inversion, join_limbs};

#[allow(clippy::duplicate_mod)]
#[path = "x25519.rs"]
mod x25519;

/// Stands for every limb of 51 bits.
const ANY_LIMB: u64 = u64::MAX;
/// Stands for 0 and 1. The single ladder doubles it.
const ANY_BIT: u64 = 1 << 40;

fn split_words<const COUNT: usize>(_: &Words, width: usize) -> [u64; COUNT] {
    assert_eq!(width, 51);
    [ANY_LIMB; COUNT]
}

fn hide_value(_: i64) -> i64 {
    ANY_BIT as i64
}

mod vector {
    use std::{
        array::from_fn,
        cell::RefCell,
        collections::BTreeMap,
        ops::{Add, BitAnd, Shl, Shr, Sub},
    };

    use super::{ANY_BIT, ANY_LIMB, LANE_COUNT};
    pub(super) use crate::curves::ifma::vector::{LaneMask, map_limbs};

    const FACTOR_MASK: u64 = (1 << 52) - 1;

    thread_local! {
        /// For the maxima of two factors whose product can exceed 52 bits: the uses of its low half, minus
        /// those of its high half.
        pub static UNPAIRED_HALVES: RefCell<BTreeMap<[u64; 2], i64>> = RefCell::default();
    }

    /// The least and the greatest value.
    #[derive(Clone, Copy)]
    struct Interval(u64, u64);

    impl Interval {
        fn join(self, other: Self) -> Self {
            Self(self.0.min(other.0), self.1.max(other.1))
        }
    }

    #[derive(Clone, Copy)]
    pub struct Vector([Interval; LANE_COUNT]);

    impl Vector {
        pub const ZERO: Self = Self([Interval(0, 0); LANE_COUNT]);

        pub fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
            Self(lanes.map(|lane| match lane {
                ANY_LIMB => Interval(0, (1 << 51) - 1),
                _ if lane == 2 * ANY_BIT => Interval(0, 2),
                _ => Interval(lane, lane),
            }))
        }

        pub fn broadcast(value: u64) -> Self {
            Self::from_lanes([value; LANE_COUNT])
        }

        fn combine_lanes(
            self,
            other: Self,
            combine: impl Fn(Interval, Interval) -> Interval,
        ) -> Self {
            Self(from_fn(|index| combine(self.0[index], other.0[index])))
        }

        fn multiply_lanes(self, other: Self, is_high: bool) -> Self {
            self.combine_lanes(other, |Interval(_, left), Interval(_, right)| {
                assert!(left.max(right) <= FACTOR_MASK, "a factor exceeds 52 bits");
                let product = u128::from(left) * u128::from(right);
                let high = (product >> 52) as u64;
                if high > 0 {
                    UNPAIRED_HALVES.with_borrow_mut(|counts| {
                        *counts.entry([left, right]).or_default() += if is_high { -1 } else { 1 }
                    });
                }
                let low = product.min(FACTOR_MASK.into()) as u64;
                Interval(0, if is_high { high } else { low })
            })
        }

        pub fn add_low_product(self, left: Self, right: Self) -> Self {
            self + left.multiply_lanes(right, false)
        }

        pub fn add_high_product(self, left: Self, right: Self) -> Self {
            self + left.multiply_lanes(right, true)
        }

        pub fn replace_lanes(self, mask: LaneMask, other: Self) -> Self {
            Self(from_fn(|index| {
                [self, other][usize::from(mask >> index & 1)].0[index]
            }))
        }

        fn permute_lanes(self, indexes: Self) -> Self {
            Self(indexes.0.map(|Interval(first, last)| {
                let lanes = self.0[first as usize..=last as usize].iter().copied();
                lanes.reduce(Interval::join).unwrap()
            }))
        }

        /// Only `replace_secret_lanes` takes the result, and ignores it.
        pub fn test_bits(self, _: u64) -> SecretMask {
            SecretMask
        }

        pub unsafe fn hide_lanes(self) -> Self {
            self
        }
    }

    #[derive(Clone, Copy)]
    pub struct SecretMask;

    impl Add for Vector {
        type Output = Self;

        fn add(self, other: Self) -> Self {
            self.combine_lanes(other, |left, right| {
                Interval(left.0.strict_add(right.0), left.1.strict_add(right.1))
            })
        }
    }

    impl Sub for Vector {
        type Output = Self;

        fn sub(self, other: Self) -> Self {
            self.combine_lanes(other, |left, right| {
                Interval(left.0.strict_sub(right.1), left.1.strict_sub(right.0))
            })
        }
    }

    impl BitAnd<u64> for Vector {
        type Output = Self;

        fn bitand(self, mask: u64) -> Self {
            Self(self.0.map(|lane| Interval(0, lane.1.min(mask))))
        }
    }

    impl Shl<u64> for Vector {
        type Output = Self;

        fn shl(self, count: u64) -> Self {
            let shift = |value: u64| value.strict_mul(2u64.pow(count as u32));
            Self(self.0.map(|lane| Interval(shift(lane.0), shift(lane.1))))
        }
    }

    impl Shr<u64> for Vector {
        type Output = Self;

        fn shr(self, count: u64) -> Self {
            Self(
                self.0
                    .map(|lane| Interval(lane.0 >> count, lane.1 >> count)),
            )
        }
    }

    #[derive(Clone, Copy)]
    pub struct Limbs(pub [Vector; 5]);

    impl Limbs {
        pub const ZERO: Self = Self([Vector::ZERO; 5]);

        pub fn broadcast(limbs: [u64; 5]) -> Self {
            Self(limbs.map(Vector::broadcast))
        }

        /// Checks what `to_words` needs: the value is below twice the prime.
        pub fn get_lane(&self, lane_index: usize) -> [u64; 5] {
            let limbs = self.0.map(|limb| limb.0[lane_index].1);
            assert!(limbs.iter().all(|limb| *limb < 3 << 50), "{limbs:x?}");
            limbs
        }

        pub fn replace_lanes(self, mask: LaneMask, other: Self) -> Self {
            map_limbs!(|index| self.0[index].replace_lanes(mask, other.0[index]))
        }

        pub fn replace_secret_lanes(self, _: SecretMask, other: Self) -> Self {
            map_limbs!(|index| self.0[index].combine_lanes(other.0[index], Interval::join))
        }

        pub fn permute_lanes(self, indexes: Vector) -> Self {
            map_limbs!(|index| self.0[index].permute_lanes(indexes))
        }
    }

    impl Add for Limbs {
        type Output = Self;

        fn add(self, other: Self) -> Self {
            map_limbs!(|index| self.0[index] + other.0[index])
        }
    }

    impl Sub for Limbs {
        type Output = Self;

        fn sub(self, other: Self) -> Self {
            map_limbs!(|index| self.0[index] - other.0[index])
        }
    }
}

#[test]
fn no_input_of_either_ladder_overflows_a_limb() {
    let bytes = [0; 32];
    x25519::run_ladder(&bytes, &bytes);
    x25519::run_ladders(&[(&bytes, &bytes); LANE_COUNT]);
    let counts = vector::UNPAIRED_HALVES.take();
    assert!(!counts.is_empty());
    let unpaired = Vec::from_iter(counts.into_iter().filter(|(_, count)| *count != 0));
    assert_eq!(unpaired, [], "half of a product is dropped");
}
