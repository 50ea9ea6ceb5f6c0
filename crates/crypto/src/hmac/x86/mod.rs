//! Multi-buffer HMAC for x86-64: several messages are hashed at once, one per *lane*.

#![allow(unsafe_code)]
// An `unsafe fn` here requires only CPU features, as do the intrinsics that it calls. Operations
// with any other requirement have their own `unsafe` block.
#![allow(unsafe_op_in_unsafe_fn)]
// The kernels index several arrays in one loop.
#![allow(clippy::needless_range_loop)]

mod avx2;
mod avx512;
mod batch;
mod chunk;
mod kernel;
mod lanes;
mod sha1;
mod sha256;
mod sha_ni;
mod vector;

use std::arch::x86_64::__m128i;

use zeroize::Zeroizing;

use self::{sha1::Sha1, sha256::Sha256, vector::Vector};
use super::{CHUNK_LENGTH, ChunkSigner, HmacJob, HmacKey, KeyMaterial, MacAlgorithm, Tag};
use crate::{Backend, backend::Level};

const BLOCK_LENGTH: usize = 64;

type Block = [u8; BLOCK_LENGTH];
/// A chaining value. SHA-1 uses the first five words.
type State = [u32; 8];
/// A chaining value in the layout of the SHA-NI instructions.
type ShaNiState = [__m128i; 2];

/// The arithmetic of one hash function. Each method requires the CPU features of its register type.
trait HashFunction {
    const ALGORITHM: MacAlgorithm;
    const STATE_WORD_COUNT: usize = Self::ALGORITHM.tag_length() / 4;
    const INITIAL_STATE: State;
    /// True if AVX2 runs the rounds of a shared schedule faster than SHA-NI does.
    const PREFERS_AVX2: bool;
    const ROUND_COUNT: usize;
    /// Steps per loop iteration with a shared schedule. The steps must repeat with this period. Fully
    /// unrolled SHA-256 rounds of three states spill registers and run at half the rate.
    const MAX_UNROLLED_STEP_COUNT: usize;
    /// The index in a [`State`] of each word of a [`ShaNiState`].
    const SHA_NI_WORD_ORDER: [usize; 8];
    /// The high and low half of the shuffle that turns 16 message bytes into SHA-NI's words.
    const SHA_NI_BYTE_ORDER: [i64; 2];

    /// Returns the round's message word plus its constant. `words` holds the last 16 message words.
    unsafe fn expand_word<V: Vector>(round: usize, words: &mut [V; 16]) -> V;
    unsafe fn run_round<V: Vector>(round: usize, state: &mut [V; 8], input: V);
    /// Returns the input to the four rounds of `step`. `words` holds the last 16 message words.
    unsafe fn expand_sha_ni_step(step: usize, words: &mut [__m128i; 4]) -> __m128i;
    unsafe fn run_sha_ni_step(step: usize, working: ShaNiState, input: __m128i) -> ShaNiState;
    unsafe fn finish_sha_ni_block(initial: ShaNiState, working: ShaNiState) -> ShaNiState;
}

/// The chaining values after the two padded key blocks. Its existence proves that the CPU supports
/// `level`, which is at least `Sse`.
pub(super) struct KernelKey {
    level: Level,
    inner_state: Zeroizing<State>,
    outer_state: Zeroizing<State>,
}

impl KernelKey {
    pub fn new(backend: Backend, algorithm: MacAlgorithm, key: &[u8]) -> Self {
        match algorithm {
            MacAlgorithm::Sha1 => Self::derive_states::<Sha1>(backend, key),
            MacAlgorithm::Sha256 => Self::derive_states::<Sha256>(backend, key),
        }
    }

    fn derive_states<H: HashFunction>(backend: Backend, key: &[u8]) -> Self {
        assert!(backend.0 >= Level::Sse, "{backend:?} has no kernels");
        assert!(
            key.len() <= BLOCK_LENGTH,
            "key has more than {BLOCK_LENGTH} bytes"
        );
        let [inner_state, outer_state] = [0x36, 0x5c].map(|pad| {
            let mut block = Zeroizing::new([[pad; BLOCK_LENGTH]]);
            block[0]
                .iter_mut()
                .zip(key)
                .for_each(|(byte, key_byte)| *byte ^= key_byte);
            let mut state = Zeroizing::new(H::INITIAL_STATE);
            // SAFETY: `backend` proves that the CPU has SHA-NI.
            unsafe {
                sha_ni::compress_states::<H, 1>(std::array::from_mut(&mut *state), [&*block])
            };
            state
        });
        Self {
            level: backend.0,
            inner_state,
            outer_state,
        }
    }
}

fn get_kernel_key(key: &HmacKey) -> Option<&KernelKey> {
    match &key.material {
        KeyMaterial::Kernel(key) => Some(key),
        KeyMaterial::Library(_) => None,
    }
}

/// Pads a message of `message_length` bytes, whose last partial block is at the start of the
/// otherwise zero `buffer`. Returns the number of blocks used.
fn pad_message(buffer: &mut [Block], message_length: usize) -> usize {
    let remainder = message_length % BLOCK_LENGTH;
    let block_count = (remainder + 9).div_ceil(BLOCK_LENGTH);
    // The hashed data begins with the key block.
    let bit_length = 8 * (BLOCK_LENGTH + message_length) as u64;
    buffer[0][remainder] = 0x80;
    buffer[block_count - 1][BLOCK_LENGTH - 8..].copy_from_slice(&bit_length.to_be_bytes());
    block_count
}

fn write_digest<H: HashFunction>(state: &State, output: &mut [u8]) {
    let digest = &mut output[..H::ALGORITHM.tag_length()];
    for (bytes, word) in digest.as_chunks_mut().0.iter_mut().zip(state) {
        *bytes = word.to_be_bytes();
    }
}

/// Returns the only block of the outer hash.
fn build_outer_block<H: HashFunction>(inner_state: &State) -> Block {
    let mut block = [[0; BLOCK_LENGTH]];
    write_digest::<H>(inner_state, &mut block[0]);
    pad_message(&mut block, H::ALGORITHM.tag_length());
    block[0]
}

/// Signs the jobs that have a [`KernelKey`] and leaves the other tags unchanged.
pub(super) fn sign_batch(jobs: &[HmacJob<'_>], tags: &mut [Tag]) {
    batch::sign_jobs::<Sha1>(jobs, tags);
    batch::sign_jobs::<Sha256>(jobs, tags);
}

/// Signs for the signers that gain from a chunk kernel and returns the others.
pub(super) fn sign_chunk<'a, 'b>(
    chunk: &[u8; CHUNK_LENGTH],
    header_suffix: [u8; 5],
    signers: &'a mut [ChunkSigner<'b>],
) -> Vec<&'a mut ChunkSigner<'b>> {
    let mut signers = signers.iter_mut().collect();
    chunk::sign_records::<Sha1>(chunk, header_suffix, &mut signers);
    chunk::sign_records::<Sha256>(chunk, header_suffix, &mut signers);
    signers
}
