//! HMAC of messages with unequal lengths. A lane takes the next job as soon as its own is finished,
//! and each step uses the kernel that is fastest for the number of occupied lanes.

use std::{arch::x86_64::__m512i, array, ops::Range};

use super::{
    BLOCK_LENGTH, Block, HashFunction, KernelKey, State, build_outer_block, get_kernel_key,
    kernel::{Kernel, compress_shared},
    pad_message, sha_ni, write_digest,
};
use crate::{HEADER_LENGTH, HmacJob, Tag, backend::Level};

const LANE_COUNT: usize = 16;

/// The contiguous runs of blocks that make up one HMAC.
#[derive(Clone, Copy)]
enum Phase {
    /// The header and the start of the body.
    Head,
    /// Whole blocks of the body, read in place.
    Body,
    /// The rest of the message and its padding.
    Tail,
    Outer,
}

#[derive(Clone)]
struct Lane<'a> {
    job_index: usize,
    key: &'a KernelKey,
    phase: Phase,
    /// The current phase's remaining blocks, as indexes into `body` or `buffer`.
    remaining: Range<usize>,
    body: &'a [Block],
    /// The head block (later the outer block), then the tail blocks.
    buffer: [Block; 3],
    tail_count: usize,
}

impl<'a> Lane<'a> {
    fn new(job_index: usize, job: &HmacJob<'a>, key: &'a KernelKey) -> Self {
        let mut buffer = [[0; BLOCK_LENGTH]; 3];
        let (body, head_count) = match job.body.split_at_checked(BLOCK_LENGTH - HEADER_LENGTH) {
            Some((head, rest)) => {
                let (body, tail) = rest.as_chunks();
                buffer[0][..HEADER_LENGTH].copy_from_slice(&job.header);
                buffer[0][HEADER_LENGTH..].copy_from_slice(head);
                buffer[1][..tail.len()].copy_from_slice(tail);
                (body, 1)
            }
            None => {
                buffer[1][..HEADER_LENGTH].copy_from_slice(&job.header);
                buffer[1][HEADER_LENGTH..][..job.body.len()].copy_from_slice(job.body);
                (&[][..], 0)
            }
        };
        let tail_count = pad_message(&mut buffer[1..], HEADER_LENGTH + job.body.len());
        Self {
            job_index,
            key,
            phase: Phase::Head,
            remaining: 0..head_count,
            body,
            buffer,
            tail_count,
        }
    }

    fn get_blocks(&self) -> &[Block] {
        match self.phase {
            Phase::Body => &self.body[self.remaining.clone()],
            _ => &self.buffer[self.remaining.clone()],
        }
    }

    /// Consumes `block_count` blocks. Returns true if `state` is now the HMAC.
    fn advance_blocks<H: HashFunction>(&mut self, block_count: usize, state: &mut State) -> bool {
        self.remaining.start += block_count;
        while self.remaining.is_empty() {
            (self.phase, self.remaining) = match self.phase {
                Phase::Head => (Phase::Body, 0..self.body.len()),
                Phase::Body => (Phase::Tail, 1..1 + self.tail_count),
                Phase::Tail => {
                    self.buffer[0] = build_outer_block::<H>(state);
                    *state = *self.key.outer_state;
                    (Phase::Outer, 0..1)
                }
                Phase::Outer => return true,
            };
        }
        false
    }
}

/// Signs the jobs whose key is a [`KernelKey`] for `H`.
pub fn sign_jobs<H: HashFunction>(jobs: &[HmacJob<'_>], tags: &mut [Tag]) {
    let mut pending = (jobs.iter().enumerate())
        .filter(|(_, job)| job.key.algorithm == H::ALGORITHM)
        .filter_map(|(index, job)| Some(Lane::new(index, job, get_kernel_key(job.key)?)));
    let mut lanes = arrayvec::ArrayVec::<Lane<'_>, LANE_COUNT>::new();
    let mut states = [State::default(); LANE_COUNT];
    loop {
        for lane in pending.by_ref().take(lanes.remaining_capacity()) {
            states[lanes.len()] = *lane.key.inner_state;
            lanes.push(lane);
        }
        let Some(block_count) = lanes.iter().map(|lane| lane.remaining.len()).min() else {
            return;
        };
        compress_lanes::<H>(&lanes, &mut states, block_count);
        for index in (0..lanes.len()).rev() {
            if lanes[index].advance_blocks::<H>(block_count, &mut states[index]) {
                write_digest::<H>(
                    &states[index],
                    &mut tags[lanes.swap_remove(index).job_index],
                );
                states[index] = states[lanes.len()];
            }
        }
    }
}

fn compress_lanes<H: HashFunction>(
    lanes: &[Lane<'_>],
    states: &mut [State; LANE_COUNT],
    block_count: usize,
) {
    if lanes.len() >= H::MIN_AVX512_LANE_COUNT && lanes[0].key.level == Level::Avx512 {
        // Vacant lanes hash the first lane's input into states that are not used.
        let inputs = array::from_fn(|index| {
            &lanes.get(index).unwrap_or(&lanes[0]).get_blocks()[..block_count]
        });
        // SAFETY: the first lane's key proves that the CPU has AVX-512.
        unsafe {
            let mut packed = [__m512i::pack_states::<H>(states)];
            compress_shared::<H, __m512i, LANE_COUNT>(&mut packed, &inputs);
            *states = __m512i::unpack_states::<H>(&packed[0]);
        }
        return;
    }
    let mut start = 0;
    while start < lanes.len() {
        let compress = match lanes.len() - start {
            1 => compress_group::<H, 1>,
            2 | 4 => compress_group::<H, 2>,
            _ => compress_group::<H, 3>,
        };
        start += compress(&lanes[start..], &mut states[start..], block_count);
    }
}

/// Compresses the first `COUNT` lanes with SHA-NI and returns `COUNT`.
fn compress_group<H: HashFunction, const COUNT: usize>(
    lanes: &[Lane<'_>],
    states: &mut [State],
    block_count: usize,
) -> usize {
    let inputs = array::from_fn(|index| &lanes[index].get_blocks()[..block_count]);
    let states = states.first_chunk_mut().expect("each lane has a state");
    // SAFETY: the lanes' keys prove that the CPU has SHA-NI.
    unsafe { sha_ni::compress_states::<H, COUNT>(states, inputs) };
    COUNT
}
