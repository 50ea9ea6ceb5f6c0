//! The compression loops, written once for every hash function and instruction set.

use std::{
    arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch},
    array,
    hint::black_box,
};

use seq_macro::seq;

use super::{BLOCK_LENGTH, Block, HashFunction, State};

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
    unsafe fn load_words<H: HashFunction>(blocks: &[Block; LANES]) -> Self::Words;
    /// Returns the message schedule's input to `step`.
    unsafe fn expand_step<H: HashFunction>(step: usize, words: &mut Self::Words) -> Self;
    unsafe fn run_step<H: HashFunction>(step: usize, working: &mut Self::State, input: Self);
    unsafe fn finish_block<H: HashFunction>(state: &mut Self::State, working: &Self::State);
}

const MAX_STEP_COUNT: usize = 80;
const PREFETCH_DISTANCE: usize = 3 * BLOCK_LENGTH;

/// Prefetches the part of `message` that the loops read before their own prefetches, and its end.
#[inline(always)]
pub fn prefetch_start(message: &[u8]) {
    let start = &message[..message.len().min(PREFETCH_DISTANCE + 3 * BLOCK_LENGTH)];
    for byte in start.iter().step_by(BLOCK_LENGTH).chain(message.last()) {
        // SAFETY: every x86-64 CPU has SSE. The records' starts share a set of the L1 cache.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(byte).cast()) };
    }
}

/// An unrolled `for $step in 0..$count`, so that `$step` is a constant in `$body`.
macro_rules! unroll_steps {
    ($step:ident, $count:expr, $body:block) => {
        seq!(STEP in 0..80 {
            let $step: usize = STEP;
            if $step < $count $body
        });
    };
}

/// A contiguous copy of the next block of each lane, made during the current block's steps. Records
/// are 16 KiB apart and so share one L1 cache set: loading all lanes at once would stall.
#[repr(align(64))]
#[derive(Clone, Copy)]
struct BlockBuffer<const LANES: usize>([Block; LANES]);

impl<const LANES: usize> BlockBuffer<LANES> {
    const EMPTY: Self = Self([[0; BLOCK_LENGTH]; LANES]);

    /// Returns each input's block at `index`, given that the previous block's steps copied it.
    #[inline(always)]
    fn get_blocks<'a>(
        &'a mut self,
        inputs: &[&'a [Block]; LANES],
        index: usize,
    ) -> &'a [Block; LANES] {
        if LANES == 1 {
            return inputs[0][index..]
                .first_chunk()
                .expect("index is below the block count");
        }
        if index == 0 {
            for lane in 0..LANES {
                self.0[lane] = inputs[lane][0];
            }
        }
        // Keeps the compiler from holding the copies in registers, which the rounds need.
        black_box(&mut self.0);
        &self.0
    }

    /// In every fourth step, copies the block at `index` of one lane and prefetches a later one. A
    /// burst of 16 prefetches would exhaust the miss buffers.
    ///
    /// # Safety
    /// `index` must be below the length of every input.
    #[inline(always)]
    unsafe fn copy_block(&mut self, inputs: &[&[Block]; LANES], index: usize, step: usize) {
        if LANES > 1 && step.is_multiple_of(4) && step / 4 < LANES {
            // SAFETY: the caller guarantees that `index` is in bounds. A check would cost 6%.
            let block = unsafe { inputs[step / 4].get_unchecked(index) };
            _mm_prefetch::<_MM_HINT_T0>(block.as_ptr().wrapping_add(PREFETCH_DISTANCE).cast());
            self.0[step / 4] = *block;
        }
    }
}

/// Returns the index of each block and that of its successor, or its own if it is the last.
#[inline(always)]
fn list_block_indexes(inputs: &[&[Block]]) -> impl Iterator<Item = (usize, usize)> {
    let block_count = inputs[0].len();
    assert!(
        inputs.iter().all(|input| input.len() == block_count),
        "inputs differ in length"
    );
    (0..block_count).map(move |index| (index, (index + 1).min(block_count - 1)))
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
    let mut buffers = [BlockBuffer::EMPTY; COUNT];
    for (block_index, next_index) in list_block_indexes(inputs.as_flattened()) {
        // SAFETY: `Words` is an array of integer registers.
        let mut words: [K::Words; COUNT] = unsafe { std::mem::zeroed() };
        for index in 0..COUNT {
            words[index] =
                K::load_words::<H>(buffers[index].get_blocks(&inputs[index], block_index));
        }
        let mut working = current;
        unroll_steps!(step, K::count_steps::<H>(), {
            for index in 0..COUNT {
                // SAFETY: `list_block_indexes` yields only indexes within every input.
                unsafe { buffers[index].copy_block(&inputs[index], next_index, step) };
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
            let mut buffer = BlockBuffer::EMPTY;
            for (block_index, next_index) in list_block_indexes(inputs) {
                let mut words = K::load_words::<H>(buffer.get_blocks(inputs, block_index));
                unroll_steps!(step, K::count_steps::<H>(), {
                    // SAFETY: `list_block_indexes` yields only indexes within every input.
                    unsafe { buffer.copy_block(inputs, next_index, step) };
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
            let unroll_count = H::MAX_UNROLLED_STEP_COUNT.min(K::count_steps::<H>());
            for inputs in black_box(&schedule[..K::count_steps::<H>()]).chunks_exact(unroll_count) {
                unroll_steps!(step, unroll_count, {
                    for index in 0..COUNT {
                        K::run_step::<H>(step, &mut working[index], inputs[step]);
                    }
                });
            }
            for index in 0..COUNT {
                K::finish_block::<H>(&mut states[index], &working[index]);
            }
        },
    )
}
