//! SHA-1 kernels (FIPS 180-4, section 6.1).

use std::arch::x86_64::*;

use super::{HashFunction, ShaNiState, State, vector::Vector};
use crate::MacAlgorithm;

const ROUND_CONSTANTS: [u32; 4] = [0x5a827999, 0x6ed9eba1, 0x8f1bbcdc, 0xca62c1d6];

pub struct Sha1;

impl HashFunction for Sha1 {
    const ALGORITHM: MacAlgorithm = MacAlgorithm::Sha1;
    const INITIAL_STATE: State = [
        0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476, 0xc3d2e1f0, 0, 0, 0,
    ];
    const PREFERS_AVX2: bool = true;
    const ROUND_COUNT: usize = 80;
    const MAX_UNROLLED_STEP_COUNT: usize = 80;
    const SHA_NI_WORD_ORDER: [usize; 8] = [3, 2, 1, 0, 7, 6, 5, 4];
    const SHA_NI_BYTE_ORDER: [i64; 2] = [0x0001020304050607, 0x08090a0b0c0d0e0f];

    #[inline(always)]
    unsafe fn expand_word<V: Vector>(round: usize, words: &mut [V; 16]) -> V {
        if round >= 16 {
            let partial = V::parity(
                words[round % 16],
                words[(round + 2) % 16],
                words[(round + 8) % 16],
            );
            words[round % 16] = partial.xor(words[(round + 13) % 16]).rotate_right(31);
        }
        words[round % 16].add(V::splat(ROUND_CONSTANTS[round / 20]))
    }

    #[inline(always)]
    unsafe fn run_round<V: Vector>(round: usize, state: &mut [V; 8], input: V) {
        let [a, b, c, d, e, ..] = *state;
        let mixed = match round / 20 {
            0 => V::choose(b, c, d),
            2 => V::majority(b, c, d),
            _ => V::parity(b, c, d),
        };
        state[0] = e
            .add_ordered(input)
            .add_ordered(mixed)
            .add_ordered(a.rotate_right(27));
        (state[1], state[2], state[3], state[4]) = (a, b.rotate_right(2), c, d);
    }

    #[inline(always)]
    unsafe fn expand_sha_ni_step(step: usize, words: &mut [__m128i; 4]) -> __m128i {
        if step >= 4 {
            let partial = _mm_sha1msg1_epu32(words[step % 4], words[(step + 1) % 4]);
            let partial = _mm_xor_si128(partial, words[(step + 2) % 4]);
            words[step % 4] = _mm_sha1msg2_epu32(partial, words[(step + 3) % 4]);
        }
        words[step % 4]
    }

    /// After the first step, `e` holds the previous `abcd`, from which `sha1nexte` derives it.
    #[inline(always)]
    unsafe fn run_sha_ni_step(step: usize, [abcd, e]: ShaNiState, input: __m128i) -> ShaNiState {
        let input = match step {
            0 => _mm_add_epi32(e, input),
            _ => _mm_sha1nexte_epu32(e, input),
        };
        let next_abcd = match step / 5 {
            0 => _mm_sha1rnds4_epu32::<0>(abcd, input),
            1 => _mm_sha1rnds4_epu32::<1>(abcd, input),
            2 => _mm_sha1rnds4_epu32::<2>(abcd, input),
            _ => _mm_sha1rnds4_epu32::<3>(abcd, input),
        };
        [next_abcd, abcd]
    }

    #[inline(always)]
    unsafe fn finish_sha_ni_block([abcd, e]: ShaNiState, working: ShaNiState) -> ShaNiState {
        [
            _mm_add_epi32(working[0], abcd),
            _mm_sha1nexte_epu32(working[1], e),
        ]
    }
}
