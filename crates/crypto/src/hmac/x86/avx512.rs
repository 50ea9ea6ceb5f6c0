//! AVX-512 vectors of 16 lanes.

use std::arch::{asm, x86_64::*};

use super::{
    Block,
    vector::{Vector, VectorLanes},
};
use crate::transpose::transpose_blocks;

impl Vector for __m512i {
    #[inline(always)]
    unsafe fn splat(word: u32) -> Self {
        _mm512_set1_epi32(word.cast_signed())
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        _mm512_add_epi32(self, other)
    }

    #[inline(always)]
    unsafe fn xor(self, other: Self) -> Self {
        _mm512_xor_si512(self, other)
    }

    #[inline(always)]
    unsafe fn shift_right(self, bit_count: i32) -> Self {
        _mm512_srlv_epi32(self, _mm512_set1_epi32(bit_count))
    }

    #[inline(always)]
    unsafe fn rotate_right(self, bit_count: i32) -> Self {
        _mm512_rorv_epi32(self, _mm512_set1_epi32(bit_count))
    }

    #[inline(always)]
    unsafe fn choose(x: Self, y: Self, z: Self) -> Self {
        _mm512_ternarylogic_epi32::<0xca>(x, y, z)
    }

    #[inline(always)]
    unsafe fn parity(x: Self, y: Self, z: Self) -> Self {
        _mm512_ternarylogic_epi32::<0x96>(x, y, z)
    }

    #[inline(always)]
    unsafe fn majority(x: Self, y: Self, z: Self) -> Self {
        _mm512_ternarylogic_epi32::<0xe8>(x, y, z)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    unsafe fn hide_value(mut self) -> Self {
        // SAFETY: the template has no instructions.
        unsafe {
            asm!("/* {0} */", inout(zmm_reg) self, options(pure, nomem, nostack, preserves_flags))
        };
        self
    }
}

impl VectorLanes<16> for __m512i {
    const REGISTER_COUNT: usize = 32;

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512bw")]
    unsafe fn enable_features<T>(operation: impl FnOnce() -> T) -> T {
        operation()
    }

    #[inline(always)]
    unsafe fn load_transposed(blocks: &[Block; 16]) -> [Self; 16] {
        let byte_order = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
        let mut rows = [_mm512_setzero_si512(); 16];
        seq_macro::seq!(LANE in 0..16 {
            // SAFETY: the pointer is to a whole block.
            let block = unsafe { _mm512_loadu_si512(blocks[LANE].as_ptr().cast()) };
            rows[LANE] = _mm512_shuffle_epi8(block, byte_order);
        });
        for rows in rows.as_chunks_mut::<4>().0 {
            let low_01 = _mm512_unpacklo_epi32(rows[0], rows[1]);
            let high_01 = _mm512_unpackhi_epi32(rows[0], rows[1]);
            let low_23 = _mm512_unpacklo_epi32(rows[2], rows[3]);
            let high_23 = _mm512_unpackhi_epi32(rows[2], rows[3]);
            *rows = [
                _mm512_unpacklo_epi64(low_01, low_23),
                _mm512_unpackhi_epi64(low_01, low_23),
                _mm512_unpacklo_epi64(high_01, high_23),
                _mm512_unpackhi_epi64(high_01, high_23),
            ];
        }
        for index in 0..4 {
            [
                rows[index],
                rows[index + 4],
                rows[index + 8],
                rows[index + 12],
            ] = transpose_blocks([
                rows[index],
                rows[index + 4],
                rows[index + 8],
                rows[index + 12],
            ]);
        }
        rows
    }
}
