//! Multi-buffer HMAC for x86-64: several messages are hashed at once, one per *lane*.

#![allow(unsafe_code)]
// The kernels index several lanes in one loop and compute constants from unrolled step numbers.
#![allow(clippy::needless_range_loop, clippy::erasing_op, clippy::eq_op)]

mod lanes;
mod sha1;
mod sha256;
mod vector;
mod window;

use zeroize::Zeroizing;

use self::{sha1::Sha1, sha256::Sha256, vector::Vector};
use super::{HmacJob, HmacKey, KeyMaterial, MacAlgorithm, Tag, WINDOW_LENGTH, WindowSigner};
use crate::{Backend, backend::Level};

const LANE_COUNT: usize = 16;
const BLOCK_LENGTH: usize = 64;

type Block = [u8; BLOCK_LENGTH];
/// A chaining value. SHA-1 uses the first five words.
type State = [u32; 8];
/// The chaining values of 16 lanes.
type VectorState = [Vector; 8];
/// The message words of one block of 16 lanes, each plus its round constant. SHA-256 uses 64.
type Schedule = [Vector; 80];

/// The kernels of one hash function. `compress_sha_ni` requires [`Level::Sse`] and the others require
/// [`Level::Avx512`]; that is their only safety condition.
trait HashFunction {
    const ALGORITHM: MacAlgorithm;
    const INITIAL_STATE: State;
    /// With fewer occupied lanes, SHA-NI is faster than AVX-512.
    const MIN_VECTOR_LANE_COUNT: usize;

    /// Compresses `inputs[i]` into `states[i]`. The inputs have equal lengths.
    unsafe fn compress_sha_ni<const COUNT: usize>(
        states: &mut [State; COUNT],
        inputs: &[&[Block]; COUNT],
    );
    /// Compresses `inputs[i]` into lane `i` of `state`. The inputs have equal lengths.
    unsafe fn compress_vector(state: &mut VectorState, inputs: &[&[Block]; LANE_COUNT]);
    /// Compresses the same inputs into each of two or more states.
    unsafe fn compress_shared(states: &mut [VectorState], inputs: &[&[Block]; LANE_COUNT]);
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
            unsafe { H::compress_sha_ni(std::array::from_mut(&mut *state), &[&*block]) };
            state
        });
        Self {
            level: backend.0,
            inner_state,
            outer_state,
        }
    }
}

fn get_kernel_key(key: &HmacKey, min_level: Level) -> Option<&KernelKey> {
    match &key.material {
        KeyMaterial::Kernel(key) if key.level >= min_level => Some(key),
        _ => None,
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
    lanes::sign_jobs::<Sha1>(jobs, tags);
    lanes::sign_jobs::<Sha256>(jobs, tags);
}

/// Signs for the signers that have an AVX-512 key and returns the others.
pub(super) fn sign_window<'a, 'b>(
    window: &[u8; WINDOW_LENGTH],
    header_suffix: [u8; 5],
    signers: &'a mut [WindowSigner<'b>],
) -> impl Iterator<Item = &'a mut WindowSigner<'b>> {
    window::sign_records::<Sha1>(window, header_suffix, signers);
    window::sign_records::<Sha256>(window, header_suffix, signers);
    signers
        .iter_mut()
        .filter(|signer| get_kernel_key(signer.key, Level::Avx512).is_none())
}
