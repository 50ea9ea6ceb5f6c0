//! HMAC of one chunk under many keys, with a shared message schedule.
//!
//! The lanes are records of the chunk. Only a record's first block contains the sequence number,
//! so the other 256 are loaded and expanded once, and each signer runs only the rounds.

use std::{
    arch::x86_64::{__m128i, __m256i, __m512i},
    array, slice,
};

use super::{
    BLOCK_LENGTH, Block, HashFunction, KernelKey, State, build_outer_block, get_kernel_key,
    kernel::{Kernel, compress_shared},
    pad_message, write_digest,
};
use crate::{
    CHUNK_LENGTH, CHUNK_RECORD_COUNT, ChunkSigner, HEADER_LENGTH, backend::Level, build_header,
    hmac::FULL_RECORD_LENGTH,
};

const HEAD_LENGTH: usize = BLOCK_LENGTH - HEADER_LENGTH;

/// Signs for the signers with a [`KernelKey`] for `H` and removes them, unless a batch is faster.
pub fn sign_records<'a, H: HashFunction>(
    chunk: &[u8; CHUNK_LENGTH],
    header_suffix: [u8; 5],
    signers: &mut Vec<&mut ChunkSigner<'a>>,
) {
    let get_key = |signer: &ChunkSigner<'a>| {
        get_kernel_key(signer.key).filter(|_| signer.key.algorithm == H::ALGORITHM)
    };
    let keys: Vec<_> = signers
        .iter()
        .filter_map(|signer| get_key(signer))
        .collect();
    let sign = match (keys.first().map(|key| key.level), keys.len()) {
        (Some(Level::Avx512), _) => sign_with_kernel::<H, __m512i, 16>,
        (Some(Level::Avx2), 2..) if H::PREFERS_AVX2 => sign_with_kernel::<H, __m256i, 8>,
        (_, 3..) => sign_with_kernel::<H, __m128i, 1>,
        _ => return,
    };
    let mut signers: Vec<_> = signers
        .extract_if(.., |signer| get_key(signer).is_some())
        .collect();
    // SAFETY: the first key proves that the CPU has the features of the chosen kernel.
    unsafe { sign(chunk, header_suffix, &keys, &mut signers) };
}

/// # Safety
/// The CPU must have the features of `K`.
unsafe fn sign_with_kernel<H: HashFunction, K: Kernel<LANES>, const LANES: usize>(
    chunk: &[u8; CHUNK_LENGTH],
    header_suffix: [u8; 5],
    keys: &[&KernelKey],
    signers: &mut [&mut ChunkSigner<'_>],
) {
    let records = chunk.as_chunks::<FULL_RECORD_LENGTH>().0;
    let mut states = Vec::with_capacity(signers.len());
    for first_index in (0..CHUNK_RECORD_COUNT).step_by(LANES) {
        let mut heads = [[0; BLOCK_LENGTH]; LANES];
        let mut tails = [[0; BLOCK_LENGTH]; LANES];
        let bodies = array::from_fn(|lane| {
            let (head, rest) = records[first_index + lane].split_at(HEAD_LENGTH);
            let (body, tail) = rest.as_chunks();
            heads[lane][HEADER_LENGTH..].copy_from_slice(head);
            tails[lane][..tail.len()].copy_from_slice(tail);
            pad_message(&mut tails[lane..=lane], HEADER_LENGTH + FULL_RECORD_LENGTH);
            body
        });
        for (key, signer) in keys.iter().zip(&*signers) {
            for (head, sequence) in heads
                .iter_mut()
                .zip(signer.first_sequence + first_index as u64..)
            {
                head[..HEADER_LENGTH].copy_from_slice(&build_header(sequence, header_suffix));
            }
            states.push(compress_from_state::<H, K, LANES>(&key.inner_state, &heads));
        }
        for inputs in [bodies, tails.each_ref().map(slice::from_ref)] {
            compress_shared::<H, K, LANES>(&mut states, &inputs);
        }
        for ((key, signer), state) in keys.iter().zip(&mut *signers).zip(states.drain(..)) {
            let blocks = K::unpack_states::<H>(&state)
                .each_ref()
                .map(build_outer_block::<H>);
            let state = compress_from_state::<H, K, LANES>(&key.outer_state, &blocks);
            let tags = signer.tags.chunks_exact_mut(H::ALGORITHM.tag_length());
            for (tag, digest) in tags.skip(first_index).zip(&K::unpack_states::<H>(&state)) {
                write_digest::<H>(digest, tag);
            }
        }
    }
}

/// Compresses one block per lane, starting from `state` in every lane.
unsafe fn compress_from_state<H: HashFunction, K: Kernel<LANES>, const LANES: usize>(
    state: &State,
    blocks: &[Block; LANES],
) -> K::State {
    let mut packed = [K::pack_states::<H>(&[*state; LANES])];
    compress_shared::<H, K, LANES>(&mut packed, &blocks.each_ref().map(slice::from_ref));
    packed[0]
}
