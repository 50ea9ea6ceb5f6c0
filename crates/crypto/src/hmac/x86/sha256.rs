//! SHA-256 kernels (FIPS 180-4, section 6.2).

use std::arch::x86_64::*;

use super::{HashFunction, ShaNiState, State, vector::Vector};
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
    const PREFERS_AVX2: bool = false;
    const ROUND_COUNT: usize = 64;
    const MAX_UNROLLED_STEP_COUNT: usize = 8;
    const SHA_NI_WORD_ORDER: [usize; 8] = [5, 4, 1, 0, 7, 6, 3, 2];
    const SHA_NI_BYTE_ORDER: [i64; 2] = [0x0c0d0e0f08090a0b, 0x0405060700010203];

    #[inline(always)]
    unsafe fn expand_word<V: Vector>(round: usize, words: &mut [V; 16]) -> V {
        if round >= 16 {
            let (old, recent) = (words[(round + 1) % 16], words[(round + 14) % 16]);
            let sigma_0 = mix_rotations(old, [7, 18], old.shift_right(3));
            let sigma_1 = mix_rotations(recent, [17, 19], recent.shift_right(10));
            let partial = words[round % 16].add_ordered(words[(round + 9) % 16]);
            words[round % 16] = partial.add_ordered(sigma_0).add_ordered(sigma_1);
        }
        words[round % 16].add(V::splat(ROUND_CONSTANTS[round]))
    }

    #[inline(always)]
    unsafe fn run_round<V: Vector>(_round: usize, state: &mut [V; 8], input: V) {
        let [a, b, c, d, e, f, g, h] = *state;
        let sigma_1 = mix_rotations(e, [6, 11], e.rotate_right(25));
        let first = h
            .add_ordered(input)
            .add_ordered(V::choose(e, f, g))
            .add_ordered(sigma_1);
        let next_e = d.add_ordered(first);
        let sigma_0 = mix_rotations(a, [2, 13], a.rotate_right(22));
        let second = sigma_0.add_ordered(V::majority(a, b, c));
        *state = [first.add_ordered(second), a, b, c, next_e, e, f, g];
    }

    #[inline(always)]
    unsafe fn expand_sha_ni_step(step: usize, words: &mut [__m128i; 4]) -> __m128i {
        if step >= 4 {
            let partial = _mm_sha256msg1_epu32(words[step % 4], words[(step + 1) % 4]);
            let shifted = _mm_alignr_epi8::<4>(words[(step + 3) % 4], words[(step + 2) % 4]);
            words[step % 4] =
                _mm_sha256msg2_epu32(_mm_add_epi32(partial, shifted), words[(step + 3) % 4]);
        }
        // SAFETY: the slice has 16 bytes.
        let constants =
            unsafe { _mm_loadu_si128(ROUND_CONSTANTS[4 * step..][..4].as_ptr().cast()) };
        _mm_add_epi32(words[step % 4], constants)
    }

    #[inline(always)]
    unsafe fn run_sha_ni_step(
        _step: usize,
        [abef, cdgh]: ShaNiState,
        input: __m128i,
    ) -> ShaNiState {
        let cdgh = _mm_sha256rnds2_epu32(cdgh, abef, input);
        let abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32::<0x0e>(input));
        [abef, cdgh]
    }

    #[inline(always)]
    unsafe fn finish_sha_ni_block([abef, cdgh]: ShaNiState, working: ShaNiState) -> ShaNiState {
        [
            _mm_add_epi32(working[0], abef),
            _mm_add_epi32(working[1], cdgh),
        ]
    }
}

/// Returns the exclusive or of `third` and two right rotations of `word`.
#[inline(always)]
unsafe fn mix_rotations<V: Vector>(word: V, [first, second]: [i32; 2], third: V) -> V {
    V::parity(word.rotate_right(first), word.rotate_right(second), third)
}
