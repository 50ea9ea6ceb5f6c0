//! AES-NI and VAES kernels.

use std::{arch::x86_64::*, array, hint::black_box, mem::transmute};

use crate::transpose::transpose_blocks;

pub const LANE_COUNT: usize = 16;
pub const ROUND_KEY_COUNT: usize = 11;

pub type Block = [u8; 16];

/// Indexed by lane last, so that one 512-bit load reads the values of four lanes.
#[derive(Default)]
#[repr(C, align(64))]
pub struct LaneState {
    pub round_keys: [[Block; LANE_COUNT]; ROUND_KEY_COUNT],
    /// The IV, and then the last ciphertext block.
    pub chaining_values: [Block; LANE_COUNT],
}

#[inline(always)]
fn load_block(block: &Block) -> __m128i {
    // SAFETY: both types are 16 bytes of plain data.
    unsafe { transmute(*block) }
}

#[inline(always)]
fn convert_to_block(vector: __m128i) -> Block {
    // SAFETY: both types are 16 bytes of plain data.
    unsafe { transmute(vector) }
}

/// Loads the blocks of lanes `2 * pair` and `2 * pair + 1`.
#[inline(always)]
fn load_pair(blocks: &[Block; LANE_COUNT], pair: usize) -> __m256i {
    // SAFETY: both types are 32 bytes of plain data.
    unsafe { transmute(blocks.as_chunks::<2>().0[pair]) }
}

/// Loads the blocks of lanes `4 * group` to `4 * group + 3`.
#[inline(always)]
fn load_group(blocks: &[Block; LANE_COUNT], group: usize) -> __m512i {
    // SAFETY: both types are 64 bytes of plain data.
    unsafe { transmute(blocks.as_chunks::<4>().0[group]) }
}

#[target_feature(enable = "aes")]
pub fn expand_key(key: &Block) -> [Block; ROUND_KEY_COUNT] {
    let mut round_key = load_block(key);
    macro_rules! derive_round_keys {
        ($($round_constant:literal)*) => {
            [*key, $({
                let assist = _mm_aeskeygenassist_si128::<$round_constant>(round_key);
                round_key = _mm_xor_si128(round_key, _mm_slli_si128::<4>(round_key));
                round_key = _mm_xor_si128(round_key, _mm_slli_si128::<8>(round_key));
                round_key = _mm_xor_si128(round_key, _mm_shuffle_epi32::<0xff>(assist));
                convert_to_block(round_key)
            }),*]
        };
    }
    derive_round_keys!(0x01 0x02 0x04 0x08 0x10 0x20 0x40 0x80 0x1b 0x36)
}

/// Encrypts `length` bytes in each of the first `COUNT` lanes.
///
/// # Safety
/// Every pointer must be valid for `length` bytes, a multiple of 16.
#[target_feature(enable = "aes")]
pub unsafe fn encrypt_sse<const COUNT: usize>(
    state: &mut LaneState,
    inputs: &[*const u8; LANE_COUNT],
    outputs: &[*mut u8; LANE_COUNT],
    length: usize,
) {
    let keys = &state.round_keys;
    let mut blocks: [_; COUNT] = array::from_fn(|lane| load_block(&state.chaining_values[lane]));
    for offset in (0..length).step_by(16) {
        for (lane, block) in blocks.iter_mut().enumerate() {
            // SAFETY: offset + 16 <= length.
            let plaintext = unsafe { _mm_loadu_si128(inputs[lane].add(offset).cast()) };
            *block = _mm_xor_si128(*block, _mm_xor_si128(plaintext, load_block(&keys[0][lane])));
        }
        seq_macro::seq!(ROUND in 1..10 {
            for (lane, block) in blocks.iter_mut().enumerate() {
                *block = _mm_aesenc_si128(*block, load_block(&keys[ROUND][lane]));
            }
        });
        for (lane, block) in blocks.iter_mut().enumerate() {
            *block = _mm_aesenclast_si128(*block, load_block(&keys[10][lane]));
            // SAFETY: offset + 16 <= length.
            unsafe { _mm_storeu_si128(outputs[lane].add(offset).cast(), *block) };
        }
    }
    state.chaining_values[..COUNT].copy_from_slice(&blocks.map(convert_to_block));
}

/// Encrypts `length` bytes in each of the first `2 * PAIR_COUNT` lanes.
///
/// # Safety
/// Every pointer must be valid for `length` bytes, a multiple of 16.
#[target_feature(enable = "avx2,vaes")]
pub unsafe fn encrypt_vaes_256<const PAIR_COUNT: usize>(
    state: &mut LaneState,
    inputs: &[*const u8; LANE_COUNT],
    outputs: &[*mut u8; LANE_COUNT],
    length: usize,
) {
    let mut chains: [_; PAIR_COUNT] =
        array::from_fn(|pair| load_pair(&state.chaining_values, pair));
    let mut plaintexts = [[_mm256_setzero_si256(); PAIR_COUNT]; 4];
    for line_offset in (0..length).step_by(64) {
        let block_count = ((length - line_offset) / 16).min(4);
        // Records are 16 KiB apart and so compete for one L1 set: each line is read at once.
        for (pair, inputs) in inputs.as_chunks::<2>().0[..PAIR_COUNT].iter().enumerate() {
            // `array::map` lacks these target features, and its closure may then not be inlined.
            let low = inputs[0].wrapping_add(line_offset).cast::<__m128i>();
            let high = inputs[1].wrapping_add(line_offset).cast::<__m128i>();
            _mm_prefetch::<_MM_HINT_T0>(low.wrapping_byte_add(192).cast());
            _mm_prefetch::<_MM_HINT_T0>(high.wrapping_byte_add(192).cast());
            seq_macro::seq!(INDEX in 0..4 {
                if INDEX < block_count {
                    // SAFETY: the block ends within `length`.
                    plaintexts[INDEX][pair] = unsafe { _mm256_loadu2_m128i(high.add(INDEX), low.add(INDEX)) };
                }
            });
        }
        for (index, plaintexts) in plaintexts[..block_count].iter().enumerate() {
            let keys = black_box(&state.round_keys);
            for (pair, chain) in chains.iter_mut().enumerate() {
                *chain = _mm256_xor_si256(
                    *chain,
                    _mm256_xor_si256(plaintexts[pair], load_pair(&keys[0], pair)),
                );
            }
            seq_macro::seq!(ROUND in 1..10 {
                for (pair, chain) in chains.iter_mut().enumerate() {
                    *chain = _mm256_aesenc_epi128(*chain, load_pair(&keys[ROUND], pair));
                }
            });
            for (pair, chain) in chains.iter_mut().enumerate() {
                *chain = _mm256_aesenclast_epi128(*chain, load_pair(&keys[10], pair));
                let low = outputs[2 * pair].wrapping_add(line_offset + 16 * index);
                let high = outputs[2 * pair + 1].wrapping_add(line_offset + 16 * index);
                // SAFETY: the block ends within `length`.
                unsafe { _mm256_storeu2_m128i(high.cast(), low.cast(), *chain) };
            }
        }
    }
    for (values, chain) in (state.chaining_values.as_chunks_mut::<2>().0.iter_mut()).zip(chains) {
        // SAFETY: both types are 32 bytes of plain data.
        *values = unsafe { transmute::<__m256i, [Block; 2]>(chain) };
    }
}

/// Encrypts `length` bytes in each of the first `4 * GROUP_COUNT` lanes. `SPREADS_PREFETCHES` is
/// faster on Intel CPUs and slower on AMD's (journal/edge-concentration.md).
///
/// # Safety
/// Every pointer must be valid for `length` bytes, a multiple of 16.
#[target_feature(enable = "avx512f,vaes")]
pub unsafe fn encrypt_vaes<const GROUP_COUNT: usize, const SPREADS_PREFETCHES: bool>(
    state: &mut LaneState,
    inputs: &[*const u8; LANE_COUNT],
    outputs: &[*mut u8; LANE_COUNT],
    length: usize,
) {
    let keys = &state.round_keys;
    let mut chains: [_; GROUP_COUNT] =
        array::from_fn(|group| load_group(&state.chaining_values, group));
    // Records are 16 KiB apart and so compete for one L1 set: each line is read in one load.
    macro_rules! encrypt_lines {
        ($offset:expr, $block_count:expr) => {
            let mask = ((1u32 << (2 * $block_count)) - 1) as u8;
            let mut lines = [[_mm512_setzero_si512(); 4]; GROUP_COUNT];
            for (group, lines) in lines.iter_mut().enumerate() {
                for (index, line) in lines.iter_mut().enumerate() {
                    let input = inputs[4 * group + index].wrapping_add($offset);
                    if !SPREADS_PREFETCHES {
                        _mm_prefetch::<_MM_HINT_T0>(input.wrapping_add(192).cast());
                    }
                    // SAFETY: the mask selects only bytes below `length`.
                    *line = unsafe { _mm512_maskz_loadu_epi64(mask, input.cast()) };
                }
                *lines = transpose_blocks(*lines);
            }
            seq_macro::seq!(INDEX in 0..4 {
                // Prefetches that wait for a fill buffer overlap the rounds if they are spread out.
                if SPREADS_PREFETCHES && INDEX < GROUP_COUNT {
                    for lane in 4 * INDEX..4 * (INDEX + 1) {
                        _mm_prefetch::<_MM_HINT_T1>(inputs[lane].wrapping_add($offset + 512).cast());
                        _mm_prefetch::<_MM_HINT_T0>(outputs[lane].wrapping_add($offset + 192).cast());
                    }
                }
                if INDEX < $block_count {
                    encrypt_block::<GROUP_COUNT, INDEX>(black_box(keys), &mut chains, &mut lines);
                }
            });
            for (group, lines) in lines.iter().enumerate() {
                for (index, line) in transpose_blocks(*lines).iter().enumerate() {
                    let output = outputs[4 * group + index].wrapping_add($offset);
                    // SAFETY: the mask selects only bytes below `length`.
                    unsafe { _mm512_mask_storeu_epi64(output.cast(), mask, *line) };
                }
            }
        };
    }
    for line_index in 0..length / 64 {
        encrypt_lines!(line_index * 64, 4);
    }
    let remaining_count = length % 64 / 16;
    if remaining_count > 0 {
        encrypt_lines!(length - length % 64, remaining_count);
    }
    for (values, chain) in state
        .chaining_values
        .as_chunks_mut::<4>()
        .0
        .iter_mut()
        .zip(chains)
    {
        // SAFETY: both types are 64 bytes of plain data.
        *values = unsafe { transmute::<__m512i, [Block; 4]>(chain) };
    }
}

/// Replaces block `INDEX` of each lane in `blocks` with its ciphertext.
#[inline]
#[target_feature(enable = "avx512f,vaes")]
fn encrypt_block<const GROUP_COUNT: usize, const INDEX: usize>(
    keys: &[[Block; LANE_COUNT]; ROUND_KEY_COUNT],
    chains: &mut [__m512i; GROUP_COUNT],
    blocks: &mut [[__m512i; 4]; GROUP_COUNT],
) {
    for (group, chain) in chains.iter_mut().enumerate() {
        *chain = _mm512_ternarylogic_epi64::<0x96>(
            *chain,
            blocks[group][INDEX],
            load_group(&keys[0], group),
        );
    }
    seq_macro::seq!(ROUND in 1..10 {
        for (group, chain) in chains.iter_mut().enumerate() {
            *chain = _mm512_aesenc_epi128(*chain, load_group(&keys[ROUND], group));
        }
    });
    for (group, chain) in chains.iter_mut().enumerate() {
        *chain = _mm512_aesenclast_epi128(*chain, load_group(&keys[10], group));
        blocks[group][INDEX] = *chain;
    }
}
