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

/// Returns the 16 big-endian words of each lane's block `block_index`.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
pub fn load_words(inputs: &[&[Block]; LANE_COUNT], block_index: usize) -> [Vector; 16] {
    let byte_order = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
    let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
    seq_macro::seq!(LANE in 0..16 {
        let block = inputs[LANE][block_index].as_ptr();
        _mm_prefetch::<_MM_HINT_T0>(block.wrapping_add(192).cast());
        // SAFETY: a block has 64 bytes.
        rows[LANE] = _mm512_shuffle_epi8(unsafe { _mm512_loadu_si512(block.cast()) }, byte_order);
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
