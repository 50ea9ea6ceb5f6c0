//! SHA-1 kernels (FIPS 180-4, section 6.1).

use std::arch::x86_64::*;

use seq_macro::seq;

use super::{
    Block, HashFunction, LANE_COUNT, Schedule, State, VectorState,
    vector::{CHOOSE, MAJORITY, PARITY, Vector, add, iterate_blocks},
};
use crate::MacAlgorithm;

const ROUND_CONSTANTS: [u32; 4] = [0x5a827999, 0x6ed9eba1, 0x8f1bbcdc, 0xca62c1d6];

pub struct Sha1;

impl HashFunction for Sha1 {
    const ALGORITHM: MacAlgorithm = MacAlgorithm::Sha1;
    const INITIAL_STATE: State = [
        0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476, 0xc3d2e1f0, 0, 0, 0,
    ];
    const MIN_VECTOR_LANE_COUNT: usize = 7;

    #[target_feature(enable = "sha,sse4.1")]
    unsafe fn compress_sha_ni<const COUNT: usize>(
        states: &mut [State; COUNT],
        inputs: &[&[Block]; COUNT],
    ) {
        let byte_order = _mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f);
        let mut abcd = [_mm_setzero_si128(); COUNT];
        let mut e = abcd;
        for lane in 0..COUNT {
            let state = states[lane].map(u32::cast_signed);
            abcd[lane] = _mm_set_epi32(state[0], state[1], state[2], state[3]);
            e[lane] = _mm_set_epi32(state[4], 0, 0, 0);
        }
        for block_index in 0..inputs[0].len() {
            let initial_abcd = abcd;
            let mut previous_abcd = abcd;
            let mut words = [[_mm_setzero_si128(); 4]; COUNT];
            seq!(STEP in 0..20 {
                let step: usize = STEP;
                for (lane, words) in words.iter_mut().enumerate() {
                    words[step % 4] = if step < 4 {
                        let bytes = &inputs[lane][block_index][16 * (step % 4)..][..16];
                        // SAFETY: `bytes` has 16 bytes.
                        _mm_shuffle_epi8(unsafe { _mm_loadu_si128(bytes.as_ptr().cast()) }, byte_order)
                    } else {
                        let partial = _mm_sha1msg1_epu32(words[step % 4], words[(step + 1) % 4]);
                        let partial = _mm_xor_si128(partial, words[(step + 2) % 4]);
                        _mm_sha1msg2_epu32(partial, words[(step + 3) % 4])
                    };
                    let input = match step {
                        0 => _mm_add_epi32(e[lane], words[0]),
                        _ => _mm_sha1nexte_epu32(previous_abcd[lane], words[step % 4]),
                    };
                    previous_abcd[lane] = abcd[lane];
                    abcd[lane] = _mm_sha1rnds4_epu32::<{ STEP / 5 }>(abcd[lane], input);
                }
            });
            for lane in 0..COUNT {
                e[lane] = _mm_sha1nexte_epu32(previous_abcd[lane], e[lane]);
                abcd[lane] = _mm_add_epi32(abcd[lane], initial_abcd[lane]);
            }
        }
        for lane in 0..COUNT {
            // SAFETY: both types are 32 bytes of plain data.
            let [d, c, b, a, _, _, _, e]: State =
                unsafe { std::mem::transmute([abcd[lane], e[lane]]) };
            states[lane] = [a, b, c, d, e, 0, 0, 0];
        }
    }

    #[target_feature(enable = "avx512f,avx512bw")]
    unsafe fn compress_vector(state: &mut VectorState, inputs: &[&[Block]; LANE_COUNT]) {
        for cursor in iterate_blocks(inputs) {
            // SAFETY: this function has the required target features.
            let mut words = unsafe { cursor.load_words() };
            let mut working = *state;
            seq!(ROUND in 0..80 {
                cursor.prefetch_for_round(ROUND);
                run_round::<ROUND>(&mut working, expand_word::<ROUND>(&mut words));
            });
            add_state(state, &working);
        }
    }

    #[target_feature(enable = "avx512f,avx512bw")]
    unsafe fn compress_shared(states: &mut [VectorState], inputs: &[&[Block]; LANE_COUNT]) {
        let mut schedule = [_mm512_setzero_si512(); 80];
        let (triples, pairs) = states.split_at_mut(states.len() - [0, 4, 2][states.len() % 3]);
        for cursor in iterate_blocks(inputs) {
            // SAFETY: this function has the required target features.
            let mut words = unsafe { cursor.load_words() };
            seq!(ROUND in 0..80 {
                cursor.prefetch_for_round(ROUND);
                schedule[ROUND] = expand_word::<ROUND>(&mut words);
            });
            for states in triples.as_chunks_mut::<3>().0 {
                run_rounds(states, &schedule);
            }
            for states in pairs.as_chunks_mut::<2>().0 {
                run_rounds(states, &schedule);
            }
        }
    }
}

/// Interleaves the rounds of `COUNT` states to hide their latency.
#[inline(never)]
#[target_feature(enable = "avx512f")]
fn run_rounds<const COUNT: usize>(states: &mut [VectorState; COUNT], schedule: &Schedule) {
    let mut working = *states;
    seq!(ROUND in 0..80 {
        for working in &mut working {
            run_round::<ROUND>(working, schedule[ROUND]);
        }
    });
    for (state, working) in states.iter_mut().zip(&working) {
        add_state(state, working);
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add_state(state: &mut VectorState, working: &VectorState) {
    for index in 0..5 {
        state[index] = _mm512_add_epi32(state[index], working[index]);
    }
}

/// Returns the round's message word plus its constant. `words` holds the last 16 message words.
#[inline]
#[target_feature(enable = "avx512f")]
fn expand_word<const ROUND: usize>(words: &mut [Vector; 16]) -> Vector {
    if ROUND >= 16 {
        let partial = _mm512_ternarylogic_epi32::<PARITY>(
            words[ROUND % 16],
            words[(ROUND + 2) % 16],
            words[(ROUND + 8) % 16],
        );
        words[ROUND % 16] =
            _mm512_rol_epi32::<1>(_mm512_xor_si512(partial, words[(ROUND + 13) % 16]));
    }
    _mm512_add_epi32(
        words[ROUND % 16],
        _mm512_set1_epi32(ROUND_CONSTANTS[ROUND / 20].cast_signed()),
    )
}

#[inline]
#[target_feature(enable = "avx512f")]
fn run_round<const ROUND: usize>(state: &mut VectorState, input: Vector) {
    let [a, b, c, d, e, ..] = *state;
    let mixed = match ROUND / 20 {
        0 => _mm512_ternarylogic_epi32::<CHOOSE>(b, c, d),
        2 => _mm512_ternarylogic_epi32::<MAJORITY>(b, c, d),
        _ => _mm512_ternarylogic_epi32::<PARITY>(b, c, d),
    };
    state[0] = add(add(add(e, input), mixed), _mm512_rol_epi32::<5>(a));
    (state[1], state[2], state[3], state[4]) = (a, _mm512_rol_epi32::<30>(b), c, d);
}
