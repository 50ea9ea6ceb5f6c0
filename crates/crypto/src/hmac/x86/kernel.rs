//! The compression loops, written once for every hash function and instruction set.

use std::{
    arch::x86_64::{_MM_HINT_T0, _mm_prefetch},
    array,
};

use seq_macro::seq;

use super::{Block, HashFunction, State};

/// A SIMD register type that hashes `LANES` messages at once. A block is compressed in *steps*,
/// each of which consumes one register of the message schedule.
///
/// # Safety
/// Every method requires the register's CPU features, and nothing else.
pub trait Kernel<const LANES: usize>: Copy {
    /// The chaining values of all lanes.
    type State: Copy;
    /// The last 16 message words of all lanes.
    type Words;

    fn count_steps<H: HashFunction>() -> usize;
    /// Tells whether interleaving three states is faster than interleaving two.
    fn prefers_triples<H: HashFunction>() -> bool;
    /// Compiles `operation`, which must be `#[inline(always)]`, as a function with the CPU features.
    unsafe fn run_with_features<T>(operation: impl FnOnce() -> T) -> T;
    unsafe fn pack_states<H: HashFunction>(states: &[State; LANES]) -> Self::State;
    unsafe fn unpack_states<H: HashFunction>(state: &Self::State) -> [State; LANES];
    unsafe fn load_words<H: HashFunction>(cursor: BlockCursor<'_, LANES>) -> Self::Words;
    /// Returns the message schedule's input to `step`.
    unsafe fn expand_step<H: HashFunction>(step: usize, words: &mut Self::Words) -> Self;
    unsafe fn run_step<H: HashFunction>(step: usize, working: &mut Self::State, input: Self);
    unsafe fn finish_block<H: HashFunction>(state: &mut Self::State, working: &Self::State);
}

const MAX_STEP_COUNT: usize = 80;

/// An unrolled `for $step in 0..$count`, so that `$step` is a constant in `$body`.
macro_rules! unroll_steps {
    ($step:ident, $count:expr, $body:block) => {
        seq!(STEP in 0..80 {
            let $step: usize = STEP;
            if $step < $count $body
        });
    };
}

/// One block of each input.
#[derive(Clone, Copy)]
pub struct BlockCursor<'a, const LANES: usize> {
    inputs: &'a [&'a [Block]; LANES],
    /// Below the length of every input.
    block_index: usize,
}

impl<const LANES: usize> BlockCursor<'_, LANES> {
    /// Returns a pointer that is valid for reading the lane's block.
    #[inline(always)]
    pub fn get_pointer(self, lane: usize) -> *const Block {
        self.inputs[lane].as_ptr().wrapping_add(self.block_index)
    }

    /// Prefetches for one lane in every fourth step. A burst of 16 would exhaust the miss buffers.
    #[inline]
    #[target_feature(enable = "sse")]
    fn prefetch_for_step(self, step: usize) {
        if LANES > 1 && step.is_multiple_of(4) && step / 4 < LANES {
            _mm_prefetch::<_MM_HINT_T0>(self.get_pointer(step / 4).wrapping_add(3).cast());
        }
    }
}

#[inline(always)]
fn count_blocks(inputs: &[&[Block]]) -> usize {
    let block_count = inputs[0].len();
    assert!(
        inputs.iter().all(|input| input.len() == block_count),
        "inputs differ in length"
    );
    block_count
}

/// Compresses `inputs[i]` into `states[i]`, interleaving the states to hide the steps' latency.
///
/// # Safety
/// The CPU must have the features of `K`. For speed, the caller must be compiled with them too.
#[inline(always)]
pub unsafe fn compress_distinct<H, K, const LANES: usize, const COUNT: usize>(
    states: &mut [K::State; COUNT],
    inputs: &[[&[Block]; LANES]; COUNT],
) where
    H: HashFunction,
    K: Kernel<LANES>,
{
    let mut current = *states;
    for block_index in 0..count_blocks(inputs.as_flattened()) {
        let cursors = inputs.each_ref().map(|inputs| BlockCursor {
            inputs,
            block_index,
        });
        // SAFETY: `Words` is an array of integer registers.
        let mut words: [K::Words; COUNT] = unsafe { std::mem::zeroed() };
        for index in 0..COUNT {
            words[index] = K::load_words::<H>(cursors[index]);
        }
        let mut working = current;
        unroll_steps!(step, K::count_steps::<H>(), {
            for index in 0..COUNT {
                cursors[index].prefetch_for_step(step);
                let input = K::expand_step::<H>(step, &mut words[index]);
                K::run_step::<H>(step, &mut working[index], input);
            }
        });
        for index in 0..COUNT {
            K::finish_block::<H>(&mut current[index], &working[index]);
        }
    }
    *states = current;
}

/// Compresses the same `inputs` into every state, and expands each block's schedule only once.
///
/// # Safety
/// The CPU must have the features of `K`.
pub unsafe fn compress_shared<H: HashFunction, K: Kernel<LANES>, const LANES: usize>(
    states: &mut [K::State],
    inputs: &[&[Block]; LANES],
) {
    if let [state] = states {
        return K::run_with_features(
            #[inline(always)]
            || compress_distinct::<H, K, LANES, 1>(array::from_mut(state), array::from_ref(inputs)),
        );
    }
    let (triples, pairs) = states.split_at_mut(match K::prefers_triples::<H>() {
        true => states.len() - [0, 4, 2][states.len() % 3],
        false => states.len() % 2 * 3,
    });
    K::run_with_features(
        #[inline(always)]
        || {
            // SAFETY: `K` is an integer register.
            let mut schedule: [K; MAX_STEP_COUNT] = unsafe { std::mem::zeroed() };
            for block_index in 0..count_blocks(inputs) {
                let cursor = BlockCursor {
                    inputs,
                    block_index,
                };
                let mut words = K::load_words::<H>(cursor);
                unroll_steps!(step, K::count_steps::<H>(), {
                    cursor.prefetch_for_step(step);
                    schedule[step] = K::expand_step::<H>(step, &mut words);
                });
                for states in triples.as_chunks_mut().0 {
                    run_schedule::<H, K, LANES, 3>(states, &schedule);
                }
                for states in pairs.as_chunks_mut().0 {
                    run_schedule::<H, K, LANES, 2>(states, &schedule);
                }
            }
        },
    )
}

#[inline(always)]
unsafe fn run_schedule<H, K, const LANES: usize, const COUNT: usize>(
    states: &mut [K::State; COUNT],
    schedule: &[K; MAX_STEP_COUNT],
) where
    H: HashFunction,
    K: Kernel<LANES>,
{
    K::run_with_features(
        #[inline(always)]
        || {
            let mut working = *states;
            unroll_steps!(step, K::count_steps::<H>(), {
                for index in 0..COUNT {
                    K::run_step::<H>(step, &mut working[index], schedule[step]);
                }
            });
            for index in 0..COUNT {
                K::finish_block::<H>(&mut states[index], &working[index]);
            }
        },
    )
}
