//! The kernel for general vector instructions: one message per 32-bit lane, and one round per step.

use std::array;

use super::{Block, HashFunction, State, kernel::Kernel};

/// Operations on each 32-bit lane of a register.
///
/// # Safety
/// Every method requires the register's CPU features, and nothing else.
pub trait Vector: Copy {
    unsafe fn splat(word: u32) -> Self;
    unsafe fn add(self, other: Self) -> Self;
    /// Returns `self`, but hides from the compiler how it was computed.
    unsafe fn hide_value(self) -> Self;
    unsafe fn xor(self, other: Self) -> Self;
    unsafe fn shift_right(self, bit_count: i32) -> Self;
    unsafe fn rotate_right(self, bit_count: i32) -> Self;
    /// The functions Ch, Parity and Maj of FIPS 180-4, section 4.1.
    unsafe fn choose(x: Self, y: Self, z: Self) -> Self;
    unsafe fn parity(x: Self, y: Self, z: Self) -> Self;
    unsafe fn majority(x: Self, y: Self, z: Self) -> Self;

    /// Adds, and keeps the compiler from reassociating the sum: it would lengthen a round's critical path.
    #[inline(always)]
    unsafe fn add_ordered(self, other: Self) -> Self {
        self.add(other).hide_value()
    }
}

/// A [`Vector`] with the size of `[u32; LANES]`. The methods are those of [`Kernel`].
pub trait VectorLanes<const LANES: usize>: Vector {
    const REGISTER_COUNT: usize;

    unsafe fn enable_features<T>(operation: impl FnOnce() -> T) -> T;
    /// Returns each lane's 16 big-endian words.
    unsafe fn load_transposed(blocks: &[Block; LANES]) -> [Self; 16];
}

impl<V: VectorLanes<LANES>, const LANES: usize> Kernel<LANES> for V {
    type State = [V; 8];
    type Words = [V; 16];

    #[inline(always)]
    fn count_steps<H: HashFunction>() -> usize {
        H::ROUND_COUNT
    }

    fn prefers_triples<H: HashFunction>() -> bool {
        // The rounds' temporaries need 8 registers.
        3 * H::STATE_WORD_COUNT + 8 <= V::REGISTER_COUNT
    }

    #[inline(always)]
    unsafe fn run_with_features<T>(operation: impl FnOnce() -> T) -> T {
        V::enable_features(operation)
    }

    #[inline(always)]
    unsafe fn pack_states<H: HashFunction>(states: &[State; LANES]) -> Self::State {
        const { assert!(size_of::<V>() == size_of::<[u32; LANES]>()) };
        // SAFETY: both types are plain data of the same size.
        unsafe { std::mem::transmute_copy(&transpose_words(states)) }
    }

    #[inline(always)]
    unsafe fn unpack_states<H: HashFunction>(state: &Self::State) -> [State; LANES] {
        // SAFETY: both types are plain data of the same size.
        transpose_words(&unsafe { std::mem::transmute_copy(state) })
    }

    #[inline(always)]
    unsafe fn load_words<H: HashFunction>(blocks: &[Block; LANES]) -> Self::Words {
        V::load_transposed(blocks)
    }

    #[inline(always)]
    unsafe fn expand_step<H: HashFunction>(step: usize, words: &mut Self::Words) -> Self {
        H::expand_word(step, words)
    }

    #[inline(always)]
    unsafe fn run_step<H: HashFunction>(step: usize, working: &mut Self::State, input: Self) {
        H::run_round(step, working, input);
    }

    #[inline(always)]
    unsafe fn finish_block<H: HashFunction>(state: &mut Self::State, working: &Self::State) {
        for index in 0..H::STATE_WORD_COUNT {
            state[index] = state[index].add(working[index]);
        }
    }
}

#[inline(always)]
fn transpose_words<const ROWS: usize, const COLUMNS: usize>(
    input: &[[u32; COLUMNS]; ROWS],
) -> [[u32; ROWS]; COLUMNS] {
    array::from_fn(|column| array::from_fn(|row| input[row][column]))
}
