//! AVX2 vectors of 8 lanes.

use std::arch::{asm, x86_64::*};

use super::{
    Block,
    vector::{Vector, VectorLanes},
};

impl Vector for __m256i {
    #[inline(always)]
    unsafe fn splat(word: u32) -> Self {
        _mm256_set1_epi32(word.cast_signed())
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        _mm256_add_epi32(self, other)
    }

    #[inline(always)]
    unsafe fn xor(self, other: Self) -> Self {
        _mm256_xor_si256(self, other)
    }

    #[inline(always)]
    unsafe fn shift_right(self, bit_count: i32) -> Self {
        _mm256_srlv_epi32(self, _mm256_set1_epi32(bit_count))
    }

    #[inline(always)]
    unsafe fn rotate_right(self, bit_count: i32) -> Self {
        let wrapped = _mm256_sllv_epi32(self, _mm256_set1_epi32(32 - bit_count));
        _mm256_or_si256(self.shift_right(bit_count), wrapped)
    }

    #[inline(always)]
    unsafe fn choose(x: Self, y: Self, z: Self) -> Self {
        _mm256_and_si256(x, y.xor(z)).xor(z)
    }

    #[inline(always)]
    unsafe fn parity(x: Self, y: Self, z: Self) -> Self {
        x.xor(y.xor(z))
    }

    #[inline(always)]
    unsafe fn majority(x: Self, y: Self, z: Self) -> Self {
        _mm256_and_si256(x.xor(y), y.xor(z)).xor(y)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn hide_value(mut self) -> Self {
        // SAFETY: the template has no instructions.
        unsafe {
            asm!("/* {0} */", inout(ymm_reg) self, options(pure, nomem, nostack, preserves_flags))
        };
        self
    }
}

impl VectorLanes<8> for __m256i {
    const REGISTER_COUNT: usize = 16;

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn enable_features<T>(operation: impl FnOnce() -> T) -> T {
        operation()
    }

    #[inline(always)]
    unsafe fn load_transposed(blocks: &[Block; 8]) -> [Self; 16] {
        let byte_order =
            _mm256_broadcastsi128_si256(_mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203));
        let mut words = [_mm256_setzero_si256(); 16];
        for (quarter, rows) in words.as_chunks_mut::<4>().0.iter_mut().enumerate() {
            for lane in 0..4 {
                let low = blocks[lane].as_ptr().cast::<__m128i>();
                let high = blocks[lane + 4].as_ptr().cast::<__m128i>();
                // SAFETY: each pointer is to a whole block, which has four quarters.
                let row = unsafe { _mm256_loadu2_m128i(high.add(quarter), low.add(quarter)) };
                rows[lane] = _mm256_shuffle_epi8(row, byte_order);
            }
            let low_01 = _mm256_unpacklo_epi32(rows[0], rows[1]);
            let high_01 = _mm256_unpackhi_epi32(rows[0], rows[1]);
            let low_23 = _mm256_unpacklo_epi32(rows[2], rows[3]);
            let high_23 = _mm256_unpackhi_epi32(rows[2], rows[3]);
            *rows = [
                _mm256_unpacklo_epi64(low_01, low_23),
                _mm256_unpackhi_epi64(low_01, low_23),
                _mm256_unpacklo_epi64(high_01, high_23),
                _mm256_unpackhi_epi64(high_01, high_23),
            ];
        }
        words
    }
}
