//! Eight 64-bit lanes, and eight integers of five limbs.
//!
//! These methods are safe only because every caller runs below a method of [`super::Ifma`].

#[path = "limbs.rs"]
mod limbs;

use std::{
    arch::x86_64::*,
    mem::transmute,
    ops::{Add, BitAnd, Shl, Shr, Sub},
};

pub(super) use self::limbs::{Limbs, map_limbs};
use super::LANE_COUNT;

/// Bit `i` selects lane `i`.
pub(super) type LaneMask = u8;

#[derive(Clone, Copy)]
pub struct Vector(__m512i);

macro_rules! call_intrinsic {
    ($call:expr) => {
        // SAFETY: the CPU has the target features (see above), and the intrinsic accesses no memory.
        unsafe { $call }
    };
}

impl Vector {
    pub const ZERO: Self = Self::from_lanes([0; LANE_COUNT]);

    #[inline(always)]
    pub const fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
        // SAFETY: both types are 64 bytes of plain data.
        Self(unsafe { transmute::<[u64; LANE_COUNT], __m512i>(lanes) })
    }

    #[inline(always)]
    pub fn to_lanes(self) -> [u64; LANE_COUNT] {
        // SAFETY: both types are 64 bytes of plain data.
        unsafe { transmute(self.0) }
    }

    #[inline(always)]
    pub fn broadcast(value: u64) -> Self {
        Self(call_intrinsic!(_mm512_set1_epi64(value as i64)))
    }

    /// Adds bits 0 to 51 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub fn add_low_product(self, left: Self, right: Self) -> Self {
        Self(call_intrinsic!(_mm512_madd52lo_epu64(
            self.0, left.0, right.0
        )))
    }

    /// Adds bits 52 to 103 of that product.
    #[inline(always)]
    pub fn add_high_product(self, left: Self, right: Self) -> Self {
        Self(call_intrinsic!(_mm512_madd52hi_epu64(
            self.0, left.0, right.0
        )))
    }

    #[inline(always)]
    pub fn shift_right_signed(self, count: u64) -> Self {
        Self(call_intrinsic!(_mm512_srav_epi64(
            self.0,
            Self::broadcast(count).0
        )))
    }

    #[inline(always)]
    pub fn replace_lanes(self, mask: LaneMask, other: Self) -> Self {
        Self(call_intrinsic!(_mm512_mask_blend_epi64(
            mask, self.0, other.0
        )))
    }

    /// Lane `i` of the result is lane `indexes[i]` of `self`.
    #[inline(always)]
    pub fn permute_lanes(self, indexes: Self) -> Self {
        Self(call_intrinsic!(_mm512_permutexvar_epi64(indexes.0, self.0)))
    }

    /// Returns the lanes that have a bit of `bits`. The optimizer cannot see through the mask, so it
    /// does not replace the use of one by a branch or by a masked load.
    #[inline(always)]
    pub fn test_bits(self, bits: u64) -> LaneMask {
        let mask = call_intrinsic!(_mm512_test_epi64_mask(self.0, Self::broadcast(bits).0));
        super::hide_value(mask.into()) as LaneMask
    }

    /// Makes the optimizer load the whole vector into a register.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn hide_lanes(mut self) -> Self {
        // SAFETY: the template has no instruction.
        unsafe {
            std::arch::asm!("/* {0} */", inout(zmm_reg) self.0, options(pure, nomem, nostack, preserves_flags))
        };
        self
    }
}

macro_rules! implement_operator {
    ($trait:ident<$operand:ty>, $method:ident, $intrinsic:ident, $convert:expr) => {
        impl $trait<$operand> for Vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, operand: $operand) -> Self {
                let operand: Self = $convert(operand);
                Self(call_intrinsic!($intrinsic(self.0, operand.0)))
            }
        }
    };
}

implement_operator!(Add<Vector>, add, _mm512_add_epi64, std::convert::identity);
implement_operator!(Sub<Vector>, sub, _mm512_sub_epi64, std::convert::identity);
implement_operator!(BitAnd<u64>, bitand, _mm512_and_si512, Vector::broadcast);
implement_operator!(Shl<u64>, shl, _mm512_sllv_epi64, Vector::broadcast);
implement_operator!(Shr<u64>, shr, _mm512_srlv_epi64, Vector::broadcast);

impl Limbs {
    /// Like [`Self::replace_lanes`], but only in registers: `mask` selects no bytes of a load or a store.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn replace_secret_lanes(self, mask: LaneMask, other: Self) -> Self {
        map_limbs!(|index| (self.0[index].hide_lanes())
            .replace_lanes(mask, other.0[index].hide_lanes())
            .hide_lanes())
    }
}
