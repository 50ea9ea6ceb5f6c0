//! Eight integers of five limbs, over the vectors of the parent module.

use std::ops::{Add, Sub};

use super::{LaneMask, Vector};

/// One integer in each lane, least significant limb first. The operators propagate no carries.
#[derive(Clone, Copy)]
pub struct Limbs(pub [Vector; 5]);

/// Evaluates `$limb` for each `$index` of a limb.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {{
        let mut result = Limbs::ZERO;
        for $index in 0..5 {
            result.0[$index] = $limb;
        }
        result
    }};
}
pub(crate) use map_limbs;

impl Limbs {
    pub const ZERO: Self = Self([Vector::ZERO; 5]);

    #[inline(always)]
    pub fn broadcast(limbs: [u64; 5]) -> Self {
        map_limbs!(|index| Vector::broadcast(limbs[index]))
    }

    #[inline(always)]
    pub fn get_lane(&self, lane_index: usize) -> [u64; 5] {
        self.0.map(|limb| limb.to_lanes()[lane_index])
    }

    #[inline(always)]
    pub fn replace_lanes(self, mask: LaneMask, other: Self) -> Self {
        map_limbs!(|index| self.0[index].replace_lanes(mask, other.0[index]))
    }

    #[inline(always)]
    pub fn permute_lanes(self, indexes: Vector) -> Self {
        map_limbs!(|index| self.0[index].permute_lanes(indexes))
    }
}

impl Add for Limbs {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        map_limbs!(|index| self.0[index] + other.0[index])
    }
}

impl Sub for Limbs {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        map_limbs!(|index| self.0[index] - other.0[index])
    }
}
