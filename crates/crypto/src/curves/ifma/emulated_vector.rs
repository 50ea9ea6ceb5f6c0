//! The operations of `vector.rs` in scalar arithmetic, as Intel's manual defines their instructions.

#[allow(clippy::duplicate_mod)]
#[path = "limbs.rs"]
mod limbs;

use std::{
    array::from_fn,
    ops::{Add, BitAnd, Shl, Shr, Sub},
};

pub(super) use self::limbs::{Limbs, map_limbs};
use super::LANE_COUNT;
pub(super) use crate::curves::ifma::vector::LaneMask;

const FACTOR_MASK: u64 = (1 << 52) - 1;

#[derive(Clone, Copy)]
pub struct Vector([u64; LANE_COUNT]);

impl Vector {
    pub const ZERO: Self = Self([0; LANE_COUNT]);

    pub fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
        Self(lanes)
    }

    pub fn to_lanes(self) -> [u64; LANE_COUNT] {
        self.0
    }

    pub fn broadcast(value: u64) -> Self {
        Self([value; LANE_COUNT])
    }

    /// Returns 52 bits of the product of each lane's low 52 bits, from bit `shift` on.
    fn multiply_lanes(self, other: Self, shift: u32) -> Self {
        Self(from_fn(|index| {
            let [left, right] = [self, other].map(|factor| factor.0[index] & FACTOR_MASK);
            ((u128::from(left) * u128::from(right)) >> shift) as u64 & FACTOR_MASK
        }))
    }

    pub fn add_low_product(self, left: Self, right: Self) -> Self {
        self + left.multiply_lanes(right, 0)
    }

    pub fn add_high_product(self, left: Self, right: Self) -> Self {
        self + left.multiply_lanes(right, 52)
    }

    pub fn replace_lanes(self, mask: LaneMask, other: Self) -> Self {
        Self(from_fn(|index| match mask >> index & 1 {
            0 => self.0[index],
            _ => other.0[index],
        }))
    }

    pub fn permute_lanes(self, indexes: Self) -> Self {
        Self(indexes.0.map(|index| self.0[index as usize % LANE_COUNT]))
    }

    pub fn test_bits(self, bits: u64) -> LaneMask {
        let masks = (0..LANE_COUNT).map(|index| LaneMask::from(self.0[index] & bits != 0) << index);
        masks.sum()
    }

    /// # Safety
    ///
    /// It has no precondition, and only keeps the signature of the real method.
    pub unsafe fn hide_lanes(self) -> Self {
        self
    }
}

macro_rules! implement_operator {
    ($trait:ident<$operand:ty>, $method:ident, $convert:expr, $combine:expr) => {
        impl $trait<$operand> for Vector {
            type Output = Self;

            fn $method(self, operand: $operand) -> Self {
                let operand: Self = $convert(operand);
                Self(from_fn(|index| $combine(self.0[index], operand.0[index])))
            }
        }
    };
}

implement_operator!(Add<Vector>, add, std::convert::identity, u64::wrapping_add);
implement_operator!(Sub<Vector>, sub, std::convert::identity, u64::wrapping_sub);
implement_operator!(BitAnd<u64>, bitand, Vector::broadcast, u64::bitand);
implement_operator!(Shl<u64>, shl, Vector::broadcast, u64::shl);
implement_operator!(Shr<u64>, shr, Vector::broadcast, u64::shr);

impl Limbs {
    pub fn replace_secret_lanes(self, mask: LaneMask, other: Self) -> Self {
        self.replace_lanes(mask, other)
    }
}
