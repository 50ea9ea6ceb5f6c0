//! Spreads messages of unequal lengths over a kernel's lanes, and leaves none vacant.
//!
//! A hash can be suspended at any block. So the messages are laid end to end and cut into equal parts,
//! one for each lane (McNaughton's wrap-around rule). A message that is cut starts at the beginning of
//! one lane and continues at the end of the previous one. What would leave too many lanes vacant goes
//! to the next narrower kernel.

use std::{arch::x86_64::__m512i, array, cmp::Reverse, slice};

use arrayvec::ArrayVec;

use super::{Block, HashFunction, KernelKey, State, kernel::compress_shared, sha_ni};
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

/// Indexed by word and then by lane, as in the registers.
#[derive(Default)]
#[repr(align(64))]
struct Avx512Lanes([[u32; 16]; 8]);

impl Lanes<16> for Avx512Lanes {
    #[inline]
    fn set_state(&mut self, lane: usize, state: &State) {
        (self.0.iter_mut().zip(state)).for_each(|(words, word)| words[lane] = *word);
    }

    #[inline]
    fn get_state(&self, lane: usize) -> State {
        array::from_fn(|index| self.0[index][lane])
    }

    unsafe fn compress_blocks<H: HashFunction>(&mut self, inputs: &[&[Block]; 16]) {
        // SAFETY: both types are plain data with the same size and alignment.
        let state = unsafe { &mut *(&raw mut *self).cast::<[[__m512i; 8]; 1]>() };
        compress_shared::<H, __m512i, 16>(state, inputs);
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
    // SAFETY: every key proves that the CPU has SHA-NI, and its level whether it has AVX-512.
    unsafe {
        if key.level == Level::Avx512 {
            let min_count = H::MIN_AVX512_LANE_COUNT.select_value();
            run_kernel::<H, Avx512Lanes, 16>(min_count, &mut remainders, states);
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
        let mut rest = &mut messages[..];
        if key.level == Level::Avx512 {
            let min_count = H::MIN_AVX512_LANE_COUNT.select_value();
            rest = compress_groups::<H, Avx512Lanes, 16>(min_count, rest);
        }
        rest = compress_groups::<H, ShaNiLanes<2>, 2>(2, rest);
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
