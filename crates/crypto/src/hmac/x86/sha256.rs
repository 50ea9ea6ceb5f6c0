//! SHA-256 kernels (FIPS 180-4, section 6.2).

use std::arch::x86_64::*;

use seq_macro::seq;

use super::{
    Block, HashFunction, LANE_COUNT, Schedule, State, VectorState,
    vector::{CHOOSE, MAJORITY, PARITY, Vector, add, iterate_blocks},
};
use crate::MacAlgorithm;

const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

pub struct Sha256;

impl HashFunction for Sha256 {
    const ALGORITHM: MacAlgorithm = MacAlgorithm::Sha256;
    const INITIAL_STATE: State = [
        0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab,
        0x5be0cd19,
    ];
    const MIN_VECTOR_LANE_COUNT: usize = 10;

    #[target_feature(enable = "sha,sse4.1")]
    unsafe fn compress_sha_ni<const COUNT: usize>(
        states: &mut [State; COUNT],
        inputs: &[&[Block]; COUNT],
    ) {
        let byte_order = _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203);
        let mut abef = [_mm_setzero_si128(); COUNT];
        let mut cdgh = abef;
        for lane in 0..COUNT {
            let [a, b, c, d, e, f, g, h] = states[lane].map(u32::cast_signed);
            (abef[lane], cdgh[lane]) = (_mm_set_epi32(a, b, e, f), _mm_set_epi32(c, d, g, h));
        }
        for block_index in 0..inputs[0].len() {
            let (initial_abef, initial_cdgh) = (abef, cdgh);
            let mut words = [[_mm_setzero_si128(); 4]; COUNT];
            seq!(STEP in 0..16 {
                let step: usize = STEP;
                // SAFETY: the slice has 16 bytes.
                let constants = unsafe { _mm_loadu_si128(ROUND_CONSTANTS[4 * step..][..4].as_ptr().cast()) };
                for (lane, words) in words.iter_mut().enumerate() {
                    words[step % 4] = if step < 4 {
                        let bytes = &inputs[lane][block_index][16 * (step % 4)..][..16];
                        // SAFETY: `bytes` has 16 bytes.
                        _mm_shuffle_epi8(unsafe { _mm_loadu_si128(bytes.as_ptr().cast()) }, byte_order)
                    } else {
                        let partial = _mm_sha256msg1_epu32(words[step % 4], words[(step + 1) % 4]);
                        let shifted = _mm_alignr_epi8::<4>(words[(step + 3) % 4], words[(step + 2) % 4]);
                        _mm_sha256msg2_epu32(_mm_add_epi32(partial, shifted), words[(step + 3) % 4])
                    };
                    let input = _mm_add_epi32(words[step % 4], constants);
                    cdgh[lane] = _mm_sha256rnds2_epu32(cdgh[lane], abef[lane], input);
                    let input = _mm_shuffle_epi32::<0x0e>(input);
                    abef[lane] = _mm_sha256rnds2_epu32(abef[lane], cdgh[lane], input);
                }
            });
            for lane in 0..COUNT {
                abef[lane] = _mm_add_epi32(abef[lane], initial_abef[lane]);
                cdgh[lane] = _mm_add_epi32(cdgh[lane], initial_cdgh[lane]);
            }
        }
        for lane in 0..COUNT {
            // SAFETY: both types are 32 bytes of plain data.
            let [f, e, b, a, h, g, d, c]: State =
                unsafe { std::mem::transmute([abef[lane], cdgh[lane]]) };
            states[lane] = [a, b, c, d, e, f, g, h];
        }
    }

    #[target_feature(enable = "avx512f,avx512bw")]
    unsafe fn compress_vector(state: &mut VectorState, inputs: &[&[Block]; LANE_COUNT]) {
        for cursor in iterate_blocks(inputs) {
            // SAFETY: this function has the required target features.
            let mut words = unsafe { cursor.load_words() };
            let mut working = *state;
            seq!(ROUND in 0..64 {
                cursor.prefetch_for_round(ROUND);
                run_round(&mut working, expand_word::<ROUND>(&mut words));
            });
            add_state(state, &working);
        }
    }

    #[target_feature(enable = "avx512f,avx512bw")]
    unsafe fn compress_shared(states: &mut [VectorState], inputs: &[&[Block]; LANE_COUNT]) {
        let mut schedule = [_mm512_setzero_si512(); 80];
        let (triples, pairs) = states.split_at_mut(states.len() % 2 * 3);
        for cursor in iterate_blocks(inputs) {
            // SAFETY: this function has the required target features.
            let mut words = unsafe { cursor.load_words() };
            seq!(ROUND in 0..64 {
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
    for inputs in schedule[..64].as_chunks::<8>().0 {
        seq!(ROUND in 0..8 {
            for working in &mut working {
                run_round(working, inputs[ROUND]);
            }
        });
    }
    for (state, working) in states.iter_mut().zip(&working) {
        add_state(state, working);
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add_state(state: &mut VectorState, working: &VectorState) {
    for index in 0..8 {
        state[index] = _mm512_add_epi32(state[index], working[index]);
    }
}

/// Returns the exclusive or of `third` and two right rotations of `word`.
#[inline]
#[target_feature(enable = "avx512f")]
fn mix_rotations<const FIRST: i32, const SECOND: i32>(word: Vector, third: Vector) -> Vector {
    _mm512_ternarylogic_epi32::<PARITY>(
        _mm512_ror_epi32::<FIRST>(word),
        _mm512_ror_epi32::<SECOND>(word),
        third,
    )
}

/// Returns the round's message word plus its constant. `words` holds the last 16 message words.
#[inline]
#[target_feature(enable = "avx512f")]
fn expand_word<const ROUND: usize>(words: &mut [Vector; 16]) -> Vector {
    if ROUND >= 16 {
        let (old, recent) = (words[(ROUND + 1) % 16], words[(ROUND + 14) % 16]);
        let sigma_0 = mix_rotations::<7, 18>(old, _mm512_srli_epi32::<3>(old));
        let sigma_1 = mix_rotations::<17, 19>(recent, _mm512_srli_epi32::<10>(recent));
        words[ROUND % 16] = add(
            add(add(words[ROUND % 16], words[(ROUND + 9) % 16]), sigma_0),
            sigma_1,
        );
    }
    _mm512_add_epi32(
        words[ROUND % 16],
        _mm512_set1_epi32(ROUND_CONSTANTS[ROUND].cast_signed()),
    )
}

#[inline]
#[target_feature(enable = "avx512f")]
fn run_round(state: &mut VectorState, input: Vector) {
    let [a, b, c, d, e, f, g, h] = *state;
    let sigma_1 = mix_rotations::<6, 11>(e, _mm512_ror_epi32::<25>(e));
    let first = add(
        add(add(h, input), _mm512_ternarylogic_epi32::<CHOOSE>(e, f, g)),
        sigma_1,
    );
    let next_e = add(d, first);
    let sigma_0 = mix_rotations::<2, 13>(a, _mm512_ror_epi32::<22>(a));
    let second = add(sigma_0, _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c));
    *state = [add(first, second), a, b, c, next_e, e, f, g];
}
