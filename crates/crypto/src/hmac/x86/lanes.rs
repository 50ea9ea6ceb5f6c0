//! Spreads messages of unequal lengths over a kernel's lanes, and leaves none vacant.
//!
//! A hash can be suspended at any block. So the messages are laid end to end and cut into equal parts,
//! one for each lane (McNaughton's wrap-around rule). A message that is cut starts at the beginning of
//! one lane and continues at the end of the previous one. What would leave too many lanes vacant goes
//! to the next narrower kernel.

use std::{
    arch::x86_64::{__m256i, __m512i},
    array,
    cmp::Reverse,
    hint::black_box,
    marker::PhantomData,
    slice,
    sync::OnceLock,
    time::{Duration, Instant},
};

use arrayvec::ArrayVec;

use super::{
    BLOCK_LENGTH, Block, HashFunction, KernelKey, State, kernel::compress_shared, sha_ni,
    vector::VectorLanes,
};
use crate::backend::Level;

/// More than a worker's batch has, unless its records are short.
pub const MAX_MESSAGE_COUNT: usize = 96;

/// The chaining values of a kernel's lanes.
trait Lanes<const COUNT: usize>: Default {
    fn set_state(&mut self, lane: usize, state: &State);
    fn get_state(&self, lane: usize) -> State;
    /// # Safety
    /// The CPU must have the kernel's features.
    unsafe fn compress_blocks<H: HashFunction>(&mut self, inputs: &[&[Block]; COUNT]);
}

/// The lanes of vector type `V`.
#[repr(C, align(64))]
struct WideLanes<V, const COUNT: usize> {
    /// Indexed by word and then by lane, as in the registers.
    words: [[u32; COUNT]; 8],
    register: PhantomData<V>,
}

type Avx512Lanes = WideLanes<__m512i, 16>;
type Avx2Lanes = WideLanes<__m256i, 8>;

impl<V, const COUNT: usize> Default for WideLanes<V, COUNT> {
    fn default() -> Self {
        Self {
            words: [[0; COUNT]; 8],
            register: PhantomData,
        }
    }
}

impl<V: VectorLanes<COUNT>, const COUNT: usize> Lanes<COUNT> for WideLanes<V, COUNT> {
    #[inline]
    fn set_state(&mut self, lane: usize, state: &State) {
        (self.words.iter_mut().zip(state)).for_each(|(words, word)| words[lane] = *word);
    }

    #[inline]
    fn get_state(&self, lane: usize) -> State {
        array::from_fn(|index| self.words[index][lane])
    }

    unsafe fn compress_blocks<H: HashFunction>(&mut self, inputs: &[&[Block]; COUNT]) {
        const {
            assert!(
                size_of::<Self>() == size_of::<[V; 8]>() && align_of::<Self>() >= align_of::<V>()
            )
        };
        // SAFETY: both types are plain data, and the assertion covers their layout.
        let state = unsafe { &mut *(&raw mut *self).cast::<[[V; 8]; 1]>() };
        compress_shared::<H, V, COUNT>(state, inputs);
    }
}

struct ShaNiLanes<const COUNT: usize>([State; COUNT]);

impl<const COUNT: usize> Default for ShaNiLanes<COUNT> {
    fn default() -> Self {
        Self([State::default(); COUNT])
    }
}

impl<const COUNT: usize> Lanes<COUNT> for ShaNiLanes<COUNT> {
    fn set_state(&mut self, lane: usize, state: &State) {
        self.0[lane] = *state;
    }

    fn get_state(&self, lane: usize) -> State {
        self.0[lane]
    }

    unsafe fn compress_blocks<H: HashFunction>(&mut self, inputs: &[&[Block]; COUNT]) {
        sha_ni::compress_states::<H, COUNT>(&mut self.0, *inputs);
    }
}

/// A kernel that is faster than SHA-NI if at least `min_count` of its lanes are occupied.
#[derive(Clone, Copy)]
enum WideKernel {
    Avx512 { min_count: usize },
    Avx2 { min_count: usize },
    None,
}

/// Times the kernels at the first call, for about 0.2 ms. No CPU feature tells their relative speed:
/// AVX2 hashes SHA-1 1.6 times as fast as SHA-NI on Intel, and no faster on Zen 3.
#[inline]
fn choose_wide_kernel<H: HashFunction>(key: &KernelKey) -> WideKernel {
    /// By level and hash function.
    static KERNELS: [[OnceLock<WideKernel>; 2]; 4] = [const { [const { OnceLock::new() }; 2] }; 4];
    // SAFETY: `key` proves that the CPU has the features of its level.
    *KERNELS[key.level as usize][H::ALGORITHM as usize].get_or_init(|| unsafe {
        let kernel = match key.level {
            Level::Avx512 => measure_min_count::<H, Avx512Lanes, 16>()
                .map(|min_count| WideKernel::Avx512 { min_count }),
            Level::Avx2 => measure_min_count::<H, Avx2Lanes, 8>()
                .map(|min_count| WideKernel::Avx2 { min_count }),
            Level::Sse | Level::Library => None,
        };
        kernel.unwrap_or(WideKernel::None)
    })
}

/// Returns the fewest occupied lanes with which `L` is faster than SHA-NI, if it ever is.
///
/// # Safety
/// The CPU must have SHA-NI and the features of `L`.
unsafe fn measure_min_count<H: HashFunction, L: Lanes<COUNT>, const COUNT: usize>() -> Option<usize>
{
    // The least of several durations includes no interrupt, and no warm-up of the vector units.
    let (mut wide_duration, mut narrow_duration) = (Duration::MAX, Duration::MAX);
    for _ in 0..16 {
        wide_duration = wide_duration.min(measure_duration::<H, L, COUNT>());
        narrow_duration = narrow_duration.min(measure_duration::<H, ShaNiLanes<3>, 3>());
    }
    let break_even_count = 3.0 * wide_duration.div_duration_f64(narrow_duration);
    // A clock that is too coarse for these durations gives NaN or infinity.
    let break_even_count = if break_even_count.is_finite() {
        break_even_count as usize
    } else {
        COUNT / 2
    };
    (break_even_count < COUNT).then_some(break_even_count.max(2) + 1)
}

/// # Safety
/// The CPU must have the features of `L`.
unsafe fn measure_duration<H: HashFunction, L: Lanes<COUNT>, const COUNT: usize>() -> Duration {
    let (blocks, mut lanes) = ([[0; BLOCK_LENGTH]; 32], L::default());
    let start_time = Instant::now();
    black_box(&mut lanes).compress_blocks::<H>(black_box(&[&blocks[..]; COUNT]));
    start_time.elapsed()
}

/// The unhashed blocks of one message.
struct Remainder<'a> {
    state_index: usize,
    blocks: &'a [Block],
    /// How many of them the current kernel has yet to take.
    quota: usize,
}

type Remainders<'a> = ArrayVec<Remainder<'a>, MAX_MESSAGE_COUNT>;

/// Compresses `get_blocks(i)` into `states[i]`, with the kernels that `key` proves the CPU to have.
pub fn compress_messages<'a, H: HashFunction>(
    key: &KernelKey,
    states: &mut [State],
    get_blocks: impl Fn(usize) -> &'a [Block],
) {
    let mut remainders = Remainders::new();
    for state_index in 0..states.len() {
        let blocks = get_blocks(state_index);
        if !blocks.is_empty() {
            remainders.push(Remainder {
                state_index,
                blocks,
                quota: 0,
            });
        }
    }
    // SAFETY: `key` proves that the CPU has SHA-NI and the features of the wide kernel.
    unsafe {
        match choose_wide_kernel::<H>(key) {
            WideKernel::Avx512 { min_count } => {
                run_kernel::<H, Avx512Lanes, 16>(min_count, &mut remainders, states)
            }
            WideKernel::Avx2 { min_count } => {
                run_kernel::<H, Avx2Lanes, 8>(min_count, &mut remainders, states)
            }
            WideKernel::None => {}
        }
        run_kernel::<H, ShaNiLanes<3>, 3>(3, &mut remainders, states);
        run_kernel::<H, ShaNiLanes<2>, 2>(2, &mut remainders, states);
        for remainder in &remainders {
            let state = array::from_mut(&mut states[remainder.state_index]);
            sha_ni::compress_states::<H, 1>(state, [remainder.blocks]);
        }
    }
}

/// Like [`compress_messages`] for messages of at most one block, which need no cutting.
#[inline(always)]
pub fn compress_single_blocks<'a, H: HashFunction>(
    key: &KernelKey,
    states: &mut [State],
    get_block: impl Fn(usize) -> Option<&'a Block>,
) {
    let mut messages = ArrayVec::<_, MAX_MESSAGE_COUNT>::new();
    for (index, state) in states.iter_mut().enumerate() {
        if let Some(block) = get_block(index) {
            messages.push((state, block));
        }
    }
    // SAFETY: as in `compress_messages`.
    unsafe {
        let rest = match choose_wide_kernel::<H>(key) {
            WideKernel::Avx512 { min_count } => {
                compress_groups::<H, Avx512Lanes, 16>(min_count, &mut messages)
            }
            WideKernel::Avx2 { min_count } => {
                compress_groups::<H, Avx2Lanes, 8>(min_count, &mut messages)
            }
            WideKernel::None => &mut messages[..],
        };
        let rest = compress_groups::<H, ShaNiLanes<2>, 2>(2, rest);
        compress_groups::<H, ShaNiLanes<1>, 1>(1, rest);
    }
}

/// Compresses groups of at least `min_count` of `messages`, and returns the others.
///
/// # Safety
/// The CPU must have the features of `L`.
#[inline(always)]
unsafe fn compress_groups<'a, 'b, H: HashFunction, L: Lanes<COUNT>, const COUNT: usize>(
    min_count: usize,
    mut messages: &'a mut [(&'b mut State, &'b Block)],
) -> &'a mut [(&'b mut State, &'b Block)] {
    while messages.len() >= min_count {
        let (group, rest) = messages.split_at_mut(COUNT.min(messages.len()));
        let (mut lanes, mut inputs) = (L::default(), [slice::from_ref(group[0].1); COUNT]);
        for (lane, (state, block)) in group.iter().enumerate() {
            lanes.set_state(lane, state);
            inputs[lane] = slice::from_ref(*block);
        }
        lanes.compress_blocks::<H>(&inputs);
        for (lane, (state, _)) in group.iter_mut().enumerate() {
            **state = lanes.get_state(lane);
        }
        messages = rest;
    }
    messages
}

/// Returns the most blocks per lane with which each step occupies at least `min_count` of `lane_count`
/// lanes. `remainders` has that many elements, longest first.
fn count_steps(remainders: &[Remainder<'_>], lane_count: usize, min_count: usize) -> usize {
    let mut block_count: usize = (remainders.iter()).map(|other| other.blocks.len()).sum();
    // A message that is longer than a lane's share has that lane to itself.
    for (index, remainder) in remainders[..min_count].iter().enumerate() {
        let other_lane_count = lane_count - index;
        let share = (block_count + lane_count - min_count) / other_lane_count;
        if remainder.blocks.len() <= share {
            return share;
        }
        block_count -= remainder.blocks.len();
    }
    remainders[min_count - 1].blocks.len()
}

/// The blocks of one message that a lane takes next.
#[derive(Clone, Copy)]
struct Part {
    remainder_index: usize,
    block_count: usize,
}

/// Compresses the blocks for which at least `min_count` lanes are occupied, and removes them.
///
/// # Safety
/// The CPU must have the features of `L`.
#[inline(always)]
unsafe fn run_kernel<H: HashFunction, L: Lanes<COUNT>, const COUNT: usize>(
    min_count: usize,
    remainders: &mut Remainders<'_>,
    states: &mut [State],
) {
    if remainders.len() < min_count {
        return;
    }
    remainders.sort_unstable_by_key(|remainder| Reverse(remainder.blocks.len()));
    let mut step_count = count_steps(remainders, COUNT, min_count);
    // No quota exceeds `step_count`, so the two parts of a message never run at the same time.
    let (mut lanes, mut parts) = (L::default(), [None::<Part>; COUNT]);
    let (mut lane, mut total_count) = (0, 0);
    for (remainder_index, remainder) in remainders.iter_mut().enumerate() {
        remainder.quota =
            (remainder.blocks.len().min(step_count)).min(COUNT * step_count - total_count);
        total_count += remainder.quota;
        if total_count > lane * step_count {
            parts[lane] = Some(Part {
                remainder_index,
                block_count: total_count - lane * step_count,
            });
            lanes.set_state(lane, &states[remainder.state_index]);
            lane += 1;
        }
    }
    while let Some(shortest) = parts.iter().flatten().min_by_key(|part| part.block_count) {
        let block_count = shortest.block_count;
        // Vacant lanes hash another lane's input into states that are not used.
        let mut inputs = [&remainders[shortest.remainder_index].blocks[..block_count]; COUNT];
        for (input, part) in inputs.iter_mut().zip(&parts) {
            if let Some(part) = part {
                *input = &remainders[part.remainder_index].blocks[..block_count];
            }
        }
        lanes.compress_blocks::<H>(&inputs);
        step_count -= block_count;
        // A lane that ends a message's first part precedes, in this order, the one that takes its second.
        for (lane, slot) in parts.iter_mut().enumerate().rev() {
            let Some(part) = slot else {
                continue;
            };
            let remainder = &mut remainders[part.remainder_index];
            remainder.blocks = &remainder.blocks[block_count..];
            remainder.quota -= block_count;
            part.block_count -= block_count;
            if part.block_count == 0 {
                states[remainder.state_index] = lanes.get_state(lane);
                let remainder_index = part.remainder_index + 1;
                let next = (remainders.get(remainder_index)).filter(|_| step_count > 0);
                *slot = next.map(|next| {
                    lanes.set_state(lane, &states[next.state_index]);
                    Part {
                        remainder_index,
                        block_count: next.quota,
                    }
                });
            }
        }
    }
    remainders.retain(|remainder| !remainder.blocks.is_empty());
}
