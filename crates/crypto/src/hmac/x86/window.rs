//! HMAC of one window under many keys, with a shared message schedule.
//!
//! The lanes are the window's 16 records. Only a record's first block contains the sequence number,
//! so the other 256 are transposed and expanded once, and each signer runs only the rounds.

use std::{array, slice};

use super::{
    BLOCK_LENGTH, Block, HashFunction, KernelKey, LANE_COUNT, State, VectorState,
    build_outer_block, get_kernel_key, pad_message,
    vector::{gather_states, scatter_states},
    write_digest,
};
use crate::{
    HEADER_LENGTH, WINDOW_LENGTH, WindowSigner, backend::Level, build_header,
    hmac::FULL_RECORD_LENGTH,
};

const HEAD_LENGTH: usize = BLOCK_LENGTH - HEADER_LENGTH;

/// Signs for the signers whose key is an AVX-512 key for `H`.
pub fn sign_records<H: HashFunction>(
    window: &[u8; WINDOW_LENGTH],
    header_suffix: [u8; 5],
    signers: &mut [WindowSigner<'_>],
) {
    let signers: Vec<_> = (signers.iter_mut())
        .filter(|signer| signer.key.algorithm == H::ALGORITHM)
        .filter_map(|signer| Some((get_kernel_key(signer.key, Level::Avx512)?, signer)))
        .collect();
    if !signers.is_empty() {
        // SAFETY: the keys prove that the CPU has AVX-512.
        unsafe { sign_with_keys::<H>(window, header_suffix, signers) };
    }
}

#[target_feature(enable = "avx512f,avx512bw")]
fn sign_with_keys<H: HashFunction>(
    window: &[u8; WINDOW_LENGTH],
    header_suffix: [u8; 5],
    signers: Vec<(&KernelKey, &mut WindowSigner<'_>)>,
) {
    let mut heads = [[0; BLOCK_LENGTH]; LANE_COUNT];
    let mut tails = [[0; BLOCK_LENGTH]; LANE_COUNT];
    let bodies = array::from_fn(|lane| {
        let (head, rest) = window.as_chunks::<FULL_RECORD_LENGTH>().0[lane].split_at(HEAD_LENGTH);
        let (body, tail) = rest.as_chunks();
        heads[lane][HEADER_LENGTH..].copy_from_slice(head);
        tails[lane][..tail.len()].copy_from_slice(tail);
        pad_message(&mut tails[lane..=lane], HEADER_LENGTH + FULL_RECORD_LENGTH);
        body
    });

    let mut states = Vec::with_capacity(signers.len());
    for (key, signer) in &signers {
        for (head, sequence) in heads.iter_mut().zip(signer.first_sequence..) {
            head[..HEADER_LENGTH].copy_from_slice(&build_header(sequence, header_suffix));
        }
        states.push(compress_from_state::<H>(&key.inner_state, &heads));
    }
    for inputs in [bodies, tails.each_ref().map(slice::from_ref)] {
        // SAFETY: this function has the kernels' target features.
        unsafe {
            match &mut states[..] {
                [state] => H::compress_vector(state, &inputs),
                states => H::compress_shared(states, &inputs),
            }
        }
    }
    for ((key, signer), state) in signers.into_iter().zip(&states) {
        let blocks = scatter_states(state).each_ref().map(build_outer_block::<H>);
        let digests = scatter_states(&compress_from_state::<H>(&key.outer_state, &blocks));
        for (tag, digest) in signer
            .tags
            .chunks_exact_mut(H::ALGORITHM.tag_length())
            .zip(&digests)
        {
            write_digest::<H>(digest, tag);
        }
    }
}

/// Compresses one block per lane, starting from `state` in every lane.
#[target_feature(enable = "avx512f,avx512bw")]
fn compress_from_state<H: HashFunction>(
    state: &State,
    blocks: &[Block; LANE_COUNT],
) -> VectorState {
    let mut vector_state = gather_states(&[*state; LANE_COUNT]);
    // SAFETY: this function has the kernel's target features.
    unsafe { H::compress_vector(&mut vector_state, &blocks.each_ref().map(slice::from_ref)) };
    vector_state
}
