//! Compares ways to read, hash and tag a file on one core (journal/verified-loading.md).
//!
//! Usage: `cargo run --release FILE [cold]`. With `cold`, FILE leaves the page cache before each run.

use std::{
    collections::VecDeque,
    fs::File,
    hint::black_box,
    os::unix::fs::{FileExt, OpenOptionsExt},
    time::Instant,
};

use rustix::{fs, mm, time};
use splitkey_crypto::{HmacKey, MacAlgorithm, WINDOW_LENGTH, WindowSigner, sign_window};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GROUP_LENGTH: usize = 64 << 10;
/// The variants alternate after this many bytes, because the speed of a shared core drifts.
const SLICE_LENGTH: usize = 32 << 20;
const RUN_COUNT: usize = 80;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    RetainedBuffers,
    ReusedBuffer,
    GroupReads,
    WindowHash,
    PersistentMapping,
    TransientMapping,
    DirectIo,
}
use Variant::*;

fn get_cpu_seconds() -> f64 {
    let time = time::clock_gettime(time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn map_file(file: &File, offset: usize, length: usize) -> &'static [u8] {
    let flags = mm::MapFlags::SHARED | mm::MapFlags::POPULATE;
    // SAFETY: nothing changes the file during the experiment.
    unsafe {
        let pointer = mm::mmap(
            std::ptr::null_mut(),
            length,
            mm::ProtFlags::READ,
            flags,
            file,
            offset as u64,
        );
        std::slice::from_raw_parts(pointer.unwrap().cast(), length)
    }
}

fn main() {
    let path = std::env::args().nth(1).expect("FILE is required");
    let is_cold = std::env::args().len() > 2;
    let file = File::open(&path).unwrap();
    let direct_file = File::options()
        .read(true)
        .custom_flags(fs::OFlags::DIRECT.bits() as i32)
        .open(&path)
        .unwrap();
    let length = file.metadata().unwrap().len() as usize;
    let (variants, mapping): (&[Variant], &[u8]) = match is_cold {
        true => (&[RetainedBuffers, ReusedBuffer, DirectIo], &[]),
        false => (
            &[
                RetainedBuffers,
                ReusedBuffer,
                GroupReads,
                WindowHash,
                PersistentMapping,
                TransientMapping,
                DirectIo,
            ],
            map_file(&file, 0, length),
        ),
    };
    let key = HmacKey::new(MacAlgorithm::Sha1, &[1; 20]);
    let mut reused = vec![0u8; WINDOW_LENGTH + 4096];
    let padding = reused.as_ptr().align_offset(4096);
    // The cache keeps new entries in 3% of its capacity; this is that share of 256 MiB.
    let mut retained = VecDeque::from(vec![Vec::new(); 30]);
    let mut samples = vec![Vec::new(); variants.len()];
    let mut slice_offsets = (0..length / SLICE_LENGTH)
        .map(|index| index * SLICE_LENGTH)
        .cycle();
    for _ in 0..RUN_COUNT {
        for (&variant, samples) in variants.iter().zip(&mut samples) {
            if is_cold {
                fs::fadvise(&file, 0, None, fs::Advice::DontNeed).unwrap();
            }
            let slice_offset = slice_offsets
                .next()
                .expect("FILE is shorter than SLICE_LENGTH");
            let (start, cpu_start) = (Instant::now(), get_cpu_seconds());
            for offset in (slice_offset..slice_offset + SLICE_LENGTH).step_by(WINDOW_LENGTH) {
                let buffer = if variant == RetainedBuffers {
                    retained.pop_front();
                    retained.push_back(vec![0; WINDOW_LENGTH]);
                    &mut retained.back_mut().unwrap()[..]
                } else {
                    &mut reused[padding..][..WINDOW_LENGTH]
                };
                let read_length = if variant == GroupReads {
                    GROUP_LENGTH
                } else {
                    WINDOW_LENGTH
                };
                let hash_length = if variant == WindowHash {
                    WINDOW_LENGTH
                } else {
                    GROUP_LENGTH
                };
                for (part, offset) in buffer
                    .chunks_mut(read_length)
                    .zip((offset..).step_by(read_length))
                {
                    match variant {
                        PersistentMapping => {
                            part.copy_from_slice(&mapping[offset..][..read_length])
                        }
                        TransientMapping => {
                            let source = map_file(&file, offset, read_length);
                            part.copy_from_slice(source);
                            // SAFETY: `source` is not used again.
                            unsafe {
                                mm::munmap(source.as_ptr().cast_mut().cast(), read_length).unwrap()
                            };
                        }
                        DirectIo => direct_file.read_exact_at(part, offset as u64).unwrap(),
                        _ => file.read_exact_at(part, offset as u64).unwrap(),
                    }
                    for group in part.chunks(hash_length) {
                        black_box(blake3::hash(group));
                    }
                }
                let signer = WindowSigner {
                    key: &key,
                    first_sequence: 1,
                    tags: &mut [0; 320],
                };
                sign_window(buffer.first_chunk().unwrap(), [0; 5], &mut [signer]);
            }
            let seconds = [get_cpu_seconds() - cpu_start, start.elapsed().as_secs_f64()];
            samples.push(seconds.map(|seconds| SLICE_LENGTH as f64 / seconds / 1e9));
        }
    }
    for (variant, mut samples) in variants.iter().zip(samples) {
        samples.sort_by(|left, right| left[0].total_cmp(&right[0]));
        let [[low, _], [median, rate], [high, _]] =
            [1, 2, 3].map(|quartile| samples[quartile * RUN_COUNT / 4]);
        println!(
            "{median:.2} (quartiles {low:.2}-{high:.2}) GB/CPU-s, {rate:.2} GB/s: {variant:?}"
        );
    }
}
