//! AVX-512 operations on one 32-bit word of each of 16 lanes.

use std::{
    arch::{asm, x86_64::*},
    array,
    mem::transmute,
};

use super::{Block, LANE_COUNT, State, VectorState};
use crate::transpose::transpose_blocks;

pub type Vector = __m512i;

/// Truth tables for `_mm512_ternarylogic_epi32`.
pub const CHOOSE: i32 = 0xca;
pub const PARITY: i32 = 0x96;
pub const MAJORITY: i32 = 0xe8;

/// Adds, and keeps the compiler from reassociating the sum: it would lengthen a round's critical path.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn add(left: Vector, right: Vector) -> Vector {
    let mut sum = _mm512_add_epi32(left, right);
    // SAFETY: the template has no instructions.
    unsafe {
        asm!("/* {0} */", inout(zmm_reg) sum, options(pure, nomem, nostack, preserves_flags))
    };
    sum
}

/// One block of each of 16 inputs.
#[derive(Clone, Copy)]
pub struct BlockCursor<'a> {
    inputs: &'a [&'a [Block]; LANE_COUNT],
    /// Below the length of every input.
    block_index: usize,
}

#[inline(always)]
pub fn iterate_blocks<'a>(
    inputs: &'a [&'a [Block]; LANE_COUNT],
) -> impl Iterator<Item = BlockCursor<'a>> {
    let block_count = inputs[0].len();
    assert!(
        inputs.iter().all(|input| input.len() == block_count),
        "inputs differ in length"
    );
    (0..block_count).map(move |block_index| BlockCursor {
        inputs,
        block_index,
    })
}

impl BlockCursor<'_> {
    #[inline(always)]
    fn get_pointer(self, lane: usize) -> *const Block {
        self.inputs[lane].as_ptr().wrapping_add(self.block_index)
    }

    /// Prefetches for one lane in every fourth round. A burst of 16 would exhaust the miss buffers.
    #[inline]
    #[target_feature(enable = "sse")]
    pub fn prefetch_for_round(self, round: usize) {
        if round.is_multiple_of(4) && round / 4 < LANE_COUNT {
            _mm_prefetch::<_MM_HINT_T0>(self.get_pointer(round / 4).wrapping_add(3).cast());
        }
    }

    /// Returns each lane's 16 big-endian words.
    ///
    /// # Safety
    /// The CPU must have AVX-512F and AVX-512BW. (`target_feature` excludes `inline(always)`.)
    #[inline(always)]
    pub unsafe fn load_words(self) -> [Vector; 16] {
        // SAFETY: the caller guarantees the CPU features, and each pointer is to a whole block.
        unsafe {
            let byte_order = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
            let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
            seq_macro::seq!(LANE in 0..16 {
                let block = _mm512_loadu_si512(self.get_pointer(LANE).cast());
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
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn gather_states(states: &[State; LANE_COUNT]) -> VectorState {
    let mut words = [[0; LANE_COUNT]; 8];
    transpose_words(states, &mut words);
    // SAFETY: both types are 512 bytes of plain data.
    unsafe { transmute(words) }
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn scatter_states(state: &VectorState) -> [State; LANE_COUNT] {
    // SAFETY: both types are 512 bytes of plain data.
    let words: [[u32; LANE_COUNT]; 8] = unsafe { transmute(*state) };
    let mut states = [[0; 8]; LANE_COUNT];
    transpose_words(&words, &mut states);
    states
}

#[inline(always)]
fn transpose_words<const ROWS: usize, const COLUMNS: usize>(
    input: &[[u32; COLUMNS]; ROWS],
    output: &mut [[u32; ROWS]; COLUMNS],
) {
    *output = array::from_fn(|column| array::from_fn(|row| input[row][column]));
}
