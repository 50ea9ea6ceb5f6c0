//! The SHA-NI kernel: one message per state, and four rounds per step.

use std::arch::x86_64::*;

use super::{
    Block, HashFunction, ShaNiState, State,
    kernel::{Kernel, compress_distinct},
};

/// Compresses `inputs[i]` into `states[i]`. The inputs have equal lengths.
#[target_feature(enable = "sha,sse4.1")]
pub fn compress_states<H: HashFunction, const COUNT: usize>(
    states: &mut [State; COUNT],
    inputs: [&[Block]; COUNT],
) {
    // SAFETY: this function has the kernel's target features.
    unsafe {
        let mut packed = [[_mm_setzero_si128(); 2]; COUNT];
        for index in 0..COUNT {
            packed[index] = __m128i::pack_states::<H>(&[states[index]]);
        }
        compress_distinct::<H, __m128i, 1, COUNT>(&mut packed, &inputs.map(|input| [input]));
        for index in 0..COUNT {
            [states[index]] = __m128i::unpack_states::<H>(&packed[index]);
        }
    }
}

impl Kernel<1> for __m128i {
    type State = ShaNiState;
    type Words = [Self; 4];

    #[inline(always)]
    fn count_steps<H: HashFunction>() -> usize {
        H::ROUND_COUNT / 4
    }

    fn prefers_triples<H: HashFunction>() -> bool {
        true
    }

    #[inline(never)]
    #[target_feature(enable = "sha,sse4.1")]
    unsafe fn run_with_features<T>(operation: impl FnOnce() -> T) -> T {
        operation()
    }

    #[inline(always)]
    unsafe fn pack_states<H: HashFunction>([state]: &[State; 1]) -> Self::State {
        // SAFETY: both types are 32 bytes of plain data.
        unsafe { std::mem::transmute(H::SHA_NI_WORD_ORDER.map(|index| state[index])) }
    }

    #[inline(always)]
    unsafe fn unpack_states<H: HashFunction>(packed: &Self::State) -> [State; 1] {
        // SAFETY: both types are 32 bytes of plain data.
        let words: State = unsafe { std::mem::transmute(*packed) };
        let mut state = State::default();
        for (index, word) in H::SHA_NI_WORD_ORDER.into_iter().zip(words) {
            state[index] = word;
        }
        [state]
    }

    #[inline(always)]
    unsafe fn load_words<H: HashFunction>(blocks: &[Block; 1]) -> Self::Words {
        // SAFETY: both types are 64 bytes of plain data.
        let mut words: Self::Words = unsafe { std::mem::transmute(*blocks) };
        let [high, low] = H::SHA_NI_BYTE_ORDER;
        for word in &mut words {
            *word = _mm_shuffle_epi8(*word, _mm_set_epi64x(high, low));
        }
        words
    }

    #[inline(always)]
    unsafe fn expand_step<H: HashFunction>(step: usize, words: &mut Self::Words) -> Self {
        H::expand_sha_ni_step(step, words)
    }

    #[inline(always)]
    unsafe fn run_step<H: HashFunction>(step: usize, working: &mut Self::State, input: Self) {
        *working = H::run_sha_ni_step(step, *working, input);
    }

    #[inline(always)]
    unsafe fn finish_block<H: HashFunction>(state: &mut Self::State, working: &Self::State) {
        *state = H::finish_sha_ni_block(*state, *working);
    }
}
