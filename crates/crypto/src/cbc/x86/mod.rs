//! Multi-buffer CBC. One message's blocks depend on each other, so AES's latency is hidden by
//! encrypting a block of each of several messages at once, one message per *lane*.

#![allow(unsafe_code)]

mod kernels;

use std::{arch::x86_64::__cpuid, mem::MaybeUninit, sync::LazyLock};

use zeroize::Zeroizing;

use self::kernels::{Block, LANE_COUNT, LaneState, ROUND_KEY_COUNT};
use super::{AES_BLOCK_LENGTH, CbcJob};
use crate::{Backend, backend::Level};

/// Lanes of the AES-NI kernel, which has 16 registers.
const SSE_LANE_COUNT: usize = 8;
/// Bounds one kernel call, and with it the scratch buffer to which vacant lanes write.
const MAX_STEP_LENGTH: usize = 4096;

static IS_INTEL: LazyLock<bool> = LazyLock::new(|| __cpuid(0).ebx.to_le_bytes() == *b"Genu");

/// The widest AES instructions to use.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Width {
    #[default]
    Bits128,
    Bits256,
    Bits512,
}

/// A key schedule. Its existence proves that the CPU supports `width`.
pub(super) struct KernelKey {
    width: Width,
    round_keys: Zeroizing<[Block; ROUND_KEY_COUNT]>,
}

impl KernelKey {
    pub fn new(backend: Backend, key: &Block) -> Self {
        assert!(backend.0 >= Level::Sse, "{backend:?} has no kernels");
        // SAFETY: `backend` proves that the CPU has AES-NI.
        let round_keys = Zeroizing::new(unsafe { kernels::expand_key(key) });
        Self {
            width: match backend.0 {
                Level::Avx512 => Width::Bits512,
                Level::Avx2 if is_x86_feature_detected!("vaes") => Width::Bits256,
                _ => Width::Bits128,
            },
            round_keys,
        }
    }
}

/// Assigns jobs to lanes. A lane takes the next job as soon as its own is finished.
#[derive(Default)]
pub(super) struct Lanes<'a> {
    state: LaneState,
    /// Each lane's job and the number of its bytes that are encrypted.
    jobs: [Option<(CbcJob<'a>, usize)>; LANE_COUNT],
    occupied_mask: u32,
    width: Width,
}

impl<'a> Lanes<'a> {
    pub fn push_job(&mut self, key: &KernelKey, job: CbcJob<'a>) {
        assert!(
            job.body.len().is_multiple_of(AES_BLOCK_LENGTH)
                && job.output.len().is_multiple_of(AES_BLOCK_LENGTH),
            "the lengths of body and output must be multiples of {AES_BLOCK_LENGTH}"
        );
        self.width = self.width.max(key.width);
        let lane_count = if self.width > Width::Bits128 {
            LANE_COUNT
        } else {
            SSE_LANE_COUNT
        };
        while self.occupied_mask.trailing_ones() as usize == lane_count {
            self.run_step();
        }
        let lane = self.occupied_mask.trailing_ones() as usize;
        self.occupied_mask |= 1 << lane;
        for (lane_keys, round_key) in self.state.round_keys.iter_mut().zip(&*key.round_keys) {
            lane_keys[lane] = *round_key;
        }
        self.state.chaining_values[lane] = job.iv;
        self.jobs[lane] = Some((job, 0));
    }

    pub fn finish_jobs(&mut self) {
        while self.occupied_mask != 0 {
            self.run_step();
        }
    }

    /// Advances all lanes until one of them reaches the end of its body or tail.
    fn run_step(&mut self) {
        let mut scratch = MaybeUninit::<[u8; MAX_STEP_LENGTH]>::uninit();
        static ZEROS: [u8; MAX_STEP_LENGTH] = [0; MAX_STEP_LENGTH];
        let mut inputs = [ZEROS.as_ptr(); LANE_COUNT];
        let mut outputs = [scratch.as_mut_ptr().cast::<u8>(); LANE_COUNT];
        let mut length = MAX_STEP_LENGTH;
        let used_count = self.occupied_mask.ilog2() as usize + 1;
        for (lane, entry) in self.jobs[..used_count].iter_mut().enumerate() {
            if let Some((job, position)) = entry {
                let input = match position.checked_sub(job.body.len()) {
                    None => &job.body[*position..],
                    Some(tail_position) => &job.tail[tail_position..],
                };
                let output = &mut job.output[*position..];
                assert!(
                    !input.is_empty() || output.is_empty(),
                    "output is longer than body and tail"
                );
                length = length.min(input.len()).min(output.len());
                (inputs[lane], outputs[lane]) = (input.as_ptr(), output.as_mut_ptr());
            }
        }
        let kernel = match (used_count, self.width) {
            (..=2, _) => kernels::encrypt_sse::<2>,
            (..=4, Width::Bits128 | Width::Bits256) => kernels::encrypt_sse::<4>,
            (_, Width::Bits128) => kernels::encrypt_sse::<SSE_LANE_COUNT>,
            (..=8, Width::Bits256) => kernels::encrypt_vaes_256::<4>,
            (_, Width::Bits256) => kernels::encrypt_vaes_256::<8>,
            (..=4, Width::Bits512) => kernels::encrypt_vaes::<1, false>,
            (..=8, Width::Bits512) if *IS_INTEL => kernels::encrypt_vaes::<2, true>,
            (..=8, Width::Bits512) => kernels::encrypt_vaes::<2, false>,
            (_, Width::Bits512) if *IS_INTEL => kernels::encrypt_vaes::<4, true>,
            (_, Width::Bits512) => kernels::encrypt_vaes::<4, false>,
        };
        // SAFETY: the jobs' keys prove that the CPU supports the kernel. Every pointer is valid for
        // `length` bytes, a multiple of the block length.
        unsafe { kernel(&mut self.state, &inputs, &outputs, length) };
        for (lane, entry) in self.jobs[..used_count].iter_mut().enumerate() {
            if let Some((job, position)) = entry {
                *position += length;
                if *position == job.output.len() {
                    *entry = None;
                    self.occupied_mask &= !(1 << lane);
                }
            }
        }
    }
}
